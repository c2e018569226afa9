//! Outputs that a search has found, in one form for all sources.

use shardnote_pir::BatchInfo;
use shardnote_protocol::{
    encryption::{CompactOutput, Output},
    settlement::{BatchHeader, Decision, Leaf},
    tree::MerklePath,
    witness::TreeKind,
};
use shardnote_wallet_core::{
    account::Account,
    store::{NoteOpening, OwnedNote, Purchase},
};

use crate::keys::TagId;

/// A batch under the anchor of a verified checkpoint of the home shard.
#[derive(Clone, Copy)]
pub(crate) struct BatchLocation {
    pub leaf: Leaf,
    /// The position of `leaf` in [`Self::tree`].
    pub position: u64,
    /// The epoch that decided the batch, or `None` if `leaf` is that of the local tree.
    pub epoch: Option<u64>,
    /// The height of the source shard's block.
    pub height: u64,
    pub timestamp_ms: u64,
    /// Decides the days of the batch's tags.
    pub save_time_ms: u64,
}

/// The outputs of one transaction, each with its path to the batch root.
pub(crate) type TransactionOutputs = Vec<(Output, MerklePath)>;

/// An output whose tag recovers a key that the wallet has looked up.
pub(crate) struct Hit {
    pub tag: TagId,
    pub batch: BatchLocation,
    pub output: CompactOutput,
    pub batch_path: MerklePath,
    /// Empty unless the output may be a head that the wallet has not applied.
    pub transaction_outputs: TransactionOutputs,
}

impl Hit {
    /// Returns the position of its batch in the tree, and that of its output in the batch.
    pub fn get_location(&self) -> (u64, u64) {
        (self.batch.position, self.batch_path.position)
    }
}

impl BatchLocation {
    /// Locates a batch of the home shard in its local tree.
    pub fn from_local_batch(batch: &BatchHeader) -> Self {
        Self {
            leaf: batch.local_leaf(),
            position: batch.index,
            epoch: None,
            height: batch.height,
            timestamp_ms: batch.timestamp_ms,
            save_time_ms: batch.save_time_ms(),
        }
    }

    /// Locates a batch that `epoch` decided at `position` of the receipt tree.
    pub fn from_decision(decision: &Decision, epoch: u64, position: u64) -> Self {
        Self {
            leaf: decision.leaf(),
            position,
            epoch: Some(epoch),
            ..Self::from_local_batch(&decision.batch)
        }
    }

    /// Locates a batch that a table describes by `info`, at `position` of the receipt tree.
    pub fn from_table(leaf: Leaf, position: u64, info: &BatchInfo) -> Self {
        Self {
            leaf,
            position,
            epoch: Some(info.epoch),
            height: info.height,
            timestamp_ms: info.timestamp_ms,
            save_time_ms: info.save_time_ms(),
        }
    }

    pub fn is_minted(&self) -> bool {
        self.epoch.is_some()
    }

    pub fn tree(&self) -> TreeKind {
        if self.is_minted() {
            TreeKind::Receipt
        } else {
            TreeKind::Local
        }
    }

    pub fn locate_note(&self, opening: NoteOpening) -> OwnedNote {
        OwnedNote {
            opening,
            leaf: self.leaf,
            tree: self.tree(),
            position: self.position,
        }
    }
}

/// Returns the purchases in the transactions of the heads among `hits`.
pub(crate) fn list_purchases(account: &Account, hits: &[Hit]) -> Vec<Purchase> {
    let purchases = hits.iter().flat_map(|hit| {
        hit.transaction_outputs.iter().filter_map(|(output, _)| {
            let sent = output.open_as_payer(&account.viewing_key)?;
            Purchase::from_sent_note(&sent, hit.batch.save_time_ms)
        })
    });
    purchases.collect()
}
