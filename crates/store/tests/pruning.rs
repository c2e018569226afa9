//! Packs of old idle blocks (rules PRUNE-1 and PRUNE-2).

use std::ops::Bound::Unbounded;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::block::Block;
use shardnote_protocol::builder::build_clear_transfer;
use shardnote_protocol::certificate::{Certificate, Linked};
use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::compact::CompactBlock;
use shardnote_protocol::encoding::{FORMAT_VERSION, decode, encode};
use shardnote_protocol::pruning::PRUNING_AGE_EPOCHS;
use shardnote_protocol::testing::TestNetwork;
use shardnote_store::archive::{
    ArchiveReader, PACK_HEIGHT_COUNT, SEGMENT_LIMIT, prune_next_range, put_block,
};
use shardnote_store::{
    Durability, Entry, MemoryStore, ScanLimit, Store, StoreError, StoreReader, Table, WriteBatch,
};

const SHARD: ShardId = ShardId(0);
const CHAIN: ChainId = ChainId::Shard(SHARD);
/// The end of the second range, which is the last one that is 256 blocks below the head.
const LAST_PRUNED_HEIGHT: usize = 2 * PACK_HEIGHT_COUNT as usize;
/// These shard blocks have a clear transfer.
const WHOLE_HEIGHTS: [usize; 2] = [100, 110];

struct Fixture {
    ledger: TestLedger,
    /// Every block from height 1 with its certificate.
    records: Vec<(Block, Certificate)>,
}

/// 3 ranges of epochs of varying length, and a last one at which they are all old.
static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 1, 1));
    for epoch in 0..3 * PACK_HEIGHT_COUNT {
        let height = ledger.chains[&CHAIN].blocks.len();
        if let Some(nonce) = WHOLE_HEIGHTS.iter().position(|&whole| whole == height) {
            save_transfer(&mut ledger, nonce as u64);
        }
        ledger.now_ms += epoch * epoch % 61;
        ledger.advance_epoch(&[]);
    }
    ledger.now_ms += PRUNING_AGE_EPOCHS * ledger.network.genesis.timing.epoch_ms;
    ledger.advance_epoch(&[]);
    let blocks = ledger.chains.values().flat_map(|chain| &chain.blocks[1..]);
    let certify = |block: &Block| {
        (
            block.clone(),
            ledger.certify_block(block).certificate.clone(),
        )
    };
    let records = blocks.map(certify).collect();
    Fixture { ledger, records }
});

fn save_transfer(ledger: &mut TestLedger, nonce: u64) {
    let key = ledger.network.derive_treasury_key(SHARD).derive_clear_key();
    let header = &ledger.chains[&CHAIN].state.header;
    let (genesis, anchor) = (&ledger.network.genesis, header.anchor_opening().unwrap());
    let transfer = build_clear_transfer(genesis, &anchor, &key, nonce, key.public_key(), 1);
    (ledger.save_transactions(SHARD, &[Arc::new(transfer.unwrap())])).unwrap();
}

/// Stores the blocks for which `has_certificate` returns a value.
fn write_blocks(store: &MemoryStore, has_certificate: impl Fn(usize) -> Option<bool>) {
    let mut batch = WriteBatch::new();
    for (block, certificate) in &FIXTURE.records {
        if let Some(has_certificate) = has_certificate(block.header.height as usize) {
            put_block(&mut batch, block, has_certificate.then_some(certificate));
        }
    }
    store.write(batch, Durability::Synced).unwrap();
}

fn create_store() -> MemoryStore {
    let store = MemoryStore::new();
    write_blocks(&store, |_| Some(true));
    store
}

fn prune_range(store: &MemoryStore, chain: ChainId) -> Result<bool, StoreError> {
    let ledger = &FIXTURE.ledger;
    let head = &ledger.chains[&chain].state.header;
    prune_next_range(store, &ledger.network.genesis, head)
}

/// Returns the number of ranges that were pruned.
fn prune_chain(store: &MemoryStore, chain: ChainId) -> usize {
    (0..).find(|_| !prune_range(store, chain).unwrap()).unwrap()
}

fn list_entries(store: &MemoryStore, table: Table) -> Vec<Entry> {
    let limit = ScanLimit {
        max_count: usize::MAX,
        max_bytes: usize::MAX,
    };
    store.scan(table, (Unbounded, Unbounded), limit).unwrap()
}

