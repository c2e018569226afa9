//! An entry gateway's state for standing queries that start together.
//!
//! A *cohort* has one stream of answers from each *source*: the entry gateway itself, and each
//! operator that one of its *members* has named as a peer. So operators exchange one message for
//! each table, not one for each wallet. A source that fails affects only the members that named it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use shardnote_protocol::chain::ShardId;

use super::{
    conditions::{
        BEHIND_EPOCH_PERCENTAGE, Condition, LATE_EPOCH_PERCENTAGE, PeerConditions,
        STALL_EPOCH_PERCENTAGE,
    },
    recent::{CheckpointId, MAX_TABLE_COUNT, RecentLedger},
    shares::CohortShares,
    ticks::INTERVAL_EPOCH_PERCENTAGE,
};
use crate::{
    messages::{PEER_COUNT, PeerFailure, SealedKey},
    records::{
        format::TableHeader,
        messages::{CohortRequest, RecordReply, RecordRequest, TableAnswer},
    },
    table::xor_into,
};

/// The index of the entry gateway among the sources. The peers follow it.
pub const OWN_SOURCE_INDEX: usize = 0;
/// A member gets a message after at most this percentage of an epoch. It exceeds a tick under load.
pub(super) const HEARTBEAT_EPOCH_PERCENTAGE: u32 = 60;
/// The most answers of one update, and that wait for a member's shard.
const MAX_QUEUED_ANSWER_COUNT: usize = 128;

/// The entry gateway itself cannot serve a standing query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("RECORD-5: the gateway is behind the other operators, or reaches none of them")]
pub struct EntryFailure;

/// A message for one member.
pub type MemberReply = Result<RecordReply, EntryFailure>;

#[derive(Default)]
struct Source {
    /// The first position of each of its queries.
    positions: Vec<u64>,
    /// Consecutive answers, each with its arrival time.
    answers: VecDeque<(TableAnswer, Duration)>,
    /// False until the stream has started, which can take a new connection.
    has_started: bool,
    /// Starts as the time at which the stream is opened.
    last_message_at: Duration,
    last_answer_at: Duration,
    has_failed: bool,
    /// The key of its first query, unless it is the entry gateway.
    peer: Option<SealedKey>,
    /// Since when all gateways of the peer have been late.
    late_since: Option<Duration>,
}

struct Member<T> {
    recipient: T,
    shard: ShardId,
    explicit_share: Arc<[u8]>,
    peers: [SealedKey; PEER_COUNT],
    /// For the entry gateway and each peer: the source, and the member's index among its queries.
    shares: [(usize, usize); 1 + PEER_COUNT],
    /// The last checkpoint that the wallet has been sent.
    checkpoint: CheckpointId,
    /// A leaf of the first table whose answers are not combined.
    next_position: u64,
    /// The combined answers whose leaves the shard has not minted.
    unminted_answers: VecDeque<TableAnswer>,
    /// `None` before the first reply.
    last_reply_at: Option<Duration>,
}

/// Combines the answers for its members, each of which has a recipient of type `T`. Times count from
/// its creation.
pub struct Cohort<T> {
    epoch: Duration,
    slot_count: usize,
    sources: Vec<Source>,
    members: Vec<Member<T>>,
    /// The last time at which more than half of the sources' queries had a member.
    dense_at: Duration,
    move_delay: Duration,
}

/// The shares of the entry gateway, and the request for each further source.
pub type CohortSources = (CohortShares, Vec<CohortRequest>);

impl<T> Cohort<T> {
    /// `requests` must have `slot_count` slots each. The cohort leaves a peer only once that has been
    /// late for `move_delay`, so that a short delay moves few cohorts, and an outage not all at once.
    pub fn new(
        requests: Vec<(RecordRequest, T)>,
        slot_count: usize,
        epoch: Duration,
        move_delay: Duration,
    ) -> (Self, CohortSources) {
        let members = requests.into_iter().map(|(request, recipient)| Member {
            recipient,
            shard: request.shard,
            explicit_share: request.explicit_share,
            peers: request.peers,
            shares: Default::default(),
            checkpoint: CheckpointId {
                height: request.height,
                counts: request.counts,
            },
            next_position: request.next_position,
            unminted_answers: VecDeque::new(),
            last_reply_at: None,
        });
        let mut cohort = Self {
            epoch,
            slot_count,
            sources: Vec::new(),
            members: members.collect(),
            dense_at: Duration::ZERO,
            move_delay,
        };
        let sources = cohort.open_sources(Duration::ZERO);
        (cohort, sources)
    }

