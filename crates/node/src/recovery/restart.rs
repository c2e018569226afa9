//! Rule RESTART-1 in a node: signs a recovery record, certifies its block, and votes again after it.
//!
//! The node infers nothing and starts nothing. It answers the requests of `shardnote recovery`, and
//! verifies whatever they carry.

use super::Recovery;
use crate::{
    NodeError, Phase,
    branch::Branch,
    consensus::{ViewCertificate, list_certificates},
    log::PromiseConflict,
    membership::get_leader_index,
    record_requests::RequestReceiver,
    replica::{Replica, list_logged_blocks},
    runtime::{Runtime, get_time_ms, run_blocking},
};
use commonware_cryptography::Signer;
use shardnote_api::recovery::{
    NotarizedBranch, Proposal, RecoveryRequest, RecoveryResponse, SeatApproval, SeatStatus,
    encode_authorization,
};
use shardnote_ledger::{BlockBuilder, LedgerError};
use shardnote_protocol::{
    block::Block,
    certificate::{
        Certificate, CertificateError, CertificateVerifier, HeaderProof, Linked, Segment,
    },
    chain::ChainId,
    digest::Digest,
    header::BlockContext,
    recovery::{Acceptance, RecordError, RecoveryRecord, SignedRecord, Source, UnknownCause},
    signature::{PublicKey, Signature},
};
use std::{convert::Infallible, sync::Arc};

