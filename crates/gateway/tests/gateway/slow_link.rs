//! A gateway whose link or connections are slower than a chain.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use shardnote_protocol::encoding::get_encoded_size;
use shardnote_protocol::genesis::Timing;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

use crate::harness::*;
use crate::mock_node::Behavior;

#[derive(Default)]
struct Link {
    /// Shares the rate among all connections.
    lock: Mutex<()>,
    /// The most response bytes that one connection has carried.
    max_connection_byte_count: AtomicUsize,
}

/// Relays to `target`. The rate of responses on `link` is 640 KiB/s.
async fn relay_connection(client: TcpStream, target: String, link: Arc<Link>) -> io::Result<()> {
    let (mut requests, mut client) = client.into_split();
    let (mut responses, mut server) = TcpStream::connect(target).await?.into_split();
    tokio::spawn(async move { io::copy(&mut requests, &mut server).await });
    let (mut buffer, mut total_byte_count) = (vec![0; 32 << 10], 0);
    while let byte_count @ 1.. = responses.read(&mut buffer).await? {
        total_byte_count += byte_count;
        (link.max_connection_byte_count).fetch_max(total_byte_count, Ordering::Relaxed);
        let guard = link.lock.lock().await;
        tokio::time::sleep(Duration::from_secs(1) * byte_count as u32 / (640 << 10)).await;
        drop(guard);
        client.write_all(&buffer[..byte_count]).await?;
    }
    Ok(())
}

/// Puts one link before all nodes of the shard.
async fn insert_link(network: &MockNetwork) -> Arc<Link> {
    let link = Arc::<Link>::default();
    for node in &network.nodes[&SHARD_CHAIN] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        network.edit_network_file(|file| {
            let endpoint = (file.nodes.iter_mut()).find(|endpoint| endpoint.api_url == node.url());
            endpoint.unwrap().api_url = format!("http://{}", listener.local_addr().unwrap());
        });
        let (target, link) = (node.url().replace("http://", ""), link.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, target.clone(), link.clone()));
            }
        });
    }
    link
}

#[tokio::test]
async fn a_slow_download_is_not_repeated_from_every_node() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(2000)
    });
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    insert_link(&network).await;
    let gateway = network.start_gateway().await;
    let wait_for_block = async {
        while !matches!(
            gateway
                .client
                .get_blocks(SHARD_CHAIN, 1, Duration::from_secs(1))
                .await,
            Ok(Some(_))
        ) {
            let nodes = network.nodes[&SHARD_CHAIN].iter();
            let read_count: u64 = nodes
                .map(|node| node.read_count.load(Ordering::Relaxed))
                .sum();
            assert!(read_count < 10, "read_count={read_count}");
        }
    };
    tokio::time::timeout(4 * TIMEOUT, wait_for_block)
        .await
        .unwrap();
}

/// Follows large blocks of `age_ms`. Returns the most bytes on one connection, and the chain's size.
async fn follow_large_blocks(timing: Timing, age_ms: u64) -> (usize, usize) {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = timing;
        parameters.timestamp_ms =
            SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - age_ms;
    });
    for _ in 0..24 {
        network.save_payments(SHARD, 32);
        network.publish_blocks();
    }
    network.set_chain_behavior(SHARD_CHAIN, Behavior::Dead);
    network.set_behavior(SHARD_CHAIN, [0], Behavior::Slow);
    let link = insert_link(&network).await;
    let gateway = network.start_gateway().await;
    network.assert_follows(&gateway, SHARD_CHAIN).await;
    let chain_size = get_encoded_size(&network.ledger.chains[&SHARD_CHAIN].blocks);
    let byte_count = link.max_connection_byte_count.load(Ordering::Relaxed);
    (byte_count, chain_size)
}

/// The download ends before the first trial of stripes.
#[tokio::test]
async fn a_backlog_arrives_on_one_connection() {
    let (byte_count, chain_size) =
        follow_large_blocks(Timing::from_epoch_ms(30_000), 120_000).await;
    assert!(
        byte_count > chain_size * 9 / 10,
        "byte_count={byte_count}, chain_size={chain_size}"
    );
}

/// Packet loss limits each connection, so a chain can be faster than one.
#[tokio::test]
async fn late_and_large_blocks_arrive_on_several_connections() {
    for age_ms in [16_000, 46_000] {
        assert_striping(Timing::from_epoch_ms(30_000), age_ms).await;
    }
}

async fn assert_striping(timing: Timing, age_ms: u64) {
    let (byte_count, chain_size) = follow_large_blocks(timing, age_ms).await;
    assert!(
        byte_count < chain_size / 2,
        "one connection carried most blocks: age_ms={age_ms}, byte_count={byte_count}, chain_size={chain_size}"
    );
}
