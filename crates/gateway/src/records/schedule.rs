//! Decides which streams of answers share the next pass over a record table.
//!
//! A stream is *live* once it has reached the newest table, and live streams always go first. The
//! others catch up in *sweeps*. A sweep starts at its oldest table, and takes along each stream whose
//! table it reaches. So it reads every table once, and no later stream can delay its end.

use std::collections::BTreeMap;

/// A pass takes further streams until it has this many slots.
const PASS_SLOT_COUNT: usize = 1024;

/// A stream that waits for a pass.
pub trait Cursor {
    /// A leaf of its next table.
    fn position(&self) -> u64;
    fn slot_count(&self) -> usize;
}

/// Names a running pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PassId {
    pub is_live: bool,
    /// The least position of its streams.
    pub position: u64,
}

/// Streams by their positions.
type CursorMap<T> = BTreeMap<u64, Vec<T>>;

pub struct PassSchedule<T> {
    live: CursorMap<T>,
    sweep: CursorMap<T>,
    next_sweep: CursorMap<T>,
    running_passes: Vec<PassId>,
}

impl<T> Default for PassSchedule<T> {
    fn default() -> Self {
        Self {
            live: BTreeMap::new(),
            sweep: BTreeMap::new(),
            next_sweep: BTreeMap::new(),
            running_passes: Vec::new(),
        }
    }
}

/// In every method, `table_end` is the position after the newest table.
impl<T: Cursor> PassSchedule<T> {
    pub fn add_cursor(&mut self, cursor: T, table_end: u64) {
        let cursors = match cursor.position() >= table_end {
            true => &mut self.live,
            false => &mut self.next_sweep,
        };
        cursors.entry(cursor.position()).or_default().push(cursor);
    }

    /// Starts the next sweep, unless the last one is still running.
    pub fn start_sweep(&mut self) {
        if self.sweep.is_empty() && self.running_passes.iter().all(|pass| pass.is_live) {
            self.sweep = std::mem::take(&mut self.next_sweep);
        }
    }

    pub fn retain_cursors(&mut self, is_kept: impl Fn(&T) -> bool) {
        for map in [&mut self.live, &mut self.sweep, &mut self.next_sweep] {
            map.retain(|_, cursors| {
                cursors.retain(&is_kept);
                !cursors.is_empty()
            });
        }
    }

    /// Returns the next pass with its streams. `find_end` returns the end of a position's table, if
    /// that is built.
    pub fn start_pass(
        &mut self,
        find_end: impl Fn(u64) -> Option<u64>,
    ) -> Option<(PassId, Vec<T>)> {
        let find_table = |cursors: &CursorMap<T>| {
            let position = *cursors.keys().next()?;
            Some((position, find_end(position)?))
        };
        let (is_live, (position, end)) = match find_table(&self.live) {
            Some(table) => (true, table),
            None => (false, find_table(&self.sweep)?),
        };
        let map = match is_live {
            true => &mut self.live,
            false => &mut self.sweep,
        };
        let is_earlier = |pass: &PassId| !pass.is_live && find_end(pass.position) < Some(end);
        if !is_live && self.running_passes.iter().any(is_earlier) {
            let cursors = map.range(..end).flat_map(|(_, cursors)| cursors);
            if cursors.map(T::slot_count).sum::<usize>() < PASS_SLOT_COUNT {
                return None;
            }
        }
        let (mut cursors, mut slot_count) = (Vec::new(), 0);
        while slot_count < PASS_SLOT_COUNT
            && let Some(mut entry) = map.first_entry().filter(|entry| *entry.key() < end)
        {
            let cursor = entry.get_mut().pop().expect("no entry is empty");
            if entry.get().is_empty() {
                entry.remove();
            }
            slot_count += cursor.slot_count();
            cursors.push(cursor);
        }
        let pass = PassId { is_live, position };
        self.running_passes.push(pass);
        Some((pass, cursors))
    }

    /// `cursors` are the streams of `pass` that continue, at their new positions.
    pub fn finish_pass(&mut self, pass: PassId, cursors: Vec<T>, table_end: u64) {
        let index = self.running_passes.iter().position(|other| *other == pass);
        self.running_passes
            .swap_remove(index.expect("it is running"));
        for cursor in cursors {
            let map = match pass.is_live || cursor.position() >= table_end {
                true => &mut self.live,
                false => &mut self.sweep,
            };
            map.entry(cursor.position()).or_default().push(cursor);
        }
    }

    /// Returns the position before which all live streams have their answers.
    pub fn get_answered_position(&self, table_end: u64) -> u64 {
        let passes = self.running_passes.iter().filter(|pass| pass.is_live);
        (passes.map(|pass| pass.position))
            .chain(self.live.keys().next().copied())
            .fold(table_end, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each table has 10 leaves. The fields are the position and the slot count.
    impl Cursor for (u64, usize) {
        fn position(&self) -> u64 {
            self.0
        }

        fn slot_count(&self) -> usize {
            self.1
        }
    }

    /// Runs as many passes at once as the schedule allows. Returns the table index and the number of
    /// streams of each.
    fn run_round(schedule: &mut PassSchedule<(u64, usize)>, table_end: u64) -> Vec<(u64, usize)> {
        let find_end = |position| (position < table_end).then(|| position / 10 * 10 + 10);
        let passes = Vec::from_iter(std::iter::from_fn(|| schedule.start_pass(find_end)));
        Vec::from_iter(passes.into_iter().map(|(pass, mut cursors)| {
            let summary = (pass.position / 10, cursors.len());
            (cursors.iter_mut()).for_each(|cursor| cursor.0 = find_end(cursor.0).unwrap());
            schedule.finish_pass(pass, cursors, table_end);
            summary
        }))
    }

    #[test]
    fn sweep_reads_each_table_once_and_yields_to_live_streams() {
        let mut schedule = PassSchedule::default();
        for position in [3, 25, 17, 10, 30] {
            schedule.add_cursor((position, 1), 30);
        }
        assert_eq!(run_round(&mut schedule, 30), []);
        schedule.start_sweep();
        assert_eq!(run_round(&mut schedule, 30), [(0, 1)]);
        // A later stream waits for the next sweep, although it is the oldest.
        schedule.add_cursor((0, 1), 30);
        schedule.start_sweep();
        assert_eq!(schedule.get_answered_position(40), 30);
        assert_eq!(run_round(&mut schedule, 40), [(3, 1), (1, 3)]);
        assert_eq!(schedule.get_answered_position(40), 40);
        assert_eq!(run_round(&mut schedule, 40), [(2, 4)]);
        assert_eq!(run_round(&mut schedule, 40), [(3, 4)]);
        schedule.start_sweep();
        assert_eq!(run_round(&mut schedule, 50), [(4, 5), (0, 1)]);
    }

    #[test]
    fn full_passes_of_a_sweep_run_in_parallel() {
        let mut schedule = PassSchedule::default();
        for position in [0, 0, 0, 10, 10, 10, 20] {
            schedule.add_cursor((position, PASS_SLOT_COUNT / 2), 30);
        }
        schedule.start_sweep();
        assert_eq!(run_round(&mut schedule, 30), [(0, 2), (0, 1), (1, 2)]);
    }
}
