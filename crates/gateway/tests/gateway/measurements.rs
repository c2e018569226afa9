//! Measurements at full size. They print figures and assert no speed. Run one at a time:
//!
//! `cargo test --release --workspace --test gateway measure_ingest_rate -- --ignored --nocapture`

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::Stdio;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use shardnote_api::proto::{self, Payload};
use shardnote_api::{ClientOptions, GatewayClient, Limits, MAX_REQUEST_BYTES, NETWORK_ID_HEADER};
use shardnote_gateway::GatewayConfig;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::encoding::get_encoded_size;
use shardnote_protocol::fence::FenceRequest;
use shardnote_protocol::genesis::Timing;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep_until};

use crate::harness::*;
use crate::mock_node::{Behavior, reserve_port};

const STEP: Duration = Duration::from_millis(100);
const STEP_COUNT: usize = 200;
const PAYMENTS_PER_BLOCK: usize = 32;

const CONFIG_VARIABLE: &str = "SHARDNOTE_TEST_GATEWAY_CONFIG";
/// Names another build of these tests, whose gateways are measured instead.
const PROGRAM_VARIABLE: &str = "SHARDNOTE_TEST_GATEWAY_PROGRAM";

/// A gateway in a process of its own, so that its memory and CPU time can be told apart.
pub struct GatewayProcess {
    pub address: SocketAddr,
    pub url: String,
    pub client: GatewayClient,
    child: Child,
}

#[test]
#[ignore = "the entry point of a `GatewayProcess`"]
fn run_gateway_process() {
    if let Ok(config) = std::env::var(CONFIG_VARIABLE) {
        shardnote_gateway::run(toml::from_str(&config).unwrap()).unwrap();
    }
}

impl GatewayProcess {
    async fn start(network: &MockNetwork, name: &str, limits: Limits) -> Self {
        let mut config = network.build_config();
        config.data_directory.set_file_name(name);
        config.limits = limits;
        Self::spawn(network, config, &[]).await
    }

    /// Starts the process on `cores`, or on all if there are none.
    pub async fn spawn(network: &MockNetwork, config: GatewayConfig, cores: &[String]) -> Self {
        let program = std::env::var(PROGRAM_VARIABLE).ok();
        Self::spawn_program(network, config, cores, program.as_deref()).await
    }

    /// `program` is another build of these tests.
    pub async fn spawn_program(
        network: &MockNetwork,
        mut config: GatewayConfig,
        cores: &[String],
        program: Option<&str>,
    ) -> Self {
        if config.listen_address.port() == 0 {
            config.listen_address = reserve_port().local_addr().unwrap();
        }
        let program = program.map_or_else(|| std::env::current_exe().unwrap(), Into::into);
        let mut command = Command::new(&program);
        if !cores.is_empty() {
            command = Command::new("taskset");
            command.args(["-c", &cores.join(",")]).arg(program);
        }
        let child = command
            .args(["run_gateway_process", "--ignored"])
            .env(CONFIG_VARIABLE, toml::to_string(&config).unwrap())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let scheme = config.tls.as_ref().map_or("http", |_| "https");
        let url = format!("{scheme}://{}", config.listen_address);
        let certificate_file = (config.tls.as_ref()).map(|files| &*files.certificate_file);
        let options = ClientOptions::from_ca_certificate_file(certificate_file).unwrap();
        let client = network.create_client(&url, &options);
        wait_until(async || client.list_chain_tips().await.ok()).await;
        Self {
            address: config.listen_address,
            url,
            client,
            child,
        }
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id().unwrap() as i32), signal).unwrap();
    }

    fn read_proc_file(&self, name: &str) -> String {
        std::fs::read_to_string(format!("/proc/{}/{name}", self.child.id().unwrap())).unwrap()
    }

    pub fn read_cpu_seconds(&self) -> f64 {
        let stat = self.read_proc_file("stat");
        let ticks = stat.split(' ').skip(13).take(2);
        ticks
            .map(|field| field.parse::<f64>().unwrap())
            .sum::<f64>()
            / 100.0
    }

    pub fn describe_usage(&self) -> String {
        let status = self.read_proc_file("status");
        let [peak_memory, anonymous_memory] = ["VmHWM:", "RssAnon:"].map(|key| {
            let mut lines = status.lines();
            lines
                .find_map(|line| line.strip_prefix(key))
                .unwrap()
                .trim()
        });
        format!(
            "cpu_seconds={:.1} peak_memory={peak_memory} anonymous_memory={anonymous_memory}",
            self.read_cpu_seconds(),
        )
    }
}

