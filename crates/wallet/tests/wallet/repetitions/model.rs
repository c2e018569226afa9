//! Two copies of a shop issue orders, and two copies of a customer pay them, in a seeded order of
//! kills, late transactions, refunds and restores. After each step, every outcome must agree with
//! what the shop holds.

use std::{collections::BTreeSet, pin::pin, task::Poll, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_protocol::{
    keys::Mnemonic, request::PaymentUri, text::PaymentId, transaction::Transaction,
};
use shardnote_wallet::{
    HistoryQuery, Lifetime, Operation, Outcome, PaymentOptions, PaymentRequest, RequestTerms,
    Wallet,
};
use shardnote_wallet_core::order_tag::derive_invoice_payment_id;

use super::{build_invoice_payment, build_terms};
use crate::{harness::*, simulated_host::Device};

const SEED_COUNT: u64 = 4;
const STEP_COUNT: usize = 40;
/// A new order starts after this many steps, and the one before it stays in use.
const ORDER_STEP_COUNT: usize = 8;
const LIFETIME: Duration = Duration::from_secs(2 * 60 * 60);

/// Order `index` costs 2^`index`, so the shop's balance identifies the paid orders.
fn build_order_terms(index: usize) -> RequestTerms {
    RequestTerms {
        lifetime: Some(LIFETIME.into()),
        ..build_terms(&format!("order-{index}"), 1 << index)
    }
}

struct Model {
    harness: Harness,
    rng: StdRng,
    shop_mnemonic: Mnemonic,
    shops: [Wallet; 2],
    customers: [Device; 2],
    /// Each order's invoice. All copies of the shop are given its expiry.
    invoices: Vec<PaymentUri>,
    /// Each payment id with the index of its order.
    payment_ids: BTreeSet<(String, usize)>,
    /// Submitted transactions that have not reached the shard.
    delayed_transactions: Vec<Transaction>,
    /// The orders that a copy of the shop has reported as `unpaid`.
    unpaid_orders: BTreeSet<usize>,
    /// The error codes, payment states and outcomes that have occurred.
    observations: BTreeSet<String>,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let harness = Harness::start().await;
        harness.create_founder(10_000).await;
        let (shop, shop_mnemonic) = harness.create_wallet("shop", 1).await;
        Self {
            rng: StdRng::seed_from_u64(seed),
            shops: [
                shop,
                harness.restore_wallet("copy", 1, &shop_mnemonic).await,
            ],
            customers: [
                Device::restore(&harness, "laptop").await,
                Device::restore(&harness, "desktop").await,
            ],
            invoices: Vec::new(),
            payment_ids: BTreeSet::new(),
            delayed_transactions: Vec::new(),
            unpaid_orders: BTreeSet::new(),
            observations: BTreeSet::new(),
            shop_mnemonic,
            harness,
        }
    }

    async fn run_step(&mut self, step_index: usize) {
        let copy_index = self.rng.random_range(..2usize);
        if step_index.is_multiple_of(ORDER_STEP_COUNT) {
            let shop = &self.shops[copy_index];
            let invoice = super::issue_invoice(shop, build_order_terms(self.invoices.len())).await;
            return self.invoices.push(invoice);
        }
        let order_count = self.invoices.len();
        let order_index = (self.rng).random_range(order_count.saturating_sub(2)..order_count);
        let (harness, name) = (&self.harness, format!("restored-{step_index}"));
        match self.rng.random_range(0..12) {
            0 => {
                self.shops[copy_index] = harness.restore_wallet(&name, 1, &self.shop_mnemonic).await
            }
            1 => self.customers[copy_index] = Device::restore(harness, &name).await,
            2 | 3 => self.issue_again(copy_index, order_index).await,
            4 | 5 => self.save_transactions(),
            6 => {
                // A shard that is this far behind gets its payments refunded.
                harness.cut_off_shard(1);
                harness.lock_chains().advance_epochs(12);
                self.save_transactions();
            }
            7 => self.skip_time(LIFETIME / 2),
            _ => self.pay_order(copy_index, order_index, step_index).await,
        }
    }

    fn save_transactions(&mut self) {
        let mut chains = self.harness.lock_chains();
        chains.mempool.append(&mut self.delayed_transactions);
        chains.save_mempool();
        chains.advance_epochs(2);
        chains.cut_off_chains.clear();
        chains.advance_epochs(2);
    }

    fn skip_time(&self, duration: Duration) {
        let mut chains = self.harness.lock_chains();
        chains.ledger.skip_time(duration.as_millis() as u64);
        chains.advance_epochs(3);
    }

    async fn issue_again(&mut self, copy_index: usize, order_index: usize) {
        let (shop, invoice) = (&self.shops[copy_index], &self.invoices[order_index]);
        let terms = RequestTerms {
            lifetime: (invoice.expires_at_ms)
                .map(|expires_at_ms| Lifetime::Absolute { expires_at_ms }),
            ..build_order_terms(order_index)
        };
        if shop.get_request(terms.id.clone()).await.is_ok() {
            return;
        }
        let entry = match shop.create_request(terms.clone()).await {
            Err(error) if error.code() == "request_id_paid" => {
                self.observations.insert(error.code().into());
                shop.recover_request(terms).await
            }
            Err(error) if error.code() == "past_expiry" => shop.recover_request(terms).await,
            entry => entry,
        };
        assert_eq!(entry.unwrap().uri, invoice.to_uri(shop.genesis().id()));
    }

    /// Starts a payment, and kills it once it has submitted its transaction.
    async fn pay_order(&mut self, copy_index: usize, order_index: usize, step_index: usize) {
        let (device, invoice) = (&self.customers[copy_index], &self.invoices[order_index]);
        let id = match self.rng.random() {
            true => derive_invoice_payment_id(&invoice.address).to_string(),
            false => format!("payment-{step_index}"),
        };
        // The payment selects this new smallest note, so only a lock makes it conflict with another.
        let amount = 1000 - step_index as u64;
        for (request, is_delayed) in [
            (PaymentRequest::new(Operation::Shield { amount }), false),
            (build_invoice_payment(&id, invoice), true),
        ] {
            let options = PaymentOptions::default();
            let submission = async {
                match device.wallet.prove_transaction(&request, &options).await? {
                    Some(proven) => device
                        .wallet
                        .submit_transaction(proven, &options)
                        .await
                        .map(drop),
                    None => Ok(()),
                }
            };
            let (result, mut transactions) =
                run_without_saving(&self.harness, device, submission).await;
            if let Err(error) = result {
                let code = error.code();
                assert!(
                    ["invoice_already_paid", "request_expired"].contains(&code),
                    "{error}"
                );
                self.observations.insert(code.into());
            }
            if !is_delayed {
                let mut chains = self.harness.lock_chains();
                chains.mempool.extend(transactions.pop());
                assert!(chains.save_mempool());
            }
            self.delayed_transactions.extend(transactions);
        }
        self.payment_ids.insert((id, order_index));
    }

    /// Returns the shop's balance, whose bits are the paid orders.
    async fn check_shops(&mut self) -> u64 {
        let balance = fetch_private_balance(&self.shops[0]).await;
        for shop in &self.shops {
            assert_eq!(fetch_private_balance(shop).await, balance);
            let history = shop.list_history(HistoryQuery::default()).await.unwrap();
            assert_eq!(
                history.len(),
                balance.count_ones() as usize,
                "an order was paid twice"
            );
            for order_index in 0..self.invoices.len() {
                let received = balance & 1 << order_index;
                let entry = match shop.get_request(build_order_terms(order_index).id).await {
                    Ok(entry) => entry,
                    Err(error) => {
                        let codes = ["unknown_request", "request_terms_missing"];
                        assert_eq!(error.code(), codes[usize::from(received > 0)]);
                        continue;
                    }
                };
                let outcome = entry.outcome.unwrap();
                assert_eq!(
                    (entry.received.0, outcome == Outcome::Paid),
                    (received, received > 0)
                );
                let sale = history
                    .iter()
                    .find(|sale| sale.request_id.as_ref() == Some(&entry.id));
                assert_eq!(sale.map_or(0, |sale| sale.amount.0), received);
                self.observations.insert(format!("invoice {outcome}"));
                if outcome == Outcome::Unpaid {
                    self.unpaid_orders.insert(order_index);
                }
            }
        }
        for order_index in &self.unpaid_orders {
            assert_eq!(balance & 1 << order_index, 0, "an unpaid order was paid");
        }
        balance
    }

    /// No transfer is between its shard and the shop, so exactly one id of each paid order is `paid`.
    async fn check_customers(&mut self, shop_balance: u64) {
        for device in &self.customers {
            let lookups = async {
                device.wallet.sync().await.unwrap();
                let mut paid_total = 0;
                for (id, order_index) in &self.payment_ids {
                    let id: PaymentId = id.parse().unwrap();
                    match device.wallet.read_payment(&id).await {
                        Ok((state, _)) => {
                            paid_total +=
                                u64::from(state.outcome() == Outcome::Paid) << order_index;
                            self.observations.insert(state.to_string());
                        }
                        Err(error) => assert_eq!(error.code(), "unknown_payment"),
                    }
                }
                paid_total
            };
            let (paid_total, transactions) =
                run_without_saving(&self.harness, device, lookups).await;
            assert_eq!(paid_total, shop_balance);
            self.delayed_transactions.extend(transactions);
        }
    }

    async fn check_copies(&mut self) {
        let shop_balance = self.check_shops().await;
        self.check_customers(shop_balance).await;
    }
}

