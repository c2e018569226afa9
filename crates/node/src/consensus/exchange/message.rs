//! The messages of the channel of blocks.

use crate::{BlockPart, EntrySource};
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    block::{Block, Body, MAX_BLOCK_SIZE, MAX_BLOCK_TRANSACTION_COUNT},
    digest::Digest,
    encoding::get_encoded_size,
};
use std::collections::{BTreeMap, btree_map::Entry};

pub(super) type Parts = BTreeMap<Digest, BlockPart>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    /// A proposal, or the answer to a request.
    Block(Box<AbbreviatedBlock>),
    Request {
        view: u64,
        digest: Digest,
        /// The parts that the answer may leave out. With `None` it is abbreviated like a proposal.
        held_parts: Option<Vec<Digest>>,
    },
}

/// A block without some of its [`BlockPart`]s. A receiver restores the exact bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct AbbreviatedBlock {
    pub block: Block,
    /// The index of the transaction of each missing part, ascending, and the part's digest.
    pub references: Vec<(u16, Digest)>,
}

impl AbbreviatedBlock {
    /// Leaves out the parts of `block` for whose digest `is_held` returns true.
    pub fn new(block: &Block, is_held: impl Fn(&Digest) -> bool) -> Self {
        let (mut block, mut references, mut next_index) = (block.clone(), Vec::new(), 0);
        let mut add_reference = |digest: Digest| {
            let reference = is_held(&digest).then_some((next_index, digest));
            references.extend(reference);
            next_index += 1;
            reference.is_some()
        };
        if let Body::Shard(body) = &mut block.body {
            (body.transactions)
                .retain(|transaction| !add_reference(transaction.compute_full_digest()));
        }
        Self { block, references }
    }

    /// Rule BLOCK-3 limits the number of lookups that one message can cause.
    pub fn has_too_many_references(&self) -> bool {
        self.references.len() > MAX_BLOCK_TRANSACTION_COUNT
    }

    /// Adds the referenced parts that `source` has to `parts`, and tells whether none is missing.
    pub(super) fn collect_parts(&self, source: &dyn EntrySource, parts: &mut Parts) -> bool {
        let mut is_complete = true;
        for (_, digest) in &self.references {
            if !parts.contains_key(digest) {
                let part = source.find_part(digest);
                is_complete &= part.is_some();
                parts.extend(part.map(|part| (*digest, part)));
            }
        }
        is_complete
    }

    /// Like [`Self::collect_parts`] from the reference at `next_index`, but stops at the first missing part.
    /// It runs before every message, so false references must cost it only one lookup.
    pub(super) fn collect_next_parts(
        &self,
        mut find_part: impl FnMut(&Digest) -> Option<BlockPart>,
        parts: &mut Parts,
        next_index: &mut usize,
    ) -> bool {
        for (_, digest) in &self.references[*next_index..] {
            if let Entry::Vacant(entry) = parts.entry(*digest) {
                let Some(part) = find_part(digest) else {
                    return false;
                };
                entry.insert(part);
            }
            *next_index += 1;
        }
        true
    }

