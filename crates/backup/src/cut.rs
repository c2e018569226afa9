//! Finds the newest blocks of all chains that cite nothing after each other.
//!
//! A recovery record must keep every cited block (rule RESTART-1), so a network restarts only from such a cut.
//! The cut also has the seal of each of its batches: a restored root would decide such a batch too late, and
//! refund its settled payments (rule MASK-2).
//!
//! A node's head needs a certificate of that very block. A source that has lagged sends few, but a parent's
//! block holds that of each block which it reports, and those are the blocks that a seal decides.

use std::collections::{BTreeMap, VecDeque};

use shardnote_protocol::{
    block::{Block, Body},
    certificate::HeaderProof,
    chain::ChainId,
    digest::Digest,
    header::BlockVersion,
    recovery::RecoveryEntry,
};

use crate::Point;

/// Bounds the memory while another chain holds the cut back. The oldest and the newest half are kept, so the
/// cut can both advance in steps and jump to the tips.
const MAX_CANDIDATE_COUNT: usize = 4096;
/// A healthy network decides a batch within this many epochs. No cut waits for a seal once certified blocks
/// show that it is later than that.
const MAX_SEAL_DELAY_EPOCH_COUNT: u64 = 3;

#[derive(Default)]
pub(crate) struct CutFinder {
    /// By chain, its restore point and then its later blocks.
    candidates: BTreeMap<ChainId, VecDeque<Candidate>>,
    /// By chain and height, the blocks whose certificate is in a stored block of the parent.
    reported_digests: BTreeMap<ChainId, BTreeMap<u64, Digest>>,
}

/// A shard's block with a batch.
#[derive(Clone, Copy)]
pub(crate) struct BatchBlock {
    pub height: u64,
    pub timestamp_ms: u64,
}

struct Candidate {
    point: Point,
    /// The newest one up to `point`.
    last_batch: Option<BatchBlock>,
    /// Whether the chain's own frames have its certificate.
    has_certificate: bool,
}

/// The index of one candidate of each chain.
type Cut = BTreeMap<ChainId, usize>;

impl CutFinder {
    /// The first point of a chain is its restore point.
    pub fn add_point(
        &mut self,
        chain: ChainId,
        point: Point,
        last_batch: Option<BatchBlock>,
        has_certificate: bool,
    ) {
        let candidates = self.candidates.entry(chain).or_default();
        candidates.push_back(Candidate {
            point,
            last_batch,
            has_certificate,
        });
        if candidates.len() > MAX_CANDIDATE_COUNT {
            // A long download has few certified blocks, and the other chains may have reached only an old one.
            let mut older = candidates.range(1..MAX_CANDIDATE_COUNT / 2);
            let index = older.position(|candidate| !candidate.has_certificate);
            candidates.remove(index.map_or(MAX_CANDIDATE_COUNT / 2, |index| index + 1));
        }
    }

    /// Notes the certificates in the reports of the stored `block`.
    pub fn add_reports(&mut self, block: &Block) {
        for HeaderProof { header, .. } in list_certified_reports(block) {
            let digests = self.reported_digests.entry(header.chain).or_default();
            digests.insert(header.height, header.compute_digest());
            if digests.len() > MAX_CANDIDATE_COUNT
                && let Some(&height) = digests.keys().nth(MAX_CANDIDATE_COUNT / 2)
            {
                digests.remove(&height);
            }
        }
    }

    fn is_certified(
        &self,
        chain: ChainId,
        Candidate {
            point,
            has_certificate,
            ..
        }: &Candidate,
    ) -> bool {
        let digests = self.reported_digests.get(&chain);
        *has_certificate
            || digests.and_then(|digests| digests.get(&point.height)) == Some(&point.digest)
    }

    /// Advances the restore points as far as possible, and returns them. No batch of `stopped_shards` is overdue.
    pub fn advance_cut(
        &mut self,
        epoch_ms: u64,
        stopped_shards: &[ChainId],
    ) -> BTreeMap<ChainId, Point> {
        let max_delay_ms = MAX_SEAL_DELAY_EPOCH_COUNT * epoch_ms;
        let get_root = |cut: &Cut| &self.candidates[&ChainId::Root][cut[&ChainId::Root]].point;
        let tips =
            Cut::from_iter((self.candidates.iter()).map(|(&chain, list)| (chain, list.len() - 1)));
        let newest_root = get_root(&tips);
        let consistent = self.lower_cut(tips.clone(), |_, _, _| false);
        let observed_ms = self.find_observed_time_ms(&tips, &consistent);
        let decided = self.lower_cut(consistent.clone(), |cut, chain, batch| {
            let is_overdue = batch.height > newest_root.get_cited_height(chain)
                && !stopped_shards.contains(&chain)
                && observed_ms.saturating_sub(batch.timestamp_ms) > max_delay_ms;
            batch.height > get_root(cut).get_cited_height(chain) && !is_overdue
        });
        // Reports that end with the certificate of a descendant can rule out every recent cut of decided batches.
        let [consistent_ms, decided_ms] =
            [&consistent, &decided].map(|cut| get_root(cut).timestamp_ms);
        let cut = match consistent_ms.saturating_sub(decided_ms) > max_delay_ms {
            true => consistent,
            false => decided,
        };
        let advance_chain = |(&chain, candidates): (&ChainId, &mut VecDeque<Candidate>)| {
            candidates.drain(..cut[&chain]);
            let point = candidates[0].point.clone();
            if let Some(digests) = self.reported_digests.get_mut(&chain) {
                *digests = digests.split_off(&point.height);
            }
            (chain, point)
        };
        self.candidates.iter_mut().map(advance_chain).collect()
    }

