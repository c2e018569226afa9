//! Decides which node of a child chain pushes to this node, and when to pull from the others.

use super::message::{Cursor, Message};
use crate::timing::Timing;
use std::{collections::BTreeMap, time::SystemTime};

/// What a [`Message::Reports`] did to the buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// It had no reports.
    Announced,
    /// At least one report was new.
    Advanced,
    /// Its reports were known, or the buffer was full.
    Unused,
    /// Its reports followed a gap, so it was a push and no answer to a pull.
    AfterGap,
}

/// The timeout of a pull doubles at most this often.
const MAX_DOUBLING_COUNT: u32 = 2;

/// A sender that claims to be ahead. Each has its own timer, so a false claim delays no other.
struct Pull {
    deadline: SystemTime,
    /// The claim that started the timer.
    awaited_height: u64,
    /// The newest claim.
    head_height: u64,
    rank: u8,
    /// The pulls since the last answer. Their answers may be in flight.
    unanswered_count: u32,
}

/// The links to the senders of one child chain.
pub(super) struct Subscription {
    timing: Timing,
    /// The index of the sender that pushes.
    provider_index: u8,
    pulls: BTreeMap<u8, Pull>,
}

impl Subscription {
    /// The first provider is the sender of rank 0, which has the same index as this node.
    pub fn new(local_index: u8, timing: Timing) -> Self {
        Self {
            timing,
            provider_index: local_index,
            pulls: BTreeMap::new(),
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
            (Outcome::Unused | Outcome::AfterGap, false) => Some(Message::Subscription(false)),
            _ => None,
        }
    }

    /// Starts the timer of a sender that has blocks up to `head_height`. The provider is asked at
    /// once after a push that left a gap or was cut short, unless its answer is still in flight.
    pub fn record_claim(
        &mut self,
        (sender_index, rank): (u8, u8),
        head_height: u64,
        outcome: Outcome,
        now: SystemTime,
    ) {
        let pull = self.pulls.entry(sender_index).or_insert(Pull {
            deadline: now + self.timing.timeouts().get_pull_delay(rank),
            awaited_height: head_height,
            head_height,
            rank,
            unanswered_count: 0,
        });
        pull.head_height = head_height;
        if matches!(outcome, Outcome::Advanced | Outcome::Unused) {
            pull.unanswered_count = 0;
        }
        if sender_index == self.provider_index
            && outcome != Outcome::Announced
            && pull.unanswered_count == 0
        {
            (pull.deadline, pull.awaited_height) = (now, head_height);
        }
    }

    /// Returns when [`Self::take_due_senders`] has work.
    pub fn deadline(&self) -> Option<SystemTime> {
        self.pulls.values().map(|pull| pull.deadline).min()
    }

    /// Returns the indexes of the senders to ask for the reports after `cursor`. While the cursor
    /// is `None`, the timers are only postponed.
    pub fn take_due_senders(&mut self, cursor: Option<Cursor>, now: SystemTime) -> Vec<u8> {
        let mut sender_indexes = Vec::new();
        self.pulls.retain(|sender_index, pull| {
            if cursor.is_some_and(|cursor| cursor.height >= pull.head_height) {
                return false;
            }
            if pull.deadline <= now {
                let is_due = cursor.is_some_and(|cursor| cursor.height < pull.awaited_height);
                sender_indexes.extend(is_due.then_some(*sender_index));
                pull.awaited_height = pull.head_height;
                let doubling_count = pull.unanswered_count.min(MAX_DOUBLING_COUNT);
                pull.unanswered_count = if is_due { doubling_count + 1 } else { 0 };
                pull.deadline = match is_due || cursor.is_none() {
                    true => now + self.timing.timeouts().pull * (1 << doubling_count),
                    false => now + self.timing.timeouts().get_pull_delay(pull.rank),
                };
            }
            true
        });
        sender_indexes
    }
}
