//! Checks what the payee of each invoice shows. Unlike the model of whole wallets, it takes
//! constant time for each payment, so a run can have a million payees.

use std::collections::HashMap;

use shardnote_protocol::field::FieldElement;

use super::{Checker, Property, SpendableNote, violations::Violations};

/// What a wallet showed whose only income is one invoice. Amounts are in minor units.
#[derive(Clone, Copy)]
pub struct PayeeView {
    /// As passed to [`Checker::add_invoice`].
    pub owner: FieldElement,
    /// The wallet must show what was settled before this time.
    pub started_ms: u64,
    /// Whether it has ever shown the invoice as paid.
    pub has_shown_payment: bool,
    pub received: u64,
    pub balance: u64,
}

#[derive(Default)]
pub(crate) struct InvoiceModel {
    /// The time and the value of each settled payment, by the owner of the invoice's address.
    payments: HashMap<FieldElement, Vec<(u64, u64)>>,
    views: Vec<PayeeView>,
}

impl Checker {
    /// Tracks the payments to the address with `owner`, before the first is saved.
    pub fn add_invoice(&mut self, owner: FieldElement) {
        self.invoices.payments.entry(owner).or_default();
    }

    /// Records what a payee showed. It is checked by [`Self::finish`].
    pub fn record_payee_view(&mut self, view: PayeeView) {
        self.invoices.views.push(view);
    }
}

impl InvoiceModel {
    pub fn release_note(&mut self, now_ms: u64, spendable: &SpendableNote) {
        if let Some(payments) = self.payments.get_mut(&spendable.note.owner)
            && !spendable.is_refund
        {
            payments.push((now_ms, spendable.note.value));
        }
    }

    pub fn check_views(&self, violations: &mut Violations) {
        for view in &self.views {
            let sum_before = |end_ms| -> u64 {
                let payments = self.payments.get(&view.owner).into_iter().flatten();
                payments
                    .filter_map(|&(time_ms, value)| (time_ms < end_ms).then_some(value))
                    .sum()
            };
            let total = sum_before(u64::MAX);
            let finding = if view.received < sum_before(view.started_ms) {
                "omits a settled payment"
            } else if view.received > total || (view.has_shown_payment && total == 0) {
                "shows a payment that the ledger has not settled"
            } else if view.balance != view.received {
                "shows a balance that is not the sum of its payments"
            } else {
                continue;
            };
            violations.add(
                Property::WalletView,
                format!(
                    "the payee of an invoice {finding} at started_ms={}, with received={} and settled_total={total}",
                    view.started_ms, view.received
                ),
            );
        }
    }
}
