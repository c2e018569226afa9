//! The messages and files of nodes, gateways, wallets and benchmarks.

use std::{fs, os::unix::fs::FileExt, path::Path, sync::Mutex};

use clap::Parser;
use shardnote::{Command, Descriptor};
use shardnote_api::{ChainTip, NodeMode, NodeStatus, SubmitError, SubmitErrorCode, SubmitResult};
use shardnote_bench::{faults::Schedule, network::Hosts, workload::Trace};
use shardnote_gateway::GatewayConfig;
use shardnote_ledger::{execute_pruned_block, testing::TestLedger};
use shardnote_node::{NodeConfig, read_key_file, testing::decoders};
use shardnote_protocol::{
    address::TextForm,
    block::{Block, Body},
    chain::ChainId,
    encoding::encode,
    keys::Mnemonic,
};
use shardnote_store::{
    Durability, MemoryStore, ScanLimit, Store, StoreReader, Table, WriteBatch,
    archive::{ArchiveReader, SEGMENT_LIMIT, decode_pack, encode_pack, put_segment},
};
use shardnote_wallet::{
    Disclosure, KeyDerivation, ViewOnlyKey, Wallet, WalletOptions, WalletSetup,
};

use crate::formats::{Fixture, SHARD, Target};

const NODE_CONFIG: &str = "network_file = 'a'\nkey_file = 'b'\ndata_directory = 'c'\n\
    peer_listen_address = '127.0.0.1:1'\napi_listen_address = '[::1]:2'\nworker_thread_count = 2\n";
const NODE_DESCRIPTOR: &str = include_str!("../../../cli/tests/fixtures/v1/node.descriptor.toml");

pub fn list_targets(fixture: &'static Fixture) -> Vec<Target> {
    let chain = ChainId::Shard(SHARD);
    let status = NodeStatus {
        chain,
        height: 1,
        timestamp_ms: 2,
        view: 3,
        leader_index: 4,
        mode: NodeMode::Voting,
    };
    let results: Vec<SubmitResult> = vec![
        Ok(()),
        Err(SubmitError::new(SubmitErrorCode::Invalid, "TX-5")),
    ];
    let gateway_config = GatewayConfig::new("a".into(), "b".into(), ([127, 0, 0, 1], 1).into());
    let schedules = [
        include_str!("../../schedules/leader-kills.toml"),
        include_str!("../../schedules/partitions.toml"),
    ];
    let mut targets = vec![
        Target::from_values("node_status", [status], |_| true),
        Target::from_values("submit_results", [results], |_| true),
        Target::from_values(
            "chain_tips",
            [vec![ChainTip {
                chain,
                height: 1,
                timestamp_ms: 2,
            }]],
            |_| true,
        ),
        create_text_form_target::<ViewOnlyKey>(fixture, "view_only_key", &[1; 193]),
        create_text_form_target::<Disclosure>(fixture, "disclosure", &[1; 153]),
        create_archive_target(fixture),
        create_pack_target(fixture),
        create_pruned_block_target(fixture),
        create_file_target("node_config", &[NODE_CONFIG], |path| {
            NodeConfig::load(path).is_ok()
        }),
        create_file_target(
            "node_key_file",
            &[&format!("{}\n", "a7".repeat(32))],
            |path| read_key_file(path).is_ok(),
        ),
        create_file_target("node_descriptor", &[NODE_DESCRIPTOR], |path| {
            Descriptor::read(path).is_ok()
        }),
        create_key_change_target(fixture),
        Target::from_texts(
            "gateway_config",
            &[&toml::to_string(&gateway_config).unwrap()],
            |text| toml::from_str::<GatewayConfig>(text).is_ok(),
        ),
        create_file_target(
            "trace",
            &["offset_ms,sender,recipient,amount\n0,1,2,300\n5,2,1,7\n"],
            |path| Trace::read(path, None).is_ok(),
        ),
        create_file_target(
            "balances",
            &["member,opening_balance\n1,300\n2,7\n"],
            |path| Trace::read(Path::new("/dev/null"), Some(path)).is_ok(),
        ),
        create_file_target("fault_schedule", &schedules, |path| {
            Schedule::read(path).is_ok()
        }),
        Target::from_texts(
            "host_list",
            &["a node\nb\nc\nd\ne\nf\ng\nh\ni\nj\nk gateway # comment\n"],
            |text| Hosts::parse(text, 7000).is_ok(),
        ),
        create_wallet_target(fixture, "wallet", "identity"),
        create_wallet_target(fixture, "sync_state", "cursor"),
    ];
    targets.extend(list_node_targets(fixture));
    targets
}

/// `seed` is the Borsh encoding of a value. A mutated text would never have a valid checksum.
fn create_text_form_target<T: TextForm>(
    fixture: &'static Fixture,
    name: &str,
    seed: &[u8],
) -> Target {
    let network_id = fixture.genesis.get_id();
    Target::from_values(name, borsh::from_slice(seed).ok(), |value: T| {
        T::from_text(&value.to_text(network_id), network_id).is_ok()
    })
}

fn create_file_target(
    name: &str,
    texts: &[&str],
    read: impl Fn(&Path) -> bool + Send + Sync + 'static,
) -> Target {
    let file = tempfile::NamedTempFile::new().unwrap();
    let seeds = texts.iter().map(|text| text.as_bytes().to_vec()).collect();
    Target::new(name, seeds, move |bytes| {
        // Replacing the file would make ext4 flush it each time.
        file.as_file().write_all_at(bytes, 0).unwrap();
        file.as_file().set_len(bytes.len() as u64).unwrap();
        read(file.path())
    })
}

