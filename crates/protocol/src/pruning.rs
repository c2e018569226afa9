//! Idle blocks without the reports and the mint inside them.
//!
//! An idle block holds only certified headers of other chains. Their certificates are most of its
//! bytes and prove nothing that those chains do not, so archives replace them by a digest once the
//! block is old. The header is unchanged, and it still commits to the pruned body.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    block::{
        Block, Body, RootBody, RootBodyDigests, compute_decisions_digest,
        compute_shard_body_digest, compute_statuses_digest,
    },
    certificate::{CertificateError, CertificateVerifier, Certified, Linked, Segment},
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    digest::Digest,
    genesis::{Genesis, MULTISET_HASH_SIZE, Timing},
    header::{ChildProgress, Header, ShardStatus, Summary, ZoneSummary, compute_state_digest},
    tree::Frontier,
};

/// Rule PRUNE-2: the retention period. A reader refuses a pruned block that is younger, so that an
/// audit in this period sees every byte of it.
const MIN_PRUNED_AGE_EPOCHS: u64 = 172_800;
/// Rule PRUNE-2: the age at which an archive prunes. The margin covers a reader's slow clock.
pub const PRUNING_AGE_EPOCHS: u64 = MIN_PRUNED_AGE_EPOCHS + 3_600;

/// What remains of the body of a block without a transaction, a batch or a decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PrunedBody {
    /// `evidence_digest` commits to the mint.
    Shard {
        evidence_digest: Digest,
    },
    /// The header has the resulting statuses.
    Zone {
        body_digest: Digest,
    },
    Root(Box<PrunedRootBody>),
}

/// The root's whole state after an idle block, which the header's `state_digest` commits to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrunedRootBody {
    reports_digest: Digest,
    /// The status of every shard, by index.
    pub shards: Vec<ShardStatus>,
    /// The newest reported block of every zone.
    pub zones: Vec<ChildProgress>,
    receipt_frontier: Frontier,
}

/// Prunes the blocks of one chain, which it must see in height order from 1.
///
/// Its fields follow the root's state, and do not change on another chain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pruner {
    zones: Vec<ChildProgress>,
    receipt_frontier: Frontier,
}

fn has_age(timing: &Timing, header: &Header, now_ms: u64, epoch_count: u64) -> bool {
    now_ms.saturating_sub(header.context.timestamp_ms)
        >= epoch_count.saturating_mul(timing.epoch_ms)
}

/// Rule PRUNE-2: tells whether an archive whose newest block is `head` may prune at `header`.
pub fn has_pruning_age(timing: &Timing, header: &Header, head: &Header) -> bool {
    let now_ms = head.context.timestamp_ms;
    has_age(timing, header, now_ms, PRUNING_AGE_EPOCHS)
}

fn has_batch(header: &Header) -> bool {
    match &header.summary {
        Summary::Shard(summary) => summary.batch.is_some(),
        Summary::Zone(summary) => !summary.batches.is_empty(),
        Summary::Root(_) => false,
    }
}

impl PrunedRootBody {
    pub(crate) fn compute_digests(&self) -> RootBodyDigests {
        RootBodyDigests {
            reports: self.reports_digest,
            decisions: compute_decisions_digest(&[]),
            shards: compute_statuses_digest(&self.shards),
        }
    }
}

/// Rule BLOCK-4 on a zone or the root, which have no entries and no anchors.
fn compute_parent_state_digest(
    tree: &Frontier,
    children: &[ChildProgress],
    shards: &[ShardStatus],
) -> Digest {
    let (entries_hash, oldest_anchor_height) = (([0u8; MULTISET_HASH_SIZE], 0u64), 0u64);
    compute_state_digest(&(tree, entries_hash, oldest_anchor_height, children, shards))
}

impl PrunedBody {
    /// Returns the digest of the body before it was pruned.
    pub(crate) fn compute_digest(&self) -> Digest {
        match self {
            Self::Shard { evidence_digest } => {
                compute_shard_body_digest(std::iter::empty(), *evidence_digest)
            }
            Self::Zone { body_digest } => *body_digest,
            Self::Root(body) => body.compute_digests().compute_body_digest(),
        }
    }

    /// Returns the `state_digest` that a valid block with this body and `summary` has. A shard's
    /// depends on its entries, so it is `None`.
    pub fn derive_state_digest(&self, summary: &Summary) -> Option<Digest> {
        match (self, summary) {
            (Self::Root(body), _) => Some(compute_parent_state_digest(
                &body.receipt_frontier,
                &body.zones,
                &body.shards,
            )),
            (Self::Zone { .. }, Summary::Zone(ZoneSummary { shards, .. })) => {
                let children = Vec::from_iter(shards.iter().map(ShardStatus::progress));
                Some(compute_parent_state_digest(
                    &Frontier::default(),
                    &children,
                    shards,
                ))
            }
            _ => None,
        }
    }

