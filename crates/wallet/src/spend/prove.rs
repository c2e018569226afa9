//! Turns a request into a proven transaction, after the sweeps and waits that it needs.

use std::sync::Arc;

use futures::future::try_join_all;
use shardnote_protocol::{
    builder::build_clear_transfer, text::PaymentId, transaction::Transaction,
};
use tokio::time::Instant;

use super::{
    PaymentEvent, PaymentOptions, PaymentRequest, WaitTarget,
    reserve::{Plan, ReservedPlan, Step, reserve_request},
};
use crate::{
    PaymentStatus, Wallet,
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

impl ProvenTransaction {
    /// Returns what [`Wallet::submit_transaction`] will submit.
    pub fn get_transaction(&self) -> &Arc<Transaction> {
        &self.transaction
    }
}

impl Wallet {
    /// Syncs, reserves funds and proves the parts of `request` that are not paid or in progress.
    /// Returns `None` if there are none. It submits nothing but the sweeps that it needs.
    pub async fn prove_transaction(
        &self,
        request: &PaymentRequest,
        options: &PaymentOptions,
    ) -> Result<Option<ProvenTransaction>> {
        request.validate(&self.0.account)?;
        self.sync().await?;
        let (timeout, allow_delay) = (options.get_timeout(self), options.allow_delay);
        let mut wait_start = None;
        loop {
            let request = request.clone();
            let step = self.write_store(move |store| reserve_request(store, request, allow_delay));
            match step.await? {
                Step::Skip => return Ok(None),
                Step::Prove(reserved) => {
                    options.report_event(PaymentEvent::Proving);
                    let proven = self.prove_plan(*reserved).await?;
                    options.report_event(PaymentEvent::Proved);
                    return Ok(Some(proven));
                }
                Step::Sweep(sweeps) => {
                    options.report_event(PaymentEvent::Sweeping {
                        transaction_count: sweeps.len(),
                    });
                    try_join_all(
                        sweeps
                            .into_iter()
                            .map(|sweep| self.run_sweep(sweep, options)),
                    )
                    .await?;
                    wait_start = None;
                }
                Step::Wait => {
                    let wait_start = wait_start.get_or_insert_with(|| {
                        options.report_event(PaymentEvent::WaitingForFunds);
                        Instant::now()
                    });
                    if wait_start.elapsed() > timeout {
                        return Err(WalletError::FundsLocked { timeout });
                    }
                    self.poll_chain().await?;
                }
            }
        }
    }

    async fn run_sweep(&self, sweep: ReservedPlan, options: &PaymentOptions) -> Result<()> {
        let options = PaymentOptions {
            wait_target: WaitTarget::Saved,
            on_event: None,
            ..options.clone()
        };
        let id = self
            .submit_transaction(self.prove_plan(sweep).await?, &options)
            .await?;
        match self.wait_for_payment(&id, &options).await {
            Ok(PaymentStatus::Settled) => Ok(()),
            Ok(status) | Err(WalletError::WaitTimeout { status, .. }) => {
                Err(WalletError::SweepIncomplete { status })
            }
            Err(error) => Err(error),
        }
    }

    async fn prove_plan(&self, reserved: ReservedPlan) -> Result<ProvenTransaction> {
        let (genesis, key) = (self.get_genesis(), &self.0.spending_key);
        let (id, transaction) = match reserved.plan {
            Plan::Private(plan) => {
                let id = plan.payment_id.clone();
                let unproven = plan.build(genesis, key, &mut rand::rng())?;
                let proving_key = self.load_proving_key(unproven.witness.shape).await?;
                let transaction = run_blocking(move || {
                    let proof = proving_key.prove(&unproven.witness, &mut rand::rng());
                    proof.map(|proof| unproven.finish(proof))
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
                let transaction_id = transaction.effects.compute_id(genesis.get_id());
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
