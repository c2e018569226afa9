//! The webhooks and their undelivered messages.

use std::collections::BTreeSet;

use base64::{Engine, engine::general_purpose::STANDARD};
use rusqlite::{Connection, OptionalExtension, Params, Row, params};
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use super::{
    client::{DeliveryFailure, parse_url},
    events::{EventType, Message},
};
use crate::wallet::serve::{
    database::{check_name, read_json},
    error::HttpError,
};

const MAX_WEBHOOK_COUNT: usize = 16;
const SELECT_WEBHOOKS: &str = "SELECT *, (SELECT count(*) FROM messages WHERE webhook_id = webhooks.id) AS pending_count FROM webhooks";

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWebhook {
    pub name: String,
    /// `https`, or `http` on loopback.
    pub url: String,
    pub events: BTreeSet<EventType>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Webhook)]
pub struct WebhookEntry {
    pub name: String,
    pub url: String,
    pub events: BTreeSet<EventType>,
    /// The receiver has answered 410. Messages are kept until a retry.
    pub disabled: bool,
    /// The stored messages that the receiver has not acknowledged.
    pub pending_count: u32,
    /// Why the latest attempt has failed, while a message is pending.
    pub last_error: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct CreatedWebhook {
    /// The key of the signatures, starting with `whsec_`.
    pub secret: String,
    #[serde(flatten)]
    pub entry: WebhookEntry,
}

#[derive(Serialize, ToSchema)]
pub struct WebhookList {
    pub webhooks: Vec<WebhookEntry>,
}

pub(super) struct Webhook {
    pub id: i64,
    pub secret: [u8; 32],
    pub start_height: u64,
    pub cursor: u64,
    pub entry: WebhookEntry,
}

pub(super) struct DueMessage {
    pub message: Message,
    pub failure_count: u32,
}

/// How an attempt has ended. A failure has the time of the next attempt.
pub(super) struct AttemptResult {
    pub message_id: String,
    pub failure: Option<(DeliveryFailure, i64)>,
}

fn read_row(row: &Row) -> rusqlite::Result<Webhook> {
    let pending_count = row.get("pending_count")?;
    Ok(Webhook {
        id: row.get("id")?,
        secret: row.get("secret")?,
        start_height: row.get::<_, i64>("start_height")?.cast_unsigned(),
        cursor: row.get::<_, i64>("cursor")?.cast_unsigned(),
        entry: WebhookEntry {
            name: row.get("name")?,
            url: row.get("url")?,
            events: read_json(row, "events")?,
            disabled: row.get("is_disabled")?,
            pending_count,
            last_error: (row.get::<_, Option<_>>("last_error")?).filter(|_| pending_count > 0),
        },
    })
}

fn find_webhook(
    connection: &Connection,
    condition: &str,
    parameters: impl Params,
) -> rusqlite::Result<Option<Webhook>> {
    let mut query = connection.prepare_cached(&format!("{SELECT_WEBHOOKS} WHERE {condition}"))?;
    query.query_row(parameters, read_row).optional()
}

pub(super) fn find_webhook_by_id(
    connection: &Connection,
    id: i64,
) -> rusqlite::Result<Option<Webhook>> {
    find_webhook(connection, "id = ?", [id])
}

fn read_webhook(connection: &Connection, name: &str) -> Result<Webhook, HttpError> {
    find_webhook(connection, "name = ?", [name])?
        .ok_or_else(|| HttpError::not_found(format!("no webhook has name={name:?}")))
}

pub(super) fn read_webhooks(connection: &Connection) -> rusqlite::Result<Vec<Webhook>> {
    let mut query = connection.prepare_cached(&format!("{SELECT_WEBHOOKS} ORDER BY id"))?;
    query.query_map([], read_row)?.collect()
}

/// Adds a webhook for the payments after the block `start_height`, unless it exists.
pub(in crate::wallet::serve) fn create_webhook(
    connection: &Connection,
    terms: &NewWebhook,
    start_height: u64,
) -> Result<CreatedWebhook, HttpError> {
    let NewWebhook { name, url, events } = terms;
    check_name(name)?;
    parse_url(url).map_err(HttpError::from_field("url"))?;
    if events.is_empty() {
        return Err(HttpError::from_field("events")(
            "a webhook needs at least one",
        ));
    }
    connection.execute(
        "INSERT INTO webhooks (name, url, events, secret, start_height) VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
        params![name, url, json!(events).to_string(), rand::random::<[u8; 32]>(), start_height.cast_signed()],
    )?;
    let Webhook { secret, entry, .. } = read_webhook(connection, name)?;
    if (&entry.url, &entry.events) != (url, events) {
        return Err(HttpError::conflict(format!(
            "the webhook with name={name:?} has another URL or other events"
        )));
    }
    if read_webhooks(connection)?.len() > MAX_WEBHOOK_COUNT {
        return Err(HttpError::conflict(format!(
            "max_webhook_count={MAX_WEBHOOK_COUNT} is reached"
        )));
    }
    Ok(CreatedWebhook {
        secret: format!("whsec_{}", STANDARD.encode(secret)),
        entry,
    })
}

pub(in crate::wallet::serve) fn list_webhooks(
    connection: &Connection,
) -> Result<WebhookList, HttpError> {
    let webhooks = read_webhooks(connection)?
        .into_iter()
        .map(|webhook| webhook.entry);
    Ok(WebhookList {
        webhooks: webhooks.collect(),
    })
}

pub(in crate::wallet::serve) fn delete_webhook(
    connection: &Connection,
    name: &str,
) -> Result<WebhookEntry, HttpError> {
    let webhook = read_webhook(connection, name)?;
    connection.execute("DELETE FROM webhooks WHERE id = ?", [webhook.id])?;
    Ok(webhook.entry)
}

/// Enables the webhook, and makes its messages due.
pub(in crate::wallet::serve) fn retry_webhook(
    connection: &Connection,
    name: &str,
) -> Result<WebhookEntry, HttpError> {
    let id = read_webhook(connection, name)?.id;
    connection.execute("UPDATE webhooks SET is_disabled = 0 WHERE id = ?", [id])?;
    connection.execute(
        "UPDATE messages SET due_at_ms = 0, failure_count = 0 WHERE webhook_id = ?",
        [id],
    )?;
    Ok(read_webhook(connection, name)?.entry)
}

pub(super) fn insert_message(
    connection: &Connection,
    webhook_id: i64,
    message: &Message,
) -> rusqlite::Result<()> {
    let mut query = connection.prepare_cached(
        "INSERT INTO messages (webhook_id, id, body) SELECT id, ?, ? FROM webhooks WHERE id = ? ON CONFLICT DO NOTHING",
    )?;
    query
        .execute(params![message.id, message.body, webhook_id])
        .map(drop)
}

pub(super) fn write_cursor(
    connection: &Connection,
    webhook_id: i64,
    cursor: u64,
) -> rusqlite::Result<()> {
    (connection.execute(
        "UPDATE webhooks SET cursor = ? WHERE id = ?",
        [cursor.cast_signed(), webhook_id],
    ))
    .map(drop)
}

/// Returns new messages in their order, and then those whose backoff has ended.
pub(super) fn list_due_messages(
    connection: &Connection,
    webhook_id: i64,
    now_ms: i64,
    max_count: usize,
) -> rusqlite::Result<Vec<DueMessage>> {
    let mut query = connection.prepare_cached(
        "SELECT id, body, failure_count FROM messages WHERE webhook_id = ? AND due_at_ms <= ? ORDER BY due_at_ms, rowid LIMIT ?",
    )?;
    let read_message = |row: &Row| {
        Ok(DueMessage {
            message: Message {
                id: row.get(0)?,
                body: row.get(1)?,
            },
            failure_count: row.get(2)?,
        })
    };
    query
        .query_map([webhook_id, now_ms, max_count as i64], read_message)?
        .collect()
}

pub(super) fn record_attempt(
    connection: &Connection,
    webhook_id: i64,
    result: &AttemptResult,
) -> rusqlite::Result<()> {
    let message_id = &result.message_id;
    let Some((failure, due_at_ms)) = &result.failure else {
        let mut query =
            connection.prepare_cached("DELETE FROM messages WHERE webhook_id = ? AND id = ?")?;
        return query.execute(params![webhook_id, message_id]).map(drop);
    };
    connection.execute(
        "UPDATE messages SET failure_count = failure_count + 1, due_at_ms = ? WHERE webhook_id = ? AND id = ?",
        params![due_at_ms, webhook_id, message_id],
    )?;
    connection.execute(
        "UPDATE webhooks SET last_error = ?, is_disabled = is_disabled OR ? WHERE id = ?",
        params![failure.cause, failure.is_gone, webhook_id],
    )?;
    Ok(())
}
