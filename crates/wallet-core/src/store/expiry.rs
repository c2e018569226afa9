//! Rule REQ-2: the two expiries of a request, and when no payment of it can arrive any more.

use shardnote_protocol::{field::FieldElement, header::Header, request::PaymentUri};

use super::{Lifetime, Store, sql::Blob};
use crate::{error::Result, payment::Payment};

/// The two times of the newest seal that the wallet knows.
struct SealTime {
    timestamp_ms: u64,
    ledger_time_ms: u64,
}

impl SealTime {
    /// Returns the ledger time at `timestamp_ms`, if the root neither stalls nor corrects its clock.
    fn to_ledger_time_ms(&self, timestamp_ms: u64) -> u64 {
        (self.ledger_time_ms.saturating_add(timestamp_ms)).saturating_sub(self.timestamp_ms)
    }

    /// Returns the latest ledger time that a past `timestamp_ms` can have had. The root may have stalled
    /// since, and ledger time starts at the date and only falls behind it.
    fn to_latest_ledger_time_ms(&self, timestamp_ms: u64) -> Option<u64> {
        (timestamp_ms < self.timestamp_ms).then_some(timestamp_ms.min(self.ledger_time_ms))
    }

    fn to_timestamp_ms(&self, ledger_time_ms: u64) -> u64 {
        (self.timestamp_ms.saturating_add(ledger_time_ms)).saturating_sub(self.ledger_time_ms)
    }

    /// A shard block has the ledger time of a seal that is at most as new as its timestamp.
    fn from_shard_header(header: &Header) -> Option<Self> {
        Some(Self {
            timestamp_ms: header.context.timestamp_ms,
            ledger_time_ms: header.ledger_time_ms()?,
        })
    }
}

