//! The Prometheus metrics of the mempool, of delivery and of views. None depends on a private value.

use crate::stage_metrics::StageHistogram;
use commonware_runtime::{
    Clock, Metrics,
    telemetry::metrics::{Counter, Gauge, Histogram, MetricsExt},
};

pub(crate) struct MempoolMetrics {
    pub pooled_transactions: Gauge,
    pub queued_transactions: Gauge,
    pub zone_backlog_age_ms: Gauge,
    pub root_backlog_age_ms: Gauge,
    pub backpressure_refusals: Counter,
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
    pub output_requests: Counter,
    pub root_block_requests: Counter,
    pub seals_without_blocks: Counter,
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
            backpressure_refusals: counter(
                "backpressure_refusals",
                "Refused because the zone or the root is overloaded",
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
            output_requests: context.counter("output_requests", "Pulls sent within a zone"),
            root_block_requests: context.counter("root_block_requests", "Pulls sent to the root"),
            seals_without_blocks: context.counter("seals_without_blocks", "Relayed when overdue"),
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
    pub overdue_views: Counter,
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
            overdue_views: context.counter("overdue_views", "Timed out on this node"),
            expired_views: context.counter("expired_views", "Timed out on a quorum"),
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
