//! The key changes of other chains in a chain's own state (rule SEAT-8).

use shardnote_ledger::{ChainState, LedgerError, execute_block, execute_pruned_block};
use shardnote_protocol::{
    block::{Body, ShardReport},
    certificate::HeaderProof,
    committee_tracker::TRANSITION_BLOCK_COUNT,
    encoding::{decode, encode},
    header::BlockVersion,
    pruning::PrunedBody,
};

use super::*;

/// Returns the proof of an idle shard block that seats 0 to 6 of `signers` have signed.
fn certify_height(signers: &TestNetwork, height: u64) -> HeaderProof {
    let mut header = shardnote_ledger::create_genesis_block(&signers.genesis, SHARD_CHAIN)
        .block
        .header;
    (header.height, header.context.view) = (height, height);
    signers.certify_header(&header)
}

/// Finalizes a zone block with `proofs`, which a voter that knows no key change must accept.
fn report_proofs(ledger: &mut TestLedger, proofs: &[HeaderProof]) -> Result<usize, LedgerError> {
    let executed = ledger.build_block(ZONE_CHAIN, |builder| {
        proofs.iter().cloned().try_for_each(|proof| {
            builder.add_shard_report(&Arc::new(ShardReport {
                proof,
                outputs: Vec::new(),
            }))
        })
    })?;
    let (zone, bytes) = (&ledger.chains[&ZONE_CHAIN], encode(&executed.block));
    let stored_state: ChainState = decode(&encode(&zone.state)).unwrap();
    assert!(stored_state.matches_header());
    execute_block(
        &ledger.network.genesis,
        &stored_state,
        &zone.entries,
        &decode(&bytes).unwrap(),
    )
    .unwrap();
    ledger.finalize_block(executed);
    Ok(bytes.len())
}

fn report_height(ledger: &mut TestLedger, height: u64) -> Result<usize, LedgerError> {
    report_proofs(ledger, &[certify_height(&ledger.network, height)])
}

#[test]
fn holds_each_change_in_one_block_and_later_blocks_do_not_grow() {
    let mut ledger = create_ledger();
    let mut sizes = Vec::new();
    for (height, count) in [(100, 1), (200, 32), (300, 60)] {
        ledger.replace_keys(SHARD_CHAIN, count);
        let recording_size = report_height(&mut ledger, height).unwrap();
        sizes.push(report_height(&mut ledger, height + 1).unwrap());
        assert!(recording_size > sizes[0] + count * 400);
    }
    assert_eq!(sizes, [sizes[0]; 3]);
}

/// Rule SEAT-5.
#[test]
fn accepts_only_the_last_three_replaced_keys_and_only_during_their_transition() {
    let mut ledger = create_ledger();
    let mut signers = Vec::new();
    for _ in 0..4 {
        signers.push(ledger.network.clone());
        ledger.replace_keys(SHARD_CHAIN, 1);
    }
    report_height(&mut ledger, 50).unwrap();
    let last_height = 50 + TRANSITION_BLOCK_COUNT;
    let mut report = |change_count: usize, height| {
        report_proofs(
            &mut ledger,
            &[certify_height(&signers[change_count], height)],
        )
    };
    assert_breaks_rule(report(0, 51), "SEAT-5");
    report(1, last_height).unwrap();
    assert_breaks_rule(report(3, last_height + 1), "SEAT-5");

    // Seat 3 does not sign, so the certificate names the third change.
    let mut proof = certify_height(&ledger.network, last_height + 1);
    proof.certificate = ledger
        .network
        .sign_header(&proof.header, [0, 1, 2, 4, 5, 6, 7]);
    report_proofs(&mut ledger, &[proof]).unwrap();
}

/// A faulty sender must not make the blocks between a report and its certificate invalid.
#[test]
fn records_no_change_from_the_certificate_of_a_descendant() {
    let mut ledger = create_ledger();
    let [first, second] = [10, 11].map(|height| certify_height(&ledger.network, height));
    ledger.replace_keys(SHARD_CHAIN, 7);
    let mut descendant = certify_height(&ledger.network, 12).header;
    descendant.parent = first.header.compute_digest();
    let first = HeaderProof {
        certificate: ledger.network.certify_header(&descendant).certificate,
        descendants: vec![descendant],
        ..first
    };
    report_proofs(&mut ledger, &[first, second]).unwrap();
}

