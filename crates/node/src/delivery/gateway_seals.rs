//! Rule RELAY-2: a shard takes seals from the gateways while its zone relays none.
//!
//! A mint moves the shard's ledger time to that of its seal. After a long outage of the zone, that step
//! would expire the anchor of every transaction that is being proved or saved (rule ANCHOR-3).

use super::NewestSeal;
use crate::{FinalizedChain, runtime::Runtime};
use commonware_macros::select;
use shardnote_api::GatewayClient;
use shardnote_protocol::{
    certificate::HeaderProof, chain::ChainId, committee_tracker::CommitteeTracker,
};
use std::{sync::Arc, time::Duration};

/// The timeout of one request.
const TIMEOUT_EPOCH_COUNT: u32 = 2;
/// The pause between the two requests to one gateway. A running root seals at least once in each epoch.
const CONFIRMATION_EPOCH_COUNT: u32 = 2;

pub(crate) struct GatewaySealFollower {
    pub gateways: Vec<GatewayClient>,
    pub committees: Arc<CommitteeTracker>,
    pub chain: FinalizedChain,
    pub seal: Arc<NewestSeal>,
}

impl GatewaySealFollower {
    /// Fetches a seal whenever none has arrived for a third of `anchor_window`, so a mint advances ledger time
    /// by at most two thirds of it. The gateways are asked in turn, from the one at `first_index`.
    pub async fn run(self, context: impl Runtime, first_index: usize) {
        let window = Duration::from_millis(self.committees.genesis().timing.anchor_window_ms);
        let mut gateways = self.gateways.iter().cycle().skip(first_index);
        loop {
            let epoch = self.seal.epoch();
            context.sleep(window / 3).await;
            for _ in &self.gateways {
                if self.seal.epoch() == epoch
                    && let Some(gateway) = gateways.next()
                    && let Some(proof) = self.fetch_confirmed_seal(&context, gateway).await
                {
                    let configurations = self.chain.configurations();
                    configurations.observe_header(self.committees.genesis(), &proof.header);
                    self.seal.replace_seal(Arc::new(proof));
                }
            }
        }
    }

    /// Returns a new seal after which the root has run for an epoch, so that every gateway can have its
    /// blocks (rule RELAY-1).
    async fn fetch_confirmed_seal(
        &self,
        context: &impl Runtime,
        gateway: &GatewayClient,
    ) -> Option<HeaderProof> {
        let proof = self.fetch_new_seal(context, gateway).await?;
        let epoch_ms = self.committees.genesis().timing.epoch_ms;
        (context.sleep(Duration::from_millis(epoch_ms) * CONFIRMATION_EPOCH_COUNT)).await;
        let later = self.fetch_new_seal(context, gateway).await?;
        let min_time_ms = proof.header.active_time_ms()? + epoch_ms;
        (later.header.active_time_ms()? >= min_time_ms).then_some(proof)
    }

    /// Returns the verified newest seal of `gateway`, if the shard could mint it.
    async fn fetch_new_seal(
        &self,
        context: &impl Runtime,
        gateway: &GatewayClient,
    ) -> Option<HeaderProof> {
        let gateway = gateway.clone().with_committees(&self.committees);
        let epoch = Duration::from_millis(self.committees.genesis().timing.epoch_ms);
        let result = select! {
            result = gateway.get_network_status() => result,
            _ = context.sleep(epoch * TIMEOUT_EPOCH_COUNT) => return None,
        };
        let proof = result
            .inspect_err(|error| tracing::debug!(%error, "RELAY-2: a gateway sends no seal"))
            .ok()?
            .proof;
        let head = self.chain.head();
        let (header, branch) = (&head.state.header, ChainId::Root);
        let minted_epoch = header.shard_summary()?.1.minted_epoch;
        // Padding with descendants could overfill a shard block.
        let is_usable = proof.header.height > self.seal.epoch().max(minted_epoch)
            && proof.descendants.is_empty()
            && proof.verify(&*self.committees, ChainId::Root).is_ok()
            && header.get_cited_branch(branch).check_proof(&proof).is_ok();
        is_usable.then_some(proof)
    }
}
