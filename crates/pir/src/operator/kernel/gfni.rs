//! The kernel for AVX-512 with GFNI.
//!
//! `gf2p8affineqb` multiplies 8 bit matrices of 8 by 8 with 8 bytes each. A matrix is one byte of a
//! *group* of 8 rows, and the bytes are what 8 sums select of that group. So one instruction does the
//! work of 512 byte XORs. The rows are transposed on the fly, so tables have one format on every CPU.
//!
//! Reading a chunk from memory takes about as long as multiplying it, so the next chunk is transposed
//! in small steps between the multiplications.

use std::{
    arch::x86_64::*,
    array,
    cell::RefCell,
    mem::{swap, transmute},
    ops::Range,
};

use super::{BLOCK_ROW_COUNT, BlockSelection, LINE_SIZE, RowSlice, RowSum, SLICE_SUM_COUNT};

/// With fewer sums, plain XORs cost less than the transposition.
pub const MIN_SUM_COUNT: usize = 3;
/// The lines of each row that are transposed at once. Shorter reads waste memory bandwidth.
const CHUNK_LINE_COUNT: usize = 16;
/// The number of groups by which the prefetches precede the transposition.
const PREFETCH_GROUP_DISTANCE: usize = 1;
const MAX_GROUP_COUNT: usize = BLOCK_ROW_COUNT / 8;

type Line = [u8; LINE_SIZE];
/// One line of each of 8 rows or sums, in some order of their bytes.
type Tile = [__m512i; 8];
/// For each pair of groups, the selection bytes of 8 sums.
type Selections = [[i64; 2]; MAX_GROUP_COUNT / 2];

thread_local! {
    /// The matrices of two chunks, each by line and then by group; or the products of a whole pass.
    static MATRICES: RefCell<Vec<Tile>> = const { RefCell::new(Vec::new()) };
}

pub fn is_supported() -> bool {
    is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512bw")
}

#[inline(always)]
fn load_line(line: Option<&Line>) -> __m512i {
    // SAFETY: both types have 64 bytes and no invalid values.
    unsafe { transmute::<Line, __m512i>(*line.unwrap_or(&[0; _])) }
}

/// Rotates the 7-bit index of every byte left by one bit. The index is that of its vector, followed by
/// its offset in its 16-byte lane.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn rotate_bytes([a, b, c, d, e, f, g, h]: Tile) -> Tile {
    [
        _mm512_unpacklo_epi8(a, e),
        _mm512_unpackhi_epi8(a, e),
        _mm512_unpacklo_epi8(b, f),
        _mm512_unpackhi_epi8(b, f),
        _mm512_unpacklo_epi8(c, g),
        _mm512_unpackhi_epi8(c, g),
        _mm512_unpacklo_epi8(d, h),
        _mm512_unpackhi_epi8(d, h),
    ]
}

/// Word `2l + w` of vector `v` of the result has byte `16l + 2v + w` of each of `lines`.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn interleave_lines(lines: Tile) -> Tile {
    rotate_bytes(rotate_bytes(rotate_bytes(lines)))
}

/// `get_selection` returns that of each of 8 sums.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn interleave_selections<'a>(
    get_selection: impl Fn(usize) -> Option<&'a BlockSelection>,
) -> Selections {
    let lines = array::from_fn(|index| load_line(get_selection(index)));
    // SAFETY: both types have 512 bytes and no invalid values.
    let lanes = unsafe { transmute::<Tile, [[[i64; 2]; 4]; 8]>(interleave_lines(lines)) };
    array::from_fn(|pair| lanes[pair % 8][pair / 8])
}

/// Turns one chunk of the rows into matrices, group by group.
struct Transposer<'a> {
    rows: &'a [&'a [u8]],
    lines: Range<usize>,
    group_count: usize,
    matrices: &'a mut [Tile],
    next_group: usize,
}

