//! Lists an issuer's codes and their states, one page at a time. It reads only what a restore has too.

use std::{fmt, iter};

use serde::Serialize;
use shardnote_protocol::{amount::Amount, request::get_tag_period, tag::LookupKey, text::Memo};
use shardnote_wallet_core::{
    Direction, PaymentStatus,
    error::{Result, WalletError},
    payment::Payment,
    store::{ClaimSpend, SpendState, Store},
};
use utoipa::ToSchema;

use super::{
    ClaimCode, ClaimSetId, Claims,
    code::{CodeDeriver, transform_in_parallel},
    redemption::CodeState,
};

/// What has become of a funded code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClaimStatus {
    Open,
    /// Its redemption is saved, and can still be refunded.
    InTransit,
    Redeemed,
    Reclaimed,
    /// It was spent during an outage, and only the spending key shows whether that was refunded.
    Undetermined,
}

/// One funded code, without its secret. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct ClaimEntry {
    pub reference: String,
    /// That of its row.
    pub amount: Amount,
    pub status: ClaimStatus,
    /// What it pays or has paid: `amount`, less one fee for each refunded redemption.
    pub value: Amount,
    pub funded_at_ms: u64,
    #[schema(required)]
    pub spent_at_ms: Option<u64>,
    #[serde(skip)]
    lookup_key: LookupKey,
}

/// A number of codes and their sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct ClaimTotal {
    pub count: u64,
    pub amount: Amount,
}

/// The amounts of all statuses and `refund_fees` add up to `funded`. The fields are the keys of its
/// JSON form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct ClaimReport {
    /// The block of the issuer's shard.
    pub as_of: u64,
    pub page_count: u32,
    pub funded: ClaimTotal,
    pub open: ClaimTotal,
    pub in_transit: ClaimTotal,
    pub redeemed: ClaimTotal,
    pub reclaimed: ClaimTotal,
    /// Only a view-only wallet has such codes.
    pub undetermined: ClaimTotal,
    pub refund_fees: Amount,
    /// What the issuer has paid into the codes besides `funded`.
    pub redemption_fees: Amount,
}

shardnote_protocol::impl_redacted_debug!(ClaimEntry);

impl fmt::Display for ClaimStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl ClaimTotal {
    fn add_code(&mut self, amount: Amount) {
        self.count += 1;
        self.amount.0 += amount.0;
    }
}

impl ClaimReport {
    fn add_entry(&mut self, entry: &ClaimEntry, fee: Amount) {
        let total = match entry.status {
            ClaimStatus::Open => &mut self.open,
            ClaimStatus::InTransit => &mut self.in_transit,
            ClaimStatus::Redeemed => &mut self.redeemed,
            ClaimStatus::Reclaimed => &mut self.reclaimed,
            ClaimStatus::Undetermined => &mut self.undetermined,
        };
        total.add_code(entry.value);
        self.funded.add_code(entry.amount);
        self.refund_fees.0 += entry.amount.0 - entry.value.0;
        self.redemption_fees.0 += fee.0;
    }
}

impl ClaimEntry {
    fn record_spend(&mut self, spend: ClaimSpend) {
        self.status = match spend.is_reclaimed {
            true => ClaimStatus::Reclaimed,
            false => ClaimStatus::Redeemed,
        };
        self.value = self.amount.min(Amount(spend.amount));
        self.spent_at_ms = Some(spend.timestamp_ms);
    }
}

