//! The payroll review in a wallet that another has moved to.

use shardnote_protocol::{keys::WalletKind, request::PaymentUri};
use shardnote_wallet_core::{
    Employee, NamedWages, PaymentOptions, PayrollControl, PayrollPlan, Wage,
};

use crate::{
    harness::{Device, World},
    moves::{continue_move, start_move},
};

async fn plan_payroll(employer: &Device, id: &str, rows: &[(&str, &PaymentUri)]) -> PayrollPlan {
    let wages = rows.iter().zip(1..).map(|(&(name, payee), line_number)| {
        let wage = Wage {
            line_number,
            payee: payee.clone(),
            amount: 5,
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
    let wages = NamedWages {
        wages: wages.collect(),
        has_unread_names: false,
    };
    let options = PaymentOptions::default();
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
