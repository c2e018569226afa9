//! Adds the charges of the last 24 hours that `api.sqlite` lacks, from the history.
//!
//! Nothing shows that the directory is a restored one, so every start does that. The history does not
//! show which payments an approval has covered, nor which copy of the wallet has made one. So every
//! payment counts, unless this `api.sqlite` has judged it or a command of this directory has made it.

use std::collections::HashMap;

use rusqlite::{Connection, params};
use shardnote_protocol::{digest::Digest, text::PaymentId, transaction::Transaction};
use shardnote_wallet::Payment;

use super::store::WINDOW_MS;
use crate::wallet::serve::{database::get_time_ms, error::HttpError, service::Service};

/// A payment has the time of its block, which is later than its judgement.
const OUTPUT_RETENTION_MS: i64 = 2 * WINDOW_MS;
/// The longest time from a charge to the block of its payment, with a margin for the clocks.
const MAX_SAVE_DELAY_MS: i64 = 5 * 60 * 1000;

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

/// The unjudged payments of one id.
struct UnjudgedSpending<'a> {
    id: &'a PaymentId,
    payments: Vec<&'a Payment>,
}

fn sum_costs<'a>(payments: impl IntoIterator<Item = &'a &'a Payment>) -> i64 {
    let costs = (payments.into_iter()).map(|payment| payment.amount.max(payment.fee));
    costs.sum::<u64>().cast_signed()
}

/// Returns the spendings by the time of their first payment.
fn list_unjudged_spendings<'a>(
    connection: &Connection,
    payments: &'a [Payment],
) -> rusqlite::Result<Vec<UnjudgedSpending<'a>>> {
    let mut judged = connection.prepare("SELECT 1 FROM judged_outputs WHERE commitment = ?")?;
    let mut payments = Vec::from_iter(payments);
    payments.sort_by_key(|payment| payment.timestamp_ms);
    let (mut spendings, mut indexes) = (Vec::new(), HashMap::new());
    for payment in payments {
        if judged.exists([payment.output.map(|(commitment, _)| commitment.to_bytes())])? {
            continue;
        }
        let index = *indexes.entry(&payment.id).or_insert_with(|| {
            let (id, payments) = (&payment.id, Vec::new());
            spendings.push(UnjudgedSpending { id, payments });
            spendings.len() - 1
        });
        spendings[index].payments.push(payment);
    }
    Ok(spendings)
}

/// The judgements of release 0.4.0, which recorded no outputs. Each covers one id.
struct EarlierJudgements {
    judged_until_ms: i64,
    /// The amount and the time of each charge, oldest first.
    charges: Vec<(i64, i64)>,
    /// The id and the amount of each approved request.
    approvals: Vec<(String, i64)>,
}

impl EarlierJudgements {
    fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let sql = "SELECT judged_until_ms FROM limit_state";
        let judged_until_ms = connection.query_row(sql, [], |row| row.get(0))?;
        let mut charges = connection.prepare(
            "SELECT amount, expires_at_ms - ?2 FROM charges WHERE expires_at_ms - ?2 <= ?1 ORDER BY expires_at_ms",
        )?;
        let mut approvals = connection.prepare(
            "SELECT payment_id, amount FROM approvals WHERE status = 'approved' AND expires_at_ms - ?2 <= ?1",
        )?;
        let parameters = [judged_until_ms, WINDOW_MS];
        Ok(Self {
            judged_until_ms,
            charges: (charges.query_map(parameters, |row| row.try_into())?)
                .collect::<Result<_, _>>()?,
            approvals: (approvals.query_map(parameters, |row| row.try_into())?)
                .collect::<Result<_, _>>()?,
        })
    }

    /// Removes the judgement of `spending`, and tells whether there was one. A charge names no id, so its
    /// amount and time identify it. A payment of another copy can take it only if no earlier one has.
    fn take_judgement(&mut self, spending: &UnjudgedSpending) -> bool {
        let (id, cost) = (spending.id.to_string(), sum_costs(&spending.payments));
        if (self.approvals.iter())
            .any(|(approved_id, amount)| *approved_id == id && cost <= *amount)
        {
            return true;
        }
        let timestamp_ms = spending.payments[0].timestamp_ms.cast_signed();
        let index = (self.charges.iter()).position(|&(amount, charged_at_ms)| {
            amount == cost && timestamp_ms <= charged_at_ms + MAX_SAVE_DELAY_MS
        });
        index.map(|index| self.charges.remove(index)).is_some()
    }
}

/// Replaces the restored charge of each id of `payments`, so that a repetition adds nothing.
pub(super) fn insert_charges(
    connection: &Connection,
    payments: &[Payment],
) -> rusqlite::Result<()> {
    let mut earlier = EarlierJudgements::read(connection)?;
    let mut query = connection
        .prepare("REPLACE INTO charges (terms_digest, amount, expires_at_ms) VALUES (?, ?, ?)")?;
    for mut spending in list_unjudged_spendings(connection, payments)? {
        if earlier.take_judgement(&spending) {
            continue;
        }
        (spending.payments)
            .retain(|payment| payment.timestamp_ms.cast_signed() > earlier.judged_until_ms);
        if let Some(last_payment) = spending.payments.last() {
            let digest = Digest::from_value("shardnote 5 restored charge", spending.id);
            let expires_at_ms = last_payment.timestamp_ms.cast_signed() + WINDOW_MS;
            query.execute(params![
                digest.0,
                sum_costs(&spending.payments),
                expires_at_ms
            ])?;
        }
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
