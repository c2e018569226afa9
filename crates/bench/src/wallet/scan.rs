//! A scan wallet on 4 cores catches up with epochs at the peak rate, through a real gateway.
//!
//! The blocks are certified, but their outputs are random and their proofs empty: a wallet reads
//! neither proofs nor other members' plaintexts.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::Path,
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    sys::{
        resource::{UsageWho, getrusage},
        time::TimeValLike,
    },
    unistd::Pid,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardnote_api::{ClientOptions, GatewayClient, Limits};
use shardnote_command::output::print_progress;
use shardnote_devnet::WALLET_PASSPHRASE;
use shardnote_gateway::{Gateway, GatewayConfig};
use shardnote_ledger::testing::TestLedger;
use shardnote_load::network::find_shardnote_executable;
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ShardId},
    keys::Mnemonic,
    testing::TestNetwork,
    transaction::Shape,
};
use shardnote_wallet::{KeyDerivation, Wallet, WalletOptions, WalletSetup};

use crate::replay::{ReplayedLedger, generate_transaction};

const SHARD_COUNT: u8 = 16;
const ZONE_COUNT: u8 = 8;
const EPOCH_OUTPUT_COUNT: usize = 40_000;
const CORE_COUNT: usize = 4;
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(300);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize)]
pub(super) struct ScanReport {
    scan_output_count: usize,
    scan_core_count: usize,
    /// By the wall clock, from the start of `shardnote wallet sync` to its exit.
    scan_outputs_per_second: u64,
    scan_outputs_per_cpu_second: u64,
    /// The peak resident memory after each quarter of the scan's duration.
    scan_peak_memory_bytes: Vec<u64>,
}

/// Returns the ledger with its number of outputs.
fn generate_ledger(epoch_count: u64) -> Result<(TestLedger, usize)> {
    let network = TestNetwork::with_parameters(1, SHARD_COUNT, ZONE_COUNT, |parameters| {
        parameters.fee = Amount(0)
    });
    let (mut ledger, mut rng) = (TestLedger::new(network), ChaCha8Rng::seed_from_u64(1));
    let block_output_count = EPOCH_OUTPUT_COUNT / usize::from(SHARD_COUNT);
    let transaction_count = block_output_count.div_ceil(Shape::Payout.output_count());
    let mut output_count = 0;
    for _ in 0..epoch_count {
        ledger.advance_epoch(&[]);
        for shard in (0..SHARD_COUNT).map(ShardId) {
            let transactions = (0..transaction_count).map(|_| {
                Arc::new(generate_transaction(
                    &ledger,
                    shard,
                    Shape::Payout,
                    &mut rng,
                ))
            });
            ledger.save_transactions(shard, &transactions.collect::<Vec<_>>())?;
            output_count += transaction_count * Shape::Payout.output_count();
        }
    }
    ledger.advance_epoch(&[]);
    Ok((ledger, output_count))
}

/// Serves `ledger` through a gateway, and returns once it has every block.
async fn start_gateway(ledger: TestLedger, network_file: &Path) -> Result<()> {
    let chains = ledger.chains.iter();
    let heights: BTreeMap<_, _> = chains
        .map(|(&id, chain)| (id, chain.state.header.height))
        .collect();
    let mut network = ReplayedLedger::new(ledger).serve_chains().await?;
    fs::write(network_file, network.to_toml())?;
    let gateway = Gateway::open(GatewayConfig {
        table_cache_bytes: Some(0),
        limits: Limits::for_bulk_clients(),
        ..GatewayConfig::new(
            network_file.into(),
            network_file.with_file_name("gateway"),
            SocketAddr::from(([127, 0, 0, 1], 0)),
        )
    });
    let gateway = gateway.await?;
    let url = format!("http://{}", gateway.get_local_address()?);
    network.gateways.push(url.clone());
    fs::write(network_file, network.to_toml())?;
    tokio::spawn(gateway.serve());
    let client = GatewayClient::new(&url, network.genesis.id(), &ClientOptions::default())?;
    let deadline = Instant::now() + GATEWAY_TIMEOUT;
    while (client.list_chain_tips().await?.iter()).any(|tip| tip.height < heights[&tip.chain]) {
        ensure!(
            Instant::now() < deadline,
            "the gateway is behind after timeout={GATEWAY_TIMEOUT:?}"
        );
        tokio::time::sleep(10 * SAMPLE_INTERVAL).await;
    }
    Ok(())
}

/// Limits the calling thread and its future children to some cores, and returns their number.
fn restrict_cores() -> Result<usize> {
    let (allowed, mut selected) = (sched_getaffinity(Pid::from_raw(0))?, CpuSet::new());
    let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
    let cores: Vec<_> = cores.take(CORE_COUNT).collect();
    cores.iter().try_for_each(|&core| selected.set(core))?;
    sched_setaffinity(Pid::from_raw(0), &selected)?;
    Ok(cores.len())
}

fn read_peak_memory_bytes(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

fn read_child_cpu_seconds() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}

fn run_sync(
    wallet_directory: &Path,
    output_count: usize,
    expected_height: u64,
) -> Result<ScanReport> {
    let scan_core_count = restrict_cores()?;
    let (started_at, start_cpu_seconds) = (Instant::now(), read_child_cpu_seconds()?);
    let mut child = Command::new(find_shardnote_executable()?)
        .args(["--json", "wallet", "--dir"])
        .args([wallet_directory, Path::new("sync")])
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()?;
    let mut samples = Vec::new();
    while child.try_wait()?.is_none() {
        samples.extend(read_peak_memory_bytes(child.id()));
        std::thread::sleep(SAMPLE_INTERVAL);
    }
    let wall_seconds = started_at.elapsed().as_secs_f64();
    let result: serde_json::Value = serde_json::from_slice(&child.wait_with_output()?.stdout)?;
    ensure!(
        result["height"] == expected_height,
        "the wallet did not reach height={expected_height}: {result}"
    );
    let last_index = samples
        .len()
        .checked_sub(1)
        .context("no memory sample was read")?;
    Ok(ScanReport {
        scan_output_count: output_count,
        scan_core_count,
        scan_outputs_per_second: (output_count as f64 / wall_seconds) as u64,
        scan_outputs_per_cpu_second: (output_count as f64
            / (read_child_cpu_seconds()? - start_cpu_seconds))
            as u64,
        scan_peak_memory_bytes: (1..=4)
            .map(|quarter| samples[last_index * quarter / 4])
            .collect(),
    })
}

pub(super) fn measure_scan(epoch_count: u64) -> Result<ScanReport> {
    print_progress(&format!(
        "Generating {epoch_count} epochs of {EPOCH_OUTPUT_COUNT} outputs"
    ));
    let (ledger, output_count) = generate_ledger(epoch_count)?;
    let height = ledger.chains[&ChainId::Shard(ShardId(0))]
        .state
        .header
        .height;
    let directory = tempfile::tempdir()?;
    let setup = WalletSetup {
        key_derivation: KeyDerivation::Minimal,
        ..WalletSetup::new(
            directory.path().join("wallet"),
            directory.path().join("network.toml"),
            ShardId(0),
        )
    };
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(async {
        start_gateway(ledger, &setup.network_file).await?;
        let mnemonic = Mnemonic::generate(&mut rand::rng());
        Wallet::restore(
            &setup,
            &mnemonic,
            WALLET_PASSPHRASE,
            WalletOptions::default(),
        )
        .await?;
        anyhow::Ok(())
    })?;
    print_progress("Scanning");
    let scan = std::thread::spawn(move || run_sync(&setup.directory, output_count, height));
    scan.join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
