//! Spreads the stream of a busy chain over several connections, because packet loss limits each.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use shardnote_api::{ApiError, NodeClient, SegmentStream, StreamProgress};
use shardnote_protocol::block::Block;
use shardnote_protocol::encoding::get_encoded_size;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::monitoring::get_age_ms;

/// A smaller block is not late because of its size.
const MIN_STRIPED_BLOCK_SIZE: usize = 16 << 10;
/// Striping ends after this many epochs without a large block.
const STRIPING_EPOCHS: u32 = 10;

/// Whether the streams of one chain are striped. Clones share that state.
#[derive(Clone)]
pub struct Striping {
    epoch: Duration,
    end_time: watch::Sender<Instant>,
}

impl Striping {
    pub fn new(epoch: Duration) -> Self {
        let end_time = watch::Sender::new(Instant::now());
        Self { epoch, end_time }
    }

    pub fn is_active(&self) -> bool {
        Instant::now() < *self.end_time.borrow()
    }

    /// Streams the blocks of one node. A stream on one connection continues striped once a large
    /// block has been late.
    pub fn stream_blocks(
        self,
        client: NodeClient,
        start_height: u64,
        progress: Arc<StreamProgress>,
    ) -> SegmentStream<Block> {
        let source = Arc::new((self, client, progress));
        let read_next =
            move |(height, open_stream): (u64, Option<(SegmentStream<Block>, bool)>)| {
                let source = source.clone();
                async move {
                    let (striping, client, progress) = &*source;
                    let (mut stream, was_active) = match open_stream {
                        Some(open_stream) => open_stream,
                        None => striping.open_stream(client, height, progress).await?,
                    };
                    let Some(segment) = stream.try_next().await? else {
                        return Ok(None);
                    };
                    striping.record_blocks(&segment.blocks);
                    let next_height = height + segment.blocks.len() as u64;
                    let is_kept = was_active || !striping.is_active();
                    Ok(Some((
                        segment,
                        (next_height, is_kept.then_some((stream, was_active))),
                    )))
                }
            };
        stream::try_unfold((start_height, None), read_next).boxed()
    }

    /// Also returns whether striping was active. Without new connections, the existing one is used.
    async fn open_stream(
        &self,
        client: &NodeClient,
        height: u64,
        progress: &Arc<StreamProgress>,
    ) -> Result<(SegmentStream<Block>, bool), ApiError> {
        let is_active = self.is_active();
        if is_active {
            match client.stream_striped_blocks(height, progress.clone()).await {
                Ok(stream) => return Ok((stream, true)),
                Err(error) => tracing::debug!(%error, "cannot open a striped block stream"),
            }
        }
        let stream = client.stream_blocks_with_progress(height, progress.clone());
        Ok((stream.await?, is_active))
    }

    fn record_blocks(&self, blocks: &[Block]) {
        let needs_stripes = |block: &Block| {
            let age = Duration::from_millis(get_age_ms(block.header.context.timestamp_ms));
            (self.is_active() || age > self.epoch / 2)
                && get_encoded_size(block) >= MIN_STRIPED_BLOCK_SIZE
        };
        if blocks.iter().any(needs_stripes) {
            (self.end_time).send_replace(Instant::now() + self.epoch * STRIPING_EPOCHS);
        }
    }
}
