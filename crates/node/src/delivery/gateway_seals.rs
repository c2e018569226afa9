//! Rule RELAY-2: a shard takes seals from the gateways while its zone relays none.
//!
//! A mint moves the shard's ledger time to that of its seal. After a long outage of the zone, that step
//! would expire the anchor of every transaction that is being proved or saved (rule ANCHOR-3).

use super::NewestSeal;
use crate::{FinalizedChain, runtime::Runtime};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use shardnote_api::GatewayClient;
use shardnote_protocol::{
    certificate::HeaderProof, chain::ChainId, committee_tracker::CommitteeTracker, header::Header,
};
use std::{sync::Arc, time::Duration};

/// The timeout of one request.
const TIMEOUT_EPOCH_COUNT: u32 = 2;
/// The pause between the two requests to one gateway. A running root seals at least once in each epoch.
const CONFIRMATION_EPOCH_COUNT: u32 = 2;

/// The last verified seal from a gateway. A restore may have undone it, so it hides none of the zone's, and
/// the node learns no configuration from it.
#[derive(Default)]
pub(crate) struct GatewaySeal(Mutex<Option<Arc<HeaderProof>>>);

impl GatewaySeal {
    /// Returns the seal if a child of the shard block `parent` may mint it.
    pub fn find_mint(&self, parent: &Header) -> Option<Arc<HeaderProof>> {
        self.0
            .lock()
            .clone()
            .filter(|proof| is_mintable(parent, proof))
    }
}

/// Tells whether `proof` is a new seal of the branch whose record the shard block `parent` has accepted. Its
/// view does not show that, because two restores can use the same views (rule RESTART-4).
fn is_mintable(parent: &Header, proof: &HeaderProof) -> bool {
    let branch = parent.get_cited_branch(ChainId::Root);
    (parent.shard_summary()).is_some_and(|(_, summary)| proof.header.height > summary.minted_epoch)
        && proof.header.last_record() == branch.accepted_record.as_ref()
        && branch.check_proof(proof).is_ok()
}

pub(crate) struct GatewaySealFollower {
    pub gateways: Vec<GatewayClient>,
    pub committees: Arc<CommitteeTracker>,
    pub chain: FinalizedChain,
    pub zone_seal: Arc<NewestSeal>,
    pub gateway_seal: Arc<GatewaySeal>,
}

impl GatewaySealFollower {
    /// Fetches a seal whenever the zone has sent none for a third of `anchor_window`, so a mint advances ledger time
    /// by at most two thirds of it. The gateways are asked in turn, from the one at `first_index`.
    pub async fn run(self, context: impl Runtime, first_index: usize) {
        let window = Duration::from_millis(self.committees.genesis().timing.anchor_window_ms);
        let mut gateways = self.gateways.iter().cycle().skip(first_index);
        loop {
            let epoch = self.zone_seal.epoch();
            context.sleep(window / 3).await;
            for _ in &self.gateways {
                if self.zone_seal.epoch() == epoch
                    && let Some(gateway) = gateways.next()
                    && let Some(proof) = self.fetch_confirmed_seal(&context, gateway).await
                {
                    *self.gateway_seal.0.lock() = Some(Arc::new(proof));
                    break;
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
        // Padding with descendants could overfill a shard block.
        let is_usable = proof.descendants.is_empty()
            && is_mintable(&self.chain.head().state.header, &proof)
            && proof.verify(&*self.committees, ChainId::Root).is_ok();
        is_usable.then_some(proof)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use shardnote_ledger::testing::TestLedger;
    use shardnote_protocol::{chain::ShardId, testing::TestNetwork};

    /// Both restores use the same first view, and each branch then has 3 more seals.
    #[test]
    fn a_shard_mints_no_seal_of_a_branch_that_a_restore_has_undone() {
        let mut original = TestLedger::new(TestNetwork::new(1, 1, 1));
        original.advance_epoch(&[]);
        let [mut undone, mut current] = [original.clone(), original.clone()];
        undone.restore_chains(1);
        current.restore_chains(2);
        let parent = current.chains[&ChainId::Shard(ShardId(0))]
            .state
            .header
            .clone();
        let outcomes = [original, undone, current].map(|mut ledger| {
            (0..3).for_each(|_| ledger.advance_epoch(&[]));
            let proof = ledger.certify_block(ledger.chains[&ChainId::Root].blocks.last().unwrap());
            GatewaySeal(Mutex::new(Some(proof)))
                .find_mint(&parent)
                .is_some()
        });
        assert_eq!(outcomes, [false, false, true]);
    }
}
