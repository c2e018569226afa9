//! Lets the databases of many wallets in one process run in parallel.

use rusqlite::ffi;

/// SQLite counts its allocations under one mutex for the whole process. With that, 8 threads together
/// run fewer transactions than one; see `journal/member-load.md`.
///
/// It must precede the start of any thread that uses SQLite, and has no effect after the first use.
#[allow(unsafe_code)]
pub(crate) fn disable_memory_statistics() {
    // SAFETY: the option takes one `int`, and no other thread is in SQLite.
    unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as std::ffi::c_int) };
}

#[cfg(test)]
mod tests {
    use shardnote_wallet::MemoryStorage;

    use super::*;

    /// No other unit test of this crate uses SQLite.
    #[test]
    #[allow(unsafe_code)]
    fn allocations_of_a_database_are_not_counted() {
        disable_memory_statistics();
        let _storage = MemoryStorage::new().unwrap();
        // SAFETY: the call takes no argument, and SQLite is initialized.
        assert_eq!(unsafe { ffi::sqlite3_memory_used() }, 0);
    }
}
