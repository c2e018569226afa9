//! The shapes of queries, and how the bits of a selection map to rows.
//!
//! The rows of a span are divided into *stripes*: 1 for a plain query and 256 for a batch query.
//! Each *run* of consecutive rows has at most one row in each stripe. An operator computes one *sum*
//! for each selection and stripe. A plain answer is these sums. A batch answer is fixed XOR
//! combinations of them.

use std::{ops::Range, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::TableSequence;

/// The runs that one word of a selection covers.
pub(crate) const WORD_RUN_COUNT: usize = u32::BITS as usize;
pub(crate) const MAX_SLOT_COUNT: usize = 64;
pub(crate) const BATCH_STRIPE_COUNT: usize = 256;
/// A row can take any free selection of its stripe. So with this many more equations than rows, 16
/// rows have full rank in 99.5% of cases, and each row fewer divides the failures by 4.
const EXTRA_EQUATION_COUNT: usize = 3;

/// The most rows that a batch query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BatchSize {
    Rows16,
    Rows32,
    Rows128,
    Rows512,
}

/// Determines the sizes of a query and of its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Shape {
    /// One selection for each row.
    Plain { slot_count: u8 },
    /// Each selection picks at most one row in each stripe.
    Batch(BatchSize),
}

/// Assigns the rows of one span to runs and stripes. A complete run is the same in every manifest
/// that has it, so wallets with different cursors share a pass.
pub(crate) struct Layout<'a> {
    pub tables: &'a TableSequence,
    pub rows: Range<u64>,
    pub stripe_count: usize,
}

impl BatchSize {
    pub(crate) const ALL: [Self; 4] = [Self::Rows16, Self::Rows32, Self::Rows128, Self::Rows512];

    /// Returns, for each equation, one bit for each sum.
    pub(crate) fn get_coefficients(self) -> &'static [Vec<u32>] {
        static COEFFICIENTS: LazyLock<[Vec<Vec<u32>>; 4]> =
            LazyLock::new(|| BatchSize::ALL.map(BatchSize::derive_coefficients));
        &COEFFICIENTS[self as usize]
    }

    fn derive_coefficients(self) -> Vec<Vec<u32>> {
        let shape = Shape::Batch(self);
        let mut hasher = blake3::Hasher::new_derive_key("shardnote 2 batch query coefficients");
        let mut stream = hasher.update(&[self as u8]).finalize_xof();
        (0..shape.answer_row_count())
            .map(|_| read_words(&mut stream, shape.sum_count() / WORD_RUN_COUNT))
            .collect()
    }
}

impl Shape {
    /// Returns the most rows that a query reads.
    pub(crate) fn capacity(self) -> usize {
        match self {
            Self::Plain { slot_count } => slot_count.into(),
            Self::Batch(size) => [16, 32, 128, 512][size as usize],
        }
    }

    pub(crate) fn selection_count(self) -> usize {
        match self {
            Self::Plain { slot_count } => slot_count.into(),
            Self::Batch(size) => [2, 4, 4, 10][size as usize],
        }
    }

    pub(crate) fn stripe_count(self) -> usize {
        match self {
            Self::Plain { .. } => 1,
            Self::Batch(_) => BATCH_STRIPE_COUNT,
        }
    }

    /// The sum of a stripe and a selection has index `stripe * selection_count + selection`.
    pub(crate) fn sum_count(self) -> usize {
        self.selection_count() * self.stripe_count()
    }

    /// Returns the size of an answer in rows.
    pub(crate) fn answer_row_count(self) -> usize {
        match self {
            Self::Plain { .. } => self.capacity(),
            Self::Batch(_) => self.capacity() + EXTRA_EQUATION_COUNT,
        }
    }
}

impl Layout<'_> {
    /// Returns the number of rows by which the span's first run is cut.
    fn count_skipped_rows(&self) -> u64 {
        self.tables.first_row.wrapping_add(self.rows.start) % self.stripe_count as u64
    }

    pub fn run_count(&self) -> usize {
        self.find_run(self.rows.end - 1) + 1
    }

    /// Returns the length of a selection. The bit of a run and a stripe is bit `run % 32` of word
    /// `run / 32 * stripe_count + stripe`.
    pub fn word_count(&self) -> usize {
        self.run_count().div_ceil(WORD_RUN_COUNT) * self.stripe_count
    }

    pub fn find_run(&self, row_index: u64) -> usize {
        (row_index - self.rows.start + self.count_skipped_rows()) as usize / self.stripe_count
    }

    pub fn get_run_rows(&self, run_index: usize) -> Range<u64> {
        let get_start = |run_index: usize| {
            let offset =
                ((run_index * self.stripe_count) as u64).saturating_sub(self.count_skipped_rows());
            self.rows.end.min(self.rows.start + offset)
        };
        get_start(run_index)..get_start(run_index + 1)
    }

    /// Returns the stripe of a run's first row. It depends on the root of the table with the run's
    /// last row, which no payer in the run can predict. So none can put a payee's rows into one stripe.
    pub fn derive_rotation(&self, run_index: usize) -> usize {
        if self.stripe_count == 1 {
            return 0;
        }
        let (table_index, row_index) = self.tables.locate_row(self.get_run_rows(run_index).end - 1);
        let root = &self.tables.tables[table_index].root;
        let hash = blake3::keyed_hash(root, &row_index.to_le_bytes());
        usize::from(hash.as_bytes()[0]) % self.stripe_count
    }

    pub fn derive_stripe(&self, row_index: u64) -> usize {
        let run_index = self.find_run(row_index);
        let offset = (row_index - self.get_run_rows(run_index).start) as usize;
        (offset + self.derive_rotation(run_index)) % self.stripe_count
    }
}

pub(crate) fn read_words(stream: &mut blake3::OutputReader, word_count: usize) -> Vec<u32> {
    let mut words = vec![[0; size_of::<u32>()]; word_count];
    stream.fill(words.as_flattened_mut());
    words.into_iter().map(u32::from_le_bytes).collect()
}
