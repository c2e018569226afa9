//! Records what `/serving` and `shardnote status` report during a run, for the `health` property.

use std::time::Duration;

use futures::future::join_all;
use serde_json::Value;
use shardnote_checker::{HealthReport, HealthSubject};
use shardnote_command::{
    get_unix_time_ms,
    probe::{connect_to_gateway, fetch_node_status},
};
use shardnote_devnet::{Devnet, Process};
use tokio::{task::spawn_blocking, time::sleep};

use crate::alarms::HealthSample;

/// A slower probe is dropped, because the time of its answer is too uncertain.
const MAX_PROBE_EPOCH_COUNT: u64 = 1;
/// The same for `shardnote status`, which waits for silent nodes.
const MAX_STATUS_EPOCH_COUNT: u64 = 4;
const STATUS_INTERVAL_EPOCH_COUNT: u32 = 2;

/// Probes every process once per epoch, and runs `shardnote status`, until `is_finished`.
pub(crate) async fn record_health(
    devnet: &Devnet,
    is_finished: impl Fn() -> bool + Copy,
) -> Vec<HealthSample> {
    let probes = devnet.list_processes().map(|process| {
        let probe = async move || Some(vec![probe_process(devnet, process).await?.into()]);
        repeat_probe(devnet.epoch(), is_finished, probe)
    });
    let interval = devnet.epoch() * STATUS_INTERVAL_EPOCH_COUNT;
    let statuses = repeat_probe(interval, is_finished, async || run_status(devnet).await);
    let (probes, statuses) = tokio::join!(join_all(probes), statuses);
    probes.into_iter().flatten().chain(statuses).collect()
}

async fn repeat_probe(
    interval: Duration,
    is_finished: impl Fn() -> bool,
    probe: impl AsyncFn() -> Option<Vec<HealthSample>>,
) -> Vec<HealthSample> {
    let mut reports = Vec::new();
    while !is_finished() {
        reports.extend(probe().await.into_iter().flatten());
        sleep(interval).await;
    }
    reports
}

/// Returns whether the page at `path` has the status 200, and its body.
pub(crate) async fn fetch_probe(process: &Process, path: &'static str) -> Option<(bool, String)> {
    let process = process.clone();
    let page = spawn_blocking(move || process.fetch_page(path)).await;
    let (status, body) = page.ok()?.ok()?;
    Some((status == 200, body))
}

async fn probe_process(devnet: &Devnet, process: &Process) -> Option<HealthReport> {
    let (network, url, time_ms) = (devnet.network(), process.api_url(), get_unix_time_ms());
    let (is_healthy, detail) = fetch_probe(process, "/serving").await?;
    let subject = match process.chain() {
        Some(chain) => {
            let height = fetch_node_status(network, &url, &Default::default())
                .await
                .ok()?
                .height;
            HealthSubject::Node { chain, height }
        }
        None => {
            let tips = (connect_to_gateway(network, &url, &Default::default())
                .ok()?
                .list_chain_tips()
                .await)
                .ok()?;
            let heights = tips.iter().map(|tip| (tip.chain, tip.height)).collect();
            HealthSubject::Gateway { heights }
        }
    };
    // A restart between the requests would pair one process's answer with another's height.
    let is_unchanged = fetch_probe(process, "/serving").await?.0 == is_healthy;
    let deadline_ms = time_ms + MAX_PROBE_EPOCH_COUNT * network.genesis.timing.epoch_ms;
    (is_unchanged && get_unix_time_ms() <= deadline_ms).then(|| HealthReport {
        time_ms,
        name: process.name.clone(),
        subject,
        is_healthy,
        is_faulty: false,
        detail,
    })
}

/// Returns one report for the network and one for each committee.
async fn run_status(devnet: &Devnet) -> Option<Vec<HealthSample>> {
    let (genesis, start_ms) = (&devnet.network().genesis, get_unix_time_ms());
    let status: Value = (crate::run_shardnote(devnet, &["status", "--nodes"]).await).ok()?;
    let (problems, time_ms) = (status["problems"].as_array()?, get_unix_time_ms());
    let create_report = |name, subject, is_healthy| HealthReport {
        time_ms,
        name: format!("the status of {name}"),
        subject,
        is_healthy,
        is_faulty: false,
        detail: status["problems"].to_string(),
    };
    let stall = (problems.iter()).find(|problem| problem["code"] == "chain_stalled");
    let stall_detail = stall.map_or(Some(""), |problem| problem["detail"].as_str())?;
    let committees = genesis.list_chains().map(|chain| {
        let name = chain.to_string();
        let is_stalled = stall_detail.split([' ', ',']).any(|word| word == name);
        create_report(name, HealthSubject::Committee(chain), !is_stalled).into()
    });
    let critical = (problems.iter()).filter(|problem| problem["severity"] == "critical");
    let network = HealthSample {
        report: create_report(
            "the network".into(),
            HealthSubject::Network,
            status["ok"].as_bool()?,
        ),
        critical_codes: critical
            .map(|problem| Some(problem["code"].as_str()?.into()))
            .collect::<Option<_>>()?,
    };
    (time_ms <= start_ms + MAX_STATUS_EPOCH_COUNT * genesis.timing.epoch_ms)
        .then(|| committees.chain([network]).collect())
}
