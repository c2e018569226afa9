//! The rewrite of old ranges (rules PRUNE-1 and PRUNE-2).

use shardnote_history::InsertError;
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Linked;
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_protocol::compact::CompactBlock;
use shardnote_protocol::pruning::PRUNING_AGE_EPOCHS;
use shardnote_protocol::testing::TestNetwork;

use crate::support::*;

#[test]
fn every_block_stays_provable_without_the_copies_of_other_chains() {
    for chain in [SHARD, ZONE, ChainId::Root] {
        let (mut copy, end) = (
            TestHistory::from_ledger(&LEDGER, chain),
            2 * RANGE_SIZE as usize,
        );
        let mut sizes = Vec::new();
        copy.modify_file(0, |contents| sizes.push(contents.len()));
        for now_ms in [0, LEDGER.now_ms] {
            assert_eq!(copy.rewrite_ranges(now_ms).unwrap(), 2);
        }
        copy.reopen();
        assert_eq!(copy.list_extensions(), ["pruned", "pruned", "log"]);
        let blocks = copy.read_blocks();
        assert!(blocks[..end] == LEDGER.prune_chain(chain)[1..=end]);
        assert!(blocks[end..] == list_whole_blocks(chain)[end..]);
        for block in &blocks[..end] {
            assert_eq!(block.body.is_pruned(), block.body.transactions().is_empty());
        }
        copy.modify_file(0, |contents| sizes.push(contents.len()));
        assert!(8 * sizes[1] < sizes[0], "chain={chain} sizes={sizes:?}");
    }
}

#[test]
fn a_pruned_block_is_no_consensus_block_and_has_the_same_compact_form() {
    let (whole, pruned) = (
        &LEDGER.chains[&SHARD].blocks[5],
        &LEDGER.prune_chain(SHARD)[5],
    );
    assert!(whole.matches_header() && !pruned.matches_header());
    assert_eq!(
        CompactBlock::from_block(pruned).unwrap(),
        CompactBlock::from_block(whole).unwrap()
    );
}

#[test]
fn a_range_is_pruned_only_if_the_clock_the_head_and_the_active_time_agree() {
    let (now_ms, year_ms) = (LEDGER.now_ms, 365 * 86_400_000);
    // The local clock, whether the future-dated head is stored, the required active time, and
    // `keep_whole_blocks`.
    let rows = [
        (now_ms, true, 200, false, "pruned"),
        (now_ms - PRUNING_AGE_MS, true, 200, false, "whole"),
        (now_ms + year_ms, false, 200, false, "whole"),
        (now_ms + year_ms, true, PRUNING_AGE_EPOCHS, false, "whole"),
        (now_ms, true, 200, true, "whole"),
    ];
    for chain in [SHARD, ZONE, ChainId::Root] {
        for row @ (now_ms, has_head, min_active_epoch_count, keep_whole_blocks, expected) in rows {
            let mut copy = TestHistory::new(&LEDGER.network.genesis, chain);
            copy.options.min_active_epoch_count = min_active_epoch_count;
            copy.options.keep_whole_blocks = keep_whole_blocks;
            copy.reopen();
            copy.append_blocks(
                &LEDGER,
                1..list_whole_blocks(chain).len() + usize::from(has_head),
            );
            copy.rewrite_ranges(now_ms).unwrap();
            assert_eq!(
                copy.list_extensions()[0],
                expected,
                "chain={chain} row={row:?}"
            );
        }
    }
}

#[test]
fn a_zone_keeps_the_outputs_of_a_shard_that_is_cut_off() {
    // Only shard 0 has batches.
    for (cut_off_chain, expected) in [(SHARD, "whole"), (ChainId::Shard(ShardId(1)), "pruned")] {
        let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 1));
        run_epochs(&mut ledger, 10, &[]);
        run_epochs(&mut ledger, RANGE_SIZE + 256, &[cut_off_chain]);
        ledger.now_ms += PRUNING_AGE_MS;
        ledger.advance_epoch(&[cut_off_chain]);
        let copy = TestHistory::from_ledger(&ledger, ZONE);
        copy.rewrite_ranges(ledger.now_ms).unwrap();
        assert_eq!(copy.list_extensions(), [expected, "log"]);

        // A backfill source sends the first 10 blocks pruned, and then another sends them whole.
        let copy = TestHistory::new(&ledger.network.genesis, ZONE);
        let blocks = &ledger.chains[&ZONE].blocks;
        copy.append_blocks(&ledger, 11..blocks.len());
        let insert_blocks = |blocks: &[Block]| {
            let frame = vec![ledger.network.certify_blocks(blocks[1..11].to_vec())];
            (copy.history).insert_frame(1..11, frame, &copy.committees, ledger.now_ms)
        };
        let mut result = insert_blocks(&ledger.prune_chain(ZONE));
        if cut_off_chain == SHARD {
            let is_refused = matches!(result, Err(InsertError::MissingOutputs { .. }));
            assert!(is_refused, "result={result:?}");
            result = insert_blocks(blocks);
        }
        assert_eq!(result, Ok(10));
    }
}

#[test]
fn the_root_waits_for_the_state_before_a_range() {
    let copy = TestHistory::new(&LEDGER.network.genesis, ChainId::Root);
    copy.append_blocks(&LEDGER, 100..list_whole_blocks(ChainId::Root).len() + 1);
    copy.rewrite_ranges(LEDGER.now_ms).unwrap();
    assert_eq!(copy.list_extensions(), ["log", "whole", "log"]);
    copy.append_blocks(&LEDGER, 1..100);
    copy.rewrite_ranges(LEDGER.now_ms).unwrap();
    assert!(copy.read_blocks()[..600] == LEDGER.prune_chain(ChainId::Root)[1..=600]);
}
