//! Applies each fault of a schedule, undoes it, and waits until its processes have recovered.

use std::{
    collections::BTreeSet,
    fs,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::Serialize;
use shardnote_api::NodeMode;
use shardnote_command::{
    get_unix_time_ms,
    output::{describe_error, print_progress},
};
use shardnote_devnet::{Devnet, Process, ProcessStatus, Signal};
use shardnote_protocol::chain::ChainId;
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use super::{
    disk::{copy_directory, corrupt_file},
    health::Downtime,
    proxy::Proxy,
    schedule::{Fault, FaultKind, Selector},
    shim::{set_clock_offset, set_disk_full},
    wallets::FaultWallets,
};

/// A process that recovers more slowly no longer excuses late transfers.
const EXCUSED_RECOVERY_EPOCH_COUNT: u64 = 15;
/// A process that has not recovered this long after the last fault is a violation.
const RECOVERY_TIMEOUT_EPOCH_COUNT: u64 = 60;
const POLLS_PER_EPOCH: u32 = 10;
const LEADER_POLLS_PER_EPOCH: u32 = 100;

/// One fault as it happened. Times are relative to the first transfer.
#[derive(Serialize)]
pub(crate) struct FaultEvent {
    pub kind: FaultKind,
    pub targets: Vec<String>,
    pub start_ms: u64,
    pub duration_ms: u64,
    /// From the end of the fault until every target was current again.
    pub recovery_ms: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub details: Vec<String>,
    #[serde(skip)]
    pub downtimes: Vec<Downtime>,
    #[serde(skip)]
    pub violations: Vec<String>,
}

/// Injects the faults of one run.
pub(crate) struct Injector<'a> {
    pub devnet: &'a Devnet,
    pub proxy: Option<&'a Proxy>,
    pub wallets: &'a FaultWallets,
    pub seed: u64,
    /// When the first transfer is due, and when the faults without a duration end.
    pub start_ms: u64,
    pub end_ms: u64,
    /// The processes that a fault other than a partition holds. Others leave them out.
    pub held_names: Mutex<BTreeSet<String>>,
}

