//! What the history of a treasury says about the collections of its fees.
//!
//! Fees are shielded under the ids `fees-shield-N`, and then paid under the ids `fees-send-N`. The ledger makes
//! each id once, so the history of any copy says what remains to do. A refund keeps the payment's fee, so
//! the next payment has a smaller amount and the next id. A failed transaction keeps its id if its terms can be
//! repeated, because another copy does not know of it and may use that id at the same time.

use std::collections::BTreeMap;

use shardnote_protocol::text::PaymentId;
use shardnote_wallet::{HistoryEntry, PaymentKind, PaymentStatus};

const SHIELD_PREFIX: &str = "fees-shield-";
const SEND_PREFIX: &str = "fees-send-";

/// Amounts are in minor units.
#[derive(Default)]
pub(super) struct Collections {
    /// All fees since the genesis.
    pub earned: u64,
    /// What has reached the payees.
    pub collected: u64,
    /// Those of the transactions that are pending or saved.
    pub unfinished_ids: Vec<String>,
    shields: Transactions,
    sends: Transactions,
}

/// The transactions with one prefix. Only `failures` includes the failed ones.
#[derive(Default)]
struct Transactions {
    last_number: u64,
    /// Without the refunded ones.
    amount: u64,
    fees: u64,
    /// By number.
    failures: BTreeMap<u64, HistoryEntry>,
}

impl Transactions {
    /// Returns the first number after the last one that is unused, or whose failed attempt `can_repeat`.
    fn find_next_number(&self, can_repeat: impl Fn(&HistoryEntry) -> bool) -> u64 {
        (self.last_number.saturating_add(1)..u64::MAX)
            .find(|number| self.failures.get(number).is_none_or(&can_repeat))
            .unwrap_or(u64::MAX)
    }
}

impl Collections {
    pub fn new(statement: &[HistoryEntry]) -> Self {
        let mut collections = Self::default();
        for entry in statement {
            let parse_number = |prefix| entry.id.strip_prefix(prefix)?.parse::<u64>().ok();
            let (transactions, number) = if entry.kind == PaymentKind::Fees {
                collections.earned += entry.amount.0;
                continue;
            } else if let Some(number) = parse_number(SHIELD_PREFIX) {
                (&mut collections.shields, number)
            } else if let Some(number) = parse_number(SEND_PREFIX) {
                if entry.status == PaymentStatus::Settled {
                    collections.collected += entry.amount.0;
                }
                (&mut collections.sends, number)
            } else {
                continue;
            };
            if entry.status == PaymentStatus::Failed {
                transactions.failures.insert(number, entry.clone());
                continue;
            }
            transactions.last_number = transactions.last_number.max(number);
            transactions.fees += entry.fee.0;
            if entry.status.is_live() {
                transactions.amount += entry.amount.0;
            }
            if matches!(entry.status, PaymentStatus::Pending | PaymentStatus::Saved) {
                collections.unfinished_ids.push(entry.id.clone());
            }
        }
        collections
    }

    /// Returns the fees of all transactions, refunded ones included.
    pub fn compute_costs(&self) -> u64 {
        self.shields.fees + self.sends.fees
    }

    /// Returns the fees that are still in the clear account.
    pub fn compute_unshielded_amount(&self) -> u64 {
        self.earned
            .saturating_sub(self.shields.amount + self.shields.fees)
    }

    /// Returns the fees that are in the private balance.
    pub fn compute_unsent_amount(&self) -> u64 {
        self.shields
            .amount
            .saturating_sub(self.sends.amount + self.sends.fees)
    }

    /// Returns the id and the amount of the next shield. Only the repetition of a failed one has less than `max_amount`.
    pub fn plan_next_shield(&self, max_amount: u64) -> (PaymentId, u64) {
        let number = (self.shields).find_next_number(|failed| failed.amount.0 <= max_amount);
        let amount =
            (self.shields.failures.get(&number)).map_or(max_amount, |failed| failed.amount.0);
        (format_id(SHIELD_PREFIX, number), amount)
    }

