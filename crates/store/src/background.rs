//! The store's background threads, and the pacing that keeps them out of the way of consensus.
//!
//! They run at the normal priority. A thread of a lower priority could be preempted while it holds
//! fjall's version lock, which every read needs. `journal/store.md` has the measurements.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

/// How long a thread works between two pauses.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// The pause that limits a thread to 6% of a core.
pub(crate) const FULL_PAUSE: Duration = Duration::from_millis(8);
/// The entries between two reads of the clock.
const CLOCK_INTERVAL: u64 = 128;

/// Threads that are stopped and joined on drop.
#[derive(Default)]
pub(crate) struct BackgroundThreads {
    is_stopping: Arc<AtomicBool>,
    handles: Mutex<Vec<JoinHandle<()>>>,
}

impl BackgroundThreads {
    /// Runs `job` on a new thread. It must return once its pacer reports [`Stopped`].
    ///
    /// While no core is idle, the thread takes up to `max_pause_count` pauses in a row, each twice
    /// as long as the previous one.
    pub fn spawn_thread(
        &self,
        name: &str,
        max_pause_count: u32,
        job: impl FnOnce(Pacer) + Send + 'static,
    ) -> io::Result<()> {
        let pacer = Pacer {
            is_stopping: self.is_stopping.clone(),
            core_count: thread::available_parallelism().map_or(1, usize::from),
            max_pause_count,
            slice_start: Instant::now(),
            entry_count: 0,
        };
        let handle = (thread::Builder::new().name(name.to_owned())).spawn(|| job(pacer))?;
        let mut handles = self.lock_handles();
        handles.retain(|handle| !handle.is_finished());
        handles.push(handle);
        Ok(())
    }

    /// Ends the current pause of each thread.
    pub fn wake_threads(&self) {
        (self.lock_handles().iter()).for_each(|handle| handle.thread().unpark());
    }

    fn lock_handles(&self) -> MutexGuard<'_, Vec<JoinHandle<()>>> {
        (self.handles.lock()).expect("no thread panics while it holds the handles")
    }
}

impl Drop for BackgroundThreads {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.wake_threads();
        for handle in self.lock_handles().drain(..) {
            handle.join().ok();
        }
    }
}

/// The store is closing.
pub(crate) struct Stopped;

/// Divides a thread's work into short time slices, and prefers to start them on an idle core.
#[derive(Clone)]
pub(crate) struct Pacer {
    is_stopping: Arc<AtomicBool>,
    core_count: usize,
    max_pause_count: u32,
    slice_start: Instant,
    entry_count: u64,
}

impl Pacer {
    /// Counts one processed entry, and pauses for `get_pause()` or longer if the time slice is over.
    pub fn record_entry(&mut self, get_pause: impl FnOnce() -> Duration) -> Result<(), Stopped> {
        self.entry_count += 1;
        if !self.entry_count.is_multiple_of(CLOCK_INTERVAL)
            || self.slice_start.elapsed() < TIME_SLICE
        {
            return Ok(());
        }
        let pause = get_pause();
        for pause_index in 0..self.max_pause_count {
            self.pause_for(pause * (1 << pause_index))?;
            if pause.is_zero() || self.has_idle_core() {
                break;
            }
        }
        Ok(())
    }

    /// Sleeps for at most `duration`, and starts a time slice.
    pub fn pause_for(&mut self, duration: Duration) -> Result<(), Stopped> {
        if !duration.is_zero() {
            thread::park_timeout(duration);
        }
        self.slice_start = Instant::now();
        match self.is_stopping.load(Ordering::Relaxed) {
            true => Err(Stopped),
            false => Ok(()),
        }
    }

    /// Whether every runnable thread of the machine, this one included, has a core.
    fn has_idle_core(&self) -> bool {
        (fs::read_to_string("/proc/loadavg").ok())
            .and_then(|text| parse_runnable_count(&text))
            .is_some_and(|runnable_count| runnable_count <= self.core_count)
    }
}

fn parse_runnable_count(loadavg: &str) -> Option<usize> {
    loadavg.split(' ').nth(3)?.split_once('/')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_runnable_count() {
        assert_eq!(parse_runnable_count("0.20 0.18 0.12 3/80 11206\n"), Some(3));
        assert_eq!(parse_runnable_count(""), None);
    }

    #[test]
    fn drop_ends_a_long_pause() {
        let (threads, (sender, receiver)) =
            (BackgroundThreads::default(), std::sync::mpsc::channel());
        let job = move |mut pacer: Pacer| {
            while pacer.record_entry(|| Duration::from_secs(3600)).is_ok() {}
            sender.send(()).unwrap();
        };
        threads.spawn_thread("test", 1, job).unwrap();
        drop(threads);
        assert_eq!(receiver.try_recv(), Ok(()));
    }
}