    /// Returns new sources for only the remaining members, once half of the members have been gone
    /// for half an epoch. Otherwise the failure of one operator would double the passes of the others,
    /// which answer the departed members both here and in their new cohorts.
    pub fn replace_sparse_sources(&mut self, now: Duration) -> Option<CohortSources> {
        let is_sparse = 2 * self.members.len() <= self.sources[OWN_SOURCE_INDEX].positions.len();
        (is_sparse && !self.members.is_empty() && now >= self.dense_at + self.epoch / 2)
            .then(|| self.open_sources(now))
    }

    fn open_sources(&mut self, now: Duration) -> CohortSources {
        self.members.sort_by_key(|member| member.next_position);
        let (mut peer_requests, mut explicit_shares) = (Vec::<CohortRequest>::new(), Vec::new());
        for member in &mut self.members {
            member.shares[0] = (OWN_SOURCE_INDEX, explicit_shares.len());
            explicit_shares.push((member.next_position, member.explicit_share.clone()));
            for (share, key) in member.shares[1..].iter_mut().zip(member.peers) {
                let index = (peer_requests.iter())
                    .position(|other| other.queries[0].1.operator_key == key.operator_key)
                    .unwrap_or(peer_requests.len());
                if index == peer_requests.len() {
                    peer_requests.push(CohortRequest {
                        slot_count: self.slot_count as u8,
                        queries: Vec::new(),
                    });
                }
                let queries = &mut peer_requests[index].queries;
                *share = (1 + index, queries.len());
                queries.push((member.next_position, key));
            }
        }
        let own_positions = Vec::from_iter(self.members.iter().map(|member| member.next_position));
        let peers = peer_requests.iter().map(|request| {
            let positions = request.queries.iter().map(|(position, _)| *position);
            (positions.collect(), Some(request.queries[0].1))
        });
        let sources = [(own_positions, None)].into_iter().chain(peers);
        self.sources = Vec::from_iter(sources.map(|(positions, peer)| Source {
            positions,
            peer,
            last_message_at: now,
            ..Source::default()
        }));
        self.dense_at = now;
        let shares = CohortShares::from_explicit_shares(self.slot_count, explicit_shares);
        (shares, peer_requests)
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// Tells whether a reply can become due with a block of a shard.
    pub fn is_waiting_for_mint(&self) -> bool {
        (self.members.iter()).any(|member| !member.unminted_answers.is_empty())
    }

    /// Records one message of a source. One without an answer is a heartbeat.
    pub fn accept_message(
        &mut self,
        source_index: usize,
        answer: Option<TableAnswer>,
        now: Duration,
    ) {
        let source = &mut self.sources[source_index];
        (source.has_started, source.last_message_at) = (true, now);
        let Some(answer) = answer else { return };
        source.last_answer_at = now;
        let header = &answer.header;
        let query_count = (source.positions).partition_point(|&first| first < header.end_position);
        source.has_failed |= source.answers.len() == MAX_TABLE_COUNT
            || !header.is_valid()
            || answer.bytes.len() != query_count * header.get_answer_size(self.slot_count);
        if !source.has_failed {
            source.answers.push_back((answer, now));
        }
    }

    /// Records that the stream of a source has ended.
    pub fn fail_source(&mut self, source_index: usize) {
        self.sources[source_index].has_failed = true;
    }

    /// Passes each reply that is due to `send`, and removes a member after its last reply or once
    /// `send` returns false.
    pub fn send_replies(
        &mut self,
        ledger: &RecentLedger,
        conditions: &PeerConditions,
        now: Duration,
        mut send: impl FnMut(&T, MemberReply) -> bool,
    ) {
        for source in &mut self.sources {
            let is_late = |peer| conditions.get_condition(&peer) >= Condition::Late;
            source.late_since =
                (source.peer.is_some_and(is_late)).then(|| source.late_since.unwrap_or(now));
        }
        let timing = (self.epoch, self.move_delay);
        self.members.retain_mut(|member| {
            let sources = member.shares.map(|(index, _)| &self.sources[index]);
            let failure = (member.combine_answers(ledger, sources, self.slot_count))
                .or_else(|| member.find_failure(sources, conditions, timing, now));
            // The first reply tells the wallet that all 4 operators have started.
            let has_started = member.last_reply_at.is_some()
                || failure.is_none() && sources.iter().all(|source| source.has_started);
            let reply = has_started
                .then(|| member.take_reply(ledger, self.epoch, now))
                .flatten();
            (reply.map(Ok).into_iter().chain(failure)).all(|reply| {
                let has_successor =
                    matches!(reply, Ok(RecordReply::Heartbeat | RecordReply::Update(_)));
                send(&member.recipient, reply) && has_successor
            })
        });
        if 2 * self.members.len() > self.sources[OWN_SOURCE_INDEX].positions.len() {
            self.dense_at = now;
        }
        let positions = self.members.iter().map(|member| member.next_position);
        let min_position = positions.min().unwrap_or(u64::MAX);
        for source in &mut self.sources {
            (source.answers).retain(|(answer, _)| answer.header.end_position > min_position);
        }
    }
}

impl Source {
    fn find_answer(&self, position: u64) -> Option<&(TableAnswer, Duration)> {
        (self.answers.iter()).find(|(answer, _)| answer.header.end_position > position)
    }
}

impl<T> Member<T> {
    /// Combines each table that all `sources` have answered. Returns the failure that ends the stream.
    fn combine_answers(
        &mut self,
        ledger: &RecentLedger,
        sources: [&Source; 1 + PEER_COUNT],
        slot_count: usize,
    ) -> Option<MemberReply> {
        loop {
            let entries = sources.map(|source| source.find_answer(self.next_position));
            let [
                Some((own, _)),
                Some((first, _)),
                Some((second, _)),
                Some((third, _)),
            ] = entries
            else {
                return None;
            };
            if self.unminted_answers.len() == MAX_QUEUED_ANSWER_COUNT {
                // The next update empties the queue, unless the shard is stalled.
                let position = self.unminted_answers[0].header.first_position;
                return (ledger.is_table_unminted(self.shard, position))
                    .then_some(Ok(RecordReply::Expired));
            }
            let (header, peers) = (own.header, [first, second, third]);
            if let Some(reply) = find_other_table(&header, peers.map(|answer| &answer.header)) {
                return Some(reply);
            }
            let size = header.get_answer_size(slot_count);
            let mut bytes = own.bytes[self.shares[0].1 * size..][..size].to_vec();
            for (answer, (_, query_index)) in peers.into_iter().zip(&self.shares[1..]) {
                xor_into(&mut bytes, &answer.bytes[query_index * size..][..size]);
            }
            self.next_position = header.end_position;
            (self.unminted_answers).push_back(TableAnswer { header, bytes });
        }
    }

