//! The permutation on 64-bit words, for CPUs without IFMA. Nothing branches on the state.
//!
//! A dot product has one reduction. In the partial rounds, the state is an affine function of the
//! last 4 S-box inputs and the last 5 S-box outputs, so a round is one dot product of 9 terms.

use std::array::from_fn;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;

use super::parameters::{
    Matrix, PublishedParameters, compute_dot_product, invert_matrix, multiply_vector,
    transpose_matrix,
};
use super::{
    FULL_ROUND_COUNT, MODULUS_WORDS, OUTPUT_INDEX, PARTIAL_ROUND_COUNT, State, WIDTH, apply_sbox,
    convert_to_words,
};

/// An integer, least significant word first. Elements are in Montgomery form with R = 2^256.
type Words = [u64; 4];

/// The S-box outputs of the last 5 rounds, then the inputs of the last 4, each oldest first.
type History<T> = [T; HISTORY_SIZE];

const HISTORY_SIZE: usize = 2 * WIDTH - 1;
const FIRST_PARTIAL_ROUND: usize = FULL_ROUND_COUNT / 2;
const LAST_PARTIAL_ROUND: usize = FIRST_PARTIAL_ROUND + PARTIAL_ROUND_COUNT - 1;
/// The first round whose history has only partial rounds.
const FIRST_RECURRENT_ROUND: usize = FIRST_PARTIAL_ROUND + WIDTH - 1;
const ROUND_COUNT: usize = FULL_ROUND_COUNT + PARTIAL_ROUND_COUNT;
/// -1 / p modulo 2^64.
const NEGATED_INVERSE: u64 = 0xffff_fffe_ffff_ffff;

/// Coefficients and constants have the factor 2^64 that [`sum_products`] removes.
struct Tables {
    /// Converts an integer to Montgomery form.
    radix: Words,
    mds: [[Words; WIDTH]; WIDTH],
    /// Maps the history of a partial round to the linear part of the next state.
    recurrence: [History<Words>; WIDTH],
    /// Entry `i` is the constant part of the state that round `i` takes, in double Montgomery form.
    constants: [[Words; WIDTH]; ROUND_COUNT + 1],
}

static TABLES: LazyLock<Tables> = LazyLock::new(Tables::derive);

/// Returns the output element of the permutation of `state`.
pub(super) fn compute_output(state: &State) -> Scalar {
    let tables = &*TABLES;
    let mut state: [Words; WIDTH] = from_fn(|index| {
        sum_products(
            &[tables.radix],
            &[convert_to_words(&state[index])],
            &tables.constants[0][index],
        )
    });
    let mut history = History::default();
    for (round, constants) in tables.constants[1..].iter().enumerate() {
        let input = state[0];
        for element in &mut state[..count_sboxes(round)] {
            *element = raise_to_fifth_power(element);
        }
        push_history(&mut history, input, state[0]);
        if is_recurrent(round) {
            let row_count = if round == LAST_PARTIAL_ROUND {
                WIDTH
            } else {
                1
            };
            for row in 0..row_count {
                state[row] = sum_products(&tables.recurrence[row], &history, &constants[row]);
            }
        } else {
            state = from_fn(|row| sum_products(&tables.mds[row], &state, &constants[row]));
        }
    }
    // The integer is at most p, and p stands for 0.
    let integer = multiply_words(&state[OUTPUT_INDEX], &[1, 0, 0, 0]);
    Scalar::from_u64s_le(&integer).unwrap_or(Scalar::ZERO)
}

impl Tables {
    fn derive() -> Self {
        let PublishedParameters {
            round_constants,
            mds,
        } = PublishedParameters::generate();
        let recurrence = derive_recurrence(&mds);
        // The constant parts are the same for every input, so one permutation reveals them.
        let mut constants: [State; ROUND_COUNT + 1] =
            from_fn(|round| round_constants.get(round).copied().unwrap_or_default());
        let (mut state, mut history) = (constants[0], History::default());
        for (round, constants) in constants[1..].iter_mut().enumerate() {
            let input = state[0];
            for element in &mut state[..count_sboxes(round)] {
                *element = apply_sbox(*element);
            }
            push_history(&mut history, input, state[0]);
            state = from_fn(|row| compute_dot_product(&mds[row], &state) + constants[row]);
            if is_recurrent(round) {
                *constants =
                    from_fn(|row| state[row] - compute_dot_product(&recurrence[row], &history));
            }
        }
        let [single, double] =
            [256 + 64, 512 + 64].map(|exponent| Scalar::from(2).pow_vartime([exponent]));
        let convert = |element: Scalar| convert_to_words(&(element * single));
        Self {
            radix: convert_to_words(&double),
            mds: mds.map(|row| row.map(convert)),
            recurrence: recurrence.map(|row| row.map(convert)),
            constants: constants
                .map(|row| row.map(|element| convert_to_words(&(element * double)))),
        }
    }
}

