//! Append-only Merkle trees of arity 4 (rule TREE-1).
//!
//! A batch tree holds the commitments of one block. A ledger tree, which is a shard's local
//! tree or the root's receipt tree, holds one leaf for each batch.

use std::sync::{LazyLock, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

use crate::{field::FieldElement, poseidon::Domain};

/// The number of children of a node.
pub const ARITY: usize = 4;
/// The depth of a batch tree.
pub const BATCH_TREE_DEPTH: usize = 7;
/// The depth of the local and receipt trees.
pub const LEDGER_TREE_DEPTH: usize = 19;
/// The most leaves of a local or receipt tree. The last position stays empty, so that a frontier always
/// describes the tree.
pub const TREE_CAPACITY: u64 = (1 << (2 * LEDGER_TREE_DEPTH)) - 1;

/// The children of one node.
pub type Group = [FieldElement; ARITY];

/// Locates a [`Group`] in a ledger tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct GroupId {
    /// The level of the children; leaves are at level 0.
    pub level: u8,
    /// The index of their parent within its level.
    pub index: u64,
}

/// Proves that a leaf is at `position`.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct MerklePath {
    pub position: u64,
    /// From the leaf upward, the other children of each ancestor, left to right.
    pub siblings: Vec<[FieldElement; ARITY - 1]>,
}

crate::impl_redacted_debug!(MerklePath);

/// The tree has no free position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("TREE-1: the tree is full at leaf_count={TREE_CAPACITY}")]
pub struct TreeFull;

static EMPTY_BATCH_NODES: LazyLock<Vec<FieldElement>> =
    LazyLock::new(|| compute_empty_nodes(Domain::BatchNode, BATCH_TREE_DEPTH));
static EMPTY_LEDGER_NODES: LazyLock<Vec<FieldElement>> =
    LazyLock::new(|| compute_empty_nodes(Domain::TreeNode, LEDGER_TREE_DEPTH));

fn compute_empty_nodes(domain: Domain, depth: usize) -> Vec<FieldElement> {
    std::iter::successors(Some(FieldElement::ZERO), |node| {
        Some(FieldElement::hash_elements(domain, [*node; ARITY]))
    })
    .take(depth)
    .collect()
}

/// Returns the root of an empty subtree at `level`. `domain` is `BatchNode` or `TreeNode`.
pub fn get_empty_node(domain: Domain, level: usize) -> FieldElement {
    match domain {
        Domain::BatchNode => EMPTY_BATCH_NODES[level],
        _ => EMPTY_LEDGER_NODES[level],
    }
}

/// Returns which child of its parent the ancestor of `position` at `level` is.
fn get_child_index(position: u64, level: usize) -> usize {
    (position >> (2 * level)) as usize % ARITY
}

fn pad_group(nodes: &[FieldElement], empty_node: FieldElement) -> Group {
    std::array::from_fn(|index| nodes.get(index).copied().unwrap_or(empty_node))
}

impl GroupId {
    /// Returns the group at `level` on the path of `position`.
    pub fn from_position(position: u64, level: usize) -> Self {
        Self {
            level: level as u8,
            index: position >> (2 * (level + 1)),
        }
    }

    /// Returns the positions of the leaves below the group.
    pub fn get_positions(&self) -> std::ops::Range<u64> {
        let shift = 2 * (self.level + 1);
        self.index << shift..(self.index + 1) << shift
    }
}

impl MerklePath {
    /// `groups` are those on the path of `position`, from the leaf upward.
    pub fn from_groups(position: u64, groups: impl IntoIterator<Item = Group>) -> Self {
        let siblings = groups.into_iter().enumerate().map(|(level, group)| {
            let child_index = get_child_index(position, level);
            std::array::from_fn(|index| group[index + usize::from(index >= child_index)])
        });
        Self {
            position,
            siblings: siblings.collect(),
        }
    }

    /// Returns the root above `leaf`. `domain` is `BatchNode` or `TreeNode`.
    pub fn compute_root(&self, domain: Domain, leaf: FieldElement) -> FieldElement {
        (0..self.siblings.len()).fold(leaf, |node, level| {
            FieldElement::hash_elements(domain, self.get_group(level, node))
        })
    }

