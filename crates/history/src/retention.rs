//! Bounds a history that is only a cache of another chain's newest blocks.

use crate::history::{History, lock};

impl History {
    /// Deletes the ranges that end before `min_height`, and then the oldest ones until the files hold
    /// at most `max_byte_count` bytes. The newest range always stays. It reads the size of each file.
    ///
    /// The next sync gives the log files of the other ranges an index, so that a start does not scan them.
    pub fn remove_old_ranges(&self, min_height: u64, max_byte_count: u64) {
        let ranges = lock(&self.catalog).files.clone();
        if let Some(newest_start) = ranges.keys().next_back() {
            let logs = &mut *lock(&self.logs);
            let newest = logs.open.split_off(newest_start);
            logs.full
                .extend(std::mem::replace(&mut logs.open, newest).into_values());
        }
        let mut byte_count = 0u64;
        for (index, (range_start, names)) in ranges.into_iter().rev().enumerate() {
            let sizes =
                (names.iter()).filter_map(|name| self.files.read_size(&name.to_string()).ok());
            byte_count += sizes.sum::<u64>();
            let range = self.get_range(range_start);
            if index == 0 || (range.end > min_height && byte_count <= max_byte_count) {
                continue;
            }
            let names = {
                let (_guard, mut logs) = (lock(&self.sync_lock), lock(&self.logs));
                logs.close_range(range_start);
                let mut catalog = lock(&self.catalog);
                catalog.locations.remove(range.clone());
                catalog.damaged.remove(range);
                catalog.files.remove(&range_start)
            };
            (names.into_iter().flatten()).for_each(|name| self.remove_file(name));
        }
    }
}
