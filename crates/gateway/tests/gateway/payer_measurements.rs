//! What a connection, a payer and a fence cost one serving and one ingest process beside a ledger at
//! the peak, and how both behave under an overload. It needs 8 cores:
//!
//! ```sh
//! echo connect:0:3,connect:1000:3,pay:500:4,fence:500:3,hold:2000:3 |
//!   cargo test --release --workspace --test gateway measure_payers -- --ignored --nocapture
//! ```
//!
//! Each line of the input is a round with new processes: its phases, and optionally
//! another build of these tests. A phase has a kind of client, a rate per second, and the seconds.
//! Each client opens a TLS connection of its own. `hold` keeps it until the end of the round.
//! `starve` has 100 payers/s and 100 fences/s, and its rate is the percentage of the time in which ingest is stopped.
//! The rate of `subscribe` is a number of further receivers of the feed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use shardnote_api::{
    ApiError, ClientOptions, Credentials, FollowEvent, GatewayClient, GrpcTransport, Limits,
    ServerId, Transport,
};
use shardnote_gateway::{GatewayConfig, GatewayRole};
use shardnote_protocol::chain::{ChainId, NetworkId, ShardId};
use shardnote_protocol::fence::FenceRequest;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::operator::OperatorKey;
use shardnote_protocol::spend_context::{FollowRequest, LeafCounts, SpendContextRequest};
use shardnote_protocol::transaction::Transaction;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harness::*;
use crate::measurements::{GatewayProcess, print_delays};
use crate::member_measurements::{STEP, Step, generate_step, publish_steps};
use crate::mock_node::{KNOWN_OPERATOR_SEED, create_known_operator};
use crate::role_measurements::{list_cores, set_own_cores};
use crate::transport::write_tls_identity;

const SHARD_COUNT: u8 = 64;
const WARM_UP_STEP_COUNT: u32 = 20;
/// The time after the last client of a phase, in which the clients end.
const DRAIN_STEP_COUNT: u32 = 10;
/// A wallet then tries another gateway.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

struct Workload {
    network_id: NetworkId,
    url: String,
    options: ClientOptions,
    start_time: Instant,
    /// For each step, a transaction of each shard.
    transactions: Vec<Vec<Arc<Transaction>>>,
}

impl Workload {
    /// Returns the connection of a `hold` client.
    async fn run_client(&self, kind: &str) -> Result<Option<GatewayClient>, ApiError> {
        let client = GatewayClient::new(&self.url, &self.network_id, &self.options)?;
        let shard = ShardId(rand::random_range(0..SHARD_COUNT));
        if kind == "fence" {
            let nonce = rand::random();
            (client.get_fence(&FenceRequest { shard, nonce }, Duration::ZERO)).await?;
            return Ok(None);
        }
        let local = rand::random_range(0..u64::from(WARM_UP_STEP_COUNT));
        let request = SpendContextRequest {
            shard,
            old_counts: LeafCounts {
                local,
                receipt: local * u64::from(SHARD_COUNT),
            },
            read_batch_count: None,
        };
        let context = client.get_spend_context(&request).await?;
        if kind == "pay" {
            // The shard saves it within 2 steps.
            let step_index = self.start_time.elapsed().div_duration_f64(STEP) as usize + 2;
            let transactions = &self.transactions[step_index.min(self.transactions.len() - 1)];
            let request = FollowRequest {
                transaction: Transaction::clone(&transactions[usize::from(shard.0)]),
                old_counts: context.update.checkpoint.leaf_counts(),
            };
            let events = client.submit_and_follow(&request).await?;
            let events: Vec<_> = events.try_collect().await?;
            if events.len() != 4 || !events.contains(&FollowEvent::Submitted(Ok(()))) {
                let detail = "the stream lacks an event".into();
                return Err(ApiError::InvalidResponse { detail });
            }
        }
        Ok((kind == "hold").then_some(client))
    }

