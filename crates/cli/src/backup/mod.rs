//! `shardnote backup`, `backup verify` and `restore`.

mod directories;
mod gateways;
mod record;
mod restore;
mod scrub;
mod verify;

use std::collections::BTreeMap;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use shardnote_api::ChainTip;
use shardnote_backup::{Backup, BackupDirectory, ClaimedTip, Manifest};
use shardnote_command::{get_unix_time_ms, output::Report};
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, network::Network};

pub(crate) use self::directories::LocalSource;
pub use self::restore::RestoreCommand;

/// The arguments of `shardnote backup`.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BackupCommand {
    #[command(subcommand)]
    subcommand: Option<BackupSubcommand>,
    #[command(flatten)]
    record: record::RecordCommand,
}

#[derive(Subcommand)]
enum BackupSubcommand {
    /// Rehearse the restore of every chain, without any gateway or key
    Verify(verify::VerifyCommand),
}

impl BackupCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        match self.subcommand {
            Some(BackupSubcommand::Verify(command)) => command.run(),
            None => self.record.run(),
        }
    }
}

/// Opens the increment with `sequence`, or else the newest one.
fn open_backup(
    directory: BackupDirectory,
    network: &Network,
    sequence: Option<u64>,
) -> Result<Backup> {
    let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
    Ok(Backup::open(
        directory,
        &committees,
        sequence,
        get_unix_time_ms(),
    )?)
}

fn convert_tips(tips: Vec<ChainTip>) -> BTreeMap<ChainId, ClaimedTip> {
    let convert_tip = |tip: ChainTip| {
        let (height, timestamp_ms) = (tip.height, tip.timestamp_ms);
        (
            tip.chain,
            ClaimedTip {
                height,
                timestamp_ms,
            },
        )
    };
    tips.into_iter().map(convert_tip).collect()
}

/// Returns the fields and the sentence by which the commands show what a backup restores.
fn describe_manifest(manifest: &Manifest) -> (Value, String) {
    let restore_time_ms = manifest.get_restore_time_ms();
    let age_ms = get_unix_time_ms().saturating_sub(restore_time_ms);
    let chains = manifest.chains.iter().map(|(chain, entry)| {
        let point = &entry.restore_point;
        json!({ "chain": chain, "height": point.height, "timestamp_ms": point.timestamp_ms })
    });
    let json = json!({
        "increment": manifest.sequence,
        "restore_time_ms": restore_time_ms,
        "age_ms": age_ms,
        "chains": Vec::from_iter(chains),
    });
    let text = format!(
        "Increment {} restores {} chains up to {}, which is {:.1} s ago.",
        manifest.sequence,
        manifest.chains.len(),
        crate::recovery::format_time(restore_time_ms),
        age_ms as f64 / 1000.0
    );
    (json, text)
}
