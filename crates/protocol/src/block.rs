//! Blocks and their bodies.

mod zone;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{HeaderProof, Linked},
    digest::Digest,
    encryption::CompactOutput,
    header::{Header, ShardStatus},
    pruning::PrunedBody,
    settlement::Decision,
    transaction::{Effects, Transaction},
};

/// Rule BLOCK-3: no encoded block is larger in consensus.
pub const MAX_BLOCK_SIZE: usize = 4 << 20;
/// Rule BLOCK-3: no encoded zone block is larger with its outputs.
pub const MAX_ATTACHED_BLOCK_SIZE: usize = 7 << 20;
/// Rule BLOCK-3: the most transactions in a shard block.
pub const MAX_BLOCK_TRANSACTION_COUNT: usize = 2048;
/// Rule BLOCK-3: the most outputs in a shard block.
pub const MAX_BATCH_OUTPUT_COUNT: usize = 4096;
/// Rule BLOCK-3: the most reports in a zone or root block.
pub const MAX_BLOCK_REPORT_COUNT: usize = 256;
/// Rule BLOCK-3: the most decisions in a root block.
pub const MAX_SEAL_DECISION_COUNT: usize = 4096;
/// Rule BLOCK-3: the most outputs that one root block decides, which a wallet reads at once: 43 MB.
/// With fewer, a root with a slow seat could not carry 100,000 transfers/s.
pub const MAX_SEAL_OUTPUT_COUNT: usize = 131_072;

/// A block of any tier.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub body: Body,
}

/// The entries of a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Shard(ShardBody),
    /// A zone block below version 4, whose digest covers the outputs.
    LegacyZone(Vec<Arc<ShardReport>>),
    Root(RootBody),
    /// Only archives hold this form. Consensus refuses it (rule PRUNE-1).
    Pruned(PrunedBody),
    /// Has no output in consensus, and all in an archive (rule REPORT-3).
    Zone(Vec<Arc<ShardReport>>),
}

/// The entries of a shard block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardBody {
    pub transactions: Vec<Arc<Transaction>>,
    /// The root block whose receipt tree the shard adopts.
    pub mint: Option<Arc<HeaderProof>>,
}

/// A finalized shard block as its zone receives and stores it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardReport {
    pub proof: HeaderProof,
    /// The outputs of the block's batch; empty if it has none, and in a detached block.
    pub outputs: Vec<CompactOutput>,
}

/// The entries of a root block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootBody {
    /// Finalized zone blocks.
    pub reports: Vec<Arc<HeaderProof>>,
    /// One for each batch of `reports`, in the order of the receipt tree's new leaves.
    pub decisions: Vec<Decision>,
    /// The status of every shard, by index.
    pub shards: Vec<ShardStatus>,
}

impl ShardBody {
    /// Returns the compact outputs of the block's batch, in order.
    pub fn collect_outputs(&self) -> Vec<CompactOutput> {
        self.transactions
            .iter()
            .flat_map(|transaction| &transaction.effects.outputs)
            .map(|output| output.compact.clone())
            .collect()
    }

    /// Commits to what a wallet does not download: proofs, signatures and the mint certificate.
    pub(crate) fn compute_evidence_digest(&self) -> Digest {
        let authorizations: Vec<_> = self
            .transactions
            .iter()
            .map(|transaction| &transaction.authorization)
            .collect();
        Digest::from_value("shardnote 1 shard evidence", &(authorizations, &self.mint))
    }
}

impl RootBody {
    pub(crate) fn compute_digests(&self) -> RootBodyDigests {
        RootBodyDigests {
            reports: Digest::from_value("shardnote 1 zone reports", &self.reports),
            decisions: compute_decisions_digest(&self.decisions),
            shards: compute_statuses_digest(&self.shards),
        }
    }
}

/// Commits to each part of a root body, so that a wallet can check one part alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootBodyDigests {
    pub reports: Digest,
    pub decisions: Digest,
    pub shards: Digest,
}

impl RootBodyDigests {
    pub(crate) fn compute_body_digest(&self) -> Digest {
        Digest::from_value("shardnote 1 root body", self)
    }
}

pub(crate) fn compute_decisions_digest(decisions: &[Decision]) -> Digest {
    Digest::from_value("shardnote 1 decisions", decisions)
}

pub(crate) fn compute_statuses_digest(shards: &[ShardStatus]) -> Digest {
    Digest::from_value("shardnote 1 shard statuses", shards)
}

pub(crate) fn compute_shard_body_digest<'a>(
    effects: impl Iterator<Item = &'a Effects>,
    evidence_digest: Digest,
) -> Digest {
    Digest::from_value(
        "shardnote 1 shard body",
        &(effects.collect::<Vec<_>>(), evidence_digest),
    )
}

impl Body {
    /// Returns the proofs of other chains' blocks: the mint or the reports.
    pub fn list_cited_proofs(&self) -> Vec<&HeaderProof> {
        match self {
            Self::Shard(body) => body.mint.iter().map(Arc::as_ref).collect(),
            Self::Zone(reports) | Self::LegacyZone(reports) => {
                reports.iter().map(|report| &report.proof).collect()
            }
            Self::Root(body) => body.reports.iter().map(Arc::as_ref).collect(),
            Self::Pruned(_) => Vec::new(),
        }
    }

    /// Rule BLOCK-1: the header's `body_digest` commits to every byte of the body, and to a zone's outputs
    /// through their headers.
    pub fn compute_digest(&self) -> Digest {
        match self {
            Self::Shard(body) => compute_shard_body_digest(
                body.transactions
                    .iter()
                    .map(|transaction| &transaction.effects),
                body.compute_evidence_digest(),
            ),
            Self::Zone(reports) => zone::compute_zone_body_digest(reports),
            Self::LegacyZone(reports) => Digest::from_value("shardnote 1 zone body", reports),
            Self::Root(body) => body.compute_digests().compute_body_digest(),
            Self::Pruned(body) => body.compute_digest(),
        }
    }

    /// Tells whether an archive has removed the reports or the mint.
    pub fn is_pruned(&self) -> bool {
        matches!(self, Self::Pruned(_))
    }

    /// Returns the transactions of a shard block; other tiers have none.
    pub fn transactions(&self) -> &[Arc<Transaction>] {
        match self {
            Self::Shard(body) => &body.transactions,
            _ => &[],
        }
    }
}

impl Block {
    fn matches_body_digest(&self) -> bool {
        !self.body.is_pruned() && self.body.compute_digest() == self.header.body_digest
    }
}

impl Linked for Block {
    fn header(&self) -> &Header {
        &self.header
    }

    /// Rule PRUNE-1: false for a pruned block, which could otherwise displace the whole one under
    /// the same digest. [`crate::certificate::Segment::verify_history`] accepts it.
    ///
    /// Rule REPORT-3: false for a zone block that lacks an output, for the same reason.
    fn matches_header(&self) -> bool {
        let mut reports = self.body.detachable_reports().iter();
        self.matches_body_digest()
            && self.list_detached_batches().next().is_none()
            && reports.all(|report| report.matches_outputs())
    }
}
