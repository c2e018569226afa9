//! Damaged histories, and peers that abuse the requests for them.

use crate::support::{Shard, get_peer, run_shard};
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

/// Node 0 replaces each of its recovery messages by `copy_count` copies of `request`, if there is one.
#[derive(Default)]
struct Attack {
    request: Option<Vec<u8>>,
    copy_count: usize,
    /// Those of node 1.
    responses: Vec<SnapshotResponse>,
}

async fn start_attack(shard: &mut Shard) -> Arc<Mutex<Attack>> {
    let attack = Arc::new(Mutex::new(Attack::default()));
    shard.crash_nodes(0..2).await;
    for index in 0..2 {
        let attack = attack.clone();
        let wrap_channel = |inputs: &mut NodeInputs| {
            let channel = (inputs.transport.channels.get_mut(&ChannelId::Recovery)).unwrap();
            let send = channel.send.clone();
            channel.send = Arc::new(move |recipients, message, is_priority| {
                let mut attack = attack.lock();
                attack
                    .responses
                    .extend(decode_snapshot_response(message.as_ref()));
                match attack.request.as_ref().filter(|_| index == 0) {
                    Some(request) => (0..attack.copy_count).for_each(|_| {
                        send(recipients.clone(), request.clone().into(), is_priority)
                    }),
                    None => send(recipients, message, is_priority),
                }
            });
        };
        shard
            .cluster
            .start_modified_node(get_peer(index), wrap_channel)
            .await;
    }
    shard.wait_until_voting().await;
    attack.lock().request = Some(encode_snapshot_request(None));
    attack
}

#[test]
fn a_snapshot_pins_no_head_and_expires_although_its_peer_repeats_a_request() {
    run_shard(61, async |shard| {
        let (attack, mut heads) = (start_attack(shard).await, Vec::new());
        attack.lock().copy_count = 1;
        while attack.lock().responses.is_empty() {
            heads.push(Arc::downgrade(&shard.get_chain(1).head()));
            shard.sleep_ms(10).await;
        }
        let Some(SnapshotResponse::Head { height }) = attack.lock().responses.pop() else {
            panic!("node 1 has opened no snapshot");
        };
        attack.lock().request = Some(encode_snapshot_request(Some(height)));
        shard.run_load(1000).await;
        shard.sleep_ms(30_000).await;
        assert_eq!(attack.lock().responses.pop(), Some(SnapshotResponse::Chunk));
        // A head holds a store snapshot, which keeps every later write in memory.
        assert!(heads.iter().all(|head| head.strong_count() == 0));
        shard.sleep_ms(40_000).await;
        assert_eq!(
            attack.lock().responses.pop(),
            Some(SnapshotResponse::Unavailable)
        );
    });
}

#[test]
fn a_flood_of_requests_fills_only_the_queue_of_its_peer() {
    run_shard(62, async |shard| {
        let attack = start_attack(shard).await;
        shard.crash_nodes([9]).await;
        shard.run_load(4000).await;
        attack.lock().copy_count = 30;
        shard.start_nodes([9]).await;
        shard.wait_until_voting().await;
        shard.run_load(2000).await;
        assert!(
            attack.lock().responses.len() >= 5,
            "the flood has not arrived"
        );
        shard.assert_chains_agree().await;
    });
}
