//! The versions that two programs compare before they exchange messages (rule VERSION-1).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The version of all messages between nodes and of the API. It increases with every change that a
/// running peer cannot ignore, such as a new block version.
pub const PROTOCOL_VERSION: u32 = 3;

/// The version of a program, as `--version` prints it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct Release([u16; 3]);

/// The text is not a [`Release`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a release is three numbers with dots between them")]
pub struct InvalidRelease;

/// The other side of a connection has another protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "VERSION-1: the {remote} has protocol_version={remote_version}, and the {local} (release {}) has {PROTOCOL_VERSION}; upgrade the {}",
    Release::current(),
    if *remote_version < PROTOCOL_VERSION { remote } else { local }
)]
pub struct VersionMismatch {
    remote_version: u32,
    local: &'static str,
    remote: &'static str,
}

/// Rule VERSION-1. `local` and `remote` name the two sides in the error, such as "client" and "server".
pub fn check_protocol_version(
    remote_version: u32,
    local: &'static str,
    remote: &'static str,
) -> Result<(), VersionMismatch> {
    if remote_version != PROTOCOL_VERSION {
        return Err(VersionMismatch {
            remote_version,
            local,
            remote,
        });
    }
    Ok(())
}

impl Release {
    /// Returns the release of this program.
    pub fn current() -> Self {
        let numbers = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self(numbers.map(|number| number.parse().expect("a version number fits 16 bits")))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

impl From<Release> for String {
    fn from(release: Release) -> Self {
        release.to_string()
    }
}

impl TryFrom<String> for Release {
    type Error = InvalidRelease;

    fn try_from(text: String) -> Result<Self, InvalidRelease> {
        let numbers: Option<Vec<u16>> = text.split('.').map(|number| number.parse().ok()).collect();
        numbers
            .and_then(|numbers| numbers.try_into().ok())
            .map(Self)
            .ok_or(InvalidRelease)
    }
}
