//! What `propose` asks the nodes of a committee.

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_api::ClientOptions;
use shardnote_command::probe::connect_to_node;
use shardnote_protocol::{certificate::HeaderProof, chain::ChainId, network::Network};

use super::rules::verify_change_proof;

/// Returns the first head of a node whose votes name the last change of `chain`, or `None` if no node
/// that answers has one.
pub(super) async fn fetch_change_proof(
    network: &Network,
    chain: ChainId,
    options: &ClientOptions,
) -> Result<Option<HeaderProof>> {
    let mut requests = FuturesUnordered::new();
    for endpoint in network.list_endpoints(chain) {
        let client = connect_to_node(network, &endpoint.api_url, options)?;
        requests.push(async move { client.get_head().await });
    }
    while let Some(response) = requests.next().await {
        if let Ok(head) = response
            && verify_change_proof(&head.proof, network, chain).is_ok()
        {
            return Ok(Some(head.proof));
        }
    }
    Ok(None)
}
