//! Injects faults of clocks, disks and name resolution through a preloaded library, `shim.c`.

use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use shardnote_devnet::Devnet;
use tempfile::TempDir;

const SOURCE: &str = include_str!("shim.c");
const FIELD_SIZE: usize = size_of::<i64>();
const CONTROL_SIZE: usize = (Field::DiskSyncfsCount as usize + 1) * FIELD_SIZE;

/// A field of `struct control`: a setting, or a count of the calls that a setting has affected.
#[derive(Clone, Copy, Debug)]
pub enum Field {
    ClockOffsetMs,
    /// Unless 0, no free space is reported and writes to the data directory fail with ENOSPC.
    IsDiskFull,
    SyncDelayMs,
    /// Unless 0, a lookup logs "silent lookup", blocks until this is 0, and then fails.
    IsDnsSilent,
    /// Unless 0, the removal of a file fails with EIO.
    FailsUnlink,
    /// With n > 0, the n-th sync of the write-ahead log from now fails with EIO. With -1, all do.
    LogSyncCountdown,
    /// The same for the journal of the store.
    StoreSyncCountdown,
    /// The same for all other files and directories.
    OtherSyncCountdown,
    SkewedReadCount,
    FullDiskCount,
    SlowSyncCount,
    SilentLookupCount,
    FailedSyncCount,
    /// The calls of `syncfs` on tmpfs.
    MemorySyncfsCount,
    /// The calls of `syncfs` on other file systems.
    DiskSyncfsCount,
}

/// The compiled library, and one control file for each process name.
///
/// They have their own directory, because `LD_PRELOAD` cannot name a path with a space.
pub struct Shim(TempDir);

impl Shim {
    /// Compiles the library. The error says why this machine cannot.
    pub fn compile() -> Result<Self> {
        ensure!(
            cfg!(all(target_os = "linux", target_env = "gnu")),
            "LD_PRELOAD needs Linux with glibc"
        );
        let directory = TempDir::with_prefix("shardnote-shim-")?;
        fs::write(directory.path().join("shim.c"), SOURCE)?;
        let output = Command::new("cc")
            .args(["-shared", "-fPIC", "-O2", "-o", "shim.so", "shim.c", "-ldl"])
            .current_dir(&directory)
            .output()
            .context("cannot run the C compiler `cc`")?;
        ensure!(
            output.status.success(),
            "`cc` failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(Self(directory))
    }

    /// Makes every later start of a node or gateway preload the library.
    pub fn install(&self, devnet: &mut Devnet) -> Result<()> {
        for process in Vec::from_iter(devnet.list_processes().cloned()) {
            let data_directory = process.get_data_directory(devnet.directory());
            for (key, value) in self.create_environment(&process.name, &data_directory)? {
                devnet.add_environment_variable(&process, key, value);
            }
        }
        Ok(())
    }

    /// Sets all fields of `name` to 0, and returns the environment of a process that uses them.
    /// `data_directory` must be a canonical path.
    pub fn create_environment(
        &self,
        name: &str,
        data_directory: &Path,
    ) -> Result<[(&'static str, OsString); 3]> {
        fs::write(self.get_control_path(name), [0; CONTROL_SIZE])?;
        Ok([
            ("LD_PRELOAD", self.0.path().join("shim.so").into()),
            ("FAULT_CONTROL_FILE", self.get_control_path(name).into()),
            ("FAULT_DATA_DIRECTORY", data_directory.join("").into()),
        ])
    }

    /// Sets `field` for the process `name`, with immediate effect.
    pub fn set_field(&self, name: &str, field: Field, value: i64) -> Result<()> {
        let file = (File::options().write(true)).open(self.get_control_path(name))?;
        Ok(file.write_all_at(&value.to_ne_bytes(), field.offset())?)
    }

    /// Returns `field` of the process `name`.
    pub fn read_field(&self, name: &str, field: Field) -> Result<i64> {
        let mut bytes = [0; FIELD_SIZE];
        File::open(self.get_control_path(name))?.read_exact_at(&mut bytes, field.offset())?;
        Ok(i64::from_ne_bytes(bytes))
    }

    fn get_control_path(&self, name: &str) -> PathBuf {
        self.0.path().join(format!("{name}.control"))
    }
}

impl Field {
    fn offset(self) -> u64 {
        self as u64 * FIELD_SIZE as u64
    }
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use shardnote_command::get_unix_time_ms;

    use super::*;

    #[test]
    fn each_setting_affects_only_its_calls_and_counts_them() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = temporary.path().canonicalize().unwrap();
        fs::create_dir(directory.join("data")).unwrap();
        let shim = Shim::compile().unwrap();
        let year_ms = 365 * 86_400_000;
        let last_year = (get_unix_time_ms() as i64 - year_ms / 2) / 1000;
        let check_date = format!("test $(date +%s) -lt {last_year}");
        let check_writes = "echo | dd of=file && ! echo | dd of=data/file";
        let check_one_sync = "touch a.wal && sync a.wal . && ! sync a.wal && sync a.wal";
        let check_all_syncs = "touch a.jnl && ! sync a.jnl && ! sync -d a.jnl && sync .";
        use Field::*;
        for (field, value, script, counter) in [
            (ClockOffsetMs, -year_ms, &*check_date, SkewedReadCount),
            (IsDiskFull, 1, check_writes, FullDiskCount),
            (LogSyncCountdown, 2, check_one_sync, FailedSyncCount),
            (StoreSyncCountdown, -1, check_all_syncs, FailedSyncCount),
        ] {
            for is_set in [false, true] {
                let environment = shim.create_environment("test", &directory.join("data"));
                (shim.set_field("test", field, value * i64::from(is_set))).unwrap();
                let mut command = Command::new("sh");
                command.args(["-c", script]).current_dir(&directory);
                let output = command.envs(environment.unwrap()).output().unwrap();
                assert_eq!(output.status.success(), is_set, "{field:?}");
                assert_eq!(shim.read_field("test", counter).unwrap() > 0, is_set);
            }
        }

        let environment = shim.create_environment("test", &directory).unwrap();
        shim.set_field("test", SyncDelayMs, 200).unwrap();
        let start_time = std::time::Instant::now();
        let status = Command::new("sync")
            .arg(&directory)
            .envs(environment)
            .status();
        assert!(status.unwrap().success() && start_time.elapsed().as_millis() >= 200);
        assert_eq!(shim.read_field("test", SlowSyncCount).unwrap(), 1);
    }
}
