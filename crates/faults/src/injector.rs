//! Applies each fault of a schedule, undoes it, and waits until its processes have recovered.

use std::time::Duration;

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
use tokio::{task::block_in_place, time::sleep};

use super::{
    actions::{ActiveFault, Testbed},
    monitor::fetch_probe,
    outages::{Downtime, Impact},
    schedule::{Fault, FaultKind, Selector},
    targets::TargetPool,
    wallets::FaultWallets,
};

/// A process that recovers more slowly no longer excuses late transfers.
const EXCUSED_RECOVERY_EPOCH_COUNT: u64 = 15;
/// Nodes without a state wait this long for a snapshot before they execute their history again.
const REBUILD_DELAY_EPOCH_COUNT: u64 = 10;
/// Rule TIME-3: a node ignores a clock step for this long plus the size of the step.
const IGNORED_STEP_EPOCH_COUNT: f64 = 30.0;
const MAX_IGNORED_STEP_EPOCH_COUNT: f64 = 600.0;
/// It is a violation if a fault has not taken effect, or a process has not recovered, this long
/// after the traffic.
const TIMEOUT_EPOCH_COUNT: u64 = 60;
const POLLS_PER_EPOCH: u32 = 10;
/// A wallet command can end just before it is killed.
const WALLET_KILL_ATTEMPT_COUNT: usize = 10;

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
    pub testbed: &'a Testbed,
    pub pool: TargetPool<'a>,
    pub wallets: &'a FaultWallets,
    pub seed: u64,
    /// When the first transfer is due, and when the faults without a duration end.
    pub start_ms: u64,
    pub end_ms: u64,
}

impl FaultEvent {
    fn add_violation(&mut self, property: &str, text: &str) {
        let (kind, start_ms) = (self.kind, self.start_ms);
        (self.violations).push(format!(
            "{property}: for kind={kind} at start_ms={start_ms}, {text}"
        ));
    }
}

/// Returns a violation if `process` has exited by itself.
pub(crate) fn find_exit(devnet: &Devnet, process: &Process) -> Option<String> {
    let error = devnet.check_is_running(process).err()?;
    Some(format!("exit: {}", describe_error(&error)))
}

