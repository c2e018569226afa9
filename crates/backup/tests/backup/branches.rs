//! Backups of a network that is restored while they follow it (rules RESTART-2 and RESTART-4).

use super::*;

impl TestBackup {
    /// Continues `base` with a record on every chain, as a restore does at the current time.
    pub fn restore_network(&mut self, base: &TestLedger, nonce: u64) {
        let now_ms = self.ledger.now_ms;
        self.ledger = base.clone();
        self.ledger.now_ms = now_ms;
        self.ledger.restore_chains(nonce);
        self.settle_payments(1);
    }

    /// Records until the backup has the ledger's tips. A recorder that `is_new` must call no other tip current.
    pub fn record_current_tips(&self, recorder: &mut Recorder, is_new: bool) {
        let has_all_tips = (0..10).any(|_| {
            let round = self.record_rounds(recorder);
            let has_tip = |chain: &ChainId| {
                let entry = recorder.manifest().unwrap().chains.get(chain);
                let expected = self.ledger.chains[chain].state.header.compute_digest();
                entry.is_some_and(|entry| entry.tip.digest == expected)
            };
            assert!(
                !is_new || round.current_chains.iter().all(has_tip),
                "{round:?}"
            );
            (self.ledger.chains.keys())
                .all(|chain| round.current_chains.contains(chain) && has_tip(chain))
        });
        assert!(has_all_tips);
    }
}

/// Returns a backup with the increment of the returned ledger, and with 6 later ones.
pub fn create_backup_with_base() -> (TestBackup, TestLedger) {
    let mut test = TestBackup::new();
    test.settle_payments(1);
    test.record_ledger();
    let base = test.ledger.clone();
    for _ in 0..6 {
        test.settle_payments(1);
        test.record_ledger();
    }
    (test, base)
}

#[test]
fn follows_a_restored_network_whose_chains_are_all_shorter() {
    let (mut test, base) = create_backup_with_base();
    test.restore_network(&base, 1);
    test.record_ledger();
    test.assert_all_restored();
}

#[test]
fn a_chain_is_not_current_if_its_source_is_empty_or_has_an_unexplained_branch() {
    let (mut test, mut fork) = create_backup_with_base();
    fork.now_ms = test.ledger.now_ms;
    fork.advance_epoch(&[]);
    test.ledger.now_ms = fork.now_ms;
    for ledger in [fork, TestLedger::new(test.ledger.network.clone())] {
        let mut recorder = test.open_recorder(vec![LiveSource::new(&ledger)]).unwrap();
        assert_eq!(test.record_rounds(&mut recorder).current_chains, []);
    }
    test.assert_all_restored();
}

/// The records of each restore have the first views of an earlier one, whose branch a stale source still
/// serves. The new branch is shorter or longer than the stored one.
#[test]
fn follows_repeated_restores_beside_sources_with_the_abandoned_branches() {
    for is_restarted in [false, true] {
        let (mut test, base) = create_backup_with_base();
        let [stale, live] = [(); 2].map(|()| LiveSource::new(&test.ledger));
        let open_recorder = |test: &TestBackup| {
            test.open_recorder(vec![stale.clone(), live.clone()])
                .unwrap()
        };
        let (mut recorder, mut bases) = (open_recorder(&test), vec![base, test.ledger.clone()]);
        let restores = [(0, 4), (0, 0), (0, 6), (4, 1), (1, 0), (2, 3), (0, 1)];
        for (nonce, (base_index, payment_count)) in (1..).zip(restores) {
            stale.set_ledger(&test.ledger);
            test.restore_network(&bases[base_index], nonce);
            bases.push(test.ledger.clone());
            test.settle_payments(payment_count);
            live.set_ledger(&test.ledger);
            if is_restarted {
                drop(recorder);
                recorder = open_recorder(&test);
            }
            test.record_current_tips(&mut recorder, is_restarted);
            test.assert_all_restored();
        }
    }
}

