//! Payments to suppliers, and their cancellation.

use std::cell::Cell;

use shardnote_wallet_core::{Operation, Outcome, PaymentIdOrigin, PaymentRequest};

use super::{Model, holdings::Question};
use crate::harness::{Device, HOME_SHARD, REMOTE_SHARD};

pub struct Purchase {
    request: PaymentRequest,
    amount: u64,
    /// A copy has said that the id stays unpaid, so the company has paid in cash.
    is_paid_in_cash: Cell<bool>,
}

impl Model {
    pub(super) fn add_purchase(&mut self) {
        let amount = 1000 + self.purchases.len() as u64;
        let shard = [HOME_SHARD, REMOTE_SHARD, REMOTE_SHARD][self.draw_index(3)];
        let output = self
            .holdings
            .derive_payee(shard, amount)
            .plan_output(amount);
        self.purchases.push(Purchase {
            request: PaymentRequest {
                id: format!("purchase-{amount}").parse().unwrap(),
                id_origin: PaymentIdOrigin::Chosen,
                operation: Operation::Private(vec![output]),
            },
            amount,
            is_paid_in_cash: Cell::default(),
        });
    }

    /// Pays or cancels the newest purchase.
    pub(super) async fn run_purchase_command(&self, device: &Device) {
        let purchase = &self.purchases[self.purchases.len() - 1];
        let (request, options) = (&purchase.request, self.draw_options());
        if self.draw_index(5) > 1 {
            let send = async |process: &Device| process.pay(request, &options).await;
            let outcome = self.run_command(device, "send", send).await;
            if let Some(Ok(outcome)) = outcome {
                let is_held = self.holdings.read(&self.world).is_held(purchase.amount);
                assert!(
                    is_held || !outcome.finality.is_final,
                    "a settled payment is not held"
                );
            }
        } else {
            let cancel =
                async |process: &Device| process.cancel_payment(&request.id, &options).await;
            if let Some(Ok(())) = self.run_command(device, "cancel", cancel).await {
                purchase.is_paid_in_cash.set(true);
            }
        }
    }

    pub(super) async fn check_purchases(&self, question: &Question<'_>) {
        for purchase in &self.purchases {
            let (id, amount) = (&purchase.request.id, purchase.amount);
            let outcome = match question.process.look_up_payment(id, question.sync).await {
                Ok(lookup) => {
                    self.observe_answer(format!("purchase {}", lookup.state));
                    if lookup.finality.is_final && lookup.outcome == Outcome::Unpaid {
                        purchase.is_paid_in_cash.set(true);
                    }
                    lookup.outcome
                }
                Err(error) if error.code() == "unknown_payment" => Outcome::Unpaid,
                Err(error) => {
                    assert_eq!(error.code(), "stale");
                    self.observe_answer("purchase stale".into());
                    Outcome::Wait
                }
            };
            match outcome {
                Outcome::Paid => assert!(
                    question.after.is_held(amount),
                    "id={id} is called paid, and is not held"
                ),
                Outcome::Unpaid => assert!(
                    !question.was_saved(amount),
                    "id={id} is called unpaid, and was saved"
                ),
                Outcome::Wait => assert!(!question.is_quiet, "id={id} has no outcome"),
            }
            let is_paid_twice = purchase.is_paid_in_cash.get() && question.after.is_live(amount);
            assert!(!is_paid_twice, "id={id} is cancelled and paid");
        }
    }
}
