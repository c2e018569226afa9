//! Decides which streams of answers share the next pass over a record table.
//!
//! A stream is *live* once it has reached the newest table or the other live streams. Live streams always
//! go first, and the others catch up in *sweeps*. A sweep starts at its oldest table, and takes along each
//! stream whose table it reaches, so it reads every table once. New waits have a sweep of their own. If
//! they waited behind old streams, they would time out and return as old streams.

use std::collections::BTreeMap;

/// A pass has at most this many slots, which the kernel takes 512 at a time.
const PASS_SLOT_COUNT: usize = 1024;
/// A stream that is more tables behind is old.
const MAX_RECENT_TABLE_COUNT: usize = 3;
/// Reading a table costs as much as 120 slots. So the next sweep waits for one call of
/// [`PassSchedule::start_sweeps`] for this many passes of the last one, and for at most 3.
const PASSES_PER_START: usize = 10;
const MAX_PASS_DEBT: usize = 3 * PASSES_PER_START;

/// A stream that waits for a pass.
pub trait Cursor {
    /// A leaf of its next table.
    fn position(&self) -> u64;
    /// At most [`PASS_SLOT_COUNT`].
    fn slot_count(&self) -> usize;
}

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamClass {
    Live,
    Recent,
    Old,
}

/// Names a running pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PassId {
    pub class: StreamClass,
    /// The least position of its streams.
    pub position: u64,
}

/// The streams of one class, by their positions.
struct ClassQueue<T> {
    cursors: BTreeMap<u64, Vec<T>>,
    next_sweep: BTreeMap<u64, Vec<T>>,
    running_positions: Vec<u64>,
    pass_debt: usize,
}

pub struct PassSchedule<T>([ClassQueue<T>; 3]);

impl<T> Default for PassSchedule<T> {
    fn default() -> Self {
        Self(std::array::from_fn(|_| ClassQueue {
            cursors: BTreeMap::new(),
            next_sweep: BTreeMap::new(),
            running_positions: Vec::new(),
            pass_debt: 0,
        }))
    }
}

/// In every method, `find_end` returns the end of a position's table, if that is built.
impl<T: Cursor> PassSchedule<T> {
    pub fn add_cursor(&mut self, cursor: T, find_end: impl Fn(u64) -> Option<u64>) {
        let position = cursor.position();
        let ends = std::iter::successors(find_end(position), |&end| find_end(end));
        let live_position = self.0[StreamClass::Live as usize].get_min_position();
        let class = match ends.take(MAX_RECENT_TABLE_COUNT + 1).count() {
            _ if live_position.is_some_and(|live| live <= position) => StreamClass::Live,
            0 => StreamClass::Live,
            1..=MAX_RECENT_TABLE_COUNT => StreamClass::Recent,
            _ => StreamClass::Old,
        };
        let queue = &mut self.0[class as usize];
        let is_ahead = queue.get_min_position().is_some_and(|min| min <= position);
        let map = match class == StreamClass::Live || is_ahead {
            true => &mut queue.cursors,
            false => &mut queue.next_sweep,
        };
        map.entry(position).or_default().push(cursor);
    }

    /// Starts the next sweep of each class whose last one has ended.
    pub fn start_sweeps(&mut self) {
        for queue in &mut self.0 {
            queue.pass_debt = queue.pass_debt.saturating_sub(PASSES_PER_START);
            if queue.pass_debt == 0 && queue.get_min_position().is_none() {
                queue.cursors = std::mem::take(&mut queue.next_sweep);
            }
        }
    }

    pub fn retain_cursors(&mut self, is_kept: impl Fn(&T) -> bool) {
        for queue in &mut self.0 {
            for map in [&mut queue.cursors, &mut queue.next_sweep] {
                map.retain(|_, cursors| {
                    cursors.retain(&is_kept);
                    !cursors.is_empty()
                });
            }
        }
    }

    /// Returns the next pass with its streams, which are live unless `may_catch_up` is set.
    pub fn start_pass(
        &mut self,
        may_catch_up: bool,
        find_end: impl Fn(u64) -> Option<u64>,
    ) -> Option<(PassId, Vec<T>)> {
        let classes = [StreamClass::Live, StreamClass::Recent, StreamClass::Old];
        (classes.into_iter())
            .filter(|&class| may_catch_up || class == StreamClass::Live)
            .find_map(|class| self.0[class as usize].start_pass(class, &find_end))
    }

    /// `cursors` are the streams of `pass` that continue, at their new positions.
    pub fn finish_pass(
        &mut self,
        pass: PassId,
        cursors: Vec<T>,
        find_end: impl Fn(u64) -> Option<u64>,
    ) {
        let positions = &mut self.0[pass.class as usize].running_positions;
        let index = positions.iter().position(|&other| other == pass.position);
        positions.swap_remove(index.expect("the pass is running"));
        for cursor in cursors {
            let class = find_end(cursor.position()).map_or(StreamClass::Live, |_| pass.class);
            let map = &mut self.0[class as usize].cursors;
            map.entry(cursor.position()).or_default().push(cursor);
        }
    }

