//! The HTTP endpoints for operators: health, readiness, metrics and the status page.
//!
//! Everything here derives from public block data and counts. Nothing names a client.

mod activity;
mod metrics;
mod report;

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use shardnote_api::SubmitResult;
use shardnote_api::server::ServerCounters;
use shardnote_pir::operator::{TableMetrics, Tables};
use shardnote_protocol::block::Block;
use shardnote_protocol::chain::ChainId;
use tokio::time::Instant;

use self::activity::RecentActivity;
use self::metrics::Counters;
use self::report::StatusReport;
use crate::archive::Archive;
use crate::committee::Committees;

/// A chain whose newest block is older than this many epochs is stalled.
const STALL_EPOCHS: u64 = 5;
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Collects measurements and serves them.
pub struct Monitor {
    archive: Arc<Archive>,
    committees: Arc<Committees>,
    counters: Counters,
    /// Unset if the gateway serves no light wallet.
    tables: OnceLock<Arc<Tables>>,
    activity: Mutex<RecentActivity>,
    /// A report queries every node, so it is built on demand and at most once per epoch.
    cached_report: tokio::sync::Mutex<Option<(Instant, Arc<StatusReport>)>>,
}

/// Returns the time since `timestamp_ms` by the local clock, or 0 if it is in the future.
pub fn get_age_ms(timestamp_ms: u64) -> u64 {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms))
        .elapsed()
        .map_or(0, |age| age.as_millis() as u64)
}

impl Monitor {
    pub fn new(
        archive: Arc<Archive>,
        committees: Arc<Committees>,
        server_counters: Arc<ServerCounters>,
    ) -> Self {
        Self {
            activity: Mutex::new(RecentActivity::new(archive.genesis.timing.epoch_ms)),
            counters: Counters::new(server_counters),
            cached_report: Default::default(),
            tables: OnceLock::new(),
            archive,
            committees,
        }
    }

    pub fn watch_tables(&self, tables: Arc<Tables>) {
        self.tables.get_or_init(|| tables);
    }

    fn table_metrics(&self) -> Option<TableMetrics> {
        Some(self.tables.get()?.metrics())
    }

    pub fn record_blocks(&self, blocks: &[Block]) {
        let mut activity = self.activity.lock().expect("no update panics");
        blocks.iter().for_each(|block| activity.add_block(block));
    }

    pub fn record_invalid_response(&self, chain: ChainId) {
        self.counters.count_invalid_response(chain);
    }

    pub fn record_submissions(&self, results: &[SubmitResult]) {
        self.counters.count_submissions(results);
    }

    pub fn build_router(self: Arc<Self>) -> Router {
        let serve_file = |content_type: &'static str, text: &'static str| {
            get(move || async move { ([(header::CONTENT_TYPE, content_type)], text) })
        };
        let page = (
            [(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)],
            Html(include_str!("page/index.html")),
        );
        Router::new()
            .route("/", get(page))
            .route(
                "/status.css",
                serve_file("text/css", include_str!("page/status.css")),
            )
            .route(
                "/status.js",
                serve_file("text/javascript", include_str!("page/status.js")),
            )
            .route("/status.json", get(serve_report))
            .route("/metrics", get(serve_metrics))
            .route("/health", get("ok\n"))
            .route("/ready", get(serve_readiness))
            .with_state(self)
    }

    async fn get_report(self: Arc<Self>) -> Arc<StatusReport> {
        // A task of its own, so that a cancelled request cannot make the next one query all nodes again.
        let refresh_report = async move {
            let mut cached = self.cached_report.lock().await;
            let epoch = Duration::from_millis(self.archive.genesis.timing.epoch_ms);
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

    fn is_stalled(&self, timestamp_ms: u64) -> bool {
        get_age_ms(timestamp_ms) > STALL_EPOCHS * self.archive.genesis.timing.epoch_ms
    }
}

async fn serve_report(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    Json(&*monitor.get_report().await).into_response()
}

async fn serve_metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let report = monitor.clone().get_report().await;
    let damaged_frame_counts = (monitor.archive.list_chains()).map(|chain| {
        monitor
            .archive
            .get_history(chain)
            .coverage()
            .damaged_frame_total
    });
    (
        [(header::CONTENT_TYPE, metrics::CONTENT_TYPE)],
        monitor.counters.encode_metrics(
            &report,
            monitor.table_metrics(),
            damaged_frame_counts.sum(),
        ),
    )
}

/// A stalled chain affects every gateway alike, so it must not take them all out of service.
/// A gateway that is catching up or cut off sees most chains as stalled.
async fn serve_readiness(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let tips: Vec<_> = monitor
        .archive
        .list_chains()
        .map(|chain| monitor.archive.get_tip(chain))
        .collect();
    let stalled_count = tips
        .iter()
        .filter(|tip| monitor.is_stalled(tip.timestamp_ms))
        .count();
    if let Some(tip) = tips.iter().find(|tip| tip.height == 0) {
        (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("no block of chain={} yet\n", tip.chain),
        )
    } else if 2 * stalled_count > tips.len() {
        (
            StatusCode::SERVICE_UNAVAILABLE,
            format!(
                "{stalled_count} of {} chains have no recent block\n",
                tips.len()
            ),
        )
    } else {
        (StatusCode::OK, "ready\n".into())
    }
}
