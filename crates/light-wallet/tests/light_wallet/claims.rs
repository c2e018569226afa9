//! Rules CLAIM-1 to CLAIM-4.

use std::{sync::Arc, time::Duration};

use shardnote_light_wallet::{
    ReadMethod,
    claims::{ClaimCode, ClaimReport, ClaimRow, ClaimSetId, Claims, Redemption},
};
use shardnote_protocol::{
    amount::Amount,
    keys::{Mnemonic, WalletKind, WalletProfile},
};
use shardnote_wallet::MemoryStorage;
use shardnote_wallet_core::{PaymentOptions, Wage, WaitTarget, WalletError, error::Result};

use crate::harness::*;

const BALANCE: u64 = 100_000;

fn get_claims(device: &Device) -> Claims<'_> {
    Claims {
        wallet: device,
        network: &device.world.network,
        create_storage: || Ok(Arc::new(MemoryStorage::new()?)),
    }
}

/// Funds the code of each of `numbers` with 10 more than that number.
async fn fund_codes(issuer: &Device, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
    let rows = numbers.into_iter().zip(1..).map(|(number, line_number)| {
        Ok(ClaimRow {
            line_number,
            reference: number.to_string().parse().unwrap(),
            amount: Amount(10 + number),
        })
    });
    let (id, options) = (ClaimSetId::default(), PaymentOptions::default());
    (get_claims(issuer).fund_codes(&id, rows, &options, drop)).await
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
