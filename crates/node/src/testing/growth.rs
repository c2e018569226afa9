//! Lets a simulated network gain chains, and its nodes learn configurations independently.

use super::{Cluster, Disk, SimulatedClocks, create_memberships};
use crate::{Membership, PeerId};
use commonware_codec::Encode;
use commonware_runtime::Supervisor;
use shardnote_protocol::genesis::{Genesis, GenesisParameters};
use std::sync::Arc;

impl<S> Cluster<S> {
    /// Initializes the nodes of the chains that `self.network` has gained, and returns them. They get no link.
    pub fn add_new_nodes(&mut self) -> Vec<PeerId> {
        let mut memberships = create_memberships(&self.network);
        memberships.retain(|peer, _| !self.memberships.contains_key(peer));
        for (peer, membership) in &memberships {
            let clocks = SimulatedClocks::new(self.context.child("clocks"));
            self.clocks.insert(*peer, Arc::new(clocks));
            (self.disks).insert(*peer, Disk::new(self.context.child("disk"), membership));
        }
        let peers = memberships.keys().copied().collect();
        self.memberships.extend(memberships);
        peers
    }
}

/// Returns `membership` as a new process would load it from the oldest network file that has its chain.
/// The result shares no knowledge of configurations with another node.
pub fn reload_membership(membership: &Membership) -> Arc<Membership> {
    let (source, chain) = (&membership.genesis, membership.local_peer.chain);
    let genesis = Genesis::try_from(GenesisParameters::clone(source)).unwrap();
    let count = source.find_first_configuration(chain).unwrap() as usize;
    (genesis.restore_configurations(source.list_configurations().take(count))).unwrap();
    let seed = membership.private_key.encode()[..].try_into().unwrap();
    Arc::new(Membership::new(Arc::new(genesis), &membership.network_key_changes, &seed).unwrap())
}
