//! Has one test, because it installs the global subscriber.

use std::fs::{self, File};
use std::io::Write;

use shardnote_store::FjallStore;
use tempfile::NamedTempFile;

#[test]
fn logs_each_truncation_that_drops_written_bytes() {
    let (directory, log_file) = (tempfile::tempdir().unwrap(), NamedTempFile::new().unwrap());
    (tracing_subscriber::fmt().with_writer(log_file.reopen().unwrap())).init();
    let open_and_count_truncations = || {
        drop(FjallStore::open(directory.path()).unwrap());
        let log = fs::read_to_string(log_file.path()).unwrap();
        log.matches("truncating the journal at a torn batch")
            .count()
    };
    // The second open removes the preallocated zeros.
    assert_eq!([(); 2].map(|()| open_and_count_truncations()), [0, 0]);
    // The start of a batch, and a written sector after an unwritten one.
    let torn_ends = [vec![1, 1], [[0; 1024], [7; 1024]].concat()];
    for (torn_end, expected_count) in torn_ends.iter().zip(1..) {
        let journal = File::options()
            .append(true)
            .open(directory.path().join("0.jnl"));
        journal.unwrap().write_all(torn_end).unwrap();
        assert_eq!(open_and_count_truncations(), expected_count);
    }
}
