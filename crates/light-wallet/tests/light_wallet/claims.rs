//! Rules CLAIM-1 to CLAIM-4.

use std::{sync::Arc, time::Duration};

use shardnote_light_wallet::{
    ReadMethod,
    claims::{
        ClaimCode, ClaimReport, ClaimRow, ClaimSetId, Claims, FundingPlan, Redemption, check_rows,
    },
};
use shardnote_protocol::{
    amount::Amount,
    chain::ChainId,
    encoding::encode,
    keys::{Mnemonic, WalletKind, WalletProfile},
    request::RequestKind,
};
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{
    PaymentOptions, PayrollControl, PlanDigest, SalesScope, Wage, WaitTarget, WalletError,
    error::Result,
};

use crate::{
    harness::*,
    ledger::list_effects,
    moves::{continue_move, start_move, try_payment},
    observer::{Behavior, observe_process},
};

const BALANCE: u64 = 100_000;

fn get_claims(device: &Device) -> Claims<'_> {
    Claims {
        wallet: device,
        network: &device.world.network,
        create_storage: || Ok(Arc::new(MemoryStorage::new()?)),
    }
}

/// Returns a row for each of `numbers`, with 10 more than that number.
fn build_rows(numbers: impl IntoIterator<Item = u64>) -> Vec<ClaimRow> {
    let rows = numbers
        .into_iter()
        .zip(1..)
        .map(|(number, line_number)| ClaimRow {
            line_number,
            reference: number.to_string().parse().unwrap(),
            amount: Amount(10 + number),
        });
    rows.collect()
}

async fn plan_funding(issuer: &Device, id: &str, rows: &[ClaimRow]) -> Result<FundingPlan> {
    let read_rows = || rows.iter().cloned().map(Ok);
    let checked = check_rows(|| Ok(read_rows()))?;
    (get_claims(issuer).plan_funding(&id.parse()?, checked, read_rows())).await
}

async fn run_funding(
    issuer: &Device,
    plan: &FundingPlan,
    rows: &[ClaimRow],
    approved_digest: Option<PlanDigest>,
) -> Result<()> {
    let (approved, options) = (
        plan.approve_run(approved_digest)?,
        PaymentOptions::default(),
    );
    (get_claims(issuer).fund_codes(approved, rows.iter().cloned().map(Ok), &options, drop)).await
}

async fn fund_codes(issuer: &Device, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
    let rows = build_rows(numbers);
    run_funding(
        issuer,
        &plan_funding(issuer, "opening", &rows).await?,
        &rows,
        None,
    )
    .await
}

async fn fetch_code(issuer: &Device, number: u64) -> ClaimCode {
    let (id, reference) = (ClaimSetId::default(), number.to_string().parse().unwrap());
    let (_, code) = get_claims(issuer)
        .fetch_code(&id, &reference)
        .await
        .unwrap();
    let network_id = issuer.genesis().id();
    ClaimCode::from_link(&code.to_link(network_id, None).to_uppercase(), network_id).unwrap()
}

async fn redeem_code(member: &Device, code: &ClaimCode) -> Result<Redemption> {
    (get_claims(member).redeem_code(code, &PaymentOptions::default())).await
}

async fn build_report(issuer: &Device) -> ClaimReport {
    let (claims, id) = (get_claims(issuer), ClaimSetId::default());
    let report = claims.build_report(&id, async |_| Ok::<_, WalletError>(()));
    report.await.unwrap()
}

async fn fetch_balance(device: &Device) -> u64 {
    device.sync().await.unwrap();
    device.get_balance().await.unwrap().private.0
}

async fn create_remote_member(world: &Arc<World>, kind: WalletKind) -> Device {
    let profile = WalletProfile {
        kind,
        shard: REMOTE_SHARD,
        first_day: world.day() as u16 - 1,
    };
    let mnemonic = Mnemonic::generate_with_profile(profile, &mut rand::rng());
    world.restore_mnemonic(mnemonic, ReadMethod::Query).await
}