impl Injector<'_> {
    /// Returns one event for each of `faults`.
    pub async fn inject_faults(&self, faults: &[Fault]) -> Result<Vec<FaultEvent>> {
        let injections = faults.iter().zip(1..).map(async |(fault, stream)| {
            let mut rng = ChaCha20Rng::seed_from_u64(self.seed);
            rng.set_stream(stream);
            sleep_until(self.start_ms + self.testbed.convert_to_ms(fault.start_epoch) as u64).await;
            match fault.kind {
                FaultKind::KillWallet => self.kill_wallet(&mut rng).await,
                FaultKind::WipeInTurn => self.wipe_in_turn(fault, &mut rng).await,
                _ => self.inject_fault(fault, &mut rng).await,
            }
        });
        try_join_all(injections).await
    }

    fn start_event(&self, kind: FaultKind, targets: &[&Process]) -> FaultEvent {
        let targets: Vec<_> = targets.iter().map(|process| process.name.clone()).collect();
        let start_ms = self.measure_elapsed_ms();
        let seconds = start_ms as f64 / 1000.0;
        print_progress(&format!("{seconds:>6.1} s: {kind} {}", targets.join(" ")));
        FaultEvent {
            kind,
            targets,
            start_ms,
            duration_ms: 0,
            recovery_ms: 0,
            details: Vec::new(),
            downtimes: Vec::new(),
            violations: Vec::new(),
        }
    }

    async fn kill_wallet(&self, rng: &mut ChaCha20Rng) -> Result<FaultEvent> {
        let mut event = self.start_event(FaultKind::KillWallet, &[]);
        for _ in 0..WALLET_KILL_ATTEMPT_COUNT {
            let interruption =
                (self.wallets).interrupt_payment(&self.testbed.devnet, self.end_ms, rng);
            if let Some(description) = interruption.await? {
                event.details.push(description);
                event.duration_ms = self.measure_elapsed_ms() - event.start_ms;
                return Ok(event);
            }
        }
        event.add_violation("injection", "every command ended before it could be killed");
        Ok(event)
    }

    async fn wipe_in_turn(&self, fault: &Fault, rng: &mut ChaCha20Rng) -> Result<FaultEvent> {
        let targets = self.pool.resolve_selectors(&fault.targets).await;
        let mut event = self.start_event(fault.kind, &targets);
        for target in targets {
            let wipe = Fault {
                kind: FaultKind::WipeDisk,
                targets: vec![Selector::Process(target.name.clone())],
                ..fault.clone()
            };
            let step = self.inject_fault(&wipe, rng).await?;
            event.recovery_ms = event.recovery_ms.max(step.recovery_ms);
            event.downtimes.extend(step.downtimes);
            event.violations.extend(step.violations);
            let find_obstacle = async || match fetch_probe(target, "/ready").await {
                Some((true, _)) => Ok(None),
                answer => Ok(Some(format!("{} is not ready: {answer:?}", target.name))),
            };
            if let Some(obstacle) = self.wait_until(find_obstacle).await? {
                event.add_violation("recovery", &obstacle);
                break;
            }
        }
        event.duration_ms = self.measure_elapsed_ms() - event.start_ms;
        Ok(event)
    }

    /// A fault outlasts its `epoch_count` until it has taken effect.
    async fn inject_fault(&self, fault: &Fault, rng: &mut ChaCha20Rng) -> Result<FaultEvent> {
        let (testbed, kind, mut targets) = (self.testbed, fault.kind, Vec::new());
        let acquire_targets = async || {
            targets = self.pool.acquire_targets(fault).await;
            Ok(targets.is_empty().then(|| "no target is available".into()))
        };
        let mut obstacle = self.wait_until(acquire_targets).await?;
        let peers = self.pool.resolve_peers(fault, &targets).await;
        let mut event = self.start_event(kind, &targets);
        if obstacle.is_none() {
            for target in targets.iter().filter(|_| !kind.needs_proxy()) {
                event.violations.extend(find_exit(&testbed.devnet, target));
                if matches!(kind, FaultKind::CorruptFile | FaultKind::RollBackDisk) {
                    // After a wipe, a process has files only once it has started.
                    testbed.devnet.wait_until_answering(target).await?;
                }
            }
            let mut active =
                block_in_place(|| ActiveFault::start(testbed, fault, (&targets, &peers), rng))
                    .with_context(|| format!("cannot apply kind={kind} to {:?}", event.targets))?;
            let duration_ms = (fault.epoch_count).map(|count| testbed.convert_to_ms(count) as u64);
            let end_ms =
                duration_ms.map(|duration_ms| self.start_ms + event.start_ms + duration_ms);
            let end_ms = end_ms.unwrap_or(self.end_ms);
            let poll_injection = async || {
                let is_overdue = get_unix_time_ms() > end_ms;
                let is_injected = block_in_place(|| active.poll_injection(is_overdue, rng))?;
                Ok((!is_injected).then(|| "the fault has had no effect".into()))
            };
            obstacle = self.wait_until(poll_injection).await?;
            self.throttle_until(fault, &targets, end_ms).await?;
            sleep_until(end_ms).await;
            event.details = block_in_place(|| active.end(rng))
                .with_context(|| format!("cannot undo kind={kind} on {:?}", event.targets))?;
        }
        if let Some(obstacle) = obstacle {
            event.add_violation("injection", &obstacle);
        }
        event.duration_ms = self.measure_elapsed_ms() - event.start_ms;
        self.pool.release_targets(fault, &targets);
        self.record_recovery(fault, (&targets, &peers), &mut event)
            .await?;
        Ok(event)
    }

    /// Pauses and resumes `targets` in turn, if `fault` has the durations for that.
    async fn throttle_until(&self, fault: &Fault, targets: &[&Process], end_ms: u64) -> Result<()> {
        let (Some(pause_count), Some(run_count)) = (fault.pause_epoch_count, fault.run_epoch_count)
        else {
            return Ok(());
        };
        let devnet = &self.testbed.devnet;
        while get_unix_time_ms() < end_ms {
            for (signal, epoch_count) in
                [(Signal::SIGSTOP, pause_count), (Signal::SIGCONT, run_count)]
            {
                (targets.iter()).try_for_each(|target| devnet.signal_process(target, signal))?;
                sleep(devnet.epoch().mul_f64(epoch_count)).await;
            }
        }
        Ok(())
    }

    /// Waits until the targets of an ended fault have recovered, and records their downtimes.
    async fn record_recovery(
        &self,
        fault: &Fault,
        (targets, peers): (&[&Process], &[&Process]),
        event: &mut FaultEvent,
    ) -> Result<()> {
        let (start_ms, epoch_ms) = (self.start_ms + event.start_ms, self.testbed.epoch_ms());
        let undo_ms = start_ms + event.duration_ms;
        let ignored_step_ms = fault.skew_epoch_count.map_or(0, |count| {
            let count = MAX_IGNORED_STEP_EPOCH_COUNT.min(IGNORED_STEP_EPOCH_COUNT + count.abs());
            self.testbed.convert_to_ms(count) as u64
        });
        let rebuild_epoch_count =
            REBUILD_DELAY_EPOCH_COUNT * u64::from(fault.kind == FaultKind::FlipBits);
        let excused_until_ms =
            undo_ms + (EXCUSED_RECOVERY_EPOCH_COUNT + rebuild_epoch_count) * epoch_ms;
        // Nodes must work as usual on a slow host, without name servers, and during a clock step that they ignore.
        let targets = match fault.kind {
            FaultKind::Throttle => &[],
            FaultKind::SilenceDns => &targets[..targets.len().min(1)],
            FaultKind::SkewClock if event.duration_ms < ignored_step_ms => &[],
            _ => targets,
        };
        let recoveries = (targets.iter()).map(|process| self.wait_for_recovery(process, undo_ms));
        for (process, recovery) in targets.iter().zip(join_all(recoveries).await) {
            let (chain, (recovered_ms, obstacle)) = (process.chain(), recovery?);
            event.recovery_ms = event.recovery_ms.max(recovered_ms - undo_ms);
            if let Some(obstacle) = obstacle {
                event.add_violation("recovery", &obstacle);
            }
            let impact = match fault.kind {
                FaultKind::DelayLinks | FaultKind::CapLinks | FaultKind::SlowDisk => Impact::Slow,
                kind if kind.is_partition() && peers.iter().all(|peer| peer.chain() != chain) => {
                    Impact::Isolated
                }
                _ => Impact::Failed,
            };
            event.downtimes.push(Downtime {
                name: process.name.clone(),
                chain,
                start_ms,
                // A node that has followed a clock step ignores the step back for as long.
                end_ms: recovered_ms.min(excused_until_ms) + ignored_step_ms,
                impact,
            });
        }
        Ok(())
    }

    /// Returns when `process` was current again, or else its last status.
    async fn wait_for_recovery(
        &self,
        process: &Process,
        undo_ms: u64,
    ) -> Result<(u64, Option<String>)> {
        let find_obstacle = async || {
            if self.pool.is_failed(process) {
                // The next fault measures the recovery.
                return Ok(None);
            }
            let status = self.testbed.devnet.fetch_status(process).await;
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
            Ok((!is_current).then(|| format!("{} has not recovered: {status:?}", process.name)))
        };
        let obstacle = self.wait_until(find_obstacle).await?;
        Ok((get_unix_time_ms(), obstacle))
    }

    /// Polls until `find_obstacle` returns `None`. Returns the last obstacle after the timeout.
    async fn wait_until(
        &self,
        mut find_obstacle: impl AsyncFnMut() -> Result<Option<String>>,
    ) -> Result<Option<String>> {
        let deadline_ms =
            self.end_ms.max(get_unix_time_ms()) + TIMEOUT_EPOCH_COUNT * self.testbed.epoch_ms();
        loop {
            let obstacle = find_obstacle().await?;
            if obstacle.is_none() || get_unix_time_ms() > deadline_ms {
                return Ok(obstacle);
            }
            sleep(self.testbed.devnet.epoch() / POLLS_PER_EPOCH).await;
        }
    }

    fn measure_elapsed_ms(&self) -> u64 {
        get_unix_time_ms().saturating_sub(self.start_ms)
    }
}

async fn sleep_until(unix_time_ms: u64) {
    sleep(Duration::from_millis(
        unix_time_ms.saturating_sub(get_unix_time_ms()),
    ))
    .await;
}
