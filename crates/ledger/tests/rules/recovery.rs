//! Rule RESTART-1: what a ledger accepts before and after a recovery record.

use shardnote_ledger::{execute_block, execute_pruned_block, testing::FIRST_VIEW_STEP};
use shardnote_protocol::{
    block::{Block, Body},
    fence::{FenceError, FenceRequest},
    recovery::{Acceptance, SignedRecord},
};

use super::*;

fn create_running_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    (0..2).for_each(|_| ledger.advance_epoch(&[]));
    ledger
}

/// Finalizes a block without entries, and returns it.
fn extend_chain(ledger: &mut TestLedger, chain: ChainId) -> Block {
    ledger.finalize_block(ledger.build_block(chain, |_| Ok(())).unwrap());
    get_last_block(ledger, chain)
}

fn get_last_block(ledger: &TestLedger, chain: ChainId) -> Block {
    ledger.chains[&chain].blocks.last().unwrap().clone()
}

/// Makes `chain` cite `block`.
fn cite_block(ledger: &mut TestLedger, chain: ChainId, block: &Block) -> Result<(), String> {
    let executed = ledger.build_block(chain, |builder| match chain {
        ChainId::Shard(_) => builder.set_mint(&ledger.certify_block(block)),
        ChainId::Zone(_) => builder.add_shard_report(&ledger.create_shard_report(block)),
        ChainId::Root => builder.add_zone_report(&ledger.certify_block(block)),
    });
    ledger.finalize_block(executed.map_err(|error| error.to_string())?);
    Ok(())
}

/// Returns the newest header of each chain, and `stopped_records`.
fn collect_acceptance(ledger: &TestLedger, stopped_records: &[SignedRecord]) -> Acceptance {
    let headers = ledger.chains.values().map(|chain| &chain.state.header);
    Acceptance {
        headers: Vec::from_iter(headers.map(|header| ledger.network.certify_header(header))),
        stopped_records: stopped_records.to_vec(),
        key_changes: Vec::new(),
    }
}

/// Makes the parent of `chain` cite its newest block.
fn report_chain(ledger: &mut TestLedger, chain: ChainId) {
    let parent = ledger.network.genesis.get_parent(chain).unwrap();
    cite_block(ledger, parent, &get_last_block(ledger, chain)).unwrap();
}

/// Returns a record of `chain` that inherits only the one of `root`.
fn create_following_record(
    ledger: &TestLedger,
    chain: ChainId,
    root: &SignedRecord,
) -> SignedRecord {
    let mut record = ledger.create_record(chain, 2).record;
    record.inherited_records = vec![root.record.summarize()];
    ledger.network.sign_record(record)
}

const CITATIONS: [(ChainId, ChainId); 3] = [
    (SHARD_CHAIN, ZONE_CHAIN),
    (ZONE_CHAIN, ChainId::Root),
    (ChainId::Root, SHARD_CHAIN),
];

#[test]
fn a_chain_refuses_a_record_that_omits_a_block_which_it_cites() {
    for (chain, citing_chain) in CITATIONS {
        let mut ledger = create_running_ledger();
        let early_record = ledger.create_record(chain, 1);
        // The same height on another branch, in a lower view than the cited block.
        let mut sibling = ledger.clone();
        extend_chain(&mut sibling, chain);
        let mut cited = extend_chain(&mut ledger, chain);
        cited.header.context.view += 1;
        cite_block(&mut ledger, citing_chain, &cited).unwrap();
        for record in [early_record, sibling.create_record(chain, 1)] {
            let error = ledger.accept_record(citing_chain, &record).unwrap_err();
            assert!(error.to_string().contains("omits a cited block"), "{error}");
        }
    }
}

