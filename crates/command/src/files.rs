//! Reading and writing the TOML and key files of a network.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use shardnote_api::directories::create_durable_directory;
use shardnote_protocol::network::Network;
use tempfile::TempPath;
use zeroize::Zeroizing;

use crate::output_path::resolve_output_path;

/// Reads and validates a network file.
pub fn read_network(path: &Path) -> Result<Network> {
    Network::from_toml(&read_text(path)?).with_context(|| format!("cannot use {path:?}"))
}

/// Reads a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{path:?} is invalid"))
}

/// Replaces a TOML file atomically.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_bytes(path, toml::to_string(value)?.as_bytes())
}

/// Replaces a public file atomically.
pub fn write_bytes(path: &Path, contents: &[u8]) -> Result<()> {
    write_atomically(&resolve_output_path(path)?, contents, 0o644, replace_file)
}

/// Creates a public file atomically, and fails if `path` exists.
pub fn create_file(path: &Path, contents: &[u8]) -> Result<()> {
    write_atomically(
        &resolve_output_path(path)?,
        contents,
        0o644,
        |temporary_path, target| {
            Ok(TempPath::try_from_path(temporary_path)?.persist_noclobber(target)?)
        },
    )
}

/// Reads a TOML file, applies `edit` and writes it back.
pub fn edit_toml<T: Serialize + DeserializeOwned>(
    path: &Path,
    edit: impl FnOnce(&mut T),
) -> Result<()> {
    let mut value = read_toml(path)?;
    edit(&mut value);
    write_toml(path, &value)
}

/// Writes a file that only its owner can read.
pub fn write_secret(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized)) -> Result<()> {
    write_atomically(&resolve_output_path(path)?, contents, 0o600, replace_file)
}

/// Like [`write_secret`], for a wallet's own file. `path` must not be a user's output path.
pub fn write_wallet_file(path: &Path, contents: &str) -> Result<()> {
    write_atomically(path, contents, 0o600, replace_file)
}

/// Writes a key file with a random seed, unless `path` exists.
pub fn create_missing_key_file(path: &Path) -> Result<()> {
    if fs::exists(path).with_context(|| format!("cannot access {path:?}"))? {
        return Ok(());
    }
    let seed = Zeroizing::new(rand::random::<[u8; 32]>());
    write_secret(path, &Zeroizing::new(hex::encode(seed.as_slice())))
}

/// Creates `directory` unless it exists. It may hold only `allowed_names`, so that no key is ever
/// overwritten.
pub fn create_empty_directory(directory: &Path, allowed_names: &[&str]) -> Result<()> {
    create_directory(directory)?;
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {directory:?}"))? {
        let name = entry?.file_name();
        ensure!(
            allowed_names.iter().any(|allowed| name == *allowed),
            "directory={directory:?} is not empty; use an empty or new one"
        );
    }
    Ok(())
}

pub fn create_directory(directory: &Path) -> Result<()> {
    create_durable_directory(directory, 0o777)
        .with_context(|| format!("cannot create {directory:?}"))
}

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))
}

/// Waits for the exclusive lock on `path`, which lasts until the file is dropped.
pub fn lock_file(path: &Path) -> Result<File> {
    let acquire_lock = || {
        let file = File::options().create(true).append(true).open(path)?;
        file.lock().map(|()| file)
    };
    acquire_lock().with_context(|| format!("cannot lock {path:?}"))
}

fn replace_file(temporary_path: &Path, target: &Path) -> io::Result<()> {
    fs::rename(temporary_path, target)
}

fn write_atomically(
    target: &Path,
    contents: impl AsRef<[u8]>,
    mode: u32,
    rename: fn(&Path, &Path) -> io::Result<()>,
) -> Result<()> {
    let write_file = || {
        let mut file = PendingFile::create(target.into(), mode)?;
        file.write_all(contents.as_ref())?;
        file.complete(rename)
    };
    write_file().with_context(|| format!("cannot write {target:?}"))
}

/// A file that is written in pieces, and replaces its target only when it is complete.
pub struct PendingFile {
    file: File,
    temporary_path: PathBuf,
    target: PathBuf,
}

impl PendingFile {
    /// Like [`write_secret`].
    pub fn create_secret(path: &Path) -> Result<Self> {
        Self::create(resolve_output_path(path)?, 0o600)
            .with_context(|| format!("cannot write {path:?}"))
    }

    /// Replaces the target.
    pub fn commit(self) -> Result<()> {
        (self.complete(replace_file)).with_context(|| format!("cannot write {:?}", self.target))
    }

    fn create(target: PathBuf, mode: u32) -> io::Result<Self> {
        // Two processes may replace one file at once.
        let temporary_path = target.with_added_extension(format!("{}.tmp", std::process::id()));
        let mut options = File::options();
        options.create(true).write(true).truncate(true).mode(mode);
        Ok(Self {
            file: options.open(&temporary_path)?,
            temporary_path,
            target,
        })
    }

    fn complete(&self, rename: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
        self.file.sync_data()?;
        rename(&self.temporary_path, &self.target)?;
        File::open(std::path::absolute(&self.target)?.with_file_name("."))?.sync_all()
    }
}

impl Write for PendingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Drop for PendingFile {
    fn drop(&mut self) {
        // A complete file no longer has this path.
        fs::remove_file(&self.temporary_path).ok();
    }
}
