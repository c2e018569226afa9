//! The chains, their trees, and the operators' tables.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc};

use shardnote_ledger::testing::TestLedger;
use shardnote_pir::{
    Geometry,
    testing::{IndexedBatch, MemoryOperators, MemoryRecords},
};
use shardnote_protocol::{
    block::{Block, Body, RootBody},
    certificate::{HeaderProof, Linked, Segment},
    chain::{ChainId, ShardId},
    compact::{Checkpoint, CompactEpoch, NetworkStatus},
    digest::Digest,
    encryption::CompactOutput,
    field::FieldElement,
    header::Header,
    settlement::Decision,
    spend_context::{LeafCounts, LeafPath, TreeUpdate},
    tail::{CertifiedBatch, LocalBatchesRequest, MAX_DOWNLOAD_OUTPUT_COUNT},
    testing::TestNetwork,
    transaction::{Effects, Transaction},
    tree::{Frontier, Group, GroupId},
};
use tokio::time::Instant;

use crate::harness::HOME_SHARD;

pub const OPERATOR_COUNT: usize = 5;

#[derive(Clone, Default)]
struct Tree {
    frontier: Frontier,
    groups: BTreeMap<GroupId, Group>,
}

/// A decision with its epoch and its position in the receipt tree.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub decision: Decision,
    pub epoch: u64,
    pub position: u64,
}

pub struct Ledger {
    pub chains: TestLedger,
    pub operators: MemoryOperators,
    pub records: MemoryRecords,
    pub mempool: Vec<Transaction>,
    /// Submitted transactions that reach no node until a test releases them.
    pub held_transactions: Vec<Transaction>,
    /// The heights that a frozen gateway serves.
    pub frozen_heights: BTreeMap<ChainId, u64>,
    /// These chains neither report nor mint.
    pub cut_off_chains: Vec<ChainId>,
    /// Unless it is 0, each epoch ends with blocks of the home shard that are dated this far ahead.
    pub home_offset_ms: i64,
    /// By source shard and block height.
    pub receipts: BTreeMap<(ShardId, u64), Receipt>,
    trees: BTreeMap<ChainId, Tree>,
    /// The last block of each chain that `records` has.
    record_heights: BTreeMap<ChainId, u64>,
    created_at: Instant,
    /// By block digest. Signing each reply again would take most of a test's time.
    proofs: RefCell<BTreeMap<Digest, HeaderProof>>,
}

impl Tree {
    fn append_leaf(&mut self, leaf: FieldElement) -> u64 {
        self.frontier
            .append(leaf, |id, group| _ = self.groups.insert(id, group))
            .unwrap()
    }

    fn rewind_frontier(&self, leaf_count: u64) -> Frontier {
        self.frontier
            .rewind(leaf_count, |id| self.groups.get(&id).copied())
            .unwrap()
    }
}

pub fn list_effects(block: &Block) -> impl Iterator<Item = &Effects> {
    block
        .body
        .transactions()
        .iter()
        .map(|transaction| &transaction.effects)
}

fn list_outputs(block: &Block) -> Vec<CompactOutput> {
    let outputs = list_effects(block).flat_map(|effects| &effects.outputs);
    outputs.map(|output| output.compact.clone()).collect()
}

fn get_root_body(block: &Block) -> &RootBody {
    match &block.body {
        Body::Root(body) => body,
        _ => panic!("chain={} is not the root", block.header.chain),
    }
}

impl Ledger {
    pub fn new(network: TestNetwork) -> Self {
        // Small, so that a few payments cross pages and a restore needs several manifests.
        let geometry = Geometry {
            page_depth: 1,
            rebuild_output_count: 32,
            manifest_table_count: 3,
            ..Geometry::STANDARD
        };
        Self {
            operators: MemoryOperators::new(&network.genesis, geometry, OPERATOR_COUNT),
            records: MemoryRecords::new(network.genesis.timing.epoch_ms),
            record_heights: BTreeMap::new(),
            created_at: Instant::now(),
            trees: network
                .genesis
                .list_chains()
                .map(|chain| (chain, Tree::default()))
                .collect(),
            chains: TestLedger::new(network),
            mempool: Vec::new(),
            held_transactions: Vec::new(),
            frozen_heights: BTreeMap::new(),
            cut_off_chains: Vec::new(),
            home_offset_ms: 0,
            receipts: BTreeMap::new(),
            proofs: RefCell::default(),
        }
    }

    /// Returns a copy of the chains, whose operators have only the tables of the tails.
    pub fn copy_chains(&self) -> Self {
        let copy = Self {
            chains: self.chains.clone(),
            receipts: self.receipts.clone(),
            trees: self.trees.clone(),
            ..Self::new(self.chains.network.clone())
        };
        for shard in copy.chains.network.genesis.list_shards() {
            (copy.get_blocks(ChainId::Shard(shard)).iter())
                .for_each(|block| copy.append_to_operators(block));
        }
        copy
    }

