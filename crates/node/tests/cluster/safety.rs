//! Faulty peers and wrong clocks that try to damage a correct node's state, votes or timestamps.

use crate::{
    recovery::assert_entries_match_head,
    support::{SHARD, Shard, get_peer, run_customized_shard, run_shard},
};
use commonware_runtime::{Clock, Runner};
use commonware_utils::SystemTimeExt;
use futures::future::BoxFuture;
use shardnote_ledger::{BlockBuilder, ChainState, create_checkpoint, create_genesis_block};
use shardnote_node::{
    Backlog, ChannelId, EntrySource, NodeInputs, Parent, Phase, ServiceInputs,
    testing::{Cluster, create_runner, list_peers},
};
use shardnote_protocol::{
    block::{Block, ShardReport},
    chain::{ChainId, ShardId, ZoneId},
    genesis::{GenesisParameters, NetworkKind},
    testing::TestNetwork,
};
use shardnote_store::{Durability, Entry, Store, StoreReader, Table, WriteBatch};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::sync::Notify;

const FINALIZE_VOTE_TAG: u8 = 2;
/// A recovery response starts with the format version, this tag, its id and its own tag.
const RESPONSE_MESSAGE_TAG: u8 = 1;
const RESPONSE_TAG_OFFSET: usize = 10;
const STATUS_TAG: u8 = 0;
/// In a status, the optional head follows the tag and the height.
const STATUS_HEAD_OFFSET: usize = RESPONSE_TAG_OFFSET + 9;
const BLOCKS_TAG: u8 = 1;
const SNAPSHOT_CHUNK_TAG: u8 = 3;

/// Passes each outbound message of `channel_id` through `alter`, and drops it if that returns false.
fn alter_messages(
    inputs: &mut NodeInputs,
    channel_id: ChannelId,
    alter: impl Fn(&mut [u8]) -> bool + Send + Sync + 'static,
) {
    let channel = inputs.transport.channels.get_mut(&channel_id).unwrap();
    let send = channel.send.clone();
    channel.send = Arc::new(move |recipients, message, is_priority| {
        let mut bytes = message.to_vec();
        if alter(&mut bytes) {
            send(recipients, bytes.into(), is_priority);
        }
    });
}

/// Stops node 9, and makes nodes 0 to 2 withhold their finalize votes, so that only they finalize. They
/// show their certificates, serve no blocks, and alter one key in their snapshots. Calls `check` every 50 ms
/// while the other nodes try to catch up with them.
async fn finalize_on_three_nodes(shard: &mut Shard, mut check: impl FnMut(&Shard)) {
    shard.run_load(1000).await;
    shard.crash_nodes([0, 1, 2, 9]).await;
    let withheld_count = Arc::new(AtomicUsize::new(0));
    for peer in (0..3).map(get_peer) {
        let withheld_count = withheld_count.clone();
        let alter_response = move |bytes: &mut [u8]| {
            let tag = (bytes[1] == RESPONSE_MESSAGE_TAG).then(|| bytes[RESPONSE_TAG_OFFSET]);
            if tag == Some(SNAPSHOT_CHUNK_TAG) {
                // The last entry is a nullifier, whose empty value has a length of 4 bytes.
                bytes[bytes.len() - 5] ^= 1;
            }
            withheld_count.fetch_add((tag == Some(BLOCKS_TAG)).into(), Ordering::Relaxed);
            tag != Some(BLOCKS_TAG)
        };
        let start = shard.cluster.start_modified_node(peer, |inputs| {
            alter_messages(inputs, ChannelId::Votes, |vote| {
                vote[0] != FINALIZE_VOTE_TAG
            });
            alter_messages(inputs, ChannelId::Certificates, |_| false);
            alter_messages(inputs, ChannelId::CertificateRequests, |_| false);
            alter_messages(inputs, ChannelId::Recovery, alter_response);
        });
        start.await;
    }
    let is_far_ahead =
        |shard: &Shard| (3..9).all(|index| shard.get_height(0) > shard.get_height(index) + 32);
    shard.run_load_until("node 0 is ahead", is_far_ahead).await;
    for _ in 0..600 {
        shard.sleep_ms(50).await;
        check(shard);
    }
    assert!(withheld_count.load(Ordering::Relaxed) > 0);
}

