//! The Prometheus metrics. `docs/monitoring.md` lists the alerts on them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use shardnote_api::health::{ServerRole, encode_health_metrics};
use shardnote_api::server::ServerCounters;
use shardnote_api::{SubmitErrorCode, SubmitResult};
use shardnote_pir::operator::TableMetrics;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::version::Release;

use super::WorkloadMetrics;
use super::report::{ChainReport, StatusReport};

const PREFIX: &str = ServerRole::Gateway.get_metrics_prefix();

type Label = [(&'static str, String); 1];

/// The counters that no report contains.
pub struct Counters {
    server: Arc<ServerCounters>,
    pub workload: Arc<WorkloadMetrics>,
    submissions: Family<[(&'static str, &'static str); 1], Counter>,
    invalid_responses: Family<Label, Counter>,
}

impl Counters {
    pub fn new(server: Arc<ServerCounters>) -> Self {
        Self {
            server,
            workload: Arc::default(),
            submissions: Family::default(),
            invalid_responses: Family::default(),
        }
    }

    pub fn count_invalid_response(&self, chain: ChainId) {
        self.invalid_responses
            .get_or_create(&build_chain_label(chain))
            .inc();
    }

    pub fn count_submissions(&self, results: &[SubmitResult]) {
        for result in results {
            let name = match result.as_ref().map_err(|error| error.code) {
                Ok(()) => "accepted",
                Err(SubmitErrorCode::Overloaded) => "overloaded",
                Err(SubmitErrorCode::Unavailable) => "unavailable",
                Err(SubmitErrorCode::UnknownAnchor) => "unknown_anchor",
                Err(SubmitErrorCode::Conflict) => "conflict",
                Err(SubmitErrorCode::Expired) => "expired",
                Err(SubmitErrorCode::Invalid) => "invalid",
            };
            self.submissions.get_or_create(&[("result", name)]).inc();
        }
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn encode_metrics(
        &self,
        report: &StatusReport,
        tables: Option<TableMetrics>,
        damaged_frame_total: u64,
        recovered_tag_total: u64,
    ) -> String {
        let mut registry = Registry::with_prefix(PREFIX);
        let build = Info::new(vec![("version", Release::current().to_string())]);
        registry.register("build", "The release of the gateway", build);
        registry.register(
            "submissions",
            "Transactions that clients submitted",
            self.submissions.clone(),
        );
        registry.register(
            "invalid_responses",
            "Node responses that failed verification",
            self.invalid_responses.clone(),
        );
        let load_counter = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        for (name, help, value) in [
            (
                "admitted_requests",
                "Requests that passed the limits",
                load_counter(&self.server.admitted_requests),
            ),
            (
                "refused_requests",
                "Requests that a limit refused",
                load_counter(&self.server.refused_requests),
            ),
            (
                "refused_connections",
                "Connections that a limit refused",
                load_counter(&self.server.refused_connections),
            ),
            (
                "unattributed_requests",
                "Requests that the proxy forwarded without a usable X-Forwarded-For header",
                load_counter(&self.server.unattributed_requests),
            ),
            (
                "read_failures",
                "Reads that found the archive corrupt or unreadable",
                damaged_frame_total,
            ),
            (
                "recovered_tags",
                "Outputs whose lookup key this process recovered",
                recovered_tag_total,
            ),
            (
                "decided_batches",
                "Batches that the root decided",
                report.batches.decided_total,
            ),
            (
                "refunded_batches",
                "Batches with a refund for at least one shard",
                report.batches.refunded_total,
            ),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let transactions = Family::<Label, Counter>::default();
        for chain in report
            .chains
            .iter()
            .filter(|chain| matches!(chain.chain, ChainId::Shard(_)))
        {
            transactions
                .get_or_create(&build_chain_label(chain.chain))
                .inc_by(chain.transaction_count);
        }
        registry.register("transactions", "Finalized transactions", transactions);
        let unsent_bytes = self.server.unsent_bytes.load(Ordering::Relaxed) as f64;
        registry.register(
            "unsent_bytes",
            "Response bytes that wait for their client",
            ConstGauge::new(unsent_bytes),
        );
        register_report_gauges(&mut registry, report);
        self.workload.register(&mut registry);
        if let Some(tables) = tables {
            register_table_metrics(&mut registry, tables);
        }
        let mut text = encode_health_metrics(PREFIX, &report.gateway, &self.server.refusals);
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

fn build_chain_label(chain: ChainId) -> Label {
    [("chain", chain.to_string())]
}

fn register_report_gauges(registry: &mut Registry, report: &StatusReport) {
    let list_chain_values = |get_value: fn(&ChainReport) -> f64| {
        report
            .chains
            .iter()
            .map(move |chain| (build_chain_label(chain.chain), get_value(chain)))
    };
    register_gauges(
        registry,
        "chain_height",
        "Height of the newest archived block",
        list_chain_values(|chain| chain.height as f64),
    );
    register_gauges(
        registry,
        "block_age_seconds",
        "Age of the newest archived block",
        list_chain_values(|chain| chain.block_age_ms as f64 / 1000.0),
    );
    register_gauges(
        registry,
        "voting_nodes",
        "Nodes that say that they vote",
        list_chain_values(|chain| chain.voting_count as f64),
    );
    register_gauges(
        registry,
        "ready_nodes",
        "Voting nodes that say that they hold the whole history",
        list_chain_values(|chain| chain.ready_count as f64),
    );
    register_gauges(
        registry,
        "network_problem",
        "1 for each current problem of the network",
        (report.problems.iter()).map(|problem| ([("code", problem.code.clone())], 1.0)),
    );
    let batches = &report.batches;
    let stages = [
        ("certification", batches.awaiting_certification),
        ("decision", batches.awaiting_decision),
        ("mint", batches.awaiting_mint),
    ];
    let stages = stages.map(|(stage, count)| ([("awaiting", stage.into())], count as f64));
    register_gauges(
        registry,
        "batches_in_flight",
        "Batches that are not yet settled",
        stages,
    );
    let latencies = report
        .settlement_latency
        .iter()
        .flat_map(|latency| [("50", latency.p50_ms), ("99", latency.p99_ms)]);
    let latencies = latencies.map(|(percentile, latency_ms)| {
        (
            [("percentile", percentile.into())],
            latency_ms as f64 / 1000.0,
        )
    });
    register_gauges(
        registry,
        "settlement_latency_seconds",
        "Time from burn to mint over the last 60 epochs",
        latencies,
    );
    if let Some(supply) = &report.supply {
        registry.register(
            "tree_fill_ratio",
            "The used part of the receipt tree, which fills before any other",
            ConstGauge::new(supply.tree_fill),
        );
        registry.register(
            "supply_conserved",
            "1 if the newest root block accounts for exactly the genesis supply, with a private pool of 0 or more",
            ConstGauge::new(i64::from(supply.is_conserved)),
        );
    }
}

fn register_gauges(
    registry: &mut Registry,
    name: &str,
    help: &str,
    values: impl IntoIterator<Item = (Label, f64)>,
) {
    let family = Family::<Label, Gauge<f64, AtomicU64>>::default();
    for (label, value) in values {
        family.get_or_create(&label).set(value);
    }
    registry.register(name, help, family);
}

fn register_table_metrics(registry: &mut Registry, tables: TableMetrics) {
    for (name, help, value) in [
        (
            "damaged_table_files",
            "Table files that failed a read or a checksum",
            tables.damaged_file_count,
        ),
        (
            "table_write_failures",
            "Table files that could not be written",
            tables.failed_write_count,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, value) in [
        (
            "table_leaves",
            "Decided batches that the tables cover",
            tables.leaf_count,
        ),
        (
            "table_cache_bytes",
            "Memory of the cached tables",
            tables.cache_bytes,
        ),
        (
            "unrepaired_table_files",
            "Damaged table files that are not yet rebuilt",
            tables.unrepaired_file_count,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
}
