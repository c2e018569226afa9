//! Rule TILL-4: finds the transactions that add and retire tills, and the keys to scan with.

use shardnote_protocol::{
    compact::CompactBlock,
    encryption::{CompactOutput, OpenedNote, OutputScanner},
    keys::Diversifier,
    note::Nullifier,
    text::Memo,
    till::{TagScheme, TillSecret},
    transaction::Effects,
};

use super::locks::{Lock, TillLock};
use crate::{
    account::Account,
    store::{Addition, Retirement, Till},
};

/// The tills of a shop at some block. Observing that block or an earlier one changes nothing.
pub(super) struct TillTracker {
    pub tills: Vec<Till>,
    next_addition: Nullifier,
}

/// The wallet's own incoming key, and those of its tills.
pub(super) struct Scanners {
    own: OutputScanner,
    tills: Vec<(u32, OutputScanner)>,
}

impl TillTracker {
    pub fn new(account: &Account, tills: Vec<Till>) -> Self {
        let next_addition = derive_addition_nullifier(account, tills.len() as u32);
        Self {
            tills,
            next_addition,
        }
    }

    /// Returns the tills that `block` adds or retires.
    pub fn observe_block(&mut self, account: &Account, block: &CompactBlock) -> Vec<Till> {
        let (timestamp_ms, mut changed_tills) = (block.header.context.timestamp_ms, Vec::new());
        for effects in &block.transactions {
            if effects.nullifiers.contains(&self.next_addition) {
                let index = self.tills.len() as u32;
                let (name, tag_scheme) = decode_addition(account, effects);
                let till = Till {
                    index,
                    name,
                    owner: TillSecret::derive(&account.viewing_key, index).owner,
                    retirement_nullifier: Lock::derive_for_till(
                        account,
                        TillLock::Retirement(index),
                    )
                    .nullifier,
                    added_height: block.header.height,
                    added_at_ms: timestamp_ms,
                    retirement: None,
                    addition: (block.header.ledger_time_ms()).map(|ledger_time_ms| Addition {
                        ledger_time_ms,
                        tag_scheme,
                    }),
                };
                self.next_addition = derive_addition_nullifier(account, index + 1);
                self.tills.push(till.clone());
                changed_tills.push(till);
            }
            for till in &mut self.tills {
                if till.retirement.is_none()
                    && effects.nullifiers.contains(&till.retirement_nullifier)
                {
                    till.retirement = Some(Retirement {
                        retired_at_ms: timestamp_ms,
                        scan_end_ms: u64::MAX,
                    });
                    changed_tills.push(till.clone());
                }
            }
        }
        changed_tills
    }
}

/// Returns the nullifier of the transaction that adds the till with `till_index`.
pub(crate) fn derive_addition_nullifier(account: &Account, till_index: u32) -> Nullifier {
    Lock::derive_for_till(account, TillLock::Addition(till_index)).nullifier
}

/// Returns the diversifier of the shop's output that names a till with `tag_scheme`.
pub(crate) fn derive_name_diversifier(
    account: &Account,
    tag_scheme: Option<TagScheme>,
) -> Diversifier {
    account.viewing_key.derive_diversifier(match tag_scheme {
        None => 0,
        Some(TagScheme::HourlySeries) => 1,
    })
}

/// Returns the till's name and its tag scheme, from the one output of `effects` that has a memo.
fn decode_addition(account: &Account, effects: &Effects) -> (Memo, Option<TagScheme>) {
    let mut sent_notes =
        (effects.outputs.iter()).filter_map(|output| output.open_as_payer(&account.viewing_key));
    let Some(sent) = sent_notes.find(|sent| sent.opened.memo != Memo::default()) else {
        return Default::default();
    };
    let tag_scheme = Some(TagScheme::HourlySeries);
    let has_tags = sent.opened.diversifier == derive_name_diversifier(account, tag_scheme);
    (sent.opened.memo.clone(), tag_scheme.filter(|_| has_tags))
}

impl Scanners {
    pub fn new(account: &Account, tills: &[Till]) -> Self {
        let create_scanner =
            |till: &Till| TillSecret::derive(&account.viewing_key, till.index).create_scanner();
        Self {
            own: account.create_scanner(),
            tills: tills
                .iter()
                .map(|till| (till.index, create_scanner(till)))
                .collect(),
        }
    }

    /// Opens an output, and returns the index of its till. A retired till can still be paid.
    pub fn open_output(&self, output: &CompactOutput) -> Option<(OpenedNote, Option<u32>)> {
        if let Some(opened) = self.own.open_as_payee(output) {
            return Some((opened, None));
        }
        (self.tills.iter())
            .find_map(|(index, scanner)| Some((scanner.open_as_payee(output)?, Some(*index))))
    }
}
