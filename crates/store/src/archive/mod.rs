//! The finalized blocks of any number of chains, with their certificates.
//!
//! Writes go into the caller's batch, so they are atomic with its state. The archive verifies
//! nothing. Heights may have gaps, as after a snapshot, and not every block needs a certificate:
//! a later certificate covers it through the headers in between.
//!
//! [`prune_next_range`] moves old idle blocks into compressed packs. Reads return them with a
//! pruned body.

mod pack;
mod pruning;

use std::ops::Bound::{Excluded, Included};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{
    Certificate, HeaderProof, Linked, MAX_SEGMENT_HEADER_COUNT, Segment,
};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encoding::{decode, encode, get_encoded_size};
use shardnote_protocol::header::Header;

use crate::{Entry, ScanLimit, StoreError, StoreReader, Table, WriteBatch};
use pack::get_range_start;
pub use pack::{PACK_HEIGHT_COUNT, decode_pack, encode_pack};
pub use pruning::{PRUNING_INTERVAL_EPOCHS, prune_next_range};

/// The size of a segment that suits one network message.
pub const SEGMENT_LIMIT: ScanLimit = ScanLimit {
    max_count: 256,
    max_bytes: 1 << 20,
};

/// The most headers between a block and the certificate that covers it.
const DESCENDANT_LIMIT: ScanLimit = ScanLimit {
    max_count: MAX_SEGMENT_HEADER_COUNT,
    max_bytes: 16 << 20,
};

/// The kind of a record, which is the first byte of its key.
#[derive(Clone, Copy)]
enum Record {
    Block,
    Header,
    Certificate,
    /// The pruned blocks of one range, under its first height.
    Pack,
    /// How far the chain is pruned, under height 0.
    PruningCursor,
}

/// A part of a block that has its own record until the block is pruned.
trait BlockPart: BorshDeserialize + BorshSerialize + Linked {
    const RECORD: Record;

    fn from_block(block: Block) -> Self;
}

impl BlockPart for Block {
    const RECORD: Record = Record::Block;

    fn from_block(block: Block) -> Self {
        block
    }
}

impl BlockPart for Header {
    const RECORD: Record = Record::Header;

    fn from_block(block: Block) -> Self {
        block.header
    }
}

impl Record {
    fn get_table(self) -> Table {
        match self {
            Self::Block => Table::Blocks,
            Self::Header | Self::Certificate | Self::Pack | Self::PruningCursor => Table::Headers,
        }
    }

    fn build_key(self, chain: ChainId, height: u64) -> Vec<u8> {
        let (tier, index) = match chain {
            ChainId::Root => (0, 0),
            ChainId::Zone(zone) => (1, zone.0),
            ChainId::Shard(shard) => (2, shard.0),
        };
        [&[self as u8, tier, index][..], &height.to_be_bytes()].concat()
    }
}

/// Decodes a stored value in the protocol's encoding. A failure means corruption.
pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, StoreError> {
    decode(bytes).map_err(|error| StoreError::Corrupt {
        detail: error.to_string(),
    })
}

/// Returns the decoded value of `key` in [`Table::Metadata`].
pub fn read_metadata<T: BorshDeserialize>(
    store: &dyn StoreReader,
    key: &[u8],
) -> Result<Option<T>, StoreError> {
    let value = store.get(Table::Metadata, key)?;
    value.as_deref().map(decode_value).transpose()
}

fn decode_entry<T: BorshDeserialize>((key, value): Entry) -> Result<(u64, T), StoreError> {
    let height = key.last_chunk().ok_or_else(|| StoreError::Corrupt {
        detail: format!("archive key={key:02x?} has no height"),
    })?;
    Ok((u64::from_be_bytes(*height), decode_value(&value)?))
}

/// Adds a finalized block, and the `certificate` of that very block if there is one.
pub fn put_block(batch: &mut WriteBatch, block: &Block, certificate: Option<&Certificate>) {
    batch.put(
        Table::Blocks,
        Record::Block.build_key(block.header.chain, block.header.height),
        encode(block),
    );
    put_header(batch, &block.header, certificate);
}

