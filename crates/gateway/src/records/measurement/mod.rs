//! Measures waits at 5 operators whose serving processes are runtimes of this process.
//!
//! The tables, queries, TLS connections and wallets' checks of their records are real. The chains
//! are synthetic, nothing ingests them, and all processes share one copy of the tables.

mod wallets;
mod workload;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::future::try_join_all;
use prometheus_client::registry::Registry;
use shardnote_api::proto::records_server::RecordsServer;
use shardnote_api::server::{ServerOptions, raise_descriptor_limit, serve_router};
use shardnote_api::{ByteCounter, ClientOptions, Limits, TlsFiles};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::network::{NETWORK_FILE_VERSION, Network};
use shardnote_protocol::operator::OperatorKey;
use shardnote_protocol::testing::TestNetwork;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tonic::service::Routes;

use self::wallets::{Payment, Wallet};
use self::workload::{SEAL_INTERVAL, SEAL_OUTPUT_COUNT, SHARD_COUNT, Workload, derive_key};
use super::RecordService;
use crate::monitoring::WorkloadMetrics;
use crate::process::WorkerContext;

/// That of the gateway's executable.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const OPERATOR_COUNT: usize = 5;
const WORKER_COUNT: usize = 2;
/// The waits start evenly during these seals.
const START_SEALS: Range<usize> = 10..360;
const WAIT_SEAL_COUNT: usize = 200;
/// A wait is paid this many seals after its start.
const PAYMENT_OFFSETS: Range<usize> = 40..50;
/// One wallet in this many verifies its updates.
const VERIFICATION_INTERVAL: usize = 16;
const WINDOW_SEAL_COUNT: usize = 50;
const BACKLOG_START_SEAL: usize = 200;
/// A later record is late.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// In an outage, all processes of operator 0 are paused from this seal on.
const OUTAGE_START_SEAL: usize = 150;
/// With faults, all processes of operator 1 get these seals [`LAG`] late.
const LAGGING_SEALS: Range<usize> = 200..280;
const LAG: Duration = Duration::from_secs(2);
/// With faults, one process of operator 2 is paused during these seals.
const PAUSE_SEALS: Range<usize> = 310..340;

/// Returns the number in the environment variable `SHARDNOTE_WAIT_{name}`.
fn read_setting(name: &str, default: usize) -> usize {
    std::env::var(format!("SHARDNOTE_WAIT_{name}")).map_or(default, |text| text.parse().unwrap())
}

fn create_runtime(name: &'static str, worker_count: usize) -> Runtime {
    let (mut builder, index) = (Builder::new_multi_thread(), AtomicUsize::new(0));
    // The workers start first, and all later threads are blocking ones.
    builder.thread_name_fn(
        move || match index.fetch_add(1, Ordering::Relaxed) < worker_count {
            true => format!("{name}-network"),
            false => format!("{name}-passes"),
        },
    );
    builder
        .worker_threads(worker_count)
        .thread_keep_alive(Duration::MAX / 4);
    builder.enable_all().build().unwrap()
}

/// Runs `task` on a thread that then stays, so that its CPU time can be read.
fn spawn_thread(name: &str, task: impl FnOnce() + Send + 'static) {
    let builder = std::thread::Builder::new().name(name.into());
    let run = move || {
        task();
        std::thread::sleep(Duration::from_secs(60));
    };
    builder.spawn(run).unwrap();
}

/// Blocks every worker of `runtime` during `seals`.
fn schedule_pause(runtime: &Runtime, workload: &Workload, seals: Range<usize>) {
    let [start, end] = [seals.start, seals.end].map(|index| workload.get_seal_time(index));
    let runtime = runtime.handle().clone();
    spawn_thread("faults", move || {
        std::thread::sleep(start - Instant::now());
        for _ in 0..WORKER_COUNT {
            runtime.spawn(async move { std::thread::sleep(end - Instant::now()) });
            std::thread::sleep(Duration::from_millis(10));
        }
    });
}

/// Returns the CPU time of this process's threads, by name. Rayon's inherit that of their creator.
fn read_thread_times() -> BTreeMap<String, Duration> {
    let mut times = BTreeMap::new();
    for entry in std::fs::read_dir("/proc/self/task").unwrap() {
        let path = entry.unwrap().path();
        let read = |name| std::fs::read_to_string(path.join(name)).unwrap_or_default();
        let nanoseconds = (read("schedstat").split(' ').next()).and_then(|time| time.parse().ok());
        *times.entry(read("comm").trim().into()).or_default() +=
            Duration::from_nanos(nanoseconds.unwrap_or(0));
    }
    times
}

