//! Turns the arguments of `config propose` into changes, and changes into text.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    configuration::{Change, Configuration},
    genesis::{COMMITTEE_SIZE, Genesis},
    network::{Network, NodeEndpoint},
    peer_address::PeerAddress,
    signature::PublicKey,
};

use crate::genesis::read_committees;

/// What a proposal changes.
#[derive(Args)]
pub struct ChangeArguments {
    /// Add the next shard to this zone, with this account for its fees; may be repeated. A zone that
    /// does not exist is added too
    #[arg(long = "add-shard", value_name = "ZONE:TREASURY", value_parser = parse_shard,
          requires = "descriptor_directory", required_unless_present = "weights")]
    shards: Vec<(ZoneId, PublicKey)>,
    /// The directory that holds the *.descriptor.toml of every new node
    #[arg(long = "descriptors", value_name = "DIRECTORY", requires = "shards")]
    descriptor_directory: Option<PathBuf>,
    /// Set how often new wallets choose a shard; may be repeated. Each starts with 100, and 0 closes it
    #[arg(long = "weight", value_name = "SHARD=WEIGHT", value_parser = parse_weight)]
    weights: Vec<(ShardId, u16)>,
    /// Allow an operator, host or site more than 3 seats of a committee
    #[arg(long = "test-network")]
    is_test_network: bool,
}

fn parse_shard(text: &str) -> Result<(ZoneId, PublicKey)> {
    let (zone, treasury) =
        (text.split_once(':')).context("expected a zone index, ':' and a key")?;
    let treasury = PublicKey(hex::FromHex::from_hex(treasury)?);
    Ok((ZoneId(zone.parse()?), treasury))
}

fn parse_weight(text: &str) -> Result<(ShardId, u16)> {
    let (shard, weight) =
        (text.split_once('=')).context("expected a shard index, '=' and a weight up to 65535")?;
    Ok((ShardId(shard.parse()?), weight.parse()?))
}

impl ChangeArguments {
    /// Returns the changes to the newest configuration of `network`.
    pub(super) fn list_changes(&self, network: &Network) -> Result<Vec<Change>> {
        let mut committees = match &self.descriptor_directory {
            Some(directory) => read_committees(directory, self.is_test_network)?,
            None => Default::default(),
        };
        let mut take_committee = |chain| {
            let nodes = committees.remove(&chain).unwrap_or_default();
            ensure!(
                nodes.len() == COMMITTEE_SIZE,
                "the new chain={chain} has {} descriptors; expected {COMMITTEE_SIZE}",
                nodes.len()
            );
            Ok(nodes)
        };
        let (genesis, mut changes) = (&network.genesis, Vec::new());
        let last_zone = self.shards.iter().map(|(zone, _)| zone.0).max();
        for index in genesis.zone_count() as u8..=last_zone.unwrap_or(0) {
            let nodes = take_committee(ChainId::Zone(ZoneId(index)))?;
            changes.push(Change::AddZone { nodes });
        }
        for (&(zone, treasury), index) in self.shards.iter().zip(genesis.shard_count()..) {
            changes.push(Change::AddShard {
                zone,
                treasury,
                nodes: take_committee(format!("shard-{index}").parse()?)?,
            });
        }
        if let Some(chain) = committees.keys().next() {
            bail!("a descriptor is for chain={chain}, which this proposal does not add");
        }
        let weights = self.weights.iter();
        changes.extend(weights.map(|&(shard, weight)| Change::SetWeight { shard, weight }));
        Ok(changes)
    }
}

/// Fails if a new node has an address that is invalid or that another node has. A recorded one can only
/// be overridden in each neighbor's network file.
pub(super) fn check_endpoints(configuration: &Configuration, network: &Network) -> Result<()> {
    let old_nodes = (network.genesis.list_chains()).flat_map(|chain| network.list_endpoints(chain));
    let mut addresses =
        BTreeSet::from_iter(old_nodes.flat_map(|node| [&node.peer_address, &node.api_url]));
    for node in configuration.list_nodes() {
        node.peer_address.parse::<PeerAddress>()?;
        shardnote_api::check_url(&node.api_url)?;
        for address in [&node.peer_address, &node.api_url] {
            ensure!(
                addresses.insert(address),
                "two nodes would have address={address:?}"
            );
        }
    }
    Ok(())
}

/// Returns a line for each change. `genesis` must know the previous configuration.
pub(super) fn describe_changes(configuration: &Configuration, genesis: &Genesis) -> Vec<String> {
    let (mut zone_index, mut shard_index) = (0, 0);
    for chain in genesis.list_chains_at(configuration.number.saturating_sub(1)) {
        zone_index += usize::from(matches!(chain, ChainId::Zone(_)));
        shard_index += usize::from(matches!(chain, ChainId::Shard(_)));
    }
    let list_addresses = |nodes: &[NodeEndpoint]| {
        Vec::from_iter(nodes.iter().map(|node| node.peer_address.as_str())).join(", ")
    };
    let describe_change = |change: &Change| match change {
        Change::AddZone { nodes } => {
            zone_index += 1;
            format!("Add zone-{} at {}.", zone_index - 1, list_addresses(nodes))
        }
        Change::AddShard {
            zone,
            treasury,
            nodes,
        } => {
            shard_index += 1;
            format!(
                "Add shard-{} to zone-{}, with treasury {treasury:?}, at {}.",
                shard_index - 1,
                zone.0,
                list_addresses(nodes)
            )
        }
        Change::SetWeight { shard, weight } => {
            format!("Set the weight of shard-{shard} to {weight}.")
        }
    };
    configuration.changes.iter().map(describe_change).collect()
}
