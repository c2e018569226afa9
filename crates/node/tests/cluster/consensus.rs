//! Finalization, pacing and failover.

use crate::support::{
    INVALID_PROOF, SHARD, Shard, WITNESS_WAIT_MS, get_peer, run_shard, run_stopped_shard,
};
use commonware_p2p::simulated::Link;
use commonware_runtime::{Clock, Spawner, Supervisor, deterministic::Context};
use commonware_utils::{SystemTimeExt, sync::Mutex};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_node::{
    ChannelId, SendFunction, Timeouts,
    testing::{DEFAULT_LINK, list_peers},
};
use shardnote_protocol::{
    block::Block,
    certificate::CertificateVerifier,
    chain::{ChainId, ZoneId},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

fn list_intervals_ms(blocks: &[Block]) -> Vec<u64> {
    let timestamps: Vec<_> = (blocks.iter().map(|b| b.header.context.timestamp_ms)).collect();
    timestamps.windows(2).map(|w| w[1] - w[0]).collect()
}

/// Submits one transaction and returns the simulated ms until node 0 has stored it.
async fn measure_save_time(shard: &mut Shard) -> u64 {
    let transaction = shard.create_transaction();
    let start_ms = shard.cluster.context.current().epoch_millis();
    let chain = shard.get_chain(0);
    let first_height = shard.get_height(0) + 1;
    shard.source.submit_transaction(transaction.clone());
    for height in first_height.. {
        chain.wait_for_height(height).await;
        let block = chain.read_block(height).unwrap();
        if (block.body.transactions().iter()).any(|saved| **saved == transaction) {
            break;
        }
    }
    shard.cluster.context.current().epoch_millis() - start_ms
}

/// Rules CERT-2 to CERT-4, on the votes that simplex really signs.
#[test]
fn finalizations_convert_to_certificates_that_verify() {
    run_shard(1, async |shard| {
        shard.run_load(2000).await;
        let blocks = shard.assert_chains_agree().await;
        assert!(blocks.len() > 20, "block_count={}", blocks.len());
        let genesis = &shard.cluster.network.genesis;
        for (index, block) in (0..10).cycle().zip(&blocks) {
            let (chain, header) = (shard.get_chain(index), &block.header);
            let proof = chain.read_header_proof(header.height).unwrap();
            assert_eq!(*proof.verify(genesis, SHARD).unwrap(), header);
            let zone = ChainId::Zone(ZoneId(0));
            let digest = header.compute_digest();
            let position = proof.get_position(zone);
            assert!(
                genesis
                    .verify_certificate(&proof.certificate, &digest, position)
                    .is_err()
            );
        }
        let (view, leader_index) = shard.get_chain(0).view();
        let last = blocks.last().unwrap().header.context;
        let expected_index = (u64::from(last.leader_index) + view - last.view) % 10;
        assert_eq!(u64::from(leader_index), expected_index);
    });
}

#[test]
fn a_seed_replays_the_same_run() {
    let run = |seed| {
        run_shard(seed, async |shard| {
            shard.run_load(500).await;
            shard.crash_nodes([4]).await;
            shard.run_load(500).await;
            shard.start_nodes([4]).await;
            shard.wait_for_progress().await;
            shard.cluster.context.auditor().state()
        })
    };
    assert_eq!(run(2), run(2));
    assert_ne!(run(2), run(3));
}

/// Rule SEAL-1, and the pacing of idle chains.
#[test]
fn idle_chains_make_only_the_blocks_that_are_due() {
    run_stopped_shard(4, 0, async |shard| {
        let rows = [
            (SHARD, 7..=9, 1100),
            (ChainId::Zone(ZoneId(0)), 2..=3, 4000),
            (ChainId::Root, 8..=10, 1000),
        ];
        for peer in rows.iter().flat_map(|(chain, ..)| list_peers(*chain)) {
            shard.cluster.start_node(peer).await;
        }
        shard.sleep_ms(8500).await;
        for (chain, expected_heights, interval_ms) in rows {
            let chain = &shard.cluster.nodes[&list_peers(chain).next().unwrap()].chain;
            let height = chain.head().height();
            assert!(expected_heights.contains(&height), "height={height}");
            let read_block = |height| chain.read_block(height).unwrap();
            let blocks: Vec<_> = (1..=height).map(read_block).collect();
            let intervals = list_intervals_ms(&blocks);
            let expected = interval_ms..interval_ms + 40;
            assert!(
                intervals.iter().all(|i| expected.contains(i)),
                "{intervals:?}"
            );
        }
    });
}

#[test]
fn an_idle_shard_saves_a_transaction_without_waiting_for_a_timeout() {
    run_shard(5, async |shard| {
        let mut times_ms = Vec::new();
        shard.wait_for_progress().await;
        for pause_ms in (100..500).step_by(23) {
            shard.sleep_ms(pause_ms).await;
            times_ms.push(measure_save_time(shard).await);
        }
        assert!(times_ms.iter().all(|time| *time < 100), "{times_ms:?}");
    });
}

#[test]
fn three_consecutive_dead_leaders_cost_three_short_views_once() {
    run_shard(6, async |shard| {
        shard.run_load(1000).await;
        let (_, leader) = shard.get_chain(0).view();
        let dead_leaders = [1, 2, 3].map(|offset| (leader + offset) % 10);
        shard.crash_nodes(dead_leaders).await;
        shard.run_load(4000).await;
        let end_ms = shard.cluster.context.current().epoch_millis();
        let mut blocks = shard.assert_chains_agree().await;
        blocks.retain(|block| block.header.context.timestamp_ms < end_ms);
        let mut stalls = list_intervals_ms(&blocks);
        stalls.retain(|interval_ms| *interval_ms > 150);
        assert!(matches!(stalls[..], [250..450]), "stalls={stalls:?}");
    });
}

/// A view takes 160 ms, which is more than the shortest view timeout.
#[test]
fn voters_raise_the_view_timeout_on_slow_links() {
    run_shard(26, async |shard| {
        shard.run_load(1000).await;
        for peer in list_peers(SHARD) {
            let latency = Duration::from_millis(80);
            let link = Link {
                latency,
                ..DEFAULT_LINK
            };
            shard.cluster.set_all_links(peer, Some(link)).await;
        }
        shard.run_load(2000).await;
        let first_height = shard.get_height(0);
        shard.run_load(4000).await;
        let chain = shard.get_chain(0);
        assert!(shard.get_height(0) >= first_height + 20);
        for height in first_height..first_height + 20 {
            let proof = chain.read_header_proof(height).unwrap();
            assert!(
                proof.descendants.is_empty(),
                "height={height} was not finalized in its view"
            );
        }
    });
}

/// Three leaders never send node 0 a block, and marshal's own requests get no answer.
#[test]
fn a_node_gets_a_withheld_block_from_its_signers() {
    run_stopped_shard(27, 0, async |shard| {
        let victim = shard
            .cluster
            .network
            .genesis
            .get_committee(SHARD)
            .unwrap()
            .members[0];
        for index in 0..10 {
            let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                let channels = &mut inputs.transport.channels;
                channels.get_mut(&ChannelId::BlockRequests).unwrap().send = Arc::new(|_, _, _| {});
                let slot = &mut channels.get_mut(&ChannelId::Blocks).unwrap().send;
                let send = slot.clone();
                *slot = Arc::new(move |mut recipients, message, is_priority| {
                    recipients.retain(|key| !(1..4).contains(&index) || key[..] != victim.0);
                    send(recipients, message, is_priority);
                });
            });
            start.await;
        }
        shard.wait_for_progress().await;
        let mut times_ms = Vec::new();
        for _ in 0..20 {
            times_ms.push(measure_save_time(shard).await);
        }
        assert!(times_ms.iter().all(|time| *time < 150), "{times_ms:?}");
    });
}

