//! The Prometheus metrics of the mempool, of delivery and of consensus. None depends on a private value.

use commonware_runtime::{
    Clock, Metrics,
    telemetry::metrics::{Counter, Gauge, Histogram, MetricsExt},
};
use commonware_utils::SystemTimeExt;
use std::time::Duration;

const STAGE_BUCKETS_MS: [u32; 22] = [
    1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 60, 80, 100, 125, 150, 200, 250, 300, 500, 1000, 3000,
    10_000,
];

/// The durations of one stage of a transfer or of a consensus step.
pub(crate) struct StageHistogram {
    histogram: Histogram,
    get_time_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl StageHistogram {
    fn register(context: &(impl Metrics + Clock), stage: &str, help: &str) -> Self {
        let buckets = STAGE_BUCKETS_MS.map(|bound_ms| f64::from(bound_ms) / 1000.0);
        let clock = context.child("stage_clock");
        Self {
            histogram: context.histogram(format!("stage_{stage}_seconds"), help, buckets),
            get_time_ms: Box::new(move || clock.current().epoch_millis()),
        }
    }

    pub fn observe_duration(&self, duration: Duration) {
        self.histogram.observe(duration.as_secs_f64());
    }

    /// The times may be from two nodes' clocks. A negative duration counts as zero.
    pub fn observe_interval(&self, start_ms: u64, end_ms: u64) {
        self.observe_duration(Duration::from_millis(end_ms.saturating_sub(start_ms)));
    }

    /// Records a stage that began at `start_ms` and ends now.
    pub fn observe_since(&self, start_ms: u64) {
        self.observe_interval(start_ms, (self.get_time_ms)());
    }
}

/// The stages of a consensus step. Most begin at the timestamp of the block.
pub(crate) struct StepMetrics {
    pub built: StageHistogram,
    pub received: StageHistogram,
    pub verified: StageHistogram,
    pub certified: StageHistogram,
    pub finalized: StageHistogram,
    pub stored: StageHistogram,
    pub log_sync: StageHistogram,
    pub citation: StageHistogram,
}

impl StepMetrics {
    pub fn register(context: &(impl Metrics + Clock)) -> Self {
        let register = |stage, help| StageHistogram::register(context, stage, help);
        Self {
            built: register("built", "Age of a block when its leader has built it"),
            received: register("received", "Age of a block when a voter has all of it"),
            verified: register("verified", "Age of a block when a voter has executed it"),
            certified: register("certified", "Age of a block when its view ends"),
            finalized: register("finalized", "Age of a block when it has 7 finalize votes"),
            stored: register("stored", "Age of a block when it is in the store"),
            log_sync: register("log_sync", "One sync of the log, before a vote"),
            citation: register("citation", "Age of a report or seal when it is proposed"),
        }
    }
}

pub(crate) struct MempoolMetrics {
    pub pooled_transactions: Gauge,
    pub queued_transactions: Gauge,
    pub zone_backlog_age_ms: Gauge,
    pub root_backlog_age_ms: Gauge,
    pub accepted_submissions: Counter,
    pub refused_submissions: Counter,
    pub rejected_submissions: Counter,
    pub gossiped_transactions: Counter,
    pub verified_transactions: Counter,
    pub verified_batches: Counter,
    pub late_verified_transactions: Counter,
    pub invalid_transactions: Counter,
    pub pooled: StageHistogram,
    pub proposed: StageHistogram,
}

pub(crate) struct DeliveryMetrics {
    pub received_reports: Counter,
    pub new_reports: Counter,
    pub requests: Counter,
    pub invalid_messages: Counter,
    pub report_arrival: StageHistogram,
    pub seal_arrival: StageHistogram,
}

impl MempoolMetrics {
    pub fn register(context: &(impl Metrics + Clock)) -> Self {
        let stage = |name, help| StageHistogram::register(context, name, help);
        let counter = |name, help| context.counter(name, help);
        Self {
            pooled_transactions: context.gauge("pooled_transactions", "Verified and not final"),
            queued_transactions: context.gauge("queued_transactions", "Waiting for verification"),
            zone_backlog_age_ms: context.gauge(
                "zone_backlog_age_ms",
                "Of the oldest batch that the zone has not certified",
            ),
            root_backlog_age_ms: context.gauge(
                "root_backlog_age_ms",
                "Of the oldest certified batch that the root has not decided",
            ),
            accepted_submissions: counter("accepted_submissions", "Acknowledged to a client"),
            refused_submissions: counter("refused_submissions", "Failed with a retryable error"),
            rejected_submissions: counter("rejected_submissions", "Failed with a final error"),
            gossiped_transactions: counter("gossiped_transactions", "Sent to the committee"),
            verified_transactions: counter("verified_transactions", "Passed to the verifier"),
            verified_batches: counter("verified_batches", "Calls of the verifier"),
            late_verified_transactions: counter(
                "late_verified_transactions",
                "First seen in a proposed block, and so verified before the vote",
            ),
            invalid_transactions: counter("invalid_transactions", "Rejected by the verifier"),
            pooled: stage(
                "pooled",
                "From a transaction's arrival until it is verified",
            ),
            proposed: stage("proposed", "From a transaction's arrival until its block"),
        }
    }
}

impl DeliveryMetrics {
    pub fn register(context: &(impl Metrics + Clock)) -> Self {
        let stage = |name, help| StageHistogram::register(context, name, help);
        Self {
            received_reports: context.counter("received_reports", "Received from child chains"),
            new_reports: context.counter("new_reports", "Verified and buffered"),
            requests: context.counter("requests", "Pulls sent to child chains"),
            invalid_messages: context.counter("invalid_messages", "Caused a ban of their sender"),
            report_arrival: stage("report_arrival", "Age of a child's block when it arrives"),
            seal_arrival: stage("seal_arrival", "Age of a root block when it arrives"),
        }
    }
}

#[derive(Clone)]
pub(crate) struct ViewMetrics {
    pub view_duration: Histogram,
    pub view_timeout_ms: Gauge,
    pub backoff_ms: Gauge,
    pub expired_views: Counter,
}

impl ViewMetrics {
    pub fn register(context: &impl Metrics) -> Self {
        Self {
            view_duration: context.histogram(
                "view_duration_seconds",
                "From the proposal of a block to its certification",
                [0.02, 0.04, 0.06, 0.08, 0.1, 0.15, 0.2, 0.3, 1.0],
            ),
            view_timeout_ms: context.gauge("view_timeout_ms", "Allowed once a block is due"),
            backoff_ms: context.gauge("backoff_ms", "The delay that the timeouts allow for"),
            expired_views: context.counter("expired_views", "Exceeded view_timeout_ms"),
        }
    }
}

pub(crate) struct BlockMetrics {
    pub expanded_blocks: Counter,
    pub proposal_requests: Counter,
    pub part_requests: Counter,
    pub block_fetches: Counter,
}

impl BlockMetrics {
    pub fn register(context: &impl Metrics) -> Self {
        Self {
            expanded_blocks: context.counter("expanded_blocks", "Restored from digests"),
            proposal_requests: context.counter("proposal_requests", "For a certified block"),
            part_requests: context.counter("part_requests", "For missing transactions or outputs"),
            block_fetches: context.counter("block_fetches", "Of a whole block"),
        }
    }
}
