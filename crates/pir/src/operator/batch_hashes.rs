//! The expensive work on a batch, which can start when its shard block arrives, before its seal.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, OnceLock},
};

use shardnote_protocol::{
    digest::Digest, encryption::CompactOutput, settlement::compute_outputs_digest, tag::LookupKey,
};

use crate::{note_row::build_batch_tree, range_tree::RangeTree};

/// About 3 s of the peak load, or 16 MB.
const GENERATION_OUTPUT_COUNT: usize = 1 << 17;
/// The tree of a small batch takes the memory of this many outputs.
const MIN_BATCH_WEIGHT: usize = 16;

type Entry = Arc<OnceLock<Option<Arc<BatchHashes>>>>;

pub(super) struct BatchHashes {
    pub lookup_keys: Vec<Option<LookupKey>>,
    pub tree: RangeTree,
}

#[derive(Default)]
struct Generations {
    current: HashMap<Digest, Entry>,
    previous: HashMap<Digest, Entry>,
    current_output_count: usize,
}

/// The hashes of the newest batches. Each is read once, so a cache that favors reuse would not do.
#[derive(Default)]
pub(super) struct RecentBatches(Mutex<Generations>);

impl BatchHashes {
    /// Returns `None` for a batch with unsigned tags or without outputs. It must not use rayon, whose
    /// threads may all be waiting for its result.
    fn compute(outputs: &[CompactOutput]) -> Option<Arc<Self>> {
        if !outputs.iter().all(CompactOutput::has_signed_tag) {
            return None;
        }
        Some(Arc::new(Self {
            tree: build_batch_tree(outputs.len().try_into().ok()?, 0, outputs, &[])?,
            lookup_keys: Vec::from_iter(outputs.iter().map(CompactOutput::recover_lookup_key)),
        }))
    }
}

impl RecentBatches {
    /// Computes the hashes of `outputs`, unless another call has done so or is doing so.
    pub fn get_or_compute(&self, outputs: &[CompactOutput]) -> Option<Arc<BatchHashes>> {
        let digest = compute_outputs_digest(outputs);
        let entry = (self.0.lock().expect("no holder panics")).get_or_insert(digest, outputs.len());
        entry.get_or_init(|| BatchHashes::compute(outputs)).clone()
    }
}

impl Generations {
    fn get_or_insert(&mut self, digest: Digest, output_count: usize) -> Entry {
        if let Some(entry) = self.current.get(&digest).or(self.previous.get(&digest)) {
            return entry.clone();
        }
        if self.current_output_count >= GENERATION_OUTPUT_COUNT {
            (self.previous, self.current_output_count) = (std::mem::take(&mut self.current), 0);
        }
        self.current_output_count += output_count.max(MIN_BATCH_WEIGHT);
        self.current.entry(digest).or_default().clone()
    }
}