/// Returns the verified blocks of `chain` from height 1.
fn read_blocks(store: &MemoryStore, chain: ChainId, limit: ScanLimit) -> Vec<Block> {
    let (ledger, reader) = (&FIXTURE.ledger, ArchiveReader::new(store, chain));
    let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
    let mut blocks = Vec::new();
    loop {
        let height = blocks.len() as u64 + 1;
        let Some(segment) = reader.read_segment(height, limit).unwrap() else {
            return blocks;
        };
        assert!(segment.blocks.len() <= limit.max_count);
        let segment = segment.verify_history(&committees, chain, height, ledger.now_ms);
        blocks.extend(segment.unwrap().into_inner().blocks);
    }
}

fn list_expected_blocks(chain: ChainId) -> Vec<Block> {
    let mut blocks = FIXTURE.ledger.prune_chain(chain);
    blocks.truncate(LAST_PRUNED_HEIGHT + 1);
    blocks.extend_from_slice(&FIXTURE.ledger.chains[&chain].blocks[blocks.len()..]);
    blocks.split_off(1)
}

#[test]
fn every_block_stays_provable_in_a_twentieth_of_the_bytes() {
    let (store, genesis) = (create_store(), &FIXTURE.ledger.network.genesis);
    let count_bytes = |store: &MemoryStore| -> usize {
        let entries = [Table::Blocks, Table::Headers].map(|table| list_entries(store, table));
        let entries = entries.iter().flatten();
        entries.map(|(key, value)| key.len() + value.len()).sum()
    };
    let whole_byte_count = count_bytes(&store);
    for chain in genesis.list_chains() {
        assert_eq!(prune_chain(&store, chain), 2);
        let expected = list_expected_blocks(chain);
        for (max_count, max_bytes) in [(256, 1 << 20), (50, 1 << 20), (256, 10_000)] {
            let limit = ScanLimit {
                max_count,
                max_bytes,
            };
            assert!(read_blocks(&store, chain, limit) == expected, "{limit:?}");
        }
        let reader = ArchiveReader::new(&store, chain);
        for height in [1, 2, 99, 100, 101, 256, 257, 512, 513] {
            let block = &expected[height as usize - 1];
            assert_eq!(reader.get_block(height).unwrap().as_ref(), Some(block));
            let proof = reader.get_header_proof(height).unwrap().unwrap();
            assert_eq!(*proof.verify(genesis, chain).unwrap(), &block.header);
            let headers = reader.read_headers(height, SEGMENT_LIMIT).unwrap().unwrap();
            assert!(headers.verify(genesis, chain, height).is_ok());
        }
    }
    let young_store = MemoryStore::new();
    write_blocks(&young_store, |height| {
        (height > LAST_PRUNED_HEIGHT).then_some(true)
    });
    let [before, after] =
        [whole_byte_count, count_bytes(&store)].map(|count| count - count_bytes(&young_store));
    assert!(20 * after < before, "before={before} after={after}");
}

/// A digest that the pack could derive but stores instead would add 32 bytes.
#[test]
fn a_pack_holds_only_the_digests_that_cannot_be_derived() {
    let zone = ChainId::Zone(ZoneId(0));
    for (chain, digest_count) in [(CHAIN, 2), (zone, 1), (ChainId::Root, 1)] {
        let store = create_store();
        prune_range(&store, chain).unwrap();
        let block_size = find_pack(&store).1.len() / PACK_HEIGHT_COUNT as usize;
        assert_eq!(block_size / 32, digest_count, "block_size={block_size}");
    }
}

/// Rule PRUNE-1.
#[test]
fn a_pruned_block_is_no_consensus_block_and_has_the_same_compact_form() {
    let ledger = &FIXTURE.ledger;
    let (whole, pruned) = (
        &ledger.chains[&CHAIN].blocks[5],
        &ledger.prune_chain(CHAIN)[5],
    );
    assert!(whole.matches_header() && !pruned.matches_header());
    assert_eq!(
        CompactBlock::from_block(pruned).unwrap(),
        CompactBlock::from_block(whole).unwrap()
    );
}

#[test]
fn a_block_with_a_transaction_keeps_its_body_and_its_nearest_certificate() {
    let store = MemoryStore::new();
    write_blocks(&store, |height| Some(!(110..113).contains(&height)));
    prune_chain(&store, CHAIN);
    let reader = ArchiveReader::new(&store, CHAIN);
    for (height, expected_descendant_count) in WHOLE_HEIGHTS.into_iter().zip([0, 3]) {
        let block = reader.get_block(height as u64).unwrap().unwrap();
        assert_eq!(block, FIXTURE.ledger.chains[&CHAIN].blocks[height]);
        let proof = reader.get_header_proof(height as u64).unwrap().unwrap();
        assert_eq!(proof.descendants.len(), expected_descendant_count);
    }
}

