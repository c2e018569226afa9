//! Rule REQ-1: an address shows its payee which order it belongs to, on any copy of the wallet.
//!
//! | Bytes of the diversifier | Scan wallet or till | Light wallet |
//! |---|---|---|
//! | 0 to 9 | Bytes 10 to 15, the kind and an invoice's terms; 6 to 9 only from the other bytes | The tag key |
//! | 10 to 13 | The id | The id |
//! | 14 and 15 | The id | Bytes 10 to 13, the kind and an invoice's terms |
//!
//! Release 0.2.0 derived all bytes of a scan wallet's diversifier from the id alone. In a light
//! wallet, its bytes 10 to 15 were random. Release 0.1.0 drew all bytes at random. Builds between
//! 0.2.0 and 0.3.0 issued the addresses of [`derive_legacy_diversifier`].

use std::collections::HashMap;

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    chain::NetworkId,
    digest::{Digest, derive_secret},
    encoding::encode,
    keys::{Diversifier, ViewingKey},
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};

use crate::{
    account::Account,
    error::Result,
    payment::Payment,
    status::Direction,
    store::{HistoryQuery, Store},
};

/// The bytes that two addresses of one order share.
pub type OrderTag = [u8; 6];

pub fn get_order_tag(diversifier: &Diversifier) -> OrderTag {
    *(diversifier.0.last_chunk()).expect("a diversifier is longer than its order tag")
}

/// Returns what a payer sees of the order that `address` belongs to.
pub fn compute_order_digest(address: &Address) -> Digest {
    let order = (address.shard, get_order_tag(&address.diversifier));
    Digest::from_value("shardnote 2 order", &order)
}

/// Identifies a light wallet's order under both derivations of its order tag, which share only the
/// 4 bytes of the id. Returns `None` for any other `address`.
fn compute_light_order_digest(address: &Address, amount: u64, memo: &Memo) -> Option<Digest> {
    let order = (address.shard, &address.diversifier.0[10..14], amount, memo);
    (address.diversifier.is_light()).then(|| Digest::from_value("shardnote 2 light order", &order))
}

/// Returns the digests of which `invoice` shares at least one with every invoice of its order.
pub(crate) fn list_order_digests(invoice: &PlannedOutput) -> impl Iterator<Item = Digest> {
    compute_light_order_digest(&invoice.address, invoice.value, &invoice.memo)
        .into_iter()
        .chain([compute_order_digest(&invoice.address)])
}

/// Returns the diversifier of the request `id`. A light wallet uses only its order tag.
pub fn derive_order_diversifier(
    account: &Account,
    id: &PaymentId,
    request: &PaymentUri,
) -> Diversifier {
    let diversifier = account.derive_request_diversifier(id);
    let [request, _] = list_equivalent_requests(request);
    insert_terms_checksum(account, diversifier, &encode_terms(&request))
}

/// Returns the diversifier that builds between 0.2.0 and 0.3.0 derived for the request `id`.
pub fn derive_legacy_diversifier(
    key: &ViewingKey,
    network_id: &NetworkId,
    id: &PaymentId,
    request: &PaymentUri,
) -> Diversifier {
    let mut diversifier = derive_id_diversifier(key, network_id, id);
    let terms = encode_terms(request);
    let digest = derive_secret::<16>("shardnote 2 invoice terms", &[&diversifier.0, &terms]);
    let is_light = request.address.diversifier.is_light();
    let range = if is_light { 14..16 } else { 0..10 };
    diversifier.0[range.clone()].copy_from_slice(&digest[range]);
    diversifier
}

pub(crate) fn derive_id_diversifier(
    key: &ViewingKey,
    network_id: &NetworkId,
    id: &PaymentId,
) -> Diversifier {
    let parts: [&[u8]; 3] = [&key.diversifier_key, &network_id.0, id.as_bytes()];
    Diversifier(*derive_secret("shardnote 2 request diversifier", &parts))
}

/// Returns every diversifier that encodes both `id` and the terms of `request`.
fn list_order_diversifiers(
    account: &Account,
    id: &PaymentId,
    request: &PaymentUri,
) -> [Diversifier; 3] {
    let [first, second] = list_equivalent_requests(request).map(|request| {
        derive_legacy_diversifier(&account.viewing_key, account.genesis.id(), id, &request)
    });
    [
        derive_order_diversifier(account, id, request),
        first,
        second,
    ]
}

/// Returns `request` twice: a missing or empty memo is `None` in the first, and empty in the second.
fn list_equivalent_requests(request: &PaymentUri) -> [PaymentUri; 2] {
    let memo = request.memo.clone().unwrap_or_default();
    [(memo != Memo::default()).then(|| memo.clone()), Some(memo)].map(|memo| PaymentUri {
        memo,
        ..request.clone()
    })
}

fn encode_terms(request: &PaymentUri) -> Vec<u8> {
    match request.kind {
        RequestKind::Invoice => encode(&(request.amount, &request.memo)),
        RequestKind::Standing => Vec::new(),
    }
}

