//! XORs the selected rows of a table for many selections in one pass over its memory.
//!
//! For each 4 rows it computes all 16 combinations once (the method of Four Russians), so that a
//! selection then costs one XOR for 4 rows, from the L1 cache.

use std::hint::black_box;

/// The bytes of a row that are processed at once. Every row size is a multiple of it.
pub(crate) const STRIPE_SIZE: usize = 256;
/// The rows that one word of a selection covers.
pub(crate) const WORD_ROW_COUNT: usize = u32::BITS as usize;
const CACHE_LINE_SIZE: usize = 64;
const GROUP_ROW_COUNT: usize = 4;
const GROUP_COUNT: usize = WORD_ROW_COUNT / GROUP_ROW_COUNT;

type Stripe = [u8; STRIPE_SIZE];

#[repr(align(64))]
struct Combinations([[Stripe; 1 << GROUP_ROW_COUNT]; GROUP_COUNT]);

/// One selection of rows, with one bit for each, and the sum that they are XORed into.
pub(crate) struct RowSum<'a> {
    pub selection: &'a [u32],
    pub sum: &'a mut [u8],
}

/// XORs each row of `rows` into every sum that selects it.
pub(crate) fn accumulate_rows(rows: &[u8], row_size: usize, sums: &mut [RowSum]) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    {
        #[target_feature(enable = "avx512f")]
        fn accumulate_avx512(rows: &[u8], row_size: usize, sums: &mut [RowSum]) {
            accumulate_blocks(rows, row_size, sums);
        }
        #[target_feature(enable = "avx2")]
        fn accumulate_avx2(rows: &[u8], row_size: usize, sums: &mut [RowSum]) {
            accumulate_blocks(rows, row_size, sums);
        }
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the CPU has the function's target feature.
            return unsafe { accumulate_avx512(rows, row_size, sums) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the function's target feature.
            return unsafe { accumulate_avx2(rows, row_size, sums) };
        }
    }
    accumulate_blocks(rows, row_size, sums);
}

#[inline(always)]
fn xor_stripes(mut left: Stripe, right: &Stripe) -> Stripe {
    for index in 0..STRIPE_SIZE {
        left[index] ^= right[index];
    }
    left
}

#[inline(always)]
fn accumulate_blocks(rows: &[u8], row_size: usize, sums: &mut [RowSum]) {
    let mut combinations = Combinations([[[0; STRIPE_SIZE]; 1 << GROUP_ROW_COUNT]; GROUP_COUNT]);
    let stripe_count = row_size / STRIPE_SIZE;
    let stripes = rows.as_chunks::<STRIPE_SIZE>().0;
    for (word_index, block) in stripes.chunks(WORD_ROW_COUNT * stripe_count).enumerate() {
        // Reading a block in order loads it into the L2 cache faster than its 32 strided streams do.
        let cache_lines = block.as_flattened().as_chunks::<CACHE_LINE_SIZE>().0;
        black_box(cache_lines.iter().fold(0, |sum, line| sum ^ line[0]));
        for column in 0..stripe_count {
            for (group_index, group) in combinations.0.iter_mut().enumerate() {
                for bit in 0..GROUP_ROW_COUNT {
                    let row_index = group_index * GROUP_ROW_COUNT + bit;
                    let stripe = block.get(row_index * stripe_count + column);
                    let stripe = *stripe.unwrap_or(&[0; STRIPE_SIZE]);
                    for subset in 0..1 << bit {
                        group[subset | 1 << bit] = xor_stripes(stripe, &group[subset]);
                    }
                }
            }
            for RowSum { selection, sum } in sums.iter_mut() {
                let word = selection[word_index] as usize;
                let sum = &mut sum.as_chunks_mut::<STRIPE_SIZE>().0[column];
                let mut stripe = *sum;
                for (group_index, group) in combinations.0.iter().enumerate() {
                    let subset = (word >> (group_index * GROUP_ROW_COUNT)) % group.len();
                    stripe = xor_stripes(stripe, &group[subset]);
                }
                *sum = stripe;
            }
        }
    }
}
