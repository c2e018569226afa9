//! Decides, in one database transaction, what a payment needs next, and reserves it.

mod due;
mod request;
pub mod selection;

use std::sync::Arc;

use shardnote_protocol::{
    builder::{BuildError, PlannedOutput, UnprovenTransaction},
    genesis::Genesis,
    keys::SpendingKey,
    note::Nullifier,
    settlement::AnchorOpening,
    signature::PublicKey,
    text::PaymentId,
};

pub use self::{
    due::{DueRequest, check_invoice, check_lag, check_parts, plan_request},
    request::{
        Operation, PaymentIdOrigin, PaymentRequest, generate_payment_id, plan_payment_output,
    },
};
use crate::{
    error::Result,
    platform::{MaybeSend, MaybeSendSync},
    revision::Revision,
    store::{Reservation, Store},
};

/// What a transaction needs next.
pub enum Step {
    /// Nothing is left to do: every part is paid or in progress.
    Skip,
    /// Other reservations hold what the transaction needs.
    Wait,
    /// Each of these groups of notes must be merged first. Nothing is reserved.
    Sweep(Vec<Vec<Nullifier>>),
    Prove(Box<ReservedPlan>),
}

pub struct ReservedPlan {
    pub reservation: Reservation,
    pub plan: Plan,
}

/// A transaction that lacks only what needs the spending key.
pub enum Plan {
    Private {
        id: PaymentId,
        build: Box<dyn BuildTransaction>,
    },
    Clear {
        anchor_opening: AnchorOpening,
        nonce: u64,
        payee: PublicKey,
        amount: u64,
    },
}

/// Arranges and encrypts a private transaction.
pub trait BuildTransaction:
    FnOnce(&Genesis, &SpendingKey) -> Result<UnprovenTransaction, BuildError> + MaybeSend
{
}
impl<T> BuildTransaction for T where
    T: FnOnce(&Genesis, &SpendingKey) -> Result<UnprovenTransaction, BuildError> + MaybeSend
{
}

/// Returns the next [`Step`] of one transaction. It is called again after a wait or a sweep.
pub trait PlanStep: Fn(&Store) -> Result<Step> + MaybeSendSync {}
impl<T: Fn(&Store) -> Result<Step> + MaybeSendSync> PlanStep for T {}

/// One transaction to make.
pub type Job = Arc<dyn PlanStep>;

/// What remains of a payroll besides its barriers, as of one database transaction.
#[derive(Clone)]
pub struct PayrollWork {
    pub id: PaymentId,
    /// The first transaction must save it (rule LOCK-6).
    pub revision: Option<Revision>,
    /// The due wages, or one mark.
    pub outputs: Vec<PlannedOutput>,
}

/// What one round of a payroll may do.
#[derive(Clone, Copy)]
pub struct RoundOptions {
    /// See rule WALLET-3.
    pub allow_delay: bool,
    /// Rule LOCK-5: false once the run has made its quoted splits.
    pub may_split: bool,
}