async fn start_issuer(code_count: u64) -> (Arc<World>, Device) {
    let world = World::start().await;
    let issuer = world
        .create_funded_wallet_of(WalletKind::Scan, BALANCE)
        .await;
    fund_codes(&issuer, 0..code_count).await.unwrap();
    (world, issuer)
}

#[tokio::test(start_paused = true)]
async fn killed_and_concurrent_runs_fund_each_row_once() {
    let (_world, issuer) = start_issuer(3).await;
    for kill_index in 1..4 {
        let (process, timeout) = (issuer.open_again(), Duration::from_millis(900) * kill_index);
        let run = tokio::time::timeout(timeout, fund_codes(&process, 0..140));
        assert!(run.await.is_err(), "the run was not killed");
    }
    let restored = issuer.restore_mnemonic(ReadMethod::Query).await;
    let results = tokio::join!(fund_codes(&issuer, 0..140), fund_codes(&restored, 0..140));
    assert!(results.0.is_ok() && results.1.is_ok(), "{results:?}");

    let changed_files = [
        (Vec::from_iter((0..140).rev()), "claim_rows_changed"),
        (Vec::from_iter(0..120), "claim_rows_changed"),
        (Vec::from_iter(1..140), "claim_rows_changed"),
        (Vec::from_iter((0..139).chain([500])), "claim_rows_changed"),
        (Vec::from_iter((0..140).chain([7])), "invalid_argument"),
        (Vec::from_iter((0..141).chain([140])), "invalid_argument"),
    ];
    for (numbers, expected_code) in changed_files {
        let refusal = fund_codes(&restored, numbers).await.unwrap_err();
        assert_eq!(refusal.code(), expected_code, "{refusal}");
    }
    let wage = Wage {
        line_number: 1,
        payee: issuer.world.create_payee(HOME_SHARD),
        amount: 1,
        memo: Default::default(),
    };
    let plan = (issuer.plan_payroll(None, vec![wage], &Default::default())).await;
    assert_eq!(plan.unwrap().review.previous_id, None);

    let report = build_report(&issuer).await;
    let total = (10..150).sum::<u64>();
    assert_eq!((report.funded.count, report.funded.amount.0), (140, total));
    assert_eq!((report.open, report.page_count), (report.funded, 2));
    let payments = issuer.list_payments().await.unwrap();
    let fees: u64 = payments.iter().map(|payment| payment.fee).sum();
    assert_eq!(
        fetch_balance(&issuer).await,
        BALANCE - total - 140 * FEE - fees
    );
}

#[tokio::test(start_paused = true)]
async fn code_pays_once_whoever_redeems_or_reclaims_it() {
    let (world, issuer) = start_issuer(5).await;
    let (balance, first_code) = (fetch_balance(&issuer).await, fetch_code(&issuer, 0).await);
    world.skip_to_midnight(3, 400);
    world.wait_for_epochs(3).await;
    assert_eq!(fetch_code(&issuer, 0).await, first_code);

    let phone = create_remote_member(&world, WalletKind::Light).await;
    let tablet = phone.restore_mnemonic(ReadMethod::Query).await;
    let results = tokio::join!(
        redeem_code(&phone, &first_code),
        redeem_code(&tablet, &first_code)
    );
    let results = [results.0.unwrap(), results.1.unwrap()];
    assert_eq!(results.map(|result| result.amount.0), [10, 10]);
    assert_ne!(results[0].repeated, results[1].repeated);
    assert_eq!(fetch_balance(&tablet).await, 10);

    let (member, code) = (
        create_remote_member(&world, WalletKind::Scan).await,
        fetch_code(&issuer, 1).await,
    );
    let neighbour = world.create_wallet().await;
    let results = tokio::join!(redeem_code(&member, &code), redeem_code(&neighbour, &code));
    let errors = [results.0, results.1].into_iter().filter_map(Result::err);
    assert_eq!(
        Vec::from_iter(errors.map(|error| error.code())),
        ["claim_spent"]
    );
    assert_eq!(
        fetch_balance(&member).await + fetch_balance(&neighbour).await,
        11
    );

    let (id, options) = (ClaimSetId::default(), PaymentOptions::default());
    let references = ["1", "2"].map(|text| text.parse().unwrap());
    for (references, expected) in [
        (Some(&references[..]), (1, 12, 1)),
        (None, (3, 39, 2)),
        (None, (3, 39, 2)),
    ] {
        let claims = get_claims(&issuer);
        let result = claims
            .reclaim_codes(&id, references, &options, |_| {})
            .await
            .unwrap();
        assert_eq!(
            (
                result.reclaimed_count,
                result.reclaimed.0,
                result.redeemed_count
            ),
            expected
        );
    }
    let refusal = redeem_code(&phone, &fetch_code(&issuer, 2).await).await;
    assert_eq!(refusal.unwrap_err().code(), "claim_spent");
    assert_eq!(fetch_balance(&issuer).await, balance + 39);
    for copy in [&issuer, &issuer.restore_mnemonic(ReadMethod::Query).await] {
        let report = build_report(copy).await;
        let totals = [
            report.open,
            report.redeemed,
            report.reclaimed,
            report.funded,
        ];
        let totals = totals.map(|total| (total.count, total.amount.0));
        assert_eq!(totals, [(0, 0), (2, 21), (3, 39), (5, 60)]);
    }
}

