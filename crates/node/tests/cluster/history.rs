//! Damaged histories, and peers that abuse the requests for them.

use crate::support::{SHARD, Shard, get_peer, run_shard};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::sync::Mutex;
use shardnote_node::{
    ChannelId, NodeInputs,
    testing::snapshots::{SnapshotResponse, decode_snapshot_response, encode_snapshot_request},
};
use std::sync::Arc;

/// Every node has flipped bits in every file, and has lost a sector of one.
#[test]
fn latent_damage_on_all_nodes_is_repaired_while_they_vote() {
    run_shard(60, async |shard| {
        shard.run_load(20_000).await;
        for index in 0..10 {
            let mut file_index = 0;
            shard.cluster.disks[&get_peer(index)]
                .history
                .modify_files(|_, contents| {
                    contents
                        .iter_mut()
                        .step_by(5000)
                        .for_each(|byte| *byte ^= 1);
                    if file_index == index % 3 {
                        contents[512..1024].fill(0);
                    }
                    file_index += 1;
                });
        }
        // The scrub of a small history repeats every 300 epochs.
        shard.sleep_ms(285_000).await;
        for index in 0..10 {
            let coverage = shard.get_chain(index).history().coverage();
            assert!(
                coverage.is_complete() && coverage.damaged_frame_total >= 3,
                "{coverage:?}"
            );
        }
        shard.assert_chains_agree().await;
    });
}

/// Only node 0 can read the head's block when the nodes start, and a quorum needs all of them.
#[test]
fn nodes_that_start_with_an_unreadable_history_vote() {
    run_shard(63, async |shard| {
        shard.run_load(2000).await;
        shard.crash_nodes(7..10).await;
        shard.sleep_ms(500).await;
        // A start syncs the store, after which the log no longer has the head's block.
        for is_unreadable in [false, true] {
            shard.crash_nodes(0..7).await;
            for index in 1..7 {
                let disk = &shard.cluster.disks[&get_peer(index)];
                disk.history.set_unreadable(is_unreadable);
            }
            shard.start_nodes(0..7).await;
            shard.wait_until_voting().await;
        }
        shard.wait_for_progress().await;
        for disk in shard.cluster.disks.values() {
            disk.history.set_unreadable(false);
        }
        shard.wait_for_progress().await;
    });
}

/// Requests that nodes 0 and 2 send to node 1 beside their own, and the responses to them.
struct Requesters {
    senders: Vec<Box<dyn Fn(Option<u64>)>>,
    responses: Arc<Mutex<Vec<SnapshotResponse>>>,
}

impl Requesters {
    async fn start(shard: &mut Shard) -> Self {
        let (mut senders, responses) = (Vec::new(), Arc::new(Mutex::new(Vec::new())));
        let key = shard
            .cluster
            .network
            .genesis
            .get_committee(SHARD)
            .unwrap()
            .members[1];
        let key = PublicKey::decode(Copying(&borsh::to_vec(&key).unwrap()[..])).unwrap();
        shard.crash_nodes(0..3).await;
        for index in 0..3 {
            let (responses, key) = (responses.clone(), key.clone());
            let wrap_channel = |inputs: &mut NodeInputs| {
                let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
                let (send, send_request) = (channel.send.clone(), channel.send.clone());
                senders.push(Box::new(move |height| {
                    send_request(
                        vec![key.clone()],
                        encode_snapshot_request(height).into(),
                        false,
                    );
                }) as _);
                channel.send = Arc::new(move |recipients, message, is_priority| {
                    responses.lock().extend(decode_snapshot_response(&message));
                    send(recipients, message, is_priority);
                });
            };
            shard
                .cluster
                .start_modified_node(get_peer(index), wrap_channel)
                .await;
        }
        shard.wait_until_voting().await;
        Self { senders, responses }
    }

    /// Lets node `index` request a new snapshot, or the first chunk of the one at `height`. Returns
    /// all responses of the next second.
    async fn request_snapshot(
        &self,
        shard: &Shard,
        index: usize,
        height: Option<u64>,
    ) -> Vec<SnapshotResponse> {
        self.senders[index](height);
        shard.sleep_ms(1000).await;
        std::mem::take(&mut self.responses.lock())
    }
}

#[test]
fn a_snapshot_pins_no_head_and_expires_although_its_peer_repeats_a_request() {
    run_shard(61, async |shard| {
        let requesters = Requesters::start(shard).await;
        shard.sleep_ms(2000).await;
        let height = shard.get_height(1) + 1;
        let head = Arc::downgrade(&shard.get_chain(1).wait_for_height(height).await);
        let responses = requesters.request_snapshot(shard, 0, None).await;
        assert_eq!(responses, [SnapshotResponse::Head { height }]);
        let mut responses = Vec::new();
        for second in 0..70 {
            responses.extend(requesters.request_snapshot(shard, 0, Some(height)).await);
            // A head holds a store snapshot, which keeps every later write in memory.
            assert!(second < 10 || head.strong_count() == 0);
        }
        assert_eq!(responses[..50], [SnapshotResponse::Chunk; 50]);
        assert_eq!(responses[65..], [SnapshotResponse::Unavailable; 5]);
    });
}

#[test]
fn a_flood_of_requests_fills_only_the_queue_of_its_peer() {
    const BURST_COUNT: usize = 100;
    run_shard(62, async |shard| {
        let requesters = Requesters::start(shard).await;
        for _ in 0..10 {
            (0..BURST_COUNT).for_each(|_| requesters.senders[0](Some(0)));
            let mut responses = requesters.request_snapshot(shard, 2, None).await;
            let response_count = responses.len();
            assert!(
                (6..BURST_COUNT / 2).contains(&response_count),
                "response_count={response_count}"
            );
            responses.retain(|response| *response != SnapshotResponse::Unavailable);
            assert!(matches!(responses[..], [SnapshotResponse::Head { .. }]));
        }
    });
}
