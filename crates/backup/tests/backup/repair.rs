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
