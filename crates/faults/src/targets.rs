//! Resolves the selectors of faults, and keeps two faults from holding one process.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use futures::future::join_all;
use shardnote_devnet::{Devnet, Process, ProcessStatus};
use shardnote_protocol::chain::ChainId;
use tokio::time::{sleep, timeout};

use super::schedule::{Fault, FaultKind, Selector};

const LEADER_POLLS_PER_EPOCH: u32 = 100;

pub(crate) struct TargetPool<'a> {
    devnet: &'a Devnet,
    /// The targets of the faults in progress, except those of faults that need the proxy.
    held_names: Mutex<BTreeMap<String, FaultKind>>,
}

impl<'a> TargetPool<'a> {
    pub fn new(devnet: &'a Devnet) -> Self {
        Self {
            devnet,
            held_names: Mutex::default(),
        }
    }

    /// Returns the targets on which `fault` can start now, and holds them.
    pub async fn acquire_targets(&self, fault: &Fault) -> Vec<&'a Process> {
        let mut targets = self.resolve_selectors(&fault.targets).await;
        let mut held_names = self.lock_held_names();
        // These faults are mild unless they reach every target.
        let needs_all = matches!(
            fault.kind,
            FaultKind::FlipBits | FaultKind::FailSync | FaultKind::SkewClock
        );
        if needs_all
            && targets
                .iter()
                .any(|target| held_names.contains_key(&target.name))
        {
            return Vec::new();
        }
        if !fault.kind.needs_proxy() {
            targets.retain(|target| {
                let is_free = !held_names.contains_key(&target.name);
                held_names.entry(target.name.clone()).or_insert(fault.kind);
                is_free
            });
        }
        targets
    }

    /// Releases what [`Self::acquire_targets`] returned for `fault`.
    pub fn release_targets(&self, fault: &Fault, targets: &[&Process]) {
        for target in targets.iter().filter(|_| !fault.kind.needs_proxy()) {
            self.lock_held_names().remove(&target.name);
        }
    }

    /// Tells whether a fault holds `process` under which it need not work.
    pub fn is_failed(&self, process: &Process) -> bool {
        let kind = self.lock_held_names().get(&process.name).copied();
        !matches!(
            kind,
            None | Some(FaultKind::SkewClock | FaultKind::SlowDisk | FaultKind::Throttle)
        )
    }

    /// Only a partition spares the links among its own targets.
    pub async fn resolve_peers(&self, fault: &Fault, targets: &[&Process]) -> Vec<&'a Process> {
        let mut peers = match fault.peers.is_empty() {
            true => self.devnet.list_processes().collect(),
            false => self.resolve_selectors(&fault.peers).await,
        };
        peers.retain(|peer| !fault.kind.is_partition() || !targets.contains(peer));
        peers
    }

    pub async fn resolve_selectors(&self, selectors: &[Selector]) -> Vec<&'a Process> {
        let mut processes = Vec::new();
        let mut chains = Vec::new();
        for selector in selectors {
            match selector {
                Selector::Leader(chain) => chains.push(*chain),
                Selector::EveryLeader => chains.extend(self.devnet.network().genesis.list_chains()),
                _ => processes.extend(selector.list_candidates(self.devnet)),
            }
        }
        let leaders = join_all(chains.into_iter().map(|chain| self.find_leader(chain))).await;
        processes.extend(leaders.into_iter().flatten());
        processes
    }

    /// Returns the leader of the newest view, once that is a node which no fault holds.
    async fn find_leader(&self, chain: ChainId) -> Option<&'a Process> {
        let epoch = self.devnet.epoch();
        let nodes: Vec<_> = self.devnet.list_nodes(chain).collect();
        let is_free = |node: &Process| !self.lock_held_names().contains_key(&node.name);
        let poll_leader = async {
            loop {
                let requests = nodes.iter().filter(|node| is_free(node));
                let requests =
                    requests.map(|node| timeout(epoch / 4, self.devnet.fetch_status(node)));
                let statuses = join_all(requests).await.into_iter().flatten().flatten();
                let views = statuses.filter_map(|status| match status {
                    ProcessStatus::Node(status) => Some((status.view, status.leader_index)),
                    ProcessStatus::Gateway { .. } => None,
                });
                let leader = views
                    .max()
                    .and_then(|(_, index)| nodes.get(usize::from(index)));
                match leader.filter(|leader| is_free(leader)) {
                    Some(leader) => return *leader,
                    None => sleep(epoch / LEADER_POLLS_PER_EPOCH).await,
                }
            }
        };
        timeout(epoch, poll_leader).await.ok()
    }

    fn lock_held_names(&self) -> MutexGuard<'_, BTreeMap<String, FaultKind>> {
        self.held_names.lock().expect("no holder panics")
    }
}
