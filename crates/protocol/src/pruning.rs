//! Old blocks without their copies of other chains' data.
//!
//! Reports and mints hold certified headers and outputs that the cited chains hold too, so archives
//! replace them by a digest once the block is old. The header is unchanged, and it still commits to
//! the pruned body.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    block::{
        Block, Body, RootBody, RootBodyDigests, compute_decisions_digest,
        compute_shard_body_digest, compute_statuses_digest,
    },
    certificate::{CertificateError, CertificateVerifier, Certified, Linked, Segment},
    chain::{ChainId, ZoneId},
    committee_tracker::CommitteeTracker,
    digest::Digest,
    genesis::{Genesis, MULTISET_HASH_SIZE, Timing},
    header::{ChildProgress, Header, ShardStatus, Summary, ZoneSummary, compute_state_digest},
    settlement::Decision,
    tree::Frontier,
};

/// Rule PRUNE-2: the retention period. A reader refuses a pruned block that is younger, so that an
/// audit in this period sees every byte of it.
const MIN_PRUNED_AGE_EPOCHS: u64 = 172_800;
/// Rule PRUNE-2: the age at which an archive prunes. The margin covers a reader's slow clock.
pub const PRUNING_AGE_EPOCHS: u64 = MIN_PRUNED_AGE_EPOCHS + 3_600;

/// What remains of the body of a block without a transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PrunedBody {
    /// `evidence_digest` commits to the mint.
    Shard { evidence_digest: Digest },
    /// The header has the batches and the resulting statuses.
    Zone { body_digest: Digest },
    /// A root block without a decision.
    Root(Box<PrunedRootBody>),
    /// A root block with at least one decision.
    DecidedRoot(Box<PrunedRootBody>, Vec<Decision>),
}

/// What the whole and the pruned body of a root block have in common.
pub struct RootContents<'a> {
    pub decisions: &'a [Decision],
    /// The status of every shard, by index.
    pub shards: &'a [ShardStatus],
}

/// The root's whole state after a block, which the header's `state_digest` commits to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrunedRootBody {
    reports_digest: Digest,
    /// The status of every shard, by index.
    pub shards: Vec<ShardStatus>,
    /// The newest reported block of every zone.
    pub zones: Vec<ChildProgress>,
    receipt_frontier: Frontier,
}

/// Prunes the blocks of one chain, which it must see in height order from 1 or from a pruned block.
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

/// Rule PRUNE-2: tells whether the timestamp of `header` is old enough for an archive to prune it.
pub fn has_pruning_age(timing: &Timing, header: &Header, now_ms: u64) -> bool {
    has_age(timing, header, now_ms, PRUNING_AGE_EPOCHS)
}

/// Rule PRUNE-2: returns how long the root has run between `last` and the later block `head`. One seal
/// adds at most 2 epochs to that (rule SEAL-2), whatever any clock says.
///
/// On a zone, the least advanced shard with a batch in the blocks `first` to `last` counts, so the
/// zone keeps the outputs of a shard that is cut off.
pub fn compute_active_age_ms(first: &Header, last: &Header, head: &Header) -> u64 {
    let [Some(first), Some(last), Some(head)] = [first, last, head].map(Header::zone_summary)
    else {
        let get_active_time_ms = |header: &Header| header.active_time_ms().unwrap_or(0);
        return get_active_time_ms(head).saturating_sub(get_active_time_ms(last));
    };
    let statuses = last.shards.iter().zip(&head.shards).enumerate();
    let ages = statuses.map(|(index, (end, newest))| {
        // `first` lacks the shards that the zone has gained since.
        let start_batch_count = first.shards.get(index).map_or(0, |start| start.batch_count);
        let has_batch = start_batch_count < end.batch_count
            || (first.batches.iter()).any(|batch| batch.source_shard == end.shard);
        let age_ms = (newest.minted_active_time_ms).saturating_sub(end.minted_active_time_ms);
        (has_batch, age_ms)
    });
    let source_ages = (ages.clone()).filter_map(|(has_batch, age_ms)| has_batch.then_some(age_ms));
    let greatest_age_ms = ages.map(|(_, age_ms)| age_ms).max();
    source_ages.min().or(greatest_age_ms).unwrap_or(0)
}

impl PrunedRootBody {
    fn compute_digests(&self, decisions: &[Decision]) -> RootBodyDigests {
        RootBodyDigests {
            reports: self.reports_digest,
            decisions: compute_decisions_digest(decisions),
            shards: compute_statuses_digest(&self.shards),
        }
    }
}

