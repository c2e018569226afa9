//! Asks gateways for their chain tips and for the status of all shards.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_api::ChainTip;
use shardnote_protocol::chain::ChainId;

use crate::{context::Context, error::GatewayFault, gateways::Gateway, store::ShardStatuses};

/// How long a gateway may take to report its tips, unless its proxy may take longer.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// A gateway's claimed tip of the home shard, and its verified statuses.
type Probe = (ChainTip, Option<ShardStatuses>);

/// Returns one result for each of `gateways`.
pub(super) async fn probe_gateways(
    context: &Context,
    gateways: &[Arc<Gateway>],
    grace_period: Duration,
) -> Vec<Result<Probe, GatewayFault>> {
    let timeout =
        (gateways.iter().map(|gateway| gateway.proxy_timeout)).fold(PROBE_TIMEOUT, Duration::max);
    let mut results = Vec::new();
    let mut probes = FuturesUnordered::new();
    for (index, gateway) in gateways.iter().enumerate() {
        results.push(Err(GatewayFault::Timeout(timeout)));
        probes.push(async move { (index, probe_gateway(context, gateway).await) });
    }
    let mut deadline = context.clock.monotonic_time() + timeout;
    while let Some(Some((index, result))) = context.clock.run_until(deadline, probes.next()).await {
        if result.is_ok() {
            deadline = deadline.min(context.clock.monotonic_time() + grace_period);
        }
        results[index] = result;
    }
    results
}

async fn probe_gateway(context: &Context, gateway: &Gateway) -> Result<Probe, GatewayFault> {
    let client = &gateway.client;
    let (tips, status) = futures::join!(
        gateway.retry_while_overloaded(|| client.list_chain_tips()),
        gateway.retry_while_overloaded(|| client.get_network_status())
    );
    let home_chain = ChainId::Shard(context.shard());
    let home_tip = tips?
        .into_iter()
        .find(|tip| tip.chain == home_chain && !tip.is_unknown());
    // Without the root, a gateway still serves same-shard payments.
    let status = status.ok();
    if let Some(status) = &status {
        status.verify(context.committees())?;
    }
    let home_tip = home_tip.ok_or(GatewayFault::Withheld {
        kind: "block",
        height: 1,
    })?;
    Ok((home_tip, status.map(ShardStatuses::new)))
}