    /// Returns the position before which all live streams have their answers.
    pub fn get_answered_position(&self, table_end: u64) -> u64 {
        let position = self.0[StreamClass::Live as usize].get_min_position();
        position.map_or(table_end, |position| position.min(table_end))
    }
}

impl<T: Cursor> ClassQueue<T> {
    fn get_min_position(&self) -> Option<u64> {
        (self
            .running_positions
            .iter()
            .chain(self.cursors.keys().next())
            .copied())
        .min()
    }

    fn start_pass(
        &mut self,
        class: StreamClass,
        find_end: impl Fn(u64) -> Option<u64>,
    ) -> Option<(PassId, Vec<T>)> {
        let position = *self.cursors.keys().next()?;
        let end = find_end(position)?;
        // The streams of a pass over an earlier table can share this one.
        let is_earlier = |&other: &u64| find_end(other) < Some(end);
        if class != StreamClass::Live && self.running_positions.iter().any(is_earlier) {
            let cursors = self.cursors.range(..end).flat_map(|(_, cursors)| cursors);
            if cursors.map(T::slot_count).sum::<usize>() < PASS_SLOT_COUNT {
                return None;
            }
        }
        let (mut cursors, mut slot_count) = (Vec::new(), 0);
        while let Some(mut entry) = self
            .cursors
            .first_entry()
            .filter(|entry| *entry.key() < end || *entry.key() == position)
            && let Some(cursor) = (entry.get_mut())
                .pop_if(|cursor| slot_count + cursor.slot_count() <= PASS_SLOT_COUNT)
        {
            if entry.get().is_empty() {
                entry.remove();
            }
            slot_count += cursor.slot_count();
            cursors.push(cursor);
        }
        self.running_positions.push(position);
        self.pass_debt = MAX_PASS_DEBT.min(self.pass_debt + 1);
        Some((PassId { class, position }, cursors))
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

    fn create_finder(table_end: u64) -> impl Fn(u64) -> Option<u64> + Copy {
        move |position| (position < table_end).then(|| position / 10 * 10 + 10)
    }

    /// Runs as many passes at once as the schedule allows. Returns the table index and the number of
    /// streams of each.
    fn run_round(schedule: &mut PassSchedule<(u64, usize)>, table_end: u64) -> Vec<(u64, usize)> {
        let find_end = create_finder(table_end);
        let passes = Vec::from_iter(std::iter::from_fn(|| schedule.start_pass(true, find_end)));
        Vec::from_iter(passes.into_iter().map(|(pass, mut cursors)| {
            let summary = (pass.position / 10, cursors.len());
            (cursors.iter_mut()).for_each(|cursor| cursor.0 = find_end(cursor.0).unwrap());
            schedule.finish_pass(pass, cursors, find_end);
            summary
        }))
    }

    #[test]
    fn sweep_reads_each_table_once_and_delays_no_live_or_recent_stream() {
        let mut schedule = PassSchedule::default();
        for position in [3, 25, 17, 10, 95, 100] {
            schedule.add_cursor((position, 1), create_finder(100));
        }
        assert_eq!(run_round(&mut schedule, 100), []);
        schedule.start_sweeps();
        assert_eq!(run_round(&mut schedule, 100), [(9, 1), (0, 1)]);
        // Only a stream that the sweep has passed waits for the next one.
        for position in [0, 30] {
            schedule.add_cursor((position, 1), create_finder(100));
        }
        schedule.start_sweeps();
        assert_eq!(schedule.get_answered_position(110), 100);
        assert_eq!(run_round(&mut schedule, 110), [(10, 2), (1, 3)]);
        assert_eq!(schedule.get_answered_position(110), 110);
        assert_eq!(run_round(&mut schedule, 110), [(2, 4)]);
        for table_index in 3..20 {
            assert_eq!(run_round(&mut schedule, 200).pop(), Some((table_index, 5)));
        }
        for expected in [None, Some((0, 1))] {
            schedule.start_sweeps();
            assert_eq!(run_round(&mut schedule, 200).pop(), expected);
        }
    }

    #[test]
    fn stream_ahead_of_late_live_streams_shares_their_passes() {
        let mut schedule = PassSchedule::default();
        schedule.add_cursor((0, 1), create_finder(0));
        schedule.add_cursor((15, 1), create_finder(100));
        assert_eq!(run_round(&mut schedule, 100), [(0, 1), (1, 1)]);
        assert_eq!(run_round(&mut schedule, 100), [(1, 1), (2, 1)]);
    }

    #[test]
    fn full_passes_of_a_sweep_run_in_parallel() {
        let mut schedule = PassSchedule::default();
        for position in [0, 0, 0, 10, 10, 10, 20] {
            schedule.add_cursor((position, PASS_SLOT_COUNT / 2), create_finder(30));
        }
        schedule.start_sweeps();
        assert_eq!(run_round(&mut schedule, 30), [(0, 2), (0, 1), (1, 2)]);
    }
}
