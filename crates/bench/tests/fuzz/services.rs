//! The messages and files of nodes, gateways, wallets and benchmarks.

use std::{fs, os::unix::fs::FileExt, path::Path};

use clap::Parser;
use shardnote::{Command, Descriptor};
use shardnote_api::{ChainTip, NodeMode, NodeStatus, SubmitError, SubmitErrorCode, SubmitResult};
use shardnote_faults::Schedule;
use shardnote_gateway::GatewayConfig;
use shardnote_health::{
    Health, NodeHealth, NodePhase, ObservationTime, Problem, Severity, Tip, assess_committee,
};
use shardnote_load::{network::Hosts, workload::Trace};
use shardnote_node::{NodeConfig, read_key_file, testing::decoders};
use shardnote_protocol::{
    address::TextForm,
    block::Body,
    chain::ChainId,
    committee_tracker::{CommitteeTracker, KnownChange},
    compact::NetworkStatus,
    encoding::encode,
    till::TillKey,
    version::Release,
};
use shardnote_wallet::{Disclosure, ViewOnlyKey};

use crate::formats::{Fixture, SHARD, Target};

const NODE_CONFIG: &str = "network_file = 'a'\nkey_file = 'b'\ndata_directory = 'c'\n\
    peer_listen_address = '127.0.0.1:1'\napi_listen_address = '[::1]:2'\nworker_thread_count = 2\n";
const NODE_DESCRIPTOR: &str = include_str!("../../../cli/tests/fixtures/v1/node.descriptor.toml");
const VOTE_MARK: &[u8] = include_bytes!("../../../cli/tests/fixtures/v1/node.key.votes");

pub fn list_targets(fixture: &'static Fixture) -> Vec<Target> {
    let chain = ChainId::Shard(SHARD);
    let status = NodeStatus {
        version: Release::current(),
        chain,
        height: 1,
        timestamp_ms: 2,
        view: 3,
        leader_index: 4,
        mode: NodeMode::Voting,
    };
    let problem = Problem {
        code: "a".into(),
        severity: Severity::Warning,
        detail: "b".into(),
    };
    let node_health = NodeHealth {
        health: Health {
            problems: vec![problem],
        },
        version: Release::current(),
        phase: NodePhase::Voting,
        head: Tip {
            height: 1,
            timestamp_ms: 2,
        },
        connected_peers: (0..9).collect(),
    };
    let results: Vec<SubmitResult> = vec![
        Ok(()),
        Err(SubmitError::new(SubmitErrorCode::Invalid, "TX-5")),
    ];
    let gateway_config = GatewayConfig::new("a".into(), "b".into(), ([127, 0, 0, 1], 1).into());
    let schedules = [
        include_str!("../../../faults/schedules/leader-kills.toml"),
        include_str!("../../../faults/schedules/partitions.toml"),
    ];
    let mut targets = vec![
        Target::from_values("node_status", [status], |_| true),
        Target::from_values("node_health", [node_health], move |report: NodeHealth| {
            let time = ObservationTime {
                now_ms: 2,
                epoch_ms: 1000,
            };
            assess_committee(time, None, &vec![Some(report); 10])
                .members
                .len()
                == 10
        }),
        create_operator_descriptor_target(),
        Target::from_values("submit_results", [results], |_| true),
        Target::from_values(
            "chain_tips",
            [vec![ChainTip {
                chain,
                height: 1,
                timestamp_ms: 2,
                claimed_height: Some(1),
            }]],
            |_| true,
        ),
        create_text_form_target::<ViewOnlyKey>(fixture, "view_only_key", &[1; 193]),
        create_text_form_target::<TillKey>(fixture, "till_key", &[1; 105]),
        create_text_form_target::<Disclosure>(fixture, "disclosure", &[1; 153]),
        create_known_changes_target(fixture),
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
    ];
    targets.extend(list_node_targets(fixture));
    targets
}

