//! Writes the keys, configurations and network file of a new network. It starts nothing.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    ops::RangeInclusive,
    path::Path,
    sync::Arc,
};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use shardnote_api::Limits;
use shardnote_command::{
    files::{create_directory, create_empty_directory, write_secret, write_toml},
    get_core_count, get_unix_time_ms,
};
use shardnote_gateway::{GatewayConfig, GatewayRole};
use shardnote_node::NodeConfig;
use shardnote_proof::{KEY_DIRECTORY_NAME, ProvingKey, write_key_files};
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, MAX_SHARD_COUNT, ShardId, ZoneId},
    genesis::{
        COMMITTEE_SIZE, Committee, Genesis, GenesisAccount, GenesisParameters, NetworkKind,
        ShardGenesis, Timing,
    },
    keys::{Mnemonic, SpendingKey},
    network::{NETWORK_FILE_VERSION, Network},
    signature::{PublicKey, SigningKey},
};
use zeroize::Zeroizing;

use super::{
    layout::{
        KEY_FILE_NAME, LOCK_FILE_NAME, MANIFEST_VERSION, Manifest, Member, NETWORK_FILE_NAME,
        Process, TREASURY_MNEMONIC_PATH,
    },
    operators::register_operators,
    ports::{PORTS_PER_PROCESS, reserve_free_ports},
    roles::RoleCounts,
};

/// The shard on which the treasury holds the supply.
pub const TREASURY_SHARD: ShardId = ShardId(0);
/// The treasury's opening balance: 10,000,000,000.00.
pub const TREASURY_BALANCE: Amount = Amount(1_000_000_000_000);
const MAX_GATEWAY_COUNT: usize = 256;
const EPOCH_RANGE_MS: RangeInclusive<u64> = 100..=600_000;
const STANDARD_EPOCH_MS: u64 = 1000;
/// The number of nodes that one core runs at the standard epoch, with headroom for proving.
const NODES_PER_CORE: usize = 5;

/// Where the processes listen.
#[derive(Clone, Debug)]
pub enum Placement {
    /// On this machine: from `base_port` upwards, or on free ports.
    Loopback { base_port: Option<u16> },
    /// In turn on each host, from `base_port` upwards, listening on all interfaces. With 10 node
    /// hosts or more, no two nodes of a committee share one.
    Hosts {
        node_hosts: Vec<String>,
        gateway_hosts: Vec<String>,
        base_port: u16,
    },
}

/// Edits a value before it is written.
pub type Customizer<'a, T> = &'a (dyn Fn(&mut T) + Sync);

/// What [`generate_network`] generates.
#[derive(Clone)]
pub struct NetworkPlan<'a> {
    pub kind: NetworkKind,
    pub shard_count: usize,
    pub zone_count: usize,
    /// The number of operators.
    pub gateway_count: usize,
    /// With `None`, each operator runs one process with all roles.
    pub roles: Option<RoleCounts>,
    /// Further operators, each of which runs one process with all roles. They are the last processes.
    pub extra_gateway_count: usize,
    pub fee: Amount,
    /// `None` chooses 1 s, or more on loopback if this machine has few cores for its nodes.
    pub epoch_ms: Option<u64>,
    pub placement: Placement,
    pub customize_genesis: Customizer<'a, GenesisParameters>,
    pub customize_node: Customizer<'a, NodeConfig>,
    pub customize_gateway: Customizer<'a, GatewayConfig>,
}

struct NodeKey {
    seed: Zeroizing<[u8; 32]>,
    public_key: PublicKey,
}

/// The keys of each committee, by signer index.
type CommitteeKeys = BTreeMap<ChainId, Vec<NodeKey>>;

