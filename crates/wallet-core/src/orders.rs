//! Rule REQ-1: an address shows its payee which order it belongs to, on any copy of the wallet.
//!
//! | Bytes of the diversifier | Scan wallet or till | Light wallet |
//! |---|---|---|
//! | 0 to 9 | The id, and an invoice's terms | The tag key |
//! | 10 to 13 | The id | The id |
//! | 14 and 15 | The id | The id, and an invoice's terms |

use shardnote_protocol::{
    address::Address,
    digest::derive_secret,
    encoding::encode,
    keys::Diversifier,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
};

use crate::{account::Account, error::Result, payment::Payment, status::Direction, store::Store};

/// The bytes that two addresses of one order share.
pub type OrderTag = [u8; 6];

pub fn get_order_tag(diversifier: &Diversifier) -> OrderTag {
    *(diversifier.0.last_chunk()).expect("a diversifier is longer than its order tag")
}

/// Returns the diversifier of the request `id`. A light wallet uses only its order tag.
pub fn derive_order_diversifier(
    account: &Account,
    id: &PaymentId,
    request: &PaymentUri,
) -> Diversifier {
    let mut diversifier = account.derive_request_diversifier(id);
    if request.kind == RequestKind::Invoice {
        let parts = [
            &diversifier.0[..],
            &encode(&(request.amount, &request.memo)),
        ];
        let terms = derive_secret::<16>("shardnote 2 invoice terms", &parts);
        let range = if account.is_light() { 14..16 } else { 0..10 };
        diversifier.0[range.clone()].copy_from_slice(&terms[range]);
    }
    diversifier
}

/// Returns the payments that any request with `id` has received, whatever its terms were.
pub(crate) fn list_id_receipts(store: &Store, id: &PaymentId) -> Result<Vec<Payment>> {
    let tag = get_order_tag(&store.account.derive_request_diversifier(id));
    let mut payments = store.list_order_payments(tag, Direction::Incoming)?;
    payments.retain(|payment| {
        payment.address().is_some_and(|address| {
            store.account.is_light() || get_order_tag(&address.diversifier) == tag
        })
    });
    Ok(payments)
}

/// Returns the payments of `request`, and of the same invoice as another copy has issued it.
pub(crate) fn list_request_receipts(
    store: &Store,
    id: &PaymentId,
    request: &PaymentUri,
) -> Result<Vec<Payment>> {
    let mut payments = store.list_live_payments(&request.address, Direction::Incoming)?;
    if request.kind == RequestKind::Standing {
        return Ok(payments);
    }
    let account = store.account;
    let diversifier = derive_order_diversifier(account, id, request);
    let is_same_order = |address: &Address| {
        if account.is_light() {
            return get_order_tag(&address.diversifier) == get_order_tag(&diversifier);
        }
        // An earlier release derived the address from the id alone.
        [diversifier, account.derive_request_diversifier(id)].contains(&address.diversifier)
    };
    payments.extend(list_id_receipts(store, id)?.into_iter().filter(|payment| {
        (payment.address())
            .is_some_and(|address| *address != request.address && is_same_order(address))
    }));
    Ok(payments)
}

/// Returns the wallet's live payments of the invoice with `address`, and those of `amount` to
/// another address of the same order.
pub(crate) fn list_invoice_payments(
    store: &Store,
    address: &Address,
    amount: u64,
) -> Result<Vec<Payment>> {
    let tag = get_order_tag(&address.diversifier);
    let mut payments = store.list_order_payments(tag, Direction::Outgoing)?;
    payments.retain(|payment| {
        payment.address().is_some_and(|other| {
            other == address
                || (
                    other.shard,
                    get_order_tag(&other.diversifier),
                    payment.amount,
                ) == (address.shard, tag, amount)
        })
    });
    Ok(payments)
}