    /// Prints the latencies of each outcome. Returns the held connections.
    async fn run_clients(
        self: &Arc<Self>,
        kind: &str,
        rate: u32,
        seconds: u32,
    ) -> Vec<GatewayClient> {
        let (start_time, mut tasks) = (Instant::now(), Vec::new());
        for index in 0..rate * seconds {
            let due_time = start_time + Duration::from_secs(1) * index / rate;
            sleep_until(due_time).await;
            let (workload, kind) = (self.clone(), kind.to_owned());
            tasks.push(tokio::spawn(async move {
                let result = timeout(CLIENT_TIMEOUT, workload.run_client(&kind)).await;
                (result, due_time.elapsed())
            }));
        }
        let (mut delays, mut clients) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for task in tasks {
            let (result, delay) = task.await.unwrap();
            let outcome = match result {
                Ok(Ok(client)) => {
                    clients.extend(client);
                    "ok".into()
                }
                // Without the numbers of shards, equal causes share a line.
                Ok(Err(error)) => error.to_string().replace(char::is_numeric, ""),
                Err(_) => "timeout".into(),
            };
            delays.entry(outcome).or_default().push(delay);
        }
        for (outcome, delays) in delays {
            print_delays(
                &format!("  {kind}: count={} {outcome}", delays.len()),
                delays,
            );
        }
        clients
    }
}

async fn read_feed(url: String, network_id: NetworkId) {
    let key = OperatorKey::from_seed(&KNOWN_OPERATOR_SEED);
    let server = ServerId::Gateway(key.public_key());
    let options = ClientOptions {
        credentials: Some(Credentials { key, server }),
        ..ClientOptions::default()
    };
    let transport = GrpcTransport::new(&url, &network_id, &options).unwrap();
    let updates = transport.open_stream("/shardnote.v1.Ingest/Subscribe", Default::default());
    let mut updates = updates.await.unwrap();
    while updates.try_next().await.unwrap().is_some() {}
}

/// Stops `process` for `percent` of each 20 ms.
async fn starve_process(process: &GatewayProcess, percent: u32, end_time: Instant) {
    use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
    while Instant::now() < end_time {
        for (signal, percent) in [(SIGSTOP, percent), (SIGCONT, 100 - percent)] {
            process.send_signal(signal);
            sleep(Duration::from_micros(200) * percent).await;
        }
    }
}

#[test]
#[ignore = "a measurement that needs 8 cores and 20,000 file descriptors"]
fn measure_payers() {
    shardnote_api::server::raise_descriptor_limit();
    let create_runtime = || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(5).enable_all().build().unwrap()
    };
    // No block may look late, however long the rounds take.
    let genesis_ms = (SystemTime::UNIX_EPOCH.elapsed().unwrap()).as_millis() as u64 + 86_400_000;
    let start_network = || {
        MockNetwork::start_with(SHARD_COUNT, 8, |parameters| {
            (parameters.timing, parameters.timestamp_ms) = (Timing::from_epoch_ms(1000), genesis_ms)
        })
    };
    let mut ledger = create_runtime().block_on(async { start_network().ledger });
    let mut steps = Vec::new();
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let mut words = line.split_whitespace();
        let phases = Vec::from_iter(words.next().unwrap().split(',').map(|phase| {
            let [kind, rate, seconds] = Vec::from_iter(phase.split(':')).try_into().unwrap();
            (kind, rate.parse().unwrap(), seconds.parse().unwrap())
        }));
        let step_counts = (phases.iter()).map(|phase| phase.2 * 10 + DRAIN_STEP_COUNT);
        let step_count = (WARM_UP_STEP_COUNT + step_counts.sum::<u32>()) as usize;
        ledger = create_runtime().block_on(async {
            let mut network = start_network();
            network.ledger = ledger;
            while steps.len() < step_count {
                steps.push(generate_step(&mut network));
            }
            run_round(&network, &steps[..step_count], &phases, words.next()).await;
            network.ledger
        });
        println!("the round has ended");
    }
}

