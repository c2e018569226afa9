//! What a caller asks one transaction to do, and the checks that need no wallet state.

use std::collections::BTreeSet;

use rand::RngExt;
use shardnote_protocol::{
    address::{Address, ClearAddress},
    builder::PlannedOutput,
    encryption::OutputRole,
    request::PaymentUri,
    text::{Memo, PaymentId},
    transaction::Shape,
};

use crate::{
    account::{Account, check_shard},
    error::{Result, WalletError},
    order_tag::{derive_order_id, find_lock_id},
    payment::{CANCELLATION_PART_INDEX, Payee, Payment, derive_payment_id},
    status::PaymentKind,
};

/// What one transaction does. Amounts are in minor units and exclude the fee.
#[derive(Clone)]
pub enum Operation {
    /// Spends notes on 1 to [`Operation::MAX_OUTPUT_COUNT`] outputs. Each output with the role
    /// `Payment` is one part of the payment; outputs with the role `Change` split the wallet's
    /// funds, and must pay its own addresses.
    Private(Vec<PlannedOutput>),
    /// Moves a public amount from the clear to the private balance.
    Shield { amount: u64 },
    /// Moves a public amount from the private to the clear balance.
    Unshield { amount: u64 },
    /// Pays a public amount from the private balance to another clear account of the shard.
    UnshieldTo { payee: ClearAddress, amount: u64 },
    /// A public transfer within the shard. It has no ciphertext that could hold a payment id, so
    /// it gets one from its transaction id. A request with that id continues the transfer and never
    /// pays again; one with an unused id makes a new transfer each time.
    Clear { payee: ClearAddress, amount: u64 },
}

/// Who has selected the id of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentIdOrigin {
    /// The user. It fixes the payment's terms, and an earlier wallet may have paid it (rule MOVE-5).
    Chosen,
    /// The wallet, for a caller that stores the id or derives it again.
    Generated,
    /// The wallet, for a command that its user may repeat without the id. The call reports
    /// [`crate::PaymentEvent::IdAssigned`], and rule GUARD-1 can refuse it.
    Implicit,
}

/// One transaction of a payment.
#[derive(Clone)]
pub struct PaymentRequest {
    /// The idempotency key: each part of one id is paid at most once.
    pub id: PaymentId,
    pub id_origin: PaymentIdOrigin,
    pub operation: Operation,
}

shardnote_protocol::impl_redacted_debug!(Operation, PaymentRequest);

/// Draws a random id. A payment under it is a new payment, however much it resembles another.
pub fn generate_payment_id() -> PaymentId {
    derive_payment_id(&rand::rng().random())
}

/// Plans a payment of `amount` to `payee`. Unless `memo` is empty, it replaces the request's.
pub fn plan_payment_output(payee: &PaymentUri, amount: u64, memo: &Memo) -> Result<PlannedOutput> {
    if payee.amount.is_some_and(|requested| requested != amount) {
        return Err(WalletError::AmountMismatch);
    }
    let mut output = payee.plan_output(amount);
    if *memo != Memo::default() {
        output.memo = memo.clone();
    }
    Ok(output)
}

impl Operation {
    /// The most outputs of one transaction, which leaves one for change.
    pub const MAX_OUTPUT_COUNT: usize = Shape::Payout.output_count() - 1;

    /// Tells whether `payment` has this operation's kind, payee, amount and memo.
    pub(crate) fn has_terms_of(&self, payment: &Payment) -> bool {
        let (kind, payee, amount, memo) = match self {
            Self::Private(outputs) => {
                let [output] = &outputs[..] else { return false };
                let payee = Payee::Private(output.address.clone());
                (
                    PaymentKind::Private,
                    Some(payee),
                    output.value,
                    &output.memo,
                )
            }
            Self::Shield { amount } => (PaymentKind::Shield, None, *amount, &payment.memo),
            Self::Unshield { amount } => (PaymentKind::Unshield, None, *amount, &payment.memo),
            Self::UnshieldTo { payee, amount } => (
                PaymentKind::Unshield,
                Some(Payee::Clear(*payee)),
                *amount,
                &payment.memo,
            ),
            Self::Clear { payee, amount } => (
                PaymentKind::Clear,
                Some(Payee::Clear(*payee)),
                *amount,
                &payment.memo,
            ),
        };
        (kind, &payee, amount, memo)
            == (payment.kind, &payment.payee, payment.amount, &payment.memo)
    }

    /// Returns the address of the first output.
    pub(crate) fn find_address(&self) -> Option<&Address> {
        match self {
            Self::Private(outputs) => outputs.first().map(|output| &output.address),
            _ => None,
        }
    }

    /// Rules LOCK-1 and LOCK-7: returns the ids of which a scan wallet spends the next lock when it
    /// makes this operation under `id`. A clear transfer has no input, and a split pays nobody.
    pub(crate) fn list_lock_ids(&self, id: &PaymentId) -> Vec<PaymentId> {
        let needs_lock = match self {
            Self::Private(outputs) => {
                self.is_cancellation()
                    || (outputs.iter()).any(|output| output.role == OutputRole::Payment)
            }
            Self::Shield { .. } | Self::Unshield { .. } | Self::UnshieldTo { .. } => true,
            Self::Clear { .. } => false,
        };
        let mut ids = Vec::from_iter(needs_lock.then(|| find_lock_id(id)));
        ids.extend((self.find_invoice()).map(|invoice| derive_order_id(&invoice.address)));
        ids.dedup();
        ids
    }

