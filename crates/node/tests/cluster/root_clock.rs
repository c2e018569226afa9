//! A root whose nodes all have a wrong clock.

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

/// Rules BLOCK-2 and SEAL-4.
#[test]
fn a_root_corrects_its_clock_but_not_its_ledger_time() {
    run_stopped_shard(90, 0, async |shard| {
        let future_header = run_root(shard, 3_600_000).await;
        assert!(future_header.height > 0);
        let header = run_root(shard, 0).await;
        assert!(
            header.height > future_header.height + 3,
            "the root halts at height={}",
            header.height
        );
        assert!(header.context.timestamp_ms < future_header.context.timestamp_ms);
        assert!(header.ledger_time_ms() > future_header.ledger_time_ms());
    });
}