    /// Rule RECORD-5: tells which of `sources` has failed to deliver the next table. A peer that is
    /// late but progresses fails only if another operator would be faster.
    fn find_failure(
        &self,
        sources: [&Source; 1 + PEER_COUNT],
        conditions: &PeerConditions,
        (epoch, move_delay): (Duration, Duration),
        now: Duration,
    ) -> Option<MemberReply> {
        let [own, peers @ ..] = sources;
        let [own_time, peer_times @ ..] =
            sources.map(|source| Some(source.find_answer(self.next_position)?.1));
        let is_older = |time: Duration, percentage: u32| now >= time + epoch * percentage / 100;
        // One peer alone may be lying about a new table.
        let earlier_times = (peer_times.into_iter().flatten())
            .filter(|&time| is_older(time.max(own.last_answer_at), BEHIND_EPOCH_PERCENTAGE));
        if own_time.is_none()
            && (own.has_failed || conditions.is_entry_behind || earlier_times.count() > 1)
        {
            return Some(Err(EntryFailure));
        }
        let is_silent = |peer: &Source| {
            peer.has_failed || is_older(peer.last_message_at, LATE_EPOCH_PERCENTAGE)
        };
        // The own answer crosses no network, so a peer is measured against the other peers. If two of
        // them lack the table, the cause is more likely a load that a restart would add to.
        let due_time = own_time.map(|own_time| {
            let times = || peer_times.into_iter().flatten();
            match times().count() + 1 >= PEER_COUNT {
                true => times().fold(own_time, Duration::max),
                false => own_time + epoch * STALL_EPOCH_PERCENTAGE / 100,
            }
        });
        let is_stalled = |time| is_older(time + conditions.allowance, STALL_EPOCH_PERCENTAGE);
        let has_failed = |peer: &Source, key: &SealedKey| {
            let stalled_since =
                due_time.map_or(peer.last_message_at, |time| time.max(peer.last_answer_at));
            if peer.has_failed || is_stalled(stalled_since) {
                return true;
            }
            let is_slow = peer.late_since.is_some_and(|time| now >= time + move_delay)
                || due_time.is_some_and(is_stalled);
            if own_time.is_none() && !is_silent(peer) || peer.late_since.is_none() && !is_slow {
                return false;
            }
            match conditions.get_condition(key) {
                Condition::Down => is_silent(peer),
                _ => {
                    is_slow
                        && Condition::Late
                            .justifies_move_to(conditions.get_spare_condition(&self.peers))
                }
            }
        };
        let peer_index = (0..PEER_COUNT).find(|&index| {
            peer_times[index].is_none() && has_failed(peers[index], &self.peers[index])
        })?;
        Some(match peers.into_iter().all(is_silent) {
            true => Err(EntryFailure),
            false => blame_peer(peer_index),
        })
    }

