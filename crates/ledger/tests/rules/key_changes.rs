use shardnote_protocol::{
    certificate::Certificate,
    key_change::{KeyChange, MAX_KEY_CHANGE_COUNT, Seats},
    signature::SigningKey,
};

use super::*;

/// Replaces two keys of the root, of which the second change needs the first one's approval.
fn create_changed_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    ledger.advance_epoch(&[]);
    ledger.network.replace_key(ChainId::Root, 1, [1; 32], 1);
    ledger.network.replace_key(ChainId::Root, 0, [2; 32], 2);
    ledger.advance_epoch(&[]);
    ledger
}

#[test]
fn rejects_a_certificate_whose_key_changes_are_missing_or_altered() {
    let ledger = create_changed_ledger();
    let block = ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let verify_edited = |edit: fn(&mut Certificate)| {
        let mut proof = (*ledger.certify_block(block)).clone();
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
        (|c| c.key_changes[1].first_view = 3, "SEAT-1"),
        (|c| c.key_changes[1].chain = SHARD_CHAIN, "SEAT-2"),
        (|c| c.key_changes.extend_from_within(1..), "SEAT-2"),
        (|c| c.view = 1, "SEAT-3"),
    ];
    for (row_index, (edit, expected_rule)) in rows.into_iter().enumerate() {
        let message = verify_edited(edit).unwrap_err();
        assert!(message.starts_with(expected_rule), "{row_index}: {message}");
    }
}

/// Rule SEAT-2.
#[test]
fn rejects_a_change_that_breaks_the_committee_or_passes_the_limit() {
    let mut network = create_changed_ledger().network;
    let seats = Seats::new(&network.genesis, ChainId::Root, &network.key_changes).unwrap();
    let change = KeyChange {
        chain: ChainId::Root,
        member_index: 9,
        public_key: SigningKey::from_seed(&[0; 32]).get_public_key(),
        first_view: 3,
        approvals: Vec::new(),
    };
    assert_eq!(seats.check_change(&change), Ok(()));
    let mut invalid = [change.clone(), change.clone(), change.clone()];
    invalid[0].member_index = 10;
    invalid[1].public_key = seats.members[3];
    invalid[2].first_view = 2;
    assert!(invalid.iter().all(|c| seats.check_change(c).is_err()));

    for count in 3..=MAX_KEY_CHANGE_COUNT as u8 {
        network.replace_key(ChainId::Root, 5, [count; 32], count.into());
    }
    let seats = Seats::new(&network.genesis, ChainId::Root, &network.key_changes).unwrap();
    let first_view = 1000;
    let result = seats.check_change(&KeyChange {
        first_view,
        ..change
    });
    assert!(result.unwrap_err().to_string().contains("most changes"));
}
