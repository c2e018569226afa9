//! The comparison of a payroll with earlier ones, and the controls of an unattended run.

use shardnote_protocol::{amount::Amount, request::RequestKind};
use shardnote_wallet::{
    Employee, HistoryQuery, NamedWages, PaymentOptions, PayrollControl, PayrollPlan, ReviewedWage,
    UncheckedCause, Wage, Wallet,
};

use super::identity::{build_untimed_options, interrupt_call, restore_employer, save_transactions};
use crate::{harness::*, simulated_host::Device};

/// One wallet with the addresses `a` to `z`.
struct Staff(Vec<Wage>);

impl Staff {
    async fn create(harness: &Harness) -> Self {
        Self(build_wages(
            &harness.create_wallet("staff", 1).await.0,
            [1; 26],
        ))
    }

    /// `text` has rows such as `7/Ana/a/100`: the number, the name, the address and the amount, which
    /// `:MEMO` may follow. The name `?` is in a column with an unknown header.
    async fn plan(&self, employer: &Wallet, id: &str, text: &str) -> PayrollPlan {
        let wages = text.split(' ').zip(1..).map(|(row, line_number)| {
            let [number, name, address, amount] = row.split('/').collect::<Vec<_>>()[..] else {
                panic!("row={row:?} does not have 4 fields");
            };
            let (amount, memo) = amount.split_once(':').unwrap_or((amount, ""));
            let wage = Wage {
                line_number,
                memo: memo.parse().unwrap(),
                amount: amount.parse().unwrap(),
                ..self.0[usize::from(address.as_bytes()[0] - b'a')].clone()
            };
            let (name, number) = (name.replace('?', ""), number.into());
            (wage, Employee { name, number })
        });
        let wages = NamedWages {
            wages: wages.collect(),
            has_unread_names: text.contains('?'),
        };
        let options = PaymentOptions::default();
        (employer
            .plan_named_payroll(id.parse().ok(), wages, &options)
            .await)
            .unwrap()
    }

    async fn pay(&self, employer: &Wallet, id: &str, text: &str) {
        let plan = self.plan(employer, id, text).await;
        (employer
            .run_payroll(&plan, &PaymentOptions::default())
            .await)
            .unwrap();
    }

    /// Returns one word for each finding, with the line, the name of a leaver, or the number of unchecked wages.
    async fn review(&self, employer: &Wallet, id: &str, text: &str) -> String {
        let review = self.plan(employer, id, text).await.review;
        let format_finding = |kind: &str, wage: &ReviewedWage| match wage.line {
            Some(line) => format!("{kind}:{line}"),
            None => format!("{kind}:{}", wage.employee.name),
        };
        let findings = (review
            .joiners
            .iter()
            .map(|wage| format_finding("joiner", wage)))
        .chain(
            review
                .leavers
                .iter()
                .map(|wage| format_finding("leaver", wage)),
        )
        .chain(
            (review.changed_addresses.iter()).map(|change| format_finding("address", &change.wage)),
        )
        .chain((review.outliers.iter()).map(|outlier| format_finding("outlier", &outlier.wage)))
        .chain(
            (review.unchecked.iter())
                .map(|wages| format!("{:?}:{}", wages.cause, wages.lines.len())),
        )
        .chain(review.repeats_id.map(|id| format!("repeats:{id}")));
        findings.collect::<Vec<_>>().join(" ")
    }
}

const JANUARY: &str = "1/Ana/a/100 2/Bo/b/200 3/Li/c/300 4/Li/d/400";

async fn pay_january() -> (Harness, Wallet, Staff) {
    let harness = Harness::start().await;
    let (employer, staff) = (
        harness.create_founder(100_000).await,
        Staff::create(&harness).await,
    );
    staff.pay(&employer, "2027-01", JANUARY).await;
    (harness, employer, staff)
}

