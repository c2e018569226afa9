//! The files of a history, and the files that a store checks before it opens them.

use std::{
    fs::{self, File},
    sync::Arc,
};

use shardnote_api::proto::Payload;
use shardnote_history::{
    History, HistoryOptions, MemoryFiles, SEGMENT_LIMIT, compress_frame, decode_frame, decode_pack,
};
use shardnote_ledger::{execute_pruned_block, testing::TestLedger};
use shardnote_protocol::{
    block::{Block, Body},
    certificate::Segment,
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    encoding::encode,
    header::Header,
};
use shardnote_store::{Durability, FjallStore, Store, Table, WriteBatch, check_files};

use crate::{
    formats::{Fixture, SHARD, Target},
    services::overwrite_file,
};

pub fn list_targets(fixture: &'static Fixture) -> Vec<Target> {
    let mut targets = vec![
        create_history_file_target(fixture),
        create_pack_target(fixture),
        create_pruned_block_target(fixture),
        create_pruned_segment_target(fixture),
        create_frame_target(fixture),
        create_frame_response_target(fixture),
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
    // A pack of one block is that block's row.
    let seeds = chains.iter().map(|blocks| {
        let row = borsh::to_vec(&blocks[0]).unwrap();
        encode(&(row.len() as u32, zstd::bulk::compress(&row, 1).unwrap()))
    });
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

fn create_frame_response_target(fixture: &'static Fixture) -> Target {
    let segment = fixture
        .ledger
        .network
        .certify_blocks(fixture.blocks[..1].to_vec());
    let seeds = vec![Payload::from_frame(&[segment]).data.to_vec()];
    Target::new("frame_response", seeds, |bytes| {
        Payload {
            data: bytes.to_vec().into(),
        }
        .decode_frame()
        .is_ok()
    })
}

fn create_frame_target(fixture: &'static Fixture) -> Target {
    let chains = list_pruned_blocks(&fixture.ledger, 4).into_iter();
    let segments = chains.map(|blocks| fixture.ledger.network.certify_blocks(blocks));
    let seeds = segments.map(|segment| compress_frame(&[segment]).unwrap());
    Target::new("history_frame", seeds.collect(), |bytes| {
        decode_frame(bytes).is_ok()
    })
}

/// An input is the only log file of a history, which must return no other blocks than it was given.
fn create_history_file_target(fixture: &'static Fixture) -> Target {
    let chain = ChainId::Shard(SHARD);
    let open_history = move |files: &Arc<MemoryFiles>| {
        History::open(
            files.clone(),
            fixture.genesis.clone(),
            chain,
            HistoryOptions::new(None),
        )
        .unwrap()
    };
    let blocks = &fixture.ledger.chains[&chain].blocks[1..2];
    let (files, segment) = (
        Arc::default(),
        fixture.ledger.network.certify_blocks(blocks.to_vec()),
    );
    open_history(&files).append_segments(&[segment]).unwrap();
    // The second start appends the index.
    open_history(&files);
    let mut seeds = Vec::new();
    files.modify_files(|_, contents| seeds.push(contents.clone()));
    let target = Target::new("history_file", seeds, move |bytes| {
        let files = Arc::new(MemoryFiles::clone(&files));
        files.modify_files(|_, contents| *contents = bytes.to_vec());
        let segment = open_history(&files).read_segment(1, SEGMENT_LIMIT);
        segment
            .inspect(|segment| assert_eq!(segment.blocks, blocks))
            .is_some()
    });
    target.with_cost(100)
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
