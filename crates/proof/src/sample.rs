//! Sample transactions for tests and benchmarks. Their anchors are made up, so no ledger accepts
//! them.

use rand::{CryptoRng, RngExt};
use shardnote_protocol::{
    builder::{PlannedOutput, TransactionPlan, UnprovenTransaction},
    chain::ShardId,
    encryption::OutputRole,
    field::FieldElement,
    genesis::Genesis,
    keys::{Diversifier, SpendingKey},
    note::Note,
    poseidon::Domain,
    settlement::{AcceptMask, AnchorOpening, Leaf, Spender},
    text::PaymentId,
    transaction::Shape,
    tree::{ARITY, BatchTree, LEDGER_TREE_DEPTH, MerklePath},
    witness::{InputWitness, Membership, TreeKind},
};

/// Describes where the inputs of a payment are, and who spends them on which shard.
#[derive(Clone, Copy, Debug)]
pub struct SpendScenario {
    /// The payment fills this shape without dummies.
    pub shape: Shape,
    pub tree: TreeKind,
    pub source_shard: ShardId,
    pub accept_mask: AcceptMask,
    pub note_shard: ShardId,
    pub spending_shard: ShardId,
    /// The field of the notes that holds the prover's key; `None` for neither.
    pub spender: Option<Spender>,
}

impl SpendScenario {
    /// Returns the valid scenario in which the owner spends same-shard notes on shard 0.
    pub fn new(shape: Shape) -> Self {
        Self {
            shape,
            tree: TreeKind::Local,
            source_shard: ShardId(0),
            accept_mask: AcceptMask::ALL,
            note_shard: ShardId(0),
            spending_shard: ShardId(0),
            spender: Some(Spender::Owner),
        }
    }

    /// Builds the payment with random keys, values and paths, whether or not it is valid.
    pub fn build(&self, genesis: &Genesis, rng: &mut impl CryptoRng) -> UnprovenTransaction {
        let key = SpendingKey::from_seed(&rng.random());
        let address = (key.viewing_key()).derive_address(ShardId(0), Diversifier(rng.random()));
        let mut generate_note = |_| {
            let [owner, refund_owner] =
                [Spender::Owner, Spender::RefundOwner].map(|role| {
                    match self.spender == Some(role) {
                        true => address.owner,
                        false => FieldElement::generate(rng),
                    }
                });
            Note {
                value: genesis.fee.0 + rng.random_range(1_000_000..2_000_000),
                shard: self.note_shard,
                owner,
                refund_owner,
                rho: FieldElement::generate(rng),
                blinding: FieldElement::generate(rng),
            }
        };
        let notes: Vec<_> = (0..self.shape.input_count())
            .map(&mut generate_note)
            .collect();
        let batch = BatchTree::new(notes.iter().map(Note::compute_commitment).collect());
        let leaf = Leaf {
            batch_root: batch.root(),
            source_shard: self.source_shard,
            accept_mask: self.accept_mask,
        };
        let tree_path = MerklePath {
            position: rng.random_range(0..(ARITY as u64).pow(LEDGER_TREE_DEPTH as u32)),
            siblings: (0..LEDGER_TREE_DEPTH)
                .map(|_| std::array::from_fn(|_| FieldElement::generate(rng)))
                .collect(),
        };
        let root = tree_path.compute_root(Domain::TreeNode, leaf.compute_hash());
        let (local_root, receipt_root) = match self.tree {
            TreeKind::Local => (root, FieldElement::generate(rng)),
            TreeKind::Receipt => (FieldElement::generate(rng), root),
        };
        let inputs = notes
            .into_iter()
            .enumerate()
            .map(|(index, note)| InputWitness {
                note,
                diversifier: address.diversifier,
                membership: Some(Membership {
                    batch_path: batch.get_path(index),
                    leaf,
                    tree: self.tree,
                    tree_path: tree_path.clone(),
                }),
            });
        let payment = PlannedOutput::new(address.clone(), 1000, OutputRole::Payment);
        let plan = TransactionPlan {
            anchor_opening: AnchorOpening {
                local_root,
                receipt_root,
                shard: self.spending_shard,
                height: 1,
            },
            payment_id: PaymentId::default(),
            inputs: inputs.collect(),
            outputs: vec![payment; self.shape.output_count() - 1],
            change_address: address,
            change_tag: None,
            clear_leg: None,
        };
        (plan.build(genesis, &key, rng)).expect("the inputs cover the outputs and the fee")
    }
}
