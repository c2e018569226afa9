//! Collects what `shardnote_health` needs to assess this node.

use crate::{
    BatchStore, FinalizedChain, Phase, ServiceInputs,
    peers::{PeerReport, PeerTable},
    runtime::Runtime,
    timing::Timing,
};
use commonware_utils::{SystemTimeExt, sync::Mutex};
use shardnote_api::SubmitResult;
use shardnote_health::{
    NodeHealth, NodeObservation, NodePhase, ObservationTime, SubmissionWindow, Tip, assess_node,
};
use shardnote_protocol::genesis::COMMITTEE_SIZE;
use std::{sync::Arc, time::SystemTime};

pub(crate) struct HealthMonitor {
    chain: FinalizedChain,
    batches: Arc<BatchStore>,
    peers: Arc<PeerTable>,
    timing: Timing,
    epoch_ms: u64,
    get_time: Box<dyn Fn() -> SystemTime + Send + Sync>,
    submissions: Mutex<SubmissionWindow>,
}

impl HealthMonitor {
    pub fn new(clock: impl Runtime, inputs: &ServiceInputs) -> Self {
        let epoch_ms = inputs.genesis.timing.epoch_ms;
        Self {
            chain: inputs.chain.clone(),
            batches: inputs.batches.clone(),
            peers: inputs.peers.clone(),
            timing: inputs.timing.clone(),
            epoch_ms,
            get_time: Box::new(move || clock.current()),
            submissions: Mutex::new(SubmissionWindow::new(epoch_ms)),
        }
    }

    /// Records the result of a member's payment that an operator has forwarded.
    pub fn record_payment(&self, result: &SubmitResult) {
        if result
            .as_ref()
            .err()
            .is_none_or(|error| error.is_lack_of_capacity())
        {
            let now_ms = (self.get_time)().epoch_millis();
            self.submissions
                .lock()
                .record_submission(now_ms, result.is_err());
        }
    }

    pub fn assess_health(&self) -> NodeHealth {
        let (now, timeouts) = ((self.get_time)(), self.timing.timeouts());
        let (now_ms, epoch_ms) = (now.epoch_millis(), self.epoch_ms);
        let is_connected = |report: &PeerReport| {
            (report.reply_time).is_some_and(|time| now <= time + timeouts.peer_silence)
        };
        let connected_peers = self.peers.list_peers().into_iter().filter(is_connected);
        let certified_tip = self.peers.verified_tip();
        let coverage = self.chain.history().coverage();
        let head = self.chain.head();
        let header = &head.state.header;
        let (heard_voters, refuses_timestamps, progress_time) = {
            let participation = self.chain.lock_participation();
            let has_voted = |&index: &u8| {
                participation.has_recent_vote(
                    index,
                    header.context.view,
                    now,
                    timeouts.peer_silence,
                )
            };
            (
                (0..COMMITTEE_SIZE as u8).filter(has_voted).collect(),
                participation.refuses_finalized_timestamps(header.height),
                participation.progress_time,
            )
        };
        let mut report = assess_node(NodeObservation {
            time: ObservationTime { now_ms, epoch_ms },
            phase: match self.chain.reported_phase() {
                Phase::Voting => NodePhase::Voting,
                Phase::CatchingUp => NodePhase::CatchingUp,
                Phase::Rejoining => NodePhase::Rejoining,
                Phase::DiskFull => NodePhase::DiskFull,
                Phase::Diverged => NodePhase::Diverged,
            },
            head: Tip::from(header),
            certified_tip: Tip {
                height: certified_tip.height,
                timestamp_ms: certified_tip.timestamp_ms,
            },
            connected_peers: connected_peers.map(|report| report.peer.index).collect(),
            heard_voters,
            idle_ms: progress_time.map(|time| now_ms.saturating_sub(time.epoch_millis())),
            refuses_timestamps,
            missing_height_count: coverage.missing_height_count,
            damaged_height_count: coverage.damaged_height_count,
            clock_step_ms: self.timing.clock_step_ms(),
            submissions: self.submissions.lock().count_recent(now_ms),
        });
        if let Some(cause) = &self.chain.lock_participation().key_obstacle {
            report.add_key_obstacle(cause);
        }
        let sync_time =
            (self.batches.sync_start_time()).and_then(|time| now.duration_since(time).ok());
        if let Some(duration) = sync_time.filter(|duration| *duration > timeouts.peer_silence) {
            report.add_journal_stall(duration.as_millis() as u64);
        }
        report
    }
}
