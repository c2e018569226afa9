//! A shard whose committee certifies any header must not stop another shard.

use rand::RngExt;
use shardnote_ledger::LedgerError;
use shardnote_protocol::{
    block::{MAX_BATCH_OUTPUT_COUNT, ShardReport},
    encryption::CompactOutput,
    header::{BlockVersion, ShardSummary, Summary, compute_private_pool},
    settlement::compute_outputs_digest,
    testing::TREASURY_BALANCE,
};

use super::*;

/// Returns a ledger whose shard has saved one shield, with the report of that block.
fn create_report() -> (TestLedger, ShardReport) {
    let mut ledger = create_ledger();
    save_shield(&mut ledger, SHARD, 1);
    let report = ledger.create_shard_report(&ledger.chains[&SHARD_CHAIN].blocks[1]);
    (ledger, Arc::unwrap_or_clone(report))
}

fn get_summary(report: &mut ShardReport) -> &mut ShardSummary {
    match &mut report.proof.header.summary {
        Summary::Shard(summary) => summary,
        _ => unreachable!("a shard reports shard blocks"),
    }
}

fn set_outputs(report: &mut ShardReport, outputs: Vec<CompactOutput>) {
    let contents = get_summary(report).batch.as_mut().unwrap();
    contents.output_count = outputs.len() as u32;
    contents.outputs_digest = compute_outputs_digest(&outputs);
    report.outputs = outputs;
}

/// Keeps rule SUPPLY-2.
fn set_clear_total(report: &mut ShardReport, clear_total: u64) {
    let summary = get_summary(report);
    summary.clear_total = clear_total;
    summary.net_shielded = TREASURY_BALANCE.wrapping_sub(clear_total) as i64;
}

fn certify_report(ledger: &mut TestLedger, mut report: ShardReport) -> Result<(), LedgerError> {
    report.proof = ledger.network.certify_header(&report.proof.header);
    let executed = ledger.build_block(ZONE_CHAIN, |builder| {
        builder.add_shard_report(&Arc::new(report))
    })?;
    ledger.finalize_block(executed);
    Ok(())
}

/// Rules REPORT-4 and SUPPLY-1. A zone block of version 1 has neither.
#[test]
fn a_zone_refuses_a_batch_or_total_that_would_stop_its_readers() {
    type Change = fn(&mut ShardReport);
    let rows: [(Change, &str); 6] = [
        (
            |report| get_summary(report).batch.as_mut().unwrap().output_count = 65_537,
            "REPORT-4",
        ),
        (
            |report| get_summary(report).batch.as_mut().unwrap().transfer_count = 2048,
            "REPORT-4",
        ),
        (
            |report| get_summary(report).batch.as_mut().unwrap().root = 1u64.into(),
            "REPORT-4",
        ),
        (|report| set_outputs(report, Vec::new()), "REPORT-4"),
        (
            |report| {
                set_outputs(
                    report,
                    vec![report.outputs[0].clone(); MAX_BATCH_OUTPUT_COUNT + 1],
                )
            },
            "REPORT-4",
        ),
        (|report| set_clear_total(report, 1 << 63), "SUPPLY-1"),
    ];
    for (change, rule) in rows {
        let (mut ledger, mut report) = create_report();
        change(&mut report);
        assert_breaks_rule(certify_report(&mut ledger, report.clone()), rule);
        ledger.block_version = BlockVersion::V1;
        certify_report(&mut ledger, report).unwrap();
    }
}

/// Rule SUPPLY-3.
#[test]
fn a_negative_private_pool_is_visible_and_stops_no_settlement() {
    let (mut ledger, mut report) = create_report();
    set_clear_total(&mut report, TREASURY_BALANCE + 500);
    certify_report(&mut ledger, report).unwrap();
    let proof = ledger.certify_block(&ledger.chains[&ZONE_CHAIN].blocks[1]);
    ledger.block_version = BlockVersion::V1;
    assert_breaks_rule(
        ledger.build_block(ChainId::Root, |builder| builder.add_zone_report(&proof)),
        "SUPPLY-3",
    );

    ledger.block_version = BlockVersion::NEWEST;
    for shard in [1, 3].map(ShardId) {
        let payment = Arc::new(build_payment(&ledger, shard, 2));
        ledger.save_transactions(shard, &[payment]).unwrap();
    }
    ledger.advance_epoch(&[SHARD_CHAIN]);
    let root = &ledger.chains[&ChainId::Root].state;
    assert_eq!(root.frontier().leaf_count(), 3);
    assert_eq!(compute_private_pool(root.shard_statuses()), -502);
}

#[test]
fn the_root_seals_whatever_a_zone_certifies() {
    const VALUES: [u64; 9] = [
        0,
        1,
        2,
        4097,
        65_537,
        u32::MAX as u64,
        4 * TREASURY_BALANCE,
        1 << 63,
        u64::MAX,
    ];
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let (mut ledger, report) = create_report();
    save_shield(&mut ledger, ShardId(1), 2);
    let mut certified_count = 0;
    for _ in 0..400 {
        let (mut ledger, mut report) = (ledger.clone(), report.clone());
        for _ in 0..rng.random_range(1..=3) {
            let value = VALUES[rng.random_range(0..VALUES.len())];
            let summary = get_summary(&mut report);
            match rng.random_range(0..10) {
                0 => summary.batch_count = value,
                1 => summary.minted_epoch = value,
                2 => summary.minted_seal.active_time_ms = value,
                3 => summary.minted_seal.leaf_count = value,
                4 => summary.net_shielded = value as i64,
                5 => summary.batch.as_mut().unwrap().output_count = value as u32,
                6 => summary.batch.as_mut().unwrap().transfer_count = value as u32,
                7 => set_clear_total(&mut report, value),
                8 => report.proof.header.height = value,
                _ => report.proof.header.context.timestamp_ms = value,
            }
        }
        if certify_report(&mut ledger, report).is_ok() {
            certified_count += 1;
            ledger.advance_epoch(&[SHARD_CHAIN]);
            assert_eq!(
                ledger.chains[&ChainId::Root].state.frontier().leaf_count(),
                2
            );
        }
    }
    assert!(
        (100..300).contains(&certified_count),
        "certified_count={certified_count}"
    );
}
