//! Random schedules of several devices, faults, midnights and wrong clocks. After every complete
//! sync, a device must agree with the ledger, and an `unpaid` invoice must stay so.
//! The seed fixes the schedule; keys and ciphertexts are random.

use std::{
    collections::BTreeSet,
    iter,
    num::NonZeroUsize,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS, get_expiry_interval, get_tag_period},
    transaction::Transaction,
};
use shardnote_wallet_core::{
    ErrorKind, Operation, Outcome, PaymentIdOrigin, PaymentRequest, WaitTarget,
    error::{Result, WalletError},
};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World, build_options},
    ledger::OPERATOR_COUNT,
};

const STEP_COUNT: usize = 75;
const MAX_DEVICE_COUNT: usize = 4;
const PAYMENT_ID_COUNT: u64 = 9;

struct Schedule {
    rng: StdRng,
    world: Arc<World>,
    devices: Vec<Device>,
    requests: Vec<PaymentUri>,
    /// The ids of the invoices that a device has called unpaid.
    unpaid_ids: BTreeSet<String>,
}

/// The id determines the parts, so every device that repeats an id asks for the same payment.
fn build_payment(world: &World, id: u64) -> PaymentRequest {
    let plans: [&[_]; 3] = [
        &[REMOTE_SHARD],
        &[HOME_SHARD],
        &[REMOTE_SHARD, HOME_SHARD, REMOTE_SHARD],
    ];
    let outputs = plans[id as usize % 3]
        .iter()
        .zip(1..)
        .map(|(&shard, part_index)| {
            let mut output = world.create_payee(shard).plan_output(10 + id);
            output.part_index = part_index;
            output
        });
    PaymentRequest {
        id: id.to_string().parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::Private(outputs.collect()),
    }
}

/// Runs one command in a new process of `device`.
async fn run_command(device: &Device, seed: u64) -> Result<()> {
    let (mut rng, process) = (StdRng::seed_from_u64(seed), device.open_again());
    let options = build_options(
        *[WaitTarget::Saved, WaitTarget::Settled]
            .choose(&mut rng)
            .unwrap(),
    );
    match rng.random_range(0..9) {
        0 => process.sync().await.map(drop),
        1 => process.sync_closed_days().await.map(drop),
        2 => process
            .sweep_notes(NonZeroUsize::MIN, &options)
            .await
            .map(drop),
        3 => loop {
            process.poll_chain().await?;
        },
        _ => process
            .pay(
                &build_payment(&device.world, rng.random_range(0..PAYMENT_ID_COUNT)),
                &options,
            )
            .await
            .map(drop),
    }
}

/// Rule TAG-3: returns the payment of an honest payer on `shard`, unless it refuses `request`.
fn build_income(
    world: &World,
    shard: ShardId,
    payer_index: u64,
    request: &PaymentUri,
    value: u64,
    anchor_age_ms: u64,
) -> Option<Transaction> {
    let chain = ChainId::Shard(shard);
    let anchor = world.lock_ledger().chains.chains[&chain]
        .state
        .header
        .block_time();
    let day = get_tag_period(anchor.ledger_time_ms.unwrap() - anchor_age_ms);
    let expiry_ms = request.resolve_ledger_expiry_ms();
    let expiry_day = expiry_ms.map_or(day, get_tag_period);
    let is_payable = !anchor.is_after(request.expires_at_ms, expiry_ms)
        && get_expiry_interval(expiry_day) <= get_expiry_interval(day) + 1;
    is_payable.then(|| {
        world.build_transaction(
            shard,
            vec![world.plan_income(payer_index, request, value, day)],
        )
    })
}

/// Moves the clocks of all chains and devices, but not ledger time.
async fn step_clocks(world: &World, step_ms: i64) {
    let min_ms = world.network.genesis.timestamp_ms + 1;
    let now_ms = world.lock_ledger().chains.now_ms;
    world.lock_ledger().chains.now_ms = now_ms.saturating_add_signed(step_ms).max(min_ms);
    world.wait_for_epochs(1).await;
}

/// Syncs `device`, and checks that it still calls every invoice of `unpaid_ids` unpaid.
async fn verify_outcomes(device: &Device, unpaid_ids: &mut BTreeSet<String>) -> u64 {
    let balance = device.sync_and_verify().await;
    for entry in device.list_requests().await.unwrap() {
        if entry.outcome == Some(Outcome::Unpaid) {
            unpaid_ids.insert(entry.id);
        } else if unpaid_ids.contains(&entry.id) {
            assert_eq!(entry.payment_count, 0, "an unpaid invoice is paid");
        }
    }
    balance
}

