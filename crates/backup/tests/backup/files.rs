//! What the files of a backup hold, and which of them each reader needs.

use super::*;

impl TestBackup {
    pub fn read_network(&self) -> Network {
        let path = self.get_directory().get_network_path();
        Network::from_toml(&fs::read_to_string(path).unwrap()).unwrap()
    }
}

/// Returns a backup with 4 increments, and with snapshots of the shard at the heights 5 and 7.
fn create_backup() -> TestBackup {
    let mut test = TestBackup::new();
    for has_snapshot in [false, true, true, false] {
        test.settle_payments(1);
        test.record_ledger();
        has_snapshot.then(|| test.update_snapshot());
    }
    test
}

#[test]
fn each_damaged_or_missing_file_is_a_problem() {
    let test = create_backup();
    let directory = test.get_directory();
    let increments = (0..3).map(|sequence| directory.get_increment_path(sequence));
    for path in increments.chain([5, 7].map(|height| directory.get_snapshot_path(SHARD, height))) {
        let contents = fs::read(&path).unwrap();
        for offset in [Some(100), Some(contents.len() - 1), None] {
            match offset {
                Some(offset) => flip_byte(&path, |_| offset),
                None => fs::remove_file(&path).unwrap(),
            }
            let problems = test.list_problems();
            let is_named = problems.len() == 1 && problems[0].contains(path.to_str().unwrap());
            assert!(
                is_named,
                "path={path:?} offset={offset:?} problems={problems:?}"
            );
            fs::write(&path, &contents).unwrap();
        }
    }
    assert!(test.list_problems().is_empty());
}

/// `backup verify --increment` reports the required files and the damage of an execution without history.
#[test]
fn only_a_required_file_fails_the_verification_of_one_increment() {
    let test = create_backup();
    let directory = test.get_directory();
    let [older_path, newer_path] = [5, 7].map(|height| directory.get_snapshot_path(SHARD, height));
    let index_path = directory.0.join("snapshots.index");
    let cases = [(older_path, 7), (index_path, 7), (newer_path, 0)];
    for (index, (path, expected_start_height)) in cases.into_iter().enumerate() {
        flip_byte(&path, |size| size - 1);
        assert_eq!(test.list_problems().len(), index + 1);
        let backup = test.open_backup();
        let restored = (backup.restore_chain(SHARD, &MemoryStore::default(), None)).unwrap();
        assert_eq!(restored.start_height, expected_start_height);
        assert_eq!(restored.state, test.ledger.chains[&SHARD].state);
        let mut damage = backup.list_damaged_files(false);
        damage.extend(restored.damage);
        assert!(damage.is_empty(), "path={path:?} damage={damage:?}");
    }
    flip_byte(&directory.get_increment_path(0), |_| 100);
    assert_eq!(test.open_backup().list_damaged_files(false).len(), 1);
}

#[test]
fn an_increment_of_another_branch_is_a_problem() {
    let (test, mut other) = (create_backup(), TestBackup::new());
    other.rng = ChaCha20Rng::seed_from_u64(2);
    other.settle_payments(1);
    other.record_ledger();
    let [source, target] = [&other, &test].map(|test| test.get_directory().get_increment_path(0));
    fs::copy(source, target).unwrap();
    let problems = test.list_problems();
    assert!(
        problems.len() == 1 && problems[0].contains("do not continue"),
        "{problems:?}"
    );
}

/// An unreadable manifest is reported whenever it is read.
#[test]
fn an_execution_without_history_reads_no_increment_before_its_snapshot() {
    let test = create_backup();
    for sequence in 0..2 {
        fs::remove_file(test.get_directory().get_increment_path(sequence)).unwrap();
    }
    let restored = (test
        .open_backup()
        .restore_chain(SHARD, &MemoryStore::default(), None))
    .unwrap();
    assert_eq!((restored.start_height, restored.damage.len()), (7, 0));
    assert_eq!(restored.state, test.ledger.chains[&SHARD].state);
}

#[test]
fn the_network_file_gets_each_key_change_with_the_endpoint_of_its_seat() {
    let mut test = TestBackup::new();
    test.record_ledger();
    let old_network = test.read_network();
    test.ledger.replace_keys(SHARD, 2);
    test.settle_payments(1);
    test.record_ledger();
    // The given network file has no key change, and must not replace the saved one's.
    drop(test.open_recorder(Vec::new()).unwrap());
    let network = test.read_network();
    assert_eq!(network.key_changes, test.ledger.network.key_changes);
    let [old_addresses, addresses] = [&old_network, &network].map(|network| {
        Vec::from_iter(
            network
                .list_endpoints(SHARD)
                .into_iter()
                .map(|node| &node.peer_address),
        )
    });
    assert_eq!((addresses.len(), addresses), (10, old_addresses));
    let backup = test.open_backup();
    backup
        .check_key_changes(SHARD, &network.key_changes)
        .unwrap();
    let result = backup.check_key_changes(SHARD, &old_network.key_changes);
    assert!(matches!(result, Err(BackupError::MissingKeyChange { .. })));
}

