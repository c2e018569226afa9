//! The `shardnote-bench` binary.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use shardnote_bench::{
    catch_up::CatchUpCommand, crypto, history::HistoryCommand, latency::LatencyCommand,
    parents::ParentsCommand, payday::PaydayCommand, report::create_report,
    statement::StatementCommand, store::StoreCommand, wallet::WalletCommand,
};
use shardnote_command::output::{Report, run_program};
use shardnote_faults::{FaultsCommand, flood::FloodCommand};
use shardnote_load::{LoadCommand, MergeCommand, network::NetworkCommand};
use shardnote_privacy::PrivacyCommand;
use shardnote_simulation::{Setup, SimulationOptions};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Load, fault and cryptography benchmarks of shardnote.
#[derive(Parser)]
#[command(name = "shardnote-bench", version)]
enum Command {
    /// Measure settlement under open-loop load, and check the history
    Load(Box<LoadCommand>),
    /// Combine the results of the generators that shared one run
    Merge(MergeCommand),
    /// Generate and start a benchmark network on several hosts
    #[command(subcommand)]
    Network(NetworkCommand),
    /// Measure the capacity of a real zone and root, whose children are mocks
    Parents(ParentsCommand),
    /// Kill, pause, partition and damage real processes under load, and check the history
    Faults(Box<FaultsCommand>),
    /// Send invalid, oversized and repeated requests to a new local network under load
    Flood(FloodCommand),
    /// Search recordings for private values, and try to link payments
    Privacy(PrivacyCommand),
    /// Time payments with real proofs on an idle network
    Latency(LatencyCommand),
    /// Time `wallet payroll` with real proofs on a running devnet, and check every wage
    Payroll(PaydayCommand),
    /// Time `wallet send --all` from many small notes, with real proofs on a running devnet
    Sweep(PaydayCommand),
    /// Time `wallet statement` over a synthetic history of many sales, on a running devnet
    Statement(StatementCommand),
    /// Compare proving, verification and scanning with Orchard on one core
    Crypto,
    /// Check and insert nullifiers in one large store
    Store(StoreCommand),
    /// Measure the disk growth of each role and the cost of a backfill, on modelled chains
    History(HistoryCommand),
    /// Measure the traffic and gateway time of light wallets, and the speed of a scan wallet
    Wallet(WalletCommand),
    /// Check a light wallet's balance and traffic after many payments, weeks offline and operator faults
    CatchUp(CatchUpCommand),
    /// Run all three tiers in simulated time under faults, once for each seed
    Simulate(SimulationOptions),
}

fn run_command(command: Command) -> Result<Report> {
    shardnote_command::raise_open_file_limit();
    match command {
        Command::Load(command) => create_report(&command.run()?),
        Command::Merge(command) => create_report(&command.run()?),
        Command::Network(command) => create_report(&command.run()?),
        Command::Parents(command) => create_report(&command.run()?),
        Command::Faults(command) => create_report(&command.run()?),
        Command::Flood(command) => create_report(&command.run()?),
        Command::Privacy(command) => create_report(&command.run()?),
        Command::Latency(command) => create_report(&command.run()?),
        Command::Payroll(command) => create_report(&command.measure_payroll()?),
        Command::Sweep(command) => create_report(&command.measure_sweep()?),
        Command::Statement(command) => create_report(&command.run()?),
        Command::Wallet(command) => create_report(&command.run()?),
        Command::CatchUp(command) => create_report(&command.run()?),
        Command::Crypto => create_report(&crypto::run()?),
        Command::History(command) => create_report(&command.run()?),
        Command::Store(command) => create_report(&command.run()?),
        Command::Simulate(options) => create_report(&Setup::generate().simulate_seeds(&options)?),
    }
}

fn main() -> ExitCode {
    run_program(run_command)
}