/// Sets the bytes of `diversifier` that depend on `terms`. The wallet can verify them without the id.
pub(crate) fn insert_terms_checksum(
    account: &Account,
    mut diversifier: Diversifier,
    terms: &[u8],
) -> Diversifier {
    let (id_range, checksum_range) = if account.is_light() {
        (10..14, 14..16)
    } else {
        (10..16, 0..10)
    };
    let parts = [
        &account.viewing_key.diversifier_key[..],
        &diversifier.0[id_range],
        terms,
    ];
    let digest = derive_secret::<16>("shardnote 2 request terms checksum", &parts);
    diversifier.0[checksum_range.clone()].copy_from_slice(&digest[checksum_range]);
    if !account.is_light() {
        diversifier = insert_terms_marker(diversifier);
    }
    diversifier
}

/// Sets bytes 6 to 9 of `diversifier` to a public checksum, which shows a payer that it has terms.
fn insert_terms_marker(mut diversifier: Diversifier) -> Diversifier {
    let parts = (&diversifier.0[..6], &diversifier.0[10..]);
    let digest = Digest::from_value("shardnote 2 request terms marker", &parts);
    diversifier.0[6..10].copy_from_slice(&digest.0[..4]);
    diversifier
}

fn has_terms_marker(address: &Address) -> bool {
    insert_terms_marker(address.diversifier) == address.diversifier
}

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
        .any(|terms| insert_terms_checksum(account, diversifier, &terms) == diversifier);
    // The requests that a light wallet shows as its address have the default tag.
    let is_default = get_order_tag(&diversifier) == OrderTag::default()
        || *address == account.derive_default_address();
    // A till's addresses have other keys.
    !has_checksum && !is_default && *address == account.derive_address(diversifier)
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
    let diversifiers = list_order_diversifiers(account, id, request);
    let is_same_order = if account.is_light() {
        (diversifiers.iter().map(get_order_tag))
            .any(|tag| tag == get_order_tag(&address.diversifier))
    } else {
        diversifiers.contains(&address.diversifier)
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
                let requests = requests.flat_map(|(id, request)| {
                    list_order_diversifiers(account, &id, &request).map(|diversifier| {
                        (get_order_tag(&diversifier), (id.clone(), request.clone()))
                    })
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
    let mut payments = store.list_order_payments(tag, Direction::Incoming)?;
    payments.retain(|payment| {
        payment.address().is_some_and(|address| {
            store.account.is_light() || get_order_tag(&address.diversifier) == tag
        })
    });
    Ok(payments)
}

/// Returns the newest payment that may have paid `invoice` at the random address that release 0.1.0,
/// or 0.2.0 in a light wallet, gave it: one of its amount that belongs to no stored request. With
/// `requires_memo`, it also has the memo of `invoice`.
pub(crate) fn find_unidentified_receipt(
    store: &Store,
    invoice: &PaymentUri,
    requires_memo: bool,
) -> Result<Option<Payment>> {
    let account = store.account;
    if !account.is_light() && (account.profile.is_some() || account.till_key.is_some()) {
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
            && (!requires_memo || payment.memo == invoice.memo.clone().unwrap_or_default())
            && may_have_random_address(account, &payment)
            && finder.find_request_id(&payment)?.is_none()
        {
            return Ok(Some(payment));
        }
    }
    Ok(None)
}

/// Returns the wallet's payments, in any status, to all addresses of the order of `address`.
pub(crate) fn list_order_attempts(store: &Store, address: &Address) -> Result<Vec<Payment>> {
    let (tag, order) = (
        get_order_tag(&address.diversifier),
        compute_order_digest(address),
    );
    let mut payments = store.list_order_payments(tag, Direction::Outgoing)?;
    payments.retain(|payment| payment.address().map(compute_order_digest) == Some(order));
    Ok(payments)
}

/// Returns the wallet's live payments to the address of `invoice`, and those of its value to
/// another address of the same order.
pub(crate) fn list_invoice_payments(
    store: &Store,
    invoice: &PlannedOutput,
) -> Result<Vec<Payment>> {
    let address = &invoice.address;
    let is_same_order = |paid_address: &Address, memo: &Memo| {
        if compute_order_digest(paid_address) == compute_order_digest(address) {
            // The payee takes two addresses with different terms for two sales.
            return !(has_terms_marker(address) && has_terms_marker(paid_address));
        }
        let digest = compute_light_order_digest(address, invoice.value, &invoice.memo);
        digest.is_some() && digest == compute_light_order_digest(paid_address, invoice.value, memo)
    };
    let tag = get_order_tag(&address.diversifier);
    let mut payments = store.list_order_payments(tag, Direction::Outgoing)?;
    payments.retain(|payment| {
        payment.status.is_live()
            && payment.amount > 0
            && payment.address().is_some_and(|paid_address| {
                paid_address == address
                    || (payment.amount == invoice.value
                        && is_same_order(paid_address, &payment.memo))
            })
    });
    Ok(payments)
}
