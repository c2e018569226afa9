//! A gateway whose link needs several epochs for one segment.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardnote_protocol::genesis::Timing;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

use crate::harness::*;

/// Relays to `target`. All responses that share `link` get at most 640 KiB/s.
async fn relay_connection(
    client: TcpStream,
    target: String,
    link: Arc<Mutex<()>>,
) -> io::Result<()> {
    let (mut requests, mut client) = client.into_split();
    let (mut responses, mut server) = TcpStream::connect(target).await?.into_split();
    tokio::spawn(async move { io::copy(&mut requests, &mut server).await });
    let mut buffer = vec![0; 32 << 10];
    while let byte_count @ 1.. = responses.read(&mut buffer).await? {
        let guard = link.lock().await;
        tokio::time::sleep(Duration::from_secs(1) * byte_count as u32 / (640 << 10)).await;
        drop(guard);
        client.write_all(&buffer[..byte_count]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_slow_download_is_not_repeated_from_every_node() {
    let mut network = MockNetwork::start_with(1, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(2000)
    });
    network.save_payments(SHARD, 2048);
    network.publish_blocks();
    let link = Arc::new(Mutex::new(()));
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
