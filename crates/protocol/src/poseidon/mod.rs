//! The Poseidon hash over the BLS12-381 scalar field.
//!
//! The permutation is the published instance `poseidonperm_x5_255_5`: S-box x^5, width 5, 8 full
//! and 60 partial rounds. A hash is one permutation of `[domain tag, inputs padded with 0]`.

mod grain;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod parameters;
mod portable;

use std::array::from_fn;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;

use parameters::{PublishedParameters, SparseParameters, compute_dot_product, multiply_vector};

/// The number of field elements in the state.
pub const WIDTH: usize = 5;
/// The index of the state element that is the hash output.
pub const OUTPUT_INDEX: usize = 1;
/// The number of S-box evaluations in one permutation.
pub const SBOX_COUNT: usize = FULL_ROUND_COUNT * WIDTH + PARTIAL_ROUND_COUNT;

const FULL_ROUND_COUNT: usize = 8;
const PARTIAL_ROUND_COUNT: usize = 60;
/// The modulus p, least significant word first.
const MODULUS_WORDS: [u64; 4] = [
    0xffff_ffff_0000_0001,
    0x53bd_a402_fffe_5bfe,
    0x3339_d808_09a1_d805,
    0x73ed_a753_299d_7d48,
];

/// The state of the permutation.
pub type State = [Scalar; WIDTH];

static PARAMETERS: LazyLock<SparseParameters> =
    LazyLock::new(|| SparseParameters::derive(&PublishedParameters::generate()));

/// One use of the hash. Each domain has one fixed arity, so zero padding is unambiguous.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    /// `ak` from `ask`.
    SpendAuthority = 1,
    /// An owner from `ak`, `nk` and a diversifier.
    Owner = 2,
    /// The inner hash of a note commitment.
    NoteOwners = 3,
    /// A note commitment.
    NoteCommitment = 4,
    /// The value that makes a note unique.
    Rho = 5,
    /// A nullifier.
    Nullifier = 6,
    /// An inner node of a batch tree.
    BatchNode = 7,
    /// An inner node of a local tree or the receipt tree.
    TreeNode = 8,
    /// A leaf of a local tree or the receipt tree.
    Leaf = 9,
    /// An anchor.
    Anchor = 10,
}

impl Domain {
    /// Returns the value of the capacity element, `state[0]`.
    pub fn to_tag(self) -> Scalar {
        Scalar::from(self as u64)
    }
}

/// Hashes up to four field elements.
pub fn hash<const N: usize>(domain: Domain, inputs: [Scalar; N]) -> Scalar {
    compute_output(&create_state(domain, inputs))
}

/// Returns the [`hash`] of each of `inputs`. On a CPU with IFMA that is up to 3 times faster.
pub fn hash_each<const N: usize>(
    domain: Domain,
    inputs: impl Iterator<Item = [Scalar; N]>,
) -> Vec<Scalar> {
    let states = Vec::from_iter(inputs.map(|inputs| create_state(domain, inputs)));
    let mut outputs = Vec::with_capacity(states.len());
    #[cfg(target_arch = "x86_64")]
    {
        let chunks = states.chunks(ifma::parallel::LANE_COUNT);
        outputs.extend(chunks.map_while(ifma::parallel::compute_outputs).flatten());
    }
    outputs.extend(states[outputs.len()..].iter().map(compute_output));
    outputs
}

fn create_state<const N: usize>(domain: Domain, inputs: [Scalar; N]) -> State {
    const { assert!(N < WIDTH, "a hash has at most 4 inputs") };
    let mut state = [Scalar::ZERO; WIDTH];
    state[0] = domain.to_tag();
    state[1..=N].copy_from_slice(&inputs);
    state
}

fn compute_output(state: &State) -> Scalar {
    #[cfg(target_arch = "x86_64")]
    if let Some(output) = ifma::compute_output(state) {
        return output;
    }
    portable::compute_output(state)
}

/// Runs the linear layers of the permutation and calls `sbox` for each of the [`SBOX_COUNT`]
/// S-boxes, in order. The circuit uses it to constrain the same function that [`hash`] computes.
pub fn permute_with_sbox(mut state: State, mut sbox: impl FnMut(Scalar) -> Scalar) -> State {
    let parameters = &*PARAMETERS;
    for constants in &parameters.initial_constants {
        state = multiply_vector(&parameters.mds, &from_fn(|i| sbox(state[i] + constants[i])));
    }
    for round in &parameters.partial_rounds {
        let head = sbox(state[0] + round.constant);
        state[0] = head;
        state[0] = compute_dot_product(&round.first_row, &state);
        for (element, coefficient) in state[1..].iter_mut().zip(&round.first_column) {
            *element += head * coefficient;
        }
    }
    let tail = multiply_vector(&parameters.tail_basis, &from_fn(|i| state[i + 1]));
    state[1..].copy_from_slice(&tail);
    for constants in &parameters.final_constants {
        state = multiply_vector(&parameters.mds, &from_fn(|i| sbox(state[i] + constants[i])));
    }
    state
}

