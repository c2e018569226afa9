//! Payments to the random addresses that release 0.1.0, or 0.2.0 in a light wallet, gave invoices.

use shardnote_protocol::{encoding::encode, request::PaymentUri, text::Memo};

use crate::{
    account::Account,
    error::Result,
    order_tag::{OrderTag, get_order_tag},
    orders::RequestFinder,
    payment::Payment,
    store::{HistoryQuery, Store},
};

/// Tells whether `payment` is to an address that an earlier release may have drawn for an invoice.
fn may_have_random_address(account: &Account, payment: &Payment) -> bool {
    let Some(address) = payment.address() else {
        return false;
    };
    let (diversifier, amount) = (address.diversifier, Some(payment.amount));
    let invoice_terms = [Some(payment.memo.clone()), Some(Memo::default()), None]
        .into_iter()
        .flat_map(|memo| [amount, None].map(|amount| encode(&(amount, &memo))));
    let has_checksum = (invoice_terms.chain([Vec::new()]))
        .any(|terms| account.insert_terms_checksum(diversifier, &terms) == diversifier);
    // The requests that a light wallet shows as its address have the default tag.
    let is_default = get_order_tag(&diversifier) == OrderTag::default()
        || *address == account.derive_default_address();
    // A till's addresses have other keys.
    !has_checksum && !is_default && *address == account.derive_address(diversifier)
}

/// Rule REQ-3: returns the newest payment that may have paid `invoice` at a random address: one of its
/// amount that belongs to no stored request. Its memo proves nothing, because a payer can replace it.
pub(crate) fn find_unidentified_receipt(
    store: &Store,
    invoice: &PaymentUri,
) -> Result<Option<Payment>> {
    let account = store.account;
    let sql = "SELECT 1 FROM sync_state WHERE are_legacy_orders_closed";
    if (!account.is_light() && (account.profile.is_some() || account.till_key.is_some()))
        || store.sql.has_row(sql, &[])?
    {
        return Ok(None);
    }
    let query = HistoryQuery {
        is_incoming_only: true,
        ..HistoryQuery::default()
    };
    let mut finder = RequestFinder::new(store);
    for (_, payment, request_id) in store.list_history(query)?.into_iter().rev() {
        if request_id.is_none()
            && invoice.amount.is_none_or(|amount| amount == payment.amount)
            && may_have_random_address(account, &payment)
            && store.find_returned_receipt(&payment)?.is_none()
            && finder.find_request_id(&payment)?.is_none()
        {
            return Ok(Some(payment));
        }
    }
    Ok(None)
}

/// Makes [`find_unidentified_receipt`] find nothing in this directory from now on.
pub(crate) fn close_orders(store: &Store) -> Result<()> {
    (store.sql).execute_statement("UPDATE sync_state SET are_legacy_orders_closed = 1", &[])
}
