//! Loads a real zone and root with mock shards, or a real root with mock zones.
//!
//! A mock makes a block at fixed intervals and ignores backpressure, so the load is open-loop. It verifies
//! no proof, which lets one machine reach rates that real shards need hundreds of cores for.

mod feed;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use futures::StreamExt;
use nix::time::ClockId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use shardnote_api::NodeClient;
use shardnote_command::get_unix_time_ms;
use shardnote_devnet::{Devnet, Process, Signal};
use shardnote_load::network::{NetworkSettings, generate_benchmark_network, open_devnet};
use shardnote_load::{Histogram, LatencySummary};
use shardnote_node::{NodeConfig, read_key_file, testing::run_mock_nodes};
use shardnote_protocol::block::MAX_BATCH_OUTPUT_COUNT;
use shardnote_protocol::chain::{ChainId, ZoneId};
use shardnote_protocol::testing::TestNetwork;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use feed::Feed;

const EPOCH_MS: u64 = 1000;
const SHARDS_PER_ZONE: usize = 8;
const STOPPED_SEATS: [u8; 3] = [0, 4, 8];
const SLOW_SEAT: u8 = 2;
const OBSERVED_SEAT: u8 = 5;
/// For the start of the nodes and their connections.
const WARM_UP: Duration = Duration::from_secs(5);
/// A batch that is not sealed this long after the load counts as infinite.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Tier {
    /// One zone with 8 mock shards, and the root
    Zone,
    /// The root with mock zones of 8 shards each
    Root,
}

/// The options of `shardnote-bench parents`.
#[derive(Args)]
pub struct ParentsCommand {
    /// The tier to measure
    #[arg(long, default_value = "zone")]
    tier: Tier,
    /// The number of zones, of which `--tier zone` runs the first and mocks the rest [default: 1, or 8 for the root]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=16))]
    zone_count: Option<u8>,
    /// Transfers per second of all mocks together
    #[arg(long, default_value_t = 15_300)]
    rate: u64,
    /// How long the load lasts
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The time between two blocks of one mock
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    interval_ms: u64,
    /// The part of each interval over which the mocks spread their blocks
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(0..=100))]
    spread_percent: u32,
    /// Run only 7 nodes of every committee
    #[arg(long)]
    site_outage: bool,
    /// The mean pause of one node of the measured tier
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// The mean time between its pauses
    #[arg(long, default_value_t = 100)]
    run_ms: u64,
    /// Generate the network in this directory and keep its logs and data [default: a temporary one]
    #[arg(long, value_name = "DIRECTORY")]
    keep_directory: Option<PathBuf>,
}

/// The result of one run. Latencies run from the finalization of a mock's block.
#[derive(Serialize)]
pub struct ParentsResult {
    offered_per_second: u64,
    /// Of the seals that arrived during the load.
    sealed_per_second: u64,
    /// Until a client has the root block.
    sealed: LatencySummary,
    /// Until a client has the zone block with the outputs. Empty with mock zones.
    certified: LatencySummary,
    /// Of the measured tier.
    blocks_per_second: f64,
    /// The mean of one node of the measured tier.
    node_cores: f64,
}

/// What a client has received of one chain.
#[derive(Default)]
struct Observation {
    latencies_ms: Histogram,
    /// Both end with the load.
    block_count: u64,
    transfer_count: u64,
}

