//! `shardnote status`: the certified progress of every chain, and the health of the servers.

mod fences;
mod text;

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, future::join_all, join, stream};
use serde::Serialize;
use shardnote_api::{ApiError, ChainTip, ClientOptions};
use shardnote_command::{
    block_on,
    files::read_network,
    get_unix_time_ms,
    output::Report,
    probe::{
        STATUS_CONCURRENCY, connect_to_gateway, fetch_chain_tips, fetch_gateway_health,
        fetch_network_status, fetch_node_health, sample_node_history,
    },
};
use shardnote_health::{
    AuditHealth, CommitteeHealth, Health, LedgerObservation, MemberHealth, NetworkObservation,
    NodeHealth, ObservationTime, Observer, Problem, ProgressWatch, StopCheck, Summary, Tip,
    add_audit_problems, assess_committee, assess_network, summarize_network,
};
use shardnote_protocol::{
    chain::{ChainId, NetworkId},
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
    network::Network,
    version::Release,
};

use crate::{
    connection::Connection,
    current_network::{Servers, learn_configurations},
};

/// A block that is 5 epochs ahead of the local clock stays recent for this long.
const MAX_WATCH_EPOCH_COUNT: u64 = 10;

/// The arguments of `shardnote status`.
#[derive(Args)]
pub struct StatusCommand {
    /// The network file
    #[arg(long = "network")]
    network_file: PathBuf,
    /// Also ask every node, which needs access to the nodes' API ports
    #[arg(long = "nodes")]
    asks_nodes: bool,
    /// Only check that the chain goes on without this node: its API's HOST:PORT, or a name such as shard-0-3
    #[arg(long = "safe-to-stop", value_name = "NODE")]
    node_to_stop: Option<String>,
    /// Like --safe-to-stop, and check that 7 other nodes hold the whole history
    #[arg(
        long = "safe-to-wipe",
        value_name = "NODE",
        conflicts_with = "node_to_stop"
    )]
    node_to_wipe: Option<String>,
    /// Also show how far the `audit --follow --listen` at this URL has verified the ledger; may be repeated
    #[arg(long = "audit", value_name = "URL", env = "SHARDNOTE_AUDIT_URL")]
    audit_urls: Vec<String>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Status {
    ok: bool,
    summary: Summary,
    /// The age of the oldest block that shows a chain to advance. `None` if no chain does.
    evidence_age_ms: Option<u64>,
    network_id: NetworkId,
    problems: Vec<Problem>,
    /// `None` if `--gateway` replaces the gateways of the network file.
    serving_operator_count: Option<usize>,
    chains: Vec<ChainRow>,
    gateways: Vec<GatewayRow>,
    nodes: Vec<NodeRow>,
    audits: Vec<AuditRow>,
}

#[derive(Serialize)]
struct AuditRow {
    url: String,
    error: Option<String>,
    /// The age of `audited_until_ms`.
    lag_ms: Option<u64>,
    #[serde(flatten)]
    audit: Option<AuditHealth>,
}

#[derive(Serialize)]
struct ChainRow {
    chain: ChainId,
    /// The root's height, or the newest shard height that the root has certified.
    height: Option<u64>,
    age_ms: Option<u64>,
    mint_lag_ms: Option<u64>,
    voting_node_count: Option<usize>,
    ready_node_count: Option<usize>,
}

#[derive(Serialize)]
struct GatewayRow {
    url: String,
    operator: Option<String>,
    epoch: Option<u64>,
    error: Option<String>,
    /// It has shown a recent certified root block, and reports no critical problem.
    is_serving: bool,
    #[serde(flatten)]
    health: Health,
    /// With the time of its arrival, so that ages exclude the timeout of another gateway.
    #[serde(skip)]
    ledger: Option<(ObservationTime, LedgerObservation)>,
    /// For each chain that it follows, its newest block and whether it advances.
    #[serde(skip)]
    progress: Vec<(ChainId, Tip, bool)>,
}

#[derive(Serialize)]
struct NodeRow {
    name: String,
    chain: ChainId,
    url: String,
    #[serde(flatten)]
    member: MemberHealth,
    version: Option<Release>,
    height: Option<u64>,
    error: Option<String>,
    problems: Vec<Problem>,
}

impl StatusCommand {
    /// Runs the command. It fails if the network has a critical problem, or if a check fails.
    pub fn run(self) -> Result<Report> {
        let network = read_network(&self.network_file)?;
        let options = &self.connection.build_client_options()?;
        match self.node_to_stop.as_ref().or(self.node_to_wipe.as_ref()) {
            Some(name) => block_on(check_node(
                &network,
                options,
                name,
                self.node_to_wipe.is_some(),
            )),
            None => block_on(self.report_status(&network, options)),
        }
    }

