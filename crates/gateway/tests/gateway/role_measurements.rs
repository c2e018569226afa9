//! The cost and the capacity of the roles beside a ledger at the peak. It needs 16 idle cores:
//!
//! `cargo test --release --workspace --test gateway measure_roles -- --ignored --nocapture`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use shardnote_api::{
    FollowEvent, GatewayClient, Limits, NETWORK_ID_HEADER, PROTOCOL_VERSION_HEADER, proto,
};
use shardnote_gateway::{GatewayConfig, GatewayRole};
use shardnote_protocol::chain::{ChainId, NetworkId, ShardId};
use shardnote_protocol::fence::FenceRequest;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::spend_context::{FollowRequest, LeafCounts, SpendContextRequest};
use shardnote_protocol::transaction::Transaction;
use shardnote_protocol::version::PROTOCOL_VERSION;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::*;
use crate::measurements::{GatewayProcess, print_delays};
use crate::mock_node::{KNOWN_OPERATOR_SEED, create_known_operator};

const STEP: Duration = Duration::from_millis(100);
const PAYMENTS_PER_BLOCK: usize = 32;
const PHASE: Duration = Duration::from_millis(1500);
const WARM_UP: Duration = Duration::from_millis(300);
const PAYERS_PER_PROCESS: usize = 96;
/// A payer follows a transaction of this many steps before, so that no event waits for the ledger.
const PAYMENT_AGE_STEP_COUNT: usize = 12;

struct Workload {
    network_id: NetworkId,
    /// For each step, a transaction of each shard.
    transactions: Vec<Vec<Arc<Transaction>>>,
    step_index: AtomicUsize,
    completed_count: AtomicU64,
    failed_count: AtomicU64,
}

impl Workload {
    /// Connects, updates a note of a random age, and follows a transaction to its mint.
    async fn make_payment(&self, url: &str) -> Option<()> {
        let step_index = self.step_index.load(Ordering::Relaxed) - PAYMENT_AGE_STEP_COUNT;
        let transaction =
            Transaction::clone(&self.transactions[step_index][rand::random_range(0..64)]);
        let local = rand::random_range(0..step_index as u64);
        let old_counts = LeafCounts {
            local,
            receipt: local * 64 + rand::random_range(0..64),
        };
        let shard = transaction.effects.shard;
        let client = GatewayClient::new(url, &self.network_id, &Default::default()).ok()?;
        let request = SpendContextRequest {
            shard,
            old_counts,
            read_batch_count: None,
        };
        let context = client.get_spend_context(&request).await.ok()?;
        let old_counts = context.update.checkpoint.leaf_counts();
        let events = client
            .submit_and_follow(&FollowRequest {
                transaction,
                old_counts,
            })
            .await;
        let events: Vec<_> = events.ok()?.try_collect().await.ok()?;
        (events.len() == 4 && events.contains(&FollowEvent::Submitted(Ok(())))).then_some(())
    }

    fn count_result(&self, result: Option<()>) {
        let counter = result.map_or(&self.failed_count, |()| &self.completed_count);
        counter.fetch_add(1, Ordering::Relaxed);
    }

    /// Prints the rate of results and the cores of each of `processes` while `_clients` run.
    async fn report_phase(&self, label: &str, processes: &[GatewayProcess], _clients: JoinSet<()>) {
        sleep(WARM_UP).await;
        let read_cpu = || Vec::from_iter(processes.iter().map(GatewayProcess::read_cpu_seconds));
        self.completed_count.store(0, Ordering::Relaxed);
        let (start_time, start_cpu) = (Instant::now(), read_cpu());
        sleep(PHASE).await;
        let seconds = start_time.elapsed().as_secs_f64();
        let rate = self.completed_count.load(Ordering::Relaxed) as f64 / seconds;
        let cores = Vec::from_iter(
            (read_cpu().iter().zip(start_cpu)).map(|(end, start)| (end - start) / seconds),
        );
        let failed_count = self.failed_count.swap(0, Ordering::Relaxed);
        println!("{label}: rate={rate:.0}/s failed_count={failed_count} cores={cores:.2?}");
    }
}