#[test]
fn after_a_record_a_chain_cites_only_the_new_branch() {
    for (chain, citing_chain) in CITATIONS {
        let mut ledger = create_running_ledger();
        let mut old_branch = ledger.clone();
        let old_blocks = [(); 4].map(|()| extend_chain(&mut old_branch, chain));
        let signed = ledger.create_record(chain, 1);
        ledger.accept_record(citing_chain, &signed).unwrap();
        assert_breaks_rule(
            cite_block(&mut ledger, citing_chain, &old_blocks[0]),
            "RESTART-1",
        );

        ledger.apply_record(&signed.record).unwrap();
        let block = extend_chain(&mut ledger, chain);
        cite_block(&mut ledger, citing_chain, &block).unwrap();
        assert_breaks_rule(
            cite_block(&mut ledger, citing_chain, &old_blocks[3]),
            "RESTART-1",
        );
        assert_breaks_rule(ledger.accept_record(citing_chain, &signed), "RESTART-1");
    }
}

#[test]
fn a_later_record_replaces_one_whose_branch_is_not_cited_yet() {
    let mut ledger = create_running_ledger();
    let (mut first_branch, first) = (ledger.clone(), ledger.create_record(SHARD_CHAIN, 1));
    first_branch.apply_record(&first.record).unwrap();
    let first_block = get_last_block(&first_branch, SHARD_CHAIN);
    let found_block = extend_chain(&mut ledger, SHARD_CHAIN);
    let [rival, second] = [1, 2].map(|step_count| ledger.create_record(SHARD_CHAIN, step_count));
    ledger.accept_record(ZONE_CHAIN, &first).unwrap();
    assert_breaks_rule(ledger.accept_record(ZONE_CHAIN, &rival), "RESTART-1");

    let mut other_order = ledger.clone();
    cite_block(&mut other_order, ZONE_CHAIN, &first_block).unwrap();
    assert_breaks_rule(other_order.accept_record(ZONE_CHAIN, &second), "RESTART-1");

    ledger.accept_record(ZONE_CHAIN, &second).unwrap();
    assert_breaks_rule(
        cite_block(&mut ledger, ZONE_CHAIN, &first_block),
        "RESTART-1",
    );
    cite_block(&mut ledger, ZONE_CHAIN, &found_block).unwrap();
}

/// The base was only notarized, so its own view would not show the conflict with the second base.
#[test]
fn a_base_that_is_cited_under_the_certificate_of_its_record_binds_later_records() {
    let mut ledger = create_running_ledger();
    let mut sibling = ledger.clone();
    (0..2).for_each(|_| drop(extend_chain(&mut sibling, SHARD_CHAIN)));
    let base = extend_chain(&mut ledger, SHARD_CHAIN);
    let first = ledger.create_record(SHARD_CHAIN, 1);
    ledger.accept_record(ZONE_CHAIN, &first).unwrap();
    ledger.apply_record(&first.record).unwrap();
    let blocks = vec![base.clone(), get_last_block(&ledger, SHARD_CHAIN)];
    let mut report = Arc::unwrap_or_clone(ledger.create_shard_report(&base));
    report.proof = ledger
        .network
        .certify_blocks(blocks)
        .get_header_proof(0)
        .unwrap();
    let executed = ledger.build_block(ZONE_CHAIN, |builder| {
        builder.add_shard_report(&Arc::new(report))
    });
    ledger.finalize_block(executed.unwrap());
    let second = sibling.create_record(SHARD_CHAIN, 2);
    assert_breaks_rule(ledger.accept_record(ZONE_CHAIN, &second), "RESTART-1");
}

#[test]
fn a_shard_mints_no_old_seal_after_it_has_accepted_a_record() {
    let mut ledger = create_running_ledger();
    let base = extend_chain(&mut ledger, ChainId::Root);
    let signed = ledger.create_record(ChainId::Root, 1);
    ledger.accept_record(SHARD_CHAIN, &signed).unwrap();
    assert_breaks_rule(cite_block(&mut ledger, SHARD_CHAIN, &base), "RESTART-1");
}