    /// Returns the Unix time up to which the stored blocks show no seal after the root's tip. The local clock
    /// cannot tell a late seal from a lost one, because it also advances after the loss of every node.
    fn find_observed_time_ms(&self, tips: &Cut, consistent: &Cut) -> u64 {
        let get_point = |(chain, &index): (&ChainId, &usize)| &self.candidates[chain][index].point;
        let root = get_point((&ChainId::Root, &tips[&ChainId::Root]));
        let has_missing_seal = (tips.iter().map(get_point))
            .any(|tip| tip.get_cited_height(ChainId::Root) > root.height);
        if has_missing_seal {
            return root.timestamp_ms;
        }
        // A zone's block beyond `consistent` can report missing shard blocks that have minted a later seal.
        (consistent.iter().map(get_point)).fold(root.timestamp_ms, |time_ms, point| {
            time_ms.max(point.timestamp_ms)
        })
    }

    /// Returns the newest cut of certified blocks up to `cut` that cites nothing beyond itself, and in which no shard's last
    /// batch `needs_later_seal`.
    fn lower_cut(
        &self,
        mut cut: Cut,
        needs_later_seal: impl Fn(&Cut, ChainId, BatchBlock) -> bool,
    ) -> Cut {
        loop {
            let find_point = |chain| Some(&self.candidates.get(&chain)?[cut[&chain]].point);
            let is_beyond_cut = |&(&chain, &index): &(&ChainId, &usize)| {
                let candidate = &self.candidates[&chain][index];
                let Candidate {
                    point, last_batch, ..
                } = candidate;
                index > 0
                    && (!self.is_certified(chain, candidate)
                        || point.find_missing_citation(find_point).is_some()
                        || last_batch.is_some_and(|batch| needs_later_seal(&cut, chain, batch)))
            };
            let Some((&chain, &index)) = cut.iter().find(is_beyond_cut) else {
                return cut;
            };
            cut.insert(chain, index - 1);
        }
    }
}

/// Returns the reports in `block` that have the certificate of their own header.
pub(crate) fn list_certified_reports(block: &Block) -> impl Iterator<Item = &HeaderProof> {
    (block.body.list_cited_proofs().into_iter()).filter(|proof| {
        let header = &proof.header;
        header.chain != ChainId::Root
            && header.version >= BlockVersion::V4
            && proof.descendants.is_empty()
    })
}

/// Returns heights of other chains that a recovery record must keep if it keeps `block`.
fn list_cited_heights(block: &Block) -> impl Iterator<Item = (ChainId, u64)> {
    let header = &block.header;
    let certified = (block.body.list_cited_proofs().into_iter())
        .map(|proof| (proof.header.chain, proof.header.height));
    let statuses = (header.zone_summary().map(|summary| &summary.shards[..]))
        .or(block.body.root_contents().map(|contents| contents.shards));
    let shards = (statuses.into_iter().flatten())
        .map(|status| (ChainId::Shard(status.shard), status.height));
    let pruned_zones = match &block.body {
        Body::Pruned(body) => body.root_parts().map(|(root, _)| &root.zones),
        _ => None,
    };
    let zones = (pruned_zones.into_iter().flatten()).map(|zone| (zone.chain, zone.height));
    let seal = (header.shard_status()).map(|status| (ChainId::Root, status.minted_epoch));
    let base = match header.recovery_entry() {
        Some(RecoveryEntry::Accepted(signed)) => {
            Some((signed.record.chain, signed.record.base_height))
        }
        _ => None,
    };
    certified.chain(shards).chain(zones).chain(seal).chain(base)
}

/// Raises `cited_heights` to those of `blocks`.
pub(crate) fn add_cited_heights(cited_heights: &mut BTreeMap<ChainId, u64>, blocks: &[Block]) {
    for (chain, height) in blocks.iter().flat_map(list_cited_heights) {
        let cited_height = cited_heights.entry(chain).or_default();
        *cited_height = height.max(*cited_height);
    }
}