/// Returns the cores on which this process may run.
pub fn list_cores() -> Vec<String> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let list = status
        .lines()
        .find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let expand_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        (first.parse::<u32>().unwrap()..=last.parse().unwrap()).map(|core| core.to_string())
    };
    list.unwrap()
        .trim()
        .split(',')
        .flat_map(expand_range)
        .collect()
}

/// Moves all threads of this process to `cores`.
pub fn set_own_cores(cores: &[String]) {
    let mut command = std::process::Command::new("taskset");
    command.args(["-apc", &cores.join(","), &std::process::id().to_string()]);
    assert!(command.output().unwrap().status.success());
}

/// With `SHARDNOTE_ALL_ROLES`, one process with all roles runs on the cores of the others instead.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement that needs 16 cores, 12 GB of memory and 8,000 file descriptors"]
async fn measure_roles() {
    let mut network = MockNetwork::start_with(64, 8, |parameters| {
        parameters.timing = Timing::from_epoch_ms(1000);
        parameters.timestamp_ms += 3_600_000;
    });
    let has_all_roles = std::env::var_os("SHARDNOTE_ALL_ROLES").is_some();
    let step_count = if has_all_roles { 130 } else { 280 };
    let (mut steps, mut transactions) = (Vec::new(), Vec::new());
    for _ in 0..step_count {
        let save_block = |shard| {
            network.save_payments(shard, PAYMENTS_PER_BLOCK);
            let block = network.ledger.chains[&ChainId::Shard(shard)].blocks.last();
            block.unwrap().body.transactions()[1].clone()
        };
        transactions.push(Vec::from_iter((0..64).map(ShardId).map(save_block)));
        network.ledger.advance_epoch(&[]);
        let chains = network.genesis.list_chains();
        steps.push(BTreeMap::from_iter(
            chains.map(|chain| (chain, network.get_height(chain))),
        ));
    }
    network.edit_network_file(|file| file.set_operators(vec![create_known_operator()]).unwrap());
    let key_file = network.write_key_file("operator.key", KNOWN_OPERATOR_SEED[0]);
    let build_config = |role, name: &str| GatewayConfig {
        role,
        key_file: Some(key_file.clone()),
        limits: Limits::for_bulk_clients(),
        data_directory: network.directory.path().join(name),
        ..network.build_config()
    };

    // 4 cores for serving, 6 for ingest, and the rest for the mock nodes and the payers.
    let (cores, mut processes) = (list_cores(), Vec::new());
    let serving_counts: &[usize] = if has_all_roles {
        let config = build_config(GatewayRole::All, "all");
        processes.push(GatewayProcess::spawn(&network, config, &cores[..10]).await);
        &[1]
    } else {
        for index in 0..2 {
            let mut config = build_config(GatewayRole::Ingest, &format!("ingest-{index}"));
            config.followed_shards = Some((index * 32..index * 32 + 32).map(ShardId).collect());
            processes.push(GatewayProcess::spawn(&network, config, &cores[4..10]).await);
        }
        // Each partition is listed twice, so that the feed arrives twice, as from two copies.
        let urls = Vec::from_iter([0, 0, 1, 1].map(|index| processes[index].url.clone()));
        for index in 0..4 {
            let mut config = build_config(GatewayRole::Serving, "");
            config.data_directory.clear();
            (config.ingest_urls, config.sync_urls) = (urls.clone(), urls[..1].to_vec());
            let process = GatewayProcess::spawn(&network, config, &cores[index..=index]);
            processes.insert(index, process.await);
        }
        &[1, 2, 4]
    };
    set_own_cores(&cores[10..]);

    let workload = Arc::new(Workload {
        network_id: *network.genesis.id(),
        transactions,
        step_index: AtomicUsize::new(0),
        completed_count: AtomicU64::new(0),
        failed_count: AtomicU64::new(0),
    });
    let start_time = Instant::now();
    let publish = async {
        for (step_index, heights) in steps.iter().enumerate() {
            sleep_until(start_time + STEP * step_index as u32).await;
            for (&chain, &height) in heights {
                network.publish_chain(chain, height);
                tokio::task::yield_now().await;
            }
            workload.step_index.store(step_index, Ordering::Relaxed);
        }
    };
    let measure = async {
        sleep(STEP * 30).await;
        (workload.report_phase("following only", &processes, JoinSet::new())).await;
        for &process_count in serving_counts.iter().cycle().take(3 * serving_counts.len()) {
            let mut payers = JoinSet::new();
            for index in 0..process_count * PAYERS_PER_PROCESS {
                let (workload, url) = (
                    workload.clone(),
                    processes[index % process_count].url.clone(),
                );
                payers.spawn(async move {
                    loop {
                        workload.count_result(workload.make_payment(&url).await);
                    }
                });
            }
            let label = format!("payments, process_count={process_count}");
            workload.report_phase(&label, &processes, payers).await;
        }
        for &process_count in serving_counts {
            let mut readers = JoinSet::new();
            for index in 0..process_count * 64 {
                let (workload, client) = (workload.clone(), processes[index / 64].client.clone());
                readers.spawn(async move {
                    loop {
                        let request = FenceRequest {
                            shard: ShardId(index as u8 % 64),
                            nonce: rand::random(),
                        };
                        let fence = client.get_fence(&request, Duration::ZERO).await;
                        workload.count_result(fence.ok().map(drop));
                    }
                });
            }
            let label = format!("fences of 64 shards, process_count={process_count}");
            workload.report_phase(&label, &processes, readers).await;
        }
    };
    tokio::select! {
        () = publish => panic!("the ledger has ended before the measurement"),
        () = measure => {}
    }
    let step_index = workload.step_index.load(Ordering::Relaxed);
    let rate = (step_index * 64 * PAYMENTS_PER_BLOCK) as f64 / start_time.elapsed().as_secs_f64();
    println!(
        "ledger: {rate:.0} transfers/s, root height={}",
        steps[step_index][&ChainId::Root]
    );
    for process in &processes {
        let height = process
            .client
            .get_network_status()
            .await
            .unwrap()
            .proof
            .header
            .height;
        println!("root height={height} {}", process.describe_usage());
    }
}

