//! Turns a request into a proven transaction, after the sweeps and waits that it needs.

use std::sync::Arc;

use shardnote_protocol::{
    builder::build_clear_transfer, text::PaymentId, transaction::Transaction,
};
use tokio::time::Instant;

use super::{
    BatchSize, PaymentEvent, PaymentOptions, PaymentRequest,
    reserve::{Plan, ReservedPlan, Step, reserve_request},
};
use crate::{
    Wallet,
    error::{Result, WalletError},
    payment::derive_payment_id,
    store::Reservation,
    wallet::run_blocking,
};

/// A transaction that is neither stored nor submitted. Dropping it releases its notes.
pub struct ProvenTransaction {
    pub(super) id: PaymentId,
    pub(super) transaction: Arc<Transaction>,
    pub(super) reservation: Reservation,
}

shardnote_protocol::impl_redacted_debug!(ProvenTransaction);

impl Wallet {
    /// Syncs, reserves funds and proves the parts of `request` that are not paid or in progress.
    /// Returns `None` if there are none. It submits nothing but the sweeps that it needs.
    pub async fn prove_transaction(
        &self,
        request: &PaymentRequest,
        options: &PaymentOptions,
    ) -> Result<Option<ProvenTransaction>> {
        self.get_spending_key()?;
        request.validate(&self.0.account)?;
        self.sync().await?;
        self.prove_request(request, options, None).await
    }

    /// Proves a valid `request` under the stored anchor, on `batch`'s share of the cores or on all.
    pub(crate) async fn prove_request(
        &self,
        request: &PaymentRequest,
        options: &PaymentOptions,
        batch: Option<BatchSize>,
    ) -> Result<Option<ProvenTransaction>> {
        let (timeout, allow_delay) = (options.get_timeout(self), options.allow_delay);
        let mut wait_start: Option<Instant> = None;
        let mut is_work_started = batch.is_some();
        loop {
            let request = request.clone();
            let step = self.write_store(move |store| reserve_request(store, request, allow_delay));
            let is_timed_out = wait_start.is_some_and(|start| start.elapsed() > timeout);
            let step = match step.await {
                // Rule WALLET-3 pauses work that has begun, instead of ending it.
                Err(WalletError::Stale { .. } | WalletError::ChainBehind { .. })
                    if is_work_started && !is_timed_out =>
                {
                    Step::Wait
                }
                step => step?,
            };
            match step {
                Step::Skip => return Ok(None),
                Step::Prove(reserved) => {
                    options.report_event(PaymentEvent::Proving);
                    let proven = self.prove_plan(*reserved, batch).await?;
                    options.report_event(PaymentEvent::Proved);
                    return Ok(Some(proven));
                }
                Step::Sweep(groups) => {
                    self.run_sweeps(groups, options).await?;
                    (wait_start, is_work_started) = (None, true);
                }
                Step::Wait if is_timed_out => return Err(WalletError::FundsLocked { timeout }),
                Step::Wait => {
                    wait_start.get_or_insert_with(|| {
                        options.report_event(PaymentEvent::WaitingForFunds);
                        Instant::now()
                    });
                    self.poll_chain().await?;
                }
            }
        }
    }

    pub(super) async fn prove_plan(
        &self,
        reserved: ReservedPlan,
        batch: Option<BatchSize>,
    ) -> Result<ProvenTransaction> {
        let (genesis, key) = (self.genesis(), self.get_spending_key()?);
        let (id, transaction) = match reserved.plan {
            Plan::Private(plan) => {
                let id = plan.payment_id.clone();
                let (genesis, key) = (Arc::clone(genesis), key.clone());
                let unproven =
                    run_blocking(move || plan.build(&genesis, &key, &mut rand::rng())).await?;
                let proving_key = self.load_proving_key(unproven.witness.shape).await?;
                let transaction = run_blocking(move || {
                    let prove = || proving_key.prove(&unproven.witness, &mut rand::rng());
                    let proof = match batch {
                        Some(batch) => batch.create_thread_pool()?.install(prove)?,
                        None => prove()?,
                    };
                    Ok::<_, WalletError>(unproven.finish(proof))
                });
                (id, transaction.await?)
            }
            Plan::Clear {
                anchor_opening,
                nonce,
                payee,
                amount,
            } => {
                let clear_key = key.derive_clear_key();
                let transaction = build_clear_transfer(
                    genesis,
                    &anchor_opening,
                    &clear_key,
                    nonce,
                    payee,
                    amount,
                )?;
                let transaction_id = transaction.effects.compute_id(genesis.id());
                (derive_payment_id(&transaction_id.0), transaction)
            }
        };
        Ok(ProvenTransaction {
            id,
            transaction: Arc::new(transaction),
            reservation: reserved.reservation,
        })
    }
}
