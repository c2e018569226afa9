//! Amounts of work by traffic class, and the order of the classes in a block.

use super::pool::Entry;
use crate::timing::{Timeouts, convert_to_ms};
use shardnote_protocol::transaction::{Effects, TrafficClass};
use std::{
    iter,
    ops::{AddAssign, Index, IndexMut, Mul, SubAssign},
};

/// 64 payouts are about 490 kB, which a one-core committee finalizes within its timeouts.
const MAX_BLOCK_BULK_COUNT: usize = 64;

/// One value for each class.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ByClass<T> {
    pub retail: T,
    pub bulk: T,
}

/// The size of a set of transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Work {
    pub transaction_count: usize,
    pub output_count: usize,
}

impl<T> Index<TrafficClass> for ByClass<T> {
    type Output = T;

    fn index(&self, class: TrafficClass) -> &T {
        match class {
            TrafficClass::Retail => &self.retail,
            TrafficClass::Bulk => &self.bulk,
        }
    }
}

impl<T> IndexMut<TrafficClass> for ByClass<T> {
    fn index_mut(&mut self, class: TrafficClass) -> &mut T {
        match class {
            TrafficClass::Retail => &mut self.retail,
            TrafficClass::Bulk => &mut self.bulk,
        }
    }
}

impl ByClass<Work> {
    pub fn total(mut self) -> Work {
        self.retail += self.bulk;
        self.retail
    }
}

impl AddAssign for ByClass<Work> {
    fn add_assign(&mut self, other: Self) {
        self.retail += other.retail;
        self.bulk += other.bulk;
    }
}

impl SubAssign for ByClass<Work> {
    fn sub_assign(&mut self, other: Self) {
        self.retail -= other.retail;
        self.bulk -= other.bulk;
    }
}

impl From<&Effects> for Work {
    fn from(effects: &Effects) -> Self {
        Self {
            transaction_count: 1,
            output_count: effects.outputs.len(),
        }
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.transaction_count += other.transaction_count;
        self.output_count += other.output_count;
    }
}

impl SubAssign for Work {
    fn sub_assign(&mut self, other: Self) {
        self.transaction_count -= other.transaction_count;
        self.output_count -= other.output_count;
    }
}

impl Mul<usize> for Work {
    type Output = Self;

    fn mul(self, factor: usize) -> Self {
        Self {
            transaction_count: self.transaction_count * factor,
            output_count: self.output_count * factor,
        }
    }
}

/// Returns the order in which a leader adds `entries` to a block. Each class keeps its order.
///
/// Retail overtakes bulk only by a bounded time, so no amount of retail starves a bulk transaction.
pub(super) fn order_entries<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    timeouts: &Timeouts,
) -> impl Iterator<Item = &'a Entry> {
    let (bulk, retail): (Vec<_>, Vec<_>) =
        entries.partition(|entry| entry.transaction.effects.traffic_class() == TrafficClass::Bulk);
    let mut bulk = bulk.into_iter().take(MAX_BLOCK_BULK_COUNT).peekable();
    let mut retail = retail.into_iter().peekable();
    let delay_ms = convert_to_ms(timeouts.bulk_order_delay);
    iter::from_fn(move || {
        let retail_arrival_ms = retail.peek().map_or(u64::MAX, |entry| entry.arrival_ms);
        (bulk.next_if(|entry| entry.arrival_ms + delay_ms <= retail_arrival_ms))
            .or_else(|| retail.next())
    })
}
