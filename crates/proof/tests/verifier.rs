//! The batch verifier against real proofs, with the `groth16` crate's verifier as oracle.

use std::sync::LazyLock;

use blstrs::{Bls12, G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::{CurveAffine, Group, GroupEncoding};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;
use shardnote_proof::{
    Claim, Proof, Verifier, VerifyError,
    testing::{TestKeys, generate_transaction},
    verify_claims,
};
use shardnote_protocol::{
    builder::build_clear_transfer,
    chain::ShardId,
    encoding::{decode, encode},
    field::FieldElement,
    settlement::AnchorOpening,
    tag::Tag,
    testing::TestNetwork,
    transaction::{ClearCredit, ProofBytes, Shape, Transaction, TransactionError},
};

/// The byte ranges of `a`, `b` and `c`.
const POINT_RANGES: [std::ops::Range<usize>; 3] = [0..48, 48..144, 144..192];

struct Fixture {
    keys: &'static TestKeys,
    network: TestNetwork,
    verifier: Verifier,
    /// Pay, payout, sweep and another pay.
    transactions: [Transaction; 4],
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let keys = TestKeys::load(env!("CARGO_TARGET_TMPDIR"));
    let network = keys.create_network(1, 2, 1);
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    Fixture {
        keys,
        verifier: Verifier::new(&network.genesis).unwrap(),
        transactions: [Shape::Pay, Shape::Payout, Shape::Sweep, Shape::Pay]
            .map(|shape| keys.prove(generate_transaction(&network, shape, rng), rng)),
        network,
    }
});

fn verify_batch(transactions: &[Transaction]) -> Vec<Result<(), VerifyError>> {
    (FIXTURE.verifier).verify_transactions(&transactions.iter().collect::<Vec<_>>())
}

/// Verifies `transaction` alone and between valid neighbours, which must stay valid.
#[track_caller]
fn assert_rejected(transaction: Transaction, expected: impl Into<VerifyError>) {
    let expected = Err(expected.into());
    let [first, .., last] = FIXTURE.transactions.clone();
    let batch = [first, transaction, last];
    assert_eq!(verify_batch(&batch[1..2]), std::slice::from_ref(&expected));
    assert_eq!(verify_batch(&batch), [Ok(()), expected, Ok(())]);
}

fn edit_proof_bytes(transaction: &Transaction, edit: impl FnOnce(&mut [u8; 192])) -> Transaction {
    let mut transaction = transaction.clone();
    edit(&mut transaction.authorization.proof.as_mut().unwrap().0);
    transaction
}

fn edit_proof(transaction: &Transaction, edit: impl FnOnce(&mut Proof)) -> Transaction {
    edit_proof_bytes(transaction, |bytes| {
        let mut proof = Proof::from_bytes(&ProofBytes(*bytes)).unwrap();
        edit(&mut proof);
        *bytes = proof.to_bytes().0;
    })
}

fn rerandomize(transaction: &Transaction, rng: &mut ChaCha20Rng) -> Transaction {
    let scale = Scalar::random(rng);
    edit_proof(transaction, |proof| {
        proof.a = (proof.a * scale).into();
        proof.b = (proof.b * scale.invert().unwrap()).into();
    })
}

fn read_point<P: GroupEncoding>(bytes: &mut &[u8]) -> P {
    let mut encoding = P::Repr::default();
    let size = encoding.as_ref().len();
    encoding
        .as_mut()
        .copy_from_slice(bytes.split_off(..size).unwrap());
    P::from_bytes(&encoding).unwrap()
}

