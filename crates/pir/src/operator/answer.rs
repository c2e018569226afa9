//! Computes an operator's answers. Queries of one span share one pass over its rows.

use std::collections::{BTreeMap, VecDeque};

use super::{
    Result, TableError,
    pass::{Accumulator, accumulate_chunk, start_accumulators},
    span_rows::SpanRows,
    tables::Tables,
};
use crate::{
    manifest::TableId,
    messages::Span,
    query_key::QueryKey,
    shape::{BatchSize, Layout, MAX_SLOT_COUNT, Shape},
    table::TableSequence,
};

/// The jobs that should share one call of [`Tables::answer_jobs`]. A sync's query has 4 selections, and a
/// pass with fewer than 512 spends much of its time on reading the rows.
pub const MAX_BATCH_JOB_COUNT: usize = 128;

/// One operator's part of a query.
pub struct Job {
    pub(super) span: Span,
    /// `None` returns the whole span.
    pub(super) share: Option<(Shape, Share)>,
}

pub(super) enum Share {
    /// The selections of an entry gateway, whose answer has no mask.
    Explicit(Vec<u32>),
    Keyed(QueryKey),
}

/// The jobs that read the same rows in the same layout.
struct Pass {
    rows: SpanRows,
    layout: Layout,
    accumulators: Vec<Accumulator>,
}

enum PreparedJob {
    Answered(Vec<u8>),
    Pending(Box<Pass>),
}

impl Job {
    /// Returns the rows that the job reads.
    pub fn span(&self) -> Span {
        self.span
    }
}

fn count_whole_span_rows(rows: &SpanRows) -> Result<usize> {
    let row_count = rows.rows.clone().count();
    let max_row_count = Shape::Batch(BatchSize::Rows512).answer_row_count();
    if row_count > max_row_count {
        return Err(TableError::InvalidRequest(format!(
            "row_count={row_count} is more than the {max_row_count} rows that are sent whole"
        )));
    }
    Ok(row_count)
}

impl Tables {
    /// Returns the answer to each of `jobs`.
    pub fn answer_jobs(&self, jobs: Vec<Job>) -> Vec<Result<Vec<u8>>> {
        let mut answers = vec![Ok(Vec::new()); jobs.len()];
        let mut passes = BTreeMap::new();
        for (job_index, job) in jobs.into_iter().enumerate() {
            match self.prepare_job(job_index, job) {
                Ok(PreparedJob::Pending(mut pass)) => {
                    let Pass {
                        rows,
                        layout,
                        accumulators,
                    } = &mut *pass;
                    let key = (
                        layout.manifest_digest,
                        layout.stripe_count,
                        rows.table,
                        rows.rows.start,
                    );
                    let accumulators = std::mem::take(accumulators);
                    passes
                        .entry(key)
                        .or_insert(pass)
                        .accumulators
                        .extend(accumulators);
                }
                Ok(PreparedJob::Answered(answer)) => answers[job_index] = Ok(answer),
                Err(error) => answers[job_index] = Err(error),
            }
        }
        for pass in passes.into_values() {
            let Pass {
                rows,
                layout,
                accumulators,
            } = *pass;
            let (row_size, mut waiting) = (rows.tables.row_size(), VecDeque::from(accumulators));
            while !waiting.is_empty() {
                let mut started = start_accumulators(&mut waiting, row_size);
                let result =
                    rows.visit_chunks(self, layout.word_row_count(), |first_row, chunk| {
                        accumulate_chunk(&layout, first_row, chunk, &mut started);
                    });
                for accumulator in started {
                    let answer = &mut answers[accumulator.job_index];
                    *answer = result.clone().map(|()| accumulator.finish(&layout));
                }
            }
        }
        self.evict_excess();
        answers
    }

    /// Returns the size in bytes of the answer to `job`, without a pass over the rows.
    pub fn compute_answer_size(&self, job: &Job) -> Result<usize> {
        let rows = self.resolve_span(job.span)?;
        let row_count = match &job.share {
            Some((shape, _)) => shape.answer_row_count(),
            None => count_whole_span_rows(&rows)?,
        };
        Ok(row_count * rows.tables.row_size())
    }

    fn resolve_span(&self, span: Span) -> Result<SpanRows> {
        let Span {
            manifest,
            table,
            span_index,
        } = span;
        let manifest = self.resolve_manifest(manifest)?;
        let tables = match table {
            TableId::Pages => manifest.contents.list_page_tables(),
            TableId::Tags(index) => {
                let tag_table = manifest.contents.tag_tables.get(index as usize);
                TableSequence::new(
                    self.geometry,
                    tag_table.iter().map(|table| table.info).collect(),
                )
            }
        };
        let rows = tables.get_span_rows(span_index).ok_or_else(|| {
            TableError::InvalidRequest(format!(
                "the manifest has no rows at table={table:?} and span_index={span_index}"
            ))
        })?;
        Ok(SpanRows {
            manifest,
            table,
            tables,
            rows,
        })
    }

    fn prepare_job(&self, job_index: usize, Job { span, share }: Job) -> Result<PreparedJob> {
        let rows = self.resolve_span(span)?;
        let Some((shape, share)) = share else {
            return self.read_whole_span(&rows).map(PreparedJob::Answered);
        };
        let slot_count = shape.selection_count();
        if !(1..=MAX_SLOT_COUNT).contains(&slot_count) {
            return Err(TableError::InvalidRequest(format!(
                "slot_count={slot_count} is not between 1 and {MAX_SLOT_COUNT}"
            )));
        }
        let layout = Layout {
            manifest_digest: rows.manifest.contents.compute_digest(),
            stripe_count: shape.stripe_count(),
            row_count: rows.rows.clone().count(),
        };
        let (selections, mask_key) = match share {
            Share::Explicit(words) => (words, None),
            Share::Keyed(key) => (key.expand_selections(&layout, span, shape), Some(key)),
        };
        let (word_count, expected_count) = (selections.len(), slot_count * layout.word_count());
        if word_count != expected_count {
            return Err(TableError::InvalidRequest(format!(
                "explicit_share has word_count={word_count}; expected {expected_count}"
            )));
        }
        let accumulators = vec![Accumulator::new(
            job_index, span, shape, selections, mask_key,
        )];
        Ok(PreparedJob::Pending(Box::new(Pass {
            rows,
            layout,
            accumulators,
        })))
    }

    fn read_whole_span(&self, rows: &SpanRows) -> Result<Vec<u8>> {
        let row_count = count_whole_span_rows(rows)?;
        let mut answer = Vec::new();
        rows.visit_chunks(self, row_count, |_, chunk| answer = chunk.concat())?;
        Ok(answer)
    }
}