/// Runs `call` with a current gateway, and also returns the transactions that it has submitted.
async fn run_without_saving<T>(
    harness: &Harness,
    device: &Device,
    call: impl Future<Output = T>,
) -> (T, Vec<Transaction>) {
    device.update_gateway(harness);
    let mut call = pin!(tokio::task::unconstrained(call));
    loop {
        let progress = futures::poll!(&mut call);
        let mut state = device.host.lock_state();
        if let Poll::Ready(value) = progress {
            return (value, std::mem::take(&mut state.submitted_transactions));
        }
        state.time += Duration::from_secs(1);
    }
}

#[tokio::test]
async fn outcomes_agree_with_what_the_shop_holds() {
    let mut observations = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        let mut model = Model::start(seed).await;
        for step_index in 0..STEP_COUNT {
            model.run_step(step_index).await;
            model.check_copies().await;
        }
        model.save_transactions();
        model.skip_time(2 * LIFETIME);
        for order_index in 0..model.invoices.len() {
            model.issue_again(0, order_index).await;
        }
        model.check_copies().await;
        let paid_count = model.check_shops().await.count_ones() as usize;
        assert_eq!(paid_count + model.unpaid_orders.len(), model.invoices.len());
        observations.append(&mut model.observations);
    }
    for expected in [
        "pending",
        "settled",
        "refunded",
        "failed",
        "invoice unpaid",
        "invoice_already_paid",
        "request_id_paid",
    ] {
        assert!(
            observations.contains(expected),
            "no seed reached {expected:?}"
        );
    }
}
