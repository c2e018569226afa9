//! The processes that a network file implies, with their addresses and configurations.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use axum::http::Uri;
use serde_json::{Value, json};
use shardnote_command::output::print_progress;
use shardnote_devnet::NETWORK_FILE_NAME;
use shardnote_protocol::{
    digest::Digest, network::Network, peer_address::Host, signature::PublicKey,
};

use super::FleetCommand;
use crate::{
    genesis::{
        independence::fold_name,
        install::{DATA_DIRECTORY_NAME, KEY_FILE_NAME, select_listen_ip},
    },
    systemd::Argument,
};

/// Holds a gateway's operator key, certificate and TLS key.
pub const SECRET_DIRECTORY: &str = "/etc/shardnote";
const AUDIT_PORT: u16 = 7190;
const BACKUP_PORT: u16 = 7191;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Node,
    Gateway,
    Audit,
    Backup,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Node, Self::Gateway, Self::Audit, Self::Backup];

    /// Returns the subcommand.
    pub fn name(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Gateway => "gateway",
            Self::Audit => "audit",
            Self::Backup => "backup",
        }
    }

    pub fn get_config_name(self) -> String {
        format!("{}.toml", self.name())
    }

    /// Tells whether the network file lists the process.
    pub fn is_public(self) -> bool {
        matches!(self, Self::Node | Self::Gateway)
    }
}

pub struct Process {
    pub role: Role,
    /// Valid as a directory, in a systemd unit's name and as a Kubernetes name.
    pub name: String,
    /// A node's chain, or a gateway's operator.
    pub group: Option<String>,
    pub public_key: Option<PublicKey>,
    pub host: String,
    /// The first one serves the probes and the metrics.
    pub ports: Vec<u16>,
    /// Where Prometheus finds the process.
    pub metrics_address: Address,
    pub listen_ip: IpAddr,
    pub directory: PathBuf,
    /// The text of the configuration file.
    pub config: Option<String>,
    ca_certificate: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Address {
    pub host: String,
    pub port: u16,
    pub has_tls: bool,
}

impl Address {
    /// Parses a URL or `HOST:PORT`.
    fn parse(text: &str) -> Result<Self> {
        let parse_parts = || {
            let uri: Uri = text.parse()?;
            let host = fold_name(uri.host().unwrap_or_default().trim_matches(['[', ']']));
            host.parse::<Host>()?;
            let has_tls = uri.scheme_str() == Some("https");
            let port = uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
            anyhow::Ok(Self {
                host,
                port,
                has_tls,
            })
        };
        parse_parts().with_context(|| format!("the network file has an invalid address={text:?}"))
    }
}

impl Process {
    fn new(command: &FleetCommand, role: Role, name: String, address: Address) -> Self {
        let listen_ip = match address.host.as_str() {
            "localhost" => Ipv4Addr::LOCALHOST.into(),
            host => select_listen_ip(host),
        };
        Self {
            role,
            directory: command.state_directory.join(&name),
            name,
            group: None,
            public_key: None,
            host: address.host.clone(),
            ports: vec![address.port],
            metrics_address: address,
            listen_ip,
            config: None,
            ca_certificate: command.ca_certificate.clone(),
        }
    }

    /// Returns the command line after the program. An audit or a backup listens on `listen_ip`.
    pub fn list_arguments(&self, listen_ip: IpAddr) -> Vec<Argument> {
        let create_word = |word: &str| Argument::Word(word.to_owned());
        let create_path = |name: &str| Argument::Path(self.directory.join(name));
        let mut arguments = vec![create_word(self.role.name())];
        match self.role {
            Role::Node | Role::Gateway => arguments.extend([
                create_word("--config"),
                create_path(&self.role.get_config_name()),
            ]),
            Role::Audit | Role::Backup => arguments.extend([
                create_word("--network"),
                create_path(NETWORK_FILE_NAME),
                create_word(if self.role == Role::Audit {
                    "--state-dir"
                } else {
                    "--to"
                }),
                create_path(DATA_DIRECTORY_NAME),
                create_word("--follow"),
                create_word("--listen"),
                create_word(&SocketAddr::new(listen_ip, self.ports[0]).to_string()),
            ]),
        }
        if let Some(path) = &self.ca_certificate {
            arguments.extend([
                create_word("--ca-certificate"),
                Argument::Path(path.clone()),
            ]);
        }
        arguments
    }