    /// Returns the id for a payment of `amount` to `payee`, which has the form of [`HistoryEntry::to`].
    pub fn get_next_send_id(&self, payee: &str, amount: u64) -> PaymentId {
        let has_same_terms = |failed: &HistoryEntry| {
            (failed.to.as_deref(), failed.amount.0) == (Some(payee), amount)
        };
        format_id(SEND_PREFIX, self.sends.find_next_number(has_same_terms))
    }
}

fn format_id(prefix: &str, number: u64) -> PaymentId {
    (format!("{prefix}{number}").parse()).expect("the text is short enough for an id")
}

#[cfg(test)]
mod tests {
    use shardnote_protocol::amount::Amount;
    use shardnote_wallet::Direction;

    use super::*;
    use PaymentStatus::{Failed, Refunded, Settled};

    fn create_entry(id: &str, amount: u64, status: PaymentStatus) -> HistoryEntry {
        HistoryEntry {
            is_final: true,
            sequence: 0,
            id: id.to_owned(),
            part_index: 0,
            direction: Direction::Outgoing,
            kind: PaymentKind::Private,
            amount: Amount(amount),
            fee: Amount(u64::from(status != Failed)),
            status,
            to: Some("float".to_owned()),
            memo: String::new(),
            request_id: None,
            till: None,
            receipt: None,
            return_of: None,
            employee: Default::default(),
            height: None,
            timestamp_ms: 0,
        }
    }

    /// The wallet refuses a failed id with another amount or payee.
    #[test]
    fn a_failed_id_is_used_again_only_with_its_terms() {
        let collections = Collections::new(&[
            create_entry("fees-shield-1", 3, Settled),
            create_entry("fees-shield-2", 4, Failed),
            create_entry("fees-send-1", 2, Failed),
        ]);
        for (max_amount, expected) in [
            (9, ("fees-shield-2", 4)),
            (4, ("fees-shield-2", 4)),
            (3, ("fees-shield-3", 3)),
        ] {
            let (id, amount) = collections.plan_next_shield(max_amount);
            assert_eq!((id.to_string().as_str(), amount), expected);
        }
        for (payee, amount, expected) in [
            ("float", 2, "fees-send-1"),
            ("float", 3, "fees-send-2"),
            ("other", 2, "fees-send-2"),
        ] {
            assert_eq!(
                collections.get_next_send_id(payee, amount).to_string(),
                expected
            );
        }
    }

    /// Each row adds one transaction, whose fee is 1.
    #[test]
    fn each_refund_costs_a_fee_and_the_remainder_is_sent_under_the_next_id() {
        let mut statement = Vec::new();
        for (id, amount, status, expected) in [
            ("fees-shield-1", 3, Settled, (3, 0, 1, "fees-send-1")),
            ("fees-send-1", 2, Failed, (3, 0, 1, "fees-send-1")),
            ("fees-send-1", 2, Refunded, (2, 0, 2, "fees-send-2")),
            ("fees-send-2", 1, Refunded, (1, 0, 3, "fees-send-3")),
            ("rent", 50, Settled, (1, 0, 3, "fees-send-3")),
            ("fees-shield-2", 5, Settled, (6, 0, 4, "fees-send-3")),
            ("fees-send-3", 5, Settled, (0, 5, 5, "fees-send-4")),
        ] {
            statement.push(create_entry(id, amount, status));
            let collections = Collections::new(&statement);
            let next_id = collections.get_next_send_id("float", 2).to_string();
            let (unsent, costs) = (
                collections.compute_unsent_amount(),
                collections.compute_costs(),
            );
            assert_eq!(
                (unsent, collections.collected, costs, next_id.as_str()),
                expected,
                "id={id}"
            );
        }
    }
}
