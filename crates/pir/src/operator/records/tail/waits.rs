//! An entry gateway's state of one stream for the tail tables.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use shardnote_protocol::chain::ShardId;

use super::ledger::TailPlan;
use crate::{
    messages::{PEER_COUNT, PeerFailure, SealedKey},
    operator::records::{
        cohort::{EntryFailure, MemberReply},
        conditions::{Condition, PeerConditions, STALL_EPOCH_PERCENTAGE},
        recent::RecentLedger,
    },
    records::messages::{RecordReply, RecordRequest, TableAnswer, TailRange},
};

/// The most answers that wait for the stream's next reply.
const MAX_QUEUED_ANSWER_COUNT: usize = 16;
/// While a stream's answers fail, it moves to the peers' next gateways after each such percentage of an epoch.
const REROUTE_EPOCH_PERCENTAGE: u32 = 50;

/// The stream owns it, so that no round includes a wallet that has left.
pub struct TailWait {
    pub(super) shard: ShardId,
    pub(super) explicit_share: Arc<[u8]>,
    /// In the order of the request.
    pub(super) peers: [SealedKey; PEER_COUNT],
    state: Mutex<WaitState>,
}

/// The operator that has given no valid answer.
#[derive(Clone, Copy)]
pub(super) enum FailedSource {
    Entry,
    Peer(SealedKey),
}

#[derive(Default)]
struct WaitState {
    /// The first leaf of each tree that has no answer.
    local_position: u64,
    receipt_position: u64,
    /// The position to which the stream has skipped, until an update states it.
    gap_end: Option<u64>,
    is_in_round: bool,
    answers: Vec<TableAnswer>,
    /// The start of the first of the consecutive rounds that have failed.
    failed_since: Option<Duration>,
    rerouted_at: Duration,
    reroute_count: usize,
    last_reply: Option<MemberReply>,
}

impl WaitState {
    fn has_update(&self) -> bool {
        !self.answers.is_empty() || self.gap_end.is_some()
    }

    fn get_position(&mut self, range: &TailRange) -> &mut u64 {
        match range.shard {
            Some(_) => &mut self.local_position,
            None => &mut self.receipt_position,
        }
    }
}