    fn set_config(&mut self, mut config: Value) -> Result<()> {
        config["network_file"] = NETWORK_FILE_NAME.into();
        config["data_directory"] = DATA_DIRECTORY_NAME.into();
        self.config = Some(toml::to_string(&config)?);
        Ok(())
    }
}

/// Returns every node, the gateway of each operator's URL, one audit and one backup.
pub fn list_processes(network: &Network, command: &FleetCommand) -> Result<Vec<Process>> {
    let mut processes = list_nodes(network, command)?;
    processes.extend(list_gateways(network, command)?);
    for (role, host, port) in [
        (Role::Audit, &command.audit_host, AUDIT_PORT),
        (Role::Backup, &command.backup_host, BACKUP_PORT),
    ] {
        let address = Address {
            host: fold_name(host),
            port,
            has_tls: false,
        };
        processes.push(Process::new(command, role, role.name().to_owned(), address));
    }
    let mut owners = BTreeMap::new();
    for process in &processes {
        for port in &process.ports {
            if let Some(other) = owners.insert((&process.host, port), &process.name) {
                bail!(
                    "{other} and {} both use port={port} of host={:?}",
                    process.name,
                    process.host
                );
            }
        }
    }
    Ok(processes)
}

fn list_nodes(network: &Network, command: &FleetCommand) -> Result<Vec<Process>> {
    let mut nodes = Vec::new();
    for chain in network.genesis.list_chains() {
        for (index, endpoint) in network.list_endpoints(chain).into_iter().enumerate() {
            let [api, peer] = [
                Address::parse(&endpoint.api_url)?,
                Address::parse(&endpoint.peer_address)?,
            ];
            let mut node = Process::new(
                command,
                Role::Node,
                format!("{chain}-{index}"),
                peer.clone(),
            );
            node.set_config(json!({
                "key_file": KEY_FILE_NAME,
                "peer_listen_address": SocketAddr::new(node.listen_ip, peer.port),
                "api_listen_address": SocketAddr::new(node.listen_ip, api.port),
            }))?;
            nodes.push(Process {
                group: Some(chain.to_string()),
                public_key: Some(endpoint.public_key),
                ports: vec![api.port, peer.port],
                metrics_address: api,
                ..node
            });
        }
    }
    Ok(nodes)
}

fn list_gateways(network: &Network, command: &FleetCommand) -> Result<Vec<Process>> {
    let mut gateways = Vec::<Process>::new();
    for url in &network.gateways {
        let operator = network
            .operators
            .iter()
            .find(|operator| operator.urls.contains(url));
        let address = Address::parse(url)?;
        // A name must not depend on the order of the gateways, which changes with the operators.
        let mut gateway = Process::new(
            command,
            Role::Gateway,
            format!("gateway-{}", compute_short_digest(url)),
            address.clone(),
        );
        if !address.has_tls && !gateway.listen_ip.is_loopback() {
            print_progress(&format!(
                "warning: url={url:?} has no TLS, so its gateway starts only after you set behind_tls_proxy"
            ));
        }
        let get_secret_path = |name| Path::new(SECRET_DIRECTORY).join(name);
        let mut config =
            json!({ "listen_address": SocketAddr::new(gateway.listen_ip, address.port) });
        if operator.is_some() {
            config["key_file"] = json!(get_secret_path("operator.key"));
        }
        if address.has_tls {
            config["tls"] = json!({ "certificate_file": get_secret_path("certificate.pem"), "key_file": get_secret_path("key.pem") });
        }
        gateway.set_config(config)?;
        gateway.group = operator.map(|operator| operator.name.clone());
        gateways.push(gateway);
    }
    Ok(gateways)
}

/// Returns 8 hexadecimal digits that stand for `text` in a name with a narrow syntax.
pub fn compute_short_digest(text: &str) -> String {
    hex::encode(&Digest::from_value("shardnote 1 fleet name", text).0[..4])
}
