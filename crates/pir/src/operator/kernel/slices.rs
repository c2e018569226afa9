//! Selections in *bit-sliced* form, in which one XOR combines two rows of 512 selections.

use std::array;

use super::{BLOCK_ROW_COUNT, BlockSelection, LINE_SIZE, run_vectorized};

/// The selections of one [`RowSlice`].
pub const SLICE_SUM_COUNT: usize = 8 * LINE_SIZE;
const WORD_BIT_COUNT: usize = u64::BITS as usize;

/// Bit `i % 64` of word `i / 64` tells whether selection `i` has the row.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct RowSlice(pub [u64; 8]);

/// 8 matrices of 64 by 64 bits, one in each word.
type BitMatrices = [RowSlice; WORD_BIT_COUNT];

impl std::ops::BitXor for RowSlice {
    type Output = Self;

    #[inline(always)]
    fn bitxor(mut self, other: Self) -> Self {
        for index in 0..8 {
            self.0[index] ^= other.0[index];
        }
        self
    }
}

/// Exchanges the bits of `low` whose index has the bit `DISTANCE` with those of `high` that lack it.
#[inline(always)]
fn swap_bits<const DISTANCE: usize>(low: &mut RowSlice, high: &mut RowSlice) {
    let mask = u64::MAX / ((1 << DISTANCE) + 1);
    for index in 0..8 {
        let (first, second) = (low.0[index], high.0[index]);
        low.0[index] = first & mask | second << DISTANCE & !mask;
        high.0[index] = first >> DISTANCE & mask | second & !mask;
    }
}

/// Runs the 3 steps of a transposition whose distances are `A`, `B = 2A` and `C = 4A`, in registers.
#[inline(always)]
fn transpose_octet<const A: usize, const B: usize, const C: usize>(
    matrices: &mut BitMatrices,
    first_index: usize,
) {
    let mut rows: [RowSlice; 8] = array::from_fn(|index| matrices[first_index + index * A]);
    let [a, b, c, d, e, f, g, h] = &mut rows;
    swap_bits::<A>(a, b);
    swap_bits::<A>(c, d);
    swap_bits::<A>(e, f);
    swap_bits::<A>(g, h);
    swap_bits::<B>(a, c);
    swap_bits::<B>(b, d);
    swap_bits::<B>(e, g);
    swap_bits::<B>(f, h);
    swap_bits::<C>(a, e);
    swap_bits::<C>(b, f);
    swap_bits::<C>(c, g);
    swap_bits::<C>(d, h);
    for index in 0..8 {
        matrices[first_index + index * A] = rows[index];
    }
}

#[inline(always)]
fn transpose_matrices(matrices: &mut BitMatrices) {
    for index in 0..8 {
        transpose_octet::<1, 2, 4>(matrices, 8 * index);
    }
    for index in 0..8 {
        transpose_octet::<8, 16, 32>(matrices, index);
    }
}

/// For each `(row, index)` of `targets`, writes that row of `selections` to `slices[index]`. The rows
/// must ascend, and there are at most [`SLICE_SUM_COUNT`] selections of whole blocks.
pub fn slice_selections(selections: &[&[u8]], targets: &[(u16, u16)], slices: &mut [RowSlice]) {
    let get_block_index = |row: u16| usize::from(row) / BLOCK_ROW_COUNT;
    let mut words = [[RowSlice::default(); WORD_BIT_COUNT]; 8];
    run_vectorized(
        #[inline(always)]
        || {
            for targets in targets.chunk_by(|a, b| get_block_index(a.0) == get_block_index(b.0)) {
                let block_index = get_block_index(targets[0].0);
                let mut target_indexes = targets.iter().map(|&(_, index)| usize::from(index));
                for (matrices, selections) in
                    (words.iter_mut()).zip(selections.chunks(WORD_BIT_COUNT))
                {
                    for (row, selection) in matrices.iter_mut().zip(selections) {
                        let line = &selection.as_chunks::<LINE_SIZE>().0[block_index];
                        super::prefetch_line(line.as_ptr().wrapping_add(LINE_SIZE));
                        if let Some(index) = target_indexes.next() {
                            super::prefetch_line(slices.as_ptr().wrapping_add(index).cast());
                        }
                        row.0 =
                            array::from_fn(|index| u64::from_le_bytes(line.as_chunks().0[index]));
                    }
                    matrices[selections.len()..].fill(RowSlice::default());
                    transpose_matrices(matrices);
                }
                for &(row, index) in targets {
                    let row = usize::from(row) % BLOCK_ROW_COUNT;
                    let (bit_index, word_index) = (row % WORD_BIT_COUNT, row / WORD_BIT_COUNT);
                    slices[usize::from(index)].0 =
                        array::from_fn(|index| words[index][bit_index].0[word_index]);
                }
            }
        },
    );
}

/// Returns the first `sum_count` selections of `slices`, which are those of one block.
pub fn unslice_block(
    slices: &[RowSlice; BLOCK_ROW_COUNT],
    sum_count: usize,
) -> Vec<BlockSelection> {
    let mut selections = Vec::with_capacity(SLICE_SUM_COUNT);
    run_vectorized(
        #[inline(always)]
        || {
            for word_index in 0..sum_count.div_ceil(WORD_BIT_COUNT) {
                let mut matrices: BitMatrices = array::from_fn(|bit_index| {
                    RowSlice(array::from_fn(|index| {
                        slices[index * WORD_BIT_COUNT + bit_index].0[word_index]
                    }))
                });
                transpose_matrices(&mut matrices);
                for row in matrices {
                    let bytes = row.0.map(u64::to_le_bytes);
                    selections.push(bytes.as_flattened().as_chunks().0[0]);
                }
            }
        },
    );
    selections.truncate(sum_count);
    selections
}
