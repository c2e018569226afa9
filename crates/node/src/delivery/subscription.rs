//! Decides which node of a child chain pushes to this node, and when to pull from the others.

use super::message::{Cursor, Message};
use crate::timing::Timing;
use shardnote_protocol::header::Header;
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// The timeout of a pull doubles at most this often.
const MAX_DOUBLING_COUNT: u32 = 3;

/// What a [`Message::Reports`] did to the buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// It had no reports.
    Announced,
    /// At least one report was new.
    Advanced,
    /// Its reports were known, or followed a gap.
    Unused,
}

/// A sender that claims to be ahead. Each has its own timer, so a false claim delays no other.
struct Pull {
    /// `None` while the answer to `request` may be in flight.
    deadline: Option<SystemTime>,
    request: Option<PendingRequest>,
    /// The claim that started the timer.
    awaited_height: u64,
    /// The newest claim.
    head_height: u64,
    rank: u8,
}

/// A pull that has not been answered.
#[derive(Clone, Copy)]
struct PendingRequest {
    cursor: Cursor,
    /// When its first copy was sent.
    first_time: SystemTime,
    /// When it was sent, or when the answer to an earlier pull last occupied the connection.
    start_time: SystemTime,
    doubling_count: u32,
}

/// The links to the senders of one child chain.
pub(super) struct Subscription {
    timing: Timing,
    /// The index of the sender that pushes.
    provider_index: u8,
    pulls: BTreeMap<u8, Pull>,
    /// By sender, how long its last answer took.
    answer_durations: BTreeMap<u8, Duration>,
    /// When an answer last had as many reports as a message allows.
    full_answer_time: SystemTime,
}

impl Subscription {
    /// The first provider is the sender of rank 0, which has the same index as this node.
    pub fn new(local_index: u8, timing: Timing) -> Self {
        Self {
            timing,
            provider_index: local_index,
            pulls: BTreeMap::new(),
            answer_durations: BTreeMap::new(),
            full_answer_time: SystemTime::UNIX_EPOCH,
        }
    }

    /// Makes the last sender that delivered something new the provider. Returns the message that
    /// corrects the sender's subscription, if it seems wrong.
    pub fn update_provider(&mut self, sender_index: u8, outcome: Outcome) -> Option<Message> {
        let was_provider = sender_index == self.provider_index;
        if outcome == Outcome::Advanced {
            self.provider_index = sender_index;
        }
        match (outcome, was_provider) {
            (Outcome::Advanced, false) | (Outcome::Announced, true) => {
                Some(Message::Subscription(true))
            }
            (Outcome::Unused, false) => Some(Message::Subscription(false)),
            _ => None,
        }
    }

    /// Matches a message whose first report has `header` to the pending request of its sender, and tells
    /// whether it is the answer.
    pub fn record_reports(&mut self, sender_index: u8, header: &Header, now: SystemTime) -> bool {
        let pull = self.pulls.get_mut(&sender_index);
        let Some(request) = pull.and_then(|pull| pull.request.as_mut()) else {
            return false;
        };
        let is_answer = request.cursor.is_continued_by(header);
        if is_answer {
            let duration = now.duration_since(request.first_time).unwrap_or_default();
            self.answer_durations.insert(sender_index, duration);
            self.pulls.remove(&sender_index);
        } else if header.height <= request.cursor.height {
            request.start_time = now;
        }
        is_answer
    }

    /// Notes an answer of the maximum size, which shows a backlog. The senders may share one link, so
    /// only the provider is asked while it sends such answers at half another sender's speed or more.
    ///
    /// Returns the outcome. Overlapping answers make no provider, or two senders would alternate.
    pub fn record_full_answer(&mut self, is_all_new: bool, now: SystemTime) -> Outcome {
        self.full_answer_time = now;
        // On a shared link, the claims that follow this answer may be older than any pending request.
        for request in self
            .pulls
            .values_mut()
            .filter_map(|pull| pull.request.as_mut())
        {
            request.start_time = now;
        }
        match is_all_new {
            true => Outcome::Advanced,
            false => Outcome::Unused,
        }
    }

    /// Starts the timer of a sender that has blocks up to `head_height`. The provider is asked at
    /// once after a push that left a gap or was cut short.
    ///
    /// A connection delivers in order, so no claim arrives while it carries an answer. Only a claim
    /// after the timeout therefore repeats a pending request, however slow the link is.
    pub fn record_claim(
        &mut self,
        (sender_index, rank): (u8, u8),
        head_height: u64,
        outcome: Outcome,
        now: SystemTime,
    ) {
        let timeouts = self.timing.timeouts();
        let pull = self.pulls.entry(sender_index).or_insert(Pull {
            deadline: Some(now + timeouts.get_pull_delay(rank)),
            request: None,
            awaited_height: head_height,
            head_height,
            rank,
        });
        pull.head_height = head_height;
        let is_due = match pull.request {
            Some(request) => {
                now >= request.start_time + timeouts.pull * (1 << request.doubling_count)
            }
            None => sender_index == self.provider_index && outcome != Outcome::Announced,
        };
        if is_due {
            (pull.deadline, pull.awaited_height) = (Some(now), head_height);
        }
    }

    /// Returns when [`Self::take_due_senders`] has work.
    pub fn deadline(&self) -> Option<SystemTime> {
        self.pulls.values().filter_map(|pull| pull.deadline).min()
    }

    /// Returns the indexes of the senders to ask for the reports after `cursor`. While the cursor
    /// is `None`, the timers are only postponed.
    pub fn take_due_senders(&mut self, cursor: Option<Cursor>, now: SystemTime) -> Vec<u8> {
        let mut sender_indexes = Vec::new();
        self.pulls.retain(|sender_index, pull| {
            if cursor.is_some_and(|cursor| cursor.height >= pull.head_height) {
                return false;
            }
            if pull.deadline.is_none_or(|deadline| deadline > now) {
                return true;
            }
            let timeouts = self.timing.timeouts();
            let duration = self
                .answer_durations
                .get(sender_index)
                .copied()
                .unwrap_or_default();
            let fallback_time =
                self.full_answer_time + timeouts.max_fallback_delay.min(2 * duration);
            pull.deadline = match cursor {
                _ if *sender_index != self.provider_index && now < fallback_time => {
                    Some(fallback_time)
                }
                Some(cursor) if cursor.height < pull.awaited_height => {
                    sender_indexes.push(*sender_index);
                    let repeat_count = pull.request.map_or(0, |last| last.doubling_count + 1);
                    pull.request = Some(PendingRequest {
                        cursor,
                        first_time: pull.request.map_or(now, |last| last.first_time),
                        start_time: now,
                        doubling_count: repeat_count.min(MAX_DOUBLING_COUNT),
                    });
                    None
                }
                Some(_) => Some(now + timeouts.get_pull_delay(pull.rank)),
                None => Some(now + timeouts.pull),
            };
            pull.awaited_height = pull.head_height;
            true
        });
        sender_indexes
    }
}
