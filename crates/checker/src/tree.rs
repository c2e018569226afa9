//! A local tree or the receipt tree, with what the path of any new leaf needs.

use std::collections::BTreeMap;

use shardnote_protocol::{
    settlement::Leaf,
    tree::{Frontier, Group, GroupId, MerklePath},
};

pub(crate) struct LedgerTree {
    pub frontier: Frontier,
    groups: BTreeMap<GroupId, Group>,
}

impl LedgerTree {
    pub fn new(frontier: Frontier) -> Self {
        Self {
            frontier,
            groups: BTreeMap::new(),
        }
    }

    /// Returns the position of the new leaf.
    pub fn append_leaf(&mut self, leaf: &Leaf) -> u64 {
        self.frontier
            .append(leaf.compute_hash(), |id, group| {
                self.groups.insert(id, group);
            })
            .expect("no run fills a ledger tree")
    }

    /// Returns the path of `position` as of `frontier`, a present or past state of this tree.
    pub fn compute_path(&self, frontier: &Frontier, position: u64) -> Option<MerklePath> {
        frontier.compute_path(position, |id| self.groups.get(&id).copied())
    }
}
