//! Measures daily syncs at one sync process, beside a ledger that grows at the peak rate.
//!
//! The process has the keys of all 4 operators and calls itself as their peer, so 4 parts of one
//! sync stand for its part of 4 syncs. All calls share one quota, as behind a serving process. The
//! tables, queries, TLS connections and wallets' checks are real. The ledger is synthetic, no file is
//! written, and timers stand for round trips.

mod wallets;
mod workload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use nix::time::{ClockId, clock_gettime};
use prometheus_client::registry::Registry;
use shardnote_api::proto::{Payload, tables_server};
use shardnote_api::server::{Priority, ServerOptions, serve_router};
use shardnote_api::{ByteCounter, ClientOptions, TlsFiles};
use shardnote_pir::messages::PeerRequest;
use shardnote_pir::operator::{OperatorIdentity, Tables};
use shardnote_pir::{Geometry, Operators};
use shardnote_protocol::encoding::decode;
use shardnote_protocol::network::{NETWORK_FILE_VERSION, Network};
use shardnote_protocol::operator::{Operator, OperatorKey};
use shardnote_protocol::testing::TestNetwork;
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use self::wallets::{PHASE_NAMES, Wallet};
use self::workload::{DAY_SEAL_COUNT, SEAL_INTERVAL_MS, Workload};
use super::peers::Peers;
use super::{ServedTables, TableProgress, TableService, Task};
use crate::GatewayRole;
use crate::committee::OperatorGateways;
use crate::ledger::{Ledger, Source};
use crate::process::WorkerContext;
use crate::upstream::UpstreamPool;

const OPERATOR_COUNT: u8 = 4;
const WALLET_THREAD_NAME: &str = "wallets";
const CONNECTION_COUNT: usize = 8;
/// The ledger grows for this long before the first sync, and after the last.
const MARGIN_SECONDS: u64 = 3;

/// One service for each operator's key. They share everything else.
struct Services(Vec<TableService>);

#[tonic::async_trait]
impl tables_server::Tables for Services {
    async fn get_manifest(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.0[0].get_manifest(request).await
    }

    async fn query(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        self.0[0].query(request).await
    }

    async fn answer_peer(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let PeerRequest { key, .. } = decode(&request.get_ref().data).unwrap();
        let has_key = |service: &&TableService| service.identity.public_key() == key.operator_key;
        let service = self.0.iter().find(has_key).unwrap();
        service.answer_peer(request).await
    }
}

fn derive_operator_key(index: u8) -> OperatorKey {
    OperatorKey::from_seed(&[index; 32])
}

/// Returns the CPU time of the process without the wallets' threads, and that of these threads.
fn read_cpu_times() -> [Duration; 2] {
    let mut wallet_time = Duration::ZERO;
    for entry in std::fs::read_dir("/proc/self/task").unwrap() {
        let path = entry.unwrap().path();
        let read = |name| std::fs::read_to_string(path.join(name)).unwrap_or_default();
        if read("comm").trim() == WALLET_THREAD_NAME {
            let nanoseconds = read("schedstat").split(' ').next().unwrap().parse();
            wallet_time += Duration::from_nanos(nanoseconds.unwrap());
        }
    }
    let total_time = Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).unwrap());
    [total_time - wallet_time, wallet_time]
}

