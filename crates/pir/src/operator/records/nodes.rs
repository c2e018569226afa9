//! The lowest levels of a ledger tree above its newest leaves.

use std::{collections::VecDeque, ops::Range};

use shardnote_protocol::{field::FieldElement, poseidon::Domain, tree::ARITY};

use crate::records::{
    format::{MAX_SUBTREE_LEVEL, find_subtree_level},
    messages::Subtree,
};

/// Holds each node up to [`MAX_SUBTREE_LEVEL`] whose leaves are all in [`Self::positions`].
pub(super) struct RecentNodes {
    positions: Range<u64>,
    max_leaf_count: u64,
    /// The last node of each level is that of the newest complete subtree.
    levels: [VecDeque<FieldElement>; MAX_SUBTREE_LEVEL + 1],
}

impl RecentNodes {
    pub fn new(first_position: u64, max_leaf_count: u64) -> Self {
        Self {
            positions: first_position..first_position,
            max_leaf_count,
            levels: Default::default(),
        }
    }

    pub fn positions(&self) -> &Range<u64> {
        &self.positions
    }

    pub fn append_leaf(&mut self, leaf_hash: FieldElement) {
        self.levels[0].push_back(leaf_hash);
        self.positions.end += 1;
        for level in 1..=find_subtree_level(self.positions.end - 1, &self.positions) {
            let children = &self.levels[level - 1];
            let group: [_; ARITY] =
                std::array::from_fn(|index| children[children.len() - ARITY + index]);
            self.levels[level].push_back(FieldElement::hash_elements(Domain::TreeNode, group));
        }
        let min_position = self.positions.end.saturating_sub(self.max_leaf_count);
        self.positions.start = self.positions.start.max(min_position);
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            if nodes.len() as u64 > self.max_leaf_count >> (2 * level) {
                nodes.pop_front();
            }
        }
    }

    /// Adds the leaf before [`Self::positions`]. Returns false if the limit on leaves is reached.
    pub fn prepend_leaf(&mut self, leaf_hash: FieldElement) -> bool {
        if self.positions.end - self.positions.start == self.max_leaf_count {
            return false;
        }
        self.levels[0].push_front(leaf_hash);
        self.positions.start -= 1;
        for level in 1..=find_subtree_level(self.positions.start, &self.positions) {
            let group: [_; ARITY] = std::array::from_fn(|index| self.levels[level - 1][index]);
            self.levels[level].push_front(FieldElement::hash_elements(Domain::TreeNode, group));
        }
        true
    }

    /// Returns the node at `index` of `level`, whose leaves must be in [`Self::positions`].
    pub fn get_node(&self, level: usize, index: u64) -> FieldElement {
        let (nodes, end_index) = (&self.levels[level], self.positions.end >> (2 * level));
        nodes[nodes.len() - (end_index - index) as usize]
    }

    /// Returns the fewest subtrees that cover `positions`, which must be in [`Self::positions`].
    pub fn list_subtrees(&self, mut positions: Range<u64>) -> impl Iterator<Item = Subtree> {
        std::iter::from_fn(move || {
            let position = positions.clone().next()?;
            let level = find_subtree_level(position, &positions);
            positions.start += 1 << (2 * level);
            Some(Subtree {
                level: level as u8,
                root: self.get_node(level, position >> (2 * level)),
            })
        })
    }
}
