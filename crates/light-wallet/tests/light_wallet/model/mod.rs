//! Two copies of a company pay suppliers, wages and a shop's invoices, and two copies of the shop
//! issue them, in a seeded order of kills, restores, lagging gateways, late transactions, refunds and
//! clock corrections. After every step, each copy's answers must agree with what the payees hold.
//!
//! `planted-bugs/run` shows that the test fails without each mechanism that it covers.

mod holdings;
mod orders;
mod payments;
mod payrolls;

use std::{
    cell::RefCell,
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    keys::{Mnemonic, WalletKind, WalletProfile},
    testing::TestNetwork,
    verdict_cache::run_with_cache,
};
use shardnote_wallet_core::{ErrorKind, PaymentOptions, SyncState, WaitTarget, error::Result};

use self::{holdings::Holdings, orders::Order, payments::Purchase, payrolls::Payroll};
use crate::{
    gateway::Fault,
    harness::{Device, EPOCH, HOME_SHARD, REMOTE_SHARD, World, build_options},
};

const DEFAULT_SEED_COUNT: u64 = 2;
/// Each round has its own payroll.
const ROUND_COUNT: u64 = 2;
const STEPS_PER_ROUND: usize = 20;
/// Short, so that transactions expire and invoices become unpaid within a few steps.
const ANCHOR_WINDOW_EPOCH_COUNT: u32 = 15;
const HOUR_MS: u64 = 3_600_000;

/// The two copies of one wallet.
struct Copies {
    devices: [Device; 2],
    /// An earlier state of the first copy.
    backup: Device,
}

struct Model {
    world: Arc<World>,
    rng: RefCell<StdRng>,
    company: Copies,
    shop: Copies,
    holdings: Holdings,
    purchases: Vec<Purchase>,
    payrolls: Vec<Payroll>,
    orders: Vec<Order>,
    /// The answers and refusals that have occurred.
    observations: RefCell<BTreeSet<String>>,
}

impl Copies {
    async fn create(
        world: &Arc<World>,
        kind: WalletKind,
        shard: ShardId,
        rng: &mut StdRng,
    ) -> Self {
        let profile = WalletProfile {
            kind,
            shard,
            first_day: (world.day() - 1).try_into().unwrap(),
        };
        let first = world
            .restore_mnemonic(
                Mnemonic::generate_with_profile(profile, rng),
                ReadMethod::Query,
            )
            .await;
        first.sync().await.unwrap();
        // A light copy that scans needs no peer, so only a fence shows it that its gateways lag.
        let second = first.restore_mnemonic(ReadMethod::Scan).await;
        Self {
            backup: first.copy_database(),
            devices: [first, second],
        }
    }

    /// Replaces a copy by the mnemonic or by the backup, or takes a new backup.
    async fn restore_copy(&mut self, copy_index: usize, source_index: usize) {
        let method = [ReadMethod::Query, ReadMethod::Scan][copy_index];
        match (source_index, copy_index) {
            (0, 0) => self.devices[0] = self.backup.copy_database(),
            (0, _) => self.backup = self.devices[0].copy_database(),
            _ => self.devices[copy_index] = self.backup.restore_mnemonic(method).await,
        }
    }
}

impl Model {
    async fn start(kind: WalletKind, seed: u64) -> Self {
        let network = TestNetwork::with_parameters(1, 2, 2, |parameters| {
            let timing = &mut parameters.timing;
            timing.anchor_window_ms = u64::from(ANCHOR_WINDOW_EPOCH_COUNT) * timing.epoch_ms;
        });
        let (world, mut rng) = (
            World::start_network(network).await,
            StdRng::seed_from_u64(seed),
        );
        // A correction must stay after the genesis.
        world.skip_time(12 * HOUR_MS);
        world.wait_for_epochs(2).await;
        let company = Copies::create(&world, kind, HOME_SHARD, &mut rng).await;
        let shop = Copies::create(&world, kind, REMOTE_SHARD, &mut rng).await;
        let request = company.devices[0].read_default_request().await.unwrap();
        // With several notes, the transactions of two copies need not conflict by their funds.
        for value in 20_000..20_006 {
            let output = match request.tag_key {
                Some(_) => world.plan_income(0, &request, value, world.day()),
                None => request.plan_output(value),
            };
            world.save_transactions([world.build_transaction(HOME_SHARD, vec![output])]);
        }
        world.wait_for_epochs(3).await;
        Self {
            holdings: Holdings::new(&world, shop.backup.viewing_key()),
            rng: RefCell::new(rng),
            purchases: Vec::new(),
            payrolls: Vec::new(),
            orders: Vec::new(),
            observations: RefCell::default(),
            world,
            company,
            shop,
        }
    }

