//! Computes one operator's answers to standing queries.

use std::sync::Arc;

use super::table::RecordTable;
use crate::{
    operator::{OperatorIdentity, Result, TableError},
    query_key::QueryKey,
    records::{
        format::{MAC_SIZE, MAX_SLOT_COUNT, SELECTION_SIZE},
        messages::{
            CohortRequest, MAX_RECEIPT_LEAF_COUNT, RecordRequest, TableAnswer, TailRequest,
        },
    },
};

/// The most slots of all queries of one cohort.
pub const MAX_COHORT_SLOT_COUNT: usize = 512;

/// One operator's shares of the queries of a cohort.
pub struct CohortShares {
    /// Of each query.
    slot_count: usize,
    /// In ascending order of `first_position`.
    queries: Vec<Share>,
}

struct Share {
    first_position: u64,
    selections: Arc<[u8]>,
    /// An entry gateway does not mask its answers.
    mask_key: Option<QueryKey>,
}

fn check_slot_count(slot_count: usize) -> Result<usize> {
    if !(1..=MAX_SLOT_COUNT).contains(&slot_count) {
        return Err(TableError::InvalidRequest(format!(
            "slot_count={slot_count} is not between 1 and {MAX_SLOT_COUNT}"
        )));
    }
    Ok(slot_count)
}

fn count_total_slots(query_count: usize, slot_count: u8) -> Result<usize> {
    let total_count = query_count * check_slot_count(slot_count.into())?;
    if !(1..=MAX_COHORT_SLOT_COUNT).contains(&total_count) {
        return Err(TableError::InvalidRequest(format!(
            "query_count={query_count} times slot_count={slot_count} is not between 1 and {MAX_COHORT_SLOT_COUNT}"
        )));
    }
    Ok(total_count)
}

impl RecordRequest {
    /// Returns the number of slots, or an error if the request is malformed.
    pub fn count_slots(&self) -> Result<usize> {
        let byte_count = self.explicit_share.len();
        if !byte_count.is_multiple_of(SELECTION_SIZE) {
            return Err(TableError::InvalidRequest(format!(
                "explicit_share has byte_count={byte_count}; expected a multiple of {SELECTION_SIZE}"
            )));
        }
        if self.next_position.saturating_sub(self.counts.receipt) > MAX_RECEIPT_LEAF_COUNT {
            return Err(TableError::InvalidRequest(format!(
                "next_position={} is over {MAX_RECEIPT_LEAF_COUNT} after the checkpoint's leaf_count={}",
                self.next_position, self.counts.receipt
            )));
        }
        check_slot_count(byte_count / SELECTION_SIZE)
    }
}

impl CohortRequest {
    /// Returns the number of slots of all queries, or an error if the request is malformed.
    pub fn count_slots(&self) -> Result<usize> {
        let total_count = count_total_slots(self.queries.len(), self.slot_count)?;
        if !self.queries.is_sorted_by_key(|(position, _)| position) {
            let detail = "the positions of the queries are not in ascending order";
            return Err(TableError::InvalidRequest(detail.into()));
        }
        Ok(total_count)
    }
}

impl TailRequest {
    /// Returns the number of slots of all queries, or an error if the request is malformed.
    pub fn count_slots(&self) -> Result<usize> {
        if self.tables.iter().any(|(_, keys)| keys.is_empty()) {
            return Err(TableError::InvalidRequest("a table has no query".into()));
        }
        let query_count = self.tables.iter().map(|(_, keys)| keys.len()).sum();
        count_total_slots(query_count, self.slot_count)
    }
}

impl OperatorIdentity {
    /// Returns a peer's shares of `request`. A key that does not open selects no row and has no mask,
    /// so that one wallet cannot fail the others of its cohort.
    pub fn open_cohort(&self, request: &CohortRequest) -> Result<CohortShares> {
        request.count_slots()?;
        let keys =
            (request.queries.iter()).map(|(position, key)| (*position, self.open_key(key).ok()));
        Ok(CohortShares::from_keys(request.slot_count.into(), keys))
    }
}

impl CohortShares {
    /// Returns a peer's shares, from pairs of a first position and a key, if that has opened.
    pub(super) fn from_keys(
        slot_count: usize,
        keys: impl Iterator<Item = (u64, Option<QueryKey>)>,
    ) -> Self {
        let queries = keys.map(|(first_position, mask_key)| Share {
            first_position,
            selections: match &mask_key {
                Some(key) => key.expand_record_selections(slot_count).into(),
                None => vec![0; slot_count * SELECTION_SIZE].into(),
            },
            mask_key,
        });
        Self {
            slot_count,
            queries: queries.collect(),
        }
    }

    /// Returns the entry gateway's shares, from pairs of a first position and an explicit share.
    pub(super) fn from_explicit_shares(slot_count: usize, shares: Vec<(u64, Arc<[u8]>)>) -> Self {
        let queries = shares
            .into_iter()
            .map(|(first_position, selections)| Share {
                first_position,
                selections,
                mask_key: None,
            });
        Self {
            slot_count,
            queries: queries.collect(),
        }
    }

    /// Returns a leaf of the first table that a query reads.
    pub fn first_position(&self) -> u64 {
        (self.queries.first()).map_or(0, |query| query.first_position)
    }

    /// Returns the number of slots of all queries.
    pub fn total_slot_count(&self) -> usize {
        self.queries.len() * self.slot_count
    }

    /// Returns the queries that read `table`.
    fn list_queries(&self, table: &RecordTable) -> &[Share] {
        let is_reading = |query: &Share| query.first_position < table.end_position();
        &self.queries[..self.queries.partition_point(is_reading)]
    }
}

/// Returns the answer of each of `cohorts`, in one pass over `table`.
pub fn answer_cohorts(table: &RecordTable, cohorts: &[&CohortShares]) -> Vec<TableAnswer> {
    let queries = cohorts.iter().flat_map(|cohort| cohort.list_queries(table));
    let selections =
        Vec::from_iter(queries.flat_map(|query| query.selections.chunks(SELECTION_SIZE)));
    let (header, sums) = (table.header, table.compute_sums(&selections));
    let mut records = sums.chunks(header.record_size());
    Vec::from_iter(cohorts.iter().map(|cohort| {
        let (queries, slot_count) = (cohort.list_queries(table), cohort.slot_count);
        let mut bytes = Vec::with_capacity(queries.len() * header.get_answer_size(slot_count));
        for query in queries {
            let offset = bytes.len();
            bytes.extend_from_slice(&[0; MAC_SIZE]);
            (records.by_ref().take(slot_count)).for_each(|record| bytes.extend_from_slice(record));
            if let Some(key) = &query.mask_key {
                key.apply_record_mask(slot_count, &header, &mut bytes[offset..]);
            }
        }
        TableAnswer { header, bytes }
    }))
}