    pub fn get_blocks(&self, chain: ChainId) -> &[Block] {
        &self.chains.chains[&chain].blocks
    }

    /// Returns the ledger time of the newest block of `chain`, or else its timestamp.
    pub fn get_time_ms(&self, chain: ChainId) -> u64 {
        let header = &self.chains.chains[&chain].state.header;
        (header.ledger_time_ms()).unwrap_or(header.context.timestamp_ms)
    }

    pub fn certify_header(&self, header: &Header) -> HeaderProof {
        let mut proofs = self.proofs.borrow_mut();
        let entry = proofs.entry(header.compute_digest());
        entry
            .or_insert_with(|| self.chains.network.certify_header(header))
            .clone()
    }

    pub fn certify_blocks<T: Linked>(&self, blocks: Vec<T>) -> Segment<T> {
        Segment {
            certificate: self
                .certify_header(blocks[blocks.len() - 1].header())
                .certificate,
            blocks,
            descendants: Vec::new(),
        }
    }

    pub fn get_height(&self, chain: ChainId) -> u64 {
        self.get_blocks(chain).len() as u64 - 1
    }

    /// Saves the valid transactions of the mempool, and drops the others.
    pub fn save_mempool(&mut self) {
        let transactions = std::mem::take(&mut self.mempool);
        for shard in self
            .chains
            .network
            .genesis
            .list_shards()
            .filter(|_| !transactions.is_empty())
        {
            let executed = self.chains.build_block(ChainId::Shard(shard), |builder| {
                for transaction in transactions
                    .iter()
                    .filter(|transaction| transaction.effects.shard == shard)
                {
                    let _ = builder.add_transaction(&Arc::new(transaction.clone()));
                }
                Ok(())
            });
            self.chains.finalize_block(executed.unwrap());
            self.index_shard_block(shard);
        }
    }

    pub fn advance_epoch(&mut self) {
        let earlier_epoch = self.get_height(ChainId::Root);
        self.chains.advance_epoch(&self.cut_off_chains);
        for shard in self.chains.network.genesis.list_shards() {
            self.index_shard_block(shard);
        }
        for epoch in earlier_epoch + 1..=self.get_height(ChainId::Root) {
            let compact = self.build_epoch(epoch);
            for &decision in &compact.decisions {
                let position = self
                    .trees
                    .get_mut(&ChainId::Root)
                    .unwrap()
                    .append_leaf(decision.leaf().compute_hash());
                let key = (decision.batch.source_shard, decision.batch.height);
                self.receipts.insert(
                    key,
                    Receipt {
                        decision,
                        epoch,
                        position,
                    },
                );
            }
            self.operators.append_epoch(compact.into());
        }
        if self.home_offset_ms != 0 {
            self.append_misdated_blocks();
        }
    }

    /// Continues the root from its newest block with a recovery record, which seals no batch.
    pub fn apply_root_record(&mut self) {
        let signed = self.chains.create_record(ChainId::Root, 1);
        self.chains.apply_record(&signed.record).unwrap();
        let compact = self.build_epoch(self.get_height(ChainId::Root));
        self.operators.append_epoch(compact.into());
    }

    fn append_misdated_blocks(&mut self) {
        let now_ms = self.chains.now_ms;
        self.chains.now_ms = now_ms.saturating_add_signed(self.home_offset_ms);
        for _ in 0..7 {
            let executed = self
                .chains
                .build_block(ChainId::Shard(HOME_SHARD), |_| Ok(()));
            self.chains.finalize_block(executed.unwrap());
            self.index_shard_block(HOME_SHARD);
        }
        self.chains.now_ms = now_ms;
    }

    fn append_to_operators(&self, block: &Block) {
        let ((shard, summary), height) =
            (block.header.shard_summary().unwrap(), block.header.height);
        let outputs = list_effects(block).flat_map(|effects| &effects.outputs);
        let ciphertexts = outputs.map(|output| output.payer_ciphertext).collect();
        (self.operators).append_shard_block(shard, height, ciphertexts);
        let seal = &self.get_blocks(ChainId::Root)[summary.minted_epoch as usize];
        let minted_count = (seal.body.root_contents())
            .and_then(|contents| contents.shards.get(usize::from(shard.0)))
            .map_or(0, |status| status.batch_count);
        let batch = (block.header.batch_header()).map(|header| (header, list_outputs(block)));
        (self.operators).append_tail_block(shard, height, batch, minted_count);
    }

    fn index_shard_block(&mut self, shard: ShardId) {
        let chain = ChainId::Shard(shard);
        let block = self.chains.chains[&chain].blocks.last().unwrap();
        self.append_to_operators(block);
        if let Some(batch) = block.header.batch_header() {
            self.trees
                .get_mut(&chain)
                .unwrap()
                .append_leaf(batch.local_leaf().compute_hash());
        }
    }

