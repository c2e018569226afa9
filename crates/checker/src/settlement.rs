//! Follows each note from its shard block to the block that makes it spendable.

use std::{collections::BTreeMap, sync::Arc};

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    field::FieldElement,
    genesis::Genesis,
    note::Note,
    settlement::{BatchHeader, Decision, Leaf},
    tree::{BatchTree, MerklePath},
    witness::TreeKind,
};

use super::{Checker, Event, Property, history::ReceiptInFlight, root::is_bit_set};

/// A note that exactly one key can now spend, on exactly one shard.
pub struct SpendableNote {
    pub note: Note,
    pub commitment: FieldElement,
    /// Whether the payer spends it on the source shard, instead of the payee on `note.shard`.
    pub is_refund: bool,
    output_index: usize,
    site: BatchSite,
}

/// Where a spendable note is, for [`Checker::compute_membership`].
#[derive(Clone)]
pub struct NoteLocation {
    pub(crate) batch_path: MerklePath,
    pub(crate) leaf: Leaf,
    pub(crate) tree: TreeKind,
    pub(crate) position: u64,
}

/// A batch under one leaf.
#[derive(Clone)]
struct BatchSite {
    batch_tree: Arc<BatchTree>,
    leaf: Leaf,
    tree: TreeKind,
    position: u64,
}

/// An output with a value, in a finalized block.
pub(crate) struct SavedNote {
    pub note: Note,
    pub commitment: FieldElement,
    pub output_index: usize,
    pub transfer_index: Option<usize>,
}

pub(crate) struct SealedDecision {
    pub decision: Decision,
    pub epoch: u64,
    /// Of the leaf in the receipt tree.
    pub position: u64,
}

struct SavedBatch {
    header: BatchHeader,
    batch_tree: Arc<BatchTree>,
    saved_ms: u64,
    receipts: Vec<SavedNote>,
}

struct DecidedReceipt {
    note: SavedNote,
    site: BatchSite,
    saved_ms: u64,
}

/// A block that raised a shard's minted epoch.
#[derive(Clone, Copy)]
struct Mint {
    epoch: u64,
    height: u64,
    observed_ms: u64,
}

#[derive(Default)]
struct MintLog {
    mints: Vec<Mint>,
    /// The receipts that this shard can spend once it mints the epoch.
    waiting_receipts: BTreeMap<u64, Vec<DecidedReceipt>>,
}

/// A source shard and a batch index.
type BatchId = (ShardId, u64);

pub(crate) struct Settlement {
    undecided_batches: BTreeMap<BatchId, SavedBatch>,
    /// Decisions that were observed before their batch.
    early_decisions: BTreeMap<BatchId, SealedDecision>,
    /// By shard index.
    mint_logs: Vec<MintLog>,
}

impl SpendableNote {
    /// Returns the shard on which the note can be spent.
    pub fn spending_shard(&self) -> ShardId {
        match self.is_refund {
            true => self.site.leaf.source_shard,
            false => self.note.shard,
        }
    }

    /// Returns the location, which takes 1 KB.
    pub fn compute_location(&self) -> NoteLocation {
        NoteLocation {
            batch_path: self.site.batch_tree.get_path(self.output_index),
            leaf: self.site.leaf,
            tree: self.site.tree,
            position: self.site.position,
        }
    }
}

impl Settlement {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            undecided_batches: BTreeMap::new(),
            early_decisions: BTreeMap::new(),
            mint_logs: genesis.list_shards().map(|_| MintLog::default()).collect(),
        }
    }

    pub fn list_receipts_in_flight(&self) -> Vec<ReceiptInFlight> {
        let undecided = self.undecided_batches.values().flat_map(|batch| {
            batch.receipts.iter().map(|_| ReceiptInFlight {
                saved_ms: batch.saved_ms,
                waiting_shard: batch.header.source_shard,
                is_decided: false,
            })
        });
        let decided = (self.mint_logs.iter().zip(0..)).flat_map(|(log, shard_index)| {
            let receipts = log.waiting_receipts.values().flatten();
            receipts.map(move |receipt| ReceiptInFlight {
                saved_ms: receipt.saved_ms,
                waiting_shard: ShardId(shard_index),
                is_decided: true,
            })
        });
        undecided.chain(decided).collect()
    }
}

impl Checker {
    /// Makes the batch's same-shard notes spendable. The others wait for the root's decision.
    pub(crate) fn add_batch(
        &mut self,
        now_ms: u64,
        header: BatchHeader,
        batch_tree: Arc<BatchTree>,
        notes: Vec<SavedNote>,
    ) {
        let shard = header.source_shard;
        let (local_notes, receipts): (Vec<_>, Vec<_>) =
            (notes.into_iter()).partition(|saved| saved.note.shard == shard);
        let site = BatchSite {
            batch_tree: Arc::clone(&batch_tree),
            leaf: header.local_leaf(),
            tree: TreeKind::Local,
            position: header.index,
        };
        for note in local_notes {
            self.release_note(now_ms, header.height, note, site.clone());
        }
        let batch = SavedBatch {
            header,
            batch_tree,
            saved_ms: now_ms,
            receipts,
        };
        let id = (shard, header.index);
        match self.settlement.early_decisions.remove(&id) {
            Some(sealed) => self.decide_batch(batch, &sealed),
            None => drop(self.settlement.undecided_batches.insert(id, batch)),
        }
    }

