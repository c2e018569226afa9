//! The published constants, and their rewriting into sparse partial rounds.

use std::array::from_fn;

use blstrs::Scalar;
use ff::Field;

use super::grain::Grain;
use super::{FULL_ROUND_COUNT, PARTIAL_ROUND_COUNT, State, WIDTH};

/// The number of state elements that bypass the S-box in a partial round.
const TAIL: usize = WIDTH - 1;
const HALF_FULL_ROUND_COUNT: usize = FULL_ROUND_COUNT / 2;

pub(super) type Matrix<const N: usize> = [[Scalar; N]; N];

/// The constants in the form that the Poseidon paper specifies.
pub(super) struct PublishedParameters {
    pub(super) round_constants: [State; FULL_ROUND_COUNT + PARTIAL_ROUND_COUNT],
    pub(super) mds: Matrix<WIDTH>,
}

impl PublishedParameters {
    pub(super) fn generate() -> Self {
        let mut grain = Grain::new();
        let round_constants = from_fn(|_| from_fn(|_| grain.sample_with_rejection()));
        let xs: State = from_fn(|_| grain.sample_with_reduction());
        let ys: State = from_fn(|_| grain.sample_with_reduction());
        Self {
            round_constants,
            mds: xs.map(|x| ys.map(|y| invert_nonzero(x + y))),
        }
    }
}

/// A partial round whose matrix is the identity outside its first row and first column.
pub(super) struct SparseRound {
    pub(super) constant: Scalar,
    pub(super) first_row: State,
    pub(super) first_column: [Scalar; TAIL],
}

/// An equivalent form of [`PublishedParameters`] with 9 instead of 25 matrix multiplications in
/// each partial round. Every S-box receives the same input in both forms.
pub(super) struct SparseParameters {
    pub(super) mds: Matrix<WIDTH>,
    pub(super) initial_constants: [State; HALF_FULL_ROUND_COUNT],
    pub(super) partial_rounds: [SparseRound; PARTIAL_ROUND_COUNT],
    /// Maps the last four state elements back to the standard basis after the partial rounds.
    pub(super) tail_basis: Matrix<TAIL>,
    pub(super) final_constants: [State; HALF_FULL_ROUND_COUNT],
}

impl SparseParameters {
    /// Two linear operations commute with a partial round's S-box and are therefore deferred:
    /// adding constants to the tail, and multiplying the tail by the lower right block of `mds`.
    pub(super) fn derive(published: &PublishedParameters) -> Self {
        let mds = published.mds;
        let (initial_constants, rest) = published.round_constants.split_at(HALF_FULL_ROUND_COUNT);
        let (partial_constants, final_constants) = rest.split_at(PARTIAL_ROUND_COUNT);

        let block: Matrix<TAIL> = from_fn(|row| from_fn(|column| mds[row + 1][column + 1]));
        let block_inverse = invert_matrix(block);
        let mut tail_basis = build_identity();
        let mut first_column = from_fn(|row| mds[row + 1][0]);
        let mut deferred = [Scalar::ZERO; WIDTH];

        let partial_rounds = from_fn(|round| {
            let mut constants: State = from_fn(|i| partial_constants[round][i] + deferred[i]);
            let constant = std::mem::take(&mut constants[0]);
            deferred = multiply_vector(&mds, &constants);

            let columns = transpose_matrix(&tail_basis);
            let row_tail = multiply_vector(&columns, &from_fn(|i| mds[0][i + 1]));
            tail_basis = block.map(|row| multiply_vector(&columns, &row));
            first_column = multiply_vector(&block_inverse, &first_column);
            SparseRound {
                constant,
                first_row: from_fn(|i| if i == 0 { mds[0][0] } else { row_tail[i - 1] }),
                first_column,
            }
        });

        let mut final_constants: [State; HALF_FULL_ROUND_COUNT] = from_fn(|i| final_constants[i]);
        final_constants[0] = from_fn(|i| final_constants[0][i] + deferred[i]);
        Self {
            mds,
            initial_constants: from_fn(|round| initial_constants[round]),
            partial_rounds,
            tail_basis,
            final_constants,
        }
    }
}

#[inline]
pub(super) fn compute_dot_product<const N: usize>(a: &[Scalar; N], b: &[Scalar; N]) -> Scalar {
    let mut sum = a[0] * b[0];
    for index in 1..N {
        sum += a[index] * b[index];
    }
    sum
}

#[inline]
pub(super) fn multiply_vector<const N: usize>(
    matrix: &Matrix<N>,
    vector: &[Scalar; N],
) -> [Scalar; N] {
    from_fn(|row| compute_dot_product(&matrix[row], vector))
}

pub(super) fn transpose_matrix<const N: usize>(matrix: &Matrix<N>) -> Matrix<N> {
    from_fn(|row| from_fn(|column| matrix[column][row]))
}

fn build_identity<const N: usize>() -> Matrix<N> {
    from_fn(|row| from_fn(|column| Scalar::from(u64::from(row == column))))
}

/// Gauss-Jordan elimination. The matrices are constants, and none of them has a zero pivot.
pub(super) fn invert_matrix<const N: usize>(mut matrix: Matrix<N>) -> Matrix<N> {
    let mut inverse = build_identity();
    for pivot in 0..N {
        let scale = invert_nonzero(matrix[pivot][pivot]);
        matrix[pivot] = matrix[pivot].map(|entry| entry * scale);
        inverse[pivot] = inverse[pivot].map(|entry| entry * scale);
        for row in (0..N).filter(|row| *row != pivot) {
            let factor = matrix[row][pivot];
            matrix[row] = from_fn(|i| matrix[row][i] - factor * matrix[pivot][i]);
            inverse[row] = from_fn(|i| inverse[row][i] - factor * inverse[pivot][i]);
        }
    }
    inverse
}

fn invert_nonzero(element: Scalar) -> Scalar {
    element
        .invert()
        .expect("the published Cauchy matrix has no zero denominator or minor")
}
