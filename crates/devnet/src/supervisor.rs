//! The parent process of a node, which starts it again when it exits with an error.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Write},
    os::unix::process::ExitStatusExt,
    path::Path,
    process::{Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use nix::{sys::signal::Signal, unistd::Pid};

use super::{
    layout::{Manifest, Process},
    pid_file::{PidFile, lock_pid_files, reap_child},
};

const MIN_RESTART_DELAY: Duration = Duration::from_secs(1);
/// The delay doubles up to this, and starts again after a run that lasted as long.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);

/// Returns `executable` with the working directory and the log of `process`.
fn build_command(executable: &Path, directory: &Path, process: &Process) -> io::Result<Command> {
    let log = (File::options().create(true).append(true)).open(process.get_log_path(directory))?;
    let mut command = Command::new(std::path::absolute(executable)?);
    command
        .current_dir(directory)
        .env_remove("SHARDNOTE_PASSPHRASE")
        .env_remove("SHARDNOTE_CA_CERTIFICATE");
    command.stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// Returns the command of the node or gateway itself.
pub(crate) fn build_server_command(
    executable: &Path,
    directory: &Path,
    process: &Process,
) -> io::Result<Command> {
    let mut command = build_command(executable, directory, process)?;
    command
        .arg(if process.is_gateway() {
            "gateway"
        } else {
            "node"
        })
        .args(["--detach", "--config"])
        .arg(process.get_config_path(directory))
        .arg("--log-file")
        .arg(process.get_log_path(directory));
    Ok(command)
}

/// Returns the command that calls [`run_supervisor`].
pub(crate) fn build_supervisor_command(
    executable: &Path,
    directory: &Path,
    process: &Process,
) -> io::Result<Command> {
    let mut command = build_command(executable, directory, process)?;
    command
        .args(["devnet", "supervise", "--dir"])
        .arg(directory)
        .arg(&process.name);
    command.stdin(Stdio::null()).stdout(Stdio::piped());
    Ok(command)
}

/// Starts a supervisor, and returns the pid of its node. The caller holds [`lock_pid_files`].
pub(crate) fn spawn_supervisor(mut command: Command) -> io::Result<Pid> {
    let mut child = command.spawn()?;
    let output = BufReader::new(child.stdout.take().expect("the output is piped"));
    reap_child(child)?;
    let pid = output
        .lines()
        .next()
        .transpose()?
        .and_then(|line| line.parse().ok());
    (pid.map(Pid::from_raw))
        .ok_or_else(|| io::Error::other("its supervisor has exited; its log has the cause"))
}

/// Whether a process has failed by itself, and was not killed or stopped.
fn has_failed(status: ExitStatus) -> bool {
    use Signal::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
    match status.signal().map(Signal::try_from) {
        Some(signal) => matches!(signal, Ok(SIGABRT | SIGBUS | SIGFPE | SIGILL | SIGSEGV)),
        None => !status.success(),
    }
}

/// Starts the node `name`, prints its pid, and returns once it has been killed or stopped.
pub fn run_supervisor(directory: &Path, name: &str) -> Result<()> {
    nix::unistd::setsid()?;
    let mut processes = Manifest::read(directory)?.processes.into_iter();
    let process = processes.find(|process| process.name == name);
    let process =
        process.with_context(|| format!("the devnet has no process with name={name:?}"))?;
    let (executable, pid_file) = (std::env::current_exe()?, PidFile::new(directory, &process));
    let spawn_node = || pid_file.spawn(build_server_command(&executable, directory, &process)?);
    let (mut child, mut delay) = (spawn_node()?, Duration::ZERO);
    writeln!(io::stdout(), "{}", child.id()).ok();
    loop {
        let start_time = Instant::now();
        let status = child.wait()?;
        if !has_failed(status) {
            return Ok(());
        }
        delay = match start_time.elapsed() > MAX_RESTART_DELAY {
            true => MIN_RESTART_DELAY,
            false => (delay * 2).clamp(MIN_RESTART_DELAY, MAX_RESTART_DELAY),
        };
        // The log may be on a full disk.
        writeln!(
            io::stderr(),
            "{name} ended with {status}; restarting it after delay={delay:?}"
        )
        .ok();
        thread::sleep(delay);
        let _lock = lock_pid_files(directory)?;
        // A stop removes the file, and another start replaces its pid.
        if !pid_file.names_child(&child) {
            return Ok(());
        }
        child = spawn_node()?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_exit_and_a_crash_are_failures_and_a_kill_is_not() {
        // A raw status has the exit code in its second byte, or a signal number in its first.
        let rows = [
            (0, false),
            (1 << 8, true),
            (101 << 8, true),
            (6, true),
            (9, false),
            (15, false),
        ];
        for (status, expected) in rows {
            assert_eq!(
                has_failed(ExitStatus::from_raw(status)),
                expected,
                "status={status}"
            );
        }
    }
}
