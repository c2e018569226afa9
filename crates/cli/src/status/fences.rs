//! Asks the gateways for a read fence of each shard, as a wallet does before every answer.

use std::{collections::BTreeSet, time::Duration};

use futures::future::{join_all, select_ok};
use shardnote_api::{ApiError, ClientOptions, GatewayClient};
use shardnote_command::probe::connect_to_gateway;
use shardnote_protocol::{chain::ShardId, fence::FenceRequest, network::Network};

/// One more than a gateway waits for votes.
const TIMEOUT_EPOCH_COUNT: u32 = 6;

/// Returns those of `shards` for which each gateway at `urls` answers that it has no fence.
pub(super) async fn list_shards_without_fences(
    network: &Network,
    options: &ClientOptions,
    urls: impl Iterator<Item = &String>,
    shards: impl Iterator<Item = ShardId>,
) -> BTreeSet<ShardId> {
    let clients =
        Vec::from_iter(urls.filter_map(|url| connect_to_gateway(network, url, options).ok()));
    if clients.is_empty() {
        return BTreeSet::new();
    }
    let wait = Duration::from_millis(network.genesis.timing.epoch_ms) * TIMEOUT_EPOCH_COUNT;
    let ask_gateway = async |client: &GatewayClient, shard| {
        let request = FenceRequest {
            shard,
            nonce: rand::random(),
        };
        match client.get_fence(&request, wait).await {
            Err(error @ ApiError::NotFound { .. }) => Err(error),
            // Any other failure says nothing about the shard's nodes.
            _ => Ok(()),
        }
    };
    let ask_all_gateways = async |shard| {
        let calls = (clients.iter()).map(|client| Box::pin(ask_gateway(client, shard)));
        select_ok(calls).await.is_err().then_some(shard)
    };
    (join_all(shards.map(ask_all_gateways))
        .await
        .into_iter()
        .flatten())
    .collect()
}
