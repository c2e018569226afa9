//! Multiplies rows with the selections of many jobs at once.
//!
//! A pass completes one stripe of a chunk before the next, so that the stripe's sums stay in the CPU's
//! caches. After each *band* of stripes it adds their sums to the answers, and reuses their memory.

use std::{collections::VecDeque, iter::repeat_n, ops::Range};

use shardnote_protocol::digest::Digest;

use super::{
    kernel::{BLOCK_ROW_COUNT, BlockSelection, RowSum, accumulate_rows},
    runs::{Run, Selections},
};
use crate::{
    messages::Span,
    query_key::QueryKey,
    shape::{Shape, WORD_RUN_COUNT},
};

/// Bounds the working memory of a pass. It holds 256 queries for 16 note rows of a full span.
const MAX_PASS_BYTES: usize = 176 << 20;
/// Every batch query has an even number of selections, so the sums of a band fill whole words of coefficients.
const BAND_STRIPE_COUNT: usize = WORD_RUN_COUNT / 2;

const BLOCK_WORD_COUNT: usize = BLOCK_ROW_COUNT / WORD_RUN_COUNT;

/// A job during its pass.
pub(super) struct Accumulator {
    pub job_index: usize,
    span: Span,
    shape: Shape,
    /// With the digest of the manifest.
    mask_key: Option<(QueryKey, Digest)>,
    selections: Selections,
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
            + size_of_val(&accumulator.selections.words[..]);
        started.push(accumulator);
    }
    started
}

/// Adds `chunk`, whose runs start at the word `first_word` of the pass, to `accumulators`.
pub(super) fn accumulate_chunk(
    stripe_count: usize,
    first_word: usize,
    chunk: &[Run],
    accumulators: &mut [Accumulator],
) {
    let row_size = chunk[0].rows[0].len();
    for stripe in 0..stripe_count {
        let blocks = chunk.chunks(BLOCK_ROW_COUNT);
        for (runs, first_word) in blocks.zip((first_word..).step_by(BLOCK_WORD_COUNT)) {
            let block = runs.iter().map(|run| {
                let offset = (stripe + stripe_count - run.rotation) % stripe_count;
                run.rows.get(offset).copied().unwrap_or_default()
            });
            let words = first_word..first_word + runs.len().div_ceil(WORD_RUN_COUNT);
            let sums = (accumulators.iter_mut())
                .flat_map(|job| job.list_sums(row_size, words.clone(), stripe));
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
        selections: Selections,
        mask_key: Option<(QueryKey, Digest)>,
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

    /// Returns the sums of `stripe`, each with its selection of the runs of the pass's `block_words`.
    /// Returns none if the job has no run there.
    fn list_sums(
        &mut self,
        row_size: usize,
        block_words: Range<usize>,
        stripe: usize,
    ) -> impl Iterator<Item = RowSum<'_>> {
        let (stripe_count, own_words) = (self.shape.stripe_count(), &self.selections.word_indexes);
        let shared_words =
            block_words.start.max(own_words.start)..block_words.end.min(own_words.end);
        let sums = (self.sums.chunks_mut(row_size))
            .skip(stripe % BAND_STRIPE_COUNT * self.shape.selection_count());
        let selections = (self.selections.words.chunks(own_words.len() * stripe_count)).take(
            if shared_words.is_empty() {
                0
            } else {
                usize::MAX
            },
        );
        selections.zip(sums).map(move |(words, sum)| {
            let words =
                words[(shared_words.start - own_words.start) * stripe_count + stripe..].iter();
            let zeros = repeat_n(&0, shared_words.start - block_words.start);
            create_row_sum(zeros.chain(words.step_by(stripe_count)), sum)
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

    pub fn finish(self) -> Vec<u8> {
        let mut answer = match self.shape {
            Shape::Plain { .. } => self.sums,
            Shape::Batch(_) => self.equations,
        };
        if let Some((key, manifest_digest)) = self.mask_key {
            key.apply_mask(manifest_digest, self.span, self.shape, &mut answer);
        }
        answer
    }
}
