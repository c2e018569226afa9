use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};
use shardnote_ledger::{MemoryState, create_genesis_block, execute_block, execute_pruned_block};
use shardnote_protocol::{
    block::{Block, Body, ShardReport},
    encoding::{decode, encode},
    header::{BlockVersion, Summary},
    settlement::{AcceptMask, Decision, Spender},
};

use super::*;

pub fn list_decisions(ledger: &TestLedger) -> Vec<Decision> {
    let bodies = ledger.chains[&ChainId::Root]
        .blocks
        .iter()
        .map(|block| &block.body);
    bodies
        .flat_map(|body| {
            if let Body::Root(body) = body {
                body.decisions.clone()
            } else {
                Vec::new()
            }
        })
        .collect()
}

/// Saves a batch on shard 0, and returns its mask after `cut_off_chains` have been away for
/// `epochs_before` epochs before the batch and `epochs_after` after it.
fn decide_batch(cut_off_chains: &[ChainId], epochs_before: u64, epochs_after: u64) -> AcceptMask {
    let mut ledger = create_ledger();
    (0..2).for_each(|_| ledger.advance_epoch(&[]));
    (0..epochs_before).for_each(|_| ledger.advance_epoch(cut_off_chains));
    save_shield(&mut ledger, SHARD, 1);
    (0..epochs_after).for_each(|_| ledger.advance_epoch(cut_off_chains));
    ledger.advance_epoch(&[]);
    let [decision] = list_decisions(&ledger)[..] else {
        panic!("expected one decision")
    };
    decision.accept_mask
}

/// MASK-1 to MASK-3, MASK-5 and SEAL-2.
#[test]
fn masks_follow_the_refund_timeout() {
    let destination = ChainId::Shard(ShardId(3));
    let rows = [
        (vec![], 0, 0, 0b1111),
        (vec![destination], 8, 1, 0b1111),
        (vec![destination], 9, 1, 0b0111),
        (vec![ChainId::Zone(ZoneId(1))], 9, 1, 0b0011),
        (vec![SHARD_CHAIN], 0, 9, 0b1111),
        (vec![SHARD_CHAIN], 0, 10, 0b0001),
        (vec![SHARD_CHAIN], 9, 0, 0b1111),
        (vec![SHARD_CHAIN], 10, 0, 0b0001),
        (vec![ChainId::Root], 60, 0, 0b1111),
        (vec![ChainId::Root], 0, 10, 0b0001),
    ];
    for (cut_off_chains, epochs_before, epochs_after, expected) in rows {
        let mask = decide_batch(&cut_off_chains, epochs_before, epochs_after);
        assert_eq!(
            mask,
            AcceptMask(expected),
            "{cut_off_chains:?} {epochs_before} {epochs_after}"
        );
    }
}

/// MASK-4. A batch becomes too old behind a stopped zone, and corrections then date the seals near
/// it. The next batch is saved after the shard has minted them.
#[test]
fn a_correction_of_the_root_does_not_revive_an_expired_batch() {
    let rows: [(_, &[u64], _); 4] = [
        (BlockVersion::V3, &[25_000], 0b0001),
        (BlockVersion::V3, &[40_000], 0b0001),
        (BlockVersion::V3, &[20_000, 10_000], 0b0001),
        // The histories of release 0.2.0.
        (BlockVersion::V2, &[25_000], 0b1111),
    ];
    for (version, corrections_ms, expected_mask) in rows {
        let mut ledger = create_ledger();
        ledger.block_version = version;
        (0..30).for_each(|_| ledger.advance_epoch(&[]));
        save_shield(&mut ledger, SHARD, 1);
        // An outage of the root leaves every destination within rule MASK-1.
        ledger.now_ms += 25_000;
        ledger.advance_epoch(&[ZONE_CHAIN]);
        for correction_ms in corrections_ms {
            ledger.now_ms -= correction_ms;
            (0..2).for_each(|_| ledger.advance_epoch(&[ZONE_CHAIN]));
        }
        (0..2).for_each(|_| ledger.advance_epoch(&[]));
        save_shield(&mut ledger, SHARD, 2);
        ledger.advance_epoch(&[]);
        let masks = list_decisions(&ledger)
            .into_iter()
            .map(|decision| decision.accept_mask.0);
        assert_eq!(
            Vec::from_iter(masks),
            [expected_mask, 0b1111],
            "version={version} corrections_ms={corrections_ms:?}"
        );

        let header = &ledger.chains[&ChainId::Root].state.header;
        assert_eq!(
            (header.version, &header.uncorrected_clock),
            (version, &None)
        );
        assert_root_replays(&ledger);
    }
}

