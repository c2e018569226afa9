//! Histograms of the stages of a consensus step and of a transfer. `shardnote-bench load` reports every
//! metric whose name has the form `stage_NAME_seconds`.

use commonware_runtime::{
    Clock, Metrics,
    telemetry::metrics::{Histogram, MetricsExt},
};
use commonware_utils::SystemTimeExt;
use shardnote_protocol::block::Block;
use std::time::Duration;

const BUCKET_BOUNDS_MS: [u32; 26] = [
    1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 60, 80, 100, 125, 150, 200, 250, 300, 400, 500, 700, 1000,
    1500, 2000, 3000, 10_000,
];

/// The durations of one stage.
pub(crate) struct StageHistogram {
    histogram: Histogram,
    get_time_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

/// The stages of a consensus step. Most begin at the timestamp of the block.
pub(crate) struct StepMetrics {
    pub built: StageHistogram,
    pub received: StageHistogram,
    pub verified: StageHistogram,
    pub certified: StageHistogram,
    pub finalized: StageHistogram,
    stored: StageHistogram,
    citation: StageHistogram,
}

impl StageHistogram {
    pub fn register(context: &(impl Metrics + Clock), stage: &str, help: &str) -> Self {
        let buckets = BUCKET_BOUNDS_MS.map(|bound_ms| f64::from(bound_ms) / 1000.0);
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
            citation: register("citation", "Age of a report or seal when it is proposed"),
        }
    }

    pub fn observe_stored_block(&self, block: &Block) {
        let timestamp_ms = block.header.context.timestamp_ms;
        self.stored.observe_since(timestamp_ms);
        for proof in block.body.list_cited_proofs() {
            (self.citation).observe_interval(proof.header.context.timestamp_ms, timestamp_ms);
        }
    }
}
