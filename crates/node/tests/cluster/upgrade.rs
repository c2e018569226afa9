//! Committees of which some nodes behave like release 0.2.0.

use crate::support::{Shard, run_stopped_shard};
use shardnote_node::testing::list_peers;
use shardnote_protocol::{chain::ChainId, header::Header};

/// Boots all nodes of the root with clocks that are `error_ms` ahead, and stops them after 30 s. Returns
/// the last finalized header.
async fn run_root(shard: &mut Shard, error_ms: i64) -> Header {
    let peers = Vec::from_iter(list_peers(ChainId::Root));
    for peer in &peers {
        shard.cluster.clocks[peer].set_error_ms(error_ms);
        shard.cluster.clocks[peer].adopt_system_time();
        shard.cluster.start_node(*peer).await;
    }
    shard.sleep_ms(30_000).await;
    let head = shard.cluster.nodes[&peers[9]].chain.head();
    shard.cluster.stop_nodes(&peers).await;
    head.state.header.clone()
}

fn assert_root_corrects_its_clock(legacy_count: u8) {
    run_stopped_shard(90, 0, async |shard| {
        (shard.source.legacy_indexes.lock()).extend(0..legacy_count);
        let future_header = run_root(shard, 3_600_000).await;
        assert!(future_header.height > 0);
        let header = run_root(shard, 0).await;
        assert!(
            header.height > future_header.height + 3,
            "the root halts at height={}",
            header.height
        );
    });
}

/// Rule BLOCK-5.
#[test]
fn a_root_with_seven_upgraded_nodes_corrects_its_clock() {
    assert_root_corrects_its_clock(3);
}

/// Known issue: rule MASK-4 needs block version 3, for which no quorum votes.
#[test]
#[should_panic(expected = "the root halts")]
fn a_root_with_six_upgraded_nodes_corrects_its_clock() {
    assert_root_corrects_its_clock(4);
}
