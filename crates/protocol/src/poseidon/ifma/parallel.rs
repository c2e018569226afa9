//! Up to 8 permutations at once, with one vector for each state element and one permutation in each lane.
//!
//! No lane is idle and no product waits for another, so 8 permutations take as long as about 3 single ones.

use std::arch::x86_64::_mm512_setzero_si512;

use blstrs::Scalar;

use super::{
    KERNEL, Kernel, LIMB_COUNT, Matrix, OUTPUT_INDEX, PartialRound, ROUNDS_PER_REDUCTION, State,
    Vector, WIDTH, add_product, add_vectors, broadcast_lane, load_integers, multiply_lanes,
    normalize_limbs, reduce_sum, store_integer,
};

pub const LANE_COUNT: usize = 8;
/// Fewer permutations are faster one by one.
const MIN_STATE_COUNT: usize = 4;

/// By state index.
type States = [Vector; WIDTH];

/// Returns the output element of the permutation of each of at most [`LANE_COUNT`] `states`. Returns `None`
/// if they are too few, or the CPU has no IFMA.
#[allow(unsafe_code)]
pub fn compute_outputs(states: &[State]) -> Option<Vec<Scalar>> {
    let kernel = (KERNEL.as_ref()).filter(|_| states.len() >= MIN_STATE_COUNT)?;
    // SAFETY: a `Kernel` exists only if the CPU has the target features of the function.
    Some(unsafe { permute_states(kernel, states) })
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn permute_states(kernel: &Kernel, inputs: &[State]) -> Vec<Scalar> {
    let [one, radix, radix_inverse] =
        [kernel.one, kernel.radix, kernel.radix_inverse].map(|vector| broadcast_lane(vector, 0));
    let mut states: States = std::array::from_fn(|index| {
        let elements = Vec::from_iter(inputs.iter().map(|state| state[index]));
        multiply_lanes(&load_integers(&elements), &radix)
    });
    apply_full_rounds(&kernel.mds, &kernel.initial_constants, &mut states);
    for rounds in kernel.partial_rounds.chunks(ROUNDS_PER_REDUCTION) {
        for round in rounds {
            apply_partial_round(round, &mut states);
        }
        for element in &mut states[1..] {
            *element = multiply_lanes(element, &one);
        }
    }
    apply_matrix(&kernel.tail_basis, &mut states);
    apply_full_rounds(&kernel.mds, &kernel.final_constants, &mut states);
    let outputs = multiply_lanes(&states[OUTPUT_INDEX], &radix_inverse);
    Vec::from_iter((0..inputs.len()).map(|lane| store_integer(&outputs, lane)))
}

/// Adds the round constant in `lane` of `constants` to `element`, and applies the S-box.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn apply_sbox(element: Vector, constants: &Vector, lane: usize) -> Vector {
    let input = normalize_limbs(add_vectors(element, &broadcast_lane(*constants, lane)));
    let square = multiply_lanes(&input, &input);
    multiply_lanes(&multiply_lanes(&square, &square), &input)
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn apply_full_rounds(mds: &Matrix, round_constants: &[Vector], states: &mut States) {
    for constants in round_constants {
        for (index, element) in states.iter_mut().enumerate() {
            *element = apply_sbox(*element, constants, index);
        }
        apply_matrix(mds, states);
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn apply_matrix(matrix: &Matrix, states: &mut States) {
    let inputs = *states;
    for (row, output) in states.iter_mut().enumerate() {
        let mut sum = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for (column, input) in matrix.iter().zip(&inputs) {
            add_product(&mut sum, &broadcast_lane(*column, row), input);
        }
        *output = reduce_sum(sum);
    }
}

/// With the tail below 13 * p, the head stays below 3 * p.
#[target_feature(enable = "avx512f,avx512ifma")]
fn apply_partial_round(round: &PartialRound, states: &mut States) {
    let head = apply_sbox(states[0], &round.constant, 0);
    states[0] = head;
    let mut sum = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
    for (index, element) in states.iter().enumerate() {
        add_product(&mut sum, &broadcast_lane(round.first_row, index), element);
    }
    states[0] = reduce_sum(sum);
    for (index, element) in states.iter_mut().enumerate().skip(1) {
        let product = multiply_lanes(&broadcast_lane(round.first_column, index), &head);
        *element = normalize_limbs(add_vectors(*element, &product));
    }
}
