//! `shardnote-bench flood`: hostile requests against a new local network, beside honest payments.
//!
//! The command takes no address: it floods only the processes that it has started.

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use futures::future::try_join_all;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde::Serialize;
use serde_json::{Value, json};
use shardnote_api::{
    ClientOptions, GatewayClient, Limits, MAX_REQUEST_BYTES, NETWORK_ID_HEADER, SubmitResult,
    proto::{Payload, gateway_client, node_client},
    server::raise_descriptor_limit,
};
use shardnote_command::{block_on, cancel_on_signal, files::edit_toml, output::print_progress};
use shardnote_devnet::{Devnet, Process};
use shardnote_gateway::GatewayConfig;
use shardnote_load::{
    LoadOptions, LoadRun, Measurement,
    network::{BenchmarkNetwork, NetworkSettings, generate_benchmark_network, open_devnet},
    workload::{SyntheticTraffic, Traffic},
};
use shardnote_protocol::{
    chain::{ChainId, NetworkId, ShardId},
    encoding::{decode, encode},
    field::FieldElement,
    genesis::COMMITTEE_SIZE,
    note::Nullifier,
    transaction::{Shape, Transaction},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    time::{sleep, timeout},
};
use tonic::transport::{Channel, Endpoint};

const SHARD: ShardId = ShardId(0);
const HONEST_TRANSFERS_PER_SECOND: f64 = 20.0;
const CONNECTION_COUNT: usize = 20;
const TRANSACTIONS_PER_REQUEST: usize = 64;
/// What a node verifies at once of a source that it knows nothing about.
const INVALID_PROOFS_PER_REQUEST: usize = 8;
/// Enough for each connection to exhaust a budget of its own, if it had one.
const MIN_REQUESTS_PER_CONNECTION: u32 = 8;
/// What a node verifies of one source in each epoch, with its batches in progress.
const MAX_INVALID_PROOFS_PER_EPOCH: f64 = 75.0;
const GARBAGE_SIZE: usize = 4096;
/// A request without an answer or a closed connection after this long is a violation.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// The default `max_buffered_bytes` of a server.
const MAX_MEMORY_GROWTH_MIB: u64 = 256;
const ACCEPTED: &str = "accepted";
const UNANSWERED: &str = "unanswered";

/// The arguments of `shardnote-bench flood`.
#[derive(Args)]
pub struct FloodCommand {
    /// Seeds the requests and the honest traffic
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How long each of the 11 floods lasts
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=60))]
    seconds: u64,
    /// The connections to each server in a flood of invalid proofs
    #[arg(long = "connections", default_value_t = 256, value_parser = value_parser!(u16).range(1..=1024))]
    connection_count: u16,
    /// The requests of each flood; every connection sends at least 8 if time allows
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(20..=1_000_000))]
    request_count: u32,
    /// The epoch [default: 1000, or more with few cores]
    #[arg(long)]
    epoch_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    /// Fresh transactions that pass every check but the pairing equation.
    InvalidProofs,
    /// A saved transaction, again and again.
    RetryStorm,
    /// Submissions that are cut off, or that claim billions of transactions.
    Malformed,
    Oversized,
    /// Random bytes on new TCP connections.
    Garbage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Target {
    Gateway,
    /// Of all nodes of the shard.
    NodeApi,
    NodePeerPort,
}

#[derive(Serialize)]
struct FloodResult {
    kind: Kind,
    target: Target,
    connection_count: usize,
    request_count: usize,
    /// Of transactions if a request was answered with a list of results, and else of requests.
    outcomes: BTreeMap<String, usize>,
    p50_ms: u128,
    p99_ms: u128,
    max_ms: u128,
}

/// One connection of a flood.
struct Sender {
    kind: Kind,
    target: Target,
    address: SocketAddr,
    channel: Channel,
    network_id: NetworkId,
    /// A saved payment; with a recent anchor if `kind` is `InvalidProofs`.
    template: Transaction,
    rng: ChaCha20Rng,
}

fn list_floods() -> Vec<(Kind, Target)> {
    use Kind::{Garbage, InvalidProofs, Malformed, Oversized, RetryStorm};
    let kinds = [InvalidProofs, RetryStorm, Malformed, Oversized, Garbage];
    let floods = kinds
        .into_iter()
        .flat_map(|kind| [(kind, Target::Gateway), (kind, Target::NodeApi)]);
    floods.chain([(Garbage, Target::NodePeerPort)]).collect()
}