#[tokio::test]
async fn review_lists_each_difference_from_the_last_payroll() {
    let (_harness, employer, staff) = pay_january().await;
    for (text, expected) in [
        ("4/Li/d/400 3/Li/c/300 2/Bo/b/200 1/Ana/a/110", ""),
        (
            "1/Ana/a/100 2/Bo/b/200 3/Li/c/300 5/Cy/e/400",
            "joiner:4 leaver:Li",
        ),
        (
            "1/Ana/a/10000 2/Bo/b/2 3/Li/c/1499 4/Li/d/2000",
            "outlier:1 outlier:2 outlier:4",
        ),
        ("01/Ana/z/100 2/Bo/b/200 3/Li/c/300 4/Li/d/400", "address:1"),
        (
            "9/ANA/z/10000 2/Bo/b/200 3/Li/c/300 4/Li/d/400",
            "address:1 outlier:1",
        ),
        // Swapped addresses, and a second address for a part of the wage.
        (
            "1/Ana/b/100 2/Bo/a/200 3/Li/c/300 4/Li/d/400",
            "address:1 address:2",
        ),
        (
            "1/Ana/z/50 1/Ana/a/50 2/Bo/b/200 3/Li/c/300 4/Li/d/400",
            "address:1",
        ),
        // Namesakes, with and without numbers.
        (
            "1/Ana/a/100 2/Bo/b/200 3/Li/c/300 4/Li/d/400 5/Li/e/300",
            "joiner:5",
        ),
        ("/Li/d/400 /Li/c/300 /Bo/b/200 /Ana/a/110", ""),
        ("/Li/z/400 /Li/c/300 /Bo/b/200 /Ana/a/100", "address:1"),
        // A new name, a successor at one address, and a file without names.
        ("/Ruiz/a/110 /Bo/b/200 /Li/c/300 /Li/d/400", ""),
        (
            "5/Cy/a/110 2/Bo/b/200 3/Li/c/300 4/Li/d/400",
            "joiner:1 leaver:Ana",
        ),
        (
            "//z/100 //b/200 //c/300 //d/400",
            "joiner:1 leaver:Ana NoNames:4",
        ),
        // A swap under names that no earlier payroll has, and one between namesakes.
        (
            "/Ruiz/b/100 /Chen/a/200 3/Li/c/300 4/Li/d/400",
            "NamesDiffer:2",
        ),
        ("/Ana/a/100 /Bo/b/200 /Li/d/300 /Li/c/400", "NoNames:2"),
        // A wage in two rows, and a joiner far above everyone.
        (
            "1/Ana/a/99 1/Ana/a/1 2/Bo/b/200 3/Li/c/300 4/Li/d/400 5/Cy/e/2000",
            "joiner:6 outlier:6",
        ),
        (JANUARY, ""),
    ] {
        assert_eq!(
            staff.review(&employer, "2027-02", text).await,
            expected,
            "{text}"
        );
    }
    let corrected = JANUARY.replace("100", "110");
    assert_eq!(
        staff.review(&employer, "2027-1", &corrected).await,
        "repeats:2027-01"
    );
    assert_eq!(staff.review(&employer, "2027-01", JANUARY).await, "");
}

#[tokio::test]
async fn correction_is_not_the_payroll_to_compare_with() {
    let (_harness, employer, staff) = pay_january().await;
    staff.pay(&employer, "correction", "2/Bo/b/3").await;
    let february = JANUARY.replace("100", "110");
    assert_eq!(staff.review(&employer, "2027-02", &february).await, "");
    staff
        .pay(&employer, "2027-02", &february.replace(" 4/Li/d/400", ""))
        .await;
    assert_eq!(
        staff.review(&employer, "2027-03", &february).await,
        "joiner:4"
    );
}

