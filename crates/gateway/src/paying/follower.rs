//! The events of one submitted transaction.

use std::sync::Arc;

use futures::{Stream, stream};
use shardnote_api::server::ConnectionQuota;
use shardnote_api::{ApiError, FollowEvent};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::header::ShardSummary;
use shardnote_protocol::settlement::BatchHeader;
use shardnote_protocol::spend_context::{DecidedBatch, LeafCounts, SavedTransaction};
use shardnote_protocol::transaction::Effects;
use shardnote_protocol::tree::{Frontier, MerklePath};

use super::index::{Lookup, TransactionIndex};
use super::tip::ShardTip;
use crate::ledger::{Ledger, LedgerView};
use crate::queries::require_record;
use crate::trees::find_first_height;

/// What a stream has shown so far.
enum Stage {
    Pending,
    /// The shard had minted `minted_epoch` when it saved `batch`.
    Saved {
        batch: BatchHeader,
        minted_epoch: u64,
        counts: LeafCounts,
    },
    Decided {
        epoch: u64,
    },
    Minted,
}

pub(super) struct TransactionFollower {
    pub ledger: Arc<Ledger>,
    /// That of the transaction's shard.
    pub index: Arc<TransactionIndex>,
    pub effects: Effects,
    pub old_counts: LeafCounts,
    pub quota: Arc<ConnectionQuota>,
}

type Step = Result<Option<(FollowEvent, Stage)>, ApiError>;

/// Returns the path of a leaf that `frontier` must cover.
fn read_path(
    view: LedgerView,
    chain: ChainId,
    frontier: &Frontier,
    position: u64,
) -> Result<MerklePath, ApiError> {
    let leaf = (view.get_tree_reader(chain)).read_leaf_path(frontier, position)?;
    Ok(require_record(leaf)?.path)
}

impl TransactionFollower {
    pub fn into_stream(self) -> impl Stream<Item = Result<FollowEvent, ApiError>> {
        let follower = Arc::new(self);
        stream::try_unfold(Stage::Pending, move |stage| {
            follower.clone().wait_for_event(stage)
        })
    }

    async fn wait_for_event(self: Arc<Self>, stage: Stage) -> Step {
        match stage {
            Stage::Pending => self.wait_until_saved().await,
            Stage::Saved {
                batch,
                minted_epoch,
                counts,
            } => self.wait_until_decided(batch, minted_epoch, counts).await,
            Stage::Decided { epoch } => self.wait_until_minted(epoch).await,
            Stage::Minted => Ok(None),
        }
    }

    async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Fn(&Self, LedgerView) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let follower = self.clone();
        (self
            .ledger
            .run_read(&self.quota, move |view| read(&follower, view)))
        .await
    }

    async fn wait_until_saved(self: &Arc<Self>) -> Step {
        let (shard, mut searched_height) = (self.effects.shard, self.effects.anchor_height);
        let (height, batch_paths) = loop {
            let next_height = searched_height.saturating_add(1);
            (self
                .ledger
                .wait_for_height(ChainId::Shard(shard), next_height))
            .await;
            let lookup = self.run_read(move |follower, view| {
                (follower.index).find_transaction(view, &follower.effects, searched_height)
            });
            match lookup.await? {
                Lookup::Found {
                    height,
                    batch_paths,
                } => break (height, batch_paths),
                Lookup::Pending { height } => searched_height = height,
                Lookup::Unknown => return Ok(None),
            }
        };
        let tip = ShardTip::wait_for_height(&self.ledger, shard, height).await?;
        self.run_read(move |follower, view| {
            let proof = view.read_block(tip.chain, height)?.proof.clone();
            let header = &proof.header;
            let (batch, (_, &ShardSummary { minted_epoch, .. })) =
                require_record(header.batch_header().zip(header.shard_summary()))?;
            let saved = SavedTransaction {
                update: tip.read_update(view, follower.old_counts)?,
                proof,
                batch_paths: batch_paths.clone(),
                leaf_path: read_path(view, tip.chain, &tip.state.frontier, batch.index)?,
            };
            let stage = Stage::Saved {
                batch,
                minted_epoch,
                counts: saved.update.checkpoint.leaf_counts(),
            };
            Ok(Some((FollowEvent::Saved(saved.into()), stage)))
        })
        .await
    }

    async fn wait_until_decided(
        self: &Arc<Self>,
        batch: BatchHeader,
        mut searched_epoch: u64,
        counts: LeafCounts,
    ) -> Step {
        let (shard, mut height) = (batch.source_shard, batch.height);
        let (tip, epoch) = loop {
            let tip = ShardTip::wait_for_height(&self.ledger, shard, height + 1).await?;
            let epochs = searched_epoch + 1..tip.summary.minted_epoch + 1;
            (height, searched_epoch) = (tip.state.height(), tip.summary.minted_epoch);
            let search = self.run_read(move |_, view| {
                find_first_height(epochs.clone(), |epoch| {
                    let block = view.read_block(ChainId::Root, epoch)?;
                    let status = require_record(block.status.as_ref())?
                        .shards
                        .get(usize::from(shard.0));
                    Ok(status.is_some_and(|status| status.batch_count > batch.index))
                })
            });
            let epoch = search.await?;
            if epoch <= searched_epoch {
                break (tip, epoch);
            }
        };
        self.run_read(move |_, view| {
            let block = view.read_block(ChainId::Root, epoch)?;
            let decisions = &block.decisions;
            let index = (decisions.iter()).position(|decision| decision.batch == batch);
            let (index, seal) = require_record(index.zip(block.proof.header.seal()))?;
            let position = (seal.leaf_count).saturating_sub((decisions.len() - index) as u64);
            let update = tip.read_update(view, counts)?;
            let previous_block = (epoch > 1).then(|| view.read_block(ChainId::Root, epoch - 1));
            let frontier = &update.checkpoint.receipt_frontier;
            let decided = DecidedBatch {
                previous_header: (previous_block.transpose()?)
                    .map(|block| block.proof.header.clone()),
                seal: block.proof.clone(),
                accept_mask: decisions[index].accept_mask,
                leaf_path: read_path(view, ChainId::Root, frontier, position)?,
                update,
            };
            Ok(Some((
                FollowEvent::Decided(decided.into()),
                Stage::Decided { epoch },
            )))
        })
        .await
    }

    async fn wait_until_minted(self: &Arc<Self>, epoch: u64) -> Step {
        let (ledger, mut height) = (&self.ledger, epoch);
        loop {
            ledger.wait_for_height(ChainId::Root, height + 1).await;
            height = ledger.get_state(ChainId::Root).height();
            let block = self
                .run_read(move |_, view| view.read_block(ChainId::Root, height))
                .await?;
            let status = require_record(block.status.as_ref())?;
            if status.is_minted_by_healthy_shards(epoch, ledger.genesis.timing.epoch_ms) {
                return Ok(Some((
                    FollowEvent::Minted(status.clone().into()),
                    Stage::Minted,
                )));
            }
        }
    }
}
