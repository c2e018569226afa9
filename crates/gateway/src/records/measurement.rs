//! Measures what one wait costs 4 operators while the ledger has 40,000 outputs per second.
//!
//! The tables, queries, TLS connections and wallets' checks of their records are real. The chains
//! are synthetic and have no valid certificates, and nothing ingests them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use shardnote_api::proto::records_server::RecordsServer;
use shardnote_api::server::{ServerOptions, raise_descriptor_limit, serve_router};
use shardnote_api::{ByteCounter, ClientOptions, GatewayClient, Limits, TlsFiles};
use shardnote_pir::operator::records::{SealedBatch, TableBuilder};
use shardnote_pir::testing::{IndexedBatch, SyntheticChains, SyntheticSeal, create_output};
use shardnote_pir::{Operators, RecordReader, RecordReply};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::network::{NETWORK_FILE_VERSION, Network};
use shardnote_protocol::operator::OperatorKey;
use shardnote_protocol::tag::LookupKey;
use shardnote_protocol::testing::TestNetwork;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::service::Routes;

use super::{RecordService, RecordState};

const OPERATOR_COUNT: usize = 4;
const SHARD_COUNT: usize = 64;
const SEAL_INTERVAL: Duration = Duration::from_millis(100);
const SEAL_BATCH_COUNT: usize = 100;
const BATCH_OUTPUT_COUNT: usize = 40;
/// The waits start evenly during these seals.
const START_SEALS: std::ops::Range<usize> = 10..110;
const WAIT_SEAL_COUNT: usize = 300;

/// The seals of the whole run. Each has the same outputs under other lookup keys.
struct Workload {
    batches: Vec<IndexedBatch>,
    /// Each with the chains after it.
    seals: Vec<(SyntheticSeal, SyntheticChains)>,
}

fn derive_key(seal_index: usize, output_index: usize) -> LookupKey {
    Digest::from_file_contents(&(seal_index << 32 | output_index).to_le_bytes())
        .0
        .as_chunks()
        .0[0]
}

fn get_seal_time(started_at: Instant, seal_index: usize) -> Instant {
    started_at + SEAL_INTERVAL * seal_index as u32
}

impl Workload {
    fn generate() -> Self {
        let create_outputs =
            || (0..BATCH_OUTPUT_COUNT).map(|_| create_output(None, &mut rand::rng()));
        let batches = Vec::from_iter(
            (0..SEAL_BATCH_COUNT).map(|_| IndexedBatch::new(create_outputs().collect())),
        );
        let (mut chains, mut shards) = (
            SyntheticChains::default(),
            (0..SHARD_COUNT as u8).map(ShardId).cycle(),
        );
        let seals = (0..START_SEALS.end + WAIT_SEAL_COUNT).map(|_| {
            let batches =
                Vec::from_iter(batches.iter().map(|batch| (shards.next().unwrap(), batch)));
            (
                chains.build_seal(SEAL_INTERVAL.as_millis() as u64, &batches),
                chains.clone(),
            )
        });
        Self {
            seals: seals.collect(),
            batches,
        }
    }

    /// Appends each seal on time. The shard blocks of the next seal mint it 100 ms later.
    fn feed_operator(&self, state: &RecordState, started_at: Instant) {
        let mut builder = TableBuilder::new(state.epoch.as_millis() as u64);
        for (seal_index, (seal, _)) in self.seals.iter().enumerate() {
            let keys = (0..SEAL_BATCH_COUNT * BATCH_OUTPUT_COUNT)
                .map(|index| Some(derive_key(seal_index, index)));
            let keys = Vec::from_iter(keys);
            std::thread::sleep(get_seal_time(started_at, seal_index) - Instant::now());
            for proof in &seal.shard_blocks {
                state.write_ledger().append_shard_block(proof.clone());
            }
            let batches =
                (seal.decisions.iter().zip(&self.batches)).zip(keys.chunks(BATCH_OUTPUT_COUNT));
            let batches = batches.map(|((decision, batch), lookup_keys)| SealedBatch {
                decision,
                outputs: &batch.outputs,
                lookup_keys,
                tree: Some(&batch.tree),
            });
            state.append_seal(builder.append_seal(&seal.header, &[], batches).unwrap());
        }
    }
}

/// Returns the time from the seal with `key` to its record.
async fn run_wait(
    client: GatewayClient,
    peers: Operators,
    mut reader: RecordReader,
    key: LookupKey,
    sealed_at: Instant,
) -> Option<Duration> {
    let (deadline, mut delay) = (
        Instant::now() + SEAL_INTERVAL * WAIT_SEAL_COUNT as u32,
        None,
    );
    let (query, request) = reader
        .create_request(vec![key], &peers, &mut rand::rng())
        .unwrap();
    let mut replies = client.follow_records(&request).await.ok()?;
    while let Ok(reply) = timeout_at(deadline, replies.next()).await {
        match reply?.ok()? {
            RecordReply::Update(update) => {
                let progress = reader.accept_update(&query, *update, |_| true).unwrap();
                delay = delay.or(progress.records.first().map(|_| sealed_at.elapsed()));
            }
            RecordReply::Heartbeat => {}
            _ => return None,
        }
    }
    delay
}