/// The first recorder's network file has a key change with which no node ever starts.
#[test]
fn the_network_file_drops_a_withdrawn_key_change() {
    let mut test = TestBackup::new();
    let mut changed_network = test.ledger.network.clone();
    changed_network.replace_key(SHARD, 0, [7; 32]);
    let mut recorder = Recorder::open(
        test.get_directory(),
        create_network(&changed_network),
        &changed_network.create_tracker(),
        vec![Arc::new(LedgerSource::new(&test.ledger))],
    )
    .unwrap();
    test.record_rounds(&mut recorder);
    drop(recorder);
    test.settle_payments(1);
    test.record_ledger();
    test.assert_all_restored();
    assert!(
        test.read_network().key_changes.is_empty(),
        "the backup's network file has a withdrawn key change"
    );
}

#[test]
fn a_damaged_network_file_is_not_replaced() {
    let test = create_backup();
    let path = test.get_directory().get_network_path();
    fs::write(&path, "damaged").unwrap();
    assert!(matches!(
        test.open_recorder(Vec::new()),
        Err(BackupError::Damaged { .. })
    ));
    assert_eq!(fs::read_to_string(path).unwrap(), "damaged");
}

#[test]
fn serves_the_blocks_after_the_restore_point_to_a_recovery() {
    let mut test = create_backup();
    test.save_payment();
    assert_eq!(test.record_ledger().chains[&SHARD].restore_point.height, 9);
    let (backup, blocks) = (test.open_backup(), &test.ledger.chains[&SHARD].blocks);
    for (heights, expected_heights) in
        [(1..11, 10..11), (1..10, 8..10), (2..3, 2..3), (1..12, 0..0)]
    {
        let frame = backup.read_frame(SHARD, heights).unwrap();
        assert!((frame.iter().flat_map(|segment| &segment.blocks)).eq(&blocks[expected_heights]));
    }
}

/// Release 0.4.0 stored each change of its network file, as this first recorder does.
#[test]
fn the_network_file_drops_a_stored_key_change_that_no_certificate_names() {
    let mut test = TestBackup::new();
    let mut changed_network = test.ledger.network.clone();
    changed_network.replace_key(SHARD, 0, [7; 32]);
    let committees = changed_network.create_tracker();
    let id = committees.get_last_change(SHARD).unwrap();
    committees.activate_change(SHARD, id, None).unwrap();
    let mut recorder = Recorder::open(
        test.get_directory(),
        create_network(&changed_network),
        &committees,
        vec![Arc::new(LedgerSource::new(&test.ledger))],
    )
    .unwrap();
    test.record_rounds(&mut recorder);
    assert_eq!(recorder.manifest().unwrap().key_changes.len(), 1);
    drop(recorder);
    test.settle_payments(1);
    test.record_ledger();
    assert_eq!(test.read_network().key_changes, []);
    test.open_backup().check_key_changes(SHARD, &[]).unwrap();

    test.ledger.replace_keys(SHARD, 1);
    test.settle_payments(1);
    test.record_ledger();
    test.assert_all_restored();
    assert_eq!(
        test.read_network().key_changes,
        test.ledger.network.key_changes
    );
}

/// The lost blocks of a shard hold the root's restore point before the configuration.
#[test]
fn a_network_file_without_an_undone_configuration_restores_a_backup_with_its_chains() {
    let mut test = TestBackup::new();
    let shard_height = test.record_ledger().chains[&SHARD].tip.height;
    test.settle_payments(2);
    let approved = test.ledger.network.propose_growth(&[0]);
    test.ledger.record_configuration(&approved).unwrap();
    test.settle_payments(2);
    let mut source = LedgerSource::new(&test.ledger);
    source.tip_heights.insert(SHARD, shard_height);
    assert_eq!(test.record_from([source]).chains.len(), 6);
    assert!(matches!(
        test.open_backup().check_configurations(),
        Err(BackupError::LaterConfiguration { number: 0 })
    ));

    let committees = CommitteeTracker::new(create_network(&test.ledger.network).genesis, &[]);
    let backup = Backup::open(test.get_directory(), &committees, None, test.ledger.now_ms).unwrap();
    backup.check_configurations().unwrap();
    assert!(backup.list_damaged_files(true).is_empty());
    assert_eq!(backup.manifest().chains.len(), 5);
    for &chain in backup.manifest().chains.keys() {
        (backup.restore_chain(chain, &MemoryStore::default(), None)).unwrap();
    }
}
