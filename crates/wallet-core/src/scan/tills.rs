//! Rule TILL-4: finds the transactions that add and retire tills, and the keys to scan with.

use shardnote_protocol::{
    compact::CompactBlock,
    encryption::{CompactOutput, OpenedNote, OutputScanner},
    note::Nullifier,
    request::TAG_PERIOD_MS,
    text::Memo,
    till::TillSecret,
    transaction::Effects,
};

use super::locks::{Lock, TillLock};
use crate::{
    account::Account,
    headers::get_active_time_ms,
    store::{Retirement, Till},
};

/// One day longer than a till's last invoice can be paid (rule TILL-5).
const RETIRED_SCAN_MS: u64 = 8 * TAG_PERIOD_MS;

/// The tills of a shop at some block. Observing that block or an earlier one changes nothing.
pub(super) struct TillTracker {
    pub tills: Vec<Till>,
    next_addition: Nullifier,
}

/// The wallet's own incoming key, and those of its tills.
pub(super) struct Scanners {
    own: OutputScanner,
    tills: Vec<(Till, OutputScanner)>,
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
                    added_active_time_ms: get_active_time_ms(&block.header),
                    retirement: None,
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
                        scan_end_ms: timestamp_ms + RETIRED_SCAN_MS,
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
                .map(|till| (till.clone(), create_scanner(till)))
                .collect(),
        }
    }

    /// Opens an output of a block or seal with `timestamp_ms`, and returns the index of its till.
    pub fn open_output(
        &self,
        output: &CompactOutput,
        timestamp_ms: u64,
    ) -> Option<(OpenedNote, Option<u32>)> {
        if let Some(opened) = self.own.open_as_payee(output) {
            return Some((opened, None));
        }
        (self.tills.iter())
            .filter(|(till, _)| {
                till.retirement
                    .is_none_or(|retirement| timestamp_ms <= retirement.scan_end_ms)
            })
            .find_map(|(till, scanner)| Some((scanner.open_as_payee(output)?, Some(till.index))))
    }
}
