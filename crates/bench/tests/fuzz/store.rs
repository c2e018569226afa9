//! The records of an archive, and the files that a store checks before it opens them.

use std::fs::{self, File};

use shardnote_ledger::{execute_pruned_block, testing::TestLedger};
use shardnote_protocol::{
    block::{Block, Body},
    certificate::Segment,
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    encoding::encode,
    header::Header,
    pruning::Pruner,
};
use shardnote_store::{
    Durability, FjallStore, MemoryStore, ScanLimit, Store, StoreReader, Table, WriteBatch,
    archive::{
        ArchiveReader, PACK_HEIGHT_COUNT, SEGMENT_LIMIT, decode_pack, encode_pack,
        prune_next_range, put_block, put_segment,
    },
    check_files,
};

use crate::{
    formats::{Fixture, SHARD, Target},
    services::overwrite_file,
};

/// The kind of the record, the root's tier and index, and height 0.
const ROOT_PRUNING_CURSOR_KEY: [u8; 11] = [4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

pub fn list_targets(fixture: &'static Fixture) -> Vec<Target> {
    let mut targets = vec![
        create_archive_target(fixture),
        create_pack_target(fixture),
        create_pruned_block_target(fixture),
        create_pruned_segment_target(fixture),
        create_pruning_cursor_target(fixture),
    ];
    targets.extend(list_file_targets());
    targets
}

/// Returns, for each chain, the pruned blocks of `epoch_count` idle epochs after `ledger`.
fn list_pruned_blocks(ledger: &TestLedger, epoch_count: usize) -> Vec<Vec<Block>> {
    let mut later = ledger.clone();
    (0..epoch_count).for_each(|_| later.advance_epoch(&[]));
    let chains = ledger.chains.iter();
    let new_blocks = chains.map(|(&id, chain)| later.prune_chain(id).split_off(chain.blocks.len()));
    let mut new_blocks = Vec::from_iter(new_blocks);
    for blocks in &mut new_blocks {
        blocks.retain(|block| block.body.is_pruned());
    }
    new_blocks.retain(|blocks| !blocks.is_empty());
    new_blocks
}

fn create_pack_target(fixture: &'static Fixture) -> Target {
    let chains = list_pruned_blocks(&fixture.ledger, 4);
    let seeds = chains.iter().map(|blocks| encode_pack(blocks).unwrap());
    Target::new("archive_pack", seeds.collect(), |bytes| {
        decode_pack(bytes).is_ok()
    })
}

fn create_pruned_block_target(fixture: &'static Fixture) -> Target {
    let mut ledger = fixture.ledger.clone();
    ledger.advance_epoch(&[]);
    let blocks = list_pruned_blocks(&ledger, 1).concat();
    Target::from_values("pruned_block", blocks, move |Block { header, body }| {
        let (Some(parent), Body::Pruned(body)) = (ledger.chains.get(&header.chain), body) else {
            return false;
        };
        let genesis = &ledger.network.genesis;
        execute_pruned_block(genesis, &parent.state, &parent.entries, &header, &body).is_ok()
    })
}

/// An input is the index of a record of the archive, followed by its new value.
fn create_archive_target(fixture: &'static Fixture) -> Target {
    let chain = ChainId::Shard(SHARD);
    let blocks = fixture.ledger.chains[&chain].blocks[1..].to_vec();
    let (store, mut batch) = (MemoryStore::default(), WriteBatch::new());
    put_segment(&mut batch, &fixture.ledger.network.certify_blocks(blocks));
    store.write(batch, Durability::Buffered).unwrap();
    let limit = ScanLimit {
        max_count: 100,
        ..SEGMENT_LIMIT
    };
    let records: Vec<_> = [Table::Blocks, Table::Headers]
        .into_iter()
        .flat_map(|table| {
            let entries = store.scan(
                table,
                (std::ops::Bound::Unbounded, std::ops::Bound::Unbounded),
                limit,
            );
            entries
                .unwrap()
                .into_iter()
                .map(move |entry| (table, entry))
        })
        .collect();
    let seeds = records
        .iter()
        .zip(0..)
        .map(|((_, (_, value)), index)| [&[index], &value[..]].concat());
    Target::new("archive_records", seeds.collect(), move |bytes| {
        let mut batch = WriteBatch::new();
        for ((table, (key, value)), index) in records.iter().zip(0..) {
            batch.put(
                *table,
                &key[..],
                bytes.strip_prefix(&[index]).unwrap_or(value),
            );
        }
        store.write(batch, Durability::Buffered).unwrap();
        let reader = ArchiveReader::new(&store, chain);
        let first_block = ScanLimit {
            max_count: 1,
            ..limit
        };
        [limit, first_block].map(|limit| {
            reader.read_headers(1, limit).is_ok() & reader.read_segment(1, limit).is_ok()
        }) == [true; 2]
    })
}

fn create_pruned_segment_target(fixture: &'static Fixture) -> Target {
    let chains = list_pruned_blocks(&fixture.ledger, 3).into_iter();
    let segments = chains.map(|mut blocks| {
        let newest_blocks = blocks.split_off(blocks.len() - 2);
        fixture.ledger.network.certify_blocks(newest_blocks)
    });
    let committees = CommitteeTracker::new(fixture.genesis.clone(), &[]);
    let now_ms = 2 * fixture.ledger.now_ms;
    Target::from_values(
        "pruned_segment",
        segments,
        move |segment: Segment<Block>| {
            let first_header = segment.blocks.first().map(|block| block.header.clone());
            first_header.is_some_and(|Header { chain, height, .. }| {
                (segment.verify_history(&committees, chain, height, now_ms)).is_ok()
            })
        },
    )
}

/// The archive has the first blocks and the last of a range, so a call prunes up to the gap.
fn create_pruning_cursor_target(fixture: &'static Fixture) -> Target {
    let (store, mut batch) = (MemoryStore::default(), WriteBatch::new());
    let mut last_block = fixture.blocks[0].clone();
    last_block.header.height = PACK_HEIGHT_COUNT;
    let blocks = &fixture.ledger.chains[&ChainId::Root].blocks[1..];
    for block in blocks.iter().chain([&last_block]) {
        put_block(&mut batch, block, None);
    }
    store.write(batch, Durability::Buffered).unwrap();
    let mut head = last_block.header;
    head.height *= 4;
    head.context.timestamp_ms *= 2;
    let prune_range = move |cursor: &[u8]| {
        let mut batch = WriteBatch::new();
        batch.put(Table::Headers, ROOT_PRUNING_CURSOR_KEY, cursor);
        store.write(batch, Durability::Buffered).unwrap();
        prune_next_range(&store, &fixture.genesis, &head).is_ok()
    };
    assert!(!prune_range(&[]), "the archive does not read the cursor");
    let mut pruner = Pruner::new(&fixture.genesis);
    for next_height in [u64::MAX, u64::MAX - PACK_HEIGHT_COUNT] {
        assert!(!prune_range(&encode(&(next_height, &pruner))));
    }
    let mut seeds = vec![encode(&(1u64, &pruner))];
    pruner.prune_block(&fixture.genesis, &fixture.blocks[0]);
    seeds.push(encode(&(1u64, pruner)));
    Target::new("pruning_cursor", seeds, prune_range)
}

/// Returns the paths and contents of the files that [`check_files`] decodes, from a new store.
fn read_store_files() -> [(&'static str, Vec<u8>); 3] {
    let directory = tempfile::tempdir().unwrap();
    // A random token would make the inputs differ between runs.
    fs::write(directory.path().join("sync_token"), [9; 16]).unwrap();
    let store = FjallStore::open(directory.path()).unwrap();
    for durability in [Durability::Synced, Durability::Buffered] {
        let mut batch = WriteBatch::new();
        batch.put(Table::State, [1; 33], [2; 40]);
        store.write(batch, durability).unwrap();
    }
    drop(store);
    let mut files = ["0.jnl", "sync_token", "keyspaces/1/current"]
        .map(|path| (path, fs::read(directory.path().join(path)).unwrap()));
    let journal = &mut files[0].1;
    journal.truncate(journal.iter().rposition(|byte| *byte != 0).unwrap() + 1);
    files
}

fn list_file_targets() -> Vec<Target> {
    let [journal, token, mut pointer] = read_store_files();
    // With a damaged first batch, the check searches the journal for the token.
    let mut damaged_journal = journal.clone();
    damaged_journal.1[..512].fill(0);
    let manifest = ("keyspaces/1/v0", b"manifest".to_vec());
    let checksum = xxhash_rust::xxh3::xxh3_128(&manifest.1);
    pointer.1[..24].copy_from_slice(&borsh::to_vec(&(0u64, checksum)).unwrap());
    let mut other_token = token.clone();
    other_token.1[0] ^= 1;
    vec![
        create_store_file_target("store_journal", [journal, token]),
        create_store_file_target("store_sync_token", [other_token, damaged_journal]),
        create_store_file_target("store_manifest_pointer", [pointer, manifest]),
    ]
}

/// An input replaces the first of `files`. The check may truncate a journal, so both are rewritten.
fn create_store_file_target(name: &str, files: [(&str, Vec<u8>); 2]) -> Target {
    let directory = tempfile::tempdir().unwrap();
    let create_file = |path: &str| {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        File::create(path).unwrap()
    };
    create_file("lock");
    let [(mutated_file, seed), (other_file, contents)] =
        files.map(|(path, contents)| (create_file(path), contents));
    let target = Target::new(name, vec![seed], move |bytes| {
        overwrite_file(&mutated_file, bytes);
        overwrite_file(&other_file, &contents);
        check_files(directory.path()).is_ok()
    });
    target.with_cost(4)
}