impl ParentsCommand {
    pub fn run(self) -> Result<ParentsResult> {
        let temporary_directory = tempfile::tempdir()?;
        let directory = (self.keep_directory.as_deref()).unwrap_or(temporary_directory.path());
        let (zone_count, measured_chain) = match self.tier {
            Tier::Zone => (self.zone_count.unwrap_or(1), ChainId::Zone(ZoneId(0))),
            Tier::Root => (self.zone_count.unwrap_or(8), ChainId::Root),
        };
        let shard_count = usize::from(zone_count) * SHARDS_PER_ZONE;
        let transfer_count = self.rate.saturating_mul(self.interval_ms) as usize / shard_count;
        let transfer_count = transfer_count.div_ceil(1000);
        ensure!(
            (1..=MAX_BATCH_OUTPUT_COUNT / 2).contains(&transfer_count),
            "the rate and the interval give a batch transfer_count={transfer_count}, which is not between 1 and {}",
            MAX_BATCH_OUTPUT_COUNT / 2
        );
        let settings = NetworkSettings {
            shard_count: Some(shard_count),
            epoch_ms: Some(EPOCH_MS),
            node_thread_count: Some(1),
            ..NetworkSettings::default()
        };
        generate_benchmark_network(directory, &settings, None)?;
        let devnet = open_devnet(directory)?;
        let _guard = devnet.create_stop_guard(false)?;
        let genesis = &devnet.network().genesis;
        let real_chains = BTreeSet::from([measured_chain, ChainId::Root]);
        let children = (real_chains.iter()).flat_map(|chain| genesis.list_children(*chain));
        let mock_chains = Vec::from_iter(children.filter(|chain| !real_chains.contains(chain)));
        let (signer, configs) = self.load_mock_keys(&devnet, &mock_chains)?;
        let feed = Feed::new(signer, &mock_chains, transfer_count);
        for chain in real_chains {
            for process in devnet
                .list_nodes(chain)
                .filter(|node| self.is_running(node))
            {
                devnet.start_process(process)?;
            }
        }
        let (chains, mock_directory) = (feed.chains.clone(), directory.join("mocks"));
        let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
        let mocks = std::thread::spawn(move || {
            let stop = async { stop_receiver.await.unwrap_or_default() };
            run_mock_nodes(&configs, &chains, &mock_directory, stop)
        });
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(self.measure(&devnet, measured_chain, feed, transfer_count));
        drop(stop_sender);
        mocks
            .join()
            .ok()
            .context("the mock nodes have panicked")??;
        result
    }

    fn is_running(&self, process: &Process) -> bool {
        let is_stopped = |index| self.site_outage && STOPPED_SEATS.contains(&index);
        (process.member).is_some_and(|member| !is_stopped(member.signer_index))
    }

    /// Returns a signer with the keys of `chains`, and the configurations of their running nodes.
    fn load_mock_keys(
        &self,
        devnet: &Devnet,
        chains: &[ChainId],
    ) -> Result<(TestNetwork, Vec<NodeConfig>)> {
        let (mut seeds, mut configs) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &chain in chains {
            for process in devnet.list_nodes(chain) {
                let config = NodeConfig::load(&process.get_config_path(devnet.directory()))?;
                (seeds.entry(chain).or_default()).push(*read_key_file(&config.key_file)?);
                configs.extend(self.is_running(process).then_some(config));
            }
        }
        let mut signer = TestNetwork::new(0, 1, 1);
        (signer.genesis, signer.node_seeds) = (Arc::clone(&devnet.network().genesis), seeds);
        Ok((signer, configs))
    }

    async fn measure(
        &self,
        devnet: &Devnet,
        chain: ChainId,
        feed: Feed,
        batch_transfer_count: usize,
    ) -> Result<ParentsResult> {
        sleep(WARM_UP).await;
        let end_time = Instant::now() + Duration::from_secs(self.seconds);
        let spawn_observer = |chain| {
            let node = get_node(devnet, chain, OBSERVED_SEAT);
            tokio::spawn(observe_chain(
                devnet.network().clone(),
                chain,
                node.api_url(),
                end_time,
            ))
        };
        let root_task = spawn_observer(ChainId::Root);
        let zone_task = (chain != ChainId::Root).then(|| spawn_observer(chain));
        let start_cpu_seconds = read_cpu_seconds(devnet, chain)?;
        let load = async {
            let batch_counts = self.offer_load(feed, end_time).await;
            anyhow::Ok((batch_counts, read_cpu_seconds(devnet, chain)?))
        };
        let pauses = self.pause_node(devnet, get_node(devnet, chain, SLOW_SEAT), end_time);
        let (([batch_count, zone_batch_count], end_cpu_seconds), ()) =
            tokio::try_join!(load, pauses)?;
        let root = root_task.await??;
        let zone = futures::future::OptionFuture::from(zone_task).await;
        let zone = zone.transpose()?.transpose()?;
        let summarize = |observation: &Observation, batch_count| {
            let mut histogram = observation.latencies_ms.clone();
            (histogram.count()..batch_count).for_each(|_| histogram.add_value(u32::MAX));
            histogram.to_summary()
        };
        let seconds = self.seconds.max(1);
        Ok(ParentsResult {
            offered_per_second: batch_count * batch_transfer_count as u64 / seconds,
            sealed_per_second: root.transfer_count / seconds,
            sealed: summarize(&root, batch_count),
            certified: summarize(
                zone.as_ref().unwrap_or(&Observation::default()),
                zone_batch_count,
            ),
            blocks_per_second: zone.as_ref().unwrap_or(&root).block_count as f64 / seconds as f64,
            node_cores: (end_cpu_seconds - start_cpu_seconds) / seconds as f64,
        })
    }

