//! Trial-decrypts the outputs of verified blocks on all cores. It reads no wallet state, so
//! its results stay valid when another process advances the same wallet meanwhile.

use rayon::prelude::*;
use shardnote_protocol::{
    compact::{CompactBlock, CompactEpoch},
    encryption::{CompactOutput, OpenedNote},
    field::FieldElement,
    header::Header,
    settlement::Decision,
    tree::{BatchTree, MerklePath},
};

use super::tills::{Scanners, TillTracker};
use crate::{account::Account, store::Till};

/// An output that pays the wallet on its shard.
pub(super) struct FoundNote {
    pub opened: OpenedNote,
    /// Set if the output pays one of the shop's tills.
    pub till_index: Option<u32>,
    pub commitment: FieldElement,
    pub batch_path: MerklePath,
}

pub(super) struct ScannedBlock {
    pub block: CompactBlock,
    pub minted_epoch: u64,
    pub notes: Vec<FoundNote>,
    /// Present if `notes` is not empty.
    pub batch_tree: Option<BatchTree>,
}

/// What remains of an epoch after its outputs are dropped.
pub(super) struct ScannedEpoch {
    pub epoch: u64,
    pub batches: Vec<ScannedBatch>,
}

pub(super) struct ScannedBatch {
    pub decision: Decision,
    pub leaf_hash: FieldElement,
    pub notes: Vec<FoundNote>,
}

pub(super) fn get_minted_epoch(header: &Header) -> u64 {
    header
        .shard_summary()
        .map_or(0, |(_, summary)| summary.minted_epoch)
}

pub(super) fn list_outputs(block: &CompactBlock) -> Vec<&CompactOutput> {
    let outputs = block
        .transactions
        .iter()
        .flat_map(|effects| &effects.outputs);
    outputs.map(|output| &output.compact).collect()
}

pub(super) fn build_batch_tree(outputs: &[&CompactOutput]) -> BatchTree {
    BatchTree::new(outputs.iter().map(|output| output.commitment).collect())
}

/// `tills` must be those at the block before `blocks`, or at a later one. It updates them.
pub(super) fn scan_blocks(
    account: &Account,
    tills: &mut Vec<Till>,
    blocks: Vec<CompactBlock>,
) -> Vec<ScannedBlock> {
    let mut tracker = TillTracker::new(account, std::mem::take(tills));
    for block in &blocks {
        tracker.observe_block(account, block);
    }
    *tills = tracker.tills;
    let scanners = Scanners::new(account, tills);
    let blocks = blocks.into_par_iter().map(|block| {
        let (notes, batch_tree) = find_notes(account, &scanners, &list_outputs(&block));
        ScannedBlock {
            minted_epoch: get_minted_epoch(&block.header),
            block,
            notes,
            batch_tree,
        }
    });
    blocks.collect()
}

/// `tills` must be those at the block that mints the last of `epochs`, or at a later one.
pub(super) fn scan_epochs(
    account: &Account,
    tills: &[Till],
    epochs: &[CompactEpoch],
) -> Vec<ScannedEpoch> {
    let scanners = Scanners::new(account, tills);
    let scan_batch = |(&decision, outputs): (&Decision, &Vec<CompactOutput>)| {
        // Rule WALLET-1: a receipt counts only under a set bit. The notes that the home shard
        // created for itself are already in the local tree.
        let is_minted_here = decision.batch.source_shard != account.shard
            && decision.accept_mask.accepts(account.shard);
        let outputs: Vec<_> = outputs.iter().filter(|_| is_minted_here).collect();
        ScannedBatch {
            decision,

            leaf_hash: decision.leaf().compute_hash(),
            notes: find_notes(account, &scanners, &outputs).0,
        }
    };
    let epochs = epochs.par_iter().map(|epoch| ScannedEpoch {
        epoch: epoch.header.height,
        batches: epoch
            .decisions
            .par_iter()
            .zip(&epoch.outputs)
            .map(scan_batch)
            .collect(),
    });
    epochs.collect()
}

/// Rule WALLET-1: returns the notes of one batch that have a value and name the wallet's shard.
fn find_notes(
    account: &Account,
    scanners: &Scanners,
    outputs: &[&CompactOutput],
) -> (Vec<FoundNote>, Option<BatchTree>) {
    let opened_notes: Vec<_> = (outputs.par_iter().enumerate())
        .filter_map(|(index, output)| Some((index, scanners.open_output(output)?)))
        .filter(|(_, (opened, _))| {
            opened.note.value > 0 && account.accept_note_shard(opened.note.shard)
        })
        .collect();
    if opened_notes.is_empty() {
        return (Vec::new(), None);
    }
    let batch_tree = build_batch_tree(outputs);
    let notes = opened_notes
        .into_iter()
        .map(|(index, (opened, till_index))| FoundNote {
            till_index,
            opened,
            commitment: outputs[index].commitment,

            batch_path: batch_tree.get_path(index),
        });
    (notes.collect(), Some(batch_tree))
}
