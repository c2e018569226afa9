//! Real keys from a fixed seed, for tests. Anyone can recompute their trapdoor.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use blstrs::Scalar;
use ff::Field;
use rand::{CryptoRng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    builder::{PlannedOutput, TransactionPlan, UnprovenTransaction},
    chain::ShardId,
    digest::Digest,
    encryption::OutputRole,
    field::FieldElement,
    genesis::CircuitKeys,
    keys::Diversifier,
    note::Note,
    settlement::{AcceptMask, AnchorOpening, Leaf},
    testing::TestNetwork,
    text::PaymentId,
    transaction::{Shape, Transaction},
    tree::{BatchTree, Frontier, WitnessTree},
    witness::{InputWitness, Membership, TreeKind},
};

use crate::{
    ProvingKey,
    circuit::{Advice, evaluate_advice},
    get_key_path,
    setup::generate_keys,
    write_key_files,
};

/// The seed of the `ChaCha20Rng` from which the test keys are generated.
pub const TEST_KEY_SEED: u64 = 0;

/// The keys of all shapes, in the order of [`Shape::ALL`].
#[derive(Debug)]
pub struct TestKeys {
    /// Holds the key files; see [`crate::read_key_file`].
    pub key_directory: PathBuf,
    /// The entries for a genesis.
    pub circuits: [CircuitKeys; 3],
    pub proving_keys: [ProvingKey; 3],
}

impl TestKeys {
    /// Returns the keys. The first call of a process reads them from below `cache_directory`,
    /// such as `env!("CARGO_TARGET_TMPDIR")`, after generating them if they are missing.
    pub fn load(cache_directory: impl AsRef<Path>) -> &'static Self {
        static KEYS: OnceLock<TestKeys> = OnceLock::new();
        KEYS.get_or_init(|| {
            let name = format!("test-keys-{}", compute_fingerprint());
            let key_directory = cache_directory.as_ref().join(name);
            fs::create_dir_all(&key_directory).expect("cache_directory is writable");
            let lock = fs::File::create(key_directory.join("lock"));
            let lock = lock.expect("cache_directory is writable");
            lock.lock().expect("cache_directory supports file locks");
            Self::read(&key_directory).unwrap_or_else(|| {
                let keys = generate_keys(&mut ChaCha20Rng::seed_from_u64(TEST_KEY_SEED));
                write_key_files(&key_directory, &keys).expect("cache_directory is writable");
                Self::read(&key_directory).expect("the new key files are valid")
            })
        })
    }

    /// Creates a [`TestNetwork`] whose genesis pins these keys.
    pub fn create_network(&self, seed: u64, shard_count: u8, zone_count: u8) -> TestNetwork {
        TestNetwork::with_parameters(seed, shard_count, zone_count, |parameters| {
            parameters.circuits = self.circuits.clone();
        })
    }

    /// Proves `transaction` with the real prover. Panics if its witness is invalid.
    pub fn prove(&self, transaction: UnprovenTransaction, rng: &mut impl CryptoRng) -> Transaction {
        let key = &self.proving_keys[transaction.witness.shape as usize];
        let proof = key.prove(&transaction.witness, rng);
        transaction.finish(proof.expect("the witness satisfies the circuit"))
    }

    fn read(key_directory: &Path) -> Option<Self> {
        let [pay, payout, sweep] = Shape::ALL.map(|shape| {
            let bytes = fs::read(get_key_path(key_directory, shape)).ok()?;
            ProvingKey::from_bytes(shape, &bytes, Digest::from_file_contents(&bytes)).ok()
        });
        let proving_keys = [pay?, payout?, sweep?];
        Some(Self {
            key_directory: key_directory.to_owned(),
            circuits: proving_keys.each_ref().map(ProvingKey::to_circuit_keys),
            proving_keys,
        })
    }
}

/// Returns a payment on shard 0 that satisfies the circuit and fills `shape` without dummies.
/// Its inputs are under a made-up anchor, so no ledger accepts it.
pub fn generate_transaction(
    network: &TestNetwork,
    shape: Shape,
    rng: &mut impl CryptoRng,
) -> UnprovenTransaction {
    let shard = ShardId(0);
    let key = network.derive_member_key(0);
    let address = (key.get_viewing_key()).derive_address(shard, Diversifier(rng.random()));
    let notes: Vec<_> = (0..shape.get_input_count())
        .map(|_| Note {
            value: rng.random_range(1_000_000..2_000_000),
            shard,
            owner: address.owner,
            refund_owner: FieldElement::generate(rng),
            rho: FieldElement::generate(rng),
            blinding: FieldElement::generate(rng),
        })
        .collect();
    let batch = BatchTree::new(notes.iter().map(Note::compute_commitment).collect());
    let leaf = Leaf {
        batch_root: batch.get_root(),
        source_shard: shard,
        accept_mask: AcceptMask::ALL,
    };
    let mut tree = WitnessTree::new(Frontier::default());
    let position = tree.append(leaf.compute_hash(), true);
    let tree_path = tree.compute_path(position.expect("the tree is empty"));
    let inputs = notes
        .into_iter()
        .enumerate()
        .map(|(index, note)| InputWitness {
            note,
            diversifier: address.diversifier,
            membership: Some(Membership {
                batch_path: batch.get_path(index),
                leaf,
                tree: TreeKind::Local,
                tree_path: tree_path.clone().expect("the leaf is marked"),
            }),
        });
    let payee_key = network.derive_member_key(1);
    let payee = (payee_key.get_viewing_key()).derive_address(shard, Diversifier(rng.random()));
    let plan = TransactionPlan {
        anchor_opening: AnchorOpening {
            local_root: tree.get_frontier().compute_root(),
            receipt_root: FieldElement::generate(rng),
            shard,
            height: 1,
        },
        payment_id: PaymentId::default(),
        inputs: inputs.collect(),
        outputs: vec![
            PlannedOutput::new(payee, 1000, OutputRole::Payment);
            shape.get_output_count() - 1
        ],
        change_address: address,
        change_tag: None,
        clear_leg: None,
    };
    (plan.build(&network.genesis, &key, rng)).expect("the inputs cover the outputs and the fee")
}

/// Changes with the circuit, because it hashes every constraint's value at a random point, and
/// with the code that derives and encodes keys.
fn compute_fingerprint() -> Digest {
    let mut rng = ChaCha20Rng::seed_from_u64(TEST_KEY_SEED);
    let evaluation = evaluate_advice(&Advice::from_fn(Shape::Pay, || Scalar::random(&mut rng)));
    let values: Vec<_> = (evaluation.columns.iter().flatten())
        .map(Scalar::to_bytes_le)
        .collect();
    let counts = Shape::ALL.map(|shape| (shape.get_input_count(), shape.get_output_count()));
    let sources = [include_str!("setup.rs"), include_str!("keys.rs")];
    Digest::from_value("shardnote test keys", &(values, counts, sources))
}