#[tokio::test]
async fn known_employee_with_a_new_address_is_found_in_any_payroll() {
    let (_harness, employer, staff) = pay_january().await;
    let added = format!("{JANUARY} 2/Bo/z/20000");
    assert_eq!(
        staff.review(&employer, "2027-01", &added).await,
        "address:5 outlier:5"
    );
    staff.pay(&employer, "suppliers", "//s/200").await;
    staff.plan(&employer, "draft", "7/Eve/y/200").await;
    for (text, expected) in [
        ("2/Bo/z/200", "leaver:Ana leaver:Li leaver:Li address:1"),
        ("/BÓ/z/2", "leaver: address:1 outlier:1"),
        ("9/Bo/z/200", "joiner:1 leaver: EarlierNamesUnknown:1"),
        ("7/Eve/z/200", "joiner:1 leaver: EarlierNamesUnknown:1"),
    ] {
        assert_eq!(
            staff.review(&employer, "2027-04", text).await,
            expected,
            "{text}"
        );
    }
}

#[tokio::test]
async fn another_copy_learns_the_names_from_a_dry_run_and_keeps_them() {
    let (harness, _employer, staff) = pay_january().await;
    let copy = restore_employer(&harness, "copy").await;
    let february = JANUARY.replace("/a/", "/z/");
    assert_eq!(
        staff.review(&copy, "2027-02", &february).await,
        "joiner:1 leaver: EarlierNamesUnknown:4"
    );
    let swapped = "1/Ana/b/100 2/Bo/a/200 3/Li/c/300 4/Li/d/400";
    assert_eq!(
        staff.review(&copy, "2027-02", swapped).await,
        "EarlierNamesUnknown:4"
    );
    staff.plan(&copy, "2027-01", JANUARY).await;
    staff
        .plan(&copy, "2027-01", &JANUARY.replace("1/Ana", "9/Eve"))
        .await;
    assert_eq!(staff.review(&copy, "2027-02", &february).await, "address:1");

    staff.pay(&copy, "shared", "5/Cy/e/7 6/Di/e/7").await;
    let history = copy.list_history(HistoryQuery::default()).await.unwrap();
    let mut wages: Vec<_> = (history.iter().filter(|entry| entry.part_index > 0))
        .map(|entry| {
            format!(
                "{}/{}/{}",
                entry.employee.number, entry.employee.name, entry.amount.0
            )
        })
        .collect();
    wages.sort();
    assert_eq!(
        wages.join(" "),
        "1/Ana/100 2/Bo/200 3/Li/300 4/Li/400 5/Cy/7 6/Di/7"
    );
}

#[tokio::test]
async fn restored_directory_does_not_call_a_returning_employee_new() {
    let (harness, employer, staff) = pay_january().await;
    staff.pay(&employer, "2027-02", JANUARY).await;
    let march = JANUARY.replace("1/Ana/a/100 ", "");
    staff.pay(&employer, "2027-03", &march).await;
    let copy = restore_employer(&harness, "copy").await;
    staff.plan(&copy, "2027-03", &march).await;
    let review = async |text: &str| staff.review(&copy, "2027-04", text).await;
    assert_eq!(review(&march).await, "");
    let (returned, joined) = (
        format!("{march} 1/Ana/z/100"),
        format!("{march} 5/Cy/z/100"),
    );
    assert!(review(&returned).await.ends_with("EarlierNamesUnknown:1"));
    let plan = staff.plan(&copy, "2027-04", &returned).await;
    assert_eq!(plan.review.unread_ids, ["2027-02"]);
    drop(plan);
    // Any file with the absent address names its employee.
    staff.plan(&copy, "2027-02", JANUARY).await;
    assert_eq!(review(&returned).await, "address:4");
    assert_eq!(review(&joined).await, "joiner:4");
}

