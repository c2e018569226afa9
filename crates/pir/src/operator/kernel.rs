//! XORs the selected ones of up to 32 rows into many sums.
//!
//! For many sums it computes all 16 combinations of each 4 rows once (the method of Four Russians),
//! so that a sum then costs one XOR for 4 rows, from the L1 cache.

use std::hint::black_box;

use crate::shape::WORD_RUN_COUNT;

/// The bytes of a row that are processed at once. Every row size is a multiple of it.
pub(super) const COLUMN_SIZE: usize = 256;
const CACHE_LINE_SIZE: usize = 64;
const GROUP_ROW_COUNT: usize = 4;
const GROUP_COUNT: usize = WORD_RUN_COUNT / GROUP_ROW_COUNT;
/// The combinations take 120 XORs, and save 8 for each sum.
const MIN_COMBINED_SUM_COUNT: usize = 16;

type Column = [u8; COLUMN_SIZE];
/// A row that the table lacks is empty.
pub(super) type RowBlock<'a> = [&'a [u8]; WORD_RUN_COUNT];

#[repr(align(64))]
struct Combinations([[Column; 1 << GROUP_ROW_COUNT]; GROUP_COUNT]);

/// A sum, and one bit for each row that is XORed into it.
pub(super) struct RowSum<'a> {
    pub selection: u32,
    pub sum: &'a mut [u8],
}

/// XORs each of `rows` into every sum that selects it.
pub(super) fn accumulate_rows(rows: &RowBlock, sums: &mut [RowSum]) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    {
        #[target_feature(enable = "avx512f")]
        fn accumulate_avx512(rows: &RowBlock, sums: &mut [RowSum]) {
            accumulate_portable(rows, sums);
        }
        #[target_feature(enable = "avx2")]
        fn accumulate_avx2(rows: &RowBlock, sums: &mut [RowSum]) {
            accumulate_portable(rows, sums);
        }
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the CPU has the function's target feature.
            return unsafe { accumulate_avx512(rows, sums) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the function's target feature.
            return unsafe { accumulate_avx2(rows, sums) };
        }
    }
    accumulate_portable(rows, sums);
}

#[inline(always)]
fn xor_columns(mut left: Column, right: &Column) -> Column {
    for index in 0..COLUMN_SIZE {
        left[index] ^= right[index];
    }
    left
}

#[inline(always)]
fn get_column(row: &[u8], column_index: usize) -> &Column {
    row.as_chunks()
        .0
        .get(column_index)
        .unwrap_or(&[0; COLUMN_SIZE])
}

#[inline(always)]
fn accumulate_portable(rows: &RowBlock, sums: &mut [RowSum]) {
    // Reading the rows in order loads them into the L2 cache faster than 32 strided streams do.
    for row in rows {
        let cache_lines = row.as_chunks::<CACHE_LINE_SIZE>().0;
        black_box(cache_lines.iter().fold(0, |sum, line| sum ^ line[0]));
    }
    if sums.len() >= MIN_COMBINED_SUM_COUNT {
        return accumulate_combinations(rows, sums);
    }
    for RowSum { selection, sum } in sums {
        for (column_index, target) in sum.as_chunks_mut::<COLUMN_SIZE>().0.iter_mut().enumerate() {
            let (mut column, mut bits) = (*target, *selection);
            while bits != 0 {
                column = xor_columns(
                    column,
                    get_column(rows[bits.trailing_zeros() as usize], column_index),
                );
                bits &= bits - 1;
            }
            *target = column;
        }
    }
}

#[inline(always)]
fn accumulate_combinations(rows: &RowBlock, sums: &mut [RowSum]) {
    let mut combinations = Combinations([[[0; COLUMN_SIZE]; 1 << GROUP_ROW_COUNT]; GROUP_COUNT]);
    for column_index in 0..sums[0].sum.len() / COLUMN_SIZE {
        for (group_index, group) in combinations.0.iter_mut().enumerate() {
            for bit in 0..GROUP_ROW_COUNT {
                let column = *get_column(rows[group_index * GROUP_ROW_COUNT + bit], column_index);
                for subset in 0..1 << bit {
                    group[subset | 1 << bit] = xor_columns(column, &group[subset]);
                }
            }
        }
        for RowSum { selection, sum } in sums.iter_mut() {
            let target = &mut sum.as_chunks_mut::<COLUMN_SIZE>().0[column_index];
            let mut column = *target;
            for (group_index, group) in combinations.0.iter().enumerate() {
                let subset = (*selection as usize >> (group_index * GROUP_ROW_COUNT)) % group.len();
                column = xor_columns(column, &group[subset]);
            }
            *target = column;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::table::xor_into;

    #[test]
    fn every_kernel_equals_a_row_by_row_sum() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for accumulate in [accumulate_rows, accumulate_portable] {
            for (row_count, sum_count) in [(1, 1), (32, 15), (32, 16), (19, 40)] {
                let rows: Vec<[u8; 768]> = (0..row_count).map(|_| rng.random()).collect();
                let block = std::array::from_fn(|index| rows.get(index).map_or(&[][..], |row| row));
                let mut actual: Vec<(u32, [u8; 768])> =
                    (0..sum_count).map(|_| rng.random()).collect();
                let mut expected = actual.clone();
                for (selection, sum) in &mut expected {
                    let indexes = (0..row_count).filter(|index| *selection >> index & 1 == 1);
                    indexes.for_each(|index| xor_into(sum, &rows[index]));
                }
                let sums = actual.iter_mut().map(|(selection, sum)| RowSum {
                    selection: *selection,
                    sum,
                });
                accumulate(&block, &mut sums.collect::<Vec<_>>());
                assert_eq!(actual, expected);
            }
        }
    }
}
