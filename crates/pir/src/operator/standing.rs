//! Computes one operator's answers to standing queries.

use super::{
    Result, TableError,
    kernel::{BLOCK_ROW_COUNT, RowSum, accumulate_rows, compress_selection},
    protocol::OperatorIdentity,
    tables::Tables,
    tick_table::TickTable,
    ticks::TickRange,
};
use crate::{
    messages::{PeerStandingRequest, TickAnswer},
    query_key::QueryKey,
    tick::{MAC_SIZE, MAX_STANDING_SLOT_COUNT, SELECTION_SIZE},
};

/// The most slots of one [`StandingJob`].
pub const MAX_JOB_SLOT_COUNT: usize = 256;

/// One operator's shares of standing queries that have `slot_count` slots each.
pub struct StandingJob {
    pub(super) slot_count: usize,
    pub(super) selections: Vec<u8>,
    /// One for each query. An entry gateway has none, and does not mask its answers.
    pub(super) mask_keys: Vec<QueryKey>,
}

pub(super) fn check_slot_count(slot_count: usize) -> Result<usize> {
    if !(1..=MAX_STANDING_SLOT_COUNT).contains(&slot_count) {
        return Err(TableError::InvalidRequest(format!(
            "slot_count={slot_count} is not between 1 and {MAX_STANDING_SLOT_COUNT}"
        )));
    }
    Ok(slot_count)
}

impl OperatorIdentity {
    /// Returns the job that answers `request`.
    pub fn open_standing_job(&self, request: &PeerStandingRequest) -> Result<StandingJob> {
        let slot_count = check_slot_count(request.slot_count.into())?;
        let key_count = request.keys.len();
        if !(1..=MAX_JOB_SLOT_COUNT).contains(&(key_count * slot_count)) {
            return Err(TableError::InvalidRequest(format!(
                "key_count={key_count} times slot_count={slot_count} is not between 1 and {MAX_JOB_SLOT_COUNT}"
            )));
        }
        let keys = request.keys.iter().map(|key| self.open_key(key));
        let mask_keys: Vec<_> = keys.collect::<Result<_>>()?;
        let selections = (mask_keys.iter()).map(|key| key.expand_tick_selections(slot_count));
        Ok(StandingJob {
            slot_count,
            selections: Vec::from_iter(selections).concat(),
            mask_keys,
        })
    }
}

impl StandingJob {
    /// Returns the number of slots of all queries.
    pub fn total_slot_count(&self) -> usize {
        self.selections.len() / SELECTION_SIZE
    }

    /// Rule TICK-3: takes one of `records` for each slot, and returns the answers of all queries.
    fn build_answer<'a>(
        &self,
        table: &TickTable,
        records: &mut impl Iterator<Item = &'a [u8]>,
    ) -> TickAnswer {
        let query_count = self.total_slot_count() / self.slot_count;
        let answer_size = MAC_SIZE + self.slot_count * table.record_size;
        let mut bytes = Vec::with_capacity(query_count * answer_size);
        for _ in 0..query_count {
            bytes.extend_from_slice(&[0; MAC_SIZE]);
            (records.take(self.slot_count)).for_each(|record| bytes.extend_from_slice(record));
        }
        for (key, answer) in self.mask_keys.iter().zip(bytes.chunks_mut(answer_size)) {
            key.apply_tick_mask(self.slot_count, &table.header, answer);
        }
        TickAnswer {
            header: table.header,
            bytes,
        }
    }
}

impl Tables {
    /// Returns, for each of `jobs`, its answer from each table of the tick `range`.
    pub fn answer_tick(
        &self,
        range: TickRange,
        jobs: &[&StandingJob],
    ) -> Result<Vec<Vec<TickAnswer>>> {
        let selections = jobs
            .iter()
            .flat_map(|job| job.selections.chunks(SELECTION_SIZE));
        let selections: Vec<_> = selections.collect();
        let mut answers = vec![Vec::new(); jobs.len()];
        for table in self.get_tick_tables(range)?.iter() {
            let sums = compute_sums(table, &selections);
            let mut records = (sums.chunks(table.row_size())).map(|sum| &sum[..table.record_size]);
            for (job, answers) in jobs.iter().zip(&mut answers) {
                answers.push(job.build_answer(table, &mut records));
            }
        }
        Ok(answers)
    }
}

/// Returns the XOR of the rows of each of `selections`.
fn compute_sums(table: &TickTable, selections: &[&[u8]]) -> Vec<u8> {
    let row_size = table.row_size();
    let mut sums = vec![0; selections.len() * row_size];
    let rows = Vec::from_iter(table.rows.chunks(row_size));
    let block_count = rows.len().div_ceil(BLOCK_ROW_COUNT).max(1);
    let mut compressed = vec![[0; _]; selections.len() * block_count];
    for (selection, output) in selections.iter().zip(compressed.chunks_mut(block_count)) {
        compress_selection(selection, &table.stored_rows, output);
    }
    for (block_index, block) in rows.chunks(BLOCK_ROW_COUNT).enumerate() {
        let sums = compressed
            .chunks(block_count)
            .zip(sums.chunks_mut(row_size));
        let sums = sums.map(|(blocks, sum)| RowSum {
            selection: blocks[block_index],
            sum,
        });
        accumulate_rows(block, &mut Vec::from_iter(sums));
    }
    sums
}
