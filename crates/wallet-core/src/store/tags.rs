//! The lookup keys of the wallet's own saved outputs. They are its counters of payment requests,
//! so a restore recovers those with the history.

use std::collections::BTreeMap;

use shardnote_protocol::{
    builder::PlannedOutput,
    genesis::BlockTime,
    header::Header,
    request::{get_anchor_day, get_expiry_interval, get_tag_period},
    tag::LookupKey,
};

use super::{Store, sql::Blob};
use crate::error::{Result, WalletError};

/// For this long after midnight, a payer on any shard may still use the previous day's tags.
const DAY_OVERLAP_EPOCH_COUNT: u64 = 300;

/// Rule TAG-3: fails if the request that `output` pays has expired at `anchor`.
pub fn check_unexpired(output: &PlannedOutput, anchor: BlockTime) -> Result<()> {
    match anchor.is_after(output.expires_at_ms, output.ledger_expiry_ms) {
        true => Err(WalletError::RequestExpired {
            part_index: output.part_index,
        }),
        false => Ok(()),
    }
}

impl Store<'_> {
    /// Rule TAG-4: returns the oldest day under which a payment can still settle at `ledger_time_ms`.
    pub fn get_oldest_tag_day(&self, ledger_time_ms: u64) -> u64 {
        let timing = &self.account.genesis.timing;
        let overlap_ms = (DAY_OVERLAP_EPOCH_COUNT * timing.epoch_ms)
            .max(timing.anchor_window_ms + timing.refund_timeout_ms);
        get_tag_period(ledger_time_ms.saturating_sub(overlap_ms))
    }

    pub(super) fn insert_own_lookup_key(&self, lookup_key: &LookupKey) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO ledger_tags VALUES (?1)",
            &[&Blob(lookup_key)],
        )
    }

    pub(super) fn has_own_lookup_key(&self, lookup_key: &LookupKey) -> Result<bool> {
        let sql = "SELECT 1 FROM ledger_tags WHERE tag = ?1";
        self.sql.has_row(sql, &[&Blob(lookup_key)])
    }

    /// Rules TAG-2 and TAG-3: gives each output with a tag key the first counter that no saved
    /// output of this wallet has used. No other reservation may hold one of the keys.
    pub fn assign_tags(&self, outputs: &mut [PlannedOutput], anchor: &Header) -> Result<()> {
        let mut next_counters = BTreeMap::new();
        for output in outputs {
            check_unexpired(output, anchor.block_time())?;
            let Some(tag_key) = output.tag_key else {
                continue;
            };
            let day = get_anchor_day(anchor).map_err(|_| WalletError::ShardNotUpgraded)?;
            let expiry_day = output
                .ledger_expiry_ms
                .filter(|_| output.is_invoice)
                .map_or(day, get_tag_period);
            if get_expiry_interval(expiry_day) > get_expiry_interval(day) + 1 {
                return Err(WalletError::RequestDatedAhead);
            }
            let counter = next_counters.entry(tag_key).or_insert(0);
            output.tag = loop {
                let signing_key =
                    tag_key.derive_signing_key(self.account.genesis.id(), day, *counter);
                *counter += 1;
                if !self.has_own_lookup_key(&signing_key.compute_lookup_key())? {
                    break Some(signing_key);
                }
            };
        }
        Ok(())
    }
}
