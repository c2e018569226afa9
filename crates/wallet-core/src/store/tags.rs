//! The lookup keys of the wallet's own saved outputs. They are its counters of payment requests,
//! so a restore recovers those with the history.

use std::collections::BTreeMap;

use shardnote_protocol::{
    builder::PlannedOutput,
    header::Header,
    request::{get_anchor_day, get_tag_period},
    tag::LookupKey,
};

use super::{Store, sql::Blob};
use crate::error::{Result, WalletError};

/// Rule TAG-3: fails unless the request of `output` is payable under an anchor with `timestamp_ms`.
pub(crate) fn check_request_dates(output: &PlannedOutput, timestamp_ms: u64) -> Result<()> {
    let part_index = output.part_index;
    if output
        .expires_at_ms
        .is_some_and(|expiry_ms| timestamp_ms > expiry_ms)
    {
        return Err(WalletError::RequestExpired { part_index });
    }
    if get_tag_period(timestamp_ms) < output.first_tag_day.into() {
        return Err(WalletError::RequestPostdated { part_index });
    }
    Ok(())
}

impl Store<'_> {
    pub(super) fn insert_own_lookup_key(&self, lookup_key: &LookupKey) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO ledger_tags VALUES (?1)",
            &[&Blob(lookup_key)],
        )
    }

    /// Rules TAG-2 and TAG-3: gives each output with a tag key the first counter that no saved
    /// output of this wallet has used. No other reservation may hold one of the keys.
    pub fn assign_tags(&self, outputs: &mut [PlannedOutput], anchor: &Header) -> Result<()> {
        let mut next_counters = BTreeMap::new();
        for output in outputs {
            check_request_dates(output, anchor.context.timestamp_ms)?;
            let Some(tag_key) = output.tag_key else {
                continue;
            };
            let day = get_anchor_day(anchor).map_err(|_| WalletError::ShardNotUpgraded)?;
            let counter = next_counters.entry(tag_key).or_insert(0);
            output.tag = loop {
                let signing_key =
                    tag_key.derive_signing_key(self.account.genesis.id(), day, *counter);
                *counter += 1;
                let lookup_key = Blob(signing_key.compute_lookup_key());
                if !self
                    .sql
                    .has_row("SELECT 1 FROM ledger_tags WHERE tag = ?1", &[&lookup_key])?
                {
                    break Some(signing_key);
                }
            };
        }
        Ok(())
    }
}
