//! Builds the network file. The result depends only on the inputs, so every operator can repeat it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Deserialize;
use serde_json::json;
use shardnote_command::{
    files::{create_empty_directory, read_toml, write_toml},
    get_unix_time_ms,
    output::Report,
};
use shardnote_devnet::NETWORK_FILE_NAME;
use shardnote_proof::{
    KEY_DIRECTORY_NAME, ProvingKey, read_key_file, setup::generate_keys, write_key_files,
};
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ZoneId},
    genesis::{
        COMMITTEE_SIZE, Committee, Genesis, GenesisAccount, GenesisParameters, NetworkKind,
        ShardGenesis, Timing,
    },
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    signature::PublicKey,
    transaction::Shape,
};

use super::{
    descriptor::Descriptor,
    independence::{check_independence, fold_name},
    operator,
};
use crate::ceremony::CeremonyResult;

const TOPOLOGY_FORMAT_VERSION: u32 = 1;

/// The arguments of `shardnote genesis assemble`.
#[derive(Args)]
pub struct Assemble {
    /// The topology file
    #[arg(long = "topology", value_name = "FILE")]
    topology_path: PathBuf,
    /// The directory that holds every node's *.descriptor.toml and every gateway operator's *.operator.toml
    #[arg(long = "descriptors", value_name = "DIRECTORY")]
    descriptor_directory: PathBuf,
    /// The output directory of `shardnote ceremony finalize`
    #[arg(
        long = "ceremony",
        value_name = "DIRECTORY",
        required_unless_present = "is_test_network"
    )]
    ceremony_directory: Option<PathBuf>,
    /// Allow an operator, host or site more than 3 seats of a committee, and circuit keys without a ceremony
    #[arg(long = "test-network")]
    is_test_network: bool,
    /// The new directory for network.toml and the proving keys
    #[arg(long = "output-dir", value_name = "DIRECTORY")]
    output_directory: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Topology {
    format_version: u32,
    name: String,
    /// The timestamp of block 0.
    timestamp_ms: u64,
    fee: Amount,
    #[serde(default = "get_default_epoch_ms")]
    epoch_ms: u64,
    /// The URLs of gateways without an operator key.
    #[serde(default)]
    gateways: Vec<String>,
    shards: Vec<ShardTopology>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardTopology {
    zone: ZoneId,
    treasury: PublicKey,
    #[serde(default)]
    accounts: Vec<GenesisAccount>,
}

fn get_default_epoch_ms() -> u64 {
    1000
}

impl Assemble {
    pub(super) fn run(self) -> Result<Report> {
        let topology: Topology = read_toml(&self.topology_path)?;
        topology
            .validate()
            .with_context(|| format!("cannot use {:?}", self.topology_path))?;
        let descriptors = read_descriptors(&self.descriptor_directory)?;
        let mut operators = list_files(&self.descriptor_directory, operator::DESCRIPTOR_SUFFIX)?
            .iter()
            .map(|path| operator::read_operator(path))
            .collect::<Result<Vec<_>>>()?;
        ensure!(
            !topology.gateways.is_empty() || operators.iter().any(|entry| !entry.urls.is_empty()),
            "no operator has a URL and the topology has no gateways, so no wallet could connect"
        );
        let mut committees = BTreeMap::<_, Vec<_>>::new();
        for descriptor in &descriptors {
            committees
                .entry(descriptor.chain)
                .or_default()
                .push(descriptor);
        }
        if !self.is_test_network {
            check_independence(&descriptors)?;
        }
        let mut take_committee = |chain| {
            let members = committees.remove(&chain).unwrap_or_default();
            ensure!(
                members.len() == COMMITTEE_SIZE,
                "chain={chain} has {} descriptors; expected {COMMITTEE_SIZE}",
                members.len()
            );
            Ok(Committee::new(
                members.iter().map(|member| member.public_key).collect(),
            ))
        };
        let root = take_committee(ChainId::Root)?;
        let last_zone = topology
            .shards
            .iter()
            .map(|shard| shard.zone.0)
            .max()
            .unwrap_or(0);
        let zones = (0..=last_zone)
            .map(|index| take_committee(ChainId::Zone(ZoneId(index))))
            .collect::<Result<_>>()?;
        let shards = topology.shards.into_iter().enumerate().map(
            |(
                index,
                ShardTopology {
                    zone,
                    treasury,
                    accounts,
                },
            )| {
                Ok(ShardGenesis {
                    zone,
                    treasury,
                    committee: take_committee(format!("shard-{index}").parse()?)?,
                    accounts,
                    checkpoint: None,
                })
            },
        );
        let shards = shards.collect::<Result<_>>()?;
        if let Some(chain) = committees.keys().next() {
            anyhow::bail!("a descriptor is for chain={chain}, which the topology does not have");
        }

        let create_genesis = |kind, circuits| {
            let timing = Timing::from_epoch_ms(topology.epoch_ms);
            Genesis::try_from(GenesisParameters {
                name: topology.name,
                kind,
                timestamp_ms: topology.timestamp_ms,
                fee: topology.fee,
                timing,
                circuits,
                root,
                zones,
                shards,
            })
            .and_then(|genesis| genesis.check_accounts().map(|()| genesis))
        };
        let (genesis, proving_keys) = match &self.ceremony_directory {
            Some(directory) => {
                let CeremonyResult {
                    transcript_digest,
                    circuits,
                    ..
                } = CeremonyResult::read(directory)?;
                let genesis =
                    create_genesis(NetworkKind::Production { transcript_digest }, circuits)?;
                let [pay, payout, sweep] = Shape::ALL.map(|shape| {
                    read_key_file(&directory.join(KEY_DIRECTORY_NAME), &genesis, shape)
                });
                (genesis, [pay?, payout?, sweep?])
            }
            None => {
                let keys = generate_keys(&mut rand::rng());
                (
                    create_genesis(
                        NetworkKind::Development,
                        keys.each_ref().map(ProvingKey::to_circuit_keys),
                    )?,
                    keys,
                )
            }
        };
        let (network_id, supply) = (*genesis.id(), Amount(genesis.supply()));
        let mut network = Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            key_changes: Vec::new(),
            gateways: topology.gateways,
            nodes: descriptors.iter().map(Descriptor::to_endpoint).collect(),
            genesis: Arc::new(genesis),
        };
        operators.sort_by(|first, second| first.name.cmp(&second.name));
        network.set_operators(operators)?;
        create_empty_directory(&self.output_directory, &[])?;
        write_key_files(
            &self.output_directory.join(KEY_DIRECTORY_NAME),
            &proving_keys,
        )?;
        let path = self.output_directory.join(NETWORK_FILE_NAME);
        write_toml(&path, &network)?;
        Ok(Report::new(
            json!({ "network_id": network_id, "supply": supply, "network_file": path }),
            format!("Wrote {path:?}.\nNetwork id: {network_id}\nSupply: {supply}"),
        ))
    }
}

