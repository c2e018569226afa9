//! XORs the selected rows of a block into many sums, with the fastest method that the CPU has.

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod gfni;
mod portable;
mod slices;

use std::ops::Range;

use rayon::prelude::*;

pub(super) use self::slices::{RowSlice, SLICE_SUM_COUNT, slice_selections};

/// The most rows of one call of [`accumulate_rows`].
pub(super) const BLOCK_ROW_COUNT: usize = 512;
/// Every row size is a multiple of this.
pub(super) const LINE_SIZE: usize = 64;

/// Row `i` of a block is bit `i % 8` of byte `i / 8`.
pub(super) type BlockSelection = [u8; BLOCK_ROW_COUNT / 8];

/// A sum, and the rows that are XORed into it.
pub(super) struct RowSum<'a> {
    pub selection: BlockSelection,
    pub sum: &'a mut [u8],
}

/// XORs each of `rows` into every sum that selects it. A row has the size of the sums, or is empty
/// if the table lacks it.
#[allow(unsafe_code)]
pub(super) fn accumulate_rows(rows: &[&[u8]], sums: &mut [RowSum]) {
    #[cfg(target_arch = "x86_64")]
    if sums.len() >= gfni::MIN_SUM_COUNT && gfni::is_supported() {
        // SAFETY: the CPU has the function's target features.
        return unsafe { gfni::accumulate_rows(rows, sums) };
    }
    run_vectorized(
        #[inline(always)]
        || portable::accumulate_rows(rows, sums),
    );
}

/// Runs `task`, which must be inlined, with the widest vectors that the CPU has.
#[allow(unsafe_code)]
pub(super) fn run_vectorized(task: impl FnOnce()) {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn run_avx512(task: impl FnOnce()) {
            task();
        }
        #[target_feature(enable = "avx2")]
        fn run_avx2(task: impl FnOnce()) {
            task();
        }
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the CPU has the function's target feature.
            return unsafe { run_avx512(task) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the function's target feature.
            return unsafe { run_avx2(task) };
        }
    }
    task();
}

/// Starts to load the line at `address`, which need not be valid, into the L2 cache.
#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has the instruction, and it never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    let _ = address;
}

/// Consecutive rows in the layout that suits the CPU's kernel, for a table that many passes read.
pub(super) struct PreparedRows {
    row_count: usize,
    row_size: usize,
    layout: RowLayout,
}

/// Each element has one block.
enum RowLayout {
    Plain(Vec<Vec<u8>>),
    #[cfg(target_arch = "x86_64")]
    Transposed(Vec<gfni::TransposedBlock>),
}

#[allow(unsafe_code)]
impl PreparedRows {
    /// `write_block` writes the rows with the given indexes to zeroed bytes. It runs on several threads.
    pub fn new(
        row_count: usize,
        row_size: usize,
        write_block: impl Fn(Range<usize>, &mut [u8]) + Sync,
    ) -> Self {
        let first_indexes = (0..row_count).into_par_iter().step_by(BLOCK_ROW_COUNT);
        let blocks = first_indexes.map(|first_index| {
            let indexes = first_index..row_count.min(first_index + BLOCK_ROW_COUNT);
            let mut block = vec![0; indexes.len() * row_size];
            write_block(indexes, &mut block);
            block
        });
        let layout = match () {
            #[cfg(target_arch = "x86_64")]
            () if gfni::is_supported() => {
                // SAFETY: the CPU has the function's target features.
                let blocks =
                    blocks.map(|block| unsafe { gfni::TransposedBlock::new(&block, row_size) });
                RowLayout::Transposed(blocks.collect())
            }
            () => RowLayout::Plain(blocks.collect()),
        };
        Self {
            row_count,
            row_size,
            layout,
        }
    }

    pub fn row_size(&self) -> usize {
        self.row_size
    }

    pub fn byte_count(&self) -> usize {
        self.row_count * self.row_size
    }

