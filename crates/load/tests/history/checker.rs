//! Correct histories pass, and each check fires on a history that breaks it.

use shardnote_api::SubmitErrorCode;
use shardnote_checker::{
    CheckedSegment, Outcome, PayeeView, UnhealthyInterval, Vote, VoteKind, WalletReport,
};
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::{ChainId, ZoneId},
    digest::Digest,
    field::FieldElement,
    settlement::{AcceptMask, Decision},
    signature::Signature,
};

use crate::scenario::{AMOUNT, DESTINATION, OPENING_VALUE, SOURCE, Scenario, add_proof, find_note};

const SOURCE_CHAIN: ChainId = ChainId::Shard(SOURCE);
const DESTINATION_CHAIN: ChainId = ChainId::Shard(DESTINATION);

pub fn create_outage(chain: ChainId) -> [UnhealthyInterval; 1] {
    [UnhealthyInterval {
        chain: Some(chain),
        start_ms: 0,
        end_ms: u64::MAX,
    }]
}

/// Shows the checker a block with one transfer, after `edit` has changed its segment.
fn observe_edited_segment(edit: impl FnOnce(&mut Segment<Block>)) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.save_transfer();
    let network = &scenario.ledger.network;
    let block = scenario.ledger.chains[&SOURCE_CHAIN].blocks.last().unwrap();
    let mut segment = network.certify_blocks(vec![block.clone()]);
    edit(&mut segment);
    let segment = CheckedSegment::from_blocks(&network.create_tracker(), segment);
    scenario
        .checker
        .observe_segment(scenario.ledger.now_ms, segment);
    scenario
}

/// Returns a scenario whose newest root block decides one transfer and is not observed yet.
fn seal_transfer() -> Scenario {
    let mut scenario = Scenario::new();
    scenario.save_transfer();
    scenario.ledger.advance_epoch(&[]);
    scenario
}

#[test]
fn accepts_a_minted_and_spent_receipt_in_any_order_of_observation() {
    let [a, b, c] = [SOURCE_CHAIN, ChainId::Root, DESTINATION_CHAIN];
    for order in [
        [a, b, c],
        [a, c, b],
        [b, a, c],
        [b, c, a],
        [c, a, b],
        [c, b, a],
    ] {
        let mut scenario = Scenario::new();
        let receipt = scenario.save_transfer();
        scenario.ledger.advance_epoch(&[]);
        scenario.observe_chains(order);
        scenario.spend_note(&scenario.payee.clone(), DESTINATION, &receipt);
        let record = scenario.assert_no_violation(&[]).transfers[0];
        assert_eq!(
            (record.outcome, record.settle_delay_ms),
            (Outcome::Settled, 1000)
        );
    }
}

#[test]
fn accepts_a_refund_only_while_the_destination_is_unhealthy() {
    let mut scenario = Scenario::new();
    scenario.run_epochs(12, &[DESTINATION_CHAIN]);
    let receipt = scenario.save_transfer();
    scenario.run_epochs(1, &[DESTINATION_CHAIN]);
    scenario.spend_note(&scenario.payer.clone(), SOURCE, &receipt);
    let history = scenario.assert_no_violation(&create_outage(DESTINATION_CHAIN));
    assert_eq!(history.transfers[0].outcome, Outcome::Refunded);
    let violations = history.list_violations(&[]);
    assert!(violations.last().unwrap().contains("outcome=Refunded"));
}

#[test]
fn requires_seven_distinct_valid_signatures() {
    type Signatures = Vec<(u8, Signature)>;
    let edits: [fn(&mut Signatures); 4] = [
        |signatures| signatures.truncate(6),
        |signatures| signatures[6] = signatures[0],
        |signatures| signatures[6].1 = signatures[0].1,
        |signatures| signatures[6].0 = 10,
    ];
    for edit in edits {
        observe_edited_segment(|segment| edit(&mut segment.certificate.signatures))
            .assert_violation("certificate", "signer_count=6");
    }
}

#[test]
fn finds_a_block_that_its_certificate_does_not_cover() {
    observe_edited_segment(|segment| segment.blocks[0].header.body_digest = Digest::default())
        .assert_violation("certificate", "do not match its header");
    observe_edited_segment(|segment| segment.descendants.push(segment.blocks[0].header.clone()))
        .assert_violation("certificate", "not an ancestor");
}