    /// Appends the new blocks to `records`. Most tests never wait, and skip this work.
    pub fn update_records(&mut self) {
        self.records.time = self.created_at.elapsed();
        let shards = self
            .chains
            .network
            .genesis
            .list_shards()
            .map(ChainId::Shard);
        for chain in Vec::from_iter([ChainId::Root].into_iter().chain(shards)) {
            let tip_height = self.get_height(chain);
            for height in
                self.record_heights.insert(chain, tip_height).unwrap_or(0) + 1..=tip_height
            {
                let block = &self.chains.chains[&chain].blocks[height as usize];
                if chain != ChainId::Root {
                    let proof = self.certify_header(&block.header);
                    let outputs = list_effects(block).flat_map(|effects| &effects.outputs);
                    let outputs = Vec::from_iter(outputs.map(|output| output.compact.clone()));
                    let batch = (!outputs.is_empty()).then(|| IndexedBatch::new(outputs));
                    self.records.append_shard_block(proof, batch);
                    continue;
                }
                let (epoch, statuses) = (self.build_epoch(height), &get_root_body(block).shards);
                let batches = Vec::from_iter(epoch.outputs.into_iter().map(IndexedBatch::new));
                (self.records).append_seal(
                    &epoch.header,
                    statuses,
                    epoch.decisions.iter().zip(&batches),
                );
            }
        }
    }

    pub fn build_epoch(&self, epoch: u64) -> CompactEpoch {
        let block = &self.get_blocks(ChainId::Root)[epoch as usize];
        let outputs = get_root_body(block)
            .decisions
            .iter()
            .map(|Decision { batch, .. }| {
                let source =
                    &self.get_blocks(ChainId::Shard(batch.source_shard))[batch.height as usize];
                let outputs = list_effects(source).flat_map(|effects| &effects.outputs);
                outputs.map(|output| output.compact.clone()).collect()
            });
        CompactEpoch::new(
            block.header.clone(),
            get_root_body(block),
            outputs.collect(),
        )
    }

    pub fn build_short_tail(&self, request: &LocalBatchesRequest) -> Option<Vec<CertifiedBatch>> {
        let is_requested = |block: &&Block| {
            (block.header.batch_header())
                .is_some_and(|batch| request.positions.contains(&batch.index))
        };
        let blocks = self.get_blocks(ChainId::Shard(request.shard)).iter();
        let batches = Vec::from_iter(blocks.filter(is_requested).map(|block| CertifiedBatch {
            proof: self.certify_header(&block.header),
            outputs: list_outputs(block),
        }));
        let output_count: usize = batches.iter().map(|batch| batch.outputs.len()).sum();
        (output_count <= MAX_DOWNLOAD_OUTPUT_COUNT).then_some(batches)
    }

    pub fn build_status(&self, epoch: u64) -> Option<NetworkStatus> {
        let block = &self.get_blocks(ChainId::Root)[epoch as usize];
        (epoch > 0)
            .then(|| NetworkStatus::new(self.certify_header(&block.header), get_root_body(block)))
    }

    pub fn build_update(&self, shard: ShardId, height: u64, old_counts: LeafCounts) -> TreeUpdate {
        let chain = ChainId::Shard(shard);
        let header = &self.get_blocks(chain)[height as usize].header;
        let (_, summary) = header.shard_summary().unwrap();
        let checkpoint = Checkpoint {
            proof: self.certify_header(header),
            local_frontier: self.trees[&chain].rewind_frontier(summary.batch_count),
            receipt_frontier: self.trees[&ChainId::Root]
                .rewind_frontier(summary.minted_seal.leaf_count),
        };
        TreeUpdate {
            local_path: self.build_leaf_path(chain, &checkpoint.local_frontier, old_counts.local),
            receipt_path: self.build_leaf_path(
                ChainId::Root,
                &checkpoint.receipt_frontier,
                old_counts.receipt,
            ),
            checkpoint,
        }
    }

    /// `frontier` is an earlier state of the tree of `chain`.
    pub fn build_leaf_path(
        &self,
        chain: ChainId,
        frontier: &Frontier,
        position: u64,
    ) -> Option<LeafPath> {
        let tree = &self.trees[&chain];
        let ids = frontier.list_complete_groups(position);
        LeafPath::from_groups(frontier, position, ids.map(|id| tree.groups[&id]).collect())
    }

    /// Returns the epoch that block `height` of `shard` has minted.
    pub fn get_minted_epoch(&self, shard: ShardId, height: u64) -> u64 {
        let header = &self.get_blocks(ChainId::Shard(shard))[height as usize].header;
        header.shard_summary().unwrap().1.minted_epoch
    }
}
