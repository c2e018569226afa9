//! The webhooks and their undelivered messages.

use std::collections::BTreeSet;

use base64::{Engine, engine::general_purpose::STANDARD};
use rusqlite::{Connection, OptionalExtension, Params, Row, params};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_protocol::text::PaymentId;
use shardnote_wallet::FeedPosition;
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
/// Beyond this, a webhook's position waits, and the history holds the further events.
pub(super) const MAX_PENDING_COUNT: u32 = 10_000;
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
    /// `None` once the events that precede the webhook are recorded.
    pub start: Option<Start>,
    pub entry: WebhookEntry,
}

/// What precedes a webhook.
pub(super) struct Start {
    pub cursor: u64,
    /// That of a [`FeedPosition`]. Release 0.4.0 stored none.
    pub request_id: Option<Option<PaymentId>>,
    /// Release 0.4.0 started a webhook after this block. It is 0 for later webhooks.
    pub height: u64,
}

pub(super) struct DueMessage {
    pub message: Message,
    pub failure_count: u32,
}

/// How an attempt has ended. A failure has the time of the next attempt.
pub(super) struct AttemptResult {
    pub message_id: String,
    pub failure: Option<(DeliveryFailure, i64)>,
    /// The receiver gets no message before this time.
    pub paused_until_ms: i64,
}

