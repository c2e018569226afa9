//! The views that recovery records have removed from each chain (rule RESTART-2).

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use super::CommitteeTracker;
use crate::{chain::ChainId, recovery::RecordSummary};

/// The newest known record of each chain. Every later header repeats it, so it is not stored.
#[derive(Debug, Default)]
pub(super) struct KnownRecords(Mutex<BTreeMap<ChainId, RecordSummary>>);

impl KnownRecords {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<ChainId, RecordSummary>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl CommitteeTracker {
    /// Refuses the certificates that `record` abandons from now on, unless a later record is known. The
    /// citing chains must have accepted it.
    pub fn adopt_record(&self, record: &RecordSummary) {
        let mut records = self.records.lock();
        let known = records
            .entry(record.chain)
            .or_insert_with(|| record.clone());
        if known.first_view() < record.first_view() {
            known.clone_from(record);
        }
    }

    /// Returns a tracker that shares the key changes of this one, and knows no record. It verifies a
    /// branch that reuses abandoned views (rule RESTART-4).
    pub fn without_records(&self) -> Self {
        Self {
            records: Arc::default(),
            ..self.clone()
        }
    }

    /// Tells whether `record` follows every known one of its chain.
    pub fn is_new_record(&self, record: &RecordSummary) -> bool {
        (self.records.lock().get(&record.chain))
            .is_none_or(|known| known.first_view() < record.first_view())
    }

    /// Tells whether any record of `chain` is known.
    pub fn has_record(&self, chain: ChainId) -> bool {
        self.records.lock().contains_key(&chain)
    }

    /// Tells whether a known record has removed the block of `view` from `chain`.
    pub fn is_abandoned(&self, chain: ChainId, view: u64) -> bool {
        (self.records.lock().get(&chain)).is_some_and(|record| record.abandons_view(view))
    }
}