/// Executes the root's blocks again, whole and pruned.
fn assert_root_replays(ledger: &TestLedger) {
    let (genesis, root) = (&ledger.network.genesis, &ledger.chains[&ChainId::Root]);
    for blocks in [root.blocks.clone(), ledger.prune_chain(ChainId::Root)] {
        let (mut state, entries) = (
            create_genesis_block(genesis, ChainId::Root).state,
            MemoryState::default(),
        );
        for block in &blocks[1..] {
            let block: Block = decode(&encode(block)).unwrap();
            state = match &block.body {
                Body::Pruned(body) => {
                    execute_pruned_block(genesis, &state, &entries, &block.header, body)
                        .unwrap()
                        .0
                }
                _ => execute_block(genesis, &state, &entries, &block).unwrap(),
            }
            .state;
        }
        assert_eq!(state, root.state);
    }
}

/// MASK-6. For 20 epochs shard 0 saves batches and mints nothing. Then its zone takes one of its
/// batches in each of 3 epochs, and later another zone's shard saves a batch.
#[test]
fn a_shard_keeps_its_bit_while_its_backlog_drains() {
    // Whether the zone took the batches on time; the epochs without a report; the mask.
    let rows = [
        (BlockVersion::V4, false, 0, 0b1111),
        (BlockVersion::V4, false, 9, 0b1111),
        (BlockVersion::V4, false, 10, 0b1110),
        (BlockVersion::V4, true, 0, 0b1110),
        (BlockVersion::V2, false, 0, 0b1110),
    ];
    for (version, is_on_time, silent_epoch_count, expected_mask) in rows {
        let mut ledger = create_ledger();
        ledger.block_version = version;
        (0..2).for_each(|_| ledger.advance_epoch(&[]));
        for epoch in 0..23 {
            save_shield(&mut ledger, SHARD, epoch + 1);
            if is_on_time || epoch >= 20 {
                report_next_batch(&mut ledger);
            }
            ledger.advance_epoch(&[SHARD_CHAIN]);
        }
        (0..silent_epoch_count).for_each(|_| ledger.advance_epoch(&[SHARD_CHAIN]));
        save_shield(&mut ledger, ShardId(2), 1);
        ledger.advance_epoch(&[SHARD_CHAIN]);
        let decision = list_decisions(&ledger).pop().unwrap();
        assert_eq!(
            (decision.batch.source_shard, decision.accept_mask.0),
            (ShardId(2), expected_mask),
            "version={version} is_on_time={is_on_time} silent_epoch_count={silent_epoch_count}"
        );
        assert_root_replays(&ledger);
    }
}

/// Finalizes a zone block with the next batch of shard 0.
fn report_next_batch(ledger: &mut TestLedger) {
    let height = ledger.chains[&ZONE_CHAIN].state.children()[0].height as usize;
    let mut blocks = ledger.chains[&SHARD_CHAIN].blocks[height + 1..].iter();
    let block = blocks.find(|block| block.header.batch_header().is_some());
    let report = ledger.create_shard_report(block.unwrap());
    let executed = ledger.build_block(ZONE_CHAIN, |builder| builder.add_shard_report(&report));
    ledger.finalize_block(executed.unwrap());
}

/// SPEND-1 and SEAL-3, under random partitions of every tier.
#[test]
fn every_note_has_exactly_one_spender_across_both_trees() {
    let mut masks = BTreeSet::new();
    let mut refund_count = 0;
    for seed in 0..12 {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut ledger = create_ledger();
        let genesis = ledger.network.genesis.clone();
        let chains: Vec<_> = genesis.list_chains().collect();
        for _ in 0..3 {
            let cut_off_count = rng.random_range(0..3);
            let cut_off_chains: Vec<_> = chains.sample(&mut rng, cut_off_count).copied().collect();
            for _ in 0..rng.random_range(1..15) {
                save_shield(&mut ledger, ShardId(rng.random_range(0..4)), rng.random());
                ledger.advance_epoch(&cut_off_chains);
            }
        }
        ledger.advance_epoch(&[]);
        let decisions = list_decisions(&ledger);
        let blocks = genesis
            .list_shards()
            .flat_map(|shard| &ledger.chains[&ChainId::Shard(shard)].blocks);
        for batch in blocks.filter_map(|block| block.header.batch_header()) {
            let receipt_leaves: Vec<_> = decisions
                .iter()
                .filter(|decision| decision.batch == batch)
                .map(Decision::leaf)
                .collect();
            assert_eq!(receipt_leaves.len(), 1);
            masks.insert(receipt_leaves[0].accept_mask.0);
            // A payer can name any 7-bit shard, also one that does not exist.
            for note_shard in (0..128).map(ShardId) {
                // Only the source's anchors contain its local tree; all contain the receipt tree.
                let local = batch
                    .local_leaf()
                    .get_spender(note_shard)
                    .filter(|(shard, _)| *shard == batch.source_shard);
                let spenders: BTreeSet<_> = local
                    .into_iter()
                    .chain(receipt_leaves[0].get_spender(note_shard))
                    .collect();
                let [(shard, spender)] = Vec::from_iter(&spenders)[..] else {
                    panic!("seed={seed} spenders={spenders:?}")
                };
                assert!(genesis.get_shard(*shard).is_some());
                refund_count += usize::from(
                    *spender == Spender::RefundOwner && genesis.get_shard(note_shard).is_some(),
                );
            }
        }
    }
    assert!(
        masks.len() >= 8 && refund_count > 0,
        "masks={masks:?} refund_count={refund_count}"
    );
}