#[test]
fn continues_before_a_damaged_manifest_of_the_abandoned_blocks() {
    for damaged_sequence in [1, 6] {
        let (mut test, base) = create_backup_with_base();
        let path = test.get_directory().get_increment_path(damaged_sequence);
        flip_byte(&path, |_| 100);
        test.restore_network(&base, 1);
        test.record_ledger();
        test.assert_all_restored();
        let problems = test.list_problems();
        assert!(
            problems.len() == 1 && problems[0].ends_with("so it can be deleted"),
            "{problems:?}"
        );
        fs::remove_file(path).unwrap();
        assert!(test.list_problems().is_empty());
    }
}

/// The restored root records another configuration with the number of the undone one.
#[test]
fn continues_without_a_configuration_that_a_restore_has_undone() {
    for is_removed_from_file in [false, true] {
        let mut test = TestBackup::new();
        test.record_ledger();
        let path = test.get_directory().get_network_path();
        let old_file = fs::read(&path).unwrap();
        let undone = test.ledger.network.propose_growth(&[0, 2]);
        test.ledger.record_configuration(&undone).unwrap();
        test.settle_payments(4);
        assert_eq!(test.record_ledger().chains.len(), 8);
        if is_removed_from_file {
            fs::write(&path, old_file).unwrap();
        }

        test.restore_network(&TestBackup::new().ledger, 1);
        assert_eq!(test.record_ledger().chains.len(), 5);
        assert_eq!(test.read_network().genesis.newest_stamp().number, 0);
        let approved = test.ledger.network.propose_growth(&[1]);
        test.ledger.record_configuration(&approved).unwrap();
        test.settle_payments(2);
        test.record_ledger();
        test.assert_all_restored();
        let saved = test.read_network();
        assert!(
            saved
                .genesis
                .list_configurations()
                .eq([&approved.configuration])
        );
    }
}

/// The restored root runs before its shards do. Its blocks say nothing about the lost seal of the stored batch.
#[test]
fn a_restored_root_does_not_admit_a_batch_that_the_restore_has_undone() {
    let mut test = TestBackup::new();
    test.settle_payments(1);
    let base = test.ledger.clone();
    test.save_payment();
    let restored_height = test.record_ledger().chains[&SHARD].restore_point.height;
    assert_eq!(restored_height, base.chains[&SHARD].state.header.height);

    let mut tip_heights = LedgerSource::new(&base).tip_heights;
    test.ledger = base;
    let signed = test.ledger.create_record(ChainId::Root, 1);
    test.ledger.apply_record(&signed.record).unwrap();
    let zones = [ZONE, ChainId::Zone(ZoneId(1))];
    (0..5).for_each(|_| test.ledger.advance_epoch(&zones));
    let root_height = test.ledger.chains[&ChainId::Root].state.header.height;
    tip_heights.insert(ChainId::Root, root_height);
    // The second recorder knows the shard's tip only from the files.
    for _ in 0..2 {
        let mut source = LedgerSource::new(&test.ledger);
        source.tip_heights.clone_from(&tip_heights);
        let chains = test.record_from([source]).chains;
        assert_eq!(chains[&ChainId::Root].restore_point.height, root_height);
        assert_eq!(chains[&SHARD].restore_point.height, restored_height);
    }
}

/// The shard has accepted the root's record and runs, while its zone is down.
#[test]
fn a_restore_point_takes_an_overdue_batch_after_a_record_of_the_root() {
    let mut test = TestBackup::new();
    test.save_payment();
    let signed = test.ledger.create_record(ChainId::Root, 1);
    test.ledger.accept_record(SHARD, &signed).unwrap();
    test.ledger.apply_record(&signed.record).unwrap();
    (0..5).for_each(|_| test.ledger.advance_epoch(&[ZONE]));
    test.record_ledger();
    test.assert_all_restored();
}
