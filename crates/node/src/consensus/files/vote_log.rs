//! Stores simplex's vote journal in two files that are overwritten in turn.
//!
//! Simplex creates and deletes one file per view, which costs five file system commits on the voting
//! path. Here every sync is one in-place write. See `journal/consensus.md`.
//!
//! A file holds a record with all journal files, followed by records of changes. Each record starts
//! on a page boundary and has a checksum that covers the previous one's, so loading stops at a torn,
//! damaged or stale record. The vote mark tells whether that has lost a vote.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{BLOB_PAGE_SIZE, Blob, Error, ReadOptions, Storage, WriteOptions};
use shardnote_protocol::encoding::{decode, encode};
use std::collections::BTreeMap;

/// How far a file grows beyond twice its first record before the other file takes over.
const ROTATION_SIZE: u64 = 1 << 20;
const PAGE_SIZE: usize = BLOB_PAGE_SIZE as usize;

type Checksum = [u8; blake3::OUT_LEN];
/// The contents of journal files by name.
pub(super) type Files = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// Increases with each rotation. Its parity is the index of the file.
    generation: u64,
    removed_names: Vec<Vec<u8>>,
    files: Files,
}

pub(crate) struct VoteLog<B> {
    blobs: [B; 2],
    generation: u64,
    files: Files,
    /// Removals that the next record carries. Losing one only delays pruning.
    removed_names: Vec<Vec<u8>>,
    /// `None` until the first rotation after opening, which leaves any damaged tail behind.
    tail: Option<Tail>,
}

struct Tail {
    offset: u64,
    rotation_offset: u64,
    checksum: Checksum,
}

pub(crate) fn compute_checksum(previous: &Checksum, payload: &[u8]) -> Checksum {
    blake3::keyed_hash(previous, payload).into()
}

/// Returns the state after the valid records at the start of `bytes`, if there is one.
pub(crate) fn replay_records(mut bytes: &[u8]) -> Option<Record> {
    let mut state: Option<Record> = None;
    let mut previous = Checksum::default();
    while let Ok((checksum, payload)) = <(Checksum, Vec<u8>)>::deserialize(&mut &*bytes)
        && checksum == compute_checksum(&previous, &payload)
        && let Ok(record) = decode::<Record>(&payload)
    {
        let state = state.get_or_insert_default();
        state.generation = record.generation;
        (state.files).retain(|name, _| !record.removed_names.contains(name));
        state.files.extend(record.files);
        let record_size = size_of::<Checksum>() + size_of::<u32>() + payload.len();
        bytes = (bytes.get(record_size.next_multiple_of(PAGE_SIZE)..)).unwrap_or_default();
        previous = checksum;
    }
    state
}

impl<B: Blob> VoteLog<B> {
    pub async fn open(storage: &impl Storage<Blob = B>, partition: &str) -> Result<Self, Error> {
        let mut newest = Record::default();
        let mut open_blob = async |index: u8| {
            let (blob, size) = storage.open(partition, &[index]).await?;
            let bytes = (blob.read_at(0, size as usize, ReadOptions::default())).await?;
            if let Some(state) = replay_records(bytes.coalesce().as_ref())
                && state.generation > newest.generation
            {
                newest = state;
            }
            Ok::<_, Error>(blob)
        };
        Ok(Self {
            blobs: [open_blob(0).await?, open_blob(1).await?],
            generation: newest.generation,
            files: newest.files,
            removed_names: Vec::new(),
            tail: None,
        })
    }

    /// Returns the durable contents of all files.
    pub fn files(&self) -> &Files {
        &self.files
    }

    pub fn remove_file(&mut self, name: &[u8]) {
        if self.files.remove(name).is_some() {
            self.removed_names.push(name.to_vec());
        }
    }