/// Adds a finalized header without its body, and its `certificate` if there is one.
fn put_header(batch: &mut WriteBatch, header: &Header, certificate: Option<&Certificate>) {
    batch.put(
        Table::Headers,
        Record::Header.build_key(header.chain, header.height),
        encode(header),
    );
    if let Some(certificate) = certificate {
        batch.put(
            Table::Headers,
            Record::Certificate.build_key(header.chain, header.height),
            encode(certificate),
        );
    }
}

/// Adds the blocks of a verified segment with all that is needed to prove them final.
pub fn put_segment(batch: &mut WriteBatch, segment: &Segment<Block>) {
    for block in &segment.blocks {
        put_block(batch, block, None);
    }
    for header in &segment.descendants {
        put_header(batch, header, None);
    }
    if let Some(header) = segment
        .descendants
        .last()
        .or(segment.blocks.last().map(|block| &block.header))
    {
        put_header(batch, header, Some(&segment.certificate));
    }
}

type PackedBlocks = std::iter::Peekable<std::vec::IntoIter<Block>>;

fn has_height(height: u64) -> impl Fn(&Block) -> bool {
    move |block| block.header.height == height
}

/// Reads the archive of one chain.
#[derive(Clone, Copy)]
pub struct ArchiveReader<'a> {
    store: &'a dyn StoreReader,
    chain: ChainId,
}

impl<'a> ArchiveReader<'a> {
    /// Creates a reader of `chain` on a store or a snapshot.
    pub fn new(store: &'a dyn StoreReader, chain: ChainId) -> Self {
        Self { store, chain }
    }

    /// Returns the block at `height`.
    pub fn get_block(&self, height: u64) -> Result<Option<Block>, StoreError> {
        self.read_part(height)
    }

    /// Returns the header at `height`.
    pub fn get_header(&self, height: u64) -> Result<Option<Header>, StoreError> {
        self.read_part(height)
    }

    /// Returns the certificate of the block at `height` itself.
    fn get_certificate(&self, height: u64) -> Result<Option<Certificate>, StoreError> {
        self.read_record(Record::Certificate, height)
    }

    /// Returns the header at `height` with the headers up to the nearest certified descendant,
    /// or `None` if one of them is missing.
    pub fn get_header_proof(&self, height: u64) -> Result<Option<HeaderProof>, StoreError> {
        let Some(header) = self.get_header(height)? else {
            return Ok(None);
        };
        Ok(self
            .find_certificate(height)?
            .map(|(descendants, certificate)| HeaderProof {
                header,
                descendants,
                certificate,
            }))
    }

    /// Returns consecutive blocks from `start_height`: at least one, and otherwise within `limit`.
    /// Returns `None` if that block is missing or no certificate covers it yet.
    ///
    /// The body of a packed block, which has at most 12 KiB, does not count towards `max_bytes`.
    /// A pack is decoded as a whole, so each further segment within it would repeat that work.
    pub fn read_segment(
        &self,
        start_height: u64,
        limit: ScanLimit,
    ) -> Result<Option<Segment<Block>>, StoreError> {
        self.read_parts(start_height, limit)
    }

    /// Like [`Self::read_segment`], without reading any body.
    pub fn read_headers(
        &self,
        start_height: u64,
        limit: ScanLimit,
    ) -> Result<Option<Segment<Header>>, StoreError> {
        self.read_parts(start_height, limit)
    }

    fn read_parts<T: BlockPart>(
        &self,
        start_height: u64,
        limit: ScanLimit,
    ) -> Result<Option<Segment<T>>, StoreError> {
        let mut blocks: Vec<T> = self.scan_consecutive(start_height, u64::MAX, limit)?;
        let Some(last_height) = blocks.last().map(|block| block.header().height) else {
            return Ok(None);
        };
        if let Some((height, certificate)) =
            self.get_last_record(Record::Certificate, start_height, last_height)?
        {
            blocks.truncate((height - start_height) as usize + 1);
            return Ok(Some(Segment {
                blocks,
                descendants: Vec::new(),
                certificate,
            }));
        }
        Ok(self
            .find_certificate(last_height)?
            .map(|(descendants, certificate)| Segment {
                blocks,
                descendants,
                certificate,
            }))
    }