#[test]
fn a_shard_without_the_record_mints_the_new_branch_only_if_that_includes_its_seal() {
    let mut ledger = create_running_ledger();
    let mut old_branch = ledger.clone();
    let old_seal = extend_chain(&mut old_branch, ChainId::Root);
    cite_block(&mut old_branch, SHARD_CHAIN, &old_seal).unwrap();
    let [.., taller_seal] = [(); 4].map(|()| extend_chain(&mut old_branch, ChainId::Root));
    ledger
        .apply_record(&ledger.create_record(ChainId::Root, 1).record)
        .unwrap();
    let new_seal = extend_chain(&mut ledger, ChainId::Root);
    assert_breaks_rule(
        cite_block(&mut old_branch, SHARD_CHAIN, &new_seal),
        "RESTART-1",
    );
    cite_block(&mut ledger, SHARD_CHAIN, &new_seal).unwrap();
    assert_breaks_rule(
        cite_block(&mut ledger, SHARD_CHAIN, &taller_seal),
        "RESTART-1",
    );
}

#[test]
fn the_acceptance_of_a_root_record_counts_once_each_zone_cites_it() {
    let mut ledger = create_running_ledger();
    let (genesis, signed) = (
        ledger.network.genesis.clone(),
        ledger.create_record(ChainId::Root, 1),
    );
    let list_missing_chains = |ledger: &TestLedger| {
        collect_acceptance(ledger, &[]).list_missing_chains(&genesis, &signed.record.summarize())
    };
    let shards = Vec::from_iter(genesis.list_shards().map(ChainId::Shard));
    for (index, &shard) in shards.iter().enumerate() {
        ledger.accept_record(shard, &signed).unwrap();
        assert_eq!(list_missing_chains(&ledger), shards[index..]);
        let block = get_last_block(&ledger, shard);
        cite_block(&mut ledger, genesis.get_parent(shard).unwrap(), &block).unwrap();
    }
    assert_eq!(list_missing_chains(&ledger), []);
}

#[test]
fn a_stopped_shard_accepts_the_root_record_through_its_own() {
    let mut ledger = create_running_ledger();
    let genesis = ledger.network.genesis.clone();
    let root = ledger.create_record(ChainId::Root, 1);
    let is_missing = |ledger: &TestLedger, stopped_records: &[SignedRecord]| {
        (collect_acceptance(ledger, stopped_records))
            .list_missing_chains(&genesis, &root.record.summarize())
            .contains(&SHARD_CHAIN)
    };
    let [shard, zone] =
        [SHARD_CHAIN, ZONE_CHAIN].map(|chain| create_following_record(&ledger, chain, &root));
    let [unrelated_shard, unrelated_zone] =
        [SHARD_CHAIN, ZONE_CHAIN].map(|chain| ledger.create_record(chain, 1));
    assert!(!is_missing(&ledger, &[shard.clone(), zone.clone()]));
    assert!(is_missing(&ledger, &[shard.clone(), unrelated_zone]));
    assert!(is_missing(
        &ledger,
        &[unrelated_shard.clone(), zone.clone()]
    ));

    let mut running_shard = ledger.clone();
    running_shard.accept_record(SHARD_CHAIN, &root).unwrap();
    assert!(!is_missing(&running_shard, &[zone]));

    ledger.accept_record(ZONE_CHAIN, &unrelated_shard).unwrap();
    assert!(is_missing(&ledger, &[]));
    ledger.accept_record(ZONE_CHAIN, &shard).unwrap();
    assert!(!is_missing(&ledger, &[]));
}