impl Schedule {
    async fn run_step(&mut self) {
        let Self {
            rng,
            world,
            devices,
            requests,
            unpaid_ids,
        } = self;
        let device = devices.choose(rng).unwrap();
        let shard = *[HOME_SHARD, REMOTE_SHARD].choose(rng).unwrap();
        match rng.random_range(0..25) {
            0..=3 => {
                let request =
                    &requests[rng.random_range(requests.len().saturating_sub(3)..requests.len())];
                let payer_index = 2 * rng.random_range(0..2) + u64::from(shard.0);
                // The payer's anchor is up to 100 epochs old.
                let (value, age_ms) = (rng.random_range(5..60), rng.random_range(0..100_000));
                world.save_transactions(build_income(
                    world,
                    shard,
                    payer_index,
                    request,
                    value,
                    age_ms,
                ));
            }
            4 | 5 => {
                let lifetime = rng
                    .random_bool(0.5)
                    .then(|| Duration::from_secs(rng.random_range(60..7 * 86_400)));
                let kind = lifetime.map_or(RequestKind::Standing, |_| RequestKind::Invoice);
                let process = device.open_again();
                for _ in 0..*[0, 0, 14, 30].choose(rng).unwrap() {
                    process.issue_entry(kind, lifetime).await.unwrap();
                }
                requests.push(process.issue_entry(kind, lifetime).await.unwrap().1);
            }
            6..=10 => {
                // Up to 3 processes run at once, and each is killed at a random time.
                let commands = (0..rng.random_range(1..=3)).map(|_| {
                    let lifetime = EPOCH.mul_f64(rng.random::<f64>().powi(2) * 6.0);
                    tokio::time::timeout(
                        lifetime,
                        run_command(devices.choose(rng).unwrap(), rng.random()),
                    )
                });
                for error in join_all(commands)
                    .await
                    .into_iter()
                    .flatten()
                    .filter_map(Result::err)
                {
                    // The wrong dates of a shard expire the anchors of its transactions.
                    let is_misdated = world.lock_ledger().home_offset_ms != 0;
                    assert!(
                        (is_misdated && matches!(error, WalletError::TransactionUnsaved { .. }))
                            || matches!(
                                error.kind(),
                                ErrorKind::InsufficientFunds | ErrorKind::ViewOnly
                            ),
                        "{error}"
                    );
                }
            }
            11 | 12 => _ = verify_outcomes(&device.open_again(), unpaid_ids).await,
            13 => world.skip_to_midnight(
                *[1, 1, 1, 9].choose(rng).unwrap(),
                *[-3, 5, 115, 295, 400].choose(rng).unwrap(),
            ),
            14 => match rng.random_range(0..5) {
                0 | 1 => world.start_refunds(shard).await,
                2 => world.cut_off_chains(&[ChainId::Root]),
                _ => world.cut_off_chains(&[ChainId::Zone(ZoneId(shard.0))]),
            },
            15 | 16 => world.cut_off_chains(&[]),
            17 => {
                use Fault::*;
                world.set_all_faults(None);
                let faults = [
                    Unreachable,
                    Silent,
                    CorruptAnswers,
                    OtherTables,
                    DropSubmissions,
                    FalseRejection,
                    Stale {
                        height: world.home_height(),
                    },
                ];
                world.set_fault(
                    rng.random_range(0..OPERATOR_COUNT),
                    faults.choose(rng).copied(),
                );
            }
            18 => world.save_hidden_output(shard, requests.choose(rng).unwrap().plan_output(1000)),
            19 | 20 => {
                let step_ms = *[200_000, 3_600_000, 3 * TAG_PERIOD_MS as i64]
                    .choose(rng)
                    .unwrap();
                step_clocks(world, step_ms * [-1, -1, 1].choose(rng).unwrap()).await;
            }
            21 => {
                let day_offset = *[0, 0, 0, -1, 2].choose(rng).unwrap();
                world.lock_ledger().home_offset_ms = day_offset * TAG_PERIOD_MS as i64;
            }
            22 | 23 => {
                // An invoice becomes unpaid while a payment of it waits behind a stopped zone or in
                // its payer's queue. Then the clocks go back.
                let process = device.open_again();
                let entry = process.issue_entry(RequestKind::Invoice, Some(20 * EPOCH));
                let (invoice, payer_index) = (entry.await.unwrap().1, rng.random());
                let mut payment = build_income(world, shard, payer_index, &invoice, 7, 0);
                if rng.random_bool(0.7) {
                    world.cut_off_chains(&[ChainId::Zone(ZoneId(REMOTE_SHARD.0))]);
                }
                if rng.random_bool(0.5) {
                    world.save_transactions(payment.take());
                }
                let duration_ms = rng.random_range(135_000..175_000);
                world.skip_time(duration_ms);
                verify_outcomes(&process, unpaid_ids).await;
                step_clocks(world, -(duration_ms as i64)).await;
                world.cut_off_chains(&[]);
                world.save_transactions(payment);
                requests.push(invoice);
            }
            _ => {
                let new_device = match rng.random_range(0..4) {
                    0 => device.restore_mnemonic(ReadMethod::Query).await,
                    1 => device.restore_mnemonic(ReadMethod::Scan).await,
                    2 => device.import_viewing_key().await,
                    _ => device.copy_database(),
                };
                devices.truncate(MAX_DEVICE_COUNT - 1);
                devices.push(new_device);
            }
        }
        world.save_traffic(rng.random_range(0..3));
        tokio::time::sleep(EPOCH.mul_f64(rng.random())).await;
    }
}

