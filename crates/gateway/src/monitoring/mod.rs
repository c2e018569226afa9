//! The HTTP endpoints for operators: health, readiness, metrics and the status page.
//!
//! Everything here derives from public block data and counts. Nothing names a client.

mod activity;
mod metrics;
mod node_probe;
mod operator_probe;
mod report;
mod workload;

use std::convert::Infallible;
use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::http::header;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use shardnote_api::SubmitResult;
use shardnote_api::health::{HealthSource, METRICS_CONTENT_TYPE, add_health_routes};
use shardnote_api::server::ServerCounters;
use shardnote_health::{
    CacheGauge, FollowedChain, GatewayObservation, Health, ObservationTime, SubmissionWindow, Tip,
    add_upstream_problems, assess_gateway,
};
use shardnote_history::Coverage;
use shardnote_pir::operator::{TableMetrics, Tables};
use shardnote_proof::{KEY_DIRECTORY_NAME, get_key_path};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::chain_map::ChainMap;
use shardnote_protocol::genesis::COMMITTEE_SIZE;
use shardnote_protocol::header::Header;
use shardnote_protocol::transaction::Shape;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::activity::RecentActivity;
use self::metrics::Counters;
use self::node_probe::NodeProbe;
use self::operator_probe::OperatorProbes;
use self::report::StatusReport;
pub use self::workload::WorkloadMetrics;
use crate::GatewayError;
use crate::committee::Committees;
use crate::feed::BlockRecord;
use crate::ledger::{Ledger, Source};
use crate::upstream::UpstreamPool;

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Collects measurements and serves them.
pub struct Monitor {
    ledger: Arc<Ledger>,
    committees: Arc<Committees>,
    chains: ChainMap<ChainMonitor>,
    operators: OperatorProbes,
    has_operator_key: bool,
    lacks_proving_key: AtomicBool,
    counters: Counters,
    _ledger_gauges: [CacheGauge; 3],
    table_gauge: OnceLock<CacheGauge>,
    /// Unset if the gateway serves no light wallet.
    tables: OnceLock<Arc<Tables>>,
    /// Set if other processes hold the tables. It is empty for an ingest process, which needs none.
    sync_pool: OnceLock<Arc<UpstreamPool>>,
    /// A leaf count that the tables had not reached, and when the root was seen to have it.
    awaited_leaf_count: Mutex<(u64, Instant)>,
    activity: Mutex<RecentActivity>,
    /// A report queries every node, so it is built on demand and at most once per epoch.
    cached_report: tokio::sync::Mutex<Option<(Instant, Arc<StatusReport>)>>,
}

struct ChainMonitor {
    /// By signer index.
    probes: Vec<Arc<NodeProbe>>,
    record: Mutex<ChainRecord>,
}

/// What the other tasks have reported about one chain.
#[derive(Clone, Copy)]
struct ChainRecord {
    certified_tip: Tip,
    has_conflict: bool,
    /// When the gateway started or last received a new block.
    delivery_time: Instant,
    /// When a node's stream last delivered one.
    stream_time: Option<Instant>,
    /// The time from `stream_time` to the last delivery.
    stream_idle_ms: u64,
    /// By signer index, whether the node's connection has failed since the last delivery.
    lost_nodes: [bool; COMMITTEE_SIZE],
    submissions: SubmissionWindow,
}

/// Returns the time since `timestamp_ms` by the local clock, or 0 if it is in the future.
pub fn get_age_ms(timestamp_ms: u64) -> u64 {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms))
        .elapsed()
        .map_or(0, |age| age.as_millis() as u64)
}

impl Monitor {
    pub fn new(
        ledger: Arc<Ledger>,
        committees: Arc<Committees>,
        server_counters: Arc<ServerCounters>,
        has_operator_key: bool,
    ) -> Self {
        let epoch = Duration::from_millis(ledger.genesis.timing.epoch_ms);
        Self {
            operators: OperatorProbes::start(&committees.operators, epoch),
            committees,
            chains: ChainMap::default(),
            has_operator_key,
            lacks_proving_key: AtomicBool::new(false),
            activity: Mutex::new(RecentActivity::new(ledger.genesis.timing.epoch_ms)),
            counters: Counters::new(server_counters),
            _ledger_gauges: ledger.register_gauges(),
            table_gauge: OnceLock::new(),
            cached_report: Default::default(),
            tables: OnceLock::new(),
            sync_pool: OnceLock::new(),
            awaited_leaf_count: Mutex::new((0, Instant::now())),
            ledger,
        }
    }

    pub fn workload(&self) -> Arc<WorkloadMetrics> {
        self.counters.workload.clone()
    }

