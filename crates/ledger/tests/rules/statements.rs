//! Rule REPORT-6: the root decides a batch by the signatures of its zone's seats or by a zone block, and once.

use rand::RngExt;
use shardnote_ledger::{BlockBuilder, LedgerError, create_statement};
use shardnote_protocol::{
    block::Block,
    encoding::{decode, encode},
    header::BlockVersion,
    statement::{ShardStatement, SignedStatement},
};

use super::{
    settlement::{assert_root_replays, list_decisions},
    *,
};

fn create_running_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    (0..2).for_each(|_| ledger.advance_epoch(&[]));
    ledger
}

fn get_last_block(ledger: &TestLedger, chain: ChainId) -> &Block {
    ledger.chains[&chain].blocks.last().unwrap()
}

/// Saves a batch on `shard`, and returns its signed statement.
fn save_batch(ledger: &mut TestLedger, shard: ShardId, seed: u64) -> Arc<SignedStatement> {
    save_shield(ledger, shard, seed);
    let proof = ledger.certify_block(get_last_block(ledger, ChainId::Shard(shard)));
    (ledger.network).sign_statement(ShardStatement::from_proof(&proof).unwrap())
}

/// Finalizes a seal one epoch later.
fn seal_entries(
    ledger: &mut TestLedger,
    fill: impl FnOnce(&mut BlockBuilder<'_>) -> Result<(), LedgerError>,
) -> Result<(), LedgerError> {
    ledger.now_ms += ledger.network.genesis.timing.epoch_ms;
    let executed = ledger.build_block(ChainId::Root, fill)?;
    ledger.finalize_block(executed);
    Ok(())
}

fn seal_statement(
    ledger: &mut TestLedger,
    signed: &Arc<SignedStatement>,
) -> Result<(), LedgerError> {
    seal_entries(ledger, |builder| builder.add_statement(signed))
}

/// Finalizes a block of zone 0 with all new blocks of its shards.
fn extend_zone(ledger: &mut TestLedger) {
    let children = ledger.chains[&ZONE_CHAIN].state.children().iter();
    let mut blocks =
        children.flat_map(|child| &ledger.chains[&child.chain].blocks[child.height as usize + 1..]);
    let executed = ledger.build_block(ZONE_CHAIN, |builder| {
        blocks.try_for_each(|block| builder.add_shard_report(&ledger.create_shard_report(block)))
    });
    ledger.finalize_block(executed.unwrap());
}

fn seal_last_zone_block(ledger: &mut TestLedger) -> Result<(), LedgerError> {
    let proof = ledger.certify_block(get_last_block(ledger, ZONE_CHAIN));
    seal_entries(ledger, |builder| builder.add_zone_report(&proof))
}

/// A leader offers old, new and missing entries of both kinds.
#[test]
fn any_mix_of_statements_and_zone_blocks_decides_each_batch_once_and_in_order() {
    let (mut statement_count, mut overtaken_count) = (0, 0);
    for seed in 0..8 {
        let (mut ledger, mut rng) = (create_running_ledger(), ChaCha20Rng::seed_from_u64(seed));
        let mut statements = Vec::new();
        for _ in 0..12 {
            for _ in 0..rng.random_range(0..3) {
                statements.push(save_batch(
                    &mut ledger,
                    ShardId(rng.random_range(0..2)),
                    rng.random(),
                ));
            }
            if rng.random() {
                extend_zone(&mut ledger);
            }
            let blocks = ledger.chains[&ZONE_CHAIN].blocks.iter();
            let proofs = Vec::from_iter(blocks.map(|block| ledger.certify_block(block)));
            let old_statuses = ledger.chains[&ChainId::Root]
                .state
                .shard_statuses()
                .to_vec();
            let fill_block = |builder: &mut BlockBuilder<'_>| {
                for proof in &proofs {
                    if rng.random_ratio(1, 3) && builder.add_zone_report(proof).is_ok() {
                        let mut batches = proof.header.zone_summary().unwrap().batches.iter();
                        overtaken_count += usize::from(batches.any(|batch| {
                            batch.index
                                < old_statuses[usize::from(batch.source_shard.0)].batch_count
                        }));
                    }
                }
                for signed in statements.iter().filter(|_| rng.random_ratio(3, 4)) {
                    statement_count += usize::from(builder.add_statement(signed).is_ok());
                }
                Ok(())
            };
            seal_entries(&mut ledger, fill_block).unwrap();
            let new_statuses = ledger.chains[&ChainId::Root].state.shard_statuses();
            assert!(
                (old_statuses.iter().zip(new_statuses)).all(|(old, new)| old.height <= new.height)
            );
        }
        ledger.advance_epoch(&[]);
        let mut batches = Vec::from_iter(
            list_decisions(&ledger)
                .iter()
                .map(|decision| decision.batch),
        );
        batches.sort_by_key(|batch| batch.source_shard);
        statements.sort_by_key(|signed| signed.statement.status.shard);
        let expected = Vec::from_iter(
            statements
                .iter()
                .map(|signed| signed.statement.batch_header()),
        );
        assert_eq!(batches, expected, "seed={seed}");
        assert_root_replays(&ledger);
        let blocks = ledger.prune_chain(ChainId::Root);
        assert!(blocks[1..].iter().all(|block| block.body.is_pruned()));
    }
    assert!(
        statement_count > 40 && overtaken_count > 5,
        "statement_count={statement_count} overtaken_count={overtaken_count}"
    );
}

