//! The state of one part of a payment id: a payment, the payment of an invoice, or a wage.
//!
//! The history stores the events, and [`advance_intent`] folds them into the state. Every copy of a
//! scan or light wallet that has read the same blocks therefore computes the same state.

use crate::{payment::Payment, status::PaymentStatus};

/// What has become of one part of a payment id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IntentState {
    /// No transaction is known.
    #[default]
    New,
    /// The status of the attempt that decides the part: a live one if there is any, or else the last.
    Attempted(PaymentStatus),
    /// The part is unpaid, and the ledger refuses every further attempt (rule CANCEL-1).
    Cancelled,
}

/// One fact of the history about a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntentEvent {
    /// A transaction that pays the part has this status.
    Attempt(PaymentStatus),
    /// A saved transaction records that the wage was paid in another way.
    Mark,
    /// A saved transaction cancels the part's id.
    Cancellation,
}

/// Returns the state after `event`. Only an event that moves money changes a final state.
pub fn advance_intent(state: IntentState, event: IntentEvent) -> IntentState {
    use IntentState::{Attempted, Cancelled};
    use PaymentStatus::{Saved, Settled};
    match (state, event) {
        (Attempted(Settled), _) | (_, IntentEvent::Mark | IntentEvent::Attempt(Settled)) => {
            Attempted(Settled)
        }
        (Attempted(Saved), _) => state,
        (_, IntentEvent::Attempt(status)) if status.is_live() => Attempted(status),
        // A cancellation does not recall a transaction that may be saved before it.
        (Attempted(status), _) if status.is_live() => state,
        (Cancelled, _) | (_, IntentEvent::Cancellation) => Cancelled,
        (_, IntentEvent::Attempt(status)) => Attempted(status),
    }
}

impl From<&Payment> for IntentEvent {
    fn from(attempt: &Payment) -> Self {
        match attempt.height {
            Some(_) if attempt.is_paid_otherwise() => Self::Mark,
            _ => Self::Attempt(attempt.status),
        }
    }
}

impl IntentState {
    /// Returns the state of a part with `attempts`, oldest first, whose id is not cancelled.
    pub fn from_attempts(attempts: &[Payment]) -> Self {
        (attempts.iter().map(IntentEvent::from)).fold(Self::New, advance_intent)
    }

    /// Tells whether a transaction may be built for the part.
    pub fn is_due(self) -> bool {
        match self {
            Self::New => true,
            Self::Attempted(status) => !status.is_live(),
            Self::Cancelled => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use IntentEvent::{Attempt, Cancellation, Mark};
    use PaymentStatus::{Failed, Pending, Refunded, Saved, Settled};

    use super::*;

    /// Covers every sequence of up to 4 events.
    #[test]
    fn state_agrees_with_the_set_of_events() {
        let attempts = [Pending, Saved, Settled, Refunded, Failed].map(Attempt);
        let alphabet = [&attempts[..], &[Mark, Cancellation]].concat();
        let mut sequences = vec![Vec::new()];
        for _ in 0..4 {
            sequences = (sequences.iter())
                .flat_map(|events| alphabet.iter().map(|&last| [&events[..], &[last]].concat()))
                .collect();
            for events in &sequences {
                let has_event = |event| events.contains(&event);
                let expected_state = match events[events.len() - 1] {
                    _ if has_event(Mark) || has_event(Attempt(Settled)) => {
                        IntentState::Attempted(Settled)
                    }
                    _ if has_event(Attempt(Saved)) => IntentState::Attempted(Saved),
                    _ if has_event(Attempt(Pending)) => IntentState::Attempted(Pending),
                    Attempt(status) if !has_event(Cancellation) => IntentState::Attempted(status),
                    _ => IntentState::Cancelled,
                };
                let state = (events.iter().copied()).fold(IntentState::New, advance_intent);
                assert_eq!(state, expected_state, "events={events:?}");
                let are_all_unpaid =
                    (events.iter()).all(|event| matches!(event, Attempt(Refunded | Failed)));
                assert_eq!(state.is_due(), are_all_unpaid, "events={events:?}");
            }
        }
    }
}
