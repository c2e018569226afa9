//! The probes, metrics and log lines of `shardnote audit --follow`.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, PoisonError},
};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use shardnote_api::{
    health::{HealthSource, METRICS_CONTENT_TYPE, add_health_routes, encode_health_metrics},
    server::{RefusalLog, ServerOptions, serve_router},
};
use shardnote_audit::AuditReport;
use shardnote_command::get_unix_time_ms;
use shardnote_health::{AuditHealth, assess_audit};
use shardnote_protocol::chain::{ChainId, NetworkId};
use tokio::net::TcpListener;

use super::list_messages;

const METRICS_PREFIX: &str = "shardnote_audit";

/// Holds the newest report of a running audit.
#[derive(Default)]
pub struct AuditMonitor {
    report: Mutex<Option<Arc<AuditReport>>>,
}

impl AuditMonitor {
    pub fn get_report(&self) -> Option<Arc<AuditReport>> {
        (self.report.lock().unwrap_or_else(PoisonError::into_inner)).clone()
    }

    /// Replaces the report, and logs what has changed.
    pub fn record_report(&self, report: &AuditReport) {
        let previous = (self.report.lock().unwrap_or_else(PoisonError::into_inner))
            .replace(Arc::new(report.clone()));
        for violation in &report.violations {
            if !(previous.iter()).any(|previous| previous.violations.contains(violation)) {
                tracing::error!("the audit has found a violation: {violation}");
            }
        }
        let was_behind = previous.map(|previous| !previous.stale_chains.is_empty());
        match (report.stale_chains.first(), was_behind) {
            (Some(stale), None | Some(false)) => tracing::warn!("the audit is behind: {stale}"),
            (None, None | Some(true)) => {
                let transaction_count = report.transaction_count;
                tracing::info!(transaction_count, "the audit is current");
            }
            _ => {}
        }
    }

    /// Serves the probes, `GetHealth` and `/metrics`.
    pub async fn serve_health(
        self: Arc<Self>,
        listener: TcpListener,
        network_id: NetworkId,
    ) -> Infallible {
        let router = add_health_routes(Router::new(), &network_id, self.clone());
        let get_metrics = move || {
            std::future::ready((
                [(CONTENT_TYPE, METRICS_CONTENT_TYPE)],
                self.encode_metrics(),
            ))
        };
        let router = router.route("/metrics", get(get_metrics));
        serve_router(listener, router, ServerOptions::default()).await
    }

    fn encode_metrics(&self) -> String {
        let health = self.assess_health().health;
        let mut text = encode_health_metrics(METRICS_PREFIX, &health, &RefusalLog::default());
        let mut registry = Registry::with_prefix(METRICS_PREFIX);
        if let Some(report) = self.get_report() {
            register_report(&mut registry, &report);
        }
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}

impl HealthSource for AuditMonitor {
    type Report = AuditHealth;

    fn assess_health(&self) -> AuditHealth {
        let Some(report) = self.get_report() else {
            let health = assess_audit(&[], &[ChainId::Root]);
            return AuditHealth {
                health,
                ..AuditHealth::default()
            };
        };
        let stale_chains = Vec::from_iter(report.stale_chains.iter().map(|stale| stale.chain));
        let timestamps = report.chains.iter().map(|chain| chain.timestamp_ms);
        AuditHealth {
            health: assess_audit(&list_messages(&report.violations), &stale_chains),
            audited_until_ms: timestamps.min().unwrap_or(0),
            transaction_count: report.transaction_count,
            covers_all_shards: report.covers_all_shards,
        }
    }
}

fn register_report(registry: &mut Registry, report: &AuditReport) {
    let [heights, lags] = [(); 2].map(|()| Family::<[(&str, String); 1], Gauge>::default());
    let now_ms = get_unix_time_ms();
    for chain in &report.chains {
        let labels = [("chain", chain.chain.to_string())];
        let lag_seconds = now_ms.saturating_sub(chain.timestamp_ms) / 1000;
        heights
            .get_or_create(&labels)
            .set(chain.height.cast_signed());
        lags.get_or_create(&labels).set(lag_seconds.cast_signed());
    }
    registry.register("height", "The height of the last verified block", heights);
    registry.register("lag_seconds", "The age of the last verified block", lags);
    let transaction_count = ConstCounter::new(report.transaction_count);
    registry.register(
        "transactions",
        "The verified transactions since the genesis",
        transaction_count,
    );
    let violation_count = ConstGauge::new(report.violations.len() as i64);
    registry.register(
        "violations",
        "The violations that the audit has found",
        violation_count,
    );
}