#[test]
fn finds_a_saved_block_that_is_lost() {
    let mut scenario = Scenario::new();
    let rolled_back_ledger = scenario.ledger.clone();
    scenario.save_transfer();
    scenario.observe_blocks();
    scenario.ledger = rolled_back_ledger;
    scenario.ledger.advance_epoch(&[]);
    scenario.ledger.advance_epoch(&[]);
    scenario.assert_violation(
        "durability",
        "shard-0 has replaced its finalized block at height=3",
    );
}

#[test]
fn finds_money_from_a_note_that_never_existed() {
    for (property, expected_text) in [
        ("double_spend", "never existed"),
        ("supply", "creates or destroys money"),
        (
            "supply",
            "total=2000000002000; expected supply=2000000000000",
        ),
    ] {
        let mut scenario = Scenario::new();
        let mut note = scenario.opening_note.clone();
        note.value = 2000;
        scenario.spend_note(&scenario.payer.clone(), SOURCE, &note);
        scenario.assert_violation(property, expected_text);
    }
}

#[test]
fn finds_a_changed_clear_total_and_an_unknown_transaction() {
    let mut scenario = seal_transfer();
    scenario.corrupt_shard_block(SOURCE, |summary, _| summary.clear_total += 1);
    scenario.assert_violation("supply", "has clear_total=");

    let mut scenario = Scenario::new();
    let stranger = scenario.ledger.network.derive_member_key(1);
    let transaction = scenario.build_payment(&stranger, SOURCE, &scenario.opening_note.clone(), 1);
    scenario.save_transaction(add_proof(transaction));
    scenario.assert_violation("unknown_transaction", "which no client sent");
}

#[test]
fn counts_the_transactions_of_another_owner_of_a_shared_shard() {
    let mut scenario = Scenario::new();
    scenario.checker.share_shards();
    scenario.save_transfer();
    let stranger = scenario.ledger.network.derive_member_key(1);
    let transaction = scenario.build_payment(&stranger, SOURCE, &scenario.opening_note.clone(), 1);
    scenario.save_transaction(add_proof(transaction));
    scenario.run_epochs(3, &[]);
    let blocks = scenario.assert_no_violation(&[]).shared_blocks;
    let transaction_count: u64 = blocks.iter().map(|block| block.transaction_count).sum();
    let known_count: u64 = blocks.iter().map(|block| block.known_count).sum();
    assert!(known_count > 0);
    assert_eq!(transaction_count, known_count + 1);
}

#[test]
fn finds_a_note_that_is_spent_twice() {
    for expected_text in ["repeats a nullifier", "already spent"] {
        let mut scenario = Scenario::new();
        let second_spend = scenario.build_transfer();
        let second_spend = scenario.submit_transaction(second_spend);
        scenario.save_transfer();
        scenario.corrupt_shard_block(SOURCE, |_, body| body.transactions.push(second_spend));
        scenario.assert_violation("double_spend", expected_text);
    }
}

#[test]
fn finds_a_replayed_clear_debit() {
    let mut scenario = seal_transfer();
    let shield = scenario.ledger.chains[&SOURCE_CHAIN].blocks[1]
        .body
        .transactions()[0]
        .clone();
    scenario.corrupt_shard_block(SOURCE, |_, body| body.transactions.push(shield));
    scenario.assert_violation("double_spend", "wrong nonce");
}

#[test]
fn finds_a_receipt_that_is_spent_early_or_on_the_wrong_shard() {
    for (epoch_count, shard) in [(0, DESTINATION), (0, SOURCE), (1, SOURCE)] {
        let mut scenario = Scenario::new();
        let receipt = scenario.save_transfer();
        scenario.run_epochs(epoch_count, &[]);
        scenario.spend_note(&scenario.payer.clone(), shard, &receipt);
        scenario.assert_violation("single_spender", &format!("shard-{shard} cannot spend"));
    }
}

#[test]
fn finds_a_spend_under_an_anchor_from_before_the_mint() {
    let mut scenario = Scenario::new();
    let receipt = scenario.save_transfer();
    let spend = scenario.build_payment(&scenario.payee.clone(), DESTINATION, &receipt, 1);
    scenario.run_epochs(1, &[]);
    let spend = scenario.submit_transaction(spend);
    scenario.save_transaction(spend);
    scenario.assert_violation("single_spender", "cannot spend at anchor_height=1");
}

#[test]
fn finds_a_receipt_that_is_both_minted_and_refunded() {
    let mut scenario = Scenario::new();
    let receipt = scenario.save_transfer();
    scenario.run_epochs(1, &[]);
    scenario.spend_note(&scenario.payee.clone(), DESTINATION, &receipt);
    scenario.observe_blocks();
    // The payer's nullifier differs from the payee's, and is on another shard.
    scenario.spend_note(&scenario.payer.clone(), SOURCE, &receipt);
    scenario.assert_violation(
        "double_spend",
        "on shard-0 spends a note that is already spent",
    );
}