#[tokio::test]
async fn unattended_run_needs_the_control_that_confirms_its_findings() {
    let (_harness, employer, staff) = pay_january().await;
    let other_digest = staff.plan(&employer, "2027-03", JANUARY).await.plan_digest;
    for (text, doubtful_line_number, [without_control, with_total]) in [
        (JANUARY, None, ["ok", "ok"]),
        ("1/Ana/a/100 5/Cy/e/400", None, ["ok", "ok"]),
        (JANUARY, Some(1), ["total_required", "ok"]),
        ("1/Ana/a/10000", None, ["total_required", "ok"]),
        ("1/Ana/z/100", None, ["review_required"; 2]),
        ("/?/a/100", None, ["review_required"; 2]),
        ("1/Ana/a/100:January", None, ["review_required"; 2]),
    ] {
        let plan = staff.plan(&employer, "2027-02", text).await;
        for (approved_digest, total, expected) in [
            (None, None, without_control),
            (None, Some(plan.total), with_total),
            (None, Some(Amount(1)), "total_mismatch"),
            (Some(plan.plan_digest), None, "ok"),
            (Some(other_digest), Some(plan.total), "plan_not_approved"),
        ] {
            let control = PayrollControl {
                approved_digest,
                total,
            };
            let result = control.check_unattended_run(&plan, doubtful_line_number);
            assert_eq!(
                result.map_or_else(|error| error.code(), |()| "ok"),
                expected,
                "{text}"
            );
        }
    }
}

#[tokio::test]
async fn former_address_is_a_changed_address() {
    let (harness, employer, staff) = pay_january().await;
    let copy = restore_employer(&harness, "copy").await;
    staff.plan(&copy, "2027-01", JANUARY).await;
    let february = JANUARY.replace("/b/", "/z/");
    staff.pay(&employer, "2027-02", &february).await;
    let review = async |wallet, text| staff.review(wallet, "2027-04", text).await;
    assert_eq!(staff.review(&employer, "2027-03", &february).await, "");
    assert!(review(&employer, "2/Bo/b/210").await.ends_with("address:1"));
    // The copy has not read the file that has changed the address.
    assert!((review(&copy, "2/Bo/b/210").await).ends_with("EarlierNamesUnknown:1"));
    let march = JANUARY.replace(" 2/Bo/b/200", "");
    staff.pay(&employer, "2027-03", &march).await;
    assert_eq!(review(&employer, JANUARY).await, "address:2");
    assert_eq!(review(&employer, &february).await, "joiner:2");
}

#[tokio::test]
async fn former_address_is_changed_also_under_a_former_name() {
    let (_harness, employer, staff) = pay_january().await;
    let february = JANUARY.replace("Bo/b", "Bao/z");
    staff.pay(&employer, "2027-02", &february).await;
    assert_eq!(
        staff.review(&employer, "2027-03", JANUARY).await,
        "address:2"
    );
}

#[tokio::test]
async fn bonus_is_not_the_payroll_to_compare_with() {
    let (_harness, employer, staff) = pay_january().await;
    staff
        .pay(&employer, "bonus", "1/Ana/a/9 2/Bo/b/9 3/Li/c/9")
        .await;
    let february = JANUARY.replace("4/Li/d", "5/Cy/e");
    assert_eq!(
        staff.review(&employer, "2027-02", &february).await,
        "joiner:4 leaver:Li"
    );
}

#[tokio::test]
async fn departments_may_share_employee_numbers() {
    let (_harness, employer, staff) = pay_january().await;
    staff
        .pay(&employer, "shop-2027-01", "1/Eve/e/100 2/Flo/f/200")
        .await;
    assert_eq!(staff.review(&employer, "2027-02", JANUARY).await, "");
}

#[tokio::test]
async fn file_without_names_is_unchecked_if_a_wage_may_have_moved() {
    let harness = Harness::start().await;
    let (employer, staff) = (
        harness.create_founder(100_000).await,
        Staff::create(&harness).await,
    );
    staff.pay(&employer, "2027-01", "//a/100 //b/200").await;
    for (text, expected) in [
        ("//a/100 //b/200", ""),
        ("//a/110 //b/190 //c/100", "joiner:3"),
        ("//b/100 //a/200", "NoNames:2"),
        ("//a/100 //z/210", "joiner:2 leaver: NoNames:1"),
        ("/?/a/110 /?/b/200", "UnreadColumn:2"),
    ] {
        assert_eq!(
            staff.review(&employer, "2027-02", text).await,
            expected,
            "{text}"
        );
    }
}