impl Claims<'_> {
    /// Syncs, and totals the set `id`. `on_page` gets each page of entries.
    pub async fn build_report<E: From<WalletError>>(
        &self,
        id: &ClaimSetId,
        mut on_page: impl AsyncFnMut(Vec<ClaimEntry>) -> Result<(), E>,
    ) -> Result<ClaimReport, E> {
        let mut report = ClaimReport {
            as_of: self.sync_issuer().await?,
            ..ClaimReport::default()
        };
        while let Some(entries) = self.read_page(id, report.page_count).await? {
            let fee = self.wallet.genesis().fee;
            (entries.iter()).for_each(|entry| report.add_entry(entry, fee));
            report.page_count += 1;
            on_page(entries).await?;
        }
        Ok(report)
    }

    /// Syncs, and returns the entries of one page.
    pub async fn fetch_page(&self, id: &ClaimSetId, page_index: u32) -> Result<Vec<ClaimEntry>> {
        self.sync_issuer().await?;
        (self.read_page(id, page_index).await?).ok_or(WalletError::UnknownClaim)
    }

    /// Syncs, and returns the entry and the code of `reference`.
    pub async fn fetch_code(
        &self,
        id: &ClaimSetId,
        reference: &Memo,
    ) -> Result<(ClaimEntry, ClaimCode)> {
        self.sync_issuer().await?;
        let entry = self.read_entry(id, reference).await?;
        let mut codes = self.derive_codes(id, std::slice::from_ref(&entry)).await?;
        Ok((entry, codes.remove(0)))
    }

    /// Returns the entries of one page by reference, as of the last sync, or `None` after the last page.
    pub(super) async fn read_page(
        &self,
        id: &ClaimSetId,
        page_index: u32,
    ) -> Result<Option<Vec<ClaimEntry>>> {
        self.check_issuer()?;
        let mut payments = (self
            .wallet
            .list_payment_parts(&id.derive_page_id(page_index)))
        .await?;
        payments.retain(|payment| payment.status == PaymentStatus::Settled);
        payments.sort_by(|left, right| left.memo.cmp(&right.memo));
        match (payments.is_empty(), page_index) {
            (true, 0) => Err(WalletError::UnknownClaim),
            (true, _) => Ok(None),
            (false, _) => self.build_entries(id, payments).await.map(Some),
        }
    }

    /// Returns the code of each of `entries`, which are of the set `id`.
    pub async fn derive_codes(
        &self,
        id: &ClaimSetId,
        entries: &[ClaimEntry],
    ) -> Result<Vec<ClaimCode>> {
        let last_day = get_tag_period(self.wallet.context().read_cursor().await?.ledger_time_ms());
        let derive = move |deriver: &CodeDeriver, entries: &[ClaimEntry]| {
            let mut previous_day = last_day;
            let derive_code = |entry: &ClaimEntry| {
                let days = iter::once(previous_day).chain((0..=last_day).rev());
                let found = (entry.reference.parse().ok())
                    .and_then(|reference| deriver.find_code(&reference, entry.lookup_key, days));
                let (code, day) = found.ok_or(WalletError::UnknownClaim)?;
                previous_day = day;
                Ok(code)
            };
            entries.iter().map(derive_code).collect()
        };
        transform_in_parallel(
            self.wallet,
            &CodeDeriver::new(self.wallet, id)?,
            entries,
            derive,
        )
        .await
    }

    pub(super) async fn read_entry(&self, id: &ClaimSetId, reference: &Memo) -> Result<ClaimEntry> {
        let address = CodeDeriver::new(self.wallet, id)?
            .derive_request(reference)
            .address;
        let read = move |store: &Store| store.list_live_payments(&address, Direction::Outgoing);
        let mut payments = self.wallet.context().read_store(read).await?;
        payments.retain(|payment| payment.status == PaymentStatus::Settled);
        (self.build_entries(id, payments).await?.pop()).ok_or(WalletError::UnknownClaim)
    }

    /// Rule CLAIM-3: it syncs the wallet of each code whose redemption may have been refunded.
    async fn build_entries(
        &self,
        id: &ClaimSetId,
        payments: Vec<Payment>,
    ) -> Result<Vec<ClaimEntry>> {
        let context = self.wallet.context();
        let read_entries = move |store: &Store| {
            let (mut entries, mut uncertain_codes) = (Vec::new(), Vec::new());
            for payment in payments {
                let (Some(address), Some((_, lookup_key))) = (payment.address(), payment.output)
                else {
                    continue;
                };
                let amount = Amount(payment.amount.saturating_sub(store.account.genesis.fee.0));
                let mut entry = ClaimEntry {
                    reference: payment.memo.to_string(),
                    amount,
                    status: ClaimStatus::Open,
                    value: amount,
                    funded_at_ms: payment.timestamp_ms,
                    spent_at_ms: None,
                    lookup_key,
                };
                match store.read_claim_spend(address.diversifier)? {
                    SpendState::Unspent => {}
                    SpendState::Undecided => entry.status = ClaimStatus::InTransit,
                    SpendState::MayBeRefunded => {
                        uncertain_codes.push((entries.len(), address.diversifier))
                    }
                    SpendState::Final(spend) => entry.record_spend(spend),
                }
                entries.push(entry);
            }
            Ok((entries, uncertain_codes))
        };
        let (mut entries, uncertain_codes) = context.read_store(read_entries).await?;
        for (index, diversifier) in uncertain_codes {
            let entry = &mut entries[index];
            if self.wallet.is_view_only() {
                entry.status = ClaimStatus::Undetermined;
                continue;
            }
            let codes = self.derive_codes(id, std::slice::from_ref(entry)).await?;
            match self.restore_code(&codes[0]).await?.1 {
                CodeState::Open(value) => entry.value = entry.amount.min(value),
                CodeState::InTransit(payment) => {
                    entry.status = ClaimStatus::InTransit;
                    entry.value = entry.amount.min(Amount(payment.amount));
                }
                CodeState::Spent(payment) => {
                    let spend = ClaimSpend {
                        timestamp_ms: payment.timestamp_ms,
                        amount: payment.amount,
                        is_reclaimed: self.is_paid_to_wallet(&payment),
                    };
                    entry.record_spend(spend);
                    let write =
                        move |store: &Store| store.write_final_claim_spend(diversifier, spend);
                    context.write_store(write).await?;
                }
            }
        }
        Ok(entries)
    }
}