impl<'a> Injector<'a> {
    /// Returns the events in the order of `faults`, without those that found no target.
    pub async fn inject_faults(&self, faults: &[Fault]) -> Result<Vec<FaultEvent>> {
        let injections =
            (faults.iter().zip(0..)).map(|(fault, index)| self.inject_fault(fault, index));
        Ok(try_join_all(injections)
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    async fn inject_fault(&self, fault: &Fault, fault_index: u64) -> Result<Option<FaultEvent>> {
        let mut rng = ChaCha20Rng::seed_from_u64(self.seed);
        rng.set_stream(fault_index + 1);
        sleep_until(self.start_ms + self.convert_to_ms(fault.start_epoch) as u64).await;
        let kind = fault.kind;
        let targets = self.wait_for_targets(fault).await;
        let peers = self.resolve_peers(fault, &targets).await;
        if targets.is_empty() && kind != FaultKind::KillWallet {
            return Ok(None);
        }
        let start_ms = get_unix_time_ms();
        let names: Vec<_> = targets.iter().map(|process| process.name.clone()).collect();
        let seconds = start_ms.saturating_sub(self.start_ms) as f64 / 1000.0;
        print_progress(&format!("{seconds:>6.1} s: {kind} {}", names.join(" ")));

        let mut violations = Vec::new();
        let mut details = Vec::new();
        if kind == FaultKind::KillWallet {
            let interruption = (self.wallets).interrupt_payment(self.devnet, self.end_ms, &mut rng);
            let Some(description) = interruption.await? else {
                return Ok(None);
            };
            details.push(description);
        } else {
            let exits = targets.iter().filter(|_| !kind.is_partition());
            violations.extend(exits.filter_map(|process| self.find_exit(process)));
            details = block_in_place(|| self.apply_fault(fault, &targets, &peers, &mut rng))
                .with_context(|| format!("cannot apply kind={kind} to {names:?}"))?;
            let end_ms =
                (fault.epoch_count).map(|count| start_ms + self.convert_to_ms(count) as u64);
            sleep_until(end_ms.unwrap_or(self.end_ms)).await;
            block_in_place(|| self.undo_fault(kind, &targets, &peers))
                .with_context(|| format!("cannot undo kind={kind} on {names:?}"))?;
        }
        let undo_ms = get_unix_time_ms();
        if !kind.is_partition() {
            self.lock_held_names().retain(|name| !names.contains(name));
        }

        let recoveries = targets
            .iter()
            .map(|process| self.wait_for_recovery(process, undo_ms));
        let mut downtimes = Vec::new();
        let mut recovery_ms = 0;
        for (process, (recovered_ms, violation)) in targets.iter().zip(join_all(recoveries).await) {
            recovery_ms = recovery_ms.max(recovered_ms - undo_ms);
            violations
                .extend(violation.map(|text| format!("after {kind} at {seconds:.1} s, {text}")));
            let chain = process.chain();
            downtimes.push(Downtime {
                name: process.name.clone(),
                chain,
                start_ms,
                end_ms: recovered_ms.min(undo_ms + EXCUSED_RECOVERY_EPOCH_COUNT * self.epoch_ms()),
                is_isolation: kind.is_partition() && peers.iter().all(|peer| peer.chain() != chain),
            });
        }
        Ok(Some(FaultEvent {
            kind,
            targets: names,
            start_ms: start_ms.saturating_sub(self.start_ms),
            duration_ms: undo_ms - start_ms,
            recovery_ms,
            details,
            downtimes,
            violations,
        }))
    }

    /// Returns descriptions of what was drawn at random.
    fn apply_fault(
        &self,
        fault: &Fault,
        targets: &[&Process],
        peers: &[&Process],
        rng: &mut ChaCha20Rng,
    ) -> Result<Vec<String>> {
        let devnet = self.devnet;
        if matches!(
            fault.kind,
            FaultKind::Kill | FaultKind::WipeDisk | FaultKind::CorruptFile
        ) {
            devnet.kill_processes(targets.iter().copied())?;
        }
        let mut details = Vec::new();
        for &target in targets {
            let data_directory = target.get_data_directory(devnet.directory());
            match fault.kind {
                FaultKind::Kill | FaultKind::KillWallet => {}
                FaultKind::Pause => devnet.signal_process(target, Signal::SIGSTOP)?,
                FaultKind::WipeDisk => fs::remove_dir_all(data_directory)?,
                FaultKind::CorruptFile => details.push(corrupt_file(&data_directory, rng)?),
                FaultKind::RollBackDisk => {
                    devnet.signal_process(target, Signal::SIGSTOP)?;
                    // Threads finish their system calls before they stop.
                    std::thread::sleep(devnet.epoch() / POLLS_PER_EPOCH);
                    copy_directory(
                        &data_directory,
                        &data_directory.with_added_extension("backup"),
                    )?;
                    devnet.signal_process(target, Signal::SIGCONT)?;
                }
                FaultKind::SkewClock => {
                    let offset_ms = self.convert_to_ms(fault.skew_epoch_count.unwrap_or(0.0));
                    set_clock_offset(devnet, target, offset_ms)?;
                    details.push(format!("offset_ms={offset_ms}"));
                }
                FaultKind::FillDisk => set_disk_full(devnet, target, true)?,
                kind => self.set_links_blocked(kind, target, peers, true),
            }
        }
        Ok(details)
    }

    fn undo_fault(&self, kind: FaultKind, targets: &[&Process], peers: &[&Process]) -> Result<()> {
        let devnet = self.devnet;
        for &target in targets {
            match kind {
                FaultKind::KillWallet => {}
                FaultKind::Kill | FaultKind::WipeDisk | FaultKind::CorruptFile => {
                    devnet.start_process(target)?;
                }
                FaultKind::Pause => devnet.signal_process(target, Signal::SIGCONT)?,
                FaultKind::RollBackDisk => {
                    devnet.kill_processes([target])?;
                    let data_directory = target.get_data_directory(devnet.directory());
                    fs::remove_dir_all(&data_directory)?;
                    fs::rename(
                        data_directory.with_added_extension("backup"),
                        data_directory,
                    )?;
                    devnet.start_process(target)?;
                }
                FaultKind::SkewClock => set_clock_offset(devnet, target, 0)?,
                FaultKind::FillDisk => set_disk_full(devnet, target, false)?,
                kind => self.set_links_blocked(kind, target, peers, false),
            }
        }
        Ok(())
    }

    fn set_links_blocked(
        &self,
        kind: FaultKind,
        target: &Process,
        peers: &[&Process],
        is_blocked: bool,
    ) {
        let (Some(proxy), Some(target)) = (self.proxy, target.member) else {
            unreachable!("a schedule with partitions has a proxy, and only nodes as their targets");
        };
        for peer in peers.iter().filter_map(|peer| peer.member) {
            if kind != FaultKind::PartitionInbound {
                proxy.set_blocked(target.public_key, peer.public_key, is_blocked);
            }
            if kind != FaultKind::PartitionOutbound {
                proxy.set_blocked(peer.public_key, target.public_key, is_blocked);
            }
        }
    }

    /// Delays a fault whose targets are all held, at most until the traffic has ended.
    async fn wait_for_targets(&self, fault: &Fault) -> Vec<&'a Process> {
        loop {
            let targets = self
                .resolve_selectors(&fault.targets, !fault.kind.is_partition())
                .await;
            if !targets.is_empty() || fault.targets.is_empty() || get_unix_time_ms() >= self.end_ms
            {
                return targets;
            }
            sleep(self.devnet.epoch() / POLLS_PER_EPOCH).await;
        }
    }

    async fn resolve_peers(&self, fault: &Fault, targets: &[&Process]) -> Vec<&'a Process> {
        let mut peers = match fault.peers.is_empty() {
            true => self.devnet.list_processes().collect(),
            false => self.resolve_selectors(&fault.peers, false).await,
        };
        peers.retain(|peer| !targets.contains(peer));
        peers
    }

