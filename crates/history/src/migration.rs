//! Moves the blocks out of a store of version 1 or 2, which kept them in two of its tables.

use std::io;
use std::ops::Bound::Unbounded;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::{Certificate, MAX_SEGMENT_HEADER_COUNT, Segment};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encoding::decode;
use shardnote_protocol::header::Header;
use shardnote_store::{Store, StoreError, Table};

use crate::History;
use crate::frame::restore_digests;
use crate::segments::{BlockBudget, SEGMENT_LIMIT};

/// The number of heights that one pack covers. The first pack starts at height 1.
const PACK_HEIGHT_COUNT: u64 = 256;
/// A packed root block of 128 shards in 128 zones has under 12 KiB.
const MAX_ROW_SIZE: usize = 16 << 10;

/// The kind of a record, which is the first byte of its key.
#[derive(Clone, Copy)]
enum Record {
    Block,
    Header,
    Certificate,
    /// The pruned blocks of [`PACK_HEIGHT_COUNT`] heights, under the first height.
    Pack,
}

/// Reads the records of one chain. A record that cannot be read counts as missing.
struct ArchiveReader<'a> {
    store: &'a dyn Store,
    chain: ChainId,
    /// The first height and the blocks of the last pack that was read.
    pack: Option<(u64, Vec<Block>)>,
    has_failed: bool,
}

/// Copies the blocks in `store` to `histories`, up to each one's head, and then deletes them from
/// `store`. It does nothing on a store without blocks, and continues after an interruption.
///
/// After a failed read, the tables stay until a start finds that the backfill has replaced the block.
pub fn migrate_archive(store: &dyn Store, histories: &[Arc<History>]) -> Result<(), StoreError> {
    if let Ok(None) = store.get_last_entry(Table::Headers, (Unbounded, Unbounded)) {
        return Ok(());
    }
    tracing::info!("moving the blocks of an older release from the store to history files");
    let mut is_copied = true;
    for history in histories {
        is_copied &= copy_archive(store, history, 1..history.head_height() + 1)?;
    }
    if is_copied {
        store.clear_table(Table::Blocks)?;
        store.clear_table(Table::Headers)?;
    }
    Ok(())
}

/// Durably copies the blocks at `heights` that `history` lacks, and reads them back. Returns whether
/// every read of `store` and of the copies succeeded.
pub fn copy_archive(
    store: &dyn Store,
    history: &History,
    heights: Range<u64>,
) -> Result<bool, StoreError> {
    let mut reader = ArchiveReader {
        store,
        chain: history.chain(),
        pack: None,
        has_failed: false,
    };
    for gap in history.list_gaps(heights.clone()) {
        let mut height = gap.start;
        while height < gap.end {
            let segment = reader.read_segment(height);
            history.append_segments(segment.as_slice())?;
            height += segment.map_or(1, |segment| segment.blocks.len() as u64);
        }
    }
    history.sync()?;
    history.scrub_heights(heights);
    Ok(!reader.has_failed && history.coverage().damaged_height_count == 0)
}

impl ArchiveReader<'_> {
    /// Returns blocks from `first_height` with the nearest certificate.
    fn read_segment(&mut self, first_height: u64) -> Option<Segment<Block>> {
        let (mut blocks, mut descendants) = (Vec::new(), Vec::<Header>::new());
        let mut budget = BlockBudget::new(SEGMENT_LIMIT);
        for height in (first_height..).take(MAX_SEGMENT_HEADER_COUNT) {
            let block = descendants.is_empty().then(|| self.read_block(height));
            match block.flatten().filter(|block| budget.add_block(block)) {
                Some(block) => blocks.push(block),
                None if blocks.is_empty() => return None,
                None => descendants.push(self.read_header(height)?),
            }
            if let Some(certificate) = self.read_value::<Certificate>(Record::Certificate, height) {
                return Some(Segment {
                    blocks,
                    descendants,
                    certificate,
                });
            }
        }
        None
    }

    fn read_header(&mut self, height: u64) -> Option<Header> {
        (self.read_value(Record::Header, height)).or_else(|| Some(self.read_block(height)?.header))
    }

    fn read_block(&mut self, height: u64) -> Option<Block> {
        self.read_value(Record::Block, height).or_else(|| {
            let start = height - (height - 1) % PACK_HEIGHT_COUNT;
            if self.pack.as_ref().is_none_or(|pack| pack.0 != start) {
                let blocks = self.read_record(Record::Pack, start, |bytes| decode_pack(bytes).ok());
                self.pack = Some((start, blocks.unwrap_or_default()));
            }
            let mut blocks = self.pack.iter().flat_map(|(_, blocks)| blocks);
            blocks.find(|block| block.header.height == height).cloned()
        })
    }

    fn read_value<T: BorshDeserialize>(&mut self, record: Record, height: u64) -> Option<T> {
        self.read_record(record, height, |bytes| decode(bytes).ok())
    }

    fn read_record<T>(
        &mut self,
        record: Record,
        height: u64,
        decode_record: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let (tier, index) = match self.chain {
            ChainId::Root => (0, 0),
            ChainId::Zone(zone) => (1, zone.0),
            ChainId::Shard(shard) => (2, shard.0),
        };
        let key = [&[record as u8, tier, index][..], &height.to_be_bytes()].concat();
        let table = match record {
            Record::Block => Table::Blocks,
            Record::Header | Record::Certificate | Record::Pack => Table::Headers,
        };
        let result = self.store.get(table, &key).transpose()?;
        let value = result.ok().and_then(|bytes| decode_record(&bytes));
        if value.is_none() {
            tracing::warn!(chain = %self.chain, height, "a stored block is damaged; it will be fetched");
            self.has_failed = true;
        }
        value
    }
}

/// Decodes the pruned blocks that a store of version 2 kept in one record.
///
/// Each block is a row of bytes without the digests that can be computed again. A row is stored as
/// its difference from the previous one, and the rows are transposed and compressed with zstd.
pub fn decode_pack(bytes: &[u8]) -> io::Result<Vec<Block>> {
    let (row_size, columns): (u32, Vec<u8>) = decode(bytes).map_err(io::Error::other)?;
    let row_size = row_size as usize;
    if !(1..=MAX_ROW_SIZE).contains(&row_size) {
        let detail = format!("a pack has row_size={row_size}, outside 1 to {MAX_ROW_SIZE}");
        return Err(io::Error::other(detail));
    }
    let columns = zstd::bulk::decompress(&columns, row_size * PACK_HEIGHT_COUNT as usize)?;
    let row_count = columns.len() / row_size;
    let (mut rows, mut carries) = (vec![0; row_size * row_count], vec![false; row_count]);
    for column_index in 0..row_size {
        let (column, mut byte) = (&columns[column_index * row_count..], 0u8);
        for (row_index, (cell, carry)) in column.iter().zip(&mut carries).enumerate() {
            (byte, *carry) = byte.carrying_add(*cell, *carry);
            rows[row_index * row_size + column_index] = byte;
        }
    }
    let mut blocks: Vec<Block> = Vec::new();
    for mut row in rows.chunks_exact(row_size) {
        let mut block = Block::deserialize(&mut row)?;
        let parent = (blocks.last().map(|previous| &previous.header))
            .filter(|previous| previous.height.checked_add(1) == Some(block.header.height));
        restore_digests(&mut block, parent.map(Header::compute_digest));
        blocks.push(block);
    }
    Ok(blocks)
}
