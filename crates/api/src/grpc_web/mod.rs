//! Connections over gRPC-Web and the browser's `fetch`.

mod decoder;
mod fetch;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use gloo_timers::future::sleep;
use shardnote_protocol::chain::NetworkId;
use tonic::Request;
use tonic::body::Body;
use tonic::client::GrpcService;
use tonic::codegen::http::{self, uri::PathAndQuery};
use tonic::service::interceptor::InterceptedService;
use tower::util::MapResponse;
use tower::{ServiceExt, service_fn};

use crate::calls::{
    BytesCodec, NetworkIdInterceptor, await_slow_response, build_timeout_error, convert_stream,
    count_response_bytes, create_ready_client,
};
use crate::portable::BoxFuture;
use crate::{ApiError, ResponseStream, Transport};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// The [`Transport`] of a browser. It cannot ping, so only its caller detects a silent stream.
pub struct GrpcWebTransport {
    url: String,
    interceptor: NetworkIdInterceptor,
    received_byte_count: Arc<AtomicU64>,
}

impl GrpcWebTransport {
    pub fn new(url: &str, network_id: &NetworkId) -> Self {
        Self {
            url: url.trim_end_matches('/').into(),
            interceptor: NetworkIdInterceptor::new(network_id),
            received_byte_count: Arc::default(),
        }
    }

    fn create_service(
        &self,
        counters: [Arc<AtomicU64>; 2],
    ) -> impl GrpcService<Body, ResponseBody = Body> {
        let url = self.url.clone();
        let service = service_fn(move |request| fetch::send_request(url.clone(), request))
            .map_result(crate::version::check_server);
        MapResponse::new(
            InterceptedService::new(service, self.interceptor.clone()),
            |response: http::Response<_>| count_response_bytes(response, counters),
        )
    }
}

impl Transport for GrpcWebTransport {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        let new_byte_count = Arc::new(AtomicU64::new(0));
        let service =
            self.create_service([&new_byte_count, &self.received_byte_count].map(Arc::clone));
        let call = async move {
            let (mut client, path) = (
                create_ready_client(service).await?,
                PathAndQuery::from_static(method),
            );
            client.unary(Request::new(request), path, BytesCodec).await
        };
        Box::pin(async move {
            await_slow_response(call, &new_byte_count, REQUEST_TIMEOUT, wait, sleep).await
        })
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        let call = Box::pin(async move {
            let mut client = create_ready_client(self.create_service(Default::default())).await?;
            let path = PathAndQuery::from_static(method);
            client
                .server_streaming(Request::new(request), path, BytesCodec)
                .await
        });
        Box::pin(async {
            match select(call, sleep(REQUEST_TIMEOUT)).await {
                Either::Left((response, _)) => Ok(convert_stream(response?.into_inner())),
                Either::Right(_) => Err(build_timeout_error(REQUEST_TIMEOUT)),
            }
        })
    }

    fn received_byte_count(&self) -> u64 {
        self.received_byte_count.load(Ordering::Relaxed)
    }
}
