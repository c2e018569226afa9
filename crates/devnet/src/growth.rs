//! Adds shards and zones to a running devnet, in the steps of `shardnote config`.
//!
//! A new node's key waits in `new-keys/`, under its public key, until the root has recorded it. So a
//! command that is killed at any point loses no key, and its repetition completes the work.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use shardnote_api::key_file::read_key_file;
use shardnote_command::{
    configurations::RootClient,
    files::{create_directory, read_toml, write_secret, write_toml},
    output::print_progress,
    probe::fetch_network_status,
};
use shardnote_node::{NodeConfig, NodeError};
use shardnote_protocol::{
    chain::{ChainId, MAX_SHARD_COUNT, ZoneId},
    configuration::{Change, MAX_GROWN_CHILD_COUNT},
    genesis::COMMITTEE_SIZE,
    network::NodeEndpoint,
    peer_address::PeerAddress,
    signature::{PublicKey, SigningKey},
};
use zeroize::Zeroizing;

use crate::{
    Devnet, Member, PortReservation, Process, TREASURY_SHARD,
    layout::KEY_FILE_NAME,
    ports::{PORTS_PER_PROCESS, reserve_free_ports},
};

const NEW_KEY_DIRECTORY: &str = "new-keys";
/// Unless a zone count is given, zones are added to keep this many shards in each, as at full size.
const SHARDS_PER_ZONE: usize = 8;
/// With their zones, this many shards fit one configuration.
const MAX_STEP_SHARD_COUNT: usize = 16;
const APPROVAL_LIFETIME: Duration = Duration::from_secs(600);

/// Returns the zone of each new shard. It is the first one that has the fewest shards.
fn assign_zones(
    mut child_counts: Vec<usize>,
    shard_count: usize,
    zone_count: usize,
) -> Vec<ZoneId> {
    let old_count = child_counts.iter().sum();
    child_counts.resize(zone_count, 0);
    let assign_zone = |_| {
        let index = (0..zone_count).min_by_key(|index| child_counts[*index]);
        let index = index.expect("a network has a zone");
        child_counts[index] += 1;
        ZoneId(index as u8)
    };
    (old_count..shard_count).map(assign_zone).collect()
}

impl Devnet {
    /// Adds shards and zones until the network has these counts, starts their nodes, and waits until
    /// members can use them. It starts no other process, and 7 nodes of each old chain must be running.
    pub async fn grow(&mut self, shard_count: usize, zone_count: Option<usize>) -> Result<()> {
        let host = self.manifest.processes[0].host.clone();
        ensure!(
            (self.manifest.processes.iter()).all(|process| process.host == host),
            "the network runs on several hosts, so it grows with `shardnote config`"
        );
        let root = RootClient::new(&self.network, &self.client_options)?;
        (root.fetch_configurations().await)
            .context("the devnet must be running; `shardnote devnet up` resumes it")?;
        let zones = self.plan_zones(shard_count, zone_count)?;
        self.start_added_chains().await?;
        for zones in zones.chunks(MAX_STEP_SHARD_COUNT) {
            let (changes, reservations) = self.generate_changes(zones)?;
            let mut approved = root
                .propose_configuration(changes, APPROVAL_LIFETIME)
                .await?;
            let (scope, seats) = (
                root.fetch_approval_scope().await?,
                self.network.get_seats(ChainId::Root)?,
            );
            for process in self.list_nodes(ChainId::Root) {
                let seed =
                    read_key_file(&process.get_directory(&self.directory).join(KEY_FILE_NAME))?;
                approved.add_approval(&scope, &seats, &SigningKey::from_seed(&seed));
            }
            let number = approved.configuration.number;
            print_progress(&format!("Recording configuration {number}"));
            root.submit_configuration(&approved).await?;
            self.start_added_chains().await?;
            drop(reservations);
        }
        // Only the keys of proposals that the root has not recorded remain.
        fs::remove_dir(self.directory.join(NEW_KEY_DIRECTORY)).ok();
        self.wait_until(|| self.find_pending_shard()).await
    }