    /// With `holds_processes`, returns only processes that no other fault holds, and holds them.
    async fn resolve_selectors(
        &self,
        selectors: &[Selector],
        holds_processes: bool,
    ) -> Vec<&'a Process> {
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
        if holds_processes {
            let mut held_names = self.lock_held_names();
            processes.retain(|process| held_names.insert(process.name.clone()));
        }
        processes
    }

    /// Returns the leader of the newest view, once that is a node which no fault holds.
    async fn find_leader(&self, chain: ChainId) -> Option<&'a Process> {
        let epoch = self.devnet.epoch();
        let nodes: Vec<_> = self.devnet.list_nodes(chain).collect();
        let is_free = |node: &Process| !self.lock_held_names().contains(&node.name);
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

    /// Returns when `process` was current again or hit by the next fault, and any violation.
    async fn wait_for_recovery(&self, process: &Process, undo_ms: u64) -> (u64, Option<String>) {
        let timeout_ms = RECOVERY_TIMEOUT_EPOCH_COUNT * self.epoch_ms();
        let violation = loop {
            if self.lock_held_names().contains(&process.name) {
                break None;
            }
            if let Some(violation) = self.find_exit(process) {
                break Some(violation);
            }
            let status = self.devnet.fetch_status(process).await;
            let is_current = match status {
                Ok(ProcessStatus::Node(status)) => {
                    status.mode == NodeMode::Voting && status.timestamp_ms >= undo_ms
                }
                Ok(ProcessStatus::Gateway {
                    oldest_timestamp_ms,
                    ..
                }) => oldest_timestamp_ms >= undo_ms,
                Err(_) => false,
            };
            if is_current {
                break None;
            }
            if get_unix_time_ms() > self.end_ms.max(undo_ms) + timeout_ms {
                let name = &process.name;
                break Some(format!(
                    "{name} has not recovered within timeout_ms={timeout_ms}: {status:?}"
                ));
            }
            sleep(self.devnet.epoch() / POLLS_PER_EPOCH).await;
        };
        (get_unix_time_ms(), violation)
    }

    /// Returns a violation if `process` has exited by itself.
    pub fn find_exit(&self, process: &Process) -> Option<String> {
        let error = self.devnet.check_is_running(process).err();
        error.as_ref().map(describe_error)
    }

    fn lock_held_names(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.held_names.lock().expect("no holder panics")
    }

    fn epoch_ms(&self) -> u64 {
        self.devnet.network().genesis.timing.epoch_ms
    }

    fn convert_to_ms(&self, epoch_count: f64) -> i64 {
        (epoch_count * self.epoch_ms() as f64) as i64
    }
}

async fn sleep_until(unix_time_ms: u64) {
    sleep(Duration::from_millis(
        unix_time_ms.saturating_sub(get_unix_time_ms()),
    ))
    .await;
}