impl Kind {
    /// Each kind has a loopback address, and so a quota, of its own. Honest clients use 127.0.0.1.
    fn source_address(self) -> IpAddr {
        Ipv4Addr::new(127, 0, 0, 2 + self as u8).into()
    }
}

/// Returns the peak resident memory of `process`, which must be running.
fn read_peak_memory_mib(devnet: &Devnet, process: &Process) -> Result<u64> {
    let pid = devnet.get_pid(process)?;
    let pid = pid.with_context(|| format!("{} has exited", process.name))?;
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(kib
        .context("the process status has no VmHWM")?
        .trim()
        .parse::<u64>()?
        / 1024)
}

/// Returns the refusals of all nodes of the shard, by the labels of their limit and owner.
fn count_limit_refusals(devnet: &Devnet) -> Result<BTreeMap<String, u64>> {
    let mut counts = BTreeMap::new();
    for node in devnet.list_nodes(ChainId::Shard(SHARD)) {
        let (_, metrics) = node.fetch_page("/metrics")?;
        let samples = metrics.lines().filter_map(|line| {
            line.strip_prefix("shardnote_node_limit_refusals_total{")?
                .split_once("} ")
        });
        for (labels, count) in samples {
            *counts.entry(labels.replace('"', "")).or_default() += count.parse::<u64>()?;
        }
    }
    Ok(counts)
}

/// Returns a private payment from the first blocks of the shard.
async fn find_saved_payment(client: &GatewayClient) -> Result<Transaction> {
    let mut height = 1;
    while let Some(segment) = client
        .get_blocks(ChainId::Shard(SHARD), height, ANSWER_TIMEOUT)
        .await?
    {
        height += segment.blocks.len() as u64;
        let mut transactions = segment
            .blocks
            .iter()
            .flat_map(|block| block.body.transactions());
        let is_payment = |found: &&Arc<Transaction>| {
            found.effects.debit.is_none() && found.effects.shape() == Some(Shape::Pay)
        };
        if let Some(transaction) = transactions.find(is_payment) {
            return Ok((**transaction).clone());
        }
    }
    bail!("shard-{SHARD} has stalled at height={height} before the first flood")
}

impl FloodCommand {
    /// Runs every flood in turn and returns the report.
    pub fn run(self) -> Result<Value> {
        raise_descriptor_limit();
        let directory = tempfile::TempDir::with_prefix("shardnote-flood-")?;
        let settings = NetworkSettings {
            epoch_ms: self.epoch_ms,
            ..NetworkSettings::default()
        };
        generate_benchmark_network(directory.path(), &settings, None)?;
        let mut devnet = open_devnet(directory.path())?;
        let config_path = devnet
            .find_process("gateway-0")?
            .get_config_path(directory.path());
        edit_toml(&config_path, |config: &mut GatewayConfig| {
            config.limits = Limits::default()
        })?;
        let _guard = devnet.create_stop_guard(true)?;
        block_on(cancel_on_signal(async {
            devnet.start().await?;
            self.flood_under_load(&devnet).await
        }))
    }

