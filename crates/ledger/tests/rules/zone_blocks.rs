//! Rule REPORT-3: the detached and the attached form of a zone block.

use shardnote_ledger::{LedgerError, MemoryState, execute_block};
use shardnote_protocol::{
    block::{Block, Body, MAX_ATTACHED_BLOCK_SIZE, MAX_BATCH_OUTPUT_COUNT, ShardReport},
    certificate::Linked,
    encoding::get_encoded_size,
    encryption::COMPACT_OUTPUT_SIZE,
    header::{BlockVersion, Summary},
};

use super::*;

fn create_report() -> (TestLedger, Arc<ShardReport>) {
    let mut ledger = create_ledger();
    save_shield(&mut ledger, SHARD, 1);
    let report = ledger.create_shard_report(&ledger.chains[&SHARD_CHAIN].blocks[1]);
    (ledger, report)
}

#[test]
fn both_forms_execute_to_one_header_and_each_is_valid_only_in_its_own_role() {
    let (ledger, report) = create_report();
    let executed = ledger.build_block(ZONE_CHAIN, |builder| builder.add_shard_report(&report));
    let attached = executed.unwrap().block;
    let detached = attached.clone().detach_outputs();
    let attach = |outputs: &[_]| detached.clone().attach_outputs(|_| Some(outputs.to_vec()));
    assert_eq!(attach(&report.outputs), Some(attached.clone()));
    let truncated = attach(&report.outputs[1..]).unwrap();
    let execute = |block: &Block| {
        let (genesis, parent) = (&ledger.network.genesis, &ledger.chains[&ZONE_CHAIN].state);
        execute_block(genesis, parent, &MemoryState::default(), block).map(|done| done.state)
    };
    assert_eq!(execute(&attached).unwrap(), execute(&detached).unwrap());
    assert_breaks_rule(execute(&truncated), "REPORT-3");
    let verdicts = [&attached, &detached, &truncated]
        .map(|block| (block.matches_header(), block.matches_detached_header()));
    assert_eq!(verdicts, [(true, false), (false, true), (false, false)]);
}

#[test]
fn a_block_below_version_4_is_never_detached() {
    let (mut ledger, mut report) = create_report();
    ledger.block_version = BlockVersion::V2;
    let executed = ledger.build_block(ZONE_CHAIN, |builder| builder.add_shard_report(&report));
    let block = executed.unwrap().block;
    assert!(matches!(block.body, Body::LegacyZone(_)));
    assert!(block.matches_header() && block.matches_detached_header());
    assert_eq!(block.clone().detach_outputs(), block);
    Arc::make_mut(&mut report).outputs.clear();
    assert_breaks_rule(
        ledger.build_block(ZONE_CHAIN, |builder| builder.add_detached_report(&report)),
        "REPORT-3",
    );
}

/// Rule BLOCK-3.
#[test]
fn a_detached_block_is_small_and_cites_only_what_fits_an_archive() {
    let (ledger, report) = create_report();
    assert_eq!(
        get_encoded_size(&report.outputs[0]),
        1 + COMPACT_OUTPUT_SIZE
    );
    let mut header = report.proof.header.clone();
    let executed = ledger.build_block(ZONE_CHAIN, |builder| {
        builder.limit_entries_size(16 << 10);
        loop {
            if let Summary::Shard(summary) = &mut header.summary {
                summary.batch_count = header.height;
                summary.batch.as_mut().unwrap().output_count = MAX_BATCH_OUTPUT_COUNT as u32;
            }
            let (proof, outputs) = (ledger.network.certify_header(&header), Vec::new());
            match builder.add_detached_report(&Arc::new(ShardReport { proof, outputs })) {
                Err(LedgerError::BlockFull { .. }) => return Ok(()),
                result => result?,
            }
            header.height += 1;
        }
    });
    let block = executed.unwrap().block;
    assert_eq!(block.body.zone_reports().len(), 4);
    assert!(get_encoded_size(&block) < 8 << 10);
    let outputs = vec![report.outputs[0].clone(); MAX_BATCH_OUTPUT_COUNT];
    let attached = block.attach_outputs(|_| Some(outputs.clone())).unwrap();
    assert!(get_encoded_size(&attached) <= MAX_ATTACHED_BLOCK_SIZE);
}
