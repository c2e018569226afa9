//! The host list of a network that spans machines.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use shardnote_devnet::Placement;
use shardnote_protocol::genesis::COMMITTEE_SIZE;

const DEFAULT_BASE_PORT: u16 = 7000;

/// The machines of a network, by role. One machine may have several roles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    /// Nodes are assigned in turn, so the nodes of one committee are on 10 consecutive hosts.
    pub nodes: Vec<String>,
    /// One entry for each gateway that follows every chain.
    pub gateways: Vec<String>,
    /// One entry for each gateway that follows the root and its share of the shards.
    pub shard_gateways: Vec<String>,
}

impl Hosts {
    /// Parses lines of the form `HOST [node|gateway|shard-gateway]`. `#` starts a comment.
    pub fn parse(text: &str) -> Result<Self> {
        let mut hosts = Self::default();
        for (line, line_number) in text.lines().zip(1..) {
            let content = line.split('#').next().unwrap_or_default();
            let (list, host) = match content.split_whitespace().collect::<Vec<_>>()[..] {
                [] => continue,
                [host] | [host, "node"] => (&mut hosts.nodes, host),
                [host, "gateway"] => (&mut hosts.gateways, host),
                [host, "shard-gateway"] => (&mut hosts.shard_gateways, host),
                _ => bail!(
                    "line {line_number}: expected a host and optionally node, gateway or shard-gateway"
                ),
            };
            ensure!(
                (host.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
                "line {line_number}: host={host:?} is not a host name or an IPv4 address"
            );
            list.push(host.to_owned());
        }
        let node_host_count = hosts.nodes.iter().collect::<BTreeSet<_>>().len();
        ensure!(
            node_host_count == hosts.nodes.len(),
            "a node host is listed twice"
        );
        ensure!(
            node_host_count >= COMMITTEE_SIZE,
            "node_host_count={node_host_count} would put two nodes of a committee on one host; expected at least {COMMITTEE_SIZE}"
        );
        ensure!(
            hosts.count_gateways() > 0,
            "no host has the role gateway or shard-gateway"
        );
        Ok(hosts)
    }

    pub(super) fn count_gateways(&self) -> usize {
        self.gateways.len() + self.shard_gateways.len()
    }

    /// The shard gateways are the last processes.
    pub(super) fn to_placement(&self, base_port: Option<u16>) -> Placement {
        Placement::Hosts {
            node_hosts: self.nodes.clone(),
            gateway_hosts: [&self.gateways[..], &self.shard_gateways].concat(),
            base_port: base_port.unwrap_or(DEFAULT_BASE_PORT),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_node_lines(host_count: usize) -> String {
        (0..host_count)
            .map(|index| format!("host{index}\n"))
            .collect()
    }

    #[test]
    fn parses_roles_and_comments() {
        let text = list_node_lines(10) + "\nhost0 gateway # shared\n10.0.0.1 shard-gateway\n";
        let hosts = Hosts::parse(&text).unwrap();
        assert_eq!(hosts.nodes.len(), 10);
        assert_eq!(hosts.gateways, ["host0"]);
        assert_eq!(hosts.shard_gateways, ["10.0.0.1"]);
    }

    #[test]
    fn names_the_cause_of_an_unusable_list() {
        let rows = [
            (9, "edge gateway", "node_host_count=9"),
            (10, "", "no host has the role"),
            (10, "host3\nedge gateway", "listed twice"),
            (10, "edge proxy", "line 11: expected"),
            (10, "edge:80 gateway", "line 11: host="),
        ];
        for (host_count, lines, expected) in rows {
            let error = Hosts::parse(&(list_node_lines(host_count) + lines)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