    async fn report_status(&self, network: &Network, options: &ClientOptions) -> Result<Report> {
        let urls = self.connection.list_gateways(network).iter();
        let gateways = join_all(urls.map(|url| ask_gateway(network, url, options))).await;
        let newest = (gateways.iter().filter_map(|gateway| gateway.ledger.clone()))
            .max_by_key(|(_, ledger)| ledger.root_tip);
        let (time, ledger) = newest.unzip();
        let time = time.unwrap_or_else(|| get_time(network));

        let (mut committees, mut nodes) = (BTreeMap::new(), Vec::new());
        let find_tip = |chain| ledger.as_ref()?.find_tip(chain);
        // Rule GROW-2: the nodes of a pending chain need not be running yet.
        let is_pending = |chain| {
            ledger.is_some()
                && find_tip(chain).is_none()
                && network.genesis.find_first_configuration(chain) != Some(0)
        };
        let asked_chains =
            (network.genesis.list_chains()).filter(|chain| self.asks_nodes && !is_pending(*chain));
        let answers: Vec<_> = stream::iter(asked_chains)
            .map(async |chain| {
                (
                    chain,
                    ask_committee(network, options, chain, find_tip(chain), false).await,
                )
            })
            .buffered(STATUS_CONCURRENCY / COMMITTEE_SIZE)
            .collect()
            .await;
        for (chain, (committee, rows)) in answers {
            committees.insert(chain, committee);
            nodes.extend(rows);
        }
        // The root's block does not have a zone's height.
        let find_tip = |chain| find_tip(chain).filter(|_| !matches!(chain, ChainId::Zone(_)));
        let shards = ledger.iter().flat_map(|ledger| &ledger.shards);
        let build_row = |chain| ChainRow {
            chain,
            height: find_tip(chain).map(|tip| tip.height),
            age_ms: find_tip(chain).map(|tip| time.compute_age_ms(tip)),
            mint_lag_ms: (shards.clone().find(|shard| shard.chain() == chain))
                .map(|shard| shard.mint_lag_ms),
            voting_node_count: committees.get(&chain).map(|entry| entry.voting_count),
            ready_node_count: committees.get(&chain).map(|entry| entry.ready_count),
        };
        let chains = network.genesis.list_chains().map(build_row).collect();

        // While the root is stalled, no gateway can show a recent block of it.
        let is_root_stalled = find_tip(ChainId::Root).is_some_and(|tip| !time.is_recent(tip));
        let answered = gateways.iter().filter(|row| row.error.is_none());
        let operators = network.list_public_operators().map(|operator| {
            let rows = (answered.clone()).filter(|row| {
                (row.is_serving || is_root_stalled) && operator.urls.contains(&row.url)
            });
            (
                operator.name.clone(),
                rows.map(|row| row.health.clone()).collect(),
            )
        });
        let has_asked_all_gateways = self.connection.gateways.is_empty();
        let operators = has_asked_all_gateways.then(|| operators.collect());
        let mut gateway_progress = BTreeMap::new();
        let mut advancing_tips = BTreeMap::<_, Tip>::new();
        for &(chain, tip, is_advancing) in gateways.iter().flat_map(|row| &row.progress) {
            *gateway_progress.entry(chain).or_default() |= is_advancing;
            if is_advancing {
                let newest_tip = advancing_tips.entry(chain).or_default();
                *newest_tip = tip.max(*newest_tip);
            }
        }
        let report_time = get_time(network);
        let evidence_ages =
            (advancing_tips.into_values()).map(|tip| report_time.compute_age_ms(tip));
        let advancing_shards = (network.genesis.list_shards())
            .filter(|&shard| gateway_progress.get(&ChainId::Shard(shard)) == Some(&true));
        let urls = answered.clone().map(|row| &row.url);
        let observation = NetworkObservation {
            observer: Observer::Client,
            shards_without_fences: fences::list_shards_without_fences(
                network,
                options,
                urls,
                advancing_shards,
            )
            .await,
            time,
            ledger,
            committees,
            gateways: answered
                .map(|row| (row.url.clone(), row.health.clone()))
                .collect(),
            operators,
            gateway_progress,
            has_asked_all_gateways,
        };
        let mut health = assess_network(&observation);
        let audits =
            join_all((self.audit_urls.iter()).map(|url| ask_audit(network, url, options))).await;
        for row in &audits {
            add_audit_problems(&mut health, &row.url, row.audit.as_ref());
        }
        let status = Status {
            ok: health.is_serving(),
            summary: summarize_network(&observation, &health),
            evidence_age_ms: evidence_ages.max(),
            network_id: *network.genesis.id(),
            problems: health.problems,
            serving_operator_count: observation.count_serving_operators(),
            chains,
            gateways,
            nodes,
            audits,
        };
        Ok(
            Report::new(serde_json::to_value(&status)?, text::format_status(&status))
                .with_success(status.ok),
        )
    }
}

