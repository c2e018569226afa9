//! Drops the stored messages about payments that a restore or a recovery of the ledger has undone.

use std::collections::HashMap;

use serde_json::Value;
use shardnote_wallet::WalletError;

use super::{events::Message, reader::read_position, store};
use crate::wallet::serve::{error::HttpError, service::Service};

/// Returns the id of the payment of a `payment.received`, or the receipt numbers of an `invoice.paid`.
fn list_subjects(message: &Message) -> Vec<String> {
    let body: Value = serde_json::from_str(&message.body).unwrap_or_default();
    let subjects = match body["type"].as_str() {
        Some("payment.received") => std::slice::from_ref(&body["data"]["id"]),
        Some("invoice.paid") => {
            (body["data"]["receipts"].as_array()).map_or(&[][..], Vec::as_slice)
        }
        _ => &[],
    };
    (subjects.iter().filter_map(Value::as_str).map(String::from)).collect()
}

/// Forgets each stored message whose payment the wallet lacks. If that arrives later, it gives a new
/// message. The wallet must have had a fence.
pub(super) async fn drop_undone_messages(
    service: &Service,
    webhook_id: i64,
    webhook_name: &str,
) -> Result<(), HttpError> {
    let messages = (service.database)
        .run_transaction(move |transaction| Ok(store::list_messages(transaction, webhook_id)?));
    let mut message_ids = HashMap::<_, Vec<_>>::new();
    for message in messages.await? {
        for subject in list_subjects(&message) {
            (message_ids.entry(subject).or_default()).push(message.id.clone());
        }
    }
    // Most of those payments follow the position, so the whole history is rarely read.
    let position = read_position(&service.wallet, webhook_name).await?;
    for mut cursor in [position.unwrap_or_default().cursor, 0] {
        while !message_ids.is_empty() {
            let page = match service.feed.read_page(cursor, true).await {
                Err(WalletError::UnknownCursor { .. }) => break,
                page => page?,
            };
            let Some(&(last_cursor, _)) = page.last() else {
                break;
            };
            cursor = last_cursor;
            for (_, entry) in page {
                message_ids.remove(&entry.id);
                if let Some(receipt) = entry.receipt {
                    message_ids.remove(&receipt.to_string());
                }
            }
        }
    }
    let deletion = service.database.run_transaction(move |transaction| {
        for message_id in message_ids.values().flatten() {
            store::forget_event(transaction, webhook_id, message_id)?;
        }
        Ok(())
    });
    deletion.await
}
