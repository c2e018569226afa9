//! Decides which node of a child chain pushes to this node, and when to pull from the others.

use super::message::{Cursor, MAX_MESSAGE_REPORT_COUNT, Message};
use crate::timing::Timing;
use shardnote_protocol::header::Header;
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// The timeout of a pull doubles at most this often.
const MAX_DOUBLING_COUNT: u32 = 3;
/// More missing blocks are a backlog. Three silent senders do not delay a receiver by as many.
const MAX_USUAL_GAP: u32 = 8;

/// Returns how many of the blocks after `cursor` and up to `height` one answer can hold.
fn get_gap(cursor: Cursor, height: u64) -> u32 {
    (height.saturating_sub(cursor.height)).min(MAX_MESSAGE_REPORT_COUNT as u64) as u32
}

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
    /// Whether the timer has been extended for another sender to deliver `awaited_height`.
    is_extended: bool,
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
    /// When its last message arrived, or the first message of any sender.
    provider_time: Option<SystemTime>,
    pulls: BTreeMap<u8, Pull>,
    /// By sender, how long its last answer took.
    answer_durations: BTreeMap<u8, Duration>,
    /// By sender, how long each block took in its last answer about a backlog.
    block_durations: BTreeMap<u8, Duration>,
    /// By sender, until when its timers are extended. Only its own claim of a backlog raises that.
    backlog_end_times: BTreeMap<u8, SystemTime>,
    /// When an answer last had as many reports as a message allows.
    full_answer_time: SystemTime,
}

impl Subscription {
    /// The first provider is the sender of rank 0, which has the same index as this node.
    pub fn new(local_index: u8, timing: Timing) -> Self {
        Self {
            timing,
            provider_index: local_index,
            provider_time: None,
            pulls: BTreeMap::new(),
            answer_durations: BTreeMap::new(),
            block_durations: BTreeMap::new(),
            backlog_end_times: BTreeMap::new(),
            full_answer_time: SystemTime::UNIX_EPOCH,
        }
    }

    /// Makes a sender the provider if that has missed two repetitions of its height, so the next report
    /// needs no pull. Unless the node `is_current`, the provider's connection may be carrying reports.
    pub fn replace_silent_provider(
        &mut self,
        sender_index: u8,
        outcome: Outcome,
        is_current: bool,
        now: SystemTime,
    ) {
        let max_silence = 2 * self.timing.timeouts().resend_interval;
        let is_silent = now > *self.provider_time.get_or_insert(now) + max_silence;
        if is_silent && is_current && self.pulls.is_empty() && outcome == Outcome::Announced {
            self.provider_index = sender_index;
        }
        if sender_index == self.provider_index || outcome == Outcome::Advanced {
            self.provider_time = Some(now);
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
            let (cursor, pull) = (request.cursor, self.pulls.remove(&sender_index));
            let gap = pull.map_or(0, |pull| get_gap(cursor, pull.awaited_height));
            if gap > MAX_USUAL_GAP {
                self.block_durations.insert(sender_index, duration / gap);
            }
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
            is_extended: false,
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
    ///
    /// After a pull of a backlog, each timer but the provider's is extended once, by twice the time
    /// that its sender would need. Without a measurement that is three quarters of the blocks'
    /// intervals, so a faulty provider cannot keep the backlog from shrinking.
    pub fn take_due_senders(&mut self, cursor: Option<Cursor>, now: SystemTime) -> Vec<u8> {
        let mut sender_indexes = Vec::new();
        let has_pending_request = self.pulls.values().any(|pull| pull.request.is_some());
        // The lowest claim counts, so false ones make no backlog.
        let is_backlog = cursor.is_some_and(|cursor| {
            let mut gaps = self
                .pulls
                .values()
                .map(|pull| get_gap(cursor, pull.head_height));
            gaps.all(|gap| gap == 0 || gap > MAX_USUAL_GAP)
        });
        self.pulls.retain(|sender_index, pull| {
            if cursor.is_some_and(|cursor| cursor.height >= pull.head_height) {
                return false;
            }
            let is_delivered = pull.is_extended
                && cursor.is_some_and(|cursor| cursor.height >= pull.awaited_height);
            if pull
                .deadline
                .is_none_or(|deadline| deadline > now && !is_delivered)
            {
                return true;
            }
            let (timeouts, is_provider) =
                (self.timing.timeouts(), *sender_index == self.provider_index);
            let duration = self
                .answer_durations
                .get(sender_index)
                .copied()
                .unwrap_or_default();
            let fallback_time =
                self.full_answer_time + timeouts.max_fallback_delay.min(2 * duration);
            let backlog_end_time = self
                .backlog_end_times
                .entry(*sender_index)
                .or_insert(SystemTime::UNIX_EPOCH);
            // On a slow link, the provider's pushes can hold a backlog without any request.
            let had_backlog =
                now < *backlog_end_time || self.block_durations.contains_key(sender_index);
            if is_backlog && (had_backlog || has_pending_request || !sender_indexes.is_empty()) {
                *backlog_end_time = now + timeouts.max_fallback_delay;
            }
            let may_extend = !is_provider
                && !pull.is_extended
                && pull.request.is_none()
                && now < *backlog_end_time;
            pull.deadline = match cursor {
                _ if !is_provider && now < fallback_time => Some(fallback_time),
                Some(cursor) if cursor.height < pull.awaited_height && may_extend => {
                    let gap = get_gap(cursor, pull.head_height);
                    let block_duration = (self.block_durations.get(sender_index))
                        .map_or(timeouts.block_interval * 3 / 4, |duration| 2 * *duration);
                    pull.deadline =
                        Some(now + timeouts.max_fallback_delay.min(block_duration * gap));
                    pull.awaited_height = pull.awaited_height.min(cursor.height + u64::from(gap));
                    pull.is_extended = true;
                    return true;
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
                Some(_) => {
                    pull.is_extended = false;
                    Some(now + timeouts.get_pull_delay(pull.rank))
                }
                None => Some(now + timeouts.pull),
            };
            pull.awaited_height = pull.head_height;
            true
        });
        sender_indexes
    }
}