/// Rule STATE-3.
#[test]
fn three_peers_that_finalize_alone_cannot_overwrite_the_state_of_the_others() {
    run_shard(80, async |shard| {
        let check_states =
            |shard: &Shard| (3..9).for_each(|index| assert_entries_match_head(shard, index));
        finalize_on_three_nodes(shard, check_states).await;
    });
}

/// While one correct node does not vote, those peers get further certificates that no other node has.
#[test]
fn three_peers_that_finalize_alone_interrupt_the_votes_of_the_others_only_once() {
    run_shard(80, async |shard| {
        let (mut phases, mut withheld_height) = (vec![Phase::Voting], None);
        finalize_on_three_nodes(shard, |shard| {
            phases.push(shard.get_chain(3).phase());
            if phases.ends_with(&[Phase::CatchingUp]) {
                withheld_height.get_or_insert(shard.get_height(0));
            }
        })
        .await;
        phases.dedup();
        assert_eq!(phases, [Phase::Voting, Phase::CatchingUp, Phase::Voting]);
        let height = shard.get_height(0);
        assert!(height > withheld_height.unwrap() + 8, "height={height}");

        shard.start_nodes([9]).await;
        let has_grown = |shard: &Shard| (3..10).all(|index| shard.get_height(index) > height);
        shard.run_load_until("the chain grows", has_grown).await;
    });
}

/// Rule STATE-3. Node 0 has lost one nullifier. The snapshot has two parts, and in its first two downloads
/// the nullifiers are altered.
#[test]
fn a_large_invalid_snapshot_changes_no_entry_even_of_a_damaged_state() {
    const NULLIFIER_COUNT: usize = 300_000;
    let add_checkpoint = |parameters: &mut GenesisParameters| {
        parameters.kind = NetworkKind::Benchmark;
        let checkpoint = create_checkpoint(ShardId(0), NULLIFIER_COUNT as u32, 0);
        parameters.shards[0].checkpoint = Some(checkpoint);
    };
    run_customized_shard(create_runner(84), 84, add_checkpoint, async |shard| {
        let altered_count = Arc::new(AtomicUsize::new(0));
        for peer in (0..7).map(get_peer) {
            let altered_count = altered_count.clone();
            let alter_response = move |bytes: &mut [u8]| {
                let tag = (bytes[1] == RESPONSE_MESSAGE_TAG).then(|| bytes[RESPONSE_TAG_OFFSET]);
                if tag == Some(SNAPSHOT_CHUNK_TAG)
                    && altered_count.load(Ordering::Relaxed) < 2 * NULLIFIER_COUNT
                {
                    let encoding = &mut bytes[RESPONSE_TAG_OFFSET + 1..];
                    let mut entries: Vec<Entry> = borsh::from_slice(encoding).unwrap();
                    // The next request names the last key, so that one stays.
                    for (key, _) in entries
                        .iter_mut()
                        .rev()
                        .skip(1)
                        .filter(|(key, _)| key[0] == b'n')
                    {
                        key[20] ^= 1;
                        altered_count.fetch_add(1, Ordering::Relaxed);
                    }
                    borsh::to_writer(encoding, &entries).unwrap();
                }
                true
            };
            let start = shard.cluster.start_modified_node(peer, |inputs| {
                alter_messages(inputs, ChannelId::Recovery, alter_response)
            });
            start.await;
        }
        shard.get_chain(0).wait_for_height(1).await;
        shard.crash_nodes([0]).await;
        let store = shard.cluster.disks[&get_peer(0)].store.clone();
        let mut keys = store
            .iterate_table(Table::State)
            .map(|entry| entry.unwrap().0);
        let (intact_key, lost_key) = (keys.nth(1000).unwrap(), keys.last().unwrap());
        let mut batch = WriteBatch::new();
        batch.delete(Table::State, lost_key.clone());
        store.write(batch, Durability::Synced).unwrap();
        shard.start_nodes([0]).await;
        let has_key = |key| store.get(Table::State, key).unwrap().is_some();
        while !has_key(&lost_key) {
            assert!(has_key(&intact_key));
            shard.sleep_ms(1).await;
        }
        assert!(altered_count.load(Ordering::Relaxed) >= 2 * NULLIFIER_COUNT);
        assert_entries_match_head(shard, 0);
    });
}

/// Makes the machine of a stopped node boot with a clock that is `error_ms` ahead.
fn set_boot_clock(shard: &Shard, index: u8, error_ms: i64) {
    let clocks = &shard.cluster.clocks[&get_peer(index)];
    clocks.set_error_ms(error_ms);
    clocks.adopt_system_time();
}