fn get_time(network: &Network) -> ObservationTime {
    ObservationTime {
        now_ms: get_unix_time_ms(),
        epoch_ms: network.genesis.timing.epoch_ms,
    }
}

/// One gateway's view of the ledger.
struct GatewayView {
    /// When the answers were requested, so that ages exclude the timeout of another gateway.
    time: ObservationTime,
    ledger: LedgerObservation,
    /// For each followed chain, its newest block and whether it advances.
    progress: Vec<(ChainId, Tip, bool)>,
}

/// Asks the gateway until each of its chains has a new block or is known to have none.
async fn observe_gateway(
    network: &Network,
    url: &str,
    options: &ClientOptions,
) -> (Result<GatewayView>, Result<Health, ApiError>) {
    let mut watch = ProgressWatch::default();
    let mut last_round_time = None;
    loop {
        let (status, health) = join!(
            fetch_network_status(network, url, options.clone()),
            fetch_gateway_health(network, url, options.clone())
        );
        let ledger = status.and_then(|status| {
            LedgerObservation::new(&network.genesis, &status).context("the status has no seal")
        });
        let (time, ledger) = match ledger {
            Ok(ledger) => (get_time(network), ledger),
            Err(error) => return (Err(error), health),
        };
        // After the ledger, so that a shard which has just resumed is not recent only in that.
        let tips = fetch_chain_tips(network, url, options.clone()).await;
        let convert_tip = |tip: ChainTip| {
            let (height, timestamp_ms) = (tip.height, tip.timestamp_ms);
            (
                tip.chain,
                Tip {
                    height,
                    timestamp_ms,
                },
            )
        };
        let tips = tips.into_iter().flatten().filter(|tip| !tip.is_unknown());
        let mut tips = BTreeMap::from_iter(tips.map(convert_tip));
        tips.insert(ChainId::Root, ledger.root_tip);
        let problems = health.clone().unwrap_or_default();
        // The tips are not certified, so a faulty gateway could postpone the verdict forever.
        let is_last_round = time.now_ms
            > *last_round_time.get_or_insert(time.now_ms + MAX_WATCH_EPOCH_COUNT * time.epoch_ms);
        let verdicts = Vec::from_iter(tips.into_iter().map(|(chain, tip)| {
            let verdict = watch.observe_tip(time, chain, tip, &problems);
            Some((chain, tip, verdict.or(is_last_round.then_some(false))?))
        }));
        if let Some(progress) = verdicts.into_iter().collect() {
            return (
                Ok(GatewayView {
                    time,
                    ledger,
                    progress,
                }),
                health,
            );
        }
        tokio::time::sleep(Duration::from_millis(time.epoch_ms) / 4).await;
    }
}

async fn ask_gateway(network: &Network, url: &String, options: &ClientOptions) -> GatewayRow {
    let (view, health) = observe_gateway(network, url, options).await;
    let error = (view.as_ref().err().map(ToString::to_string))
        .or(health.as_ref().err().map(ToString::to_string));
    let (ledger, progress) = (view.ok())
        .map(|view| ((view.time, view.ledger), view.progress))
        .unzip();
    let progress = progress.unwrap_or_default();
    let operator = (network.operators.iter()).find(|operator| operator.urls.contains(url));
    GatewayRow {
        url: url.clone(),
        operator: operator.map(|operator| operator.name.clone()),
        epoch: ledger.as_ref().map(|(_, ledger)| ledger.root_tip.height),
        error,
        is_serving: health.as_ref().is_ok_and(Health::is_serving)
            && ledger
                .as_ref()
                .is_some_and(|(time, ledger)| time.is_recent(ledger.root_tip)),
        health: health.unwrap_or_default(),
        ledger,
        progress,
    }
}

async fn ask_audit(network: &Network, url: &str, options: &ClientOptions) -> AuditRow {
    let result = async {
        connect_to_gateway(network, url, options)?
            .get_audit_health()
            .await
    }
    .await;
    let compute_lag_ms =
        |audit: &AuditHealth| get_unix_time_ms().saturating_sub(audit.audited_until_ms);
    AuditRow {
        url: url.to_owned(),
        error: result.as_ref().err().map(ToString::to_string),
        lag_ms: result.as_ref().ok().map(compute_lag_ms),
        audit: result.ok(),
    }
}

