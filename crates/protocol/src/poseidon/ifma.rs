//! The permutation on AVX-512 IFMA, with one state element in each of the first 5 lanes. [`parallel`]
//! runs one permutation in each lane instead.
//!
//! An element has 5 limbs of 52 bits, in Montgomery form with R = 2^260, which is more than 35
//! times the modulus p. The reduced product of elements below a * p and b * p is below
//! (1 + a * b / 35) * p, so sums need no conditional subtraction. Nothing branches on the state.

pub(super) mod parallel;

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64, _mm512_and_si512, _mm512_madd52hi_epu64, _mm512_madd52lo_epu64,
    _mm512_mask_blend_epi64, _mm512_mask_reduce_add_epi64, _mm512_mask_set1_epi64,
    _mm512_permutexvar_epi64, _mm512_set1_epi64, _mm512_setzero_si512, _mm512_srli_epi64,
};
use std::array::from_fn;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;

use super::{MODULUS_WORDS, OUTPUT_INDEX, PARAMETERS, State, WIDTH, convert_to_words};

const LIMB_COUNT: usize = 5;
const LIMB_BITS: usize = 52;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const MODULUS: [u64; LIMB_COUNT] = split_words(MODULUS_WORDS);
/// -1 / p modulo 2^52.
const NEGATED_INVERSE: u64 = 0xffff_fffe_ffff_ffff & LIMB_MASK;
/// A partial round adds less than 1.1 * p to the tail, which is reduced this often.
const ROUNDS_PER_REDUCTION: usize = 10;
const HEAD_LANE: u8 = 1;
const STATE_LANES: u8 = (1 << WIDTH) - 1;

/// 8 elements, limb by limb. Limbs may exceed 52 bits until `normalize_limbs`.
type Vector = [__m512i; LIMB_COUNT];
/// A sum of products before its reduction.
type WideVector = [__m512i; 2 * LIMB_COUNT];
/// By column.
type Matrix = [Vector; WIDTH];

struct PartialRound {
    /// In the head lane.
    constant: Vector,
    first_row: Vector,
    first_column: Vector,
}

/// The parameters in Montgomery form.
struct Kernel {
    one: Vector,
    radix: Vector,
    /// The integer 1, by which a multiplication leaves Montgomery form.
    radix_inverse: Vector,
    mds: Matrix,
    initial_constants: Vec<Vector>,
    partial_rounds: Vec<PartialRound>,
    tail_basis: Matrix,
    final_constants: Vec<Vector>,
}

#[allow(unsafe_code)]
static KERNEL: LazyLock<Option<Kernel>> = LazyLock::new(|| {
    let is_supported =
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
    // SAFETY: the CPU has the target features of the function.
    is_supported.then(|| unsafe { Kernel::new() })
});

/// Returns the output element of the permutation of `state`, or `None` on a CPU without IFMA.
#[allow(unsafe_code)]
pub(super) fn compute_output(state: &State) -> Option<Scalar> {
    // SAFETY: a `Kernel` exists only if the CPU has the target features of its methods.
    (KERNEL.as_ref()).map(|kernel| unsafe { kernel.compute_output(state) })
}

const fn split_words([a, b, c, d]: [u64; 4]) -> [u64; LIMB_COUNT] {
    [
        a & LIMB_MASK,
        (a >> 52 | b << 12) & LIMB_MASK,
        (b >> 40 | c << 24) & LIMB_MASK,
        (c >> 28 | d << 36) & LIMB_MASK,
        d >> 16,
    ]
}

/// Loads the integer values of `elements`, not their Montgomery forms.
#[target_feature(enable = "avx512f")]
fn load_integers(elements: &[Scalar]) -> Vector {
    let mut vector = [_mm512_setzero_si512(); LIMB_COUNT];
    for (lane, element) in elements.iter().enumerate() {
        let words = convert_to_words(element);
        for (limbs, limb) in vector.iter_mut().zip(split_words(words)) {
            *limbs = _mm512_mask_set1_epi64(*limbs, 1 << lane, limb as i64);
        }
    }
    vector
}

/// The integer in `lane` must be normalized and at most p.
#[target_feature(enable = "avx512f")]
fn store_integer(vector: &Vector, lane: usize) -> Scalar {
    let [a, b, c, d, e] = vector.map(|limbs| _mm512_mask_reduce_add_epi64(1 << lane, limbs) as u64);
    let words = [
        a | b << 52,
        b >> 12 | c << 40,
        c >> 24 | d << 28,
        d >> 36 | e << 16,
    ];
    Scalar::from_u64s_le(&words).unwrap_or(Scalar::ZERO)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_vectors(mut a: Vector, b: &Vector) -> Vector {
    for index in 0..LIMB_COUNT {
        a[index] = _mm512_add_epi64(a[index], b[index]);
    }
    a
}

/// Takes `lanes` from `selected`, and the other lanes from `other`.
#[inline]
#[target_feature(enable = "avx512f")]
fn blend_lanes(lanes: u8, selected: &Vector, mut other: Vector) -> Vector {
    for index in 0..LIMB_COUNT {
        other[index] = _mm512_mask_blend_epi64(lanes, other[index], selected[index]);
    }
    other
}

#[inline]
#[target_feature(enable = "avx512f")]
fn broadcast_lane(mut vector: Vector, lane: usize) -> Vector {
    for limbs in &mut vector {
        *limbs = _mm512_permutexvar_epi64(_mm512_set1_epi64(lane as i64), *limbs);
    }
    vector
}

/// Carries the excess of each limb. The elements must be below R.
#[inline]
#[target_feature(enable = "avx512f")]
fn normalize_limbs(mut vector: Vector) -> Vector {
    for index in 1..LIMB_COUNT {
        let lower = vector[index - 1];
        vector[index] = _mm512_add_epi64(vector[index], _mm512_srli_epi64::<52>(lower));
        vector[index - 1] = _mm512_and_si512(lower, _mm512_set1_epi64(LIMB_MASK as i64));
    }
    vector
}

/// Adds `a * b`, both normalized, to `sum`.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn add_product(sum: &mut WideVector, a: &Vector, b: &Vector) {
    for (i, a) in a.iter().enumerate() {
        for (j, b) in b.iter().enumerate() {
            sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], *a, *b);
            sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], *a, *b);
        }
    }
}

