//! Rule REQ-1: an address shows its payee which order it belongs to, on any copy of the wallet.
//!
//! Release 0.2.0 derived all bytes of a scan wallet's diversifier from the id alone. In a light
//! wallet, its bytes 10 to 15 were random. Release 0.1.0 drew all bytes at random.

use std::collections::HashMap;

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    encoding::encode,
    encryption::OpenedNote,
    keys::{Diversifier, ViewingKey},
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
    till::TillSecret,
};

use crate::{
    account::Account,
    error::Result,
    order_tag::{
        OrderTag, compute_order_digest, derive_id_diversifier, get_order_tag, has_terms_marker,
    },
    payment::Payment,
    status::Direction,
    store::Store,
};

/// Returns the diversifier of the request `id`. A light wallet uses only its order tag.
pub fn derive_order_diversifier(
    account: &Account,
    id: &PaymentId,
    request: &PaymentUri,
) -> Diversifier {
    let diversifier = account.derive_request_diversifier(id);
    let memo = (request.memo.clone()).filter(|memo| *memo != Memo::default());
    let terms = match request.kind {
        RequestKind::Invoice => encode(&(request.amount, memo)),
        RequestKind::Standing => Vec::new(),
    };
    account.insert_terms_checksum(diversifier, &terms)
}

/// Whose money an incoming payment is, from the view of one request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Attribution {
    SameOrder,
    /// It has paid the address of release 0.2.0, and may be of this order or of another sale.
    Ambiguous,
    OtherOrder,
}

fn attribute_receipt(
    account: &Account,
    id: &PaymentId,
    request: &PaymentUri,
    payment: &Payment,
) -> Attribution {
    let Some(address) = payment.address() else {
        return Attribution::OtherOrder;
    };
    let diversifier = derive_order_diversifier(account, id, request);
    let is_same_order = if account.is_light() {
        get_order_tag(&diversifier) == get_order_tag(&address.diversifier)
    } else {
        diversifier == address.diversifier
    };
    if is_same_order || *address == request.address {
        return Attribution::SameOrder;
    }
    if account.is_light() || address.diversifier != account.derive_request_diversifier(id) {
        return Attribution::OtherOrder;
    }
    // The address holds no terms. A wallet pays an invoice's exact amount, but may replace its memo.
    let has_memo = request.memo.clone().unwrap_or_default() == payment.memo;
    match (request.kind, request.amount) {
        (RequestKind::Standing, _) => Attribution::SameOrder,
        (_, Some(amount)) if amount != payment.amount => Attribution::OtherOrder,
        (_, Some(_)) if has_memo => Attribution::SameOrder,
        _ => Attribution::Ambiguous,
    }
}

/// The payments of one request, and of the same order as another copy has issued it.
pub(crate) struct Receipts {
    pub payments: Vec<Payment>,
    /// Those that count only once the payee has confirmed that they are of the same order.
    pub ambiguous_payments: Vec<Payment>,
}

impl Receipts {
    pub fn read(store: &Store, id: &PaymentId, request: &PaymentUri) -> Result<Self> {
        let mut receipts = Self {
            payments: store.list_live_payments(&request.address, Direction::Incoming)?,
            ambiguous_payments: Vec::new(),
        };
        for payment in list_id_receipts(store, id)? {
            match attribute_receipt(store.account, id, request, &payment) {
                _ if payment.address() == Some(&request.address) => {}
                Attribution::SameOrder => receipts.payments.push(payment),
                Attribution::Ambiguous => receipts.ambiguous_payments.push(payment),
                Attribution::OtherOrder => {}
            }
        }
        Ok(receipts)
    }

    /// Returns the address that release 0.2.0 gave the request `id`, if one of the payments is to it.
    pub fn find_old_address(&self, account: &Account, id: &PaymentId) -> Option<Address> {
        let diversifier = account.derive_request_diversifier(id);
        let payments = self.payments.iter().chain(&self.ambiguous_payments);
        (payments.filter_map(Payment::address))
            .find(|address| address.diversifier == diversifier)
            .cloned()
    }
}

/// Finds the request that a payment to another copy's address of its order pays.
pub(crate) struct RequestFinder<'a> {
    store: &'a Store<'a>,
    /// The requests whose address may be random, by the order tag of their id and terms.
    /// They are read on first use.
    unindexed_requests: Option<HashMap<OrderTag, (PaymentId, PaymentUri)>>,
}

impl<'a> RequestFinder<'a> {
    pub fn new(store: &'a Store<'a>) -> Self {
        Self {
            store,
            unindexed_requests: None,
        }
    }

