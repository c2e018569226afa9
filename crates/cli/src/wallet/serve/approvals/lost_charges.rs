//! Adds the charges of the last 24 hours that `api.sqlite` lacks, from the history.
//!
//! Nothing shows that the directory is a restored one, so every start does that. The history does not
//! show which payments an approval has covered, nor which copy of the wallet has made one. So every
//! payment counts, unless this `api.sqlite` has judged it or a command of this directory has made it.

use std::collections::HashMap;

use rusqlite::{Connection, params};
use shardnote_protocol::{digest::Digest, transaction::Transaction};
use shardnote_wallet::Payment;

use super::store::WINDOW_MS;
use crate::wallet::serve::{database::get_time_ms, error::HttpError, service::Service};

/// A payment has the time of its block, which is later than its judgement.
const OUTPUT_RETENTION_MS: i64 = 2 * WINDOW_MS;

/// Records that the limit or an approval has allowed `transaction`.
pub(super) fn record_judged_outputs(
    connection: &Connection,
    transaction: &Transaction,
    now_ms: i64,
) -> rusqlite::Result<()> {
    connection.execute(
        "DELETE FROM judged_outputs WHERE expires_at_ms <= ?",
        [now_ms],
    )?;
    let mut query = connection.prepare("REPLACE INTO judged_outputs VALUES (?, ?)")?;
    for output in &transaction.effects.outputs {
        query.execute(params![
            output.compact.commitment.to_bytes(),
            now_ms + OUTPUT_RETENTION_MS
        ])?;
    }
    Ok(())
}

/// Replaces the restored charge of each id of `payments`, so that a repetition adds nothing.
fn insert_charges(connection: &Connection, payments: &[Payment]) -> rusqlite::Result<()> {
    let judged_until_ms: i64 =
        connection.query_row("SELECT judged_until_ms FROM limit_state", [], |row| {
            row.get(0)
        })?;
    let mut judged = connection.prepare("SELECT 1 FROM judged_outputs WHERE commitment = ?")?;
    let mut charges = HashMap::<_, (i64, i64)>::new();
    for payment in payments {
        let commitment = payment.output.map(|(commitment, _)| commitment.to_bytes());
        let timestamp_ms = payment.timestamp_ms.cast_signed();
        if timestamp_ms > judged_until_ms && !judged.exists([commitment])? {
            let digest = Digest::from_value("shardnote 5 restored charge", &payment.id);
            let (amount, expires_at_ms) = charges.entry(digest).or_default();
            *amount += payment.amount.max(payment.fee).cast_signed();
            *expires_at_ms = (timestamp_ms + WINDOW_MS).max(*expires_at_ms);
        }
    }
    let mut query = connection
        .prepare("REPLACE INTO charges (terms_digest, amount, expires_at_ms) VALUES (?, ?, ?)")?;
    for (digest, (amount, expires_at_ms)) in charges {
        query.execute(params![digest.0, amount, expires_at_ms])?;
    }
    Ok(())
}

/// Returns once this process has added the missing charges. Until then it fails if the wallet is stale.
pub(in crate::wallet::serve) async fn restore_lost_charges(
    service: &Service,
) -> Result<(), HttpError> {
    let (database, context) = (&service.database, service.wallet.context());
    let restore_charges = async || {
        if service.wallet.sync().await?.is_stale {
            return Err(context.account.build_stale_error().into());
        }
        let start_timestamp_ms = (get_time_ms() - WINDOW_MS).cast_unsigned();
        let payments = context
            .read_store(move |store| store.list_possibly_guarded_payments(start_timestamp_ms));
        let payments = payments.await?;
        (database.run_transaction(move |transaction| Ok(insert_charges(transaction, &payments)?)))
            .await
    };
    let restoration = service.charge_restoration.get_or_try_init(restore_charges);
    restoration.await.copied()
}
