//! The backup's network file, with which the nodes' keys suffice for a restore.

use std::{fs, io, path::PathBuf};

use shardnote_protocol::{
    configuration::ConfigurationError, key_change::KeyChange, network::Network,
};

use crate::{BackupDirectory, BackupError};

/// Writes the network file whenever the stored configurations or key changes differ from its own.
pub(crate) struct NetworkFile {
    directory: BackupDirectory,
    network: Network,
    /// The configuration number and the key changes that this process has written last.
    saved_contents: Option<(u64, Vec<KeyChange>)>,
}

impl BackupDirectory {
    /// Returns the path of the backup's network file.
    pub fn get_network_path(&self) -> PathBuf {
        self.0.join("network.toml")
    }
}

impl NetworkFile {
    /// `network` may be older than the saved file, so its genesis adopts the saved configurations.
    pub fn open(directory: BackupDirectory, mut network: Network) -> Result<Self, BackupError> {
        let path = directory.get_network_path();
        match fs::read_to_string(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
            result => {
                let saved = Network::from_toml(&result.map_err(BackupError::from_io(&path))?)
                    .map_err(|error| BackupError::from_damage(&path, error))?;
                let network_id = *saved.genesis.id();
                if network_id != *network.genesis.id() {
                    return Err(BackupError::OtherNetwork { network_id });
                }
                match (network.genesis).restore_configurations(saved.genesis.list_configurations())
                {
                    Err(ConfigurationError::Conflict { number }) => {
                        return Err(BackupError::UndoneConfiguration { number });
                    }
                    result => result.map_err(|error| BackupError::from_damage(&path, error))?,
                }
                for endpoint in saved.nodes {
                    if (network.nodes.iter()).all(|node| node.public_key != endpoint.public_key) {
                        network.nodes.push(endpoint);
                    }
                }
            }
        }
        Ok(Self {
            directory,
            network,
            saved_contents: None,
        })
    }

    /// Saves the known configurations up to `number`, and the `key_changes` of their chains.
    pub fn save(&mut self, number: u64, key_changes: &[KeyChange]) -> Result<(), BackupError> {
        let number = number.min(self.network.genesis.newest_stamp().number);
        let contents = Some((number, key_changes.to_vec()));
        if contents == self.saved_contents {
            return Ok(());
        }
        let path = self.directory.get_network_path();
        let mut network = self.network.limit_configurations(number);
        let is_listed = |change: &&KeyChange| network.genesis.get_committee(change.chain).is_some();
        let key_changes = key_changes.iter().filter(is_listed).cloned().collect();
        (network.set_key_changes(key_changes))
            .map_err(|error| BackupError::from_damage(&path, error))?;
        (self.directory)
            .publish_file(&path, |file| file.write_all(network.to_toml().as_bytes()))?;
        self.saved_contents = contents;
        Ok(())
    }
}
