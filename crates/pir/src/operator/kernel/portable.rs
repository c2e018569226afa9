//! The kernel without intrinsics. Its functions are inlined into callers with wider vectors.
//!
//! For many sums it computes all 16 combinations of each 4 rows once (the method of Four Russians),
//! so that a sum then costs one XOR for 4 rows, from the L1 cache.

use std::hint::black_box;

use super::{LINE_SIZE, RowSum};

/// The rows that are processed at once.
const WORD_ROW_COUNT: usize = u32::BITS as usize;
/// The most bytes of a row that are processed at once.
const MAX_COLUMN_SIZE: usize = 4 * LINE_SIZE;
const GROUP_ROW_COUNT: usize = 4;
const GROUP_COUNT: usize = WORD_ROW_COUNT / GROUP_ROW_COUNT;
/// The combinations take 120 XORs, and save 8 for each sum.
const MIN_COMBINED_SUM_COUNT: usize = 16;

/// The sums are computed in chunks of columns that stay in the L2 cache for all rows.
const MAX_PRODUCT_BYTES: usize = 256 << 10;

/// One column of one sum.
#[derive(Clone)]
#[repr(align(64))]
struct Product([u8; MAX_COLUMN_SIZE]);

#[repr(align(64))]
struct Combinations([u8; (MAX_COLUMN_SIZE << GROUP_ROW_COUNT) * GROUP_COUNT]);

/// See [`super::accumulate_rows`].
#[inline(always)]
pub fn accumulate_rows(rows: &[&[u8]], sums: &mut [RowSum]) {
    let Some(row_size) = sums.first().map(|sum| sum.sum.len()) else {
        return;
    };
    let (buffer, mut products) = (&mut Combinations([0; _]), Vec::new());
    let column_count = MAX_PRODUCT_BYTES / MAX_COLUMN_SIZE / sums.len();
    let chunk_size = column_count.max(1) * MAX_COLUMN_SIZE;
    let words = (0..rows.len().div_ceil(WORD_ROW_COUNT)).flat_map(|index| {
        (sums.iter()).map(move |sum| u32::from_le_bytes(sum.selection.as_chunks().0[index]))
    });
    let words = Vec::from_iter(words);
    for start in (0..row_size).step_by(chunk_size) {
        let chunk = start..row_size.min(start + chunk_size);
        let offsets = chunk.clone().step_by(MAX_COLUMN_SIZE);
        products.clear();
        products.resize(offsets.len() * sums.len(), Product([0; _]));
        for (rows, words) in rows.chunks(WORD_ROW_COUNT).zip(words.chunks(sums.len())) {
            // Reading the rows in order loads them into the L2 cache faster than 32 strided streams do.
            for row in rows {
                let lines = row
                    .get(chunk.clone())
                    .unwrap_or_default()
                    .as_chunks::<LINE_SIZE>()
                    .0;
                black_box(lines.iter().fold(0, |sum, line| sum ^ line[0]));
            }
            for (offset, products) in offsets.clone().zip(products.chunks_mut(sums.len())) {
                match row_size - offset {
                    64 => accumulate_column::<64>(rows, words, offset, products, buffer),
                    128 => accumulate_column::<128>(rows, words, offset, products, buffer),
                    192 => accumulate_column::<192>(rows, words, offset, products, buffer),
                    _ => {
                        accumulate_column::<MAX_COLUMN_SIZE>(rows, words, offset, products, buffer)
                    }
                }
            }
        }
        let sum_count = sums.len();
        for (index, RowSum { sum, .. }) in sums.iter_mut().enumerate() {
            let columns = sum[chunk.clone()].chunks_mut(MAX_COLUMN_SIZE);
            for (column, product) in columns.zip(products[index..].iter().step_by(sum_count)) {
                (column.iter_mut().zip(&product.0)).for_each(|(byte, other)| *byte ^= other);
            }
        }
    }
}

#[inline(always)]
fn xor_columns<const SIZE: usize>(mut left: [u8; SIZE], right: &[u8; SIZE]) -> [u8; SIZE] {
    for index in 0..SIZE {
        left[index] ^= right[index];
    }
    left
}

#[inline(always)]
fn get_column<'a, const SIZE: usize>(
    rows: &[&'a [u8]],
    index: usize,
    offset: usize,
) -> &'a [u8; SIZE] {
    let column = rows
        .get(index)
        .and_then(|row| row.get(offset..)?.first_chunk());
    column.unwrap_or(&[0; SIZE])
}

/// Adds `SIZE` bytes from `offset` of `rows` to each of `products`, whose selection is one of `words`.
#[inline(always)]
fn accumulate_column<const SIZE: usize>(
    rows: &[&[u8]],
    words: &[u32],
    offset: usize,
    products: &mut [Product],
    buffer: &mut Combinations,
) {
    let columns = buffer.0.as_chunks_mut::<SIZE>().0;
    let groups = &mut columns.as_chunks_mut::<{ 1 << GROUP_ROW_COUNT }>().0[..GROUP_COUNT];
    let is_combined = words.len() >= MIN_COMBINED_SUM_COUNT;
    let targets = (words.iter().zip(products))
        .filter_map(|(&bits, product)| Some((bits, product.0.first_chunk_mut::<SIZE>()?)));
    if !is_combined {
        for (mut bits, target) in targets {
            let mut column = *target;
            while bits != 0 {
                column = xor_columns(
                    column,
                    get_column(rows, bits.trailing_zeros() as usize, offset),
                );
                bits &= bits - 1;
            }
            *target = column;
        }
        return;
    }
    for (group_index, group) in groups.iter_mut().enumerate() {
        group[0] = [0; SIZE];
        for bit in 0..GROUP_ROW_COUNT {
            let column = *get_column(rows, group_index * GROUP_ROW_COUNT + bit, offset);
            for subset in 0..1 << bit {
                group[subset | 1 << bit] = xor_columns(column, &group[subset]);
            }
        }
    }
    for (bits, target) in targets {
        let mut column = *target;
        for (group_index, group) in groups.iter().enumerate() {
            let subset = (bits as usize >> (group_index * GROUP_ROW_COUNT)) % group.len();
            column = xor_columns(column, &group[subset]);
        }
        *target = column;
    }
}