fn verify_with_oracle(transaction: &Transaction) -> bool {
    let shape = transaction.effects.shape().unwrap();
    let genesis = &FIXTURE.network.genesis;
    let inputs = transaction
        .effects
        .compute_public_inputs(genesis)
        .to_scalars();
    let bytes = &mut &genesis.circuits[shape as usize].verifying_key[2..];
    let key = groth16::VerifyingKey::<Bls12> {
        alpha_g1: read_point(bytes),
        beta_g2: read_point(bytes),
        gamma_g2: read_point(bytes),
        delta_g2: read_point(bytes),
        ic: (0..=inputs.len()).map(|_| read_point(bytes)).collect(),
        // Only the prover of the `groth16` crate reads these.
        beta_g1: G1Affine::generator(),
        delta_g1: G1Affine::generator(),
    };
    let key = groth16::prepare_verifying_key(&key);
    groth16::Proof::read(transaction.authorization.proof.unwrap().0.as_slice())
        .is_ok_and(|proof| groth16::verify_proof(&key, &proof, &inputs).is_ok())
}

/// Returns the encoding of a point that is on the curve but outside the subgroup.
fn find_off_subgroup_encoding<P: GroupEncoding>() -> Vec<u8> {
    let mut encodings = (1..=u8::MAX).map(|x| {
        let mut encoding = P::Repr::default();
        encoding.as_mut()[0] = 0x80;
        *encoding.as_mut().last_mut().unwrap() = x;
        encoding
    });
    let encoding = encodings.find(|encoding| {
        (P::from_bytes_unchecked(encoding).is_some() & P::from_bytes(encoding).is_none()).into()
    });
    encoding.unwrap().as_ref().to_vec()
}

/// Adds the integer `addend` to `digits`, both little-endian.
fn add_bytes<'a>(digits: impl Iterator<Item = &'a mut u8>, addend: impl Iterator<Item = u8>) {
    let mut carry = 0;
    for (digit, addend) in digits.zip(addend) {
        [*digit, carry] = (u16::from(*digit) + u16::from(addend) + u16::from(carry)).to_le_bytes();
    }
}

#[test]
fn accepts_real_proofs_of_mixed_shapes() {
    assert!(FIXTURE.transactions.iter().all(verify_with_oracle));
    assert_eq!(verify_batch(&FIXTURE.transactions), vec![Ok(()); 4]);
    assert_eq!(verify_batch(&[]), []);
}

#[test]
fn agrees_with_oracle_on_batches_with_invalid_proofs() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    for (batch_size, invalid_percent) in [(1, 100), (2, 50), (7, 100), (9, 30), (33, 50), (64, 3)] {
        let batch: Vec<_> = (0..batch_size)
            .map(|_| {
                let transaction = rerandomize(FIXTURE.transactions.choose(rng).unwrap(), rng);
                if !rng.random_ratio(invalid_percent, 100) {
                    return transaction;
                }
                match rng.random_range(0..4) {
                    0 => edit_proof(&transaction, |proof| proof.a = -proof.a),
                    1 => edit_proof(&transaction, |proof| proof.b = G2Affine::generator()),
                    2 => edit_proof(&transaction, |proof| proof.c = proof.a),
                    _ => edit_proof_bytes(&transaction, |bytes| {
                        bytes[rng.random_range(0..192)] ^= 1 << rng.random_range(0..8);
                    }),
                }
            })
            .collect();
        let results: Vec<_> = verify_batch(&batch).iter().map(Result::is_ok).collect();
        let expected: Vec<_> = batch.iter().map(verify_with_oracle).collect();
        assert_eq!(results, expected, "batch_size={batch_size}");
    }
}

#[test]
fn one_invalid_proof_does_not_reject_its_neighbours() {
    let valid: Vec<_> = FIXTURE
        .transactions
        .iter()
        .cycle()
        .take(11)
        .cloned()
        .collect();
    for invalid_index in 0..valid.len() {
        let mut batch = valid.clone();
        batch[invalid_index] = edit_proof(&valid[invalid_index], |proof| proof.c = -proof.c);
        let mut expected = vec![Ok(()); valid.len()];
        expected[invalid_index] = Err(VerifyError::InvalidProof);
        assert_eq!(verify_batch(&batch), expected);
    }
}

