//! Rule RESTART-1: a committee loses 4 to 6 logs, and its operators sign and apply a record.
//!
//! Four correct nodes keep their logs and data, so the checker may require every saved block. The other
//! faults go on in all chains, but lose no further data of that committee.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use futures::{FutureExt, future::LocalBoxFuture};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha20Rng;
use shardnote_api::recovery::{Proposal, RecoveryRequest, encode_authorization};
use shardnote_node::{
    PeerId,
    testing::{ClusterEndpoints, DataImage, list_peers},
};
use shardnote_protocol::{
    chain::ChainId,
    genesis::{QUORUM_SIZE, WEAK_QUORUM_SIZE},
    recovery::UnknownCause,
    signature::SigningKey,
};
use shardnote_recovery::{Coordinator, Endpoints, RecoveryError};

use super::Nodes;
use crate::fault::choose_value;

/// The key of a recovery's nodes in [`Nodes::victims`], whose other keys are fault indexes.
const VICTIM_KEY: usize = usize::MAX;
const MAX_POLL_COUNT: u32 = 6;
const COMMAND_RETRY_DELAY_MS: u64 = 250;

pub(super) struct RecoveryProcedure {
    chain: ChainId,
    rng: ChaCha20Rng,
    next_loss_ms: u64,
    /// Each loss and each recovery is one step, so the chain is stopped while this is odd.
    step_count: usize,
    /// When the whole committee loses power, and the operators' command ends.
    interruption_ms: Option<u64>,
    /// The first four are correct and have their logs.
    signers: Vec<PeerId>,
    /// The last proposal that 7 nodes have signed.
    signed_proposal: Rc<RefCell<Option<Proposal>>>,
    command: Option<LocalBoxFuture<'static, Result<u64, RecoveryError>>>,
    /// When the operators may start their next command.
    next_command_ms: u64,
}

/// Removes the notarized blocks from `proposal`, as a faulty proposer may.
fn truncate_proposal(mut proposal: Proposal) -> Proposal {
    if let Some(first) = std::mem::take(&mut proposal.branch).blocks.first() {
        let (record, header) = (&mut proposal.record, &first.header);
        (record.base_height, record.base_digest) = (header.height - 1, header.parent);
        let views = record
            .abandoned_views
            .last_mut()
            .expect("a record abandons views");
        views.start = header.context.parent_view + 1;
    }
    proposal
}

/// Applies the signed proposal if there is one, and otherwise starts with a new one. The operators of a
/// truncated proposal check nothing, so only their nodes can refuse it.
async fn run_command(
    coordinator: Coordinator<'_, ClusterEndpoints>,
    keys: Vec<(PeerId, SigningKey)>,
    signed_proposal: Rc<RefCell<Option<Proposal>>>,
    is_truncated: bool,
) -> Result<u64, RecoveryError> {
    let stored = signed_proposal.borrow().clone();
    if let Some(proposal) = stored {
        let result = coordinator.apply_record(&proposal, Vec::new()).await;
        if let Err(RecoveryError::Unacceptable { .. } | RecoveryError::TooFewSigners { .. }) =
            result
        {
            signed_proposal.take();
        }
        return result;
    }
    let mut proposal = coordinator.propose_record(keys[0].0.chain, None).await?;
    if is_truncated {
        proposal = truncate_proposal(proposal);
    }
    for (peer, key) in &keys {
        if is_truncated {
            let (network_id, record) = (coordinator.committees.genesis().id(), &proposal.record);
            let (namespace, message) =
                encode_authorization(network_id, record, record.nonces[usize::from(peer.index)]);
            let request = RecoveryRequest::SignRecord(
                Box::new(proposal.clone()),
                key.sign(&namespace, &message),
            );
            (coordinator
                .endpoints
                .call_node(peer.chain, peer.index, request)
                .await)
                .ok();
        } else {
            coordinator
                .sign_record(&proposal, key, &UnknownCause::ALL)
                .await?;
        }
    }
    coordinator.collect_approvals(&proposal.record).await?;
    signed_proposal.replace(Some(proposal.clone()));
    coordinator.apply_record(&proposal, Vec::new()).await
}

impl Nodes {
    /// Draws whether the run has one or two recoveries, and the chain and time of the first.
    pub fn plan_recoveries(&mut self, mut rng: ChaCha20Rng, start_ms: u64, traffic_ms: u64) {
        let chains = Vec::from_iter(self.keys.genesis.list_chains());
        self.recovery = rng.random_ratio(1, 2).then(|| RecoveryProcedure {
            chain: choose_value(&chains, &mut rng),
            next_loss_ms: start_ms + rng.random_range(0..=traffic_ms / 2),
            step_count: choose_value(&[2, 4], &mut rng),
            interruption_ms: None,
            signers: Vec::new(),
            signed_proposal: Rc::default(),
            command: None,
            next_command_ms: 0,
            rng,
        });
    }

    pub(super) fn count_recovery_steps(&self) -> usize {
        self.recovery
            .as_ref()
            .map_or(0, |recovery| recovery.step_count)
    }

    pub(super) fn is_recovering(&self, chain: ChainId) -> bool {
        (self.recovery.as_ref())
            .is_some_and(|recovery| recovery.chain == chain && recovery.step_count % 2 == 1)
    }