impl NetworkPlan<'_> {
    /// Returns the plan of a development network with one gateway, on free loopback ports.
    pub fn new(shard_count: usize, zone_count: usize) -> Self {
        Self {
            kind: NetworkKind::Development,
            shard_count,
            zone_count,
            gateway_count: 1,
            roles: None,
            extra_gateway_count: 0,
            fee: Amount(1),
            epoch_ms: None,
            placement: Placement::Loopback { base_port: None },
            customize_genesis: &|_| {},
            customize_node: &|_| {},
            customize_gateway: &|_| {},
        }
    }

    /// Checks the counts and ports, so that a caller can fail before it generates circuit keys.
    pub fn validate(&self) -> Result<()> {
        for (name, count, limit) in [
            ("shard_count", self.shard_count, MAX_SHARD_COUNT),
            ("zone_count", self.zone_count, self.shard_count),
            (
                "gateway_count",
                self.gateway_count + self.extra_gateway_count,
                MAX_GATEWAY_COUNT,
            ),
        ] {
            ensure!(
                (1..=limit).contains(&count),
                "{name}={count} is not between 1 and {limit}"
            );
        }
        (self.roles).map_or(Ok(()), |roles| roles.validate(self.zone_count))?;
        let epoch_ms = self.epoch_ms();
        ensure!(
            EPOCH_RANGE_MS.contains(&epoch_ms),
            "epoch_ms={epoch_ms} is not in {EPOCH_RANGE_MS:?}"
        );
        let port_count = self.process_count() * usize::from(PORTS_PER_PROCESS);
        if let Some(base_port) = self.base_port() {
            ensure!(
                base_port > 0 && usize::from(base_port) + port_count <= usize::from(u16::MAX),
                "base_port={base_port} is not followed by port_count={port_count} valid ports"
            );
        }
        if let Placement::Hosts {
            node_hosts,
            gateway_hosts,
            ..
        } = &self.placement
        {
            ensure!(
                !node_hosts.is_empty() && !gateway_hosts.is_empty(),
                "node_hosts and gateway_hosts each need at least one host"
            );
        }
        Ok(())
    }

    fn node_count(&self) -> usize {
        (1 + self.zone_count + self.shard_count) * COMMITTEE_SIZE
    }

    fn process_count(&self) -> usize {
        self.node_count()
            + self.extra_gateway_count
            + self.gateway_count * self.roles.map_or(1, |roles| roles.list_parts(0).count())
    }

    fn base_port(&self) -> Option<u16> {
        match self.placement {
            Placement::Loopback { base_port } => base_port,
            Placement::Hosts { base_port, .. } => Some(base_port),
        }
    }

    fn is_loopback(&self) -> bool {
        matches!(self.placement, Placement::Loopback { .. })
    }

    fn epoch_ms(&self) -> u64 {
        match self.epoch_ms {
            Some(epoch_ms) => epoch_ms,
            None if self.is_loopback() => choose_epoch_ms(self.node_count(), get_core_count()),
            None => STANDARD_EPOCH_MS,
        }
    }

    fn get_host(&self, process_index: usize) -> String {
        match &self.placement {
            Placement::Loopback { .. } => Ipv4Addr::LOCALHOST.to_string(),
            Placement::Hosts {
                node_hosts,
                gateway_hosts,
                ..
            } => match process_index.checked_sub(self.node_count()) {
                None => node_hosts[process_index % node_hosts.len()].clone(),
                Some(gateway_index) => gateway_hosts[gateway_index % gateway_hosts.len()].clone(),
            },
        }
    }
}

/// Writes a network into `directory`, which must be empty or missing.
///
/// `proving_keys` are in the order of `Shape::ALL`. All paths in the configurations are relative,
/// so the directory can be moved or copied to other hosts.
pub fn generate_network(
    directory: &Path,
    plan: &NetworkPlan<'_>,
    proving_keys: &[ProvingKey; 3],
) -> Result<Manifest> {
    plan.validate()?;
    create_empty_directory(directory, &[LOCK_FILE_NAME])?;
    let treasury_mnemonic = Mnemonic::generate(&mut rand::rng());
    let keys = generate_committee_keys(plan);
    let genesis = build_genesis(plan, &keys, &treasury_mnemonic, proving_keys)?;
    let manifest = place_processes(plan, &keys)?;
    let mut network = Network {
        format_version: NETWORK_FILE_VERSION,
        operators: Vec::new(),
        key_changes: Vec::new(),
        gateways: manifest.list_gateway_urls(),
        nodes: manifest.list_node_endpoints(),
        genesis: Arc::new(genesis),
    };

    let mnemonic_path = directory.join(TREASURY_MNEMONIC_PATH);
    create_directory(mnemonic_path.parent().expect("the path has two components"))?;
    write_secret(&mnemonic_path, &treasury_mnemonic.to_phrase())?;
    write_key_files(&directory.join(KEY_DIRECTORY_NAME), proving_keys)?;
    write_toml(&directory.join(NETWORK_FILE_NAME), &network)?;
    manifest
        .processes
        .par_iter()
        .try_for_each(|process| write_process_files(directory, plan, &keys, process))?;
    register_operators(directory, &manifest, &mut network)?;
    manifest.write(directory)?;
    Ok(manifest)
}

