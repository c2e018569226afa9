//! What a payroll run shows to the other copies of its wallet before it has paid a wage.

use shardnote_wallet::{Operation, PaymentOptions, PaymentRequest, Wage, WalletError};

use super::identity::{
    ID, build_delay_options, expire_anchors, fetch_state, interrupt_payroll, run_file,
};
use crate::{
    harness::*,
    payroll::{build_amendment_options, pay_wages},
    repetitions::poll_until_submitted,
    simulated_host::Device,
};

async fn run_without_id(device: &Device, wages: &[Wage]) -> Result<(), WalletError> {
    let options = PaymentOptions {
        allow_delay: true,
        ..build_saved_options()
    };
    let plan = (device.wallet).plan_payroll(None, wages.into(), &options);
    device.wallet.run_payroll(&plan.await?, &options).await
}

/// Rule LOCK-10. The runs have no common note, and the last transaction of the first is delayed.
#[tokio::test]
async fn files_without_an_id_that_spend_other_notes_pay_a_worker_once() {
    for saved_count in 0..2 {
        let harness = Harness::start().await;
        harness.create_founder(1000).await;
        let (workers, _) = harness.create_wallet("workers", 0).await;
        let wages = build_wages(&workers, [10, 20]);
        let laptop = Device::restore(&harness, "laptop").await;
        let office = Device::restore(&harness, "office").await;
        let mut laptop_run = Box::pin(run_without_id(&laptop, &wages[..1]));
        let mut transactions = poll_until_submitted(&laptop, &mut laptop_run).await;
        for _ in 0..saved_count {
            harness.lock_chains().mempool.extend(transactions);
            harness.lock_chains().save_mempool();
            laptop.update_gateway(&harness);
            transactions = poll_until_submitted(&laptop, &mut laptop_run).await;
        }
        let office_run = async {
            let shield = PaymentRequest::new(Operation::Shield { amount: 40 });
            office.wallet.pay(&shield, &build_delay_options()).await?;
            run_without_id(&office, &wages).await
        };
        let office_result = office.run_to_end(&harness, office_run).await;
        harness.lock_chains().mempool.extend(transactions);
        let laptop_result = laptop.run_to_end(&harness, laptop_run).await;
        assert_eq!(
            fetch_private_balance(&workers).await,
            [30, 10][saved_count],
            "a worker is paid twice"
        );
        let mut codes =
            [laptop_result, office_result].map(|result| result.map_err(|error| error.code()));
        codes.rotate_left(saved_count);
        assert_eq!(codes, [Err("ambiguous_payroll"), Ok(())]);

        // A complete payroll refuses no file with other workers.
        let other_wages = build_wages(&workers, [5]);
        let other_run = run_without_id(&laptop, &other_wages);
        laptop.run_to_end(&harness, other_run).await.unwrap();
    }
}

/// Rule LOCK-6. The only saved transaction of the second run is a split.
#[tokio::test]
async fn other_copy_knows_of_added_rows_from_their_split() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=20);
    pay_wages(&employer, Some(ID), &wages[..1]).await;
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, true).await;
    assert_eq!(fetch_state(&employer).await, "incomplete wait");
    let state = device.run_to_end(&harness, fetch_state(&device.wallet));
    assert_eq!(state.await, "incomplete wait");
    expire_anchors(&harness);
    assert_eq!(fetch_state(&employer).await, "incomplete wait");
    assert_eq!(pay_wages(&employer, Some(ID), &wages).await, 19);
    assert_eq!(fetch_state(&employer).await, "settled paid");
}

/// Rule LOCK-6. The only saved transaction is the opening.
#[tokio::test]
async fn other_copy_knows_of_a_payroll_from_its_opening() {
    let harness = Harness::start().await;
    let employer = harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 1).await.0, 1..=20);
    let device = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &device, &wages, 1, true).await;
    assert_eq!(fetch_state(&employer).await, "incomplete wait");
    expire_anchors(&harness);
    assert_eq!(fetch_state(&employer).await, "incomplete wait");
}

/// Rule LOCK-6.
#[tokio::test]
async fn first_copy_learns_that_another_one_removed_an_unsent_row() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (workers, _) = harness.create_wallet("workers", 0).await;
    let mut wages = build_wages(&workers, 1..=20);
    let laptop = Device::restore(&harness, "laptop").await;
    interrupt_payroll(&harness, &laptop, &wages, 2, true).await;
    expire_anchors(&harness);
    workers.sync().await.unwrap();
    let payments = workers.list_payments().await.unwrap();
    let is_unsent = |wage: &Wage| payments.iter().all(|payment| payment.amount != wage.amount);
    wages.remove(wages.iter().position(is_unsent).unwrap());
    let office = Device::restore(&harness, "office").await;
    let amendment = run_file(&office.wallet, &wages, Some(1));
    office.run_to_end(&harness, amendment).await.unwrap();
    let state = laptop.run_to_end(&harness, fetch_state(&laptop.wallet));
    assert_eq!(state.await, "settled paid");
}

#[tokio::test]
async fn payment_after_a_registration_stops_its_payroll_on_another_copy() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let wages = build_wages(&harness.create_wallet("workers", 0).await.0, [10, 20]);
    let laptop = Device::restore(&harness, "laptop").await;
    let registration =
        poll_until_submitted(&laptop, Box::pin(run_without_id(&laptop, &wages))).await;
    harness.lock_chains().mempool.extend(registration);
    harness.lock_chains().save_mempool();
    let office = Device::restore(&harness, "office").await;
    let calls = async {
        let request = build_request("urgent", wages[0].payee.address.clone(), 10);
        office.wallet.pay(&request, &build_saved_options()).await?;
        run_without_id(&office, &wages).await
    };
    let error = office.run_to_end(&harness, calls).await.unwrap_err();
    assert_eq!(error.code(), "wage_paid_separately");
}

/// Rule LOCK-6. No payout follows the removal.
#[tokio::test]
async fn other_copies_learn_that_the_last_unsent_rows_were_removed() {
    for saved_count in 1..3 {
        let harness = Harness::start().await;
        let employer = harness.create_founder(1000).await;
        let (workers, _) = harness.create_wallet("workers", 0).await;
        let mut wages = build_wages(&workers, 1..=20);
        pay_wages(&employer, Some(ID), &wages[..1]).await;
        let laptop = Device::restore(&harness, "laptop").await;
        interrupt_payroll(&harness, &laptop, &wages, saved_count, true).await;
        expire_anchors(&harness);
        workers.sync().await.unwrap();
        let payments = workers.list_payments().await.unwrap();
        wages.retain(|wage| payments.iter().any(|payment| payment.amount == wage.amount));
        assert_eq!(fetch_state(&employer).await, "incomplete wait");

        let (balance, options) = (
            fetch_private_balance(&employer).await,
            build_amendment_options(2),
        );
        for expected_fees in [FEE, 0] {
            let plan = employer.plan_payroll(ID.parse().ok(), wages.clone(), &options);
            let plan = plan.await.unwrap();
            employer.run_payroll(&plan, &options).await.unwrap();
            let restored = Device::restore(&harness, &format!("restored-{expected_fees}")).await;
            for device in [&restored, &laptop] {
                let state = device.run_to_end(&harness, fetch_state(&device.wallet));
                assert_eq!(state.await, "settled paid", "saved_count={saved_count}");
            }
            assert_eq!(plan.quote.fees.0, expected_fees);
            assert_eq!(fetch_private_balance(&employer).await, balance - FEE);
        }
    }
}
