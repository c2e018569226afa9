use std::collections::BTreeSet;
use std::sync::Arc;

use shardnote_history::{HistoryFiles, Journal, MemoryFiles};

fn open_journal(files: &Arc<MemoryFiles>) -> (Journal, Vec<u8>) {
    let mut first_bytes = Vec::new();
    let journal = Journal::open(files.clone(), |_, record| first_bytes.push(record[0]));
    (journal.unwrap(), first_bytes)
}

#[test]
fn records_survive_a_power_loss_a_failed_write_and_damage_to_another_record() {
    let files = Arc::<MemoryFiles>::default();
    let (mut journal, _) = open_journal(&files);
    (journal.append_records([1, 2, 3].map(|byte| vec![byte; 1000]))).unwrap();
    files.set_disk_full(true);
    assert!(journal.append_records([vec![4]]).is_err());
    files.set_disk_full(false);
    journal.append_records([vec![5]]).unwrap();
    files.drop_unsynced_writes();
    assert_eq!(open_journal(&files).1, [1, 2, 3, 5]);
    files.modify_files(|_, bytes| bytes.get_mut(1500..1600).unwrap_or_default().fill(0));
    assert_eq!(open_journal(&files).1, [1, 3, 5]);
}

#[test]
fn only_readable_closed_files_without_a_needed_record_are_deleted() {
    let files = Arc::<MemoryFiles>::default();
    let (mut journal, _) = open_journal(&files);
    let ids = [(1, 4 << 20), (2, 4 << 20), (3, 1)]
        .map(|(byte, size)| journal.append_records([vec![byte; size]]).unwrap());
    journal.retain_files(&BTreeSet::from([ids[1]]));
    assert_eq!(open_journal(&files).1, [2, 3]);

    files.set_unreadable(true);
    open_journal(&files).0.retain_files(&BTreeSet::new());
    files.set_unreadable(false);
    let (mut journal, first_bytes) = open_journal(&files);
    assert_eq!(first_bytes, [2, 3]);
    journal.retain_files(&BTreeSet::new());
    assert_eq!(files.list_names().unwrap().len(), 0);
}
