//! The messages that events give.

use std::{collections::BTreeSet, fmt};

use clap::ValueEnum;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_protocol::{address::TextForm, digest::Digest};
use shardnote_wallet::{ErrorKind, HistoryEntry, Outcome, Wallet, WalletError};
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

impl Message {
    /// The id depends only on `event_type` and `subject`, so every copy of the wallet derives the same.
    fn new(
        event_type: EventType,
        subject: &[&str],
        timestamp_ms: i64,
        data: &impl Serialize,
    ) -> Self {
        let digest =
            Digest::from_value("shardnote 4 webhook id", &(event_type.to_string(), subject));
        let timestamp =
            jiff::Timestamp::from_millisecond(timestamp_ms).unwrap_or(jiff::Timestamp::MAX);
        Self {
            id: format!("msg_{}", hex::encode(&digest.0[..16])),
            body: json!({ "type": event_type, "timestamp": timestamp.to_string(), "data": data })
                .to_string(),
        }
    }
}

/// Returns the messages of the incoming `entry` that have one of `event_types`.
pub(super) async fn build_payment_messages(
    wallet: &Wallet,
    entry: &HistoryEntry,
    event_types: &BTreeSet<EventType>,
) -> Result<Vec<Message>, WalletError> {
    let (mut messages, timestamp_ms) = (Vec::new(), entry.timestamp_ms.cast_signed());
    // One receiver may serve several wallets, whose orders have the same ids.
    let address = wallet.address().to_text(wallet.genesis().id());
    if event_types.contains(&EventType::PaymentReceived) {
        messages.push(Message::new(
            EventType::PaymentReceived,
            &[&address, &entry.id],
            timestamp_ms,
            entry,
        ));
    }
    if event_types.contains(&EventType::InvoicePaid)
        && entry.till.is_none()
        && let Some(Ok(request_id)) = entry.request_id.as_deref().map(str::parse)
    {
        match wallet.get_request(request_id).await {
            Ok(request) if request.outcome == Some(Outcome::Paid) && !request.cancelled => {
                messages.push(Message::new(
                    EventType::InvoicePaid,
                    &[&address, &request.id],
                    timestamp_ms,
                    &request,
                ));
            }
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Conflict) => {
                return Err(error);
            }
            // The invoice is underpaid or cancelled, or another copy has issued it.
            _ => {}
        }
    }
    Ok(messages)
}

/// Stores the message of a new `approval` for each webhook that subscribes to it.
pub(in crate::wallet::serve) fn announce_approval(
    connection: &Connection,
    approval: &Approval,
) -> rusqlite::Result<()> {
    const TYPE: EventType = EventType::ApprovalRequested;
    let message = Message::new(TYPE, &[&approval.id], approval.created_at_ms, approval);
    (store::read_webhooks(connection)?.iter())
        .filter(|webhook| webhook.entry.events.contains(&TYPE))
        .try_for_each(|webhook| store::insert_message(connection, webhook.id, &message))
}
