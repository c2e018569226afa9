//! The payroll review in a wallet that another has moved to.

use shardnote_protocol::{keys::WalletKind, request::PaymentUri};
use shardnote_wallet_core::{
    Employee, NamedWages, PaymentOptions, PayrollControl, PayrollPlan, Wage, WaitTarget,
};

use crate::{
    harness::{Device, HOME_SHARD, REMOTE_SHARD, World, build_options},
    moves::{continue_move, restore_device, start_move, try_payment},
};

async fn plan_payroll(employer: &Device, id: &str, rows: &[(&str, &PaymentUri)]) -> PayrollPlan {
    plan_wages(employer, id, rows, 5).await
}

pub fn build_named_wages(id: &str, rows: &[(&str, &PaymentUri)], amount: u64) -> NamedWages {
    let wages = rows.iter().zip(1..).map(|(&(name, payee), line_number)| {
        let wage = Wage {
            line_number,
            payee: payee.clone(),
            amount,
            memo: id.parse().unwrap(),
        };
        (
            wage,
            Employee {
                name: name.into(),
                number: String::new(),
            },
        )
    });
    NamedWages {
        wages: wages.collect(),
        has_unread_names: false,
    }
}

pub async fn plan_wages(
    employer: &Device,
    id: &str,
    rows: &[(&str, &PaymentUri)],
    amount: u64,
) -> PayrollPlan {
    let wages = build_named_wages(id, rows, amount);
    let options = build_options(WaitTarget::Settled);
    (employer
        .plan_named_payroll(id.parse().ok(), wages, &options)
        .await)
        .unwrap()
}

/// Ana is absent from the first payroll after the move, and returns with another address.
#[tokio::test(start_paused = true)]
async fn successor_notices_the_changed_address_of_an_absent_employee() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let new = world.create_wallet_of_kind(WalletKind::Scan).await;
    let member = world.create_wallet_of_kind(WalletKind::Scan).await;
    let [ana, bo, changed] = [(); 3].map(|()| PaymentUri::from(member.generate_address()));
    let january = plan_payroll(&old, "2027-01", &[("Ana", &ana), ("Bo", &bo)]).await;
    old.run_payroll(&january, &options).await.unwrap();
    drop(january);
    start_move(&old, &new).await;
    continue_move(&old, &new).await;
    let february = plan_payroll(&new, "2027-02", &[("Bo", &bo)]).await;
    new.run_payroll(&february, &options).await.unwrap();
    drop(february);
    let march = plan_payroll(&new, "2027-03", &[("Ana", &changed), ("Bo", &bo)]).await;
    let result = PayrollControl::default().check_unattended_run(&march, None);
    assert!(result.is_err(), "a changed address needs no approval");
    drop(march);
    let march = plan_payroll(&new, "2027-03", &[("Cy", &changed), ("Bo", &bo)]).await;
    let result = PayrollControl::default().check_unattended_run(&march, None);
    assert!(result.is_ok(), "a joiner needs an approval");
}

/// The first wage of each payroll is refunded. With two rows, the old wallet has paid the second.
#[tokio::test(start_paused = true)]
async fn successor_refuses_a_refunded_wage_that_it_has_paid_separately() {
    for row_count in [1, 2] {
        let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
        let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
        let new = world.create_wallet_of_kind(WalletKind::Scan).await;
        let wages = [REMOTE_SHARD, HOME_SHARD].map(|shard| Wage {
            line_number: 2 - u64::from(shard.0),
            payee: world.create_payee(shard),
            amount: 5,
            memo: Default::default(),
        });
        let id = || "january".parse().ok();
        world.start_refunds(REMOTE_SHARD).await;
        let plan = (old.plan_payroll(id(), wages[..row_count].to_vec(), &options)).await;
        old.run_payroll(&plan.unwrap(), &options).await.unwrap();
        world.cut_off_chains(&[]);
        world.wait_for_epochs(6).await;
        start_move(&old, &new).await;
        assert_eq!(continue_move(&old, &new).await.unpaid_wages.len(), 1);
        let plan_rest = async |device: &Device| {
            let plan = device.plan_payroll(id(), wages[..1].to_vec(), &options);
            plan.await
                .map(|plan| plan.due_count)
                .map_err(|error| error.code())
        };
        assert_eq!(plan_rest(&new).await, Ok(1));
        assert_eq!(
            try_payment(&new, "by hand", &wages[0].payee).await,
            "settled"
        );
        for device in [&new, &restore_device(&new).await] {
            assert_eq!(
                plan_rest(device).await,
                Err("wage_paid_separately"),
                "{row_count}"
            );
        }
    }
}

/// The old wallet has paid the second wage, and the first is refunded. The successor's prompt is open during the move.
#[tokio::test(start_paused = true)]
async fn plan_from_before_a_move_pays_no_inherited_wage() {
    let (world, options) = (World::start().await, build_options(WaitTarget::Settled));
    let old = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let new = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let wages = [REMOTE_SHARD, HOME_SHARD].map(|shard| Wage {
        line_number: 2 - u64::from(shard.0),
        payee: world.create_payee(shard),
        amount: 5,
        memo: Default::default(),
    });
    let id = || "january".parse().ok();
    world.start_refunds(REMOTE_SHARD).await;
    let plan = old.plan_payroll(id(), wages.to_vec(), &options).await;
    old.run_payroll(&plan.unwrap(), &options).await.unwrap();
    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    let copy = new.copy_database();
    let plan = copy.plan_payroll(id(), wages.to_vec(), &options).await;
    start_move(&old, &new).await;
    assert_eq!(continue_move(&old, &new).await.unpaid_wages.len(), 1);
    let result = copy.run_payroll(&plan.unwrap(), &options).await;
    assert_eq!(result.err().map(|error| error.code()), Some("inherited_id"));
}