#[test]
fn six_nodes_finalize_nothing_and_the_seventh_resumes_the_chain() {
    run_shard(7, async |shard| {
        shard.run_load(500).await;
        shard.crash_nodes(6..10).await;
        shard.run_load(500).await;
        let height = shard.get_height(0);
        shard.run_load(3000).await;
        assert_eq!(shard.get_height(0), height);
        shard.start_nodes([8]).await;
        shard.wait_for_progress().await;
        shard.assert_chains_agree().await;
    });
}

/// Rule NULL-2: every leader is offered both spends, also after all nodes have lost their memory.
#[test]
fn only_one_of_two_conflicting_transactions_is_ever_saved() {
    run_shard(8, async |shard| {
        let first = shard.create_transaction();
        let mut second = shard.create_transaction();
        second.effects.nullifiers[1] = first.effects.nullifiers[0];
        shard.source.submit_transaction(first);
        shard.source.submit_transaction(second.clone());
        shard.run_load(1000).await;
        shard.crash_nodes(0..10).await;
        shard.start_nodes(0..10).await;
        shard.run_load(2000).await;
        shard.assert_chains_agree().await;
        assert_eq!(*shard.source.transactions.lock(), [second.into()]);
    });
}

#[test]
fn a_block_with_an_invalid_proof_is_never_finalized() {
    run_shard(9, async |shard| {
        let mut transaction = shard.create_transaction();
        transaction.authorization.proof = Some(INVALID_PROOF);
        shard.source.submit_transaction(transaction.clone());
        shard.run_load(3000).await;
        let blocks = shard.assert_chains_agree().await;
        assert!(blocks.len() > 10, "block_count={}", blocks.len());
        assert_eq!(*shard.source.transactions.lock(), [transaction.into()]);
    });
}

