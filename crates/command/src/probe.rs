//! Status requests to nodes and gateways, with a short timeout.

use std::time::Duration;

use anyhow::Result;
use shardnote_api::{ApiError, ChainTip, ClientOptions, GatewayClient, NodeClient, NodeStatus};
use shardnote_health::{Health, NodeHealth};
use shardnote_protocol::{
    chain::ChainId, committee_tracker::CommitteeTracker, compact::NetworkStatus, network::Network,
};

/// The number of status requests in progress at once.
pub const STATUS_CONCURRENCY: usize = 128;
/// A node that lacks half of its history passes with a probability of 2^-16.
const HISTORY_SAMPLE_COUNT: u64 = 16;
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

fn shorten_timeouts(options: ClientOptions) -> ClientOptions {
    ClientOptions {
        connect_timeout: STATUS_TIMEOUT,
        request_timeout: STATUS_TIMEOUT,
        ..options
    }
}

/// Returns a client of the gateway at `url`.
pub fn connect_to_gateway(
    network: &Network,
    url: &str,
    options: &ClientOptions,
) -> Result<GatewayClient, ApiError> {
    GatewayClient::new(
        url,
        network.genesis.id(),
        &shorten_timeouts(options.clone()),
    )
}

/// Returns a client of the node at `url`. Nodes are on their operators' own networks, so no proxy of
/// `options` applies.
pub fn connect_to_node(
    network: &Network,
    url: &str,
    options: &ClientOptions,
) -> Result<NodeClient, ApiError> {
    let options = ClientOptions {
        socks5_proxy: None,
        ..shorten_timeouts(options.clone())
    };
    NodeClient::new(url, network.genesis.id(), &options)
}

/// Returns the status of the node at `url`.
pub async fn fetch_node_status(
    network: &Network,
    url: &str,
    options: &ClientOptions,
) -> Result<NodeStatus, ApiError> {
    connect_to_node(network, url, options)?.get_status().await
}

/// Returns the health that the node at `url` reports, unless it holds another seat than `signer_index` of `chain`.
pub async fn fetch_node_health(
    network: &Network,
    url: &str,
    options: &ClientOptions,
    chain: ChainId,
    signer_index: u8,
) -> Result<NodeHealth, ApiError> {
    connect_to_node(network, url, options)?
        .get_member_health(chain, signer_index)
        .await
}

/// Fails unless the node at `url` serves blocks of `chain` at random heights up to `max_height`.
pub async fn sample_node_history(
    network: &Network,
    url: &str,
    options: &ClientOptions,
    chain: ChainId,
    max_height: u64,
) -> Result<(), ApiError> {
    let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
    let client = connect_to_node(network, url, options)?;
    for _ in 0..HISTORY_SAMPLE_COUNT.min(max_height) {
        let height = rand::random_range(1..=max_height);
        (client.verify_stored_block(&committees, chain, height, crate::get_unix_time_ms())).await?;
    }
    Ok(())
}

/// Returns the health that the gateway at `url` reports.
pub async fn fetch_gateway_health(
    network: &Network,
    url: &str,
    options: ClientOptions,
) -> Result<Health, ApiError> {
    let client = GatewayClient::new(url, network.genesis.id(), &shorten_timeouts(options))?;
    client.get_health().await
}

/// Returns the newest block of each chain that the gateway at `url` claims to have.
pub async fn fetch_chain_tips(
    network: &Network,
    url: &str,
    options: ClientOptions,
) -> Result<Vec<ChainTip>, ApiError> {
    let client = GatewayClient::new(url, network.genesis.id(), &shorten_timeouts(options))?;
    client.list_chain_tips().await
}

/// Returns the gateway's newest seal, verified.
pub async fn fetch_network_status(
    network: &Network,
    url: &str,
    options: ClientOptions,
) -> Result<NetworkStatus> {
    let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
    let status = GatewayClient::new(url, network.genesis.id(), &shorten_timeouts(options))?
        .with_committees(&committees)
        .get_network_status()
        .await?;
    status.verify(&committees)?;
    Ok(status)
}