/// Returns the shortest epoch that `node_count` nodes sustain on `core_count` cores.
pub fn choose_epoch_ms(node_count: usize, core_count: usize) -> u64 {
    STANDARD_EPOCH_MS * node_count.div_ceil(core_count * NODES_PER_CORE) as u64
}

fn generate_committee_keys(plan: &NetworkPlan<'_>) -> CommitteeKeys {
    let zones = (0..plan.zone_count).map(|index| ChainId::Zone(ZoneId(index as u8)));
    let shards = (0..plan.shard_count).map(|index| ChainId::Shard(ShardId(index as u8)));
    let generate_committee = |chain| {
        let mut keys: Vec<_> = (0..COMMITTEE_SIZE)
            .map(|_| {
                let seed = Zeroizing::new(rand::random());
                let public_key = SigningKey::from_seed(&seed).public_key();
                NodeKey { seed, public_key }
            })
            .collect();
        keys.sort_by_key(|key| key.public_key);
        (chain, keys)
    };
    let chains = [ChainId::Root].into_iter().chain(zones).chain(shards);
    chains.map(generate_committee).collect()
}

fn build_genesis(
    plan: &NetworkPlan<'_>,
    keys: &CommitteeKeys,
    treasury_mnemonic: &Mnemonic,
    proving_keys: &[ProvingKey; 3],
) -> Result<Genesis> {
    let treasury = SpendingKey::from_seed(&treasury_mnemonic.to_seed())
        .derive_clear_key()
        .public_key();
    let get_committee =
        |chain| Committee::new(keys[&chain].iter().map(|key| key.public_key).collect());
    let build_shard = |index: usize| {
        let shard = ShardId(index as u8);
        let supply_account = GenesisAccount {
            account: treasury,
            balance: TREASURY_BALANCE,
        };
        ShardGenesis {
            zone: ZoneId((index * plan.zone_count / plan.shard_count) as u8),
            treasury,
            committee: get_committee(ChainId::Shard(shard)),
            accounts: Vec::from_iter((shard == TREASURY_SHARD).then_some(supply_account)),
            checkpoint: None,
        }
    };
    let mut parameters = GenesisParameters {
        name: "devnet".into(),
        kind: plan.kind,
        timestamp_ms: get_unix_time_ms(),
        fee: plan.fee,
        timing: Timing::from_epoch_ms(plan.epoch_ms()),
        circuits: proving_keys.each_ref().map(ProvingKey::to_circuit_keys),
        root: get_committee(ChainId::Root),
        zones: (0..plan.zone_count)
            .map(|index| get_committee(ChainId::Zone(ZoneId(index as u8))))
            .collect(),
        shards: (0..plan.shard_count).map(build_shard).collect(),
    };
    (plan.customize_genesis)(&mut parameters);
    Ok(parameters.try_into()?)
}

fn place_processes(plan: &NetworkPlan<'_>, keys: &CommitteeKeys) -> Result<Manifest> {
    let process_count = plan.process_count();
    let ports: Vec<u16> = match plan.base_port() {
        Some(base_port) => (0..process_count as u16)
            .map(|index| base_port + index * PORTS_PER_PROCESS)
            .collect(),
        None => (reserve_free_ports(process_count)?.iter())
            .map(|reservation| reservation.port)
            .collect(),
    };
    let nodes = keys.iter().flat_map(|(&chain, keys)| {
        keys.iter().zip(0..).map(move |(key, signer_index)| {
            let member = Member {
                chain,
                signer_index,
                public_key: key.public_key,
            };
            (format!("{chain}-{signer_index}"), Some(member), None)
        })
    });
    let gateways = (0..plan.gateway_count + plan.extra_gateway_count).flat_map(|index| match plan
        .roles
        .filter(|_| index < plan.gateway_count)
    {
        None => vec![(format!("gateway-{index}"), None, None)],
        Some(roles) => Vec::from_iter(roles.list_parts(index).map(|part| {
            let name = format!("gateway-{index}-{}-{}", part.role.name(), part.index);
            (name, None, Some(part))
        })),
    });
    let processes = nodes.chain(gateways).enumerate();
    Ok(Manifest {
        format_version: MANIFEST_VERSION,
        has_fixed_ports: plan.base_port().is_some(),
        processes: processes
            .map(|(index, (name, member, part))| Process {
                name,
                host: plan.get_host(index),
                port: ports[index],
                member,
                part,
                has_tls: false,
            })
            .collect(),
    })
}