/// Returns the network, and the runtimes of its processes with their tasks.
fn start_operators(
    workload: &Arc<Workload>,
    (files, options): (&TlsFiles, &ClientOptions),
    metrics: &Arc<WorkloadMetrics>,
    has_faults: bool,
) -> (Network, impl Sized + use<>) {
    let outage_seal_count = read_setting("OUTAGE_SEALS", if has_faults { 200 } else { 0 });
    let process_count = read_setting("PROCESSES", 2);
    let keys =
        Vec::from_iter((0..OPERATOR_COUNT).map(|index| OperatorKey::from_seed(&[index as u8; 32])));
    let processes = Vec::from_iter((0..OPERATOR_COUNT * process_count).map(|_| {
        let runtime = create_runtime("gateway", WORKER_COUNT);
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"));
        (runtime, listener.unwrap())
    }));
    let operators = keys.iter().zip(processes.chunks(process_count));
    let operators = operators.enumerate().map(|(index, (key, processes))| {
        let addresses = (processes.iter()).map(|(_, listener)| listener.local_addr().unwrap());
        let urls = addresses.map(|address| format!("https://{address}"));
        key.to_operator(format!("operator-{index}"), urls.collect())
    });
    let network = Network {
        format_version: NETWORK_FILE_VERSION,
        gateways: Vec::new(),
        operators: operators.collect(),
        nodes: Vec::new(),
        key_changes: Vec::new(),
        genesis: TestNetwork::new(1, 1, 1).genesis,
    };
    let (mut tasks, mut runtimes, mut seal_senders) = (JoinSet::new(), Vec::new(), Vec::new());
    for (process_index, (runtime, listener)) in processes.into_iter().enumerate() {
        let (operator_index, guard) = (process_index / process_count, runtime.enter());
        let (key, metrics) = (&keys[operator_index], metrics.clone());
        let workers = WorkerContext {
            metrics,
            ..WorkerContext::default()
        };
        let service = RecordService::new(&network, key, options, &workers, &mut tasks);
        let (state, (sender, seals)) = (service.state.clone(), mpsc::channel());
        let get_lag = move |seal_index| {
            LAG * u32::from(
                has_faults && operator_index == 1 && LAGGING_SEALS.contains(&seal_index),
            )
        };
        let shared_workload = workload.clone();
        spawn_thread("feeds", move || {
            shared_workload.feed_process(&state, seals, get_lag)
        });
        let mut server_options = ServerOptions {
            limits: Limits {
                max_connections: 1 << 16,
                client_max_connections: 1 << 16,
                ..Limits::for_bulk_clients()
            },
            tls_acceptor: Some(files.load_acceptor().unwrap()),
            get_priority: Some(|_| shardnote_api::server::Priority::Wait),
            scheduler: workers.scheduler,
            ..ServerOptions::default()
        };
        crate::config::add_network_options(&mut server_options, &network, Some(key));
        let router = Routes::new(RecordsServer::new(service)).into_axum_router();
        runtime.spawn(serve_router(listener, router, server_options));
        if operator_index == 0 && outage_seal_count > 0 {
            schedule_pause(
                &runtime,
                workload,
                OUTAGE_START_SEAL..OUTAGE_START_SEAL + outage_seal_count,
            );
        } else if has_faults && process_index == 2 * process_count {
            schedule_pause(&runtime, workload, PAUSE_SEALS);
        }
        drop(guard);
        runtimes.push(runtime);
        seal_senders.push(sender);
    }
    let (workload, epoch_ms) = (workload.clone(), network.genesis.timing.epoch_ms);
    spawn_thread("tables", move || {
        workload.build_tables(epoch_ms, &seal_senders)
    });
    (network, (tasks, runtimes))
}

/// Returns each wallet after its wait, with the index of the seal that has paid it.
async fn run_waits(
    workload: &Workload,
    network: Arc<Network>,
    options: ClientOptions,
    wait_count: usize,
) -> Vec<(usize, Wallet)> {
    let (mut waits, slot_count) = (Vec::new(), read_setting("SLOTS", 1));
    for index in 0..wait_count {
        let progress = (START_SEALS.len() * index) as f64 / wait_count as f64;
        let seal_index = START_SEALS.start + progress as usize;
        let started_at =
            workload.get_seal_time(seal_index) + SEAL_INTERVAL.mul_f64(progress.fract());
        sleep_until(started_at).await;
        let (_, chains) = &workload.seals[seal_index - 1];
        let reader = chains.create_reader(ShardId((index % SHARD_COUNT) as u8));
        let paid_index = seal_index + rand::random_range(PAYMENT_OFFSETS);
        let key = derive_key(paid_index, rand::random_range(..SEAL_OUTPUT_COUNT));
        let spare_keys = std::iter::repeat_with(rand::random);
        let payment = Payment {
            keys: ([key].into_iter().chain(spare_keys).take(slot_count)).collect(),
            leaf_count: ((paid_index + 1) * SHARD_COUNT) as u64,
            is_verified: index % VERIFICATION_INTERVAL == 0,
        };
        let wait = Wallet::new(network.clone(), options.clone(), reader, payment)
            .wait_for_payment(started_at + SEAL_INTERVAL * WAIT_SEAL_COUNT as u32);
        waits.push(tokio::spawn(async move { (paid_index, wait.await) }));
    }
    try_join_all(waits).await.unwrap()
}

