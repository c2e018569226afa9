//! Creates files and directories that only their owner can access.

use std::{
    fs::{File, OpenOptions},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use shardnote_api::directories::create_durable_directory;
use shardnote_wallet_core::error::{Result, WalletError};

/// Creates `directory` and its missing parents.
pub(crate) fn create_private_directory(directory: &Path) -> Result<()> {
    create_durable_directory(directory, 0o700).map_err(WalletError::from_path(directory))
}

/// Opens `path`, and creates it if it is missing.
pub(crate) fn open_private_file(path: &Path) -> Result<File> {
    OpenOptions::new()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path)
        .map_err(WalletError::from_path(path))
}
