//! Rule CLAIM-3: the spends of the claim codes that a scan wallet has funded.
//!
//! A code's address holds the start of its first nullifier, so a scan needs no key of the code.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    digest::derive_secret,
    keys::Diversifier,
    note::Nullifier,
    settlement::AcceptMask,
    text::{Memo, PaymentId},
};

use super::{Store, payroll_registrations::get_id_range, sql::Blob};
use crate::{
    account::Account, error::Result, order_tag::get_order_tag, payment::Payment, status::Direction,
};

/// What the id of every payroll that funds claim codes starts with.
pub const CLAIM_ID_PREFIX: &str = "claims:";

/// What the memo of the payment that empties a code starts with.
pub const REDEMPTION_MEMO: &str = "Claim code";

/// Returns the memo with which `payee` empties a code into its address with `diversifier`. Its MAC keeps a
/// customer from relabelling a sale, and a view-only copy can verify it.
pub fn format_redemption_memo(payee: &Account, diversifier: Diversifier) -> Memo {
    let parts = [&payee.viewing_key.outgoing_key[..], &diversifier.0];
    let mac = derive_secret::<6>("shardnote 5 redemption memo", &parts);
    let memo = format!("{REDEMPTION_MEMO} {}", hex::encode(*mac));
    memo.parse().expect("23 bytes fit a memo")
}

/// Tells whether the incoming `payment` has redeemed or reclaimed a code.
pub(super) fn is_redemption(payee: &Account, payment: &Payment) -> bool {
    (payment.memo.as_bytes()).starts_with(REDEMPTION_MEMO.as_bytes())
        && (payment.address()).is_some_and(|address| {
            format_redemption_memo(payee, address.diversifier) == payment.memo
        })
}

/// Returns the set and the page index of the payroll `id`, if it has the form `claims:SET:INDEX`.
pub fn parse_claim_page_id(id: &PaymentId) -> Option<(String, u32)> {
    let text = id.to_string();
    let (set_id, page_index) = text.strip_prefix(CLAIM_ID_PREFIX)?.split_once(':')?;
    Some((set_id.into(), page_index.parse().ok()?))
}

/// A transaction that has emptied a claim code.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ClaimSpend {
    pub timestamp_ms: u64,
    /// In minor units.
    pub amount: u64,
    /// Whether it has paid this wallet.
    pub is_reclaimed: bool,
}

/// What the scan has shown of a claim code.
#[derive(Clone, Copy)]
pub enum SpendState {
    Unspent,
    /// The root has not decided the batch yet.
    Undecided,
    /// The root has refunded the payments of the batch to some shard.
    MayBeRefunded,
    Final(ClaimSpend),
}

/// Returns the diversifier of the claim code whose first head has `nullifier`.
pub fn derive_claim_diversifier(nullifier: Nullifier) -> Diversifier {
    let bytes = nullifier.0.to_bytes();
    Diversifier::from_light_suffix(*bytes.first_chunk().expect("a nullifier has 32 bytes"))
}

