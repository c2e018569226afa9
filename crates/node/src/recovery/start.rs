//! Rule START-1: bounds the views in which the node has voted before its start, whatever its log says.
//!
//! A vote in view v needs a certificate of view v - 1. Each signer of that has synced a certificate of
//! view v - 2 with its vote, and all but 3 of any witnesses are signers. So if one of those is neither
//! Byzantine nor rolled back, v is at most 2 above the highest view that the witnesses show.

use super::{
    Recovery,
    message::{Request, Response, Testimony},
    witness::{create_testimony, find_newest_certificate},
};
use crate::{
    NodeError,
    consensus::ViewCertificate,
    log::StartBound,
    membership::PeerId,
    runtime::{Runtime, get_time_ms, run_blocking},
};
use commonware_macros::select;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use shardnote_api::{ApiError, GatewayClient};
use shardnote_protocol::{
    certificate::HeaderProof, chain::ChainId, genesis::QUORUM_SIZE, header::Header,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::atomic::Ordering,
    time::Duration,
};

/// How far the views of earlier votes can be above the highest certificate of the witnesses.
const BOUND_MARGIN: u64 = 2;
/// A node that lacks witnesses logs that at this interval.
const WARNING_EPOCH_COUNT: u32 = 10;

enum Answer {
    /// `None` if the peer is no witness.
    Member(PeerId, Option<Testimony>),
    /// The newest block of the local chain that a node of an adjacent chain holds, if any.
    Neighbor(ChainId, Option<Box<HeaderProof>>),
    /// The newest block that a gateway holds, if that is above the head.
    Gateway(Option<Box<HeaderProof>>),
}

/// What the sources have shown so far. Only a certificate changes the views: a source that is silent
/// or has nothing proves nothing.
#[derive(Default)]
struct Findings {
    certified_view: u64,
    final_view: u64,
    /// The peers that are witnesses, each with [`Testimony::has_passed_bound`].
    witnesses: BTreeMap<PeerId, bool>,
    /// The peers that have neither testified nor declined to.
    silent_peers: BTreeSet<PeerId>,
    silent_gateway_count: usize,
    /// By adjacent chain, how many further nodes make a quorum of answers.
    missing_answer_counts: BTreeMap<ChainId, usize>,
}

impl Findings {
    /// Tells whether further answers would add nothing.
    ///
    /// A peer that has passed its own bound is a true witness even if it was rolled back, and has asked the
    /// other sources itself. Of 7 such peers, only Byzantine ones can hide a certificate.
    fn is_complete(&self) -> bool {
        let passed_count = self.witnesses.values().filter(|passed| **passed).count();
        passed_count >= QUORUM_SIZE
            || self.silent_peers.is_empty()
                && self.silent_gateway_count == 0
                && self.missing_answer_counts.values().all(|count| *count == 0)
    }
}

impl<E: Runtime> Recovery<E> {
    /// Gives the log its start bound, and a new one whenever it is found to be lost.
    pub(super) async fn maintain_start_bound(&self) -> Result<Infallible, NodeError> {
        loop {
            self.replica.log.wait_for_start_bound(false).await;
            let (log, bound) = (self.replica.log.clone(), self.find_start_bound().await?);
            tracing::info!(?bound, "START-1: bounded the earlier votes");
            // Rule LOG-5: the signers of a final block hold its notarization.
            (self.replica.chain).lower_min_served_view(bound.view - BOUND_MARGIN);
            self.replica.chain.raise_start_view(bound.view);
            run_blocking(&self.context, move || log.set_start_bound(bound)).await?;
        }
    }

    /// Returns the chains whose nodes hold certificates of the local chain, and are connected to it.
    fn list_citing_chains(&self) -> Vec<ChainId> {
        let membership = &self.replica.membership;
        let (genesis, chain) = (&membership.genesis, membership.local_peer.chain);
        match genesis.get_parent(chain) {
            Some(parent) => vec![parent],
            None => genesis.list_children(chain).collect(),
        }
    }

