//! Backups and data directories on this machine, as sources of a backup or a recovery.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context, Result};
use shardnote_api::ChainTip;
use shardnote_backup::{Backup, BackupDirectory, BackupError, ClaimedTip, FrameSource};
use shardnote_command::files::read_network;
use shardnote_history::History;
use shardnote_protocol::{block::Block, certificate::Segment, chain::ChainId, network::Network};

use super::open_backup;

/// A directory whose files are only read.
pub(crate) struct LocalSource {
    name: String,
    blocks: Blocks,
}

enum Blocks {
    /// Those in the data directory of a node or a gateway.
    Histories(BTreeMap<ChainId, Arc<History>>),
    /// What `shardnote backup` writes, as of the newest readable increment.
    Increments {
        backup: Box<Backup>,
        /// Whether a later increment is unreadable, and may hold later blocks.
        has_lost_increment: bool,
    },
}

impl LocalSource {
    /// Of a data directory, it opens those of `chains` that it holds, and at least one.
    pub fn open(
        directory: &Path,
        network: &Network,
        chains: impl Iterator<Item = ChainId>,
    ) -> Result<Self> {
        let open_blocks = || -> Result<Blocks> {
            let backup_directory = BackupDirectory(directory.to_owned());
            if !backup_directory.holds_backup()? {
                return open_histories(&directory.join("history"), network, chains)
                    .map(Blocks::Histories);
            }
            let saved = read_network(&backup_directory.get_network_path())?;
            let network_id = saved.genesis.id();
            anyhow::ensure!(
                network_id == network.genesis.id(),
                "it belongs to another network, with network_id={network_id}"
            );
            open_increments(&backup_directory, &saved)
        };
        Ok(Self {
            name: format!("directory={directory:?}"),
            blocks: open_blocks()
                .with_context(|| format!("cannot read the backup in {directory:?}"))?,
        })
    }

    pub fn list_tips(&self) -> Vec<ChainTip> {
        match &self.blocks {
            Blocks::Histories(histories) => {
                Vec::from_iter(histories.iter().map(|(&chain, history)| ChainTip {
                    chain,
                    height: history.head_height(),
                    timestamp_ms: history.head().map_or(0, |head| head.context.timestamp_ms),
                    claimed_height: history.get_claimed_height().ok(),
                }))
            }
            Blocks::Increments {
                backup,
                has_lost_increment,
            } => Vec::from_iter(
                backup
                    .manifest()
                    .chains
                    .iter()
                    .map(|(&chain, entry)| ChainTip {
                        chain,
                        height: entry.tip.height,
                        timestamp_ms: entry.tip.timestamp_ms,
                        claimed_height: (!has_lost_increment).then_some(entry.tip.height),
                    }),
            ),
        }
    }
}

/// Opens the newest increment whose manifest is readable.
fn open_increments(directory: &BackupDirectory, network: &Network) -> Result<Blocks> {
    let last_sequence = directory.find_last_sequence()?;
    let mut sequence = last_sequence;
    loop {
        let error = match open_backup(directory.clone(), network, sequence) {
            Ok(backup) => {
                return Ok(Blocks::Increments {
                    backup: Box::new(backup),
                    has_lost_increment: sequence != last_sequence,
                });
            }
            Err(error) => error,
        };
        sequence = sequence.and_then(|sequence| sequence.checked_sub(1));
        if sequence.is_none() || !error.downcast_ref().is_some_and(BackupError::is_lost_file) {
            return Err(error);
        }
    }
}

/// A gateway has a subdirectory of `path` for each chain, and a node has its chain in `path` itself.
fn open_histories(
    path: &Path,
    network: &Network,
    chains: impl Iterator<Item = ChainId>,
) -> Result<BTreeMap<ChainId, Arc<History>>> {
    let (mut histories, mut first_error) = (BTreeMap::new(), None);
    let open_history = |path, chain| History::open_read_only(path, network.genesis.clone(), chain);
    for chain in chains {
        let chain_path = path.join(chain.to_string());
        let result = match chain_path.try_exists()? {
            true => Ok(open_history(chain_path, chain)?),
            // This fails for every chain but that of the node.
            false => open_history(path.to_owned(), chain),
        };
        match result {
            Ok(history) => drop(histories.insert(chain, history)),
            Err(error) => drop(first_error.get_or_insert(error)),
        }
    }
    match first_error.filter(|_| histories.is_empty()) {
        Some(error) => Err(error.into()),
        None => Ok(histories),
    }
}

/// A directory with the chains of all known configurations. Its own blocks, or those of another source, can record a
/// further one, and before that it may hold no known chain at all.
pub(super) struct DirectorySource {
    name: String,
    directory: PathBuf,
    /// The recorder shares its genesis.
    network: Network,
    opened: Mutex<Option<OpenedDirectory>>,
}

struct OpenedDirectory {
    configuration_number: u64,
    result: Result<Arc<LocalSource>, String>,
}

impl DirectorySource {
    pub fn new(directory: &Path, network: &Network) -> Self {
        Self {
            name: format!("directory={directory:?}"),
            directory: directory.to_owned(),
            network: network.clone(),
            opened: Mutex::default(),
        }
    }

    fn open_known_chains(&self) -> Result<Arc<LocalSource>, String> {
        let mut guard = self.opened.lock().unwrap_or_else(PoisonError::into_inner);
        let genesis = &self.network.genesis;
        let configuration_number = genesis.newest_stamp().number;
        guard.take_if(|opened| opened.configuration_number != configuration_number);
        let opened = guard.get_or_insert_with(|| OpenedDirectory {
            configuration_number,
            result: LocalSource::open(&self.directory, &self.network, genesis.list_chains())
                .map(Arc::new)
                .map_err(|error| format!("{error:#}")),
        });
        opened.result.clone()
    }
}

impl FrameSource for DirectorySource {
    fn name(&self) -> &str {
        &self.name
    }

    fn is_local(&self) -> bool {
        true
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        self.open_known_chains()?.fetch_tips()
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        self.open_known_chains()?.fetch_frame(chain, heights)
    }
}

impl FrameSource for LocalSource {
    fn name(&self) -> &str {
        &self.name
    }

    fn is_local(&self) -> bool {
        true
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        Ok(super::convert_tips(self.list_tips()))
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        match &self.blocks {
            Blocks::Histories(histories) => Ok((histories.get(&chain))
                .map_or_else(Vec::new, |history| history.read_frame(heights))),
            Blocks::Increments { backup, .. } => {
                (backup.read_frame(chain, heights)).map_err(|error| error.to_string())
            }
        }
    }
}
