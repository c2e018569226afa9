//! An entry gateway's state for standing queries that start together, without I/O or a clock.
//!
//! A *cohort* has one stream of answers from each *source*: the entry gateway itself, and each
//! operator that one of its *members* has named as a peer. So operators exchange one message for
//! each table, not one for each wallet. A source that fails delays only the members that named it.

use std::{collections::VecDeque, time::Duration};

use super::{
    Result, TableError,
    standing::{StandingJob, check_slot_count},
};
use crate::{
    messages::{
        PEER_COUNT, PeerFailure, PeerStandingRequest, StandingReply, StandingRequest, TickAnswer,
        TickCursor,
    },
    table::xor_into,
    tick::{MAC_SIZE, MAX_DEPTH, NODE_SIZE, PATH_OFFSET, SELECTION_SIZE},
};

/// The index of the entry gateway among the sources. The peers follow it.
const OWN_INDEX: usize = 0;
/// Rule TICK-5: a source fails if it is silent, or lacks a table that others have, for this long.
const SOURCE_TIMEOUT_EPOCHS: u32 = 2;
/// Exceeds the tables of the longest backlog.
const MAX_QUEUED_ANSWER_COUNT: usize = 128;

/// The entry gateway itself cannot serve a standing query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("TICK-5: the gateway is behind the other operators, or reaches none of them")]
pub struct EntryFailure;

/// A message for one member. Either kind of failure is its last one.
pub type MemberReply = std::result::Result<StandingReply, EntryFailure>;

#[derive(Default)]
struct Source {
    query_count: usize,
    /// The answers from table `first_table_index` on, each with its arrival time.
    answers: VecDeque<(TickAnswer, Duration)>,
    first_table_index: usize,
    last_message_at: Duration,
    has_failed: bool,
}

struct Member<T> {
    recipient: T,
    /// For the entry gateway and each peer: the source, and the member's index among its queries.
    shares: [(usize, usize); 1 + PEER_COUNT],
    after_epoch: u64,
    next_table_index: usize,
    last_reply_at: Duration,
}

/// Combines the answers for its members, each of which has a recipient of type `T`. Times count from
/// its creation.
pub struct Cohort<T> {
    epoch: Duration,
    slot_count: usize,
    sources: Vec<Source>,
    members: Vec<Member<T>>,
}

impl StandingRequest {
    /// Returns the number of slots, or an error if the request is malformed.
    pub fn count_slots(&self) -> Result<usize> {
        let byte_count = self.explicit_share.len();
        if !byte_count.is_multiple_of(SELECTION_SIZE) {
            return Err(TableError::InvalidRequest(format!(
                "explicit_share has byte_count={byte_count}; expected a multiple of {SELECTION_SIZE}"
            )));
        }
        check_slot_count(byte_count / SELECTION_SIZE)
    }
}