#[test]
fn a_zone_cannot_lose_an_acceptance_on_which_its_shard_has_resumed() {
    let mut ledger = create_running_ledger();
    let (genesis, signed) = (
        ledger.network.genesis.clone(),
        ledger.create_record(SHARD_CHAIN, 1),
    );
    let early_zone_record = ledger.create_record(ZONE_CHAIN, 1);
    let list_missing_chains = |ledger: &TestLedger| {
        collect_acceptance(ledger, &[]).list_missing_chains(&genesis, &signed.record.summarize())
    };
    assert_eq!(list_missing_chains(&ledger), [ZONE_CHAIN, ChainId::Root]);
    ledger.accept_record(ZONE_CHAIN, &signed).unwrap();
    assert_eq!(list_missing_chains(&ledger), [ChainId::Root]);
    report_chain(&mut ledger, ZONE_CHAIN);
    assert_eq!(list_missing_chains(&ledger), []);
    let result = ledger.accept_record(ChainId::Root, &early_zone_record);
    assert_breaks_rule(result, "RESTART-1");
}

/// The root has lost its acceptance, and the zone then loses its own. The shard is silent both times.
#[test]
fn the_record_of_a_shard_survives_the_recoveries_of_the_root_and_its_zone() {
    let mut ledger = create_running_ledger();
    let (early_ledger, shard) = (ledger.clone(), ledger.create_record(SHARD_CHAIN, 1));
    let abandoned_block = extend_chain(&mut ledger.clone(), SHARD_CHAIN);
    ledger.accept_record(ZONE_CHAIN, &shard).unwrap();
    ledger.apply_record(&shard.record).unwrap();
    report_chain(&mut ledger, SHARD_CHAIN);
    let mut acceptance = collect_acceptance(&ledger, &[]);
    (acceptance.headers).retain(|proof| proof.header.chain == ZONE_CHAIN);
    let mut root = ledger.create_record(ChainId::Root, 1).record;
    for is_inherited in [false, true] {
        root.inherited_records = Vec::from_iter(is_inherited.then(|| shard.record.summarize()));
        ledger = early_ledger.clone();
        ledger.apply_record(&root).unwrap();
        let result = acceptance.check_inheritance(&ledger.chains[&ChainId::Root].state.header);
        assert_eq!(result.is_ok(), is_inherited);
    }

    let zone = ledger.create_record(ZONE_CHAIN, 1);
    let forgetful_zone =
        create_following_record(&ledger, ZONE_CHAIN, &ledger.network.sign_record(root));
    let error = (ledger.accept_record(ChainId::Root, &forgetful_zone)).unwrap_err();
    assert!(error.to_string().contains("does not inherit"), "{error}");
    ledger.accept_record(ChainId::Root, &zone).unwrap();
    ledger.apply_record(&zone.record).unwrap();
    assert_breaks_rule(
        cite_block(&mut ledger, ZONE_CHAIN, &abandoned_block),
        "RESTART-1",
    );
}

#[test]
fn a_record_needs_seven_current_keys_of_a_cited_chain() {
    let mut ledger = create_running_ledger();
    let signed = ledger.create_record(SHARD_CHAIN, 1);
    let (mut short, mut altered) = (signed.clone(), signed.clone());
    short.approval.signatures.pop();
    altered.record.unknown_sources.clear();
    assert_breaks_rule(ledger.accept_record(ZONE_CHAIN, &short), "CERT-2");
    assert_breaks_rule(ledger.accept_record(ZONE_CHAIN, &altered), "CERT-3");
    assert_breaks_rule(ledger.accept_record(ChainId::Root, &signed), "RESTART-1");

    ledger.replace_keys(SHARD_CHAIN, 2);
    let new_signed = ledger.create_record(SHARD_CHAIN, 1);
    ledger
        .clone()
        .accept_record(ZONE_CHAIN, &new_signed)
        .unwrap();
    ledger.advance_epoch(&[]);
    assert_breaks_rule(ledger.accept_record(ZONE_CHAIN, &signed), "SEAT-1");
}

#[test]
fn a_leader_cannot_put_a_record_in_an_ordinary_block() {
    let mut ledger = create_running_ledger();
    let mut record = ledger.create_record(SHARD_CHAIN, 1).record;
    let result = ledger.build_block(SHARD_CHAIN, |builder| builder.apply_record(&record));
    assert_breaks_rule(result, "RESTART-1");
    for first_view in [record.base_view() + 2, FIRST_VIEW_STEP << 12] {
        record.abandoned_views[0].end = first_view;
        assert_breaks_rule(ledger.apply_record(&record), "RESTART-1");
    }
}