    pub async fn advance_recovery(&mut self, now_ms: u64) {
        let Some(mut recovery) = self.recovery.take_if(|recovery| recovery.step_count > 0) else {
            return;
        };
        if recovery.step_count % 2 == 1 {
            self.operate_recovery(&mut recovery, now_ms).await;
        } else if now_ms >= recovery.next_loss_ms && self.is_undisturbed(recovery.chain) {
            self.lose_logs(&mut recovery, now_ms).await;
        }
        self.recovery = Some(recovery);
    }

    /// Tells whether no fault or procedure affects `chain`, and all its correct nodes have their data.
    fn is_undisturbed(&self, chain: ChainId) -> bool {
        let is_running = |peer| self.cluster.nodes.contains_key(&peer) && !self.is_victim(peer);
        let mut nodes = self.list_correct_nodes(chain);
        list_peers(chain).all(is_running)
            && !self.has_procedure(chain)
            && nodes.all(|(_, node)| node.chain.is_caught_up() && node.chain.has_full_history())
    }

    async fn lose_logs(&mut self, recovery: &mut RecoveryProcedure, now_ms: u64) {
        let (rng, mut peers) = (
            &mut recovery.rng,
            Vec::from_iter(list_peers(recovery.chain)),
        );
        peers.shuffle(rng);
        peers.sort_by_key(|peer| self.adversary.controls_node(*peer));
        peers[WEAK_QUORUM_SIZE..].shuffle(rng);
        let lost_peers = peers[rng.random_range(WEAK_QUORUM_SIZE..QUORUM_SIZE)..].to_vec();
        tracing::debug!(now_ms, ?lost_peers, "losing logs");
        let stopped_peers = if rng.random() { &peers } else { &lost_peers };
        let stopped_peers = self.crash_nodes(stopped_peers.clone()).await;
        for peer in lost_peers {
            let wipes_data = rng.random() && !self.has_damaged_history(peer.chain);
            let disk = self.cluster.disks.get_mut(&peer).expect("the node exists");
            disk.log = Arc::default();
            if wipes_data {
                disk.restore_data(DataImage::default());
            }
            self.record_lost_data(peer);
        }
        for peer in stopped_peers {
            self.start_node(peer).await;
        }
        self.victims.insert(VICTIM_KEY, peers.clone());
        // Byzantine signers may withhold their votes afterwards, so 7 correct nodes sign.
        peers.sort_by_key(|peer| self.adversary.controls_node(*peer));
        recovery.signers = peers[..QUORUM_SIZE].to_vec();
        recovery.interruption_ms =
            (rng.random::<bool>()).then(|| now_ms + rng.random_range(100..5000));
        recovery.signed_proposal.take();
        recovery.step_count -= 1;
    }

    /// Polls the operators' command, and repeats it until it succeeds.
    async fn operate_recovery(&mut self, recovery: &mut RecoveryProcedure, now_ms: u64) {
        if recovery
            .interruption_ms
            .take_if(|time_ms| *time_ms <= now_ms)
            .is_some()
        {
            recovery.command = None;
            self.reboot_nodes(list_peers(recovery.chain).collect())
                .await;
            self.count_fault("interrupted_recovery");
        }
        if now_ms < recovery.next_command_ms {
            return;
        }
        let command = recovery.command.get_or_insert_with(|| {
            let (endpoints, committees) =
                (self.cluster.create_endpoints(), self.keys.create_tracker());
            let get_key = |peer: &PeerId| {
                SigningKey::from_seed(&self.keys.node_seeds[&peer.chain][usize::from(peer.index)])
            };
            let keys = Vec::from_iter(recovery.signers.iter().map(|peer| (*peer, get_key(peer))));
            let (signed_proposal, is_truncated) =
                (recovery.signed_proposal.clone(), recovery.rng.random());
            async move {
                let coordinator = Coordinator {
                    endpoints: &endpoints,
                    committees: &committees,
                    max_poll_count: MAX_POLL_COUNT,
                };
                run_command(coordinator, keys, signed_proposal, is_truncated).await
            }
            .boxed_local()
        });
        let Some(result) = command.now_or_never() else {
            return;
        };
        tracing::debug!(now_ms, ?result, "a recovery command has ended");
        recovery.command = None;
        if result.is_err() {
            recovery.next_command_ms = now_ms + COMMAND_RETRY_DELAY_MS;
            return self.count_fault("repeated_recovery_command");
        }
        self.victims.remove(&VICTIM_KEY);
        self.count_fault(match recovery.chain {
            ChainId::Shard(_) => "shard_recovery",
            ChainId::Zone(_) => "zone_recovery",
            ChainId::Root => "root_recovery",
        });
        recovery.step_count -= 1;
        if recovery.step_count > 0 {
            self.count_fault("repeated_recovery");
        }
        // The record of another chain may have to inherit this one (rule RESTART-3).
        if recovery.rng.random() {
            let chains = Vec::from_iter(self.keys.genesis.list_chains_at(0));
            recovery.chain = choose_value(&chains, &mut recovery.rng);
        }
        recovery.next_loss_ms = now_ms + recovery.rng.random_range(0..3000);
    }
}
