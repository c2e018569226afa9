//! The key changes of other chains in a chain's own state (rule SEAT-8).

use shardnote_ledger::{ChainState, LedgerError, execute_block, execute_pruned_block};
use shardnote_protocol::{
    block::{Body, ShardReport},
    certificate::HeaderProof,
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
    header.version = BlockVersion::V2;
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

#[test]
fn accepts_only_the_last_three_replaced_keys() {
    let mut ledger = create_ledger();
    let mut signers = Vec::new();
    for _ in 0..4 {
        signers.push(ledger.network.clone());
        ledger.replace_keys(SHARD_CHAIN, 1);
    }
    report_height(&mut ledger, 50).unwrap();
    let mut report = |change_count: usize, height| {
        report_proofs(
            &mut ledger,
            &[certify_height(&signers[change_count], height)],
        )
    };
    assert_breaks_rule(report(0, 51), "SEAT-6");
    report(1, 51).unwrap();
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
fn accepts_a_certificate_of_format_1_until_a_change_is_recorded() {
    let mut ledger = create_ledger();
    ledger.replace_keys(SHARD_CHAIN, 2);
    ledger.block_version = BlockVersion::V1;
    assert_breaks_rule(report_height(&mut ledger, 10), "SEAT-1");
    let report_format_1 = |ledger: &mut TestLedger, height| {
        let mut header = certify_height(&ledger.network, height).header;
        header.version = BlockVersion::V1;
        report_proofs(ledger, &[ledger.network.certify_in_format_1(&header)])
    };
    for (height, version) in [
        (10, BlockVersion::V1),
        (11, BlockVersion::V2),
        (12, BlockVersion::V2),
    ] {
        ledger.block_version = version;
        report_format_1(&mut ledger, height).unwrap();
        assert_eq!(
            ledger.chains[&ZONE_CHAIN].state.header.cited_committees,
            None
        );
    }
    report_height(&mut ledger, 13).unwrap();
    assert!(ledger.chains[&ZONE_CHAIN].state.header.records_key_change());
    assert_breaks_rule(report_format_1(&mut ledger, 14), "SEAT-1");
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
    let [mut unapproved, mut surplus, mut unsigned] = [(); 3].map(|()| proof.clone());
    unapproved.certificate.key_changes = changes;
    unapproved.certificate.key_changes[6].approvals.pop();
    let mut other = ledger.network.clone();
    other.replace_key(SHARD_CHAIN, 8, [1; 32], 9);
    surplus.certificate.key_changes = other.key_changes;
    // The votes name another change of seat 7, which has not signed.
    let mut other = create_ledger();
    other.replace_keys(SHARD_CHAIN, 7);
    other.network.replace_key(SHARD_CHAIN, 7, [1; 32], 8);
    unsigned.certificate.key_changes = other.network.key_changes;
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

/// Rule CERT-3. Seat 0 has a new key. Its old key and 3 faulty members add their signatures to the
/// votes of 3 correct members for a block that the committee abandons.
#[test]
fn a_replaced_key_completes_no_certificate_with_the_votes_of_the_new_committee() {
    let mut ledger = create_ledger();
    let old = ledger.network.clone();
    ledger.replace_keys(SHARD_CHAIN, 1);
    report_height(&mut ledger, 50).unwrap();
    let mut proof = certify_height(&ledger.network, 51);
    let faulty_votes = old.sign_header(&proof.header, 0..4).signatures;
    proof.certificate.signatures.splice(..4, faulty_votes);
    for last_change in [proof.certificate.last_change, None] {
        proof.certificate.last_change = last_change;
        assert_breaks_rule(proof.verify(&ledger.committees, SHARD_CHAIN), "CERT-3");
        assert_breaks_rule(report_proofs(&mut ledger, &[proof.clone()]), "CERT-3");
    }
}

/// Rules CERT-3 and SEAT-1. The holder of the new key adds its signature to a real certificate.
#[test]
fn the_holder_of_an_abandoned_change_cannot_make_a_verifier_record_it() {
    let mut ledger = create_ledger();
    let mut holder = ledger.network.clone();
    let changes = vec![holder.replace_key(SHARD_CHAIN, 0, [1; 32], 1)];
    let id = (ledger
        .committees
        .add_candidates(SHARD_CHAIN, None, &changes))
    .unwrap();
    for (last_change, expected_rule) in [(id, "CERT-3"), (None, "SEAT-1")] {
        holder.key_changes.retain(|_| last_change.is_some());
        let mut proof = certify_height(&ledger.network, 50);
        proof.certificate.signatures[0] = holder.sign_header(&proof.header, [0]).signatures[0];
        proof.certificate.last_change = last_change;
        proof.certificate.key_changes = changes.clone();
        assert_breaks_rule(report_proofs(&mut ledger, &[proof.clone()]), expected_rule);
        proof
            .certificate
            .key_changes
            .retain(|_| last_change.is_none());
        assert_breaks_rule(proof.verify(&ledger.committees, SHARD_CHAIN), expected_rule);
    }
    assert_eq!(ledger.committees.list_changes(), []);
    ledger.replace_keys(SHARD_CHAIN, 1);
    report_height(&mut ledger, 51).unwrap();
}
