//! Refuses payments at the gateway while their shard refuses them.
//!
//! A node's refusal costs four copies of the transaction, so a flood would take the processor time
//! that the shard needs for what it has accepted. The shard still gets more than it has lately taken,
//! so its own limits decide, and the throttle follows its capacity up and down.

use std::collections::VecDeque;

use shardnote_api::{SubmitErrorCode, SubmitResult};

/// The forwarded rate, in percent of the rate that the shard has taken.
const FORWARDED_PERCENT: u64 = 130;
/// Added to the forwarded count of each epoch, so that it can grow from nothing.
const BASE_COUNT_PER_EPOCH: u64 = 100;
const SLOTS_PER_EPOCH: u64 = 4;
/// The shard's rate is that of its best epoch among this many, so a failed view does not lower it.
const MEMORY_EPOCH_COUNT: u64 = 3;
/// Unused capacity is kept for one part in this many of an epoch.
const BURST_DIVISOR: u64 = 8;

pub struct Throttle {
    epoch_ms: u64,
    /// The index of each recent time slot, and the number of answers in it other than `Overloaded`.
    slots: VecDeque<(u64, u64)>,
    /// The shard has recently refused a payment until this time.
    end_ms: u64,
    count_per_epoch: u64,
    /// The transactions that may be forwarded as of `update_ms`, times `epoch_ms`.
    credit: u64,
    update_ms: u64,
}

impl Throttle {
    pub fn new(epoch_ms: u64) -> Self {
        Self {
            epoch_ms,
            slots: VecDeque::new(),
            end_ms: 0,
            count_per_epoch: 0,
            credit: 0,
            update_ms: 0,
        }
    }

    pub fn is_active(&self, now_ms: u64) -> bool {
        now_ms < self.end_ms
    }

    /// Tells whether to forward one more payment.
    pub fn admit_payment(&mut self, now_ms: u64) -> bool {
        if !self.is_active(now_ms) {
            return true;
        }
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.update_ms, now_ms));
        self.credit = (self.credit + elapsed_ms * self.count_per_epoch)
            .min(self.count_per_epoch * self.epoch_ms / BURST_DIVISOR);
        let remainder = self.credit.checked_sub(self.epoch_ms);
        self.credit = remainder.unwrap_or(self.credit);
        remainder.is_some()
    }

    /// Records the shard's verdict on a payment.
    pub fn record_result(&mut self, result: &SubmitResult, now_ms: u64) {
        let index = now_ms * SLOTS_PER_EPOCH / self.epoch_ms;
        let is_old = |(old_index, _): &mut (u64, u64)| {
            *old_index + SLOTS_PER_EPOCH * MEMORY_EPOCH_COUNT < index
        };
        while self.slots.pop_front_if(is_old).is_some() {}
        match (result, self.slots.back_mut()) {
            (Err(error), _) if error.is_exhausted_budget() => return,
            (Err(error), _) if error.code == SubmitErrorCode::Overloaded => {
                self.end_ms = now_ms + self.epoch_ms;
            }
            (_, Some((last_index, count))) if *last_index == index => *count += 1,
            _ => self.slots.push_back((index, 1)),
        }
        if self.is_active(now_ms) {
            let count_epoch = |(start_index, _): &(u64, u64)| {
                let indexes = *start_index..start_index + SLOTS_PER_EPOCH;
                let slots = self.slots.iter().filter(|slot| indexes.contains(&slot.0));
                slots.map(|(_, count)| count).sum()
            };
            let max_count = self.slots.iter().map(count_epoch).fold(0, u64::max);
            self.count_per_epoch = BASE_COUNT_PER_EPOCH + max_count * FORWARDED_PERCENT / 100;
        }
    }
}

#[cfg(test)]
mod tests {
    use shardnote_api::SubmitError;

    use super::*;

    #[test]
    fn forwards_little_more_than_the_shard_takes_and_everything_once_it_keeps_up() {
        // In each second 10,000 are offered. The shard's capacity, and how many must be forwarded in
        // the last of 5 seconds.
        let rows = [
            (20_000, 10_000..=10_000),
            (1000, 1300..=1500),
            (0, 90..=110),
            (3000, 3900..=4200),
            (20_000, 10_000..=10_000),
        ];
        let mut throttle = Throttle::new(1000);
        for (row_index, (capacity, expected_counts)) in (0..).zip(rows) {
            let (mut forwarded_count, mut taken_count) = (0, 0);
            for elapsed_ms in 0..5000 {
                let now_ms = row_index * 5000 + elapsed_ms;
                taken_count *= u64::from(elapsed_ms % 100 != 0);
                for _ in 0..10 {
                    if !throttle.admit_payment(now_ms) {
                        continue;
                    }
                    forwarded_count += u64::from(elapsed_ms >= 4000);
                    taken_count += 1;
                    let result = match taken_count <= capacity / 10 {
                        true => Ok(()),
                        false => Err(SubmitError::new(SubmitErrorCode::Overloaded, "cause")),
                    };
                    throttle.record_result(&result, now_ms);
                }
            }
            assert!(
                expected_counts.contains(&forwarded_count),
                "capacity={capacity}: forwarded_count={forwarded_count}"
            );
        }
    }
}
