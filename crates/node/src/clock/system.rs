//! The clocks of the operating system, and the file that keeps the trusted boot time across restarts.

use super::{ClockReading, MachineClocks};
use nix::time::{ClockId, clock_gettime};
use shardnote_protocol::encoding::{decode, encode};
use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// Two readings of one boot time differ by at most this much.
pub(super) const MAX_READING_ERROR: Duration = Duration::from_millis(5);
const CLOCK_FILE: &str = "clock";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;

pub(crate) struct SystemClocks {
    path: PathBuf,
    /// Without it, a saved boot time might be that of an earlier boot.
    boot_id: Option<Vec<u8>>,
}

impl SystemClocks {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            path: data_directory.join(CLOCK_FILE),
            boot_id: fs::read(BOOT_ID_PATH).ok(),
        }
    }

    fn compute_checksum(&self, boot_time_us: i64) -> [u8; 32] {
        blake3::hash(&encode(&(&self.boot_id, boot_time_us))).into()
    }
}

impl MachineClocks for SystemClocks {
    fn read_uptime(&self) -> Duration {
        clock_gettime(UPTIME_CLOCK)
            .expect("the system has this clock")
            .into()
    }

    fn read_clocks(&self) -> ClockReading {
        loop {
            let uptime = self.read_uptime();
            let time = SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default();
            // A pause between the two reads would look like a step.
            if self.read_uptime().abs_diff(uptime) < MAX_READING_ERROR {
                let boot_time_us = time.as_micros() as i64 - uptime.as_micros() as i64;
                return ClockReading {
                    uptime,
                    boot_time_us,
                };
            }
        }
    }

    fn load_boot_time_us(&self) -> Option<i64> {
        self.boot_id.as_ref()?;
        let (boot_time_us, checksum): (i64, [u8; 32]) = decode(&fs::read(&self.path).ok()?).ok()?;
        (checksum == self.compute_checksum(boot_time_us)).then_some(boot_time_us)
    }

    /// A failed write leaves no valid file, so the next start takes the system time.
    fn save_boot_time_us(&self, boot_time_us: i64) {
        let bytes = encode(&(boot_time_us, self.compute_checksum(boot_time_us)));
        if let Err(error) = fs::write(&self.path, bytes) {
            fs::remove_file(&self.path).ok();
            tracing::warn!(path = ?self.path, %error, "cannot save the boot time");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loads_only_an_intact_boot_time_of_the_same_boot() {
        let directory = tempfile::tempdir().unwrap();
        let create_clocks = |boot_id: u8| SystemClocks {
            boot_id: Some(vec![boot_id]),
            ..SystemClocks::new(directory.path())
        };
        let clocks = create_clocks(1);
        assert_eq!(clocks.load_boot_time_us(), None);
        clocks.save_boot_time_us(42);
        assert_eq!(create_clocks(1).load_boot_time_us(), Some(42));
        assert_eq!(create_clocks(2).load_boot_time_us(), None);
        let bytes = fs::read(&clocks.path).unwrap();
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            for contents in [&damaged[..], &bytes[..index]] {
                fs::write(&clocks.path, contents).unwrap();
                assert_eq!(clocks.load_boot_time_us(), None, "index={index}");
            }
        }
    }
}
