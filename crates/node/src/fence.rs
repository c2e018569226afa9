//! Rule FENCE-1: a shard node signs a gateway's root with the view of its last finalize vote.

use crate::{FinalizedChain, log::Log, membership::Membership};
use commonware_cryptography::Signer;
use shardnote_api::ApiError;
use shardnote_protocol::{chain::ChainId, digest::Digest, fence::FenceVote, signature::Signature};
use std::sync::Arc;

/// Signs the roots of read fences.
pub struct FenceSigner {
    pub(crate) membership: Arc<Membership>,
    pub(crate) chain: FinalizedChain,
    pub(crate) log: Arc<Log>,
}

impl FenceSigner {
    /// Returns a view above which the seat has no finalize vote, if the node knows one. Rule
    /// START-1 covers the votes from before its start, those of a replaced key included.
    fn read_view(&self) -> Option<u64> {
        let is_current_key =
            (self.membership.key_changes).read(|changes| self.membership.holds_seat(changes));
        let vote_view = self.log.last_finalize_view()?;
        (is_current_key && self.chain.is_caught_up())
            .then(|| vote_view.max(self.chain.head().state.header.context.view))
    }

    pub(crate) fn sign_root(&self, root: &Digest) -> Result<FenceVote, ApiError> {
        let (membership, chain) = (&self.membership, self.membership.local_peer.chain);
        let ChainId::Shard(shard) = chain else {
            let detail = format!("FENCE-1: chain={chain} is not a shard");
            return Err(ApiError::Rejected { detail });
        };
        let view = self.read_view().ok_or_else(|| ApiError::Unreachable {
            detail: "FENCE-1: the node is not voting, so it may not know its last vote".into(),
        })?;
        let sign = |namespace: &[u8], message: &[u8]| {
            let signature = membership.private_key.sign(namespace, message);
            Signature(signature[..].try_into().expect("a signature has 64 bytes"))
        };
        let head = self.chain.head();
        let record = head.state.header.last_record();
        Ok(FenceVote::new(
            &membership.genesis,
            shard,
            root,
            record,
            view,
            sign,
        ))
    }
}
