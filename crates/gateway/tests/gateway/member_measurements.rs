//! Waiting payees and the sync tier of 4 operators beside a ledger at the peak. It needs 16 cores:
//!
//! `cargo test --release --workspace --test gateway measure_member_tier -- --ignored --nocapture`
//!
//! First payees wait while every process is healthy. Then the serving and the sync process of one
//! operator are paused, and must catch up while the ledger goes on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use nix::sys::signal::Signal;
use shardnote_api::{GatewayClient, Limits};
use shardnote_gateway::{GatewayConfig, GatewayRole};
use shardnote_pir::messages::{ManifestId, PeerRequest, PeerTask, SealedKey};
use shardnote_pir::{Cursor, Geometry, Operators, RecordReader, RecordReply, Scope};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::field::FieldElement;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::note::Nullifier;
use shardnote_protocol::tag::LookupKey;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::harness::*;
use crate::measurements::{GatewayProcess, print_delays};
use crate::mock_node::reserve_port;
use crate::operator_network::derive_operator_key;

pub const STEP: Duration = Duration::from_millis(100);
const STEP_COUNT: u32 = 420;
const PAYMENTS_PER_BLOCK: usize = 32;
const SHARD_THREAD_COUNT: usize = 4;
const OPERATOR_COUNT: usize = 4;
const WAIT_COUNT: u32 = 3000;
const WAIT_START_STEPS: std::ops::Range<u32> = 30..60;
const WAIT_STEP_COUNT: u32 = 90;
const PAUSE_STEPS: std::ops::Range<u32> = 170..290;

/// One block of each shard with payments, and their seal.
pub struct Step {
    heights: BTreeMap<ChainId, u64>,
    leaf_count: u64,
    /// That of one of its outputs.
    key: LookupKey,
}

/// The payments copy one template. Its tags recover unrelated keys for the new commitments.
pub fn generate_step(network: &mut MockNetwork) -> Step {
    let (rng, mut key) = (&mut rand::rng(), None);
    for shard in network.genesis.clone().list_shards() {
        let shield = (network.ledger).generate_transaction(shard, Some(100_000), rng);
        let mut payments = vec![Arc::new(shield.clone())];
        payments.extend((1..PAYMENTS_PER_BLOCK).map(|_| {
            let mut payment = shield.clone();
            (payment.effects.debit, payment.authorization.signature) = (None, None);
            (payment.effects.nullifiers).fill_with(|| Nullifier(FieldElement::generate(rng)));
            for output in &mut payment.effects.outputs {
                output.compact.commitment = FieldElement::generate(rng);
            }
            Arc::new(payment)
        }));
        key = key.or_else(|| payments[1].effects.outputs[0].compact.recover_lookup_key());
        network.ledger.save_transactions(shard, &payments).unwrap();
    }
    network.ledger.now_ms -= network.genesis.timing.epoch_ms - STEP.as_millis() as u64;
    network.ledger.advance_epoch(&[]);
    let chains = network.genesis.list_chains();
    Step {
        heights: chains
            .map(|chain| (chain, network.get_height(chain)))
            .collect(),
        leaf_count: (network.ledger.chains[&ChainId::Root].state.frontier()).leaf_count(),
        key: key.unwrap(),
    }
}

/// Starts the threads that publish each of `steps` at its time. The zones and the root have the first
/// thread, which follows the shards by half a step.
pub fn publish_steps<'a>(
    scope: &'a std::thread::Scope<'a, '_>,
    network: &'a MockNetwork,
    steps: &'a [Step],
    start_time: Instant,
) {
    let publish_chains = move |thread_index: usize| {
        let (mut max_lag, is_own) = (Duration::ZERO, |chain: &ChainId| match chain {
            ChainId::Shard(shard) => 1 + usize::from(shard.0) % SHARD_THREAD_COUNT == thread_index,
            _ => thread_index == 0,
        });
        for (index, step) in (0..).zip(steps) {
            let due_time = start_time + STEP * index - STEP / 2 * u32::from(thread_index > 0);
            std::thread::sleep(due_time - Instant::now());
            max_lag = max_lag.max(due_time.elapsed());
            for (&chain, &height) in step.heights.iter().rev().filter(|(chain, _)| is_own(chain)) {
                network.publish_chain(chain, height);
            }
        }
        println!("mock nodes: max_lag={max_lag:.1?}");
    };
    for thread_index in 0..=SHARD_THREAD_COUNT {
        scope.spawn(move || publish_chains(thread_index));
    }
}

