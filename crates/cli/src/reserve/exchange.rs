//! The directory through which messages travel, such as a USB drive that comes and goes.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_command::files::write_bytes;
use shardnote_protocol::encoding::{decode, encode};

/// The name of the file with the reserve's public key.
pub(super) const PUBLIC_KEY_NAME: &str = "reserve.public";
pub(super) const REQUEST_NAME: &str = "request";
/// The largest message, the shares for 32 officers, has under 3 KiB.
const MAX_MESSAGE_SIZE: u64 = 16 << 10;

pub(super) fn format_officer_path(directory: &Path, officer: u16, kind: &str) -> PathBuf {
    directory.join(format!("officer-{officer}.{kind}"))
}

fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(MAX_MESSAGE_SIZE)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Returns `None` if `path` does not exist.
pub(super) fn read_message<T: BorshDeserialize>(path: &Path) -> Result<Option<T>> {
    match read_bytes(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => {
            let bytes = bytes.with_context(|| format!("cannot read {path:?}"))?;
            decode(&bytes)
                .map(Some)
                .with_context(|| format!("{path:?} is damaged, or is another kind of file"))
        }
    }
}

/// Writes `message` unless `path` holds it, so that a drive can be removed safely while a command polls it.
pub(super) fn write_message(path: &Path, message: &impl BorshSerialize) -> Result<()> {
    let bytes = encode(message);
    match read_bytes(path) {
        Ok(stored_bytes) if stored_bytes == bytes => Ok(()),
        _ => write_bytes(path, &bytes),
    }
}

/// Prints a state only when it changes.
#[derive(Default)]
pub(super) struct StatePrinter(String);

impl StatePrinter {
    pub fn print_state(&mut self, state: String) {
        if state != self.0 && !state.is_empty() {
            shardnote_command::output::print_progress(&state);
        }
        self.0 = state;
    }
}