    /// Returns the XOR of the rows of each of the first `sum_count` selections, which is between 1 and
    /// [`SLICE_SUM_COUNT`]. `get_slice` takes the index of a row, and should be inlined.
    pub fn compute_sums(&self, sum_count: usize, get_slice: impl Fn(usize) -> RowSlice) -> Vec<u8> {
        let mut sums = vec![0; sum_count * self.row_size];
        let get_slice = |index| match index < self.row_count {
            true => get_slice(index),
            false => RowSlice::default(),
        };
        match &self.layout {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `new` has checked the function's target features.
            RowLayout::Transposed(blocks) => unsafe {
                gfni::compute_sums(blocks, get_slice, self.row_size, &mut sums);
            },
            RowLayout::Plain(blocks) => {
                for (block, first_index) in blocks.iter().zip((0..).step_by(BLOCK_ROW_COUNT)) {
                    let slices = std::array::from_fn(|index| get_slice(first_index + index));
                    let selections = slices::unslice_block(&slices, sum_count);
                    let sums = (selections.into_iter().zip(sums.chunks_mut(self.row_size)))
                        .map(|(selection, sum)| RowSum { selection, sum });
                    let rows = Vec::from_iter(block.chunks(self.row_size));
                    accumulate_rows(&rows, &mut Vec::from_iter(sums));
                }
            }
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::table::xor_into;

    fn generate_bytes(size: usize, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let mut bytes = vec![0; size];
        rng.fill_bytes(&mut bytes);
        bytes
    }

    fn get_bit(bytes: &[u8], index: usize) -> bool {
        bytes[index / 8] >> (index % 8) & 1 == 1
    }

    #[test]
    fn every_kernel_equals_a_row_by_row_sum() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let counts = [
            (0, 9),
            (1, 1),
            (32, 15),
            (32, 16),
            (19, 40),
            (300, 7),
            (512, 33),
            (5, 0),
        ];
        for row_size in [64, 320, 384, 448, 768, 2304] {
            for (row_count, sum_count) in counts {
                let rows =
                    Vec::from_iter((0..row_count).map(|index| {
                        generate_bytes(if index % 11 == 3 { 0 } else { row_size }, rng)
                    }));
                let initial: Vec<(BlockSelection, _)> = Vec::from_iter(
                    (0..sum_count).map(|_| (rng.random(), generate_bytes(row_size, rng))),
                );
                let mut expected = initial.clone();
                for (selection, sum) in &mut expected {
                    let indexes = (0..row_count).filter(|&index| get_bit(selection, index));
                    indexes.for_each(|index| xor_into(sum, &rows[index]));
                }
                for accumulate in [accumulate_rows, portable::accumulate_rows] {
                    let mut actual = initial.clone();
                    let sums = (actual.iter_mut()).map(|(selection, sum)| RowSum {
                        selection: *selection,
                        sum,
                    });
                    accumulate(
                        &Vec::from_iter(rows.iter().map(Vec::as_slice)),
                        &mut Vec::from_iter(sums),
                    );
                    assert!(
                        actual == expected,
                        "row_size={row_size} row_count={row_count}"
                    );
                }
            }
        }
    }

    #[test]
    fn prepared_rows_equal_a_row_by_row_sum() {
        let rng = &mut ChaCha8Rng::seed_from_u64(3);
        for (row_size, row_count, sum_count) in [
            (64, 0, 3),
            (64, 1, 1),
            (448, 512, 16),
            (1088, 513, 41),
            (2304, 1100, 8),
            (256, 1536, 512),
            (64, 700, 449),
        ] {
            let rows = generate_bytes(row_count * row_size, rng);
            let selections = Vec::from_iter((0..sum_count).map(|_| generate_bytes(448, rng)));
            // Row `index` has the bit `2 * index + 1` of each selection.
            let mut expected = vec![0; sum_count * row_size];
            for (selection, sum) in selections.iter().zip(expected.chunks_mut(row_size)) {
                (rows.chunks(row_size).enumerate())
                    .filter(|&(index, _)| get_bit(selection, 2 * index + 1))
                    .for_each(|(_, row)| xor_into(sum, row));
            }
            let targets = Vec::from_iter((0..row_count as u16).map(|index| (2 * index + 1, index)));
            let mut slices = vec![RowSlice::default(); row_count];
            let selections = Vec::from_iter(selections.iter().map(Vec::as_slice));
            slice_selections(&selections, &targets, &mut slices);
            let blocks = rows.chunks(BLOCK_ROW_COUNT * row_size).map(Vec::from);
            let plain = PreparedRows {
                row_count,
                row_size,
                layout: RowLayout::Plain(blocks.collect()),
            };
            let native = PreparedRows::new(row_count, row_size, |indexes, block| {
                block.copy_from_slice(&rows[indexes.start * row_size..indexes.end * row_size])
            });
            for prepared in [native, plain] {
                assert!(
                    prepared.compute_sums(sum_count, |index| slices[index]) == expected,
                    "row_size={row_size} row_count={row_count}"
                );
            }
        }
    }
}
