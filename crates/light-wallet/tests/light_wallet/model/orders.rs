//! The shop's invoices, and the company's payments of them.

use std::{cell::Cell, time::Duration};

use shardnote_protocol::{
    amount::Amount,
    request::{PaymentUri, RequestKind},
};
use shardnote_wallet_core::{Operation, Outcome, PaymentIdOrigin, PaymentRequest, RequestTerms};

use super::{Model, holdings::Question};
use crate::harness::Device;

pub struct Order {
    terms: RequestTerms,
    amount: u64,
    /// The only invoice that the company sees.
    uri: String,
    /// A copy has called that invoice unpaid, so the shop has taken cash.
    is_paid_in_cash: Cell<bool>,
}

impl Model {
    pub(super) async fn add_order(&mut self, lifetime: Duration) {
        let amount = 2000 + self.orders.len() as u64;
        let terms = RequestTerms {
            id: format!("order-{amount}").parse().unwrap(),
            kind: RequestKind::Invoice,
            amount: Some(Amount(amount)),
            memo: None,
            lifetime: Some(lifetime.into()),
        };
        let process = self.shop.devices[self.draw_index(2)].open_again();
        let entry = process.create_request(terms.clone()).await.unwrap();
        self.orders.push(Order {
            terms,
            amount,
            uri: entry.uri,
            is_paid_in_cash: Cell::default(),
        });
    }

    pub(super) async fn pay_newest_order(&self, device: &Device) {
        self.pay_invoice(device, &self.orders[self.orders.len() - 1])
            .await;
    }

    /// Tries each order that is paid in cash. After a correction, its expiry may look like a future one.
    pub(super) async fn pay_expired_orders(&self, device: &Device) {
        for order in self
            .orders
            .iter()
            .filter(|order| order.is_paid_in_cash.get())
        {
            self.pay_invoice(device, order).await;
        }
    }

    /// Pays an order under its default id, or under a chosen one.
    async fn pay_invoice(&self, device: &Device, order: &Order) {
        let invoice = PaymentUri::parse_payee(&order.uri, device.genesis().id()).unwrap();
        let (options, name_index) = (self.draw_options(), self.draw_index(3));
        let send = async |process: &Device| {
            let request = PaymentRequest {
                id: match name_index {
                    0 => process.select_payment_id(&invoice).await?,
                    _ => format!("bill-{}-{name_index}", order.amount)
                        .parse()
                        .unwrap(),
                },
                id_origin: PaymentIdOrigin::Chosen,
                operation: Operation::Private(vec![invoice.plan_output(order.amount)]),
            };
            process.pay(&request, &options).await
        };
        self.run_command(device, "bill", send).await;
    }

    /// Repeats the newest order on a copy that may lack it, as a cashier does who has lost its invoice.
    pub(super) async fn issue_order_again(&self, device: &Device) {
        let order = &self.orders[self.orders.len() - 1];
        let was_held = self.holdings.read(&self.world).is_held(order.amount);
        let lookup = device
            .open_again()
            .get_request(order.terms.id.clone())
            .await;
        // Most orders stay missing on one copy until they are paid.
        if lookup.is_ok() || (!was_held && self.draw_index(8) > 0) {
            return;
        }
        let is_recovery = self.draw_index(2) == 0;
        let issue = async |process: &Device| match is_recovery {
            true => process.recover_request(order.terms.clone()).await,
            false => process.create_request(order.terms.clone()).await,
        };
        if let Some(Ok(entry)) = self.run_command(device, "request", issue).await {
            assert!(
                !was_held || entry.payment_count > 0,
                "id={} is called new, and was paid",
                entry.id
            );
        }
    }

    pub(super) async fn check_orders(&self, question: &Question<'_>) {
        for order in &self.orders {
            let (id, amount) = (&order.terms.id, order.amount);
            let (was_held, is_held) = (
                question.before.is_held(amount),
                question.after.is_held(amount),
            );
            match question.process.get_request(id.clone()).await {
                Ok(entry) => {
                    let outcome = entry.outcome.unwrap();
                    self.observe_answer(format!("invoice {outcome}"));
                    assert!([0, amount].contains(&entry.received.0));
                    assert_eq!(outcome == Outcome::Paid, entry.received.0 > 0);
                    assert_eq!(entry.finality.is_final, outcome != Outcome::Wait);
                    match outcome {
                        Outcome::Paid => {
                            assert!(is_held, "id={id} is called paid, and is not held")
                        }
                        Outcome::Unpaid if entry.uri == order.uri => {
                            order.is_paid_in_cash.set(true)
                        }
                        _ => assert!(
                            entry.stale || !was_held,
                            "id={id} lacks a payment, and is not stale"
                        ),
                    }
                }
                Err(error) => match error.code() {
                    "unknown_request" => {
                        assert!(!was_held, "id={id} is called unknown, and was paid")
                    }
                    "request_terms_missing" => assert!(is_held),
                    code => assert!(code == "stale" && !question.is_quiet, "{error}"),
                },
            }
            let is_paid_twice = order.is_paid_in_cash.get() && question.after.is_live(amount);
            assert!(
                !is_paid_twice,
                "id={id} is called unpaid, and is paid later"
            );
        }
    }

    /// Gives the first copy every order, so that the last check sees an outcome of each.
    pub(super) async fn finish_orders(&self) {
        for order in &self.orders {
            let process = self.shop.devices[0].open_again();
            process.recover_request(order.terms.clone()).await.unwrap();
        }
    }
}