/// TX-3
#[test]
fn corrupted_copy_does_not_block_original() {
    let original = FIXTURE.transactions[0].clone();
    let copy = edit_proof(&original, |proof| proof.a = -proof.a);
    assert_eq!(copy.effects, original.effects);
    assert_ne!(copy.compute_full_digest(), original.compute_full_digest());
    assert_rejected(copy, VerifyError::InvalidProof);
}

/// Without random weights, the two errors would cancel in the sum over `c`.
#[test]
fn rejects_errors_that_cancel() {
    let offset = G1Projective::generator();
    let [first, .., second] = &FIXTURE.transactions;
    let batch = [
        edit_proof(first, |proof| proof.c = (proof.c + offset).into()),
        edit_proof(second, |proof| proof.c = (proof.c - offset).into()),
    ];
    assert_eq!(
        verify_batch(&batch),
        vec![Err(VerifyError::InvalidProof); 2]
    );
}

/// TX-5
#[test]
fn rejects_identity_and_off_subgroup_points() {
    let g1_encoding = find_off_subgroup_encoding::<G1Affine>();
    let g2_encoding = find_off_subgroup_encoding::<G2Affine>();
    for (range, off_subgroup) in
        POINT_RANGES
            .into_iter()
            .zip([&g1_encoding, &g2_encoding, &g1_encoding])
    {
        // The identity, then the point with x = 0, which has order 3 in G1.
        let [identity, zero_x] = [0xc0, 0x80].map(|flags| {
            let mut encoding = vec![0; range.len()];
            encoding[0] = flags;
            encoding
        });
        for encoding in [&identity, &zero_x, off_subgroup] {
            let transaction = edit_proof_bytes(&FIXTURE.transactions[0], |bytes| {
                bytes[range.clone()].copy_from_slice(encoding);
            });
            assert_rejected(transaction, VerifyError::MalformedProof);
        }
    }
}

/// TX-5
#[test]
fn rejects_non_canonical_points() {
    for range in POINT_RANGES {
        for flag in [0x80, 0x40] {
            let transaction =
                edit_proof_bytes(&FIXTURE.transactions[0], |bytes| bytes[range.start] ^= flag);
            assert_rejected(transaction, VerifyError::MalformedProof);
        }
    }

    // Add the modulus to each base field element, where the sum stays below the flag bits.
    let generator = G1Affine::generator();
    let mut modulus = generator.y().to_bytes_le();
    add_bytes(
        modulus.iter_mut(),
        (-generator).y().to_bytes_le().into_iter(),
    );
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    for start in [0, 48, 96, 144] {
        let mut candidates = std::iter::repeat_with(|| {
            let (a, b) = (
                G1Projective::random(rng).into(),
                G2Projective::random(rng).into(),
            );
            Proof { a, b, c: a }.to_bytes().0
        });
        let candidate = candidates.find(|bytes| bytes[start] & 0x1f < 5).unwrap();
        let transaction = edit_proof_bytes(&FIXTURE.transactions[0], |bytes| {
            *bytes = candidate;
            add_bytes(
                bytes[start..start + 48].iter_mut().rev(),
                modulus.into_iter(),
            );
        });
        assert_rejected(transaction, VerifyError::MalformedProof);
    }
}

/// TX-5
#[test]
fn proof_binds_every_public_input() {
    for (transaction, key) in FIXTURE.transactions.iter().zip(&FIXTURE.keys.proving_keys) {
        let public_inputs = transaction
            .effects
            .compute_public_inputs(&FIXTURE.network.genesis);
        let valid = Claim {
            key: key.verifying_key(),
            public_inputs: public_inputs.to_scalars(),
            proof: transaction.authorization.proof.unwrap(),
        };
        let input_count = valid.public_inputs.len();
        let mut claims = vec![valid; input_count + 3];
        for (index, claim) in claims[..input_count].iter_mut().enumerate() {
            claim.public_inputs[index] += Scalar::ONE;
        }
        claims[input_count].public_inputs.push(Scalar::ZERO);
        claims[input_count + 1].public_inputs.pop();
        let mut expected = vec![Err(VerifyError::InvalidProof); input_count + 2];
        expected.push(Ok(()));
        assert_eq!(verify_claims(&claims), expected);
    }
}

