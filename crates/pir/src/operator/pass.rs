//! Multiplies rows with the selections of many jobs at once.
//!
//! A pass is divided into *bands* of stripes, which threads compute independently. A thread completes
//! one *slab* of columns of a band before the next, so that its sums stay in the CPU's caches, and then
//! adds them to the answers.

use std::{collections::VecDeque, ops::Range, sync::Mutex};

use rayon::{ThreadPool, prelude::*};
use shardnote_protocol::digest::Digest;

use super::{
    kernel::{BLOCK_ROW_COUNT, BlockSelection, RowSum, accumulate_rows},
    runs::{Run, Selections},
};
use crate::{
    messages::Span,
    query_key::QueryKey,
    shape::{Shape, WORD_RUN_COUNT},
    table::xor_into,
};

/// Bounds the answers and selections of a pass. It holds 256 queries for 16 note rows of a full span.
const MAX_PASS_BYTES: usize = 112 << 20;
/// Every batch query has an even number of selections, so the sums of a band fill whole words of coefficients.
const BAND_STRIPE_COUNT: usize = WORD_RUN_COUNT / 2;
const BLOCK_WORD_COUNT: usize = BLOCK_ROW_COUNT / WORD_RUN_COUNT;
/// The sums of one stripe and slab have about this many bytes, which fit an L2 cache.
const STRIPE_SUM_BYTES: usize = 256 << 10;
/// The width of a slab is a multiple of this. Shorter reads waste memory bandwidth.
const MIN_SLAB_WIDTH: usize = 1024;

/// A job during its pass.
pub(super) struct Accumulator {
    pub job_index: usize,
    span: Span,
    shape: Shape,
    /// With the digest of the manifest.
    mask_key: Option<(QueryKey, Digest)>,
    selections: Selections,
    /// Empty until the pass starts.
    answer: Mutex<Vec<u8>>,
}

/// Applies `task` to each of `items`, in `pool` or else on this thread. `task` must not block.
pub(super) fn map_in_pool<T: Send, U: Send>(
    pool: Option<&ThreadPool>,
    items: Vec<T>,
    task: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    match pool {
        Some(pool) => pool.install(|| items.into_par_iter().with_max_len(1).map(task).collect()),
        None => items.into_iter().map(task).collect(),
    }
}

