//! The nodes of one run, and the faults that are applied to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
};

use shardnote_node::{
    NodeHandle, PeerId,
    testing::{Cluster, DataImage, LiveNode, list_peers},
};
use shardnote_protocol::chain::ChainId;

use super::{
    adversary::Adversary,
    network::{Network, Packet, PacketHandler},
    scenario::{DiskOutcome, Fault, FaultKind, MAX_FAULTY_COUNT},
    votes::VoteMonitor,
};

pub struct Nodes {
    pub cluster: Cluster<Arc<NodeHandle>>,
    pub network: Arc<Network>,
    pub adversary: Arc<Adversary>,
    pub monitor: Arc<VoteMonitor>,
    /// The nodes that each active fault affects, by the index of the fault.
    pub victims: BTreeMap<usize, Vec<PeerId>>,
    /// The data directory of each node at its previous crash.
    pub images: BTreeMap<PeerId, DataImage>,
    /// The nodes that have lost data and do not vote yet.
    pub rejoining_nodes: BTreeSet<PeerId>,
    /// How often each kind of fault was applied.
    pub fault_counts: BTreeMap<String, u64>,
}

impl Nodes {
    /// Returns the running nodes of `chain` that the adversary does not control.
    pub fn list_correct_nodes(
        &self,
        chain: ChainId,
    ) -> impl Iterator<Item = (PeerId, &LiveNode<Arc<NodeHandle>>)> {
        list_peers(chain)
            .filter(|peer| !self.adversary.controls_node(*peer))
            .filter_map(|peer| Some((peer, self.cluster.nodes.get(&peer)?)))
    }

    /// Tells whether an active fault affects `peer`.
    pub fn is_victim(&self, peer: PeerId) -> bool {
        self.victims.values().any(|nodes| nodes.contains(&peer))
    }

    pub async fn start_node(&mut self, peer: PeerId) {
        let (network, monitor) = (self.network.clone(), self.monitor.clone());
        let adversary = self.adversary.clone();
        let handler: PacketHandler = match adversary.controls_node(peer) {
            true => Arc::new(move |packets| adversary.rewrite_packets(packets)),
            false => Arc::new(move |packets: Vec<Packet>| {
                (packets.first().iter()).for_each(|packet| monitor.observe_packet(packet));
                network.send_packets(packets);
            }),
        };
        let transport = self.network.connect_node(peer, handler);
        (self.cluster)
            .start_modified_node(peer, |inputs| inputs.transport = transport)
            .await;
        (self.adversary).set_chain(peer, &self.cluster.nodes[&peer].chain);
    }

    pub async fn begin_fault(&mut self, fault_index: usize, fault: &Fault) {
        let link_faults = fault.list_link_faults(&self.cluster.network.genesis);
        self.network.set_faults(fault_index, link_faults);
        let victims = match &fault.kind {
            FaultKind::LeaderCrash { node_count } => {
                let views = self.list_correct_nodes(fault.chain);
                let newest = views.map(|(_, node)| node.chain.view()).max();
                let leader_index = newest.map_or(0, |(_, index)| usize::from(index));
                let leaders = list_peers(fault.chain).cycle().skip(leader_index);
                self.crash_nodes(leaders.take(*node_count).collect()).await
            }
            FaultKind::Crash { nodes, .. } => self.crash_nodes(nodes.clone()).await,
            FaultKind::FullDisk { nodes } => {
                let mut nodes = nodes.clone();
                nodes.retain(|peer| self.set_free_space(*peer, false));
                nodes
            }
            FaultKind::Partition { nodes, .. } => nodes.clone(),
            FaultKind::LossyLinks { .. } => list_peers(fault.chain).collect(),
        };
        self.victims.insert(fault_index, victims);
        self.count_fault(fault.kind.name());
    }

    pub async fn end_fault(&mut self, fault_index: usize, fault: &Fault) {
        self.network.set_faults(fault_index, Vec::new());
        for peer in self.victims.remove(&fault_index).unwrap_or_default() {
            match fault.kind {
                FaultKind::LeaderCrash { .. } => self.restart_node(peer, DiskOutcome::Intact).await,
                FaultKind::Crash { disk, .. } => self.restart_node(peer, disk).await,
                FaultKind::FullDisk { .. } => drop(self.set_free_space(peer, true)),
                FaultKind::Partition { .. } | FaultKind::LossyLinks { .. } => {}
            }
        }
    }

    /// Returns the previous value.
    fn set_free_space(&self, peer: PeerId, has_free_space: bool) -> bool {
        (self.cluster.disks[&peer].has_free_space).swap(has_free_space, Ordering::Relaxed)
    }

    fn count_fault(&mut self, name: &str) {
        *self.fault_counts.entry(name.to_owned()).or_default() += 1;
    }

    /// Crashes those of `peers` that are running, all at one instant, and returns them.
    async fn crash_nodes(&mut self, mut peers: Vec<PeerId>) -> Vec<PeerId> {
        peers.retain(|peer| self.cluster.nodes.contains_key(peer));
        self.cluster.crash_nodes(&peers).await;
        peers
    }

    /// Starts `peer` on `disk`, unless the loss would leave its committee without 7 correct nodes
    /// that hold their data. The disk then stays intact.
    async fn restart_node(&mut self, peer: PeerId, disk: DiskOutcome) {
        let running_nodes = &self.cluster.nodes;
        (self.rejoining_nodes).retain(|peer| {
            !(running_nodes.get(peer)).is_some_and(|node| node.chain.is_caught_up())
        });
        let is_byzantine = |peer: &PeerId| self.adversary.controls_node(*peer);
        let lost_count = list_peers(peer.chain)
            .filter(|other| {
                *other == peer || is_byzantine(other) || self.rejoining_nodes.contains(other)
            })
            .count();

        let image = self.cluster.disks[&peer].copy_data();
        let previous_image = self.images.insert(peer, image);
        let loss = match (disk, previous_image) {
            _ if lost_count > MAX_FAULTY_COUNT => None,
            (DiskOutcome::Intact, _) => None,
            (DiskOutcome::RolledBack, Some(image)) => Some(("rolled_back_disk", image)),
            (DiskOutcome::Replaced, _) => {
                let disk = self.cluster.disks.get_mut(&peer).expect("the node exists");
                disk.log = Arc::default();
                Some(("replaced_machine", DataImage::default()))
            }
            _ => Some(("wiped_disk", DataImage::default())),
        };
        if let Some((name, image)) = loss {
            self.count_fault(name);
            self.rejoining_nodes.insert(peer);
            self.cluster.restore_data(peer, image).await;
        }
        self.start_node(peer).await;
    }
}