async fn run_round(
    network: &MockNetwork,
    steps: &[Step],
    phases: &[(&str, u32, u32)],
    program: Option<&str>,
) {
    let list_transactions = |step_index| {
        let get_transaction = |shard| {
            let blocks = network.ledger.chains[&ChainId::Shard(shard)].blocks.iter();
            let mut payments = blocks.filter_map(|block| block.body.transactions().get(1));
            payments.nth(step_index).unwrap().clone()
        };
        Vec::from_iter(network.genesis.list_shards().map(get_transaction))
    };
    let transactions = Vec::from_iter((0..steps.len()).map(list_transactions));

    network.edit_network_file(|file| file.set_operators(vec![create_known_operator()]).unwrap());
    let ingest_config = GatewayConfig {
        role: GatewayRole::Ingest,
        key_file: Some(network.write_key_file("operator.key", KNOWN_OPERATOR_SEED[0])),
        limits: Limits {
            max_connections: 17_000,
            client_max_connections: 17_000,
            client_requests_per_second: 1_000_000,
            ..Limits::for_bulk_clients()
        },
        ..network.build_config()
    };
    // 1 core for serving, 2 for ingest, and the rest for the mock nodes and the clients.
    let cores = list_cores();
    let ingest =
        GatewayProcess::spawn_program(network, ingest_config.clone(), &cores[1..3], program).await;
    let (tls, options) = write_tls_identity(network);
    let serving_config = GatewayConfig {
        role: GatewayRole::Serving,
        data_directory: Default::default(),
        // The feed arrives twice, as from two copies.
        ingest_urls: vec![ingest.url.clone(); 2],
        sync_urls: vec![ingest.url.clone()],
        tls: Some(tls),
        ..ingest_config
    };
    let serving =
        GatewayProcess::spawn_program(network, serving_config, &cores[..1], program).await;
    set_own_cores(&cores[3..]);

    let start_time = Instant::now() + STEP;
    let workload = Arc::new(Workload {
        network_id: *network.genesis.id(),
        url: serving.url.clone(),
        options,
        start_time,
        transactions,
    });
    let run_phases = async {
        let mut feeds = JoinSet::new();
        let (mut clients, mut phase_time) = (Vec::new(), start_time + STEP * WARM_UP_STEP_COUNT);
        for &(kind, rate, seconds) in phases {
            sleep_until(phase_time).await;
            println!("{kind} rate={rate} seconds={seconds}");
            let (processes, measurement_time) = ([&serving, &ingest], Instant::now());
            let start_cpu = processes.map(GatewayProcess::read_cpu_seconds);
            let end_time = phase_time + Duration::from_secs(seconds.into());
            if kind == "starve" {
                let starvation = starve_process(&ingest, rate, end_time);
                let [payers, readers] =
                    ["pay", "fence"].map(|kind| workload.run_clients(kind, 100, seconds));
                tokio::join!(starvation, payers, readers);
            } else if kind == "subscribe" {
                for _ in 0..rate {
                    feeds.spawn(read_feed(ingest.url.clone(), workload.network_id));
                }
            } else {
                clients.extend(workload.run_clients(kind, rate, seconds).await);
            }
            phase_time = end_time + STEP * DRAIN_STEP_COUNT;
            sleep_until(phase_time).await;
            let seconds = measurement_time.elapsed().as_secs_f64();
            let status = serving.client.get_network_status().await;
            let height = status.map_or(0, |status| status.proof.header.height);
            println!(
                "  root_height={height} of {}",
                network.chains[&ChainId::Root].height()
            );
            for ((name, process), start) in
                ["serving", "ingest"].iter().zip(processes).zip(start_cpu)
            {
                let cores = (process.read_cpu_seconds() - start) / seconds;
                println!("  {name}: cores={cores:.3} {}", process.describe_usage());
            }
        }
    };
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            publish_steps(scope, network, steps, start_time);
            tokio::runtime::Handle::current().block_on(run_phases);
        })
    });
    set_own_cores(&cores);
}
