//! Rule RESTART-2: keeps the files of a branch that a recovery record has abandoned.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Moves those of `relative_paths` that exist in `data_directory` to a new `abandoned-N` in it, and
/// returns that directory. Nothing deletes it, because it is the only evidence of the undone payments.
///
/// After an interruption, the paths that remain still show the abandoned branch, and are moved again.
pub fn move_abandoned_files(data_directory: &Path, relative_paths: &[&str]) -> io::Result<PathBuf> {
    let mut number = 1;
    let destination = loop {
        let destination = data_directory.join(format!("abandoned-{number}"));
        if !destination.try_exists()? {
            break destination;
        }
        number += 1;
    };
    for relative_path in relative_paths {
        let (old_path, new_path) = (
            data_directory.join(relative_path),
            destination.join(relative_path),
        );
        if old_path.try_exists()? {
            fs::create_dir_all(new_path.parent().unwrap_or(&destination))?;
            fs::rename(&old_path, new_path)?;
            fs::File::open(old_path.parent().unwrap_or(data_directory))?.sync_all()?;
        }
    }
    Ok(destination)
}
