//! Ledger time, and the rules that depend on it.

use shardnote_ledger::{Citation, execute_pruned_block};
use shardnote_protocol::{block::Body, header::BlockVersion};

use super::*;
use crate::settlement::list_decisions;

const HOUR_MS: u64 = 3_600_000;

fn get_ledger_time_ms(ledger: &TestLedger, chain: ChainId) -> u64 {
    ledger.chains[&chain].state.header.ledger_time_ms().unwrap()
}

fn advance_epochs(ledger: &mut TestLedger, epoch_count: usize, cut_off_chains: &[ChainId]) {
    (0..epoch_count).for_each(|_| ledger.advance_epoch(cut_off_chains));
}

/// SEAL-4.
#[test]
fn ledger_time_ignores_stalls_and_corrections() {
    let mut ledger = create_ledger();
    ledger.now_ms += 10 * HOUR_MS;
    ledger.advance_epoch(&[]);
    let mut expected_ms = ledger.now_ms;
    for (step_ms, elapsed_ms) in [(0, 1000), (7_200_000, 2000), (-3_600_000, 0), (0, 1000)] {
        ledger.now_ms = ledger.now_ms.strict_add_signed(step_ms);
        ledger.advance_epoch(&[]);
        expected_ms += elapsed_ms;
        for chain in [ChainId::Root, SHARD_CHAIN] {
            let time_ms = get_ledger_time_ms(&ledger, chain);
            assert_eq!(time_ms, expected_ms, "step_ms={step_ms} chain={chain}");
        }
    }
    assert_eq!(
        ledger.chains[&ZONE_CHAIN].state.header.ledger_time_ms(),
        None
    );
}

/// SEAL-4. The correction is the first seal of version 4, or no shard has minted it until then.
#[test]
fn ledger_time_starts_at_or_after_the_date_before_a_correction() {
    for old_epoch_count in [0, 2] {
        let mut ledger = create_ledger();
        ledger.block_version = BlockVersion::V3;
        ledger.now_ms += 10 * HOUR_MS;
        ledger.advance_epoch(&[]);
        let date_ms = ledger.now_ms;
        ledger.now_ms -= HOUR_MS;
        advance_epochs(&mut ledger, old_epoch_count, &[ZONE_CHAIN]);
        ledger.block_version = BlockVersion::V4;
        ledger.advance_epoch(&[]);
        let time_ms = get_ledger_time_ms(&ledger, ChainId::Root);
        assert!((date_ms..=date_ms + 2000).contains(&time_ms));
    }
}

/// ANCHOR-3. The shard's clock stands still, so ANCHOR-2 expires nothing.
#[test]
fn an_anchor_expires_after_its_window_of_ledger_time() {
    for (epoch_count, is_valid) in [(120, true), (121, false)] {
        let mut ledger = create_ledger();
        ledger.advance_epoch(&[]);
        let transaction = Arc::new(build_shield(&ledger, SHARD, 1));
        let (shard, now_ms) = (ledger.chains[&SHARD_CHAIN].clone(), ledger.now_ms);
        advance_epochs(&mut ledger, epoch_count, &[SHARD_CHAIN]);
        ledger.chains.insert(SHARD_CHAIN, shard);
        ledger.now_ms = now_ms;
        let mint = ledger.certify_block(ledger.chains[&ChainId::Root].blocks.last().unwrap());
        let result = ledger.build_block(SHARD_CHAIN, |builder| {
            builder.set_mint(&mint)?;
            builder.add_transaction(&transaction)
        });
        match is_valid {
            true => assert!(result.is_ok()),
            false => assert_breaks_rule(result, "ANCHOR-2"),
        }
        let result = ledger.build_block(SHARD_CHAIN, |builder| {
            builder.add_transaction(&transaction).unwrap();
            builder.set_mint(&mint)
        });
        assert_breaks_rule(result, "MINT-1");
    }
}

/// ANCHOR-3.
#[test]
fn entering_version_4_expires_all_earlier_anchors() {
    let mut ledger = create_ledger();
    ledger.block_version = BlockVersion::V2;
    ledger.advance_epoch(&[]);
    let transaction = Arc::new(build_shield(&ledger, SHARD, 1));
    ledger.block_version = BlockVersion::V4;
    ledger.advance_epoch(&[]);
    assert_breaks_rule(ledger.save_transactions(SHARD, &[transaction]), "ANCHOR-2");
    save_shield(&mut ledger, SHARD, 1);
}

/// MASK-5. Corrections date the seals near a batch that has become too old behind a stopped zone.
#[test]
fn a_correction_does_not_shorten_the_ledger_age_of_a_batch() {
    for first_version in [BlockVersion::V2, BlockVersion::V4] {
        let mut ledger = create_ledger();
        ledger.block_version = first_version;
        advance_epochs(&mut ledger, 30, &[]);
        save_shield(&mut ledger, SHARD, 1);
        ledger.block_version = BlockVersion::V4;
        advance_epochs(&mut ledger, 25, &[ZONE_CHAIN]);
        ledger.now_ms -= 25_000;
        advance_epochs(&mut ledger, 3, &[]);
        save_shield(&mut ledger, SHARD, 2);
        ledger.advance_epoch(&[]);
        let masks = list_decisions(&ledger).into_iter();
        let masks = Vec::from_iter(masks.map(|decision| decision.accept_mask.0));
        assert_eq!(masks, [0b0001, 0b1111], "first_version={first_version}");
    }
}

/// PRUNE-3.
#[test]
fn a_pruned_mint_cites_the_ledger_offset() {
    let mut ledger = create_ledger();
    let parent = ledger.chains[&SHARD_CHAIN].clone();
    ledger.advance_epoch(&[]);
    let block = &ledger.prune_chain(SHARD_CHAIN)[1];
    let Body::Pruned(body) = &block.body else {
        panic!("the block is not pruned")
    };
    let genesis = &ledger.network.genesis;
    let (executed, citations) =
        execute_pruned_block(genesis, &parent.state, &parent.entries, &block.header, body).unwrap();
    assert_eq!(executed.state, ledger.chains[&SHARD_CHAIN].state);
    let mut seal = ledger.chains[&ChainId::Root].state.header.clone();
    assert_eq!(citations, [Citation::from_summary(&seal).unwrap()]);
    seal.extension.as_mut().unwrap().ledger_offset_ms += 1;
    assert_ne!(citations, [Citation::from_summary(&seal).unwrap()]);
}