impl Transposer<'_> {
    /// Transposes the remaining groups before `end_group`.
    #[inline]
    #[target_feature(enable = "avx512bw,gfni")]
    fn advance_to(&mut self, end_group: usize) {
        static ZERO_LINES: [Line; CHUNK_LINE_COUNT] = [[0; _]; _];
        let bit_selectors = _mm512_set1_epi64(0x0102_0408_1020_4080);
        let line_count = self.lines.len().min(CHUNK_LINE_COUNT);
        for group in self.next_group..end_group {
            let (mut rows, mut later_rows) =
                ([&ZERO_LINES[..line_count]; 8], [ZERO_LINES.as_ptr(); 8]);
            for index in 0..8 {
                let get_lines = |group: usize| {
                    let lines = self.rows.get(8 * group + index)?.as_chunks().0;
                    lines.get(self.lines.start..)?.get(..line_count)
                };
                rows[index] = get_lines(group).unwrap_or(rows[index]);
                later_rows[index] = get_lines(group + PREFETCH_GROUP_DISTANCE)
                    .map_or(later_rows[index], <[Line]>::as_ptr);
            }
            for line_offset in 0..line_count {
                let mut vectors = [bit_selectors; 8];
                for index in 0..8 {
                    // The instruction takes the last byte of a matrix for bit 0.
                    vectors[7 - index] = load_line(rows[index].get(line_offset));
                    _mm_prefetch::<_MM_HINT_T0>(later_rows[index].wrapping_add(line_offset).cast());
                }
                let tile = &mut self.matrices[line_offset * self.group_count + group];
                for (matrix, words) in tile.iter_mut().zip(&interleave_lines(vectors)) {
                    *matrix = _mm512_gf2p8affine_epi64_epi8::<0>(bit_selectors, *words);
                }
            }
        }
        self.next_group = end_group;
    }
}

/// Adds the products of one line's `matrices` and `selections` to `products`. With 2 tiles, each load
/// of a matrix serves two multiplications. It also prefetches one line from `later_bytes` for each
/// pair of groups.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn multiply_line<const N: usize>(
    matrices: &[Tile],
    selections: &[Selections; N],
    mut products: [Tile; N],
    later_bytes: *const u8,
) -> [Tile; N] {
    for ([first_tile, second_tile], pair) in
        matrices.as_chunks().0.iter().zip(0..MAX_GROUP_COUNT / 2)
    {
        _mm_prefetch::<_MM_HINT_T1>(later_bytes.wrapping_add(pair * LINE_SIZE).cast());
        let mut words = [[_mm512_setzero_si512(); 2]; N];
        for (words, selections) in words.iter_mut().zip(selections) {
            let [first, second] = selections[pair];
            *words = [_mm512_set1_epi64(first), _mm512_set1_epi64(second)];
        }
        // In the other order of these loops, 16 matrices are live at once, and the products spill.
        for index in 0..8 {
            for (products, [first, second]) in products.iter_mut().zip(words) {
                const XOR_OF_3: i32 = 0x96;
                products[index] = _mm512_ternarylogic_epi64::<XOR_OF_3>(
                    products[index],
                    _mm512_gf2p8affine_epi64_epi8::<0>(first, first_tile[index]),
                    _mm512_gf2p8affine_epi64_epi8::<0>(second, second_tile[index]),
                );
            }
        }
    }
    products
}

/// XORs a tile of [`multiply_line`] into the line at `line_index` of the first 8 of `sums`.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn add_products<'a>(products: Tile, sums: impl Iterator<Item = &'a mut [u8]>, line_index: usize) {
    // With the 3 rotations of the rows, these complete a cycle of 7.
    let products = rotate_bytes(interleave_lines(products));
    for (product, sum) in products.iter().zip(sums) {
        let line = &mut sum.as_chunks_mut().0[line_index];
        let value = _mm512_xor_si512(load_line(Some(line)), *product);
        // SAFETY: as in `load_line`.
        *line = unsafe { transmute::<__m512i, Line>(value) };
    }
}

