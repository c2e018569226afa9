//! Takes a signed record to the citing chains, and then certifies its block.

use futures::future::join_all;
use shardnote_api::recovery::{Proposal, RecoveryRequest, RecoveryResponse, SeatStatus};
use shardnote_protocol::{
    certificate::{HeaderProof, Linked, Segment},
    chain::ChainId,
    genesis::{QUORUM_SIZE, WEAK_QUORUM_SIZE},
    recovery::{Acceptance, RecoveryRecord, SignedRecord, list_citing_chains},
};

use crate::{Coordinator, Endpoints, RecoveryError, seats::SeatStatuses};

impl<E: Endpoints> Coordinator<'_, E> {
    /// Returns `record` with the signatures that its nodes hold.
    pub async fn collect_approvals(
        &self,
        record: &RecoveryRecord,
    ) -> Result<SignedRecord, RecoveryError> {
        self.assemble_approvals(record, &self.fetch_statuses(record.chain).await)
    }

    /// A silent seat may have signed `record`, or applied it. So the signatures are known to be too few
    /// only if they would be with all silent seats.
    fn assemble_approvals(
        &self,
        record: &RecoveryRecord,
        statuses: &SeatStatuses,
    ) -> Result<SignedRecord, RecoveryError> {
        let create_error = |signer_indexes: Vec<u8>| {
            let silent_indexes = statuses.list_silent_indexes();
            match signer_indexes.len() + silent_indexes.len() {
                QUORUM_SIZE.. => RecoveryError::SilentSeats {
                    signer_indexes,
                    silent_indexes,
                },
                _ => RecoveryError::TooFewSigners { signer_indexes },
            }
        };
        let approvals = (statuses.list_answers())
            .filter_map(|(index, status)| Some((index, &status.signed_record.as_ref()?.approval)));
        let approval =
            (self.assemble_certificate(record.chain, &record.compute_digest(), approvals))
                .map_err(create_error)?;
        let record = record.clone();
        Ok(SignedRecord { record, approval })
    }

    /// Runs the steps that remain after the signatures, and returns the chain's height once 7 nodes
    /// vote and its head has advanced. For the root, `stopped_records` are those of the other stopped chains.
    pub async fn apply_record(
        &self,
        proposal: &Proposal,
        stopped_records: Vec<SignedRecord>,
    ) -> Result<u64, RecoveryError> {
        let (record, chain) = (&proposal.record, proposal.record.chain);
        // A node drops its signature once it has applied the record, so one status must answer both questions.
        let statuses = self.fetch_statuses(chain).await;
        let applied_view =
            (statuses.find_applied_head(record)).map(|head| head.header.context.view);
        if applied_view.is_none() {
            let signed = self.assemble_approvals(record, &statuses)?;
            let acceptance = self.wait_for_acceptance(signed, stopped_records).await?;
            self.certify_record_block(proposal, acceptance).await?;
        }
        let start_view = applied_view.unwrap_or(record.first_view());
        self.wait_for_head(chain, Some(record), start_view).await
    }

    /// Returns the height of `chain` once 7 nodes vote, and its head has advanced during this call.
    pub async fn wait_for_progress(&self, chain: ChainId) -> Result<u64, RecoveryError> {
        let statuses = self.fetch_statuses(chain).await;
        let start_view = (statuses.find_newest_head()).map_or(0, |head| head.header.context.view);
        self.wait_for_head(chain, None, start_view).await
    }

    /// Returns the height of `chain` once 7 nodes vote, and its head is after `start_view`. That head must
    /// name `record`, if there is one.
    async fn wait_for_head(
        &self,
        chain: ChainId,
        record: Option<&RecoveryRecord>,
        start_view: u64,
    ) -> Result<u64, RecoveryError> {
        let mut lost_log_count = 0;
        for _ in 0..self.max_poll_count {
            let statuses = self.fetch_statuses(chain).await;
            let count_nodes = |predicate: fn(&SeatStatus) -> bool| {
                statuses
                    .list_answers()
                    .filter(|(_, status)| predicate(status))
                    .count()
            };
            let head = record.map_or(statuses.find_newest_head(), |record| {
                statuses.find_applied_head(record)
            });
            if let Some(header) = head.map(|head| &head.header) {
                if header.context.view > start_view
                    && count_nodes(|status| status.is_voting) >= QUORUM_SIZE
                {
                    return Ok(header.height);
                }
                lost_log_count =
                    count_nodes(|status| status.has_lost_votes && status.signed_record.is_none());
            }
            self.endpoints.sleep_one_epoch().await;
        }
        Err(match lost_log_count {
            WEAK_QUORUM_SIZE.. => RecoveryError::LostLogs {
                chain,
                lost_log_count,
            },
            _ => RecoveryError::NotResumed { chain },
        })
    }

    /// Tells whether `record` is the last one of its chain.
    pub async fn is_applied(&self, record: &RecoveryRecord) -> bool {
        let statuses = self.fetch_statuses(record.chain).await;
        statuses.find_applied_head(record).is_some()
    }

    /// Returns the timestamp of the proposal's base, unless the chain has continued.
    pub async fn find_base_timestamp_ms(&self, proposal: &Proposal) -> Option<u64> {
        let statuses = self.fetch_statuses(proposal.record.chain).await;
        let notarized = proposal.branch.blocks.iter().map(|block| &block.header);
        (notarized.chain(statuses.list_heads().map(|head| &head.header)))
            .find(|header| header.compute_digest() == proposal.record.base_digest)
            .map(|header| header.context.timestamp_ms)
    }

    async fn fetch_heads(&self, chains: &[ChainId]) -> Vec<HeaderProof> {
        let statuses = join_all(chains.iter().map(|chain| self.fetch_statuses(*chain))).await;
        (statuses
            .iter()
            .filter_map(|seats| seats.find_newest_head().cloned()))
        .collect()
    }

    /// Submits `signed` to the citing chains until all have finalized it, or one cannot. A shard that has one
    /// of `stopped_records` accepts it through that record.
    pub async fn wait_for_acceptance(
        &self,
        signed: SignedRecord,
        stopped_records: Vec<SignedRecord>,
    ) -> Result<Acceptance, RecoveryError> {
        let (genesis, summary) = (self.committees.genesis(), signed.record.summarize());
        let (chain, record) = (summary.chain, &signed.record);
        for stopped in stopped_records.iter().map(|signed| &signed.record) {
            if stopped.find_root_record() != Some(&summary) {
                return Err(RecoveryError::NoRootRecord {
                    chain: stopped.chain,
                    record_chain: chain,
                });
            }
        }
        let find_stopped = |chain| {
            (stopped_records.iter()).find(|signed: &&SignedRecord| signed.record.chain == chain)
        };
        let mut chains = list_citing_chains(genesis, chain);
        let showing_chains = match chain {
            ChainId::Root => {
                let list_zones = || genesis.list_children(chain);
                let stopped_zones = list_zones().filter(|zone| find_stopped(*zone).is_some());
                let shards = stopped_zones.flat_map(|zone| genesis.list_children(zone));
                list_zones().chain(shards).collect()
            }
            _ => chains.clone(),
        };
        for _ in 0..self.max_poll_count {
            for head in self.fetch_heads(&chains).await {
                let (citing_chain, branch) =
                    (head.header.chain, head.header.get_cited_branch(chain));
                if branch.accepted_record.as_ref() != Some(&summary) {
                    let required_records = match chain {
                        ChainId::Root => Vec::new(),
                        _ => head.header.list_required_records(genesis, chain),
                    };
                    (branch.check_record(&summary))
                        .and_then(|()| record.check_inheritance(&required_records))
                        .map_err(|cause| RecoveryError::Unacceptable {
                            citing_chain,
                            cause,
                        })?;
                }
            }
            let headers = self.fetch_heads(&showing_chains).await;
            let acceptance = Acceptance::new(self.committees, headers, stopped_records.clone())?;
            chains = acceptance.list_missing_chains(genesis, &summary);
            if chains.is_empty() {
                return Ok(acceptance);
            }
            tracing::info!(
                ?chains,
                "waiting until the citing chains have accepted the record"
            );
            // The root takes a shard's record from the zone's header.
            let submissions = chains.iter().filter_map(|&citing_chain| {
                match (chain, citing_chain, find_stopped(citing_chain)) {
                    (ChainId::Shard(_), ChainId::Root, _) => None,
                    (_, shard, Some(stopped)) => Some((genesis.get_parent(shard)?, stopped)),
                    _ => Some((citing_chain, &signed)),
                }
            });
            join_all(submissions.map(async |(recipient, signed)| {
                let request = RecoveryRequest::AcceptRecord(Box::new(signed.clone()));
                self.call_committee(recipient, &request).await
            }))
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
