//! Signed webhooks, by the Standard Webhooks specification.
//!
//! 1. Each webhook reads the incoming payments and the requests from a position. The wallet's
//!    database holds the position before which every message is acknowledged, so a backup has it.
//! 2. The server's database holds the ids of the events that a webhook has stored or that precede it.
//!    So reading from an earlier position, or from another copy of the wallet, repeats no message.
//! 3. A message is deleted only after its receiver has answered with 2xx.
//! 4. A process sends no message about a payment until it has had a fence, and has dropped the stored
//!    messages whose payments the wallet then lacks.
//! 5. Each webhook has its own task and connections, so a slow receiver delays no other.

mod client;
mod events;
mod reader;
mod store;
mod undone;
mod worker;

use shardnote_wallet::{HistoryFeed, Wallet};

pub(super) use self::{
    events::{EventType, announce_approval},
    store::{CreatedWebhook, NewWebhook, WebhookEntry, WebhookList, list_webhooks, retry_webhook},
    worker::deliver_webhooks,
};
use super::{database::Database, error::HttpError};

/// Adds a webhook for the events that the wallet has not stored yet, unless it exists. In a restored
/// wallet, it continues where the backup's webhook with the same name was.
pub(super) async fn create_webhook(
    wallet: &Wallet,
    feed: &HistoryFeed,
    database: &Database,
    terms: NewWebhook,
) -> Result<CreatedWebhook, HttpError> {
    let name = terms.name.clone();
    let start = match reader::read_position(wallet, &name).await? {
        Some(position) => position,
        None => feed.read_end_position().await?,
    };
    let position = start.clone();
    let insertion = database
        .run_transaction(move |transaction| store::insert_webhook(transaction, &terms, &start));
    let (webhook, is_new) = insertion.await?;
    if is_new {
        reader::write_position(wallet, &name, Some(position)).await?;
    }
    Ok(webhook)
}

/// Deletes the webhook `name`, and its position. A refusal keeps the position that a backup has supplied.
pub(super) async fn delete_webhook(
    wallet: &Wallet,
    database: &Database,
    name: String,
) -> Result<WebhookEntry, HttpError> {
    let stored_name = name.clone();
    let deletion = database
        .run_transaction(move |transaction| store::delete_webhook(transaction, &stored_name));
    let entry = deletion.await?;
    reader::write_position(wallet, &name, None).await?;
    Ok(entry)
}