    /// Rule RECORD-4: an update is due once the shard has minted a table, or after a pause. A member
    /// that is behind the tables gets one for each interval, so a backlog does not multiply the messages.
    fn take_reply(
        &mut self,
        ledger: &RecentLedger,
        epoch: Duration,
        now: Duration,
    ) -> Option<RecordReply> {
        let has_paused = |percentage: u32| {
            (self.last_reply_at).is_none_or(|time| now >= time + epoch * percentage / 100)
        };
        let is_overdue = has_paused(HEARTBEAT_EPOCH_PERCENTAGE);
        let is_held = self.next_position < ledger.get_table_end()
            && !has_paused(INTERVAL_EPOCH_PERCENTAGE as u32);
        if !is_overdue && (self.unminted_answers.is_empty() || is_held) {
            return None;
        }
        let old = self.checkpoint;
        let checkpoint = ledger.find_checkpoint(self.shard).filter(|new| {
            new.height >= old.height
                && new.counts.local >= old.counts.local
                && new.counts.receipt >= old.counts.receipt
        });
        let minted_count = checkpoint.map_or(0, |checkpoint| {
            (self.unminted_answers)
                .partition_point(|answer| answer.header.end_position <= checkpoint.counts.receipt)
        });
        if !is_overdue && minted_count == 0 {
            return None;
        }
        self.last_reply_at = Some(now);
        let Some(checkpoint) = checkpoint.filter(|new| *new != old || minted_count > 0) else {
            return Some(RecordReply::Heartbeat);
        };
        let Some(mut update) = ledger.build_update(self.shard, old.counts) else {
            return Some(RecordReply::Expired);
        };
        update.answers = self.unminted_answers.drain(..minted_count).collect();
        self.checkpoint = checkpoint;
        Some(RecordReply::Update(Box::new(update)))
    }
}

fn blame_peer(peer_index: usize) -> MemberReply {
    Ok(RecordReply::PeerFailed(PeerFailure {
        peer_index: peer_index as u8,
    }))
}

/// Returns the failure of the operator whose table differs from the others'.
fn find_other_table(own: &TableHeader, peers: [&TableHeader; PEER_COUNT]) -> Option<MemberReply> {
    let peer_index = peers.iter().position(|header| *header != own)?;
    Some(match peers.contains(&own) {
        true => blame_peer(peer_index),
        false => Err(EntryFailure),
    })
}
