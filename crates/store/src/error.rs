//! The error type of the crate.

use std::io::ErrorKind;

use nix::errno::Errno;

/// A failed store operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The file system has no space left. Reopen the store once there is space.
    #[error("the disk is full")]
    DiskFull,
    /// Stored bytes are missing, fail a checksum or cannot be decoded.
    #[error("the store is corrupt: {detail}")]
    Corrupt { detail: String },
    /// The device or the file system has reported damage, which may be transient.
    #[error("the disk has failed a request: {detail}")]
    Device { detail: String },
    /// An earlier write or a background flush failed. The store refuses writes until it is reopened.
    #[error("the store refuses writes after an earlier write failure and must be reopened")]
    Poisoned,
    /// Another process has the store open.
    #[error("the store is locked by another process")]
    Locked,
    /// The store was written in a format that this build does not read.
    #[error(
        "store format_version={format_version} is outside 1 to supported_version={supported_version}"
    )]
    UnsupportedVersion {
        format_version: u32,
        supported_version: u32,
    },
    /// The directory of a history belongs to another network or chain, or has a later format.
    #[error(
        "the history directory belongs to another network, chain or format: owner={owner} lacks expected_prefix={expected_prefix}"
    )]
    ForeignHistory {
        owner: String,
        expected_prefix: String,
    },
    /// The keys passed to [`Store::ingest`](crate::Store::ingest) are not strictly ascending.
    #[error("the ingested key at entry_index={entry_index} is not greater than the previous key")]
    UnsortedKeys { entry_index: u64 },
    /// Any other I/O failure.
    #[error("store I/O failed: {detail}")]
    Io { detail: String },
}

/// Whether `error` reports a full or failing disk, which can recover while a process waits.
pub fn is_disk_fault(error: &std::io::Error) -> bool {
    let cause = error.raw_os_error().map(std::io::Error::from_raw_os_error);
    matches!(
        cause.map(StoreError::from),
        Some(StoreError::DiskFull | StoreError::Device { .. })
    )
}

/// The only classification of disk errors, for stores, histories and logs.
impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        let detail = error.to_string();
        match (error.kind(), error.raw_os_error().map(Errno::from_raw)) {
            (ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge, _) => {
                Self::DiskFull
            }
            // fjall takes a store without its version or manifest pointer for a new one.
            (ErrorKind::NotFound | ErrorKind::AlreadyExists, _) => Self::Corrupt { detail },
            // Without an error code, a decoder has made the error.
            (_, None) => Self::Corrupt { detail },
            // ext4 and XFS report a failed checksum as `EBADMSG`, and broken metadata as `EUCLEAN`.
            (_, Some(Errno::EIO | Errno::EBADMSG | Errno::EUCLEAN)) => Self::Device { detail },
            _ => Self::Io { detail },
        }
    }
}

impl From<fjall::LsmError> for StoreError {
    fn from(error: fjall::LsmError) -> Self {
        fjall::Error::from(error).into()
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause)) => {
                cause.into()
            }
            fjall::Error::Poisoned => Self::Poisoned,
            fjall::Error::Locked => Self::Locked,
            // The other variants report a bad checksum, tag, header, trailer or version marker.
            other => Self::Corrupt {
                detail: other.to_string(),
            },
        }
    }
}