#[test]
fn finds_a_cleared_source_bit_and_a_foreign_local_tree() {
    let mut scenario = seal_transfer();
    let accept_mask = AcceptMask::NONE.with_shard(DESTINATION);
    scenario.corrupt_root_block(|body| body.decisions[0].accept_mask = accept_mask);
    scenario.assert_violation("single_spender", "clears the source bit");

    let mut scenario = seal_transfer();
    scenario.corrupt_shard_block(SOURCE, |summary, _| summary.local_root = FieldElement::ZERO);
    scenario.assert_violation("single_spender", "the local tree of shard-0");
}

#[test]
fn finds_wrong_decisions() {
    let check_edit = |edit: fn(&mut Vec<Decision>), expected_text| {
        let mut scenario = seal_transfer();
        scenario.corrupt_root_block(|body| edit(&mut body.decisions));
        scenario.assert_violation("exactly_once", expected_text);
    };
    check_edit(|decisions| decisions.push(decisions[0]), "a second time");
    check_edit(Vec::clear, "is not that of the root's decisions");
    check_edit(
        |decisions| decisions[0].batch.index += 1,
        "index=1 is undecided",
    );
    check_edit(|decisions| decisions[0].batch.index += 1, "never saved");
    check_edit(
        |decisions| decisions[0].batch.height += 1,
        "decides another batch",
    );
}

#[test]
fn finds_wrong_mints() {
    let mut scenario = seal_transfer();
    scenario.corrupt_shard_block(DESTINATION, |summary, _| {
        summary.minted_seal.receipt_root = FieldElement::ZERO;
    });
    scenario.assert_violation("exactly_once", "different receipt trees for epoch=2");

    let mut scenario = seal_transfer();
    scenario.corrupt_shard_block(DESTINATION, |summary, _| summary.minted_epoch = 0);
    scenario.assert_violation("exactly_once", "returns from minted_epoch=1 to 0");
}

#[test]
fn finds_a_stranded_receipt_unless_its_chains_are_unhealthy() {
    for (cut_off_chain, expected_text) in [
        (
            ChainId::Zone(ZoneId(0)),
            "wait for the root's decision on a batch of shard-0",
        ),
        (DESTINATION_CHAIN, "wait for a mint on shard-1"),
    ] {
        let mut scenario = Scenario::new();
        scenario.save_transfer();
        scenario.run_epochs(11, &[cut_off_chain]);
        let history = scenario.assert_no_violation(&create_outage(cut_off_chain));
        let violations = history.list_violations(&[]);
        assert!(violations[0].contains(expected_text), "{violations:#?}");
        assert!(violations[0].starts_with("liveness"), "{violations:#?}");
        assert!(violations.last().unwrap().contains("outcome=Saved"));
    }
}

#[test]
fn requires_settlement_within_three_healthy_epochs() {
    let settle_after = |epoch_count: usize| {
        let mut scenario = Scenario::new();
        scenario.save_transfer();
        scenario.run_epochs(epoch_count - 1, &[ChainId::Root]);
        scenario.run_epochs(1, &[]);
        scenario
    };
    settle_after(3).assert_no_violation(&[]);
    let history = settle_after(4).assert_no_violation(&create_outage(ChainId::Root));
    let earlier_outage = UnhealthyInterval {
        chain: None,
        start_ms: 0,
        end_ms: history.transfers[0].scheduled_ms - 1,
    };
    let violations = history.list_violations(&[earlier_outage]);
    assert!(matches!(&violations[..], [line] if line.contains("latency_ms=4000")));
}

#[test]
fn allows_only_overload_as_a_reason_to_refuse() {
    for (code, expected_count) in [
        (SubmitErrorCode::Overloaded, 0),
        (SubmitErrorCode::Invalid, 1),
    ] {
        let mut scenario = Scenario::new();
        let transaction = scenario.build_transfer();
        let transaction = scenario.submit_transaction(transaction);
        let id = (transaction.effects).compute_id(scenario.ledger.network.genesis.id());
        scenario.checker.record_refusal(&id, code);
        assert_eq!(scenario.finish().list_violations(&[]).len(), expected_count);
    }
}