impl Store<'_> {
    pub(crate) fn has_claim_codes(&self) -> Result<bool> {
        let [first_id, last_id] = get_id_range(CLAIM_ID_PREFIX);
        let sql = "SELECT 1 FROM payments WHERE id IS NOT NULL AND id >= ?1 AND id <= ?2";
        self.sql.has_row(sql, &[&first_id, &last_id])
    }

    pub(crate) fn count_open_claims(&self) -> Result<u64> {
        let [first_id, last_id] = get_id_range(CLAIM_ID_PREFIX);
        let codes: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM payments WHERE id IS NOT NULL AND id >= ?1 AND id <= ?2 AND +status = 'settled'",
            &[&first_id, &last_id],
            |row| row.get_blob(0),
        )?;
        let mut open_count = 0;
        for address in (codes.iter().filter(|code| code.is_wage())).filter_map(Payment::address) {
            let state = self.read_claim_spend(address.diversifier)?;
            open_count += u64::from(matches!(state, SpendState::Unspent));
        }
        Ok(open_count)
    }

    /// Records a transaction of the home shard's batch `batch_index`, if its `first_nullifier` is that of
    /// a claim code. `received_total` is what it pays to this wallet.
    pub(crate) fn record_claim_spend(
        &self,
        first_nullifier: Nullifier,
        received_total: u64,
        batch_index: u64,
        timestamp_ms: u64,
    ) -> Result<()> {
        let diversifier = derive_claim_diversifier(first_nullifier);
        let payments =
            self.list_order_payments(get_order_tag(&diversifier), Direction::Outgoing)?;
        let Some(funding) = payments.iter().rfind(|payment| {
            (payment.address()).is_some_and(|address| address.diversifier == diversifier)
        }) else {
            return Ok(());
        };
        let amount = funding.amount.saturating_sub(self.account.genesis.fee.0);
        let is_reclaimed = received_total >= amount;
        let spend = ClaimSpend {
            timestamp_ms,
            amount,
            is_reclaimed,
        };
        let batch_index = (!is_reclaimed).then_some(batch_index);
        self.sql.execute_statement(
            "INSERT OR IGNORE INTO claim_spends VALUES (?1, ?2, ?3, 0)",
            &[&Blob(diversifier), &Blob(spend), &batch_index],
        )
    }

    /// Records the mask that `epoch` has given the home shard's batch `batch_index`. No wallet is on a pending shard.
    pub(crate) fn decide_claim_spends(
        &self,
        batch_index: u64,
        epoch: u64,
        mask: AcceptMask,
    ) -> Result<()> {
        let sql = "SELECT 1 FROM claim_spends WHERE batch_index = ?1";
        if !self.sql.has_row(sql, &[&batch_index])? {
            return Ok(());
        }
        let (genesis, statuses) = (&self.account.genesis, self.read_shard_statuses()?);
        let is_refused = |shard| !mask.accepts(shard);
        let may_be_refunded = match statuses {
            // Older statuses can call a shard pending that has become active.
            Some(statuses) if statuses.epoch >= epoch => {
                statuses.list_active_shards(genesis).any(is_refused)
            }
            _ => genesis.list_shards().any(is_refused),
        };
        self.sql.execute_statement(
            "UPDATE claim_spends SET batch_index = NULL, may_be_refunded = ?2 WHERE batch_index = ?1",
            &[&batch_index, &u8::from(may_be_refunded)],
        )
    }

    pub fn read_claim_spend(&self, diversifier: Diversifier) -> Result<SpendState> {
        let state = self.sql.query_first_row(
            "SELECT spend, batch_index, may_be_refunded FROM claim_spends WHERE diversifier = ?1",
            &[&Blob(diversifier)],
            |row| {
                Ok(match (row.get::<Option<u64>>(1)?, row.get::<u8>(2)?) {
                    (Some(_), _) => SpendState::Undecided,
                    (None, 0) => SpendState::Final(row.get_blob(0)?),
                    (None, _) => SpendState::MayBeRefunded,
                })
            },
        )?;
        Ok(state.unwrap_or(SpendState::Unspent))
    }

    /// Returns the time and the amount of each payment with which this wallet has reclaimed a code.
    pub(crate) fn list_reclamations(&self) -> Result<HashSet<(u64, u64)>> {
        let sql =
            "SELECT spend FROM claim_spends WHERE batch_index IS NULL AND NOT may_be_refunded";
        let spends = (self.sql).query_rows(sql, &[], |row| row.get_blob::<ClaimSpend>(0))?;
        let reclamations = spends.into_iter().filter(|spend| spend.is_reclaimed);
        Ok((reclamations.map(|spend| (spend.timestamp_ms, spend.amount))).collect())
    }

    /// Stores the settled `spend` that the code's own wallet has shown.
    pub fn write_final_claim_spend(
        &self,
        diversifier: Diversifier,
        spend: ClaimSpend,
    ) -> Result<()> {
        let sql = "REPLACE INTO claim_spends VALUES (?1, ?2, NULL, 0)";
        (self.sql).execute_statement(sql, &[&Blob(diversifier), &Blob(spend)])
    }
}
