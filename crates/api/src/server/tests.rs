//! The server over connections in memory, on a paused clock. It stands still while a read computes,
//! so the durations do not depend on the machine.

use axum::Extension;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep};

use super::*;

const RESPONSE_BYTES: usize = 2 << 20;

/// Opens a connection from the one address of all clients, and sends a request.
async fn send_request(server: &Arc<ServerContext>) -> DuplexStream {
    let (mut client, socket) = duplex(64 << 10);
    let context = Arc::new(ConnectionContext::new(
        server.clone(),
        [192, 0, 2, 1].into(),
    ));
    tokio::spawn(async move {
        (context.run_connection(serve_socket(socket, None, context.clone()))).await
    });
    client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
    client
}

#[tokio::test(start_paused = true)]
async fn many_unread_connections_delay_another_of_their_address_by_less_than_3_seconds() {
    let options = ServerOptions {
        limits: Limits {
            max_buffered_bytes: 64 << 20,
            client_bytes_per_second: 1 << 30,
            ..Limits::default()
        },
        get_priority: Some(|_| Priority::Sync),
        ..ServerOptions::default()
    };
    let read_response = async |Extension(quota): Extension<Arc<ConnectionQuota>>| {
        let read = quota.run_sized_read(|| Ok(vec![0; RESPONSE_BYTES]), Vec::len);
        read.await.unwrap()
    };
    let server = ServerContext::new(Router::new().fallback(read_response), options, 1024);
    let mut unread_connections = Vec::new();
    for _ in 0..40 {
        unread_connections.push(send_request(&server).await);
    }
    sleep(Duration::from_millis(1)).await;
    let unsent_bytes = server.options.counters.unsent_bytes.load(Ordering::Relaxed);
    assert!(unsent_bytes >= 16 << 20, "unsent_bytes={unsent_bytes}");
    let start_time = Instant::now();
    for _ in 0..5 {
        let (mut client, mut response) = (send_request(&server).await, Vec::new());
        client.read_to_end(&mut response).await.unwrap();
        assert!(response.len() > RESPONSE_BYTES);
    }
    let delay = start_time.elapsed();
    assert!(delay < Duration::from_secs(3), "delay={delay:?}");
}
