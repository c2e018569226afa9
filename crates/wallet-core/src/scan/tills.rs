//! Rule TILL-4: finds the transactions that add and retire tills, and the keys to scan with.

use shardnote_protocol::{
    compact::CompactBlock,
    encryption::{CompactOutput, OpenedNote, OutputScanner},
    note::Nullifier,
    text::Memo,
    till::TillSecret,
    transaction::Effects,
};

use super::locks::{Lock, TillLock};
use crate::{
    account::Account,
    store::{Retirement, Till},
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
        let next_addition =
            Lock::derive_for_till(account, TillLock::Addition(tills.len() as u32)).nullifier;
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
                let till = Till {
                    index,
                    name: decode_name(account, effects),
                    owner: TillSecret::derive(&account.viewing_key, index).owner,
                    retirement_nullifier: Lock::derive_for_till(
                        account,
                        TillLock::Retirement(index),
                    )
                    .nullifier,
                    added_height: block.header.height,
                    added_at_ms: timestamp_ms,
                    retirement: None,
                    added_ledger_time_ms: block.header.ledger_time_ms(),
                };
                self.next_addition =
                    Lock::derive_for_till(account, TillLock::Addition(index + 1)).nullifier;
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

/// Returns the memo of the one output of `effects` that has one.
fn decode_name(account: &Account, effects: &Effects) -> Memo {
    let sent_notes = effects
        .outputs
        .iter()
        .filter_map(|output| output.open_as_payer(&account.viewing_key));
    let mut memos = sent_notes.map(|sent| sent.opened.memo.clone());
    memos
        .find(|memo| *memo != Memo::default())
        .unwrap_or_default()
}

impl Scanners {
    pub fn new(account: &Account, tills: &[Till]) -> Self {
        let create_scanner =
            |till: &Till| TillSecret::derive(&account.viewing_key, till.index).create_scanner();
        Self {
            own: match &account.till_key {
                Some(key) => key.secret.create_scanner(),
                None => OutputScanner::new(&account.viewing_key),
            },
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
