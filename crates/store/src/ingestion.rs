//! Loads sorted entries into files, without the journal.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{AbstractTree, Database, Keyspace};
use lsm_tree::compaction::MoveDown;
use lsm_tree::{InternalValue, ValueType};

use crate::compaction::{LEVEL_0_TABLE_COUNT, LEVEL_RATIO, TABLE_BYTES};
use crate::key_value::check_key_order;
use crate::{Entry, StoreError};

/// What a nullifier takes in the data blocks of a file.
const NULLIFIER_BYTES: u64 = 36;
/// A key of 33 bytes and two lengths.
const ENCODED_NULLIFIER_BYTES: u64 = 41;
const BOTTOM_LEVEL: u8 = 6;
/// The size of an aged tree's upper levels, in percent of their thresholds.
const UPPER_LEVEL_PERCENT: u64 = 80;
/// The same for the level above the bottom. Compaction moves the excess into the bottom level.
const OVERFULL_LEVEL_PERCENT: u64 = 125;

/// Adds `entries` to level 0 of `keyspace`, all or none.
pub(crate) fn ingest_entries(
    database: &Database,
    keyspace: &Keyspace,
    entries: &mut dyn Iterator<Item = Entry>,
) -> Result<(), StoreError> {
    let values = check_key_order(entries).map(|entry| Ok((entry?, ValueType::Value)));
    ingest_values(database, keyspace, values)
}

/// Adds `values`, whose keys ascend, to level 0 of `keyspace`, all or none.
///
/// This is the path of a flush, because fjall's own ingestion pins no filter or index until the
/// next open, and a lookup in a large table is then hundreds of times slower.
pub(crate) fn ingest_values(
    database: &Database,
    keyspace: &Keyspace,
    values: impl Iterator<Item = Result<(Entry, ValueType), StoreError>>,
) -> Result<(), StoreError> {
    let seqno = database.supervisor.seqno.next();
    // Recovery skips a table's journal entries up to its highest sequence number in a file, so all
    // earlier ones must be in files. The flush syncs the journal too.
    keyspace.flush(true)?;
    let mut order_error = None;
    let values = values.map(|value| {
        let ((key, value), value_type) = value.map_err(|error| {
            order_error = Some(error);
            lsm_tree::Error::Unrecoverable
        })?;
        Ok(InternalValue::from_components(
            key, value, seqno, value_type,
        ))
    });
    let files = keyspace.tree.flush_to_tables(values);
    order_error.map_or(Ok(()), Err)?;
    if let Some((tables, blob_files)) = files?.filter(|(tables, _)| !tables.is_empty()) {
        (keyspace.tree).register_tables(&tables, blob_files.as_deref(), None, &[], 0)?;
    }
    Ok(())
}

/// Spreads `entries` over the levels of an empty `keyspace` that no thread compacts meanwhile.
pub(crate) fn ingest_aged_entries(
    database: &Database,
    keyspace: &Keyspace,
    entry_count: u64,
    entries: &mut dyn Iterator<Item = Entry>,
) -> Result<(), StoreError> {
    let upper_counts = compute_upper_level_counts(entry_count);
    let write_file = |height: usize, buffer: &mut Vec<u8>| {
        let mut bytes = &buffer[..];
        let mut entries = std::iter::from_fn(|| Entry::deserialize(&mut bytes).ok());
        ingest_entries(database, keyspace, &mut entries)?;
        buffer.clear();
        let strategy = MoveDown(0, BOTTOM_LEVEL - height as u8);
        Ok::<_, StoreError>(keyspace.tree.compact(Arc::new(strategy), 0)?)
    };
    // Encoded entries, by height above the bottom level.
    let mut buffers = vec![Vec::new(); upper_counts.len() + 1];
    let mut credits = vec![0; upper_counts.len()];
    for entry in check_key_order(entries) {
        // Each upper level takes entries at even intervals, so all levels span all keys.
        (credits.iter_mut().zip(&upper_counts)).for_each(|(credit, count)| *credit += count);
        let due_index = credits.iter().position(|&credit| credit >= entry_count);
        let height = due_index.map_or(0, |index| {
            credits[index] -= entry_count;
            upper_counts.len() - index
        });
        entry?.serialize(&mut buffers[height])?;
        if buffers[height].len() as u64 >= TABLE_BYTES / NULLIFIER_BYTES * ENCODED_NULLIFIER_BYTES {
            write_file(height, &mut buffers[height])?;
        }
    }
    (buffers.iter_mut().enumerate())
        .filter(|(_, buffer)| !buffer.is_empty())
        .try_for_each(|(height, buffer)| write_file(height, buffer))
}

/// Returns the number of entries in each level of an aged tree, from the top and without the bottom.
fn compute_upper_level_counts(entry_count: u64) -> Vec<u64> {
    let first_threshold = u64::from(LEVEL_0_TABLE_COUNT) * TABLE_BYTES / NULLIFIER_BYTES;
    let thresholds: Vec<_> = (0..u32::from(BOTTOM_LEVEL) - 1)
        .map(|index| first_threshold * u64::from(LEVEL_RATIO).pow(index))
        .take_while(|threshold| 2 * threshold <= entry_count)
        .collect();
    let scale_threshold = |(threshold, level_number)| match level_number == thresholds.len() {
        true => threshold * OVERFULL_LEVEL_PERCENT / 100,
        false => threshold * UPPER_LEVEL_PERCENT / 100,
    };
    let numbered = thresholds.iter().zip(1..);
    numbered.map(scale_threshold).collect()
}
