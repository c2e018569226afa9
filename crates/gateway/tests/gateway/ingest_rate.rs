//! Measures the follower at full size. It prints figures and asserts only that no block is lost:
//!
//! `cargo test --release -p shardnote-gateway ingest_rate -- --ignored --nocapture`

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use shardnote_api::Limits;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Timing;
use tokio::time::{Instant, sleep_until};

use crate::harness::*;
use crate::mock_node::Behavior;

const STEP: Duration = Duration::from_millis(100);
const STEP_COUNT: usize = 200;
const PAYMENTS_PER_BLOCK: usize = 32;

fn get_cpu_seconds() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
}

/// Returns the time at which `gateway` serves each header of `chain`, from height 1.
async fn record_arrivals(
    gateway: &RunningGateway,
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

fn print_delays(label: &str, mut delays: Vec<Duration>) {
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
    let gateway = network
        .start_gateway_with(|config| config.limits = Limits::for_bulk_clients())
        .await;
    let record_all = |gateway| {
        join_all(
            last_heights
                .iter()
                .map(move |(&chain, &height)| record_arrivals(gateway, chain, height)),
        )
    };
    let (start, start_cpu) = (Instant::now(), get_cpu_seconds());
    let publish = async {
        let mut publications: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (step_index, heights) in steps.iter().enumerate() {
            sleep_until(start + STEP * step_index as u32).await;
            for (&chain, &height) in heights {
                if step_index == STEP_COUNT / 2 {
                    network.set_behavior(chain, 0..3, Behavior::Silent);
                }
                let first_height = *network.heights[&chain].borrow() + 1;
                network.store_blocks(chain, first_height, height);
                network.heights[&chain].send_replace(height);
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
        "live: {:.0} transfers/s on {:.2} cores, mock nodes included",
        transfer_count / seconds,
        (get_cpu_seconds() - start_cpu) / seconds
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

    let second_gateway = network
        .start_gateway_with(|config| {
            (config.limits, config.data_directory) = (
                Limits::for_bulk_clients(),
                config.data_directory.with_file_name("second"),
            )
        })
        .await;
    let (start, start_cpu) = (Instant::now(), get_cpu_seconds());
    record_all(&second_gateway).await;
    let seconds = start.elapsed().as_secs_f64();
    println!(
        "catching up: {:.0} transfers/s on {:.2} cores",
        transfer_count / seconds,
        (get_cpu_seconds() - start_cpu) / seconds
    );
    network.assert_follows_all(&gateway).await;
}