#[test]
fn a_statement_needs_7_seats_of_its_zone_and_the_next_valid_batch() {
    let mut ledger = create_running_ledger();
    let signed = save_batch(&mut ledger, SHARD, 1);
    let other_approval = save_batch(&mut ledger, ShardId(2), 1).approval.clone();
    let mut unsigned_changes = [(); 4].map(|()| SignedStatement::clone(&signed));
    unsigned_changes[0].approval.signatures.pop();
    unsigned_changes[1].statement.view += 1;
    unsigned_changes[2].approval = other_approval;
    unsigned_changes[3].approval.view = 1;
    for (changed, rule) in
        (unsigned_changes.into_iter()).zip(["CERT-2", "CERT-3", "CERT-3", "SEAT-1"])
    {
        assert_breaks_rule(seal_statement(&mut ledger, &Arc::new(changed)), rule);
    }
    type Change = fn(&mut ShardStatement);
    let rows: [(Change, &str); 5] = [
        (|statement| statement.status.batch_count += 1, "REPORT-2"),
        (|statement| statement.status.batch_count = 0, "REPORT-2"),
        (|statement| statement.status.height = 0, "REPORT-1"),
        (|statement| statement.status.clear_total -= 1, "SUPPLY-2"),
        (
            |statement| statement.contents.transfer_count = 2048,
            "REPORT-4",
        ),
    ];
    for (change, rule) in rows {
        let mut statement = signed.statement;
        change(&mut statement);
        let changed = ledger.network.sign_statement(statement);
        assert_breaks_rule(seal_statement(&mut ledger, &changed), rule);
    }

    extend_zone(&mut ledger);
    let proof = ledger.certify_block(get_last_block(&ledger, ZONE_CHAIN));
    let add_late_report = |builder: &mut BlockBuilder<'_>| {
        (builder.add_statement(&signed)).and_then(|()| builder.add_zone_report(&proof))
    };
    assert_breaks_rule(seal_entries(&mut ledger, add_late_report), "REPORT-6");
    seal_statement(&mut ledger, &signed).unwrap();
    assert_breaks_rule(seal_statement(&mut ledger, &signed), "REPORT-1");

    let mut old_ledger = create_ledger();
    old_ledger.block_version = BlockVersion::V3;
    assert_breaks_rule(seal_statement(&mut old_ledger, &signed), "BLOCK-5");
}

