//! Adds chains to a [`TestNetwork`].

use super::{TestNetwork, derive_node_seeds};
use crate::{
    chain::{ChainId, ShardId, ZoneId},
    configuration::{ApprovalScope, ApprovedConfiguration, Change, Configuration},
    digest::Digest,
    genesis::QUORUM_SIZE,
    network::NodeEndpoint,
    signature::SigningKey,
};

impl TestNetwork {
    /// Returns the next configuration, which adds a shard to each of `zones`, and those of `zones` that
    /// do not exist. The network keeps the new keys, but its genesis does not adopt the configuration.
    pub fn propose_growth(&mut self, zones: &[u8]) -> ApprovedConfiguration {
        let (genesis, mut changes) = (self.genesis.clone(), Vec::new());
        let end_zone = zones.iter().max().map_or(0, |zone| zone + 1);
        for zone in genesis.zone_count() as u8..end_zone {
            let nodes = self.add_committee(ChainId::Zone(ZoneId(zone)));
            changes.push(Change::AddZone { nodes });
        }
        for (zone, shard) in zones.iter().zip(genesis.shard_count() as u8..) {
            let treasury_key = self.derive_treasury_key(ShardId(shard));
            changes.push(Change::AddShard {
                zone: ZoneId(*zone),
                treasury: treasury_key.derive_clear_key().public_key(),
                nodes: self.add_committee(ChainId::Shard(ShardId(shard))),
            });
        }
        self.approve_changes(changes, None)
    }

    /// Returns the next configuration with `changes`, approved by a quorum of the root until 30 days
    /// after the genesis. `root_record` is the digest of the root's last recovery record.
    pub fn approve_changes(
        &self,
        changes: Vec<Change>,
        root_record: Option<Digest>,
    ) -> ApprovedConfiguration {
        let previous = self.genesis.newest_stamp();
        let mut approved = ApprovedConfiguration {
            approvals: Vec::new(),
            configuration: Configuration {
                number: previous.number + 1,
                previous_digest: previous.digest,
                expires_at_ms: self.genesis.timestamp_ms + 30 * 86_400_000,
                changes,
            },
        };
        let (seats, network_id) = (self.get_seats(ChainId::Root), *self.genesis.id());
        let scope = ApprovalScope {
            network_id,
            root_record,
        };
        for seed in &self.node_seeds[&ChainId::Root][..QUORUM_SIZE] {
            approved.add_approval(&scope, &seats, &SigningKey::from_seed(seed));
        }
        approved
    }

    fn add_committee(&mut self, chain: ChainId) -> Vec<NodeEndpoint> {
        let seeds = derive_node_seeds(self.seed, chain);
        let nodes = seeds.iter().enumerate().map(|(index, seed)| NodeEndpoint {
            public_key: SigningKey::from_seed(seed).public_key(),
            peer_address: format!("{chain}-{index}.invalid:1"),
            api_url: format!("http://{chain}-{index}.invalid:2"),
        });
        let nodes = nodes.collect();
        self.node_seeds.insert(chain, seeds);
        nodes
    }
}
