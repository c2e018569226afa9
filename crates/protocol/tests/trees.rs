//! Rule TREE-1.

use std::collections::BTreeMap;

use shardnote_protocol::{
    field::FieldElement,
    poseidon::Domain,
    tree::{BatchTree, Frontier, LEDGER_TREE_DEPTH},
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
fn paths_lead_to_the_reference_root_after_every_append() {
    let mut frontier = Frontier::default();
    let mut groups = BTreeMap::new();
    for position in 0..70 {
        let result = frontier.append(create_leaf(position), |id, group| {
            groups.insert(id, group);
        });
        assert_eq!(result, Ok(position));
        let root = compute_reference_root(position + 1);
        assert!(frontier.matches(root, position + 1));
        assert!(!frontier.matches(root, position));
        let compute_path =
            |position| frontier.compute_path(position, |id| groups.get(&id).copied());
        for earlier_position in 0..=position {
            let path = compute_path(earlier_position).unwrap();
            assert_eq!(
                path.compute_root(Domain::TreeNode, create_leaf(earlier_position)),
                root
            );
        }
        assert_eq!(compute_path(position + 1), None);
        // A frontier keeps its root, which must not outlive a change.
        let earlier = frontier.rewind(position / 2, |id| groups.get(&id).copied());
        let expected_root = compute_reference_root(position / 2);
        assert_eq!(earlier.unwrap().compute_root(), expected_root);
    }
}

#[test]
fn batch_paths_open_only_their_own_commitment() {
    for output_count in [1, 2, 4, 5, 17] {
        let tree = BatchTree::new((0..output_count).map(create_leaf).collect());
        for index in 0..output_count {
            let path = tree.get_path(index as usize);
            assert_eq!(
                path.compute_root(Domain::BatchNode, create_leaf(index)),
                tree.root()
            );
            assert_ne!(
                path.compute_root(Domain::BatchNode, create_leaf(index + 1)),
                tree.root()
            );
        }
    }
}
