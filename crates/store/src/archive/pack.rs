//! Compresses the pruned blocks of one range of heights into one record, without loss.
//!
//! Each block is a row of bytes without the digests that can be recomputed. A row is stored as its
//! difference from the previous one, and the rows are transposed, so that each field is one run of
//! equal or small bytes for zstd. `journal/retention.md` has the gain of each step.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    block::{Block, Body},
    digest::Digest,
    encoding::encode,
    header::Header,
};

use super::decode_value;
use crate::StoreError;

/// The number of heights in a range. Ranges start at height 1.
pub const PACK_HEIGHT_COUNT: u64 = 256;
/// A pruned root block of 128 shards in 128 zones has under 12 KiB.
const MAX_ROW_SIZE: usize = 16 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Pack {
    row_size: u32,
    /// A zstd frame of the columns.
    columns: Vec<u8>,
}

/// Returns the first height of the range that holds `height`. Block 0 is in none.
pub(super) fn get_range_start(height: u64) -> Option<u64> {
    Some(height - height.checked_sub(1)? % PACK_HEIGHT_COUNT)
}

/// Returns the digest of `previous` if it is the block before `header`.
fn predict_parent(previous: Option<&Block>, header: &Header) -> Option<Digest> {
    previous
        .filter(|previous| previous.header.height.checked_add(1) == Some(header.height))
        .map(|previous| previous.header.compute_digest())
}

/// XORs `state_digest` with the one that `body` implies. That makes it zero in a valid block of a
/// zone or the root, and a second call restores it in any block.
fn mask_state_digest(header: &mut Header, body: &Body) {
    if let Body::Pruned(body) = body
        && let Some(derived) = body.derive_state_digest(&header.summary)
    {
        for (byte, derived_byte) in header.state_digest.0.iter_mut().zip(derived.0) {
            *byte ^= derived_byte;
        }
    }
}

/// Encodes 1 to [`PACK_HEIGHT_COUNT`] pruned blocks of one chain, whose heights ascend.
pub fn encode_pack(blocks: &[Block]) -> Result<Vec<u8>, StoreError> {
    let mut rows = Vec::new();
    for (index, block) in blocks.iter().enumerate() {
        let mut header = block.header.clone();
        header.body_digest = Digest::default();
        mask_state_digest(&mut header, &block.body);
        if predict_parent(blocks[..index].last(), &header).is_some() {
            header.parent = Digest::default();
        }
        rows.push(borsh::to_vec(&(header, &block.body))?);
    }
    let row_size = rows.iter().map(Vec::len).max().unwrap_or(0);
    let mut columns = vec![0; row_size * rows.len()];
    let mut previous_row = vec![0; row_size];
    for (row_index, mut row) in rows.into_iter().enumerate() {
        row.resize(row_size, 0);
        // The row is one little-endian integer, so the difference of each counter is exact.
        let mut borrow = false;
        for (column_index, (byte, previous_byte)) in row.iter().zip(&previous_row).enumerate() {
            let cell = &mut columns[column_index * blocks.len() + row_index];
            (*cell, borrow) = byte.borrowing_sub(*previous_byte, borrow);
        }
        previous_row = row;
    }
    Ok(encode(&Pack {
        row_size: row_size as u32,
        columns: zstd::bulk::compress(&columns, zstd::DEFAULT_COMPRESSION_LEVEL)?,
    }))
}

/// Reverses [`encode_pack`].
pub fn decode_pack(bytes: &[u8]) -> Result<Vec<Block>, StoreError> {
    let Pack { row_size, columns } = decode_value(bytes)?;
    let row_size = row_size as usize;
    if !(1..=MAX_ROW_SIZE).contains(&row_size) {
        let detail = format!("a pack has row_size={row_size}, outside 1 to {MAX_ROW_SIZE}");
        return Err(StoreError::Corrupt { detail });
    }
    // These errors have no error code, so they convert to `StoreError::Corrupt`.
    let columns = zstd::bulk::decompress(&columns, row_size * PACK_HEIGHT_COUNT as usize)?;
    let row_count = columns.len() / row_size;
    let (mut rows, mut carries) = (vec![0; row_size * row_count], vec![false; row_count]);
    // Reading a row at a time would step by 256 bytes, which uses few sets of the CPU's cache.
    for column_index in 0..row_size {
        let (column, mut byte) = (&columns[column_index * row_count..], 0u8);
        for (row_index, (cell, carry)) in column.iter().zip(&mut carries).enumerate() {
            (byte, *carry) = byte.carrying_add(*cell, *carry);
            rows[row_index * row_size + column_index] = byte;
        }
    }
    let mut blocks = Vec::new();
    for mut row in rows.chunks_exact(row_size) {
        let mut block = Block::deserialize(&mut row)?;
        block.header.body_digest = block.body.compute_digest();
        mask_state_digest(&mut block.header, &block.body);
        if let Some(parent) = predict_parent(blocks.last(), &block.header) {
            block.header.parent = parent;
        }
        blocks.push(block);
    }
    Ok(blocks)
}
