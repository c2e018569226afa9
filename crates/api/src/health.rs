//! Renders a server's health as probes, a gRPC method, metrics and log lines.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::routing::get;
use borsh::BorshSerialize;
use nix::time::ClockId;
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use shardnote_health::{Health, Problem, Severity, list_cache_sizes};
use shardnote_protocol::chain::NetworkId;
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use crate::proto::health_server::{self, HealthServer};
use crate::proto::{Empty, Payload};
use crate::server::{RefusalLog, ServerOptions, serve_router};
use crate::service::require_network_id;

/// The content type of `/metrics`.
pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The kind of a server.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ServerRole {
    Node,
    Gateway,
}

impl ServerRole {
    pub const fn get_metrics_prefix(self) -> &'static str {
        match self {
            Self::Node => "shardnote_node",
            Self::Gateway => "shardnote_gateway",
        }
    }
}

/// A server that can assess itself.
pub trait HealthSource: Send + Sync + 'static {
    /// The response of `GetHealth`.
    type Report: AsRef<Health> + BorshSerialize;

    /// Returns the current health without I/O.
    fn assess_health(&self) -> Self::Report;
}

/// Returns `router` with `/health`, `/serving`, `/ready` and the `Health` service of `source`.
pub fn add_health_routes(
    router: Router,
    network_id: &NetworkId,
    source: Arc<impl HealthSource>,
) -> Router {
    let router = add_probe_routes(router, &source);
    let service =
        HealthServer::with_interceptor(HealthService(source), require_network_id(network_id));
    Routes::from(router).add_service(service).into_axum_router()
}

/// The report of a server that has failed.
struct FixedReport<R>(R);

impl<R: AsRef<Health> + BorshSerialize + Clone + Send + Sync + 'static> HealthSource
    for FixedReport<R>
{
    type Report = R;

    fn assess_health(&self) -> R {
        self.0.clone()
    }
}

/// Stands in for a server that has failed: answers the probes and `/metrics` on `address` with `report`,
/// and every other request with 503. Calls `may_restart`, which may block, after each `interval` until it returns
/// true or an error. Also answers `GetHealth` for `network_id`, if that is known.
pub async fn serve_probes_until(
    role: ServerRole,
    network_id: Option<NetworkId>,
    address: SocketAddr,
    options: ServerOptions,
    report: impl AsRef<Health> + BorshSerialize + Clone + Send + Sync + 'static,
    interval: Duration,
    mut may_restart: impl FnMut() -> io::Result<bool> + Send + 'static,
) -> io::Result<()> {
    let serve_probes = async {
        let refusal = format_probe("serving", false, report.as_ref());
        let metrics = encode_health_metrics(
            role.get_metrics_prefix(),
            report.as_ref(),
            &RefusalLog::default(),
        ) + "# EOF\n";
        let health = Arc::new(FixedReport(report));
        let mut router = add_probe_routes(Router::new(), &health).route(
            "/metrics",
            get(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], metrics)),
        );
        if let Some(network_id) = &network_id {
            let service = HealthServer::with_interceptor(
                HealthService(health),
                require_network_id(network_id),
            );
            router = Routes::from(router).add_service(service).into_axum_router();
        }
        let router = router.fallback(move || std::future::ready(refusal.clone()));
        loop {
            // A task of the failed server may still hold the port.
            match TcpListener::bind(address).await {
                Ok(listener) => return serve_router(listener, router, options).await,
                Err(_) => tokio::time::sleep(interval).await,
            }
        }
    };
    let wait = async {
        loop {
            tokio::time::sleep(interval).await;
            let check = tokio::task::spawn_blocking(move || (may_restart(), may_restart));
            let result;
            (result, may_restart) = check.await?;
            if result? {
                return Ok(());
            }
        }
    };
    tokio::select! {
        never = serve_probes => match never {},
        result = wait => result,
    }
}

fn add_probe_routes(router: Router, source: &Arc<impl HealthSource>) -> Router {
    let create_probe = |name: &'static str, is_passed: fn(&Health) -> bool| {
        let source = source.clone();
        get(move || {
            let report = source.assess_health();
            std::future::ready(format_probe(
                name,
                is_passed(report.as_ref()),
                report.as_ref(),
            ))
        })
    };
    router
        .route("/health", get("ok\n"))
        .route("/serving", create_probe("serving", Health::is_serving))
        .route("/ready", create_probe("ready", Health::is_ready))
}

