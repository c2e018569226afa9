//! The ids under which release 0.3.0 and earlier ones stored payments.

use shardnote_protocol::{address::Address, digest::Digest, text::PaymentId};

use crate::{
    error::Result,
    payment::derive_payment_id,
    store::{Store, sql::Blob},
};

/// Returns the default id that those releases gave the invoice with `address`, if it has an attempt.
pub(crate) fn find_invoice_payment_id(
    store: &Store,
    address: &Address,
) -> Result<Option<PaymentId>> {
    let id = derive_payment_id(&Digest::from_value("shardnote 1 invoice payment id", address).0);
    Ok(store.read_part(&id, 0)?.map(|_| id))
}

/// Returns the last clear transfer that the call which built `id` has stored, or `id` itself.
/// A call of release 0.3.0 made another transfer after a conflict.
pub(crate) fn find_last_transfer(store: &Store, id: &PaymentId) -> Result<PaymentId> {
    let sql = "SELECT next_id FROM replaced_transfers WHERE id = ?1";
    let mut id = id.clone();
    while let Some(next_id) =
        (store.sql).query_first_row(sql, &[&Blob(&id)], |row| row.get_blob(0))?
    {
        id = next_id;
    }
    Ok(id)
}