    /// Lets the mocks of each tier finalize blocks in turn until `end_time`. Returns the number of all
    /// batches, and of those from mock shards.
    async fn offer_load(&self, mut feed: Feed, end_time: Instant) -> [u64; 2] {
        let is_shard = |chain: &ChainId| matches!(chain, ChainId::Shard(_));
        let (shards, zones): (Vec<_>, Vec<_>) = feed.chains.keys().copied().partition(is_shard);
        let interval = Duration::from_millis(self.interval_ms);
        let mut schedule = Vec::new();
        for chains in [shards, zones] {
            let step = interval * self.spread_percent / 100 / chains.len().max(1) as u32;
            schedule.extend((0..).map(|index| step * index).zip(chains));
        }
        schedule.sort();
        let (start_time, start_ms, mut batch_counts) = (Instant::now(), get_unix_time_ms(), [0; 2]);
        for (block_index, &(offset, chain)) in schedule.iter().cycle().enumerate() {
            let offset = offset + interval * (block_index / schedule.len()) as u32;
            if start_time + offset >= end_time {
                break;
            }
            sleep_until(start_time + offset).await;
            let batch_count = feed.finalize_block(chain, start_ms + offset.as_millis() as u64);
            batch_counts[0] += batch_count as u64;
            batch_counts[1] += u64::from(is_shard(&chain));
        }
        batch_counts
    }

    /// Each interval is 0.5 to 1.5 times its mean, so that the pauses cannot align with the views.
    async fn pause_node(&self, devnet: &Devnet, node: &Process, end_time: Instant) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        while self.pause_ms > 0 && Instant::now() < end_time + DRAIN_TIMEOUT {
            for (signal, mean_ms) in [
                (Signal::SIGSTOP, self.pause_ms),
                (Signal::SIGCONT, self.run_ms),
            ] {
                devnet.signal_process(node, signal)?;
                sleep(Duration::from_millis(mean_ms).mul_f64(rng.random_range(0.5..1.5))).await;
            }
        }
        Ok(())
    }
}

fn get_node(devnet: &Devnet, chain: ChainId, index: u8) -> &Process {
    (devnet.list_nodes(chain).nth(index.into())).expect("a committee has 10 nodes")
}

/// Returns the mean CPU time so far of the running nodes of `chain`.
fn read_cpu_seconds(devnet: &Devnet, chain: ChainId) -> Result<f64> {
    let mut times = Vec::new();
    for process in devnet.list_nodes(chain) {
        if let Some(pid) = devnet.get_pid(process)? {
            times.push(Duration::from(ClockId::pid_cpu_clock_id(pid)?.now()?));
        }
    }
    Ok(times.iter().sum::<Duration>().as_secs_f64() / times.len() as f64)
}

/// Streams and verifies the blocks of `chain` as a gateway does, and times their batches.
async fn observe_chain(
    network: shardnote_protocol::network::Network,
    chain: ChainId,
    url: String,
    end_time: Instant,
) -> Result<Observation> {
    let client = NodeClient::new(&url, network.genesis.id(), &Default::default())?;
    let mut height = client.get_status().await?.height + 1;
    let (mut stream, mut observation) =
        (client.stream_blocks(height).await?, Observation::default());
    while let Ok(segment) = timeout_at(end_time + DRAIN_TIMEOUT, stream.next()).await {
        let (now_ms, is_loaded) = (get_unix_time_ms(), Instant::now() < end_time);
        let segment =
            segment.with_context(|| format!("the stream of chain={chain} has ended"))??;
        for block in &segment.verify(&*network.genesis, chain, height)?.blocks {
            let certified =
                (block.header.zone_summary().into_iter()).flat_map(|zone| &zone.batches);
            let decided = block
                .body
                .decisions()
                .iter()
                .map(|decision| &decision.batch);
            for batch in certified.chain(decided) {
                (observation.latencies_ms)
                    .add_value(now_ms.saturating_sub(batch.timestamp_ms) as u32);
                let transfer_count = u64::from(batch.contents.transfer_count);
                observation.transfer_count += transfer_count * u64::from(is_loaded);
            }
            observation.block_count += u64::from(is_loaded);
            height += 1;
        }
    }
    Ok(observation)
}
