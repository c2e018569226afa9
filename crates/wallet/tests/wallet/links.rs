//! A wallet behind a TCP proxy that is slow, distant, or a load balancer.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use shardnote_protocol::{chain::ChainId, field::FieldElement, genesis::Timing, note::Nullifier};
use shardnote_wallet::Wallet;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{harness::*, mock_gateway::MockGateway};

const TEST_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy)]
struct Link {
    one_way_delay: Duration,
    bytes_per_second: u32,
}

const FAST_LINK: Link = Link {
    one_way_delay: Duration::ZERO,
    bytes_per_second: u32::MAX,
};

async fn forward_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, link: Link) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = [0; 1500];
        while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
            let _ = sender.send((
                Instant::now() + link.one_way_delay,
                buffer[..byte_count].to_vec(),
            ));
        }
    });
    while let Some((arrival_time, bytes)) = receiver.recv().await {
        sleep_until(arrival_time).await;
        sleep(Duration::from_secs(bytes.len() as u64) / link.bytes_per_second).await;
        if writer.write_all(&bytes).await.is_err() {
            return;
        }
    }
}

/// Returns the URL of a proxy. Each connection stays with the gateway that `target` held at its start.
async fn start_proxy(target: &Arc<Mutex<MockGateway>>, link: Link) -> String {
    let (listener, target) = (
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        Arc::clone(target),
    );
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let address = target.lock().unwrap().url.replace("http://", "");
            let (client, server) = (
                client.into_split(),
                TcpStream::connect(address).await.unwrap().into_split(),
            );
            tokio::spawn(forward_bytes(client.0, server.1, link));
            tokio::spawn(forward_bytes(server.0, client.1, link));
        }
    });
    url
}

async fn start_harness() -> Harness {
    let harness = Harness::start_with(|genesis| genesis.timing = Timing::from_epoch_ms(1000)).await;
    harness.create_founder(1000).await;
    harness
}

async fn open_founder(
    harness: &Harness,
    gateway_urls: Vec<String>,
    request_timeout: Duration,
) -> Wallet {
    let mut options = harness.build_options(&[]);
    (options.gateways, options.client.request_timeout) = (gateway_urls, request_timeout);
    Wallet::open(harness.get_path("founder"), PASSPHRASE, options)
        .await
        .unwrap()
}

#[tokio::test]
async fn segment_that_outlasts_every_timeout_is_downloaded() {
    let harness = start_harness().await;
    let height = {
        let (mut chains, mut rng) = (harness.lock_chains(), StdRng::seed_from_u64(1));
        let chain: ChainId = "shard-0".parse().unwrap();
        let blocks = chains.get_blocks(chain).iter();
        let mut transaction = (**blocks
            .flat_map(|block| block.body.transactions())
            .next()
            .unwrap())
        .clone();
        (
            transaction.effects.debit,
            transaction.authorization.signature,
        ) = (None, None);
        for _ in 0..200 {
            transaction
                .effects
                .nullifiers
                .fill_with(|| Nullifier(FieldElement::generate(&mut rng)));
            chains.mempool.push(transaction.clone());
        }
        assert!(chains.save_mempool());
        chains.get_blocks(chain).len() as u64 - 1
    };
    let (target, link) = (
        Arc::new(Mutex::new(harness.gateway.clone())),
        Link {
            bytes_per_second: 24_000,
            ..FAST_LINK
        },
    );
    let urls = vec![
        start_proxy(&target, link).await,
        start_proxy(&target, link).await,
    ];
    let (request_timeout, started_at) = (Duration::from_secs(6), Instant::now());
    let wallet = open_founder(&harness, urls, request_timeout).await;
    assert_eq!(
        timeout(TEST_TIMEOUT, wallet.sync())
            .await
            .unwrap()
            .unwrap()
            .height,
        height
    );
    assert!(
        started_at.elapsed() > request_timeout,
        "the link was not slow"
    );
}

#[tokio::test]
async fn payment_settles_at_round_trip_of_half_an_epoch() {
    let harness = start_harness().await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let link = Link {
        one_way_delay: Duration::from_millis(250),
        ..FAST_LINK
    };
    let url = start_proxy(&Arc::new(Mutex::new(harness.gateway.clone())), link).await;
    let wallet = open_founder(&harness, vec![url], TEST_TIMEOUT).await;
    pay_and_settle(&wallet, &build_request("wage", payee.address(), 300)).await;
    assert_eq!(fetch_private_balance(&payee).await, 300);
}

#[tokio::test]
async fn wallet_leaves_stale_gateway_behind_load_balancer() {
    let harness = start_harness().await;
    let target = Arc::new(Mutex::new(harness.start_stale_gateway().await));
    let wallet = open_founder(
        &harness,
        vec![start_proxy(&target, FAST_LINK).await],
        TEST_TIMEOUT,
    )
    .await;
    let stale_height = wallet.sync().await.unwrap().height;
    harness.lock_chains().advance_epochs(1);
    *target.lock().unwrap() = harness.gateway.clone();
    assert_eq!(wallet.sync().await.unwrap().height, stale_height);
    let polls = async { while wallet.poll_chain().await.unwrap().height == stale_height {} };
    timeout(TEST_TIMEOUT, polls).await.unwrap();
}

#[tokio::test]
async fn first_sync_waits_for_a_slow_socks5_proxy() {
    const CONNECT_DURATION: Duration = Duration::from_secs(11);
    let harness = Harness::start().await;
    harness.create_wallet("member", 0).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = harness.build_options(&[]);
    options.client.socks5_proxy = Some(listener.local_addr().unwrap().to_string());
    options.client.request_timeout = TEST_TIMEOUT;
    let address = harness.gateway.url.replace("http://", "");
    tokio::spawn(async move {
        let (mut client, _) = listener.accept().await.unwrap();
        // The greeting without authentication, and the request for an IPv4 address.
        client.read_exact(&mut [0; 3]).await.unwrap();
        client.write_all(&[5, 0]).await.unwrap();
        client.read_exact(&mut [0; 10]).await.unwrap();
        sleep(CONNECT_DURATION).await;
        (client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await).unwrap();
        let server = TcpStream::connect(address).await.unwrap().into_split();
        let client = client.into_split();
        tokio::spawn(forward_bytes(client.0, server.1, FAST_LINK));
        forward_bytes(server.0, client.1, FAST_LINK).await;
    });
    let wallet = Wallet::open(harness.get_path("member"), PASSPHRASE, options);
    assert!(wallet.await.unwrap().sync().await.unwrap().height > 0);
}
