//! Rules CONFIG-1 to CONFIG-4: operators add shards and zones while the other faults go on.
//!
//! No old node gets a new network file, so each learns the configurations again after a loss of its data.

use futures::{FutureExt, future::LocalBoxFuture};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha20Rng;
use shardnote_api::recovery::RecoveryRequest;
use shardnote_node::PeerId;
use shardnote_protocol::{
    chain::ChainId,
    configuration::Configuration,
    genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT},
    recovery::RecordSummary,
};
use shardnote_recovery::Endpoints;

use super::Nodes;

/// After this time, the operators submit their proposal to another node.
const SUBMIT_INTERVAL_MS: u64 = 500;

pub(super) struct GrowthProcedure {
    rng: ChaCha20Rng,
    /// The configurations that the root has not recorded yet.
    remaining_count: usize,
    next_submit_ms: u64,
    proposal: Option<Configuration>,
    submission: Option<LocalBoxFuture<'static, ()>>,
}

impl Nodes {
    /// Draws one or two configurations, and the time of the first.
    pub fn plan_growth(&mut self, mut rng: ChaCha20Rng, start_ms: u64, traffic_ms: u64) {
        self.growth = Some(GrowthProcedure {
            remaining_count: rng.random_range(1..=2),
            next_submit_ms: start_ms + rng.random_range(0..=traffic_ms / 2),
            proposal: None,
            submission: None,
            rng,
        });
    }

    pub(super) fn count_growth_steps(&self) -> usize {
        (self.growth.as_ref()).map_or(0, |growth| growth.remaining_count)
    }

    /// Tells whether every correct node has the newest stamp, and the root shows no shard as pending.
    pub fn is_growth_complete(&self) -> bool {
        let genesis = &self.keys.genesis;
        let mut nodes = (genesis.list_chains()).flat_map(|chain| self.list_correct_nodes(chain));
        self.growth.is_none()
            || nodes.all(|(_, node)| {
                let state = node.chain.head().state.clone();
                state.header.stamp() == Some(&genesis.newest_stamp())
                    && !(state.shard_statuses().iter()).any(|status| genesis.is_pending(status))
            })
    }

    pub async fn advance_growth(&mut self, now_ms: u64) {
        let Some(mut growth) = self.growth.take_if(|growth| growth.remaining_count > 0) else {
            return;
        };
        if let Some(configuration) = growth.proposal.take_if(|next| self.is_recorded(next)) {
            self.start_new_chains(&configuration, &mut growth.rng).await;
            growth.remaining_count -= 1;
            growth.next_submit_ms = now_ms + growth.rng.random_range(0..3000);
        } else if now_ms >= growth.next_submit_ms {
            self.submit_proposal(&mut growth);
            growth.next_submit_ms = now_ms + SUBMIT_INTERVAL_MS;
        }
        (growth.submission).take_if(|submission| submission.now_or_never().is_some());
        self.growth = Some(growth);
    }

    fn is_recorded(&self, configuration: &Configuration) -> bool {
        self.list_correct_nodes(ChainId::Root).any(|(_, node)| {
            node.chain.head().state.header.configuration_number() >= configuration.number
        })
    }

    /// The seats approve again each time, because a key change or a recovery may have voided their approvals.
    fn submit_proposal(&mut self, growth: &mut GrowthProcedure) {
        let GrowthProcedure { rng, proposal, .. } = growth;
        let configuration = proposal.get_or_insert_with(|| {
            let zone = rng.random_range(0..=self.keys.genesis.zone_count() as u8);
            self.keys.propose_growth(&[zone]).configuration
        });
        let records = (self.list_correct_nodes(ChainId::Root))
            .filter_map(|(_, node)| node.chain.head().state.header.last_record().cloned());
        let root_record = records
            .max_by_key(RecordSummary::first_view)
            .map(|record| record.digest);
        let approved = (self.keys).approve_changes(configuration.changes.clone(), root_record);
        let request = RecoveryRequest::RecordConfiguration(Box::new(approved));
        let (endpoints, index) = (
            self.cluster.create_endpoints(),
            rng.random_range(0..COMMITTEE_SIZE as u8),
        );
        let submit = async move { drop(endpoints.call_node(ChainId::Root, index, request).await) };
        growth.submission = Some(submit.boxed_local());
    }

    /// Up to 3 nodes of each new committee never start.
    async fn start_new_chains(&mut self, configuration: &Configuration, rng: &mut ChaCha20Rng) {
        let genesis = self.keys.genesis.clone();
        (genesis.restore_configurations([configuration])).expect("the root has recorded it");
        for (chain, seeds) in &self.keys.node_seeds {
            (self.cluster.network.node_seeds.entry(*chain)).or_insert_with(|| seeds.clone());
        }
        let peers = self.cluster.add_new_nodes();
        for committee in peers.chunks(COMMITTEE_SIZE) {
            let chain = committee[0].chain;
            let members = &genesis.get_committee(chain).expect("it is new").members;
            let absent_count = rng.random_range(0..=MAX_FAULTY_COUNT);
            let absent_peers: Vec<&PeerId> = committee.iter().sample(rng, absent_count);
            for peer in committee.iter().filter(|peer| !absent_peers.contains(peer)) {
                (self.network).replace_key(*peer, &members[usize::from(peer.index)]);
                self.start_node(*peer).await;
            }
            self.count_fault(match chain {
                ChainId::Zone(_) => "added_zone",
                _ => "added_shard",
            });
        }
    }
}
