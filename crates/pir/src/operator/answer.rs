//! Computes an operator's answers. Queries of one span share one pass over its rows.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use super::{
    Result, TableError,
    kernel::{RowBlock, RowSum, accumulate_rows},
    manifests::ResolvedManifest,
    rows::Table,
    tables::Tables,
};
use crate::{
    manifest::TableId,
    messages::Span,
    query_key::QueryKey,
    shape::{BatchSize, Layout, MAX_SLOT_COUNT, Shape, WORD_RUN_COUNT},
    table::TableSequence,
};

/// The jobs that should share one call of [`Tables::answer_jobs`]. The smallest batch query has 2
/// selections, so with fewer jobs a pass is bound by reading the rows.
pub const MAX_BATCH_JOB_COUNT: usize = 64;
/// Bounds the working memory of a pass. It holds the sums of 64 queries for 8 note rows.
const MAX_PASS_SUM_BYTES: usize = 128 << 20;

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

/// The rows of one span.
struct SpanRows {
    manifest: ResolvedManifest,
    table: TableId,
    tables: TableSequence,
    rows: Range<u64>,
}

/// A job during its pass.
struct Accumulator {
    job_index: usize,
    span: Span,
    shape: Shape,
    mask_key: Option<QueryKey>,
    selections: Vec<u32>,
    /// Empty until the job's pass starts.
    sums: Vec<u8>,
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
            let mut waiting = VecDeque::from(accumulators);
            while !waiting.is_empty() {
                let mut started = start_accumulators(&mut waiting, rows.tables.row_size());
                let result = self.run_pass(&rows, &layout, &mut started);
                for accumulator in started {
                    let answer = &mut answers[accumulator.job_index];
                    *answer = result.clone().map(|()| accumulator.finish(&layout));
                }
            }
        }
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
        let accumulators = vec![Accumulator {
            job_index,
            span,
            shape,
            mask_key,
            selections,
            sums: Vec::new(),
        }];
        Ok(PreparedJob::Pending(Box::new(Pass {
            rows,
            layout,
            accumulators,
        })))
    }

    fn read_whole_span(&self, rows: &SpanRows) -> Result<Vec<u8>> {
        let row_count = count_whole_span_rows(rows)?;
        let mut answer = Vec::new();
        self.visit_chunks(rows, row_count, |_, chunk| answer = chunk.concat())?;
        Ok(answer)
    }

    fn load_table(&self, rows: &SpanRows, table_index: usize) -> Result<Arc<Table>> {
        let manifest = &rows.manifest;
        match (rows.table, manifest.id.payer_shard) {
            (TableId::Tags(index), _) => self.get_tag_table(manifest.tag_ranges[index as usize]),
            (TableId::Pages, None) => self.get_note_table(manifest.get_page_end(table_index)),
            (TableId::Pages, Some(shard)) => {
                self.get_payer_table(manifest.get_page_end(table_index), shard)
            }
        }
    }

    /// Passes the index and the rows of each chunk to `visit`, holding only that chunk's tables.
    fn visit_chunks(
        &self,
        span: &SpanRows,
        chunk_row_count: usize,
        mut visit: impl FnMut(usize, &[&[u8]]),
    ) -> Result<()> {
        let mut loaded_tables = VecDeque::<(usize, Arc<Table>)>::new();
        for (chunk_index, start) in span.rows.clone().step_by(chunk_row_count).enumerate() {
            let end = span.rows.end.min(start + chunk_row_count as u64);
            let (first_table, first_row) = span.tables.locate_row(start);
            loaded_tables.retain(|&(table_index, _)| table_index >= first_table);
            for table_index in first_table + loaded_tables.len()..=span.tables.locate_row(end - 1).0
            {
                loaded_tables.push_back((table_index, self.load_table(span, table_index)?));
            }
            let rows = loaded_tables
                .iter()
                .flat_map(|(_, table)| table.iter_rows());
            let rows: Vec<_> = rows
                .skip(first_row as usize)
                .take((end - start) as usize)
                .collect();
            visit(chunk_index, &rows);
        }
        Ok(())
    }

    fn run_pass(
        &self,
        rows: &SpanRows,
        layout: &Layout,
        accumulators: &mut [Accumulator],
    ) -> Result<()> {
        let (stripe_count, row_size) = (layout.stripe_count, rows.tables.row_size());
        self.visit_chunks(rows, WORD_RUN_COUNT * stripe_count, |chunk_index, chunk| {
            let rotations: [_; WORD_RUN_COUNT] = std::array::from_fn(|run| {
                layout.derive_rotation(chunk_index * WORD_RUN_COUNT + run)
            });
            for stripe in 0..stripe_count {
                let block: RowBlock = std::array::from_fn(|run| {
                    let offset = (stripe + stripe_count - rotations[run]) % stripe_count;
                    chunk
                        .get(run * stripe_count + offset)
                        .copied()
                        .unwrap_or_default()
                });
                let word_index = chunk_index * stripe_count + stripe;
                let mut sums = Vec::new();
                for Accumulator {
                    shape,
                    selections,
                    sums: job_sums,
                    ..
                } in accumulators.iter_mut()
                {
                    let stripe_sums = job_sums
                        .chunks_mut(row_size)
                        .skip(stripe * shape.selection_count());
                    let words = selections
                        .chunks(layout.word_count())
                        .map(|words| words[word_index]);
                    sums.extend(
                        words
                            .zip(stripe_sums)
                            .map(|(selection, sum)| RowSum { selection, sum }),
                    );
                }
                accumulate_rows(&block, &mut sums);
            }
        })
    }
}

/// Takes the first of `waiting` and allocates their sums, until these reach [`MAX_PASS_SUM_BYTES`].
fn start_accumulators(waiting: &mut VecDeque<Accumulator>, row_size: usize) -> Vec<Accumulator> {
    let (mut started, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_PASS_SUM_BYTES
        && let Some(mut accumulator) = waiting.pop_front()
    {
        accumulator.sums = vec![0; accumulator.shape.sum_count() * row_size];
        byte_count += accumulator.sums.len();
        started.push(accumulator);
    }
    started
}

impl Accumulator {
    fn finish(self, layout: &Layout) -> Vec<u8> {
        let mut answer = match self.shape {
            Shape::Plain { .. } => self.sums,
            Shape::Batch(size) => combine_sums(size, &self.sums),
        };
        if let Some(key) = self.mask_key {
            key.apply_mask(layout.manifest_digest, self.span, self.shape, &mut answer);
        }
        answer
    }
}

/// Returns the XOR combinations of `sums` that form the answer to a batch query.
fn combine_sums(size: BatchSize, sums: &[u8]) -> Vec<u8> {
    let row_size = sums.len() / Shape::Batch(size).sum_count();
    let coefficients = size.derive_coefficients();
    let mut answer = vec![0; coefficients.len() * row_size];
    for (word_index, rows) in sums.chunks(WORD_RUN_COUNT * row_size).enumerate() {
        let block = std::array::from_fn(|index| &rows[index * row_size..][..row_size]);
        let equations = coefficients.iter().zip(answer.chunks_mut(row_size));
        let equations = equations.map(|(words, sum)| RowSum {
            selection: words[word_index],
            sum,
        });
        accumulate_rows(&block, &mut equations.collect::<Vec<_>>());
    }
    answer
}