    /// Returns `None` if a part is missing or fits no entry, or if the block would break rule BLOCK-3.
    /// The result may not match its header.
    pub fn expand_block(&self, find_part: impl Fn(&Digest) -> Option<BlockPart>) -> Option<Block> {
        let (mut block, mut size) = (self.block.clone(), get_encoded_size(&self.block));
        // Repeated references to one large part must not allocate beyond the limit.
        let mut add_size = |part_size| {
            size += part_size;
            (size <= MAX_BLOCK_SIZE).then_some(())
        };
        add_size(0)?;
        for (index, digest) in &self.references {
            let index = usize::from(*index);
            match (&mut block.body, find_part(digest)?) {
                (Body::Shard(body), BlockPart::Transaction(transaction))
                    if index <= body.transactions.len() =>
                {
                    add_size(get_encoded_size(&transaction))?;
                    body.transactions.insert(index, transaction);
                }
                _ => return None,
            }
        }
        Some(block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
    use shardnote_ledger::testing::TestLedger;
    use shardnote_proof::testing::generate_transaction;
    use shardnote_protocol::{
        block::ShardBody,
        chain::{ChainId, ShardId},
        encoding::{decode, encode},
        testing::TestNetwork,
        transaction::{ProofBytes, Shape},
    };
    use std::sync::Arc;

    /// Returns a shard block of three transactions, a zone block, and their parts.
    fn create_blocks() -> ([Block; 2], Parts) {
        let (ledger, rng) = (
            TestLedger::new(TestNetwork::new(0, 2, 1)),
            &mut ChaCha20Rng::seed_from_u64(0),
        );
        let generate =
            |_| generate_transaction(&ledger.network, Shape::Pay, rng).finish(ProofBytes([0; 192]));
        let body = ShardBody {
            transactions: (0..3).map(generate).map(Arc::new).collect(),
            mint: None,
        };
        let parts = Parts::from_iter(body.transactions.iter().map(|transaction| {
            (
                transaction.compute_full_digest(),
                BlockPart::Transaction(transaction.clone()),
            )
        }));
        let header = ledger.chains[&ChainId::Shard(ShardId(0))]
            .state
            .header
            .clone();
        let bodies = [Body::Shard(body), Body::Zone(Vec::new())];
        (
            bodies.map(|body| Block {
                header: header.clone(),
                body,
            }),
            parts,
        )
    }

    #[test]
    fn restores_the_exact_block_for_every_set_of_held_parts() {
        let (blocks, parts) = create_blocks();
        for mask in 0..8_u32 {
            let held = Parts::from_iter(
                (0..)
                    .zip(parts.clone())
                    .filter(|(bit, _)| mask >> bit & 1 == 1)
                    .map(|(_, part)| part),
            );
            let mut reference_count = 0;
            for block in &blocks {
                let abbreviated = AbbreviatedBlock::new(block, |digest| held.contains_key(digest));
                let message = Message::Block(abbreviated.clone().into());
                assert_eq!(decode::<Message>(&encode(&message)), Ok(message));
                reference_count += abbreviated.references.len() as u32;
                assert_eq!(
                    abbreviated
                        .expand_block(|digest| held.get(digest).cloned())
                        .as_ref(),
                    Some(block)
                );
                assert_eq!(
                    abbreviated.expand_block(|_| None).is_some(),
                    abbreviated.references.is_empty()
                );
            }
            assert_eq!(reference_count, mask.count_ones());
        }
    }

    #[test]
    fn a_waiting_block_costs_one_lookup_and_one_for_each_new_part() {
        let ([block, _], all_parts) = create_blocks();
        let abbreviated = AbbreviatedBlock::new(&block, |_| true);
        let (mut parts, mut next_index) = (Parts::new(), 0);
        // The parts that have arrived, and the expected result and lookups.
        for (arrived_count, expected) in [
            (0, (false, 1)),
            (1, (false, 2)),
            (1, (false, 1)),
            (3, (true, 2)),
        ] {
            let (arrived, mut lookup_count) = (&abbreviated.references[..arrived_count], 0);
            let find_part = |digest: &Digest| {
                lookup_count += 1;
                (arrived.iter().any(|(_, other)| other == digest))
                    .then(|| all_parts[digest].clone())
            };
            let is_complete =
                abbreviated.collect_next_parts(find_part, &mut parts, &mut next_index);
            assert_eq!((is_complete, lookup_count), expected);
        }
        assert_eq!(
            abbreviated.expand_block(|digest| parts.get(digest).cloned()),
            Some(block)
        );
    }

    #[test]
    fn refuses_references_that_fit_no_entry_or_exceed_the_block_size() {
        let (blocks, parts) = create_blocks();
        let [shard, zone] = blocks.map(|block| AbbreviatedBlock::new(&block, |_| true));
        let (index, digest) = shard.references[0];
        let rows = [
            (&shard, vec![(9, digest)]),
            (&shard, vec![(index, digest); 8000]),
            (&zone, shard.references.clone()),
        ];
        for (valid, references) in rows {
            let forged = AbbreviatedBlock {
                references,
                ..valid.clone()
            };
            assert_eq!(
                forged.expand_block(|digest| parts.get(digest).cloned()),
                None
            );
        }
    }
}