/// Why the node does not do what a request asks.
#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("the request is not signed by this node's key for its current start")]
    Unauthorized,
    #[error("it is verifying or downloading its state")]
    NoState,
    #[error("it votes, and fetches blocks only from its peers")]
    Voting,
    #[error("it cannot read the journal in its log: {0}")]
    Journal(String),
    #[error("its disk is full")]
    DiskFull,
    #[error(
        "its head at head_height={head_height} is neither the base nor a parent of the given blocks. Propose again"
    )]
    OtherHead { head_height: u64 },
    #[error("the blocks are not notarized")]
    NotNotarized,
    #[error("the block at height={height} has an invalid proof or signature")]
    InvalidProof { height: u64 },
    #[error("it has lost its log, and has restarted since the proposal. Propose again")]
    StaleRecord,
    #[error(
        "it cannot read files that may hold later blocks, which the record does not list. Propose again"
    )]
    UnlistedDamage,
    #[error("it has not signed this record, or has signed a later one")]
    OtherRecord,
    #[error("the headers do not show an acceptance by chains={chains:?}")]
    NotAccepted { chains: Vec<ChainId> },
    #[error("header_count={header_count} is above max_count={max_count}, the number of chains")]
    TooManyHeaders {
        header_count: usize,
        max_count: usize,
    },
    #[error(transparent)]
    Promise(#[from] PromiseConflict),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    /// Stops the node.
    #[error(transparent)]
    Failure(#[from] NodeError),
}

/// Returns a finalize vote for `digest` under the newest known keys, as a certificate of one signature.
fn sign_digest(replica: &Replica, digest: &Digest, view: u64, parent_view: u64) -> Certificate {
    let (membership, peer) = (&replica.membership, replica.membership.local_peer);
    let mut certificate = Certificate {
        committee_version: membership.committee_version,
        view,
        parent_view,
        signatures: Vec::new(),
        last_change: replica.committees.get_last_change(peer.chain),
        has_format_2: false,
        key_changes: Vec::new(),
    };
    let namespace = certificate.get_finalize_namespace(&membership.genesis, peer.chain);
    let signature = (membership.private_key).sign(&namespace, &certificate.encode_message(digest));
    let bytes = signature[..]
        .try_into()
        .expect("an Ed25519 signature has 64 bytes");
    certificate.signatures.push((peer.index, Signature(bytes)));
    certificate
}

/// Rule HISTORY-1. An unreadable log may hold blocks too.
fn get_claimed_height(replica: &Replica) -> Option<u64> {
    let height = replica.chain.history().get_claimed_height().ok();
    height.filter(|_| replica.log.read_error().is_none())
}

fn has_verified_state(replica: &Replica) -> bool {
    replica.chain.has_state() && !replica.chain.needs_verification()
}

fn get_nonce(replica: &Replica) -> u64 {
    replica.peers.process_ids()[usize::from(replica.membership.local_peer.index)]
}

fn get_status(replica: &Replica) -> SeatStatus {
    let (head, log) = (replica.chain.head(), &replica.log);
    SeatStatus {
        head: head.certificate.clone().map(|certificate| HeaderProof {
            header: head.state.header.clone(),
            descendants: Vec::new(),
            certificate,
        }),
        has_state: has_verified_state(replica),
        claimed_height: get_claimed_height(replica),
        min_base_view: log.read_votes(|votes| votes.last_finalize_view()),
        is_voting: replica.chain.phase() == Phase::Voting && log.is_intact(),
        has_lost_votes: log.has_lost_votes(),
        nonce: get_nonce(replica),
        signed_record: log.record_promise().map(|promise| SeatApproval {
            record_digest: promise.record_digest,
            first_view: promise.first_view,
            approval: sign_digest(replica, &promise.record_digest, 0, 0),
        }),
    }
}

/// Queues the record of a cited chain for the blocks that this node proposes.
fn queue_record(replica: &Replica, mut signed: SignedRecord) -> Result<(), Refusal> {
    // No signature covers these, and the builder attaches the right ones.
    signed.approval.key_changes.clear();
    signed.verify(&replica.committees)?;
    let (chain, first_view) = (signed.record.chain, signed.record.first_view());
    let mut records = replica.waiting_records.lock();
    if (records.get(&chain)).is_none_or(|waiting| waiting.record.first_view() <= first_view) {
        records.insert(chain, signed);
    }
    Ok(())
}

fn check_acceptance(
    replica: &Replica,
    record: &RecoveryRecord,
    acceptance: &Acceptance,
) -> Result<(), Refusal> {
    let genesis = &replica.membership.genesis;
    let header_count = acceptance
        .headers
        .len()
        .max(acceptance.stopped_records.len());
    let max_count = genesis.list_chains().count();
    if header_count > max_count {
        return Err(Refusal::TooManyHeaders {
            header_count,
            max_count,
        });
    }
    acceptance.verify(&replica.committees)?;
    let chains = acceptance.list_missing_chains(genesis, &record.summarize());
    (chains.is_empty().then_some(())).ok_or(Refusal::NotAccepted { chains })
}

/// Rule RESTART-2: fails if a known record has abandoned the head, or the newest stored block of the
/// node's chain or of the root.
pub(super) fn check_abandonment(replica: &Replica) -> Result<(), NodeError> {
    if let Some(height) = replica.root_archive.abandoned_height() {
        let chain = ChainId::Root;
        return Err(NodeError::AbandonedBranch { chain, height });
    }
    let (head, stored_header) = (replica.chain.head(), replica.chain.history().head());
    replica.committees.observe_tip(&head.state.header);
    let mut headers = stored_header.iter().chain([&head.state.header]);
    match headers.find(|header| {
        replica
            .committees
            .is_abandoned(header.chain, header.context.view)
    }) {
        Some(header) => Err(NodeError::AbandonedBranch {
            chain: header.chain,
            height: header.height,
        }),
        None => Ok(()),
    }
}

impl<E: Runtime> Recovery<E> {
    pub(super) async fn serve_record_requests(
        &self,
        mut requests: RequestReceiver,
    ) -> Result<Infallible, NodeError> {
        while let Some(queued) = requests.recv().await {
            let response = match self.answer_request(queued.request).await {
                Ok(response) => response,
                Err(Refusal::Failure(error)) => return Err(error),
                Err(refusal) => RecoveryResponse::Refused(refusal.to_string()),
            };
            queued.response_sender.send(response).ok();
        }
        std::future::pending().await
    }

    /// Returns true, after a pause, while the node waits for the block of a record that it has signed. Once
    /// the chain has passed the record's first view, the node's log is either intact or lost.
    ///
    /// The log also counts as lost once 7 other nodes have continued the chain without a record. Their
    /// votes keep the record from getting its signatures.
    pub(super) async fn is_stopped_by_record(&self) -> Result<bool, NodeError> {
        let Some(promise) = self.replica.log.record_promise() else {
            return Ok(false);
        };
        let (header, first_view) = (
            self.replica.chain.head().state.header.clone(),
            promise.first_view,
        );
        let has_resumed = promise.voted_record.is_none()
            && (self.replica.log.start_bound())
                .is_some_and(|bound| header.context.view > bound.view);
        if header.context.view < first_view && !has_resumed {
            if self.replica.chain.phase() != Phase::Rejoining {
                self.replica.chain.set_phase(Phase::Rejoining);
            }
            (self.context.sleep(self.replica.timeouts().recovery_retry)).await;
            return Ok(true);
        }
        self.prepare_log(None).await?;
        let has_record =
            (header.last_record()).is_some_and(|last| last.digest == promise.record_digest);
        tracing::warn!(
            first_view,
            has_record,
            "RESTART-1: the chain has continued, which ends the stop"
        );
        let log = self.replica.log.clone();
        run_blocking(&self.context, move || log.end_promise(promise, has_record)).await?;
        Ok(self.replica.log.record_promise().is_some())
    }

    async fn answer_request(&self, request: RecoveryRequest) -> Result<RecoveryResponse, Refusal> {
        let replica = &self.replica;
        match request {
            RecoveryRequest::GetStatus => {
                return Ok(RecoveryResponse::Status(Box::new(get_status(replica))));
            }
            RecoveryRequest::ListLoggedBlocks => return self.list_logged_blocks().await,
            RecoveryRequest::CheckBranch(branch) => drop(self.execute_branch(&branch).await?),
            RecoveryRequest::AcceptRecord(signed) => queue_record(replica, *signed)?,
            RecoveryRequest::RecordConfiguration(approved) => {
                replica.queue_configuration(*approved, get_time_ms(&self.context))?;
            }
            _ if !(replica.has_free_space)() => return Err(Refusal::DiskFull),
            RecoveryRequest::ImportBlocks(segments) => self.import_blocks(segments).await?,
            RecoveryRequest::SignRecord(proposal, authorization) => {
                self.sign_record(*proposal, authorization).await?;
            }
            RecoveryRequest::VoteForRecord(proposal, acceptance) => {
                return self.vote_for_record(*proposal, acceptance).await;
            }
        }
        Ok(RecoveryResponse::Done)
    }

    async fn list_logged_blocks(&self) -> Result<RecoveryResponse, Refusal> {
        let (log, head) = (&self.replica.log, self.replica.chain.head());
        let certificates = list_certificates(self.context.child("journal"), log).await;
        let certificates = certificates.map_err(|error| Refusal::Journal(error.to_string()))?;
        let notarizations = certificates.iter().filter_map(|certificate| {
            Some((
                certificate.block_digest()?,
                certificate.encode().encoding.to_vec(),
            ))
        });
        let blocks = list_logged_blocks(log, &self.replica.batches, head.state.header.context.view);
        Ok(RecoveryResponse::LoggedBlocks(
            blocks,
            notarizations.collect(),
        ))
    }

    async fn import_blocks(&self, mut segments: Vec<Segment<Block>>) -> Result<(), Refusal> {
        let replica = &self.replica;
        if replica.chain.phase() == Phase::Voting && replica.log.is_intact() {
            return Err(Refusal::Voting);
        }
        let head = self.get_verified_head()?.head;
        // Anyone can replay old blocks, whose certificates would take seconds to verify.
        segments.retain(|segment| {
            (segment.blocks.last()).is_some_and(|last| last.header.height > head.height())
        });
        let blocks = || segments.iter().flat_map(|segment| &segment.blocks);
        let Some(child) = blocks().find(|block| block.header.height > head.height()) else {
            return Ok(());
        };
        if child.header.parent != head.digest || blocks().any(|block| block.body.is_pruned()) {
            let head_height = head.height();
            return Err(Refusal::OtherHead { head_height });
        }
        drop(head);
        Ok(self.import_segments(segments).await??)
    }

    fn get_verified_head(&self) -> Result<Branch, Refusal> {
        let head = self.replica.chain.head();
        (has_verified_state(&self.replica).then(|| Branch::new(head))).ok_or(Refusal::NoState)
    }

    /// Executes the blocks of `notarized` that are above the head, with all checks of a voter.
    async fn execute_branch(&self, notarized: &NotarizedBranch) -> Result<Branch, Refusal> {
        let (replica, mut branch) = (&self.replica, self.get_verified_head()?);
        let head_height = branch.head.height();
        let Some(last) = notarized
            .blocks
            .last()
            .filter(|last| last.header.height > head_height)
        else {
            return Ok(branch);
        };
        let certificate = ViewCertificate::decode(&notarized.notarization).filter(|certificate| {
            certificate.view() == last.header.context.view
                && certificate.verify(&mut self.context.child("verifier"), replica)
        });
        // Only blocks that the notarization commits to are executed.
        let mut digest = certificate.and_then(|certificate| certificate.block_digest());
        let blocks = (notarized.blocks.iter()).filter(|block| block.header.height > head_height);
        for block in blocks.clone().rev() {
            if digest != Some(block.header.compute_digest()) || !block.matches_header() {
                return Err(Refusal::NotNotarized);
            }
            digest = Some(block.header.parent);
        }
        if digest != Some(branch.head.digest) {
            return Err(Refusal::OtherHead { head_height });
        }
        for block in blocks.cloned().map(Arc::new) {
            if !replica.source.verify_block(block.clone()).await {
                let height = block.header.height;
                return Err(Refusal::InvalidProof { height });
            }
            let (parent, genesis) = (branch.clone(), replica.membership.genesis.clone());
            let execute = move || parent.execute_child(&genesis, &block);
            branch
                .blocks
                .push(run_blocking(&self.context, execute).await?);
        }
        Ok(branch)
    }

    /// Returns the empty child of the base that applies the record. All signers build the same one.
    async fn build_record_block(&self, proposal: &Proposal) -> Result<Block, Refusal> {
        let (branch, record) = (
            self.execute_branch(&proposal.branch).await?,
            proposal.record.clone(),
        );
        let base = &branch.state().header;
        if base.compute_digest() != record.base_digest {
            let head_height = branch.head.height();
            return Err(Refusal::OtherHead { head_height });
        }
        let (committee_version, view) = (base.context.committee_version, record.first_view());
        let context = BlockContext {
            timestamp_ms: base.context.timestamp_ms + 1,
            committee_version,
            view,
            parent_view: base.context.view,
            leader_index: get_leader_index(committee_version, view),
        };
        let genesis = self.replica.membership.genesis.clone();
        let build = move || {
            let mut builder = BlockBuilder::new(&genesis, branch.state(), &branch, context)?;
            builder.apply_record(&record)?;
            builder.finish()
        };
        Ok(run_blocking(&self.context, build).await?.block)
    }

    async fn sign_record(
        &self,
        proposal: Proposal,
        authorization: Signature,
    ) -> Result<(), Refusal> {
        let (replica, record) = (&self.replica, &proposal.record);
        let (membership, nonce) = (&replica.membership, get_nonce(replica));
        let (namespace, message) = encode_authorization(membership.genesis.id(), record, nonce);
        let key = membership.private_key.public_key()[..].try_into();
        if !key.is_ok_and(|key| PublicKey(key).verify(&namespace, &message, &authorization)) {
            return Err(Refusal::Unauthorized);
        }
        let promise = replica.log.record_promise();
        if promise.is_some_and(|promise| promise.record_digest == record.compute_digest()) {
            return Ok(());
        }
        // Signing an applied record again would give up the votes after it, with no new acceptance.
        let (chain, index) = (membership.local_peer.chain, membership.local_peer.index);
        if replica.log.has_lost_votes() && record.nonces[usize::from(index)] != nonce {
            return Err(Refusal::StaleRecord);
        }
        self.build_record_block(&proposal).await?;
        record.check_first_view(
            promise.map_or(0, |promise| promise.first_view),
            if replica.log.has_lost_votes() {
                self.start_ms
            } else {
                0
            },
            get_time_ms(&self.context),
        )?;
        let damage = (Source::Node { chain, index }, UnknownCause::Damaged);
        if get_claimed_height(replica).is_none_or(|height| height > record.base_height)
            && !record.unknown_sources.contains(&damage)
        {
            return Err(Refusal::UnlistedDamage);
        }
        // The proposal lacks the blocks up to the head, so a power loss must not take them.
        self.prepare_log(None).await?;
        let (log, first_view) = (replica.log.clone(), record.first_view());
        let now_ms = get_time_ms(&self.context);
        let stop_voting = move || log.stop_voting(&proposal.record, now_ms);
        (run_blocking(&self.context, stop_voting).await).map_err(NodeError::from)??;
        tracing::warn!(
            first_view,
            "RESTART-1: signed a record; not voting until it is applied"
        );
        Ok(())
    }

    async fn vote_for_record(
        &self,
        proposal: Proposal,
        acceptance: Acceptance,
    ) -> Result<RecoveryResponse, Refusal> {
        let (replica, log) = (&self.replica, self.replica.log.clone());
        log.record_promise().ok_or(Refusal::OtherRecord)?;
        check_acceptance(replica, &proposal.record, &acceptance)?;
        let block = self.build_record_block(&proposal).await?;
        acceptance.check_inheritance(&block.header)?;
        let summary = proposal.record.summarize();
        let record_vote = move || log.vote_for_record(&proposal.record);
        if !(run_blocking(&self.context, record_vote).await).map_err(NodeError::from)? {
            return Err(Refusal::OtherRecord);
        }
        // The node now signs no other base, so it must not import a block of the old branch.
        replica.committees.adopt_record(&summary);
        let BlockContext {
            view, parent_view, ..
        } = block.header.context;
        let vote = sign_digest(replica, &block.header.compute_digest(), view, parent_view);
        Ok(RecoveryResponse::Vote(Box::new(block), vote))
    }
}