impl Body {
    /// Returns the contents of a whole or pruned root block, or `None` on another tier.
    pub fn root_contents(&self) -> Option<RootContents<'_>> {
        let (decisions, shards) = match self {
            Self::Root(body) => (&body.decisions[..], &body.shards),
            Self::Pruned(body) => {
                let (state, decisions) = body.root_parts()?;
                (decisions, &state.shards)
            }
            _ => return None,
        };
        Some(RootContents { decisions, shards })
    }

    /// Returns the decisions of a whole or pruned root block; other tiers have none.
    pub fn decisions(&self) -> &[Decision] {
        self.root_contents()
            .map_or(&[], |contents| contents.decisions)
    }

    pub(crate) fn compute_root_digests(&self) -> Option<RootBodyDigests> {
        match self {
            Self::Root(body) => Some(body.compute_digests()),
            Self::Pruned(body) => {
                let (state, decisions) = body.root_parts()?;
                Some(state.compute_digests(decisions))
            }
            _ => None,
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
    /// Returns the state after a root block and its decisions, or `None` on another tier.
    pub fn root_parts(&self) -> Option<(&PrunedRootBody, &[Decision])> {
        match self {
            Self::Root(state) => Some((state, &[])),
            Self::DecidedRoot(state, decisions) => Some((state, decisions)),
            Self::Shard { .. } | Self::Zone { .. } => None,
        }
    }

    /// Returns the digest of the body before it was pruned.
    pub(crate) fn compute_digest(&self) -> Digest {
        match self {
            Self::Shard { evidence_digest } => {
                compute_shard_body_digest(std::iter::empty(), *evidence_digest)
            }
            Self::Zone { body_digest } => *body_digest,
            Self::Root(state) => state.compute_digests(&[]).compute_body_digest(),
            Self::DecidedRoot(state, decisions) => {
                state.compute_digests(decisions).compute_body_digest()
            }
        }
    }

    /// Returns the `state_digest` that a valid block with this body and `summary` has. A shard's
    /// depends on its entries, so it is `None`.
    pub fn derive_state_digest(&self, summary: &Summary) -> Option<Digest> {
        match (self, summary) {
            (Self::Root(body) | Self::DecidedRoot(body, _), _) => Some(
                compute_parent_state_digest(&body.receipt_frontier, &body.zones, &body.shards),
            ),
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

    /// Rule PRUNE-1: tells whether `header` commits to every field.
    pub fn matches_header(&self, header: &Header) -> bool {
        let matches_tier = match (self, header.chain) {
            (Self::Shard { .. }, ChainId::Shard(_)) | (Self::Zone { .. }, ChainId::Zone(_)) => true,
            (Self::DecidedRoot(_, decisions), _) if decisions.is_empty() => false,
            (Self::Root(_) | Self::DecidedRoot(..), ChainId::Root) => {
                self.derive_state_digest(&header.summary) == Some(header.state_digest)
            }
            _ => false,
        };
        matches_tier
            && !header.records_key_change()
            && header.recovery_entry().is_none()
            && header.recorded_configuration().is_none()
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
        let zones = (0..genesis.zones.len() as u8).map(|index| ChainId::Zone(ZoneId(index)));
        Self {
            zones: zones.map(ChildProgress::at_genesis).collect(),
            receipt_frontier: Frontier::default(),
        }
    }

    /// Returns `block` with a pruned body, or `None` if it must stay whole: it has a
    /// transaction or a key change, or an invalid certificate, which is evidence against its committee.
    pub fn prune_block(
        &mut self,
        verifier: &impl CertificateVerifier,
        block: &Block,
    ) -> Option<Block> {
        let body = match &block.body {
            Body::Shard(body) => body.transactions.is_empty().then(|| PrunedBody::Shard {
                evidence_digest: body.compute_evidence_digest(),
            }),
            Body::Zone(_) | Body::LegacyZone(_) => Some(PrunedBody::Zone {
                body_digest: block.body.compute_digest(),
            }),
            Body::Root(body) => {
                self.add_recorded_zones(&block.header);
                self.apply_root_body(body);
                Some(self.prune_root_body(body))
            }
            Body::Pruned(body) => {
                if let Some((body, _)) = body.root_parts() {
                    self.receipt_frontier.clone_from(&body.receipt_frontier);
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

    fn add_recorded_zones(&mut self, header: &Header) {
        let recorded = header.recorded_configuration();
        for _ in 0..recorded.map_or(0, |approved| approved.configuration.count_zones()) {
            let zone = ChainId::Zone(ZoneId(self.zones.len() as u8));
            self.zones.push(ChildProgress::at_genesis(zone));
        }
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
        let state = Box::new(PrunedRootBody {
            reports_digest: body.compute_digests().reports,
            shards: body.shards.clone(),
            zones: self.zones.clone(),
            receipt_frontier: self.receipt_frontier.clone(),
        });
        match body.decisions.is_empty() {
            true => PrunedBody::Root(state),
            false => PrunedBody::DecidedRoot(state, body.decisions.clone()),
        }
    }
}
