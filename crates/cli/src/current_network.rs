//! Adds to a network file what the ledger has recorded since it was written (rule CONFIG-3).
//!
//! Every command that lists chains or seats calls this, because older network files stay valid.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use shardnote_api::{
    ClientOptions, GatewayClient, GrpcTransport, fetch_configurations,
    recovery::{RecoveryRequest, RecoveryResponse},
};
use shardnote_command::{get_unix_time_ms, probe::connect_to_node};
use shardnote_protocol::{
    certificate::HeaderProof, chain::ChainId, committee_tracker::CommitteeTracker, header::Header,
    network::Network,
};

/// Who shows the root's newest block.
#[derive(Clone, Copy)]
pub(crate) enum Servers<'a> {
    /// Their URLs.
    Gateways(&'a [String]),
    RootNodes,
}

/// Returns the unverified head of the node at `url`, which also shows it while its chain is stopped.
async fn fetch_head(
    network: &Network,
    committees: &CommitteeTracker,
    url: &str,
    options: &ClientOptions,
) -> Result<HeaderProof> {
    let client = connect_to_node(network, url, options)?.with_committees(committees);
    match client
        .call_recovery(&RecoveryRequest::GetStatus, Duration::ZERO)
        .await?
    {
        RecoveryResponse::Status(status) => status.head.context("it has no block"),
        _ => bail!("it gives no status"),
    }
}

/// Makes the genesis of `network` adopt the configurations of the most recent root block that a server proves.
pub(crate) async fn learn_configurations(
    network: &Network,
    servers: Servers<'_>,
    options: &ClientOptions,
) -> Result<()> {
    let urls = match servers {
        Servers::Gateways(urls) => Vec::from_iter(urls),
        Servers::RootNodes => Vec::from_iter(
            (network.list_endpoints(ChainId::Root).into_iter()).map(|node| &node.api_url),
        ),
    };
    let fetch_tip = async |url: &&String| -> Result<(Header, Network)> {
        // A server that a restore has left behind proves undone configurations, so each gets a genesis of its own.
        let copy = network.limit_configurations(u64::MAX);
        let committees = CommitteeTracker::new(copy.genesis.clone(), &copy.key_changes);
        let (proof, options) = match servers {
            Servers::Gateways(_) => {
                let client = GatewayClient::new(url, copy.genesis.id(), options)?;
                (
                    client
                        .with_committees(&committees)
                        .get_network_status()
                        .await?
                        .proof,
                    options.clone(),
                )
            }
            Servers::RootNodes => {
                let proof = fetch_head(&copy, &committees, url, options).await?;
                // Nodes are on their operators' own networks, so no proxy applies.
                (
                    proof,
                    ClientOptions {
                        socks5_proxy: None,
                        ..options.clone()
                    },
                )
            }
        };
        proof.verify_tip(&committees, ChainId::Root)?;
        if let Some(stamp) = proof.header.stamp() {
            let transport = GrpcTransport::new(url, copy.genesis.id(), &options)?;
            fetch_configurations(&transport, &copy.genesis, stamp).await?;
        }
        Ok((proof.header, copy))
    };
    let (results, now_ms) = (
        join_all(urls.iter().map(fetch_tip)).await,
        get_unix_time_ms(),
    );
    let newest = (results.iter().flatten()).max_by_key(|(header, _)| header.get_recency(now_ms));
    let Some((_, copy)) = newest else {
        let failures = (urls.iter().zip(&results))
            .filter_map(|(url, result)| Some(format!("{url}: {}", result.as_ref().err()?)));
        bail!(
            "cannot learn the current configuration, because no server shows the root's newest block: {}",
            Vec::from_iter(failures).join("; ")
        );
    };
    Ok((network.genesis).restore_configurations(copy.genesis.list_configurations())?)
}

/// Returns `network` with the configurations and the key changes that its nodes prove, for a recovery. A
/// chain whose nodes show no block keeps what the file has, and the recovery lists those nodes.
pub(crate) async fn learn_from_nodes(
    mut network: Network,
    options: &ClientOptions,
) -> Result<Network> {
    if let Err(error) = learn_configurations(&network, Servers::RootNodes, options).await {
        tracing::warn!("{error}");
    }
    let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
    let verify_head = async |chain, url| -> Result<()> {
        fetch_head(&network, &committees, url, options)
            .await?
            .verify(&committees, chain)?;
        Ok(())
    };
    let nodes = (network.genesis.list_chains()).flat_map(|chain| {
        (network.list_endpoints(chain).into_iter()).map(move |node| (chain, node))
    });
    join_all(nodes.map(|(chain, node)| verify_head(chain, &node.api_url))).await;
    if let Some(changes) = committees.take_update() {
        network.set_key_changes(changes.into_iter().map(|known| known.change).collect())?;
    }
    Ok(network)
}
