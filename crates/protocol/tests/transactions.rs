//! Building, encrypting and encoding transactions.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    address::Address,
    builder::{
        BuildError, ClearLeg, InputOrder, PlannedOutput, TransactionPlan, UnprovenTransaction,
        derive_dummy_input,
    },
    chain::ShardId,
    encoding::{DecodeError, decode, encode},
    encryption::{Output, OutputRole, OutputScanner, SmallOrderKey},
    field::FieldElement,
    keys::Diversifier,
    note::derive_rho,
    settlement::AnchorOpening,
    tag::TagSigningKey,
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
fn plan_payments(network: &TestNetwork, shard: u8, payment_count: usize) -> TransactionPlan {
    let payment = PlannedOutput {
        memo: "wage".parse().unwrap(),
        ..PlannedOutput::new(
            create_address(network, 1, shard, 1),
            10,
            OutputRole::Payment,
        )
    };
    TransactionPlan {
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
    }
}

fn build_payments(
    network: &TestNetwork,
    shard: u8,
    payment_count: usize,
) -> Result<UnprovenTransaction, BuildError> {
    build_plan(network, plan_payments(network, shard, payment_count))
}

/// Every call uses the same random bytes.
fn build_plan(
    network: &TestNetwork,
    plan: TransactionPlan,
) -> Result<UnprovenTransaction, BuildError> {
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
            &TagSigningKey::generate(&mut ChaCha20Rng::seed_from_u64(1)),
        )
        .unwrap()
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

/// ADDR-2.
#[test]
fn refuses_to_encrypt_to_a_small_order_key() {
    let network = TestNetwork::new(1, 2, 1);
    let mut plan = plan_payments(&network, 1, 1);
    plan.outputs[0].address.transmission_key = [0; 32];
    assert_eq!(
        build_plan(&network, plan).unwrap_err(),
        SmallOrderKey.into()
    );
}

/// OUT-3.
#[test]
fn derives_distinct_seeds_from_a_repeated_generator() {
    let network = TestNetwork::new(1, 2, 1);
    let changes: [fn(&mut TransactionPlan); 6] = [
        |_| {},
        |plan| plan.outputs[0].value += 1,
        |plan| plan.outputs[0].memo = Default::default(),
        |plan| plan.outputs[0].address.shard = ShardId(0),
        |plan| plan.outputs[0].part_index = 1,
        |plan| plan.payment_id = Default::default(),
    ];
    let seeds = changes.map(|change| {
        let mut plan = plan_payments(&network, 1, 1);
        change(&mut plan);
        let mut sent_notes = build_plan(&network, plan).unwrap().sent_notes.into_iter();
        let payment = sent_notes.find(|sent| sent.record.role == OutputRole::Payment);
        payment.unwrap().record.seed.0
    });
    assert_eq!(BTreeSet::from(seeds).len(), changes.len());
}

/// TAG-1 and PRIV-2.
#[test]
fn gives_untagged_outputs_distinct_lookup_keys_and_padding_its_own_address() {
    let network = TestNetwork::new(1, 2, 1);
    let mut plan = plan_payments(&network, 1, 2);
    let signing_key = TagSigningKey::generate(&mut ChaCha20Rng::seed_from_u64(2));
    plan.change_tag = Some(signing_key.clone());
    let change_address = plan.change_address.clone();
    let unproven = build_plan(&network, plan).unwrap();
    let mut lookup_keys = BTreeSet::new();
    for (output, sent) in unproven.effects.outputs.iter().zip(&unproven.sent_notes) {
        let lookup_key = output.compact.recover_lookup_key().unwrap();
        let is_change = sent.record.role == OutputRole::Change;
        assert_eq!(lookup_key == signing_key.compute_lookup_key(), is_change);
        assert_eq!(sent.record.address == change_address, is_change);
        lookup_keys.insert(lookup_key);
    }
    assert_eq!(lookup_keys.len(), Shape::Payout.output_count());
}

#[test]
fn keeps_a_derived_first_input_and_encrypts_a_memo_of_the_final_order() {
    let network = TestNetwork::new(1, 2, 1);
    let (genesis, key) = (&network.genesis, network.derive_member_key(0));
    let viewing_key = key.viewing_key();
    let derive_input =
        |label: &[u8]| derive_dummy_input(viewing_key, genesis.id(), ShardId(0), label);
    let derive_nullifier = |label| {
        derive_input(label)
            .note
            .derive_nullifier(viewing_key.nullifier_key)
    };
    let nullifier = derive_nullifier(b"first");
    assert_ne!(nullifier, derive_nullifier(b"second"));

    let mut shuffled_indexes = BTreeSet::new();
    for seed in 0..16 {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let mut plan = plan_payments(&network, 1, 1);
        plan.inputs.push(derive_input(b"first"));
        let shuffled = plan.clone().build(genesis, &key, rng).unwrap().effects;
        shuffled_indexes.extend(
            shuffled
                .nullifiers
                .iter()
                .position(|other| *other == nullifier),
        );

        let mut arranged = plan
            .arrange(genesis, viewing_key, InputOrder::KeepFirst, rng)
            .unwrap();
        let (nullifiers, role) = (arranged.nullifiers().to_vec(), arranged.outputs()[1].role);
        assert_eq!(nullifiers[0], nullifier);
        arranged.set_memo(1, "output 1".parse().unwrap());
        let effects = arranged.encrypt(genesis, &key, rng).unwrap().effects;
        let sent = effects.outputs[1].open_as_payer(viewing_key).unwrap();
        assert_eq!((effects.nullifiers, sent.record.role), (nullifiers, role));
        assert_eq!(sent.opened.memo.to_string(), "output 1");
        assert_eq!(sent.opened.note.rho, derive_rho(ShardId(0), nullifier, 1));
    }
    assert_eq!(shuffled_indexes, [0, 1].into());
}
