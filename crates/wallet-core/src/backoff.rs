//! The delays between the attempts of a failing call.

use std::time::Duration;

/// An exponential backoff with jitter, so that wallets which have failed together retry apart.
pub struct Backoff {
    first_delay: Duration,
    max_delay: Duration,
    mean_delay: Duration,
}

impl Backoff {
    /// The mean delay doubles from `first_delay` to `max_delay`.
    pub fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self {
            first_delay,
            max_delay,
            mean_delay: first_delay,
        }
    }

    /// Returns the delay after one more failure, between 0.5 and 1.5 times its mean.
    pub fn take_delay(&mut self) -> Duration {
        let delay = self.mean_delay.mul_f64(rand::random_range(0.5..1.5));
        self.mean_delay = self.max_delay.min(self.mean_delay * 2);
        delay
    }

    /// Makes the next failure the first.
    pub fn reset(&mut self) {
        self.mean_delay = self.first_delay;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn delays_double_up_to_the_maximum_and_differ() {
        let mut backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(8));
        let mut delays = BTreeSet::new();
        for _ in 0..2 {
            for mean_seconds in [2.0, 4.0, 8.0, 8.0] {
                let delay = backoff.take_delay();
                assert!((0.5..=1.5).contains(&(delay.as_secs_f64() / mean_seconds)));
                assert!(delays.insert(delay));
            }
            backoff.reset();
        }
    }
}