#[test]
fn converts_a_certificate_of_format_1_only_in_a_block_of_version_2() {
    let mut ledger = create_ledger();
    ledger.replace_keys(SHARD_CHAIN, 2);
    ledger.block_version = BlockVersion::V1;
    assert_breaks_rule(report_height(&mut ledger, 10), "SEAT-1");
    for (height, version, expected_count) in [
        (10, BlockVersion::V1, 2),
        (11, BlockVersion::V2, 2),
        (12, BlockVersion::V2, 0),
    ] {
        let mut proof = certify_height(&ledger.network, height);
        proof.certificate.last_change = None;
        proof.certificate.key_changes = ledger.network.key_changes.clone();
        ledger.block_version = version;
        report_proofs(&mut ledger, &[proof]).unwrap();
        let block = ledger.chains[&ZONE_CHAIN].blocks.last().unwrap();
        let certificate = &block.body.list_cited_proofs()[0].certificate;
        assert_eq!(certificate.key_changes.len(), expected_count);
        assert_eq!(block.header.records_key_change(), height == 11);
    }
}

/// Rules SEAT-1 and BLOCK-3.
#[test]
fn rejects_attached_changes_that_are_unapproved_unneeded_or_too_many() {
    let mut ledger = create_ledger();
    ledger.replace_keys(SHARD_CHAIN, 8);
    let (proof, changes) = (
        certify_height(&ledger.network, 100),
        ledger.network.key_changes.clone(),
    );
    let [mut unapproved, mut surplus] = [proof.clone(), proof.clone()];
    unapproved.certificate.key_changes = changes[..7].to_vec();
    unapproved.certificate.key_changes[6].approvals.pop();
    // Seat 7 has not signed.
    surplus.certificate.key_changes = changes;
    let mut unsigned = surplus.clone();
    unsigned.certificate.last_change = ledger.committees.get_last_change(SHARD_CHAIN);
    for proof in [unapproved, surplus, unsigned] {
        assert_breaks_rule(report_proofs(&mut ledger, &[proof]), "SEAT-1");
    }

    ledger.replace_keys(SHARD_CHAIN, 59);
    let proofs = [proof, certify_height(&ledger.network, 101)];
    assert_breaks_rule(report_proofs(&mut ledger, &proofs), "BLOCK-3");
    for proof in proofs {
        report_proofs(&mut ledger, &[proof]).unwrap();
    }
}

/// Rules PRUNE-1 and PRUNE-3 on each tier.
#[test]
fn keeps_the_block_that_records_a_change_and_prunes_the_next() {
    let mut ledger = create_ledger();
    let genesis_chains = ledger.chains.clone();
    ledger.advance_epoch(&[]);
    let chains = [SHARD_CHAIN, ZONE_CHAIN, ChainId::Root];
    chains
        .into_iter()
        .for_each(|chain| ledger.replace_keys(chain, 1));
    (0..2).for_each(|_| ledger.advance_epoch(&[]));
    for chain in chains {
        let (blocks, mut replica) = (ledger.prune_chain(chain), genesis_chains[&chain].clone());
        let is_pruned = Vec::from_iter(blocks[1..].iter().map(|block| block.body.is_pruned()));
        assert_eq!(is_pruned, [true, false, true], "chain={chain}");
        for block in &blocks[1..] {
            let (genesis, state, entries) =
                (&ledger.network.genesis, &replica.state, &replica.entries);
            let executed = match &block.body {
                Body::Pruned(body) => {
                    execute_pruned_block(genesis, state, entries, &block.header, body)
                        .unwrap()
                        .0
                }
                _ => execute_block(genesis, state, entries, block).unwrap(),
            };
            replica.entries.apply_writes(&executed.writes);
            replica.state = executed.state;
        }
        assert_eq!(replica.state, ledger.chains[&chain].state);
    }
    let header = &ledger.chains[&ZONE_CHAIN].blocks[2].header;
    let body_digest = header.body_digest;
    assert!(!PrunedBody::Zone { body_digest }.matches_header(header));
}

#[test]
#[should_panic(expected = "more than 64 changes")]
fn cites_a_committee_that_is_70_changes_ahead_of_the_record() {
    let mut ledger = create_ledger();
    ledger.replace_keys(SHARD_CHAIN, 70);
    report_height(&mut ledger, 100).unwrap();
}
