//! Rule START-1: every start may be a rollback.

use crate::{
    mock_gateway::MockGateway,
    support::{SHARD, Shard, get_peer, run_shard},
};
use shardnote_api::GatewayClient;
use shardnote_node::{
    NodeInputs, Phase,
    testing::{DataImage, MemoryLogFiles, list_peers},
};
use shardnote_protocol::{
    chain::{ChainId, ZoneId},
    header::Header,
};
use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// The data directory and the log of each of some nodes.
struct Snapshots(Vec<(u8, DataImage, MemoryLogFiles)>);

impl Snapshots {
    fn copy_machines(shard: &Shard, indexes: Range<u8>) -> Self {
        let copy_machine = |index| {
            let disk = &shard.cluster.disks[&get_peer(index)];
            (index, disk.copy_data(), (*disk.log).clone())
        };
        Self(indexes.map(copy_machine).collect())
    }

    /// The nodes must be stopped.
    fn restore_machines(self, shard: &mut Shard) {
        for (index, image, log) in self.0 {
            let disk = shard.cluster.disks.get_mut(&get_peer(index)).unwrap();
            disk.restore_data(image);
            disk.log = Arc::new(log);
        }
    }
}

async fn start_with_gateway(shard: &mut Shard, indexes: Range<u8>, gateway: &Arc<MockGateway>) {
    for peer in indexes.map(get_peer) {
        let client =
            GatewayClient::from_transport(gateway.clone(), shard.cluster.network.genesis.id());
        let add_gateway = |inputs: &mut NodeInputs| inputs.gateways = vec![client];
        shard.cluster.start_modified_node(peer, add_gateway).await;
    }
}

fn assert_all_nodes_have_block(shard: &Shard, saved: &Header) {
    for peer in list_peers(SHARD).filter(|peer| shard.cluster.nodes.contains_key(peer)) {
        let block = shard.get_chain(peer.index).read_block(saved.height);
        assert_eq!(
            block.map(|block| block.header).as_ref(),
            Some(saved),
            "peer={peer}"
        );
    }
}

/// Copies the machines of `indexes` while nodes 4 to 6 are stopped, lets the other 7 finalize more blocks,
/// stops them, and restores the copies. Returns the last block, and a gateway that has it.
async fn roll_back_machines(shard: &mut Shard, indexes: Range<u8>) -> (Header, Arc<MockGateway>) {
    shard.run_load(1000).await;
    shard.crash_nodes(4..7).await;
    let snapshots = Snapshots::copy_machines(shard, indexes);
    shard.run_load(3000).await;
    let chain = shard.get_chain(9);
    let (saved, gateway) = (
        chain.head().state.header.clone(),
        MockGateway::copy_chain(&chain),
    );
    gateway.is_running.store(true, Ordering::Relaxed);
    shard.crash_nodes((0..4).chain(7..10)).await;
    snapshots.restore_machines(shard);
    (saved, gateway)
}

/// Four of the 7 witnesses are rolled back and the others are stale, so only the gateway knows the block.
#[test]
fn four_restored_machines_do_not_replace_a_block_that_a_gateway_holds() {
    run_shard(100, async |shard| {
        let (saved, gateway) = roll_back_machines(shard, 0..4).await;
        start_with_gateway(shard, 0..7, &gateway).await;
        shard.run_load(8000).await;
        assert_all_nodes_have_block(shard, &saved);
        for index in 0..4 {
            assert_eq!(shard.get_chain(index).phase(), Phase::Rejoining);
        }
    });
}

/// With all 10 answering, one witness that has signed the newest certificate suffices. Node 9 is the last
/// to answer.
#[test]
fn restored_machines_wait_for_a_late_witness() {
    run_shard(101, async |shard| {
        let (saved, _) = roll_back_machines(shard, 0..4).await;
        shard.start_nodes(0..7).await;
        shard.run_load(1500).await;
        shard.start_nodes([9]).await;
        shard.run_load(8000).await;
        assert_eq!(shard.cluster.votes.list_conflicts(), []);
        for index in 0..7 {
            let block = shard.get_chain(index).read_block(saved.height);
            assert!(
                block.is_none_or(|block| block.header == saved),
                "index={index}"
            );
        }
    });
}

