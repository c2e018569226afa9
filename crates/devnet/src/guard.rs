//! Stops a devnet when its owner ends, even by SIGKILL.

use std::{
    fs, io,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

use super::{Devnet, ports::PortExclusion};

/// Stops the devnet when it is dropped or when this process dies.
///
/// A child process waits for the end of a pipe that only this process holds open.
/// Meanwhile, no new devnet chooses the ports of a stopped process.
#[must_use = "dropping the guard stops the devnet"]
pub struct StopGuard {
    child: Child,
    _port_exclusions: Vec<PortExclusion>,
}

impl Devnet {
    /// Returns a guard that stops all processes and, if `removes_directory`, deletes all files.
    pub fn create_stop_guard(&self, removes_directory: bool) -> Result<StopGuard> {
        let child = Command::new(&self.executable)
            .args(["devnet", "guard", "--dir"])
            .arg(&self.directory)
            .args(removes_directory.then_some("--remove"))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .spawn()
            .with_context(|| format!("cannot run {:?}", self.executable))?;
        let ports = self.list_processes().map(|process| process.port);
        Ok(StopGuard {
            child,
            _port_exclusions: ports.filter_map(PortExclusion::acquire).collect(),
        })
    }
}

impl Drop for StopGuard {
    fn drop(&mut self) {
        // `wait` closes the pipe. The child reports its own errors on stderr.
        let _ = self.child.wait();
    }
}

/// The child's side of a [`StopGuard`].
pub fn run_guard(directory: &Path, removes_directory: bool) -> Result<()> {
    // Ctrl-C and a hangup signal the processes of the owner's session.
    nix::unistd::setsid()?;
    let devnet = Devnet::open(directory)?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    // A growth may have added processes meanwhile.
    Devnet::open(directory).unwrap_or(devnet).stop()?;
    if removes_directory {
        fs::remove_dir_all(directory).with_context(|| format!("cannot remove {directory:?}"))?;
    }
    Ok(())
}
