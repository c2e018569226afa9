//! The download of a proving key shares a slow link with the wallet's payments.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use prost::Message;
use shardnote_api::{
    ApiError, ResponseStream, Transport,
    proto::{FileChunk, ProvingKeyRequest},
};
use shardnote_protocol::{chain::NetworkId, keys::WalletKind, transaction::Shape};
use shardnote_wallet_core::{PaymentOptions, PaymentStatus, WaitTarget, platform::Connector};
use tokio::{sync::Mutex, time::Instant};

use crate::harness::*;

const BYTES_PER_SECOND: u32 = 300_000;

/// Delivers the unary responses of all connections in order, like a router with one deep queue.
struct SlowLink<T: ?Sized> {
    inner: Arc<T>,
    queue: Arc<Mutex<()>>,
}

impl Connector for SlowLink<dyn Connector> {
    fn create_transport(&self, url: &str, id: &NetworkId) -> Result<Arc<dyn Transport>, ApiError> {
        Ok(Arc::new(SlowLink {
            inner: self.inner.create_transport(url, id)?,
            queue: Arc::clone(&self.queue),
        }))
    }
}

impl Transport for SlowLink<dyn Transport> {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let response = if method.ends_with("/GetProvingKey") {
                let data = vec![0; ProvingKeyRequest::decode(request).unwrap().size as usize];
                let (file_size, data) = (100_000_000, data.into());
                FileChunk { file_size, data }.encode_to_vec().into()
            } else {
                self.inner.call(method, request, wait).await?
            };
            let _queue = self.queue.lock().await;
            tokio::time::sleep(Duration::from_secs(response.len() as u64) / BYTES_PER_SECOND).await;
            Ok(response)
        })
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        self.inner.open_stream(method, request)
    }

    fn received_byte_count(&self) -> u64 {
        self.inner.received_byte_count()
    }
}

/// The wallet polls, as `serve` does. All times are simulated.
#[tokio::test(start_paused = true)]
async fn download_of_another_key_leaves_the_link_to_a_payment() {
    let world = World::start().await;
    world.downloaded_shape.set(Shape::Sweep).unwrap();
    let device = world.create_funded_wallet_of(WalletKind::Scan, 100).await;
    let shop = device.open_with_platform(|platform, _| {
        platform.connector = Arc::new(SlowLink {
            inner: Arc::clone(&platform.connector),
            queue: Arc::default(),
        });
    });
    let polls = async {
        let _polling = shop.begin_polling();
        loop {
            shop.poll_chain().await.ok();
        }
    };
    let payment = async {
        world.wait_for_epochs(10).await;
        let (request, started_at) = (shop.build_payment("rent", HOME_SHARD, 10), Instant::now());
        let outcome = shop.pay(&request, &build_options(WaitTarget::Saved)).await;
        (outcome.unwrap().status, started_at.elapsed())
    };
    let options = PaymentOptions::default();
    let (status, duration) = tokio::select! {
        result = shop.load_proving_key(Shape::Sweep, &options) => panic!("the download ended: {result:?}"),
        () = polls => unreachable!(),
        result = payment => result,
    };
    println!("duration={duration:?}");
    assert_eq!(status, PaymentStatus::Settled);
    assert!(duration < 8 * EPOCH, "duration={duration:?}");
}
