//! The shapes of queries, and how the bits of a selection map to rows.
//!
//! The rows of a span are divided into *stripes*: 1 for a plain query and 128 for a batch query.
//! Each *run* of consecutive rows has one row in each stripe. An operator computes one *sum* for
//! each selection and stripe. A plain answer is these sums. A batch answer is fixed XOR
//! combinations of them.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::digest::Digest;

/// The runs that one word of a selection covers.
pub(crate) const WORD_RUN_COUNT: usize = u32::BITS as usize;
pub(crate) const MAX_SLOT_COUNT: usize = 64;
pub(crate) const BATCH_STRIPE_COUNT: usize = 128;
/// With this many more equations than rows, the equations have full rank in 99.6% of cases.
const EXTRA_EQUATION_COUNT: usize = 8;

/// The most rows that a batch query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BatchSize {
    Rows8,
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

/// Assigns the rows of one span to stripes.
pub(crate) struct Layout {
    /// No payer can predict it, so none can put a payee's rows into one stripe.
    pub manifest_digest: Digest,
    pub stripe_count: usize,
    pub row_count: usize,
}

impl BatchSize {
    pub(crate) const ALL: [Self; 4] = [Self::Rows8, Self::Rows32, Self::Rows128, Self::Rows512];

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
            Self::Batch(size) => [8, 32, 128, 512][size as usize],
        }
    }

    pub(crate) fn selection_count(self) -> usize {
        match self {
            Self::Plain { slot_count } => slot_count.into(),
            Self::Batch(size) => [2, 4, 6, 14][size as usize],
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

impl Layout {
    /// Returns the number of rows that one word of each stripe covers.
    pub fn word_row_count(&self) -> usize {
        WORD_RUN_COUNT * self.stripe_count
    }

    /// Returns the length of a selection. The bit of a run and a stripe is bit `run % 32` of word
    /// `run / 32 * stripe_count + stripe`.
    pub fn word_count(&self) -> usize {
        self.row_count.div_ceil(self.word_row_count()) * self.stripe_count
    }

    /// Row `i` is in stripe `(i + rotation) % stripe_count`, where the rotation is that of its run.
    pub fn derive_rotation(&self, run_index: usize) -> usize {
        if self.stripe_count == 1 {
            return 0;
        }
        let hash = blake3::keyed_hash(&self.manifest_digest.0, &(run_index as u64).to_le_bytes());
        usize::from(hash.as_bytes()[0]) % self.stripe_count
    }
}

pub(crate) fn read_words(stream: &mut blake3::OutputReader, word_count: usize) -> Vec<u32> {
    let mut words = vec![[0; size_of::<u32>()]; word_count];
    stream.fill(words.as_flattened_mut());
    words.into_iter().map(u32::from_le_bytes).collect()
}
