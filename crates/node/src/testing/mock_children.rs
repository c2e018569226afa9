//! Child committees that only report given blocks to their parents, over real connections.

use crate::{
    Channel, ChannelId, NodeConfig, NodeError, SteadyClock, SteadyContext, Timing,
    clock::SystemClocks,
    delivery::{
        ReportSource,
        message::{Cursor, Message},
        start_reporters,
    },
    transport::start_network,
    watch::Watch,
};
use commonware_runtime::{Runner, Spawner, Supervisor, tokio as runtime};
use shardnote_protocol::{
    block::ShardReport, certificate::HeaderProof, chain::ChainId, encoding::decode,
};
use std::{collections::BTreeMap, path::Path, sync::Arc};

/// The finalized blocks that all mock nodes of one chain serve.
#[derive(Clone, Default)]
pub struct MockChain {
    /// By height, from 1.
    reports: Arc<Watch<Vec<Arc<ShardReport>>>>,
    seal: Arc<Watch<Option<Arc<HeaderProof>>>>,
}

impl MockChain {
    /// Finalizes the block at the next height.
    pub fn append_report(&self, report: ShardReport) {
        (self.reports).update(|reports| reports.push(Arc::new(report)));
    }

    /// Returns the newest seal that the parent has sent. It is not verified.
    pub fn newest_seal(&self) -> Option<Arc<HeaderProof>> {
        self.seal.read(Clone::clone)
    }
}

impl ReportSource for MockChain {
    fn get_head_cursor(&self) -> Cursor {
        let height = self.reports.read(Vec::len) as u64;
        self.read_cursor(height).unwrap_or_default()
    }

    async fn wait_for_block(&self, height: u64) {
        let has_block = |reports: &Vec<_>| (reports.len() as u64 >= height).then_some(());
        self.reports.wait_for(has_block).await;
    }

    fn read_cursor(&self, height: u64) -> Option<Cursor> {
        Some(Cursor::from_header(&self.read_report(height)?.proof.header))
    }

    fn read_report(&self, height: u64) -> Option<Arc<ShardReport>> {
        let index = height.checked_sub(1)? as usize;
        self.reports.read(|reports| reports.get(index).cloned())
    }
}

/// Runs a mock in place of the node of each of `configs`, until `stop` completes. `chains` has the blocks
/// of their chains, and `directory` receives the runtime's files.
pub fn run_mock_nodes(
    configs: &[NodeConfig],
    chains: &BTreeMap<ChainId, MockChain>,
    directory: &Path,
    stop: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let network = configs[0].load_network()?;
    let runtime_config = runtime::Config::new()
        .with_worker_threads(3)
        .with_tcp_nodelay(Some(true))
        .with_storage_directory(directory);
    runtime::Runner::new(runtime_config).start(|context| async move {
        let clock = SteadyClock::new(Arc::new(SystemClocks::new(directory)));
        let context = SteadyContext::new(context, clock);
        for config in configs {
            let membership = config.load_membership(&network)?;
            let (peer, address) = (membership.local_peer, config.peer_listen_address);
            let context = context.child("node").with_attribute("peer", peer);
            let (mut transport, _) =
                start_network(context.child("network"), &network, &membership, address);
            let channel = transport.take_channel(ChannelId::Delivery);
            let mut channel = Channel::new(channel, &membership.neighbors);
            let (chain, genesis) = (chains[&peer.chain].clone(), &network.genesis);
            let parent = (genesis.get_parent(peer.chain)).expect("the root is not a mock");
            let timing = Timing::new(genesis.timing.epoch_ms);
            let demands = start_reporters(
                &context,
                &chain,
                (peer.index, parent),
                &channel.sender,
                &timing,
            );
            context.child("router").spawn(|_| async move {
                let _open_channels = transport;
                while let Some((sender, bytes)) = channel.receiver.receive().await {
                    match (decode(&bytes), demands.get(&sender)) {
                        (Ok(Message::Request(cursor)), Some(demand)) => {
                            demand.update(|demand| demand.request = Some(cursor));
                        }
                        (Ok(Message::Subscription(is_subscribed)), Some(demand)) => {
                            demand.update(|demand| demand.is_subscribed = is_subscribed);
                        }
                        (Ok(Message::Seal(proof)), _) => chain.seal.update(|seal| {
                            let height = proof.header.height;
                            if seal.as_ref().is_none_or(|seal| seal.header.height < height) {
                                *seal = Some(proof);
                            }
                        }),
                        _ => {}
                    }
                }
            });
        }
        stop.await;
        Ok(())
    })
}