    /// Returns the nearest certificate at or above `height`, with the headers after `height` up to it.
    fn find_certificate(
        &self,
        height: u64,
    ) -> Result<Option<(Vec<Header>, Certificate)>, StoreError> {
        if let Some(certificate) = self.get_certificate(height)? {
            return Ok(Some((Vec::new(), certificate)));
        }
        let [start, end] =
            [height, u64::MAX].map(|height| Record::Certificate.build_key(self.chain, height));
        let limit = ScanLimit {
            max_count: 1,
            max_bytes: 0,
        };
        let Some(entry) = self
            .store
            .scan(Table::Headers, (Excluded(&start), Included(&end)), limit)?
            .pop()
        else {
            return Ok(None);
        };
        let (certified_height, certificate) = decode_entry(entry)?;
        let descendants = self.scan_consecutive(height + 1, certified_height, DESCENDANT_LIMIT)?;
        Ok((descendants.len() as u64 == certified_height - height)
            .then_some((descendants, certificate)))
    }

    fn read_part<T: BlockPart>(&self, height: u64) -> Result<Option<T>, StoreError> {
        match self.read_record(T::RECORD, height)? {
            Some(part) => Ok(Some(part)),
            None => Ok((self.read_pack(height)?.next_if(has_height(height))).map(T::from_block)),
        }
    }

    /// Returns the pruned blocks from `height` to the end of its range.
    fn read_pack(&self, height: u64) -> Result<PackedBlocks, StoreError> {
        let mut blocks = Vec::new();
        if let Some(start) = get_range_start(height)
            && let Some(pack) = (self.store).get(
                Record::Pack.get_table(),
                &Record::Pack.build_key(self.chain, start),
            )?
        {
            blocks = decode_pack(&pack)?;
            blocks.retain(|block| block.header.height >= height);
        }
        Ok(blocks.into_iter().peekable())
    }

    fn read_record<T: BorshDeserialize>(
        &self,
        record: Record,
        height: u64,
    ) -> Result<Option<T>, StoreError> {
        let value = self
            .store
            .get(record.get_table(), &record.build_key(self.chain, height))?;
        value.as_deref().map(decode_value).transpose()
    }

    fn get_last_record<T: BorshDeserialize>(
        &self,
        record: Record,
        first_height: u64,
        last_height: u64,
    ) -> Result<Option<(u64, T)>, StoreError> {
        let [start, end] =
            [first_height, last_height].map(|height| record.build_key(self.chain, height));
        let entry = self
            .store
            .get_last_entry(record.get_table(), (Included(&start), Included(&end)))?;
        entry.map(decode_entry).transpose()
    }

    /// Returns the parts from `first_height` up to the first gap, `last_height` or `limit`.
    fn scan_consecutive<T: BlockPart>(
        &self,
        first_height: u64,
        last_height: u64,
        limit: ScanLimit,
    ) -> Result<Vec<T>, StoreError> {
        let heights = (first_height..=last_height).take(limit.max_count);
        let last_height = last_height.min(first_height.saturating_add(limit.max_count as u64));
        let [start, end] =
            [first_height, last_height].map(|height| T::RECORD.build_key(self.chain, height));
        let range = (Included(&start[..]), Included(&end[..]));
        let entries = self.store.scan(T::RECORD.get_table(), range, limit)?;
        let mut entries = entries.into_iter().peekable();
        let mut packed: PackedBlocks = Vec::new().into_iter().peekable();
        let (mut parts, mut byte_count) = (Vec::new(), 0);
        for height in heights {
            // While its range is being pruned, a block is in both places.
            let mut pruned = packed.next_if(has_height(height));
            let entry = entries.next_if(|(key, _)| key.ends_with(&height.to_be_bytes()));
            if entry.is_none() && pruned.is_none() && packed.peek().is_none() {
                packed = self.read_pack(height)?;
                pruned = packed.next_if(has_height(height));
            }
            let (size, part) = match (entry, pruned) {
                (Some((_, value)), _) => (value.len(), decode_value(&value)?),
                (None, Some(block)) => (get_encoded_size(&block.header), T::from_block(block)),
                (None, None) => break,
            };
            byte_count += start.len() + size;
            if byte_count > limit.max_bytes && !parts.is_empty() {
                break;
            }
            parts.push(part);
        }
        Ok(parts)
    }
}
