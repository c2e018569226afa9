//! The `durability` of every height, and whether `/ready` tells the truth about a history.

use std::collections::BTreeSet;

use shardnote_protocol::chain::ChainId;

use super::{CheckedSegment, Checker, Property};

/// A block that 7 nodes have signed is still on this many after 3 of them fail.
pub const MIN_REPLICA_COUNT: usize = 4;

/// The blocks that one node serves when the run ends.
pub struct Replica {
    name: String,
    heights: BTreeSet<u64>,
    /// The answer of `/ready`, if the node was serving and gave that answer both before and after
    /// its blocks were read.
    pub is_ready: Option<bool>,
}

impl Replica {
    /// Creates a replica without blocks.
    pub fn new(name: String) -> Self {
        Self {
            name,
            heights: BTreeSet::new(),
            is_ready: None,
        }
    }
}

impl Checker {
    /// Like [`Self::observe_segment`], and adds the segment's blocks to `replica`.
    pub fn observe_replica_segment(
        &mut self,
        now_ms: u64,
        replica: &mut Replica,
        segment: CheckedSegment,
    ) {
        let heights = segment.blocks.iter().map(|block| block.header.height);
        replica.heights.extend(heights);
        self.observe_segment(now_ms, segment);
    }

    /// Checks the `replicas` of all nodes of `chain`, from its first observed height up to but not
    /// including `end_height`.
    pub fn check_replicas(&mut self, chain: ChainId, end_height: u64, replicas: &[Replica]) {
        let heights = self.get_first_height(chain)..end_height;
        let mut lost_heights = heights.clone().filter_map(|height| {
            let holders = (replicas.iter()).filter(|replica| replica.heights.contains(&height));
            Some((height, holders.count())).filter(|(_, count)| *count < MIN_REPLICA_COUNT)
        });
        if let Some((height, replica_count)) = lost_heights.next() {
            let count = 1 + lost_heights.count();
            self.violations.add(
                Property::Durability,
                format!("{count} finalized blocks of {chain} are on fewer than {MIN_REPLICA_COUNT} nodes; the first has height={height} and replica_count={replica_count}"),
            );
        }
        for replica in replicas {
            let name = &replica.name;
            let missing_height = (heights.clone()).find(|height| !replica.heights.contains(height));
            let detail = match (replica.is_ready, missing_height) {
                (Some(true), Some(height)) => {
                    format!("{name} is ready, although it lacks the block at height={height}")
                }
                (Some(false), None) if heights.start == 1 => {
                    format!("{name} is not ready, although it serves its whole history")
                }
                _ => continue,
            };
            self.violations.add(Property::Health, detail);
        }
    }
}
