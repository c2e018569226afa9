//! The list of gateway operators that the root committee signs (rules LIST-1 and LIST-2).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    chain::{ChainId, NetworkId},
    committee_tracker::CommitteeTracker,
    digest::Digest,
    genesis::QUORUM_SIZE,
    operator::{Operator, OperatorError, validate_operators},
    signature::{PublicKey, Signature, SigningKey},
};

const SIGNATURE_NAMESPACE: &[u8] = b"shardnote 1 operator list approval";

/// All operators of a network. It replaces every list with a lower sequence number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorList {
    pub approval: ListApproval,
    pub operators: Vec<Operator>,
}

/// The root committee's approval of a list.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ListApproval {
    /// The list of the first network file has number 0, and no signatures.
    pub sequence: u32,
    /// With the signer index of each.
    pub signatures: Vec<(u8, Signature)>,
}

/// Why a list cannot be adopted.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    #[error(
        "LIST-1: the operator list has approval_count={approval_count} valid signatures of current root nodes; it needs {QUORUM_SIZE}"
    )]
    Unapproved { approval_count: usize },
    #[error("LIST-1: no operator of the list has a URL")]
    NoGateway,
    #[error("LIST-1: {0}")]
    Operator(#[from] OperatorError),
}

fn list_root_keys(committees: &CommitteeTracker) -> Vec<PublicKey> {
    let seats = committees.get_current_seats(ChainId::Root);
    seats.expect("every network has a root").members.clone()
}

impl OperatorList {
    /// Returns the sequence number.
    pub fn sequence(&self) -> u32 {
        self.approval.sequence
    }

    /// Returns the digest that approvals sign.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        Digest::from_value(
            "shardnote 1 operator list",
            &(network_id, self.sequence(), &self.operators),
        )
    }

    /// Adds the approval of `key`, and returns its signer index, if it has a seat of the root.
    pub fn add_approval(&mut self, committees: &CommitteeTracker, key: &SigningKey) -> Option<u8> {
        let index =
            (list_root_keys(committees).iter()).position(|other| *other == key.public_key())? as u8;
        let digest = self.compute_digest(committees.genesis().id());
        let signatures = &mut self.approval.signatures;
        signatures.retain(|(other, _)| *other != index);
        signatures.push((index, key.sign(SIGNATURE_NAMESPACE, &digest.0)));
        Some(index)
    }

    /// Returns the number of root seats whose newest known key has signed the list.
    pub fn count_approvals(&self, committees: &CommitteeTracker) -> usize {
        let digest = self.compute_digest(committees.genesis().id());
        let has_signed = |(key, index): &(PublicKey, u8)| {
            let signature = self
                .approval
                .signatures
                .iter()
                .find(|(other, _)| other == index);
            signature
                .is_some_and(|(_, signature)| key.verify(SIGNATURE_NAMESPACE, &digest.0, signature))
        };
        let keys = list_root_keys(committees);
        // Nothing signs the signatures, so a relay could otherwise make the list large.
        if self.approval.signatures.len() > keys.len() {
            return 0;
        }
        keys.into_iter().zip(0..).filter(has_signed).count()
    }

    /// Rule LIST-1, apart from the approvals.
    pub fn check_operators(&self) -> Result<(), ListError> {
        validate_operators(&self.operators)?;
        let has_gateway = self
            .operators
            .iter()
            .any(|operator| !operator.urls.is_empty());
        has_gateway.then_some(()).ok_or(ListError::NoGateway)
    }

    /// Rule LIST-1: 7 current root keys have signed the network id, the sequence number and valid operators.
    pub fn verify(&self, committees: &CommitteeTracker) -> Result<(), ListError> {
        match self.count_approvals(committees) {
            QUORUM_SIZE.. => self.check_operators(),
            approval_count => Err(ListError::Unapproved { approval_count }),
        }
    }
}
