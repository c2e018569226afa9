//! The nodes and gateways of a network file, and backups on this machine, as sources of a recovery.

use std::{collections::BTreeMap, ops::Range, path::Path, time::Duration};

use anyhow::Result;
use shardnote_api::{
    ApiError, ChainTip, ClientOptions, GatewayClient, NodeClient,
    recovery::{RecoveryRequest, RecoveryResponse},
};
use shardnote_backup::FrameSource;
use shardnote_command::get_unix_time_ms;
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    network::Network, recovery::Source,
};
use shardnote_recovery::Endpoints;

use crate::{backup::LocalSource, connection::Connection};

/// A node may have to verify the proofs of several full blocks, after the requests of other operators.
const WORK_TIMEOUT: Duration = Duration::from_secs(120);
const FRAME_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct NetworkEndpoints {
    nodes: BTreeMap<(ChainId, u8), NodeClient>,
    /// A gateway with an unusable URL is a silent one.
    gateways: Vec<Result<GatewayClient, ApiError>>,
    backups: Vec<LocalSource>,
    epoch: Duration,
}

impl NetworkEndpoints {
    pub fn new(
        network: &Network,
        committees: &CommitteeTracker,
        connection: &Connection,
    ) -> Result<Self> {
        let (network_id, options) = (network.genesis.id(), connection.build_client_options()?);
        // Nodes are on their operators' own networks, so no proxy applies.
        let node_options = ClientOptions {
            socks5_proxy: None,
            ..options.clone()
        };
        let mut nodes = BTreeMap::new();
        for chain in network.genesis.list_chains() {
            for (index, endpoint) in (0..).zip(network.list_endpoints(chain)) {
                let client = NodeClient::for_seat(&endpoint.api_url, network_id, &node_options);
                nodes.insert((chain, index), client.with_committees(committees));
            }
        }
        // `--gateway` adds to the network file here, because no source may be left out unnoticed.
        let other_urls = (connection.gateways.iter()).filter(|url| !network.gateways.contains(url));
        let gateways = (network.gateways.iter().chain(other_urls)).map(|url| {
            Ok(GatewayClient::new(url, network_id, &options)?.with_committees(committees))
        });
        Ok(Self {
            nodes,
            gateways: gateways.collect(),
            backups: Vec::new(),
            epoch: Duration::from_millis(network.genesis.timing.epoch_ms),
        })
    }

    /// Adds the blocks of `chain` in a backup, or in a copy of a node's or a gateway's data directory.
    pub fn add_backup(
        &mut self,
        directory: &Path,
        network: &Network,
        chain: ChainId,
    ) -> Result<()> {
        (self.backups).push(LocalSource::open(directory, network, [chain].into_iter())?);
        Ok(())
    }

    fn get_gateway(&self, index: u16) -> Result<&GatewayClient, ApiError> {
        self.gateways[usize::from(index)]
            .as_ref()
            .map_err(ApiError::clone)
    }
}

impl Endpoints for NetworkEndpoints {
    async fn call_node(
        &self,
        chain: ChainId,
        index: u8,
        request: RecoveryRequest,
    ) -> Result<RecoveryResponse, ApiError> {
        let wait = match request {
            RecoveryRequest::GetStatus | RecoveryRequest::AcceptRecord(_) => Duration::ZERO,
            _ => WORK_TIMEOUT,
        };
        let client =
            self.nodes
                .get(&(chain, index))
                .ok_or_else(|| ApiError::InvalidConfiguration {
                    detail: format!("the network has no chain={chain}"),
                })?;
        client.call_recovery(&request, wait).await
    }

    fn list_archives(&self) -> Vec<Source> {
        let gateways = (0..self.gateways.len() as u16).map(Source::Gateway);
        gateways
            .chain((0..self.backups.len() as u16).map(Source::Backup))
            .collect()
    }

    async fn fetch_tip(
        &self,
        archive: Source,
        chain: ChainId,
    ) -> Result<Option<ChainTip>, ApiError> {
        match archive {
            Source::Gateway(index) => {
                let tips = self.get_gateway(index)?.list_chain_tips().await?;
                Ok(tips.into_iter().find(|tip| tip.chain == chain))
            }
            Source::Backup(index) => {
                let tips = self.backups[usize::from(index)].list_tips();
                Ok(tips.into_iter().find(|tip| tip.chain == chain))
            }
            Source::Node { .. } | Source::Chain(_) => Ok(None),
        }
    }

    async fn fetch_frame(
        &self,
        source: Source,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, ApiError> {
        match source {
            Source::Node {
                chain: seat_chain,
                index,
            } => (self.nodes[&(seat_chain, index)].get_frame(chain, heights, FRAME_TIMEOUT)).await,
            Source::Gateway(index) => self.get_gateway(index)?.get_frame(chain, heights).await,
            // A damaged block is absent. Its source then counts as damaged, because it claims that height.
            Source::Backup(index) => Ok((self.backups[usize::from(index)]
                .fetch_frame(chain, heights))
            .inspect_err(|error| tracing::warn!(%source, "cannot read blocks: {error}"))
            .unwrap_or_default()),
            Source::Chain(_) => Ok(Vec::new()),
        }
    }

    async fn sleep_one_epoch(&self) {
        tokio::time::sleep(self.epoch).await;
    }

    fn get_time_ms(&self) -> u64 {
        get_unix_time_ms()
    }
}
