//! The proving key files of a network.

use std::path::{Path, PathBuf};
use std::{fs, io};

use shardnote_protocol::{genesis::Genesis, transaction::Shape};

use crate::keys::{KeyError, ProvingKey};

/// The name of the key directory, which is beside the network file.
pub const KEY_DIRECTORY_NAME: &str = "parameters";

/// Why a proving key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot access the proving key file {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("the proving key file {} is invalid: {cause}", path.display())]
    Invalid { path: PathBuf, cause: KeyError },
}

/// Returns the path of the proving key of `shape`, such as `pay.key`.
pub fn get_key_path(key_directory: &Path, shape: Shape) -> PathBuf {
    key_directory.join(format!("{shape}.key"))
}

/// Reads the proving key of `shape` and checks it against the digest in `genesis`.
pub fn read_key_file(
    key_directory: &Path,
    genesis: &Genesis,
    shape: Shape,
) -> Result<ProvingKey, KeyFileError> {
    let path = get_key_path(key_directory, shape);
    let expected_digest = genesis.circuits[shape as usize].proving_key_digest;
    match fs::read(&path) {
        Ok(bytes) => ProvingKey::from_bytes(shape, &bytes, expected_digest)
            .map_err(|cause| KeyFileError::Invalid { path, cause }),
        Err(cause) => Err(KeyFileError::Io { path, cause }),
    }
}

/// Creates `key_directory` if necessary, and writes and syncs one file for each key.
pub fn write_key_files(key_directory: &Path, keys: &[ProvingKey]) -> Result<(), KeyFileError> {
    keys.iter().try_for_each(|key| {
        let path = get_key_path(key_directory, key.shape());
        let write_file = || {
            fs::create_dir_all(key_directory)?;
            let mut file = fs::File::create(&path)?;
            io::Write::write_all(&mut file, &key.to_bytes())?;
            file.sync_all()?;
            fs::File::open(key_directory)?.sync_all()
        };
        write_file().map_err(|cause| KeyFileError::Io { path, cause })
    })
}
