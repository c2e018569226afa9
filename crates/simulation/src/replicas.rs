//! Reads everything that the correct nodes have stored at the end of a run.

use shardnote_api::health::HealthSource;
use shardnote_checker::{CheckedSegment, Checker, Property, Replica};
use shardnote_history::SEGMENT_LIMIT;
use shardnote_ledger::EntriesHash;
use shardnote_protocol::chain::ChainId;
use shardnote_store::{StoreReader, Table};

use super::nodes::Nodes;

/// Checks that every correct node of `chain` serves each block up to `last_height`, and that its
/// state matches its head.
pub fn check_replicas(
    nodes: &Nodes,
    checker: &mut Checker,
    chain: ChainId,
    last_height: u64,
    now_ms: u64,
) {
    let (committees, mut replicas) = (nodes.keys.create_tracker(), Vec::new());
    for (peer, node) in nodes.list_correct_nodes(chain) {
        let (mut replica, mut height) = (Replica::new(peer.to_string()), 1);
        replica.is_ready = node.services.assess_health().get_history_claim();
        while height <= last_height {
            let Some(segment) = node.chain.history().read_segment(height, SEGMENT_LIMIT) else {
                let detail = format!("node={peer} lacks the block at height={height}");
                checker.record_violation(Property::Durability, detail);
                break;
            };
            height += segment.blocks.len() as u64;
            let segment = CheckedSegment::from_blocks(&committees, segment);
            checker.observe_replica_segment(now_ms, &mut replica, segment);
        }
        replicas.push(replica);

        let mut hash = EntriesHash::default();
        for (key, value) in nodes.cluster.disks[&peer]
            .store
            .iterate_table(Table::State)
            .flatten()
        {
            hash.add_entry(&key, &value);
        }
        if node.chain.is_caught_up() && hash != *node.chain.head().state.entries_hash() {
            let detail = format!("node={peer} votes on a state that does not match its head");
            checker.record_violation(Property::Durability, detail);
        }
    }
    checker.check_replicas(chain, last_height + 1, &replicas);
}
