//! Key changes, and what a verifier learns of them (rules SEAT-1 to SEAT-6).

use shardnote_protocol::{
    certificate::{CertificateError, HeaderProof},
    committee_tracker::CommitteeTracker,
    encoding::{decode, encode},
    key_change::{ChangeKind, KeyChange, Seats},
};

use super::*;

const ROOT: ChainId = ChainId::Root;

/// Returns the root's signers at genesis and after each of 7 changes, of seats 0 to 6.
fn list_root_versions() -> Vec<TestNetwork> {
    let mut versions = vec![create_ledger().network];
    for index in 0..7 {
        let mut network = versions[usize::from(index)].clone();
        network.replace_key(ROOT, index, [index; 32]);
        versions.push(network);
    }
    versions
}

/// Returns a root header that seats 0 to 6 of `signers` have signed.
fn certify_height(signers: &TestNetwork, height: u64) -> HeaderProof {
    let mut header = shardnote_ledger::create_genesis_block(&signers.genesis, ROOT)
        .block
        .header;
    signers.upgrade_header(&mut header);
    (header.height, header.context.view) = (height, height);
    signers.certify_header(&header)
}

/// Verifies a header at `height` from a source that also supplies the changes of `signers`.
fn verify_height(
    tracker: &CommitteeTracker,
    signers: &TestNetwork,
    height: u64,
) -> Result<(), CertificateError> {
    tracker.add_candidates(ROOT, None, &signers.key_changes)?;
    let proof: HeaderProof = decode(&encode(&certify_height(signers, height))).unwrap();
    proof.verify(tracker, ROOT).map(drop)
}

