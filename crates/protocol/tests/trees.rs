//! Rule TREE-1.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    field::FieldElement,
    poseidon::Domain,
    tree::{BatchTree, LEDGER_TREE_DEPTH, WitnessTree},
};

fn create_leaf(position: u64) -> FieldElement {
    (position + 1).into()
}

/// Hashes every level in full, without a frontier.
fn compute_reference_root(leaf_count: u64) -> FieldElement {
    let mut nodes: Vec<_> = (0..leaf_count).map(create_leaf).collect();
    let mut empty_node = FieldElement::ZERO;
    for _ in 0..LEDGER_TREE_DEPTH {
        nodes.resize(nodes.len().max(1).next_multiple_of(4), empty_node);
        nodes = nodes
            .as_chunks::<4>()
            .0
            .iter()
            .map(|group| FieldElement::hash_elements(Domain::TreeNode, *group))
            .collect();
        empty_node = FieldElement::hash_elements(Domain::TreeNode, [empty_node; 4]);
    }
    nodes[0]
}

#[test]
fn marked_paths_lead_to_the_reference_root_after_every_append() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let mut tree = WitnessTree::default();
    let mut marked_positions = Vec::new();
    for position in 0..70 {
        let is_marked = rng.random_bool(0.3);
        assert_eq!(tree.append(create_leaf(position), is_marked), Ok(position));
        marked_positions.extend(is_marked.then_some(position));
        if marked_positions.len() > 4 {
            tree.unmark(marked_positions.swap_remove(rng.random_range(0..5)));
        }
        let root = compute_reference_root(position + 1);
        assert!(tree.get_frontier().matches(root, position + 1));
        assert!(!tree.get_frontier().matches(root, position));
        for &marked in &marked_positions {
            assert_eq!(
                tree.compute_path(marked)
                    .unwrap()
                    .compute_root(Domain::TreeNode, create_leaf(marked)),
                root
            );
        }
        assert_eq!(tree.compute_path(position + 1), None);
    }
    marked_positions
        .iter()
        .for_each(|position| tree.unmark(*position));
    assert_eq!(tree, WitnessTree::new(tree.get_frontier().clone()));
}

#[test]
fn batch_paths_open_only_their_own_commitment() {
    for output_count in [1, 2, 4, 5, 17] {
        let tree = BatchTree::new((0..output_count).map(create_leaf).collect());
        for index in 0..output_count {
            let path = tree.get_path(index as usize);
            assert_eq!(
                path.compute_root(Domain::BatchNode, create_leaf(index)),
                tree.get_root()
            );
            assert_ne!(
                path.compute_root(Domain::BatchNode, create_leaf(index + 1)),
                tree.get_root()
            );
        }
    }
}
