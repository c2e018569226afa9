//! Repairs of damaged increments.

use super::*;

impl TestBackup {
    /// Returns the sequence numbers of the increments that stay damaged.
    pub fn scrub_increments(&self, ledgers: &[&TestLedger]) -> Vec<u64> {
        let sources = Vec::from_iter(ledgers.iter().map(|ledger| LiveSource::new(ledger) as _));
        let backup = self.open_backup();
        let damaged =
            (backup.scrub_increments(&sources)).filter(|increment| increment.result.is_err());
        damaged.map(|increment| increment.sequence).collect()
    }
}

/// Increment 7 is the first after a restore, and continues increment 0. The first source has the abandoned branch.
#[test]
fn repairs_any_damaged_or_missing_increments_from_a_source_with_their_branch() {
    for sequences in [0..=0, 7..=7, 8..=8, 9..=9, 7..=10, 0..=10] {
        for damage_index in 0..3 {
            let (mut test, base) = branches::create_backup_with_base();
            let abandoned = test.ledger.clone();
            test.restore_network(&base, 1);
            while test.record_ledger().sequence < 11 {
                test.settle_payments(2);
            }
            for path in sequences
                .clone()
                .map(|sequence| test.get_directory().get_increment_path(sequence))
            {
                match damage_index {
                    0 => flip_byte(&path, |_| 100),
                    1 => flip_byte(&path, |size| size - 1),
                    _ => fs::remove_file(path).unwrap(),
                }
            }
            let context = format!("sequences={sequences:?} damage_index={damage_index}");
            assert!(!test.list_problems().is_empty(), "{context}");
            assert_eq!(
                test.scrub_increments(&[&abandoned, &test.ledger]),
                [0u64; 0],
                "{context}"
            );
            test.assert_all_restored();
        }
    }
}

#[test]
fn an_increment_that_no_source_supplies_stays_damaged() {
    for is_manifest in [false, true] {
        let (test, base) = branches::create_backup_with_base();
        let path = test.get_directory().get_increment_path(3);
        flip_byte(&path, |size| if is_manifest { 100 } else { size - 1 });
        assert_eq!(test.scrub_increments(&[&base]), [3]);
        assert_eq!(test.list_problems().len(), 1);
    }
}

/// Increment 1 has the tips of the root and the zone, and increments 2 and 3 have only blocks of the shards.
/// Also returns the ledger of increment 0.
fn create_backup_with_stalled_root() -> (TestBackup, TestLedger) {
    let mut test = TestBackup::new();
    test.record_ledger();
    let base = test.ledger.clone();
    test.settle_payments(1);
    test.record_ledger();
    for _ in 0..2 {
        test.save_payment();
        test.stall_root();
        test.record_ledger();
    }
    (test, base)
}

/// Flips a bit in the record with `record_index`. Record 0 is the manifest, and the chains follow in order.
fn damage_record(path: &Path, record_index: usize) {
    const RECORD_HEADER_SIZE: usize = 40;
    let contents = fs::read(path).unwrap();
    let offset = (0..record_index).fold(0, |offset, _| {
        let size = u64::from_le_bytes(contents[offset..offset + 8].try_into().unwrap());
        offset + RECORD_HEADER_SIZE + size as usize
    });
    flip_byte(path, |_| offset + RECORD_HEADER_SIZE + 10);
}

/// The first source lags, and the second has the chains up to the damaged increment.
#[test]
fn keeps_the_increments_after_a_damaged_tip() {
    for record_index in 0..=5 {
        let (test, base) = create_backup_with_stalled_root();
        let expected = test.open_backup().manifest().clone();
        damage_record(&test.get_directory().get_increment_path(1), record_index);
        let mut survivor = LedgerSource::new(&test.ledger);
        *survivor.tip_heights.get_mut(&SHARD).unwrap() -= 2;
        let manifest = test.record_from([LedgerSource::new(&base), survivor]);
        assert_eq!(manifest, expected, "record_index={record_index}");
        assert_eq!(test.scrub_increments(&[&test.ledger]), [0u64; 0]);
        test.assert_all_restored();
    }
}

#[test]
fn a_damaged_tip_that_no_source_supplies_changes_no_increment() {
    for record_index in 0..=5 {
        let (test, base) = create_backup_with_stalled_root();
        let expected = test.open_backup().manifest().clone();
        damage_record(&test.get_directory().get_increment_path(1), record_index);
        match test.open_recorder(vec![LiveSource::new(&base)]) {
            Ok(mut recorder) => drop(test.record_rounds(&mut recorder)),
            Err(error) => assert!(matches!(error, BackupError::Unrepaired { .. }), "{error}"),
        }
        let backup = test.open_backup();
        assert_eq!(backup.manifest(), &expected, "record_index={record_index}");
        assert_eq!(test.scrub_increments(&[&base]), [1]);
    }
}

/// The restored chains are shorter or longer than the stored ones.
#[test]
fn continues_before_a_damaged_tip_that_a_record_has_abandoned() {
    for record_index in 0..=5 {
        for payment_count in [0, 4] {
            let (mut test, base) = create_backup_with_stalled_root();
            damage_record(&test.get_directory().get_increment_path(1), record_index);
            test.restore_network(&base, 1);
            test.settle_payments(payment_count);
            test.record_ledger();
            test.assert_all_restored();
        }
    }
}

/// The source has no block after increment 1, so it can repair only increment 0.
#[test]
fn a_damaged_newest_manifest_does_not_prevent_the_repair_of_older_increments() {
    let mut test = TestBackup::new();
    test.record_ledger();
    test.settle_payments(1);
    test.record_ledger();
    let older = test.ledger.clone();
    test.settle_payments(1);
    test.record_ledger();
    for sequence in [0, 2] {
        damage_record(&test.get_directory().get_increment_path(sequence), 0);
    }
    test.ledger = older;
    test.record_ledger();
    assert_eq!(test.scrub_increments(&[&test.ledger]), [0u64; 0]);
    test.assert_all_restored();
}

/// The zone's tip is damaged, and the second source has only the block before it.
#[test]
fn a_source_that_hangs_during_the_search_for_a_damaged_tip_delays_no_increment() {
    let mut test = TestBackup::new();
    test.record_ledger();
    let mut lagging = LedgerSource::new(&test.ledger);
    lagging.tip_heights.retain(|&chain, _| chain == ZONE);
    test.settle_payments(1);
    let base = test.ledger.clone();
    test.record_ledger();
    damage_record(&test.get_directory().get_increment_path(1), 2);
    assert_eq!(test.scrub_increments(&[]), [1]);
    let slow = sources::SlowSource::new(LedgerSource::new(&base));
    let live = LiveSource::new(&base);
    let mut recorder =
        (test.open_recorder(vec![slow.clone(), Arc::new(lagging), live.clone()])).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for _ in 0..3 {
            test.ledger.save_transactions(ShardId(1), &[]).unwrap();
            live.set_ledger(&test.ledger);
            let chain = ChainId::Shard(ShardId(1));
            let height = test.ledger.chains[&chain].state.header.height;
            test.record_until(&mut recorder, |recorder, round| {
                recorder.manifest().unwrap().chains[&chain].tip.height == height
                    && !round.is_truncated
            });
        }
        sender.send(()).unwrap();
    });
    let result = receiver.recv_timeout(ROUND_TIMEOUT);
    slow.release_requests();
    result.expect("a round has waited for the slow source");
}