#[test]
fn blocks_with_records_stay_whole_and_pruned_blocks_around_them_execute() {
    let mut ledger = create_running_ledger();
    let mut replay = create_ledger();
    for (chain, citing_chain) in CITATIONS {
        let signed = ledger.create_record(chain, 1);
        ledger.accept_record(citing_chain, &signed).unwrap();
        ledger.apply_record(&signed.record).unwrap();
        (0..2).for_each(|_| ledger.advance_epoch(&[]));
    }
    let genesis = ledger.network.genesis.clone();
    for (chain, _) in CITATIONS {
        let blocks = ledger.prune_chain(chain);
        assert_eq!(
            blocks[1..]
                .iter()
                .filter(|block| !block.body.is_pruned())
                .count(),
            2
        );
        for block in &blocks[1..] {
            let (state, entries) = (&replay.chains[&chain].state, &replay.chains[&chain].entries);
            let executed = match &block.body {
                Body::Pruned(body) => {
                    execute_pruned_block(&genesis, state, entries, &block.header, body)
                        .unwrap()
                        .0
                }
                _ => execute_block(&genesis, state, entries, block).unwrap(),
            };
            replay.finalize_block(executed);
        }
        assert_eq!(replay.chains[&chain].state, ledger.chains[&chain].state);
    }
}

/// Rule RESTART-2.
#[test]
fn a_verifier_that_has_seen_the_new_branch_refuses_the_old_one() {
    let mut ledger = create_running_ledger();
    let base = ledger.certify_block(&get_last_block(&ledger, SHARD_CHAIN));
    let old_proof = ledger.certify_block(&extend_chain(&mut ledger.clone(), SHARD_CHAIN));
    ledger
        .apply_record(&ledger.create_record(SHARD_CHAIN, 1).record)
        .unwrap();
    let (block, tracker) = (
        extend_chain(&mut ledger, SHARD_CHAIN),
        ledger.network.create_tracker(),
    );
    old_proof.verify_tip(&tracker, SHARD_CHAIN).unwrap();
    ledger
        .certify_block(&block)
        .verify_tip(&tracker, SHARD_CHAIN)
        .unwrap();
    assert_breaks_rule(old_proof.verify(&tracker, SHARD_CHAIN), "RESTART-2");
    base.verify(&tracker, SHARD_CHAIN).unwrap();
}

/// The records are signed without reading any other chain, so only the ledgers can refuse them.
#[test]
fn the_record_of_a_zone_or_a_shard_must_inherit_the_last_record_of_the_root() {
    let mut ledger = create_running_ledger();
    let abandoned_seal = extend_chain(&mut ledger.clone(), ChainId::Root);
    let mut minting_ledger = ledger.clone();
    cite_block(&mut minting_ledger, SHARD_CHAIN, &abandoned_seal).unwrap();
    // The shard and its zone have lost the blocks that accepted this record.
    let root_record = ledger.create_record(ChainId::Root, 1).record;
    ledger.apply_record(&root_record).unwrap();
    let sign_without_inheritance = |ledger: &TestLedger, chain| {
        let mut record = ledger.create_record(chain, 1).record;
        record.inherited_records.clear();
        ledger.network.sign_record(record)
    };
    let result = ledger.accept_record(
        ChainId::Root,
        &sign_without_inheritance(&ledger, ZONE_CHAIN),
    );
    let error = result.unwrap_err();
    assert!(error.to_string().contains("does not inherit"), "{error}");
    let zone = ledger.create_record(ZONE_CHAIN, 1);
    ledger.accept_record(ChainId::Root, &zone).unwrap();
    ledger.apply_record(&zone.record).unwrap();

    let shard = ledger.create_record(SHARD_CHAIN, 2);
    let rows = [
        (sign_without_inheritance(&ledger, SHARD_CHAIN), None),
        (shard.clone(), Some(shard.record.summarize())),
    ];
    for (signed, expected_record) in rows {
        ledger.accept_record(ZONE_CHAIN, &signed).unwrap();
        report_chain(&mut ledger, ZONE_CHAIN);
        let branch = (ledger.chains[&ChainId::Root].state.header).get_cited_branch(SHARD_CHAIN);
        assert_eq!(branch.accepted_record, expected_record);
    }
    ledger.apply_record(&shard.record).unwrap();
    assert_breaks_rule(
        cite_block(&mut ledger, SHARD_CHAIN, &abandoned_seal),
        "RESTART-1",
    );
    let seal = extend_chain(&mut ledger, ChainId::Root);
    cite_block(&mut ledger, SHARD_CHAIN, &seal).unwrap();

    let mut record = minting_ledger.create_record(SHARD_CHAIN, 1).record;
    record.inherited_records = vec![root_record.summarize()];
    assert_breaks_rule(minting_ledger.apply_record(&record), "RESTART-1");
}

