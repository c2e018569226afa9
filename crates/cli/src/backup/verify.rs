//! `shardnote backup verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use rayon::prelude::*;
use shardnote_backup::{Backup, BackupDirectory, BackupError};
use shardnote_command::{
    block_on, cancel_on_signal, files::read_network, get_unix_time_ms, output::Report,
};
use shardnote_devnet::NETWORK_FILE_NAME;
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker};
use shardnote_store::FjallStore;
use tempfile::TempDir;

use super::{describe_manifest, gateways::list_missing_keys};

/// The arguments of `shardnote backup verify`.
#[derive(Args)]
pub struct VerifyCommand {
    /// The backup's directory, which is only read
    #[arg(long = "from", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The network file [default: the backup's copy]
    #[arg(long = "network", value_name = "FILE")]
    network_file: Option<PathBuf>,
    /// Verify the backup as of this increment [default: the newest]
    #[arg(long = "increment", value_name = "NUMBER")]
    sequence: Option<u64>,
    /// Where to keep the state of one chain for each core [default: the system's temporary directory]
    #[arg(long = "work-dir", value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
}

impl VerifyCommand {
    pub fn run(self) -> Result<Report> {
        let parent = (self.work_directory.clone()).unwrap_or_else(std::env::temp_dir);
        let work_directory = TempDir::with_prefix_in("shardnote-backup-", &parent)
            .with_context(|| format!("cannot create a directory in {parent:?}"))?;
        let path = work_directory.path().to_owned();
        block_on(cancel_on_signal(async {
            tokio::task::spawn_blocking(move || self.verify_backup(&path)).await?
        }))
    }

    fn verify_backup(self, work_directory: &Path) -> Result<Report> {
        let network = read_network(
            &(self.network_file).unwrap_or_else(|| self.directory.join(NETWORK_FILE_NAME)),
        )?;
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let missing_keys = list_missing_keys(&self.directory, &network.genesis);
        let backup = Backup::open(
            BackupDirectory(self.directory),
            &committees,
            self.sequence,
            get_unix_time_ms(),
        )?;
        let chains = Vec::from_iter(backup.manifest().chains.keys().copied());
        let mut problems: Vec<_> = (chains.into_par_iter())
            .flat_map_iter(|chain| {
                rehearse_restore(&backup, chain, work_directory).unwrap_or_else(|error| vec![error])
            })
            .map(|error| error.to_string())
            .collect();
        problems.extend(
            missing_keys
                .iter()
                .map(|shape| format!("the {shape} proving key is missing or damaged")),
        );
        problems.sort_unstable();
        problems.dedup();

        let (mut json, mut summary) = describe_manifest(backup.manifest());
        let pending_chains = backup.list_pending_chains();
        for chain in &pending_chains {
            summary += &format!(
                "\nIt has no block of the added chain {chain}, which a restore starts from its beginning."
            );
        }
        json["pending_chains"] = serde_json::json!(pending_chains);
        let (is_ok, network_id) = (problems.is_empty(), network.genesis.id());
        let text = match is_ok {
            true => format!("Network {network_id}\n{summary}\nThe backup is intact."),
            false => format!(
                "Network {network_id}\n{}\nThe backup is DAMAGED.",
                problems.join("\n")
            ),
        };
        (json["ok"], json["problems"]) = (is_ok.into(), problems.into());
        json["network_id"] = network_id.to_string().into();
        Ok(Report::new(json, text).with_success(is_ok))
    }
}

/// Returns the damage that a restore of `chain` does without.
fn rehearse_restore(
    backup: &Backup<'_>,
    chain: ChainId,
    work_directory: &Path,
) -> Result<Vec<BackupError>, BackupError> {
    let path = work_directory.join(chain.to_string());
    let result = backup.restore_chain(chain, &FjallStore::open(&path)?, Some(&mut |_| Ok(())));
    std::fs::remove_dir_all(&path).map_err(|cause| BackupError::File { path, cause })?;
    Ok(result?.damage)
}
