//! The host list of a network that spans machines.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use shardnote_devnet::{Placement, RoleCounts};
use shardnote_protocol::genesis::COMMITTEE_SIZE;

/// The gateway roles, in the order in which a network lists an operator's processes.
const GATEWAY_ROLES: [&str; 3] = ["serving", "ingest", "sync"];

/// The machines of a network, by role. One machine may have several roles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    /// Nodes are assigned in turn, so the nodes of one committee are on 10 consecutive hosts.
    pub nodes: Vec<String>,
    /// One entry for each gateway that follows every chain and has all roles.
    pub gateways: Vec<String>,
    /// By operator, one entry for each process of the [`GATEWAY_ROLES`].
    pub operators: BTreeMap<usize, [Vec<String>; 3]>,
    /// One entry for each gateway that follows the root and its share of the shards.
    pub shard_gateways: Vec<String>,
    /// The hosts of each site.
    pub sites: BTreeMap<String, BTreeSet<String>>,
    pub base_port: u16,
}

impl Hosts {
    /// Parses lines of the form `HOST [ROLE] [operator=INDEX] [site=NAME]`. `#` starts a comment.
    pub fn parse(text: &str, base_port: u16) -> Result<Self> {
        let mut hosts = Self {
            base_port,
            ..Self::default()
        };
        for (line, line_number) in text.lines().zip(1..) {
            let content = line.split('#').next().unwrap_or_default();
            (hosts.add_line(content)).with_context(|| format!("line {line_number}"))?;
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
            hosts.count_operators() + hosts.shard_gateways.len() > 0,
            "no host has the role gateway, serving or shard-gateway"
        );
        ensure!(
            hosts.gateways.is_empty() || hosts.operators.is_empty(),
            "the role gateway cannot be combined with serving, ingest and sync"
        );
        for (expected_index, (index, lists)) in hosts.operators.iter().enumerate() {
            ensure!(
                *index == expected_index,
                "operator={expected_index} has no host"
            );
            let [counts, expected] =
                [lists, &hosts.operators[&0]].map(|lists| lists.each_ref().map(Vec::len));
            ensure!(
                counts == expected && !counts.contains(&0),
                "operator={index} has {counts:?} hosts of the roles {GATEWAY_ROLES:?}; expected at least 1 of each, and as many as operator=0"
            );
        }
        Ok(hosts)
    }

    fn add_line(&mut self, line: &str) -> Result<()> {
        let mut words = line.split_whitespace().peekable();
        let Some(host) = words.next() else {
            return Ok(());
        };
        ensure!(
            (host.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
            "host={host:?} is not a host name or an IPv4 address"
        );
        let role = words.next_if(|word| !word.contains('=')).unwrap_or("node");
        let mut operator_index = None;
        for word in words {
            match word.split_once('=') {
                Some(("operator", index)) => {
                    operator_index = Some(
                        index
                            .parse()
                            .with_context(|| format!("{word} is no index"))?,
                    )
                }
                Some(("site", site)) => {
                    let mut other_sites = self.sites.iter().filter(|(name, _)| *name != site);
                    ensure!(
                        other_sites.all(|(_, hosts)| !hosts.contains(host)),
                        "host={host} is in two sites"
                    );
                    self.sites
                        .entry(site.into())
                        .or_default()
                        .insert(host.into());
                }
                _ => bail!("expected operator=INDEX or site=NAME in place of {word:?}"),
            }
        }
        let role_index = GATEWAY_ROLES.iter().position(|name| *name == role);
        let list = match (role, operator_index.zip(role_index)) {
            (_, Some((operator, role_index))) => {
                &mut self.operators.entry(operator).or_default()[role_index]
            }
            ("node", _) if operator_index.is_none() => &mut self.nodes,
            ("gateway", _) if operator_index.is_none() => &mut self.gateways,
            ("shard-gateway", _) if operator_index.is_none() => &mut self.shard_gateways,
            _ => bail!(
                "expected the role node, gateway or shard-gateway, or else serving, ingest or sync with operator=INDEX"
            ),
        };
        list.push(host.to_owned());
        Ok(())
    }

    /// Returns the number of operators that serve wallets.
    pub(super) fn count_operators(&self) -> usize {
        self.gateways.len() + self.operators.len()
    }

    /// Returns `None` unless the roles run apart.
    pub(super) fn count_roles(&self, partition_count: usize) -> Result<Option<RoleCounts>> {
        let Some([serving, ingest, sync]) = self.operators.get(&0) else {
            return Ok(None);
        };
        ensure!(
            ingest.len().is_multiple_of(partition_count),
            "an operator has {} ingest hosts, which is no multiple of partition_count={partition_count}",
            ingest.len()
        );
        Ok(Some(RoleCounts {
            serving_count: serving.len(),
            partition_count,
            copy_count: ingest.len() / partition_count,
            sync_count: sync.len(),
        }))
    }

    /// The shard gateways are the last processes.
    pub(super) fn to_placement(&self) -> Placement {
        let role_hosts = self.operators.values().flatten().flatten();
        let gateway_hosts = (self.gateways.iter().chain(role_hosts)).chain(&self.shard_gateways);
        Placement::Hosts {
            node_hosts: self.nodes.clone(),
            gateway_hosts: gateway_hosts.cloned().collect(),
            base_port: self.base_port,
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
        let hosts = Hosts::parse(&text, 7000).unwrap();
        assert_eq!(hosts.nodes.len(), 10);
        assert_eq!(hosts.gateways, ["host0"]);
        assert_eq!(hosts.shard_gateways, ["10.0.0.1"]);
    }

    #[test]
    fn orders_the_hosts_of_operators_like_their_processes() {
        let lines = "g shard-gateway\nd sync operator=0\nb ingest operator=0 site=east\nc ingest operator=0\na serving operator=0\n";
        let hosts = Hosts::parse(&(list_node_lines(10) + lines), 7000).unwrap();
        let Placement::Hosts { gateway_hosts, .. } = hosts.to_placement() else {
            panic!("a host list places processes on hosts");
        };
        assert_eq!(gateway_hosts, ["a", "b", "c", "d", "g"]);
        assert_eq!(hosts.count_roles(2).unwrap().unwrap().copy_count, 1);
        assert!(hosts.count_roles(3).is_err() && hosts.sites["east"].contains("b"));
    }

    #[test]
    fn names_the_cause_of_an_unusable_list() {
        let rows = [
            (9, "edge gateway", "node_host_count=9"),
            (10, "", "no host has the role"),
            (10, "host3\nedge gateway", "listed twice"),
            (10, "edge proxy", "line 11: expected"),
            (10, "edge:80 gateway", "line 11: host="),
            (10, "edge serving", "line 11: expected"),
            (10, "edge serving operator=0", "at least 1 of each"),
            (10, "edge serving operator=1", "operator=0 has no host"),
            (
                10,
                "edge serving operator=0\nedge gateway",
                "cannot be combined",
            ),
            (10, "edge site=a\nedge gateway site=b", "two sites"),
        ];
        for (host_count, lines, expected) in rows {
            let error = Hosts::parse(&(list_node_lines(host_count) + lines), 7000).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
