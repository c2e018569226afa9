//! The payloads that the API defines beside those of the protocol.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::compact::NetworkStatus;
use shardnote_protocol::encoding::encode;
use shardnote_protocol::note::Nullifier;
use shardnote_protocol::spend_context::{DecidedBatch, SavedTransaction};
use shardnote_protocol::version::Release;

use crate::proto::Payload;

/// Part of the API: gateways compare a node's refusal with this text.
const EXHAUSTED_BUDGET_DETAIL: &str = "the sender has exhausted its budget of invalid proofs";

/// `Ok` means that a mempool holds the transaction, not that it is saved. Resubmission is safe.
pub type SubmitResult = Result<(), SubmitError>;

/// Why a transaction did not enter a mempool.
///
/// This is the claim of an untrusted server, which may have forwarded the transaction anyway.
/// Only a certified block past the anchor window proves that a transaction failed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("{detail}")]
pub struct SubmitError {
    pub code: SubmitErrorCode,
    /// The cause, with the id of the violated rule if there is one.
    pub detail: String,
}

/// The class of a [`SubmitError`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum SubmitErrorCode {
    /// A queue is full or a rate limit is reached. Retryable.
    Overloaded,
    /// No node was reached, or the node is catching up or has a full disk. Retryable.
    Unavailable,
    /// The node has not yet seen the block of the anchor. Retryable.
    UnknownAnchor,
    /// A nullifier or nonce is already used, possibly by an earlier submission of this transaction.
    Conflict,
    /// The anchor is older than the anchor window.
    Expired,
    /// The transaction violates any other rule.
    Invalid,
}

impl SubmitError {
    /// Creates an error whose `detail` is the text of `cause`.
    pub fn new(code: SubmitErrorCode, cause: impl ToString) -> Self {
        Self {
            code,
            detail: cause.to_string(),
        }
    }

    /// Returns a node's refusal of a sender that has exhausted its budget of invalid proofs.
    pub fn from_exhausted_budget() -> Self {
        Self::new(SubmitErrorCode::Overloaded, EXHAUSTED_BUDGET_DETAIL)
    }

    /// Whether this is [`Self::from_exhausted_budget`]. An operator's screened submissions have
    /// another budget, so its gateway can verify the transaction and submit it again.
    pub fn is_exhausted_budget(&self) -> bool {
        self.code == SubmitErrorCode::Overloaded && self.detail == EXHAUSTED_BUDGET_DETAIL
    }

    /// Whether the server could not take the transaction, through no fault of its sender.
    pub fn is_lack_of_capacity(&self) -> bool {
        use SubmitErrorCode::{Overloaded, Unavailable};
        matches!(self.code, Overloaded | Unavailable) && !self.is_exhausted_budget()
    }

    /// Whether the same transaction can be accepted later.
    pub fn is_retryable(&self) -> bool {
        use SubmitErrorCode::{Overloaded, Unavailable, UnknownAnchor};
        matches!(self.code, Overloaded | Unavailable | UnknownAnchor)
    }
}

/// One message of `SubmitAndFollow`. The last three come in this order.
///
/// The stream ends without them if the gateway knows that the transaction cannot be saved, or if
/// its anchor is older than 2 anchor windows. That proves nothing; only a sync does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FollowEvent {
    /// The nodes' answer, which may come at any time.
    Submitted(SubmitResult),
    Saved(Box<SavedTransaction>),
    Decided(Box<DecidedBatch>),
    /// Every healthy shard has minted the batch.
    Minted(Box<NetworkStatus>),
}

/// Whether a node takes part in consensus.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeMode {
    Voting,
    CatchingUp,
    DiskFull,
}

/// What a node says about itself.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NodeStatus {
    pub chain: ChainId,
    /// The height of the newest finalized block that the node has applied.
    pub height: u64,
    /// The timestamp of that block.
    pub timestamp_ms: u64,
    /// The current consensus view.
    pub view: u64,
    /// The committee index of the leader of `view`.
    pub leader_index: u8,
    pub mode: NodeMode,
    /// The release that the node runs.
    pub version: Release,
}

/// The newest block of a chain that a gateway holds.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ChainTip {
    pub chain: ChainId,
    /// The newest readable block; 0 until the first one arrives.
    pub height: u64,
    pub timestamp_ms: u64,
    /// Rule HISTORY-1: the gateway holds no block above this height, not even a damaged one. It is
    /// `None` while a file of unknown heights cannot be read, or an ingest process does not answer.
    pub claimed_height: Option<u64>,
}

impl ChainTip {
    /// Tells whether the gateway can read no block of the chain, but may hold some. Such a tip is a
    /// failure of the gateway, and never shows an empty chain.
    pub fn is_unknown(&self) -> bool {
        self.height == 0 && self.claimed_height.is_none()
    }

    /// Rule HISTORY-1: tells whether the gateway may hold a block above `height`.
    pub fn may_exceed(&self, height: u64) -> bool {
        (self.claimed_height).is_none_or(|claimed_height| claimed_height.max(self.height) > height)
    }
}

/// Asks for the newest blocks of `heights` that fit one message. The response is empty if the server
/// lacks the last of `heights`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FrameRequest {
    pub chain: ChainId,
    pub heights: std::ops::Range<u64>,
}

/// The argument of `GetSpendPrefixes`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpendPrefixesRequest {
    pub shard: ShardId,
    pub heights: std::ops::Range<u64>,
}

/// The first bytes of the first nullifier of a transaction.
pub type SpendPrefix = [u8; 3];

/// Returns the prefix of a transaction whose first input has `nullifier`.
pub fn get_spend_prefix(nullifier: Nullifier) -> SpendPrefix {
    let [first, second, third, ..] = nullifier.0.to_bytes();
    [first, second, third]
}

impl Payload {
    /// Encodes `value`.
    pub fn from_value<T: BorshSerialize + ?Sized>(value: &T) -> Self {
        Self {
            data: encode(value).into(),
        }
    }
}
