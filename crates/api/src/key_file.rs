//! The key file of a node or a gateway: a 32-byte seed in hexadecimal.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use zeroize::Zeroizing;

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot read key_file={path:?}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("key_file={path:?} has mode={mode:03o}; only its owner may have access (chmod 600)")]
    Exposed { path: PathBuf, mode: u32 },
    #[error("key_file={path:?} does not hold 64 hexadecimal digits")]
    Malformed { path: PathBuf },
}

/// Returns the seed in the key file at `path`, which must be private to its owner.
pub fn read_key_file(path: &Path) -> Result<Zeroizing<[u8; 32]>, KeyFileError> {
    let to_error = |cause| KeyFileError::Unreadable {
        path: path.to_owned(),
        cause,
    };
    let mode = fs::metadata(path).map_err(to_error)?.permissions().mode() & 0o777;
    let text = Zeroizing::new(fs::read(path).map_err(to_error)?);
    let path = path.to_owned();
    if mode & 0o077 != 0 {
        return Err(KeyFileError::Exposed { path, mode });
    }
    let mut seed = Zeroizing::new([0; 32]);
    hex::decode_to_slice(text.trim_ascii(), &mut *seed)
        .map_err(|_| KeyFileError::Malformed { path })?;
    Ok(seed)
}