#[tokio::test(start_paused = true)]
async fn redemption_that_is_killed_at_any_time_is_completed_by_its_repetition() {
    let (world, issuer) = start_issuer(15).await;
    let member = create_remote_member(&world, WalletKind::Light).await;
    let mut expected_balance = 0;
    for number in 0.. {
        let (code, process) = (fetch_code(&issuer, number).await, member.open_again());
        let timeout = Duration::from_millis(450) * number as u32;
        let was_killed =
            (tokio::time::timeout(timeout, redeem_code(&process, &code)).await).is_err();
        assert_eq!(
            redeem_code(&member, &code).await.unwrap().amount.0,
            10 + number
        );
        expected_balance += 10 + number;
        if !was_killed {
            assert!(number > 2);
            break;
        }
    }
    assert_eq!(fetch_balance(&member).await, expected_balance);
    assert_eq!(
        build_report(&issuer).await.redeemed.amount.0,
        expected_balance
    );
}

#[tokio::test(start_paused = true)]
async fn refunded_redemption_leaves_the_code_open() {
    let (world, issuer) = start_issuer(2).await;
    let (member, code) = (
        create_remote_member(&world, WalletKind::Scan).await,
        fetch_code(&issuer, 0).await,
    );
    world.start_refunds(REMOTE_SHARD).await;
    assert_eq!(
        redeem_code(&member, &code).await.unwrap_err().code(),
        "chain_behind"
    );
    let (claims, options) = (get_claims(&member), build_options(WaitTarget::Settled));
    let refusal = claims.redeem_code(&code, &options).await;
    assert_eq!(refusal.unwrap_err().code(), "claim_refunded");
    // The same mask has not refunded this one.
    let neighbour = world.create_wallet().await;
    redeem_code(&neighbour, &fetch_code(&issuer, 1).await)
        .await
        .unwrap();
    world.wait_for_epochs(3).await;
    let read_amounts = |report: ClaimReport| {
        [
            report.open.amount,
            report.redeemed.amount,
            report.refund_fees,
        ]
        .map(|amount| amount.0)
    };
    assert_eq!(
        read_amounts(build_report(&issuer).await),
        [10 - FEE, 11, FEE]
    );
    let report = build_report(&issuer.import_viewing_key().await).await;
    assert_eq!(report.undetermined, report.funded);

    world.cut_off_chains(&[]);
    world.wait_for_epochs(6).await;
    assert_eq!(
        redeem_code(&member, &code).await.unwrap().amount.0,
        10 - FEE
    );
    assert_eq!(fetch_balance(&member).await, 10 - FEE);
    assert_eq!(
        read_amounts(build_report(&issuer).await),
        [0, 21 - FEE, FEE]
    );
}