#[test]
fn leaders_do_not_propose_an_entry_that_voters_would_refuse() {
    run_shard(30, async |shard| {
        shard.wait_for_progress().await;
        let mut transaction = shard.create_transaction();
        transaction.authorization.proof = Some(INVALID_PROOF);
        shard.source.is_defective.store(true, Ordering::Relaxed);
        shard.source.submit_transaction(transaction);
        // Three heartbeats.
        let elapsed_ms = shard.wait_for_progress().await;
        assert!(elapsed_ms < 4000, "elapsed_ms={elapsed_ms}");
    });
}

/// The network drops every block that has a transaction.
#[test]
fn an_entry_that_no_voter_can_receive_does_not_stop_the_chain() {
    run_stopped_shard(31, 0, async |shard| {
        start_with_block_size_limit(shard, 1000).await;
        shard.run_load(50).await;
        shard.sleep_ms(180_000).await;
        assert!(shard.get_height(0) > 0);
        assert_eq!(shard.source.transactions.lock().len(), 1);
    });
}

/// Rule BLOCK-2. The genesis is in the future, so every proposed timestamp is too.
#[test]
fn a_timestamp_far_ahead_of_the_voters_clocks_gets_no_quorum() {
    run_stopped_shard(22, WITNESS_WAIT_MS + 6000, async |shard| {
        shard.start_nodes(0..10).await;
        assert!(shard.wait_until_voting().await < WITNESS_WAIT_MS + 1000);
        let has_block = |shard: &Shard| shard.get_height(0) > 0;
        shard.run_load_until("a block exists", has_block).await;
        let now_ms = shard.cluster.context.current().epoch_millis();
        let lead_ms = shard.cluster.network.genesis.timestamp_ms.abs_diff(now_ms);
        assert!(lead_ms <= 100, "lead_ms={lead_ms}");
    });
}

