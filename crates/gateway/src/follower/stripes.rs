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
/// Older blocks are a backlog, which one connection reads in whole segments. On a link that is itself
/// the limit, stripes of single blocks do not catch up.
const MAX_STRIPED_AGE_EPOCHS: u32 = 3;

/// Whether the streams of one chain are striped. Clones share that state.
#[derive(Clone)]
pub struct Striping {
    epoch: Duration,
    state: watch::Sender<State>,
}

struct State {
    end_time: Instant,
    /// The lowest age of a block since the last backlog. Striping starts only if the age grows again.
    min_age: Duration,
}

impl Striping {
    pub fn new(epoch: Duration) -> Self {
        let state = watch::Sender::new(State {
            end_time: Instant::now(),
            min_age: Duration::ZERO,
        });
        Self { epoch, state }
    }

    pub fn is_active(&self) -> bool {
        Instant::now() < self.state.borrow().end_time
    }

    /// Streams the blocks of one node. The stream is reopened whenever striping starts or ends.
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
                    let is_kept = was_active == striping.is_active();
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
        let Some(block) = blocks.last() else { return };
        let age = Duration::from_millis(get_age_ms(block.header.context.timestamp_ms));
        let (now, epoch, is_active) = (Instant::now(), self.epoch, self.is_active());
        let is_large = |block| get_encoded_size(block) >= MIN_STRIPED_BLOCK_SIZE;
        self.state.send_modify(|state| {
            if age > epoch * MAX_STRIPED_AGE_EPOCHS {
                (state.end_time, state.min_age) = (now, age);
                return;
            }
            state.min_age = state.min_age.min(age);
            let is_falling_behind = age > (epoch / 2).max(state.min_age + epoch / 4);
            if (is_active || is_falling_behind) && blocks.iter().any(is_large) {
                state.end_time = now + epoch * STRIPING_EPOCHS;
            }
        });
    }
}
