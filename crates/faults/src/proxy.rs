//! Blocks, delays, caps and resets connections with a TCP proxy on loopback.
//!
//! Each node gets a copy of the network file in which every neighbor's address is a listener
//! that only this node dials, so the proxy knows both ends of a connection.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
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
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

const BUFFER_SIZE: usize = 32 << 10;
const MAX_DELAYED_CHUNK_COUNT: usize = 1024;
const MAX_THREAD_COUNT: usize = 8;
/// Stands for both ends of a connection to an address from [`Proxy::redirect_address`].
const UNKNOWN_KEY: PublicKey = PublicKey([0; 32]);

/// What happens to the bytes that one node sends to another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkEffect {
    /// They are held, as TCP does while packets are lost, and a new connection fails.
    Block,
    /// The connection is closed, and a new one fails.
    Reset,
    /// They arrive this much later.
    Delay(Duration),
    /// Each connection carries at most this rate.
    Cap { bytes_per_second: f64 },
}

struct ActiveEffect {
    effect: LinkEffect,
    hit_count: AtomicU64,
}

/// The effects on one direction between two nodes.
type Link = Arc<watch::Sender<Vec<Arc<ActiveEffect>>>>;

/// An effect on some links, which lasts until this is dropped.
#[must_use]
pub struct LinkFault {
    active: Arc<ActiveEffect>,
    links: Vec<Link>,
}

/// Forwards connections on threads of its own.
pub struct Proxy {
    /// By sender and receiver.
    links: BTreeMap<(PublicKey, PublicKey), Link>,
    runtime: Option<Runtime>,
}

