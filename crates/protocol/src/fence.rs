//! The read fence: evidence that a block of a shard is not older than a wallet's nonce.
//!
//! A gateway batches nonces into a Merkle tree. Each node signs the root with the view of its last
//! finalize vote. Any 7 signers include a correct voter of every block that was final before the
//! nonce, so a block that has reached their views follows all of those. Two restores can use the same
//! views, so a vote also covers the last recovery record of its branch.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{CertificateError, HeaderProof},
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    digest::Digest,
    encoding::encode,
    genesis::{Genesis, QUORUM_SIZE},
    recovery::RecordSummary,
    signature::{PublicKey, Signature},
};

const MAX_TREE_DEPTH: usize = 12;
/// The most nonces under one root.
pub const MAX_NONCE_COUNT: usize = 1 << MAX_TREE_DEPTH;

/// The argument of `GetFence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FenceRequest {
    pub shard: ShardId,
    /// Random, and used once.
    pub nonce: [u8; 32],
}

/// A node's statement that, after it received a root, it had no finalize vote above `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FenceVote {
    pub view: u64,
    pub signature: Signature,
}

/// The part of a fence that all nonces under one root share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FencedBlock {
    /// Signer indexes, strictly increasing, with their votes.
    pub votes: [(u8, FenceVote); QUORUM_SIZE],
    /// A block whose view is at least that of each vote.
    pub proof: HeaderProof,
}

/// The result of `GetFence`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    pub path: NoncePath,
    pub block: FencedBlock,
}

/// The siblings from a nonce's leaf up to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoncePath(Vec<Digest>);

/// A binary Merkle tree of nonces, as its levels from the leaves to the root.
pub struct NonceTree(Vec<Vec<Digest>>);

/// Why a fence is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FenceError {
    #[error(transparent)]
    Uncertified(#[from] CertificateError),
    #[error("FENCE-2: the nonce's path has depth={depth}; the limit is {MAX_TREE_DEPTH}")]
    PathTooLong { depth: usize },
    #[error(
        "FENCE-3: signer_index={signer_index} is repeated, out of order or outside the committee"
    )]
    InvalidSigner { signer_index: u8 },
    #[error(
        "FENCE-3: the current key of signer_index={signer_index} has not signed this nonce for the block's branch"
    )]
    InvalidSignature { signer_index: u8 },
    #[error("FENCE-3: a signer has voted in view={view}, after block_view={block_view}")]
    OldBlock { view: u64, block_view: u64 },
}

fn hash_nonce(nonce: &[u8; 32]) -> Digest {
    Digest::from_value("shardnote 4 fence nonce", nonce)
}

/// The order of the children is irrelevant, so a path needs no position.
fn hash_children(first: Digest, second: Digest) -> Digest {
    let children = (first.min(second), first.max(second));
    Digest::from_value("shardnote 4 fence node", &children)
}

impl NonceTree {
    /// Panics without a nonce.
    pub fn new<'a>(nonces: impl IntoIterator<Item = &'a [u8; 32]>) -> Self {
        let mut levels = vec![Vec::from_iter(nonces.into_iter().map(hash_nonce))];
        assert!(!levels[0].is_empty(), "a nonce tree needs a nonce");
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level.chunks(2).map(|children| match *children {
                [first, second] => hash_children(first, second),
                _ => children[0],
            });
            levels.push(parents.collect());
        }
        Self(levels)
    }

    pub fn root(&self) -> Digest {
        self.0[self.0.len() - 1][0]
    }

    /// Returns the path of the nonce at `nonce_index`.
    pub fn get_path(&self, nonce_index: usize) -> NoncePath {
        let siblings = (self.0.iter().enumerate())
            .filter_map(|(depth, level)| level.get((nonce_index >> depth) ^ 1));
        NoncePath(siblings.copied().collect())
    }
}

impl NoncePath {
    fn compute_root(&self, nonce: &[u8; 32]) -> Result<Digest, FenceError> {
        let depth = self.0.len();
        if depth > MAX_TREE_DEPTH {
            return Err(FenceError::PathTooLong { depth });
        }
        Ok((self.0.iter().copied()).fold(hash_nonce(nonce), hash_children))
    }
}

