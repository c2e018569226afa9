//! The rules of block version 3, which only the replay of old blocks needs.

use shardnote_protocol::{
    header::{BlockVersion, Header, Seal, ShardStatus, UncorrectedClock},
    settlement::AcceptMask,
};

use crate::builder::Slot;

/// Rule MASK-4: returns the clock that applies to the batches of the seal in `slot`.
///
/// Only a mint proves, without a clock, that a shard's later batches follow the correction.
pub(crate) fn get_uncorrected_clock(
    slot: &Slot<'_>,
    parent: &Header,
    parent_seal: &Seal,
) -> Option<UncorrectedClock> {
    let previous = parent.uncorrected_clock.as_deref().copied();
    let parent_ms = parent.context.timestamp_ms;
    if slot.version != BlockVersion::V3 {
        return None;
    }
    if slot.context.timestamp_ms > parent_ms {
        return previous;
    }
    let offset_ms = parent_ms.saturating_sub(parent_seal.active_time_ms);
    Some(UncorrectedClock {
        epoch: slot.height,
        offset_ms: offset_ms.max(previous.map_or(0, |clock| clock.offset_ms)),
        shards: AcceptMask::ALL,
    })
}

/// Rule MASK-4: returns `clock` for only the shards that have not minted its correction, if any.
pub(crate) fn retain_lagging_shards(
    clock: UncorrectedClock,
    statuses: &[ShardStatus],
) -> Option<Box<UncorrectedClock>> {
    let shards = (statuses.iter())
        .filter(|status| status.minted_epoch < clock.epoch)
        .fold(AcceptMask::NONE, |mask, status| {
            mask.with_shard(status.shard)
        });
    (shards != AcceptMask::NONE).then(|| Box::new(UncorrectedClock { shards, ..clock }))
}