/// Starts the process with a day's tables. Returns a wallet with each of its connections.
async fn start_process(
    seal_count: u64,
    (files, options): (&TlsFiles, &ClientOptions),
    workers: &WorkerContext,
    tasks: &mut JoinSet<Task>,
) -> (Network, Arc<Workload>, Instant) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, key) = (
        format!("https://{}", listener.local_addr().unwrap()),
        derive_operator_key(0),
    );
    let create_operator = |index| Operator {
        public_key: key.public_key(),
        ..derive_operator_key(index).to_operator(format!("operator-{index}"), vec![url.clone()])
    };
    let network = Network {
        format_version: NETWORK_FILE_VERSION,
        gateways: Vec::new(),
        // The fifth makes the quota of an operator that of a real network.
        operators: (0..=OPERATOR_COUNT).map(create_operator).collect(),
        nodes: Vec::new(),
        key_changes: Vec::new(),
        genesis: TestNetwork::new(64, 8, 1).genesis,
    };
    let (genesis, workload) = (&network.genesis, Arc::new(Workload::generate(seal_count)));
    assert_eq!(genesis.timing.epoch_ms, 1000);
    let (source, geometry) = (workload.clone(), Geometry::STANDARD);
    let tables = Arc::new(Tables::open(
        genesis.clone(),
        geometry,
        source,
        None,
        8 << 30,
    ));
    let (start_time, start_cpu_time) = (Instant::now(), read_cpu_times()[0]);
    for epochs in Vec::from_iter(1..=DAY_SEAL_COUNT).chunks(8) {
        let epochs = epochs.iter().map(|&epoch| workload.create_epoch(epoch));
        tables.append_epochs(epochs.collect()).unwrap();
    }
    println!(
        "a day's pages: duration={:.1?} cpu_time={:.1?}",
        start_time.elapsed(),
        read_cpu_times()[0] - start_cpu_time
    );
    let (progress_sender, progress) = watch::channel(TableProgress::new(tables.leaf_count()));
    // The ledger follows no chain, so it never calls this pool.
    let pool = UpstreamPool::new(&[url], genesis, &key, options).unwrap();
    let served = ServedTables {
        tables: tables.clone(),
        progress,
        ledger: Ledger::new(genesis.clone(), &[], Source::Ingest(pool)).into(),
    };
    let peers = Peers::start(&network, &key, options, &workers.metrics, tasks);
    let service =
        TableService::serve_tables(served, &key, peers, GatewayRole::Sync, workers, tasks);
    let services = (0..OPERATOR_COUNT).map(|index| TableService {
        identity: OperatorIdentity::new(*genesis.id(), derive_operator_key(index)).into(),
        ..service.clone()
    });
    let mut server_options = ServerOptions {
        tls_acceptor: Some(files.load_acceptor().unwrap()),
        get_priority: Some(|_| Priority::Sync),
        scheduler: workers.scheduler.clone(),
        ..ServerOptions::default()
    };
    crate::config::add_network_options(&mut server_options, &network, Some(&key));
    let routes = Routes::new(tables_server::TablesServer::new(Services(
        services.collect(),
    )));
    tokio::spawn(serve_router(
        listener,
        routes.into_axum_router(),
        server_options,
    ));
    let (started_at, source) = (Instant::now(), workload.clone());
    std::thread::spawn(move || {
        for (seal_index, epoch) in (1..).zip(DAY_SEAL_COUNT + 1..=seal_count) {
            let due_time = started_at + Duration::from_millis(SEAL_INTERVAL_MS * seal_index);
            std::thread::sleep(due_time - Instant::now());
            (tables.append_epochs(vec![source.create_epoch(epoch)])).unwrap();
            progress_sender.send_replace(TableProgress::new(tables.leaf_count()));
        }
    });
    (network, workload, started_at)
}

fn print_results(results: Vec<Result<[Duration; 4], String>>, [gateway, wallets]: [f64; 2]) {
    let mut failure_counts = BTreeMap::<_, usize>::new();
    for error in results.iter().filter_map(|result| result.as_ref().err()) {
        *failure_counts.entry(error).or_default() += 1;
    }
    let phases = Vec::from_iter(results.iter().flatten());
    println!(
        "  completed={}/{} gateway_cores={gateway:.2} wallet_cores={wallets:.2} failures={failure_counts:?}",
        phases.len(),
        results.len()
    );
    for (index, name) in PHASE_NAMES.iter().enumerate() {
        let mut durations = Vec::from_iter(phases.iter().map(|phases| phases[index].as_millis()));
        durations.sort_unstable();
        let get_percentile = |percentage| durations.get(durations.len() * percentage / 100);
        let [p50, p99] = [50, 99].map(|percentage| get_percentile(percentage).unwrap_or(&0));
        print!("  {name}_ms: p50={p50} p99={p99}");
    }
    println!();
}

