//! Rule CONFIG-2: what a configuration may change.

use std::collections::BTreeSet;

use super::{
    Change, Configuration, ConfigurationError, DEFAULT_SHARD_WEIGHT, MAX_CONFIGURATION_COUNT,
    MAX_CONFIGURATION_SIZE, MAX_GROWN_CHILD_COUNT,
};
use crate::{
    chain::{ChainId, MAX_SHARD_COUNT, ShardId, ZoneId},
    encoding::get_encoded_size,
    genesis::{COMMITTEE_SIZE, Genesis},
    header::ConfigurationStamp,
    network::NodeEndpoint,
    signature::PublicKey,
};

/// The network while the changes of a configuration are applied.
struct Topology {
    /// By zone.
    child_counts: Vec<usize>,
    /// By shard.
    weights: Vec<u16>,
    node_keys: BTreeSet<PublicKey>,
}

impl Genesis {
    /// Checks that `configuration` may follow the one with the `previous` stamp, and returns its stamp.
    /// The result does not depend on any later configuration that is known.
    pub fn check_configuration(
        &self,
        previous: &ConfigurationStamp,
        configuration: &Configuration,
    ) -> Result<ConfigurationStamp, ConfigurationError> {
        let (number, previous_number) = (configuration.number, previous.number);
        if number != previous_number + 1 || configuration.previous_digest != previous.digest {
            return Err(ConfigurationError::NotNext {
                number,
                previous_number,
            });
        }
        let size = get_encoded_size(configuration);
        if number > MAX_CONFIGURATION_COUNT {
            return Err(ConfigurationError::TooMany);
        } else if size > MAX_CONFIGURATION_SIZE {
            return Err(ConfigurationError::TooLarge { size });
        } else if configuration.changes.is_empty() {
            return Err(ConfigurationError::Empty);
        }
        let mut topology = Topology::load(self, previous_number)?;
        (configuration.changes.iter()).try_for_each(|change| topology.apply_change(change))?;
        if let Some(index) = topology.child_counts.iter().position(|count| *count == 0) {
            let chain = ChainId::Zone(ZoneId(index as u8));
            return Err(ConfigurationError::EmptyZone { chain });
        } else if topology.weights.iter().all(|weight| *weight == 0) {
            return Err(ConfigurationError::NoOpenShard);
        }
        Ok(ConfigurationStamp {
            number,
            digest: configuration.compute_digest(),
            ..*previous
        })
    }
}

impl Topology {
    fn load(genesis: &Genesis, number: u64) -> Result<Self, ConfigurationError> {
        genesis.get_stamp(number)?;
        let mut child_counts = vec![0; genesis.list_zones_at(number).count()];
        let mut weights = Vec::new();
        for (shard, index) in genesis.list_shards_at(number).zip(0..) {
            child_counts[usize::from(shard.zone.0)] += 1;
            weights.push(genesis.get_weight_at(number, ShardId(index)));
        }
        let committees = (genesis.list_chains_at(number)).filter_map(|c| genesis.get_committee(c));
        Ok(Self {
            child_counts,
            weights,
            node_keys: committees.flat_map(|c| c.members.iter().copied()).collect(),
        })
    }

    fn apply_change(&mut self, change: &Change) -> Result<(), ConfigurationError> {
        match *change {
            Change::AddZone { ref nodes } => {
                let zone_count = self.child_counts.len();
                if zone_count >= MAX_GROWN_CHILD_COUNT {
                    let chain = ChainId::Root;
                    return Err(ConfigurationError::TooManyChildren { chain });
                }
                self.child_counts.push(0);
                self.add_committee(ChainId::Zone(ZoneId(zone_count as u8)), nodes)
            }
            Change::AddShard {
                zone,
                treasury,
                ref nodes,
            } => {
                if self.weights.len() == MAX_SHARD_COUNT {
                    return Err(ConfigurationError::TooManyShards);
                }
                let chain = ChainId::Zone(zone);
                let child_count = (self.child_counts.get_mut(usize::from(zone.0)))
                    .ok_or(ConfigurationError::UnknownChain { chain })?;
                if *child_count >= MAX_GROWN_CHILD_COUNT {
                    return Err(ConfigurationError::TooManyChildren { chain });
                }
                *child_count += 1;
                let chain = ChainId::Shard(ShardId(self.weights.len() as u8));
                if !treasury.is_valid() {
                    return Err(ConfigurationError::InvalidTreasury { chain });
                }
                self.weights.push(DEFAULT_SHARD_WEIGHT);
                self.add_committee(chain, nodes)
            }
            Change::SetWeight { shard, weight } => {
                let chain = ChainId::Shard(shard);
                *(self.weights.get_mut(usize::from(shard.0)))
                    .ok_or(ConfigurationError::UnknownChain { chain })? = weight;
                Ok(())
            }
        }
    }

    fn add_committee(
        &mut self,
        chain: ChainId,
        nodes: &[NodeEndpoint],
    ) -> Result<(), ConfigurationError> {
        let mut keys = nodes.iter().map(|node| node.public_key);
        if nodes.len() != COMMITTEE_SIZE
            || !keys.clone().is_sorted()
            || !keys.clone().all(|key| key.is_valid())
        {
            return Err(ConfigurationError::Committee { chain });
        }
        match keys.find(|key| !self.node_keys.insert(*key)) {
            Some(key) => Err(ConfigurationError::RepeatedKey { chain, key }),
            None => Ok(()),
        }
    }
}