    async fn find_start_bound(&self) -> Result<StartBound, NodeError> {
        let (replica, chains) = (&self.replica, self.list_citing_chains());
        let mut findings = Findings {
            silent_peers: self.client.peers.iter().copied().collect(),
            silent_gateway_count: replica.gateways.len(),
            missing_answer_counts: chains.iter().map(|chain| (*chain, QUORUM_SIZE)).collect(),
            ..Findings::default()
        };
        let mut neighbors = replica.membership.neighbors.list_peers();
        neighbors.retain(|peer| chains.contains(&peer.chain));
        let mut answers = FuturesUnordered::new();
        for &peer in &self.client.peers {
            answers.push(self.ask_member(peer, Duration::ZERO).boxed());
        }
        answers.extend((neighbors.iter()).map(|peer| self.ask_neighbor(*peer).boxed()));
        answers.extend((replica.gateways.iter()).map(|gateway| self.ask_gateway(gateway).boxed()));

        let warning_interval = replica.timeouts().epoch * WARNING_EPOCH_COUNT;
        let (mut quorum_time, mut warning_time) = (None, self.context.current() + warning_interval);
        loop {
            let (now, timeouts) = (self.context.current(), replica.timeouts());
            let is_witness = create_testimony(replica).is_some();
            let witness_count = findings.witnesses.len() + usize::from(is_witness);
            let mut wake_time = now + timeouts.recovery_retry;
            if witness_count >= QUORUM_SIZE {
                let deadline = *quorum_time.get_or_insert(now) + timeouts.witness_wait;
                if findings.is_complete() || now >= deadline {
                    let certified_view = findings.certified_view.max(self.get_certified_view());
                    return Ok(StartBound {
                        view: certified_view.saturating_add(BOUND_MARGIN),
                        final_view: findings.final_view,
                        witness_count,
                        is_log_intact: replica.log.is_intact(),
                    });
                }
                wake_time = wake_time.min(deadline);
            } else if now >= warning_time {
                warning_time = now + warning_interval;
                let silent_indexes = Vec::from_iter(findings.silent_peers.iter().map(|p| p.index));
                tracing::warn!(
                    witness_count,
                    ?silent_indexes,
                    "START-1: not voting until 7 nodes with intact logs answer"
                );
            }
            let receive_answer = async {
                match answers.next().await {
                    Some(answer) => answer,
                    None => std::future::pending().await,
                }
            };
            let answer = select! {
                answer = receive_answer => answer,
                _ = self.context.sleep_until(wake_time) => continue,
            };
            if let Some(peer) = self.record_answer(&mut findings, answer)? {
                answers.push(self.ask_member(peer, timeouts.recovery_retry).boxed());
            }
        }
    }

    fn get_certified_view(&self) -> u64 {
        find_newest_certificate(&self.replica).map_or(0, |certificate| certificate.view)
    }

    /// Returns the sender if it is a member that must be asked again.
    fn record_answer(
        &self,
        findings: &mut Findings,
        answer: Answer,
    ) -> Result<Option<PeerId>, NodeError> {
        match answer {
            Answer::Member(peer, None) => {
                findings.silent_peers.remove(&peer);
                return Ok(Some(peer));
            }
            Answer::Member(peer, Some(testimony)) => {
                if let Some(bytes) = &testimony.certificate
                    && !self.record_shown_certificate(findings, bytes)?
                {
                    tracing::debug!(%peer, "START-1: a peer's certificate does not verify");
                    return Ok(Some(peer));
                }
                findings.silent_peers.remove(&peer);
                findings.witnesses.insert(peer, testimony.has_passed_bound);
            }
            Answer::Neighbor(chain, proof) => {
                let count = findings.missing_answer_counts.entry(chain).or_default();
                *count = count.saturating_sub(1);
                if let Some(proof) =
                    proof.filter(|proof| proof.certificate.view > findings.final_view)
                {
                    self.record_final_block(findings, &proof)?;
                }
            }
            Answer::Gateway(proof) => {
                findings.silent_gateway_count -= 1;
                if let Some(proof) = proof
                    && self.record_final_block(findings, &proof)?
                {
                    (self.gateway_view).fetch_max(proof.certificate.view, Ordering::Relaxed);
                }
            }
        }
        Ok(None)
    }

