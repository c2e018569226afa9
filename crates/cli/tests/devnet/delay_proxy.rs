//! A TCP proxy on loopback that adds latency without limiting throughput.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::Runtime,
    sync::mpsc,
    time::{Instant, sleep_until},
};

pub struct DelayProxy {
    runtime: Runtime,
    round_trip: Arc<Mutex<Duration>>,
}

impl DelayProxy {
    pub fn new() -> Self {
        Self {
            runtime: Runtime::new().unwrap(),
            round_trip: Arc::default(),
        }
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        *self.round_trip.lock().unwrap() = round_trip;
    }

    /// Replaces the socket address at the end of `address` by one that leads to it through the proxy.
    pub fn redirect_address(&self, address: &mut String) {
        let target = address.trim_start_matches("http://").to_owned();
        let listener = self
            .runtime
            .block_on(TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        *address = address.replace(&target, &listener.local_addr().unwrap().to_string());
        let (target, round_trip) = (target.parse().unwrap(), self.round_trip.clone());
        self.runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, target, round_trip.clone()));
            }
        });
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: SocketAddr,
    round_trip: Arc<Mutex<Duration>>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client, server) = (client.split(), server.split());
    tokio::select! {
        result = relay_bytes(client.0, server.1, &round_trip) => result,
        result = relay_bytes(server.0, client.1, &round_trip) => result,
    }
}

async fn relay_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    round_trip: &Mutex<Duration>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(4096);
    let read_chunks = async move {
        let mut buffer = vec![0; 32 << 10];
        while let size @ 1.. = reader.read(&mut buffer).await? {
            let due_time = Instant::now() + *round_trip.lock().unwrap() / 2;
            sender.send((due_time, buffer[..size].to_vec())).await.ok();
        }
        Ok(())
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = receiver.recv().await {
            sleep_until(due_time).await;
            writer.write_all(&chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
