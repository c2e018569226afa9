//! The search for the wallet's own transactions. It has a fixed number of slots for each, because
//! anyone who knows a tag can repeat it (rule LIGHT-4).

use std::collections::{BTreeMap, BTreeSet};

use shardnote_protocol::{field::FieldElement, tag::LookupKey};

use crate::BatchSlice;

/// A transaction spans at most two rows, so the row of one output and its neighbours hold it.
pub(crate) const OWN_TRANSACTION_ROW_COUNT: usize = 3;

/// A submitted transaction of the wallet whose outcome is unknown.
#[derive(Clone)]
pub struct OwnTransaction {
    /// The tag of one output. Each further occurrence on the ledger can delay the search.
    pub tag: LookupKey,
    /// The entry of `tag` in the previous retrieval's [`crate::Retrieved::own_backlog_starts`].
    pub backlog_start: Option<u64>,
    /// Those of all outputs.
    pub commitments: Vec<FieldElement>,
}

/// The lookup results for one transaction.
pub(crate) struct OwnSearch {
    pub transaction: OwnTransaction,
    /// The note rows with the tag that no earlier retrieval has ruled out.
    pub candidate_rows: Vec<usize>,
    /// The start of the first tag table whose lookups did not fit.
    pub incomplete_table_start: Option<u64>,
}

impl OwnTransaction {
    /// Returns the rows that hold an output of the transaction, and whether they hold all.
    pub(crate) fn find_rows(
        &self,
        slices_by_row: &BTreeMap<usize, Vec<BatchSlice>>,
    ) -> (BTreeSet<usize>, bool) {
        let (mut row_indexes, mut output_count) = (BTreeSet::new(), 0);
        for (&row_index, slices) in slices_by_row {
            for output in slices.iter().flat_map(|slice| &slice.outputs) {
                if self.commitments.contains(&output.commitment) {
                    row_indexes.insert(row_index);
                    output_count += 1;
                }
            }
        }
        (row_indexes, output_count >= self.commitments.len())
    }
}

/// Returns the first candidate row of every search, then the second, and so on, so that a repeated
/// tag cannot take the slots of another transaction.
pub(crate) fn interleave_candidate_rows(searches: &[OwnSearch]) -> Vec<usize> {
    let rows = searches.iter().map(|search| &search.candidate_rows);
    let mut rows: Vec<_> = rows.flat_map(|rows| rows.iter().enumerate()).collect();
    rows.sort_by_key(|&(rank, _)| rank);
    rows.into_iter().map(|(_, &row_index)| row_index).collect()
}

/// Removes and returns the rows that hold only part of a transaction, which cannot be applied.
pub(crate) fn remove_partial_rows(
    searches: &[OwnSearch],
    slices_by_row: &mut BTreeMap<usize, Vec<BatchSlice>>,
) -> BTreeSet<usize> {
    let mut removed_rows = BTreeSet::new();
    // A removed row may hold part of another transaction.
    while let Some((row_indexes, _)) = (searches.iter())
        .map(|search| search.transaction.find_rows(slices_by_row))
        .find(|(row_indexes, is_complete)| !row_indexes.is_empty() && !is_complete)
    {
        slices_by_row.retain(|row_index, _| !row_indexes.contains(row_index));
        removed_rows.extend(row_indexes);
    }
    removed_rows
}