    /// Returns whether the sender of the certificate in `bytes` counts as a witness.
    fn record_shown_certificate(
        &self,
        findings: &mut Findings,
        bytes: &[u8],
    ) -> Result<bool, NodeError> {
        let Some(certificate) = ViewCertificate::decode(bytes) else {
            return Ok(false);
        };
        if certificate.verify(&mut self.context.child("verifier"), &self.replica) {
            return self
                .record_certificate(findings, &certificate)
                .map(|()| true);
        }
        // Keys that have been replaced since may have signed an old one.
        Ok(certificate.view() <= findings.certified_view.max(self.get_certified_view()))
    }

    /// Rule RESTART-4: tells whether a restore has replaced the branch of `header` with the local one. The node
    /// has rightly forgotten its votes there, although their views can be higher.
    fn is_undone(&self, header: &Header) -> bool {
        let head = &self.replica.chain.head().state.header;
        (head.last_record()).is_some_and(|record| record.has_rival_in(header))
            || head.replaces_branch(header, false, get_time_ms(&self.context))
    }

    /// Returns whether `proof` is valid, and not on an undone branch.
    fn record_final_block(
        &self,
        findings: &mut Findings,
        proof: &HeaderProof,
    ) -> Result<bool, NodeError> {
        let chain = self.replica.membership.local_peer.chain;
        let header = proof.descendants.last().unwrap_or(&proof.header);
        if self.is_undone(header) {
            tracing::debug!(
                header.height,
                "START-1: another source's block is on an undone branch"
            );
            return Ok(false);
        }
        if let Err(error) = proof.verify_tip(&self.replica.committees, chain) {
            tracing::debug!(%error, "START-1: another source's block is not certified");
            return Ok(false);
        }
        self.replica.peers.raise_tip(header);
        let certificate = ViewCertificate::from_block(&proof.certificate, header.compute_digest());
        self.record_certificate(findings, &certificate)
            .map(|()| true)
    }

    /// `certificate` must be verified.
    fn record_certificate(
        &self,
        findings: &mut Findings,
        certificate: &ViewCertificate,
    ) -> Result<(), NodeError> {
        findings.certified_view = findings.certified_view.max(certificate.view());
        if certificate.is_finalization() {
            findings.final_view = findings.final_view.max(certificate.view());
        }
        let own_vote = certificate.extract_vote(self.replica.membership.local_peer.index);
        own_vote.map_or(Ok(()), |vote| self.check_own_vote("a certificate", &vote))
    }

    async fn ask_member(&self, peer: PeerId, delay: Duration) -> Answer {
        self.context.sleep(delay).await;
        match self.client.repeat_request(peer, Request::Testimony).await {
            (Response::Testimony(testimony), _) => Answer::Member(peer, testimony),
            _ => Answer::Member(peer, None),
        }
    }

    async fn ask_neighbor(&self, peer: PeerId) -> Answer {
        loop {
            let (response, _) = self.client.repeat_request(peer, Request::CitedBlock).await;
            if let Response::CitedBlock(proof) = response {
                return Answer::Neighbor(peer.chain, proof);
            }
            (self.context.sleep(self.replica.timeouts().recovery_retry)).await;
        }
    }

    async fn ask_gateway(&self, gateway: &GatewayClient) -> Answer {
        loop {
            match self.fetch_gateway_tip(gateway).await {
                Ok(proof) => return Answer::Gateway(proof.map(Box::new)),
                Err(error) => tracing::debug!(%error, "START-1: a gateway's tip is unknown"),
            }
            (self.context.sleep(self.replica.timeouts().recovery_retry)).await;
        }
    }

    async fn fetch_gateway_tip(
        &self,
        gateway: &GatewayClient,
    ) -> Result<Option<HeaderProof>, ApiError> {
        let Some(height) = self.fetch_gateway_height(gateway).await? else {
            return Ok(None);
        };
        let gateway = gateway.clone().with_committees(&self.replica.committees);
        let chain = self.replica.membership.local_peer.chain;
        let segment = gateway.get_blocks(chain, height, Duration::ZERO).await?;
        let proof = segment.and_then(|segment| segment.get_header_proof(0));
        proof.map(Some).ok_or_else(|| ApiError::NotFound {
            detail: format!("the gateway does not serve its tip at height={height}"),
        })
    }
}