/// Rule LOG-6. The chain is stalled in a view in which node 0 has voted. By the clock with which that
/// node boots, the head is proposed 300 epochs after its start.
#[test]
fn a_node_that_boots_with_a_slow_clock_does_not_take_an_old_block_for_a_new_one() {
    run_shard(81, async |shard| {
        let peer = get_peer(0);
        shard.run_load(1000).await;
        shard.crash_nodes(6..10).await;
        shard.run_load(1000).await;
        shard.crash_nodes([0]).await;
        shard.cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
        let voted_views = shard.cluster.votes.list_views(peer);
        set_boot_clock(shard, 0, -300_000);
        shard.start_nodes([0, 6]).await;
        shard.sleep_ms(1000).await;
        shard.cluster.clocks[&peer].set_error_ms(0);
        shard.run_load(3000).await;
        assert_eq!(shard.get_chain(0).phase(), Phase::Rejoining);
        assert_eq!(shard.cluster.votes.list_views(peer), voted_views);

        shard.start_nodes(7..10).await;
        shard.assert_node_votes(0).await;
    });
}

/// Rule LOG-6. Nodes 1 to 3 finalize alone for 100 epochs and hide their certificates. Node 0 then
/// loses its log and boots with a slow clock, by which their last block is dated in the future. They
/// reveal that block after 7 peers have reported.
#[test]
fn a_hidden_block_that_is_dated_in_the_future_does_not_end_a_rejoin() {
    run_shard(84, async |shard| {
        let peer = get_peer(0);
        shard.run_load(1000).await;
        shard.crash_nodes([1, 2, 3, 9]).await;
        let [is_voting, is_hiding] = [true; 2].map(|value| Arc::new(AtomicBool::new(value)));
        for faulty_peer in (1..4).map(get_peer) {
            let (is_voting, is_hiding) = (is_voting.clone(), is_hiding.clone());
            let hide_head = move |bytes: &mut [u8]| {
                if is_hiding.load(Ordering::Relaxed)
                    && bytes[1] == RESPONSE_MESSAGE_TAG
                    && bytes[RESPONSE_TAG_OFFSET] == STATUS_TAG
                    && bytes[STATUS_HEAD_OFFSET] == 1
                {
                    // This byte belongs to the parent's digest.
                    bytes[STATUS_HEAD_OFFSET + 20] ^= 1;
                }
                true
            };
            let start = shard.cluster.start_modified_node(faulty_peer, |inputs| {
                alter_messages(inputs, ChannelId::Votes, move |vote| {
                    is_voting.load(Ordering::Relaxed) && vote[0] != FINALIZE_VOTE_TAG
                });
                alter_messages(inputs, ChannelId::Certificates, |_| false);
                alter_messages(inputs, ChannelId::CertificateRequests, |_| false);
                alter_messages(inputs, ChannelId::Recovery, hide_head);
            });
            start.await;
        }
        let get_context = |shard: &Shard, index| shard.get_chain(index).head().state.header.context;
        shard.sleep_ms(100_000).await;
        is_voting.store(false, Ordering::Relaxed);
        shard.sleep_ms(60_000).await;
        let hidden = get_context(shard, 1);
        let public = get_context(shard, 4);
        assert!(
            hidden.timestamp_ms > public.timestamp_ms + 65_000,
            "hidden={hidden:?} public={public:?}"
        );

        shard.cluster.stop_nodes(&[peer]).await;
        shard.cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
        assert!(shard.cluster.votes.list_views(peer).last() > Some(&hidden.view));
        let lag_ms = shard.cluster.context.current().epoch_millis() - public.timestamp_ms;
        set_boot_clock(shard, 0, -(lag_ms as i64));
        shard.start_nodes([0]).await;
        shard.sleep_ms(2000).await;
        assert_eq!(shard.get_chain(0).phase(), Phase::Rejoining);
        assert_eq!(get_context(shard, 0), public);
        is_hiding.store(false, Ordering::Relaxed);
        // A peer's copy of the lost vote would end a wrong rejoin again at the next poll.
        for _ in 0..22_000 {
            shard.sleep_ms(5).await;
            assert_ne!(shard.get_chain(0).phase(), Phase::Voting);
        }
        assert!(get_context(shard, 0).timestamp_ms > public.timestamp_ms + 60_000);
    });
}

