//! Skews clocks and fills disks through a library that nodes preload. It needs no privileges.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use shardnote_devnet::{Devnet, Process};

const SOURCE: &str = include_str!("shim.c");
/// The layout of `struct control`.
const CLOCK_OFFSET_POSITION: u64 = 0;
const DISK_FULL_POSITION: u64 = 8;
const CONTROL_SIZE: usize = 16;

/// The compiled library.
pub(crate) struct Shim(PathBuf);

impl Shim {
    /// Compiles the library into `directory`. The error says why this machine cannot.
    pub fn compile(directory: &Path) -> Result<Self> {
        ensure!(
            cfg!(all(target_os = "linux", target_env = "gnu")),
            "LD_PRELOAD needs Linux with glibc"
        );
        let (source_path, library_path) = (directory.join("shim.c"), directory.join("shim.so"));
        fs::write(&source_path, SOURCE)?;
        let output = Command::new("cc")
            .args(["-shared", "-fPIC", "-O2", "-o"])
            .args([&library_path, &source_path])
            .arg("-ldl")
            .output()
            .context("cannot run the C compiler `cc`")?;
        ensure!(
            output.status.success(),
            "`cc` failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(Self(library_path))
    }

    /// Makes every later start of a node preload the library.
    pub fn install(&self, devnet: &mut Devnet) -> Result<()> {
        let nodes = devnet
            .list_processes()
            .filter(|process| !process.is_gateway());
        for node in nodes.cloned().collect::<Vec<_>>() {
            let control_path = get_control_path(devnet, &node);
            fs::write(&control_path, [0; CONTROL_SIZE])?;
            let data_directory = node.get_data_directory(devnet.directory()).join("");
            devnet.add_environment_variable(&node, "LD_PRELOAD", &self.0);
            devnet.add_environment_variable(&node, "FAULT_CONTROL_FILE", control_path);
            devnet.add_environment_variable(&node, "FAULT_DATA_DIRECTORY", data_directory);
        }
        Ok(())
    }
}

pub(crate) fn set_clock_offset(devnet: &Devnet, node: &Process, offset_ms: i64) -> Result<()> {
    write_control(
        &get_control_path(devnet, node),
        CLOCK_OFFSET_POSITION,
        offset_ms,
    )
}

pub(crate) fn set_disk_full(devnet: &Devnet, node: &Process, is_full: bool) -> Result<()> {
    write_control(
        &get_control_path(devnet, node),
        DISK_FULL_POSITION,
        is_full.into(),
    )
}

fn get_control_path(devnet: &Devnet, node: &Process) -> PathBuf {
    node.get_directory(devnet.directory()).join("faults")
}

fn write_control(path: &Path, position: u64, value: i64) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    Ok(file.write_all_at(&value.to_ne_bytes(), position)?)
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use shardnote_command::get_unix_time_ms;

    use super::*;

    #[test]
    fn skews_the_clock_and_fails_writes_only_in_the_data_directory() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = temporary.path().canonicalize().unwrap();
        let shim = Shim::compile(&directory).unwrap();
        let (control_path, data_directory) = (directory.join("control"), directory.join("data/"));
        fs::write(&control_path, [0; CONTROL_SIZE]).unwrap();
        fs::create_dir(&data_directory).unwrap();
        let run_script = |script: &str| {
            let mut command = Command::new("sh");
            command.args(["-c", script]).current_dir(&directory);
            command
                .env("LD_PRELOAD", &shim.0)
                .env("FAULT_CONTROL_FILE", &control_path);
            command.env("FAULT_DATA_DIRECTORY", &data_directory);
            command.output().unwrap()
        };
        let can_write = |path| {
            run_script(&format!("dd if=shim.c of={path}"))
                .status
                .success()
        };
        assert!(can_write("data/file"));
        write_control(&control_path, DISK_FULL_POSITION, 1).unwrap();
        assert!(!can_write("data/file") && can_write("file"));

        let year_ms = 365 * 24 * 60 * 60 * 1000;
        write_control(&control_path, CLOCK_OFFSET_POSITION, -year_ms).unwrap();
        let text = String::from_utf8(run_script("date +%s").stdout).unwrap();
        let lag_ms = get_unix_time_ms() as i64 - text.trim().parse::<i64>().unwrap() * 1000;
        assert_eq!(lag_ms / year_ms, 1);
    }
}