fn create_operator_descriptor_target() -> Target {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("key");
    shardnote_command::files::write_secret(&key_path, &"a7".repeat(32)).unwrap();
    let arguments = "shardnote genesis init-operator --name a --url https://a.example --key-file";
    let command = Command::try_parse_from(arguments.split(' ').chain(key_path.to_str()));
    command.unwrap().run().unwrap();
    let text = fs::read_to_string(directory.path().join("a.operator.toml")).unwrap();
    create_file_target("operator_descriptor", &[&text], |path| {
        shardnote::read_operator(path).is_ok()
    })
}

/// `seed` is the Borsh encoding of a value. A mutated text would never have a valid checksum.
fn create_text_form_target<T: TextForm>(
    fixture: &'static Fixture,
    name: &str,
    seed: &[u8],
) -> Target {
    let network_id = fixture.genesis.id();
    Target::from_values(name, borsh::from_slice(seed).ok(), |value: T| {
        T::from_text(&value.to_text(network_id), network_id).is_ok()
    })
}

/// Replacing the file would make ext4 flush it each time.
pub fn overwrite_file(file: &fs::File, bytes: &[u8]) {
    file.write_all_at(bytes, 0).unwrap();
    file.set_len(bytes.len() as u64).unwrap();
}

fn create_file_target(
    name: &str,
    texts: &[&str],
    read: impl Fn(&Path) -> bool + Send + Sync + 'static,
) -> Target {
    let file = tempfile::NamedTempFile::new().unwrap();
    let seeds = texts.iter().map(|text| text.as_bytes().to_vec()).collect();
    Target::new(name, seeds, move |bytes| {
        overwrite_file(file.as_file(), bytes);
        read(file.path())
    })
}

/// Returns two successive changes of the root's committee. Only the first is in effect.
pub fn list_known_changes(fixture: &Fixture) -> Vec<KnownChange> {
    let mut network = fixture.ledger.network.clone();
    let changes = [(0, Some(1)), (1, None)].map(|(index, height)| KnownChange {
        change: network.replace_key(ChainId::Root, index, [index + 1; 32]),
        is_in_effect: height.is_some(),
        height,
        legacy_height: None,
    });
    changes.into()
}

/// An input is the stored state of a [`CommitteeTracker`], which then verifies and learns.
fn create_known_changes_target(fixture: &'static Fixture) -> Target {
    let changes = list_known_changes(fixture);
    let (next_change, seed) = (changes[1].change.clone(), changes[..1].to_vec());
    let proof = fixture.ledger.certify_block(&fixture.blocks[0]);
    Target::from_values("known_changes", [seed, changes], move |stored| {
        let committees = CommitteeTracker::new(fixture.genesis.clone(), &[]);
        committees.restore_changes(&stored);
        let _ = proof.verify(&committees, ChainId::Root);
        let last_change = committees.get_last_change(ChainId::Root);
        let page = std::slice::from_ref(&next_change);
        committees
            .add_candidates(ChainId::Root, last_change, page)
            .is_ok()
            | (committees.list_changes() == stored)
    })
}