fn read_row(row: &Row) -> rusqlite::Result<Webhook> {
    let pending_count = row.get("pending_count")?;
    let request_id: Option<String> = row.get("start_request_id")?;
    let start = Start {
        cursor: row.get::<_, i64>("start_cursor")?.cast_unsigned(),
        request_id: request_id.map(|text| text.parse().ok().filter(|_| !text.is_empty())),
        height: row.get::<_, i64>("start_height")?.cast_unsigned(),
    };
    Ok(Webhook {
        id: row.get("id")?,
        secret: row.get("secret")?,
        start: (!row.get::<_, bool>("is_started")?).then_some(start),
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

/// Adds a webhook for the events after `start`, unless it exists. Also returns whether it is new.
pub(super) fn insert_webhook(
    connection: &Connection,
    terms: &NewWebhook,
    start: &FeedPosition,
) -> Result<(CreatedWebhook, bool), HttpError> {
    let NewWebhook { name, url, events } = terms;
    check_name(name)?;
    parse_url(url).map_err(HttpError::from_field("url"))?;
    if events.is_empty() {
        return Err(HttpError::from_field("events")(
            "a webhook needs at least one",
        ));
    }
    let request_id = start.request_id.clone().unwrap_or_default().to_string();
    let row_count = connection.execute(
        "INSERT INTO webhooks (name, url, events, secret, start_height, start_cursor, start_request_id)
         VALUES (?, ?, ?, ?, 0, ?, ?) ON CONFLICT DO NOTHING",
        params![name, url, json!(events).to_string(), rand::random::<[u8; 32]>(), start.cursor.cast_signed(), request_id],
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
    let secret = format!("whsec_{}", STANDARD.encode(secret));
    Ok((CreatedWebhook { secret, entry }, row_count > 0))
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

pub(super) fn delete_webhook(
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
    connection.execute(
        "UPDATE webhooks SET is_disabled = 0, paused_until_ms = 0 WHERE id = ?",
        [id],
    )?;
    connection.execute(
        "UPDATE messages SET due_at_ms = 0, failure_count = 0 WHERE webhook_id = ?",
        [id],
    )?;
    Ok(read_webhook(connection, name)?.entry)
}

pub(super) fn mark_started(connection: &Connection, webhook_id: i64) -> rusqlite::Result<()> {
    let sql = "UPDATE webhooks SET is_started = 1 WHERE id = ? AND NOT is_started";
    connection.execute(sql, [webhook_id]).map(drop)
}

/// Records the event with `message_id`, and tells whether it is new to the webhook.
pub(super) fn record_event(
    connection: &Connection,
    webhook_id: i64,
    message_id: &str,
) -> rusqlite::Result<bool> {
    let mut query = connection.prepare_cached(
        "INSERT INTO known_events SELECT id, ? FROM webhooks WHERE id = ? ON CONFLICT DO NOTHING",
    )?;
    Ok(query.execute(params![message_id, webhook_id])? > 0)
}

/// Deletes the message with `message_id`, and makes its event new again.
pub(super) fn forget_event(
    connection: &Connection,
    webhook_id: i64,
    message_id: &str,
) -> rusqlite::Result<()> {
    for sql in [
        "DELETE FROM messages WHERE webhook_id = ? AND id = ?",
        "DELETE FROM known_events WHERE webhook_id = ? AND message_id = ?",
    ] {
        connection.execute(sql, params![webhook_id, message_id])?;
    }
    Ok(())
}

pub(super) fn list_messages(
    connection: &Connection,
    webhook_id: i64,
) -> rusqlite::Result<Vec<Message>> {
    let mut query = connection.prepare("SELECT id, body FROM messages WHERE webhook_id = ?")?;
    query.query_map([webhook_id], read_message)?.collect()
}

fn read_message(row: &Row) -> rusqlite::Result<Message> {
    Ok(Message {
        id: row.get(0)?,
        body: row.get(1)?,
    })
}

pub(super) fn insert_message(
    connection: &Connection,
    webhook_id: i64,
    message: &Message,
    expires_at_ms: Option<i64>,
) -> rusqlite::Result<()> {
    let mut query = connection.prepare_cached(
        "INSERT INTO messages (webhook_id, id, body, expires_at_ms) SELECT id, ?, ?, ? FROM webhooks WHERE id = ?
         ON CONFLICT DO NOTHING",
    )?;
    query
        .execute(params![message.id, message.body, expires_at_ms, webhook_id])
        .map(drop)
}

/// Deletes the messages of expired approvals if the backlog of `webhook` is full.
pub(super) fn delete_expired_messages(
    connection: &Connection,
    webhook: &Webhook,
    now_ms: i64,
) -> rusqlite::Result<()> {
    if webhook.entry.pending_count >= MAX_PENDING_COUNT {
        let sql = "DELETE FROM messages WHERE webhook_id = ? AND expires_at_ms <= ?";
        connection.execute(sql, [webhook.id, now_ms])?;
    }
    Ok(())
}

/// Returns new messages in their order, and then those whose backoff has ended. A paused webhook has none.
/// Unless `includes_payments` is set, it returns only the messages of approvals, which have an expiry.
pub(super) fn list_due_messages(
    connection: &Connection,
    webhook_id: i64,
    now_ms: i64,
    max_count: usize,
    includes_payments: bool,
) -> rusqlite::Result<Vec<DueMessage>> {
    let mut query = connection.prepare_cached(
        "SELECT id, body, failure_count FROM messages
         WHERE webhook_id = ?1 AND due_at_ms <= ?2 AND (SELECT paused_until_ms FROM webhooks WHERE id = ?1) <= ?2
             AND (?4 OR expires_at_ms IS NOT NULL)
         ORDER BY due_at_ms, rowid LIMIT ?3",
    )?;
    let read_due_message = |row: &Row| {
        Ok(DueMessage {
            message: read_message(row)?,
            failure_count: row.get(2)?,
        })
    };
    let parameters = params![webhook_id, now_ms, max_count as i64, includes_payments];
    query.query_map(parameters, read_due_message)?.collect()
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
        "UPDATE webhooks SET last_error = ?, is_disabled = is_disabled OR ?,
             paused_until_ms = max(paused_until_ms, ?) WHERE id = ?",
        params![
            failure.cause,
            failure.is_gone,
            result.paused_until_ms,
            webhook_id
        ],
    )?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wallet::serve::database::create_test_connection;

    /// The webhook has the id 1, and a message for each of `expiries`, whose id is its index.
    fn create_backlog(expiries: impl IntoIterator<Item = Option<i64>>) -> Connection {
        let connection = create_test_connection();
        let terms = NewWebhook {
            name: "shop".into(),
            url: "http://127.0.0.1/".into(),
            events: [EventType::InvoicePaid].into(),
        };
        insert_webhook(&connection, &terms, &FeedPosition::default()).unwrap();
        for (index, expires_at_ms) in expiries.into_iter().enumerate() {
            let (id, body) = (index.to_string(), String::new());
            insert_message(&connection, 1, &Message { id, body }, expires_at_ms).unwrap();
        }
        connection
    }

    #[test]
    fn overloaded_receiver_gets_no_message_until_its_pause_ends() {
        let connection = create_backlog([None; 2]);
        let result = AttemptResult {
            message_id: "0".into(),
            failure: Some((DeliveryFailure::default(), 20)),
            paused_until_ms: 10,
        };
        record_attempt(&connection, 1, &result).unwrap();
        let count_due = |now_ms| {
            list_due_messages(&connection, 1, now_ms, 8, true)
                .unwrap()
                .len()
        };
        assert_eq!([9, 10, 20].map(count_due), [0, 1, 2]);
        retry_webhook(&connection, "shop").unwrap();
        assert_eq!(count_due(0), 2);
    }

    #[test]
    fn only_approvals_are_due_before_the_first_fence() {
        let connection = create_backlog([None, Some(5)]);
        let messages = list_due_messages(&connection, 1, 0, 8, false).unwrap();
        let ids = Vec::from_iter(messages.iter().map(|due| due.message.id.as_str()));
        assert_eq!(ids, ["1"]);
    }

    #[test]
    fn full_backlog_drops_only_expired_messages() {
        const MAX: u32 = MAX_PENDING_COUNT;
        for (count, expected_count) in [(MAX - 1, MAX - 1), (MAX, MAX - 1)] {
            let expiries = [Some(5), Some(6)]
                .into_iter()
                .chain(std::iter::repeat(None));
            let connection = create_backlog(expiries.take(count as usize));
            let read = || read_webhook(&connection, "shop").unwrap();
            delete_expired_messages(&connection, &read(), 5).unwrap();
            assert_eq!(read().entry.pending_count, expected_count);
        }
    }
}