/// Adds `matrices` to the line at `line_index` of `sums`, which fill `N` tiles.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn accumulate_line<const N: usize>(
    matrices: &[Tile],
    selections: &[Selections; N],
    sums: &mut [RowSum],
    line_index: usize,
) {
    for sum in sums.iter() {
        let next_line = sum.sum.as_ptr().wrapping_add((line_index + 1) * LINE_SIZE);
        _mm_prefetch::<_MM_HINT_T1>(next_line.cast());
    }
    let zeros = [[_mm512_setzero_si512(); 8]; N];
    let products = multiply_line(matrices, selections, zeros, matrices.as_ptr().cast());
    for (tile_index, products) in products.into_iter().enumerate() {
        let sums = sums[8 * tile_index..].iter_mut().map(|sum| &mut *sum.sum);
        add_products(products, sums, line_index);
    }
}

/// One block of rows that is transposed once, for many passes. Its matrices are by line and group.
pub struct TransposedBlock(Vec<Tile>);

impl TransposedBlock {
    #[target_feature(enable = "avx512bw,gfni")]
    pub fn new(block: &[u8], row_size: usize) -> Self {
        let rows = &Vec::from_iter(block.chunks(row_size));
        let (line_count, group_count) = (row_size / LINE_SIZE, count_groups(rows));
        let mut matrices = vec![[_mm512_setzero_si512(); 8]; group_count * line_count];
        for first_line in (0..line_count).step_by(CHUNK_LINE_COUNT) {
            let mut transposer = Transposer {
                rows,
                lines: first_line..line_count.min(first_line + CHUNK_LINE_COUNT),
                group_count,
                matrices: &mut matrices[first_line * group_count..],
                next_group: 0,
            };
            transposer.advance_to(group_count);
        }
        Self(matrices)
    }
}

/// Word `2l + w` of vector `v` of the result has the selection bytes of tile `16l + 2v + w`, for the
/// group of rows from `first_index`.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn transpose_slices(get_slice: impl Fn(usize) -> RowSlice, first_index: usize) -> Tile {
    let bit_selectors = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
    let mut vectors = [bit_selectors; 8];
    for index in 0..8 {
        // SAFETY: both types have 64 bytes and no invalid values.
        vectors[7 - index] =
            unsafe { transmute::<RowSlice, __m512i>(get_slice(first_index + index)) };
    }
    vectors = interleave_lines(vectors);
    for vector in &mut vectors {
        *vector = _mm512_gf2p8affine_epi64_epi8::<0>(bit_selectors, *vector);
    }
    vectors
}