/// No consensus message has this namespace, so a client's choice of the root forges no vote.
fn get_fence_namespace(genesis: &Genesis, shard: ShardId) -> Vec<u8> {
    let namespace = crate::key_change::get_vote_namespace(genesis, ChainId::Shard(shard), None);
    [namespace.as_slice(), b"_FENCE"].concat()
}

fn encode_message(root: &Digest, record: Option<&RecordSummary>, view: u64) -> Vec<u8> {
    match record {
        None => encode(&(root, view)),
        Some(record) => encode(&(root, view, record.digest)),
    }
}

impl FenceVote {
    /// Rule FENCE-1. `record` is the last one of the signer's head. `sign` takes a namespace and a message.
    pub fn new(
        genesis: &Genesis,
        shard: ShardId,
        root: &Digest,
        record: Option<&RecordSummary>,
        view: u64,
        sign: impl FnOnce(&[u8], &[u8]) -> Signature,
    ) -> Self {
        let signature = sign(
            &get_fence_namespace(genesis, shard),
            &encode_message(root, record, view),
        );
        Self { view, signature }
    }

    /// Tells whether `key` has signed this vote for `root`, on the branch whose last record is `record`.
    pub fn is_signed_by(
        &self,
        key: &PublicKey,
        genesis: &Genesis,
        shard: ShardId,
        root: &Digest,
        record: Option<&RecordSummary>,
    ) -> bool {
        let namespace = get_fence_namespace(genesis, shard);
        key.verify(
            &namespace,
            &encode_message(root, record, self.view),
            &self.signature,
        )
    }
}

impl Fence {
    /// Rule FENCE-3: returns a height that no block had exceeded when `request` was made.
    ///
    /// A fence is about the present, so a key no longer counts once its replacement is known to be in effect.
    pub fn verify(
        &self,
        committees: &CommitteeTracker,
        request: &FenceRequest,
    ) -> Result<u64, FenceError> {
        let (chain, root) = (
            ChainId::Shard(request.shard),
            self.path.compute_root(&request.nonce)?,
        );
        // The certificate may show a key change, so it comes first.
        let header = self.block.proof.verify_tip(committees, chain)?;
        let (seats, block_view) = (committees.get_fixed_seats(chain)?, header.context.view);
        let mut previous_index = None;
        for &(signer_index, vote) in &self.block.votes {
            let key = (seats.members.get(usize::from(signer_index)))
                .filter(|_| previous_index < Some(signer_index))
                .ok_or(FenceError::InvalidSigner { signer_index })?;
            if vote.view > block_view {
                let view = vote.view;
                return Err(FenceError::OldBlock { view, block_view });
            }
            if !vote.is_signed_by(
                key,
                committees.genesis(),
                request.shard,
                &root,
                header.last_record(),
            ) {
                return Err(FenceError::InvalidSignature { signer_index });
            }
            previous_index = Some(signer_index);
        }
        Ok(header.height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_path_leads_only_its_own_nonce_to_the_root() {
        for nonce_count in [1, 2, 3, 5, 8, 13] {
            let nonces = Vec::from_iter((0..nonce_count).map(|byte| [byte; 32]));
            let tree = NonceTree::new(&nonces);
            for (index, nonce) in nonces.iter().enumerate() {
                let path = tree.get_path(index);
                assert_eq!(path.compute_root(nonce), Ok(tree.root()));
                assert_ne!(path.compute_root(&[0xff; 32]), Ok(tree.root()));
            }
        }
    }

    #[test]
    fn a_path_is_limited_to_that_of_a_full_batch() {
        let tree = NonceTree::new(&vec![[0; 32]; MAX_NONCE_COUNT]);
        let mut path = tree.get_path(MAX_NONCE_COUNT - 1);
        assert_eq!(path.compute_root(&[0; 32]), Ok(tree.root()));
        path.0.push(Digest::default());
        let expected_error = FenceError::PathTooLong { depth: 13 };
        assert_eq!(path.compute_root(&[0; 32]), Err(expected_error));
    }
}
