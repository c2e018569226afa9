//! Keeps the ids that users choose apart from those that the wallet derives.
//!
//! The wallet reads meaning from the form of an id: which sale it refunds, which locks it spends, or
//! which claim codes it funds. A user may therefore give such a form only to name a payment that exists.

use shardnote_protocol::{request::PaymentUri, text::PaymentId};

use crate::{
    account::Account,
    error::{Result, WalletError},
    order_tag::derive_invoice_payment_id,
    spend::{Payer, PaymentOptions, finish_pending_transactions},
    store::{CLAIM_ID_PREFIX, MoveState, Store},
};

/// The forms that consist of a prefix and groups of hexadecimal digits with these lengths.
const HEXADECIMAL_FORMS: [(&str, &[usize], InternalForm); 6] = [
    ("invoice-", &[24], InternalForm::Shown),
    ("invoice-", &[14], InternalForm::Hidden),
    ("refund-", &[16, 16], InternalForm::Shown),
    ("refund-", &[16], InternalForm::Hidden),
    ("payroll-", &[24], InternalForm::Shown),
    ("start-payroll-", &[24], InternalForm::Hidden),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum InternalForm {
    /// A command shows such an id before it stores the payment, so its user may have to cancel it.
    Shown,
    /// The id of a lock, a registration, a move, a page of claim codes or a tranche's shield.
    Hidden,
}

/// `reserve issue` shields a tranche under `issue-ACCOUNT-NUMBER`, with 3 bytes of the reserve's account.
fn is_tranche_id(text: &str) -> bool {
    (text.strip_prefix("issue-"))
        .and_then(|suffix| suffix.split_once('-'))
        .is_some_and(|(account, number)| {
            hex::decode(account).is_ok_and(|bytes| bytes.len() == 3)
                && number.parse::<u64>().is_ok()
        })
}

fn classify_id(account: &Account, id: &PaymentId) -> Option<InternalForm> {
    let text = id.to_string();
    if text.starts_with(CLAIM_ID_PREFIX)
        || is_tranche_id(&text)
        || MoveState::from_payment_id(account, id).is_some()
    {
        return Some(InternalForm::Hidden);
    }
    HEXADECIMAL_FORMS
        .into_iter()
        .find_map(|(prefix, lengths, form)| {
            let groups = text.strip_prefix(prefix)?.split('-');
            let group_lengths = groups.map(|group| hex::decode(group).map(|_| group.len()).ok());
            (group_lengths.eq(lengths.iter().copied().map(Some))).then_some(form)
        })
}

/// Fails if `id` has an internal form, unless a payment or a payroll has it. Release 0.4.0 accepted every id.
pub(crate) fn check_id_form(store: &Store, id: &PaymentId) -> Result<()> {
    if classify_id(store.account, id).is_none()
        || !store.list_attempts(id)?.is_empty()
        || store.read_payroll_state(id, false)?.is_some()
        || store.is_cancelled(id)?
    {
        return Ok(());
    }
    Err(WalletError::ReservedId { id: id.clone() })
}

/// Like [`check_id_form`], for an id that its user cancels.
pub(crate) fn check_cancelled_id(store: &Store, id: &PaymentId) -> Result<()> {
    match classify_id(store.account, id) {
        Some(InternalForm::Hidden) => check_id_form(store, id),
        _ => Ok(()),
    }
}

/// Returns `id` if a user may choose it for a single payment, which pays `payee` if it is private.
pub(crate) async fn choose_payment_id(
    payer: &Payer,
    id: PaymentId,
    payee: Option<&PaymentUri>,
    options: &PaymentOptions,
) -> Result<PaymentId> {
    let is_default_id = payee.is_some_and(|payee| derive_invoice_payment_id(&payee.address) == id);
    if is_default_id || classify_id(&payer.context.account, &id).is_none() {
        return Ok(id);
    }
    // The user of a refused id takes a new one, which would repeat another copy's payment.
    let sync = finish_pending_transactions(payer, options).await?;
    (payer.context)
        .read_store(move |store| match check_id_form(store, &id) {
            Err(WalletError::ReservedId { .. }) if sync.is_stale => {
                Err(store.account.build_stale_error())
            }
            result => result.map(|()| id),
        })
        .await
}
