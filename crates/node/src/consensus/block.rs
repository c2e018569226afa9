//! Conversions between the protocol's blocks and certificates and Commonware's.

use super::{Digest, Finalization, ViewContext};
use bytes::{BufMut, Bytes};
use commonware_codec::{
    Buf, Copying, DecodeExt, EncodeSize, Error, Read, Write, types::lazy::Lazy,
};
use commonware_consensus::{
    CertifiableBlock, Heightable,
    simplex::types::Proposal,
    types::{Epoch, Height, Round, View},
};
use commonware_cryptography::{
    Digested, Digestible,
    certificate::Signers,
    ed25519::{self, PublicKey},
};
use commonware_utils::{Participant, ordered::Set};
use shardnote_protocol::{
    block::{Block, MAX_BLOCK_SIZE},
    certificate::Certificate,
    digest,
    encoding::{decode, encode},
    genesis::COMMITTEE_SIZE,
    key_change::ChangeId,
    signature::Signature,
};
use std::sync::Arc;

/// A block whose body matches its header (rule BLOCK-1), so that its digest identifies all of it.
#[derive(Clone)]
pub(crate) struct ConsensusBlock {
    pub block: Arc<Block>,
    digest: Digest,
    leader: PublicKey,
    encoding: Bytes,
}

impl ConsensusBlock {
    /// Wraps a block that this node built or has verified, without the outputs of a zone block.
    pub fn new(mut block: Arc<Block>, committee: &Set<PublicKey>) -> Self {
        if block.has_attached_outputs() {
            block = Arc::new(Arc::unwrap_or_clone(block).detach_outputs());
        }
        let encoding = encode(&*block).into();
        Self::from_parts(block, encoding, committee).expect("a valid block names its leader")
    }

    /// Wraps a peer's block, of which `encoding` is the encoding.
    pub fn from_untrusted(
        block: Block,
        encoding: Bytes,
        committee: &Set<PublicKey>,
    ) -> Result<Self, &'static str> {
        if !block.matches_detached_header() {
            return Err("BLOCK-1: the body does not match the header");
        }
        Self::from_parts(Arc::new(block), encoding, committee)
            .ok_or("leader_index is outside the committee")
    }

    fn from_parts(block: Arc<Block>, encoding: Bytes, committee: &Set<PublicKey>) -> Option<Self> {
        let leader = committee.get(usize::from(block.header.context.leader_index))?;
        Some(Self {
            digest: convert_digest(block.header.compute_digest()),
            leader: leader.clone(),
            block,
            encoding,
        })
    }

    pub fn into_digested(self) -> Digested<Self> {
        let digest = self.digest;
        Digested::precomputed(self, digest)
    }
}

impl Write for ConsensusBlock {
    fn write(&self, buffer: &mut impl BufMut) {
        self.encoding.write(buffer);
    }
}

impl EncodeSize for ConsensusBlock {
    fn encode_size(&self) -> usize {
        self.encoding.encode_size()
    }
}

impl Read for ConsensusBlock {
    type Cfg = Arc<Set<PublicKey>>;

    fn read_cfg(buffer: &mut impl Buf, committee: &Self::Cfg) -> Result<Self, Error> {
        let reject = |cause| Error::Invalid("ConsensusBlock", cause);
        let encoding = Bytes::read_cfg(buffer, &(..=MAX_BLOCK_SIZE).into())?;
        let block: Block = decode(&encoding).map_err(|_| reject("ENC-2: malformed encoding"))?;
        Self::from_untrusted(block, encoding, committee).map_err(reject)
    }
}

impl Digestible for ConsensusBlock {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        self.digest
    }
}

impl Heightable for ConsensusBlock {
    fn height(&self) -> Height {
        Height::new(self.block.header.height)
    }
}

impl commonware_consensus::Block for ConsensusBlock {
    fn parent(&self) -> Digest {
        convert_digest(self.block.header.parent)
    }
}

impl CertifiableBlock for ConsensusBlock {
    type Context = ViewContext;

    fn context(&self) -> ViewContext {
        let header = &self.block.header;
        let context = &header.context;
        ViewContext {
            round: create_round(context.committee_version, context.view),
            leader: self.leader.clone(),
            parent: (
                View::new(context.parent_view),
                convert_digest(header.parent),
            ),
        }
    }
}

fn create_round(committee_version: u64, view: u64) -> Round {
    Round::new(Epoch::new(committee_version), View::new(view))
}

pub(super) fn convert_digest(digest: digest::Digest) -> Digest {
    Digest::from(blake3::Hash::from_bytes(digest.0))
}

/// Converts a finalization whose votes name `last_change`.
pub(super) fn convert_to_certificate(
    finalization: &Finalization,
    last_change: Option<ChangeId>,
) -> Certificate {
    let (proposal, votes) = (&finalization.proposal, &finalization.certificate);
    let signatures = (votes.signers.iter().zip(&votes.signatures)).map(|(signer, signature)| {
        let signature = signature.get().expect("a verified signature decodes");
        let bytes = signature[..].try_into().expect("a signature has 64 bytes");
        (signer.get() as u8, Signature(bytes))
    });
    Certificate {
        committee_version: proposal.round.epoch().get(),
        view: proposal.round.view().get(),
        parent_view: proposal.parent.get(),
        signatures: signatures.collect(),
        last_change,
        has_format_2: false,
        key_changes: Vec::new(),
    }
}

/// Converts a verified `certificate` of the block with `digest`.
pub(super) fn convert_to_finalization(certificate: &Certificate, digest: Digest) -> Finalization {
    let votes = || certificate.signatures.iter();
    let signers = votes().map(|(index, _)| Participant::new(u32::from(*index)));
    let signatures = votes().map(|(_, signature)| {
        let signature = ed25519::Signature::decode(Copying(&signature.0));
        Lazy::new(signature.expect("a signature is any 64 bytes"))
    });
    Finalization {
        proposal: Proposal::new(
            create_round(certificate.committee_version, certificate.view),
            View::new(certificate.parent_view),
            digest,
        ),
        certificate: ed25519::certificate::Certificate {
            signers: Signers::new(COMMITTEE_SIZE as u32, signers)
                .expect("CERT-2: the signers are distinct members"),
            signatures: signatures.collect(),
        },
    }
}
