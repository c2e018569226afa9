//! A receipt tree of synthetic batches with its tables, for tests and benchmarks.

use rand::{Rng, RngExt};
use rayon::prelude::*;
use shardnote_protocol::{
    chain::ShardId,
    digest::Digest,
    encryption::CompactOutput,
    field::FieldElement,
    settlement::{AcceptMask, BatchContents, BatchHeader, Decision},
    tag::{LookupKey, Tag},
    tree::{BatchTree, Frontier},
};

use crate::{
    Geometry, LeafRange, Retrieval, RetrievalError, SealedBatch, Tables, WatchList,
    page::decode_row,
};

/// The commitments of a batch with their root. Batches may share them, which saves hashing.
pub struct Commitments {
    values: Vec<FieldElement>,
    root: FieldElement,
}

/// The tables of a gateway, and the frontier that a certificate would vouch for.
pub struct SyntheticLedger {
    pub tables: Tables,
    pub frontier: Frontier,
}

/// Tells whether `payload` decodes as a row of the note table of the page `range`, for fuzzing.
pub fn check_note_row(geometry: Geometry, range: LeafRange, payload: &[u8]) -> bool {
    decode_row(geometry, range, payload).is_some()
}

impl Commitments {
    /// Draws `output_count` commitments.
    pub fn generate(output_count: usize, rng: &mut impl Rng) -> Self {
        let values: Vec<_> = (0..output_count)
            .map(|_| rng.random::<u128>().into())
            .collect();
        Self {
            root: BatchTree::new(values.clone()).root(),
            values,
        }
    }

    /// Returns the commitments in the order of the outputs.
    pub fn values(&self) -> &[FieldElement] {
        &self.values
    }

    /// Returns a batch with random ciphertexts. Its last outputs have `tags`, the rest random ones.
    pub fn create_batch(
        &self,
        timestamp_ms: u64,
        tags: &[LookupKey],
        rng: &mut impl Rng,
    ) -> SealedBatch {
        let outputs = self.values.iter().map(|&commitment| {
            let mut output = CompactOutput {
                commitment,
                ephemeral_key: [0; _],
                tag: Tag::Unsigned([0; _]),
                payee_ciphertext: [0; _],
            };
            rng.fill_bytes(&mut output.ephemeral_key);
            let mut tag = [0; _];
            rng.fill_bytes(&mut tag);
            output.tag = Tag::Unsigned(tag);
            rng.fill_bytes(&mut output.payee_ciphertext);
            output
        });
        let mut outputs: Vec<_> = outputs.collect();
        for (output, tag) in outputs.iter_mut().rev().zip(tags) {
            output.tag = Tag::Unsigned(*tag);
        }
        let batch = BatchHeader {
            source_shard: ShardId(rng.random_range(0..64)),
            index: 0,
            height: 0,
            timestamp_ms,
            contents: BatchContents {
                root: self.root,
                outputs_digest: Digest::default(),
                output_count: outputs.len() as u32,
                transfer_count: 1,
            },
        };
        let accept_mask = AcceptMask::ALL;
        SealedBatch::new(
            &Decision { batch, accept_mask },
            timestamp_ms / 1000,
            outputs,
        )
    }
}

impl SyntheticLedger {
    /// `tables` must be empty.
    pub fn new(tables: Tables) -> Self {
        Self {
            tables,
            frontier: Frontier::default(),
        }
    }

    /// Appends `batches` to the tables and to the frontier.
    pub fn append_batches(&mut self, batches: Vec<SealedBatch>) {
        let leaves: Vec<_> = batches.par_iter().map(SealedBatch::leaf_hash).collect();
        let append_leaves = || {
            for leaf in leaves {
                (self.frontier.append(leaf, |_, _| {})).expect("the tree has room");
            }
        };
        let (result, ()) = rayon::join(|| self.tables.append_batches(batches), append_leaves);
        result.expect("the storage works");
    }

    /// Returns the leaves after `start_frontier`.
    pub fn get_range(&self, start_frontier: &Frontier) -> LeafRange {
        LeafRange {
            start: start_frontier.leaf_count(),
            end: self.frontier.leaf_count(),
        }
    }

    /// Starts the retrieval of the leaves after `start_frontier`, of which there must be one.
    pub fn start_retrieval(
        &self,
        start_frontier: &Frontier,
        watch_list: WatchList,
    ) -> Result<Retrieval, RetrievalError> {
        let manifest = self.tables.build_manifest(self.get_range(start_frontier));
        let manifest = manifest.expect("the range is servable");
        Retrieval::new(manifest, start_frontier, &self.frontier, watch_list)
    }
}