/// TX-5: the digest covers the fields that are not public inputs themselves.
#[test]
fn rejects_modified_effects() {
    let edits: [fn(&mut Transaction); 6] = [
        |transaction| transaction.effects.shard = ShardId(1),
        |transaction| transaction.effects.anchor_height += 1,
        |transaction| transaction.effects.outputs[0].compact.payee_ciphertext[0] ^= 1,
        |transaction| transaction.effects.outputs[1].payer_ciphertext[0] ^= 1,
        |transaction| transaction.effects.outputs[1].compact.tag = Tag::Signed([1; _]),
        |transaction| {
            let account = FIXTURE.network.genesis.shards[0].treasury;
            transaction.effects.credit = Some(ClearCredit { account, amount: 1 });
        },
    ];
    for edit in edits {
        let mut transaction = FIXTURE.transactions[0].clone();
        edit(&mut transaction);
        assert_rejected(transaction, VerifyError::InvalidProof);
    }
}

/// TX-3: the other network has the same keys and differs only in its id.
#[test]
fn rejects_transaction_of_another_network() {
    let verifier = Verifier::new(&FIXTURE.keys.create_network(2, 2, 1).genesis).unwrap();
    let results = verifier.verify_transactions(&[&FIXTURE.transactions[0]]);
    assert_eq!(results, [Err(VerifyError::InvalidProof)]);
}

/// TX-4
#[test]
fn rejects_clear_input_copied_into_another_transaction() {
    let Fixture { network, .. } = &*FIXTURE;
    let anchor_opening = AnchorOpening {
        local_root: FieldElement::ZERO,
        receipt_root: FieldElement::ZERO,
        shard: ShardId(0),
        height: 0,
    };
    let key = network.derive_treasury_key(ShardId(0)).derive_clear_key();
    let payee = network.derive_member_key(0).derive_clear_key().public_key();
    let transfer =
        build_clear_transfer(&network.genesis, &anchor_opening, &key, 0, payee, 5).unwrap();
    assert_eq!(verify_batch(std::slice::from_ref(&transfer)), [Ok(())]);

    let mut transaction = FIXTURE.transactions[0].clone();
    transaction.effects.debit = transfer.effects.debit;
    transaction.authorization.signature = transfer.authorization.signature;
    assert_rejected(transaction, TransactionError::InvalidSignature);
}

/// TX-1
#[test]
fn rejects_missing_proof() {
    let mut transaction = FIXTURE.transactions[0].clone();
    transaction.authorization.proof = None;
    assert_rejected(transaction, TransactionError::AuthorizationMismatch);
}

/// NULL-1: the circuit gives both inputs the same nullifier.
#[test]
fn rejects_one_note_in_two_inputs() {
    let mut transaction = FIXTURE.transactions[0].clone();
    let nullifier = transaction.effects.nullifiers[0];
    transaction.effects.nullifiers[1] = nullifier;
    assert_rejected(
        transaction,
        TransactionError::RepeatedNullifier { nullifier },
    );
}

/// ENC-1: the circuit cannot tell the two integers apart, so the decoder must.
#[test]
fn rejects_nullifier_plus_field_modulus() {
    let transaction = &FIXTURE.transactions[0];
    let mut bytes = encode(transaction);
    assert_eq!(decode::<Transaction>(&bytes).as_ref(), Ok(transaction));
    let nullifier = transaction.effects.nullifiers[0].0.to_bytes();
    let start = bytes
        .array_windows()
        .position(|window| *window == nullifier)
        .unwrap();
    add_bytes(bytes[start..].iter_mut(), Scalar::char().into_iter());
    let error = decode::<Transaction>(&bytes).unwrap_err();
    assert!(error.to_string().contains("ENC-1"), "{error}");
}
