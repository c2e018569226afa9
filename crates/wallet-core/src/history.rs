//! The history as people and other programs read it.

use serde::Serialize;
use shardnote_protocol::{address::Address, amount::Amount, text::PaymentId};
use utoipa::ToSchema;

use crate::{
    error::Result,
    orders::RequestFinder,
    payment::Payment,
    receipt::ReceiptNumber,
    spreadsheet::{escape_identifier, escape_text, format_csv},
    status::{Direction, PaymentKind, PaymentStatus},
    store::{Employee, HistoryQuery, Store},
};

/// A [`crate::Payment`] in text form. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = HistoryEntryFields)]
pub struct HistoryEntry {
    /// Increases within one wallet directory. An incoming entry keeps its number and never
    /// changes; an own payment gets a new number when it is saved.
    #[serde(skip)]
    pub sequence: u64,
    pub id: String,
    pub part_index: u32,
    pub direction: Direction,
    pub kind: PaymentKind,
    pub amount: Amount,
    pub fee: Amount,
    pub status: PaymentStatus,
    /// Whether `status` can no longer change. A repetition of the id is another entry.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// A private address is abbreviated.
    pub to: Option<String>,
    pub memo: String,
    /// The request of the wallet, or of one of its tills, that an incoming payment pays.
    pub request_id: Option<String>,
    /// The name of the shop's till whose address the payment pays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub till: Option<String>,
    /// The number under which payer and payee list a saved or settled private payment.
    pub receipt: Option<ReceiptNumber>,
    /// The receipt number of the sale or purchase that this payment returns, in part or in full.
    pub return_of: Option<ReceiptNumber>,
    /// The payee of a wage, if this directory has read its file.
    #[serde(flatten)]
    pub employee: Employee,
    pub height: Option<u64>,
    pub timestamp_ms: u64,
}

shardnote_protocol::impl_redacted_debug!(HistoryEntry);

impl HistoryEntry {
    /// Returns `timestamp_ms` in UTC, such as `2027-01-31 23:59:59`.
    pub fn format_time(&self) -> String {
        format_time(self.timestamp_ms)
    }
}

/// Returns `timestamp_ms` in UTC, such as `2027-01-31 23:59:59`.
pub fn format_time(timestamp_ms: u64) -> String {
    let milliseconds = i64::try_from(timestamp_ms).unwrap_or(i64::MAX);
    let time = jiff::Timestamp::from_millisecond(milliseconds).unwrap_or(jiff::Timestamp::MAX);
    time.strftime("%F %T").to_string()
}

pub(crate) fn list_history(store: &Store, query: HistoryQuery) -> Result<Vec<HistoryEntry>> {
    build_entries(store, store.list_history(query)?)
}

/// Each of `entries` has a sequence number, a payment, and the request with its address, if any.
pub(crate) fn build_entries(
    store: &Store,
    mut entries: Vec<(u64, Payment, Option<PaymentId>)>,
) -> Result<Vec<HistoryEntry>> {
    let network_id = store.account.genesis.id();
    let tills = store.list_tills()?;
    let find_till_name = |address: &Address| {
        let till = tills.iter().find(|till| till.owner == address.owner)?;
        Some(till.name.to_string())
    };
    let mut finder = RequestFinder::new(store);
    for (_, payment, request_id) in &mut entries {
        if request_id.is_none() {
            *request_id = finder.find_request_id(payment)?;
        }
        if request_id.is_none() && payment.direction == Direction::Incoming {
            *request_id = store.read_order_id(payment)?;
        }
    }
    let entries = entries.into_iter().map(|(sequence, payment, request_id)| {
        Ok(HistoryEntry {
            sequence,
            receipt: payment.receipt(),
            return_of: store.find_returned_receipt(&payment)?,
            employee: store.read_employee(&payment)?,
            till: payment.address().and_then(find_till_name),
            id: payment.id.to_string(),
            part_index: payment.part_index,
            direction: payment.direction,
            kind: payment.kind,
            amount: Amount(payment.amount),
            fee: Amount(payment.fee),
            status: payment.status,
            is_final: !matches!(
                payment.status,
                PaymentStatus::Pending | PaymentStatus::Saved
            ),
            // The ledger does not record whether the payee's address needs a tag.
            to: payment.payee.map(|payee| payee.to_text(network_id, true)),
            memo: payment.memo.to_string(),
            request_id: request_id.map(|id| id.to_string()),
            height: payment.height,
            timestamp_ms: payment.timestamp_ms,
        })
    });
    entries.collect()
}

/// Returns `entries` as CSV that is safe to open in a spreadsheet.
pub fn format_history_csv(entries: &[HistoryEntry]) -> Vec<u8> {
    let header = [
        "time_utc",
        "direction",
        "kind",
        "amount",
        "fee",
        "status",
        "id",
        "part_index",
        "request_id",
        "to",
        "memo",
        "till",
        "receipt",
        "return_of",
        "employee_number",
        "employee_name",
    ];
    let format_receipt = |receipt: Option<ReceiptNumber>| {
        receipt.map_or_else(String::new, |number| number.to_string())
    };
    let rows = entries.iter().map(|entry| {
        [
            entry.format_time(),
            entry.direction.to_string(),
            entry.kind.to_string(),
            entry.amount.to_string(),
            entry.fee.to_string(),
            entry.status.to_string(),
            escape_text(&entry.id),
            entry.part_index.to_string(),
            escape_text(entry.request_id.as_deref().unwrap_or_default()),
            entry.to.clone().unwrap_or_default(),
            escape_text(&entry.memo),
            escape_text(entry.till.as_deref().unwrap_or_default()),
            format_receipt(entry.receipt),
            format_receipt(entry.return_of),
            escape_identifier(&entry.employee.number),
            escape_text(&entry.employee.name),
        ]
    });
    format_csv(header, rows)
}