/// `SHARDNOTE_SYNC_RATES` lists consecutive steps as `RATE:SECONDS`, with commas between them. A rate is
/// the number of syncs in a second of which the process is one operator.
#[test]
#[ignore = "a measurement that needs 4 cores and 8 GB of memory"]
fn measure_sync_cost() {
    let steps = std::env::var("SHARDNOTE_SYNC_RATES").unwrap_or("93:30".into());
    let steps = Vec::from_iter(steps.split(',').map(|step| {
        let (rate, seconds) = step.split_once(':').unwrap();
        (
            rate.parse::<u64>().unwrap(),
            seconds.parse::<u64>().unwrap(),
        )
    }));
    let seconds = steps.iter().map(|step| step.1).sum::<u64>() + 2 * MARGIN_SECONDS;
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let files = TlsFiles {
        certificate_file: directory.path().join("certificate.pem"),
        key_file: directory.path().join("key.pem"),
    };
    std::fs::write(&files.certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&files.key_file, identity.signing_key.serialize_pem()).unwrap();
    let options = ClientOptions::from_ca_certificate_file(Some(&files.certificate_file)).unwrap();
    let [gateway, wallets] = ["gateway", WALLET_THREAD_NAME].map(|name| {
        let mut builder = Builder::new_multi_thread();
        builder.thread_name(name).enable_all().build().unwrap()
    });
    let (workers, mut tasks) = (WorkerContext::default(), JoinSet::new());
    let seal_count = DAY_SEAL_COUNT + seconds * 1000 / SEAL_INTERVAL_MS;
    let process = start_process(seal_count, (&files, &options), &workers, &mut tasks);
    let (network, workload, started_at) = gateway.block_on(process);
    let (byte_counter, _context) = (ByteCounter::default(), wallets.enter());
    let options = ClientOptions {
        tcp_byte_counter: Some(byte_counter.clone()),
        ..options
    };
    let connections = [(); CONNECTION_COUNT].map(|()| {
        let (operator, key) = (&network.operators[0], derive_operator_key(0));
        Wallet {
            client: (OperatorGateways::new(&network, operator, Some(&key), &options).clients)
                .remove(0),
            peers: Operators {
                network_id: *network.genesis.id(),
                peer_keys: [1, 2, 3].map(|index| derive_operator_key(index).encryption_key().0),
            },
            workload: workload.clone(),
            started_at,
            is_sequential: std::env::var("SHARDNOTE_SYNC_SEQUENTIAL").is_ok(),
        }
    });
    wallets.block_on(async {
        let mut start_time = started_at + Duration::from_secs(MARGIN_SECONDS);
        let (mut reports, mut total_count) = (Vec::new(), 0);
        for (rate, seconds) in steps {
            sleep_until(start_time).await;
            let (duration, start_cpu_times) = (Duration::from_secs(seconds), read_cpu_times());
            let (sync_count, mut syncs) = ((rate * seconds) as u32 / 4, Vec::new());
            for index in 0..sync_count {
                sleep_until(start_time + duration * index / sync_count).await;
                let wallet = connections[index as usize % CONNECTION_COUNT].clone();
                syncs.push(tokio::spawn(async move { wallet.run_sync().await }));
            }
            (start_time, total_count) = (start_time + duration, total_count + sync_count);
            sleep_until(start_time).await;
            let cpu_times = read_cpu_times();
            let count_cores = |index: usize| {
                (cpu_times[index] - start_cpu_times[index]).div_duration_f64(duration)
            };
            reports.push((rate, syncs, [0, 1].map(count_cores)));
        }
        for (rate, syncs, core_counts) in reports {
            println!("rate={rate}");
            print_results(try_join_all(syncs).await.unwrap(), core_counts);
        }
        let byte_count = byte_counter.byte_count() / u64::from(total_count.max(1));
        println!("bytes_per_sync={byte_count}");
    });
    let (mut registry, mut text) = (Registry::default(), String::new());
    workers.metrics.register(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    (text.lines())
        .filter(|line| line.starts_with("table_") && !line.contains("_bucket"))
        .for_each(|line| println!("{line}"));
}
