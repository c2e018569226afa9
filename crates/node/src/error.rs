//! The error type of the crate.

use shardnote_protocol::{chain::ChainId, network::NetworkError, signature::PublicKey};
use shardnote_store::StoreError;
use std::{io, net::SocketAddr, path::PathBuf, time::Duration};

/// Why a node cannot start or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot access path={path:?}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("the node configuration is invalid: {0}")]
    Config(#[from] toml::de::Error),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    KeyFile(#[from] shardnote_api::key_file::KeyFileError),
    #[error("public_key={public_key:?} is in no committee of the network")]
    UnknownKey { public_key: PublicKey },
    #[error("peer_address={peer_address:?} in the network file is not host:port")]
    InvalidPeerAddress { peer_address: String },
    #[error("cannot listen on address={address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(
        "the vote mark path={path:?} exists: this key has been initialized, and a second initialization could make it vote twice"
    )]
    AlreadyInitialized { path: PathBuf },
    #[error("the data directory belongs to another network or to a chain other than chain={chain}")]
    ForeignStore { chain: ChainId },
    #[error("cannot start the mempool and delivery services: {cause}")]
    Services { cause: String },
    #[error("cannot access the vote mark: {0}")]
    VoteMark(io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot access the consensus files: {0}")]
    ConsensusFiles(#[from] commonware_runtime::Error),
    #[error("the wall clock has stepped back by step={step:?}")]
    ClockStepped { step: Duration },
    #[error("task={task:?} stopped unexpectedly")]
    TaskStopped { task: &'static str },
}

impl NodeError {
    /// Whether starting the node again can help without a change by the operator.
    pub(crate) fn is_recoverable(&self) -> bool {
        match self {
            Self::Store(StoreError::Locked | StoreError::UnsupportedVersion { .. }) => false,
            Self::Store(_)
            | Self::ConsensusFiles(_)
            | Self::TaskStopped { .. }
            | Self::ClockStepped { .. } => true,
            Self::VoteMark(cause) | Self::File { cause, .. } => {
                cause.kind() == io::ErrorKind::StorageFull
            }
            _ => false,
        }
    }

    pub(crate) fn from_file_error(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        let path = path.into();
        |cause| Self::File { path, cause }
    }
}