impl Topology {
    fn validate(&self) -> Result<()> {
        let Self {
            format_version,
            timestamp_ms,
            ..
        } = self;
        ensure!(
            *format_version == TOPOLOGY_FORMAT_VERSION,
            "format_version={format_version} is not supported; expected {TOPOLOGY_FORMAT_VERSION}"
        );
        ensure!(
            *timestamp_ms <= get_unix_time_ms(),
            "timestamp_ms={timestamp_ms} is in the future, and no block could be made before it"
        );
        for url in &self.gateways {
            shardnote_api::check_url(url)?;
        }
        Ok(())
    }
}

/// Returns the files of `directory` that are not hidden and whose names end with `suffix`.
fn list_files(directory: &Path, suffix: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {directory:?}"))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.ends_with(suffix) && !name.starts_with('.') {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

/// Returns the nodes of each chain that has a descriptor in `directory`, sorted by key.
pub(crate) fn read_committees(
    directory: &Path,
    is_test_network: bool,
) -> Result<BTreeMap<ChainId, Vec<NodeEndpoint>>> {
    let descriptors = read_descriptors(directory)?;
    if !is_test_network {
        check_independence(&descriptors)?;
    }
    let mut committees = BTreeMap::<_, Vec<_>>::new();
    for descriptor in &descriptors {
        (committees.entry(descriptor.chain).or_default()).push(descriptor.to_endpoint());
    }
    Ok(committees)
}

/// Returns the descriptors in the order of their chains and keys.
fn read_descriptors(directory: &Path) -> Result<Vec<Descriptor>> {
    let mut descriptors = list_files(directory, ".descriptor.toml")?
        .iter()
        .map(|path| Descriptor::read(path))
        .collect::<Result<Vec<_>>>()?;
    descriptors.sort_by_key(|descriptor| (descriptor.chain, descriptor.public_key));
    let mut owners = BTreeMap::new();
    for descriptor in &descriptors {
        for port in [descriptor.peer_port, descriptor.api_port] {
            if let Some(other_chain) =
                owners.insert((fold_name(&descriptor.host), port), descriptor.chain)
            {
                anyhow::bail!(
                    "nodes of chain={other_chain} and chain={} both use port={port} of host={:?}",
                    descriptor.chain,
                    descriptor.host
                );
            }
        }
    }
    Ok(descriptors)
}