/// One process with all roles on 2 cores, from which 64 addresses download old blocks without a pause.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement that needs 10 cores"]
async fn measure_spend_contexts_beside_downloads() {
    let mut network = MockNetwork::start();
    for _ in 0..16 {
        network.save_payments(SHARD, 512);
        network.run_epochs(1);
    }
    let config = GatewayConfig {
        behind_tls_proxy: true,
        limits: Limits::for_bulk_clients(),
        ..network.build_config()
    };
    let gateway = GatewayProcess::spawn(&network, config, &list_cores()[..2]).await;
    let request = SpendContextRequest {
        shard: SHARD,
        old_counts: LeafCounts::default(),
        read_batch_count: None,
    };
    wait_until(async || gateway.client.get_spend_context(&request).await.ok()).await;
    let (segment_count, mut downloads) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for index in 0..64 {
        let (url, network_id, segment_count) = (
            gateway.url.clone(),
            network.genesis.id().to_string(),
            segment_count.clone(),
        );
        downloads.spawn(async move {
            let mut client = proto::gateway_client::GatewayClient::connect(url)
                .await
                .unwrap();
            loop {
                let mut request = tonic::Request::new(proto::SegmentRequest {
                    kind: proto::SegmentKind::CompactBlocks.into(),
                    chain: SHARD_CHAIN.to_string(),
                    start_height: rand::random_range(1..32),
                    wait_ms: 0,
                });
                for (name, value) in [
                    (NETWORK_ID_HEADER, network_id.clone()),
                    (PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION.to_string()),
                    ("x-forwarded-for", format!("192.0.2.{index}")),
                ] {
                    request.metadata_mut().insert(name, value.parse().unwrap());
                }
                client.get_segment(request).await.unwrap();
                segment_count.fetch_add(1, Ordering::Relaxed);
            }
        });
    }
    let (start_time, mut delays) = (Instant::now(), Vec::new());
    while start_time.elapsed() < Duration::from_secs(5) {
        let request_time = Instant::now();
        gateway.client.get_spend_context(&request).await.unwrap();
        delays.push(request_time.elapsed());
        sleep(Duration::from_millis(10)).await;
    }
    assert!(downloads.try_join_next().is_none(), "a download has failed");
    let rate = segment_count.load(Ordering::Relaxed) as f64 / start_time.elapsed().as_secs_f64();
    print_delays(
        &format!("spend contexts beside {rate:.0} segments/s"),
        delays,
    );
}
