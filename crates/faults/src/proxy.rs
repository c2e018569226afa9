//! Partitions nodes with a TCP proxy on loopback. It needs no privileges.
//!
//! Each node gets a copy of the network file in which every neighbor's address is a listener
//! that only this node dials, so the proxy knows both ends of a connection. A blocked direction
//! holds its bytes, as TCP does while packets are lost, and a new connection fails.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use anyhow::Result;
use shardnote_command::files::{edit_toml, write_toml};
use shardnote_devnet::{Devnet, NETWORK_FILE_NAME};
use shardnote_node::NodeConfig;
use shardnote_protocol::signature::PublicKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::Runtime,
    sync::watch,
};

const BUFFER_SIZE: usize = 32 << 10;
const MAX_THREAD_COUNT: usize = 8;

/// The number of faults that block one direction between two nodes.
type BlockCount = Arc<watch::Sender<u32>>;

/// Forwards all connections between nodes, on threads of its own.
pub struct Proxy {
    /// By sender and receiver.
    block_counts: BTreeMap<(PublicKey, PublicKey), BlockCount>,
    runtime: Option<Runtime>,
}

impl Proxy {
    /// Redirects every later start of a node. The devnet's ports must be reserved.
    pub fn install(devnet: &Devnet) -> Result<Self> {
        let mut proxy = Self::new()?;
        let (network, genesis) = (devnet.network(), &devnet.network().genesis);
        let nodes: Vec<_> = (devnet.list_processes())
            .filter_map(|process| Some((process, process.member?)))
            .collect();
        for &(dialer, source) in &nodes {
            let mut own_network = network.clone();
            for (endpoint, &(_, target)) in own_network.nodes.iter_mut().zip(&nodes) {
                let is_neighbor = source.chain == target.chain
                    || genesis.get_parent(source.chain) == Some(target.chain)
                    || genesis.get_parent(target.chain) == Some(source.chain);
                if is_neighbor && source != target {
                    let address = endpoint.peer_address.parse()?;
                    let address = proxy.add_route(source.public_key, target.public_key, address)?;
                    endpoint.peer_address = address.to_string();
                }
            }
            let directory = devnet.directory();
            write_toml(
                &dialer.get_directory(directory).join(NETWORK_FILE_NAME),
                &own_network,
            )?;
            edit_toml(
                &dialer.get_config_path(directory),
                |config: &mut NodeConfig| {
                    config.network_file = NETWORK_FILE_NAME.into();
                },
            )?;
        }
        Ok(proxy)
    }

    /// Blocks what `sender` sends to `receiver`, or lifts one earlier block.
    pub fn set_blocked(&self, sender: PublicKey, receiver: PublicKey, is_blocked: bool) {
        if let Some(block_count) = self.block_counts.get(&(sender, receiver)) {
            block_count
                .send_modify(|count| *count = if is_blocked { *count + 1 } else { *count - 1 });
        }
    }

    fn new() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(shardnote_command::get_core_count().min(MAX_THREAD_COUNT))
            .enable_io()
            .build()?;
        Ok(Self {
            block_counts: BTreeMap::new(),
            runtime: Some(runtime),
        })
    }

    /// Returns the address at which `dialer` reaches `target`.
    fn add_route(
        &mut self,
        dialer: PublicKey,
        target: PublicKey,
        target_address: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let directions = [(dialer, target), (target, dialer)]
            .map(|key| Arc::clone(self.block_counts.entry(key).or_default()));
        let _runtime_context = self.runtime.as_ref().map(Runtime::enter);
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let address = listener.local_addr()?;
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        tokio::spawn(forward_connection(
                            stream,
                            target_address,
                            directions.clone(),
                        ));
                    }
                    Err(error) => return tracing::error!(%error, "the proxy stopped accepting"),
                }
            }
        });
        Ok(address)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn forward_connection(
    mut dialer: TcpStream,
    target_address: SocketAddr,
    [outbound, inbound]: [BlockCount; 2],
) -> io::Result<()> {
    if *outbound.borrow() > 0 || *inbound.borrow() > 0 {
        return Ok(());
    }
    let mut target = TcpStream::connect(target_address).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let ((dialer_reader, dialer_writer), (target_reader, target_writer)) =
        (dialer.split(), target.split());
    tokio::select! {
        result = forward_bytes(dialer_reader, target_writer, outbound.subscribe()) => result,
        result = forward_bytes(target_reader, dialer_writer, inbound.subscribe()) => result,
    }
}

/// Ends when the sender has closed the connection and the receiver is allowed to learn that.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut block_count: watch::Receiver<u32>,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_SIZE];
    loop {
        let result = reader.read(&mut buffer).await;
        (block_count.wait_for(|count| *count == 0).await).map_err(io::Error::other)?;
        match result? {
            0 => return Ok(()),
            size => writer.write_all(&buffer[..size]).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn holds_one_direction_until_every_block_is_lifted() {
        let (dialer_key, target_key) = (PublicKey([1; 32]), PublicKey([2; 32]));
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut proxy = Proxy::new().unwrap();
        let address = proxy.add_route(dialer_key, target_key, listener.local_addr().unwrap());
        let mut dialer = TcpStream::connect(address.as_ref().unwrap()).await.unwrap();
        let (mut target, _) = listener.accept().await.unwrap();

        for is_blocked in [true, true, false] {
            proxy.set_blocked(dialer_key, target_key, is_blocked);
        }
        dialer.write_u8(1).await.unwrap();
        target.write_u8(2).await.unwrap();
        assert_eq!(dialer.read_u8().await.unwrap(), 2);
        let read = tokio::time::timeout(Duration::from_millis(200), target.read_u8());
        assert!(read.await.is_err());
        let mut refused = TcpStream::connect(address.unwrap()).await.unwrap();
        assert!(refused.read_u8().await.is_err());

        proxy.set_blocked(dialer_key, target_key, false);
        assert_eq!(target.read_u8().await.unwrap(), 1);
    }
}
