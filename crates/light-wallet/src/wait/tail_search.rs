//! Rule LIGHT-9: searches the tail beside a stream of records, while the home shard's batches are not minted.
//!
//! A *round* reads from the last searched block to a new checkpoint, and commits each segment. It
//! advances only while the listener waits for a reply, so it sees no store in which a record is half applied.

use std::{sync::Mutex, time::Duration};

use futures::{StreamExt, TryStreamExt, future::pending, stream};
use shardnote_api::portable::BoxStream;
use shardnote_wallet_core::{error::Result, store::SyncedBlock};

use crate::{
    apply::apply_hits,
    blocks::BatchSearcher,
    checkpoint::VerifiedCheckpoint,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    tail::TailReader,
};

/// Yields the last searched block after each commit.
type Round = BoxStream<'static, Result<SyncedBlock>>;

pub(super) struct TailSearch {
    /// What the newest update says.
    pub is_tail_long: bool,
    /// No block up to this one needs a search.
    searched_block: Option<SyncedBlock>,
    /// The mutex is never locked. It only makes the search `Sync`.
    round: Mutex<Option<Round>>,
    is_round_due: bool,
    /// No round starts earlier.
    next_round_at: Duration,
}

impl TailSearch {
    /// It searches the blocks after both `searched_block` and the last complete sync.
    pub fn new(searched_block: Option<SyncedBlock>) -> Self {
        Self {
            is_tail_long: false,
            searched_block,
            round: Mutex::default(),
            is_round_due: false,
            next_round_at: Duration::ZERO,
        }
    }

    /// Returns the height up to which the search leaves out no payment that the records lack.
    pub fn searched_height(&self) -> u64 {
        match self.is_tail_long {
            true => self.searched_block.map_or(0, |block| block.height),
            false => u64::MAX,
        }
    }

    /// Ends the round. The next one continues after its last commit.
    pub fn cancel_round(&mut self) {
        *self.get_round() = None;
    }

    /// Tells whether a round follows the reply at `reply_time`, after which the stream has `height`.
    pub fn schedule_round(&mut self, height: u64, reply_time: Duration) -> bool {
        self.is_round_due = self.searched_height() < height
            && reply_time >= self.next_round_at
            && self.get_round().is_none();
        self.is_round_due
    }

    /// Starts a round if one is due, or cancels the round once records replace it. Rule RECORD-6: the
    /// gateway sees both, so the time of the call must depend on no payment.
    pub fn update_round(&mut self, pool: &OperatorPool) {
        let context = &pool.context;
        if !self.is_tail_long {
            self.cancel_round();
        } else if std::mem::take(&mut self.is_round_due) {
            self.next_round_at = context.clock.monotonic_time() + context.get_epoch_duration(1) / 3;
            let round = stream::once(start_round(pool.clone(), self.searched_block));
            *self.get_round() = Some(Box::pin(round.try_flatten()));
        }
    }

    /// Runs the round until it has committed a segment or failed. Cancelling the call loses nothing.
    pub async fn wait_for_commit(&mut self) -> Result<()> {
        if let Some(round) = self.get_round() {
            match round.next().await {
                Some(Ok(block)) => {
                    self.searched_block = Some(block);
                    return Ok(());
                }
                result => {
                    self.cancel_round();
                    result.transpose()?;
                }
            }
        }
        pending().await
    }

    fn get_round(&mut self) -> &mut Option<Round> {
        self.round.get_mut().expect("it is never locked")
    }
}

async fn start_round(pool: OperatorPool, searched_block: Option<SyncedBlock>) -> Result<Round> {
    let synced_block = (pool.context.read_store(|store| store.read_synced_block())).await?;
    let read_block =
        (searched_block.filter(|block| block.height > synced_block.height)).unwrap_or(synced_block);
    let checkpoint = pool.fetch_checkpoint(Some(read_block)).await?;
    let Some(reader) = TailReader::new(&checkpoint, BatchSearcher::new(None, false))? else {
        let block = SyncedBlock::from_cursor(&checkpoint.cursor);
        pool.commit_findings(checkpoint, |_| Ok(())).await?;
        return Ok(Box::pin(stream::iter([Ok(block)])));
    };
    let state = (pool, reader, checkpoint);
    Ok(Box::pin(stream::try_unfold(
        state,
        |(pool, mut reader, mut checkpoint)| async move {
            if reader.is_complete(&checkpoint) {
                return Ok(None);
            }
            let block = commit_segment(&pool, &mut reader, &mut checkpoint).await?;
            Ok(Some((block, (pool, reader, checkpoint))))
        },
    )))
}

/// Searches and commits the next segment, and returns the last searched block.
async fn commit_segment(
    pool: &OperatorPool,
    reader: &mut TailReader,
    checkpoint: &mut VerifiedCheckpoint,
) -> Result<SyncedBlock> {
    let (hits, mut block) = reader.read_segment(pool, checkpoint).await?;
    match reader.is_complete(checkpoint) {
        true => block = SyncedBlock::from_cursor(&checkpoint.cursor),
        false => reader.fetch_later_groups(pool, checkpoint).await?,
    }
    pool.commit_findings(checkpoint.clone(), move |store| apply_hits(store, &hits))
        .await?;
    pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
    Ok(block)
}
