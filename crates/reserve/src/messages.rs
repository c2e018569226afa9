//! What the treasurer and the officers exchange.
//!
//! A transaction's id covers its anchor, which expires after 120 epochs. So an officer approves an
//! [`Order`], which has no anchor and no deadline. Only an [`Attempt`] and its shares must travel in time.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use frost_ed25519::{
    SigningPackage,
    round1::{NonceCommitment, SigningCommitments},
};
use shardnote_protocol::{
    address::ClearAddress,
    amount::Amount,
    chain::NetworkId,
    digest::Digest,
    field::FieldElement,
    genesis::Genesis,
    signature::PublicKey,
    transaction::{ClearCredit, ClearDebit, Effects},
};

use crate::{
    error::{ReserveError, Result},
    keys::{ReserveKey, to_identifier},
};

/// A tranche is a multiple of 100.00.
const TRANCHE_UNIT: u64 = 10_000;

/// Every effect of one transfer from the reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub network_id: NetworkId,
    pub account: PublicKey,
    /// Counts the reserve's transfers from 1. By rule CLEAR-1, the ledger saves one transfer with each
    /// number, however many are signed.
    pub number: u64,
    /// It is on the reserve's shard.
    pub payee: ClearAddress,
    /// In minor units, without the fee.
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub height: u64,
    pub root: FieldElement,
}

/// The commitments to an officer's hiding and binding nonces.
pub(crate) type Commitment = [[u8; 32]; 2];

/// One try to sign an order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub anchor: Anchor,
    /// By officer.
    pub(crate) commitments: BTreeMap<u16, Commitment>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Too few officers have approved the order.
    Approval,
    Signing(Attempt),
    /// The ledger has saved this order.
    Closed,
}

/// From the treasurer to the officers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub order: Order,
    pub stage: Stage,
}

/// From an officer who has approved `order`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    pub order: Order,
    pub officer: u16,
    /// For the next attempt, so that a late share costs only one more round trip.
    pub(crate) commitment: Commitment,
    /// The digest of the last attempt that the officer has seen. It makes the reply of a running officer
    /// new again, if the treasurer has taken an outdated one from another medium.
    pub(crate) last_attempt: Option<Digest>,
    /// The digest of the last attempt that the officer has signed, and the signature share.
    pub(crate) share: Option<(Digest, [u8; 32])>,
}

/// Refuses an amount that could be one member's deposit.
pub fn check_tranche(amount: Amount) -> Result<()> {
    let unit = (amount.0.checked_ilog10()).map_or(0, |exponent| 10u64.pow(exponent) / 10);
    match amount.0 > 0 && amount.0.is_multiple_of(unit.max(TRANCHE_UNIT)) {
        true => Ok(()),
        false => Err(ReserveError::UnroundTranche { amount }),
    }
}

impl Order {
    /// Fails unless the order is a valid transfer from `reserve` on the network of `genesis`.
    pub fn check(&self, genesis: &Genesis, reserve: &ReserveKey) -> Result<()> {
        if self.network_id != *genesis.id() {
            return Err(ReserveError::WrongNetwork {
                network_id: self.network_id,
                expected_id: *genesis.id(),
            });
        }
        if self.account != reserve.account {
            return Err(ReserveError::WrongAccount {
                account: self.account,
            });
        }
        let is_valid = self.number > 0
            && self.payee.account.is_valid()
            && genesis.get_shard(self.payee.shard).is_some()
            && (1..=genesis.supply().saturating_sub(genesis.fee.0)).contains(&self.amount);
        is_valid.then_some(()).ok_or(ReserveError::InvalidOrder)
    }

    /// The order must have passed [`Self::check`].
    pub(crate) fn build_effects(&self, genesis: &Genesis, anchor: Anchor) -> Effects {
        Effects {
            shard: self.payee.shard,
            anchor_height: anchor.height,
            anchor: anchor.root,
            nullifiers: Vec::new(),
            outputs: Vec::new(),
            debit: Some(ClearDebit {
                account: self.account,
                nonce: self.number - 1,
                amount: self.amount + genesis.fee.0,
            }),
            credit: Some(ClearCredit {
                account: self.payee.account,
                amount: self.amount,
            }),
        }
    }
}

pub(crate) fn parse_commitment([hiding, binding]: &Commitment) -> Result<SigningCommitments> {
    Ok(SigningCommitments::new(
        NonceCommitment::deserialize(hiding)?,
        NonceCommitment::deserialize(binding)?,
    ))
}

impl Attempt {
    pub fn list_officers(&self) -> Vec<u16> {
        self.commitments.keys().copied().collect()
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        Digest::from_value("shardnote 4 reserve attempt", self)
    }

    /// Each party derives the message from `order`, so nobody signs bytes that another has chosen.
    pub(crate) fn build_package(&self, genesis: &Genesis, order: &Order) -> Result<SigningPackage> {
        let commitments = (self.commitments.iter()).map(|(&officer, commitment)| {
            Ok((to_identifier(officer)?, parse_commitment(commitment)?))
        });
        let message = order
            .build_effects(genesis, self.anchor)
            .encode_signed_message(genesis.id());
        Ok(SigningPackage::new(
            commitments.collect::<Result<_>>()?,
            &message,
        ))
    }
}
