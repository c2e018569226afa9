//! How a caller configures and observes a payment.

use std::{sync::Arc, time::Duration};

use shardnote_protocol::{text::PaymentId, transaction::Transaction};

use crate::{context::Context, platform::Callback, store::ChainLag};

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
    /// A cancellation waits until a transaction that may pay its id has reached its payee or no longer
    /// can. It may be reported again after each poll.
    WaitingForAttempt,
    /// A round of parallel sweeps begins. Each round merges the notes of the one before.
    Sweeping {
        transaction_count: usize,
    },
    /// One of these sweeps is stored and submitted.
    SweepSubmitted,
    /// The proving key is being downloaded, which happens once for each shape of transaction.
    DownloadingKey {
        byte_count: u64,
        total_byte_count: u64,
    },
    /// The payment waits while this chain is behind. It is reported again after each poll.
    Delayed(ChainLag),
    Proving,
    /// The payment is about to be stored under this id. See [`crate::PaymentIdOrigin::Implicit`].
    IdAssigned(PaymentId),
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

/// Tells whether a call may store its next transaction. It runs within the write transaction that
/// stores it, so it may block, and must not use the wallet.
pub type SubmissionGuard = Arc<dyn Fn(&Transaction) -> bool + Send + Sync>;

/// How a payment is made.
#[derive(Clone, Default)]
pub struct PaymentOptions {
    pub wait_target: WaitTarget,
    /// Pays even if a chain is behind (rule WALLET-3).
    pub allow_delay: bool,
    /// A transfer gives its payee no return address (rule RETURN-1).
    pub omits_return_address: bool,
    /// A payroll pays its refunded wages again even if later payments may have replaced them.
    pub repay_refunded: bool,
    /// A payroll's file replaces this revision, if that is the newest one (rule LOCK-6).
    pub amends_revision: Option<u32>,
    /// A payment that is pending or saved at the timeout of its wait is a result, not an error.
    pub accepts_wait_timeout: bool,
    /// Limits each wait, for funds and for the target. By default it outlasts the anchor window,
    /// so that a transaction that is never saved is reported as failed. If it is set, it also limits
    /// the time of a payroll's plan and run together.
    pub timeout: Option<Duration>,
    pub on_event: Option<Callback<PaymentEvent>>,
    /// If it refuses a transaction, the call fails with [`crate::WalletError::Interrupted`].
    pub submission_guard: Option<SubmissionGuard>,
    /// A refund is compared with the amount of its sale only when it is paid, not when it is prepared.
    pub defers_refund_check: bool,
    /// A payroll's earlier wages must precede its new rows with the same address, so that the result of a
    /// plan confirms one guess of each wage at most.
    pub hides_earlier_wages: bool,
}

impl PaymentOptions {
    pub(crate) fn report_event(&self, event: PaymentEvent) {
        if let Some(callback) = &self.on_event {
            callback(event);
        }
    }

    pub(crate) fn get_timeout(&self, context: &Context) -> Duration {
        let anchor_window = Duration::from_millis(context.genesis().timing.anchor_window_ms);
        (self.timeout)
            .unwrap_or(anchor_window + context.get_epoch_duration(TIMEOUT_MARGIN_EPOCH_COUNT))
    }
}
