//! Creates the directories of keys, wallets and backups.

use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::Path,
};

/// Creates `directory` and its missing ancestors with `mode`. It syncs the parent of each, without which a
/// power loss could remove the synced files in them.
pub fn create_durable_directory(directory: &Path, mode: u32) -> io::Result<()> {
    let directory = std::path::absolute(Path::new(".").join(directory))?;
    let new_count = (directory.ancestors())
        .take_while(|path| !path.exists())
        .count();
    DirBuilder::new()
        .recursive(true)
        .mode(mode)
        .create(&directory)?;
    let mut parents = directory.ancestors().skip(1).take(new_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}
