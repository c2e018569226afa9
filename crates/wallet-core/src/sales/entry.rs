//! A sale as people and other programs read it.

use std::fmt;

use serde::{Serialize, Serializer};
use shardnote_protocol::amount::Amount;
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{RefOr, Schema},
};

use crate::{
    error::Result,
    history::{HistoryEntry, build_entries},
    payment::Payment,
    receipt::ReceiptNumber,
    status::{PaymentStatus, build_enum_schema},
    store::Store,
};

/// One incoming private payment.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct SaleEntry {
    pub receipt: ReceiptNumber,
    pub amount: Amount,
    pub memo: String,
    /// The id of the request that it pays.
    pub request_id: Option<String>,
    /// The name of the shop's till whose address it pays.
    pub till: Option<String>,
    pub timestamp_ms: u64,
    /// When a cashier has confirmed it in this directory.
    pub confirmed_at_ms: Option<u64>,
    /// When the return address expires. An outage of the root postpones that. `None` if the payer has given none.
    pub returnable_until_ms: Option<u64>,
    /// The sum of the refunds that have reached the payer or still can. A till sees no refund, and has `None`.
    pub returned: Option<Amount>,
    /// Oldest first.
    pub refunds: Vec<RefundEntry>,
}

/// One attempt to refund a sale.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct RefundEntry {
    /// The id of its payment.
    pub id: String,
    pub amount: Amount,
    pub status: RefundStatus,
    pub timestamp_ms: u64,
}

/// The status of a refund's payment. Its text is `undelivered` in place of `refunded`, which a
/// cashier would take for a success.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RefundStatus(pub PaymentStatus);

shardnote_protocol::impl_redacted_debug!(SaleEntry, RefundEntry);

impl fmt::Display for RefundStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            PaymentStatus::Refunded => formatter.pad("undelivered"),
            status => status.fmt(formatter),
        }
    }
}

impl Serialize for RefundStatus {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl PartialSchema for RefundStatus {
    fn schema() -> RefOr<Schema> {
        use PaymentStatus::{Failed, Pending, Refunded, Saved, Settled};
        let statuses = [Pending, Saved, Settled, Refunded, Failed];
        build_enum_schema(statuses.map(|status| Self(status).to_string())).into()
    }
}

impl ToSchema for RefundStatus {}

impl SaleEntry {
    pub(super) fn read(store: &Store, sale: Payment) -> Result<Self> {
        Ok(Self::read_all(store, vec![sale])?.remove(0))
    }

    pub(super) fn read_all(store: &Store, sales: Vec<Payment>) -> Result<Vec<Self>> {
        let add_request_id = |sale: &Payment| {
            let id = (sale.address()).map(|address| store.find_request_id(address));
            Ok((0, sale.clone(), id.transpose()?.flatten()))
        };
        let entries = build_entries(
            store,
            sales.iter().map(add_request_id).collect::<Result<_>>()?,
        )?;
        (sales.iter().zip(entries))
            .map(|(sale, entry)| Self::from_history(store, sale, entry))
            .collect()
    }

    fn from_history(store: &Store, sale: &Payment, entry: HistoryEntry) -> Result<Self> {
        let receipt = sale.receipt().expect("a sale is settled and private");
        let returnable_until_ms = (store.read_return_request(sale)?)
            .and_then(|request| request.ledger_expiry_ms)
            .map(|expiry_ms| store.estimate_timestamp_ms(expiry_ms));
        let refunds = store.list_sale_refunds(receipt)?.into_iter();
        let returned = Amount(store.sum_sale_refunds(receipt)?);
        Ok(Self {
            receipt,
            amount: entry.amount,
            memo: entry.memo,
            request_id: entry.request_id,
            till: entry.till,
            timestamp_ms: entry.timestamp_ms,
            confirmed_at_ms: store.read_confirmation_time(receipt)?,
            returnable_until_ms: returnable_until_ms.transpose()?,
            returned: store.account.till_key.is_none().then_some(returned),
            refunds: Vec::from_iter(refunds.map(|refund| RefundEntry {
                id: refund.id.to_string(),
                amount: Amount(refund.amount),
                status: RefundStatus(refund.status),
                timestamp_ms: refund.timestamp_ms,
            })),
        })
    }
}
