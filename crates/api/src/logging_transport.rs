//! Logs why a server cannot reach another one.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;

use crate::portable::BoxFuture;
use crate::{ApiError, GrpcTransport, ResponseStream, Transport};

/// Logs the first failure of each outage of `url`, and its end.
pub(crate) struct LoggingTransport {
    transport: GrpcTransport,
    url: String,
    is_unreachable: AtomicBool,
}

impl LoggingTransport {
    pub fn new(transport: GrpcTransport, url: &str) -> Self {
        Self {
            transport,
            url: url.into(),
            is_unreachable: AtomicBool::new(false),
        }
    }

    async fn log_result<T>(&self, call: BoxFuture<'_, Result<T, ApiError>>) -> Result<T, ApiError> {
        let (result, url) = (call.await, &self.url);
        match &result {
            Err(error @ ApiError::Unreachable { .. })
                if !self.is_unreachable.swap(true, Ordering::Relaxed) =>
            {
                tracing::warn!(url, %error, "cannot reach a gateway");
            }
            Ok(_) if self.is_unreachable.swap(false, Ordering::Relaxed) => {
                tracing::info!(url, "a gateway is reachable again");
            }
            _ => {}
        }
        result
    }
}

impl Transport for LoggingTransport {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        wait: Duration,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(self.log_result(self.transport.call(method, request, wait)))
    }

    fn open_stream(
        &self,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'_, Result<ResponseStream<Bytes>, ApiError>> {
        Box::pin(self.log_result(self.transport.open_stream(method, request)))
    }

    fn received_byte_count(&self) -> u64 {
        self.transport.received_byte_count()
    }

    fn reconnect(&self) {
        self.transport.reconnect();
    }
}