/// Rule FENCE-1. Two restores choose the same first view, and the undone branch has the higher views.
#[test]
fn a_fence_vote_counts_only_for_the_branch_of_its_record() {
    let chain = ChainId::Shard(ShardId(0));
    let [undone, current] = [5, 1].map(|block_count| {
        let mut ledger = create_running_ledger();
        let mut record = ledger.create_record(chain, 1).record;
        record.nonces[0] = block_count;
        ledger.apply_record(&record).unwrap();
        (0..block_count).for_each(|_| drop(extend_chain(&mut ledger, chain)));
        ledger.chains[&chain].state.header.clone()
    });
    assert!(undone.context.view > current.context.view);
    let network = create_ledger().network;
    let request = FenceRequest {
        shard: ShardId(0),
        nonce: [1; 32],
    };
    let mut fence = network.build_fence(&request.nonce, current.context.view, &current);
    let result = fence.verify(&network.create_tracker(), &request);
    assert_eq!(result, Ok(current.height));
    fence.block.proof = network.certify_header(&undone);
    let result = fence.verify(&network.create_tracker(), &request);
    assert_eq!(
        result,
        Err(FenceError::InvalidSignature { signer_index: 0 })
    );
}

/// Rule RESTART-4, for two restores with the same first view, as release 0.4.0 made them.
#[test]
fn a_mint_of_a_branch_that_a_second_restore_has_undone_is_invalid() {
    let [mut undone, mut current] = [1, 2].map(|nonce| {
        let mut ledger = create_running_ledger();
        ledger.restore_chains(nonce);
        ledger
    });
    (0..3).for_each(|_| undone.advance_epoch(&[]));
    let seal = get_last_block(&undone, ChainId::Root);
    let result = cite_block(&mut current, ChainId::Shard(ShardId(0)), &seal);
    assert!(
        result.is_err(),
        "the shard has minted a seal of the undone branch"
    );
}

#[test]
fn a_report_of_a_branch_that_a_second_restore_has_undone_is_invalid() {
    for (chain, citing_chain) in [(SHARD_CHAIN, ZONE_CHAIN), (ZONE_CHAIN, ChainId::Root)] {
        let [mut undone, mut current] = [1, 2].map(|nonce| {
            let mut ledger = create_running_ledger();
            let mut record = ledger.create_record(chain, 1).record;
            record.nonces[0] = nonce;
            let signed = ledger.network.sign_record(record);
            ledger.accept_record(citing_chain, &signed).unwrap();
            ledger.apply_record(&signed.record).unwrap();
            ledger
        });
        let [undone_block, block] =
            [&mut undone, &mut current].map(|ledger| extend_chain(ledger, chain));
        assert_breaks_rule(
            cite_block(&mut current, citing_chain, &undone_block),
            "RESTART-1",
        );
        cite_block(&mut current, citing_chain, &block).unwrap();
    }
}
