//! Decides when the stream of a busy chain is spread over several connections, because packet loss
//! limits each.

use std::time::Duration;

/// A smaller block is not late because of its size.
const MIN_STRIPED_BLOCK_SIZE: usize = 16 << 10;
/// Striping ends after this many epochs without a large block.
const STRIPING_EPOCHS: u32 = 10;
/// Older blocks are a backlog, which one connection reads in whole segments. On a link that is itself
/// the limit, stripes of single blocks do not catch up.
const MAX_STRIPED_AGE_EPOCHS: u32 = 3;

#[derive(Default)]
pub(super) struct Striping {
    end_time: Duration,
    /// The lowest age of a block since the last backlog. Striping starts only if the age grows again.
    min_age: Duration,
}

impl Striping {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.end_time
    }

    /// Ends striping, because more connections would not help a block with `age`.
    pub fn record_backlog(&mut self, now: Duration, age: Duration) {
        (self.end_time, self.min_age) = (now, age);
    }

    /// Records a segment whose last block has `age`.
    pub fn record_segment(
        &mut self,
        now: Duration,
        epoch: Duration,
        age: Duration,
        max_block_size: usize,
    ) {
        if age > epoch * MAX_STRIPED_AGE_EPOCHS {
            return self.record_backlog(now, age);
        }
        self.min_age = self.min_age.min(age);
        let is_falling_behind = age > (epoch / 2).max(self.min_age + epoch / 4);
        if (self.is_active(now) || is_falling_behind) && max_block_size >= MIN_STRIPED_BLOCK_SIZE {
            self.end_time = now + epoch * STRIPING_EPOCHS;
        }
    }
}
