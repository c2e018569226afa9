//! `shardnote restore`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use shardnote_backup::BackupDirectory;
use shardnote_command::output::{Report, print_progress};
use shardnote_node::{NodeConfig, restore_data_directory};

use super::open_backup;
use crate::recovery::format_time;

/// The arguments of `shardnote restore`.
#[derive(Args)]
pub struct RestoreCommand {
    /// The backup's directory, which is only read
    #[arg(long = "from", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The configuration file of the node, which must be stopped and have no data
    #[arg(long = "config", value_name = "FILE")]
    config_file: PathBuf,
    /// Restore the backup as of this increment [default: the newest]
    #[arg(long = "increment", value_name = "NUMBER")]
    sequence: Option<u64>,
    /// Restore the node although old blocks are damaged. Wallets work only if another node or a gateway has them
    #[arg(long)]
    allow_missing_blocks: bool,
}

impl RestoreCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        let mut report = None;
        restore_data_directory(
            &NodeConfig::load(&self.config_file)?,
            |network, store, history| {
                let backup = open_backup(BackupDirectory(self.directory), network, self.sequence)?;
                let (chain, sequence) = (history.chain(), backup.manifest().sequence);
                backup.check_configurations()?;
                let restored = backup.restore_chain(
                    chain,
                    store,
                    Some(&mut |segments| history.append_segments(segments)),
                )?;
                let key_error = backup.check_key_changes(chain, &network.key_changes).err();
                for error in restored.damage.iter().chain(&key_error) {
                    print_progress(&format!("warning: {error}"));
                }
                let header = &restored.state.header;
                let (height, timestamp_ms) = (header.height, header.context.timestamp_ms);
                let has_full_history = history.coverage().is_complete();
                ensure!(
                    has_full_history || self.allow_missing_blocks,
                    "the backup lacks old blocks of chain={chain}, without which no light wallet syncs and no wallet can be restored. Repair it with `shardnote backup --from`, or use another backup. If other nodes or a gateway have those blocks, pass --allow-missing-blocks"
                );
                let json = json!({
                    "chain": chain,
                    "increment": sequence,
                    "height": height,
                    "timestamp_ms": timestamp_ms,
                    "snapshot_height": restored.start_height,
                    "has_full_history": has_full_history,
                });
                let mut text = format!(
                    "Restored {chain} from increment {sequence}, up to height {height} of {}.",
                    format_time(timestamp_ms)
                );
                if !has_full_history {
                    text += "\nSome old blocks are missing. The node fetches them if another node or a gateway has them.";
                }
                report = Some(Report::new(
                    json,
                    text + "\nStart the node without --initialize.",
                ));
                anyhow::Ok((restored.state, restored.certificate))
            },
        )?;
        Ok(report.expect("the restore has succeeded"))
    }
}