#[tokio::test(start_paused = true)]
async fn rows_that_change_after_their_check_are_not_funded() {
    let (_world, issuer) = start_issuer(1).await;
    let plan = plan_funding(&issuer, "opening", &build_rows(0..2))
        .await
        .unwrap();
    for numbers in [vec![0, 1, 2], vec![0, 500]] {
        let refusal = run_funding(&issuer, &plan, &build_rows(numbers), None).await;
        assert!(refusal.unwrap_err().to_string().contains("have changed"));
    }
    assert_eq!(build_report(&issuer).await.funded.count, 1);
}

#[tokio::test(start_paused = true)]
async fn another_payment_with_the_id_of_a_page_funds_no_row() {
    let (_world, issuer) = start_issuer(1).await;
    // As release 0.4.0 has accepted it.
    issuer
        .pay_member("claims:opening:1", HOME_SHARD, 11 + FEE)
        .await;
    let summary = plan_funding(&issuer, "opening", &build_rows(0..2))
        .await
        .unwrap()
        .summary;
    assert_eq!((summary.due_count, summary.due_total.0), (1, 11));
}

#[tokio::test(start_paused = true)]
async fn rows_of_another_set_need_an_approval() {
    let (_world, issuer) = start_issuer(4).await;
    let (id, references) = (ClaimSetId::default(), ["3".parse().unwrap()]);
    let (claims, options) = (get_claims(&issuer), PaymentOptions::default());
    (claims
        .reclaim_codes(&id, Some(&references), &options, |_| {})
        .await)
        .unwrap();
    for (numbers, expected) in [
        (0..4, true),
        (0..40, true),
        (1..2, true),
        (3..4, false),
        (4..8, false),
    ] {
        let plan = plan_funding(&issuer, "again", &build_rows(numbers.clone()))
            .await
            .unwrap();
        let code = plan.approve_run(None).err().map(|error| error.code());
        assert_eq!(code, expected.then_some("review_required"), "{numbers:?}");
    }
    let rows = build_rows(0..4);
    let other_plan = plan_funding(&issuer, "again", &rows[1..]).await.unwrap();
    let plan = plan_funding(&issuer, "again", &rows).await.unwrap();
    let refusal = run_funding(&issuer, &plan, &rows, Some(other_plan.summary.plan_digest)).await;
    assert_eq!(refusal.unwrap_err().code(), "plan_not_approved");
    (run_funding(&issuer, &plan, &rows, Some(plan.summary.plan_digest)).await).unwrap();
    let plan = plan_funding(&issuer, "again", &rows).await.unwrap();
    assert_eq!((plan.summary.due_count, plan.summary.warning), (0, None));
}

#[tokio::test(start_paused = true)]
async fn successor_does_not_call_the_rows_and_wages_of_its_predecessor_new() {
    let (world, issuer) = start_issuer(2).await;
    let (id, options) = (ClaimSetId::default(), PaymentOptions::default());
    (get_claims(&issuer)
        .reclaim_codes(&id, None, &options, |_| {})
        .await)
        .unwrap();
    let successor = world.create_wallet_of_kind(WalletKind::Scan).await;
    start_move(&issuer, &successor).await;
    let report = continue_move(&issuer, &successor).await;
    let last_amounts = report.payers.iter().map(|payer| payer.last_amount);
    assert!(last_amounts.flatten().all(|amount| amount.0 == BALANCE));

    let rows = build_rows(0..2);
    let refusal = plan_funding(&successor, "opening", &rows).await;
    assert_eq!(refusal.unwrap_err().code(), "inherited_id");
    let plan = plan_funding(&successor, "again", &rows).await.unwrap();
    assert_eq!(
        plan.approve_run(None).err().unwrap().code(),
        "review_required"
    );
    let wage = Wage {
        line_number: 1,
        payee: world.create_payee(HOME_SHARD),
        amount: 1,
        memo: Default::default(),
    };
    let plan = successor
        .plan_payroll("2027-02".parse().ok(), vec![wage], &options)
        .await
        .unwrap();
    let refusal = PayrollControl::default().check_unattended_run(&plan, None);
    assert!(refusal.unwrap_err().to_string().contains("has moved"));
}

