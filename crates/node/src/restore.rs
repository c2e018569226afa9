//! Fills the empty data directory of a node from a backup.

use crate::{
    NodeConfig, NodeError,
    chain::{HeadRecord, write_restored_head},
    process::{HISTORY_DIRECTORY, STORE_DIRECTORY, lock_key, open_history, open_store},
};
use shardnote_history::History;
use shardnote_ledger::ChainState;
use shardnote_protocol::{certificate::Certificate, network::Network};
use shardnote_store::Store;
use std::fs::{self, File};

/// Holds the store and the history until they are complete.
const STAGING_DIRECTORY: &str = "restore.tmp";

/// Calls `fill` with the node's network, an empty store and an empty history of its chain. `fill` must load
/// the entries of the head that it returns, with a certificate unless that is block 0. The node's log is neither
/// read nor written, so a node without one still counts as having lost its votes (rule START-1).
pub fn restore_data_directory<E: From<NodeError>>(
    config: &NodeConfig,
    fill: impl FnOnce(&Network, &dyn Store, &History) -> Result<(ChainState, Option<Certificate>), E>,
) -> Result<(), E> {
    let network = config.load_network()?;
    let membership = config.load_membership(&network)?;
    let _lock = lock_key(&config.key_file)?;
    let directory = &config.data_directory;
    // Without the store, a node rebuilds its state from the history.
    let names = [HISTORY_DIRECTORY, STORE_DIRECTORY];
    if let Some(path) = (names.iter().map(|name| directory.join(name))).find(|path| path.exists()) {
        return Err(NodeError::DataExists { path }.into());
    }
    let staging = NodeConfig {
        data_directory: directory.join(STAGING_DIRECTORY),
        ..config.clone()
    };
    let staging_directory = &staging.data_directory;
    if staging_directory.exists() {
        fs::remove_dir_all(staging_directory)
            .map_err(NodeError::from_file_error(staging_directory))?;
    }
    {
        let store = open_store(staging_directory)?;
        let history = open_history(&staging, &membership)?;
        let (state, certificate) = fill(&network, &*store, &history)?;
        let record = HeadRecord { state, certificate };
        (history.sync())
            .and_then(|()| write_restored_head(&network.genesis, &*store, &record))
            .map_err(NodeError::from)?;
    }
    let publish_files = || {
        for name in names {
            fs::rename(staging_directory.join(name), directory.join(name))?;
        }
        fs::remove_dir(staging_directory)?;
        File::open(directory)?.sync_all()
    };
    Ok(publish_files().map_err(NodeError::from_file_error(directory))?)
}
