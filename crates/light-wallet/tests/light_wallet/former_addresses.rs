//! A repeated payroll pays no former address unattended, whichever files have named its employee.

use shardnote_protocol::{
    keys::{Diversifier, WalletKind},
    request::PaymentUri,
};
use shardnote_wallet_core::{PaymentOptions, PayrollControl, WaitTarget};

use crate::{
    harness::{Device, HOME_SHARD, REMOTE_SHARD, World, build_options},
    moved_payrolls::{build_named_wages, plan_wages},
};

async fn run_payroll(employer: &Device, id: &str, rows: &[(&str, &PaymentUri)], amount: u64) {
    let plan = plan_wages(employer, id, rows, amount).await;
    let options = build_options(WaitTarget::Settled);
    employer.run_payroll(&plan, &options).await.unwrap();
}

/// Returns an employer whose January wage to `refunded` has come back. December has paid `earlier`.
async fn refund_january(
    world: &std::sync::Arc<World>,
    name: &str,
    [earlier, refunded]: [&PaymentUri; 2],
) -> Device {
    let employer = world.create_funded_wallet_of(WalletKind::Scan, 1000).await;
    run_payroll(&employer, "2026-12", &[(name, earlier)], 4).await;
    world.start_refunds(REMOTE_SHARD).await;
    run_payroll(&employer, "2027-01", &[(name, refunded)], 5).await;
    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    employer
}

/// Tells whether the repetition of January needs an approval, which its review must then explain.
async fn needs_approval(employer: &Device, rows: &[(&str, &PaymentUri)]) -> bool {
    // February's wage to the same address may have replaced January's.
    let options = PaymentOptions {
        repay_refunded: true,
        ..PaymentOptions::default()
    };
    let (id, wages) = ("2027-01", build_named_wages("2027-01", rows, 5));
    let plan = employer.plan_named_payroll(id.parse().ok(), wages, &options);
    let plan = plan.await.unwrap();
    assert_eq!(plan.due_count, rows.len());
    let Err(refusal) = PayrollControl::default().check_unattended_run(&plan, None) else {
        return false;
    };
    assert_eq!(refusal.code(), "review_required");
    assert!(!plan.review.changed_addresses.is_empty() || !plan.review.unchecked.is_empty());
    true
}

fn create_address(world: &World, index: u8) -> PaymentUri {
    let key = world.lock_ledger().chains.network.derive_member_key(1);
    let address = (key.viewing_key()).derive_address(HOME_SHARD, Diversifier([index; 16]));
    address.into()
}

/// An empty name is that of a file without names.
#[tokio::test(start_paused = true)]
async fn repetition_needs_an_approval_exactly_if_its_employee_may_have_left_the_address() {
    let world = World::start().await;
    let refunded = world.create_payee(REMOTE_SHARD);
    let [earlier, new] = [1, 2].map(|index| create_address(&world, index));
    let mut wrong_cases = Vec::new();
    let addresses = [("earlier", &earlier), ("new", &new), ("same", &refunded)];
    for (label, address) in addresses {
        for [first_name, later_name] in [["Ana", "Ana"], ["Ana", ""], ["", "Ana"], ["", ""]] {
            let employer = refund_january(&world, first_name, [&earlier, &refunded]).await;
            let copy = employer.copy_database();
            assert!(!needs_approval(&employer, &[(first_name, &refunded)]).await);
            run_payroll(&employer, "2027-02", &[(later_name, address)], 6).await;
            let has_left = *address != refunded;
            let names = match has_left {
                true => vec!["", "Ana", "Anna Lee"],
                false if first_name == later_name => vec![first_name],
                false => Vec::new(),
            };
            for name in names {
                // The copy has not read February's file. Each check stores its names, so it gets its own copy.
                for (is_file_read, device) in [(true, &employer), (false, &copy)] {
                    let device = device.copy_database();
                    // Two names are two employees, and so are two addresses that no file has named.
                    let is_other_employee = is_file_read
                        && [["", "Ana", "Anna Lee"], ["", "", ""]]
                            .contains(&[first_name, later_name, name]);
                    let is_expected = has_left && !is_other_employee;
                    if needs_approval(&device, &[(name, &refunded)]).await != is_expected {
                        wrong_cases.push((label, [first_name, later_name, name], is_file_read));
                    }
                }
            }
        }
    }
    assert_eq!(wrong_cases, []);
}

#[tokio::test(start_paused = true)]
async fn repetition_needs_no_approval_after_a_payroll_of_other_employees() {
    let world = World::start().await;
    let [refunded, other] = [world.create_payee(REMOTE_SHARD), create_address(&world, 1)];
    let employer = refund_january(&world, "Ana", [&refunded, &refunded]).await;
    run_payroll(&employer, "bonus", &[("Bo", &other)], 6).await;
    assert!(!needs_approval(&employer, &[("Ana", &refunded)]).await);
}

/// The address of the colleague shows that both files have one staff.
#[tokio::test(start_paused = true)]
async fn repetition_without_any_names_needs_an_approval_after_a_payroll_of_its_staff() {
    let world = World::start().await;
    let refunded = world.create_payee(REMOTE_SHARD);
    let [new, colleague] = [1, 2].map(|index| create_address(&world, index));
    let employer = refund_january(&world, "", [&colleague, &refunded]).await;
    run_payroll(&employer, "2027-02", &[("", &new), ("", &colleague)], 6).await;
    // The further row saves a revision, which does not confirm the address of the refunded wage again.
    assert!(needs_approval(&employer, &[("", &refunded), ("", &colleague)]).await);
}