    async fn flood_under_load(&self, devnet: &Devnet) -> Result<Value> {
        let floods = list_floods();
        let duration = Duration::from_secs(self.seconds) * floods.len() as u32 + 3 * devnet.epoch();
        let traffic = SyntheticTraffic {
            // A forged proof would count against the honest clients' quota.
            probes_per_second: 0.0,
            ..SyntheticTraffic::new(HONEST_TRANSFERS_PER_SECOND, duration.as_millis() as u64)
        };
        let options = LoadOptions {
            seed: self.seed,
            proving_delay_ms: Some(0),
            wallet_count: 0,
            ..LoadOptions::new(Traffic::Synthetic(traffic))
        };
        let load = LoadRun::prepare(BenchmarkNetwork::open(devnet.directory())?, options).await?;
        let load = tokio::spawn(load.run(None));
        let network = devnet.network();
        let client = GatewayClient::new(
            &network.gateways[0],
            network.genesis.id(),
            &ClientOptions::default(),
        )?;
        let payment = find_saved_payment(&client).await?;
        let read_peaks = || -> Result<Vec<_>> {
            devnet
                .list_processes()
                .map(|process| read_peak_memory_mib(devnet, process))
                .collect()
        };
        let first_peaks = read_peaks()?;

        let (mut results, mut violations) = (Vec::new(), Vec::new());
        for (kind, target) in floods {
            print_progress(&format!("Flooding target={target:?} with kind={kind:?}"));
            let mut template = payment.clone();
            if kind == Kind::InvalidProofs {
                let header = client.get_checkpoint(SHARD).await?.proof.header;
                let opening = header
                    .anchor_opening()
                    .context("the checkpoint has no anchor")?;
                (template.effects.anchor, template.effects.anchor_height) =
                    (opening.compute_anchor(), opening.height);
            }
            let start_time = Instant::now();
            let result = self.run_flood(devnet, kind, target, template).await?;
            let verified_count = result.outcomes.get("Invalid").copied().unwrap_or(0);
            let epoch_count = 1.0 + start_time.elapsed().div_duration_f64(devnet.epoch());
            let budget = (epoch_count * MAX_INVALID_PROOFS_PER_EPOCH) as usize * COMMITTEE_SIZE;
            if target == Target::NodeApi && verified_count > budget {
                violations.push(format!("flood: the nodes verified count={verified_count} invalid proofs; expected at most {budget}"));
            }
            for (outcome, count) in &result.outcomes {
                if outcome == UNANSWERED || (outcome == ACCEPTED && kind != Kind::RetryStorm) {
                    violations.push(format!(
                        "flood: count={count} of kind={kind:?} were {outcome} at target={target:?}"
                    ));
                }
            }
            results.push(result);
        }
        let load = load.await??;
        violations.extend(load.history.list_violations(&[]));

        let limit_refusals = count_limit_refusals(devnet)?;
        if limit_refusals
            .keys()
            .any(|labels| labels.contains("invalid_proof_budget") && labels.contains("screened"))
        {
            violations
                .push("flood: a client has exhausted the screened budget of its gateway".into());
        }
        let mut memory = BTreeMap::<_, (u64, u64)>::new();
        for ((process, first_mib), peak_mib) in
            devnet.list_processes().zip(first_peaks).zip(read_peaks()?)
        {
            if peak_mib > first_mib + MAX_MEMORY_GROWTH_MIB {
                violations.push(format!(
                    "memory: {} grew from {first_mib} MiB to {peak_mib} MiB",
                    process.name
                ));
            }
            let role = process
                .chain()
                .map_or("gateway".into(), |chain| chain.to_string());
            let peaks = memory.entry(role).or_default();
            *peaks = (peaks.0.max(first_mib), peaks.1.max(peak_mib));
        }
        let mut report = Measurement::new(&load, &[]).to_report();
        report["node_limit_refusals"] = json!(limit_refusals);
        report["floods"] = json!(results);
        report["peak_memory_mib_before_and_after"] = json!(memory);
        report["violations"] = violations.into();
        Ok(report)
    }

    async fn run_flood(
        &self,
        devnet: &Devnet,
        kind: Kind,
        target: Target,
        template: Transaction,
    ) -> Result<FloodResult> {
        let nodes = devnet.list_nodes(ChainId::Shard(SHARD));
        let ports: Vec<_> = match target {
            Target::Gateway => vec![devnet.find_process("gateway-0")?.port],
            Target::NodeApi => nodes.map(|node| node.port).collect(),
            Target::NodePeerPort => nodes.map(Process::peer_port).collect(),
        };
        let duration = Duration::from_secs(self.seconds);
        let connection_count = match kind {
            Kind::InvalidProofs => usize::from(self.connection_count) * ports.len(),
            _ => CONNECTION_COUNT,
        };
        let mut tasks = Vec::new();
        for (port, index) in ports.into_iter().cycle().take(connection_count).zip(0..) {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
            let mut rng = ChaCha20Rng::seed_from_u64(self.seed);
            rng.set_stream(index);
            let sender = Sender {
                kind,
                target,
                address,
                channel: endpoint
                    .local_address(Some(kind.source_address()))
                    .connect_lazy(),
                network_id: *devnet.network().genesis.id(),
                template: template.clone(),
                rng,
            };
            tasks.push(tokio::spawn(sender.send_requests(
                MIN_REQUESTS_PER_CONNECTION.max(self.request_count / connection_count as u32),
                duration,
            )));
        }
        let (mut latencies, mut outcomes) = (Vec::new(), BTreeMap::new());
        for answers in try_join_all(tasks).await? {
            for (latency, request_outcomes) in answers? {
                latencies.push(latency.as_millis());
                request_outcomes
                    .into_iter()
                    .for_each(|outcome| *outcomes.entry(outcome).or_default() += 1);
            }
        }
        latencies.sort_unstable();
        let [p50_ms, p99_ms, max_ms] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        Ok(FloodResult {
            kind,
            target,
            connection_count,
            request_count: latencies.len(),
            outcomes,
            p50_ms,
            p99_ms,
            max_ms,
        })
    }
}

