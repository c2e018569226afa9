//! What a zone's seats sign so that the root can decide a batch before any zone block holds it (rule REPORT-6).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{Certificate, CertificateError, HeaderProof},
    chain::ChainId,
    digest::Digest,
    genesis::Genesis,
    header::{Header, ShardStatus},
    key_change::{ChangeId, Seats},
    quorum::list_quorum_signatures,
    settlement::{BatchContents, BatchHeader},
    signature_cache::SignatureCache,
};

/// A final shard block with a batch, whose outputs the signer has checked and synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardStatement {
    pub status: ShardStatus,
    pub ledger_time_ms: u64,
    pub contents: BatchContents,
    /// Of the block's certificate. No later record of the shard may abandon it.
    pub view: u64,
    /// Of the block that the certificate names, which may be a descendant.
    pub certified_height: u64,
}

/// A statement with the signatures of 7 seats of its shard's zone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    pub statement: ShardStatement,
    /// Certifies the statement's digest in view 0, in which consensus has no votes.
    pub approval: Certificate,
}

/// Returns the approval of a statement of `zone` under the keys after `last_change`, without any signature.
pub fn create_approval(
    genesis: &Genesis,
    zone: ChainId,
    last_change: Option<ChangeId>,
) -> Certificate {
    Certificate {
        committee_version: (genesis.get_committee(zone)).map_or(0, |committee| committee.version),
        view: 0,
        parent_view: 0,
        signatures: Vec::new(),
        last_change,
        has_format_2: false,
        key_changes: Vec::new(),
    }
}

impl ShardStatement {
    /// Returns `None` unless `header` is a shard's of version 4 with a batch. It has its own certificate.
    pub fn from_header(header: &Header) -> Option<Self> {
        let batch = header.batch_header()?;
        Some(Self {
            status: header.shard_status()?,
            ledger_time_ms: batch.ledger_time_ms?,
            contents: batch.contents,
            view: header.context.view,
            certified_height: header.height,
        })
    }

    /// Returns [`Self::from_header`] under the certificate of `proof`.
    pub fn from_proof(proof: &HeaderProof) -> Option<Self> {
        Some(Self {
            view: proof.certificate.view,
            certified_height: proof.descendants.last().unwrap_or(&proof.header).height,
            ..Self::from_header(&proof.header)?
        })
    }

    pub fn chain(&self) -> ChainId {
        ChainId::Shard(self.status.shard)
    }

    /// The index is `u64::MAX`, which no ledger expects, if the status counts no batch.
    pub fn batch_header(&self) -> BatchHeader {
        BatchHeader {
            source_shard: self.status.shard,
            index: self.status.batch_count.wrapping_sub(1),
            height: self.status.height,
            timestamp_ms: self.status.timestamp_ms,
            ledger_time_ms: Some(self.ledger_time_ms),
            contents: self.contents,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::from_value("shardnote 4 shard statement", self)
    }
}

impl SignedStatement {
    /// Checks that 7 of `seats` have signed the statement, and that their votes name the last change of those.
    pub fn verify(
        &self,
        genesis: &Genesis,
        seats: &Seats,
        cache: &SignatureCache,
    ) -> Result<(), CertificateError> {
        let (approval, zone) = (&self.approval, seats.chain());
        let expected = Certificate {
            signatures: approval.signatures.clone(),
            ..create_approval(genesis, zone, seats.last_change())
        };
        if *approval != expected {
            return Err(CertificateError::WrongKeyChanges);
        }
        let signatures = list_quorum_signatures(&seats.members, &approval.signatures)?;
        let namespace = approval.get_finalize_namespace(genesis, zone);
        let message = approval.encode_message(&self.statement.compute_digest());
        (cache.verify_signatures(&namespace, &message, &signatures))
            .then_some(())
            .ok_or(CertificateError::InvalidSignature)
    }
}
