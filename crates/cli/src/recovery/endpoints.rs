//! The nodes and gateways of a network file, and backups on this machine, as sources of a recovery.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use shardnote_api::{
    ApiError, ChainTip, ClientOptions, GatewayClient, NodeClient,
    recovery::{RecoveryRequest, RecoveryResponse},
};
use shardnote_backup::{Backup, BackupDirectory};
use shardnote_history::History;
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    network::Network, recovery::Source,
};
use shardnote_recovery::Endpoints;

use crate::{backup::open_backup, connection::Connection};

/// A node may have to verify the proofs of several full blocks, after the requests of other operators.
const WORK_TIMEOUT: Duration = Duration::from_secs(120);
const FRAME_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct NetworkEndpoints {
    nodes: BTreeMap<(ChainId, u8), NodeClient>,
    /// A gateway with an unusable URL is a silent one.
    gateways: Vec<Result<GatewayClient, ApiError>>,
    backups: Vec<LocalArchive>,
    epoch: Duration,
}

/// The blocks in a directory on this machine.
enum LocalArchive {
    /// One chain in a copy of a node's or a gateway's data directory.
    History(Arc<History>),
    /// What `shardnote backup` writes.
    Increments(Box<Backup>),
}

impl LocalArchive {
    fn get_tip(&self, chain: ChainId) -> Option<ChainTip> {
        match self {
            Self::History(history) => Some(ChainTip {
                chain,
                height: history.head_height(),
                timestamp_ms: history.head().map_or(0, |head| head.context.timestamp_ms),
                claimed_height: history.get_claimed_height().ok(),
            }),
            Self::Increments(backup) => {
                backup.manifest().chains.get(&chain).map(|entry| ChainTip {
                    chain,
                    height: entry.tip.height,
                    timestamp_ms: entry.tip.timestamp_ms,
                    claimed_height: Some(entry.tip.height),
                })
            }
        }
    }

    /// A damaged block is absent. Its source then counts as damaged, because it claims that height.
    fn read_frame(&self, chain: ChainId, heights: Range<u64>) -> Vec<Segment<Block>> {
        match self {
            Self::History(history) => history.read_frame(heights),
            Self::Increments(backup) => (backup.read_frame(chain, heights))
                .inspect_err(
                    |error| tracing::warn!(%chain, "cannot read blocks of a backup: {error}"),
                )
                .unwrap_or_default(),
        }
    }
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
        let backup_directory = BackupDirectory(directory.to_owned());
        if backup_directory.holds_backup()? {
            let backup = open_backup(backup_directory, network, None)
                .with_context(|| format!("cannot read the backup in {directory:?}"))?;
            self.backups
                .push(LocalArchive::Increments(Box::new(backup)));
            return Ok(());
        }
        let mut path = directory.join("history");
        if path.join(chain.to_string()).try_exists().unwrap_or(true) {
            path.push(chain.to_string());
        }
        let history = History::open_read_only(path.clone(), network.genesis.clone(), chain);
        let history = history.with_context(|| format!("cannot read the backup in {path:?}"))?;
        self.backups.push(LocalArchive::History(history));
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
            Source::Backup(index) => Ok(self.backups[usize::from(index)].get_tip(chain)),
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
            Source::Backup(index) => {
                Ok(self.backups[usize::from(index)].read_frame(chain, heights))
            }
            Source::Chain(_) => Ok(Vec::new()),
        }
    }

    async fn sleep_one_epoch(&self) {
        tokio::time::sleep(self.epoch).await;
    }
}
