//! The encoding of the channel of blocks. Release 0.2.0 ignores all but the first two extensions.

use super::message::{AbbreviatedBlock, Message};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Copying, Decode, Encode};
use shardnote_protocol::{
    block::{Block, Body, MAX_BLOCK_SIZE, ShardBody},
    certificate::HeaderProof,
    digest::Digest,
    encoding::{decode, encode},
    header::Header,
    transaction::Transaction,
};
use std::sync::Arc;

/// A whole block starts with its length, which is never zero.
const EXTENSION_MARKER: u8 = 0;

#[derive(BorshSerialize, BorshDeserialize)]
enum Extension {
    WholeBlockRequest {
        view: u64,
        digest: Digest,
    },
    ShardBlock {
        header: Box<Header>,
        mint: Option<Arc<HeaderProof>>,
        entries: Vec<Entry>,
    },
    ZoneBlock(Box<AbbreviatedBlock>),
    Request {
        view: u64,
        digest: Digest,
        held_parts: Option<Vec<Digest>>,
    },
    Announcement,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Entry {
    Reference(Digest),
    Whole(Arc<Transaction>),
}

pub(crate) fn encode_message(message: Message) -> Bytes {
    let extension = match message {
        Message::Announcement => Extension::Announcement,
        Message::Request {
            view,
            digest,
            held_parts: Some(parts),
        } if parts.is_empty() => Extension::WholeBlockRequest { view, digest },
        Message::Request {
            view,
            digest,
            held_parts,
        } => Extension::Request {
            view,
            digest,
            held_parts,
        },
        Message::Block(abbreviated) if abbreviated.references.is_empty() => {
            return Bytes::from(encode(&abbreviated.block)).encode();
        }
        Message::Block(abbreviated) => match abbreviated.block.body {
            Body::Shard(ShardBody { transactions, mint }) => {
                let mut entries = Vec::from_iter(transactions.into_iter().map(Entry::Whole));
                for (index, digest) in abbreviated.references {
                    entries.insert(index.into(), Entry::Reference(digest));
                }
                Extension::ShardBlock {
                    header: abbreviated.block.header.into(),
                    mint,
                    entries,
                }
            }
            _ => Extension::ZoneBlock(abbreviated),
        },
    };
    [&[EXTENSION_MARKER], encode(&extension).as_slice()]
        .concat()
        .into()
}

pub(crate) fn decode_message(bytes: &[u8]) -> Option<Message> {
    let wrap_block =
        |block, references| Message::Block(AbbreviatedBlock { block, references }.into());
    let Some(extension) = bytes.strip_prefix(&[EXTENSION_MARKER]) else {
        let encoding = Bytes::decode_cfg(Copying(bytes), &(..=MAX_BLOCK_SIZE).into()).ok()?;
        return Some(wrap_block(decode(&encoding).ok()?, Vec::new()));
    };
    Some(match decode(extension).ok()? {
        Extension::Announcement => Message::Announcement,
        Extension::WholeBlockRequest { view, digest } => Message::Request {
            view,
            digest,
            held_parts: Some(Vec::new()),
        },
        Extension::Request {
            view,
            digest,
            held_parts,
        } => Message::Request {
            view,
            digest,
            held_parts,
        },
        Extension::ZoneBlock(abbreviated) => Message::Block(abbreviated),
        Extension::ShardBlock {
            header,
            mint,
            entries,
        } => {
            let (mut transactions, mut references) = (Vec::new(), Vec::new());
            for (index, entry) in entries.into_iter().enumerate() {
                match entry {
                    Entry::Reference(digest) => references.push((index.try_into().ok()?, digest)),
                    Entry::Whole(transaction) => transactions.push(transaction),
                }
            }
            let body = Body::Shard(ShardBody { transactions, mint });
            wrap_block(
                Block {
                    header: *header,
                    body,
                },
                references,
            )
        }
    })
}
