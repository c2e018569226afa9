//! The `shardnote-bench` binary.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use shardnote_bench::report::Report;
use tracing_subscriber::EnvFilter;

/// Load, fault and cryptography benchmarks of shardnote.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print the result as one JSON object.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Compare proving, verification and scanning with Orchard on one core.
    Crypto,
}

fn run_command(command: Command) -> anyhow::Result<Report> {
    match command {
        Command::Crypto => Report::new(&shardnote_bench::crypto::run()?),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let filter = EnvFilter::try_from_default_env()
        .unwrap_or_else(|_| EnvFilter::new("error,shardnote_bench=info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .with_writer(std::io::stderr)
        .init();
    match run_command(arguments.command) {
        Ok(report) => {
            let text = if arguments.json {
                report.to_json()
            } else {
                report.to_text()
            };
            println!("{text}");
            ExitCode::from(u8::from(report.has_violations()))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
