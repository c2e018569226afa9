//! Multiplies rows with the selections of many jobs at once.
//!
//! A pass completes one stripe of a chunk before the next, so that the stripe's sums stay in the CPU's
//! caches. After each *band* of stripes it adds their sums to the answers, and reuses their memory.

use std::collections::VecDeque;

use super::kernel::{BLOCK_ROW_COUNT, BlockSelection, RowSum, accumulate_rows};
use crate::{
    messages::Span,
    query_key::QueryKey,
    shape::{Layout, Shape, WORD_RUN_COUNT},
};

/// Bounds the working memory of a pass. It holds 128 queries for 32 note rows of a full span.
const MAX_PASS_BYTES: usize = 176 << 20;
/// Every batch query has an even number of selections, so the sums of a band fill whole words of coefficients.
const BAND_STRIPE_COUNT: usize = WORD_RUN_COUNT / 2;

/// A job during its pass.
pub(super) struct Accumulator {
    pub job_index: usize,
    span: Span,
    shape: Shape,
    mask_key: Option<QueryKey>,
    selections: Vec<u32>,
    /// The sums of the current band, which are the answer of a plain query. Empty until the pass starts.
    sums: Vec<u8>,
    /// The answer of a batch query.
    equations: Vec<u8>,
}

/// Takes the first of `waiting` and allocates their sums, until these reach [`MAX_PASS_BYTES`].
pub(super) fn start_accumulators(
    waiting: &mut VecDeque<Accumulator>,
    row_size: usize,
) -> Vec<Accumulator> {
    let (mut started, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_PASS_BYTES
        && let Some(mut accumulator) = waiting.pop_front()
    {
        let shape = accumulator.shape;
        let band_stripe_count = shape.stripe_count().min(BAND_STRIPE_COUNT);
        accumulator.sums = vec![0; band_stripe_count * shape.selection_count() * row_size];
        if matches!(shape, Shape::Batch(_)) {
            accumulator.equations = vec![0; shape.answer_row_count() * row_size];
        }
        byte_count += accumulator.sums.len()
            + accumulator.equations.len()
            + size_of_val(&accumulator.selections[..]);
        started.push(accumulator);
    }
    started
}

/// Adds `chunk` to `accumulators`. `first_row` is a multiple of [`Layout::word_row_count`].
pub(super) fn accumulate_chunk(
    layout: &Layout,
    first_row: usize,
    chunk: &[&[u8]],
    accumulators: &mut [Accumulator],
) {
    let (stripe_count, row_size) = (layout.stripe_count, chunk[0].len());
    let first_run = first_row / stripe_count;
    let runs = chunk.chunks(stripe_count).zip(first_run..);
    let runs = Vec::from_iter(runs.map(|(run, index)| (run, layout.derive_rotation(index))));
    for stripe in 0..stripe_count {
        for (runs, first_run) in runs
            .chunks(BLOCK_ROW_COUNT)
            .zip((first_run..).step_by(BLOCK_ROW_COUNT))
        {
            let block = runs.iter().map(|(run, rotation)| {
                let offset = (stripe + stripe_count - rotation) % stripe_count;
                run.get(offset).copied().unwrap_or_default()
            });
            let sums = (accumulators.iter_mut())
                .flat_map(|job| job.list_sums(layout, row_size, first_run, stripe));
            accumulate_rows(&Vec::from_iter(block), &mut Vec::from_iter(sums));
        }
        if (stripe + 1) % BAND_STRIPE_COUNT == 0 {
            (accumulators.iter_mut())
                .for_each(|job| job.combine_band(stripe / BAND_STRIPE_COUNT, row_size));
        }
    }
}

fn create_row_sum<'a>(words: impl IntoIterator<Item = &'a u32>, sum: &'a mut [u8]) -> RowSum<'a> {
    let mut selection: BlockSelection = [0; _];
    for (bytes, word) in selection.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_le_bytes();
    }
    RowSum { selection, sum }
}

impl Accumulator {
    pub fn new(
        job_index: usize,
        span: Span,
        shape: Shape,
        selections: Vec<u32>,
        mask_key: Option<QueryKey>,
    ) -> Self {
        Self {
            job_index,
            span,
            shape,
            mask_key,
            selections,
            sums: Vec::new(),
            equations: Vec::new(),
        }
    }

    /// Returns the sums of `stripe`, each with its selection of the runs from `first_run`.
    fn list_sums(
        &mut self,
        layout: &Layout,
        row_size: usize,
        first_run: usize,
        stripe: usize,
    ) -> impl Iterator<Item = RowSum<'_>> {
        let first_word = first_run / WORD_RUN_COUNT * layout.stripe_count + stripe;
        let sums = (self.sums.chunks_mut(row_size))
            .skip(stripe % BAND_STRIPE_COUNT * self.shape.selection_count());
        (self.selections.chunks(layout.word_count()).zip(sums)).map(move |(words, sum)| {
            create_row_sum(words[first_word..].iter().step_by(layout.stripe_count), sum)
        })
    }

    /// Adds the XOR combinations of the band's sums to the answer of a batch query, and clears the sums.
    fn combine_band(&mut self, band_index: usize, row_size: usize) {
        let Shape::Batch(size) = self.shape else {
            return;
        };
        let rows = Vec::from_iter(self.sums.chunks(row_size));
        let first_word = band_index * rows.len() / WORD_RUN_COUNT;
        let equations = (size.get_coefficients().iter()).zip(self.equations.chunks_mut(row_size));
        let equations = equations.map(|(words, sum)| create_row_sum(&words[first_word..], sum));
        accumulate_rows(&rows, &mut Vec::from_iter(equations));
        self.sums.fill(0);
    }

    pub fn finish(self, layout: &Layout) -> Vec<u8> {
        let mut answer = match self.shape {
            Shape::Plain { .. } => self.sums,
            Shape::Batch(_) => self.equations,
        };
        if let Some(key) = self.mask_key {
            key.apply_mask(layout.manifest_digest, self.span, self.shape, &mut answer);
        }
        answer
    }
}
