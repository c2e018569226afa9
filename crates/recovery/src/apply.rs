//! Takes a signed record to the citing chains, and then certifies its block.

use futures::future::join_all;
use shardnote_api::recovery::{Acceptance, Proposal, RecoveryRequest, RecoveryResponse};
use shardnote_protocol::{
    certificate::{HeaderProof, Linked, Segment},
    chain::ChainId,
    recovery::{RecoveryRecord, SignedRecord, list_citing_chains, list_missing_acceptances},
};

use crate::{Coordinator, Endpoints, RecoveryError};

impl<E: Endpoints> Coordinator<'_, E> {
    /// Returns `record` with the signatures that its nodes hold.
    pub async fn collect_approvals(
        &self,
        record: &RecoveryRecord,
    ) -> Result<SignedRecord, RecoveryError> {
        let statuses = self.fetch_statuses(record.chain).await;
        let approvals = (statuses.list_answers())
            .filter_map(|(index, status)| Some((index, &status.signed_record.as_ref()?.approval)));
        let approval =
            (self.assemble_certificate(record.chain, &record.compute_digest(), approvals))
                .map_err(|signer_indexes| RecoveryError::TooFewSigners { signer_indexes })?;
        let record = record.clone();
        Ok(SignedRecord { record, approval })
    }

    /// Runs the steps that remain after the signatures, and returns the chain's height once it has a
    /// block after the record's. `root_record` is that of a stopped root, which lists this zone's.
    pub async fn apply_record(
        &self,
        proposal: &Proposal,
        root_record: Option<SignedRecord>,
    ) -> Result<u64, RecoveryError> {
        let (record, chain) = (&proposal.record, proposal.record.chain);
        if self.find_applied_head(record).await.is_none() {
            let signed = self.collect_approvals(record).await?;
            let acceptance = match root_record {
                Some(root_record) => Acceptance::RootRecord(Box::new(root_record)),
                None => self.wait_for_acceptance(signed).await?,
            };
            self.certify_record_block(proposal, acceptance).await?;
        }
        for _ in 0..self.max_poll_count {
            if let Some(head) = self.find_applied_head(record).await
                && head.header.context.view > record.first_view()
            {
                return Ok(head.header.height);
            }
            self.endpoints.sleep_one_epoch().await;
        }
        Err(RecoveryError::NotResumed { chain })
    }

    async fn find_applied_head(&self, record: &RecoveryRecord) -> Option<HeaderProof> {
        let statuses = self.fetch_statuses(record.chain).await;
        let head = statuses.find_newest_head()?;
        (head.header.last_record()?.digest == record.compute_digest()).then(|| head.clone())
    }

    async fn fetch_heads(&self, chains: &[ChainId]) -> Vec<HeaderProof> {
        let statuses = join_all(chains.iter().map(|chain| self.fetch_statuses(*chain))).await;
        (statuses
            .iter()
            .filter_map(|seats| seats.find_newest_head().cloned()))
        .collect()
    }

    /// Submits `signed` to the citing chains until all have finalized it, or one cannot.
    pub async fn wait_for_acceptance(
        &self,
        signed: SignedRecord,
    ) -> Result<Acceptance, RecoveryError> {
        let (genesis, summary) = (self.committees.genesis(), signed.record.summarize());
        let (chain, record) = (summary.chain, signed.record.clone());
        let request = RecoveryRequest::AcceptRecord(Box::new(signed));
        // The root knows no shard's keys, so the zones show what their shards have accepted.
        let showing_chains = match genesis.get_parent(chain) {
            Some(parent) => vec![parent],
            None => genesis.list_children(chain).collect(),
        };
        let mut chains = list_citing_chains(genesis, chain);
        for _ in 0..self.max_poll_count {
            for head in self.fetch_heads(&chains).await {
                let (citing_chain, branch) =
                    (head.header.chain, head.header.get_cited_branch(chain));
                if branch.accepted_record.as_ref() != Some(&summary) {
                    let applied = head.header.get_applied_root_record();
                    (branch.check_record(&summary))
                        .and_then(|()| record.check_inheritance(applied.as_ref()))
                        .map_err(|cause| RecoveryError::Unacceptable {
                            citing_chain,
                            cause,
                        })?;
                }
            }
            let heads = self.fetch_heads(&showing_chains).await;
            let headers = Vec::from_iter(heads.iter().map(|head| &head.header));
            chains = list_missing_acceptances(genesis, &summary, &headers);
            if chains.is_empty() {
                return Ok(Acceptance::Headers(heads));
            }
            tracing::info!(
                ?chains,
                "waiting until the citing chains have accepted the record"
            );
            join_all(
                chains
                    .iter()
                    .map(|chain| self.call_committee(*chain, &request)),
            )
            .await;
            self.endpoints.sleep_one_epoch().await;
        }
        Err(RecoveryError::NotAccepted { chains })
    }

    /// Collects the signers' votes for the record's block, and gives the nodes that block.
    async fn certify_record_block(
        &self,
        proposal: &Proposal,
        acceptance: Acceptance,
    ) -> Result<(), RecoveryError> {
        let chain = proposal.record.chain;
        let request = RecoveryRequest::VoteForRecord(Box::new(proposal.clone()), acceptance);
        let (mut votes, mut refusals, mut vote_count) = (Vec::new(), Vec::new(), 0);
        for (index, result) in (0..).zip(self.call_committee(chain, &request).await) {
            match result {
                Ok(RecoveryResponse::Vote(block, vote)) => votes.push((index, block, vote)),
                result => refusals.extend(
                    result
                        .err()
                        .map(|cause| format!("{chain}-{index}: {cause}")),
                ),
            }
        }
        for (_, block, _) in &votes {
            let all_votes = votes.iter().map(|(index, _, vote)| (*index, vote));
            match self.assemble_certificate(chain, &block.header.compute_digest(), all_votes) {
                Ok(certificate) if block.matches_header() => {
                    let mut blocks = proposal.branch.blocks.clone();
                    blocks.push((**block).clone());
                    let descendants = Vec::new();
                    let segments = vec![Segment {
                        blocks,
                        descendants,
                        certificate,
                    }];
                    self.call_committee(chain, &RecoveryRequest::ImportBlocks(segments))
                        .await;
                    return Ok(());
                }
                Ok(_) => {}
                Err(signer_indexes) => vote_count = vote_count.max(signer_indexes.len()),
            }
        }
        Err(RecoveryError::TooFewVotes {
            vote_count,
            refusals,
        })
    }
}
