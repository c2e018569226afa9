//! The nodes of a Poseidon tree above a contiguous range of leaves.

use std::ops::Range;

use shardnote_protocol::{
    field::FieldElement,
    poseidon::Domain,
    tree::{ARITY, Group, GroupId, MerklePath, get_empty_node},
};

const GROUP_SIZE: u64 = ARITY as u64;

/// Some levels of a tree, and the number of nodes that are not empty in the lowest of them.
pub(crate) struct TreeShape {
    pub domain: Domain,
    pub levels: Range<usize>,
    pub node_count: u64,
}

/// The groups of one level above the range.
struct Level {
    first_id: GroupId,
    groups: Vec<Group>,
}

pub(crate) struct RangeTree {
    levels: Vec<Level>,
    pub root: FieldElement,
}

/// Returns the indexes to the left and right of `range` that fill its groups and are not empty.
fn get_sibling_ranges(range: &Range<u64>, node_count: u64) -> [Range<u64>; 2] {
    [
        range.start - range.start % GROUP_SIZE..range.start,
        range.end..range.end.next_multiple_of(GROUP_SIZE).min(node_count),
    ]
}

fn get_parent_range(range: &Range<u64>) -> Range<u64> {
    range.start / GROUP_SIZE..range.end.div_ceil(GROUP_SIZE)
}

impl TreeShape {
    /// Returns the length of [`Self::list_siblings`].
    #[cfg(feature = "operator")]
    pub fn count_siblings(&self, range: Range<u64>) -> usize {
        (self.list_sibling_ranges(range))
            .map(|(_, indexes)| indexes.count())
            .sum()
    }

    /// Returns the indexes of the siblings of `range`, each after an index into `levels`.
    #[cfg(feature = "operator")]
    fn list_sibling_ranges(
        &self,
        mut range: Range<u64>,
    ) -> impl Iterator<Item = (usize, Range<u64>)> {
        let mut node_count = self.node_count;
        (0..self.levels.len()).flat_map(move |level_index| {
            let ranges = get_sibling_ranges(&range, node_count);
            (range, node_count) = (get_parent_range(&range), node_count.div_ceil(GROUP_SIZE));
            ranges.map(|indexes| (level_index, indexes))
        })
    }

    /// Returns the nodes that connect `range` to the root. `get_node` takes an index into `levels`
    /// and an index within that level.
    #[cfg(feature = "operator")]
    pub fn list_siblings(
        &self,
        range: Range<u64>,
        get_node: impl Fn(usize, u64) -> FieldElement,
    ) -> Vec<FieldElement> {
        let mut siblings = Vec::new();
        for (level_index, indexes) in self.list_sibling_ranges(range) {
            siblings.extend(indexes.map(|index| get_node(level_index, index)));
        }
        siblings
    }
}

impl RangeTree {
    /// Hashes `nodes`, which start at `first_index`, with the result of `list_siblings`.
    /// Returns `None` unless they are exactly what one root needs.
    pub fn from_range(
        shape: TreeShape,
        first_index: u64,
        mut nodes: Vec<FieldElement>,
        mut siblings: &[FieldElement],
    ) -> Option<Self> {
        let mut range = first_index..first_index.checked_add(nodes.len() as u64)?;
        let mut node_count = shape.node_count;
        if range.is_empty() || range.end > node_count {
            return None;
        }
        let mut levels = Vec::new();
        for level in shape.levels {
            let [left, right] = get_sibling_ranges(&range, node_count)
                .map(|indexes| siblings.split_off(..indexes.count()));
            let mut children = [left?, &nodes, right?].concat();
            let empty_node = get_empty_node(shape.domain, level);
            children.resize(children.len().next_multiple_of(ARITY), empty_node);
            let groups = children.as_chunks().0.to_vec();
            nodes = FieldElement::hash_each(shape.domain, groups.iter().copied());
            (range, node_count) = (get_parent_range(&range), node_count.div_ceil(GROUP_SIZE));
            let first_id = GroupId {
                level: level as u8,
                index: range.start,
            };
            levels.push(Level { first_id, groups });
        }
        let [root] = nodes[..] else { return None };
        siblings.is_empty().then_some(Self { levels, root })
    }

    /// Returns the node at `index` of the tree's level number `level_index`.
    pub fn get_node(&self, level_index: usize, index: u64) -> FieldElement {
        self.levels[level_index].get_group(index / GROUP_SIZE)[(index % GROUP_SIZE) as usize]
    }

    /// Returns the path of `position`, which is within the range, in a tree from level 0.
    pub fn get_path(&self, position: u64) -> MerklePath {
        let groups = (self.levels.iter().enumerate())
            .map(|(index, level)| level.get_group(GroupId::from_position(position, index).index));
        MerklePath::from_groups(position, groups)
    }

    /// Returns the group with `id`, which is above the range, if the tree has its level.
    pub fn find_group(&self, id: GroupId) -> Option<Group> {
        let level = (self.levels.iter()).find(|level| level.first_id.level == id.level)?;
        Some(level.get_group(id.index))
    }
}

impl Level {
    fn get_group(&self, index: u64) -> Group {
        self.groups[(index - self.first_id.index) as usize]
    }
}