/// An input is the proposal file of `shardnote committee apply`.
fn create_key_change_target(fixture: &Fixture) -> Target {
    let change = list_known_changes(fixture).remove(0).change;
    let proposal = toml::toml! {
        format_version = 3
        peer_address = "127.0.0.1:1"
        api_url = "http://127.0.0.1:1"
        change = (toml::Value::try_from(change).unwrap())
    };
    let directory = tempfile::tempdir().unwrap();
    let network_text = fixture.create_network().to_toml();
    let paths = ["network.toml", "change.toml"].map(|name| directory.path().join(name));
    fs::write(&paths[0], &network_text).unwrap();
    fs::write(&paths[1], proposal.to_string()).unwrap();
    for seed in &fixture.ledger.network.node_seeds[&ChainId::Root][1..8] {
        let key_file = tempfile::NamedTempFile::new().unwrap();
        fs::write(
            &key_file,
            String::from_iter(seed.map(|byte| format!("{byte:02x}"))),
        )
        .unwrap();
        let paths = [&paths[0], &paths[1], key_file.path()].map(|path| path.to_str().unwrap());
        let options = ["--network", paths[0], paths[1], "--key-file", paths[2]];
        let arguments = ["shardnote", "committee", "approve"]
            .into_iter()
            .chain(options);
        Command::try_parse_from(arguments).unwrap().run().unwrap();
    }
    let proposal = fs::read_to_string(&paths[1]).unwrap();
    let target = create_file_target("key_change_file", &[&proposal], move |path| {
        // The command rewrites the network file when it accepts the proposal.
        let network_file = directory.path().join("network.toml");
        fs::write(&network_file, &network_text).unwrap();
        let paths = [&network_file, path].map(|path| path.to_str().unwrap());
        let arguments = "shardnote committee apply --network"
            .split(' ')
            .chain(paths);
        let command = Command::try_parse_from(arguments);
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
    let (genesis, ledger) = (&fixture.genesis, &fixture.ledger);
    let block = &fixture.blocks[3];
    let state = &ledger.chains[&block.header.chain].state;
    let segment = ledger.network.certify_blocks(vec![block.clone()]);
    let Body::Root(root_body) = &fixture.blocks[0].body else {
        unreachable!("the first block is the root's")
    };
    let [root_proof, zone_proof] = [0, 1].map(|index| ledger.certify_block(&fixture.blocks[index]));
    let root_status = NetworkStatus::new((*root_proof).clone(), root_body);
    let changes = list_known_changes(fixture).into_iter();
    let changes = Vec::from_iter(changes.map(|known| known.change));
    let delivery_messages = vec![
        encode(&(0u8, 1u64, vec![ledger.create_shard_report(block)])),
        encode(&(1u8, 1u64, 1u64)),
        encode(&(2u8, true)),
        encode(&(3u8, &root_proof)),
        encode(&(4u8, Some(zone_proof), Some(root_status))),
    ];
    let (request, response) = ((0u8, 9u64), (1u8, 9u64));
    let recovery_messages = vec![
        encode(&(request, 3u8, 5u64, vec![1u8; 33])),
        encode(&(
            response,
            0u8,
            (5u64, Some(ledger.certify_block(block))),
            Some(vec![1u8; 70]),
            ([true; 3], [9u64; 12]),
        )),
        encode(&(response, 1u8, vec![&segment])),
        encode(&(
            response,
            2u8,
            state,
            Some(&segment.certificate),
            &fixture.blocks[2],
        )),
        encode(&(response, 3u8, vec![(vec![1u8; 33], vec![2u8; 9])])),
        encode(&(request, 4u8)),
        encode(&(response, 5u8, Some(root_proof))),
        encode(&(response, 6u8, Some((Some(vec![1u8; 70]), true)))),
        encode(&(request, 7u8, 5u64)),
        encode(&(2u8, ChainId::Root, 2u8, changes)),
    ];
    let blocks = fixture.blocks.iter().map(|block| {
        commonware_codec::Encode::encode(&encode(&block.clone().detach_outputs())).to_vec()
    });
    let digest = fixture.blocks[2].header.parent;
    // An abbreviated block and a request.
    let blocks = blocks.chain([
        encode(&(0u8, &fixture.blocks[2], vec![(0u16, digest)])),
        encode(&(1u8, 7u64, digest, Some(vec![digest]))),
    ]);
    let (bounds, files) = (
        (0u8, 4u64, 3u64, Some(4u64)),
        vec![(vec![2u8], Some(vec![3u8; 40]))],
    );
    let log_snapshot = encode(&(0u8, true, bounds, vec![(5u64, 2u8)], files));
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
        Target::new("log", vec![log_snapshot], decoders::check_log),
        Target::new(
            "vote_mark",
            vec![
                encode(&(16u64, 1u64, vec![(2u64, 0u8), (2, 2)], 1u64)),
                VOTE_MARK[blake3::OUT_LEN..].to_vec(),
            ],
            decoders::check_vote_mark,
        ),
        Target::new(
            "vote_journal",
            vec![journal_record],
            decoders::check_vote_journal,
        ),
    ]
}
