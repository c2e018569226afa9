//! Rule LOCK-12: payrolls that release 0.3.0 or earlier has written to the ledger.

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole};
use shardnote_wallet::{Operation, PaymentIdOrigin, PaymentRequest, Wage, Wallet};

use super::identity::{ID, fetch_state, restore_employer};
use crate::{
    harness::*,
    payroll::{amend_wages, assert_refusal, pay_wages},
};

/// Saves a payout in the format of release 0.3.0, whose change has `wage_count` as its part index.
/// Earlier releases wrote 0 there. The amount of each wage is its part index.
async fn save_legacy_payout(employer: &Wallet, wages: &[Wage], wage_count: u32) {
    let outputs = wages.iter().map(|wage| PlannedOutput {
        part_index: wage.amount as u32,
        ..wage.payee.plan_output(wage.amount)
    });
    let change = PlannedOutput {
        part_index: wage_count,
        ..PlannedOutput::new(employer.address(), 1, OutputRole::Change)
    };
    let request = PaymentRequest {
        id: ID.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::Private(outputs.chain([change]).collect()),
    };
    pay_and_settle(employer, &request).await;
}

/// Returns the state and the revision that `employer` and a new restore agree on.
async fn fetch_common_state(harness: &Harness, employer: &Wallet, name: &str) -> String {
    let mut answers = Vec::new();
    for wallet in [employer, &restore_employer(harness, name).await] {
        let state = fetch_state(wallet).await;
        let revision = wallet.read_payroll_revision(&ID.parse().unwrap()).await;
        answers.push(format!("{state} {}", revision.unwrap().unwrap().revision));
    }
    assert_eq!(answers[0], answers[1]);
    answers.remove(0)
}

async fn start_harness() -> (Harness, Wallet, Vec<Wage>) {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=4);
    (harness, employer, wages)
}

#[tokio::test]
async fn complete_payroll_is_repeated_without_a_transaction() {
    let (harness, employer, wages) = start_harness().await;
    save_legacy_payout(&employer, &wages[..3], 3).await;
    assert_eq!(pay_wages(&employer, Some(ID), &wages[..3]).await, 0);
    assert_eq!(
        fetch_common_state(&harness, &employer, "old").await,
        "settled paid 0"
    );
    assert_eq!(pay_wages(&employer, Some(ID), &wages).await, 1);
    assert_eq!(
        fetch_common_state(&harness, &employer, "new").await,
        "settled paid 1"
    );
}

#[tokio::test]
async fn interrupted_payroll_refuses_a_shorter_file() {
    let (harness, employer, wages) = start_harness().await;
    save_legacy_payout(&employer, &wages[..2], 4).await;
    assert_eq!(
        fetch_common_state(&harness, &employer, "old").await,
        "incomplete wait 0"
    );
    assert_refusal(&employer, Some(ID), &wages[..3], "revision=0").await;
    assert_refusal(&employer, Some(ID), &wages[1..], "missing_row_count=1").await;
    assert_eq!(pay_wages(&employer, Some(ID), &wages).await, 2);
    assert_eq!(
        fetch_common_state(&harness, &employer, "new").await,
        "settled paid 1"
    );
}

/// Release 0.3.0 called it paid, although the second file may have been an outdated one.
#[tokio::test]
async fn payroll_whose_count_has_decreased_is_unknown_until_amended() {
    let (harness, employer, wages) = start_harness().await;
    save_legacy_payout(&employer, &wages[..1], 4).await;
    save_legacy_payout(&employer, &wages[1..2], 2).await;
    assert_eq!(
        fetch_common_state(&harness, &employer, "old").await,
        "unknown wait 0"
    );
    assert_refusal(&employer, Some(ID), &wages[..2], "lacks at least 2").await;
    assert_eq!(amend_wages(&employer, 0, &wages[..2]).await, 0);
    assert_eq!(
        fetch_common_state(&harness, &employer, "new").await,
        "settled paid 1"
    );
}

#[tokio::test]
async fn payroll_without_a_count_is_unknown_until_any_copy_repeats_it() {
    let (harness, employer, wages) = start_harness().await;
    save_legacy_payout(&employer, &wages, 0).await;
    assert_eq!(
        fetch_common_state(&harness, &employer, "old").await,
        "unknown wait 0"
    );
    let laptop = restore_employer(&harness, "laptop").await;
    assert_eq!(pay_wages(&laptop, Some(ID), &wages).await, 0);
    assert_eq!(
        fetch_common_state(&harness, &employer, "new").await,
        "settled paid 1"
    );
}
