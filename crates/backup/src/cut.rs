//! Finds the newest blocks of all chains that cite nothing after each other.
//!
//! A recovery record must keep every cited block (rule RESTART-1), so a network restarts only from such a cut.

use std::collections::{BTreeMap, VecDeque};

use shardnote_protocol::{
    block::{Block, Body},
    chain::ChainId,
    recovery::RecoveryEntry,
};

use crate::Point;

/// Bounds the memory while another chain holds the cut back.
const MAX_CANDIDATE_COUNT: usize = 4096;

/// By chain, its restore point and then its later certified blocks.
#[derive(Default)]
pub(crate) struct CutFinder(BTreeMap<ChainId, VecDeque<Point>>);

impl CutFinder {
    /// The first point of a chain is its restore point.
    pub fn add_point(&mut self, chain: ChainId, point: Point) {
        let points = self.0.entry(chain).or_default();
        points.push_back(point);
        if points.len() > MAX_CANDIDATE_COUNT {
            points.remove(1);
        }
    }

    /// Advances the restore points as far as possible, and returns them.
    pub fn advance_cut(&mut self) -> BTreeMap<ChainId, Point> {
        let mut indexes =
            BTreeMap::from_iter((self.0.iter()).map(|(&chain, points)| (chain, points.len() - 1)));
        loop {
            let find_point = |chain| Some(&self.0.get(&chain)?[indexes[&chain]]);
            let cites_beyond_cut = |&(chain, &index): &(&ChainId, &usize)| {
                index > 0
                    && self.0[chain][index]
                        .find_missing_citation(find_point)
                        .is_some()
            };
            let Some((&chain, &index)) = indexes.iter().find(cites_beyond_cut) else {
                break;
            };
            indexes.insert(chain, index - 1);
        }
        let advance_chain = |(&chain, points): (&ChainId, &mut VecDeque<Point>)| {
            points.drain(..indexes[&chain]);
            (chain, points[0].clone())
        };
        self.0.iter_mut().map(advance_chain).collect()
    }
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
