//! Splits row selections into one share for each gateway, and combines the answers.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, RngExt};

use crate::{LeafRange, RetrievalError, kernel::WORD_ROW_COUNT};

/// A query is private against all but one of this many gateways (rule LIGHT-1).
pub const GATEWAY_COUNT: usize = 4;

/// Which tables of a leaf range a query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TableKind {
    /// The one tag table of the range.
    Tags,
    /// The note tables of its pages, as one table in which each starts at a new selection word.
    Notes,
}

/// A pseudorandom selection of rows. The XOR of all gateways' shares selects one row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Share {
    Seed([u8; 32]),
    /// One bit for each row.
    Words(Vec<u32>),
}

/// What one gateway receives. Its answer is, for each share, the XOR of the selected rows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub kind: TableKind,
    /// It starts at a page boundary.
    pub range: LeafRange,
    pub shares: Vec<Share>,
}

impl TableKind {
    /// Returns the most shares of one query.
    pub(crate) const fn max_share_count(self) -> usize {
        match self {
            Self::Tags => 64,
            Self::Notes => 6,
        }
    }
}

impl Share {
    /// Returns the selection, or `None` if the share does not have `word_count` words.
    pub fn expand_selection(&self, word_count: usize) -> Option<Vec<u32>> {
        match self {
            Self::Seed(seed) => Some(expand_seed(seed, word_count)),
            Self::Words(words) => (words.len() == word_count).then(|| words.clone()),
        }
    }
}

fn expand_seed(seed: &[u8; 32], word_count: usize) -> Vec<u32> {
    let mut bytes = vec![[0; size_of::<u32>()]; word_count];
    let mut stream = blake3::Hasher::new_keyed(seed).finalize_xof();
    stream.fill(bytes.as_flattened_mut());
    bytes.into_iter().map(u32::from_le_bytes).collect()
}

/// Rule LIGHT-1: returns each gateway's query for the rows at `bit_indexes`.
pub(crate) fn split_query(
    kind: TableKind,
    range: LeafRange,
    word_count: usize,
    bit_indexes: impl Iterator<Item = usize>,
    rng: &mut impl CryptoRng,
) -> [Query; GATEWAY_COUNT] {
    let mut queries: [Query; GATEWAY_COUNT] = std::array::from_fn(|_| Query {
        kind,
        range,
        shares: Vec::new(),
    });
    let [seeded_queries @ .., last_query] = &mut queries;
    for bit_index in bit_indexes {
        let mut words = vec![0; word_count];
        words[bit_index / WORD_ROW_COUNT] = 1 << (bit_index % WORD_ROW_COUNT);
        for query in seeded_queries.iter_mut() {
            let seed = rng.random();
            for (word, mask) in words.iter_mut().zip(expand_seed(&seed, word_count)) {
                *word ^= mask;
            }
            query.shares.push(Share::Seed(seed));
        }
        last_query.shares.push(Share::Words(words));
    }
    queries
}

/// Returns the XOR of `answers`, each of which must have `byte_count` bytes.
pub(crate) fn combine_answers(
    answers: &[Vec<u8>; GATEWAY_COUNT],
    byte_count: usize,
) -> Result<Vec<u8>, RetrievalError> {
    if answers.iter().any(|answer| answer.len() != byte_count) {
        return Err(RetrievalError::CorruptRow);
    }
    let mut rows = vec![0; byte_count];
    for answer in answers {
        for (byte, share) in rows.iter_mut().zip(answer) {
            *byte ^= share;
        }
    }
    Ok(rows)
}
