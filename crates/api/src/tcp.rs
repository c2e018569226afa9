//! The options of every TCP connection.

use std::io;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;

/// Disables Nagle's algorithm, and selects BBR if the host allows it.
pub fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    select_congestion_control(&SockRef::from(stream));
    stream.set_nodelay(true)
}

/// Returns the congestion control algorithm that a new connection of this process gets.
pub fn probe_congestion_control() -> String {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).ok();
    (socket.as_ref().and_then(select_congestion_control)).unwrap_or_else(|| "unknown".into())
}

/// CUBIC, the usual default, takes every lost packet for congestion. Returns the algorithm in use.
#[cfg(target_os = "linux")]
fn select_congestion_control(socket: &Socket) -> Option<String> {
    // It fails if the module is not loaded, or is not allowed to unprivileged processes.
    socket.set_tcp_congestion(b"bbr").ok();
    let name = socket.tcp_congestion().ok()?;
    Some(String::from_utf8_lossy(&name).trim_end_matches('\0').into())
}

#[cfg(not(target_os = "linux"))]
fn select_congestion_control(_socket: &Socket) -> Option<String> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_uses_the_reported_algorithm_which_is_bbr_where_allowed() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        let socket = SockRef::from(&stream);
        if socket.set_tcp_congestion(b"bbr").is_ok() {
            socket.set_tcp_congestion(b"reno").unwrap();
            assert_eq!(probe_congestion_control(), "bbr");
        }
        configure_stream(&stream).unwrap();
        let expected = probe_congestion_control() + "\0";
        assert!((socket.tcp_congestion().unwrap()).starts_with(expected.as_bytes()));
    }
}
