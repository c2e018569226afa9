//! A network of 3 shards with mock gateways, and shorthands for wallets on it.

use std::{
    fs,
    os::unix::fs::symlink,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
};

use rand::{SeedableRng, rngs::StdRng};
use shardnote_ledger::testing::TestLedger;
use shardnote_proof::{KEY_DIRECTORY_NAME, testing::TestKeys};
use shardnote_protocol::{
    address::Address,
    amount::Amount,
    builder::PlannedOutput,
    chain::{ChainId, ShardId},
    encryption::OutputRole,
    genesis::{GenesisAccount, GenesisParameters, Timing},
    keys::{Mnemonic, SpendingKey},
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    request::PaymentUri,
    testing::TestNetwork,
    text::Memo,
};
use shardnote_wallet::{
    KeyDerivation, Operation, PaymentEvent, PaymentIdOrigin, PaymentOptions, PaymentRequest,
    PaymentStatus, ProvingKeyCache, Wage, WaitTarget, Wallet, WalletOptions, WalletSetup,
};
use tempfile::TempDir;

use crate::mock_gateway::{Chains, MockGateway};

pub const PASSPHRASE: &str = "correct horse";
pub const FEE: u64 = 1;
/// The clear balance of the founder's account on shard 0.
pub const OPENING_BALANCE: u64 = 1_000_000;
pub const ANCHOR_WINDOW_EPOCH_COUNT: usize = 40;
/// The wallet's timeouts scale with the epoch, so a loaded machine triggers none.
const EPOCH_MS: u64 = 60_000;
/// In the year 2255, so that no block is stale by this machine's clock.
const GENESIS_TIMESTAMP_MS: u64 = 9_000_000_000_000;

pub struct Harness {
    pub directory: TempDir,
    /// The only gateway of the network file.
    pub gateway: MockGateway,
    pub founder_mnemonic: Mnemonic,
    pub chains: Arc<Mutex<Chains>>,
    proving_keys: ProvingKeyCache,
}

pub fn load_test_keys() -> &'static TestKeys {
    TestKeys::load(env!("CARGO_TARGET_TMPDIR"))
}

fn share_ledger(ledger: TestLedger, is_clock_stopped: bool) -> Arc<Mutex<Chains>> {
    Arc::new(Mutex::new(Chains {
        ledger,
        mempool: Vec::new(),
        cut_off_chains: Vec::new(),
        is_clock_stopped,
        proving_keys: ProvingKeyCache::default(),
    }))
}

impl Harness {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(customize: impl FnOnce(&mut GenesisParameters)) -> Self {
        let founder_mnemonic = Mnemonic::generate(&mut StdRng::seed_from_u64(1));
        let founder_key = SpendingKey::from_seed(&founder_mnemonic.to_seed());
        let test_network = TestNetwork::with_parameters(1, 3, 1, |parameters| {
            parameters.circuits = load_test_keys().circuits.clone();
            parameters.timestamp_ms = GENESIS_TIMESTAMP_MS;
            parameters.timing = Timing {
                anchor_window_ms: ANCHOR_WINDOW_EPOCH_COUNT as u64 * EPOCH_MS,
                ..Timing::from_epoch_ms(EPOCH_MS)
            };
            parameters.shards[0].accounts.push(GenesisAccount {
                account: founder_key.derive_clear_key().public_key(),
                balance: Amount(OPENING_BALANCE),
            });
            customize(parameters);
        });
        let genesis = Arc::clone(&test_network.genesis);
        let chains = share_ledger(TestLedger::new(test_network), false);
        let gateway = MockGateway::start(Arc::clone(&chains)).await;
        let members = (genesis.list_chains())
            .flat_map(|chain| &genesis.get_committee(chain).unwrap().members);
        // Wallets never contact nodes.
        let nodes = members.map(|&public_key| NodeEndpoint {
            public_key,
            peer_address: String::new(),
            api_url: String::new(),
        });
        let network = Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            key_changes: Vec::new(),
            gateways: vec![gateway.url.clone()],
            nodes: nodes.collect(),
            genesis: Arc::clone(&genesis),
        };
        let proving_keys = chains.lock().unwrap().proving_keys.clone();
        let harness = Self {
            directory: tempfile::tempdir().unwrap(),
            gateway,
            founder_mnemonic,
            proving_keys,
            chains,
        };
        fs::write(harness.get_path("network.toml"), network.to_toml()).unwrap();
        symlink(
            &load_test_keys().key_directory,
            harness.get_path(KEY_DIRECTORY_NAME),
        )
        .unwrap();
        harness.lock_chains().advance_epochs(2);
        harness
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn lock_chains(&self) -> MutexGuard<'_, Chains> {
        self.chains.lock().unwrap()
    }

    /// Stops the ledger's clock until a payment with the returned options is submitted. Otherwise
    /// each poll of a waiting payment adds an epoch, and the anchor of one being proved expires.
    pub fn stop_clock_until_submission(&self) -> PaymentOptions {
        self.lock_chains().is_clock_stopped = true;
        let chains = Arc::clone(&self.chains);
        PaymentOptions {
            on_event: Some(Arc::new(move |event| {
                if matches!(event, PaymentEvent::Submitted(_)) {
                    chains.lock().unwrap().is_clock_stopped = false;
                }
            })),
            ..PaymentOptions::default()
        }
    }

    pub fn cut_off_shard(&self, shard: u8) {
        self.lock_chains().cut_off_chains = vec![ChainId::Shard(ShardId(shard))];
    }

    pub fn count_transactions(&self, shard: u8) -> usize {
        let chains = self.lock_chains();
        let blocks = chains.get_blocks(ChainId::Shard(ShardId(shard))).iter();
        blocks.map(|block| block.body.transactions().len()).sum()
    }

    pub async fn start_gateway(&self) -> MockGateway {
        MockGateway::start(Arc::clone(&self.chains)).await
    }

    /// Starts a gateway that serves the present state forever.
    pub async fn start_stale_gateway(&self) -> MockGateway {
        let ledger = self.lock_chains().ledger.clone();
        MockGateway::start_behind(share_ledger(ledger, true), Arc::clone(&self.chains)).await
    }

    /// Starts a gateway of a copy of the present state, with its own nodes.
    pub async fn start_fork_gateway(&self) -> MockGateway {
        let ledger = self.lock_chains().ledger.clone();
        MockGateway::start(share_ledger(ledger, true)).await
    }

    pub fn build_setup(&self, name: &str, shard: u8) -> WalletSetup {
        WalletSetup {
            key_derivation: KeyDerivation::Minimal,
            ..WalletSetup::new(
                self.get_path(name),
                self.get_path("network.toml"),
                ShardId(shard),
            )
        }
    }

    pub fn build_options(&self, gateways: &[&MockGateway]) -> WalletOptions {
        WalletOptions {
            gateways: gateways.iter().map(|gateway| gateway.url.clone()).collect(),
            proving_keys: self.proving_keys.clone(),
            ..WalletOptions::default()
        }
    }

    pub async fn create_wallet(&self, name: &str, shard: u8) -> (Wallet, Mnemonic) {
        let setup = self.build_setup(name, shard);
        Wallet::create(&setup, PASSPHRASE, self.build_options(&[]))
            .await
            .unwrap()
    }

    pub async fn restore_wallet(&self, name: &str, shard: u8, mnemonic: &Mnemonic) -> Wallet {
        let setup = self.build_setup(name, shard);
        Wallet::restore(&setup, mnemonic, PASSPHRASE, self.build_options(&[]))
            .await
            .unwrap()
    }

    /// Opens a wallet as another process would: with its own database and gateway connections.
    pub async fn open_wallet(&self, name: &str, gateways: &[&MockGateway]) -> Wallet {
        Wallet::open(
            self.get_path(name),
            PASSPHRASE,
            self.build_options(gateways),
        )
        .await
        .unwrap()
    }

    /// Returns the wallet "founder" on shard 0, with one note of `amount`.
    pub async fn create_founder(&self, amount: u64) -> Wallet {
        let founder = self
            .restore_wallet("founder", 0, &self.founder_mnemonic)
            .await;
        pay_and_settle(&founder, &PaymentRequest::new(Operation::Shield { amount })).await;
        founder
    }
}

