//! The commands of the `shardnote` binary.

mod logging;
pub mod output;

use anyhow::Result;
use clap::Parser;
use serde_json::json;

use crate::output::Report;

/// A sharded payments ledger that hides amounts and parties.
#[derive(Parser)]
#[command(name = "shardnote", version)]
pub enum Command {
    /// Print the completion script of a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Completions { shell } => generate_completions(shell),
        }
    }
}

fn generate_completions(shell: clap_complete::Shell) -> Result<Report> {
    let mut script = Vec::new();
    let mut command = output::build_command_line::<Command>();
    clap_complete::generate(shell, &mut command, "shardnote", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Report::new(json!({ "script": script }), script))
}

/// Runs `future` on a new runtime. Commands are synchronous, because a node owns its runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // A cancelled command must not wait for its blocking tasks, such as a proof.
    runtime.shutdown_background();
    result
}
