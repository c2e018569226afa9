//! A receipt tree of batches with random ciphertexts and no proofs.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use rand::{Rng, RngExt};
use shardnote_protocol::{
    chain::ShardId,
    digest::{Digest, derive_secret},
    encryption::CompactOutput,
    field::FieldElement,
    genesis::Genesis,
    request::TagKey,
    settlement::{AcceptMask, BatchContents, BatchHeader, Decision},
    tag::{LookupKey, Tag, TagSigningKey},
    tree::{BatchTree, Frontier},
};

use super::MemoryOperators;
use crate::{Geometry, PayerCiphertext, operator::SealedEpoch};

/// On each other commitment it recovers an unrelated key, which saves signing.
static UNRELATED_TAG: LazyLock<Tag> = LazyLock::new(|| {
    TagKey([0; 16])
        .derive_signing_key(&Digest::default(), 0, 0)
        .sign(&FieldElement::ZERO)
});

/// The outputs of one shard block.
#[derive(Clone)]
pub struct SyntheticBatch {
    pub shard: ShardId,
    pub timestamp_ms: u64,
    /// `None` in a batch from before block version 4.
    pub ledger_time_ms: Option<u64>,
    pub root: FieldElement,
    pub outputs: Vec<CompactOutput>,
}

/// 5 operators, and the frontier that a certificate would vouch for.
pub struct SyntheticLedger {
    pub operators: MemoryOperators,
    pub frontier: Frontier,
    epoch: u64,
    heights: BTreeMap<ShardId, u64>,
}

/// Returns a random output whose tag is signed by `key`, or else recovers an unrelated key.
pub fn create_output(key: Option<&TagSigningKey>, rng: &mut impl Rng) -> CompactOutput {
    let commitment = rng.random::<u128>().into();
    let mut output = CompactOutput {
        commitment,
        ephemeral_key: [0; _],
        tag: key.map_or(*UNRELATED_TAG, |key| key.sign(&commitment)),
        payee_ciphertext: [0; _],
    };
    rng.fill_bytes(&mut output.ephemeral_key);
    rng.fill_bytes(&mut output.payee_ciphertext);
    output
}

/// Returns the payer ciphertext that a [`SyntheticLedger`] stores for `output`.
pub fn derive_payer_ciphertext(output: &CompactOutput) -> PayerCiphertext {
    *derive_secret(
        "shardnote 2 synthetic payer ciphertext",
        &[&output.ephemeral_key],
    )
}

impl SyntheticBatch {
    /// Hashes `outputs`, of which there is one or more.
    pub fn new(shard: ShardId, timestamp_ms: u64, outputs: Vec<CompactOutput>) -> Self {
        let root = BatchTree::new(outputs.iter().map(|output| output.commitment).collect()).root();
        Self {
            shard,
            timestamp_ms,
            ledger_time_ms: None,
            root,
            outputs,
        }
    }
}

impl SyntheticLedger {
    /// Creates a ledger without leaves.
    pub fn new(genesis: &Arc<Genesis>, geometry: Geometry) -> Self {
        Self {
            operators: MemoryOperators::new(genesis, geometry, 5),
            frontier: Frontier::default(),
            epoch: 0,
            heights: BTreeMap::new(),
        }
    }

    /// Seals `batches` in the next epoch, whose root block has `time_ms`.
    pub fn seal_batches(&mut self, time_ms: u64, batches: Vec<SyntheticBatch>) {
        self.seal_with_keys(time_ms, batches, None);
    }

    /// Like [`Self::seal_batches`], with the `lookup_keys` of [`SealedEpoch`].
    pub fn seal_with_keys(
        &mut self,
        time_ms: u64,
        batches: Vec<SyntheticBatch>,
        lookup_keys: Option<Vec<Vec<Option<LookupKey>>>>,
    ) {
        let batches = batches
            .into_iter()
            .map(|batch| self.append_batch(batch))
            .collect();
        self.epoch += 1;
        self.operators.append_epoch(SealedEpoch {
            lookup_keys,
            batch_trees: Vec::new(),
            epoch: self.epoch,
            time_ms,
            leaf_count: self.frontier.leaf_count(),
            batches,
        });
    }

    fn append_batch(&mut self, batch: SyntheticBatch) -> (Decision, Vec<CompactOutput>) {
        let height = self.heights.entry(batch.shard).or_default();
        *height += 1;
        let ciphertexts = batch.outputs.iter().map(derive_payer_ciphertext).collect();
        self.operators
            .append_shard_block(batch.shard, *height, ciphertexts);
        let decision = Decision {
            batch: BatchHeader {
                source_shard: batch.shard,
                index: *height - 1,
                height: *height,
                timestamp_ms: batch.timestamp_ms,
                ledger_time_ms: batch.ledger_time_ms,
                contents: BatchContents {
                    root: batch.root,
                    outputs_digest: Digest::default(),
                    output_count: batch.outputs.len() as u32,
                    transfer_count: 1,
                },
            },
            accept_mask: AcceptMask::ALL,
        };
        (self
            .frontier
            .append(decision.leaf().compute_hash(), |_, _| {}))
        .expect("the tree has room");
        (decision, batch.outputs)
    }
}
