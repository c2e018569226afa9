//! Finds the block of a chain at which a time is reached.

use std::time::Duration;

use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, header::Header};

use crate::{
    error::{GatewayFault, Result},
    gateways::{Gateways, fail_over},
};

const HEADER_TIMEOUT: Duration = Duration::from_secs(60);

/// Rule KEY-3: returns the last certified header up to `tip` whose ledger time is before `time_ms`,
/// or `None` if no block after the genesis has one.
///
/// A block from before version 4 takes the ledger offset of `tip`, which includes every later stall
/// of the root. Its timestamp must be earlier too, because old mnemonics and till keys hold dates,
/// and the active time of a shard stops while it is cut off.
pub async fn find_last_header_before(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    tip: &Header,
    time_ms: u64,
) -> Result<Option<Header>> {
    let get_active_time_ms = |header: &Header| header.active_time_ms().unwrap_or(0);
    let genesis_ms = committees.genesis().timestamp_ms;
    let offset_ms = tip.ledger_offset_ms().unwrap_or_else(|| {
        genesis_ms.max((tip.context.timestamp_ms).saturating_sub(get_active_time_ms(tip)))
    });
    let is_before = |header: &Header| {
        let ledger_time_ms = header.ledger_time_ms().unwrap_or_else(|| {
            (offset_ms.saturating_add(get_active_time_ms(header))).max(header.context.timestamp_ms)
        });
        ledger_time_ms < time_ms
    };
    let last_height = if time_ms > genesis_ms { tip.height } else { 0 };
    search_headers(gateways, committees, tip.chain, last_height, is_before).await
}

/// A binary search for a certified header up to `last_height` that satisfies `is_before`, and whose
/// successor does not.
pub async fn search_headers(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    chain: ChainId,
    last_height: u64,
    is_before: impl Fn(&Header) -> bool,
) -> Result<Option<Header>> {
    let wait = Duration::from_millis(committees.genesis().timing.epoch_ms);
    let (mut heights, mut result) = (1..last_height + 1, None);
    while !heights.is_empty() {
        let height = heights.start.midpoint(heights.end);
        let headers = fail_over(gateways.list_by_preference(), |gateway| async move {
            let call =
                gateway.retry_while_overloaded(|| gateway.client.get_headers(chain, height, wait));
            let segment = gateway.await_with_timeout(HEADER_TIMEOUT, call).await?;
            let segment = segment.ok_or(GatewayFault::Withheld {
                kind: "header",
                height,
            })?;
            Ok(segment.verify(committees, chain, height)?.into_inner())
        });
        for header in headers.await?.blocks {
            if !heights.contains(&header.height) {
                break;
            } else if is_before(&header) {
                (heights.start, result) = (header.height + 1, Some(header));
            } else {
                heights.end = header.height;
            }
        }
    }
    Ok(result)
}