    /// `chain` must exist. Its idle time counts from the first call.
    fn get_chain_monitor(&self, chain: ChainId) -> &ChainMonitor {
        self.chains.get_or_insert_with(chain, || {
            let committee = self.committees.get_committee(chain);
            let clients = committee.clients.iter().cloned();
            ChainMonitor {
                probes: (clients.zip(0..))
                    .map(|(client, index)| NodeProbe::new(client, chain, index, committee.epoch))
                    .collect(),
                record: Mutex::new(ChainRecord {
                    certified_tip: Tip::default(),
                    has_conflict: false,
                    delivery_time: Instant::now(),
                    stream_time: None,
                    stream_idle_ms: 0,
                    lost_nodes: Default::default(),
                    submissions: SubmissionWindow::new(self.ledger.genesis.timing.epoch_ms),
                }),
            }
        })
    }

    pub fn watch_tables(&self, tables: Arc<Tables>) {
        self.tables.get_or_init(|| tables.clone());
        let read_size = move || tables.metrics().cache_bytes;
        (self.table_gauge).get_or_init(|| CacheGauge::register("tables", read_size));
    }

    pub fn watch_sync_pool(&self, pool: Arc<UpstreamPool>) {
        self.sync_pool.get_or_init(|| pool);
    }

    /// Without an archive, nothing is missing or damaged.
    fn get_coverage(&self, chain: ChainId) -> Coverage {
        match self.ledger.source() {
            Source::Archive(reader) => reader.archive.get_history(chain).coverage(),
            Source::Ingest(_) => Coverage::default(),
        }
    }

    fn table_metrics(&self) -> Option<TableMetrics> {
        Some(self.tables.get()?.metrics())
    }

    /// Returns for how long the tables have lacked a leaf of the archive. The log of health changes
    /// calls it in every epoch, which bounds the error.
    fn measure_table_lag(&self) -> Duration {
        let Some(tables) = self.tables.get() else {
            return Duration::ZERO;
        };
        let mut awaited = self.awaited_leaf_count.lock().expect("no update panics");
        if tables.leaf_count() >= awaited.0 {
            let root = self.ledger.get_state(ChainId::Root);
            *awaited = (root.frontier.leaf_count(), Instant::now());
        }
        awaited.1.elapsed()
    }

    /// Records that new blocks of `chain` have arrived from a node's stream or a fallback source.
    pub fn record_delivery(&self, chain: ChainId, is_fallback: bool) {
        let mut record = self.lock_record(chain);
        record.delivery_time = Instant::now();
        record.lost_nodes = Default::default();
        if !is_fallback {
            record.stream_time = Some(record.delivery_time);
        }
        record.stream_idle_ms =
            (record.stream_time).map_or(u64::MAX, |time| time.elapsed().as_millis() as u64);
    }

    /// Records whether the last request to the node at `node_index` of `chain` has reached it.
    pub fn record_node_contact(&self, chain: ChainId, node_index: usize, is_reachable: bool) {
        self.lock_record(chain).lost_nodes[node_index] = !is_reachable;
    }

    pub fn record_blocks(&self, chain: ChainId, blocks: &[BlockRecord]) {
        let mut activity = self.activity.lock().expect("no update panics");
        (blocks.iter().cloned()).for_each(|block| activity.add_block(chain, block));
    }

    pub fn record_invalid_response(&self, chain: ChainId) {
        self.counters.count_invalid_response(chain);
    }

    pub fn record_submissions(&self, results: &[SubmitResult]) {
        self.counters.count_submissions(results);
    }

    /// Records what the nodes of `chain` have answered to a member's payment.
    pub fn record_payment(&self, chain: ChainId, result: &SubmitResult) {
        if result
            .as_ref()
            .err()
            .is_none_or(|error| error.is_lack_of_capacity())
        {
            let now_ms = self.get_time().now_ms;
            self.lock_record(chain)
                .submissions
                .record_submission(now_ms, result.is_err());
        }
    }

    /// Records a `header` whose certificate is verified, and which may be ahead of the archive.
    pub fn record_certified_tip(&self, header: &Header) {
        let mut record = self.lock_record(header.chain);
        record.certified_tip = record.certified_tip.max(header.into());
    }

    /// Records that a certified block of `chain` contradicts the archive. Only a restart clears it.
    pub fn record_conflict(&self, chain: ChainId) {
        self.lock_record(chain).has_conflict = true;
    }

    pub fn has_conflict(&self, chain: ChainId) -> bool {
        self.lock_record(chain).has_conflict
    }

