//! The checkpoint of a shard's block, and the paths under it.

use std::sync::Arc;

use shardnote_api::ApiError;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::compact::{Checkpoint, NetworkStatus};
use shardnote_protocol::header::ShardSummary;
use shardnote_protocol::spend_context::{
    LeafCounts, SpendContext, SpendContextRequest, TreeUpdate,
};

use crate::archive::ChainState;
use crate::ledger::{Ledger, LedgerView};
use crate::queries::require_record;

/// A recent block of a shard whose minted epoch is in the ledger.
pub struct ShardTip {
    pub(super) chain: ChainId,
    pub(super) state: Arc<ChainState>,
    pub(super) summary: ShardSummary,
}

/// Returns `None` for epoch 0.
fn read_status(view: LedgerView, epoch: u64) -> Result<Option<NetworkStatus>, ApiError> {
    let read = || require_record(view.read_block(ChainId::Root, epoch)?.status.clone());
    (epoch > 0).then(read).transpose()
}

impl ShardTip {
    /// Returns the newest block of `shard`, which must be followed, once it has `min_height`.
    pub async fn wait_for_height(
        ledger: &Ledger,
        shard: ShardId,
        min_height: u64,
    ) -> Result<Self, ApiError> {
        let chain = ChainId::Shard(shard);
        ledger.wait_for_height(chain, min_height).await;
        let state = ledger.get_state(chain);
        let (_, &summary) =
            require_record((state.header.as_ref()).and_then(|header| header.shard_summary()))?;
        (ledger.wait_for_height(ChainId::Root, summary.minted_epoch)).await;
        Ok(Self {
            chain,
            state,
            summary,
        })
    }

    pub fn get_height_and_view(&self) -> (u64, u64) {
        (self.state.header.as_ref()).map_or((0, 0), |header| (header.height, header.context.view))
    }

    pub fn read_checkpoint(&self, view: LedgerView) -> Result<Checkpoint, ApiError> {
        let receipt_tree = view.get_tree_reader(ChainId::Root);
        Ok(Checkpoint {
            proof: view
                .read_block(self.chain, self.state.height())?
                .proof
                .clone(),
            local_frontier: self.state.frontier.clone(),
            receipt_frontier: receipt_tree.read_frontier(self.summary.minted_seal.leaf_count)?,
        })
    }

    pub fn read_update(
        &self,
        view: LedgerView,
        old_counts: LeafCounts,
    ) -> Result<TreeUpdate, ApiError> {
        let checkpoint = self.read_checkpoint(view)?;
        let [local_tree, receipt_tree] =
            [self.chain, ChainId::Root].map(|chain| view.get_tree_reader(chain));
        Ok(TreeUpdate {
            local_path: local_tree.read_leaf_path(&checkpoint.local_frontier, old_counts.local)?,
            receipt_path: receipt_tree
                .read_leaf_path(&checkpoint.receipt_frontier, old_counts.receipt)?,
            checkpoint,
        })
    }

    pub fn read_spend_context(
        &self,
        view: LedgerView,
        request: &SpendContextRequest,
    ) -> Result<SpendContext, ApiError> {
        let update = self.read_update(view, request.old_counts)?;
        let minted_epoch = (request.read_batch_count).map_or(0, |_| self.summary.minted_epoch);
        let minted_status = read_status(view, minted_epoch)?;
        let tail_start = request.find_tail_start(minted_status.as_ref());
        let local_tree = view.get_tree_reader(self.chain);
        Ok(SpendContext {
            update,
            newest_status: read_status(view, view.ledger.get_state(ChainId::Root).height())?,
            minted_status,
            tail_path: local_tree
                .read_leaf_path(&self.state.frontier, tail_start.unwrap_or(u64::MAX))?,
        })
    }
}