/// Rules SEAT-1 and SEAT-2.
#[test]
fn rejects_a_change_that_is_altered_replayed_or_breaks_the_committee() {
    let versions = list_root_versions();
    let genesis = &versions[0].genesis;
    type Row = (fn(&mut KeyChange, &Seats), &'static str);
    let rows: [Row; 7] = [
        (|c, _| c.approvals.truncate(6), "SEAT-1"),
        (|c, _| c.member_index = 9, "SEAT-1"),
        (
            |c, _| {
                c.kind = ChangeKind::Current {
                    previous_change_height: Some(1),
                }
            },
            "SEAT-1",
        ),
        (
            |c, _| c.kind = ChangeKind::Legacy { first_view: 1 },
            "SEAT-2",
        ),
        (|c, _| c.member_index = 10, "SEAT-2"),
        (|c, _| c.chain = SHARD_CHAIN, "SEAT-2"),
        (|c, seats| c.public_key = seats.members[3], "SEAT-2"),
    ];
    for (edit, rule) in rows {
        let (mut seats, mut change) = (
            versions[1].get_seats(ROOT),
            versions[2].key_changes[1].clone(),
        );
        edit(&mut change, &seats);
        assert_breaks_rule(seats.apply_change(genesis, &change), rule);
    }

    // The seat returns to its first key, so the keys before the first change are current again.
    let mut network = versions[1].clone();
    network.replace_key(ROOT, 0, versions[0].node_seeds[&ROOT][0]);
    let mut seats = Seats::new(genesis, ROOT, &network.key_changes).unwrap();
    assert_breaks_rule(
        seats.apply_change(genesis, &network.key_changes[0]),
        "SEAT-1",
    );
}

/// Rules CERT-3 and SEAT-5. The tracker has seen the change at height 50, and has been restored.
#[test]
fn a_replaced_key_is_refused_soon_after_a_quorum_has_applied_its_change() {
    let versions = list_root_versions();
    let observer = versions[0].create_tracker();
    assert_breaks_rule(
        certify_height(&versions[1], 60).verify(&observer, ROOT),
        "SEAT-1",
    );
    for height in [60, 50, 70] {
        verify_height(&observer, &versions[1], height).unwrap();
    }
    let tracker = versions[0].create_tracker();
    tracker.restore_changes(&decode::<Vec<_>>(&encode(&observer.take_update().unwrap())).unwrap());
    assert_eq!(observer.take_update(), None);

    verify_height(&tracker, &versions[0], 50).unwrap();
    for height in [51, 100_000] {
        assert_breaks_rule(verify_height(&tracker, &versions[0], height), "SEAT-5");
    }
    let mut proof = certify_height(&versions[1], 40);
    proof.certificate.signatures[0] = certify_height(&versions[0], 40).certificate.signatures[0];
    assert_breaks_rule(proof.verify(&tracker, ROOT), "CERT-3");
    proof.certificate.last_change = None;
    assert_breaks_rule(proof.verify(&tracker, ROOT), "CERT-3");

    // A forger lowers the height along its hash chain.
    let header = certify_height(&versions[0], 51).header;
    let mut descendant = certify_height(&versions[0], 1).header;
    descendant.parent = header.compute_digest();
    let mut proof = versions[0].certify_header(&descendant);
    (proof.header, proof.descendants) = (header, vec![descendant]);
    assert_breaks_rule(proof.verify(&tracker, ROOT), "SEAT-5");

    let mut fork = versions[0].clone();
    fork.replace_key(ROOT, 0, [99; 32]);
    assert_breaks_rule(verify_height(&tracker, &fork, 51), "SEAT-4");
}

/// Rule SEAT-4. The holder of an approved key replaces its seat's signature in a real certificate. The
/// change comes from that source, or from the verifier's network file.
#[test]
fn an_abandoned_change_does_not_block_the_next_one() {
    let versions = list_root_versions();
    for file_change_count in [0, 1, 2] {
        let tracker = versions[file_change_count].create_tracker();
        tracker
            .add_candidates(ROOT, None, &versions[1].key_changes)
            .unwrap();
        let mut forged_proof = certify_height(&versions[1], 50);
        let real_signatures = certify_height(&versions[0], 50).certificate.signatures;
        forged_proof.certificate.signatures[1..].copy_from_slice(&real_signatures[1..]);
        for has_format_2 in [false, true] {
            forged_proof.certificate.has_format_2 = has_format_2;
            assert!(forged_proof.verify(&tracker, ROOT).is_err());
        }
        verify_height(&tracker, &versions[0], 51).unwrap();

        let mut active = versions[0].clone();
        active.replace_key(ROOT, 0, [99; 32]);
        assert_eq!(tracker.get_fixed_change(ROOT), None);
        verify_height(&tracker, &active, 52).unwrap();
        let restarted = versions[file_change_count].create_tracker();
        restarted.restore_changes(&tracker.list_changes());
        assert_eq!(restarted.read_page(ROOT, 0), active.key_changes);
    }
}

/// The operators have applied 7 changes to the network file, and restart the nodes much later.
#[test]
fn changes_that_are_only_in_the_network_file_invalidate_no_block() {
    let versions = list_root_versions();
    let tracker = versions[7].create_tracker();
    let proof = certify_height(&versions[0], 1 << 30);
    proof.verify_tip(&tracker, ROOT).unwrap();
    verify_height(&tracker, &versions[7], (1 << 30) + 1).unwrap();
    proof.verify(&tracker, ROOT).unwrap();
}

/// Rules SEAT-5 and SEAT-6. The tracker has seen no certificate, and its file's last change says that the
/// other 7 were in effect at height 100.
#[test]
fn a_network_file_refuses_the_keys_that_its_changes_prove_to_be_replaced() {
    let versions = list_root_versions();
    let mut newest = versions[7].clone();
    newest.make_change(
        ROOT,
        0,
        [99; 32],
        ChangeKind::Current {
            previous_change_height: Some(100),
        },
    );
    let rows = [
        (0, 100, false, true),
        (0, 101, false, false),
        (6, 101, false, false),
        (7, 101, true, true),
        (3, 50, true, false),
        (4, 50, true, true),
    ];
    for row @ (version, height, is_tip, expected) in rows {
        let (tracker, proof) = (
            newest.create_tracker(),
            certify_height(&versions[version], height),
        );
        let result = match is_tip {
            true => proof.verify_tip(&tracker, ROOT),
            false => proof.verify(&tracker, ROOT),
        };
        assert_eq!(result.is_ok(), expected, "row={row:?}");
    }
}
