//! Creates files and directories that only their owner can access.

use std::{
    fs::{DirBuilder, File, OpenOptions},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};

use shardnote_wallet_core::error::{Result, WalletError};

/// Creates `directory` and its missing parents.
pub(crate) fn create_private_directory(directory: &Path) -> Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .map_err(WalletError::from_path(directory))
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