pub fn build_request(id: &str, address: Address, amount: u64) -> PaymentRequest {
    PaymentRequest {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::from_payee(address, amount, Memo::default()),
    }
}

/// Returns one transaction that pays `amount` to `address` once for each of `part_indexes`.
pub fn build_payout(
    id: &str,
    address: &Address,
    amount: u64,
    part_indexes: std::ops::Range<u32>,
) -> PaymentRequest {
    let outputs = part_indexes.map(|part_index| PlannedOutput {
        part_index,
        ..PlannedOutput::new(address.clone(), amount, OutputRole::Payment)
    });
    PaymentRequest {
        id: id.parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        operation: Operation::Private(outputs.collect()),
    }
}

/// Returns one wage for each of `amounts`, from line 1, each to a fresh address of `payee`.
pub fn build_wages(payee: &Wallet, amounts: impl IntoIterator<Item = u64>) -> Vec<Wage> {
    let wages = amounts
        .into_iter()
        .zip(1..)
        .map(|(amount, line_number)| Wage {
            line_number,
            payee: PaymentUri::from_address(payee.generate_address()),
            amount,
            memo: Memo::default(),
        });
    wages.collect()
}

pub fn build_saved_options() -> PaymentOptions {
    PaymentOptions {
        wait_target: WaitTarget::Saved,
        ..PaymentOptions::default()
    }
}

pub async fn pay_and_settle(wallet: &Wallet, request: &PaymentRequest) {
    let outcome = wallet
        .pay(request, &PaymentOptions::default())
        .await
        .unwrap();
    assert_eq!(outcome.status, PaymentStatus::Settled);
}

/// Stores and submits the transaction of `request`, without waiting.
pub async fn submit_request(wallet: &Wallet, request: &PaymentRequest) {
    let options = PaymentOptions::default();
    let proven = wallet.prove_transaction(request, &options).await.unwrap();
    wallet
        .submit_transaction(proven.unwrap(), &options)
        .await
        .unwrap();
}

/// Syncs and returns the private, clear and pending balances.
pub async fn fetch_balances(wallet: &Wallet) -> [u64; 3] {
    wallet.sync().await.unwrap();
    let balance = wallet.get_balance().await.unwrap();
    [balance.private.0, balance.clear.0, balance.pending.0]
}

pub async fn fetch_private_balance(wallet: &Wallet) -> u64 {
    fetch_balances(wallet).await[0]
}

/// Syncs and returns each entry of the history as "direction kind amount status".
pub async fn fetch_history(wallet: &Wallet) -> Vec<String> {
    wallet.sync().await.unwrap();
    let payments = wallet.list_payments().await.unwrap().into_iter();
    payments
        .map(|payment| {
            format!(
                "{} {} {} {}",
                payment.direction, payment.kind, payment.amount, payment.status
            )
        })
        .collect()
}
