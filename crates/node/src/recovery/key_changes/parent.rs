//! Learns the keys of the parent chain from a gateway, if no node of that chain can announce them.

use crate::{
    membership::PeerId,
    replica::Replica,
    runtime::{Runtime, get_time_ms},
};
use commonware_macros::select;
use shardnote_api::{ApiError, GatewayClient};
use shardnote_history::verify_segments;
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker};
use std::time::Duration;

/// A node that receives no seal for this long asks a gateway whether its parent has new keys.
const MAX_PARENT_SILENCE_EPOCH_COUNT: u32 = 10;

/// Rule SEAT-4: learns the changes that the certificate of the newest block of `chain` on `gateway` names.
async fn verify_gateway_tip(
    context: &impl Runtime,
    committees: &CommitteeTracker,
    gateway: &GatewayClient,
    chain: ChainId,
) -> Result<(), ApiError> {
    let gateway = gateway.clone().with_committees(committees);
    let mut tips = gateway.list_chain_tips().await?.into_iter();
    let Some(tip) = tips.find(|tip| tip.chain == chain && tip.height > 0) else {
        return Ok(());
    };
    let segment = (gateway.get_blocks(chain, tip.height, Duration::ZERO)).await?;
    let (segments, now_ms) = (Vec::from_iter(segment), get_time_ms(context));
    let result = verify_segments(segments, committees, chain, tip.height, now_ms);
    result.map(drop).map_err(|error| ApiError::InvalidResponse {
        detail: error.to_string(),
    })
}

/// Rule SEAT-7: asks the gateways in turn for the parent's keys while that sends no seal. A committee
/// that knows fewer than 4 of them cannot receive enough announcements, and its state cites none.
pub(in crate::recovery) async fn learn_parent_keys<T>(
    context: &impl Runtime,
    replica: &Replica,
) -> T {
    let PeerId { chain, index } = replica.membership.local_peer;
    let parent = replica.membership.genesis.get_parent(chain);
    let mut gateways = replica.gateways.iter().cycle().skip(index.into());
    while let Some(parent) = parent.filter(|_| !replica.gateways.is_empty()) {
        let interval = replica.timeouts().epoch * MAX_PARENT_SILENCE_EPOCH_COUNT;
        let seal_height = replica.chain.received_seal_height();
        context.sleep(interval).await;
        if replica.chain.received_seal_height() == seal_height
            && let Some(gateway) = gateways.next()
        {
            select! {
                result = verify_gateway_tip(context, &replica.committees, gateway, parent) => {
                    if let Err(error) = result {
                        tracing::debug!(%parent, %error, "a gateway proves no keys of the parent");
                    }
                },
                _ = context.sleep(interval) => {},
            }
        }
    }
    std::future::pending().await
}
