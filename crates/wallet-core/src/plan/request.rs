//! What a caller asks one transaction to do, and the checks that need no wallet state.

use std::collections::BTreeSet;

use rand::RngExt;
use shardnote_protocol::{
    address::{Address, ClearAddress},
    builder::PlannedOutput,
    digest::Digest,
    encoding::encode,
    encryption::OutputRole,
    request::PaymentUri,
    text::{Memo, PaymentId},
    transaction::Shape,
};

use crate::{
    account::{Account, check_shard},
    error::{Result, WalletError},
    payment::{Payee, Payment, derive_payment_id},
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
    /// A public transfer within the shard. It has no ciphertext that could hold a payment id, so
    /// it gets one from its transaction id. A request with that id continues the transfer and never
    /// pays again; one with an unused id makes a new transfer each time.
    Clear { payee: ClearAddress, amount: u64 },
}

/// One transaction of a payment.
#[derive(Clone)]
pub struct PaymentRequest {
    /// The idempotency key: each part of one id is paid at most once.
    pub id: PaymentId,
    pub operation: Operation,
}

shardnote_protocol::impl_redacted_debug!(Operation, PaymentRequest);

/// Draws an id for a payment that the caller will not repeat.
pub fn generate_payment_id() -> PaymentId {
    derive_payment_id(&rand::rng().random())
}

/// Returns the default id of the payment of the invoice with `address`.
pub fn derive_invoice_payment_id(address: &Address) -> PaymentId {
    derive_payment_id(&Digest::from_value("shardnote 1 invoice payment id", address).0)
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

/// Rule TAG-3: fails if the request that `output` pays has expired at `timestamp_ms`.
pub fn check_unexpired(output: &PlannedOutput, timestamp_ms: u64) -> Result<()> {
    match output.expires_at_ms {
        Some(expiry_ms) if timestamp_ms > expiry_ms => Err(WalletError::RequestExpired {
            part_index: output.part_index,
        }),
        _ => Ok(()),
    }
}

impl Operation {
    /// The most outputs of one transaction, which leaves one for change.
    pub const MAX_OUTPUT_COUNT: usize = Shape::Payout.output_count() - 1;

    /// Returns a digest of the kind, the payees, the amounts and the memos.
    pub(crate) fn compute_terms_digest(&self) -> Digest {
        let terms = match self {
            Self::Private(outputs) => {
                let terms = outputs
                    .iter()
                    .map(|output| (&output.address, output.value, &output.memo));
                encode(&("private", terms.collect::<Vec<_>>()))
            }
            Self::Shield { amount } => encode(&("shield", amount)),
            Self::Unshield { amount } => encode(&("unshield", amount)),
            Self::Clear { payee, amount } => encode(&("clear", payee, amount)),
        };
        Digest::from_value("shardnote 2 payment terms", &terms)
    }

    /// Returns the operation that has made `payment`, unless that is a sweep.
    pub(crate) fn from_payment(payment: &Payment) -> Option<Self> {
        let amount = payment.amount;
        match (payment.kind, payment.payee.clone()) {
            (PaymentKind::Private, Some(Payee::Private(address))) => {
                Some(Self::from_payee(address, amount, payment.memo.clone()))
            }
            (PaymentKind::Clear, Some(Payee::Clear(payee))) => Some(Self::Clear { payee, amount }),
            (PaymentKind::Shield, _) => Some(Self::Shield { amount }),
            (PaymentKind::Unshield, _) => Some(Self::Unshield { amount }),
            _ => None,
        }
    }

    /// Rule LOCK-1: tells whether a scan wallet spends a lock. The clear nonce orders the transactions
    /// that debit the clear account.
    pub(crate) fn needs_lock(&self) -> bool {
        match self {
            Self::Private(outputs) => {
                (outputs.iter()).any(|output| output.role == OutputRole::Payment)
            }
            Self::Unshield { .. } => true,
            Self::Shield { .. } | Self::Clear { .. } => false,
        }
    }

    /// Returns the first output that pays an invoice.
    pub(crate) fn find_invoice(&self) -> Option<&PlannedOutput> {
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
            operation,
        }
    }

    pub fn validate(&self, account: &Account) -> Result<()> {
        if self.id == PaymentId::default() {
            return Err(WalletError::EmptyPaymentId);
        }
        match self.operation {
            Operation::Private(ref outputs) => validate_outputs(account, outputs),

            Operation::Shield { amount: 0 }
            | Operation::Unshield { amount: 0 }
            | Operation::Clear { amount: 0, .. } => Err(WalletError::ZeroAmount),
            Operation::Clear { payee, .. } if payee.shard != account.shard => {
                Err(WalletError::ClearTransferAcrossShards {
                    shard: account.shard,
                    payee_shard: payee.shard,
                })
            }
            _ => Ok(()),
        }
    }
}

fn validate_outputs(account: &Account, outputs: &[PlannedOutput]) -> Result<()> {
    if !(1..=Operation::MAX_OUTPUT_COUNT).contains(&outputs.len()) {
        return Err(WalletError::OutputCount {
            output_count: outputs.len(),
            max_output_count: Operation::MAX_OUTPUT_COUNT,
        });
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
        check_shard(&account.genesis, address.shard)?;
        if *value == 0 {
            return Err(WalletError::ZeroAmount);
        }
        if *role != OutputRole::Payment {
            if *address
                != account
                    .viewing_key
                    .derive_address(account.shard, address.diversifier)
            {
                return Err(WalletError::ForeignChangeAddress);
            }
        } else if address.diversifier.is_light() && tag_key.is_none() {
            return Err(WalletError::MissingTagKey);
        } else if !part_indexes.insert(*part_index) {
            return Err(WalletError::RepeatedPart {
                part_index: *part_index,
            });
        }
    }
    Ok(())
}