async fn ask_committee(
    network: &Network,
    options: &ClientOptions,
    chain: ChainId,
    certified_tip: Option<Tip>,
    samples_histories: bool,
) -> (CommitteeHealth, Vec<NodeRow>) {
    // Ages exclude the timeout of a silent node.
    let time = get_time(network);
    let endpoints = network.list_endpoints(chain);
    let mut answers = fetch_reports(network, options, chain).await;
    if samples_histories {
        sample_histories(network, options, chain, &mut answers).await;
    }
    let reports: Vec<_> = answers.iter().map(|answer| answer.clone().ok()).collect();
    let committee = assess_committee(time, certified_tip, &reports);
    let rows = answers
        .into_iter()
        .enumerate()
        .map(|(index, answer)| NodeRow {
            name: format!("{chain}-{index}"),
            chain,
            url: endpoints[index].api_url.clone(),
            member: committee.members[index],
            version: answer.as_ref().ok().map(|report| report.version),
            height: answer.as_ref().ok().map(|report| report.head.height),
            error: answer.as_ref().err().map(ToString::to_string),
            problems: answer
                .map(|report| report.health.problems)
                .unwrap_or_default(),
        });
    let rows = rows.collect();
    (committee, rows)
}

/// Returns the answers of the nodes of `chain`, by signer index.
async fn fetch_reports(
    network: &Network,
    options: &ClientOptions,
    chain: ChainId,
) -> Vec<Result<NodeHealth, ApiError>> {
    let requests = (network.list_endpoints(chain).into_iter().zip(0..)).map(|(endpoint, index)| {
        fetch_node_health(network, &endpoint.api_url, options, chain, index)
    });
    join_all(requests).await
}

/// Tells whether 7 nodes of `chain` besides the one at `signer_index` keep voting from now on.
async fn observe_quorum(
    network: &Network,
    options: &ClientOptions,
    chain: ChainId,
    signer_index: usize,
) -> bool {
    let mut check = StopCheck::new(signer_index);
    loop {
        let time = get_time(network);
        let answers = fetch_reports(network, options, chain).await;
        let reports = Vec::from_iter(answers.into_iter().map(Result::ok));
        if let Some(is_safe) = check.observe_reports(time, &reports) {
            return is_safe;
        }
        tokio::time::sleep(Duration::from_millis(time.epoch_ms)).await;
    }
}

/// Adds a problem to each of `answers` whose node claims the whole history and fails to serve it.
async fn sample_histories(
    network: &Network,
    options: &ClientOptions,
    chain: ChainId,
    answers: &mut [Result<NodeHealth, ApiError>],
) {
    // A correct node has reached the fourth highest head.
    let mut heights = Vec::from_iter(answers.iter().flatten().map(|report| report.head.height));
    heights.sort_unstable();
    let max_height = (heights.into_iter().nth_back(MAX_FAULTY_COUNT)).unwrap_or(0);
    let samples =
        (answers.iter_mut().zip(network.list_endpoints(chain))).map(async |(answer, endpoint)| {
            if let Ok(report) = answer
                && report.health.is_ready()
                && let Err(error) =
                    sample_node_history(network, &endpoint.api_url, options, chain, max_height)
                        .await
            {
                report.add_history_failure(error.to_string());
            }
        });
    join_all(samples).await;
}

/// Asks only the node's committee, so the check needs no gateway.
async fn check_node(
    network: &Network,
    options: &ClientOptions,
    name: &str,
    is_wipe: bool,
) -> Result<Report> {
    let find_seat = |chain| {
        let index = network
            .list_endpoints(chain)
            .iter()
            .zip(0..)
            .position(|(endpoint, index)| {
                format!("{chain}-{index}") == name
                    || endpoint.api_url.ends_with(&format!("//{name}"))
            });
        Some((chain, index?))
    };
    if network.genesis.list_chains().find_map(find_seat).is_none() {
        (learn_configurations(network, Servers::RootNodes, options).await).with_context(|| {
            format!("no node has the name or the API address node={name:?} in the network file")
        })?;
    }
    let (chain, index) = (network.genesis.list_chains().find_map(find_seat))
        .with_context(|| format!("no node has the name or the API address node={name:?}"))?;
    let has_quorum = observe_quorum(network, options, chain, index).await;
    let (_, mut nodes) = ask_committee(network, options, chain, None, is_wipe).await;
    let member = &mut nodes[index].member;
    member.is_safe_to_stop &= has_quorum;
    member.is_safe_to_wipe &= has_quorum;
    let (is_safe, action, condition) = match is_wipe {
        true => (
            member.is_safe_to_wipe,
            "wipe",
            "advance the chain and hold its whole history",
        ),
        false => (member.is_safe_to_stop, "stop", "advance the chain"),
    };
    let name = &nodes[index].name;
    let verdict = match is_safe {
        true => format!("{name} is safe to {action}."),
        false => format!("{name} is NOT safe to {action}: fewer than 7 other nodes {condition}."),
    };
    let text = format!("{verdict}{}", text::format_node_problems(&nodes));
    let json = serde_json::json!({ "ok": is_safe, "nodes": nodes });
    Ok(Report::new(json, text).with_success(is_safe))
}