/// Returns the final history of the wallet, and a line for each unpaid invoice.
async fn run_schedule(seed: u64) -> Vec<String> {
    let world = World::start().await;
    let phone = world.create_funded_wallet(60).await;
    let mut schedule = Schedule {
        rng: StdRng::seed_from_u64(seed),
        world: Arc::clone(&world),
        requests: vec![phone.read_default_request().await.unwrap()],
        devices: vec![phone.copy_database(), phone.copy_database()],
        unpaid_ids: BTreeSet::new(),
    };
    for _ in 0..STEP_COUNT {
        schedule.run_step().await;
        for device in &schedule.devices {
            device.verify_failed_payments().await;
        }
    }
    world.cut_off_chains(&[]);
    world.lock_ledger().home_offset_ms = 0;
    world.wait_for_epochs(2).await;
    world.skip_to_midnight(1, 400);
    world.wait_for_epochs(3).await;
    let (balance, history) = (phone.sync_and_verify().await, phone.read_history().await);
    for device in &schedule.devices {
        assert_eq!(
            verify_outcomes(device, &mut schedule.unpaid_ids).await,
            balance
        );
        let mut device_history = device.read_history().await;
        device_history.retain(|line| !line.ends_with("failed"));
        assert_eq!(device_history, history);
    }
    phone.verify_restore(balance).await;
    let unpaid_lines = schedule.unpaid_ids.iter().map(|_| "unpaid".to_owned());
    history.into_iter().chain(unpaid_lines).collect()
}

/// Runs one schedule on a thread whose name, which a panic prints, has the seed.
fn run_seed(seed: u64) -> Vec<String> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap();
    let thread = thread::Builder::new().name(format!("seed={seed}"));
    thread
        .spawn(move || runtime.block_on(run_schedule(seed)))
        .unwrap()
        .join()
        .unwrap()
}

/// `SHARDNOTE_SEEDS=FIRST..END` selects other seeds.
#[test]
fn every_device_agrees_with_the_ledger() {
    let seeds = std::env::var("SHARDNOTE_SEEDS").unwrap_or("0..24".into());
    let (first_seed, end_seed) = seeds
        .split_once("..")
        .expect("SHARDNOTE_SEEDS is FIRST..END");
    let seeds = Mutex::new(first_seed.parse::<u64>().unwrap()..end_seed.parse().unwrap());
    let run_worker =
        || Vec::from_iter(iter::from_fn(|| seeds.lock().unwrap().next()).flat_map(run_seed));
    let lines: Vec<_> = thread::scope(|scope| {
        let workers = Vec::from_iter(
            (0..thread::available_parallelism().unwrap().get().min(8))
                .map(|_| scope.spawn(run_worker)),
        );
        workers
            .into_iter()
            .flat_map(|worker| worker.join().unwrap())
            .collect()
    });
    for expected in ["incoming", "outgoing", "sweep", "refunded", "unpaid"] {
        let entry_count = lines.iter().filter(|line| line.contains(expected)).count();
        println!("{expected}: entry_count={entry_count}");
        assert!(
            entry_count > 0,
            "no schedule has an entry with {expected:?}"
        );
    }
}