fn print_delays(workload: &Workload, waits: &[(usize, Wallet)]) {
    let mut windows = BTreeMap::<_, Vec<_>>::new();
    for (paid_index, wallet) in waits {
        let delay = (wallet.paid_at).map(|time| time - workload.get_seal_time(*paid_index));
        (windows.entry(paid_index / WINDOW_SEAL_COUNT).or_default()).push(delay);
    }
    for (index, delays) in windows {
        let mut paid_delays = Vec::from_iter(delays.iter().flatten());
        paid_delays.sort_unstable();
        let [p50, p99] =
            [50, 99].map(|percentage| paid_delays.get(delays.len() * percentage / 100));
        println!(
            "second={} wait_count={} unpaid_count={} late_count={} seal_to_record p50={p50:.2?} p99={p99:.2?}",
            (SEAL_INTERVAL * (index * WINDOW_SEAL_COUNT) as u32).as_secs(),
            delays.len(),
            delays.len() - paid_delays.len(),
            paid_delays.len() - paid_delays.partition_point(|&&delay| delay <= MAX_DELAY),
        );
    }
}

/// `SHARDNOTE_WAIT_RATE` is the number of new waits in a second, `SHARDNOTE_WAIT_SLOTS` that of each
/// wait's slots, and `SHARDNOTE_WAIT_PROCESSES` that of each operator's processes.
/// `SHARDNOTE_WAIT_OUTAGE_SEALS` is the length of an outage, and `SHARDNOTE_WAIT_FAULTS=1` adds other faults to it.
/// `SHARDNOTE_WAIT_BACKLOG_SEALS` is the number of seals with 4.5 times the outputs.
#[test]
#[ignore = "a measurement that needs 6 cores and 20,000 file descriptors"]
fn measure_wait_cost() {
    raise_descriptor_limit();
    let rate = read_setting("RATE", 100);
    let wait_count = rate * (SEAL_INTERVAL * START_SEALS.len() as u32).as_secs() as usize;
    let has_faults = read_setting("FAULTS", 0) > 0;
    let backlog_seals = BACKLOG_START_SEAL..BACKLOG_START_SEAL + read_setting("BACKLOG_SEALS", 0);
    let directory = tempfile::tempdir().unwrap();
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let parameters = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    let certificate = parameters.self_signed(&key).unwrap();
    let files = TlsFiles {
        certificate_file: directory.path().join("certificate.pem"),
        key_file: directory.path().join("key.pem"),
    };
    std::fs::write(&files.certificate_file, certificate.pem()).unwrap();
    std::fs::write(&files.key_file, key.serialize_pem()).unwrap();
    let options = ClientOptions::from_ca_certificate_file(Some(&files.certificate_file)).unwrap();
    let workload = Arc::new(Workload::generate(
        START_SEALS.end + WAIT_SEAL_COUNT,
        backlog_seals,
    ));
    let (metrics, byte_counter) = (Arc::default(), ByteCounter::default());
    let (network, _processes) =
        start_operators(&workload, (&files, &options), &metrics, has_faults);
    let options = ClientOptions {
        tcp_byte_counter: Some(byte_counter.clone()),
        ..options
    };
    let wallets = create_runtime("wallet", 4);
    let waits = wallets.block_on(run_waits(&workload, network.into(), options, wait_count));

    print_delays(&workload, &waits);
    let mut fault_counts = BTreeMap::<_, usize>::new();
    for cause in waits.iter().flat_map(|(_, wallet)| &wallet.fault_causes) {
        *fault_counts.entry(cause).or_default() += 1;
    }
    println!(
        "wait_count={wait_count} fault_counts={fault_counts:?} bytes_per_wait={}",
        byte_counter.byte_count() / wait_count as u64
    );
    for (name, time) in read_thread_times() {
        println!(
            "{name}: core_ms_per_wait={:.2} cores={:.2}",
            time.as_secs_f64() * 1e3 / wait_count as f64,
            time.div_duration_f64(workload.started_at.elapsed())
        );
    }
    let (mut registry, mut text) = (Registry::default(), String::new());
    metrics.register(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    (text.lines())
        .filter(|line| !line.starts_with('#') && !line.contains("_bucket"))
        .for_each(|line| println!("{line}"));
    assert!(waits.iter().all(|(_, wallet)| wallet.paid_at.is_some()));
}
