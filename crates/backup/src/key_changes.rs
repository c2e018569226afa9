//! Separates the key changes that a backup's certificates name from those that it only stores.

use shardnote_protocol::{chain::ChainId, key_change::KeyChange};

use crate::{BackupDirectory, BackupError, Manifest, spans::SpanIndex};

impl Manifest {
    /// Returns the stored changes of `chain` that are in effect at its tip. Release 0.4.0 also stored those of its
    /// network file, which the operators may have withdrawn. If the tip is unreadable, it returns all.
    pub(crate) fn list_effective_changes(
        &self,
        directory: &BackupDirectory,
        chain: ChainId,
    ) -> Vec<KeyChange> {
        let mut changes = select_changes(&self.key_changes, chain);
        // No vote names a legacy change.
        let legacy_count = changes.partition_point(KeyChange::is_legacy);
        if changes.len() > legacy_count
            && let Ok(named_count) = self.count_named_changes(directory, chain)
        {
            changes.truncate(named_count.max(legacy_count));
        }
        changes
    }

    /// Returns the number of changes in the certificate of the tip of `chain`.
    fn count_named_changes(
        &self,
        directory: &BackupDirectory,
        chain: ChainId,
    ) -> Result<usize, BackupError> {
        let height = self.chains.get(&chain).map_or(0, |entry| entry.tip.height);
        if height == 0 {
            return Ok(0);
        }
        let index = SpanIndex::new(directory.clone(), self.sequence, Some(chain));
        let segment = (directory
            .read_segments(&index.find_span(chain, height)?)?
            .pop())
        .ok_or(BackupError::MissingBlock { chain, height })?;
        Ok((segment.certificate.last_change).map_or(0, |id| id.change_count as usize))
    }
}

/// Returns those of `changes` that belong to `chain`.
pub(crate) fn select_changes(changes: &[KeyChange], chain: ChainId) -> Vec<KeyChange> {
    let changes = changes.iter().filter(|change| change.chain == chain);
    changes.cloned().collect()
}
