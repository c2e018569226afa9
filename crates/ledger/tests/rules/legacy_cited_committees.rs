//! The frozen rules for cited certificates of releases up to 0.3.0, and the upgrade from them.

use shardnote_ledger::LedgerError;
use shardnote_protocol::{
    certificate::{HeaderProof, legacy::TRANSITION_BLOCK_COUNT},
    digest::Digest,
    header::BlockVersion,
};

use super::{cited_committees::report_proofs, *};

/// Returns a ledger whose blocks have version 2.
fn create_legacy_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    ledger.block_version = BlockVersion::V2;
    ledger
}

/// Makes `count` legacy changes on the shard, of seats 0 to 9 in turn. Change number n has first view n.
fn replace_legacy_keys(ledger: &mut TestLedger, count: usize) {
    let network = &mut ledger.network;
    let first_index = network.key_changes.len();
    for index in first_index..first_index + count {
        let seed = Digest::from_value("seed", &index).0;
        network.replace_legacy_key(SHARD_CHAIN, (index % 10) as u8, seed, index as u64 + 1);
    }
    ledger.committees = network.create_tracker();
}

fn report_height(ledger: &mut TestLedger, height: u64) -> Result<usize, LedgerError> {
    report_proofs(ledger, &[certify_height(&ledger.network, height)])
}

/// Returns the proof of an idle shard block that seats 0 to 6 of `signers` have signed.
fn certify_height(signers: &TestNetwork, height: u64) -> HeaderProof {
    let mut header = shardnote_ledger::create_genesis_block(&signers.genesis, SHARD_CHAIN)
        .block
        .header;
    (header.height, header.context.view) = (height, height);
    signers.certify_header(&header)
}

/// Rule SEAT-5.
#[test]
fn accepts_only_the_last_three_replaced_keys_and_only_during_their_transition() {
    let mut ledger = create_legacy_ledger();
    let mut signers = Vec::new();
    for _ in 0..4 {
        signers.push(ledger.network.clone());
        replace_legacy_keys(&mut ledger, 1);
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
    let mut ledger = create_legacy_ledger();
    let [first, second] = [10, 11].map(|height| certify_height(&ledger.network, height));
    replace_legacy_keys(&mut ledger, 7);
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
    let mut ledger = create_legacy_ledger();
    replace_legacy_keys(&mut ledger, 2);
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
    let mut ledger = create_legacy_ledger();
    replace_legacy_keys(&mut ledger, 8);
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

    replace_legacy_keys(&mut ledger, 59);
    let proofs = [proof, certify_height(&ledger.network, 101)];
    assert_breaks_rule(report_proofs(&mut ledger, &proofs), "BLOCK-3");
    for proof in proofs {
        report_proofs(&mut ledger, &[proof]).unwrap();
    }
}

/// The zone upgrades while blocks of version 2 of its shard are in flight, with or without a recorded change.
#[test]
fn a_block_of_version_4_cites_legacy_certificates_and_records_only_what_votes_name() {
    for is_recorded in [false, true] {
        let mut ledger = create_legacy_ledger();
        let genesis_signers = ledger.network.clone();
        replace_legacy_keys(&mut ledger, 1);
        if is_recorded {
            report_height(&mut ledger, 10).unwrap();
        }
        ledger.block_version = BlockVersion::V4;
        let records_change =
            |ledger: &TestLedger| ledger.chains[&ZONE_CHAIN].state.header.records_key_change();

        let mut abandoned = ledger.clone();
        replace_legacy_keys(&mut abandoned, 1);
        let mut forged_proof = certify_height(&abandoned.network, 11);
        forged_proof.certificate.key_changes =
            abandoned.network.key_changes[usize::from(is_recorded)..].to_vec();
        for proof in [
            forged_proof,
            certify_height(&genesis_signers, 12),
            certify_height(&ledger.network, 13),
        ] {
            report_proofs(&mut ledger, &[proof]).unwrap();
            assert!(!records_change(&ledger));
        }

        let mut header = certify_height(&ledger.network, 14).header;
        ledger.network.upgrade_header(&mut header);
        let legacy_signers = ledger.network.clone();
        assert_breaks_rule(
            report_proofs(&mut ledger, &[legacy_signers.certify_header(&header)]),
            "CERT-5",
        );
        if is_recorded {
            assert_breaks_rule(
                report_proofs(&mut ledger, &[genesis_signers.certify_header(&header)]),
                "SEAT-5",
            );
        }

        ledger.network.has_legacy_votes = false;
        report_height(&mut ledger, 14).unwrap();
        assert!(records_change(&ledger));
        for (signers, rule) in [(&legacy_signers, "CERT-5"), (&genesis_signers, "SEAT-5")] {
            assert_breaks_rule(
                report_proofs(&mut ledger, &[certify_height(signers, 15)]),
                rule,
            );
        }
        ledger.replace_keys(SHARD_CHAIN, 1);
        report_height(&mut ledger, 15).unwrap();
    }
}

#[test]
fn a_block_of_version_2_cites_no_certificate_of_format_3() {
    let mut ledger = create_legacy_ledger();
    replace_legacy_keys(&mut ledger, 1);
    ledger.network.has_legacy_votes = false;
    assert_breaks_rule(report_height(&mut ledger, 10), "SEAT-1");
}
