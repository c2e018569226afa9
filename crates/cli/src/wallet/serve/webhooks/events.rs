//! The messages that events give.

use std::{collections::BTreeSet, fmt};

use clap::ValueEnum;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_protocol::{address::TextForm, digest::Digest};
use shardnote_wallet::{
    ErrorKind, HistoryEntry, Outcome, RequestEntry, SaleSelector, Wallet, WalletError,
};
use utoipa::ToSchema;

use super::store;
use crate::wallet::serve::approvals::Approval;

/// What a webhook can subscribe to.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, ValueEnum,
)]
pub enum EventType {
    /// An invoice that is not cancelled has received its whole amount
    #[serde(rename = "invoice.paid")]
    #[value(name = "invoice.paid")]
    InvoicePaid,
    /// Any incoming payment has settled
    #[serde(rename = "payment.received")]
    #[value(name = "payment.received")]
    PaymentReceived,
    /// A request waits for a second token's approval
    #[serde(rename = "approval.requested")]
    #[value(name = "approval.requested")]
    ApprovalRequested,
}

pub(super) struct Message {
    /// The value of `webhook-id`.
    pub id: String,
    pub body: String,
}

impl fmt::Display for EventType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(
            self.to_possible_value()
                .expect("no type is hidden")
                .get_name(),
        )
    }
}

/// The id depends only on `event_type` and `subject`, so every copy of the wallet derives the same.
fn derive_message_id(event_type: EventType, subject: &[&str]) -> String {
    let digest = Digest::from_value("shardnote 4 webhook id", &(event_type.to_string(), subject));
    format!("msg_{}", hex::encode(&digest.0[..16]))
}

impl Message {
    fn new(id: String, event_type: EventType, timestamp_ms: i64, data: &impl Serialize) -> Self {
        let timestamp =
            jiff::Timestamp::from_millisecond(timestamp_ms).unwrap_or(jiff::Timestamp::MAX);
        Self {
            id,
            body: json!({ "type": event_type, "timestamp": timestamp.to_string(), "data": data })
                .to_string(),
        }
    }
}

/// Builds the messages about payments for one webhook.
pub(super) struct EventBuilder {
    wallet: Wallet,
    /// One receiver may serve several wallets, whose orders have the same ids.
    address: String,
    event_types: BTreeSet<EventType>,
}

impl EventBuilder {
    pub fn new(wallet: &Wallet, event_types: &BTreeSet<EventType>) -> Self {
        Self {
            wallet: wallet.clone(),
            address: wallet.address().to_text(wallet.genesis().id()),
            event_types: event_types.clone(),
        }
    }

    fn derive_subscribed_id(&self, event_type: EventType, subject_id: &str) -> Option<String> {
        (self.event_types.contains(&event_type))
            .then(|| derive_message_id(event_type, &[&self.address, subject_id]))
    }

    /// Returns the id of the `payment.received` of the incoming `entry`, if the webhook subscribes to it.
    pub fn derive_payment_id(&self, entry: &HistoryEntry) -> Option<String> {
        self.derive_subscribed_id(EventType::PaymentReceived, &entry.id)
    }

    /// Returns the id of the `invoice.paid` of `request`, if it is paid and the webhook subscribes to that.
    pub fn derive_invoice_id(&self, request: &RequestEntry) -> Option<String> {
        (self.derive_subscribed_id(EventType::InvoicePaid, &request.id))
            .filter(|_| request.outcome == Some(Outcome::Paid))
    }

    pub async fn build_invoice_message(
        &self,
        request: &RequestEntry,
    ) -> Result<Option<Message>, WalletError> {
        let Some(id) = self
            .derive_invoice_id(request)
            .filter(|_| !request.cancelled)
        else {
            return Ok(None);
        };
        let mut timestamp_ms = 0;
        for &receipt in &request.receipts {
            let sale = (self.wallet.sales().get_sale(SaleSelector::Receipt(receipt))).await?;
            timestamp_ms = timestamp_ms.max(sale.timestamp_ms.cast_signed());
        }
        Ok(Some(Message::new(
            id,
            EventType::InvoicePaid,
            timestamp_ms,
            request,
        )))
    }

    /// Returns the messages of the incoming `entry`.
    pub async fn build_payment_messages(
        &self,
        entry: &HistoryEntry,
    ) -> Result<Vec<Message>, WalletError> {
        let timestamp_ms = entry.timestamp_ms.cast_signed();
        let build_message = |id| Message::new(id, EventType::PaymentReceived, timestamp_ms, entry);
        let mut messages = Vec::from_iter(self.derive_payment_id(entry).map(build_message));
        if self.event_types.contains(&EventType::InvoicePaid)
            && entry.till.is_none()
            && let Some(Ok(request_id)) = entry.request_id.as_deref().map(str::parse)
        {
            match self.wallet.get_request(request_id).await {
                Ok(request) => messages.extend(self.build_invoice_message(&request).await?),
                // Another copy has issued the invoice. Its recovery here gives the message.
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Conflict) => {
                }
                Err(error) => return Err(error),
            }
        }
        Ok(messages)
    }
}

/// Stores the message of a new `approval` for each webhook that subscribes to it.
pub(in crate::wallet::serve) fn announce_approval(
    connection: &Connection,
    approval: &Approval,
) -> rusqlite::Result<()> {
    const TYPE: EventType = EventType::ApprovalRequested;
    let id = derive_message_id(TYPE, &[&approval.id]);
    let message = Message::new(id, TYPE, approval.created_at_ms, approval);
    for webhook in store::read_webhooks(connection)? {
        if webhook.entry.events.contains(&TYPE) {
            store::delete_expired_messages(connection, &webhook, approval.created_at_ms)?;
            store::insert_message(
                connection,
                webhook.id,
                &message,
                Some(approval.expires_at_ms),
            )?;
        }
    }
    Ok(())
}