impl Sender {
    /// Spreads up to `request_count` requests over `duration`, one at a time.
    async fn send_requests(
        mut self,
        request_count: u32,
        duration: Duration,
    ) -> Result<Vec<(Duration, Vec<String>)>> {
        let (start_time, mut answers) = (Instant::now(), Vec::new());
        for number in 1..=request_count {
            let (data, sent_at) = (self.generate_data(), Instant::now());
            let request = async {
                match self.kind {
                    Kind::Garbage => self.send_garbage(data).await,
                    _ => self.submit_data(data).await,
                }
            };
            let outcomes = timeout(ANSWER_TIMEOUT, request)
                .await
                .unwrap_or_else(|_| Ok(vec![UNANSWERED.into()]))?;
            answers.push((sent_at.elapsed(), outcomes));
            if start_time.elapsed() >= duration {
                break;
            }
            sleep((duration * number / request_count).saturating_sub(start_time.elapsed())).await;
        }
        Ok(answers)
    }

    fn generate_data(&mut self) -> Vec<u8> {
        let mut transactions = vec![self.template.clone(); TRANSACTIONS_PER_REQUEST];
        match self.kind {
            Kind::InvalidProofs => {
                // One request to the gateway holds more than its operator's budget.
                if self.target == Target::NodeApi {
                    transactions.truncate(INVALID_PROOFS_PER_REQUEST);
                }
                for transaction in &mut transactions {
                    transaction
                        .effects
                        .nullifiers
                        .fill_with(|| Nullifier(FieldElement::generate(&mut self.rng)));
                }
                encode(&transactions)
            }
            Kind::RetryStorm => encode(&transactions),
            Kind::Malformed => {
                let mut data = encode(&transactions);
                match self.rng.random() {
                    true => data.truncate(self.rng.random_range(0..data.len())),
                    false => data[1..5].fill(u8::MAX),
                }
                data
            }
            Kind::Oversized => vec![0; 2 * MAX_REQUEST_BYTES],
            Kind::Garbage => {
                let mut data = vec![0; GARBAGE_SIZE];
                self.rng.fill_bytes(&mut data);
                data
            }
        }
    }

    async fn submit_data(&self, data: Vec<u8>) -> Result<Vec<String>> {
        let mut request = tonic::Request::new(Payload { data: data.into() });
        request
            .metadata_mut()
            .insert(NETWORK_ID_HEADER, self.network_id.to_string().parse()?);
        let channel = self.channel.clone();
        let response = match self.target {
            Target::Gateway => {
                gateway_client::GatewayClient::new(channel)
                    .submit(request)
                    .await
            }
            _ => node_client::NodeClient::new(channel).submit(request).await,
        };
        let results: Vec<SubmitResult> = match response {
            Ok(response) => decode(&response.into_inner().data)?,
            Err(status) => return Ok(vec![format!("{:?}", status.code())]),
        };
        let describe = |result: SubmitResult| {
            result.map_or_else(|error| format!("{:?}", error.code), |()| ACCEPTED.into())
        };
        Ok(results.into_iter().map(describe).collect())
    }

    /// Waits until the server closes or resets the connection.
    async fn send_garbage(&self, data: Vec<u8>) -> Result<Vec<String>> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((self.kind.source_address(), 0).into())?;
        if let Ok(mut stream) = socket.connect(self.address).await
            && stream.write_all(&data).await.is_ok()
        {
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
        Ok(vec!["closed".into()])
    }
}
