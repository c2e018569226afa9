//! The error type of the crate.

use std::{
    io,
    path::{Path, PathBuf},
};

use shardnote_ledger::LedgerError;
use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_store::StoreError;

/// Why a backup cannot be written or read.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("cannot access path={path:?}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("the backup's file={path:?} is damaged: {cause}")]
    Damaged { path: PathBuf, cause: String },
    #[error("directory={directory:?} holds no backup")]
    NoIncrement { directory: PathBuf },
    #[error("another process writes the backup in directory={directory:?}")]
    InUse { directory: PathBuf },
    #[error("the backup belongs to another network, with network_id={network_id}")]
    OtherNetwork { network_id: NetworkId },
    #[error(
        "the network file lacks the configuration that has added chain={chain}; use the backup's network.toml"
    )]
    UnknownChain { chain: ChainId },
    #[error(
        "this increment restores the root with configuration number={number}, and the network file has a later one; remove each [[configurations]] entry with a greater number from the network file of every node, gateway and command"
    )]
    LaterConfiguration { number: u64 },
    /// A `Genesis` never drops a configuration, so the caller opens the recorder again with those below `number`.
    #[error(
        "the known configuration with number={number} is not the one that the root has recorded"
    )]
    UndoneConfiguration { number: u64 },
    #[error(
        "the network file lacks a key change of chain={chain} that the backup has; `shardnote backup` adds it to the backup's network.toml, even if no gateway answers"
    )]
    MissingKeyChange { chain: ChainId },
    #[error("{damage}; it cannot be repaired: {cause}")]
    Unrepaired { damage: Box<Self>, cause: Box<Self> },
    #[error("no intact later increment says which blocks it held")]
    NoLaterIncrement,
    #[error(
        "no source supplies the blocks of chain={chain} from first_height={first_height} to last_height={last_height}: {}",
        failures.join("; ")
    )]
    NoSource {
        chain: ChainId,
        first_height: u64,
        last_height: u64,
        failures: Vec<String>,
    },
    #[error("{0}; it holds only abandoned blocks, so it can be deleted")]
    AbandonedIncrement(Box<Self>),
    #[error("the backup has no restorable block of chain={chain}")]
    NoBlock { chain: ChainId },
    #[error(
        "the backup lacks the block at height={height} of chain={chain}, and has no later snapshot"
    )]
    MissingBlock { chain: ChainId, height: u64 },
    #[error(
        "the block at height={height} of chain={chain} does not execute: {cause}; run the audit"
    )]
    InvalidBlock {
        chain: ChainId,
        height: u64,
        cause: LedgerError,
    },
    #[error(
        "the block at height={height} of chain={chain} cites a block of chain={cited_chain} after its restore point"
    )]
    InconsistentCut {
        chain: ChainId,
        height: u64,
        cited_chain: ChainId,
    },
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl BackupError {
    pub(crate) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => {
                Self::from_damage(path, cause)
            }
            _ => Self::File {
                path: path.to_owned(),
                cause,
            },
        }
    }

    /// Tells whether a file does not exist.
    pub(crate) fn is_missing_file(&self) -> bool {
        matches!(self, Self::File { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Tells whether the contents of a file are gone, so that repeating the read cannot succeed.
    pub fn is_lost_file(&self) -> bool {
        self.is_missing_file() || matches!(self, Self::Damaged { .. })
    }

    pub(crate) fn from_damage(path: &Path, cause: impl ToString) -> Self {
        Self::Damaged {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}