#[inline]
fn apply_sbox(input: Scalar) -> Scalar {
    input.square().square() * input
}

/// Returns the integer value of `element`, least significant word first.
fn convert_to_words(element: &Scalar) -> [u64; 4] {
    let bytes = element.to_bytes_le();
    from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The output of `poseidonperm_x5_255_5` for `[0, 1, 2, 3, 4]`, from the authors' test vectors.
    const REFERENCE_OUTPUT: [&str; WIDTH] = [
        "2a918b9c9f9bd7bb509331c81e297b5707f6fc7393dcee1b13901a0b22202e18",
        "65ebf8671739eeb11fb217f2d5c5bf4a0c3f210e3f3cd3b08b5db75675d797f7",
        "2cc176fc26bc70737a696a9dfd1b636ce360ee76926d182390cdb7459cf585ce",
        "4dc4e29d283afd2a491fe6aef122b9a968e74eff05341f3cc23fda1781dcb566",
        "03ff622da276830b9451b88b85e6184fd6ae15c8ab3ee25a5667be8592cce3b1",
    ];

    fn permute_dense(published: &PublishedParameters, mut state: State) -> State {
        let partial_rounds = FULL_ROUND_COUNT / 2..FULL_ROUND_COUNT / 2 + PARTIAL_ROUND_COUNT;
        for (round, constants) in published.round_constants.iter().enumerate() {
            for (index, element) in state.iter_mut().enumerate() {
                *element += constants[index];
                if index == 0 || !partial_rounds.contains(&round) {
                    *element = apply_sbox(*element);
                }
            }
            state = multiply_vector(&published.mds, &state);
        }
        state
    }

    #[test]
    fn permutation_reproduces_reference_vector() {
        let output = permute_with_sbox(from_fn(|i| Scalar::from(i as u64)), apply_sbox);
        assert_eq!(
            output.map(|element| hex::encode(element.to_bytes_be())),
            REFERENCE_OUTPUT
        );
    }

    #[test]
    fn sparse_rounds_equal_dense_rounds() {
        let published = PublishedParameters::generate();
        let mut state = [Scalar::ZERO; WIDTH];
        for _ in 0..16 {
            let expected = permute_dense(&published, state);
            state = permute_with_sbox(state, apply_sbox);
            assert_eq!(state, expected);
        }
    }

    #[test]
    fn all_implementations_equal_the_permutation_on_blst() {
        let edge_values = [
            Scalar::ZERO,
            Scalar::ONE,
            -Scalar::ONE,
            Scalar::from(u64::MAX),
        ];
        let mut inputs: Vec<[Scalar; 4]> = (0..256)
            .map(|digits| from_fn(|index| edge_values[digits >> (2 * index) & 3]))
            .collect();
        let mut element = Scalar::from(7);
        inputs.resize_with(4096, || {
            from_fn(|_| {
                element = element.square() + Scalar::ONE;
                element
            })
        });
        let mut outputs = Vec::new();
        for &[a, b, c, d] in &inputs {
            let state = [Domain::Leaf.to_tag(), a, b, c, d];
            let expected = permute_with_sbox(state, apply_sbox);
            assert_eq!(portable::compute_output(&state), expected[OUTPUT_INDEX]);
            assert_eq!(hash(Domain::Leaf, [a, b, c, d]), expected[OUTPUT_INDEX]);
            outputs.push(expected[OUTPUT_INDEX]);
        }
        for count in (0..=17).chain([inputs.len()]) {
            let hashes = hash_each(Domain::Leaf, inputs[..count].iter().copied());
            assert!(hashes == outputs[..count], "count={count}");
        }
    }

    #[test]
    fn hash_permutes_tag_and_padded_inputs() {
        let state = [Domain::Rho as u64, 7, 8, 9, 0].map(Scalar::from);
        let expected = permute_dense(&PublishedParameters::generate(), state)[1];
        let inputs = [7, 8, 9].map(Scalar::from);
        assert_eq!(hash(Domain::Rho, inputs), expected);
        assert_ne!(hash(Domain::Nullifier, inputs), expected);
    }
}