impl TailWait {
    pub(super) fn new(request: &RecordRequest) -> Self {
        Self {
            shard: request.shard,
            explicit_share: request.explicit_share.clone(),
            peers: request.peers,
            state: Mutex::new(WaitState {
                local_position: request.tail_position,
                receipt_position: request.next_position,
                ..WaitState::default()
            }),
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, WaitState> {
        self.state.lock().expect("no holder panics")
    }

    /// Returns the ranges of `plan` that the stream needs, and how often it has changed the peers'
    /// gateways. After `Some`, the next round needs [`Self::finish_round`].
    pub(super) fn start_round<'a>(
        &self,
        plan: &'a TailPlan,
    ) -> Option<(Vec<&'a TailRange>, usize)> {
        let mut state = self.lock_state();
        if state.is_in_round || state.last_reply.is_some() {
            return None;
        }
        if plan.listed_positions.contains(&state.local_position) {
            state.local_position = plan.listed_positions.end;
        }
        if state.local_position < plan.first_position {
            state.local_position = plan.first_position;
            state.gap_end = Some(plan.first_position);
        }
        let free_count = MAX_QUEUED_ANSWER_COUNT - state.answers.len();
        let ranges = (plan.ranges.iter())
            .filter(|range| range.positions.end > *state.get_position(range))
            .take(free_count);
        let ranges = Vec::from_iter(ranges);
        state.is_in_round = !ranges.is_empty();
        state.is_in_round.then_some((ranges, state.reroute_count))
    }

    /// Rule RECORD-10: records the result for each range of the round that has run from `started_at` to
    /// `now`. A peer that keeps failing ends the stream only if another operator can replace it.
    pub(super) fn finish_round<'a>(
        &self,
        results: impl Iterator<Item = (&'a TailRange, Result<TableAnswer, FailedSource>)>,
        conditions: &PeerConditions,
        epoch: Duration,
        [started_at, now]: [Duration; 2],
    ) {
        let (mut state, mut failure) = (self.lock_state(), None);
        state.is_in_round = false;
        for (range, result) in results {
            match result {
                Ok(answer) if failure.is_none_or(|(shard, _)| shard != range.shard) => {
                    *state.get_position(range) = range.positions.end;
                    state.answers.push(answer);
                }
                Ok(_) => {}
                Err(source) => failure = Some((range.shard, source)),
            }
        }
        // A peer keeps the leaves of the receipt tree only briefly, so their absence is no fault.
        let Some((Some(_), source)) = failure else {
            return state.failed_since = None;
        };
        let failed_since = *state.failed_since.get_or_insert(started_at);
        let is_older = |time: Duration, percentage: u32| now >= time + epoch * percentage / 100;
        if is_older(
            failed_since.max(state.rerouted_at),
            REROUTE_EPOCH_PERCENTAGE,
        ) {
            (state.rerouted_at, state.reroute_count) = (now, state.reroute_count + 1);
        }
        let is_stalled = is_older(failed_since + conditions.allowance, STALL_EPOCH_PERCENTAGE);
        state.last_reply = match source {
            FailedSource::Entry => is_stalled.then_some(Err(EntryFailure)),
            FailedSource::Peer(key) => {
                let is_down = conditions.get_condition(&key) == Condition::Down;
                let spare = conditions.get_spare_condition(&self.peers);
                let peer_index = self.peers.iter().position(|other| *other == key);
                let failure = PeerFailure {
                    peer_index: peer_index.expect("the key is that of a peer") as u8,
                };
                ((is_stalled || is_down) && Condition::Late.justifies_move_to(spare))
                    .then_some(Ok(RecordReply::PeerFailed(failure)))
            }
        };
    }

    /// Tells whether [`Self::amend_reply`] may change the stream's next reply.
    pub fn has_news(&self) -> bool {
        let state = self.lock_state();
        state.has_update() || state.last_reply.is_some()
    }

    /// Returns what replaces the stream's next `reply`, before which the wallet's checkpoint has `height`.
    pub fn amend_reply(
        &self,
        reply: RecordReply,
        height: u64,
        recent: &RecentLedger,
    ) -> MemberReply {
        let mut state = self.lock_state();
        let mut update = match reply {
            RecordReply::Update(update) => update,
            // A shard that has stopped has no new checkpoint, so the update repeats the wallet's.
            RecordReply::Heartbeat => {
                let checkpoint = (recent.find_checkpoint(self.shard))
                    .filter(|checkpoint| checkpoint.height == height && state.has_update());
                match checkpoint.and_then(|last| recent.build_update(self.shard, last.counts)) {
                    Some(update) => update.into(),
                    None => {
                        return (state.last_reply.clone()).unwrap_or(Ok(RecordReply::Heartbeat));
                    }
                }
            }
            reply => return Ok(reply),
        };
        let is_covered = |answer: &&TableAnswer| {
            (update.proof.header.shard_summary()).is_some_and(|(_, summary)| {
                answer.end_position()
                    <= match answer.header.is_local {
                        true => summary.batch_count,
                        false => summary.minted_seal.leaf_count,
                    }
            })
        };
        let covered_count = state.answers.iter().take_while(is_covered).count();
        update.tail_answers = state.answers.drain(..covered_count).collect();
        if let Some(position) = state.gap_end.take() {
            (update.omitted_end, update.tail_start) = (0, position);
            update.has_tail_gap = true;
        }
        match &state.last_reply {
            Some(reply) if covered_count == 0 => reply.clone(),
            _ => Ok(RecordReply::Update(update)),
        }
    }
}