/// Sends every message intact and in eight damaged forms.
fn add_mutated_copies(send: SendFunction, seed: u64) -> SendFunction {
    let rng = Mutex::new(StdRng::seed_from_u64(seed));
    Arc::new(move |recipients, message, is_priority| {
        let mut rng = rng.lock();
        for _ in 0..8 {
            let mut mutated = message.to_vec();
            let index = rng.random_range(0..mutated.len());
            match rng.random_range(0..4) {
                0 => mutated.truncate(index),
                1 => mutated.insert(index, rng.random()),
                2 => mutated[index..].iter_mut().take(8).for_each(|b| *b = 0xff),
                _ => mutated[index] ^= 1 << rng.random_range(0..8),
            }
            send(recipients.clone(), mutated.into(), is_priority);
        }
        send(recipients, message, is_priority);
    })
}

/// Fuzzes the decoders of blocks and recovery messages through running nodes.
#[test]
fn damaged_messages_of_three_peers_stop_neither_consensus_nor_recovery() {
    run_stopped_shard(23, 0, async |shard| {
        shard.byzantine_indexes = vec![1, 2, 3];
        for index in 1..4 {
            let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                for id in [ChannelId::Blocks, ChannelId::Recovery] {
                    let send = &mut inputs.transport.channels.get_mut(&id).unwrap().send;
                    *send = add_mutated_copies(send.clone(), index.into());
                }
            });
            start.await;
        }
        shard.start_nodes(4..10).await;
        shard.run_load(3000).await;
        shard.start_nodes([0]).await;
        shard.assert_node_votes(0).await;
    });
}

/// Delays each message of `slot` by the current value of `delay_ms`.
fn delay_messages(context: Context, slot: &mut SendFunction, delay_ms: Arc<AtomicU64>) {
    let send = slot.clone();
    *slot = Arc::new(move |recipients, message, is_priority| {
        let (send, delay_ms) = (send.clone(), delay_ms.load(Ordering::Relaxed));
        context.child("message").spawn(move |context| async move {
            context.sleep(Duration::from_millis(delay_ms)).await;
            send(recipients, message, is_priority);
        });
    });
}

/// Starts all nodes on a network that drops blocks of `max_size` bytes or more.
async fn start_with_block_size_limit(shard: &mut Shard, max_size: usize) {
    for index in 0..10 {
        let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
            let channel = inputs.transport.channels.get_mut(&ChannelId::Blocks);
            let slot = &mut channel.unwrap().send;
            let send = slot.clone();
            *slot = Arc::new(move |recipients, message, is_priority| {
                if message.len() < max_size {
                    send(recipients, message, is_priority);
                }
            });
        });
        start.await;
    }
}

/// The network drops large blocks, as if they always arrived after the leader timeout.
#[test]
fn leaders_shrink_their_blocks_until_a_backlog_drains() {
    run_stopped_shard(25, 0, async |shard| {
        start_with_block_size_limit(shard, 250_000).await;
        shard.wait_for_progress().await;
        for _ in 0..600 {
            let transaction = shard.create_transaction();
            shard.source.submit_transaction(transaction);
        }
        shard.sleep_ms(8000).await;
        assert_eq!(shard.source.transactions.lock().len(), 0);
    });
}

/// Rule TIME-2. The status polls do not show this delay.
fn assert_timeouts_grow_and_return(channel_id: ChannelId, added_ms: u64, view_ms: u64) {
    run_stopped_shard(28, 0, async |shard| {
        let delay_ms = Arc::new(AtomicU64::new(added_ms));
        for index in 0..10 {
            let (context, delay_ms) = (shard.cluster.context.child("delay"), delay_ms.clone());
            let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                let channel = inputs.transport.channels.get_mut(&channel_id);
                delay_messages(context, &mut channel.unwrap().send, delay_ms);
            });
            start.await;
        }
        shard.wait_for_progress().await;
        let elapsed_ms = shard.wait_for_progress().await;
        assert!(elapsed_ms < 4 * view_ms, "elapsed_ms={elapsed_ms}");

        delay_ms.store(0, Ordering::Relaxed);
        let has_returned = |shard: &Shard| {
            (shard.cluster.nodes.values())
                .all(|node| *node.timing.timeouts() == Timeouts::new(1000))
        };
        let elapsed_ms = shard
            .run_load_until("the timeouts return", has_returned)
            .await;
        assert!((1..5000).contains(&elapsed_ms), "elapsed_ms={elapsed_ms}");
        shard.assert_chains_agree().await;
    });
}