    /// Tells whether the operation does more than merge, split or mark the wallet's own notes.
    pub(crate) fn moves_money(&self) -> bool {
        !matches!(self, Self::Private(outputs) if outputs.iter().all(|output| output.role != OutputRole::Payment))
    }

    /// Rule CANCEL-1: tells whether the operation cancels its id.
    pub(crate) fn is_cancellation(&self) -> bool {
        matches!(self, Self::Private(outputs) if outputs.iter().any(|output| {
            output.role != OutputRole::Payment && output.part_index == CANCELLATION_PART_INDEX
        }))
    }

    /// Rule LOCK-8: tells whether the id of the operation derives from its only transaction.
    pub(crate) fn is_clear_transfer(&self) -> bool {
        matches!(self, Self::Clear { .. })
    }

    /// Returns the first output that pays an invoice.
    pub fn find_invoice(&self) -> Option<&PlannedOutput> {
        match self {
            Self::Private(outputs) => outputs.iter().find(|output| output.is_invoice),
            _ => None,
        }
    }

    /// Returns a private payment to one payee.
    pub fn from_payee(address: Address, amount: u64, memo: Memo) -> Self {
        Self::Private(vec![PlannedOutput {
            memo,
            ..PlannedOutput::new(address, amount, OutputRole::Payment)
        }])
    }
}

impl PaymentRequest {
    /// Returns a request with a random id.
    pub fn new(operation: Operation) -> Self {
        Self {
            id: generate_payment_id(),
            id_origin: PaymentIdOrigin::Generated,
            operation,
        }
    }

    /// Returns the request of a command whose user may have chosen `id`.
    pub fn from_command(id: Option<PaymentId>, operation: Operation) -> Self {
        let (id, id_origin) = match id {
            Some(id) => (id, PaymentIdOrigin::Chosen),
            None => (generate_payment_id(), PaymentIdOrigin::Implicit),
        };
        Self {
            id,
            id_origin,
            operation,
        }
    }

    /// Fails unless each payee's shard exists. It follows the move to the newest anchor, which has shown
    /// any new configuration, so a new shard causes no request (rule PRIV-3).
    pub fn check_shards(&self, account: &Account) -> Result<()> {
        let Operation::Private(outputs) = &self.operation else {
            return Ok(());
        };
        (outputs.iter()).try_for_each(|output| check_shard(&account.genesis, output.address.shard))
    }

    pub fn validate(&self, account: &Account) -> Result<()> {
        if self.id == PaymentId::default() {
            return Err(WalletError::EmptyPaymentId);
        }
        match self.operation {
            Operation::Private(ref outputs) => validate_outputs(account, outputs),

            Operation::Shield { amount: 0 }
            | Operation::Unshield { amount: 0 }
            | Operation::UnshieldTo { amount: 0, .. }
            | Operation::Clear { amount: 0, .. } => Err(WalletError::ZeroAmount),
            Operation::UnshieldTo { payee, .. } if payee == account.clear_address() => {
                Err(WalletError::from_invalid_argument(
                    "payee is the wallet's own clear address; unshield instead",
                ))
            }
            Operation::Clear { payee, .. } | Operation::UnshieldTo { payee, .. }
                if payee.shard != account.shard =>
            {
                Err(WalletError::from_invalid_argument(format!(
                    "a clear transfer stays within one shard: the address is on shard={}, and the wallet on shard={}",
                    payee.shard, account.shard
                )))
            }
            _ => Ok(()),
        }
    }
}

fn validate_outputs(account: &Account, outputs: &[PlannedOutput]) -> Result<()> {
    if !(1..=Operation::MAX_OUTPUT_COUNT).contains(&outputs.len()) {
        return Err(WalletError::from_invalid_argument(format!(
            "output_count={} is not between 1 and {}",
            outputs.len(),
            Operation::MAX_OUTPUT_COUNT
        )));
    }
    let mut part_indexes = BTreeSet::new();
    for PlannedOutput {
        address,
        value,
        role,
        part_index,
        tag_key,
        ..
    } in outputs
    {
        if *value == 0 {
            return Err(WalletError::ZeroAmount);
        }
        if *role != OutputRole::Payment {
            if *address
                != account
                    .viewing_key
                    .derive_address(account.shard, address.diversifier)
            {
                return Err(WalletError::from_invalid_argument(
                    "an output that is not a payment must pay an address of this wallet",
                ));
            }
        } else if address.diversifier.is_light() && tag_key.is_none() {
            return Err(WalletError::from_invalid_argument(
                "the address belongs to a light wallet, which finds only payments to its requests",
            ));
        } else if !part_indexes.insert(*part_index) {
            return Err(WalletError::from_invalid_argument(format!(
                "part_index={part_index} appears twice in one transaction"
            )));
        }
    }
    Ok(())
}