#[tokio::test]
async fn repetition_is_told_from_the_next_pay_period() {
    let harness = Harness::start().await;
    let (employer, staff) = (
        harness.create_founder(100_000).await,
        Staff::create(&harness).await,
    );
    let january = "1/Ana/a/100:Wage 2/Bo/b/200:Wage 3/Li/c/300:Wage";
    staff.pay(&employer, "2027-01", january).await;
    for (id, text, expected) in [
        ("2027-02", january.into(), None),
        ("second", january.replace("Wage", "Bonus"), None),
        ("second", january.replace("00", "10"), None),
        ("second", january.into(), Some(3)),
        ("2027-10", january.into(), Some(3)),
        ("2027-01-b", january.replace(":Wage", ""), Some(3)),
        ("second", january.replace("100", "110"), Some(2)),
        (
            "second",
            format!("{january} 4/Di/d/1 5/Eve/e/1 6/Flo/f/1"),
            Some(3),
        ),
    ] {
        let plan = staff.plan(&employer, id, &text).await;
        let control = PayrollControl {
            total: Some(plan.total),
            ..PayrollControl::default()
        };
        let error = control.check_unattended_run(&plan, None).err();
        assert_eq!(
            error.map(|error| error.code()),
            expected.map(|_| "review_required"),
            "{id} {text}"
        );
        assert_eq!(plan.recurring_count, expected.unwrap_or(0), "{id} {text}");
    }
}

#[tokio::test]
async fn namesakes_of_a_payroll_without_numbers_are_unchecked() {
    let (_harness, employer, staff) = pay_january().await;
    staff.pay(&employer, "shop", "/Wu/e/100 /Wu/f/200").await;
    let review = staff
        .review(&employer, "shop-2", "8/Wu/f/110 9/Wu/e/210")
        .await;
    assert_eq!(review, "EarlierNamesUnknown:2");
}

/// The only saved transaction is the split for two invoices.
#[tokio::test]
async fn amendment_of_an_unsent_wage_is_unchecked_unless_it_keeps_the_address() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (staff, device) = (
        Staff::create(&harness).await,
        Device::restore(&harness, "laptop").await,
    );
    let plan_rows = async |address_index: usize, amount, amends_revision| {
        let wages = [("1", 0, 10), ("2", address_index, amount)].map(|(number, index, amount)| {
            let mut wage = Wage {
                line_number: number.parse().unwrap(),
                amount,
                ..staff.0[index].clone()
            };
            wage.payee.kind = RequestKind::Invoice;
            (
                wage,
                Employee {
                    number: number.into(),
                    name: String::new(),
                },
            )
        });
        let wages = NamedWages {
            wages: wages.into(),
            has_unread_names: false,
        };
        let options = PaymentOptions {
            amends_revision,
            ..build_untimed_options()
        };
        (device
            .wallet
            .plan_named_payroll("may".parse().ok(), wages, &options)
            .await)
            .unwrap()
    };
    let run = async {
        (device
            .wallet
            .run_payroll(&plan_rows(1, 20, None).await, &build_untimed_options()))
        .await
    };
    save_transactions(&harness, interrupt_call(&harness, &device, run, 1).await.1);
    for (address_index, expected) in [
        (1, vec![]),
        (2, vec![(UncheckedCause::UnsentWage, vec![2])]),
    ] {
        let plan = device
            .run_to_end(&harness, plan_rows(address_index, 21, Some(1)))
            .await;
        let unchecked =
            (plan.review.unchecked.iter()).map(|wages| (wages.cause, wages.lines.clone()));
        assert_eq!(Vec::from_iter(unchecked), expected);
    }
}
