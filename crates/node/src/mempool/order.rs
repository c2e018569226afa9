//! The order of the two classes of transactions in a block.

use super::pool::Entry;
use crate::timing::{Timeouts, convert_to_ms};
use std::iter;

/// 64 payouts are about 490 kB, which a one-core committee finalizes within its timeouts.
const MAX_BLOCK_BULK_COUNT: usize = 64;

/// Returns the order in which a leader adds `entries` to a block. Each class keeps its order.
///
/// Retail overtakes bulk only by a bounded time, so no amount of retail starves a bulk transaction.
pub(super) fn order_entries<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    timeouts: &Timeouts,
) -> impl Iterator<Item = &'a Entry> {
    let (bulk, retail): (Vec<_>, Vec<_>) =
        entries.partition(|entry| entry.transaction.effects.is_bulk());
    let mut bulk = bulk.into_iter().take(MAX_BLOCK_BULK_COUNT).peekable();
    let mut retail = retail.into_iter().peekable();
    let delay_ms = convert_to_ms(timeouts.bulk_order_delay);
    iter::from_fn(move || {
        let retail_arrival_ms = retail.peek().map_or(u64::MAX, |entry| entry.arrival_ms);
        (bulk.next_if(|entry| entry.arrival_ms + delay_ms <= retail_arrival_ms))
            .or_else(|| retail.next())
    })
}
