//! The nodes of one run: their starts, crashes and restarts.

use std::{collections::BTreeMap, sync::Arc};

use rand_chacha::ChaCha20Rng;
use shardnote_node::{
    Membership, NodeError, NodeHandle, PeerId,
    testing::{Cluster, LiveNode, list_peers, reload_membership},
};
use shardnote_protocol::{chain::ChainId, testing::TestNetwork};

use self::{
    disks::{DiskRecords, MachineImage},
    growth::GrowthProcedure,
    procedures::Procedure,
    recoveries::RecoveryProcedure,
};
use super::{
    adversary::Adversary,
    fault::DiskOutcome,
    network::{Network, Packet, PacketHandler},
    votes::VoteMonitor,
};

mod disks;
mod growth;
mod injection;
mod procedures;
mod recoveries;
mod rollback;

/// How long a node's process waits after a failure.
const RESTART_DELAY_MS: u64 = 500;

pub type Node = LiveNode<Arc<NodeHandle>>;

pub struct Nodes {
    pub cluster: Cluster<Arc<NodeHandle>>,
    pub network: Arc<Network>,
    pub adversary: Arc<Adversary>,
    pub monitor: Arc<VoteMonitor>,
    /// With every approved key change.
    pub keys: TestNetwork,
    /// How often each kind of fault was applied.
    pub fault_counts: BTreeMap<String, u64>,
    rng: ChaCha20Rng,
    /// The nodes that each active fault makes fail, by the index of the fault.
    victims: BTreeMap<usize, Vec<PeerId>>,
    /// By the index of the fault.
    procedures: BTreeMap<usize, Procedure>,
    recovery: Option<RecoveryProcedure>,
    growth: Option<GrowthProcedure>,
    /// Whether each start of a node forgets the configurations that are not in its store.
    pub isolates_configurations: bool,
    /// The index of the fault that has set each wrong clock.
    clock_faults: BTreeMap<PeerId, usize>,
    /// Of the nodes whose network file has a key change.
    memberships: BTreeMap<PeerId, Arc<Membership>>,
    /// When each node that has stopped by itself starts again.
    restart_times_ms: BTreeMap<PeerId, u64>,
    disk_records: DiskRecords,
    /// The copies that each active rollback will restore, by the index of the fault.
    rollback_images: BTreeMap<usize, Vec<(PeerId, MachineImage)>>,
    /// The nodes that a fault has restarted at its end, until their health has been sampled.
    pub rebooted_nodes: Vec<PeerId>,
}

impl Nodes {
    pub fn new(
        cluster: Cluster<Arc<NodeHandle>>,
        network: Arc<Network>,
        adversary: Arc<Adversary>,
        monitor: Arc<VoteMonitor>,
        rng: ChaCha20Rng,
    ) -> Self {
        Self {
            keys: cluster.network.clone(),
            cluster,
            network,
            adversary,
            monitor,
            rng,
            fault_counts: BTreeMap::new(),
            victims: BTreeMap::new(),
            procedures: BTreeMap::new(),
            recovery: None,
            growth: None,
            isolates_configurations: false,
            clock_faults: BTreeMap::new(),
            memberships: BTreeMap::new(),
            restart_times_ms: BTreeMap::new(),
            disk_records: DiskRecords::default(),
            rollback_images: BTreeMap::new(),
            rebooted_nodes: Vec::new(),
        }
    }

    /// Returns the running nodes of `chain` that the adversary does not control.
    pub fn list_correct_nodes(&self, chain: ChainId) -> impl Iterator<Item = (PeerId, &Node)> {
        list_peers(chain)
            .filter(|peer| !self.adversary.controls_node(*peer))
            .filter_map(|peer| Some((peer, self.cluster.nodes.get(&peer)?)))
    }

    /// Tells whether an active fault makes `peer` fail.
    pub fn is_victim(&self, peer: PeerId) -> bool {
        self.restart_times_ms.contains_key(&peer)
            || self.rebooted_nodes.contains(&peer)
            || self.victims.values().any(|nodes| nodes.contains(&peer))
    }

    pub async fn start_node(&mut self, peer: PeerId) {
        let (network, monitor) = (self.network.clone(), self.monitor.clone());
        let adversary = self.adversary.clone();
        let handler: PacketHandler = Arc::new(move |mut packets: Vec<Packet>| {
            adversary.hide_forged_votes(&mut packets);
            if adversary.controls_node(peer) {
                return adversary.rewrite_packets(packets);
            }
            (packets.first().iter()).for_each(|packet| monitor.observe_packet(packet));
            network.send_packets(packets);
        });
        self.cancel_write_failures(peer);
        let transport = self.network.connect_node(peer, handler);
        let (membership, is_isolated) = (self.memberships.get(&peer), self.isolates_configurations);
        (self.cluster)
            .start_modified_node(peer, |inputs| {
                inputs.transport = transport;
                inputs.membership = membership.unwrap_or(&inputs.membership).clone();
                if is_isolated {
                    inputs.membership = reload_membership(&inputs.membership);
                }
            })
            .await;
        (self.adversary).set_chain(peer, &self.cluster.nodes[&peer].chain);
    }

    /// Does what the process of a node does after a failure. Its page cache survives.
    pub async fn restart_failed_nodes(&mut self, now_ms: u64) {
        let failures = self.cluster.nodes.iter().filter_map(|(peer, node)| {
            let (name, delay_ms) = match node.failure()? {
                NodeError::StateReset => ("state_rebuilt_from_history", 0),
                NodeError::ClockStepped { .. } => ("restart_for_clock", 0),
                NodeError::Log(_) => ("failed_log_sync", RESTART_DELAY_MS),
                _ => ("failed_data_write", RESTART_DELAY_MS),
            };
            Some((*peer, name, delay_ms))
        });
        for (peer, name, delay_ms) in Vec::from_iter(failures) {
            self.count_fault(name);
            self.cluster.stop_nodes(&[peer]).await;
            self.restart_times_ms.insert(peer, now_ms + delay_ms);
        }
        let is_due = |_: &PeerId, time_ms: &mut u64| *time_ms <= now_ms;
        for (peer, _) in Vec::from_iter(self.restart_times_ms.extract_if(.., is_due)) {
            self.start_node(peer).await;
        }
    }

    /// Returns the newest view of a correct node of `chain`, and the index of its leader.
    fn find_view(&self, chain: ChainId) -> (u64, u8) {
        let views = self
            .list_correct_nodes(chain)
            .map(|(_, node)| node.chain.view());
        views.max().unwrap_or_default()
    }

    fn count_fault(&mut self, name: &str) {
        *self.fault_counts.entry(name.to_owned()).or_default() += 1;
    }

    /// Crashes those of `peers` that are running, all at one instant, and returns them.
    async fn crash_nodes(&mut self, mut peers: Vec<PeerId>) -> Vec<PeerId> {
        peers.retain(|peer| self.cluster.nodes.contains_key(peer));
        self.record_restored_nodes();
        self.cluster.crash_nodes(&peers).await;
        peers
    }

    /// Crashes those of `peers` that are running, and starts them again at once.
    async fn reboot_nodes(&mut self, peers: Vec<PeerId>) {
        for peer in self.crash_nodes(peers).await {
            self.restart_node(peer, DiskOutcome::Intact).await;
        }
    }

    async fn restart_node(&mut self, peer: PeerId, outcome: DiskOutcome) {
        self.apply_disk_outcome(peer, outcome);
        self.start_node(peer).await;
    }
}
