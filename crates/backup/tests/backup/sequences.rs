//! Seeded sequences of the events that a backup must follow.

use super::*;

/// Returns a copy of `ledger` whose configurations and key changes no longer follow the original's.
fn copy_ledger(ledger: &TestLedger) -> TestLedger {
    let (mut copy, mut network) = (ledger.clone(), create_network(&ledger.network));
    network.genesis = ledger.network.genesis.clone();
    copy.network.genesis = network.limit_configurations(u64::MAX).genesis;
    copy.committees = copy.network.create_tracker();
    copy
}

/// One source serves the network, and the other one any earlier state of any branch.
fn run_sequence(seed: u64) {
    let (mut test, mut rng) = (TestBackup::new(), ChaCha20Rng::seed_from_u64(seed));
    let [stale, live] = [(); 2].map(|()| LiveSource::new(&test.ledger));
    let open_recorder = |test: &TestBackup| {
        test.open_recorder(vec![stale.clone(), live.clone()])
            .unwrap()
    };
    let (mut recorder, mut states) = (open_recorder(&test), vec![copy_ledger(&test.ledger)]);
    test.record_rounds(&mut recorder);
    for step in 1..=12 {
        let mut draw_state = || copy_ledger(&states[rng.random_range(0..states.len())]);
        let (stale_state, base) = (draw_state(), draw_state());
        stale.set_ledger(&stale_state);
        let (event_index, mut is_restarted) = (rng.random_range(0..6), rng.random_bool(0.3));
        match event_index {
            0..=2 => test.restore_network(&base, step),
            3 => test.update_snapshot(),
            // The genesis of the test's recorder cannot drop a configuration, so no two have one number.
            4 if states.iter().all(|state| state.chains.len() == 5) => {
                let approved = test.ledger.network.propose_growth(&[0]);
                test.ledger.record_configuration(&approved).unwrap();
                test.settle_payments(2);
            }
            _ => {
                let sequence = rng.random_range(0..=recorder.manifest().unwrap().sequence);
                fs::write(test.get_directory().get_increment_path(sequence), "damaged").unwrap();
                is_restarted |= rng.random_bool(0.5);
            }
        }
        test.settle_payments(rng.random_range(1..4));
        live.set_ledger(&test.ledger);
        if is_restarted {
            drop(recorder);
            recorder = open_recorder(&test);
        }
        println!("seed={seed} step={step} event_index={event_index} is_restarted={is_restarted}");
        test.record_current_tips(&mut recorder, is_restarted);
        assert!(
            test.scrub_increments(&[&stale_state, &test.ledger])
                .is_empty()
        );
        test.assert_all_restored();
        states.push(copy_ledger(&test.ledger));
    }
}

#[test]
fn restores_the_current_branch_after_any_restores_growth_damage_and_restarts() {
    let seed_count = std::env::var("SEEDS").map_or(8, |text| text.parse().unwrap());
    (0..seed_count).for_each(run_sequence);
}
