//! Rule FENCE-4: what an answer from the store covers.

use serde::Serialize;

use super::Store;
use crate::error::Result;

/// What a status covers, and whether it can change. The fields are keys of the status's JSON form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Finality {
    /// The status includes everything up to the home shard's block with this height.
    pub as_of: u64,
    /// Whether the ledger prevents any change of the outcome.
    #[serde(rename = "final")]
    pub is_final: bool,
}

impl Store<'_> {
    /// Returns the finality of a status that was read in this transaction.
    pub fn read_finality(&self, is_final: bool) -> Result<Finality> {
        let as_of = self.read_synced_block()?.height;
        Ok(Finality { as_of, is_final })
    }
}
