//! Building, encrypting and encoding transactions.

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    address::Address,
    builder::{BuildError, ClearLeg, PlannedOutput, TransactionPlan, UnprovenTransaction},
    chain::ShardId,
    encoding::{DecodeError, decode, encode},
    encryption::{Output, OutputRole, OutputScanner},
    field::FieldElement,
    keys::Diversifier,
    settlement::AnchorOpening,
    testing::TestNetwork,
    transaction::{
        ClearCredit, MAX_TRANSACTION_SIZE, ProofBytes, Shape, Transaction, TransactionError,
    },
};

fn create_address(network: &TestNetwork, member_index: u64, shard: u8, diversifier: u8) -> Address {
    network
        .derive_member_key(member_index)
        .viewing_key()
        .derive_address(ShardId(shard), Diversifier([diversifier; 16]))
}

/// Member 0 debits 1,000 and pays 10 to member 1 on `shard`, `payment_count` times.
fn build_payments(
    network: &TestNetwork,
    shard: u8,
    payment_count: usize,
) -> Result<UnprovenTransaction, BuildError> {
    let payment = PlannedOutput {
        memo: "wage".parse().unwrap(),
        ..PlannedOutput::new(
            create_address(network, 1, shard, 1),
            10,
            OutputRole::Payment,
        )
    };
    let plan = TransactionPlan {
        anchor_opening: AnchorOpening {
            local_root: FieldElement::ZERO,
            receipt_root: FieldElement::ZERO,
            shard: ShardId(0),
            height: 0,
        },
        payment_id: "january".parse().unwrap(),
        inputs: Vec::new(),
        outputs: vec![payment; payment_count],
        change_address: create_address(network, 0, 0, 0),
        change_tag: None,
        clear_leg: Some(ClearLeg::Shield {
            nonce: 0,
            debit_amount: 1000,
        }),
    };
    plan.build(
        &network.genesis,
        &network.derive_member_key(0),
        &mut ChaCha20Rng::seed_from_u64(1),
    )
}

fn build_transaction(network: &TestNetwork, shard: u8, payment_count: usize) -> Transaction {
    build_payments(network, shard, payment_count)
        .unwrap()
        .finish(ProofBytes([0; 192]))
}

/// OUT-1.
#[test]
fn only_payer_and_payee_open_an_output() {
    let network = TestNetwork::new(1, 2, 1);
    let unproven = build_payments(&network, 1, 1).unwrap();
    for (output, sent) in unproven.effects.outputs.iter().zip(&unproven.sent_notes) {
        let (payee_index, value) = if sent.record.role == OutputRole::Payment {
            (1, 10)
        } else {
            (0, 989)
        };
        assert_eq!(sent.opened.note.value, value);
        assert_eq!(sent.record.payment_id.to_string(), "january");
        for member_index in 0..3 {
            let key = network.derive_member_key(member_index);
            let as_payee = OutputScanner::new(key.viewing_key()).open_as_payee(&output.compact);
            assert_eq!(
                as_payee.as_ref(),
                (member_index == payee_index).then_some(&sent.opened)
            );
            assert_eq!(
                output.open_as_payer(key.viewing_key()).as_ref(),
                (member_index == 0).then_some(sent)
            );
        }
    }
}

/// OUT-2.
#[test]
fn ignores_an_output_that_mixes_two_addresses_or_opens_another_commitment() {
    let network = TestNetwork::new(1, 2, 1);
    let (payer, payee) = (network.derive_member_key(0), network.derive_member_key(1));
    let scanner = OutputScanner::new(payee.viewing_key());
    let record = build_payments(&network, 1, 1)
        .unwrap()
        .sent_notes
        .swap_remove(0)
        .record;
    let create_output = |address| {
        let record = shardnote_protocol::encryption::PayerRecord {
            address,
            ..record.clone()
        };
        Output::create(
            payer.viewing_key(),
            record,
            5,
            FieldElement::ZERO,
            Default::default(),
            [0; 16],
        )
        .0
        .compact
    };
    let (first, second) = (
        create_address(&network, 1, 1, 1),
        create_address(&network, 1, 1, 2),
    );
    let mut output = create_output(first.clone());
    assert!(scanner.open_as_payee(&output).is_some());
    assert!(
        scanner
            .open_as_payee(&create_output(Address {
                owner: second.owner,
                ..first
            }))
            .is_none()
    );
    output.commitment = 1u64.into();
    assert!(scanner.open_as_payee(&output).is_none());
}

