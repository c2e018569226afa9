//! Gives a new key an empty log, unless its chain has a block (rule LOG-8).
//!
//! An empty log states that the key has never voted. Only a chain without a block makes that certain, and
//! the node of any other chain can join without it.

use super::{HISTORY_DIRECTORY, STORE_DIRECTORY, lock_key, open_log_files, open_store};
use crate::{
    NodeConfig, NodeError,
    chain::read_head_height,
    legacy::vote_files::get_mark_path,
    log::{Bounds, JournalFiles, Log, derive_checksum_key, list_log_paths},
    membership::Membership,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use shardnote_api::{
    ClientOptions, GatewayClient, NodeClient,
    recovery::{RecoveryRequest, RecoveryResponse},
};
use shardnote_history::History;
use shardnote_protocol::{
    chain::ChainId, committee_tracker::CommitteeTracker, network::Network,
    recovery::list_citing_chains,
};
use std::{fs, io, path::Path, time::Duration};

/// The servers of a new network do not run yet, and a firewall may drop the requests.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Declares that the node's key has never voted, so that it can vote from the first block. It fails if the
/// key has a log, or the data directory has a block.
///
/// Call it once for each node of a new chain, after [`check_network_for_blocks`]. A node that was not
/// initialized assumes that it has lost its disk, and waits for the other nodes to make progress first.
pub fn initialize(config: &NodeConfig) -> Result<(), NodeError> {
    let membership = config.load_membership(&config.load_network()?)?;
    let _lock = lock_key(&config.key_file)?;
    check_log_is_absent(&config.key_file)?;
    if has_stored_block(&config.data_directory, &membership)? {
        return Err(NodeError::ChainHasBlocks {
            chain: membership.local_peer.chain,
            holder: format!("{:?}", config.data_directory),
        });
    }
    let log = Log::open(open_log_files(config)?, derive_checksum_key(&membership))?;
    Ok(log.replace_votes(Bounds::new(0).into(), JournalFiles::new())?)
}

/// Fails if the key has a log, or if a gateway or a node proves that the node's chain has a block.
pub fn check_network_for_blocks(config: &NodeConfig) -> Result<(), NodeError> {
    let network = config.load_network()?;
    let chain = config.load_membership(&network)?.local_peer.chain;
    check_log_is_absent(&config.key_file)?;
    let options = ClientOptions::from_ca_certificate_file(config.ca_certificate_file.as_deref())?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .map_err(|_| NodeError::TaskStopped { task: "runtime" })?;
    let search = async {
        tokio::time::timeout(SEARCH_TIMEOUT, find_holder(&network, chain, &options)).await
    };
    let holder = runtime.block_on(search).unwrap_or_default();
    // A name lookup cannot be cancelled.
    runtime.shutdown_background();
    holder.map_or(Ok(()), |holder| {
        Err(NodeError::ChainHasBlocks { chain, holder })
    })
}

fn check_log_is_absent(key_file: &Path) -> Result<(), NodeError> {
    for path in (list_log_paths(key_file).into_iter()).chain([get_mark_path(key_file)]) {
        // A start without a log leaves empty files until the node rejoins.
        match fs::metadata(&path) {
            Ok(metadata) if metadata.len() > 0 => {
                return Err(NodeError::AlreadyInitialized { path });
            }
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                return Err(NodeError::File { path, cause });
            }
            _ => {}
        }
    }
    Ok(())
}

/// Rule HISTORY-1: a history of unknown height counts as having a block.
fn has_stored_block(data_directory: &Path, membership: &Membership) -> Result<bool, NodeError> {
    let exists = |name| {
        let path = data_directory.join(name);
        path.try_exists().map_err(NodeError::from_file_error(path))
    };
    if exists(STORE_DIRECTORY)? && read_head_height(&*open_store(data_directory)?)? > 0 {
        return Ok(true);
    }
    if !exists(HISTORY_DIRECTORY)? {
        return Ok(false);
    }
    let (genesis, chain) = (membership.genesis.clone(), membership.local_peer.chain);
    let history = History::open_read_only(data_directory.join(HISTORY_DIRECTORY), genesis, chain)?;
    Ok(history.get_claimed_height() != Ok(0))
}

/// Returns the URL of a server that shows a certified block of `chain`, or one that cites it. A claim alone
/// does not count, because one faulty server could then keep a new chain from starting.
async fn find_holder(network: &Network, chain: ChainId, options: &ClientOptions) -> Option<String> {
    let committees = &CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
    let network_id = network.genesis.id();
    let ask_gateway = async |url: &String| {
        let client =
            (GatewayClient::new(url, network_id, options).ok()?).with_committees(committees);
        let tips = client.list_chain_tips().await.ok()?;
        let height = tips.iter().find(|tip| tip.chain == chain)?.height.max(1);
        let segment = client
            .get_blocks(chain, height, Duration::ZERO)
            .await
            .ok()??;
        segment
            .get_header_proof(0)?
            .verify(committees, chain)
            .ok()?;
        Some(url.clone())
    };
    let ask_node = async |url: &String, node_chain| {
        let client = NodeClient::new(url, network_id, options)
            .ok()?
            .with_committees(committees);
        let response = (client.call_recovery(&RecoveryRequest::GetStatus, Duration::ZERO)).await;
        let Ok(RecoveryResponse::Status(status)) = response else {
            return None;
        };
        let proof = status.head?;
        let header = proof.verify(committees, node_chain).ok()?;
        (node_chain == chain || header.get_cited_branch(chain).view > 0).then(|| url.clone())
    };
    let mut answers = FuturesUnordered::new();
    answers.extend((network.gateways.iter()).map(|url| ask_gateway(url).boxed_local()));
    for node_chain in [chain]
        .into_iter()
        .chain(list_citing_chains(&network.genesis, chain))
    {
        let endpoints = network.list_endpoints(node_chain).into_iter();
        answers.extend(endpoints.map(|node| ask_node(&node.api_url, node_chain).boxed_local()));
    }
    answers.filter_map(std::future::ready).next().await
}
