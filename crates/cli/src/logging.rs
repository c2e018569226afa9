//! Log filtering and formats.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Args)]
#[command(next_help_heading = "Output")]
pub(crate) struct LogOptions {
    /// Which events to log, such as "debug" or "warn,shardnote_node=trace"
    #[arg(
        long,
        global = true,
        env = "SHARDNOTE_LOG",
        default_value = "warn,shardnote_node=info,shardnote_gateway=info"
    )]
    log_filter: String,
    /// The format of log lines
    #[arg(
        long,
        global = true,
        env = "SHARDNOTE_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
}

impl LogOptions {
    /// Installs the process's log subscriber.
    pub(crate) fn install(&self) -> Result<()> {
        let filter = EnvFilter::try_new(&self.log_filter)
            .with_context(|| format!("log_filter={:?} is invalid", self.log_filter))?;
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_ansi(std::io::stderr().is_terminal())
            .log_internal_errors(false)
            .with_writer(std::io::stderr);
        match self.log_format {
            LogFormat::Text => builder.init(),
            LogFormat::Json => builder.json().init(),
        }
        Ok(())
    }
}