/// Returns the processes by name. Only operator 0 has two ingest partitions and a sync process.
async fn start_operators(network: &MockNetwork) -> BTreeMap<String, GatewayProcess> {
    let addresses = [(); OPERATOR_COUNT].map(|()| reserve_port().local_addr().unwrap());
    let operators = addresses.iter().enumerate().map(|(index, address)| {
        let urls = vec![format!("http://{address}")];
        derive_operator_key(index).to_operator(format!("operator-{index}"), urls)
    });
    network.edit_network_file(|file| file.set_operators(operators.collect()).unwrap());
    let mut processes = BTreeMap::new();
    for (index, address) in addresses.into_iter().enumerate() {
        let mut start_process = async |name: String, edit: &dyn Fn(&mut GatewayConfig)| {
            let mut config = network.build_config();
            config.key_file = Some(network.write_key_file(&format!("{index}.key"), index as u8));
            config.limits = Limits::for_bulk_clients();
            config.data_directory.set_file_name(&name);
            edit(&mut config);
            let process = GatewayProcess::spawn(network, config, &[]).await;
            processes.entry(name).or_insert(process).url.clone()
        };
        let (partition_size, mut ingest_urls) = (if index == 0 { 32 } else { 64 }, Vec::new());
        for first_shard in (0..64).step_by(partition_size) {
            let shards = (first_shard..).take(partition_size).map(ShardId);
            let edit = |config: &mut GatewayConfig| {
                config.role = GatewayRole::Ingest;
                config.followed_shards = Some(shards.clone().collect());
            };
            ingest_urls.push(start_process(format!("{index}-ingest-{first_shard}"), &edit).await);
        }
        let edit = |config: &mut GatewayConfig| {
            (config.role, config.ingest_urls) = (GatewayRole::Sync, ingest_urls.clone());
        };
        let sync_url = match index {
            0 => start_process("0-sync".into(), &edit).await,
            _ => ingest_urls[0].clone(),
        };
        let edit = |config: &mut GatewayConfig| {
            (config.role, config.listen_address) = (GatewayRole::Serving, address);
            (config.ingest_urls, config.sync_urls) = (ingest_urls.clone(), vec![sync_url.clone()]);
            config.data_directory.clear();
        };
        start_process(format!("{index}-serving"), &edit).await;
    }
    processes
}