    fn lock_record(&self, chain: ChainId) -> MutexGuard<'_, ChainRecord> {
        self.get_chain_monitor(chain)
            .record
            .lock()
            .expect("no update panics")
    }

    fn get_time(&self) -> ObservationTime {
        // The age of the Unix epoch is the current time.
        ObservationTime {
            now_ms: get_age_ms(0),
            epoch_ms: self.ledger.genesis.timing.epoch_ms,
        }
    }

    fn observe_chain(&self, chain: ChainId) -> FollowedChain {
        let record = *self.lock_record(chain);
        let head = self.ledger.get_tip(chain);
        let coverage = self.get_coverage(chain);
        let state = self.ledger.get_state(chain);
        let shard_summary = state.header.as_ref().and_then(Header::shard_summary);
        FollowedChain {
            chain,
            idle_ms: record.delivery_time.elapsed().as_millis() as u64,
            stream_idle_ms: record.stream_idle_ms,
            has_lost_nodes: record.lost_nodes.iter().all(|&is_lost| is_lost),
            minted_epoch: shard_summary.map_or(0, |(_, summary)| summary.minted_epoch),
            head,
            certified_tip: record.certified_tip,
            has_conflict: record.has_conflict,
            missing_height_count: coverage.missing_height_count,
            damaged_height_count: coverage.damaged_height_count,
            submissions: record.submissions.count_recent(self.get_time().now_ms),
        }
    }

    pub fn build_router(self: Arc<Self>) -> Router {
        let serve_file = |content_type: &'static str, text: &'static str| {
            get(move || async move { ([(header::CONTENT_TYPE, content_type)], text) })
        };
        let page = (
            [(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)],
            Html(include_str!("page/index.html")),
        );
        let router = Router::new()
            .route("/", get(page))
            .route(
                "/status.css",
                serve_file("text/css", include_str!("page/status.css")),
            )
            .route(
                "/status.js",
                serve_file("text/javascript", include_str!("page/status.js")),
            )
            .route(
                "/dom.js",
                serve_file("text/javascript", include_str!("page/dom.js")),
            )
            .route("/status.json", get(serve_report))
            .route("/metrics", get(serve_metrics))
            .with_state(self.clone());
        add_health_routes(router, self.ledger.genesis.id(), self.clone())
    }

    /// Checks once in each epoch that the proving keys beside `network_file` can be opened.
    pub async fn watch_proving_keys(
        self: Arc<Self>,
        network_file: PathBuf,
    ) -> Result<Infallible, GatewayError> {
        loop {
            let directory = network_file.with_file_name(KEY_DIRECTORY_NAME);
            let is_missing = move |shape| File::open(get_key_path(&directory, shape)).is_err();
            let lacks_key = spawn_blocking(|| Shape::ALL.into_iter().any(is_missing)).await?;
            self.lacks_proving_key.store(lacks_key, Ordering::Relaxed);
            sleep(Duration::from_millis(self.ledger.genesis.timing.epoch_ms)).await;
        }
    }

    async fn get_report(self: Arc<Self>) -> Arc<StatusReport> {
        // A task of its own, so that a cancelled request cannot make the next one query all nodes again.
        let refresh_report = async move {
            let mut cached = self.cached_report.lock().await;
            let epoch = Duration::from_millis(self.ledger.genesis.timing.epoch_ms);
            match &*cached {
                Some((built_at, report)) if built_at.elapsed() < epoch => report.clone(),
                _ => {
                    let report = Arc::new(StatusReport::collect(&self).await);
                    cached.insert((Instant::now(), report)).1.clone()
                }
            }
        };
        tokio::spawn(refresh_report)
            .await
            .expect("building a report does not panic")
    }
}

impl HealthSource for Monitor {
    type Report = Health;

    fn assess_health(&self) -> Health {
        let mut health = assess_gateway(&GatewayObservation {
            time: self.get_time(),
            chains: self
                .ledger
                .list_running_chains()
                .map(|chain| self.observe_chain(chain))
                .collect(),
            damaged_table_count: self
                .table_metrics()
                .map_or(0, |tables| tables.unrepaired_file_count),
            table_lag_ms: self.measure_table_lag().as_millis() as u64,
            peer_reachability: self.operators.get_peer_reachability(),
            has_operator_key: self.has_operator_key,
            lacks_proving_key: self.lacks_proving_key.load(Ordering::Relaxed),
            has_tables: self.tables.get().is_some() || self.sync_pool.get().is_some(),
        });
        if let Source::Ingest(pool) = self.ledger.source() {
            let syncs =
                (self.sync_pool.get()).map_or_else(Vec::new, |pool| pool.list_observations());
            let chains = Vec::from_iter(self.ledger.list_chains());
            add_upstream_problems(&mut health, &chains, &pool.list_observations(), &syncs);
        }
        health
    }
}

async fn serve_report(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    Json(&*monitor.get_report().await).into_response()
}

async fn serve_metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let report = monitor.clone().get_report().await;
    let damaged_frame_counts =
        (monitor.ledger.list_chains()).map(|chain| monitor.get_coverage(chain).damaged_frame_total);
    (
        [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
        monitor.counters.encode_metrics(
            &report,
            monitor.table_metrics(),
            damaged_frame_counts.sum(),
            match monitor.ledger.source() {
                Source::Archive(reader) => {
                    (reader.builder.lookup_keys.as_ref()).map_or(0, |cache| cache.recovered_count())
                }
                Source::Ingest(_) => 0,
            },
        ),
    )
}
