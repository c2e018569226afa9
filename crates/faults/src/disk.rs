//! Damages the data directory of a process that is not running.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{Rng, RngExt, seq::IndexedRandom};
use walkdir::WalkDir;

const MAX_DAMAGE_SIZE: usize = 4096;

/// Copies `source` to the new directory `destination`.
pub(crate) fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(path)?;
        } else {
            let copy = File::create(path)?;
            copy.write_all_at(&read_used_bytes(entry.path())?, 0)?;
            copy.set_len(entry.metadata()?.len())?;
        }
    }
    Ok(())
}

/// Damages one file that holds data, and returns a description.
pub(crate) fn corrupt_file(directory: &Path, rng: &mut impl Rng) -> Result<String> {
    let mut files: Vec<(PathBuf, usize)> = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            let used_size = read_used_bytes(entry.path())?.len();
            files.extend((used_size > 0).then(|| (entry.into_path(), used_size)));
        }
    }
    let (path, used_size) =
        (files.choose(rng)).with_context(|| format!("{directory:?} is empty"))?;
    let name = path.strip_prefix(directory)?.display();
    let offset = rng.random_range(0..*used_size);
    let file = File::options().write(true).open(path)?;
    Ok(match rng.random_range(0..4) {
        0 => {
            fs::remove_file(path)?;
            format!("deleted {name}")
        }
        1 => {
            file.set_len(offset as u64)?;
            format!("truncated {name} at offset={offset}")
        }
        _ => {
            let size = rng.random_range(1..=MAX_DAMAGE_SIZE.min(used_size - offset));
            let mut bytes = vec![0; size];
            rng.fill_bytes(&mut bytes);
            file.write_all_at(&bytes, offset as u64)?;
            format!("overwrote size={size} at offset={offset} of {name}")
        }
    })
}

/// Leaves out the zeros with which a journal is preallocated.
fn read_used_bytes(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    bytes.truncate(
        bytes
            .iter()
            .rposition(|byte| *byte != 0)
            .map_or(0, |index| index + 1),
    );
    Ok(bytes)
}
