//! Decides which file a command may replace.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};

const WALLET_DATABASE_NAME: &str = "wallet.sqlite";
const API_DATABASE_NAME: &str = "api.sqlite";
/// The entries of a wallet's directory, apart from its databases and SQLite's files beside them.
const WALLET_ENTRY_NAMES: [&str; 4] = ["api-token", "locks", "parameters", "payroll.lock"];
const SQLITE_HEADER: &[u8; 16] = b"SQLite format 3\0";

/// Returns the file that output for `path` replaces or creates, which for a link is its target.
///
/// Refuses any file of a wallet, and whatever is not a regular file.
pub fn resolve_output_path(path: &Path) -> Result<PathBuf> {
    let describe_failure = || format!("cannot write {path:?}");
    let metadata = match fs::metadata(path) {
        Ok(metadata) => metadata,
        Err(error) if error.kind() == ErrorKind::NotFound => {
            if let Ok(target) = fs::read_link(path) {
                return resolve_output_path(&path.with_file_name(target));
            }
            let name = path.file_name().unwrap_or_default();
            let directory = fs::canonicalize(path.with_file_name("."));
            // SQLite would read a new `wallet.sqlite-wal` or `wallet.sqlite-journal` as its own.
            ensure!(
                !name.to_string_lossy().starts_with(WALLET_DATABASE_NAME)
                    && !directory.is_ok_and(|directory| is_wallet_file(&directory.join(name))),
                "{path:?} is the name of a wallet's file; choose another path"
            );
            return Ok(path.to_owned());
        }
        Err(error) => return Err(error).with_context(describe_failure),
    };
    if !metadata.is_file() || is_standard_stream(&metadata) {
        bail!("{path:?} is a directory, a pipe, a device or this command's output; name a file");
    }
    let target = fs::canonicalize(path).with_context(describe_failure)?;
    ensure!(
        !is_wallet_file(&target) && !is_database(&target),
        "{path:?} is a wallet's file; choose another path"
    );
    Ok(target)
}

/// `path` must be canonical.
fn is_wallet_file(path: &Path) -> bool {
    path.ancestors().take(2).any(is_wallet_entry)
}

fn is_wallet_entry(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    (name.starts_with(WALLET_DATABASE_NAME)
        || name.starts_with(API_DATABASE_NAME)
        || WALLET_ENTRY_NAMES.contains(&&*name))
        && path.with_file_name(WALLET_DATABASE_NAME).exists()
}

/// Finds a copy of a wallet's database under any name.
fn is_database(path: &Path) -> bool {
    let mut header = [0; SQLITE_HEADER.len()];
    let result = File::open(path).and_then(|mut file| file.read_exact(&mut header));
    result.is_ok() && header == *SQLITE_HEADER
}

/// `/dev/stdout` leads to a regular file if the output is redirected to one.
fn is_standard_stream(metadata: &Metadata) -> bool {
    [io::stdout().as_fd(), io::stderr().as_fd()]
        .iter()
        .filter_map(|stream| {
            File::from(stream.try_clone_to_owned().ok()?)
                .metadata()
                .ok()
        })
        .any(|stream| (stream.dev(), stream.ino()) == (metadata.dev(), metadata.ino()))
}