#[test]
fn a_root_block_has_one_encoding_and_commits_to_its_statements() {
    let mut ledger = create_running_ledger();
    let signed = save_batch(&mut ledger, SHARD, 1);
    seal_statement(&mut ledger, &signed).unwrap();
    let mut body = get_last_block(&ledger, ChainId::Root).body.clone();
    let (digest, bytes) = (body.compute_digest(), encode(&body));
    assert_eq!(decode(&bytes), Ok(body.clone()));
    let shardnote_protocol::block::Body::Root(root_body) = &mut body else {
        unreachable!()
    };
    root_body.statements.clear();
    assert_ne!(body.compute_digest(), digest);
    let plain_bytes = encode(&body);
    let padded_bytes = [&bytes[..6], &[0; 4], &plain_bytes[2..]].concat();
    assert!(decode::<shardnote_protocol::block::Body>(&padded_bytes).is_err());
}

/// Rule SEAT-8.
#[test]
fn only_the_recorded_keys_of_a_zone_sign_statements() {
    let mut ledger = create_running_ledger();
    let old_signed = save_batch(&mut ledger, SHARD, 1);
    let executed = ledger.build_block(ZONE_CHAIN, |_| Ok(())).unwrap();
    ledger.finalize_block(executed);
    ledger.replace_keys(ZONE_CHAIN, 1);
    let new_signed = ledger.network.sign_statement(old_signed.statement);
    assert_breaks_rule(seal_statement(&mut ledger, &new_signed), "SEAT-1");
    seal_last_zone_block(&mut ledger).unwrap();
    assert_breaks_rule(seal_statement(&mut ledger, &old_signed), "SEAT-1");
    seal_statement(&mut ledger, &new_signed).unwrap();
    assert_root_replays(&ledger);
}

/// Rule RESTART-1. The zone has never cited the block, so only the root can refuse the record.
#[test]
fn the_root_takes_either_a_statement_or_a_record_that_abandons_it() {
    let mut ledger = create_running_ledger();
    let record = ledger.create_record(SHARD_CHAIN, 1);
    let signed = save_batch(&mut ledger, SHARD, 1);
    let proof = ledger.certify_block(get_last_block(&ledger, SHARD_CHAIN));
    let may_sign = |ledger: &TestLedger| {
        create_statement(
            &ledger.network.genesis,
            &ledger.chains[&ZONE_CHAIN].state,
            &proof,
        )
        .is_some()
    };
    assert!(may_sign(&ledger));
    ledger.accept_record(ZONE_CHAIN, &record).unwrap();
    assert!(!may_sign(&ledger));
    let has_record = |ledger: &TestLedger| {
        let header = &ledger.chains[&ChainId::Root].state.header;
        header
            .get_cited_branch(SHARD_CHAIN)
            .accepted_record
            .is_some()
    };

    let mut statement_first = ledger.clone();
    seal_statement(&mut statement_first, &signed).unwrap();
    seal_last_zone_block(&mut statement_first).unwrap();
    assert!(!has_record(&statement_first));

    seal_last_zone_block(&mut ledger).unwrap();
    assert!(has_record(&ledger));
    assert_breaks_rule(seal_statement(&mut ledger, &signed), "RESTART-1");
}

/// The zone's branch has more batches in fewer blocks.
#[test]
fn a_captured_shard_that_forks_between_a_statement_and_a_zone_block_does_not_stop_the_zone() {
    let mut ledger = create_running_ledger();
    let mut fork = ledger.clone();
    (0..3).for_each(|_| fork.save_transactions(SHARD, &[]).unwrap());
    let signed = save_batch(&mut fork, SHARD, 1);
    seal_statement(&mut ledger, &signed).unwrap();
    let expected = [(SHARD, 2), (SHARD, 3), (ShardId(1), 4)].map(|(shard, seed)| {
        save_batch(&mut ledger, shard, seed)
            .statement
            .batch_header()
    });
    extend_zone(&mut ledger);
    seal_last_zone_block(&mut ledger).unwrap();
    let batches = Vec::from_iter(
        list_decisions(&ledger)
            .iter()
            .map(|decision| decision.batch),
    );
    assert_eq!(
        batches,
        [signed.statement.batch_header(), expected[1], expected[2]]
    );
    assert_root_replays(&ledger);
}