    pub fn find_request_id(&mut self, payment: &Payment) -> Result<Option<PaymentId>> {
        let (store, account) = (self.store, self.store.account);
        let Some(address) =
            (payment.address()).filter(|_| payment.direction == Direction::Incoming)
        else {
            return Ok(None);
        };
        let unindexed_requests = match &mut self.unindexed_requests {
            Some(requests) => requests,
            None => {
                let requests = store.list_unindexed_requests()?.into_iter();
                let requests = requests.map(|(id, request)| {
                    let diversifier = derive_order_diversifier(account, &id, &request);
                    (get_order_tag(&diversifier), (id, request))
                });
                self.unindexed_requests.insert(requests.collect())
            }
        };
        let tag = get_order_tag(&address.diversifier);
        let mut requests = store.list_order_requests(tag)?;
        requests.extend(unindexed_requests.get(&tag).cloned());
        Ok(requests.into_iter().find_map(|(id, request)| {
            (attribute_receipt(account, &id, &request, payment) == Attribution::SameOrder)
                .then_some(id)
        }))
    }
}

/// Returns the payments that any request with `id` has received, whatever its terms were.
pub(crate) fn list_id_receipts(store: &Store, id: &PaymentId) -> Result<Vec<Payment>> {
    let tag = get_order_tag(&store.account.derive_request_diversifier(id));
    let mut payments = Vec::new();
    for payment in store.list_order_payments(tag, Direction::Incoming)? {
        // A light wallet's address has only 32 bits of the id, which another request can share.
        if let Some(address) = payment.address()
            && (store.account.is_light() || get_order_tag(&address.diversifier) == tag)
            && (store.find_request_id(address)?).is_none_or(|paid_id| paid_id == *id)
        {
            payments.push(payment);
        }
    }
    Ok(payments)
}

/// Returns the payments to the requests `id` of the wallet and of all its tills.
pub(crate) fn list_order_sales(store: &Store, id: &PaymentId) -> Result<Vec<Payment>> {
    let mut sales = match store.read_request(id)? {
        Some(request) => Receipts::read(store, id, &request)?.payments,
        None => list_id_receipts(store, id)?,
    };
    for till in store.list_tills()? {
        let tag = derive_order_tag(store, &derive_till_keys(store.account, till.index), id);
        let payments = store.list_order_payments(tag, Direction::Incoming)?;
        sales.extend(payments.into_iter().filter(|payment| {
            payment.address().is_some_and(|address| {
                address.owner == till.owner && get_order_tag(&address.diversifier) == tag
            })
        }));
    }
    Ok(sales)
}

/// Returns the keys from which the shop's till with `till_index` derives its addresses.
fn derive_till_keys(shop: &Account, till_index: u32) -> ViewingKey {
    let keys = TillSecret::derive(&shop.viewing_key, till_index).derive_local_keys();
    keys.viewing_key().clone()
}

fn derive_order_tag(store: &Store, keys: &ViewingKey, id: &PaymentId) -> OrderTag {
    let network_id = store.account.genesis.id();
    get_order_tag(&derive_id_diversifier(
        &keys.diversifier_key,
        network_id,
        id,
    ))
}

/// Rule TILL-7: returns the id in the order reference of the incoming note `opened`, if it is that of
/// the address.
pub(crate) fn decrypt_order_id(store: &Store, opened: &OpenedNote) -> Result<Option<PaymentId>> {
    let (account, (_, Some(reference))) = (store.account, opened.memo.split_reference()) else {
        return Ok(None);
    };
    let till = (store.list_tills()?.into_iter()).find(|till| till.owner == opened.note.owner);
    let keys = till.map_or_else(
        || account.viewing_key.clone(),
        |till| derive_till_keys(account, till.index),
    );
    let id = reference.decrypt(&keys, opened.diversifier);
    Ok((derive_order_tag(store, &keys, &id) == get_order_tag(&opened.diversifier)).then_some(id))
}

/// Returns the wallet's live payments to the address of `invoice`, and those of its value to
/// another address of the same order.
pub(crate) fn list_invoice_payments(
    store: &Store,
    invoice: &PlannedOutput,
) -> Result<Vec<Payment>> {
    let address = &invoice.address;
    // The payee takes two addresses with different terms for two sales.
    let is_same_order = |paid_address: &Address| {
        compute_order_digest(paid_address) == compute_order_digest(address)
            && !(has_terms_marker(address) && has_terms_marker(paid_address))
    };
    let tag = get_order_tag(&address.diversifier);
    let mut payments = store.list_order_payments(tag, Direction::Outgoing)?;
    payments.retain(|payment| {
        payment.status.is_live()
            && payment.amount > 0
            && payment.address().is_some_and(|paid_address| {
                paid_address == address
                    || (payment.amount == invoice.value && is_same_order(paid_address))
            })
    });
    Ok(payments)
}
