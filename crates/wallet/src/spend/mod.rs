//! The payment pipeline: reserve, prove, store, submit, wait.
//!
//! [`Wallet::pay`] runs all of it for one transaction. A payment id may span many transactions
//! with distinct part indexes: call [`Wallet::prove_transaction`] and
//! [`Wallet::submit_transaction`] for each, concurrently, then [`Wallet::wait_for_payment`].

mod batch;
mod prove;
mod request;
mod reserve;
mod selection;
mod submit;
mod sweep;
mod transfer;
mod wait;

use std::{sync::Arc, time::Duration};

use shardnote_protocol::{text::PaymentId, transaction::Transaction};

pub(crate) use self::{
    batch::BatchSize,
    reserve::check_lag,
    selection::{count_required_sweeps, get_max_input_count},
    submit::SubmissionLog,
    transfer::{check_invoice, plan_payment_output},
};
pub use self::{
    prove::ProvenTransaction,
    request::{Operation, PaymentRequest, generate_payment_id},
    sweep::Quote,
    transfer::{Transfer, TransferAmount},
};
use crate::{Callback, PaymentStatus, Wallet, error::Result};

/// By how many epochs the default timeout exceeds the anchor window.
const TIMEOUT_MARGIN_EPOCH_COUNT: u32 = 30;

/// The status for which a payment waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WaitTarget {
    Saved,
    /// Settled or refunded.
    #[default]
    Settled,
}

/// A step of a payment, reported when the wallet takes or observes it.
#[derive(Clone, Debug)]
pub enum PaymentEvent {
    /// Other payments of the wallet hold the notes, the clear nonce or the payment id; or a
    /// chain has fallen behind after the work began.
    WaitingForFunds,
    /// A round of parallel sweeps begins. Each round merges the notes of the one before.
    Sweeping {
        transaction_count: usize,
    },
    /// One of these sweeps is stored and submitted.
    SweepSubmitted,
    Proving,
    Proved,
    /// The transaction is stored, and its first submission starts.
    Submitted(Arc<Transaction>),
    /// A certified block of the wallet's shard holds every part.
    Saved {
        height: u64,
    },
    /// The zone has certified the batch of every part, and the root has decided it.
    Certified {
        epoch: u64,
    },
    /// Every payee can spend: within a shard at once, across shards after the mint.
    Settled,
    Refunded,
    Failed,
}

/// How a payment is made.
#[derive(Clone, Default)]
pub struct PaymentOptions {
    pub wait_target: WaitTarget,
    /// Pays even if a chain is behind (rule WALLET-3).
    pub allow_delay: bool,
    /// Limits each wait, for funds and for the target. By default it outlasts the anchor window,
    /// so that a transaction that is never saved is reported as failed.
    pub timeout: Option<Duration>,
    pub on_event: Option<Callback<PaymentEvent>>,
}

impl PaymentOptions {
    pub(crate) fn report_event(&self, event: PaymentEvent) {
        if let Some(callback) = &self.on_event {
            callback(event);
        }
    }

    fn get_timeout(&self, wallet: &Wallet) -> Duration {
        let anchor_window = Duration::from_millis(wallet.genesis().timing.anchor_window_ms);
        (self.timeout)
            .unwrap_or(anchor_window + wallet.get_epoch_duration(TIMEOUT_MARGIN_EPOCH_COUNT))
    }
}

impl Wallet {
    /// Makes the payment unless its id is already paid or in progress, and waits for it.
    ///
    /// A refunded or failed payment is a result, not an error; the same request then pays again.
    /// Returns the status with the id under which the history lists the payment.
    pub async fn pay(
        &self,
        request: &PaymentRequest,
        options: &PaymentOptions,
    ) -> Result<PaymentOutcome> {
        let id = match self.prove_transaction(request, options).await? {
            Some(proven) => self.submit_transaction(proven, options).await?,
            None => request.id.clone(),
        };
        let status = self.wait_for_payment(&id, options).await?;
        Ok(PaymentOutcome { id, status })
    }
}

/// The result of [`Wallet::pay`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentOutcome {
    pub id: PaymentId,
    pub status: PaymentStatus,
}
