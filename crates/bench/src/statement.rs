//! Times `wallet statement` as a whole process. The sales are written into the wallet's database, so
//! they have no transactions and no proofs.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Instant,
};

use anyhow::{Result, ensure};
use clap::Args;
use serde::Serialize;
use serde_json::Value;
use shardnote_command::{block_on, get_core_count, get_unix_time_ms};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_load::network::open_devnet;
use shardnote_protocol::{
    address::Address, amount::Amount, chain::ShardId, field::FieldElement, keys::Diversifier,
    note::Nullifier, request::TAG_PERIOD_MS,
};
use shardnote_wallet::{
    Direction, DirectoryStorage, Payee, Payment, PaymentKind, PaymentStatus, WalletError,
    WalletOptions,
};
use shardnote_wallet_core::{
    payment::derive_payment_id,
    setup::UnlockedWallet,
    store::{Store, Till},
};

const DAY_COUNT: u64 = 365;
const TILL_COUNT: u32 = 20;
const SALES_PER_SWEEP: u64 = 7;
const SALES_PER_COMMIT: usize = 50_000;
const RUN_COUNT: usize = 3;

/// The arguments of `shardnote-bench statement`.
#[derive(Args)]
pub struct StatementCommand {
    /// The directory of a running devnet
    #[arg(long = "dir")]
    directory: PathBuf,
    /// The number of sales, which are spread over 365 days and 20 tills
    #[arg(long = "count", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    sale_count: u64,
}

/// The runs of one command over one history.
#[derive(Serialize)]
pub struct StatementReport {
    sale_count: u64,
    /// From the start of each process to its exit, with the passphrase check and the sync.
    seconds: Vec<f64>,
    core_count: usize,
    proofs: &'static str,
    wallet_directory: PathBuf,
    violations: Vec<String>,
}

fn get_sale_amount(sale_index: u64) -> u64 {
    100 + sale_index * 37 % 5000
}

fn insert_tills(store: &Store) -> Result<(), WalletError> {
    (0..TILL_COUNT).try_for_each(|index| {
        store.write_till(&Till {
            index,
            name: (format!("till-{index}").parse()).expect("the name is short"),
            owner: u64::from(index).into(),
            retirement_nullifier: Nullifier(FieldElement::ZERO),
            added_height: 0,
            added_at_ms: 0,
            retirement: None,
            addition: None,
        })
    })
}

/// Inserts the sales with `sale_indexes`, which have the timestamps of `get_time_ms`, and their sweeps.
fn insert_sales(
    store: &Store,
    sale_indexes: Range<u64>,
    get_time_ms: impl Fn(u64) -> u64,
) -> Result<(), WalletError> {
    for index in sale_indexes {
        let commitment = FieldElement::derive("statement benchmark", &[&index.to_le_bytes()]);
        let bytes = commitment.to_bytes();
        let create_entry = |direction, kind| Payment {
            status: PaymentStatus::Settled,
            height: Some(0),
            timestamp_ms: get_time_ms(index),
            ..Payment::new(
                derive_payment_id(&bytes),
                direction,
                kind,
                get_sale_amount(index),
            )
        };
        let address = Address {
            shard: store.account.shard,
            diversifier: Diversifier(*bytes.last_chunk().expect("a commitment has 32 bytes")),
            owner: (index % u64::from(TILL_COUNT)).into(),
            transmission_key: bytes,
        };
        let sale = Payment {
            payee: Some(Payee::Private(address)),
            output: Some((commitment, Default::default())),
            ..create_entry(Direction::Incoming, PaymentKind::Private)
        };
        store.insert_payment(&sale, None, None)?;
        if index % SALES_PER_SWEEP == 0 {
            let sweep = Payment {
                fee: store.account.genesis.fee.0,
                ..create_entry(Direction::Internal, PaymentKind::Sweep)
            };
            store.insert_payment(&sweep, None, None)?;
        }
    }
    Ok(())
}

impl StatementCommand {
    /// Leaves the wallet in the devnet's directory.
    pub fn run(self) -> Result<StatementReport> {
        let (devnet, sale_count) = (open_devnet(&self.directory)?, self.sale_count);
        let wallet_directory = block_on(create_shop(&devnet, sale_count))?;
        let fees = sale_count.div_ceil(SALES_PER_SWEEP) * devnet.network().genesis.fee.0;
        let sales: u64 = (0..sale_count).map(get_sale_amount).sum();
        let expected_balance = Amount(sales.saturating_sub(fees)).to_string();
        let (mut seconds, mut violations) = (Vec::new(), Vec::new());
        for _ in 0..RUN_COUNT {
            let started_at = Instant::now();
            let output = run_statement(&devnet, &wallet_directory)?;
            seconds.push(started_at.elapsed().as_secs_f64());
            let statement: Value = serde_json::from_slice(&output)?;
            let (balance, count) = (
                &statement["closing_balance"],
                &statement["totals"]["sale_count"],
            );
            if *balance != expected_balance || *count != sale_count {
                violations.push(format!(
                    "closing_balance={balance} and sale_count={count}; expected {expected_balance} and {sale_count}"
                ));
            }
        }
        Ok(StatementReport {
            sale_count,
            seconds,
            core_count: get_core_count(),
            proofs: "none",
            wallet_directory,
            violations,
        })
    }
}

async fn create_shop(devnet: &Devnet, sale_count: u64) -> Result<PathBuf> {
    let (end_ms, options) = (get_unix_time_ms(), WalletOptions::default());
    let (name, platform) = (format!("bench-{end_ms}-shop"), (&options).into());
    let wallet = devnet.create_wallet(&name, ShardId(0), options).await?;
    let directory = devnet.directory().join("wallets").join(name);
    let storage = Arc::new(DirectoryStorage::open(&directory)?);
    let context = UnlockedWallet::open(storage, WALLET_PASSPHRASE, platform, |_| None)?.context;
    context.write_store(insert_tills).await?;
    let get_time_ms =
        move |index| end_ms - (sale_count - index) * DAY_COUNT * TAG_PERIOD_MS / sale_count;
    for first_index in (0..sale_count).step_by(SALES_PER_COMMIT) {
        let indexes = first_index..sale_count.min(first_index + SALES_PER_COMMIT as u64);
        (context.write_store(move |store| insert_sales(store, indexes, get_time_ms))).await?;
    }
    wallet.sync().await?;
    Ok(directory)
}

fn run_statement(devnet: &Devnet, wallet_directory: &Path) -> Result<Vec<u8>> {
    let output = Command::new(devnet.executable())
        .args(["--json", "wallet", "--dir"])
        .arg(wallet_directory)
        .arg("statement")
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .output()?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`wallet statement` failed: {stderr}"
    );
    Ok(output.stdout)
}