    /// Rule PRUNE-1: tells whether `header` is that of an idle block and commits to every field.
    pub fn matches_header(&self, header: &Header) -> bool {
        let matches_tier = match (self, header.chain) {
            (Self::Shard { .. }, ChainId::Shard(_)) | (Self::Zone { .. }, ChainId::Zone(_)) => true,
            (Self::Root(_), ChainId::Root) => {
                self.derive_state_digest(&header.summary) == Some(header.state_digest)
            }
            _ => false,
        };
        matches_tier
            && !header.records_key_change()
            && !has_batch(header)
            && self.compute_digest() == header.body_digest
    }
}

impl Segment<Block> {
    /// Like [`Self::verify`], and accepts pruned blocks that are old enough at the Unix time
    /// `now_ms` (rules PRUNE-1 and PRUNE-2).
    pub fn verify_history(
        self,
        committees: &CommitteeTracker,
        chain: ChainId,
        first_height: u64,
        now_ms: u64,
    ) -> Result<Certified<Self>, CertificateError> {
        let segment =
            self.verify_with(committees, chain, first_height, |block| match &block.body {
                Body::Pruned(body) => body.matches_header(&block.header),
                _ => block.matches_header(),
            })?;
        let timing = &committees.genesis().timing;
        let is_too_young = |block: &&Block| {
            let header = &block.header;
            block.body.is_pruned() && !has_age(timing, header, now_ms, MIN_PRUNED_AGE_EPOCHS)
        };
        match segment.blocks.iter().find(is_too_young) {
            Some(block) => Err(CertificateError::PrunedTooEarly {
                height: block.header.height,
                min_age_epochs: MIN_PRUNED_AGE_EPOCHS,
            }),
            None => Ok(segment),
        }
    }
}

impl Pruner {
    /// Returns the pruner after block 0.
    pub fn new(genesis: &Genesis) -> Self {
        let zones = genesis.list_children(ChainId::Root);
        Self {
            zones: zones.map(ChildProgress::at_genesis).collect(),
            receipt_frontier: Frontier::default(),
        }
    }

    /// Tells whether the block of `header` stays whole and [`Self::prune_block`] need not see it.
    pub fn can_skip_block(header: &Header) -> bool {
        has_batch(header)
    }

    /// Returns `block` with a pruned body, or `None` if it must stay whole: it is not idle, or it
    /// holds an invalid certificate, which is evidence against its committee.
    pub fn prune_block(
        &mut self,
        verifier: &impl CertificateVerifier,
        block: &Block,
    ) -> Option<Block> {
        let body = match &block.body {
            Body::Shard(body) => body.transactions.is_empty().then(|| PrunedBody::Shard {
                evidence_digest: body.compute_evidence_digest(),
            }),
            Body::Zone(reports) => {
                (reports.iter().all(|report| report.outputs.is_empty())).then(|| PrunedBody::Zone {
                    body_digest: block.body.compute_digest(),
                })
            }
            Body::Root(body) => {
                self.apply_root_body(body);
                (body.decisions.is_empty()).then(|| self.prune_root_body(body))
            }
            Body::Pruned(body) => {
                if let PrunedBody::Root(body) = body {
                    self.zones.clone_from(&body.zones);
                }
                Some(body.clone())
            }
        }?;
        let mut proofs = block.body.list_cited_proofs().into_iter();
        let is_valid = body.matches_header(&block.header)
            && proofs.all(|proof| proof.verify(verifier, proof.header.chain).is_ok());
        is_valid.then(|| Block {
            header: block.header.clone(),
            body: Body::Pruned(body),
        })
    }

    fn apply_root_body(&mut self, body: &RootBody) {
        for header in body.reports.iter().map(|proof| &proof.header) {
            let zone = (self.zones.iter_mut()).find(|zone| zone.chain == header.chain);
            if let (Some(zone), Some(summary)) = (zone, header.zone_summary()) {
                (zone.height, zone.batch_count) = (header.height, summary.batch_count);
            }
        }
        for decision in &body.decisions {
            self.receipt_frontier
                .append(decision.leaf().compute_hash(), |_, _| {})
                .expect("a committee finalizes no leaf that overflows its tree");
        }
    }

    fn prune_root_body(&self, body: &RootBody) -> PrunedBody {
        PrunedBody::Root(Box::new(PrunedRootBody {
            reports_digest: body.compute_digests().reports,
            shards: body.shards.clone(),
            zones: self.zones.clone(),
            receipt_frontier: self.receipt_frontier.clone(),
        }))
    }
}
