//! Executes the commands of a [`BlockFetcher`](shardnote_history::fetcher::BlockFetcher) over gRPC.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use shardnote_api::{ApiError, GatewayClient, NodeClient, SegmentStream, StreamProgress};
use shardnote_history::fetcher::{FetchCommand, SourceId, StreamBytes};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::ChainId;
use tokio_stream::{StreamMap, StreamNotifyClose};

use crate::committee::Committee;
use crate::continuity::FRAME_TIMEOUT_EPOCHS;

/// The fallback groups: the nodes' histories, for the root the zones' nodes, and the other gateways.
const HISTORY_GROUP: usize = 0;
const ZONE_GROUP: usize = 1;

/// The open streams of one chain.
pub struct Streams {
    committee: Arc<Committee>,
    streams: StreamMap<SourceId, StreamNotifyClose<SegmentStream<Block>>>,
    /// By node index.
    progress: Vec<Arc<StreamProgress>>,
}

impl Streams {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            streams: StreamMap::new(),
            progress: vec![Arc::default(); committee.clients.len()],
            committee,
        }
    }

    pub fn list_group_sizes(&self) -> Vec<usize> {
        let committee = &self.committee;
        let zone_node_count = committee.list_zone_clients().len();
        vec![
            committee.clients.len(),
            zone_node_count,
            committee.gateways.len(),
        ]
    }

    pub fn get_bytes(&self, node_index: usize) -> StreamBytes {
        StreamBytes {
            total_count: self.progress[node_index].total_byte_count(),
            pending_count: self.progress[node_index].pending_byte_count(),
        }
    }

    /// Returns the next item of any stream, where `None` is its end. Without a stream it returns `None`.
    pub async fn receive_item(
        &mut self,
    ) -> Option<(SourceId, Option<Result<Segment<Block>, ApiError>>)> {
        self.streams.next().await
    }

    pub fn close_all(&mut self) {
        self.streams.clear();
    }

    pub fn execute_command(&mut self, command: FetchCommand) {
        let (source, height, is_striped) = match command {
            FetchCommand::Open {
                source,
                start_height,
                is_striped,
            } => (source, start_height, is_striped),
            FetchCommand::Close { source } => return drop(self.streams.remove(&source)),
        };
        let Committee {
            chain,
            epoch,
            clients,
            gateways,
            ..
        } = &*self.committee;
        let read_history = |client: &NodeClient| {
            stream_node_history(
                client.clone(),
                *chain,
                height,
                *epoch * FRAME_TIMEOUT_EPOCHS,
            )
        };
        let stream = match source {
            SourceId::Node(index) => {
                self.progress[index] = Arc::default();
                stream_new_blocks(
                    clients[index].clone(),
                    height,
                    is_striped,
                    self.progress[index].clone(),
                )
            }
            SourceId::Fallback {
                group: HISTORY_GROUP,
                index,
            } => read_history(&clients[index]),
            SourceId::Fallback {
                group: ZONE_GROUP,
                index,
            } => read_history(self.committee.list_zone_clients()[index]),
            SourceId::Fallback { index, .. } => {
                stream_gateway_blocks(gateways[index].clone(), *chain, height)
            }
        };
        self.streams.insert(source, StreamNotifyClose::new(stream));
    }

    /// Logs that `source` has sent invalid data. Returns whether it is a node of the chain.
    pub fn log_invalid_source(&self, source: SourceId, error: &dyn std::fmt::Display) -> bool {
        let Committee { chain, clients, .. } = &*self.committee;
        match source {
            SourceId::Node(node_index)
            | SourceId::Fallback {
                group: HISTORY_GROUP,
                index: node_index,
            } => {
                tracing::warn!(%chain, node_index, %error, "a node is faulty or belongs to another network");
                return true;
            }
            SourceId::Fallback {
                group: ZONE_GROUP,
                index,
            } => {
                let zone_count = self.committee.list_zone_clients().len() / clients.len();
                let (zone_index, node_index) = (index % zone_count, index / zone_count);
                tracing::warn!(%chain, zone_index, node_index, %error, "a zone's node is faulty or belongs to another network");
            }
            SourceId::Fallback {
                index: gateway_index,
                ..
            } => {
                tracing::warn!(%chain, gateway_index, %error, "a gateway is faulty or belongs to another network");
            }
        }
        false
    }
}

/// Streams the blocks of one node. Without new connections for the stripes, it uses the existing one.
fn stream_new_blocks(
    client: NodeClient,
    height: u64,
    is_striped: bool,
    progress: Arc<StreamProgress>,
) -> SegmentStream<Block> {
    let open_stream = async move {
        if is_striped {
            match client.stream_striped_blocks(height, progress.clone()).await {
                Ok(stream) => return Ok(stream),
                Err(error) => tracing::debug!(%error, "cannot open a striped block stream"),
            }
        }
        client.stream_blocks_with_progress(height, progress).await
    };
    stream::once(open_stream).try_flatten().boxed()
}

/// Streams the blocks of `chain` from `start_height` that another gateway has archived.
fn stream_gateway_blocks(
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
fn stream_node_history(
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