/// Returns when the record of `key` arrived, or why it did not.
async fn run_wait(
    client: GatewayClient,
    peers: Operators,
    shard: ShardId,
    key: LookupKey,
) -> Result<Instant, String> {
    let deadline = Instant::now() + STEP * WAIT_STEP_COUNT;
    let checkpoint = (client.get_checkpoint(shard).await).map_err(|error| error.to_string())?;
    let (height, local_frontier) = (checkpoint.proof.header.height, checkpoint.local_frontier);
    let mut reader = RecordReader::new(shard, height, local_frontier, checkpoint.receipt_frontier);
    let (query, request) = (reader.create_request(vec![key], &peers, &mut rand::rng())).unwrap();
    let mut replies = (client.follow_records(&request).await).map_err(|error| error.to_string())?;
    let mut arrival_time = None;
    while let Ok(reply) = timeout_at(deadline, replies.next()).await {
        match reply {
            Some(Ok(RecordReply::Update(update))) => {
                let progress = reader.accept_update(&query, *update, |_| true).unwrap();
                arrival_time = arrival_time.or(progress.records.first().map(|_| Instant::now()));
            }
            Some(Ok(RecordReply::Heartbeat)) => {}
            other => return Err(format!("{other:?}")),
        }
    }
    arrival_time.ok_or("no record".into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
#[ignore = "a measurement that needs 16 cores, 20 GB of memory and 10,000 file descriptors"]
async fn measure_member_tier() {
    shardnote_api::server::raise_descriptor_limit();
    let mut network = MockNetwork::start_with(64, 8, |parameters| {
        parameters.timing = Timing::from_epoch_ms(1000);
        parameters.timestamp_ms += 3_600_000;
    });
    let steps = Vec::from_iter((0..STEP_COUNT).map(|_| generate_step(&mut network)));
    println!("the ledger is generated");
    let processes = start_operators(&network).await;
    let start_time = Instant::now() + STEP;
    let get_step_time = |index: u32| start_time + STEP * index;
    let read_cpu = || Vec::from_iter(processes.values().map(GatewayProcess::read_cpu_seconds));
    let measure_waits = async {
        let mut waits = Vec::new();
        for index in 0..WAIT_COUNT {
            let offset = STEP * WAIT_START_STEPS.len() as u32 * index / WAIT_COUNT;
            sleep_until(get_step_time(WAIT_START_STEPS.start) + offset).await;
            let get_operator = |offset| (index as usize + offset) % OPERATOR_COUNT;
            let url = &processes[&format!("{}-serving", get_operator(0))].url;
            let peers = Operators {
                network_id: *network.genesis.id(),
                peer_keys: [1, 2, 3]
                    .map(|offset| derive_operator_key(get_operator(offset)).encryption_key().0),
            };
            let paid_index = WAIT_START_STEPS.end + rand::random_range(5..40);
            let client = network.create_client(url, &Default::default());
            let wait = run_wait(
                client,
                peers,
                ShardId(index as u8 % 64),
                steps[paid_index as usize].key,
            );
            waits.push((tokio::spawn(wait), get_step_time(paid_index)));
        }
        let (mut delays, mut failures) = (Vec::new(), BTreeMap::<_, u32>::new());
        for (wait, sealed_at) in waits {
            match wait.await.unwrap() {
                Ok(arrival_time) => delays.push(arrival_time - sealed_at),
                Err(cause) => *failures.entry(cause).or_default() += 1,
            }
        }
        println!("paid_count={} failures={failures:?}", delays.len());
        if !delays.is_empty() {
            print_delays("seal to record", delays);
        }
    };
    let measure_pause = async {
        sleep_until(get_step_time(WAIT_START_STEPS.end)).await;
        let start_cpu = read_cpu();
        sleep_until(get_step_time(WAIT_START_STEPS.end + 60)).await;
        for ((name, start), end) in processes.keys().zip(start_cpu).zip(read_cpu()) {
            println!("{name}: cores={:.2}", (end - start) / 6.0);
        }
        for (index, signal) in [
            (PAUSE_STEPS.start, Signal::SIGSTOP),
            (PAUSE_STEPS.end, Signal::SIGCONT),
        ] {
            sleep_until(get_step_time(index)).await;
            for name in ["0-serving", "0-sync"] {
                processes[name].send_signal(signal);
            }
        }
        let mut lags = Vec::new();
        for index in (PAUSE_STEPS.end + 10..STEP_COUNT).step_by(10) {
            sleep_until(get_step_time(index)).await;
            let leaf_count = fetch_metric(processes["0-sync"].address, "table_leaves").await;
            let built_count =
                steps.partition_point(|step| Some(step.leaf_count as f64) <= leaf_count);
            lags.push(
                start_time
                    .elapsed()
                    .saturating_sub(STEP * built_count as u32),
            );
        }
        println!("lag of the tables in each second after the pause: {lags:.1?}");
    };
    // In each second, a peer's request makes the sync process build a new window.
    let measure_windows = async {
        let calls = (60..PAUSE_STEPS.start - 30).step_by(10).map(async |index| {
            sleep_until(get_step_time(index + 1)).await;
            let window_end = steps[index as usize].leaf_count;
            let request = PeerRequest {
                key: SealedKey {
                    operator_key: derive_operator_key(0).encryption_key().0,
                    encapsulated_key: derive_operator_key(9).encryption_key().0,
                },
                task: PeerTask::Attest(ManifestId {
                    scope: Scope::Sync(Cursor::FirstLeaf(0)),
                    minted_page_count: window_end / Geometry::STANDARD.page_size(),
                    window_end,
                    payer_shard: None,
                }),
            };
            let (client, method) = (
                &processes["0-serving"].client,
                "/shardnote.v1.Tables/AnswerPeer",
            );
            let result = client
                .call_with_payload::<Vec<u8>>(method, &request, Duration::ZERO)
                .await;
            result.ok().map(|_| get_step_time(index).elapsed())
        });
        println!("seal to attested manifest: {:.2?}", join_all(calls).await);
    };
    let measure_all = async { tokio::join!(measure_waits, measure_windows, measure_pause) };
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            publish_steps(scope, &network, &steps, start_time);
            tokio::runtime::Handle::current().block_on(measure_all);
        })
    });
    let fetch_count = |name: &str| fetch_metric(processes[name].address, "recovered_tags_total");
    let counts = join_all(["0-ingest-0", "0-ingest-32"].map(fetch_count)).await;
    let output_count = f64::from(STEP_COUNT * 64 * 2) * PAYMENTS_PER_BLOCK as f64;
    println!(
        "recoveries_per_output={:.2}",
        counts.iter().flatten().sum::<f64>() / output_count
    );
    for (name, process) in &processes {
        println!("{name}: {}", process.describe_usage());
    }
}