    fn draw_index(&self, count: usize) -> usize {
        self.rng.borrow_mut().random_range(..count)
    }

    /// A short timeout keeps the commands behind faulty gateways quick.
    fn draw_options(&self) -> PaymentOptions {
        PaymentOptions {
            timeout: Some(10 * EPOCH),
            ..build_options([WaitTarget::Saved, WaitTarget::Settled][self.draw_index(2)])
        }
    }

    fn observe_answer(&self, observation: String) {
        if observation.ends_with(" refunded") {
            self.observe_answer("refund".into());
        }
        self.observations.borrow_mut().insert(observation);
    }

    /// Runs `command` in a new process, which is killed at a random time in a third of the calls.
    async fn run_command<T>(
        &self,
        device: &Device,
        name: &str,
        command: impl AsyncFnOnce(&Device) -> Result<T>,
    ) -> Option<Result<T>> {
        let timeout = match self.draw_index(3) {
            0 => EPOCH * self.draw_index(12) as u32 / 4,
            _ => Duration::MAX,
        };
        let process = device.open_again();
        let result = tokio::time::timeout(timeout, command(&process)).await.ok();
        let observation = match &result {
            None => format!("{name} killed"),
            Some(Ok(_)) => format!("{name} ok"),
            Some(Err(error)) => {
                assert_ne!(error.kind(), ErrorKind::Internal, "{name}: {error}");
                format!("{name} {}", error.code())
            }
        };
        println!("  {observation}");
        self.observe_answer(observation);
        result
    }

    async fn run_company_command(&self, copy_index: usize, topic_index: usize) {
        let device = &self.company.devices[copy_index];
        match topic_index {
            0 => self.run_purchase_command(device).await,
            1 => self.run_payroll_command(device).await,
            _ => self.pay_newest_order(device).await,
        }
    }

    async fn run_step(&mut self) {
        let (copy_index, topic_index) = (self.draw_index(2), self.draw_index(3));
        let fault_index = self.draw_index(10);
        println!("copy_index={copy_index} topic_index={topic_index} fault_index={fault_index}");
        let world = Arc::clone(&self.world);
        match (topic_index, self.draw_index(2)) {
            (0, choice) if choice == 0 || self.purchases.is_empty() => self.add_purchase(),
            (2, 0) => self.add_order(3600 * EPOCH).await,
            _ => {}
        }
        match fault_index {
            0 | 1 => world.start_refunds(REMOTE_SHARD).await,
            2 | 3 => world.set_all_faults(Some(Fault::HoldSubmissions)),
            4 => {
                let source_index = self.draw_index(2);
                self.company.restore_copy(copy_index, source_index).await;
                self.shop.restore_copy(copy_index, source_index).await;
            }
            5 => {
                world.lock_ledger().chains.now_ms -= HOUR_MS / 2;
                world.wait_for_epochs(3).await;
                self.pay_expired_orders(&self.company.devices[copy_index])
                    .await;
            }
            6 => {
                let offset_ms = (self.draw_index(3) as i64 - 1) * HOUR_MS as i64;
                world.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
            }
            _ => {}
        }
        let earlier_heights = world.list_heights();
        // Both copies act at once, or one acts and the other's gateways miss it.
        let is_lagging = self.draw_index(3) == 0;
        if self.draw_index(3) == 0 {
            let commands = [0, 1].map(|index| self.run_company_command(index, topic_index));
            let [first, second] = commands;
            join(first, second).await;
        } else {
            self.run_company_command(copy_index, topic_index).await;
        }
        if is_lagging {
            world.freeze_gateways(earlier_heights);
            self.run_company_command(1 - copy_index, topic_index).await;
        }
        self.issue_order_again(&self.shop.devices[self.draw_index(2)])
            .await;
        self.check_answers(false).await;
        world.set_all_faults(None);
        world.cut_off_chains(&[]);
        if self.draw_index(2) == 0 {
            world.release_held_transactions();
        }
        world.wait_for_epochs(2).await;
    }

