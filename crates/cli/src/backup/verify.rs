//! `shardnote backup verify`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::Args;
use rayon::prelude::*;
use serde_json::json;
use shardnote_backup::{Backup, BackupDirectory, BackupError, RestoredChain};
use shardnote_command::{block_on, cancel_on_signal, files::read_network, output::Report};
use shardnote_protocol::chain::ChainId;
use shardnote_store::FjallStore;
use tempfile::TempDir;

use super::{describe_manifest, gateways::list_missing_keys, open_backup};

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
        let directory = BackupDirectory(self.directory);
        let network =
            read_network(&(self.network_file).unwrap_or_else(|| directory.get_network_path()))?;
        let missing_keys = list_missing_keys(&directory.0, &network.genesis);
        let backup = open_backup(directory, &network, self.sequence)?;
        let chains = Vec::from_iter(backup.manifest().chains.keys().copied());
        let results: Vec<_> = (chains.into_par_iter())
            .map(|chain| (chain, rehearse_restore(&backup, chain, work_directory)))
            .collect();
        let (mut errors, mut states) = (
            backup.list_damaged_files(self.sequence.is_none()),
            BTreeMap::new(),
        );
        for (chain, result) in results {
            let result = result?;
            errors.extend(backup.check_key_changes(chain, &network.key_changes).err());
            match result {
                Ok(restored) => {
                    errors.extend(restored.damage);
                    states.insert(chain, restored.state);
                }
                Err(error) => errors.push(error),
            }
        }
        let mut problems = Vec::from_iter(errors.iter().map(ToString::to_string));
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
        let mut unsealed_blocks = Vec::new();
        let root = states.get(&ChainId::Root);
        for decided in root.into_iter().flat_map(|root| root.shard_statuses()) {
            let chain = ChainId::Shard(decided.shard);
            if let Some(status) = states
                .get(&chain)
                .and_then(|state| state.header.shard_status())
                && status.batch_count > decided.batch_count
            {
                let (first_height, last_height) = (decided.height + 1, status.height);
                summary += &format!(
                    "\nIt has no seal for blocks {first_height} to {last_height} of {chain}, so a restore refunds their payments to other shards."
                );
                unsealed_blocks.push(json!({ "chain": chain, "first_height": first_height, "last_height": last_height }));
            }
        }
        json["unsealed_blocks"] = unsealed_blocks.into();
        json["pending_chains"] = json!(pending_chains);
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

/// Executes `chain` from its newest usable snapshot. A failure of `work_directory` is the outer error, because
/// it says nothing about the backup.
fn rehearse_restore(
    backup: &Backup,
    chain: ChainId,
    work_directory: &Path,
) -> Result<Result<RestoredChain, BackupError>> {
    let path = work_directory.join(chain.to_string());
    let run_rehearsal = || {
        let result = backup.restore_chain(chain, &FjallStore::open(&path)?, None);
        std::fs::remove_dir_all(&path)?;
        match result {
            Err(BackupError::Store(error)) => Err(error.into()),
            result => anyhow::Ok(result),
        }
    };
    run_rehearsal().with_context(|| {
        format!("cannot keep the state of chain={chain} in {path:?}; pass another --work-dir")
    })
}