#[test]
fn timeouts_grow_while_only_blocks_are_slow_and_then_return() {
    assert_timeouts_grow_and_return(ChannelId::Blocks, 1500, 1600);
}

/// A vote leaves only after its sync, so this models a slow disk.
#[test]
fn timeouts_grow_while_only_votes_are_slow_and_then_return() {
    assert_timeouts_grow_and_return(ChannelId::Votes, 200, 500);
}

/// Node 0 gets blocks only through Commonware's resolver, whose first three answers are lost.
#[test]
fn the_resolver_repeats_a_request_when_its_placeholder_sleep_ends() {
    run_stopped_shard(29, 0, async |shard| {
        let victim = shard
            .cluster
            .network
            .genesis
            .get_committee(SHARD)
            .unwrap()
            .members[0];
        let answer_count = Arc::new(AtomicU64::new(0));
        for index in 0..10 {
            let answer_count = answer_count.clone();
            let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                let channels = &mut inputs.transport.channels;
                let slot = &mut channels.get_mut(&ChannelId::BlockRequests).unwrap().send;
                let send = slot.clone();
                *slot = Arc::new(move |recipients, message, is_priority| {
                    if index == 0 || answer_count.fetch_add(1, Ordering::Relaxed) >= 3 {
                        send(recipients, message, is_priority);
                    }
                });
                let slot = &mut channels.get_mut(&ChannelId::Blocks).unwrap().send;
                let send = slot.clone();
                *slot = Arc::new(move |mut recipients, message, is_priority| {
                    recipients.retain(|key| key[..] != victim.0);
                    send(recipients, message, is_priority);
                });
            });
            start.await;
        }
        let has_dropped = |_: &Shard| answer_count.load(Ordering::Relaxed) > 0;
        shard
            .run_load_until("an answer is dropped", has_dropped)
            .await;
        // Recovery would take over only after `max_stall`.
        let elapsed_ms = shard.wait_for_progress().await;
        assert!(elapsed_ms < 2000, "elapsed_ms={elapsed_ms}");
    });
}

/// Node 0 gets blocks only through Commonware's resolver, whose answers take 400 ms.
#[test]
fn the_resolver_waits_longer_for_a_block_than_for_a_certificate() {
    run_stopped_shard(29, 0, async |shard| {
        let genesis = &shard.cluster.network.genesis;
        let victim = genesis.get_committee(SHARD).unwrap().members[0];
        for index in 0..10 {
            let context = shard.cluster.context.child("delay");
            let start = (shard.cluster).start_modified_node(get_peer(index), |inputs| {
                let channels = &mut inputs.transport.channels;
                let slot = &mut channels.get_mut(&ChannelId::BlockRequests).unwrap().send;
                let delay_ms = AtomicU64::new(if index == 0 { 0 } else { 400 });
                delay_messages(context, slot, Arc::new(delay_ms));
                let slot = &mut channels.get_mut(&ChannelId::Blocks).unwrap().send;
                let send = slot.clone();
                *slot = Arc::new(move |mut recipients, message, is_priority| {
                    recipients.retain(|key| key[..] != victim.0);
                    send(recipients, message, is_priority);
                });
            });
            start.await;
        }
        shard.wait_until_voting().await;
        // Recovery would take over only after `max_stall`.
        let elapsed_ms = shard.wait_for_progress().await;
        assert!(elapsed_ms < 2000, "elapsed_ms={elapsed_ms}");
    });
}
