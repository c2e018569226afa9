//! Runs [`Traffic`] in simulated time, on production nodes or on the ledger alone.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Spawner, Supervisor};
use commonware_utils::SystemTimeExt;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_api::{NodeHandler, SubmitOrigin};
use shardnote_ledger::testing::TestLedger;
use shardnote_node::{
    PeerId, start_services,
    testing::{Cluster, create_runner},
};
use shardnote_protocol::{chain::ChainId, testing::TestNetwork};
use shardnote_simulation::network::{Network, Packet, collect_peers};

use super::traffic::Traffic;

const NODE_TICK: Duration = Duration::from_millis(10);
/// The block interval of a shard that has transactions.
const LEDGER_TICK_MS: u64 = 200;

/// Builds and executes the blocks of all tiers without consensus, which is fast enough for hours.
pub(crate) fn run_on_ledger(network: TestNetwork, traffic: &mut Traffic, duration_ms: u64) {
    let genesis = network.genesis.clone();
    let (mut ledger, epoch_ms) = (TestLedger::new(network), genesis.timing.epoch_ms);
    let mut heights = BTreeMap::new();
    for now_ms in (LEDGER_TICK_MS..duration_ms).step_by(LEDGER_TICK_MS as usize) {
        ledger.now_ms = genesis.timestamp_ms + now_ms;
        let mut transactions_by_shard = BTreeMap::<_, Vec<_>>::new();
        for transaction in traffic.build_transactions(now_ms) {
            transactions_by_shard
                .entry(transaction.effects.shard)
                .or_default()
                .push(transaction);
        }
        for (shard, transactions) in transactions_by_shard {
            ledger
                .save_transactions(shard, &transactions)
                .expect("the transactions are valid");
        }
        if now_ms.is_multiple_of(epoch_ms) {
            ledger.now_ms -= epoch_ms;
            ledger.advance_epoch(&[]);
        }
        for chain in genesis.list_chains() {
            let blocks = &ledger.chains[&chain].blocks;
            let next_height = heights.insert(chain, blocks.len()).unwrap_or(1);
            blocks[next_height..]
                .iter()
                .for_each(|block| traffic.observe_block(now_ms, block));
        }
    }
}

/// Runs every node of `network`, and returns every message that one of them has sent, decrypted.
pub(crate) fn run_on_nodes(
    network: TestNetwork,
    traffic: &mut Traffic,
    duration_ms: u64,
    seed: u64,
) -> Vec<Bytes> {
    create_runner(seed).start(|context| async move {
        let genesis = network.genesis.clone();
        let links = Network::new(
            context.child("clock"),
            &genesis,
            ChaCha20Rng::seed_from_u64(seed),
        );
        let delivery = links.clone().deliver_packets();
        context.child("packets").spawn(|_| delivery);
        let factory = Arc::new(|context, inputs| {
            let (source, handle) = start_services(context, inputs).expect("the keys are valid");
            (source, Arc::new(handle))
        });
        let mut cluster = Cluster::new(context.child("cluster"), network, factory).await;
        let (packet_sender, packet_receiver) = mpsc::channel();
        for peer in collect_peers(genesis.list_chains()) {
            let (outbound_links, packet_sender) = (links.clone(), packet_sender.clone());
            let record_packets = move |packets: Vec<Packet>| {
                // The run may have ended.
                let _ = packet_sender.send(packets.clone());
                outbound_links.send_packets(packets);
            };
            let transport = links.connect_node(peer, Arc::new(record_packets));
            cluster
                .start_modified_node(peer, |inputs| inputs.transport = transport)
                .await;
        }

        let (mut messages, mut heights) = (Vec::new(), BTreeMap::new());
        let get_node = |chain| &cluster.nodes[&PeerId { chain, index: 0 }];
        let start_ms = context.current().epoch_millis();
        loop {
            let now_ms = context.current().epoch_millis() - start_ms;
            if now_ms > duration_ms {
                return messages;
            }
            for packets in packet_receiver.try_iter() {
                messages.extend(packets.first().map(|packet| packet.message.clone()));
                for packet in packets {
                    if let ChainId::Shard(shard) = packet.recipient.chain {
                        traffic
                            .recording
                            .add_bytes(shard, now_ms, packet.message.len());
                    }
                }
            }
            for chain in genesis.list_chains() {
                let height = heights.entry(chain).or_insert(1);
                while let Some(block) = get_node(chain).chain.read_block(*height) {
                    traffic.observe_block(now_ms, &block);
                    *height += 1;
                }
            }
            for transaction in traffic.build_transactions(now_ms) {
                let handle = get_node(ChainId::Shard(transaction.effects.shard))
                    .services
                    .clone();
                context.child("client").spawn(|_| async move {
                    let origin = SubmitOrigin::from_operator(0);
                    let results = handle
                        .submit_transactions(origin, vec![(*transaction).clone()])
                        .await;
                    assert_eq!(
                        results,
                        [Ok(())],
                        "a healthy node accepts a valid transaction"
                    );
                });
            }
            context.sleep(NODE_TICK).await;
        }
    })
}