#[test]
fn rejects_replayed_mint() {
    let mut ledger = create_ledger();
    (0..2).for_each(|_| ledger.advance_epoch(&[]));
    for block in &ledger.chains[&ChainId::Root].blocks {
        let mint = ledger.certify_block(block);
        assert_breaks_rule(
            ledger.build_block(SHARD_CHAIN, |builder| builder.set_mint(&mint)),
            "MINT-1",
        );
    }
}

#[test]
fn a_zone_takes_each_batch_once_in_order_with_its_outputs() {
    let mut ledger = create_ledger();
    (0..2).for_each(|seed| save_shield(&mut ledger, SHARD, seed));
    ledger.save_transactions(SHARD, &[]).unwrap();
    let reports: Vec<_> = ledger.chains[&SHARD_CHAIN]
        .blocks
        .iter()
        .map(|block| ledger.create_shard_report(block))
        .collect();
    let certify = |zone, heights: &[usize]| {
        ledger.build_block(zone, |builder| {
            heights
                .iter()
                .try_for_each(|height| builder.add_shard_report(&reports[*height]))
        })
    };
    certify(ZONE_CHAIN, &[1, 2, 3]).unwrap();
    assert_breaks_rule(certify(ZONE_CHAIN, &[1, 1]), "REPORT-1");
    assert_breaks_rule(certify(ChainId::Zone(ZoneId(1)), &[1]), "REPORT-1");
    assert_breaks_rule(certify(ZONE_CHAIN, &[2]), "REPORT-2");
    assert_breaks_rule(certify(ZONE_CHAIN, &[1, 3]), "REPORT-2");
    let withheld = Arc::new(ShardReport {
        proof: reports[1].proof.clone(),
        outputs: Vec::new(),
    });
    assert_breaks_rule(
        ledger.build_block(ZONE_CHAIN, |builder| builder.add_shard_report(&withheld)),
        "REPORT-3",
    );
}

#[test]
fn the_root_rejects_a_certified_zone_block_that_repeats_a_batch_or_changes_the_supply() {
    let mut ledger = create_ledger();
    save_shield(&mut ledger, SHARD, 1);
    ledger.advance_epoch(&[ChainId::Root]);
    type Change = fn(&mut shardnote_protocol::header::ZoneSummary);
    let rows: [(Change, &str); 3] = [
        (
            |summary| {
                summary.batches.push(summary.batches[0]);
                summary.batch_count += 1
            },
            "REPORT-2",
        ),
        (
            |summary| summary.batches[0].source_shard = ShardId(3),
            "REPORT-1",
        ),
        (|summary| summary.shards[0].clear_total += 1, "SUPPLY-2"),
    ];
    for (change, rule) in rows {
        let mut block = ledger.chains[&ZONE_CHAIN].blocks[1].clone();
        let Summary::Zone(summary) = &mut block.header.summary else {
            unreachable!()
        };
        change(summary);
        let proof = ledger.certify_block(&block);
        assert_breaks_rule(
            ledger.build_block(ChainId::Root, |builder| builder.add_zone_report(&proof)),
            rule,
        );
    }
}

#[test]
fn the_root_seals_early_only_enough_transfers_an_old_batch_or_none() {
    let mut ledger = create_ledger();
    save_shield(&mut ledger, SHARD, 1);
    ledger.advance_epoch(&[ChainId::Root]);
    ledger.now_ms -= 1;
    let empty_seal = ledger.build_block(ChainId::Root, |_| Ok(())).unwrap();
    let seal = |transfer_count, age_ms| {
        let mut block = ledger.chains[&ZONE_CHAIN].blocks[1].clone();
        let Summary::Zone(summary) = &mut block.header.summary else {
            unreachable!()
        };
        summary.batches[0].contents.transfer_count = transfer_count;
        summary.batches[0].timestamp_ms = empty_seal.block.header.context.timestamp_ms - age_ms;
        ledger.build_block(ChainId::Root, |builder| {
            builder.add_zone_report(&ledger.certify_block(&block))
        })
    };
    assert_breaks_rule(seal(2047, 499), "SEAL-1");
    seal(2048, 0).unwrap();
    seal(1, 500).unwrap();
}
