//! The messages of the channel of blocks, for tests that read or forge proposals.

use crate::consensus::exchange::message::{AbbreviatedBlock, Message};
use bytes::Bytes;
use shardnote_protocol::{
    block::Block,
    encoding::{decode, encode},
};

/// Returns the message that carries `block` with all its parts.
pub fn encode_whole_block(block: &Block) -> Bytes {
    let whole = AbbreviatedBlock::new(block, |_| false);
    encode(&Message::Block(whole.into())).into()
}

/// Returns `None` for a request, an abbreviated block or a malformed `message`.
pub fn decode_whole_block(message: &[u8]) -> Option<Block> {
    match decode(message).ok()? {
        Message::Block(whole) if whole.references.is_empty() => Some(whole.block),
        _ => None,
    }
}
