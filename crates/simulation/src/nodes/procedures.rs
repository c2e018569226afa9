//! The maintenance that operators do one node at a time: rolling wipes and key changes.

use std::{collections::VecDeque, sync::Arc};

use rand::{RngExt, seq::SliceRandom};
use shardnote_api::health::HealthSource;
use shardnote_node::{Membership, PeerId, testing::list_peers};
use shardnote_protocol::{chain::ChainId, genesis::COMMITTEE_SIZE};

use super::Nodes;
use crate::fault::{DiskOutcome, Fault, FaultKind};

pub(super) struct Procedure {
    chain: ChainId,
    /// The nodes that have not been restarted yet, in order.
    remaining_nodes: VecDeque<PeerId>,
    previous_node: Option<PeerId>,
    /// `None` in a rolling wipe.
    replaced_seat: Option<PeerId>,
    has_stopped_old_node: bool,
}

impl Nodes {
    /// Returns the number of steps that all procedures still have.
    pub fn count_procedure_steps(&self) -> usize {
        (self.procedures.values())
            .map(|procedure| procedure.remaining_nodes.len())
            .sum::<usize>()
            + self.count_recovery_steps()
            + self.count_growth_steps()
    }

    pub(super) fn has_procedure(&self, chain: ChainId) -> bool {
        self.procedures
            .values()
            .any(|procedure| procedure.chain == chain)
    }

    /// Tells whether a running key change will move the seat of `peer` to a new machine.
    pub(super) fn is_replaced(&self, peer: PeerId) -> bool {
        (self.procedures.values()).any(|procedure| procedure.replaced_seat == Some(peer))
    }

    /// Does nothing while the committee has another procedure. A committee has one key change in a run.
    pub(super) async fn begin_procedure(&mut self, fault_index: usize, fault: &Fault) {
        let (chain, seat) = (fault.chain, fault.nodes[0]);
        if self.has_procedure(chain) {
            return;
        }
        let mut peers = Vec::from_iter(list_peers(chain));
        peers.shuffle(&mut self.rng);
        peers.sort_by_key(|peer| *peer == seat);
        let mut procedure = Procedure {
            chain,
            remaining_nodes: peers.into(),
            previous_node: None,
            replaced_seat: None,
            has_stopped_old_node: false,
        };
        if let FaultKind::KeyChange {
            restart_count,
            stops_old_node,
        } = fault.kind
        {
            if self
                .keys
                .key_changes
                .iter()
                .any(|change| change.chain == chain)
                || self.adversary.controls_node(seat)
                || !self.may_lose_data(seat)
            {
                return;
            }
            (self.keys).replace_key(chain, seat.index, self.rng.random());
            // A Byzantine node may withhold its announcement.
            let mut correct_count = 0;
            procedure.remaining_nodes.retain(|peer| {
                let is_restarted = correct_count < restart_count || *peer == seat;
                correct_count += usize::from(!self.adversary.controls_node(*peer));
                is_restarted
            });
            if procedure.remaining_nodes.len() < COMMITTEE_SIZE {
                self.count_fault("partial_key_change");
            }
            self.adversary.steal_key(seat);
            procedure.replaced_seat = Some(seat);
            procedure.has_stopped_old_node =
                stops_old_node && !self.crash_nodes(vec![seat]).await.is_empty();
            self.victims.insert(fault_index, vec![seat]);
        }
        self.count_fault(fault.kind.name());
        self.procedures.insert(fault_index, procedure);
    }

    /// Restarts the next node of each procedure whose previous node is back.
    pub async fn advance_procedures(&mut self) {
        for fault_index in Vec::from_iter(self.procedures.keys().copied()) {
            let procedure = &self.procedures[&fault_index];
            let (seat, next_node) = (procedure.replaced_seat, self.find_next_node(procedure));
            if procedure.remaining_nodes.is_empty() {
                self.procedures.remove(&fault_index);
                self.victims.remove(&fault_index);
                continue;
            }
            (self.victims).insert(fault_index, seat.into_iter().chain(next_node).collect());
            let Some(peer) = next_node else { continue };
            tracing::debug!(%peer, ?seat, "restarting the next node of a procedure");
            self.crash_nodes(vec![peer]).await;
            match seat {
                Some(seat) => self.install_key_change(peer, seat),
                None => self.apply_disk_outcome(peer, DiskOutcome::Wiped),
            }
            self.start_node(peer).await;
            let procedure = self
                .procedures
                .get_mut(&fault_index)
                .expect("it was read above");
            procedure.previous_node = procedure.remaining_nodes.pop_front();
        }
    }

    /// A wipe waits until the previous node is ready, and a restart until it votes. A node that
    /// another fault has stopped is left to that fault.
    fn find_next_node(&self, procedure: &Procedure) -> Option<PeerId> {
        let nodes = &self.cluster.nodes;
        if let Some(peer) = procedure.previous_node {
            let node = nodes.get(&peer)?;
            let is_back = match procedure.replaced_seat {
                Some(_) => node.chain.is_caught_up(),
                None => node.services.assess_health().health.is_ready(),
            };
            (is_back || self.adversary.controls_node(peer)).then_some(())?;
        }
        (procedure.remaining_nodes.front().copied()).filter(|peer| {
            nodes.contains_key(peer)
                || procedure.has_stopped_old_node && procedure.replaced_seat == Some(*peer)
        })
    }

    /// Gives a stopped node its committee's new network file. Other committees never get it.
    fn install_key_change(&mut self, peer: PeerId, seat: PeerId) {
        let mut changes = self.keys.key_changes.clone();
        changes.retain(|change| change.chain == peer.chain);
        let seed = &self.keys.node_seeds[&peer.chain][usize::from(peer.index)];
        let membership = Membership::new(self.keys.genesis.clone(), &changes, seed);
        (self.memberships).insert(peer, Arc::new(membership.expect("the change is valid")));
        if peer == seat {
            self.network.replace_key(seat, &changes[0].public_key);
            self.replace_machine(seat);
            self.count_fault(match seat.chain {
                ChainId::Shard(_) => "shard_key_change",
                ChainId::Zone(_) => "zone_key_change",
                ChainId::Root => "root_key_change",
            });
        }
    }
}