/// An input is the proposal file of `shardnote committee apply`.
fn create_key_change_target(fixture: &Fixture) -> Target {
    let change = (fixture.ledger.network.clone()).replace_key(ChainId::Root, 0, [1; 32], 1);
    let proposal = toml::toml! {
        format_version = 1
        peer_address = "127.0.0.1:1"
        api_url = "http://127.0.0.1:1"
        change = (toml::Value::try_from(change).unwrap())
    };
    let directory = tempfile::tempdir().unwrap();
    let network_text = fixture.create_network().to_toml();
    let target = create_file_target("key_change_file", &[&proposal.to_string()], move |path| {
        // The command rewrites the network file when it accepts the proposal.
        let network_file = directory.path().join("network.toml");
        fs::write(&network_file, &network_text).unwrap();
        let paths = [&network_file, path].map(|path| path.to_str().unwrap());
        let arguments = ["shardnote", "committee", "apply", "--network"];
        let command = Command::try_parse_from(arguments.into_iter().chain(paths));
        let is_accepted = command.unwrap().run().is_ok();
        assert_eq!(
            fs::read_to_string(&network_file).unwrap() != network_text,
            is_accepted
        );
        fs::remove_file(network_file).unwrap();
        is_accepted
    });
    target.with_cost(4)
}

/// The message types are private, so the seeds spell out their variant indexes and fields.
fn list_node_targets(fixture: &'static Fixture) -> Vec<Target> {
    let (genesis, ledger) = (&*fixture.genesis, &fixture.ledger);
    let block = &fixture.blocks[3];
    let state = &ledger.chains[&block.header.chain].state;
    let segment = ledger.network.certify_blocks(vec![block.clone()]);
    let delivery_messages = vec![
        encode(&(0u8, 1u64, vec![ledger.create_shard_report(block)])),
        encode(&(1u8, 1u64, 1u64)),
        encode(&(2u8, true)),
        encode(&(3u8, ledger.certify_block(&fixture.blocks[0]))),
    ];
    let (request, response) = ((0u8, 9u64), (1u8, 9u64));
    let recovery_messages = vec![
        encode(&(request, 3u8, 5u64, vec![1u8; 33])),
        encode(&(response, 0u8, 5u64, Some(7u64), Some(vec![1u8; 70]))),
        encode(&(response, 1u8, vec![&segment])),
        encode(&(
            response,
            2u8,
            state,
            Some(&segment.certificate),
            &fixture.blocks[2],
        )),
        encode(&(response, 3u8, vec![(vec![1u8; 33], vec![2u8; 9])])),
    ];
    let blocks = fixture
        .blocks
        .iter()
        .map(|block| commonware_codec::Encode::encode(&encode(block)).to_vec());
    let journal_record = encode(&(1u64, vec![vec![1u8]], vec![(vec![2u8], vec![3u8; 40])]));
    vec![
        Target::new("delivery_message", delivery_messages, |bytes| {
            decoders::check_delivery_message(genesis, bytes)
        }),
        Target::new("recovery_message", recovery_messages, |bytes| {
            decoders::check_recovery_message(genesis, bytes)
        }),
        Target::new("consensus_block", blocks.collect(), |bytes| {
            decoders::check_consensus_block(genesis, bytes)
        }),
        Target::new(
            "vote_mark",
            vec![encode(&(16u64, 1u64, vec![(2u64, 0u8), (2, 2)]))],
            decoders::check_vote_mark,
        ),
        Target::new(
            "vote_journal",
            vec![journal_record],
            decoders::check_vote_journal,
        ),
    ]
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

/// An input replaces one value in a wallet's database. `identity` holds the encrypted seed.
fn create_wallet_target(fixture: &Fixture, table: &'static str, column: &'static str) -> Target {
    let directory = tempfile::tempdir().unwrap();
    let network_file = directory.path().join("network.toml");
    fs::write(&network_file, fixture.create_network().to_toml()).unwrap();
    let setup = WalletSetup {
        key_derivation: KeyDerivation::Minimal,
        ..WalletSetup::new(directory.path().join("wallet"), network_file, SHARD)
    };
    let mnemonic = Mnemonic::parse(&format!("{}about", "abandon ".repeat(11))).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    // Neither restoring nor opening contacts a gateway.
    runtime
        .block_on(Wallet::restore(
            &setup,
            &mnemonic,
            "a",
            WalletOptions::default(),
        ))
        .unwrap();
    let connection = rusqlite::Connection::open(setup.directory.join("wallet.sqlite")).unwrap();
    connection
        .pragma_update(None, "synchronous", "off")
        .unwrap();
    let seed = connection.query_row(&format!("SELECT {column} FROM {table}"), [], |row| {
        row.get(0)
    });
    let (seeds, connection) = (vec![seed.unwrap()], Mutex::new(connection));
    let target = Target::new(&format!("wallet_{column}"), seeds, move |bytes| {
        let statement = format!("UPDATE {table} SET {column} = ?1");
        connection
            .lock()
            .unwrap()
            .execute(&statement, [bytes])
            .unwrap();
        runtime
            .block_on(async {
                let wallet = Wallet::open(
                    directory.path().join("wallet"),
                    "a",
                    WalletOptions::default(),
                )
                .await?;
                wallet.get_balance().await
            })
            .is_ok()
    });
    target.with_cost(10)
}