impl<T> Cohort<T> {
    /// `requests` must have `slot_count` slots each. Also returns the job of source 0, which is the
    /// entry gateway, and the request for each further source.
    pub fn new(
        requests: impl IntoIterator<Item = (StandingRequest, T)>,
        slot_count: usize,
        cursor: TickCursor,
        epoch: Duration,
    ) -> (Self, StandingJob, Vec<PeerStandingRequest>) {
        let (mut members, mut selections) = (Vec::new(), Vec::new());
        let mut peer_requests = Vec::<PeerStandingRequest>::new();
        for (request, recipient) in requests {
            let mut shares = [(OWN_INDEX, members.len()); _];
            for (share, key) in shares[1..].iter_mut().zip(request.peers) {
                let index = (peer_requests.iter())
                    .position(|other| other.keys[0].operator_key == key.operator_key)
                    .unwrap_or(peer_requests.len());
                if index == peer_requests.len() {
                    peer_requests.push(PeerStandingRequest {
                        cursor,
                        slot_count: slot_count as u8,
                        keys: Vec::new(),
                    });
                }
                *share = (1 + index, peer_requests[index].keys.len());
                peer_requests[index].keys.push(key);
            }
            selections.push(request.explicit_share);
            members.push(Member {
                recipient,
                shares,
                after_epoch: request.after_epoch,
                next_table_index: 0,
                last_reply_at: Duration::ZERO,
            });
        }
        let peer_counts = peer_requests.iter().map(|request| request.keys.len());
        let sources = [members.len()].into_iter().chain(peer_counts);
        let sources = sources.map(|query_count| Source {
            query_count,
            ..Source::default()
        });
        let cohort = Self {
            epoch,
            slot_count,
            sources: sources.collect(),
            members,
        };
        let job = StandingJob {
            slot_count,
            selections: selections.concat(),
            mask_keys: Vec::new(),
        };
        (cohort, job, peer_requests)
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// Records one message of a source. A message without `answers` is a heartbeat.
    pub fn accept_answers(&mut self, source_index: usize, answers: Vec<TickAnswer>, now: Duration) {
        let source = &mut self.sources[source_index];
        let max_answer_size = MAC_SIZE + self.slot_count * (PATH_OFFSET + MAX_DEPTH * NODE_SIZE);
        source.last_message_at = now;
        for answer in answers {
            source.has_failed |= source.answers.len() == MAX_QUEUED_ANSWER_COUNT
                || answer.bytes.len() > source.query_count * max_answer_size;
            if !source.has_failed {
                source.answers.push_back((answer, now));
            }
        }
    }

    /// Records that the stream of a source has ended.
    pub fn fail_source(&mut self, source_index: usize) {
        self.sources[source_index].has_failed = true;
    }

    /// Passes each reply that is due to `send`, and removes a member after a failure or once `send`
    /// returns false.
    pub fn send_replies(&mut self, now: Duration, mut send: impl FnMut(&T, MemberReply) -> bool) {
        self.members.retain_mut(|member| {
            while let Some(reply) = member.take_reply(&self.sources, self.epoch, now) {
                let is_failure = !matches!(reply, Ok(Ok(_)));
                member.last_reply_at = now;
                if !send(&member.recipient, reply) || is_failure {
                    return false;
                }
            }
            true
        });
        let indexes = self.members.iter().map(|member| member.next_table_index);
        let min_index = indexes.min().unwrap_or(usize::MAX);
        for source in &mut self.sources {
            while source.first_table_index < min_index && source.answers.pop_front().is_some() {
                source.first_table_index += 1;
            }
        }
    }
}

impl<T> Member<T> {
    fn take_reply(
        &mut self,
        sources: &[Source],
        epoch: Duration,
        now: Duration,
    ) -> Option<MemberReply> {
        let sources = self.shares.map(|(source_index, _)| &sources[source_index]);
        loop {
            let entries = sources.map(|source| {
                (source.answers).get(self.next_table_index - source.first_table_index)
            });
            let [Some(own), Some(first), Some(second), Some(third)] = entries else {
                let arrival_times = entries.map(|entry| entry.map(|&(_, time)| time));
                return find_failure(sources, arrival_times, epoch, now)
                    .or((now >= self.last_reply_at + epoch).then_some(Ok(Ok(None))));
            };
            self.next_table_index += 1;
            // The cohort starts at the oldest epoch of any member.
            if own.0.header.epoch > self.after_epoch {
                let answers = [own, first, second, third].map(|(answer, _)| answer);
                return Some(Ok(self.combine_answers(sources, answers)));
            }
        }
    }

    fn combine_answers(
        &self,
        sources: [&Source; 1 + PEER_COUNT],
        answers: [&TickAnswer; 1 + PEER_COUNT],
    ) -> StandingReply {
        let header = answers[0].header;
        let size = answers[0].bytes.len() / sources[0].query_count;
        let get_share = |index: usize| &answers[index].bytes[self.shares[index].1 * size..][..size];
        let mut bytes = get_share(0).to_vec();
        for (peer_index, index) in (0..).zip(1..=PEER_COUNT) {
            let answer = answers[index];
            if answer.header != header || answer.bytes.len() != sources[index].query_count * size {
                return Err(PeerFailure { peer_index });
            }
            xor_into(&mut bytes, get_share(index));
        }
        Ok(Some(TickAnswer { header, bytes }))
    }
}

/// Rule TICK-5: tells which of a member's `sources` has failed to deliver its next table.
fn find_failure(
    sources: [&Source; 1 + PEER_COUNT],
    arrival_times: [Option<Duration>; 1 + PEER_COUNT],
    epoch: Duration,
    now: Duration,
) -> Option<MemberReply> {
    let ([own, peers @ ..], [own_time, peer_times @ ..]) = (sources, arrival_times);
    let is_overdue = |time: &Duration| now >= *time + epoch * SOURCE_TIMEOUT_EPOCHS;
    // One peer alone may be lying about a new table.
    let is_behind = peer_times.into_iter().flatten().filter(is_overdue).count() > 1;
    if own_time.is_none() && (own.has_failed || is_behind) {
        return Some(Err(EntryFailure));
    }
    let peer_index = peers.iter().zip(peer_times).position(|(peer, time)| {
        let is_late =
            is_overdue(&peer.last_message_at) || own_time.as_ref().is_some_and(is_overdue);
        time.is_none() && (peer.has_failed || is_late)
    })? as u8;
    if (peers.iter()).all(|peer| peer.has_failed || now >= peer.last_message_at + epoch) {
        return Some(Err(EntryFailure));
    }
    Some(Ok(Err(PeerFailure { peer_index })))
}