/// Without constants, 5 partial rounds are linear in their 5 S-box outputs and the 4 other elements
/// of their first state. Evaluates them on each unit vector, and eliminates those 4 elements.
fn derive_recurrence(mds: &Matrix<WIDTH>) -> [History<Scalar>; WIDTH] {
    let runs: [(History<Scalar>, State); HISTORY_SIZE] = from_fn(|unit_index| {
        let get_variable = |index: usize| Scalar::from(u64::from(index == unit_index));
        let mut state: State = from_fn(|index| get_variable(WIDTH - 1 + index));
        let mut history = History::default();
        for round in 0..WIDTH {
            let input = std::mem::replace(&mut state[0], get_variable(round));
            push_history(&mut history, input, state[0]);
            state = multiply_vector(mds, &state);
        }
        (history, state)
    });
    let histories = runs.map(|(history, _)| history);
    let inverse = transpose_matrix(&invert_matrix(transpose_matrix(&histories)));
    from_fn(|row| multiply_vector(&inverse, &runs.map(|(_, state)| state[row])))
}

fn count_sboxes(round: usize) -> usize {
    match round {
        FIRST_PARTIAL_ROUND..=LAST_PARTIAL_ROUND => 1,
        _ => WIDTH,
    }
}

fn is_recurrent(round: usize) -> bool {
    (FIRST_RECURRENT_ROUND..=LAST_PARTIAL_ROUND).contains(&round)
}

fn push_history<T: Copy>(history: &mut History<T>, input: T, output: T) {
    history.copy_within(1.., 0);
    (history[WIDTH - 1], history[HISTORY_SIZE - 1]) = (output, input);
}

/// `p / R < 0.453`. For `value < 1.001p`, the three results are below 1.46p, 1.97p and 1.9p.
fn raise_to_fifth_power(value: &Words) -> Words {
    let square = multiply_words(value, value);
    multiply_words(&multiply_words(&square, &square), value)
}

/// Returns `left * right / R` modulo `p`, as an integer below `p + left * right / R`, which must
/// be at most `R`.
#[inline(always)]
fn multiply_words(left: &Words, right: &Words) -> Words {
    reduce_products::<1, 4>(&[*left], &[*right], &[0; 4])
}

/// Returns `(left . right + constant) / (R * 2^64)` modulo `p`, as an integer below `1.001p`.
#[inline(never)]
fn sum_products<const N: usize>(left: &[Words; N], right: &[Words; N], constant: &Words) -> Words {
    reduce_products::<N, 5>(left, right, constant)
}

/// Montgomery multiplication by columns, which divides by `2^(64 * SHIFT)`. The result must fit.
#[inline(always)]
fn reduce_products<const N: usize, const SHIFT: usize>(
    left: &[Words; N],
    right: &[Words; N],
    constant: &Words,
) -> Words {
    let (mut quotient, mut result, mut column) = ([0; SHIFT], [0; 4], Column::default());
    macro_rules! sum_columns {
        ($($index:literal)*) => {$(
            let index: usize = $index;
            if index < SHIFT + 4 {
                column.add(constant.get(index).copied().unwrap_or(0).into());
                for (left, right) in left.iter().zip(right) {
                    column.add_products(left, right, index);
                }
                column.add_products(&quotient[..index.min(SHIFT)], &MODULUS_WORDS, index);
                if let Some(word) = quotient.get_mut(index) {
                    *word = column.0.wrapping_mul(NEGATED_INVERSE);
                    column.add_products(&[*word], &MODULUS_WORDS, 0);
                }
                if let Some(word) = result.get_mut(index.wrapping_sub(SHIFT)) {
                    *word = column.0;
                }
                column = Column(column.1, column.2, 0);
            }
        )*};
    }
    sum_columns!(0 1 2 3 4 5 6 7 8);
    debug_assert_eq!(column.0, 0, "the result has more than 256 bits");
    result
}

/// The sum of at most 64 products of words, least significant word first.
#[derive(Default)]
struct Column(u64, u64, u64);

impl Column {
    #[inline(always)]
    fn add(&mut self, value: u128) {
        let (low, carry) = self.0.overflowing_add(value as u64);
        let (middle, carry) = self.1.carrying_add((value >> 64) as u64, carry);
        *self = Self(low, middle, self.2.wrapping_add(carry.into()));
    }

    /// Adds the products of the words whose indexes sum to `index`.
    #[inline(always)]
    fn add_products(&mut self, left: &[u64], right: &Words, index: usize) {
        for (right_index, right) in right.iter().enumerate() {
            if let Some(left) = left.get(index.wrapping_sub(right_index)) {
                self.add(u128::from(*left) * u128::from(*right));
            }
        }
    }
}
