//! Log filtering and formats.

use std::{
    fs::{self, File},
    io::{self, IsTerminal, Write},
    path::PathBuf,
    sync::Mutex,
};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use tracing_subscriber::{EnvFilter, fmt::writer::BoxMakeWriter};

const MAX_LOG_FILE_SIZE: u64 = 4 << 20;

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
        default_value = "warn,shardnote::audit=info,shardnote_api=info,shardnote_node=info,shardnote_gateway=info,shardnote_store=info,shardnote_history=info"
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
    /// Log to this file instead of stderr. At 4 MiB its contents move to FILE.1
    #[arg(long, global = true, value_name = "FILE")]
    log_file: Option<PathBuf>,
}

/// A log that keeps at most twice `max_size` bytes.
struct BoundedLog {
    path: PathBuf,
    file: File,
    max_size: u64,
}

impl LogOptions {
    /// Installs the process's log subscriber.
    pub(crate) fn install(&self) -> Result<()> {
        let filter = EnvFilter::try_new(&self.log_filter)
            .with_context(|| format!("log_filter={:?} is invalid", self.log_filter))?;
        let writer = match self.log_file.clone() {
            Some(path) => {
                BoxMakeWriter::new(Mutex::new(BoundedLog::open(path, MAX_LOG_FILE_SIZE)?))
            }
            None => BoxMakeWriter::new(io::stderr),
        };
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_ansi(self.log_file.is_none() && io::stderr().is_terminal())
            .log_internal_errors(false)
            .with_writer(writer);
        match self.log_format {
            LogFormat::Text => builder.init(),
            LogFormat::Json => builder.json().init(),
        }
        Ok(())
    }
}

impl BoundedLog {
    fn open(path: PathBuf, max_size: u64) -> Result<Self> {
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot open log_file={path:?}"))?;
        Ok(Self {
            path,
            file,
            max_size,
        })
    }
}

impl Write for BoundedLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.file.metadata()?.len() + bytes.len() as u64 > self.max_size {
            // The file is truncated instead of renamed, because stderr may be redirected to it.
            // On a full disk the copy fails, and the older lines are lost.
            let _ = fs::copy(&self.path, self.path.with_added_extension("1"));
            self.file.set_len(0)?;
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_newest_lines_within_twice_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let mut log = BoundedLog::open(path.clone(), 8).unwrap();
        for number in 100..107 {
            log.write_all(format!("{number}\n").as_bytes()).unwrap();
        }
        let read_log = |name| fs::read_to_string(path.with_file_name(name)).unwrap();
        assert_eq!(read_log("log.1"), "104\n105\n");
        assert_eq!(read_log("log"), "106\n");
    }
}
