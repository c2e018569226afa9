//! Rule START-1: rolls machines back by a few votes, which no peer can show them.

use shardnote_node::{PeerId, testing::list_peers};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
};

use super::Nodes;

impl Nodes {
    /// Copies the machines of the next leaders of `chain`. Returns the nodes that it has stopped.
    pub(super) async fn begin_rollback(
        &mut self,
        fault_index: usize,
        chain: ChainId,
        stalls_chain: bool,
    ) -> Vec<PeerId> {
        let leader_index = self.find_view(chain).1;
        let leaders = list_peers(chain).cycle().skip(leader_index.into());
        let mut leaders = Vec::from_iter(leaders.take(COMMITTEE_SIZE));
        let last_leaders = leaders.split_off(COMMITTEE_SIZE - MAX_FAULTY_COUNT - 1);
        let copy_machine = |peer: &PeerId| (*peer, self.copy_machine(*peer));
        let images = leaders[..MAX_FAULTY_COUNT].iter().map(copy_machine);
        self.rollback_images.insert(fault_index, images.collect());
        match stalls_chain {
            true => self.crash_nodes(last_leaders).await,
            false => Vec::new(),
        }
    }

    /// Cuts the power of the committee, restores the copies within the limit of lost data, and starts those
    /// nodes and `stopped_peers`.
    pub(super) async fn end_rollback(
        &mut self,
        fault_index: usize,
        chain: ChainId,
        mut stopped_peers: Vec<PeerId>,
    ) {
        let images = (self.rollback_images.remove(&fault_index)).expect("the fault has begun");
        stopped_peers.extend(self.crash_nodes(list_peers(chain).collect()).await);
        for (peer, image) in images {
            if stopped_peers.contains(&peer) && self.may_lose_data(peer) {
                self.restore_machine(peer, image);
            }
        }
        for &peer in &stopped_peers {
            self.start_node(peer).await;
        }
        self.rebooted_nodes.extend(stopped_peers);
    }
}