    /// Returns the siblings at `level` with the path's own `node` among them.
    pub fn get_group(&self, level: usize, node: FieldElement) -> Group {
        let mut group = pad_group(&self.siblings[level], node);
        group[get_child_index(self.position, level)..].rotate_right(1);
        group
    }
}

/// All nodes of the tree over one batch's commitments.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchTree {
    levels: Vec<Vec<FieldElement>>,
}

impl BatchTree {
    /// Hashes `commitments`.
    ///
    /// # Panics
    /// If there are none or more than 4^7, which rule BLOCK-3 excludes for a certified batch.
    pub fn new(commitments: Vec<FieldElement>) -> Self {
        let mut levels = vec![commitments];
        for (level, empty_node) in EMPTY_BATCH_NODES.iter().enumerate() {
            let groups = (levels[level].chunks(ARITY)).map(|nodes| pad_group(nodes, *empty_node));
            levels.push(FieldElement::hash_each(Domain::BatchNode, groups));
        }
        assert_eq!(
            levels[BATCH_TREE_DEPTH].len(),
            1,
            "a batch has 1 to 4^7 commitments"
        );
        Self { levels }
    }

    /// Returns the batch root.
    pub fn root(&self) -> FieldElement {
        self.levels[BATCH_TREE_DEPTH][0]
    }

    /// Returns the nodes that are not empty, by level from the commitments to the root.
    pub fn levels(&self) -> &[Vec<FieldElement>] {
        &self.levels
    }

    /// Returns the path of the commitment at `output_index`, which must be in the batch.
    pub fn get_path(&self, output_index: usize) -> MerklePath {
        let position = output_index as u64;
        let groups = EMPTY_BATCH_NODES
            .iter()
            .enumerate()
            .map(|(level, empty_node)| {
                let first_index = GroupId::from_position(position, level).index as usize * ARITY;
                pad_group(&self.levels[level][first_index..], *empty_node)
            });
        MerklePath::from_groups(position, groups)
    }
}

/// The right edge of a ledger tree: enough to append leaves and compute the root.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    /// At each level, the complete nodes of the incomplete group. Their counts are the base-4
    /// digits of the leaf count.
    levels: [Vec<FieldElement>; LEDGER_TREE_DEPTH],
    /// The root of `levels`, once it has been computed. It takes 19 hashes, and a waiting wallet compares
    /// it with each header twice: when it verifies the checkpoint, and when it stores it.
    #[borsh(skip)]
    root: OnceLock<FieldElement>,
}

impl PartialEq for Frontier {
    fn eq(&self, other: &Self) -> bool {
        self.levels == other.levels
    }
}

impl Eq for Frontier {}

impl Frontier {
    /// Returns the number of leaves.
    pub fn leaf_count(&self) -> u64 {
        self.levels
            .iter()
            .rev()
            .fold(0, |count, nodes| count * ARITY as u64 + nodes.len() as u64)
    }

    /// Returns, from the leaves upward, the left siblings of the next leaf's ancestors.
    pub fn levels(&self) -> &[Vec<FieldElement>] {
        &self.levels
    }

    /// Tells whether a frontier from an untrusted source is that of the certified tree.
    pub fn matches(&self, root: FieldElement, leaf_count: u64) -> bool {
        self.levels.iter().all(|nodes| nodes.len() < ARITY)
            && self.leaf_count() == leaf_count
            && self.compute_root() == root
    }

    /// Appends `leaf`, passes each group that it completes to `on_group`, and returns its position.
    pub fn append(
        &mut self,
        leaf: FieldElement,
        on_group: impl FnMut(GroupId, Group),
    ) -> Result<u64, TreeFull> {
        self.append_subtree(0, leaf, on_group).ok_or(TreeFull)
    }