/// Takes the first of `waiting` and allocates their answers, until these reach [`MAX_PASS_BYTES`].
pub(super) fn start_accumulators(
    waiting: &mut VecDeque<Accumulator>,
    row_size: usize,
) -> Vec<Accumulator> {
    let (mut started, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_PASS_BYTES
        && let Some(mut accumulator) = waiting.pop_front()
    {
        let answer_size = accumulator.shape.answer_row_count() * row_size;
        accumulator.answer = Mutex::new(vec![0; answer_size]);
        byte_count += answer_size + size_of_val(&accumulator.selections.words[..]);
        started.push(accumulator);
    }
    started
}

/// Adds `chunk`, whose runs start at the word `first_word` of the pass, to `accumulators`.
pub(super) fn accumulate_chunk(
    pool: Option<&ThreadPool>,
    stripe_count: usize,
    first_word: usize,
    chunk: &[Run],
    accumulators: &[Accumulator],
) {
    let bands = (0..stripe_count).step_by(BAND_STRIPE_COUNT);
    map_in_pool(pool, bands.collect(), |first_stripe| {
        let stripes = first_stripe..stripe_count.min(first_stripe + BAND_STRIPE_COUNT);
        // By stripe and run. The rows of one run are adjacent, so its loop is the outer one.
        let mut rows: Vec<&[u8]> = vec![&[]; stripes.len() * chunk.len()];
        for (run_index, run) in chunk.iter().enumerate() {
            for (stripe_offset, stripe) in stripes.clone().enumerate() {
                rows[stripe_offset * chunk.len() + run_index] =
                    run.get_row((stripe + stripe_count - run.rotation) % stripe_count);
            }
        }
        accumulate_band(stripes, first_word, &rows, chunk[0].row_size, accumulators);
    });
}

/// `rows` are those of `stripes`, by stripe and run.
fn accumulate_band(
    stripes: Range<usize>,
    first_word: usize,
    rows: &[&[u8]],
    row_size: usize,
    accumulators: &[Accumulator],
) {
    let selection_count: usize = (accumulators.iter().map(Accumulator::selection_count)).sum();
    let slab_width = (STRIPE_SUM_BYTES / selection_count + 1).next_multiple_of(MIN_SLAB_WIDTH);
    // By stripe, job and selection.
    let mut sums = Vec::new();
    for first_column in (0..row_size).step_by(slab_width) {
        let columns = first_column..row_size.min(first_column + slab_width);
        let stripe_size = selection_count * columns.len();
        sums.clear();
        for (stripe, rows) in stripes.clone().zip(rows.chunks(rows.len() / stripes.len())) {
            let stripe_offset = sums.len();
            sums.resize(stripe_offset + stripe_size, 0);
            let blocks = rows.chunks(BLOCK_ROW_COUNT);
            for (rows, first_word) in blocks.zip((first_word..).step_by(BLOCK_WORD_COUNT)) {
                let words = first_word..first_word + rows.len().div_ceil(WORD_RUN_COUNT);
                let selections = (accumulators.iter())
                    .flat_map(|job| job.list_selections(words.clone(), stripe));
                let mut block_sums = Vec::with_capacity(selection_count);
                for (selection, sum) in
                    selections.zip(sums[stripe_offset..].chunks_mut(columns.len()))
                {
                    block_sums.extend(selection.map(|selection| RowSum { selection, sum }));
                }
                let rows = (rows.iter()).map(|row| row.get(columns.clone()).unwrap_or_default());
                accumulate_rows(&Vec::from_iter(rows), &mut block_sums);
            }
        }
        let mut job_offset = 0;
        for job in accumulators {
            let job_bytes = job_offset..job_offset + job.selection_count() * columns.len();
            let job_sums = (sums.chunks(stripe_size))
                .flat_map(|sums| sums[job_bytes.clone()].chunks(columns.len()));
            job.add_sums(stripes.start, &Vec::from_iter(job_sums), &columns, row_size);
            job_offset = job_bytes.end;
        }
    }
}

/// `words` start at `first_index` of the block's words.
fn create_selection(first_index: usize, words: &[u32]) -> BlockSelection {
    let mut selection: BlockSelection = [0; _];
    for (bytes, word) in (selection.as_chunks_mut().0[first_index..].iter_mut()).zip(words) {
        *bytes = word.to_le_bytes();
    }
    selection
}

impl Accumulator {
    pub fn new(
        job_index: usize,
        span: Span,
        shape: Shape,
        selections: Selections,
        mask_key: Option<(QueryKey, Digest)>,
    ) -> Self {
        Self {
            job_index,
            span,
            shape,
            mask_key,
            selections,
            answer: Mutex::default(),
        }
    }

    fn selection_count(&self) -> usize {
        self.shape.selection_count()
    }

    /// Returns each selection of `stripe` among the runs of the pass's `block_words`, or `None` for each if
    /// the job has no run there.
    fn list_selections(
        &self,
        block_words: Range<usize>,
        stripe: usize,
    ) -> impl Iterator<Item = Option<BlockSelection>> {
        let own_words = &self.selections.word_indexes;
        let (start, end) = (
            block_words.start.max(own_words.start),
            block_words.end.min(own_words.end),
        );
        let stripe_size = self.selection_count() * own_words.len();
        let selections =
            self.selections.words[stripe * stripe_size..][..stripe_size].chunks(own_words.len());
        selections.map(move |words| {
            (start < end).then(|| {
                let words = &words[start - own_words.start..end - own_words.start];
                create_selection(start - block_words.start, words)
            })
        })
    }

    /// Adds the `sums` of the band from `first_stripe` to `columns` of the answer. A batch query gets their
    /// XOR combinations.
    fn add_sums(
        &self,
        first_stripe: usize,
        sums: &[&[u8]],
        columns: &Range<usize>,
        row_size: usize,
    ) {
        let mut answer = self.answer.lock().expect("no holder panics");
        let targets = (answer.chunks_mut(row_size)).map(|row| &mut row[columns.clone()]);
        let Shape::Batch(size) = self.shape else {
            return (targets.zip(sums)).for_each(|(target, sum)| xor_into(target, sum));
        };
        let first_word = first_stripe * self.selection_count() / WORD_RUN_COUNT;
        let equations = (size.get_coefficients().iter().zip(targets)).map(|(words, sum)| RowSum {
            selection: create_selection(0, &words[first_word..][..sums.len() / WORD_RUN_COUNT]),
            sum,
        });
        accumulate_rows(sums, &mut Vec::from_iter(equations));
    }

    pub fn finish(self) -> Vec<u8> {
        let mut answer = self.answer.into_inner().expect("no holder panics");
        if let Some((key, manifest_digest)) = self.mask_key {
            key.apply_mask(manifest_digest, self.span, self.shape, &mut answer);
        }
        answer
    }
}
