//! The parts of blocks that wallets download. Each can be checked against a certified header.

mod statuses;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    block::{
        Block, Body, RootBody, RootBodyDigests, compute_decisions_digest,
        compute_shard_body_digest, compute_statuses_digest,
    },
    certificate::{CertificateError, CertificateVerifier, HeaderProof, Linked},
    chain::{ChainId, ShardId},
    digest::Digest,
    encryption::CompactOutput,
    header::{Header, ShardStatus},
    pruning::PrunedBody,
    settlement::Decision,
    transaction::Effects,
    tree::Frontier,
};

/// A shard block without proofs, signatures and the mint certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: Header,
    pub transactions: Vec<Effects>,
    evidence_digest: Digest,
}

/// The decisions of a root block with the outputs of their batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactEpoch {
    pub header: Header,
    pub decisions: Vec<Decision>,
    /// The outputs of each decision's batch.
    pub outputs: Vec<Vec<CompactOutput>>,
    digests: RootBodyDigests,
}

/// The status of all shards at one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NetworkStatus {
    /// The root block.
    pub proof: HeaderProof,
    /// By shard index.
    #[borsh(
        serialize_with = "statuses::serialize_statuses",
        deserialize_with = "statuses::deserialize_statuses"
    )]
    pub shards: Vec<ShardStatus>,
    digests: RootBodyDigests,
}

/// Lets a new wallet start at a recent shard block instead of at genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The shard block.
    pub proof: HeaderProof,
    pub local_frontier: Frontier,
    /// The receipt tree at the block's minted epoch.
    pub receipt_frontier: Frontier,
}

/// Lets a new gateway follow a chain from a recent block instead of from genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainHead {
    pub proof: HeaderProof,
    /// The local tree of a shard, or the receipt tree of the root. Empty on a zone.
    pub frontier: Frontier,
}

impl ChainHead {
    /// Checks that `chain` finalized the block and that the frontier is its tree.
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        chain: ChainId,
    ) -> Result<(), CertificateError> {
        let header = self.proof.verify_tip(verifier, chain)?;
        let is_match = match (header.shard_summary(), header.seal()) {
            (Some((_, summary)), _) => self
                .frontier
                .matches(summary.local_root, summary.batch_count),
            (_, Some(seal)) => self.frontier.matches(seal.receipt_root, seal.leaf_count),
            (None, None) => self.frontier == Frontier::default(),
        };
        let height = header.height;
        is_match
            .then_some(())
            .ok_or(CertificateError::ContentsMismatch { height })
    }
}

impl CompactBlock {
    /// Returns `None` if `block` is not a shard block.
    pub fn from_block(block: &Block) -> Option<Self> {
        let evidence_digest = match &block.body {
            Body::Shard(body) => body.compute_evidence_digest(),
            Body::Pruned(PrunedBody::Shard { evidence_digest }) => *evidence_digest,
            _ => return None,
        };
        Some(Self {
            header: block.header.clone(),
            transactions: (block.body.transactions().iter())
                .map(|transaction| transaction.effects.clone())
                .collect(),
            evidence_digest,
        })
    }
}

impl Linked for CompactBlock {
    fn header(&self) -> &Header {
        &self.header
    }

    fn matches_header(&self) -> bool {
        compute_shard_body_digest(self.transactions.iter(), self.evidence_digest)
            == self.header.body_digest
    }
}

impl CompactEpoch {
    /// `outputs` has one entry for each of `body.decisions`.
    pub fn new(header: Header, body: &RootBody, outputs: Vec<Vec<CompactOutput>>) -> Self {
        Self {
            header,
            decisions: body.decisions.clone(),
            outputs,
            digests: body.compute_digests(),
        }
    }

    /// Like [`Self::new`], for a whole or pruned block. Returns `None` if it is not a root block.
    pub fn from_block(block: &Block, outputs: Vec<Vec<CompactOutput>>) -> Option<Self> {
        Some(Self {
            header: block.header.clone(),
            decisions: block.body.root_contents()?.decisions.to_vec(),
            outputs,
            digests: block.body.compute_root_digests()?,
        })
    }
}

impl Linked for CompactEpoch {
    fn header(&self) -> &Header {
        &self.header
    }

    fn matches_header(&self) -> bool {
        self.digests.compute_body_digest() == self.header.body_digest
            && compute_decisions_digest(&self.decisions) == self.digests.decisions
            && self.decisions.len() == self.outputs.len()
            && self
                .decisions
                .iter()
                .zip(&self.outputs)
                .all(|(decision, outputs)| decision.batch.contents.matches(outputs))
    }
}

impl NetworkStatus {
    /// `body` is that of the root block in `proof`.
    pub fn new(proof: HeaderProof, body: &RootBody) -> Self {
        Self {
            proof,
            shards: body.shards.clone(),
            digests: body.compute_digests(),
        }
    }

    /// Like [`Self::new`], for a whole or pruned body. Returns `None` if it is not a root block's.
    pub fn from_body(proof: HeaderProof, body: &Body) -> Option<Self> {
        Some(Self {
            proof,
            shards: body.root_contents()?.shards.to_vec(),
            digests: body.compute_root_digests()?,
        })
    }

    /// Checks that the root finalized these statuses.
    pub fn verify(&self, verifier: &impl CertificateVerifier) -> Result<(), CertificateError> {
        let header = self.proof.verify_tip(verifier, ChainId::Root)?;
        if self.digests.compute_body_digest() != header.body_digest
            || compute_statuses_digest(&self.shards) != self.digests.shards
        {
            return Err(CertificateError::ContentsMismatch {
                height: header.height,
            });
        }
        Ok(())
    }
}

impl Checkpoint {
    /// Checks that `shard` finalized the block and that both frontiers are its trees.
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        shard: ShardId,
    ) -> Result<(), CertificateError> {
        let header = self.proof.verify_tip(verifier, ChainId::Shard(shard))?;
        let is_match = header.shard_summary().is_some_and(|(_, summary)| {
            self.local_frontier
                .matches(summary.local_root, summary.batch_count)
                && self.receipt_frontier.matches(
                    summary.minted_seal.receipt_root,
                    summary.minted_seal.leaf_count,
                )
        });
        if !is_match {
            return Err(CertificateError::ContentsMismatch {
                height: header.height,
            });
        }
        Ok(())
    }
}
