//! Begins and ends each kind of fault.

use std::sync::atomic::Ordering;

use shardnote_node::{PeerId, testing::list_peers};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT};

use super::Nodes;
use crate::fault::{DiskOutcome, Fault, FaultKind, StoragePart};

impl Nodes {
    pub async fn begin_fault(&mut self, fault_index: usize, fault: &Fault) {
        if let Some((peer, pauses)) = fault.slow_seat {
            self.cluster.disks[&peer].latency.set_pauses(Some(pauses));
            self.count_fault("slow_seat");
        }
        (self.network).set_faults(fault_index, fault.list_link_faults(&self.keys.genesis));
        let mut victims = fault.nodes.clone();
        match fault.kind {
            FaultKind::LeaderCrash => {
                let leader_index = self.find_view(fault.chain).1;
                let leaders = list_peers(fault.chain).cycle().skip(leader_index.into());
                victims = self
                    .crash_nodes(leaders.take(victims.len()).collect())
                    .await;
            }
            FaultKind::Crash(_) => victims = self.crash_nodes(victims).await,
            FaultKind::RecentRollback { stalls_chain } => {
                victims = (self.begin_rollback(fault_index, fault.chain, stalls_chain)).await;
            }
            FaultKind::UnreadableHistory { reboots } => {
                self.set_history_unreadable(&victims, true);
                if reboots {
                    self.reboot_nodes(victims.clone()).await;
                }
            }
            FaultKind::FullDisk => victims.retain(|peer| self.set_free_space(*peer, false)),
            FaultKind::LossyLinks { .. } => victims = list_peers(fault.chain).collect(),
            FaultKind::Partition { .. }
            | FaultKind::HighLatency { .. }
            | FaultKind::CappedLinks { .. } => {}
            FaultKind::SlowDisk { sync_ms } => self.set_disk_latency(&victims, sync_ms),
            FaultKind::FailedSync { part, .. } => {
                for disk in victims.iter().map(|peer| &self.cluster.disks[peer]) {
                    match part {
                        StoragePart::Log => disk.log.fail_sync_after(0),
                        StoragePart::Store => disk.store.set_disk_full(true),
                        StoragePart::History => disk.history.set_disk_full(true),
                    }
                }
            }
            FaultKind::HistoryDamage => {
                self.damage_histories(fault.chain, &std::mem::take(&mut victims))
            }
            FaultKind::ClockStep {
                error_ms,
                affects_all_chains,
            } => {
                if affects_all_chains {
                    victims = self.cluster.clocks.keys().copied().collect();
                }
                self.step_clocks(fault_index, std::mem::take(&mut victims), error_ms);
            }
            FaultKind::WrongBootClock { error_ms } => {
                victims = self.step_clocks(fault_index, victims, error_ms);
                self.boot_with_system_time(victims.clone()).await;
            }
            FaultKind::RollingWipe | FaultKind::KeyChange { .. } => {
                return self.begin_procedure(fault_index, fault).await;
            }
        }
        self.count_fault(fault.kind.name());
        if self.is_recovering(fault.chain) {
            self.count_fault("fault_during_recovery");
        }
        match fault.kind {
            _ if victims.len() < COMMITTEE_SIZE => {}
            FaultKind::Crash(DiskOutcome::DamagedLog) => self.count_fault("committee_log_damage"),
            FaultKind::Crash(DiskOutcome::DamagedState) => {
                self.count_fault("committee_state_damage")
            }
            FaultKind::Crash(_) | FaultKind::LeaderCrash => {
                self.count_fault("committee_power_loss")
            }
            _ => {}
        }
        self.victims.insert(fault_index, victims);
    }

    pub async fn end_fault(&mut self, fault_index: usize, fault: &Fault) {
        if self.procedures.contains_key(&fault_index) {
            return;
        }
        self.network.set_faults(fault_index, Vec::new());
        if let Some((peer, _)) = fault.slow_seat {
            self.cluster.disks[&peer].latency.set_pauses(None);
        }
        for (peer, _) in (self.clock_faults).extract_if(.., |_, index| *index == fault_index) {
            self.cluster.clocks[&peer].set_error_ms(0);
        }
        let victims = self.victims.remove(&fault_index).unwrap_or_default();
        for &peer in &victims {
            match fault.kind {
                FaultKind::LeaderCrash => self.restart_node(peer, DiskOutcome::Intact).await,
                FaultKind::Crash(outcome) => self.restart_node(peer, outcome).await,
                FaultKind::FullDisk => drop(self.set_free_space(peer, true)),
                FaultKind::FailedSync { .. } => self.cancel_write_failures(peer),
                _ => {}
            }
        }
        match fault.kind {
            FaultKind::SlowDisk { .. } => self.set_disk_latency(&victims, 0),
            FaultKind::UnreadableHistory { .. } => self.set_history_unreadable(&victims, false),
            FaultKind::RecentRollback { .. } => {
                self.end_rollback(fault_index, fault.chain, victims).await
            }
            FaultKind::FailedSync {
                ends_with_power_loss: true,
                ..
            } => self.reboot_nodes(victims).await,
            // Rule TIME-3: without a reboot, a node follows the correction at once only if the chain
            // confirms it. Otherwise that takes longer than a run.
            FaultKind::WrongBootClock { error_ms }
                if victims.len() > MAX_FAULTY_COUNT || error_ms.abs() < 60_000 =>
            {
                self.boot_with_system_time(victims).await;
            }
            _ => {}
        }
    }

    pub(super) fn cancel_write_failures(&self, peer: PeerId) {
        let disk = &self.cluster.disks[&peer];
        disk.log.cancel_sync_failure();
        disk.store.set_disk_full(false);
        disk.history.set_disk_full(false);
    }

    /// Returns the previous value.
    fn set_free_space(&self, peer: PeerId, has_free_space: bool) -> bool {
        (self.cluster.disks[&peer].has_free_space).swap(has_free_space, Ordering::Relaxed)
    }

    fn set_history_unreadable(&self, peers: &[PeerId], is_unreadable: bool) {
        for peer in peers {
            self.cluster.disks[peer]
                .history
                .set_unreadable(is_unreadable);
        }
    }

    fn set_disk_latency(&self, peers: &[PeerId], latency_ms: u64) {
        for peer in peers {
            self.cluster.disks[peer].latency.set_latency_ms(latency_ms);
        }
    }

    /// Steps the system clocks of those of `peers` that are correct so far, and returns those peers.
    fn step_clocks(
        &mut self,
        fault_index: usize,
        mut peers: Vec<PeerId>,
        error_ms: i64,
    ) -> Vec<PeerId> {
        peers.retain(|peer| !self.clock_faults.contains_key(peer));
        for &peer in &peers {
            self.clock_faults.insert(peer, fault_index);
            self.cluster.clocks[&peer].set_error_ms(error_ms);
        }
        peers
    }

    async fn boot_with_system_time(&mut self, peers: Vec<PeerId>) {
        let running_peers = self.crash_nodes(peers.clone()).await;
        (peers.iter()).for_each(|peer| self.cluster.clocks[peer].adopt_system_time());
        for peer in running_peers {
            self.restart_node(peer, DiskOutcome::Intact).await;
        }
    }
}
