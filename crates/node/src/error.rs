//! The error type of the crate.

use shardnote_ledger::LedgerError;
use shardnote_protocol::{chain::ChainId, network::NetworkError, signature::PublicKey};
use shardnote_store::{StoreError, is_disk_fault};
use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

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
    #[error(transparent)]
    Tls(#[from] shardnote_api::server::TlsError),
    #[error("public_key={public_key:?} is in no committee of the network")]
    UnknownKey { public_key: PublicKey },
    #[error("cannot listen on address={address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(
        "path={path:?} exists: this key has been initialized, and a second initialization could make it vote twice"
    )]
    AlreadyInitialized { path: PathBuf },
    #[error(
        "LOG-8: holder={holder} shows that chain={chain} has blocks, so the key may have voted, and was not initialized. Start the node: it votes once 7 other nodes have continued the chain"
    )]
    ChainHasBlocks { chain: ChainId, holder: String },
    #[error(
        "path={path:?} exists and may hold later blocks than the backup; start the node instead, or move its data directory aside"
    )]
    DataExists { path: PathBuf },
    #[error("the data directory belongs to another network or to a chain other than chain={chain}")]
    ForeignStore { chain: ChainId },
    #[error("cannot start the mempool and delivery services: {cause}")]
    Services { cause: String },
    #[error("another process runs the key in key_file={path:?}; one key must never run twice")]
    KeyInUse { path: PathBuf },
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the system clock has stepped back by step={step:?}")]
    ClockStepped { step: Duration },
    #[error(
        "RESTART-2: a recovery record has abandoned the stored block of chain={chain} at height={height}"
    )]
    AbandonedBranch { chain: ChainId, height: u64 },
    #[error(transparent)]
    Diverged(#[from] Divergence),
    #[error("STATE-3: no peer serves a state, so it was reset and is rebuilt from the history")]
    StateReset,
    #[error("task={task:?} stopped unexpectedly")]
    TaskStopped { task: &'static str },
}

impl NodeError {
    /// Whether starting the node again can help without a change by the operator.
    pub(crate) fn is_recoverable(&self) -> bool {
        match self {
            Self::Store(
                StoreError::Locked
                | StoreError::ForeignHistory { .. }
                | StoreError::UnsupportedVersion { .. },
            ) => false,
            Self::Store(_)
            | Self::Log(LogError::Io(_) | LogError::Journal(_))
            | Self::StateReset
            | Self::AbandonedBranch { .. }
            | Self::TaskStopped { .. }
            | Self::ClockStepped { .. } => true,
            Self::File { cause, .. } => is_disk_fault(cause),
            _ => false,
        }
    }

    pub(crate) fn from_file_error(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        let path = path.into();
        |cause| Self::File { path, cause }
    }
}

/// A failed operation on the log.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    #[error("cannot access the log beside the key: {0}")]
    Io(Arc<io::Error>),
    #[error("REPORT-5: cannot write the journal of batches beside the key: {0}")]
    Journal(Arc<io::Error>),
    #[error(
        "the log has format_version={format_version}, not supported_version={supported_version}"
    )]
    UnsupportedVersion {
        format_version: u8,
        supported_version: u8,
    },
    #[error("the log's frame with sequence={sequence} has valid checksums but cannot be decoded")]
    MalformedFrame { sequence: u64 },
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

/// The failed execution of a block that a quorum has accepted.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the local state cannot execute the block at height={height}: {cause}")]
pub struct Divergence {
    pub height: u64,
    pub cause: LedgerError,
}
