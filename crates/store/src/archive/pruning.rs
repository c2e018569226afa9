//! Moves old idle blocks into packs, and deletes the certificates that no reader needs.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    block::Block,
    encoding::encode,
    genesis::Genesis,
    header::Header,
    pruning::{Pruner, has_pruning_age},
};

use super::{
    ArchiveReader, Record,
    pack::{PACK_HEIGHT_COUNT, decode_pack, encode_pack},
};
use crate::{Durability, Store, StoreError, Table, WriteBatch};

/// This many blocks below the head stay whole at any age, because consensus serves them to peers.
const WHOLE_BLOCK_COUNT: u64 = 256;
/// How often to call [`prune_next_range`] after it has returned false, in epochs.
pub const PRUNING_INTERVAL_EPOCHS: u32 = 32;

/// How far one chain is pruned.
#[derive(BorshSerialize, BorshDeserialize)]
struct Cursor {
    next_height: u64,
    pruner: Pruner,
}

/// Prunes the next [`PACK_HEIGHT_COUNT`] heights of the chain whose newest block is `head`.
/// Returns false and changes nothing if they are too young, or one of them is not stored yet.
///
/// It holds one whole block in memory at a time, and rewrites none. Readers and the writer of newer
/// blocks may run at the same time. Each chain may have only one caller.
pub fn prune_next_range(
    store: &dyn Store,
    genesis: &Genesis,
    head: &Header,
) -> Result<bool, StoreError> {
    let reader = ArchiveReader::new(store, head.chain);
    let mut cursor = (reader.read_record(Record::PruningCursor, 0)?).unwrap_or_else(|| Cursor {
        next_height: 1,
        pruner: Pruner::new(genesis),
    });
    let next_height = cursor.next_height;
    if next_height > u64::MAX - PACK_HEIGHT_COUNT - WHOLE_BLOCK_COUNT {
        let detail = format!("the pruning cursor has next_height={next_height}, which overflows");
        return Err(StoreError::Corrupt { detail });
    }
    let heights = next_height..next_height + PACK_HEIGHT_COUNT;
    if heights.end + WHOLE_BLOCK_COUNT > head.height + 1
        || !(reader.get_header(heights.end - 1)?)
            .is_some_and(|header| has_pruning_age(&genesis.timing, &header, head))
    {
        return Ok(false);
    }

    let build_key = |record: Record, height| record.build_key(head.chain, height);
    let (mut pruned_blocks, mut deletions) = (Vec::new(), WriteBatch::new());
    // The range keeps its first and last certificate, and the nearest one of each whole block. So
    // the proof of a whole block never grows, and none grows past rule CERT-4.
    let (mut needs_certificate, mut redundant_height) = (true, None);
    for height in heights.clone() {
        let Some(header) = reader.get_header(height)? else {
            return Ok(false);
        };
        let pruned = match Pruner::can_skip_block(&header) {
            true => None,
            false => match reader.get_block(height)? {
                Some(block) => cursor.pruner.prune_block(genesis, &block),
                None => return Ok(false),
            },
        };
        if let Some(pruned) = pruned {
            pruned_blocks.push(pruned);
            for record in [Record::Block, Record::Header] {
                deletions.delete(record.get_table(), build_key(record, height));
            }
        } else {
            needs_certificate = true;
        }
        if reader.get_certificate(height)?.is_some() {
            if let Some(height) = redundant_height {
                deletions.delete(Table::Headers, build_key(Record::Certificate, height));
            }
            redundant_height = (!std::mem::take(&mut needs_certificate)).then_some(height);
        }
    }

    // The pack is written first, and a reader looks for it last, so it finds every block at any
    // time. A crash loses a suffix of these writes, and the range is then pruned again.
    write_pack(
        store,
        build_key(Record::Pack, heights.start),
        &pruned_blocks,
    )?;
    cursor.next_height = heights.end;
    let cursor_key = build_key(Record::PruningCursor, 0);
    deletions.put(Table::Headers, cursor_key, encode(&cursor));
    store.write(deletions, Durability::Buffered)?;
    Ok(true)
}

fn write_pack(store: &dyn Store, key: Vec<u8>, blocks: &[Block]) -> Result<(), StoreError> {
    let Some(first) = blocks.first() else {
        return Ok(());
    };
    let pack = encode_pack(blocks)?;
    // The pack recomputes each parent digest, which differs only if the blocks are not a chain.
    if decode_pack(&pack)? != blocks {
        let height = first.header.height;
        let detail = format!("the blocks from height={height} are not a hash chain");
        return Err(StoreError::Corrupt { detail });
    }
    let mut batch = WriteBatch::new();
    batch.put(Record::Pack.get_table(), key, pack);
    store.write(batch, Durability::Buffered)
}
