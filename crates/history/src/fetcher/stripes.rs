//! Decides when the stream of a busy chain is spread over several connections, because packet loss
//! limits each.

use std::time::Duration;

/// A smaller block is not late because of its size.
const MIN_STRIPED_BLOCK_SIZE: usize = 16 << 10;
/// Striping ends after this many epochs without a large block.
const STRIPING_EPOCHS: u32 = 10;
/// Older blocks are a backlog, which one connection reads in whole segments. On a link that is itself
/// the limit, stripes of single blocks are slower. So a backlog is striped only while that is measured to be faster.
const MAX_STRIPED_AGE_EPOCHS: u32 = 3;
/// The rate of a backlog's blocks is measured over this many epochs.
const SAMPLE_EPOCHS: u32 = 3;
/// Stripes must reach this multiple of the rate of one connection.
const MIN_STRIPED_RATE_FACTOR: f64 = 1.25;
/// Stripes that were too slow are tried again after this many epochs.
const TRIAL_INTERVAL_EPOCHS: u32 = 32;

#[derive(Default)]
pub(super) struct Striping {
    end_time: Duration,
    /// The lowest age of a block since the last backlog. Striping starts only if the age grows again.
    min_age: Duration,
    /// In a backlog, the time and the owner's height at the start of the current sample.
    sample_start: Option<(Duration, u64)>,
    /// The blocks per second of the last sample without stripes.
    plain_rate: f64,
    next_trial_time: Duration,
}

impl Striping {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.end_time
    }

    /// Ends striping, because more connections would not help a block with `age`.
    pub fn record_backlog(&mut self, now: Duration, age: Duration) {
        (self.end_time, self.min_age) = (now, age);
        self.sample_start = None;
    }

    /// Records a segment whose last block has `age`. The owner had `height` before it.
    pub fn record_segment(
        &mut self,
        now: Duration,
        epoch: Duration,
        age: Duration,
        max_block_size: usize,
        height: u64,
    ) {
        if age > epoch * MAX_STRIPED_AGE_EPOCHS {
            return self.sample_backlog(now, epoch, age, max_block_size, height);
        }
        self.sample_start = None;
        self.min_age = self.min_age.min(age);
        let is_falling_behind = age > (epoch / 2).max(self.min_age + epoch / 4);
        if (self.is_active(now) || is_falling_behind) && max_block_size >= MIN_STRIPED_BLOCK_SIZE {
            self.end_time = now + epoch * STRIPING_EPOCHS;
        }
    }

    fn sample_backlog(
        &mut self,
        now: Duration,
        epoch: Duration,
        age: Duration,
        max_block_size: usize,
        height: u64,
    ) {
        self.min_age = age;
        let Some((start_time, start_height)) = self.sample_start else {
            (self.end_time, self.sample_start) = (now, Some((now, height)));
            return;
        };
        if now < start_time + epoch * SAMPLE_EPOCHS {
            return;
        }
        let rate = height.saturating_sub(start_height) as f64 / (now - start_time).as_secs_f64();
        let is_striped = match self.end_time > start_time {
            true => rate >= self.plain_rate * MIN_STRIPED_RATE_FACTOR,
            false => {
                self.plain_rate = rate;
                now >= self.next_trial_time && max_block_size >= MIN_STRIPED_BLOCK_SIZE
            }
        };
        if is_striped {
            self.next_trial_time = now + epoch * TRIAL_INTERVAL_EPOCHS;
        }
        self.end_time = now + epoch * STRIPING_EPOCHS * u32::from(is_striped);
        self.sample_start = Some((now, height));
    }
}