/// Returns the time at which `gateway` serves each header of `chain`, from height 1.
async fn record_arrivals(
    gateway: &GatewayProcess,
    chain: ChainId,
    last_height: u64,
) -> Vec<Instant> {
    let mut headers = gateway.client.stream_headers(chain, 1).await.unwrap();
    let mut arrivals = Vec::new();
    while (arrivals.len() as u64) < last_height {
        let segment = headers.next().await.unwrap().unwrap();
        arrivals.extend(segment.blocks.iter().map(|_| Instant::now()));
    }
    arrivals
}

pub fn print_delays(label: &str, mut delays: Vec<Duration>) {
    delays.sort();
    let get_percentile = |percent: usize| delays[(delays.len() - 1) * percent / 100];
    println!(
        "{label}: p50={:.1?} p99={:.1?} max={:.1?}",
        get_percentile(50),
        get_percentile(99),
        get_percentile(100)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement that needs 4 GB of memory and 4,000 file descriptors"]
async fn measure_ingest_rate() {
    let mut network = MockNetwork::start_with(64, 8, |parameters| {
        parameters.timing = Timing::from_epoch_ms(1000);
        parameters.timestamp_ms += 3_600_000;
    });
    // Each step has one block on every zone and the root, and a full and an empty one on every shard.
    let mut steps: Vec<BTreeMap<ChainId, u64>> = Vec::new();
    for _ in 0..STEP_COUNT {
        network
            .genesis
            .list_shards()
            .for_each(|shard| network.save_payments(shard, PAYMENTS_PER_BLOCK));
        network.ledger.advance_epoch(&[]);
        steps.push(
            network
                .genesis
                .list_chains()
                .map(|chain| (chain, network.get_height(chain)))
                .collect(),
        );
    }
    let last_heights = steps[STEP_COUNT - 1].clone();
    let transfer_count = (STEP_COUNT * 64 * PAYMENTS_PER_BLOCK) as f64;
    let gateway = GatewayProcess::start(&network, "live", Limits::for_bulk_clients()).await;
    let record_all = |gateway| {
        join_all(
            last_heights
                .iter()
                .map(move |(&chain, &height)| record_arrivals(gateway, chain, height)),
        )
    };
    let start = Instant::now();
    let publish = async {
        let mut publications: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (step_index, heights) in steps.iter().enumerate() {
            sleep_until(start + STEP * step_index as u32).await;
            for (&chain, &height) in heights {
                if step_index == STEP_COUNT / 2 {
                    network.set_behavior(chain, 0..3, Behavior::Silent);
                }
                network.publish_chain(chain, height);
                publications
                    .entry(chain)
                    .or_default()
                    .resize(height as usize, Instant::now());
                tokio::task::yield_now().await;
            }
        }
        publications
    };
    let (publications, arrivals) = tokio::join!(publish, record_all(&gateway));
    let seconds = start.elapsed().as_secs_f64();
    println!(
        "live: {:.0} transfers/s for {seconds:.1} s, {}",
        transfer_count / seconds,
        gateway.describe_usage()
    );
    let (mut healthy_delays, mut faulty_delays) = (Vec::new(), Vec::new());
    for (publications, arrivals) in publications.values().zip(arrivals) {
        let delays: Vec<_> = arrivals
            .iter()
            .zip(publications)
            .map(|(arrival, publication)| *arrival - *publication)
            .collect();
        healthy_delays.extend(&delays[..delays.len() / 2]);
        faulty_delays.extend(&delays[delays.len() / 2..]);
    }
    print_delays("node to client, all nodes healthy", healthy_delays);
    print_delays(
        "node to client, 3 nodes of each chain silent",
        faulty_delays,
    );

    let start = Instant::now();
    let second_gateway =
        GatewayProcess::start(&network, "catching-up", Limits::for_bulk_clients()).await;
    record_all(&second_gateway).await;
    println!(
        "catching up: {:.0} transfers/s, {}",
        transfer_count / start.elapsed().as_secs_f64(),
        second_gateway.describe_usage()
    );
}

/// Sends `payload` from the loopback address `source` in 32 loops without a pause until `end`.
/// Returns the number of refusals.
async fn send_flood(
    url: String,
    network_id: String,
    source: Ipv4Addr,
    payload: Payload,
    end: Instant,
) -> usize {
    let endpoint = tonic::transport::Endpoint::new(url)
        .unwrap()
        .local_address(Some(source.into()));
    let client = proto::gateway_client::GatewayClient::new(endpoint.connect_lazy());
    let send_requests = async |_| {
        let mut refusal_count = 0;
        while Instant::now() < end {
            let mut request = tonic::Request::new(payload.clone());
            request
                .metadata_mut()
                .insert(NETWORK_ID_HEADER, network_id.parse().unwrap());
            assert!(client.clone().submit(request).await.is_err());
            refusal_count += 1;
        }
        refusal_count
    };
    join_all((0..32).map(send_requests)).await.into_iter().sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement that needs the loopback addresses of Linux"]
async fn measure_flood() {
    let mut network = MockNetwork::start();
    let gateway = GatewayProcess::start(&network, "flooded", Limits::default()).await;
    // The flood has threads of its own, so that it does not delay the mock nodes.
    let flood_runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()
        .unwrap();
    println!("before: {}", gateway.describe_usage());
    for (label, size) in [
        ("malformed 1 KiB", 1024),
        ("malformed 2 MiB", 2 << 20),
        ("oversized", MAX_REQUEST_BYTES + 1),
    ] {
        let (end, payload) = (
            Instant::now() + Duration::from_secs(10),
            Payload {
                data: vec![1; size].into(),
            },
        );
        let floods: Vec<_> = (2..18)
            .map(|host| {
                flood_runtime.spawn(send_flood(
                    gateway.url.clone(),
                    network.genesis.id().to_string(),
                    Ipv4Addr::new(127, 0, 0, host),
                    payload.clone(),
                    end,
                ))
            })
            .collect();
        let mut delays = Vec::new();
        while Instant::now() < end {
            let start = Instant::now();
            assert_eq!(
                gateway
                    .client
                    .submit_transactions(&network.generate_payments(SHARD, 1))
                    .await,
                Ok(vec![Ok(())])
            );
            delays.push(start.elapsed());
            sleep_until(start + STEP).await;
        }
        let refusal_count: usize = join_all(floods).await.into_iter().map(Result::unwrap).sum();
        println!(
            "{label}: {refusal_count} refusals, {}",
            gateway.describe_usage()
        );
        print_delays("  a correct client's submission", delays);
    }
    flood_runtime.shutdown_background();
}

/// Each client fetches fences in a loop, of one of `shard_count` shards.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement that needs 4,000 file descriptors"]
async fn measure_fence_cost() {
    const DURATION: Duration = Duration::from_secs(10);
    for (shard_count, client_count) in [(1, 0), (1, 1), (1, 1000), (64, 0), (64, 64)] {
        let mut network = MockNetwork::start_with(shard_count, 1, |parameters| {
            parameters.timing = Timing::from_epoch_ms(1000);
        });
        network.run_epochs(2);
        let gateway = GatewayProcess::start(&network, "fences", Limits::for_bulk_clients()).await;
        let fetch_fence = async |index: usize| {
            let request = FenceRequest {
                shard: ShardId((index % usize::from(shard_count)) as u8),
                nonce: rand::random(),
            };
            let fence = wait_until(async || gateway.client.get_fence(&request, TIMEOUT).await.ok());
            (fence.await, request)
        };
        join_all((0..shard_count.into()).map(fetch_fence)).await;
        let (earlier_usage, deadline) = (gateway.describe_usage(), Instant::now() + DURATION);
        let clients = (0..client_count).map(async |index| {
            let (mut fence_count, mut byte_count) = (0, 0);
            while Instant::now() < deadline {
                byte_count += get_encoded_size(&fetch_fence(index).await.0);
                fence_count += 1;
            }
            (fence_count, byte_count)
        });
        let (counts, ()) = tokio::join!(join_all(clients), sleep_until(deadline));
        let (fence_count, byte_count) = (counts.into_iter()).fold((0, 0), |sums, counts| {
            (sums.0 + counts.0, sums.1 + counts.1)
        });
        let usage = gateway.describe_usage();
        let ((fence, request), started_at) = (fetch_fence(0).await, Instant::now());
        fence.verify(&network.ledger.committees, &request).unwrap();
        println!(
            "shard_count={shard_count} client_count={client_count} fence_count={fence_count} mean_size={} verification={:.1?} before: {earlier_usage} after: {usage}",
            byte_count / usize::max(fence_count, 1),
            started_at.elapsed()
        );
    }
}