/// Rule BLOCK-2. Three leaders propose corrections in one row, and future timestamps in the other.
#[test]
fn voters_refuse_the_timestamps_of_three_leaders_with_wrong_clocks() {
    for error_ms in [-21_000, 600] {
        run_shard(82, async |shard| {
            shard.sleep_ms(22_000).await;
            shard.crash_nodes(0..3).await;
            shard.wait_for_progress().await;
            let first_height = shard.get_height(9);
            (0..3).for_each(|index| set_boot_clock(shard, index, error_ms));
            shard.start_nodes(0..3).await;
            shard.wait_until_voting().await;
            shard.run_load(4000).await;

            let (chain, last_height) = (shard.get_chain(9), shard.get_height(9));
            let read_context = |height| chain.read_block(height).unwrap().header.context;
            let contexts = Vec::from_iter((first_height..=last_height).map(read_context));
            assert!(contexts.len() > 20, "block_count={}", contexts.len());
            assert!(contexts.is_sorted_by_key(|context| context.timestamp_ms));
            let now_ms = shard.cluster.context.current().epoch_millis();
            for context in contexts {
                assert!(context.leader_index >= 3 && context.timestamp_ms <= now_ms);
            }
        });
    }
}

/// Proposes its report, if it has one, in every block.
struct ReportSource {
    report: Option<Arc<ShardReport>>,
    change_signal: Notify,
}

impl EntrySource for ReportSource {
    fn change_signal(&self) -> &Notify {
        &self.change_signal
    }

    fn get_backlog(&self, _: &Parent) -> Backlog {
        Backlog::Entries
    }

    fn fill_block(&self, _: &Parent, builder: &mut BlockBuilder<'_>) {
        if let Some(report) = &self.report {
            builder.add_shard_report(report).ok();
        }
    }

    fn verify_block(&self, _: Arc<Block>) -> BoxFuture<'_, bool> {
        Box::pin(std::future::ready(true))
    }

    fn observe_finalized(&self, _: &Block, _: &ChainState) {}
}

/// Rule SEAT-6. The zone's nodes know key changes that its state has not recorded, as after an upgrade
/// from block version 1. Three leaders propose a report that the genesis keys have signed, or that
/// those keys have approved other changes for. A report with 3 replaced keys is the control.
#[test]
fn a_parent_votes_for_no_report_of_a_replaced_committee_that_its_state_still_accepts() {
    for (change_count, forged_count, expected_height) in [(3, 0, 51), (4, 0, 0), (7, 7, 0)] {
        create_runner(83).start(|context| async move {
            let network = TestNetwork::new(83, 1, 1);
            let replace_keys = |count: u8, first_seed: u8| {
                let mut signers = network.clone();
                for index in 0..count {
                    signers.replace_legacy_key(
                        SHARD,
                        index,
                        [first_seed + index; 32],
                        (90 + index).into(),
                    );
                }
                signers
            };
            let (current, forged) = (
                replace_keys(change_count, 1),
                replace_keys(forged_count, 11),
            );
            let certify_position = |signers: &TestNetwork, height, view| {
                let mut header = create_genesis_block(&network.genesis, SHARD).block.header;
                (header.height, header.context.view) = (height, view);
                let mut proof = signers.certify_header(&header);
                proof.certificate.last_change = None;
                proof.certificate.key_changes = signers.key_changes.clone();
                proof
            };
            let seen_proof = certify_position(&current, 50, 100);
            let forged_report = Arc::new(ShardReport {
                proof: certify_position(&forged, 51, 89 + u64::from(forged_count)),
                outputs: Vec::new(),
            });
            let factory = Arc::new(move |_, inputs: ServiceInputs| {
                let id = (inputs.committees).add_candidates(SHARD, None, &current.key_changes);
                (inputs
                    .committees
                    .confirm_change(SHARD, id.unwrap().unwrap()))
                .unwrap();
                seen_proof.verify(&inputs.committees, SHARD).unwrap();
                let source: Arc<dyn EntrySource> = Arc::new(ReportSource {
                    report: (inputs.local_peer.index < 3).then(|| forged_report.clone()),
                    change_signal: Notify::new(),
                });
                (source, ())
            });
            let mut cluster = Cluster::new(context, network, factory).await;
            for peer in list_peers(ChainId::Zone(ZoneId(0))) {
                cluster.start_node(peer).await;
            }
            cluster.context.sleep(Duration::from_secs(10)).await;
            for node in cluster.nodes.values() {
                let head = node.chain.head();
                assert!(head.height() >= 2, "the zone is live");
                let height = head.state.children()[0].height;
                assert_eq!(height, expected_height, "change_count={change_count}");
            }
        });
    }
}

