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

    /// Makes the genesis of `network`, which may be older than the saved file, adopt the saved configurations.
    /// Returns the saved file, if there is one.
    pub fn adopt_configurations(&self, network: &Network) -> Result<Option<Network>, BackupError> {
        let path = self.get_network_path();
        let text = match fs::read_to_string(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(BackupError::from_io(&path))?,
        };
        let saved =
            Network::from_toml(&text).map_err(|error| BackupError::from_damage(&path, error))?;
        let network_id = *saved.genesis.id();
        if network_id != *network.genesis.id() {
            return Err(BackupError::OtherNetwork { network_id });
        }
        match (network.genesis).restore_configurations(saved.genesis.list_configurations()) {
            Ok(()) => Ok(Some(saved)),
            Err(ConfigurationError::Conflict { number }) => {
                Err(BackupError::UndoneConfiguration { number })
            }
            Err(error) => Err(BackupError::from_damage(&path, error)),
        }
    }
}

impl NetworkFile {
    /// Keeps the saved endpoints of the keys that `network` lacks.
    pub fn open(directory: BackupDirectory, mut network: Network) -> Result<Self, BackupError> {
        for endpoint in directory
            .adopt_configurations(&network)?
            .into_iter()
            .flat_map(|saved| saved.nodes)
        {
            if (network.nodes.iter()).all(|node| node.public_key != endpoint.public_key) {
                network.nodes.push(endpoint);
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
