//! The key changes of other chains in a chain's own state (rule SEAT-8).

use shardnote_ledger::{ChainState, LedgerError, execute_block, execute_pruned_block};
use shardnote_protocol::{
    block::{Body, ShardReport},
    certificate::HeaderProof,
    encoding::{decode, encode},
    pruning::PrunedBody,
};

use super::*;

/// Returns the proof of an idle shard block that seats 0 to 6 of `signers` have signed.
fn certify_height(signers: &TestNetwork, height: u64) -> HeaderProof {
    let mut header = shardnote_ledger::create_genesis_block(&signers.genesis, SHARD_CHAIN)
        .block
        .header;
    signers.upgrade_header(&mut header);
    (header.height, header.context.view) = (height, height);
    signers.certify_header(&header)
}

/// Finalizes a zone block with `proofs`, which a voter that knows no key change must accept.
pub(super) fn report_proofs(
    ledger: &mut TestLedger,
    proofs: &[HeaderProof],
) -> Result<usize, LedgerError> {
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
fn refuses_a_replaced_key_in_the_next_report() {
    let mut ledger = create_ledger();
    let mut signers = Vec::new();
    for _ in 0..2 {
        signers.push(ledger.network.clone());
        ledger.replace_keys(SHARD_CHAIN, 1);
    }
    report_height(&mut ledger, 50).unwrap();
    for signers in &signers {
        assert_breaks_rule(
            report_proofs(&mut ledger, &[certify_height(signers, 51)]),
            "SEAT-5",
        );
    }

    // The old key of seat 1 adds its vote to those of the new committee.
    let mut proof = certify_height(&ledger.network, 51);
    proof.certificate.signatures[1] = certify_height(&signers[1], 51).certificate.signatures[1];
    assert_breaks_rule(report_proofs(&mut ledger, &[proof.clone()]), "CERT-3");

    // Seven current keys that have not switched yet.
    proof.certificate = signers[1].sign_header(&proof.header, 2..9);
    report_proofs(&mut ledger, &[proof]).unwrap();
}

/// Rule SEAT-8: the zone's state has not recorded the change, so only the voters would refuse the report.
#[test]
fn a_leader_omits_a_report_that_its_voters_would_refuse() {
    let mut ledger = create_ledger();
    ledger.applies_voting_conditions = true;
    let old_signers = ledger.network.clone();
    ledger.replace_keys(SHARD_CHAIN, 1);
    let proof = certify_height(&ledger.network, 20);
    proof.verify(&ledger.committees, SHARD_CHAIN).unwrap();
    let result = report_proofs(&mut ledger, &[certify_height(&old_signers, 21)]);
    assert_breaks_rule(result, "SEAT-5");
    report_proofs(&mut ledger, &[certify_height(&old_signers, 19)]).unwrap();
}

/// Rule SEAT-5: a later record may replace this one, and keep blocks that the old key has signed.
#[test]
fn the_approval_of_a_record_teaches_a_verifier_nothing() {
    let mut ledger = create_ledger();
    let old_proof = certify_height(&ledger.network, 20);
    ledger.replace_keys(SHARD_CHAIN, 1);
    let changes = ledger.committees.list_changes();
    let signed = ledger.create_record(SHARD_CHAIN, 1);
    signed.verify(&ledger.committees).unwrap();
    assert_eq!(ledger.committees.list_changes(), changes);
    old_proof.verify(&ledger.committees, SHARD_CHAIN).unwrap();
}

/// The holder of the new key adds its signature to a real certificate.
#[test]
fn records_no_abandoned_change() {
    let mut ledger = create_ledger();
    let mut abandoned = ledger.network.clone();
    abandoned.replace_key(SHARD_CHAIN, 0, [99; 32]);
    let mut proof = certify_height(&abandoned, 10);
    proof.certificate.key_changes = abandoned.key_changes.clone();
    let real_signatures = certify_height(&ledger.network, 10).certificate.signatures;
    proof.certificate.signatures[1..].copy_from_slice(&real_signatures[1..]);
    for (has_format_2, rule) in [(false, "CERT-3"), (true, "CERT-5")] {
        proof.certificate.has_format_2 = has_format_2;
        assert_breaks_rule(report_proofs(&mut ledger, &[proof.clone()]), rule);
    }
    ledger.replace_keys(SHARD_CHAIN, 1);
    report_height(&mut ledger, 10).unwrap();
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

/// Rule SEAT-1.
#[test]
fn rejects_attached_changes_that_are_unapproved_or_not_the_named_ones() {
    let mut ledger = create_ledger();
    ledger.replace_keys(SHARD_CHAIN, 7);
    let mut other = ledger.network.clone();
    other.replace_key(SHARD_CHAIN, 7, [99; 32]);
    ledger.replace_keys(SHARD_CHAIN, 1);
    let proof = certify_height(&ledger.network, 100);
    let mut unapproved = ledger.network.key_changes.clone();
    unapproved[7].approvals.pop();
    let missing = ledger.network.key_changes[..7].to_vec();
    ledger.replace_keys(SHARD_CHAIN, 1);
    let surplus = ledger.network.key_changes.clone();
    for changes in [unapproved, missing, surplus, other.key_changes] {
        let mut proof = proof.clone();
        proof.certificate.key_changes = changes;
        assert_breaks_rule(report_proofs(&mut ledger, &[proof]), "SEAT-1");
    }
    report_proofs(&mut ledger, &[proof]).unwrap();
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
fn cites_a_committee_that_is_70_changes_ahead_of_the_record() {
    let mut ledger = create_ledger();
    ledger.replace_keys(SHARD_CHAIN, 70);
    report_height(&mut ledger, 100).unwrap();
}
