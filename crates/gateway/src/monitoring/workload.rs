//! The metrics of the work for light wallets. They are sums over all clients, and equal for paid and
//! unpaid waits.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::get_age_ms;

const BUCKET_BOUNDS_MS: [u32; 22] = [
    10, 25, 50, 75, 100, 125, 150, 175, 200, 250, 300, 350, 400, 500, 600, 700, 800, 1000, 1500,
    2000, 3000, 10_000,
];

/// The ages of seals at one step on the way to a waiting wallet.
pub struct StageHistogram(Histogram);

/// Counts the passes over one kind of table.
#[derive(Default)]
pub struct PassCounters {
    passes: Counter,
    queries: Counter,
    seconds: Counter<f64, AtomicU64>,
}

/// The durations of one kind of task.
#[derive(Default)]
pub struct DurationHistogram(StageHistogram);

/// Counts events by their cause.
#[derive(Default)]
pub struct CauseCounters(Family<[(&'static str, &'static str); 1], Counter>);

#[derive(Default)]
pub struct WorkloadMetrics {
    pub sealed: StageHistogram,
    pub built: StageHistogram,
    pub answered: StageHistogram,
    pub peer_answered: StageHistogram,
    pub updated: StageHistogram,
    pub record_slots: Gauge,
    pub record_slot_limit: Gauge,
    pub record_streams: Counter,
    pub record_stream_ends: CauseCounters,
    pub record_refusals: CauseCounters,
    pub record_passes: PassCounters,
    pub catch_up_passes: PassCounters,
    pub tail_passes: PassCounters,
    pub tail_stream_ends: CauseCounters,
    pub peer_stream_ends: CauseCounters,
    peer_seconds: Family<[(&'static str, String); 2], Counter<f64, AtomicU64>>,
    pub table_passes: PassCounters,
    pub table_failures: CauseCounters,
    pub window_builds: DurationHistogram,
    pub indexed: StageHistogram,
}

impl Default for StageHistogram {
    fn default() -> Self {
        Self(Histogram::new(
            BUCKET_BOUNDS_MS.map(|bound_ms| f64::from(bound_ms) / 1000.0),
        ))
    }
}

impl StageHistogram {
    /// Records the age of the root block with `timestamp_ms`.
    pub fn observe_age(&self, timestamp_ms: u64) {
        self.0.observe(get_age_ms(timestamp_ms) as f64 / 1000.0);
    }
}

impl DurationHistogram {
    pub fn measure_duration<T>(&self, task: impl FnOnce() -> T) -> T {
        let (start_time, Self(StageHistogram(histogram))) = (Instant::now(), self);
        let value = task();
        histogram.observe(start_time.elapsed().as_secs_f64());
        value
    }
}

impl PassCounters {
    /// Runs `pass`, which answers `query_count` queries.
    pub fn measure_pass<T>(&self, query_count: usize, pass: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let answers = pass();
        self.seconds.inc_by(start_time.elapsed().as_secs_f64());
        self.queries.inc_by(query_count as u64);
        self.passes.inc();
        answers
    }

    fn register(&self, registry: &mut Registry) {
        registry.register("passes", "Passes over tables", self.passes.clone());
        registry.register("queries", "Answers of the passes", self.queries.clone());
        registry.register("pass_seconds", "Time in passes", self.seconds.clone());
    }
}

impl CauseCounters {
    pub fn count_event(&self, cause: &'static str) {
        self.0.get_or_create(&[("cause", cause)]).inc();
    }
}

impl WorkloadMetrics {
    /// Records that a gateway of `operator` has been in `condition` for `duration`.
    pub fn add_peer_time(&self, operator: &str, condition: &str, duration: Duration) {
        let labels = [
            ("operator", operator.into()),
            ("condition", condition.into()),
        ];
        (self.peer_seconds.get_or_create(&labels)).inc_by(duration.as_secs_f64());
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        for (stage, event, histogram) in [
            ("sealed", "all of its batches have arrived", &self.sealed),
            ("built", "its record table is built", &self.built),
            ("answered", "a pass has answered a cohort", &self.answered),
            (
                "peer_answered",
                "a peer's answer has arrived",
                &self.peer_answered,
            ),
            ("updated", "a wallet's update is queued", &self.updated),
            ("indexed", "the tables of syncs have it", &self.indexed),
        ] {
            registry.register(
                format!("stage_{stage}_seconds"),
                format!("Age of a seal when {event}"),
                histogram.0.clone(),
            );
        }
        (self.table_passes).register(registry.sub_registry_with_prefix("table"));
        registry.register(
            "table_failures",
            "Calls to peers that have failed, and requests for which the tables were behind",
            self.table_failures.0.clone(),
        );
        registry.register(
            "table_window_seconds",
            "Duration of the first read of a window, which builds its tables",
            self.window_builds.0.0.clone(),
        );
        let registry = registry.sub_registry_with_prefix("record");
        self.record_passes.register(registry);
        (self.catch_up_passes).register(registry.sub_registry_with_prefix("catch_up"));
        (self.tail_passes).register(registry.sub_registry_with_prefix("tail"));
        registry.register(
            "tail_stream_ends",
            "Streams of wallets that have ended while they read tail tables",
            self.tail_stream_ends.0.clone(),
        );
        registry.register(
            "peer_seconds",
            "Time for which the gateways of other operators were not current",
            self.peer_seconds.clone(),
        );
        registry.register(
            "peer_stream_ends",
            "Streams of cohorts that have left a peer's gateway",
            self.peer_stream_ends.0.clone(),
        );
        registry.register(
            "slots",
            "Slots of the open standing queries, as an entry gateway or as a peer",
            self.record_slots.clone(),
        );
        registry.register(
            "slot_limit",
            "Slots that the process can serve on time, by its recent utilization",
            self.record_slot_limit.clone(),
        );
        registry.register(
            "streams",
            "Streams that wallets have started",
            self.record_streams.clone(),
        );
        registry.register(
            "stream_ends",
            "Streams of wallets that have ended",
            self.record_stream_ends.0.clone(),
        );
        registry.register(
            "refusals",
            "Standing queries and cohorts that were not started",
            self.record_refusals.0.clone(),
        );
    }
}
