//! The checked properties, and a bounded list of their violations.

use std::{collections::BTreeMap, fmt};

/// Violations of one property beyond this many are only counted.
const MAX_DETAIL_COUNT: usize = 5;

/// A property of every correct history. Each violation starts with its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// A finalized block has 7 valid signatures, and its contents match its header.
    Certificate,
    /// A finalized block is never lost or replaced.
    Durability,
    /// Every transaction balances, and all money sums to the supply.
    Supply,
    /// Every saved transaction is one that a client of this history sent.
    UnknownTransaction,
    /// No note is spent twice.
    DoubleSpend,
    /// Each note has exactly one possible spender, and only that one spends it.
    SingleSpender,
    /// No receipt is decided or minted twice, or in another way than the root decided.
    ExactlyOnce,
    /// A wallet shows all its confirmed transfers, and no others.
    WalletView,
    /// No node signs two conflicting votes.
    ConflictingVotes,
    /// A chain with 7 connected correct nodes advances, and each receipt is minted or refunded.
    Liveness,
    /// Reported health agrees with real progress.
    Health,
    /// A transfer settles within 3 epochs while its committees are healthy.
    SettlementTime,
    /// Retried transfers are not all refused for 10 epochs while their committees are healthy.
    Starvation,
    /// The sampled transactions with simulated proofs satisfy the real circuit.
    Circuit,
}

impl fmt::Display for Property {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Certificate => "certificate",
            Self::Durability => "durability",
            Self::Supply => "supply",
            Self::UnknownTransaction => "unknown_transaction",
            Self::DoubleSpend => "double_spend",
            Self::SingleSpender => "single_spender",
            Self::ExactlyOnce => "exactly_once",
            Self::WalletView => "wallet_view",
            Self::ConflictingVotes => "conflicting_votes",
            Self::Liveness => "liveness",
            Self::Health => "health",
            Self::SettlementTime => "settlement_time",
            Self::Starvation => "starvation",
            Self::Circuit => "circuit",
        })
    }
}

/// For each property, the first details and the number of further violations.
#[derive(Clone, Debug, Default)]
pub(crate) struct Violations(BTreeMap<Property, (Vec<String>, u64)>);

impl Violations {
    pub fn add(&mut self, property: Property, detail: String) {
        let (details, omitted_count) = self.0.entry(property).or_default();
        if details.contains(&detail) {
            return;
        }
        if details.len() < MAX_DETAIL_COUNT {
            details.push(detail);
        } else {
            *omitted_count += 1;
        }
    }

    pub fn to_lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (property, (details, omitted_count)) in &self.0 {
            lines.extend(details.iter().map(|detail| format!("{property}: {detail}")));
            if *omitted_count > 0 {
                lines.push(format!("{property}: {omitted_count} more violations"));
            }
        }
        lines
    }
}