    fn plan_zones(&self, shard_count: usize, zone_count: Option<usize>) -> Result<Vec<ZoneId>> {
        let genesis = &self.network.genesis;
        let (old_shard_count, old_zone_count) = (genesis.shard_count(), genesis.zone_count());
        ensure!(
            (old_shard_count..=MAX_SHARD_COUNT).contains(&shard_count),
            "shard_count={shard_count} is not between {old_shard_count}, which the devnet has, and {MAX_SHARD_COUNT}"
        );
        let max_zone_count = (old_zone_count + shard_count - old_shard_count)
            .min(MAX_GROWN_CHILD_COUNT.max(old_zone_count));
        let default_count =
            (shard_count.div_ceil(SHARDS_PER_ZONE)).clamp(old_zone_count, max_zone_count);
        let zone_count = zone_count.unwrap_or(default_count);
        ensure!(
            (old_zone_count..=max_zone_count).contains(&zone_count),
            "zone_count={zone_count} is not between {old_zone_count}, which the devnet has, and {max_zone_count}; each new zone needs a new shard"
        );
        let count_children = |zone| genesis.list_children(zone).count();
        let child_counts = Vec::from_iter(genesis.list_children(ChainId::Root).map(count_children));
        let free_count: usize = (0..zone_count)
            .map(|index| {
                MAX_GROWN_CHILD_COUNT.saturating_sub(*child_counts.get(index).unwrap_or(&0))
            })
            .sum();
        ensure!(
            shard_count - old_shard_count <= free_count,
            "zone_count={zone_count} is too low for shard_count={shard_count}: a zone grows to at most {MAX_GROWN_CHILD_COUNT} shards"
        );
        Ok(assign_zones(child_counts, shard_count, zone_count))
    }

    /// Returns the changes that add a shard to each of `zones`, and the claims on the new nodes' ports.
    fn generate_changes(&self, zones: &[ZoneId]) -> Result<(Vec<Change>, Vec<PortReservation>)> {
        let genesis = &self.network.genesis;
        let end_zone = zones.iter().map(|zone| usize::from(zone.0) + 1).max();
        let new_zone_count = end_zone.unwrap_or(0).saturating_sub(genesis.zone_count());
        let reservations =
            self.reserve_new_ports((new_zone_count + zones.len()) * COMMITTEE_SIZE)?;
        create_directory(&self.directory.join(NEW_KEY_DIRECTORY))?;
        let treasury = genesis.shards[usize::from(TREASURY_SHARD.0)].treasury;
        let mut changes = Vec::new();
        for (index, reservations) in reservations.chunks(COMMITTEE_SIZE).enumerate() {
            let nodes = self.generate_committee(reservations)?;
            changes.push(match index.checked_sub(new_zone_count) {
                None => Change::AddZone { nodes },
                Some(shard_index) => Change::AddShard {
                    zone: zones[shard_index],
                    treasury,
                    nodes,
                },
            });
        }
        Ok((changes, reservations))
    }

    fn reserve_new_ports(&self, process_count: usize) -> Result<Vec<PortReservation>> {
        if !self.manifest.has_fixed_ports {
            // A stopped process keeps its ports.
            let ports = self.manifest.processes.iter().map(|process| process.port);
            let _stopped = Vec::from_iter(ports.filter_map(PortReservation::acquire));
            return reserve_free_ports(process_count);
        }
        let last_port = self
            .manifest
            .processes
            .iter()
            .map(|process| process.port)
            .max();
        let reserve_port = |index: usize| {
            let port = usize::from(last_port.unwrap_or(0)) + index * usize::from(PORTS_PER_PROCESS);
            (u16::try_from(port).ok().filter(|port| *port < u16::MAX))
                .and_then(PortReservation::acquire)
                .with_context(|| format!("port={port} or the next one is in use or invalid"))
        };
        (1..=process_count).map(reserve_port).collect()
    }

    fn generate_committee(&self, reservations: &[PortReservation]) -> Result<Vec<NodeEndpoint>> {
        let mut keys = Vec::new();
        for _ in reservations {
            let seed = Zeroizing::new(rand::random::<[u8; 32]>());
            let public_key = SigningKey::from_seed(&seed).public_key();
            let seed_text = Zeroizing::new(hex::encode(seed.as_slice()));
            write_secret(&self.get_new_key_path(public_key), &seed_text)?;
            keys.push(public_key);
        }
        keys.sort();
        let create_endpoint = |(key, reservation): (_, &PortReservation)| {
            let process = Process {
                port: reservation.port,
                ..self.manifest.processes[0].clone()
            };
            process.to_endpoint(key)
        };
        Ok(keys
            .into_iter()
            .zip(reservations)
            .map(create_endpoint)
            .collect())
    }

