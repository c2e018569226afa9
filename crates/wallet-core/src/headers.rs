//! Finds the block of a chain at which a day begins.

use futures::StreamExt;
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    header::{Header, Summary},
};

use crate::{
    error::{GatewayFault, Result},
    gateways::{Gateways, fail_over},
};

const HEADER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// Returns the time of `header` as if the root had never stalled (rule SEAL-2). Unlike a timestamp,
/// it never decreases along a chain.
pub(crate) fn get_active_timestamp_ms(genesis: &Genesis, header: &Header) -> u64 {
    genesis.timestamp_ms.saturating_add(match &header.summary {
        Summary::Root(seal) => seal.active_time_ms,
        Summary::Shard(summary) => summary.minted_seal.active_time_ms,
        Summary::Zone(_) => 0,
    })
}

/// Rule KEY-3: returns an epoch up to `last_epoch` that is before `timestamp_ms`, and whose
/// successor is not, or else 0.
pub async fn find_last_epoch_before(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    last_epoch: u64,
    timestamp_ms: u64,
) -> Result<u64> {
    let is_before =
        |header: &Header| get_active_timestamp_ms(committees.genesis(), header) < timestamp_ms;
    let header = search_headers(
        gateways,
        committees,
        ChainId::Root,
        last_epoch,
        timestamp_ms,
        is_before,
    );
    Ok(header.await?.map_or(0, |header| header.height))
}

/// Rule KEY-3: returns a certified header up to `tip` that both its shard and the root date before
/// `timestamp_ms`, and whose successor they do not.
pub(crate) async fn find_last_header_before(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    tip: &Header,
    timestamp_ms: u64,
) -> Result<Option<Header>> {
    let get_minted_epoch = |header: &Header| {
        header
            .shard_summary()
            .map_or(0, |(_, summary)| summary.minted_epoch)
    };
    let epoch =
        find_last_epoch_before(gateways, committees, get_minted_epoch(tip), timestamp_ms).await?;
    let is_before = |header: &Header| get_minted_epoch(header) <= epoch;
    search_headers(
        gateways,
        committees,
        tip.chain,
        tip.height,
        timestamp_ms,
        is_before,
    )
    .await
}

/// A binary search for the last header that is dated before `timestamp_ms` and satisfies `is_before`,
/// which excludes backdated blocks. Blocks that are wrongly dated ahead only make the result earlier.
async fn search_headers(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    chain: ChainId,
    last_height: u64,
    timestamp_ms: u64,
    is_before: impl Fn(&Header) -> bool,
) -> Result<Option<Header>> {
    let (mut heights, mut result) = (1..last_height + 1, None);
    while !heights.is_empty() && timestamp_ms > committees.genesis().timestamp_ms {
        let height = heights.start.midpoint(heights.end);
        let header = fail_over(gateways.list_by_preference(), |gateway| async move {
            let mut segments = gateway
                .retry_while_overloaded(|| gateway.client.stream_headers(chain, height))
                .await?;
            let segment = gateway
                .await_with_timeout(HEADER_TIMEOUT, async { segments.next().await.transpose() });
            let segment = segment.await?.ok_or(GatewayFault::Withheld {
                kind: "header",
                height,
            })?;
            Ok(segment
                .verify(committees, chain, height)?
                .into_inner()
                .blocks
                .swap_remove(0))
        });
        let header = header.await?;
        if header.context.timestamp_ms < timestamp_ms && is_before(&header) {
            (heights.start, result) = (height + 1, Some(header));
        } else {
            heights.end = height;
        }
    }
    Ok(result)
}
