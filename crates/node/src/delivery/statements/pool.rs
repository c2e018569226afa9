//! The root's side: joins the votes of a zone's seats to signed statements.

use super::{MAX_VOTE_COUNT, StatementVote};
use crate::{PeerId, delivery::router::InvalidMessage};
use commonware_utils::sync::Mutex;
use shardnote_ledger::ChainState;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    genesis::QUORUM_SIZE,
    recovery::RecordSummary,
    statement::{SignedStatement, create_approval},
};
use std::{collections::BTreeMap, sync::Arc};

/// Votes for later batches of a shard are dropped. Zone blocks carry a backlog more cheaply.
const MAX_BATCH_COUNT: u64 = 64;

/// The votes for the undecided batches of each shard.
#[derive(Default)]
pub(in crate::delivery) struct StatementPool(Mutex<BTreeMap<ShardId, ShardVotes>>);

#[derive(Default)]
struct ShardVotes {
    decided_count: u64,
    /// Rule RESTART-1: the last record of the shard that the finalized chain has accepted.
    accepted_record: Option<RecordSummary>,
    /// By batch index.
    batches: BTreeMap<u64, BatchVotes>,
}

#[derive(Default)]
struct BatchVotes {
    /// By signer index. A seat has one vote, which bounds the verifications that it can cause. An invalid
    /// one is `None`.
    votes: BTreeMap<u8, Option<StatementVote>>,
    waiting: Option<WaitingStatement>,
}

/// A verified statement that no final seal holds.
#[derive(Clone)]
pub(in crate::delivery) struct WaitingStatement {
    pub signed: Arc<SignedStatement>,
    /// When it had 7 valid votes.
    pub arrival_ms: u64,
}

impl StatementPool {
    /// Adds the `votes` of the zone node `peer`. Returns the number of statements that they complete.
    pub fn add_votes(
        &self,
        committees: &CommitteeTracker,
        peer: PeerId,
        votes: Vec<StatementVote>,
        now_ms: u64,
    ) -> Result<u64, InvalidMessage> {
        if votes.len() > MAX_VOTE_COUNT {
            return Err(InvalidMessage::Oversized);
        }
        let get_zone =
            |vote: &StatementVote| committees.genesis().get_parent(vote.statement.chain());
        if votes.iter().any(|vote| get_zone(vote) != Some(peer.chain)) {
            return Err(InvalidMessage::WrongLink);
        }
        let completed = (votes.iter()).filter(|vote| self.add_vote(committees, peer, vote, now_ms));
        Ok(completed.count() as u64)
    }

    /// Tells whether `vote` completes its statement.
    fn add_vote(
        &self,
        committees: &CommitteeTracker,
        peer: PeerId,
        vote: &StatementVote,
        now_ms: u64,
    ) -> bool {
        let mut signed = SignedStatement {
            statement: vote.statement,
            approval: create_approval(committees.genesis(), peer.chain, vote.last_change),
        };
        let signatures = self.update_batch(vote, |batch| {
            if batch.votes.contains_key(&peer.index) {
                return Vec::new();
            }
            batch.votes.insert(peer.index, Some(vote.clone()));
            let votes =
                (batch.votes.iter()).filter_map(|(index, vote)| Some((*index, vote.as_ref()?)));
            votes
                .filter(|(_, other)| {
                    (other.statement, other.last_change) == (vote.statement, vote.last_change)
                })
                .map(|(index, other)| (index, other.signature))
                .collect()
        });
        signed.approval.signatures = signatures.unwrap_or_default();
        if signed.approval.signatures.len() < QUORUM_SIZE {
            return false;
        }
        if committees.verify_statement(&signed).is_err() {
            let invalid_indexes = list_invalid_signers(committees, peer.chain, &signed);
            self.update_batch(vote, |batch| {
                (batch.votes).extend(invalid_indexes.iter().map(|index| (*index, None)));
            });
            return false;
        }
        if committees.check_statement_signers(&signed).is_err() {
            return false;
        }
        let complete_batch = |batch: &mut BatchVotes| {
            let is_new = batch.waiting.is_none();
            (batch.waiting).get_or_insert_with(|| WaitingStatement {
                signed: Arc::new(signed),
                arrival_ms: now_ms,
            });
            is_new
        };
        self.update_batch(vote, complete_batch).unwrap_or(false)
    }

    /// Applies `update` to the votes for the batch of `vote`, unless that is decided or too far ahead.
    fn update_batch<R>(
        &self,
        vote: &StatementVote,
        update: impl FnOnce(&mut BatchVotes) -> R,
    ) -> Option<R> {
        let (mut shards, batch) = (self.0.lock(), vote.statement.batch_header());
        let shard = shards.get_mut(&batch.source_shard)?;
        (batch.index.checked_sub(shard.decided_count)? < MAX_BATCH_COUNT)
            .then(|| update(shard.batches.entry(batch.index).or_default()))
    }

    /// Returns the statements of `shard` from `first_index` up to the first gap.
    pub fn list_statements(&self, shard: ShardId, first_index: u64) -> Vec<WaitingStatement> {
        let shards = self.0.lock();
        let find_statement = |index| shards.get(&shard)?.batches.get(&index)?.waiting.clone();
        (first_index..).map_while(find_statement).collect()
    }

    /// Drops the statements of `shard`, whose batches then wait for their zone blocks.
    pub fn remove_shard(&self, shard: ShardId) {
        if let Some(votes) = self.0.lock().get_mut(&shard) {
            votes.batches.clear();
        }
    }

    /// Drops the votes for the batches that the root in `state` has decided, or that a record has abandoned.
    pub fn remove_finalized(&self, state: &ChainState) {
        let mut shards = self.0.lock();
        for status in state.shard_statuses() {
            let votes = shards.entry(status.shard).or_default();
            votes.decided_count = status.batch_count;
            votes.batches = votes.batches.split_off(&status.batch_count);
            let branch = state.header.get_cited_branch(ChainId::Shard(status.shard));
            if branch.accepted_record != votes.accepted_record {
                votes.accepted_record = branch.accepted_record;
                votes.batches.clear();
            }
        }
    }
}

/// Returns the signers of `signed` whose signature is invalid, or all if their keys are unknown.
fn list_invalid_signers(
    committees: &CommitteeTracker,
    zone: ChainId,
    signed: &SignedStatement,
) -> Vec<u8> {
    let (approval, cache) = (&signed.approval, committees.signature_cache());
    let Ok(seats) = committees.find_signing_seats(zone, approval) else {
        return approval.signer_indexes().collect();
    };
    let namespace = approval.get_finalize_namespace(committees.genesis(), zone);
    let message = approval.encode_message(&signed.statement.compute_digest());
    let invalid_signatures = approval.signatures.iter().filter(|(index, signature)| {
        let entry = (seats.members[usize::from(*index)], *signature);
        !cache.verify_signatures(&namespace, &message, &[entry])
    });
    invalid_signatures.map(|(index, _)| *index).collect()
}
