//! The payload of a frame: consecutive segments, plain in a log file and compressed in a range file.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::block::{Block, Body};
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::digest::Digest;

/// The largest block with the most descendants that rule CERT-4 allows stays below this.
pub(crate) const MAX_FRAME_SIZE: usize = 64 << 20;
/// `journal/history-files.md` compares the levels.
const COMPRESSION_LEVEL: i32 = 3;

/// The first byte of a payload.
#[derive(BorshSerialize, BorshDeserialize)]
enum Encoding {
    Plain,
    /// zstd, with zeros in place of the digests that can be computed again.
    Compressed,
}

pub(crate) fn encode_plain_frame(segments: &[Segment<Block>]) -> Vec<u8> {
    borsh::to_vec(&(Encoding::Plain, segments)).expect("writing to a Vec cannot fail")
}

/// Encodes `segments`, whose blocks must be a hash chain and match their headers.
pub fn compress_frame(segments: &[Segment<Block>]) -> io::Result<Vec<u8>> {
    let mut segments = segments.to_vec();
    let blocks = segments.iter_mut().flat_map(|segment| &mut segment.blocks);
    for (index, block) in blocks.enumerate() {
        block.header.body_digest = Digest::default();
        mask_state_digest(block);
        if index > 0 {
            block.header.parent = Digest::default();
        }
    }
    let mut payload = borsh::to_vec(&Encoding::Compressed)?;
    payload.extend(zstd::bulk::compress(
        &borsh::to_vec(&segments)?,
        COMPRESSION_LEVEL,
    )?);
    Ok(payload)
}

/// Decodes a payload of either encoding.
pub fn decode_frame(mut payload: &[u8]) -> io::Result<Vec<Segment<Block>>> {
    if let Encoding::Plain = Encoding::deserialize(&mut payload)? {
        return borsh::from_slice(payload);
    }
    let mut bytes = Vec::new();
    let decoder = zstd::Decoder::with_buffer(payload)?;
    (decoder.take(MAX_FRAME_SIZE as u64)).read_to_end(&mut bytes)?;
    let mut segments: Vec<Segment<Block>> = borsh::from_slice(&bytes)?;
    let mut parent = None;
    for block in segments.iter_mut().flat_map(|segment| &mut segment.blocks) {
        restore_digests(block, parent);
        parent = Some(block.header.compute_digest());
    }
    Ok(segments)
}

/// Computes the digests that a compressed block lacks. `parent` is `None` if the block has its own.
pub(crate) fn restore_digests(block: &mut Block, parent: Option<Digest>) {
    block.header.body_digest = block.body.compute_digest();
    block.header.parent = parent.unwrap_or(block.header.parent);
    mask_state_digest(block);
}

/// XORs `state_digest` with the one that the body implies. That makes it zero in a pruned block of a
/// zone or the root, and a second call restores it in any block.
fn mask_state_digest(Block { header, body }: &mut Block) {
    if let Body::Pruned(body) = body
        && let Some(derived) = body.derive_state_digest(&header.summary)
    {
        for (byte, derived_byte) in header.state_digest.0.iter_mut().zip(derived.0) {
            *byte ^= derived_byte;
        }
    }
}
