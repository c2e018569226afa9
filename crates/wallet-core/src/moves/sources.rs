//! Lists the payers who may pay a moved wallet again.

use std::collections::HashMap;

use serde::Serialize;
use shardnote_protocol::{address::Address, amount::Amount, request::RequestKind};

use crate::{
    error::Result,
    payment::{Payee, Payment},
    status::Direction,
    store::{Store, is_move_fee_memo},
};

/// A reusable address or standing request. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct IncomeSource {
    /// The id of the request, if this directory has issued it.
    pub name: Option<String>,
    /// Abbreviated, so that nobody passes it on.
    pub address: String,
    pub payment_count: usize,
    pub last_amount: Option<Amount>,
    pub last_memo: Option<String>,
    pub last_timestamp_ms: Option<u64>,
}

shardnote_protocol::impl_redacted_debug!(IncomeSource);

/// Returns the sources with the newest payment first, and the unpaid standing requests last.
pub(super) fn list_income_sources(store: &Store) -> Result<Vec<IncomeSource>> {
    let mut payments = HashMap::<Address, Vec<Payment>>::new();
    let mut names = HashMap::new();
    for (id, request) in store.list_requests()? {
        if request.kind == RequestKind::Standing {
            payments.insert(request.address.clone(), Vec::new());
            names.insert(request.address, id.to_string());
        }
    }
    let reclamations = store.list_reclamations()?;
    for payment in store.list_payments()? {
        if let (Direction::Incoming, Some(address)) = (payment.direction, payment.address())
            && !reclamations.contains(&(payment.timestamp_ms, payment.amount))
            && !is_move_fee_memo(&payment.memo, store.account)
            && store.find_purchase(address.diversifier)?.is_none()
        {
            payments.entry(address.clone()).or_default().push(payment);
        }
    }
    let mut sources = Vec::new();
    for (address, payments) in payments {
        let (name, last_payment) = (names.remove(&address), payments.last());
        // An address of an earlier release has no checksum.
        if name.is_some() || payments.len() > 1 || store.account.is_standing_address(&address) {
            sources.push(IncomeSource {
                name,
                address: Payee::Private(address).to_text(store.account.genesis.id(), true),
                payment_count: payments.len(),
                last_amount: last_payment.map(|payment| Amount(payment.amount)),
                last_memo: last_payment.map(|payment| payment.memo.to_string()),
                last_timestamp_ms: last_payment.map(|payment| payment.timestamp_ms),
            });
        }
    }
    sources.sort_by_key(|source| {
        (
            std::cmp::Reverse(source.last_timestamp_ms),
            source.address.clone(),
        )
    });
    Ok(sources)
}