    pub(crate) fn add_decision(&mut self, sealed: SealedDecision) {
        let header = sealed.decision.batch;
        let id = (header.source_shard, header.index);
        let model = self.shards.get(&header.source_shard);
        if model.is_none_or(|model| header.index < model.first_batch_index) {
            return;
        }
        match self.settlement.undecided_batches.remove(&id) {
            Some(batch) => self.decide_batch(batch, &sealed),
            None => drop(self.settlement.early_decisions.insert(id, sealed)),
        }
    }

    pub(crate) fn apply_mint(&mut self, now_ms: u64, shard: ShardId, height: u64, epoch: u64) {
        let log = &mut self.settlement.mint_logs[usize::from(shard.0)];
        let previous_epoch = log.mints.last().map_or(0, |mint| mint.epoch);
        if epoch < previous_epoch {
            self.violations.add(
                Property::ExactlyOnce,
                format!("shard-{shard} at height={height} returns from minted_epoch={previous_epoch} to {epoch}"),
            );
        }
        if epoch <= previous_epoch {
            return;
        }
        let mint = Mint {
            epoch,
            height,
            observed_ms: now_ms,
        };
        log.mints.push(mint);
        let later_receipts = log.waiting_receipts.split_off(&epoch.saturating_add(1));
        let receipts = std::mem::replace(&mut log.waiting_receipts, later_receipts);
        for receipt in receipts.into_values().flatten() {
            self.release_receipt(receipt, mint);
        }
    }

    /// The root decides only batches that their shard has finalized.
    pub(crate) fn check_decided_batches(&mut self) {
        for (&(shard, index), sealed) in &self.settlement.early_decisions {
            if sealed.decision.batch.height < self.get_next_height(ChainId::Shard(shard)) {
                self.violations.add(
                    Property::ExactlyOnce,
                    format!(
                        "epoch={} decides batch index={index}, which shard-{shard} never saved",
                        sealed.epoch
                    ),
                );
            }
        }
    }

    /// A set bit selects the payee's shard, and a cleared one the source.
    fn decide_batch(&mut self, batch: SavedBatch, sealed: &SealedDecision) {
        let (source, epoch) = (batch.header.source_shard, sealed.epoch);
        if sealed.decision.batch != batch.header {
            self.violations.add(
                Property::ExactlyOnce,
                format!(
                    "epoch={epoch} decides another batch than the one that shard-{source} saved at index={}",
                    batch.header.index
                ),
            );
        }
        let site = BatchSite {
            batch_tree: batch.batch_tree,
            leaf: sealed.decision.leaf(),
            tree: TreeKind::Receipt,
            position: sealed.position,
        };
        for note in batch.receipts {
            let is_accepted = is_bit_set(site.leaf.accept_mask, note.note.shard);
            let shard = if is_accepted { note.note.shard } else { source };
            let Some(log) = self.settlement.mint_logs.get_mut(usize::from(shard.0)) else {
                self.violations.add(
                    Property::SingleSpender,
                    format!(
                        "epoch={epoch} accepts a receipt for shard-{shard}, which does not exist"
                    ),
                );
                continue;
            };
            let receipt = DecidedReceipt {
                note,
                site: site.clone(),
                saved_ms: batch.saved_ms,
            };
            match (log.mints).get(log.mints.partition_point(|mint| mint.epoch < epoch)) {
                Some(&mint) => self.release_receipt(receipt, mint),
                None => log.waiting_receipts.entry(epoch).or_default().push(receipt),
            }
        }
    }

    fn release_receipt(&mut self, receipt: DecidedReceipt, mint: Mint) {
        let settled_ms = mint.observed_ms.max(receipt.saved_ms);
        self.release_note(settled_ms, mint.height, receipt.note, receipt.site);
    }

    fn release_note(&mut self, settled_ms: u64, height: u64, saved: SavedNote, site: BatchSite) {
        let spendable = SpendableNote {
            is_refund: !is_bit_set(site.leaf.accept_mask, saved.note.shard),
            note: saved.note,
            commitment: saved.commitment,
            output_index: saved.output_index,
            site,
        };
        self.notes
            .set_spendable(&spendable.commitment, spendable.spending_shard(), height);
        if let Some(index) = saved.transfer_index {
            self.transfers[index].set_released(settled_ms, spendable.is_refund);
        }
        self.wallets.release_note(settled_ms, &spendable);
        self.invoices.release_note(settled_ms, &spendable);
        self.events.push(Event::Spendable(Box::new(spendable)));
    }
}