#[tokio::test(start_paused = true)]
async fn chosen_id_takes_an_internal_form_only_to_name_a_payment() {
    let (world, issuer) = start_issuer(1).await;
    let (payee, options) = (world.create_payee(HOME_SHARD), PaymentOptions::default());
    let wage = Wage {
        line_number: 1,
        payee: payee.clone(),
        amount: 1,
        memo: Default::default(),
    };
    let digits = "0123456789abcdef01234567";
    for (id, expected) in [
        ("claims:2027-01".into(), Some("reserved_id")),
        ("claims:opening:1".into(), Some("reserved_id")),
        (format!("start-payroll-{digits}"), Some("reserved_id")),
        (format!("payroll-{digits}"), Some("reserved_id")),
        (format!("invoice-{digits}"), Some("reserved_id")),
        (
            format!("refund-{0}-{0}", &digits[..16]),
            Some("reserved_id"),
        ),
        ("refund-17".into(), None),
        ("invoice-2027-0017".into(), None),
        ("payroll-january".to_owned(), None),
    ] {
        let choice = issuer
            .choose_payment_id(id.parse().unwrap(), Some(&payee))
            .await;
        let plan = issuer
            .plan_payroll(id.parse().ok(), vec![wage.clone()], &options)
            .await;
        let codes = [choice.err(), plan.err()].map(|error| error.map(|error| error.code()));
        assert_eq!(codes, [expected; 2], "{id}");
    }
    let (page_id, copy) = ("claims:opening:1".parse().unwrap(), issuer.copy_database());
    let refusal = issuer.cancel_payment(&page_id, &options).await;
    assert_eq!(refusal.unwrap_err().code(), "reserved_id");
    let plan = issuer
        .plan_payroll("claims:opening:0".parse().ok(), vec![wage], &options)
        .await;
    assert_eq!(plan.unwrap_err().code(), "reserved_id");

    // As release 0.4.0 has accepted it.
    issuer.pay_member("claims:rent", HOME_SHARD, 5).await;
    assert!(
        (copy
            .choose_payment_id("claims:rent".parse().unwrap(), None)
            .await)
            .is_ok()
    );
}

/// Rule PRIV-3.
#[tokio::test(start_paused = true)]
async fn redemption_looks_the_same_for_every_destination() {
    let (world, issuer) = start_issuer(2).await;
    let members = [
        world.create_wallet().await,
        create_remote_member(&world, WalletKind::Light).await,
    ];
    let mut observations = Vec::new();
    for (member, number) in members.iter().zip(0..) {
        let code = fetch_code(&issuer, number).await;
        let redeem = async |process: &Device| _ = redeem_code(process, &code).await.unwrap();
        let trace = observe_process(member, Behavior::Honest, redeem).await;
        let events = trace.events.iter();
        let events = events.filter(|event| trace.calls[event.0].method == "SubmitAndFollow");
        let call_index = events.clone().next().unwrap().0;
        let calls = &trace.calls[call_index..];
        let methods = Vec::from_iter(calls.iter().map(|call| call.method));
        assert!(trace.calls.iter().all(|call| call.is_entry));
        observations.push((events.count(), methods, trace.exited_at - calls[0].ended_at));
    }
    assert_eq!(
        observations[0], observations[1],
        "the submission shows the destination"
    );
}

