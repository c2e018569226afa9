//! Replaces the gossiped transactions of a large proposal by their digests.
//!
//! A leader sends its block nine times, which limits how fast a busy shard drains a backlog. Only the
//! message changes: a receiver restores the exact bytes or asks the leader for the whole block.

use crate::EntrySource;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use shardnote_protocol::{
    block::{Block, Body, MAX_BLOCK_SIZE, MAX_BLOCK_TRANSACTION_COUNT, ShardBody},
    certificate::HeaderProof,
    digest::Digest,
    encoding::{decode, encode, get_encoded_size},
    header::Header,
    transaction::Transaction,
};
use std::sync::Arc;

/// About 55 payments. A smaller block is sent faster than the request after a failed expansion.
const MIN_MESSAGE_SIZE: usize = 64 << 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AbbreviatedBlock {
    pub header: Header,
    mint: Option<Arc<HeaderProof>>,
    entries: Vec<Entry>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Entry {
    Reference(Digest),
    Whole(Arc<Transaction>),
}

impl AbbreviatedBlock {
    /// Returns `None` unless `message` is a large shard block with a transaction that peers hold.
    pub fn from_message(message: &Bytes, source: &dyn EntrySource) -> Option<Self> {
        if message.len() < MIN_MESSAGE_SIZE {
            return None;
        }
        let encoding = Bytes::decode_cfg(message.clone(), &(..).into()).ok()?;
        let Block { header, body } = decode(&encoding).ok()?;
        let Body::Shard(ShardBody { transactions, mint }) = body else {
            return None;
        };
        let convert = |transaction: Arc<Transaction>| match source.find_reference(&transaction) {
            Some(digest) => Entry::Reference(digest),
            None => Entry::Whole(transaction),
        };
        let entries: Vec<_> = transactions.into_iter().map(convert).collect();
        let has_reference = (entries.iter()).any(|entry| matches!(entry, Entry::Reference(_)));
        has_reference.then_some(Self {
            header,
            mint,
            entries,
        })
    }

    /// Returns the message of the whole block, or `None` if `source` lacks a transaction or the
    /// block breaks rule BLOCK-3.
    pub fn expand_message(self, source: &dyn EntrySource) -> Option<Bytes> {
        if self.entries.len() > MAX_BLOCK_TRANSACTION_COUNT {
            return None;
        }
        let transactions = self.entries.into_iter().map(|entry| match entry {
            Entry::Reference(digest) => source.resolve_reference(&digest),
            Entry::Whole(transaction) => Some(transaction),
        });
        let block = Block {
            header: self.header,
            body: Body::Shard(ShardBody {
                transactions: transactions.collect::<Option<_>>()?,
                mint: self.mint,
            }),
        };
        (get_encoded_size(&block) <= MAX_BLOCK_SIZE).then(|| Bytes::from(encode(&block)).encode())
    }
}
