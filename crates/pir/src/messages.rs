//! What wallets, entry gateways and peers send each other. `docs/api.md` lists the methods.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{chain::ShardId, field::FieldElement, operator::QUERY_OPERATOR_COUNT};

use crate::manifest::{ManifestContents, Scope};
pub use crate::{
    manifest::{ManifestId, TableId},
    shape::{BatchSize, Shape},
};

/// Rule LIGHT-1: a query is shared among the entry gateway and this many other operators.
pub const PEER_COUNT: usize = QUERY_OPERATOR_COUNT - 1;

/// An X25519 public key: that of an operator, or the encapsulated key of HPKE.
pub type PublicKeyBytes = [u8; 32];
/// The response to both methods. A query's value is a `Vec<u8>` of rows.
pub type Reply<T> = Result<T, PeerFailure>;

/// A unary method of the entry gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Takes a [`ManifestRequest`].
    GetManifest,
    /// Takes a [`QueryRequest`].
    Query,
}

/// The entry gateway's unauthenticated claim that a peer did not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerFailure {
    pub peer_index: u8,
}

/// A fresh query key that only one peer can open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedKey {
    pub operator_key: PublicKeyBytes,
    pub encapsulated_key: PublicKeyBytes,
}

/// Which manifest a wallet requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ManifestSubject {
    /// Note and tag tables. The entry gateway chooses a window that reaches `minted_leaf_count`.
    Notes {
        scope: Scope,
        minted_leaf_count: u64,
    },
    /// The home shard's payer tables of the pages of an earlier manifest.
    PayerRecords(ManifestId),
}

/// The request of [`Method::GetManifest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestRequest {
    pub subject: ManifestSubject,
    pub home_shard: ShardId,
    pub peers: [SealedKey; PEER_COUNT],
}

/// A peer's height of one shard, with a MAC that also covers the manifest's id and digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attestation {
    pub height: u64,
    pub mac: [u8; 16],
}

/// The value of the reply to [`Method::GetManifest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestReply {
    pub id: ManifestId,
    pub(crate) contents: ManifestContents,
    /// Connect the manifest's complete minted pages to the root above all complete minted pages.
    pub(crate) page_siblings: Vec<FieldElement>,
    pub(crate) attestations: [Attestation; PEER_COUNT],
}

/// The rows that a query selects from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub manifest: ManifestId,
    pub table: TableId,
    pub span_index: u32,
}

/// The request of [`Method::Query`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueryRequest {
    pub span: Span,
    /// `None` requests all rows of a span that is no larger than the largest answer.
    pub shares: Option<QueryShares>,
}

/// The 4 shares of a query, whose XOR selects the wallet's rows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueryShares {
    pub shape: Shape,
    /// The entry gateway's selections, one after another.
    pub explicit_share: Vec<u32>,
    pub peers: [SealedKey; PEER_COUNT],
}

/// What an entry gateway asks of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerTask {
    /// The answer has one attestation for each shard, so the peer does not learn the home shard.
    Attest(ManifestId),
    /// The answer is masked rows.
    Answer(Span, Shape),
}

/// The request that an entry gateway forwards. The response is a `Vec<u8>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerRequest {
    pub key: SealedKey,
    pub task: PeerTask,
}

impl Method {
    /// Returns the gRPC path.
    pub fn path(self) -> &'static str {
        match self {
            Self::GetManifest => "/shardnote.v1.Tables/GetManifest",
            Self::Query => "/shardnote.v1.Tables/Query",
        }
    }
}

impl ManifestSubject {
    /// Returns the id of the manifest. A subject that names a manifest keeps its own window.
    pub(crate) fn derive_id(
        self,
        home_shard: ShardId,
        page_size: u64,
        window_end: u64,
    ) -> ManifestId {
        match self {
            Self::Notes {
                scope,
                minted_leaf_count,
            } => ManifestId {
                scope,
                minted_page_count: minted_leaf_count / page_size,
                window_end,
                payer_shard: None,
            },
            Self::PayerRecords(id) => ManifestId {
                payer_shard: Some(home_shard),
                ..id
            },
        }
    }

    /// Returns the scope of the manifest.
    pub fn scope(self) -> Scope {
        match self {
            Self::Notes { scope, .. } | Self::PayerRecords(ManifestId { scope, .. }) => scope,
        }
    }

    /// Returns the leaf count that the window must reach.
    pub fn min_leaf_count(self) -> u64 {
        match self {
            Self::Notes {
                minted_leaf_count, ..
            } => minted_leaf_count,
            Self::PayerRecords(id) => id.window_end,
        }
    }
}

impl PeerTask {
    /// Returns the manifest that the task refers to.
    pub fn manifest(&self) -> ManifestId {
        match *self {
            Self::Attest(manifest) | Self::Answer(Span { manifest, .. }, _) => manifest,
        }
    }
}
