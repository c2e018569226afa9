//! XORs the selected rows of a block into many sums, with the fastest method that the CPU has.

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod gfni;
mod portable;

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
    {
        #[target_feature(enable = "avx512f")]
        fn accumulate_avx512(rows: &[&[u8]], sums: &mut [RowSum]) {
            portable::accumulate_rows(rows, sums);
        }
        #[target_feature(enable = "avx2")]
        fn accumulate_avx2(rows: &[&[u8]], sums: &mut [RowSum]) {
            portable::accumulate_rows(rows, sums);
        }
        if sums.len() >= gfni::MIN_SUM_COUNT && gfni::is_supported() {
            // SAFETY: the CPU has the function's target features.
            return unsafe { gfni::accumulate_rows(rows, sums) };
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
    portable::accumulate_rows(rows, sums);
}

/// Consecutive rows in the layout that suits the CPU's kernel, for a table that many passes read.
pub(super) struct PreparedRows {
    row_size: usize,
    layout: RowLayout,
}

enum RowLayout {
    Plain(Vec<u8>),
    #[cfg(target_arch = "x86_64")]
    Transposed(gfni::TransposedRows),
}

#[allow(unsafe_code)]
impl PreparedRows {
    pub fn new(rows: &[u8], row_size: usize) -> Self {
        #[cfg(target_arch = "x86_64")]
        if gfni::is_supported() {
            let rows = Vec::from_iter(rows.chunks(row_size));
            // SAFETY: the CPU has the function's target features.
            let layout =
                RowLayout::Transposed(unsafe { gfni::TransposedRows::new(&rows, row_size) });
            return Self { row_size, layout };
        }
        let layout = RowLayout::Plain(rows.to_vec());
        Self { row_size, layout }
    }

    /// Returns the XOR of the rows of each of `selections`, which have one element for each block.
    pub fn compute_sums(&self, selections: &[&[BlockSelection]]) -> Vec<u8> {
        let row_size = self.row_size;
        let mut sums = vec![0; selections.len() * row_size];
        match &self.layout {
            _ if selections.is_empty() => {}
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `new` has checked the function's target features.
            RowLayout::Transposed(rows) => unsafe { rows.compute_sums(selections, &mut sums) },
            RowLayout::Plain(rows) => {
                for (block_index, block) in rows.chunks(BLOCK_ROW_COUNT * row_size).enumerate() {
                    let sums = selections.iter().zip(sums.chunks_mut(row_size));
                    let sums = sums.map(|(blocks, sum)| RowSum {
                        selection: blocks[block_index],
                        sum,
                    });
                    let block = Vec::from_iter(block.chunks(row_size));
                    accumulate_rows(&block, &mut Vec::from_iter(sums));
                }
            }
        }
        sums
    }
}

/// Writes the bits of `selection` that `mask` has set to the start of `output`, in order.
#[allow(unsafe_code)]
pub(super) fn compress_selection(selection: &[u8], mask: &[u64], output: &mut [BlockSelection]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("popcnt") {
        #[target_feature(enable = "bmi2,popcnt")]
        fn compress_bmi2(selection: &[u8], mask: &[u64], output: &mut [BlockSelection]) {
            let extract_bits = |word, mask| std::arch::x86_64::_pext_u64(word, mask);
            portable::compress_selection(selection, mask, output, extract_bits);
        }
        // SAFETY: the CPU has the function's target features.
        return unsafe { compress_bmi2(selection, mask, output) };
    }
    portable::compress_selection(selection, mask, output, portable::extract_bits);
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
            (64, 5, 0),
        ] {
            let rows = generate_bytes(row_count * row_size, rng);
            let selections: Vec<[BlockSelection; 3]> =
                Vec::from_iter((0..sum_count).map(|_| rng.random()));
            let mut expected = vec![0; sum_count * row_size];
            for (selection, sum) in selections.iter().zip(expected.chunks_mut(row_size)) {
                (rows.chunks(row_size).enumerate())
                    .filter(|&(index, _)| get_bit(selection.as_flattened(), index))
                    .for_each(|(_, row)| xor_into(sum, row));
            }
            let selections = Vec::from_iter(selections.iter().map(|blocks| &blocks[..]));
            let plain = PreparedRows {
                row_size,
                layout: RowLayout::Plain(rows.clone()),
            };
            for prepared in [PreparedRows::new(&rows, row_size), plain] {
                assert!(
                    prepared.compute_sums(&selections) == expected,
                    "row_size={row_size} row_count={row_count}"
                );
            }
        }
    }

    #[test]
    fn every_compression_equals_a_bit_by_bit_one() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let random_mask: [u64; 16] = rng.random();
        for mask in [[0; 16], [u64::MAX; 16], [1 << 63; 16], random_mask] {
            let (selection, mut outputs) = (generate_bytes(128, rng), [[[0; _]; 2]; 2]);
            compress_selection(&selection, &mask, &mut outputs[0]);
            portable::compress_selection(
                &selection,
                &mask,
                &mut outputs[1],
                portable::extract_bits,
            );
            assert_eq!(outputs[0], outputs[1]);
            let indexes = (0..1024).filter(|index| mask[index / 64] >> (index % 64) & 1 == 1);
            for (rank, index) in indexes.enumerate() {
                assert_eq!(
                    get_bit(outputs[0].as_flattened(), rank),
                    get_bit(&selection, index)
                );
            }
        }
    }

    #[test]
    fn compression_keeps_the_last_bits_at_every_offset() {
        for offset in 0..64 {
            let (selection, mask) = ([u8::MAX; 16], [(1u64 << offset) - 1, u64::MAX]);
            let mut output: [BlockSelection; 1] = [[0; _]];
            compress_selection(&selection, &mask, &mut output);
            for rank in 0..BLOCK_ROW_COUNT {
                assert_eq!(
                    get_bit(&output[0], rank),
                    rank < offset + 64,
                    "offset={offset} rank={rank}"
                );
            }
        }
    }
}