fn create_runtime(name: &'static str, worker_count: usize) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    let index = std::sync::atomic::AtomicUsize::new(0);
    // The workers start first, and all later threads are blocking ones.
    builder.thread_name_fn(move || {
        match index.fetch_add(1, std::sync::atomic::Ordering::Relaxed) < worker_count {
            true => format!("{name}-network"),
            false => format!("{name}-passes"),
        }
    });
    builder
        .worker_threads(worker_count)
        .thread_keep_alive(Duration::MAX / 4);
    builder.enable_all().build().unwrap()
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

#[test]
#[ignore = "a measurement that needs 16 cores and 20,000 file descriptors"]
fn measure_wait_cost() {
    raise_descriptor_limit();
    let wait_count: usize =
        std::env::var("SHARDNOTE_WAIT_COUNT").map_or(8000, |count| count.parse().unwrap());
    let (workload, directory) = (Arc::new(Workload::generate()), tempfile::tempdir().unwrap());
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let files = TlsFiles {
        certificate_file: directory.path().join("certificate.pem"),
        key_file: directory.path().join("key.pem"),
    };
    std::fs::write(&files.certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&files.key_file, identity.signing_key.serialize_pem()).unwrap();
    let options = ClientOptions::from_ca_certificate_file(Some(&files.certificate_file)).unwrap();
    let keys =
        Vec::from_iter((0..OPERATOR_COUNT).map(|index| OperatorKey::from_seed(&[index as u8; 32])));
    let runtimes = Vec::from_iter(keys.iter().map(|_| create_runtime("gateway", 2)));
    let listeners = Vec::from_iter(runtimes.iter().map(|runtime| {
        runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap()
    }));
    let operators = (keys.iter().zip(&listeners).enumerate()).map(|(index, (key, listener))| {
        key.to_operator(
            format!("operator-{index}"),
            vec![format!("https://{}", listener.local_addr().unwrap())],
        )
    });
    let network = Network {
        format_version: NETWORK_FILE_VERSION,
        gateways: Vec::new(),
        operators: operators.collect(),
        nodes: Vec::new(),
        key_changes: Vec::new(),
        genesis: TestNetwork::new(1, 1, 1).genesis,
    };
    let (started_at, mut tasks) = (Instant::now() + Duration::from_secs(1), JoinSet::new());
    for ((key, runtime), listener) in keys.iter().zip(&runtimes).zip(listeners) {
        let _guard = runtime.enter();
        let service = RecordService::new(&network, key, &options, &Default::default(), &mut tasks);
        let (workload, state) = (workload.clone(), service.state.clone());
        let feed = move || {
            workload.feed_operator(&state, started_at);
            // Its CPU time is read later.
            std::thread::sleep(Duration::from_secs(60));
        };
        std::thread::Builder::new()
            .name("tables".into())
            .spawn(feed)
            .unwrap();
        let mut server_options = ServerOptions {
            limits: Limits {
                max_connections: 1 << 16,
                client_max_connections: 1 << 16,
                ..Limits::for_bulk_clients()
            },
            tls_acceptor: Some(files.load_acceptor().unwrap()),
            ..ServerOptions::default()
        };
        crate::config::add_network_options(&mut server_options, &network, Some(key));
        let router = Routes::new(RecordsServer::new(service)).into_axum_router();
        runtime.spawn(serve_router(listener, router, server_options));
    }

    let (wallets, byte_counter) = (create_runtime("wallet", 8), ByteCounter::default());
    let options = ClientOptions {
        tcp_byte_counter: Some(byte_counter.clone()),
        ..options
    };
    let delays = wallets.block_on(async {
        let mut waits = Vec::new();
        for index in 0..wait_count {
            let progress = (START_SEALS.len() * index) as f64 / wait_count as f64;
            let seal_index = START_SEALS.start + progress as usize;
            sleep_until(
                get_seal_time(started_at, seal_index) + SEAL_INTERVAL.mul_f64(progress.fract()),
            )
            .await;
            let get_operator = |offset| &network.operators[(index + offset) % OPERATOR_COUNT];
            let client =
                GatewayClient::new(&get_operator(0).urls[0], network.genesis.id(), &options);
            let peers = Operators {
                network_id: *network.genesis.id(),
                peer_keys: [1, 2, 3].map(|offset| get_operator(offset).encryption_key.0),
            };
            let reader = workload.seals[seal_index - 1]
                .1
                .create_reader(ShardId((index % SHARD_COUNT) as u8));
            let paid_index = seal_index + rand::random_range(10..WAIT_SEAL_COUNT - 20);
            let key = derive_key(
                paid_index,
                rand::random_range(..SEAL_BATCH_COUNT * BATCH_OUTPUT_COUNT),
            );
            waits.push(tokio::spawn(run_wait(
                client.unwrap(),
                peers,
                reader,
                key,
                get_seal_time(started_at, paid_index),
            )));
        }
        join_all(waits).await
    });
    let mut delays = Vec::from_iter(delays.into_iter().filter_map(Result::unwrap));
    delays.sort_unstable();
    let [p50, p99] = [50, 99].map(|percentage| delays[delays.len() * percentage / 100]);
    println!(
        "wait_count={wait_count} paid_count={} seal_to_record p50={p50:.0?} p99={p99:.0?}",
        delays.len()
    );
    println!(
        "bytes_per_wait={}",
        byte_counter.byte_count() / wait_count as u64
    );
    for (name, time) in read_thread_times() {
        println!(
            "{name}: core_ms_per_wait={:.2} cores={:.2}",
            time.as_secs_f64() * 1e3 / wait_count as f64,
            time.div_duration_f64(started_at.elapsed())
        );
    }
    assert_eq!(delays.len(), wait_count);
}
