//! Leaves out new payments while the generator itself is overloaded.
//!
//! Its late wallets time out and connect to further gateways. If new ones kept arriving, that would use
//! up its cores and descriptors for the rest of the run.

use std::{
    fs,
    sync::Mutex,
    time::{Duration, Instant},
};

use nix::sys::resource::{Resource, getrlimit};

use super::causes::StepError;

/// Wallets that run later than this come near their shortest timeout, which is 1.5 epochs.
const MAX_LAG_MS: u64 = 1000;
/// The rest of the descriptors is for the failovers of the wallets that are running.
const MAX_DESCRIPTOR_PERCENTAGE: u64 = 70;
const COUNT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Admission {
    max_descriptor_count: u64,
    /// The last count of the open descriptors, with its time.
    sample: Mutex<Option<(Instant, u64)>>,
}

impl Admission {
    pub fn new() -> Self {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(limit, _)| limit);
        Self {
            max_descriptor_count: limit / 100 * MAX_DESCRIPTOR_PERCENTAGE,
            sample: Mutex::default(),
        }
    }

    /// `lag_ms` is how late the payment's first step has started.
    pub fn admit_payment(&self, lag_ms: u64) -> Result<(), StepError> {
        let descriptor_count = self.count_descriptors();
        if lag_ms <= MAX_LAG_MS && descriptor_count <= self.max_descriptor_count {
            return Ok(());
        }
        Err(StepError {
            cause: "generator_overloaded",
            detail: format!(
                "the generator has lag_ms={lag_ms} and descriptor_count={descriptor_count}; the limits are {MAX_LAG_MS} and {}",
                self.max_descriptor_count
            ),
        })
    }

    fn count_descriptors(&self) -> u64 {
        let mut sample = self.sample.lock().expect("no holder panics");
        sample.take_if(|(time, _)| time.elapsed() > COUNT_INTERVAL);
        let count = || match fs::read_dir("/proc/self/fd") {
            Ok(entries) => entries.count() as u64,
            Err(error) if error.raw_os_error() == Some(nix::libc::EMFILE) => u64::MAX,
            Err(_) => 0,
        };
        sample.get_or_insert_with(|| (Instant::now(), count())).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_payment_that_is_late_or_has_no_descriptors() {
        for (lag_ms, max_descriptor_count, expected) in [
            (MAX_LAG_MS, u64::MAX, Ok(())),
            (MAX_LAG_MS + 1, u64::MAX, Err("generator_overloaded")),
            (0, 1, Err("generator_overloaded")),
        ] {
            let admission = Admission {
                max_descriptor_count,
                ..Admission::new()
            };
            let result = admission.admit_payment(lag_ms);
            assert_eq!(result.map_err(|error| error.cause), expected);
        }
    }
}
