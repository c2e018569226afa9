//! The recorded configurations that a [`Genesis`] has learned.
//!
//! The list is append-only and needs no lock to read, so all holders of one `Arc<Genesis>` see a new
//! chain at once. A chain's committee, parent and opening total never change. A lookup therefore gives
//! the same answer under every configuration that has the chain.

use std::sync::OnceLock;

use super::{Change, Configuration, ConfigurationError, DEFAULT_SHARD_WEIGHT};
use crate::{
    chain::{ChainId, ShardId, ZoneId},
    genesis::{Committee, Genesis, ShardGenesis},
    header::{ConfigurationStamp, Header},
    network::NodeEndpoint,
};

/// A linked list, oldest first. A clone learns independently of its original.
#[derive(Clone, Debug, Default)]
pub(crate) struct KnownConfigurations(OnceLock<Box<Entry>>);

#[derive(Clone, Debug)]
struct Entry {
    configuration: Configuration,
    stamp: ConfigurationStamp,
    zones: Vec<Committee>,
    shards: Vec<ShardGenesis>,
    next: KnownConfigurations,
}

impl Entry {
    fn new(configuration: &Configuration, stamp: ConfigurationStamp) -> Self {
        let create_committee =
            |nodes: &[NodeEndpoint]| Committee::new(nodes.iter().map(|n| n.public_key).collect());
        let (mut zones, mut shards) = (Vec::new(), Vec::new());
        for change in &configuration.changes {
            match change {
                Change::AddZone { nodes } => zones.push(create_committee(nodes)),
                Change::AddShard {
                    zone,
                    treasury,
                    nodes,
                } => shards.push(ShardGenesis {
                    zone: *zone,
                    treasury: *treasury,
                    committee: create_committee(nodes),
                    accounts: Vec::new(),
                    checkpoint: None,
                }),
                Change::SetWeight { .. } => {}
            }
        }
        Self {
            configuration: configuration.clone(),
            stamp,
            zones,
            shards,
            next: KnownConfigurations::default(),
        }
    }
}

impl Genesis {
    /// Returns the stamp of the newest known configuration.
    pub fn newest_stamp(&self) -> ConfigurationStamp {
        (self.list_entries(u64::MAX).last())
            .map_or_else(|| ConfigurationStamp::from_genesis(self), |e| e.stamp)
    }

    /// Returns the stamp of the configuration with `number`.
    pub fn get_stamp(&self, number: u64) -> Result<ConfigurationStamp, ConfigurationError> {
        let stamp = (self.list_entries(number).last())
            .map_or_else(|| ConfigurationStamp::from_genesis(self), |e| e.stamp);
        (Some(stamp).filter(|stamp| stamp.number == number))
            .ok_or(ConfigurationError::Unknown { number })
    }

    /// Returns the known configurations after the genesis, oldest first.
    pub fn list_configurations(&self) -> impl Iterator<Item = &Configuration> {
        self.list_entries(u64::MAX).map(|e| &e.configuration)
    }

    /// Returns `None` for the genesis and for an unknown `number`.
    pub fn get_configuration(&self, number: u64) -> Option<&Configuration> {
        (self.list_configurations()).find(|configuration| configuration.number == number)
    }

    /// Adopts the configuration that the final root block with `header` records, if it has one.
    pub fn adopt_recorded_configuration(&self, header: &Header) -> Result<(), ConfigurationError> {
        (header.recorded_configuration()).map_or(Ok(()), |approved| {
            self.restore_configurations([&approved.configuration])
        })
    }

    /// Adopts consecutive `configurations` from the network file or from the caller's own store.
    pub fn restore_configurations<'a>(
        &self,
        configurations: impl IntoIterator<Item = &'a Configuration>,
    ) -> Result<(), ConfigurationError> {
        for configuration in configurations {
            let number = configuration.number;
            if self.get_stamp(number).is_err() {
                let previous = self.get_stamp(number - 1)?;
                let stamp = self.check_configuration(&previous, configuration)?;
                let last_entry = self.list_entries(previous.number).last();
                let tail = last_entry.map_or(&self.configurations, |entry| &entry.next);
                (tail.0).get_or_init(|| Box::new(Entry::new(configuration, stamp)));
            }
            if self.get_stamp(number)?.digest != configuration.compute_digest() {
                return Err(ConfigurationError::Conflict { number });
            }
        }
        Ok(())
    }

    /// Returns the number of the configuration that has added `chain`: 0 for a chain of the genesis.
    pub fn find_first_configuration(&self, chain: ChainId) -> Option<u64> {
        (0..=self.newest_stamp().number)
            .find(|number| self.list_chains_at(*number).any(|other| other == chain))
    }

    /// Returns the root, the zones and the shards of the configurations up to `number`.
    pub fn list_chains_at(&self, number: u64) -> impl Iterator<Item = ChainId> + use<> {
        let zones = (0..self.list_zones_at(number).count() as u8).map(ZoneId);
        let shards = (0..self.list_shards_at(number).count() as u8).map(ShardId);
        [ChainId::Root]
            .into_iter()
            .chain(zones.map(ChainId::Zone))
            .chain(shards.map(ChainId::Shard))
    }

    /// Returns the weight with which new wallets choose `shard`.
    pub fn get_shard_weight(&self, shard: ShardId) -> u16 {
        self.get_weight_at(u64::MAX, shard)
    }

    pub(super) fn get_weight_at(&self, number: u64, shard: ShardId) -> u16 {
        let changes = (self.list_entries(number)).flat_map(|entry| &entry.configuration.changes);
        changes.fold(DEFAULT_SHARD_WEIGHT, |previous, change| match *change {
            Change::SetWeight { shard: id, weight } if id == shard => weight,
            _ => previous,
        })
    }

    pub(crate) fn list_zones_at(&self, number: u64) -> impl Iterator<Item = &Committee> {
        (self.zones.iter()).chain(self.list_entries(number).flat_map(|entry| &entry.zones))
    }

    pub(crate) fn list_shards_at(&self, number: u64) -> impl Iterator<Item = &ShardGenesis> {
        (self.shards.iter()).chain(self.list_entries(number).flat_map(|entry| &entry.shards))
    }

    fn list_entries(&self, last_number: u64) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.configurations.0.get(), |entry| entry.next.0.get())
            .map(Box::as_ref)
            .take_while(move |entry| entry.stamp.number <= last_number)
    }
}