#[test]
fn finds_conflicting_votes_of_honest_nodes() {
    use VoteKind::{Finalize, Notarize, Nullify};
    let (a, b) = (Digest([1; 32]), Digest([2; 32]));
    let rows = [
        (Notarize(a), Notarize(b), true),
        (Finalize(a), Finalize(b), true),
        (Nullify, Finalize(a), true),
        (Finalize(a), Nullify, true),
        (Notarize(a), Notarize(a), false),
        (Notarize(a), Nullify, false),
        (Notarize(a), Finalize(b), false),
    ];
    for (first, second, is_conflict) in rows {
        let mut scenario = Scenario::new();
        scenario.checker.exempt_byzantine_node(ChainId::Root, 1);
        // Signer 0 signs both votes, Byzantine signer 1 too, and signers 2 and 3 one each.
        for (signer_index, kind) in [
            (0, first),
            (0, second),
            (1, first),
            (1, second),
            (2, first),
            (3, second),
        ] {
            scenario.checker.record_vote(Vote {
                chain: ChainId::Root,
                signer_index,
                committee_version: 0,
                view: 100,
                kind,
            });
        }
        let violations = scenario.finish().list_violations(&[]);
        assert_eq!(
            violations.len(),
            usize::from(is_conflict),
            "{first:?}, {second:?}"
        );
        assert!(
            violations
                .iter()
                .all(|line| line.contains("signer_index=0 of root"))
        );
    }
}

#[test]
fn counts_the_signatures_of_a_certificate_as_votes() {
    let mut scenario = Scenario::new();
    scenario.checker.record_vote(Vote {
        chain: ChainId::Root,
        signer_index: 6,
        committee_version: 0,
        view: 1,
        kind: VoteKind::Nullify,
    });
    scenario.assert_violation(
        "conflicting_votes",
        "both nullified and finalized in view=1",
    );
}

#[test]
fn compares_wallet_reports_with_the_ledger() {
    let change = OPENING_VALUE - AMOUNT - 1;
    let rows: [(_, &[u64], &[u64], _, _); 7] = [
        ("payer", &[AMOUNT], &[], change, None),
        ("payee", &[], &[AMOUNT], AMOUNT, None),
        (
            "payer",
            &[],
            &[],
            change,
            Some("omits 1 confirmed outgoing"),
        ),
        (
            "payee",
            &[],
            &[],
            AMOUNT,
            Some("omits 1 confirmed incoming"),
        ),
        (
            "payee",
            &[],
            &[AMOUNT, AMOUNT],
            AMOUNT,
            Some("shows 1 incoming"),
        ),
        (
            "payer",
            &[AMOUNT],
            &[],
            OPENING_VALUE,
            Some("shows a balance"),
        ),
        ("nobody", &[], &[], 0, Some("is not known")),
    ];
    for (name, sent_amounts, received_amounts, balance, expected_text) in rows {
        let mut scenario = Scenario::new();
        // There is no request: the payer's viewing key opens the transaction.
        let transaction = scenario.build_transfer();
        assert_eq!(find_note(&transaction, change).shard, SOURCE);
        scenario.save_transaction(add_proof(transaction));
        scenario.run_epochs(1, &[]);
        scenario.checker.record_wallet_report(WalletReport {
            name: name.into(),
            started_ms: scenario.ledger.now_ms + 1,
            sent_amounts: sent_amounts.into(),
            received_amounts: received_amounts.into(),
            final_balance: Some(balance),
        });
        match expected_text {
            None => drop(scenario.assert_no_violation(&[])),
            Some(text) => scenario.assert_violation("wallet_view", text),
        }
    }
}

#[test]
fn compares_payee_views_with_the_ledger() {
    let rows = [
        (1, true, AMOUNT, AMOUNT, None),
        (0, false, 0, 0, None),
        (1, true, 0, 0, Some("omits a settled payment")),
        (0, true, 0, 0, Some("the ledger has not settled")),
        (
            1,
            true,
            2 * AMOUNT,
            2 * AMOUNT,
            Some("the ledger has not settled"),
        ),
        (1, true, AMOUNT, 0, Some("shows a balance")),
    ];
    for (epoch_count, has_shown_payment, received, balance, expected_text) in rows {
        let mut scenario = Scenario::new();
        let owner = scenario.save_transfer().owner;
        scenario.checker.add_invoice(owner);
        scenario.run_epochs(epoch_count, &[]);
        let started_ms = scenario.ledger.now_ms + 1;
        scenario.checker.record_payee_view(PayeeView {
            owner,
            started_ms,
            has_shown_payment,
            received,
            balance,
        });
        match expected_text {
            None => drop(scenario.assert_no_violation(&[])),
            Some(text) => scenario.assert_violation("wallet_view", text),
        }
    }
}
