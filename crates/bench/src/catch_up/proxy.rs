//! A TCP proxy in front of a gateway that counts bytes and injects faults into HTTP/2 frames.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};

const FRAME_HEADER_SIZE: usize = 9;
/// A lying operator corrupts only frames of this size or more, which hold rows or long manifests.
/// So it passes the wallet's first calls.
const MIN_CORRUPTED_FRAME_SIZE: usize = 8192;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Closes each connection that carries a byte.
    Down,
    /// Holds all bytes until the fault ends.
    Silent,
    /// Flips one bit of each large frame that the gateway sends.
    Lying,
}

#[derive(Clone)]
pub struct Proxy {
    pub target: SocketAddr,
    pub fault: watch::Receiver<Option<Fault>>,
    /// Whether the clients are other gateways. Their probes meet an outage without any wallet's call, so
    /// the proxy counts only its lies.
    pub serves_peers: bool,
    pub byte_count: Arc<AtomicU64>,
    pub injected_fault_count: Arc<AtomicU64>,
}

impl Proxy {
    /// Listens on a free loopback port until the runtime ends, and returns its URL.
    pub async fn start(self) -> io::Result<String> {
        let listener = TcpListener::bind((self.target.ip(), 0)).await?;
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(self.clone().relay_connection(client));
            }
        });
        Ok(url)
    }

    async fn relay_connection(self, mut client: TcpStream) -> io::Result<()> {
        let mut server = TcpStream::connect(self.target).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
            (client.split(), server.split());
        let relay_requests = async {
            let mut buffer = vec![0; 1 << 16];
            while let size @ 1.. = client_reader.read(&mut buffer).await? {
                self.admit_bytes(size).await?;
                server_writer.write_all(&buffer[..size]).await?;
            }
            Ok(())
        };
        let relay_responses = async {
            loop {
                let mut frame = vec![0; FRAME_HEADER_SIZE];
                server_reader.read_exact(&mut frame).await?;
                let payload_size = u32::from_be_bytes([0, frame[0], frame[1], frame[2]]) as usize;
                frame.resize(FRAME_HEADER_SIZE + payload_size, 0);
                server_reader
                    .read_exact(&mut frame[FRAME_HEADER_SIZE..])
                    .await?;
                self.admit_bytes(frame.len()).await?;
                if *self.fault.borrow() == Some(Fault::Lying)
                    && payload_size >= MIN_CORRUPTED_FRAME_SIZE
                {
                    frame[payload_size / 2] ^= 1;
                    self.injected_fault_count.fetch_add(1, Ordering::Relaxed);
                }
                client_writer.write_all(&frame).await?;
            }
        };
        tokio::select! {
            result = relay_requests => result,
            result = relay_responses => result,
        }
    }

    async fn admit_bytes(&self, byte_count: usize) -> io::Result<()> {
        let mut faults = self.fault.clone();
        let fault = *faults.borrow_and_update();
        if let Some(fault @ (Fault::Down | Fault::Silent)) = fault {
            (self.injected_fault_count).fetch_add(u64::from(!self.serves_peers), Ordering::Relaxed);
            if fault == Fault::Down || faults.changed().await.is_err() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        self.byte_count
            .fetch_add(byte_count as u64, Ordering::Relaxed);
        Ok(())
    }
}
