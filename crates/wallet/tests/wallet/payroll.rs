//! Each wage is paid exactly once, however the run is interrupted and the file is edited.

use std::{num::NonZeroUsize, sync::Arc};

use shardnote_protocol::request::RequestKind;
use shardnote_wallet::{
    Operation, PaymentEvent, PaymentOptions, PaymentStatus, PayrollPlan, Wage, Wallet, WalletError,
};
use tokio::sync::Notify;

use crate::{harness::*, mock_gateway::Fault};

pub async fn plan_wages(
    wallet: &Wallet,
    id: Option<&str>,
    wages: &[Wage],
) -> Result<PayrollPlan, WalletError> {
    let id = id.map(|id| id.parse().unwrap());
    wallet
        .plan_payroll(id, wages.to_vec(), &PaymentOptions::default())
        .await
}

/// Returns the number of wages that were due.
pub async fn pay_wages(wallet: &Wallet, id: Option<&str>, wages: &[Wage]) -> usize {
    complete_plan(wallet, plan_wages(wallet, id, wages).await.unwrap()).await
}

/// Like [`pay_wages`], for a file that replaces `revision` of the payroll "may".
pub async fn amend_wages(wallet: &Wallet, revision: u32, wages: &[Wage]) -> usize {
    let options = build_amendment_options(revision);
    let plan = wallet.plan_payroll("may".parse().ok(), wages.to_vec(), &options);
    complete_plan(wallet, plan.await.unwrap()).await
}

pub fn build_amendment_options(revision: u32) -> PaymentOptions {
    PaymentOptions {
        allow_delay: true,
        amends_revision: Some(revision),
        ..PaymentOptions::default()
    }
}

async fn complete_plan(wallet: &Wallet, plan: PayrollPlan) -> usize {
    wallet
        .run_payroll(&plan, &PaymentOptions::default())
        .await
        .unwrap();
    let results = wallet.list_wage_results(&plan).await.unwrap();
    assert!(
        results
            .iter()
            .all(|result| result.status == Some(PaymentStatus::Settled))
    );
    plan.due_count
}

pub async fn assert_refusal(
    wallet: &Wallet,
    id: Option<&str>,
    wages: &[Wage],
    expected_cause: &str,
) {
    let error = plan_wages(wallet, id, wages).await.unwrap_err().to_string();
    assert!(error.contains(expected_cause), "{error}");
}

/// The balance is exactly the total and the quoted fees, so one extra transaction would fail.
#[tokio::test]
async fn interrupted_and_restored_payroll_pays_once_at_quoted_fees() {
    let harness = Harness::start().await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let mut wages = build_wages(&workers, 100..131);
    let total: u64 = (100..131).sum();
    let employer = harness.create_founder(total + 5 * FEE).await;
    for _ in 0..3 {
        let submitted = Arc::new(Notify::new());
        let notifier = Arc::clone(&submitted);
        let options = PaymentOptions {
            on_event: Some(Arc::new(move |event| {
                if matches!(event, PaymentEvent::Submitted(_)) {
                    notifier.notify_one();
                }
            })),
            ..PaymentOptions::default()
        };
        let plan = plan_wages(&employer, None, &wages).await.unwrap();
        assert_refusal(&employer, None, &wages, "a payroll is running").await;
        let sweep = employer.sweep_notes(NonZeroUsize::MIN, &options).await;
        assert!(matches!(sweep, Err(WalletError::PayrollInProgress)));
        tokio::select! {
            biased;
            () = submitted.notified() => wages.rotate_left(7),
            _ = employer.run_payroll(&plan, &options) => panic!("the run was not interrupted"),
        }
        // Otherwise the mock gateway would let the stored transaction expire.
        employer.poll_chain().await.unwrap();
        employer.poll_chain().await.unwrap();
    }
    assert!(pay_wages(&employer, None, &wages).await < 31);
    let restored = harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    assert_eq!(pay_wages(&restored, None, &wages).await, 0);
    assert_eq!(fetch_private_balance(&workers).await, total);
    assert_eq!(fetch_private_balance(&employer).await, 0);
}

/// Rule WALLET-2. The balances leave nothing for a second transaction with the same notes.
#[tokio::test]
async fn payroll_and_sweep_outlast_overloaded_replies() {
    let harness = Harness::start().await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let wages = build_wages(&workers, 100..116);
    let total: u64 = (100..116).sum();
    let employer = harness.create_founder(total + 4 * FEE).await;
    harness.gateway.set_fault(Some(Fault::RefuseSubmissions));
    assert_eq!(pay_wages(&employer, None, &wages).await, 16);
    assert_eq!(fetch_private_balance(&employer).await, 0);
    assert_eq!(fetch_private_balance(&workers).await, total);

    let options = PaymentOptions::default();
    let quote = workers.sweep_notes(NonZeroUsize::new(2).unwrap(), &options);
    assert_eq!(quote.await.unwrap().transaction_count, 2);
    assert_eq!(fetch_private_balance(&workers).await, total - 2 * FEE);
}