/// Divides by R modulo p. The result is normalized.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn reduce_sum(mut sum: WideVector) -> Vector {
    let (zero, inverse) = (
        _mm512_setzero_si512(),
        _mm512_set1_epi64(NEGATED_INVERSE as i64),
    );
    for i in 0..LIMB_COUNT {
        let factor = _mm512_madd52lo_epu64(zero, sum[i], inverse);
        for (j, limb) in MODULUS.iter().enumerate() {
            let limb = _mm512_set1_epi64(*limb as i64);
            sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], factor, limb);
            // A separate high half keeps the next factor from waiting for two additions in a row.
            let high_half = _mm512_madd52hi_epu64(zero, factor, limb);
            sum[i + j + 1] = _mm512_add_epi64(sum[i + j + 1], high_half);
        }
        sum[i + 1] = _mm512_add_epi64(sum[i + 1], _mm512_srli_epi64::<52>(sum[i]));
    }
    normalize_limbs([sum[5], sum[6], sum[7], sum[8], sum[9]])
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply_lanes(a: &Vector, b: &Vector) -> Vector {
    let mut sum = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
    add_product(&mut sum, a, b);
    reduce_sum(sum)
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn apply_matrix(matrix: &Matrix, state: Vector) -> Vector {
    let mut sum = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
    for (lane, column) in matrix.iter().enumerate() {
        add_product(&mut sum, column, &broadcast_lane(state, lane));
    }
    reduce_sum(sum)
}

impl PartialRound {
    /// Takes 3 multiplications, because the linear layer uses the lanes that the S-box leaves free.
    /// With the tail below 13 * p, the head stays below 8 * p.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn apply_to(&self, state: Vector) -> Vector {
        let state = normalize_limbs(add_vectors(state, &self.constant));
        // x^2 in the head lane, and the row's products with the tail.
        let first = multiply_lanes(&state, &blend_lanes(HEAD_LANE, &state, self.first_row));
        // The column's products with x, and x^4 in the lanes after the state.
        let square = broadcast_lane(first, 0);
        let second = multiply_lanes(
            &blend_lanes(STATE_LANES, &self.first_column, square),
            &blend_lanes(STATE_LANES, &broadcast_lane(state, 0), square),
        );
        let column_products = multiply_lanes(&second, &broadcast_lane(second, WIDTH));
        let mut row_sum = broadcast_lane(first, 1);
        for lane in 2..WIDTH {
            row_sum = add_vectors(row_sum, &broadcast_lane(first, lane));
        }
        add_vectors(column_products, &blend_lanes(HEAD_LANE, &row_sum, state))
    }
}

impl Kernel {
    #[target_feature(enable = "avx512f")]
    fn new() -> Self {
        let parameters = &*PARAMETERS;
        let radix = Scalar::from(2).pow_vartime([(LIMB_COUNT * LIMB_BITS) as u64]);
        let load = |elements: State| load_integers(&elements.map(|element| element * radix));
        let load_matrix = |get_entry: &dyn Fn(usize, usize) -> Scalar| {
            from_fn(|column| load(from_fn(|row| get_entry(row, column))))
        };
        let partial_rounds = parameters.partial_rounds.iter().map(|round| PartialRound {
            constant: load(from_fn(|lane| {
                if lane == 0 {
                    round.constant
                } else {
                    Scalar::ZERO
                }
            })),
            first_row: load(round.first_row),
            first_column: load(from_fn(|lane| match lane {
                0 => round.first_row[0],
                _ => round.first_column[lane - 1],
            })),
        });
        Self {
            one: load([Scalar::ONE; WIDTH]),
            radix: load([radix; WIDTH]),
            radix_inverse: load_integers(&[Scalar::ONE; WIDTH]),
            mds: load_matrix(&|row, column| parameters.mds[row][column]),
            initial_constants: parameters.initial_constants.map(load).into(),
            partial_rounds: partial_rounds.collect(),
            tail_basis: load_matrix(&|row, column| match (row, column) {
                (0, 0) => Scalar::ONE,
                (0, _) | (_, 0) => Scalar::ZERO,
                _ => parameters.tail_basis[row - 1][column - 1],
            }),
            final_constants: parameters.final_constants.map(load).into(),
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compute_output(&self, state: &State) -> Scalar {
        let mut state = multiply_lanes(&load_integers(state), &self.radix);
        state = self.apply_full_rounds(state, &self.initial_constants);
        for rounds in self.partial_rounds.chunks(ROUNDS_PER_REDUCTION) {
            for round in rounds {
                state = round.apply_to(state);
            }
            state = multiply_lanes(&normalize_limbs(state), &self.one);
        }
        state =
            self.apply_full_rounds(apply_matrix(&self.tail_basis, state), &self.final_constants);
        store_integer(&multiply_lanes(&state, &self.radix_inverse), OUTPUT_INDEX)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn apply_full_rounds(&self, mut state: Vector, round_constants: &[Vector]) -> Vector {
        for constants in round_constants {
            let input = normalize_limbs(add_vectors(state, constants));
            let square = multiply_lanes(&input, &input);
            state = apply_matrix(
                &self.mds,
                multiply_lanes(&multiply_lanes(&square, &square), &input),
            );
        }
        state
    }
}
