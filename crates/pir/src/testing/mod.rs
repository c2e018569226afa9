//! Operators in memory and a synthetic ledger, for tests and benchmarks.

mod ledger;
mod operators;
mod records;
mod tails;

pub use self::{
    ledger::{SyntheticBatch, SyntheticLedger, create_output, derive_payer_ciphertext},
    operators::{Fault, MemoryOperators, MemorySource},
    records::{IndexedBatch, MemoryCohort, MemoryRecords, SyntheticChains, SyntheticSeal},
};
use crate::Manifest;

/// Tells whether `payload` is a valid note row of the first page of `manifest`, for fuzzing.
pub fn check_note_row(manifest: &Manifest, payload: &[u8]) -> bool {
    let slices = manifest.decode_note_row(0, payload);
    for slice in slices.iter().flatten() {
        slice.compute_receipt_path();
        slice.get_batch_path(0);
    }
    slices.is_some()
}
