//! The charges against the limit, and the approvals.

use rusqlite::{Connection, OptionalExtension, Row, params};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_protocol::{amount::Amount, digest::Digest};
use utoipa::ToSchema;

use super::{Spending, SpendingPayee};
use crate::wallet::serve::{database::read_json, error::HttpError, tokens::Caller, webhooks};

/// How long a charge counts, and how long a pending, approved or rejected approval applies.
pub(super) const WINDOW_MS: i64 = 24 * 60 * 60 * 1000;
/// How long an expired approval keeps its payees.
pub(super) const PAYEE_RETENTION_MS: i64 = 90 * WINDOW_MS;
/// The limits of one token's pending approvals.
pub(super) const MAX_PENDING_COUNT: i64 = 1000;
const MAX_PENDING_PAYEE_COUNT: i64 = 500_000;

const COLUMNS: &str =
    "id, path, payment_id, amount, json_quote(status) AS status, requested_by, decided_by,
    created_at_ms, expires_at_ms, payee_count, is_whole_balance";

/// A [`Spending`] in the form that is stored.
pub(super) struct Terms {
    digest: [u8; 32],
    /// That of the same request with a fixed amount, under which release 0.4.0 has stored either.
    fixed_amount_digest: [u8; 32],
    path: String,
    payment_id: String,
    amount: i64,
    is_whole_balance: bool,
    payee_count: i64,
    /// A JSON array.
    payees: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// The request may still fail, so it is not charged.
    Admission,
    /// The request is about to spend.
    Execution,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Allowed,
    /// Each has the id of the approval.
    Pending(String),
    Rejected(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ApprovalStatus {
    Pending,
    Approved,
    Rejected,
}

/// A request that has exceeded the limit.
#[derive(Serialize, ToSchema)]
pub struct Approval {
    pub id: String,
    /// The path of the request.
    pub path: String,
    /// Its idempotency key.
    pub payment_id: String,
    /// What it pays. With `all`, the balance at the time of the first request.
    pub amount: Amount,
    /// Whether it pays the whole balance at the time of its proof, which can exceed `amount`.
    pub all: bool,
    pub status: ApprovalStatus,
    /// The name of a token.
    pub requested_by: String,
    pub decided_by: Option<String>,
    pub created_at_ms: i64,
    /// From this time, repeating the request opens a new approval.
    pub expires_at_ms: i64,
    pub payee_count: u32,
    /// Absent in a list, in a webhook, and from 90 days after the expiry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payees: Option<Vec<SpendingPayee>>,
}

fn read_row(row: &Row) -> rusqlite::Result<Approval> {
    Ok(Approval {
        id: row.get("id")?,
        path: row.get("path")?,
        payment_id: row.get("payment_id")?,
        amount: Amount(row.get::<_, i64>("amount")?.cast_unsigned()),
        all: row.get("is_whole_balance")?,
        status: read_json(row, "status")?,
        requested_by: row.get("requested_by")?,
        decided_by: row.get("decided_by")?,
        created_at_ms: row.get("created_at_ms")?,
        expires_at_ms: row.get("expires_at_ms")?,
        payee_count: row.get("payee_count")?,
        payees: None,
    })
}

impl Terms {
    pub fn new(mut spending: Spending, path: &str) -> Result<Self, HttpError> {
        spending.payees.sort();
        let (payment_id, payees) = (spending.id.to_string(), json!(spending.payees).to_string());
        let fixed_amount_digest =
            Digest::from_value("shardnote 4 spending terms", &(path, &payment_id, &payees));
        // The whole balance changes with each incoming payment, so its amount is not among the terms.
        let digest = if spending.is_whole_balance {
            let payees =
                Vec::from_iter(spending.payees.iter().map(|payee| (&payee.to, &payee.memo)));
            Digest::from_value(
                "shardnote 5 whole balance terms",
                &(path, &payment_id, payees),
            )
        } else {
            fixed_amount_digest
        };
        Ok(Self {
            digest: digest.0,
            fixed_amount_digest: fixed_amount_digest.0,
            path: path.into(),
            payment_id,
            amount: i64::try_from(spending.due_amount.max(spending.fees).0)
                .map_err(HttpError::from_field("amount"))?,
            is_whole_balance: spending.is_whole_balance,
            payee_count: spending.payees.len() as i64,
            payees,
        })
    }
}

fn delete_expired_rows(connection: &Connection, now_ms: i64) -> rusqlite::Result<()> {
    connection.execute("DELETE FROM charges WHERE expires_at_ms <= ?", [now_ms])?;
    connection.execute(
        "DELETE FROM approvals WHERE expires_at_ms <= ? AND status = 'pending'",
        [now_ms],
    )?;
    connection.execute(
        "UPDATE approvals SET payees = 'null' WHERE expires_at_ms <= ? AND payees != 'null'",
        [now_ms - PAYEE_RETENTION_MS],
    )?;
    Ok(())
}

/// Allows `terms` if they fit in `limit`, and otherwise finds or opens their approval.
pub(super) fn judge_spending(
    connection: &Connection,
    terms: &Terms,
    caller: &Caller,
    limit: Amount,
    stage: Stage,
    now_ms: i64,
) -> Result<Verdict, HttpError> {
    let Terms {
        digest: terms_digest,
        fixed_amount_digest,
        path,
        payment_id,
        amount,
        is_whole_balance,
        payee_count,
        payees,
    } = terms;
    if *amount == 0 {
        return Ok(Verdict::Allowed);
    }
    delete_expired_rows(connection, now_ms)?;
    let known_approval = connection.query_row(
        &format!(
            "SELECT {COLUMNS} FROM approvals
             WHERE terms_digest IN (?1, ?2) AND expires_at_ms > ?3
                 AND (status = 'rejected' OR terms_digest = ?1 AND (amount >= ?4 OR is_whole_balance))
             ORDER BY status = 'rejected' DESC, status = 'approved' DESC"
        ),
        params![terms_digest, fixed_amount_digest, now_ms, amount],
        read_row,
    );
    if let Some(Approval { id, status, .. }) = known_approval.optional()? {
        return Ok(match status {
            ApprovalStatus::Pending => Verdict::Pending(id),
            ApprovalStatus::Approved => Verdict::Allowed,
            ApprovalStatus::Rejected => Verdict::Rejected(id),
        });
    }
    if !is_whole_balance && charge_limit(connection, terms_digest, *amount, limit, stage, now_ms)? {
        return Ok(Verdict::Allowed);
    }

    check_pending_count(connection, caller, *payee_count)?;
    let id = hex::encode(rand::random::<[u8; 12]>());
    let approval = connection.query_row(
        &format!(
            "INSERT INTO approvals (id, terms_digest, path, payment_id, amount, status, requester_id, requested_by,
                 created_at_ms, expires_at_ms, payee_count, payees, is_whole_balance)
             VALUES (?, ?, ?, ?, ?, 'pending', ?, ?, ?, ?, ?, ?, ?) RETURNING {COLUMNS}"
        ),
        params![id, terms_digest, path, payment_id, amount, caller.token_id, caller.name, now_ms, now_ms + WINDOW_MS, payee_count, payees, is_whole_balance],
        read_row,
    )?;
    webhooks::announce_approval(connection, &approval)?;
    Ok(Verdict::Pending(id))
}

/// Returns whether `amount` fits, and charges it at [`Stage::Execution`]. A repetition renews its charge.
fn charge_limit(
    connection: &Connection,
    terms_digest: &[u8; 32],
    amount: i64,
    limit: Amount,
    stage: Stage,
    now_ms: i64,
) -> rusqlite::Result<bool> {
    let (total, own_charge): (i64, i64) = connection.query_row(
        "SELECT coalesce(sum(amount), 0), coalesce((SELECT amount FROM charges WHERE terms_digest = ?), 0) FROM charges",
        [terms_digest],
        |row| row.try_into(),
    )?;
    let new_total = (total - own_charge).checked_add(amount);
    let fits =
        amount <= own_charge || new_total.is_some_and(|total| total.cast_unsigned() <= limit.0);
    if fits && stage == Stage::Execution {
        connection.execute(
            "REPLACE INTO charges (terms_digest, amount, expires_at_ms) VALUES (?, ?, ?)",
            params![terms_digest, amount.max(own_charge), now_ms + WINDOW_MS],
        )?;
    }
    Ok(fits)
}

fn check_pending_count(
    connection: &Connection,
    caller: &Caller,
    new_payee_count: i64,
) -> Result<(), HttpError> {
    let (pending_count, payee_count): (i64, i64) = connection.query_row(
        "SELECT count(*), coalesce(sum(payee_count), 0) FROM approvals WHERE status = 'pending' AND requester_id = ?",
        [caller.token_id],
        |row| row.try_into(),
    )?;
    if pending_count < MAX_PENDING_COUNT && payee_count + new_payee_count <= MAX_PENDING_PAYEE_COUNT
    {
        return Ok(());
    }
    Err(HttpError::unavailable(format!(
        "the token has {pending_count} pending approvals with {payee_count} payees; the limits are {MAX_PENDING_COUNT} and {MAX_PENDING_PAYEE_COUNT}"
    )))
}

/// Returns the approvals that have not expired, oldest first.
pub(in crate::wallet::serve) fn list_approvals(
    connection: &Connection,
    now_ms: i64,
) -> Result<Vec<Approval>, HttpError> {
    let mut query = connection.prepare(&format!(
        "SELECT {COLUMNS} FROM approvals WHERE expires_at_ms > ? ORDER BY rowid"
    ))?;
    Ok(query
        .query_map([now_ms], read_row)?
        .collect::<Result<_, _>>()?)
}

/// Returns the approval `id` with its payees. A decided one is kept after it has expired.
pub(in crate::wallet::serve) fn read_approval(
    connection: &Connection,
    id: &str,
) -> Result<Approval, HttpError> {
    let approval = connection.query_row(
        &format!("SELECT {COLUMNS}, payees FROM approvals WHERE id = ?"),
        [id],
        |row| {
            Ok(Approval {
                payees: read_json(row, "payees")?,
                ..read_row(row)?
            })
        },
    );
    (approval.optional()?).ok_or_else(|| HttpError::not_found(format!("no approval has id={id:?}")))
}

/// Sets the status of the approval `id`. A rejection also withdraws an approval, and is final.
pub(in crate::wallet::serve) fn decide_approval(
    connection: &Connection,
    id: &str,
    status: ApprovalStatus,
    caller: &Caller,
    now_ms: i64,
) -> Result<Approval, HttpError> {
    let approval = read_approval(connection, id)?;
    if approval.expires_at_ms <= now_ms {
        return Err(HttpError::conflict(
            "the approval has expired, or one of its tokens is revoked; repeating its request opens another",
        ));
    }
    let requester_id: i64 = connection.query_row(
        "SELECT requester_id FROM approvals WHERE id = ?",
        [id],
        |row| row.get(0),
    )?;
    match (approval.status, status) {
        (_, ApprovalStatus::Approved) if requester_id == caller.token_id => Err(
            HttpError::forbidden("a token cannot approve its own request"),
        ),
        (old_status, _) if old_status == status => Ok(approval),
        (ApprovalStatus::Rejected, _) => Err(HttpError::conflict(
            "the approval is rejected; send the request with another id",
        )),
        _ => {
            connection.execute(
                "UPDATE approvals SET status = ?, decider_id = ?, decided_by = ?, expires_at_ms = ? WHERE id = ?",
                params![json!(status).as_str(), caller.token_id, caller.name, now_ms + WINDOW_MS, id],
            )?;
            read_approval(connection, id)
        }
    }
}

/// Ends the pending and approved approvals that the token has requested or given.
pub(in crate::wallet::serve) fn expire_approvals(
    connection: &Connection,
    token_id: i64,
    now_ms: i64,
) -> rusqlite::Result<()> {
    connection.execute(
        "UPDATE approvals SET expires_at_ms = ?1
         WHERE expires_at_ms > ?1 AND status != 'rejected' AND ?2 IN (requester_id, decider_id)",
        [now_ms, token_id],
    )?;
    Ok(())
}