/// Rules SEAT-7 and SEAT-8. Every node of the zone receives a legacy certificate with the key of an
/// approved change, and three leaders propose it in either format. The control has votes that name it.
#[test]
fn a_parent_records_no_change_that_no_vote_names() {
    for format in [1, 2, 3] {
        create_runner(86).start(|context| async move {
            let network = TestNetwork::new(86, 1, 1);
            let mut signers = network.clone();
            signers.replace_legacy_key(SHARD, 6, [1; 32], 90);
            let has_format_1 = format == 1;
            signers.has_legacy_votes = format < 3;
            let mut header = create_genesis_block(&network.genesis, SHARD).block.header;
            (header.height, header.context.view) = (51, 100);
            let mut proof = signers.certify_header(&header);
            let seen_proof = proof.clone();
            proof.certificate.last_change.take_if(|_| has_format_1);
            proof.certificate.key_changes = signers.key_changes.clone();
            let outputs = Vec::new();
            let report = Arc::new(ShardReport { proof, outputs });
            let factory = Arc::new(move |_, inputs: ServiceInputs| {
                let (committees, peer) = (&inputs.committees, inputs.local_peer);
                (committees.add_candidates(SHARD, None, &signers.key_changes)).unwrap();
                let proof = if has_format_1 {
                    &report.proof
                } else {
                    &seen_proof
                };
                proof.verify(committees, SHARD).ok();
                let source: Arc<dyn EntrySource> = Arc::new(ReportSource {
                    report: (peer.chain != SHARD && peer.index < 3).then(|| report.clone()),
                    change_signal: Notify::new(),
                });
                (source, ())
            });
            let mut cluster = Cluster::new(context, network, factory).await;
            let zone_peers = Vec::from_iter(list_peers(ChainId::Zone(ZoneId(0))));
            for peer in &zone_peers {
                cluster.start_node(*peer).await;
            }
            cluster.context.sleep(Duration::from_secs(10)).await;
            for node in zone_peers.iter().map(|peer| &cluster.nodes[peer]) {
                let head = node.chain.head();
                assert!(head.height() >= 2, "the zone is live");
                let is_recorded = head.state.list_cited_seats().next().is_some();
                let is_connected = node.find_neighbor(&[1; 32]).is_some();
                assert_eq!(
                    [is_recorded, is_connected],
                    [format == 3; 2],
                    "format={format}"
                );
            }
        });
    }
}

/// Rule LOG-7. No finalize vote arrives, so each view adds a notarized block. In the second case the
/// quorum then needs a node that has restarted.
#[test]
fn the_log_stops_growing_while_views_advance_without_a_finalization() {
    for restarts_node in [false, true] {
        check_log_without_finalize_votes(restarts_node);
    }
}

fn check_log_without_finalize_votes(restarts_node: bool) {
    run_shard(85, async |shard| {
        shard.crash_nodes(0..10).await;
        let loses_votes = Arc::new(AtomicBool::new(true));
        for peer in list_peers(SHARD) {
            let loses_votes = loses_votes.clone();
            let start = shard.cluster.start_modified_node(peer, |inputs| {
                alter_messages(inputs, ChannelId::Votes, move |vote| {
                    vote[0] != FINALIZE_VOTE_TAG || !loses_votes.load(Ordering::Relaxed)
                })
            });
            start.await;
        }
        let log = shard.cluster.disks[&get_peer(0)].log.clone();
        let count_pages = || log.page_counts().iter().sum::<usize>();
        shard.sleep_ms(60_000).await;
        let page_count = count_pages();
        shard.sleep_ms(30_000).await;
        assert_eq!(count_pages(), page_count, "the log keeps growing");

        if restarts_node {
            shard.crash_nodes(0..4).await;
            shard.start_nodes([0]).await;
        }
        loses_votes.store(false, Ordering::Relaxed);
        let elapsed_ms = shard.wait_for_progress().await;
        assert!(elapsed_ms < 6000, "elapsed_ms={elapsed_ms}");
    });
}