    /// Checks every copy. `is_quiet` tells that no fault is active and nothing is in transit, so that
    /// no answer may be `wait` without a reason.
    async fn check_answers(&self, is_quiet: bool) {
        for (index, device) in self
            .company
            .devices
            .iter()
            .chain(&self.shop.devices)
            .enumerate()
        {
            let (process, before) = (device.open_again(), self.holdings.read(&self.world));
            let sync = match process.sync().await {
                Err(error) if error.is_gateway_failure() && !is_quiet => SyncState {
                    is_stale: true,
                    ..process.read_sync_state().await.unwrap()
                },
                state => state.unwrap(),
            };
            assert!(!(is_quiet && sync.is_stale));
            let question = holdings::Question {
                process: &process,
                sync,
                before,
                after: self.holdings.read(&self.world),
                is_quiet,
            };
            if index < 2 {
                self.check_purchases(&question).await;
                self.check_payrolls(&question).await;
            } else {
                self.check_orders(&question).await;
            }
        }
    }

    /// Ends all faults, and waits until every transaction is settled, refunded or expired.
    async fn wait_until_quiet(&self) {
        self.world.clock_offset_ms.store(0, Ordering::Relaxed);
        self.world.release_held_transactions();
        self.world
            .wait_for_epochs(ANCHOR_WINDOW_EPOCH_COUNT + 15)
            .await;
    }

    async fn run_rounds(&mut self) {
        for round_index in 0..ROUND_COUNT {
            self.add_payroll(round_index);
            self.add_order(2 * EPOCH).await;
            self.add_order(3600 * EPOCH).await;
            for _ in 0..STEPS_PER_ROUND {
                self.run_step().await;
            }
        }
        self.wait_until_quiet().await;
        self.check_answers(true).await;
        self.finish_payrolls().await;
        self.finish_orders().await;
        self.wait_until_quiet().await;
        self.check_answers(true).await;
    }
}

impl World {
    fn list_heights(&self) -> Vec<(ChainId, u64)> {
        let (ledger, chains) = (self.lock_ledger(), self.network.genesis.list_chains());
        chains
            .map(|chain| (chain, ledger.get_height(chain)))
            .collect()
    }

    /// Makes every gateway serve only the blocks up to `heights`. They still forward transactions.
    fn freeze_gateways(&self, heights: Vec<(ChainId, u64)>) {
        self.lock_ledger().frozen_heights = heights.into_iter().collect();
        self.set_all_faults(Some(Fault::Frozen));
    }

    fn release_held_transactions(&self) {
        let transactions = std::mem::take(&mut self.lock_ledger().held_transactions);
        self.save_transactions(transactions);
    }
}

/// `SHARDNOTE_SEEDS=FIRST..END` selects other seeds. Keys follow the seed, and ciphertexts are random.
fn check_seeds(kind: WalletKind) {
    let custom_seeds = std::env::var("SHARDNOTE_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("the format is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let mut observations = BTreeSet::new();
    for seed in custom_seeds.clone().unwrap_or(0..DEFAULT_SEED_COUNT) {
        println!("seed={seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let run = async {
            let mut model = Model::start(kind, seed).await;
            model.run_rounds().await;
            observations.append(model.observations.get_mut());
        };
        run_with_cache(|| runtime.block_on(run));
    }
    println!("{observations:#?}");
    for expected in [
        "send killed",
        "send payment_cancelled",
        "purchase cancelled",
        "purchase stale",
        "amend ok",
        "payroll payroll_changed",
        "refund",
        "invoice paid",
        "invoice unpaid",
    ] {
        let is_reached = observations.contains(expected) || custom_seeds.is_some();
        assert!(is_reached, "no seed reached {expected:?}");
    }
}

#[test]
fn answers_of_scan_wallets_agree_with_what_the_payees_hold() {
    check_seeds(WalletKind::Scan);
}

#[test]
fn answers_of_light_wallets_agree_with_what_the_payees_hold() {
    check_seeds(WalletKind::Light);
}