fn write_process_files(
    directory: &Path,
    plan: &NetworkPlan<'_>,
    keys: &CommitteeKeys,
    process: &Process,
) -> Result<()> {
    let process_directory = process.get_directory(directory);
    create_directory(&process_directory)?;
    create_directory(&process.get_data_directory(directory))?;
    let config_path = process.get_config_path(directory);
    let relative_root = Path::new("../..");
    let network_file = relative_root.join(NETWORK_FILE_NAME);
    let data_directory = process.get_data_directory(relative_root);
    let allow_benchmark_network = plan.kind == NetworkKind::Benchmark;
    let listen_ip = match plan.is_loopback() {
        true => Ipv4Addr::LOCALHOST,
        false => Ipv4Addr::UNSPECIFIED,
    };
    let api_listen_address = SocketAddr::from((listen_ip, process.port));

    let Some(member) = process.member else {
        let mut config = GatewayConfig::new(network_file, data_directory, api_listen_address);
        config.allow_benchmark_network = allow_benchmark_network;
        // All wallets of a devnet share one client address.
        config.limits = Limits::for_bulk_clients();
        if let Some((part, roles)) = process.part.zip(plan.roles) {
            config.role = part.role;
            match part.role {
                GatewayRole::Serving => config.data_directory.clear(),
                GatewayRole::Ingest => {
                    config.followed_shards =
                        roles.list_followed_shards(part.index, plan.shard_count, plan.zone_count);
                }
                GatewayRole::All | GatewayRole::Sync => {}
            }
        }
        (plan.customize_gateway)(&mut config);
        return write_toml(&config_path, &config);
    };
    let seed = &keys[&member.chain][usize::from(member.signer_index)].seed;
    let seed_text = Zeroizing::new(hex::encode(seed.as_slice()));
    write_secret(&process_directory.join(KEY_FILE_NAME), &seed_text)?;
    let mut config = NodeConfig {
        range_height_count: None,
        ca_certificate_file: None,
        network_file,
        key_file: KEY_FILE_NAME.into(),
        data_directory,
        peer_listen_address: SocketAddr::from((listen_ip, process.peer_port())),
        api_listen_address,
        worker_thread_count: 2,
        allow_benchmark_network,
    };
    (plan.customize_node)(&mut config);
    write_toml(&config_path, &config)?;
    let config = NodeConfig::load(&config_path)?;
    // Other hosts load their own checkpoints, which would be far too large to copy.
    if plan.is_loopback() {
        shardnote_node::load_checkpoint(&config)?;
    }
    Ok(shardnote_node::initialize(&config)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_grows_with_nodes_per_core() {
        let rows = [
            (40, 32, 1000),
            (110, 32, 1000),
            (40, 2, 4000),
            (730, 32, 5000),
        ];
        for (node_count, core_count, expected) in rows {
            assert_eq!(choose_epoch_ms(node_count, core_count), expected);
        }
    }

    #[test]
    fn no_two_nodes_of_a_committee_share_a_host() {
        let plan = NetworkPlan {
            gateway_count: 2,
            placement: Placement::Hosts {
                node_hosts: (0..13).map(|index| format!("host{index}")).collect(),
                gateway_hosts: vec!["edge".into()],
                base_port: 7000,
            },
            ..NetworkPlan::new(4, 2)
        };
        let manifest = place_processes(&plan, &generate_committee_keys(&plan)).unwrap();
        let seats: std::collections::BTreeSet<_> = (manifest.processes.iter())
            .filter_map(|process| Some((process.chain()?, &process.host)))
            .collect();
        assert_eq!(seats.len(), 70);
        assert_eq!(
            manifest.list_gateway_urls(),
            ["http://edge:7140", "http://edge:7142"]
        );
    }
}