impl Store<'_> {
    /// Returns the times by the home shard's newest block and by the root's, or `None` until that
    /// shard has a ledger time.
    fn read_seal_times(&self) -> Result<Option<[SealTime; 2]>> {
        let (cursor, statuses) = (self.read_cursor()?, self.read_shard_statuses()?);
        Ok(cursor.header.and_then(|header| {
            let root = match statuses {
                Some(root) => SealTime {
                    timestamp_ms: root.timestamp_ms,
                    ledger_time_ms: root
                        .active_time_ms
                        .saturating_add(header.ledger_offset_ms()?),
                },
                None => SealTime::from_shard_header(&header)?,
            };
            Some([SealTime::from_shard_header(&header)?, root])
        }))
    }

    /// Returns the newest ledger time that the wallet knows. The root's is ahead of that of a home
    /// shard that is cut off.
    pub fn read_ledger_time_ms(&self) -> Result<u64> {
        Ok(match self.read_seal_times()? {
            Some([shard, root]) => shard.ledger_time_ms.max(root.ledger_time_ms),
            None => self.read_cursor()?.ledger_time_ms(),
        })
    }

    /// Returns the ledger expiry of a new request with `lifetime` that expires at `expires_at_ms`,
    /// or `None` until the home shard has a ledger time.
    pub fn derive_ledger_expiry_ms(
        &self,
        lifetime: Lifetime,
        expires_at_ms: u64,
    ) -> Result<Option<u64>> {
        let max_mint_lag_ms = self.account.genesis.timing.refund_timeout_ms;
        Ok(self.read_seal_times()?.map(|[shard, root]| {
            let by_root_ms = root.to_ledger_time_ms(expires_at_ms);
            let by_shard_ms = shard.to_ledger_time_ms(expires_at_ms);
            let min_expiry_ms = match lifetime {
                Lifetime::Relative { duration_ms } => {
                    by_shard_ms.max(root.ledger_time_ms.saturating_add(duration_ms))
                }
                Lifetime::Absolute { .. } => by_shard_ms,
            };
            // The root's result is the same on every copy, so only a wrong date overrules it. Without
            // a duration, a late result can also mean that the home shard is cut off.
            let is_root_misdated = by_root_ms.abs_diff(min_expiry_ms) > max_mint_lag_ms
                && (by_root_ms < min_expiry_ms || matches!(lifetime, Lifetime::Relative { .. }));
            let expiry_ms = if is_root_misdated {
                min_expiry_ms
            } else {
                by_root_ms
            };
            expiry_ms.max(root.to_latest_ledger_time_ms(expires_at_ms).unwrap_or(0))
        }))
    }

    /// Rule TAG-3: tells whether payers refuse `request` as of the synced block.
    pub fn has_expired(&self, request: &PaymentUri) -> Result<bool> {
        let block = self.read_synced_block()?.block_time();
        Ok(block.is_after(request.expires_at_ms, request.resolve_ledger_expiry_ms()))
    }

    /// Tells whether the wallet has read every payment of `request` that any shard can ever settle.
    ///
    /// By rule MASK-5, a seal that is `refund_timeout` after its last save time refunds its last batch.
    pub fn is_expiry_final(&self, request: &PaymentUri) -> Result<bool> {
        let times_ms = (
            self.get_final_time_ms(request),
            self.read_synced_block()?.ledger_time_ms,
        );
        Ok(matches!(times_ms, (Some(final_ms), Some(synced_ms)) if synced_ms > final_ms))
    }

    /// Returns the date after which [`Self::is_expiry_final`] holds, unless the root stalls before it.
    pub fn estimate_final_timestamp_ms(&self, request: &PaymentUri) -> Result<Option<u64>> {
        let final_ms = self.get_final_time_ms(request);
        (final_ms.map(|time_ms| self.estimate_timestamp_ms(time_ms))).transpose()
    }

    /// Returns the date at which the root reaches `ledger_time_ms`, unless it stalls before that.
    pub fn estimate_timestamp_ms(&self, ledger_time_ms: u64) -> Result<u64> {
        let seal_times = self.read_seal_times()?;
        Ok(seal_times.map_or(ledger_time_ms, |[_, root]| {
            root.to_timestamp_ms(ledger_time_ms)
        }))
    }

    /// Records the save time of the batch of the incoming payment with `commitment`.
    pub fn write_save_time(&self, commitment: FieldElement, save_time_ms: u64) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO income_save_times VALUES (?1, ?2)",
            &[&Blob(commitment), &save_time_ms.min(i64::MAX as u64)],
        )
    }

    /// Rule REQ-4: tells whether `payment` was saved after the last save time of `request`. An
    /// earlier one settles before [`Self::is_expiry_final`] holds, or never.
    ///
    /// Release 0.3.0 stored no save time, and its payments keep their status.
    pub fn is_payment_late(&self, request: &PaymentUri, payment: &Payment) -> Result<bool> {
        let times_ms = (
            self.read_save_time_ms(payment)?,
            self.get_last_save_time_ms(request),
        );
        Ok(matches!(times_ms, (Some(time_ms), Some(last_ms)) if time_ms > last_ms))
    }

    /// Returns what [`Self::write_save_time`] has recorded for the incoming `payment`.
    pub(crate) fn read_save_time_ms(&self, payment: &Payment) -> Result<Option<u64>> {
        self.sql.query_first_row(
            "SELECT save_time_ms FROM income_save_times WHERE commitment = ?1",
            &[&payment.output.map(|(commitment, _)| Blob(commitment))],
            |row| row.get(0),
        )
    }

    /// Rules TAG-3 and ANCHOR-3: returns the last ledger time at which a block can save a payment
    /// of `request`.
    fn get_last_save_time_ms(&self, request: &PaymentUri) -> Option<u64> {
        let window_ms = self.account.genesis.timing.anchor_window_ms;
        Some((request.resolve_ledger_expiry_ms()?).saturating_add(window_ms))
    }

    fn get_final_time_ms(&self, request: &PaymentUri) -> Option<u64> {
        let timeout_ms = self.account.genesis.timing.refund_timeout_ms;
        Some((self.get_last_save_time_ms(request)?).saturating_add(timeout_ms))
    }
}