/// Rule PRUNE-2.
#[test]
fn a_range_waits_until_it_is_old_and_complete() {
    let (store, ledger) = (MemoryStore::new(), &FIXTURE.ledger);
    write_blocks(&store, |height| (height != 300).then_some(true));
    let blocks = &ledger.chains[&CHAIN].blocks;
    let young_head = &blocks[blocks.len() - 2].header;
    let result = prune_next_range(&store, &ledger.network.genesis, young_head);
    assert_eq!(result, Ok(false));
    assert_eq!(prune_chain(&store, CHAIN), 1);
    write_blocks(&store, |height| (height == 300).then_some(true));
    assert_eq!(prune_chain(&store, CHAIN), 1);
    assert!(read_blocks(&store, CHAIN, SEGMENT_LIMIT) == list_expected_blocks(CHAIN));
}

/// The pack is written, and any part of the deletions after it, but not the cursor.
#[test]
fn an_interrupted_range_is_readable_and_is_pruned_again() {
    let chain = ChainId::Root;
    let [store, pruned_store] = [(); 2].map(|()| create_store());
    assert_eq!(prune_range(&pruned_store, chain), Ok(true));
    let mut batch = WriteBatch::new();
    let (pack_key, pack) = find_pack(&pruned_store);
    batch.put(Table::Headers, pack_key, pack);
    for (key, _) in list_entries(&store, Table::Blocks).into_iter().take(70) {
        batch.delete(Table::Blocks, key);
    }
    store.write(batch, Durability::Synced).unwrap();
    let blocks = read_blocks(&store, chain, SEGMENT_LIMIT);
    assert_eq!(blocks.len(), FIXTURE.ledger.chains[&chain].blocks.len() - 1);
    assert_eq!(prune_range(&store, chain), Ok(true));
    for table in [Table::Blocks, Table::Headers] {
        assert!(list_entries(&store, table) == list_entries(&pruned_store, table));
    }
}

fn find_pack(store: &MemoryStore) -> Entry {
    let entries = list_entries(store, Table::Headers).into_iter();
    entries.max_by_key(|(_, value)| value.len()).unwrap()
}

#[test]
fn an_undecodable_pack_is_corruption() {
    let store = create_store();
    prune_range(&store, CHAIN).unwrap();
    let (key, pack) = find_pack(&store);
    // The version, the row size, the length of the frame, and its magic number.
    for byte_index in [0, 4, 5, 9] {
        let (mut damaged, mut batch) = (pack.clone(), WriteBatch::new());
        damaged[byte_index] ^= 0x40;
        batch.put(Table::Headers, key.clone(), damaged);
        store.write(batch, Durability::Synced).unwrap();
        let result = ArchiveReader::new(&store, CHAIN).get_block(2);
        assert!(
            matches!(result, Err(StoreError::Corrupt { .. })),
            "{result:?}"
        );
    }
}

/// `fixtures/packs.v1` has the records of each chain's first range, after it was pruned.
#[test]
fn packs_and_cursors_of_version_1_resume() {
    let (store, mut batch) = (MemoryStore::new(), WriteBatch::new());
    let entries: Vec<(bool, Entry)> = decode(&std::fs::read(get_fixture_path(1)).unwrap()).unwrap();
    for (is_block, (key, value)) in entries {
        batch.put(
            [Table::Headers, Table::Blocks][usize::from(is_block)],
            key,
            value,
        );
    }
    store.write(batch, Durability::Synced).unwrap();
    write_blocks(&store, |height| {
        (height as u64 > PACK_HEIGHT_COUNT).then_some(true)
    });
    for chain in FIXTURE.ledger.network.genesis.list_chains() {
        assert_eq!(prune_chain(&store, chain), 1);
        assert!(read_blocks(&store, chain, SEGMENT_LIMIT) == list_expected_blocks(chain));
    }
}

/// Writes the fixture of the current format, unless it exists.
#[test]
#[ignore = "run it once for each new format version"]
fn write_pack_fixture() {
    let store = MemoryStore::new();
    write_blocks(&store, |height| {
        (height as u64 <= PACK_HEIGHT_COUNT).then_some(true)
    });
    for chain in FIXTURE.ledger.network.genesis.list_chains() {
        assert_eq!(prune_chain(&store, chain), 1);
    }
    let mut entries = Vec::new();
    for table in [Table::Headers, Table::Blocks] {
        let is_block = table == Table::Blocks;
        entries.extend(
            list_entries(&store, table)
                .into_iter()
                .map(|entry| (is_block, entry)),
        );
    }
    let path = get_fixture_path(FORMAT_VERSION);
    if !path.exists() {
        std::fs::write(path, encode(&entries)).unwrap();
    }
}

fn get_fixture_path(format_version: u8) -> PathBuf {
    let name = format!("tests/fixtures/packs.v{format_version}");
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(name)
}
