//! Copies and damages the files of a process.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{
    Rng, RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use walkdir::WalkDir;

const MAX_DAMAGE_SIZE: usize = 4096;
const SECTOR_SIZE: usize = 4096;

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
    let files = list_used_files(directory);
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

/// Flips a bit at `flip_count` offsets of the files under `directory`, and at every other offset
/// also one in the previous byte, which a checksum cannot correct. The process may be running.
/// Returns a description, or `None` if there is no data or a file has just been deleted.
pub(crate) fn flip_bits(
    directory: &Path,
    flip_count: usize,
    rng: &mut impl Rng,
) -> Result<Option<String>> {
    let (files, mut descriptions) = (list_used_files(directory), Vec::new());
    for flip_index in 0..flip_count {
        let Ok((path, used_size)) = files.choose_weighted(rng, |file| file.1) else {
            return Ok(None);
        };
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let last_offset = rng.random_range(0..*used_size);
        let offsets = last_offset.saturating_sub(flip_index % 2)..=last_offset;
        for offset in offsets.clone() {
            let mut byte = [0];
            if file.read_at(&mut byte, offset as u64)? == 0 {
                return Ok(None);
            }
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset as u64)?;
        }
        let name = path.strip_prefix(directory)?.display();
        descriptions.push(format!("offsets={offsets:?} of {name}"));
    }
    Ok(Some(format!("flipped bits at {}", descriptions.join(", "))))
}

/// Overwrites one used sector of the file at `path`. Returns a description, or `None` if it has none.
pub(crate) fn overwrite_sector(path: &Path, rng: &mut impl Rng) -> Result<Option<String>> {
    let bytes = read_used_bytes(path)?;
    let sectors = bytes.chunks(SECTOR_SIZE).zip((0..).step_by(SECTOR_SIZE));
    let used_sectors = sectors.filter(|(sector, _)| sector.iter().any(|byte| *byte != 0));
    let Some((_, offset)) = used_sectors.choose(rng) else {
        return Ok(None);
    };
    let mut sector = [0; SECTOR_SIZE];
    rng.fill_bytes(&mut sector);
    (File::options().write(true).open(path)?).write_all_at(&sector, offset)?;
    let name = path.file_name().unwrap_or_default().display();
    Ok(Some(format!(
        "overwrote the sector at offset={offset} of {name}"
    )))
}

/// Returns the readable files under `directory` that hold data, with their used sizes.
fn list_used_files(directory: &Path) -> Vec<(PathBuf, usize)> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter();
    let files = entries.flatten().filter_map(|entry| {
        let used_size = read_used_bytes(entry.path()).ok()?.len();
        (used_size > 0).then(|| (entry.into_path(), used_size))
    });
    files.collect()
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn damage_is_limited_to_the_stated_bits_and_to_one_used_sector() {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), ChaCha20Rng::seed_from_u64(1));
        assert_eq!(flip_bits(directory.path(), 1, &mut rng).unwrap(), None);
        let path = directory.path().join("file");
        let original = [vec![7; 4 * SECTOR_SIZE], vec![0; 60 * SECTOR_SIZE]].concat();
        let list_changed_sectors = || -> Vec<_> {
            let bytes = fs::read(&path).unwrap();
            let offsets = (0..bytes.len()).filter(|&offset| bytes[offset] != original[offset]);
            offsets.map(|offset| offset / SECTOR_SIZE).collect()
        };
        fs::write(&path, &original).unwrap();
        flip_bits(directory.path(), 4, &mut rng).unwrap().unwrap();
        assert!(matches!(list_changed_sectors()[..], [_, _, _, _, _, 0..4]));
        fs::write(&path, &original).unwrap();
        overwrite_sector(&path, &mut rng).unwrap().unwrap();
        assert!(matches!(list_changed_sectors()[..], [first @ 0..4, .., last] if first == last));
    }
}
