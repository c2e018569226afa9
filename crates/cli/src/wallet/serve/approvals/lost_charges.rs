//! Recomputes the charges of the last 24 hours from the history, for a new `api.sqlite`.
//!
//! The history does not show which payments an approval has covered, nor which copy of the wallet has
//! made one. So every payment counts, unless a command of this directory has made it.

use rusqlite::{Connection, params};
use shardnote_protocol::digest::Digest;
use shardnote_wallet::Payment;

use super::store::WINDOW_MS;
use crate::wallet::serve::{database::get_time_ms, error::HttpError, service::Service};

fn has_all_charges(connection: &Connection) -> Result<bool, HttpError> {
    let sql = "SELECT has_all_charges FROM limit_state";
    Ok(connection.query_row(sql, [], |row| row.get(0))?)
}

fn insert_charges(connection: &Connection, payments: &[Payment]) -> rusqlite::Result<()> {
    let mut query = connection.prepare(
        "INSERT INTO charges (terms_digest, amount, expires_at_ms) VALUES (?1, ?2, ?3)
         ON CONFLICT DO UPDATE SET amount = amount + ?2, expires_at_ms = max(expires_at_ms, ?3)",
    )?;
    for payment in payments {
        let digest = Digest::from_value("shardnote 5 restored charge", &payment.id);
        let amount = payment.amount.max(payment.fee).cast_signed();
        let expires_at_ms = payment.timestamp_ms.cast_signed() + WINDOW_MS;
        query.execute(params![digest.0, amount, expires_at_ms])?;
    }
    connection.execute("UPDATE limit_state SET has_all_charges = 1", [])?;
    Ok(())
}

/// Returns once the database has every charge. Until then it fails if the wallet is stale.
pub(in crate::wallet::serve) async fn restore_lost_charges(
    service: &Service,
) -> Result<(), HttpError> {
    let (database, context) = (&service.database, service.wallet.context());
    if (database.run_transaction(|transaction| has_all_charges(transaction))).await? {
        return Ok(());
    }
    if service.wallet.sync().await?.is_stale {
        return Err(context.account.build_stale_error().into());
    }
    let start_timestamp_ms = (get_time_ms() - WINDOW_MS).cast_unsigned();
    let payments =
        context.read_store(move |store| store.list_possibly_guarded_payments(start_timestamp_ms));
    let payments = payments.await?;
    let insertion = database.run_transaction(move |transaction| {
        if !has_all_charges(transaction)? {
            insert_charges(transaction, &payments)?;
        }
        Ok(())
    });
    insertion.await
}