fn format_probe(name: &str, is_passed: bool, health: &Health) -> (StatusCode, String) {
    let (status, mut text) = match is_passed {
        true => (StatusCode::OK, format!("{name}\n")),
        false => (StatusCode::SERVICE_UNAVAILABLE, format!("not {name}\n")),
    };
    for Problem { code, detail, .. } in &health.problems {
        text += &format!("{code}: {detail}\n");
    }
    (status, text)
}

struct HealthService<S>(Arc<S>);

#[tonic::async_trait]
impl<S: HealthSource> health_server::Health for HealthService<S> {
    async fn get_health(&self, _: Request<Empty>) -> Result<Response<Payload>, Status> {
        Ok(Response::new(Payload::from_value(&self.0.assess_health())))
    }
}

/// Returns the metrics of `health` and `refusals` under `prefix`, without the end marker.
pub fn encode_health_metrics(prefix: &str, health: &Health, refusals: &RefusalLog) -> String {
    type Labels = [(&'static str, String); 2];
    let problems = Family::<Labels, Gauge>::default();
    for Problem { code, severity, .. } in &health.problems {
        let labels = [("code", code.clone()), ("level", severity.name().into())];
        problems.get_or_create(&labels).set(1);
    }
    let refusal_counts = Family::<Labels, Counter>::default();
    for (limit, owner, count) in refusals.list_counts() {
        let labels = [("limit", limit.into()), ("owner", owner)];
        refusal_counts.get_or_create(&labels).inc_by(count);
    }
    let [serving, ready] =
        [health.is_serving(), health.is_ready()].map(|value| ConstGauge::new(i64::from(value)));
    let mut registry = Registry::with_prefix(prefix);
    registry.register("serving", "1 if /serving succeeds", serving);
    registry.register("ready", "1 if /ready succeeds", ready);
    registry.register("problem", "1 for each current problem", problems);
    registry.register(
        "limit_refusals",
        "Refusals by limit and owner",
        refusal_counts,
    );
    if let Ok(time) = ClockId::CLOCK_PROCESS_CPUTIME_ID.now() {
        let seconds = ConstCounter::new(Duration::from(time).as_secs_f64());
        registry.register("cpu_seconds", "The CPU time of the process", seconds);
    }
    register_memory_metrics(&mut registry);
    registry.register(
        "tcp_congestion_control",
        "The algorithm of new connections",
        Info::new([("algorithm", crate::tcp::probe_congestion_control())]),
    );
    let mut text = String::new();
    encode_registry(&mut text, &registry).expect("writing to a String cannot fail");
    text
}

fn register_memory_metrics(registry: &mut Registry) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident_kib = status.lines().find_map(|line| {
        let value = line.strip_prefix("RssAnon:")?.strip_suffix("kB")?;
        value.trim().parse::<i64>().ok()
    });
    if let Some(resident_kib) = resident_kib {
        let help = "The resident memory of the process, without mapped files";
        registry.register("resident_bytes", help, ConstGauge::new(resident_kib * 1024));
    }
    let caches = Family::<[(&str, &str); 1], Gauge>::default();
    for (name, byte_count) in list_cache_sizes() {
        (caches.get_or_create(&[("cache", name)])).set(byte_count.cast_signed());
    }
    registry.register("cache_bytes", "The memory of each cache", caches);
}

/// Warns if the host does not allow BBR. Then assesses `source` once in each `interval`, and logs when
/// each problem begins and ends.
pub async fn log_health_changes(source: Arc<impl HealthSource>, interval: Duration) -> Infallible {
    let algorithm = crate::tcp::probe_congestion_control();
    if algorithm != "bbr" {
        tracing::warn!(
            algorithm,
            "the host does not allow BBR, so packet loss slows payments more; install deploy/90-shardnote.conf"
        );
    }
    let mut previous = Health::default();
    loop {
        tokio::time::sleep(interval).await;
        let current = source.assess_health().as_ref().clone();
        for Problem {
            code,
            severity,
            detail,
        } in &current.problems
        {
            let is_same = |other: &Problem| (&other.code, &other.severity) == (code, severity);
            match severity {
                _ if previous.problems.iter().any(is_same) => {}
                Severity::Critical => tracing::warn!(%code, "not serving: {detail}"),
                Severity::Incomplete => tracing::warn!(%code, "not ready: {detail}"),
                Severity::Warning => tracing::warn!(%code, "{detail}"),
            }
        }
        for Problem { code, .. } in &previous.problems {
            if !current.has_problem(code) {
                tracing::info!(%code, is_ready = current.is_ready(), "a problem has ended");
            }
        }
        previous = current;
    }
}