    /// Like [`Self::append`], for the `root` of `4^level` leaves. Returns `None` unless they fit, and
    /// the leaf count is a multiple of their number.
    pub fn append_subtree(
        &mut self,
        level: usize,
        root: FieldElement,
        mut on_group: impl FnMut(GroupId, Group),
    ) -> Option<u64> {
        let position = self.leaf_count();
        let leaf_count = (level < LEDGER_TREE_DEPTH).then(|| 1 << (2 * level))?;
        if !position.is_multiple_of(leaf_count) || position + leaf_count > TREE_CAPACITY {
            return None;
        }
        let mut node = root;
        for (level, nodes) in self.levels_mut().iter_mut().enumerate().skip(level) {
            nodes.push(node);
            let Ok(group) = Group::try_from(nodes.as_slice()) else {
                break;
            };
            nodes.clear();
            on_group(GroupId::from_position(position, level), group);
            node = FieldElement::hash_elements(Domain::TreeNode, group);
        }
        Some(position)
    }

    /// Returns the root.
    pub fn compute_root(&self) -> FieldElement {
        *self.root.get_or_init(|| self.compute_edge().1)
    }

    /// Returns the path of the leaf at `position`, reading complete groups from `get_group`.
    /// Returns `None` if the leaf or one of the groups is missing.
    pub fn compute_path(
        &self,
        position: u64,
        mut get_group: impl FnMut(GroupId) -> Option<Group>,
    ) -> Option<MerklePath> {
        let leaf_count = self.leaf_count();
        if position >= leaf_count {
            return None;
        }
        let groups = self
            .compute_edge()
            .0
            .into_iter()
            .enumerate()
            .map(|(level, edge_group)| {
                let id = GroupId::from_position(position, level);
                if id == GroupId::from_position(leaf_count, level) {
                    Some(edge_group)
                } else {
                    get_group(id)
                }
            });
        Some(MerklePath::from_groups(
            position,
            groups.collect::<Option<Vec<_>>>()?,
        ))
    }

    /// Returns, from the leaf upward, the complete groups on the path of `position`. The frontier holds
    /// the rest of that path.
    pub fn list_complete_groups(&self, position: u64) -> impl Iterator<Item = GroupId> + use<> {
        let leaf_count = self.leaf_count();
        (0..LEDGER_TREE_DEPTH)
            .map(move |level| GroupId::from_position(position, level))
            .take_while(move |id| id.get_positions().end <= leaf_count)
    }

    /// Returns the ancestor of `position` at `level`, or the leaf, if it is a node of the frontier.
    pub fn get_ancestor(&self, position: u64, level: usize) -> Option<FieldElement> {
        let nodes = self.levels.get(level)?;
        let get_group_id = |position| GroupId::from_position(position, level);
        (nodes.get(get_child_index(position, level)).copied())
            .filter(|_| get_group_id(position) == get_group_id(self.leaf_count()))
    }

    /// Returns the frontier that the tree had at `leaf_count`, reading complete groups from
    /// `get_group`. Returns `None` if the tree is smaller or one of the groups is missing.
    pub fn rewind(
        &self,
        leaf_count: u64,
        mut get_group: impl FnMut(GroupId) -> Option<Group>,
    ) -> Option<Self> {
        let current_count = Some(self.leaf_count()).filter(|&count| count >= leaf_count)?;
        let mut frontier = self.clone();
        for (level, nodes) in frontier.levels_mut().iter_mut().enumerate() {
            let id = GroupId::from_position(leaf_count, level);
            if id != GroupId::from_position(current_count, level) {
                *nodes = get_group(id)?.to_vec();
            }
            nodes.truncate(get_child_index(leaf_count, level));
        }
        Some(frontier)
    }

    /// Every change of `levels` must use this, which discards the stored root.
    fn levels_mut(&mut self) -> &mut [Vec<FieldElement>] {
        self.root.take();
        &mut self.levels
    }

    /// Returns the incomplete group of each level, and the root.
    fn compute_edge(&self) -> (Vec<Group>, FieldElement) {
        let mut node = FieldElement::ZERO;
        let groups =
            self.levels
                .iter()
                .zip(EMPTY_LEDGER_NODES.iter())
                .map(|(nodes, empty_node)| {
                    let mut group = pad_group(nodes, *empty_node);
                    group[nodes.len()] = node;
                    node = FieldElement::hash_elements(Domain::TreeNode, group);
                    group
                });
        (groups.collect(), node)
    }
}
