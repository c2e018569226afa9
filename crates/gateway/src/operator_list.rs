//! Spreads the signed operator list to the servers that missed its publication.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardnote_api::server::OperatorRegistry;
use shardnote_api::{ClientOptions, GrpcTransport, ListMessage, Transport};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, Genesis};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::GatewayError;
use crate::committee::Committees;

const ROUND_EPOCH_COUNT: u64 = 10;

/// In each round, compares lists with one gateway, and with one node of every chain.
pub async fn spread_operator_list(
    registry: Arc<OperatorRegistry>,
    committees: Arc<Committees>,
    genesis: Arc<Genesis>,
) -> Result<Infallible, GatewayError> {
    let round_duration = Duration::from_millis(genesis.timing.epoch_ms * ROUND_EPOCH_COUNT);
    let mut round_index = usize::from(RandomState::new().hash_one(()) as u16);
    loop {
        round_index += 1;
        let list = registry.list();
        let urls = Vec::from_iter(list.operators.iter().flat_map(|operator| &operator.urls));
        let gateway = (urls.get(round_index % urls.len().max(1)))
            .and_then(|url| GrpcTransport::new(url, genesis.id(), &ClientOptions::default()).ok());
        let chains = genesis.list_chains().filter(|_| list.sequence() > 0);
        let committees = Vec::from_iter(chains.map(|chain| committees.get_committee(chain)));
        let mut servers = Vec::from_iter(gateway.as_ref().map(|gateway| gateway as &dyn Transport));
        for committee in &committees {
            servers.push(committee.clients[round_index % COMMITTEE_SIZE].transport());
        }
        let comparisons = join_all(
            servers
                .into_iter()
                .map(|server| compare_lists(&registry, server)),
        );
        drop(tokio::join!(
            timeout(round_duration, comparisons),
            sleep(round_duration)
        ));
    }
}

/// Gives the newer list to whichever side has the older one. A later round repeats what fails.
async fn compare_lists(registry: &Arc<OperatorRegistry>, server: &dyn Transport) -> Option<()> {
    let own_list = registry.list();
    let mut message = ListMessage::from(own_list.sequence());
    let reply = message.exchange_with(server).await.ok()?;
    if let Some(list) = reply.list {
        let registry = registry.clone();
        if let Err(error) = spawn_blocking(move || registry.adopt_list(list))
            .await
            .ok()?
        {
            tracing::warn!(%error, "a server sent an operator list that cannot be adopted");
        }
    } else if reply.sequence < message.sequence {
        message.list = Some(Arc::unwrap_or_clone(own_list));
        message.exchange_with(server).await.ok()?;
    }
    Some(())
}