/// PRIV-2.
#[test]
fn pads_to_the_smallest_shape_and_hides_the_destination_in_the_size() {
    let network = TestNetwork::new(1, 2, 1);
    for (payment_count, shape) in [
        (0, Shape::Pay),
        (1, Shape::Pay),
        (2, Shape::Payout),
        (15, Shape::Payout),
    ] {
        let transaction = build_transaction(&network, 1, payment_count);
        assert_eq!(
            transaction.check_structure(&network.genesis),
            Ok(Some(shape))
        );
        assert!(encode(&transaction).len() <= MAX_TRANSACTION_SIZE);
        assert_eq!(
            encode(&transaction).len(),
            encode(&build_transaction(&network, 0, payment_count)).len()
        );
    }
    assert_eq!(
        build_payments(&network, 1, 16).unwrap_err(),
        BuildError::NoShape {
            input_count: 0,
            output_count: 17
        }
    );
    assert_eq!(
        build_payments(&network, 1, 100).unwrap_err(),
        BuildError::InsufficientInputs
    );
    assert_eq!(
        build_payments(&network, 2, 1).unwrap_err(),
        BuildError::UnknownShard { shard: ShardId(2) }
    );
}

/// TX-1, TX-2 and NULL-1.
#[test]
fn rejects_malformed_transactions() {
    let network = TestNetwork::new(1, 2, 1);
    type Change = fn(&mut Transaction);
    let rows: [(Change, &str); 8] = [
        (
            |transaction| transaction.effects.nullifiers[1] = transaction.effects.nullifiers[0],
            "NULL-1",
        ),
        (
            |transaction| transaction.effects.outputs.truncate(1),
            "TX-1",
        ),
        (|transaction| transaction.authorization.proof = None, "TX-1"),
        (
            |transaction| transaction.authorization.signature = None,
            "TX-1",
        ),
        (
            |transaction| {
                transaction.effects.credit = transaction.effects.debit.map(|debit| ClearCredit {
                    account: debit.account,
                    amount: 1,
                })
            },
            "TX-1",
        ),
        (
            |transaction| transaction.effects.debit.as_mut().unwrap().amount = 0,
            "TX-2",
        ),
        (
            |transaction| transaction.effects.debit.as_mut().unwrap().amount = u64::MAX,
            "TX-2",
        ),
        (
            |transaction| {
                (transaction.effects.nullifiers, transaction.effects.outputs) = (vec![], vec![])
            },
            "TX-2",
        ),
    ];
    for (change, rule) in rows {
        let mut transaction = build_transaction(&network, 1, 1);
        change(&mut transaction);
        let message = transaction
            .check_structure(&network.genesis)
            .unwrap_err()
            .to_string();
        assert!(message.starts_with(rule), "{message}");
    }
}

/// TX-4.
#[test]
fn rejects_a_clear_input_copied_into_another_transaction_or_network() {
    let network = TestNetwork::new(1, 2, 1);
    let original = build_transaction(&network, 1, 1);
    assert_eq!(original.check_signature(network.genesis.id()), Ok(()));
    let mut copy = build_transaction(&network, 0, 1);
    assert_eq!(copy.effects.debit, original.effects.debit);
    copy.authorization.signature = original.authorization.signature;
    assert_eq!(
        copy.check_signature(network.genesis.id()),
        Err(TransactionError::InvalidSignature)
    );
    assert_eq!(
        original.check_signature(TestNetwork::new(2, 2, 1).genesis.id()),
        Err(TransactionError::InvalidSignature)
    );
}

/// TX-3.
#[test]
fn the_id_excludes_the_proof_and_the_full_digest_includes_it() {
    let network = TestNetwork::new(1, 2, 1);
    let original = build_transaction(&network, 1, 1);
    let mut copy = original.clone();
    copy.authorization.proof = Some(ProofBytes([1; 192]));
    assert_eq!(
        copy.effects.compute_id(network.genesis.id()),
        original.effects.compute_id(network.genesis.id())
    );
    assert_ne!(copy.compute_full_digest(), original.compute_full_digest());
}

/// ENC-1 and ENC-2.
#[test]
fn rejects_a_nullifier_plus_the_modulus_and_other_second_encodings() {
    let mut transaction = build_transaction(&TestNetwork::new(1, 2, 1), 1, 1);
    transaction.effects.nullifiers[0].0 = 5u64.into();
    let bytes = encode(&transaction);
    assert_eq!(decode(&bytes), Ok(transaction.clone()));

    let nullifier = transaction.effects.nullifiers[0].0.to_bytes();
    let offset = bytes
        .windows(32)
        .position(|window| window == nullifier)
        .unwrap();
    let mut aliased = bytes.clone();
    aliased[offset..offset + 32].copy_from_slice(&blstrs::Scalar::char());
    aliased[offset] += 5;
    assert!(
        decode::<Transaction>(&aliased)
            .unwrap_err()
            .to_string()
            .contains("ENC-1")
    );
    assert!(decode::<Transaction>(&[&bytes[..], &[0]].concat()).is_err());
    assert_eq!(
        decode::<Transaction>(&[&[2], &bytes[1..]].concat()),
        Err(DecodeError::UnsupportedVersion { format_version: 2 })
    );
}
