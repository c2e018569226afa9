//! The block archive, with sparse certificates and gaps.

use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::testing::TestNetwork;
use shardnote_store::archive::{ArchiveReader, SEGMENT_LIMIT, put_block, put_segment};
use shardnote_store::{
    Durability, MemoryStore, ScanLimit, Store, StoreError, StoreReader, Table, WriteBatch,
};

const CHAIN: ChainId = ChainId::Shard(ShardId(0));

fn create_ledger() -> TestLedger {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 1));
    (0..12).for_each(|_| ledger.advance_epoch(&[]));
    ledger
}

fn write_batch(store: &MemoryStore, fill: impl FnOnce(&mut WriteBatch)) {
    let mut batch = WriteBatch::new();
    fill(&mut batch);
    store.write(batch, Durability::Synced).unwrap();
}

/// Stores heights 1 to 12 of every chain except 8, with certificates at 3, 6 and 10.
fn create_store(ledger: &TestLedger) -> MemoryStore {
    let store = MemoryStore::new();
    write_batch(&store, |batch| {
        let blocks = ledger.chains.values().flat_map(|chain| &chain.blocks[1..]);
        for block in blocks.filter(|block| block.header.height != 8) {
            let proof = [3, 6, 10]
                .contains(&block.header.height)
                .then(|| ledger.certify_block(block));
            put_block(batch, block, proof.as_ref().map(|proof| &proof.certificate));
        }
    });
    store
}

#[test]
fn segments_verify_and_stay_within_limits() {
    let ledger = create_ledger();
    let store = create_store(&ledger);
    let reader = ArchiveReader::new(&store, CHAIN);
    // start_height, max_count, max_bytes, and the expected counts of blocks and descendants.
    let rows = [
        (1, 99, 1 << 20, Some((6, 0))),
        (1, 5, 1 << 20, Some((3, 0))),
        (1, 2, 1 << 20, Some((2, 1))),
        (4, 99, 0, Some((1, 2))),
        (7, 99, 1 << 20, None),
        (8, 99, 1 << 20, None),
        (9, 99, 1 << 20, Some((2, 0))),
        (11, 99, 1 << 20, None),
        (u64::MAX, 99, 1 << 20, None),
    ];
    for (start_height, max_count, max_bytes, expected) in rows {
        let (genesis, limit) = (
            &ledger.network.genesis,
            ScanLimit {
                max_count,
                max_bytes,
            },
        );
        let blocks = reader
            .read_segment(start_height, limit)
            .unwrap()
            .map(|segment| segment.verify(genesis, CHAIN, start_height).unwrap());
        assert_eq!(
            blocks.map(|segment| (segment.blocks.len(), segment.descendants.len())),
            expected,
            "start_height={start_height}"
        );
        let headers = reader
            .read_headers(start_height, limit)
            .unwrap()
            .map(|segment| segment.verify(genesis, CHAIN, start_height).unwrap());
        assert_eq!(
            headers.map(|segment| (segment.blocks.len(), segment.descendants.len())),
            expected,
            "start_height={start_height}"
        );
    }
}

#[test]
fn header_proofs_reach_the_nearest_certificate() {
    let ledger = create_ledger();
    let store = create_store(&ledger);
    let reader = ArchiveReader::new(&store, CHAIN);
    for (height, expected_descendant_count) in [
        (1, Some(2)),
        (3, Some(0)),
        (5, Some(1)),
        (7, None),
        (8, None),
        (12, None),
    ] {
        let proof = reader.get_header_proof(height).unwrap();
        assert!(proof.iter().all(|proof| {
            proof
                .verify(&ledger.network.genesis, CHAIN)
                .is_ok_and(|header| header.height == height)
        }));
        assert_eq!(
            proof.map(|proof| proof.descendants.len()),
            expected_descendant_count,
            "height={height}"
        );
    }
}

#[test]
fn segment_is_readable_before_the_bodies_of_its_descendants_arrive() {
    let ledger = create_ledger();
    let blocks = &ledger.chains[&CHAIN].blocks;
    let segment = Segment::<Block> {
        blocks: blocks[1..3].to_vec(),
        descendants: blocks[3..5]
            .iter()
            .map(|block| block.header.clone())
            .collect(),
        certificate: ledger.certify_block(&blocks[4]).certificate.clone(),
    };
    let store = MemoryStore::new();
    write_batch(&store, |batch| put_segment(batch, &segment));
    let reader = ArchiveReader::new(&store, CHAIN);
    assert_eq!(reader.read_segment(1, SEGMENT_LIMIT), Ok(Some(segment)));
    assert_eq!(reader.get_block(3), Ok(None));
}

#[test]
fn undecodable_block_is_corruption() {
    let store = create_store(&create_ledger());
    let range = (std::ops::Bound::Unbounded, std::ops::Bound::Unbounded);
    let (key, _) = store
        .scan(Table::Blocks, range, SEGMENT_LIMIT)
        .unwrap()
        .remove(0);
    write_batch(&store, |batch| batch.put(Table::Blocks, key, [1, 2, 3]));
    assert!(matches!(
        ArchiveReader::new(&store, ChainId::Root).get_block(1),
        Err(StoreError::Corrupt { .. })
    ));
}