#[test]
fn three_restored_machines_rejoin_without_an_operator() {
    run_shard(102, async |shard| {
        let (saved, gateway) = roll_back_machines(shard, 0..3).await;
        start_with_gateway(shard, 0..10, &gateway).await;
        shard.assert_node_votes(0).await;
        assert_all_nodes_have_block(shard, &saved);
    });
}

/// Each restart raises the bound, and some interrupt the views up to the previous one.
#[test]
fn seven_nodes_restart_at_any_moment_without_an_operator() {
    run_shard(103, async |shard| {
        shard.crash_nodes(7..10).await;
        for uptime_ms in [0, 1000, 2010, 2030, 2060, 2100, 2200, 2600] {
            let saved = shard.get_chain(0).head().state.header.clone();
            shard.crash_nodes(0..7).await;
            shard.start_nodes(0..7).await;
            shard.sleep_ms(uptime_ms).await;
            shard.crash_nodes(0..7).await;
            shard.start_nodes(0..7).await;
            let has_grown = |shard: &Shard| (0..7).all(|i| shard.get_height(i) > saved.height + 40);
            shard.run_load_until("the chain grows", has_grown).await;
            assert_all_nodes_have_block(shard, &saved);
        }
    });
}

/// No node signs for a block in the two views above the newest certificate, and no further view is lost.
#[test]
fn a_restart_of_all_nodes_nullifies_the_views_up_to_the_bound() {
    run_shard(104, async |shard| {
        for peer in list_peers(ZONE) {
            shard.cluster.start_node(peer).await;
        }
        shard.run_load(1000).await;
        shard.crash_nodes(6..10).await;
        shard.run_load(1000).await;
        let (stalled_view, _) = shard.get_chain(0).view();
        shard.crash_nodes(0..6).await;
        shard.start_nodes(0..10).await;
        let has_new_block =
            |shard: &Shard| shard.get_chain(0).head().state.header.context.view >= stalled_view;
        let elapsed_ms = shard.run_load_until("a new block", has_new_block).await;
        let chain = shard.get_chain(0);
        let read_view = |height| chain.read_block(height).unwrap().header.context.view;
        let mut views = (1..=chain.head().height()).map(read_view);
        assert_eq!(
            views.find(|view| *view >= stalled_view),
            Some(stalled_view + 2)
        );
        assert!(
            elapsed_ms < 1000,
            "with all answers, no node waits: elapsed_ms={elapsed_ms}"
        );
    });
}

/// The zone never answers here, and neither does node 9.
#[test]
fn seven_voting_peers_end_the_wait_for_other_sources() {
    run_shard(105, async |shard| {
        shard.run_load(1000).await;
        shard.crash_nodes([0, 9]).await;
        shard.start_nodes([0]).await;
        assert!(shard.wait_until_voting().await < 500);
    });
}

#[test]
fn a_node_with_a_lost_log_is_no_witness() {
    run_shard(106, async |shard| {
        shard.run_load(1000).await;
        shard.crash_nodes(0..10).await;
        shard.cluster.disks.get_mut(&get_peer(0)).unwrap().log = Arc::default();
        shard.start_nodes(0..7).await;
        shard.sleep_ms(8000).await;
        assert!((0..7).all(|index| shard.get_chain(index).phase() != Phase::Voting));
        shard.start_nodes([7]).await;
        shard.wait_until_voting().await;
        shard.crash_nodes([1]).await;
        shard.wait_for_progress().await;
    });
}

#[test]
fn ten_nodes_with_intact_logs_and_empty_data_import_the_blocks_of_a_gateway() {
    run_shard(50, async |shard| {
        shard.run_load(3000).await;
        shard.sleep_ms(500).await;
        let saved = shard.get_chain(9).head().state.header.clone();
        let gateway = MockGateway::copy_chain(&shard.get_chain(9));
        shard.crash_nodes(0..10).await;
        for peer in list_peers(SHARD) {
            shard.cluster.restore_data(peer, DataImage::default()).await;
        }
        start_with_gateway(shard, 0..10, &gateway).await;
        shard.sleep_ms(4000).await;
        assert!((0..10).all(|index| shard.get_chain(index).phase() == Phase::Rejoining));
        gateway.is_running.store(true, Ordering::Relaxed);
        shard.wait_until_voting().await;
        shard.wait_for_progress().await;
        shard.assert_chains_agree().await;
        assert_all_nodes_have_block(shard, &saved);
    });
}
