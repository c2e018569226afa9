//! The kernel for AVX-512 with GFNI.
//!
//! `gf2p8affineqb` multiplies 8 bit matrices of 8 by 8 with 8 bytes each. A matrix is one byte of a
//! *group* of 8 rows, and the bytes are what 8 sums select of that group. So one instruction does the
//! work of 512 byte XORs. The rows are transposed on the fly, so tables have one format on every CPU.

use std::{arch::x86_64::*, array, cell::RefCell, mem::transmute};

use super::{BLOCK_ROW_COUNT, LINE_SIZE, RowSum};

/// With fewer sums, plain XORs cost less than the transposition.
pub const MIN_SUM_COUNT: usize = 3;
/// The lines of a row that are transposed at once. Those of a block fit the L2 cache.
const CHUNK_LINE_COUNT: usize = 16;
/// The sums that are updated at once. They lie a power of two apart, so more would evict each other.
const CHUNK_SUM_COUNT: usize = 64;
const MAX_GROUP_COUNT: usize = BLOCK_ROW_COUNT / 8;

type Line = [u8; LINE_SIZE];
/// One line of each of 8 rows or sums, in some order of their bytes.
type Tile = [__m512i; 8];

thread_local! {
    /// The matrices of a chunk, by line and then by group.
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

/// Returns, for each pair of groups, the selection bytes of up to 8 `sums`.
#[target_feature(enable = "avx512bw,gfni")]
fn interleave_selections(sums: &[RowSum]) -> [[i64; 2]; MAX_GROUP_COUNT / 2] {
    let lines = array::from_fn(|index| load_line(sums.get(index).map(|sum| &sum.selection)));
    // SAFETY: both types have 512 bytes and no invalid values.
    let lanes = unsafe { transmute::<Tile, [[[i64; 2]; 4]; 8]>(interleave_lines(lines)) };
    array::from_fn(|pair| lanes[pair % 8][pair / 8])
}

#[target_feature(enable = "avx512bw,gfni")]
fn transpose_chunk(rows: &[&[u8]], first_line: usize, group_count: usize, matrices: &mut [Tile]) {
    let get_lines = |index: usize| {
        let lines = rows
            .get(index)
            .and_then(|row| row.as_chunks().0.get(first_line..));
        lines.unwrap_or_default()
    };
    let bit_selectors = _mm512_set1_epi64(0x0102_0408_1020_4080);
    for group in 0..group_count {
        let lines: [&[Line]; 16] = array::from_fn(|index| get_lines(8 * group + index));
        for (line_index, tile) in matrices[group..]
            .iter_mut()
            .step_by(group_count)
            .enumerate()
        {
            let mut vectors = [bit_selectors; 8];
            for index in 0..8 {
                // The instruction takes the last byte of a matrix for bit 0.
                vectors[7 - index] = load_line(lines[index].get(line_index));
                _mm_prefetch::<_MM_HINT_T1>(
                    lines[8 + index].as_ptr().wrapping_add(line_index).cast(),
                );
            }
            for (matrix, words) in tile.iter_mut().zip(&interleave_lines(vectors)) {
                *matrix = _mm512_gf2p8affine_epi64_epi8::<0>(bit_selectors, *words);
            }
        }
    }
}

/// Adds `matrices` to the line at `line_index` of up to 8 `sums`.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn accumulate_line(
    matrices: &[Tile],
    selections: &[[i64; 2]],
    sums: &mut [RowSum],
    line_index: usize,
) {
    let mut products = [_mm512_setzero_si512(); 8];
    for ([first_tile, second_tile], &[first, second]) in
        matrices.as_chunks().0.iter().zip(selections)
    {
        let (first, second) = (_mm512_set1_epi64(first), _mm512_set1_epi64(second));
        for index in 0..8 {
            const XOR_OF_3: i32 = 0x96;
            products[index] = _mm512_ternarylogic_epi64::<XOR_OF_3>(
                products[index],
                _mm512_gf2p8affine_epi64_epi8::<0>(first, first_tile[index]),
                _mm512_gf2p8affine_epi64_epi8::<0>(second, second_tile[index]),
            );
        }
    }
    // With the 3 rotations of the rows, these complete a cycle of 7.
    for (sum, product) in sums
        .iter_mut()
        .zip(&rotate_bytes(interleave_lines(products)))
    {
        let line = &mut sum.sum.as_chunks_mut().0[line_index];
        let value = _mm512_xor_si512(load_line(Some(line)), *product);
        // SAFETY: as in `load_line`.
        *line = unsafe { transmute::<__m512i, Line>(value) };
        _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().wrapping_add(2 * LINE_SIZE).cast());
    }
}

/// See [`super::accumulate_rows`]. `sums` must not be empty.
#[target_feature(enable = "avx512bw,gfni")]
pub fn accumulate_rows(rows: &[&[u8]], sums: &mut [RowSum]) {
    let (line_count, group_count) = (sums[0].sum.len() / LINE_SIZE, rows.len().div_ceil(16) * 2);
    let selections = Vec::from_iter(sums.chunks(8).map(|sums| interleave_selections(sums)));
    let mut buffer = MATRICES.take();
    buffer.resize(
        CHUNK_LINE_COUNT * MAX_GROUP_COUNT,
        [_mm512_setzero_si512(); 8],
    );
    for first_line in (0..line_count).step_by(CHUNK_LINE_COUNT) {
        let matrices = &mut buffer[..CHUNK_LINE_COUNT.min(line_count - first_line) * group_count];
        transpose_chunk(rows, first_line, group_count, matrices);
        for (sums, selections) in sums
            .chunks_mut(CHUNK_SUM_COUNT)
            .zip(selections.chunks(CHUNK_SUM_COUNT / 8))
        {
            for (line_index, matrices) in (first_line..).zip(matrices.chunks(group_count.max(1))) {
                for (sums, selections) in sums.chunks_mut(8).zip(selections) {
                    accumulate_line(matrices, selections, sums, line_index);
                }
            }
        }
    }
    MATRICES.set(buffer);
}