    fn get_new_key_path(&self, public_key: PublicKey) -> PathBuf {
        (self.directory.join(NEW_KEY_DIRECTORY)).join(hex::encode(public_key.0))
    }

    /// Starts the nodes that a recorded configuration has added, and whose keys are still waiting.
    async fn start_added_chains(&mut self) -> Result<()> {
        write_toml(&self.network_file(), &self.network)?;
        let mut processes = Vec::new();
        for chain in self.network.genesis.list_chains() {
            for (endpoint, signer_index) in self.network.list_endpoints(chain).into_iter().zip(0..)
            {
                if self.get_new_key_path(endpoint.public_key).exists() {
                    processes.push(self.install_node(chain, signer_index, endpoint)?);
                }
            }
        }
        let manifest = &mut self.manifest;
        manifest.processes.retain(|old| !processes.contains(old));
        manifest.processes.extend(processes.iter().cloned());
        // The sort is stable, so the gateways keep their order.
        (manifest.processes)
            .sort_by_key(|p| (p.is_gateway(), p.member.map(|m| (m.chain, m.signer_index))));
        manifest.write(&self.directory)?;
        for process in &processes {
            self.start_process(process)?;
            self.wait_until_answering(process).await?;
            let member = process.member.expect("it is a node");
            fs::remove_file(self.get_new_key_path(member.public_key))?;
        }
        Ok(())
    }

    /// Writes the files of a node, with the settings of the root's first one. The call can be repeated.
    fn install_node(
        &self,
        chain: ChainId,
        signer_index: u8,
        endpoint: &NodeEndpoint,
    ) -> Result<Process> {
        let (template, public_key) = (&self.manifest.processes[0], endpoint.public_key);
        let process = Process {
            name: format!("{chain}-{signer_index}"),
            port: endpoint.peer_address.parse::<PeerAddress>()?.port - 1,
            member: Some(Member {
                chain,
                signer_index,
                public_key,
            }),
            ..template.clone()
        };
        if self.manifest.processes.contains(&process) {
            return Ok(process);
        }
        let (directory, config_path) = (
            process.get_directory(&self.directory),
            process.get_config_path(&self.directory),
        );
        create_directory(&directory)?;
        create_directory(&process.get_data_directory(&self.directory))?;
        fs::copy(
            self.get_new_key_path(public_key),
            directory.join(KEY_FILE_NAME),
        )?;
        let mut config: NodeConfig = read_toml(&template.get_config_path(&self.directory))?;
        config.data_directory.set_file_name(&process.name);
        config.api_listen_address.set_port(process.port);
        config.peer_listen_address.set_port(process.peer_port());
        write_toml(&config_path, &config)?;
        match shardnote_node::initialize(&NodeConfig::load(&config_path)?) {
            Ok(()) | Err(NodeError::AlreadyInitialized { .. }) => Ok(process),
            Err(error) => Err(error.into()),
        }
    }

    /// Describes a shard that a gateway does not show as active. A gateway that does not answer counts
    /// only if none does.
    async fn find_pending_shard(&self) -> Result<Option<String>> {
        let (network, genesis) = (&self.network, &self.network.genesis);
        let fetch_status = |url| fetch_network_status(network, url, self.client_options.clone());
        let statuses = join_all(network.gateways.iter().map(|url| fetch_status(url))).await;
        let statuses = Vec::from_iter(statuses.into_iter().flatten());
        if statuses.is_empty() {
            return Ok(Some("no gateway answers".into()));
        }
        let is_pending = |index: &usize| {
            let mut entries = statuses.iter().map(|status| status.shards.get(*index));
            entries.any(|entry| entry.is_none_or(|entry| genesis.is_pending(entry)))
        };
        let pending_index = (0..genesis.shard_count()).find(is_pending);
        Ok(pending_index.map(|index| format!("shard-{index} has reported no mint")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_shard_goes_to_the_zone_with_the_fewest() {
        let zones = assign_zones(vec![2], 6, 2);
        assert_eq!(zones, [1, 1, 0, 1].map(ZoneId));
    }
}
