//! Refunded wages, the selection of one wage, and what a payroll or a shop shows in public.

mod identity;
mod legacy;
mod model;
mod other_copies;
mod review;
mod revisions;

use std::collections::BTreeSet;

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    transaction::Shape,
};
use shardnote_wallet::{
    Operation, PartSelector, PaymentKind, PaymentOptions, PaymentRequest, Wallet,
};
use shardnote_wallet_core::platform::Clock;

use crate::{
    harness::*,
    payroll::{assert_refusal, build_amendment_options, pay_wages},
    simulated_host::Device,
};

async fn fetch_unpaid_amounts(wallet: &Wallet) -> Vec<u64> {
    wallet.sync().await.unwrap();
    let wages = wallet.list_unpaid_wages().await.unwrap();
    let mut amounts: Vec<_> = wages.iter().map(|wage| wage.amount.0).collect();
    amounts.sort_unstable();
    amounts
}

#[tokio::test]
async fn refunded_wage_stays_listed_until_paid_or_marked() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let (id, mut wages) = ("may".parse().unwrap(), build_wages(&workers, [10, 20, 30]));
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let plan = employer
        .plan_payroll("may".parse().ok(), wages.clone(), &options)
        .await
        .unwrap();
    employer.run_payroll(&plan, &options).await.unwrap();
    drop(plan);
    assert_eq!(fetch_unpaid_amounts(&employer).await, [10, 20, 30]);

    // The payee's shard is still down, so this mark is itself refunded.
    let mark_line =
        |line_number| employer.mark_wage_paid(&id, PartSelector::Line(line_number), &options);
    assert_eq!(mark_line(1).await.unwrap().amount, 10);
    harness.lock_chains().advance_epochs(2);
    assert_eq!(mark_line(1).await.unwrap_err().code(), "no_unpaid_wage");
    assert_eq!(
        fetch_history(&employer).await.last().unwrap(),
        "outgoing private 0 refunded"
    );
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);

    pay_and_settle(
        &employer,
        &build_request("urgent", wages[1].payee.address.clone(), 20),
    )
    .await;
    assert_refusal(
        &employer,
        Some("may"),
        &wages,
        "line 2: this wage was refunded, and payment \"urgent\"",
    )
    .await;
    mark_line(2).await.unwrap();

    let restored = harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    assert_eq!(fetch_unpaid_amounts(&restored).await, [30]);
    wages[2].amount = 35;
    let options = build_amendment_options(1);
    let plan = restored.plan_payroll("may".parse().ok(), wages, &options);
    let plan = plan.await.unwrap();
    restored.run_payroll(&plan, &options).await.unwrap();
    let results = restored.list_wage_results(&plan).await.unwrap();
    assert!(
        results
            .iter()
            .map(|result| result.paid_otherwise)
            .eq([true, true, false])
    );
    assert_eq!(fetch_unpaid_amounts(&employer).await, [0; 0]);
    assert_eq!(fetch_private_balance(&workers).await, 55);
    assert_eq!(fetch_private_balance(&employer).await, 945 - 5 * FEE);
}

#[tokio::test]
async fn discloses_by_line_or_payee_and_refuses_next_month_under_same_id() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 1).await;
    let mut wages = build_wages(&workers, 1..=16);
    pay_wages(&employer, Some("may"), &wages).await;
    let disclose = |selector| employer.disclose_part("may".parse().unwrap(), selector);
    for wage in &wages {
        for selector in [
            PartSelector::Line(wage.line_number),
            PartSelector::Payee(wage.payee.address.clone()),
        ] {
            let (disclosure, part) = disclose(selector).await.unwrap();
            assert_eq!(
                (disclosure.address().unwrap(), part.amount),
                (&wage.payee.address, wage.amount)
            );
        }
    }
    assert_eq!(
        disclose(PartSelector::Only).await.unwrap_err().code(),
        "ambiguous_part"
    );
    assert_eq!(
        disclose(PartSelector::Line(17)).await.unwrap_err().code(),
        "unknown_line"
    );

    // The sixteenth wage is alone in its transaction, which must not show.
    let output_counts: Vec<_> = harness
        .lock_chains()
        .get_blocks(ChainId::Shard(ShardId(0)))
        .iter()
        .flat_map(|block| block.body.transactions())
        .map(|transaction| transaction.effects.outputs.len())
        .collect();
    assert_eq!(output_counts[1..], [Shape::Payout.output_count(); 3]);

    wages[4].memo = "June wage".parse().unwrap();
    assert_refusal(
        &employer,
        Some("may"),
        &wages,
        "whose memo differs on line 5",
    )
    .await;
    wages[4].payee = workers.generate_address().into();
    assert_refusal(
        &employer,
        Some("may"),
        &wages,
        "whose address differs on line 5",
    )
    .await;
}

#[tokio::test]
async fn background_sweeps_do_not_count_sales() {
    let harness = Harness::start().await;
    let device = Device::restore(&harness, "shop").await;
    let (shop, options) = (&device.wallet, build_saved_options());
    let sweeper = shop.sweeper();
    // Returns the number of notes before each burst, and how many of them each sweep removed.
    let record_bursts = async {
        let (mut bursts, mut earlier_sweep_count) = (Vec::new(), 0);
        while bursts.len() < 12 {
            let note_count = sweeper.count_notes().await.unwrap() + 1;
            assert!(note_count <= 25);
            shop.pay(
                &PaymentRequest::new(Operation::Shield { amount: 100 }),
                &options,
            )
            .await
            .unwrap();
            device
                .host
                .sleep(device.context.get_epoch_duration(40))
                .await;
            let payments = shop.list_payments().await.unwrap();
            let sweep_count = payments
                .iter()
                .filter(|payment| payment.kind == PaymentKind::Sweep)
                .count();
            if sweep_count > earlier_sweep_count {
                let removed_count = note_count - sweeper.count_notes().await.unwrap();
                bursts.push((
                    note_count,
                    removed_count / (sweep_count - earlier_sweep_count),
                ));
                earlier_sweep_count = sweep_count;
            }
        }
        bursts
    };
    let calls = async {
        tokio::select! {
            bursts = record_bursts => bursts,
            never = sweeper.sweep_in_background(Some(24), |error| panic!("{error}")) => match never {},
        }
    };
    let bursts = device.run_to_end(&harness, calls).await;
    let (thresholds, removed_counts): (BTreeSet<_>, BTreeSet<_>) = bursts.into_iter().unzip();
    assert!(
        thresholds.len() > 1 && removed_counts.len() > 1,
        "{thresholds:?}, {removed_counts:?}"
    );
}

#[tokio::test]
async fn background_sweeps_reach_a_small_note_count() {
    let harness = Harness::start().await;
    let device = Device::restore(&harness, "shop").await;
    let (sweeper, options) = (device.wallet.sweeper(), build_saved_options());
    for max_note_count in [1, 2, 6] {
        let add_notes = async {
            for _ in 0..7 {
                let income = PaymentRequest::new(Operation::Shield { amount: 100 });
                device.wallet.pay(&income, &options).await.unwrap();
                (device.host.sleep(device.context.get_epoch_duration(40))).await;
                let note_count = sweeper.count_notes().await.unwrap();
                assert!(note_count <= max_note_count, "note_count={note_count}");
            }
        };
        let sweeps = sweeper.sweep_in_background(Some(max_note_count), |error| panic!("{error}"));
        let calls = async {
            tokio::select! {
                () = add_notes => {}
                never = sweeps => match never {},
            }
        };
        device.run_to_end(&harness, calls).await;
    }
}
