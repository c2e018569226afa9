//! Chooses the home shard of a new wallet. No request depends on the choice until the wallet is created.

use rand::{Rng, seq::IndexedRandom};
use shardnote_protocol::{
    chain::ShardId, committee_tracker::CommitteeTracker, compact::NetworkStatus, genesis::Genesis,
    header::ShardStatus,
};

use crate::{
    error::{Result, WalletError},
    gateways::{Gateways, fail_over},
};

/// Returns the status of all shards, and makes the genesis of `committees` learn its configurations.
pub(crate) async fn fetch_network_status(
    gateways: &Gateways,
    committees: &CommitteeTracker,
) -> Result<NetworkStatus> {
    fail_over(gateways.list_by_preference(), |gateway| async move {
        let call = gateway.retry_while_overloaded(|| gateway.client.get_network_status());
        let status = call.await?;
        status.verify(committees)?;
        // A gateway that withholds a configuration would hide shards and weights.
        let height = status.proof.header.height;
        (committees
            .genesis()
            .get_stamp(status.proof.header.configuration_number()))
        .map_err(|_| crate::error::GatewayFault::Withheld {
            kind: "configuration",
            height,
        })?;
        Ok(status)
    })
    .await
}

/// Draws a shard that is not pending, with a probability in proportion to its weight.
pub(crate) async fn choose_shard(
    gateways: &Gateways,
    committees: &CommitteeTracker,
) -> Result<ShardId> {
    let status = fetch_network_status(gateways, committees).await?;
    draw_shard(committees.genesis(), &status.shards, &mut rand::rng()).ok_or_else(|| {
        WalletError::from_invalid_argument(
            "no shard accepts new members: each has weight=0 or has not started. Try again later, or name a shard",
        )
    })
}

fn draw_shard(genesis: &Genesis, statuses: &[ShardStatus], rng: &mut impl Rng) -> Option<ShardId> {
    let get_weight = |status: &ShardStatus| match genesis.is_pending(status) {
        true => 0,
        false => u32::from(genesis.get_shard_weight(status.shard)),
    };
    Some(statuses.choose_weighted(rng, get_weight).ok()?.shard)
}
