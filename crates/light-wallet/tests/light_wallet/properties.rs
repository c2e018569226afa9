//! Random schedules of several devices, faults and midnights. After every complete sync, a device
//! must agree with the ledger. The seed fixes the schedule; keys and ciphertexts are random.

use std::{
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
    chain::{ChainId, ZoneId},
    request::{PaymentUri, RequestKind, get_tag_period},
};
use shardnote_wallet_core::{ErrorKind, Operation, PaymentRequest, WaitTarget, error::Result};

use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World, build_options},
    ledger::OPERATOR_COUNT,
};

const STEP_COUNT: usize = 60;
const MAX_DEVICE_COUNT: usize = 4;
const PAYMENT_ID_COUNT: u64 = 9;

struct Schedule {
    rng: StdRng,
    world: Arc<World>,
    devices: Vec<Device>,
    requests: Vec<PaymentUri>,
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

impl Schedule {
    async fn run_step(&mut self) {
        let Self {
            rng,
            world,
            devices,
            requests,
        } = self;
        let device = devices.choose(rng).unwrap();
        let shard = *[HOME_SHARD, REMOTE_SHARD].choose(rng).unwrap();
        match rng.random_range(0..20) {
            0..=3 => {
                // The payer's anchor is up to 100 epochs old.
                let anchor_ms = world.lock_ledger().chains.now_ms - rng.random_range(0..100_000);
                let request =
                    &requests[rng.random_range(requests.len().saturating_sub(3)..requests.len())];
                if request
                    .expires_at_ms
                    .is_none_or(|expiry_ms| anchor_ms <= expiry_ms)
                {
                    let payer_index = 2 * rng.random_range(0..2) + u64::from(shard.0);
                    let output = world.plan_income(
                        payer_index,
                        request,
                        rng.random_range(5..60),
                        get_tag_period(anchor_ms),
                    );
                    world.save_transactions([world.build_transaction(shard, vec![output])]);
                }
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
                    assert!(
                        matches!(
                            error.kind(),
                            ErrorKind::InsufficientFunds | ErrorKind::ViewOnly
                        ),
                        "{error}"
                    );
                }
            }
            11 | 12 => _ = device.open_again().sync_and_verify().await,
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

/// Returns the final history of the wallet.
async fn run_schedule(seed: u64) -> Vec<String> {
    let world = World::start().await;
    let phone = world.create_funded_wallet(60).await;
    let mut schedule = Schedule {
        rng: StdRng::seed_from_u64(seed),
        world: Arc::clone(&world),
        requests: vec![phone.read_default_request().await.unwrap()],
        devices: vec![phone.copy_database(), phone.copy_database()],
    };
    for _ in 0..STEP_COUNT {
        schedule.run_step().await;
        for device in &schedule.devices {
            device.verify_failed_payments().await;
        }
    }
    world.cut_off_chains(&[]);
    world.wait_for_epochs(2).await;
    world.skip_to_midnight(1, 400);
    world.wait_for_epochs(3).await;
    let (balance, history) = (phone.sync_and_verify().await, phone.read_history().await);
    for device in &schedule.devices {
        assert_eq!(device.sync_and_verify().await, balance);
        let mut device_history = device.read_history().await;
        device_history.retain(|line| !line.ends_with("failed"));
        assert_eq!(device_history, history);
    }
    phone.verify_restore(balance).await;
    history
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
    for expected in ["incoming", "outgoing", "sweep", "refunded"] {
        let entry_count = lines.iter().filter(|line| line.contains(expected)).count();
        println!("{expected}: entry_count={entry_count}");
        assert!(
            entry_count > 0,
            "no schedule has an entry with {expected:?}"
        );
    }
}
