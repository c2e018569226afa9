//! Computes an operator's answers. Queries with one [`PassKey`] share one pass over their rows.

use std::collections::{BTreeMap, VecDeque};

use rayon::ThreadPool;

use super::{
    Result, TableError,
    pass::{Accumulator, accumulate_chunk, map_in_pool, start_accumulators},
    runs::PassRuns,
    span_rows::{SpanRows, TableKind},
    tables::Tables,
};
use crate::{
    messages::Span,
    query_key::QueryKey,
    shape::{BatchSize, MAX_SLOT_COUNT, Shape},
};

/// The jobs that should share one call of [`Tables::answer_jobs`]. A sync's query has 2 selections, and a
/// pass with fewer than 512 spends much of its time on reading the rows.
pub const MAX_BATCH_JOB_COUNT: usize = 256;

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

/// What a queue needs to know of a valid job.
pub struct JobInfo {
    pub answer_size: usize,
    /// The bytes of the rows that the job selects from.
    pub span_size: usize,
    /// `None` if the job needs no pass.
    pub pass_key: Option<PassKey>,
}

/// Equal for jobs whose spans end near each other in the same tables, and have similar sizes. So a
/// short sync does not wait for the pass of a long one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PassKey {
    kind: TableKind,
    stripe_count: usize,
    end_span_index: u64,
    /// The logarithm of the row count to base 8.
    size_class: u32,
}

/// The jobs of one pass by their span, each with its index.
type PassJobs = BTreeMap<Span, Vec<(usize, Shape, Share)>>;

impl Job {
    /// Returns the rows that the job reads.
    pub fn span(&self) -> Span {
        self.span
    }
}

impl Tables {
    /// Returns the answer to each of `jobs`.
    pub fn answer_jobs(&self, jobs: Vec<Job>) -> Vec<Result<Vec<u8>>> {
        self.answer_jobs_in_pool(None, jobs)
    }

    /// Like [`Self::answer_jobs`], and divides each pass among the threads of `pool`. Only the calling
    /// thread loads tables.
    pub fn answer_jobs_in_pool(
        &self,
        pool: Option<&ThreadPool>,
        jobs: Vec<Job>,
    ) -> Vec<Result<Vec<u8>>> {
        let mut answers = vec![Ok(Vec::new()); jobs.len()];
        let (mut spans, mut passes) = (BTreeMap::new(), BTreeMap::<_, PassJobs>::new());
        for (job_index, job) in jobs.into_iter().enumerate() {
            let rows = (spans.entry(job.span)).or_insert_with(|| self.resolve_span(job.span));
            let result = (rows.as_ref().map_err(Clone::clone))
                .and_then(|rows| Ok((self.check_job(&job, rows)?, rows)));
            match result {
                Ok((info, rows)) => match info.pass_key.zip(job.share) {
                    Some((key, (shape, share))) => {
                        let jobs = passes.entry(key).or_default().entry(job.span).or_default();
                        jobs.push((job_index, shape, share));
                    }
                    None => answers[job_index] = self.read_whole_span(rows),
                },
                Err(error) => answers[job_index] = Err(error),
            }
        }
        for (key, jobs) in passes {
            let rows = Vec::from_iter(jobs.keys().flat_map(|span| &spans[span]));
            self.run_pass(pool, key.stripe_count, &rows, jobs, &mut answers);
        }
        self.evict_excess();
        answers
    }

    /// Checks `job`, without a pass over the rows.
    pub fn describe_job(&self, job: &Job) -> Result<JobInfo> {
        self.check_job(job, &self.resolve_span(job.span)?)
    }

    fn check_job(&self, job: &Job, rows: &SpanRows) -> Result<JobInfo> {
        let refuse = |detail| Err(TableError::InvalidRequest(detail));
        let (row_count, row_size) = (rows.row_count(), rows.tables.row_size());
        let span_size = row_count * row_size;
        let Some((shape, share)) = &job.share else {
            let max_row_count = Shape::Batch(BatchSize::Rows512).answer_row_count();
            if row_count > max_row_count {
                return refuse(format!(
                    "row_count={row_count} is more than the {max_row_count} rows that are sent whole"
                ));
            }
            return Ok(JobInfo {
                answer_size: span_size,
                span_size,
                pass_key: None,
            });
        };
        let (slot_count, stripe_count) = (shape.selection_count(), shape.stripe_count());
        if !(1..=MAX_SLOT_COUNT).contains(&slot_count) {
            return refuse(format!(
                "slot_count={slot_count} is not between 1 and {MAX_SLOT_COUNT}"
            ));
        }
        let expected_count = slot_count * rows.get_layout(stripe_count).word_count();
        if let Share::Explicit(words) = share
            && words.len() != expected_count
        {
            return refuse(format!(
                "explicit_share has word_count={}; expected {expected_count}",
                words.len()
            ));
        }
        let end_row = rows.tables.first_row + rows.rows.end;
        Ok(JobInfo {
            answer_size: shape.answer_row_count() * row_size,
            span_size,
            pass_key: Some(PassKey {
                kind: rows.kind,
                stripe_count,
                end_span_index: end_row / u64::from(self.geometry.span_row_count),
                size_class: row_count.ilog(8),
            }),
        })
    }

    /// `spans` are the rows of the keys of `jobs`.
    fn run_pass(
        &self,
        pool: Option<&ThreadPool>,
        stripe_count: usize,
        spans: &[&SpanRows],
        jobs: PassJobs,
        answers: &mut [Result<Vec<u8>>],
    ) {
        let (runs, run_indexes) = PassRuns::new(spans, stripe_count);
        let jobs = (jobs.into_iter().enumerate()).flat_map(|(span_index, (span, jobs))| {
            jobs.into_iter().map(move |job| (span_index, span, job))
        });
        let accumulators = map_in_pool(pool, jobs.collect(), |(span_index, span, job)| {
            let ((job_index, shape, share), rows) = (job, spans[span_index]);
            let (digest, layout) = (rows.manifest_digest, rows.get_layout(stripe_count));
            let (words, mask_key) = match share {
                Share::Explicit(words) => (words, None),
                Share::Keyed(key) => (
                    key.expand_selections(digest, &layout, span, shape),
                    Some((key, digest)),
                ),
            };
            let selections = runs.move_selections(&words, &run_indexes[span_index]);
            Accumulator::new(job_index, span, shape, selections, mask_key)
        });
        let mut waiting = VecDeque::from(accumulators);
        while !waiting.is_empty() {
            let started = start_accumulators(&mut waiting, spans[0].tables.row_size());
            let result = runs.visit_chunks(self, |first_word, chunk| {
                accumulate_chunk(pool, stripe_count, first_word, chunk, &started);
            });
            let finish = |job: Accumulator| (job.job_index, result.clone().map(|()| job.finish()));
            for (job_index, answer) in map_in_pool(pool, started, finish) {
                answers[job_index] = answer;
            }
        }
    }

    fn read_whole_span(&self, span: &SpanRows) -> Result<Vec<u8>> {
        let (mut answer, row_size) = (Vec::new(), span.tables.row_size());
        for (end, rows) in span.list_table_rows(span.rows.clone()) {
            let table = span.kind.load_table(self, end)?;
            answer.extend_from_slice(&table.rows[rows.start * row_size..rows.end * row_size]);
        }
        Ok(answer)
    }
}
