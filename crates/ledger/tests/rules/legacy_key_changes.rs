//! The frozen rules for the key changes and certificates of releases up to 0.3.0 (rule CERT-5).

use shardnote_protocol::{
    certificate::{Certificate, HeaderProof, legacy::TRANSITION_BLOCK_COUNT},
    committee_tracker::CommitteeTracker,
    header::BlockVersion,
    key_change::{ChangeKind, KeyChange, Seats},
    signature::SigningKey,
    testing::TestNetwork,
};

use super::*;

/// Replaces two keys of the root, of which the second change needs the first one's approval.
fn create_changed_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    ledger.block_version = BlockVersion::V2;
    ledger.advance_epoch(&[]);
    ledger
        .network
        .replace_legacy_key(ChainId::Root, 1, [1; 32], 1);
    ledger
        .network
        .replace_legacy_key(ChainId::Root, 0, [2; 32], 2);
    ledger.committees = ledger.network.create_tracker();
    ledger.advance_epoch(&[]);
    ledger
}

#[test]
fn rejects_a_certificate_of_format_1_whose_key_changes_are_missing_or_altered() {
    let ledger = create_changed_ledger();
    let block = ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let verify_edited = |edit: fn(&mut Certificate)| {
        let mut proof = (*ledger.certify_block(block)).clone();
        proof.certificate.last_change = None;
        proof.certificate.key_changes = ledger.network.key_changes.clone();
        edit(&mut proof.certificate);
        let result = proof.verify(&ledger.network.genesis, ChainId::Root);
        result.map(drop).map_err(|error| error.to_string())
    };
    assert_eq!(verify_edited(|_| {}), Ok(()));
    type Row = (fn(&mut Certificate), &'static str);
    let rows: [Row; 9] = [
        (|c| c.key_changes.truncate(1), "CERT-3"),
        (|c| drop(c.key_changes.remove(0)), "SEAT-1"),
        (|c| c.key_changes.reverse(), "SEAT-1"),
        (|c| c.key_changes[1].approvals.truncate(6), "SEAT-1"),
        (|c| c.key_changes[1].member_index = 9, "SEAT-1"),
        (
            |c| c.key_changes[1].kind = ChangeKind::Legacy { first_view: 3 },
            "SEAT-1",
        ),
        (|c| c.key_changes[1].chain = SHARD_CHAIN, "SEAT-2"),
        (|c| c.key_changes.extend_from_within(1..), "SEAT-2"),
        (|c| c.view = 1, "CERT-5"),
    ];
    for (row_index, (edit, expected_rule)) in rows.into_iter().enumerate() {
        let message = verify_edited(edit).unwrap_err();
        assert!(message.starts_with(expected_rule), "{row_index}: {message}");
    }
}

/// Rule SEAT-2.
#[test]
fn rejects_a_change_that_breaks_the_committee() {
    let network = create_changed_ledger().network;
    let seats = Seats::new(&network.genesis, ChainId::Root, &network.key_changes).unwrap();
    let change = KeyChange {
        chain: ChainId::Root,
        member_index: 9,
        public_key: SigningKey::from_seed(&[0; 32]).public_key(),
        kind: ChangeKind::Legacy { first_view: 3 },
        approvals: Vec::new(),
    };
    assert_eq!(seats.check_change(&change), Ok(()));
    let mut invalid = [change.clone(), change.clone(), change.clone()];
    invalid[0].member_index = 10;
    invalid[1].public_key = seats.members[3];
    invalid[2].kind = ChangeKind::Legacy { first_view: 2 };
    assert!(invalid.iter().all(|c| seats.check_change(c).is_err()));
}

#[test]
fn a_further_change_of_the_seat_corrects_its_first_view() {
    for seed in [[1; 32], [2; 32]] {
        let mut network = create_ledger().network;
        network.replace_legacy_key(ChainId::Root, 0, [1; 32], 1_000_000);
        let verify_view = |network: &TestNetwork, view| {
            (certify_position(network, 50, view).verify(&network.create_tracker(), ChainId::Root))
                .map(drop)
        };
        assert_breaks_rule(verify_view(&network, 100), "CERT-5");
        network.replace_legacy_key(ChainId::Root, 0, seed, 100);
        assert_breaks_rule(verify_view(&network, 99), "CERT-5");
        verify_view(&network, 100).unwrap();
        network.replace_legacy_key(ChainId::Root, 1, [3; 32], 101);
        Seats::new(&network.genesis, ChainId::Root, &network.key_changes).unwrap();
        verify_view(&network, 101).unwrap();
    }
}

/// Rule SEAT-1: a seat returns to a former key, so the keys before an old change are current again.
#[test]
fn rejects_a_replayed_change() {
    let mut network = create_ledger().network;
    let first_seed = network.node_seeds[&ChainId::Root][0];
    let change = network.replace_legacy_key(ChainId::Root, 0, [1; 32], 1000);
    network.replace_legacy_key(ChainId::Root, 0, first_seed, 10);
    let mut seats = Seats::new(&network.genesis, ChainId::Root, &network.key_changes).unwrap();
    assert_breaks_rule(seats.apply_change(&network.genesis, &change), "SEAT-1");
}

/// Returns the root's signers at genesis and after each of 7 changes, of seats 0 to 6 from view 100 on.
fn list_root_versions() -> Vec<TestNetwork> {
    let mut versions = vec![create_ledger().network];
    for index in 0..7 {
        let mut network = versions[usize::from(index)].clone();
        let first_view = 100 + u64::from(index);
        network.replace_legacy_key(ChainId::Root, index, [index; 32], first_view);
        versions.push(network);
    }
    versions
}

/// Returns a root header that seats 0 to 6 of `signers` have signed.
fn certify_position(signers: &TestNetwork, height: u64, view: u64) -> HeaderProof {
    let genesis_block = shardnote_ledger::create_genesis_block(&signers.genesis, ChainId::Root);
    let mut header = genesis_block.block.header;
    (header.height, header.context.view) = (height, view);
    signers.certify_header(&header)
}

/// Rules SEAT-4 and SEAT-5. The tracker has seen all changes at height 50, and has been restored.
#[test]
fn a_tracker_refuses_replaced_keys_above_the_height_of_their_change() {
    let versions = list_root_versions();
    let genesis = &versions[0].genesis;
    let observer = versions[7].create_tracker();
    for height in [60, 50, 70] {
        let proof = certify_position(&versions[7], height, 200);
        proof.verify(&observer, ChainId::Root).unwrap();
    }
    let tracker = CommitteeTracker::new(genesis.clone(), &[]);
    tracker.restore_changes(&observer.take_update().unwrap());
    assert_eq!(observer.take_update(), None);
    let verify = |proof: HeaderProof| proof.verify(&tracker, ChainId::Root).map(drop);

    verify(certify_position(&versions[0], 50, 99)).unwrap();
    verify(certify_position(&versions[6], 50, 199)).unwrap();
    assert_breaks_rule(verify(certify_position(&versions[0], 51, 99)), "SEAT-5");
    assert_breaks_rule(verify(certify_position(&versions[3], 51, 201)), "SEAT-5");
    let last_height = 50 + TRANSITION_BLOCK_COUNT;
    verify(certify_position(&versions[4], last_height, 201)).unwrap();
    assert_breaks_rule(
        verify(certify_position(&versions[6], last_height + 1, 201)),
        "SEAT-5",
    );

    let header = certify_position(&versions[0], 51, 99).header;
    let mut descendant = certify_position(&versions[0], 1, 99).header;
    descendant.parent = header.compute_digest();
    let mut proof = versions[0].certify_header(&descendant);
    (proof.header, proof.descendants) = (header, vec![descendant]);
    assert_breaks_rule(verify(proof), "SEAT-5");

    let mut fork = versions[0].clone();
    fork.replace_legacy_key(ChainId::Root, 0, [99; 32], 100);
    tracker
        .add_candidates(ChainId::Root, None, &fork.key_changes)
        .unwrap();
    assert_breaks_rule(verify(certify_position(&fork, 51, 201)), "SEAT-4");

    // A certificate may omit the changes of seats that did not sign.
    let mut proof = certify_position(&versions[6], last_height + 1, 201);
    proof.certificate = versions[6].sign_header(&proof.header, [0, 1, 2, 3, 7, 8, 9]);
    verify(proof).unwrap();
}

/// Rule SEAT-4. Anyone can attach an approved change to a certificate that its seat has not signed.
#[test]
fn a_tracker_learns_no_change_from_a_legacy_certificate() {
    let versions = list_root_versions();
    let genesis = &versions[0].genesis;
    // The number of applied changes, and the signers. Seats 0 to 2 have approved changes.
    let rows = [
        (0, [3, 4, 5, 6, 7, 8, 9]),
        (1, [0, 3, 4, 5, 6, 7, 8]),
        (2, [1, 3, 4, 5, 6, 7, 8]),
    ];
    for (applied_count, signer_indexes) in rows {
        let active = &versions[applied_count];
        let tracker = CommitteeTracker::new(genesis.clone(), &[]);
        let mut proof = certify_position(active, 50, 200);
        proof.certificate = active.sign_header(&proof.header, signer_indexes);
        proof.certificate.last_change = tracker
            .add_candidates(ChainId::Root, None, &versions[3].key_changes)
            .unwrap();
        proof.certificate.has_format_2 = true;
        assert_breaks_rule(proof.verify(&tracker, ChainId::Root), "SEAT-1");
        proof.certificate.last_change = None;
        proof.certificate.key_changes = versions[3].key_changes.clone();
        proof.verify(&tracker, ChainId::Root).unwrap();

        let next_proof = certify_position(active, 51, 201);
        next_proof.verify_tip(&tracker, ChainId::Root).unwrap();
        assert_eq!(tracker.list_changes(), []);
        assert_eq!(tracker.read_page(ChainId::Root, 0), active.key_changes);
        let mut other = active.clone();
        other.replace_legacy_key(ChainId::Root, 2, [99; 32], 150);
        tracker
            .add_candidates(ChainId::Root, None, &other.key_changes)
            .unwrap();
        let other_proof = certify_position(&other, 52, 202);
        other_proof.verify(&tracker, ChainId::Root).unwrap();
    }
}

/// Rule SEAT-6. The tracker has the changes from its network file, and has seen no certificate.
#[test]
fn a_network_file_refuses_four_replaced_signers_from_their_views_and_at_a_tip() {
    let versions = list_root_versions();
    let rows = [
        (0, 50, 99, false, true),
        (0, 50, 99, true, false),
        (0, 50, 200, false, false),
        (0, 200, 99, false, false),
        (3, 50, 200, false, false),
        (4, 50, 200, true, true),
    ];
    for row @ (version, height, view, is_tip, expected) in rows {
        let tracker = CommitteeTracker::new(versions[0].genesis.clone(), &versions[7].key_changes);
        let proof = certify_position(&versions[version], height, view);
        let result = match is_tip {
            true => proof.verify_tip(&tracker, ChainId::Root),
            false => proof.verify(&tracker, ChainId::Root),
        };
        assert_eq!(result.is_ok(), expected, "row={row:?}");
    }
}

/// Rule SEAT-4. The holder of an approved key replaces its seat's signature in a real certificate.
#[test]
fn an_abandoned_legacy_change_does_not_block_the_next_one() {
    let versions = list_root_versions();
    let tracker = versions[0].create_tracker();
    (tracker.add_candidates(ChainId::Root, None, &versions[1].key_changes)).unwrap();
    let forged_proof = certify_position(&versions[1], 50, 200);
    forged_proof.verify(&tracker, ChainId::Root).unwrap();

    let mut active = versions[0].clone();
    active.replace_legacy_key(ChainId::Root, 0, [99; 32], 201);
    (tracker.add_candidates(ChainId::Root, None, &active.key_changes)).unwrap();
    let proof = certify_position(&active, 51, 201);
    proof.verify(&tracker, ChainId::Root).unwrap();
}

/// The committee has upgraded, and its votes name its legacy change from height 60 on.
#[test]
fn no_legacy_certificate_finalizes_a_block_of_version_4_or_outlives_the_upgrade() {
    let versions = list_root_versions();
    let (old, new, tracker) = (&versions[0], &versions[1], versions[1].create_tracker());
    let mut upgraded = new.clone();
    upgraded.has_legacy_votes = false;
    let verify = |proof: &HeaderProof| proof.verify(&tracker, ChainId::Root).map(drop);
    let mut header = certify_position(new, 50, 200).header;
    new.upgrade_header(&mut header);
    let mut proof = new.certify_header(&header);
    assert_breaks_rule(verify(&proof), "CERT-5");
    proof.certificate.last_change = None;
    proof.certificate.key_changes = new.key_changes.clone();
    assert_breaks_rule(verify(&proof), "CERT-5");
    assert_breaks_rule(proof.verify(&new.genesis, ChainId::Root), "CERT-5");

    let mut descendant = certify_position(new, 51, 201).header;
    descendant.parent = header.compute_digest();
    let mut proof = new.certify_header(&descendant);
    (proof.header, proof.descendants) = (header, vec![descendant]);
    assert_breaks_rule(verify(&proof), "CERT-5");

    verify(&certify_position(old, 61, 300)).unwrap();
    verify(&certify_position(&upgraded, 60, 300)).unwrap();
    verify(&certify_position(old, 60, 300)).unwrap();
    assert_breaks_rule(verify(&certify_position(old, 61, 300)), "SEAT-5");
}

#[test]
fn a_legacy_change_cannot_follow_a_current_one() {
    let mut network = create_ledger().network;
    network.replace_key(ChainId::Root, 0, [1; 32]);
    network.replace_legacy_key(ChainId::Root, 1, [2; 32], 10);
    let result = Seats::new(&network.genesis, ChainId::Root, &network.key_changes);
    assert_breaks_rule(result, "SEAT-2");
}

/// Release 0.3.0 stored each change with an optional height.
#[test]
fn restores_the_stored_changes_of_earlier_releases() {
    use shardnote_protocol::encoding::{decode, encode};

    let versions = list_root_versions();
    let changes = &versions[2].key_changes;
    let stored = encode(&vec![(&changes[0], Some(50u64)), (&changes[1], None)]);
    let tracker = versions[0].create_tracker();
    tracker.restore_changes(&decode::<Vec<_>>(&stored).unwrap());
    let get_last_change = |count: usize| versions[count].get_seats(ChainId::Root).last_change();
    assert_eq!(tracker.get_last_change(ChainId::Root), get_last_change(2));
    assert_eq!(
        tracker.get_effective_change(ChainId::Root),
        get_last_change(1)
    );
    let proof = certify_position(&versions[0], 51 + TRANSITION_BLOCK_COUNT, 200);
    assert_breaks_rule(proof.verify(&tracker, ChainId::Root), "SEAT-5");
}
