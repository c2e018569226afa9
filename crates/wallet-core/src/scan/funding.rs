//! Plans a tree of splits that gives each payout one note of exactly its cost, so that all
//! payouts are independent and the fees are known beforehand.
//!
//! A saved split removes one whole group from its level, so planning again after an interruption
//! forms the same groups from the rest, and finds their notes.

use crate::plan::{
    Operation,
    selection::{count_required_sweeps, get_max_input_count},
};

/// One transaction.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Node {
    /// The index of a payout or a barrier. `None` for a split.
    pub payout_index: Option<usize>,
    /// The outputs and the fee.
    cost: u64,
    pub output_values: Vec<u64>,
    /// The most notes that it can spend.
    pub max_input_count: usize,
}

pub(super) struct Funding {
    /// The nodes that have their note.
    funded_nodes: Vec<Node>,
    /// The node that funds all others, from any of `spare_values`.
    root: Option<Node>,
    node_count: usize,
    spare_values: Vec<u64>,
    fee: u64,
}

impl Node {
    pub fn new(payout_index: Option<usize>, output_values: Vec<u64>, fee: u64) -> Self {
        Self {
            payout_index,
            // No balance covers a saturated cost.
            cost: output_values.iter().copied().fold(fee, u64::saturating_add),
            output_values,
            max_input_count: get_max_input_count(Operation::MAX_OUTPUT_COUNT),
        }
    }
}

impl Funding {
    /// `values` are those of the wallet's notes, largest first.
    pub fn new(payouts: Vec<Node>, mut values: Vec<u64>, fee: u64) -> Self {
        let (mut node_count, mut level, mut funded_nodes) = (payouts.len(), payouts, Vec::new());
        loop {
            funded_nodes.extend(level.extract_if(.., |node| {
                let index = values.binary_search_by(|value| node.cost.cmp(value));
                index.map(|index| values.remove(index)).is_ok()
            }));
            if level.len() <= 1 {
                return Self {
                    funded_nodes,
                    root: level.pop(),
                    node_count,
                    spare_values: values,
                    fee,
                };
            }
            // A note funds any node of its cost, so the groups must depend on the costs alone.
            level.sort_by_key(|node| node.cost);
            let parents =
                level
                    .chunks(Operation::MAX_OUTPUT_COUNT)
                    .map(|children| match children {
                        [only_child] => only_child.clone(),
                        _ => {
                            node_count += 1;
                            Node::new(None, children.iter().map(|child| child.cost).collect(), fee)
                        }
                    });
            level = parents.collect();
        }
    }

    /// Makes the next round a single split, which can open the lanes and save a revision.
    pub fn start_with_split(&mut self) {
        self.funded_nodes.retain(|node| node.payout_index.is_none());
        self.funded_nodes.truncate(1);
        if self.funded_nodes.is_empty()
            && self
                .root
                .as_ref()
                .is_none_or(|root| root.payout_index.is_some())
        {
            self.prepend_split();
        }
    }

    /// Makes the next round one further split, which funds the root.
    pub fn prepend_split(&mut self) {
        self.funded_nodes.clear();
        let output_values = self.root.iter().map(|root| root.cost).collect();
        self.root = Some(Node::new(None, output_values, self.fee));
        self.node_count += 1;
    }

    /// Counts the payouts, splits and sweeps. Returns `None` if the notes do not cover them.
    pub fn count_transactions(&self) -> Option<usize> {
        let sweep_count = self.root.as_ref().map_or(Some(0), |root| {
            count_required_sweeps(
                &self.spare_values,
                root.cost.into(),
                root.max_input_count,
                self.fee,
            )
        })?;
        Some(self.node_count + sweep_count)
    }

    /// Returns the nodes that can run at once. The root runs alone, so it takes no other's note.
    pub fn into_next_round(self) -> Vec<Node> {
        if self.funded_nodes.is_empty() {
            self.root.into_iter().collect()
        } else {
            self.funded_nodes
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn interruptions_add_no_transaction() {
        check_transaction_counts(&[1_000, 1_000_000_000]);
    }

    #[test]
    fn equal_costs_add_no_transaction() {
        check_transaction_counts(&[1_001, 1_004, 1_100]);
    }

    /// A wallet that holds exactly the quoted total completes, however its rounds are interrupted.
    fn check_transaction_counts(max_values: &[u64]) {
        const FEE: u64 = 3;
        let mut rng = StdRng::seed_from_u64(1);
        for (payout_count, expected_count) in [(1, 1), (2, 3), (16, 18), (226, 243), (667, 716)] {
            for &max_value in max_values {
                let mut payouts: Vec<_> = (0..payout_count)
                    .map(|index| {
                        Node::new(Some(index), vec![rng.random_range(1_000..=max_value)], FEE)
                    })
                    .collect();
                let wage_total: u64 = payouts.iter().map(|payout| payout.cost - FEE).sum();
                let mut values = vec![wage_total + expected_count as u64 * FEE];
                let mut remaining_count = expected_count;
                while !payouts.is_empty() {
                    values.sort_by_key(|&value| std::cmp::Reverse(value));
                    let funding = Funding::new(payouts.clone(), values.clone(), FEE);
                    assert_eq!(funding.count_transactions(), Some(remaining_count));
                    for node in funding.into_next_round() {
                        if rng.random_bool(0.4) {
                            values.remove(
                                values.iter().position(|&value| value == node.cost).unwrap(),
                            );
                            match node.payout_index {
                                Some(_) => payouts.retain(|payout| *payout != node),
                                None => values.extend(node.output_values),
                            }
                            remaining_count -= 1;
                        }
                    }
                }
                assert_eq!((remaining_count, values.len()), (0, 0));
            }
        }
    }
}