/// Rule CLAIM-3. The address of a code holds a part of the nullifier of its redemption.
#[tokio::test(start_paused = true)]
async fn disclosure_of_a_code_does_not_show_its_redemption() {
    let (world, issuer) = start_issuer(1).await;
    let member = world.create_wallet().await;
    redeem_code(&member, &fetch_code(&issuer, 0).await)
        .await
        .unwrap();
    issuer.sync().await.unwrap();
    let page_id = "claims:opening:0".parse().unwrap();
    let disclosure = issuer.disclose_payment(&page_id, None).await.unwrap();
    let blocks = (world.lock_ledger().get_blocks(ChainId::Shard(HOME_SHARD))).to_vec();
    let nullifiers = Vec::from_iter(
        (blocks.iter().flat_map(list_effects))
            .flat_map(|effects| &effects.nullifiers)
            .flat_map(|nullifier| nullifier.0.to_bytes()),
    );
    assert!(
        !(encode(&disclosure).windows(8))
            .any(|part| nullifiers.windows(8).any(|bytes| bytes == part)),
        "the disclosure holds a part of a later nullifier"
    );
    assert!(disclosure.address().is_none());
    let mut platform = world.create_platform();
    platform.gateway_urls = world.network.operators[0].urls.clone();
    let payment = disclosure.verify(&world.network, platform).await.unwrap();
    assert_eq!(payment.amount, Amount(10 + issuer.genesis().fee.0));
}

#[tokio::test(start_paused = true)]
async fn redeemed_code_is_no_sale_but_a_payment_with_its_memo_is() {
    let (world, issuer) = start_issuer(2).await;
    for (number, kind) in [(0, WalletKind::Scan), (1, WalletKind::Light)] {
        let shop = world.create_wallet_of_kind(kind).await;
        let redemption = redeem_code(&shop, &fetch_code(&issuer, number).await).await;
        shop.sync().await.unwrap();
        let mut request = shop.issue_request(RequestKind::Standing).await;
        request.memo = Some(shop.list_payments().await.unwrap().remove(0).memo);
        assert_eq!(
            try_payment(&issuer, &format!("lunch-{number}"), &request).await,
            "settled"
        );
        world.wait_for_epochs(2).await;
        let amount = redemption.unwrap().amount;
        for device in [&shop.import_viewing_key().await, &shop] {
            device.sync().await.unwrap();
            let payments = device.list_payments().await.unwrap();
            assert!(payments[0].memo == payments[1].memo);
            let statement = device.sales().build_statement(SalesScope::default()).await;
            let totals = statement.unwrap().totals;
            assert_eq!(
                (totals.sales.0, totals.other_income),
                (5, amount),
                "{kind:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn move_reports_the_open_codes_and_the_tills_that_it_leaves() {
    let (world, issuer) = start_issuer(3).await;
    let member = world.create_wallet().await;
    (redeem_code(&member, &fetch_code(&issuer, 0).await).await).unwrap();
    let (tills, options) = (issuer.tills(), PaymentOptions::default());
    let names = ["front", "sold"].map(|name| name.parse().unwrap());
    for name in &names {
        tills.add_till(name, &options).await.unwrap();
    }
    tills.retire_till(&names[1], &options).await.unwrap();
    let successor = world.create_wallet_of_kind(WalletKind::Scan).await;
    start_move(&issuer, &successor).await;
    let report = continue_move(&issuer, &successor).await;
    assert_eq!(report.open_claim_count, 2);
    assert_eq!(report.active_tills, ["front"]);
}

#[tokio::test(start_paused = true)]
async fn scan_wallets_redeem_and_reclaim_through_one_gateway() {
    let world = World::start().await;
    let issuer = (world.create_funded_wallet_of(WalletKind::Scan, BALANCE)).await;
    let member = create_remote_member(&world, WalletKind::Scan).await;
    fund_codes(&issuer, 0..2).await.unwrap();
    let code = fetch_code(&issuer, 0).await;
    world.set_all_faults(Some(crate::gateway::Fault::Unreachable));
    world.set_fault(0, None);
    assert_eq!(redeem_code(&member, &code).await.unwrap().amount.0, 10);
    let (claims, id) = (get_claims(&issuer), ClaimSetId::default());
    let options = PaymentOptions::default();
    let result = claims.reclaim_codes(&id, None, &options, |_| {}).await;
    assert_eq!(result.unwrap().reclaimed.0, 11);
}