#[tokio::test]
async fn edited_file_is_continued_or_refused() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let mut wages = build_wages(&workers, [10, 20, 30]);
    wages.push(wages[0].clone());
    assert_eq!(pay_wages(&employer, Some("may"), &wages[..2]).await, 2);
    assert_refusal(
        &employer,
        None,
        &wages[..2],
        "line 1: payroll \"may\" has already paid this address",
    )
    .await;
    assert_refusal(&employer, Some("may"), &wages[1..3], "missing_row_count=1").await;
    let mut corrected = wages.clone();
    corrected[1].amount = 21;
    assert_refusal(
        &employer,
        Some("may"),
        &corrected,
        "whose amount differs on line 2",
    )
    .await;
    let result = plan_wages(&employer, None, &corrected[1..2]).await;
    assert_eq!(result.unwrap_err().code(), "ambiguous_payroll");
    corrected[1] = build_wages(&workers, [20]).remove(0);
    assert_refusal(&employer, Some("may"), &corrected, "missing_row_count=1").await;
    let repetition = plan_wages(&employer, Some("may-2"), &wages[..2]).await;
    assert_eq!(repetition.unwrap().recurring_count, 2);

    wages.reverse();
    assert_eq!(pay_wages(&employer, Some("may"), &wages).await, 2);
    assert_eq!(pay_wages(&employer, Some("may"), &wages).await, 0);
    assert_eq!(fetch_private_balance(&workers).await, 70);
}

#[tokio::test]
async fn refunded_wages_are_paid_again() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (cut_off, _) = harness.create_wallet("cut-off", 1).await;
    let (healthy, _) = harness.create_wallet("healthy", 2).await;
    let mut wages = [build_wages(&cut_off, [10, 20]), build_wages(&healthy, [30])].concat();
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    assert_refusal(&employer, Some("may"), &wages, "chain=shard-1").await;
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let plan = employer
        .plan_payroll("may".parse().ok(), wages.clone(), &options)
        .await
        .unwrap();
    employer.run_payroll(&plan, &options).await.unwrap();
    let results = employer.list_wage_results(&plan).await.unwrap();
    let statuses: Vec<_> = results
        .iter()
        .map(|result| result.status.unwrap().to_string())
        .collect();
    assert_eq!(statuses, ["refunded", "refunded", "settled"]);
    drop(plan);

    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    wages[1].amount = 25;
    assert_refusal(&employer, Some("may"), &wages, "these lines are new: 2").await;
    assert_eq!(amend_wages(&employer, 1, &wages).await, 2);
    assert_eq!(fetch_private_balance(&cut_off).await, 35);
    assert_eq!(fetch_private_balance(&healthy).await, 30);
}

#[tokio::test]
async fn plan_refuses_bad_rows_and_ignores_row_order() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    type Edit = fn(&mut [Wage]);
    let rows: [(Edit, &str); 6] = [
        (|wages| wages[1].amount = 990, "insufficient funds"),
        (|wages| wages[1].amount = u64::MAX, "insufficient funds"),
        (
            |wages| wages[1].payee.address.shard.0 = 9,
            "line 2: shard=9 does not exist",
        ),
        (
            |wages| wages[1].payee.amount = Some(21),
            "line 2: the amount differs",
        ),
        (
            |wages| wages[1].payee.expires_at_ms = Some(1),
            "line 2: the payment request has expired",
        ),
        (
            |wages| {
                wages[0].payee.kind = RequestKind::Invoice;
                wages[1].payee = wages[0].payee.clone();
            },
            "line 2: the one-time invoice is also on line 1",
        ),
    ];
    for (edit_wages, expected_cause) in rows {
        let mut wages = build_wages(&employer, [10, 20]);
        edit_wages(&mut wages);
        assert_refusal(&employer, None, &wages, expected_cause).await;
    }

    let mut wages = build_wages(&employer, [0, 20, 30]);
    wages[2].payee.amount = Some(31);
    assert_refusal(&employer, None, &wages, "0.01; line 3: the amount differs").await;
    assert_eq!(harness.count_transactions(0), 1);

    // Neighbors in the file must not share a transaction. With 2 lanes, the parity tells the lane.
    let mut wages = build_wages(&employer, 1..=30);
    pay_wages(&employer, None, &wages).await;
    wages.reverse();
    let plan = plan_wages(&employer, None, &wages).await.unwrap();
    let results = employer.list_wage_results(&plan).await.unwrap();
    let lanes: Vec<_> = results
        .iter()
        .map(|result| result.part_index.unwrap() % 2)
        .collect();
    assert!(plan.due_count == 0 && lanes.chunk_by(u32::eq).count() > 2);
}

#[tokio::test]
async fn single_payment_refuses_payroll_id() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let wages = build_wages(&workers, [100]);
    assert_eq!(pay_wages(&founder, Some("january"), &wages).await, 1);
    let restored = (harness.restore_wallet("restored", 0, &harness.founder_mnemonic)).await;
    let transaction_count = harness.count_transactions(0);
    let mut request = build_request("january", wages[0].payee.address.clone(), 100);
    for operation in [request.operation.clone(), Operation::Unshield { amount: 5 }] {
        request.operation = operation;
        for wallet in [&founder, &restored] {
            let result = wallet.pay(&request, &PaymentOptions::default()).await;
            assert!(
                matches!(result, Err(WalletError::PayrollIdReused)),
                "{result:?}"
            );
        }
    }
    assert_eq!(pay_wages(&founder, Some("january"), &wages).await, 0);
    assert_eq!(harness.count_transactions(0), transaction_count);
}
