//! The model of the root: its decisions, its receipt tree, and the seals that shards mint.

use std::collections::BTreeMap;

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    field::FieldElement,
    genesis::Genesis,
    header::{Header, ShardSummary},
    settlement::{AcceptMask, Decision},
    tree::{Frontier, MerklePath},
};

use super::{
    Checker, Origin, Property, SealRecord, settlement::SealedDecision, tree::LedgerTree,
    violations::Violations,
};

/// How many past states of the receipt tree are kept for paths.
const FRONTIER_COUNT: usize = 256;

pub(crate) struct RootModel {
    start_epoch: u64,
    receipt_tree: LedgerTree,
    /// By epoch.
    recent_frontiers: BTreeMap<u64, Frontier>,
    /// For each epoch, the first receipt root that any chain showed, and that chain.
    receipt_roots: BTreeMap<u64, (FieldElement, ChainId)>,
    /// For each shard, the index of the next batch to decide, if it is known.
    next_batch_indexes: BTreeMap<ShardId, u64>,
    seals: Vec<SealRecord>,
}

pub(crate) fn is_bit_set(mask: AcceptMask, shard: ShardId) -> bool {
    (mask.0.checked_shr(shard.0.into())).is_some_and(|bits| bits & 1 == 1)
}

impl RootModel {
    /// Starts at the oldest epoch that a checkpoint has minted.
    pub fn new(genesis: &Genesis, origin: &Origin) -> Self {
        let oldest = (origin.checkpoints.iter())
            .filter_map(|checkpoint| {
                let (_, summary) = checkpoint.proof.header.shard_summary()?;
                Some((summary.minted_epoch, checkpoint.receipt_frontier.clone()))
            })
            .min_by_key(|(epoch, _)| *epoch);
        let next_batch_indexes = match oldest {
            None => genesis.list_shards().map(|shard| (shard, 0)).collect(),
            Some(_) => BTreeMap::new(),
        };
        let (start_epoch, frontier) = oldest.unwrap_or_default();
        Self {
            start_epoch,
            receipt_tree: LedgerTree::new(frontier),
            recent_frontiers: BTreeMap::new(),
            receipt_roots: BTreeMap::new(),
            next_batch_indexes,
            seals: Vec::new(),
        }
    }

    pub fn start_epoch(&self) -> u64 {
        self.start_epoch
    }

    pub fn into_seals(self) -> Vec<SealRecord> {
        self.seals
    }

    pub fn compute_path(&self, epoch: u64, position: u64) -> Option<MerklePath> {
        (self.receipt_tree).compute_path(self.recent_frontiers.get(&epoch)?, position)
    }

    /// A shard adopts exactly the receipt tree that the root sealed.
    pub fn check_mint(
        &mut self,
        header: &Header,
        summary: &ShardSummary,
        violations: &mut Violations,
    ) {
        let receipt_root = summary.minted_seal.receipt_root;
        self.check_receipt_root(header.chain, summary.minted_epoch, receipt_root, violations);
    }

    fn check_receipt_root(
        &mut self,
        chain: ChainId,
        epoch: u64,
        receipt_root: FieldElement,
        violations: &mut Violations,
    ) {
        let (first_root, first_chain) =
            *(self.receipt_roots.entry(epoch)).or_insert((receipt_root, chain));
        if first_root != receipt_root {
            violations.add(
                Property::ExactlyOnce,
                format!("{first_chain} and {chain} have different receipt trees for epoch={epoch}"),
            );
        }
    }

    /// Returns whether this is the first decision on the batch.
    fn check_decision(
        &mut self,
        epoch: u64,
        decision: &Decision,
        violations: &mut Violations,
    ) -> bool {
        let (shard, index) = (decision.batch.source_shard, decision.batch.index);
        let batch = format_args!("batch index={index} of shard-{shard}");
        if !is_bit_set(decision.accept_mask, shard) {
            violations.add(
                Property::SingleSpender,
                format!("epoch={epoch} clears the source bit of {batch}, which refunds notes that are already spendable"),
            );
        }
        let next_index = self.next_batch_indexes.entry(shard).or_insert(index);
        if index < *next_index {
            violations.add(
                Property::ExactlyOnce,
                format!("epoch={epoch} decides {batch} a second time"),
            );
            return false;
        }
        if index > *next_index {
            violations.add(
                Property::ExactlyOnce,
                format!("epoch={epoch} decides {batch}, but index={next_index} is undecided"),
            );
        }
        *next_index = index + 1;
        true
    }
}

impl Checker {
    pub(crate) fn apply_root_block(
        &mut self,
        now_ms: u64,
        header: &Header,
        decisions: Vec<Decision>,
    ) {
        let epoch = header.height;
        let mut transfer_count = 0;
        for decision in decisions {
            transfer_count += u64::from(decision.batch.contents.transfer_count);
            let position = self.root.receipt_tree.append_leaf(&decision.leaf());
            if (self.root).check_decision(epoch, &decision, &mut self.violations) {
                self.add_decision(SealedDecision {
                    decision,
                    epoch,
                    position,
                });
            }
        }
        let root = &mut self.root;
        let frontier = root.receipt_tree.frontier.clone();
        let receipt_root = frontier.compute_root();
        if header.seal().map(|seal| seal.receipt_root) != Some(receipt_root) {
            self.violations.add(
                Property::ExactlyOnce,
                format!("the receipt tree of epoch={epoch} is not that of the root's decisions"),
            );
        }
        root.check_receipt_root(ChainId::Root, epoch, receipt_root, &mut self.violations);
        root.recent_frontiers.insert(epoch, frontier);
        if root.recent_frontiers.len() > FRONTIER_COUNT {
            root.recent_frontiers.pop_first();
        }
        root.seals.push(SealRecord {
            observed_ms: now_ms,
            transfer_count,
        });
    }
}