/// See [`super::PreparedRows::compute_sums`]. The products stay interleaved until the last block.
#[target_feature(enable = "avx512bw,gfni")]
pub fn compute_sums(
    blocks: &[TransposedBlock],
    get_slice: impl Fn(usize) -> RowSlice,
    row_size: usize,
    sums: &mut [u8],
) {
    let (line_count, tile_pair_count) = (row_size / LINE_SIZE, sums.len().div_ceil(16 * row_size));
    let mut buffer = MATRICES.take();
    buffer.clear();
    buffer.resize(
        line_count * tile_pair_count * 2,
        [_mm512_setzero_si512(); 8],
    );
    let products = buffer.as_chunks_mut::<2>().0;
    let mut selections: [[Selections; 2]; SLICE_SUM_COUNT / 16] = [[[[0; 2]; _]; 2]; _];
    for (block_index, TransposedBlock(block)) in blocks.iter().enumerate() {
        let group_count = block.len() / line_count;
        for pair in 0..(group_count / 2).min(MAX_GROUP_COUNT / 2) {
            let first_index = block_index * BLOCK_ROW_COUNT + 16 * pair;
            let first = transpose_slices(&get_slice, first_index);
            let second = transpose_slices(&get_slice, first_index + 8);
            for index in 0..8 {
                let vectors = [
                    _mm512_unpacklo_epi64(first[index], second[index]),
                    _mm512_unpackhi_epi64(first[index], second[index]),
                ];
                // SAFETY: both types have 128 bytes and no invalid values.
                let lanes = unsafe { transmute::<[__m512i; 2], [[[i64; 2]; 4]; 2]>(vectors) };
                for lane in 0..4 {
                    let [even, odd] = &mut selections[8 * lane + index];
                    (even[pair], odd[pair]) = (lanes[0][lane], lanes[1][lane]);
                }
            }
        }
        let next_block = blocks.get(block_index + 1).map_or(block, |next| &next.0);
        let next_lines = block.chunks(group_count).skip(1).chain([&next_block[..]]);
        let lines = block.chunks(group_count).zip(next_lines);
        for ((matrices, next_line), products) in lines.zip(products.chunks_mut(tile_pair_count)) {
            // The first 16 pairs of tiles prefetch the next line's matrices.
            let mut later_bytes = next_line.as_ptr().cast::<u8>();
            let later_end = later_bytes.wrapping_add(size_of_val(matrices));
            for (products, selections) in products.iter_mut().zip(&selections) {
                *products = multiply_line(matrices, selections, *products, later_bytes);
                later_bytes = (later_bytes.wrapping_add(size_of_val(matrices) / 16)).min(later_end);
            }
        }
    }
    for (tile_index, sums) in sums.chunks_mut(8 * row_size).enumerate() {
        for line_index in 0..line_count {
            let products = buffer[2 * line_index * tile_pair_count + tile_index];
            add_products(products, sums.chunks_mut(row_size), line_index);
        }
    }
    MATRICES.set(buffer);
}

/// Returns the groups of `rows`, rounded up to whole pairs.
fn count_groups(rows: &[&[u8]]) -> usize {
    rows.len().div_ceil(16) * 2
}

/// See [`super::accumulate_rows`]. `sums` must not be empty.
#[target_feature(enable = "avx512bw,gfni")]
pub fn accumulate_rows(rows: &[&[u8]], sums: &mut [RowSum]) {
    let (line_count, group_count) = (sums[0].sum.len() / LINE_SIZE, count_groups(rows));
    let selections = Vec::from_iter(
        sums.chunks(8)
            .map(|sums| interleave_selections(|index| Some(&sums.get(index)?.selection))),
    );
    let mut buffer = MATRICES.take();
    buffer.resize(
        2 * CHUNK_LINE_COUNT * MAX_GROUP_COUNT,
        [_mm512_setzero_si512(); 8],
    );
    let (mut matrices, mut next_matrices) = buffer.split_at_mut(CHUNK_LINE_COUNT * MAX_GROUP_COUNT);
    let mut lines = 0..0;
    loop {
        let next_lines = lines.end..line_count.min(lines.end + CHUNK_LINE_COUNT);
        let mut transposer = Transposer {
            rows,
            lines: next_lines.clone(),
            group_count,
            matrices: next_matrices,
            next_group: 0,
        };
        let step_count = if next_lines.is_empty() {
            0
        } else {
            group_count
        };
        // The steps for each call of `accumulate_line`, in units of 2^-16.
        let step_rate = (step_count << 16) / (lines.len() * sums.len().div_ceil(16)).max(1);
        let mut due_steps = 0;
        for (line_index, matrices) in lines.zip(matrices.chunks(group_count.max(1))) {
            let matrices = &matrices[..group_count];
            for (sums, selections) in sums.chunks_mut(16).zip(selections.chunks(2)) {
                due_steps += step_rate;
                transposer.advance_to(due_steps >> 16);
                match selections.try_into() {
                    Ok(selections) => accumulate_line::<2>(matrices, selections, sums, line_index),
                    Err(_) => {
                        accumulate_line(matrices, array::from_ref(&selections[0]), sums, line_index)
                    }
                }
            }
        }
        if next_lines.is_empty() {
            break;
        }
        transposer.advance_to(step_count);
        lines = next_lines;
        swap(&mut matrices, &mut next_matrices);
    }
    MATRICES.set(buffer);
}
