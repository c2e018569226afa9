//! Finds the block of a chain at which a restore or a recovery starts.

use futures::StreamExt;
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    genesis::Genesis,
    header::{Header, Summary},
    request::TAG_PERIOD_MS,
};

use crate::{
    error::{GatewayFault, Result},
    gateways::{Gateways, fail_over},
};

const HEADER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// Rule SEAL-2: returns the active time of a seal, or of the seal that a shard block has minted.
/// Unlike a timestamp, it never decreases along a chain.
pub fn get_active_time_ms(header: &Header) -> u64 {
    match &header.summary {
        Summary::Root(seal) => seal.active_time_ms,
        Summary::Shard(summary) => summary.minted_seal.active_time_ms,
        Summary::Zone(_) => 0,
    }
}

/// Rule KEY-3: returns an active time that precedes the creation of a wallet with `first_day`.
pub fn get_start_active_time_ms(genesis: &Genesis, first_day: u64) -> u64 {
    first_day
        .saturating_mul(TAG_PERIOD_MS)
        .saturating_sub(genesis.timestamp_ms)
}

/// Returns, by binary search, a certified header up to `last_height` that satisfies `is_before`, and
/// whose successor does not.
pub async fn find_last_header_before(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    chain: ChainId,
    last_height: u64,
    is_before: impl Fn(&Header) -> bool,
) -> Result<Option<Header>> {
    let (mut heights, mut result) = (1..last_height + 1, None);
    while !heights.is_empty() {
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
        if is_before(&header) {
            (heights.start, result) = (height + 1, Some(header));
        } else {
            heights.end = height;
        }
    }
    Ok(result)
}