impl Proxy {
    /// Creates a proxy without routes.
    pub fn new() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(shardnote_command::get_core_count().min(MAX_THREAD_COUNT))
            .enable_all()
            .build()?;
        Ok(Self {
            links: BTreeMap::new(),
            runtime: Some(runtime),
        })
    }

    /// Redirects every later start of a node. The devnet's ports must be reserved. With
    /// `uses_host_names`, nodes dial names that only [`crate::Shim`] resolves.
    pub fn install(devnet: &Devnet, uses_host_names: bool) -> Result<Self> {
        let mut proxy = Self::new()?;
        let (network, genesis) = (devnet.network(), &devnet.network().genesis);
        let nodes: Vec<_> = (devnet.list_processes())
            .filter_map(|process| Some((process, process.member?)))
            .collect();
        for &(dialer, source) in &nodes {
            let mut own_network = network.clone();
            for (endpoint, &(peer, target)) in own_network.nodes.iter_mut().zip(&nodes) {
                let is_neighbor = source.chain == target.chain
                    || genesis.get_parent(source.chain) == Some(target.chain)
                    || genesis.get_parent(target.chain) == Some(source.chain);
                if source == target {
                    // Rule SEAT-9: the neighbors would dial the node's own address, past the proxy.
                    endpoint.peer_address.clear();
                } else if is_neighbor {
                    let address = endpoint.peer_address.parse()?;
                    let address = proxy.add_route(source.public_key, target.public_key, address)?;
                    endpoint.peer_address = match uses_host_names {
                        true => format!("{}.invalid:{}", peer.name, address.port()),
                        false => address.to_string(),
                    };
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

    /// Replaces the socket address or HTTP URL `address` by one that leads to it through the proxy.
    pub fn redirect_address(&mut self, address: &mut String) -> Result<()> {
        let target = address.trim_start_matches("http://");
        let route = self.add_route(UNKNOWN_KEY, UNKNOWN_KEY, target.parse()?)?;
        *address = address.replace(target, &route.to_string());
        Ok(())
    }

    /// Applies `effect` to each link whose sender and receiver satisfy `is_affected`.
    pub fn add_fault(
        &self,
        effect: LinkEffect,
        is_affected: impl Fn(PublicKey, PublicKey) -> bool,
    ) -> LinkFault {
        let hit_count = AtomicU64::new(0);
        let active = Arc::new(ActiveEffect { effect, hit_count });
        let mut links = Vec::new();
        for (&(sender, receiver), link) in &self.links {
            if is_affected(sender, receiver) {
                link.send_modify(|effects| effects.push(Arc::clone(&active)));
                links.push(Arc::clone(link));
            }
        }
        LinkFault { active, links }
    }

    /// Returns the address at which `dialer` reaches `target`.
    fn add_route(
        &mut self,
        dialer: PublicKey,
        target: PublicKey,
        target_address: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let links = [(dialer, target), (target, dialer)]
            .map(|key| Arc::clone(self.links.entry(key).or_default()));
        let _runtime_context = self.runtime.as_ref().map(Runtime::enter);
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let address = listener.local_addr()?;
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        tokio::spawn(forward_connection(stream, target_address, links.clone()));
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

impl LinkFault {
    /// Returns the number of chunks and connections that the fault has affected.
    pub fn hit_count(&self) -> u64 {
        self.active.hit_count.load(Ordering::Relaxed)
    }
}

impl Drop for LinkFault {
    fn drop(&mut self) {
        for link in &self.links {
            link.send_modify(|effects| effects.retain(|other| !Arc::ptr_eq(other, &self.active)));
        }
    }
}

/// Counts a hit for each of `effects` that `select` maps to a value, and returns those values.
fn hit_effects<T>(
    effects: &[Arc<ActiveEffect>],
    select: impl Fn(LinkEffect) -> Option<T>,
) -> Vec<T> {
    let values = effects.iter().filter_map(|active| {
        let value = select(active.effect)?;
        active.hit_count.fetch_add(1, Ordering::Relaxed);
        Some(value)
    });
    values.collect()
}

fn hits_any(effects: &[Arc<ActiveEffect>], expected: &[LinkEffect]) -> bool {
    !hit_effects(effects, |effect| expected.contains(&effect).then_some(())).is_empty()
}

async fn forward_connection(
    mut dialer: TcpStream,
    target_address: SocketAddr,
    links: [Link; 2],
) -> io::Result<()> {
    let refusals = [LinkEffect::Block, LinkEffect::Reset];
    if (links
        .each_ref()
        .map(|link| hits_any(&link.borrow(), &refusals)))
    .contains(&true)
    {
        return Ok(());
    }
    let mut target = TcpStream::connect(target_address).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let ((dialer_reader, dialer_writer), (target_reader, target_writer)) =
        (dialer.split(), target.split());
    tokio::select! {
        result = forward_bytes(dialer_reader, target_writer, &links[0]) => result,
        result = forward_bytes(target_reader, dialer_writer, &links[1]) => result,
    }
}

/// Ends when the sender has closed the connection and the receiver is allowed to learn that.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    link: &Link,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNK_COUNT);
    let read_chunks = async move {
        let (mut buffer, mut effects) = (vec![0; BUFFER_SIZE], link.subscribe());
        loop {
            let result = reader.read(&mut buffer).await;
            let unblocked = effects.wait_for(|effects| !hits_any(effects, &[LinkEffect::Block]));
            unblocked.await.map_err(io::Error::other)?;
            let size @ 1.. = result? else {
                return io::Result::Ok(());
            };
            let transfer_times = hit_effects(&link.borrow(), |effect| match effect {
                LinkEffect::Cap { bytes_per_second } => {
                    Some(Duration::from_secs_f64(size as f64 / bytes_per_second))
                }
                _ => None,
            });
            if let Some(transfer_time) = transfer_times.into_iter().max() {
                sleep(transfer_time).await;
            }
            let delays = hit_effects(&link.borrow(), |effect| match effect {
                LinkEffect::Delay(delay) => Some(delay),
                _ => None,
            });
            let due_time = delays.into_iter().max().map(|delay| Instant::now() + delay);
            sender.send((due_time, buffer[..size].to_vec())).await.ok();
            if due_time.is_none() {
                // Without a delay nothing is queued, so the sender notices a slow receiver.
                sender.reserve_many(MAX_DELAYED_CHUNK_COUNT).await.ok();
            }
        }
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = receiver.recv().await {
            if let Some(due_time) = due_time {
                sleep_until(due_time).await;
            }
            writer.write_all(&chunk).await?;
        }
        Ok(())
    };
    let mut effects = link.subscribe();
    tokio::select! {
        result = futures::future::try_join(read_chunks, write_chunks) => result.map(drop),
        _ = effects.wait_for(|effects| hits_any(effects, &[LinkEffect::Reset])) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIALER_KEY: PublicKey = PublicKey([1; 32]);

    async fn connect_through_proxy() -> (Proxy, TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut proxy = Proxy::new().unwrap();
        let address = proxy.add_route(DIALER_KEY, UNKNOWN_KEY, listener.local_addr().unwrap());
        let dialer = TcpStream::connect(address.unwrap()).await.unwrap();
        (proxy, dialer, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn holds_one_direction_until_every_block_is_lifted() {
        let (proxy, mut dialer, mut target) = connect_through_proxy().await;
        let add_block = || proxy.add_fault(LinkEffect::Block, |sender, _| sender == DIALER_KEY);
        let block = add_block();
        drop(add_block());
        assert_eq!(block.hit_count(), 0);
        dialer.write_u8(1).await.unwrap();
        target.write_u8(2).await.unwrap();
        assert_eq!(dialer.read_u8().await.unwrap(), 2);
        let read = tokio::time::timeout(Duration::from_millis(200), target.read_u8());
        assert!(read.await.is_err());
        let refused = TcpStream::connect(dialer.peer_addr().unwrap()).await;
        assert!(refused.unwrap().read_u8().await.is_err());
        assert!(block.hit_count() > 0);

        drop(block);
        assert_eq!(target.read_u8().await.unwrap(), 1);
    }

    #[tokio::test]
    async fn delays_caps_and_resets_a_connection() {
        let (proxy, mut dialer, mut target) = connect_through_proxy().await;
        let (delay, bytes_per_second) = (Duration::from_millis(200), 40.0);
        for effect in [
            LinkEffect::Delay(delay),
            LinkEffect::Cap { bytes_per_second },
        ] {
            let (fault, start_time) = (proxy.add_fault(effect, |_, _| true), Instant::now());
            dialer.write_u64(7).await.unwrap();
            assert_eq!(target.read_u64().await.unwrap(), 7);
            assert!(start_time.elapsed() >= delay && fault.hit_count() > 0);
        }
        let _reset = proxy.add_fault(LinkEffect::Reset, |_, _| true);
        assert!(target.read_u8().await.is_err());
    }
}
