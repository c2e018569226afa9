//! The tags that the wallet has seen on the ledger. They are the counters of payment requests, so
//! a restore recovers those with the history.

use std::collections::BTreeSet;

use shardnote_protocol::{
    builder::PlannedOutput, header::Header, request::get_anchor_day, tag::LookupKey,
};

use super::{Blob, Store, get_blob};
use crate::error::{Result, WalletError};

impl Store<'_> {
    pub fn insert_ledger_tag(&self, tag: &LookupKey) -> Result<()> {
        self.execute_statement("INSERT OR IGNORE INTO ledger_tags VALUES (?1)", [Blob(tag)])?;
        Ok(())
    }

    pub fn list_ledger_tags(&self) -> Result<BTreeSet<LookupKey>> {
        let tags = self.query_rows("SELECT tag FROM ledger_tags", [], |row| get_blob(row, 0))?;
        Ok(tags.into_iter().collect())
    }

    /// Rules TAG-2 and TAG-3: gives each output with a tag key the first tag that is not on the
    /// ledger. No other reservation may hold one of the keys.
    pub fn assign_tags(&self, outputs: &mut [PlannedOutput], anchor: &Header) -> Result<()> {
        let anchor_timestamp_ms = anchor.context.timestamp_ms;
        let mut assigned_tags = BTreeSet::new();
        for output in outputs {
            if (output.expires_at_ms)
                .is_some_and(|expires_at_ms| anchor_timestamp_ms > expires_at_ms)
            {
                return Err(WalletError::RequestExpired {
                    part_index: output.part_index,
                });
            }
            let Some(key) = output.tag_key else { continue };
            let day = get_anchor_day(anchor)?;
            for counter in 0.. {
                let signing_key = key.derive_signing_key(self.account.genesis.id(), day, counter);
                let tag = signing_key.compute_lookup_key();
                let sql = "SELECT 1 FROM ledger_tags WHERE tag = ?1";
                if self
                    .query_first_row(sql, [Blob(tag)], |_| Ok(()))?
                    .is_none()
                    && assigned_tags.insert(tag)
                {
                    output.tag = Some(signing_key);
                    break;
                }
            }
        }
        Ok(())
    }
}
