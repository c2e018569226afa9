//! The audit's state on disk. Every key starts with the prefix of a chain.
//!
//! | Table | Rest of the key | Value |
//! |---|---|---|
//! | `State` | the ledger's key | the ledger's value |
//! | `Headers` | height | the digests of all citations of the executed block |
//! | `Metadata` | height, citing chain, the digest that it recorded | empty |

use std::ops::Bound;

use shardnote_ledger::{Citation, ExecutedBlock, ReadError, StateReader};
use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};
use shardnote_store::{Durability, Entry, ScanLimit, Store, StoreError, Table, WriteBatch};

use crate::Violation;

const PREFIX_SIZE: usize = 2;
const BLOCK_KEY_SIZE: usize = PREFIX_SIZE + size_of::<u64>();
const SCAN_LIMIT: ScanLimit = ScanLimit {
    max_count: 4096,
    max_bytes: 1 << 20,
};

pub(crate) struct Workspace<'a>(pub &'a dyn Store);

/// The entries of one chain after its last executed block.
pub(crate) struct ChainEntries<'a> {
    store: &'a dyn Store,
    chain: ChainId,
}

impl Workspace<'_> {
    pub fn get_entries(&self, chain: ChainId) -> ChainEntries<'_> {
        ChainEntries {
            store: self.0,
            chain,
        }
    }

    /// Loads opening entries, whose keys ascend.
    pub fn load_entries(
        &self,
        chain: ChainId,
        entries: impl Iterator<Item = Entry>,
    ) -> Result<(), StoreError> {
        let mut entries = entries.map(|(key, value)| (build_key(chain, &key), value));
        self.0.ingest(Table::State, &mut entries)
    }

    /// Applies `executed`, and records the blocks of other chains that it cites.
    pub fn save_block(
        &self,
        executed: &ExecutedBlock,
        citations: &[Citation],
    ) -> Result<(), StoreError> {
        let header = &executed.block.header;
        let mut batch = WriteBatch::new();
        for (key, value) in &executed.writes {
            let key = build_key(header.chain, key);
            match value {
                Some(value) => batch.put(Table::State, key, value.clone()),
                None => batch.delete(Table::State, key),
            }
        }
        let own = Citation::from_header(header);
        let batch_citation = header.batch_header().as_ref().map(Citation::from_batch);
        let digests = [Some(own), Citation::from_summary(header), batch_citation].into_iter();
        let digests = digests.flatten().flat_map(|citation| citation.digest.0);
        batch.put(
            Table::Headers,
            build_block_key(&own),
            Vec::from_iter(digests),
        );
        for cited in citations {
            let citing_prefix = encode_chain(header.chain);
            let key = [&build_block_key(cited)[..], &citing_prefix, &cited.digest.0].concat();
            batch.put(Table::Metadata, key, []);
        }
        self.0.write(batch, Durability::Buffered)
    }

    /// Returns, for each pair of chains, the first cited block that differs from the executed one.
    ///
    /// A cited block that was not executed belongs to a chain that is stale, invalid or not selected.
    pub fn list_conflicting_citations(&self) -> Result<Vec<Violation>, StoreError> {
        let mut first_heights = std::collections::BTreeMap::new();
        let mut last_key = Vec::new();
        loop {
            let start = match last_key.is_empty() {
                true => Bound::Unbounded,
                false => Bound::Excluded(last_key.as_slice()),
            };
            let citations =
                (self.0).scan(Table::Metadata, (start, Bound::Unbounded), SCAN_LIMIT)?;
            if citations.is_empty() {
                break;
            }
            for (key, _) in citations {
                let (block_key, rest) = key.split_at(BLOCK_KEY_SIZE);
                let (citing_prefix, cited_digest) = rest.split_at(PREFIX_SIZE);
                let is_conflict = |digests: Vec<u8>| {
                    (digests.chunks(cited_digest.len())).all(|digest| digest != cited_digest)
                };
                if self
                    .0
                    .get(Table::Headers, block_key)?
                    .is_some_and(is_conflict)
                {
                    let height = block_key.last_chunk().expect("the key ends with a height");
                    first_heights
                        .entry((decode_chain(block_key), decode_chain(citing_prefix)))
                        .or_insert(u64::from_be_bytes(*height));
                }
                last_key = key;
            }
        }
        let forks = first_heights.into_iter();
        Ok(forks
            .map(|((chain, citing_chain), height)| Violation::Fork {
                chain,
                height,
                citing_chain,
            })
            .collect())
    }
}

impl StateReader for ChainEntries<'_> {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        (self.store.get(Table::State, &build_key(self.chain, key)))
            .map_err(|error| ReadError(error.to_string()))
    }
}

fn build_key(chain: ChainId, rest: &[u8]) -> Vec<u8> {
    [&encode_chain(chain), rest].concat()
}

fn build_block_key(citation: &Citation) -> Vec<u8> {
    build_key(citation.chain, &citation.height.to_be_bytes())
}

fn encode_chain(chain: ChainId) -> [u8; PREFIX_SIZE] {
    match chain {
        ChainId::Root => [b'r', 0],
        ChainId::Zone(zone) => [b'z', zone.0],
        ChainId::Shard(shard) => [b's', shard.0],
    }
}

fn decode_chain(key: &[u8]) -> ChainId {
    match key[0] {
        b'z' => ChainId::Zone(ZoneId(key[1])),
        b's' => ChainId::Shard(ShardId(key[1])),
        _ => ChainId::Root,
    }
}