    /// Durably replaces the contents of one file. After an error the log must be reopened.
    pub async fn write_file(&mut self, name: &[u8], contents: Vec<u8>) -> Result<(), Error> {
        if self.files.insert(name.to_vec(), contents.clone()).as_ref() == Some(&contents) {
            return Ok(());
        }
        let tail = (self.tail.take()).filter(|tail| tail.offset < tail.rotation_offset);
        self.generation += u64::from(tail.is_none());
        let payload = encode(&Record {
            generation: self.generation,
            removed_names: std::mem::take(&mut self.removed_names),
            files: match tail {
                Some(_) => Files::from([(name.to_vec(), contents)]),
                None => self.files.clone(),
            },
        });
        let mut tail = tail.unwrap_or(Tail {
            offset: 0,
            rotation_offset: 2 * payload.len() as u64 + ROTATION_SIZE,
            checksum: Checksum::default(),
        });
        tail.checksum = compute_checksum(&tail.checksum, &payload);
        let mut bytes = borsh::to_vec(&(tail.checksum, payload))?;
        bytes.resize(bytes.len().next_multiple_of(PAGE_SIZE), 0);
        let next_offset = tail.offset + bytes.len() as u64;
        let blob = &self.blobs[self.generation as usize % 2];
        blob.write_at(tail.offset, bytes, WriteOptions::SYNC)
            .await?;
        tail.offset = next_offset;
        self.tail = Some(tail);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};
    use rand::RngExt;

    const PARTITION: &str = "log";

    /// Writes, prunes and reopens at random across many rotations.
    #[test]
    fn reopens_with_every_synced_write_in_bounded_space() {
        deterministic::Runner::seeded(1).start(|mut context| async move {
            let mut log = VoteLog::open(&context, PARTITION).await.unwrap();
            let mut expected = Files::new();
            for step in 0..2000_u64 {
                let name = (step / 4).to_be_bytes();
                let contents = vec![context.random(); context.random_range(0..6000)];
                if expected.len() > 16 {
                    log.remove_file(&expected.pop_first().unwrap().0);
                }
                expected.insert(name.to_vec(), contents.clone());
                log.write_file(&name, contents).await.unwrap();
                if context.random_ratio(1, 300) || step == 1999 {
                    drop(log);
                    log = VoteLog::open(&context, PARTITION).await.unwrap();
                    assert!(*log.files() == expected, "step={step}");
                }
            }
            assert!(log.generation > 10);
            drop(log);
            for index in [0, 1] {
                let (_, size) = context.open(PARTITION, &[index]).await.unwrap();
                assert!(size < 2 * ROTATION_SIZE, "size={size}");
            }
        });
    }

    /// Record `n` is on page `n` of file 1, and the first record of the next generation in file 0.
    #[test]
    fn a_damaged_record_drops_only_itself_and_later_ones() {
        let rows = [(0, 0, Some(3)), (1, 0, Some(4))].into_iter();
        let rows = rows.map(|(index, page, last)| (true, index, page, last));
        for (rotates, blob_index, page, expected_last) in rows.chain([
            (false, 1, 3, Some(2)),
            (false, 1, 1, Some(0)),
            (false, 1, 0, None),
        ]) {
            deterministic::Runner::seeded(2).start(|context| async move {
                let mut log = VoteLog::open(&context, PARTITION).await.unwrap();
                for value in 0..4 {
                    log.write_file(b"view", vec![value]).await.unwrap();
                }
                if rotates {
                    log.tail = None;
                    log.write_file(b"view", vec![4]).await.unwrap();
                }
                let offset = page * PAGE_SIZE as u64 + 33;
                let blob = &log.blobs[blob_index];
                let damage = blob.write_at(offset, vec![0xff; 8], WriteOptions::SYNC);
                damage.await.unwrap();
                drop(log);
                let log = VoteLog::open(&context, PARTITION).await.unwrap();
                let last = log.files().get(&b"view"[..]).map(|value| value[0]);
                assert_eq!(last, expected_last, "blob_index={blob_index} page={page}");
            });
        }
    }
}
