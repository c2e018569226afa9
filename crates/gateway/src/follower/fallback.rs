//! Sources of blocks while no node streams any. Each stream ends once its source has no next block.

use std::time::Duration;

use futures::{StreamExt, stream};
use shardnote_api::{ApiError, GatewayClient, NodeClient, SegmentStream};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::ChainId;

/// Streams the blocks of `chain` from `start_height` that another gateway has archived.
pub fn stream_gateway_blocks(
    client: GatewayClient,
    chain: ChainId,
    start_height: u64,
) -> SegmentStream<Block> {
    stream_stored_blocks(start_height, move |height| {
        let client = client.clone();
        async move { client.get_blocks(chain, height, Duration::ZERO).await }
    })
}

/// Streams the history of a node, which it also serves while it does not vote. A frame may omit the
/// first heights of a request, so each request names one.
pub fn stream_node_history(
    client: NodeClient,
    chain: ChainId,
    start_height: u64,
    timeout: Duration,
) -> SegmentStream<Block> {
    stream_stored_blocks(start_height, move |height| {
        let client = client.clone();
        async move {
            let frame = client.get_frame(chain, height..height + 1, timeout).await?;
            Ok(frame.into_iter().next())
        }
    })
}

fn stream_stored_blocks<F>(
    start_height: u64,
    fetch_segment: impl Fn(u64) -> F + Send + 'static,
) -> SegmentStream<Block>
where
    F: Future<Output = Result<Option<Segment<Block>>, ApiError>> + Send + 'static,
{
    let fetch_next = move |height| {
        let response = fetch_segment(height);
        async move {
            Ok(response.await?.map(|segment| {
                let next_height = height + segment.blocks.len() as u64;
                (segment, next_height)
            }))
        }
    };
    stream::try_unfold(start_height, fetch_next).boxed()
}
