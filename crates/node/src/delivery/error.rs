//! Why a message of an adjacent chain is refused.

use super::root_blocks::RootBlockError;
use shardnote_ledger::LedgerError;
use shardnote_protocol::{certificate::CertificateError, encoding::DecodeError};

/// Something that no correct node sends.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum InvalidMessage {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    RootBlock(#[from] RootBlockError),
    #[error(transparent)]
    Outputs(#[from] LedgerError),
    #[error("a message, a report or a header proof exceeds its size limit")]
    Oversized,
    #[error("REPORT-3: the report of height={height} has outputs, but its block has no batch")]
    UnexpectedOutputs { height: u64 },
    #[error("the sender has no link on which it may send this kind of message")]
    WrongLink,
}
