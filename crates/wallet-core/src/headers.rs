//! Finds the block of a chain at which a day begins.

use futures::StreamExt;
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, header::Header};

use crate::{
    error::{GatewayFault, Result},
    gateways::{Gateways, fail_over},
};

const HEADER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// Returns a certified header up to `last_height` that is dated before `timestamp_ms`, and whose
/// successor is not. Blocks that are wrongly dated ahead only make the result earlier.
pub async fn find_last_header_before(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    chain: ChainId,
    last_height: u64,
    timestamp_ms: u64,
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
        if header.context.timestamp_ms < timestamp_ms {
            (heights.start, result) = (height + 1, Some(header));
        } else {
            heights.end = height;
        }
    }
    Ok(result)
}
