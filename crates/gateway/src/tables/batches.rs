//! Decides which jobs share a pass, and when that starts.
//!
//! Reading the rows costs a pass as much as 100 jobs do. So the passes over one set of rows keep an
//! interval, and the jobs that arrive meanwhile share the next. An idle process answers at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardnote_pir::operator::MAX_BATCH_JOB_COUNT;
use tokio::time::Instant;

/// The interval of passes over one byte.
const BASE_INTERVAL: Duration = Duration::from_nanos(6400);

/// Returns the least time between the starts of two passes over `byte_count` bytes: 0.3 s for the notes of a
/// normal day, and 0.06 s for its tags. For a given sum of a sync's delays, square roots read the fewest bytes.
pub fn get_pass_interval(byte_count: usize) -> Duration {
    BASE_INTERVAL.mul_f64(
        f64::from(!shardnote_pir::operator::is_disabled("interval")) * (byte_count as f64).sqrt(),
    )
}

/// Groups jobs with equal keys into batches, in the order of their first jobs.
pub struct BatchQueue<K, T> {
    waiting: VecDeque<Batch<K, T>>,
    /// The keys whose last pass runs, or has started less than its interval ago.
    last_passes: BTreeMap<K, LastPass>,
}

pub struct Batch<K, T> {
    pub key: K,
    /// The bytes of the first job's rows.
    pub byte_count: usize,
    pub jobs: Vec<T>,
}

struct LastPass {
    is_running: bool,
    next_start_time: Instant,
}

impl<K, T> Default for BatchQueue<K, T> {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            last_passes: BTreeMap::new(),
        }
    }
}

impl<K: Copy + Ord, T> BatchQueue<K, T> {
    /// Returns whether the job has started or filled a batch, which can change [`Self::start_batch`].
    pub fn push_job(&mut self, key: K, byte_count: usize, job: T) -> bool {
        match self.waiting.iter_mut().rfind(|batch| batch.key == key) {
            Some(Batch { jobs, .. }) if jobs.len() < MAX_BATCH_JOB_COUNT => {
                jobs.push(job);
                jobs.len() == MAX_BATCH_JOB_COUNT
            }
            _ => {
                let jobs = vec![job];
                self.waiting.push_back(Batch {
                    key,
                    byte_count,
                    jobs,
                });
                true
            }
        }
    }

    /// Returns the oldest batch that is full, or whose key has no recent pass. Otherwise returns when the
    /// next interval of a waiting batch ends.
    pub fn start_batch(&mut self, now: Instant) -> Result<Batch<K, T>, Option<Instant>> {
        (self.last_passes).retain(|_, pass| pass.is_running || pass.next_start_time > now);
        let index = self.waiting.iter().position(|batch| {
            batch.jobs.len() == MAX_BATCH_JOB_COUNT || !self.last_passes.contains_key(&batch.key)
        });
        let Some(batch) = index.and_then(|index| self.waiting.remove(index)) else {
            let passes = (self.waiting.iter()).map(|batch| &self.last_passes[&batch.key]);
            let ended_passes = passes.filter(|pass| !pass.is_running);
            return Err(ended_passes.map(|pass| pass.next_start_time).min());
        };
        let pass = LastPass {
            is_running: true,
            next_start_time: now + get_pass_interval(batch.byte_count),
        };
        self.last_passes.insert(batch.key, pass);
        Ok(batch)
    }

    /// Any batch that ends lets the next one start, so no job waits behind a series of full batches.
    pub fn finish_batch(&mut self, key: K) {
        (self.last_passes.entry(key)).and_modify(|pass| pass.is_running = false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_batch(
        queue: &mut BatchQueue<char, ()>,
        now: Instant,
    ) -> Result<(char, usize), Option<Instant>> {
        (queue.start_batch(now)).map(|batch| (batch.key, batch.jobs.len()))
    }

    #[test]
    fn jobs_wait_for_the_running_pass_of_their_key_unless_they_fill_a_batch() {
        let (mut queue, now) = (BatchQueue::default(), Instant::now());
        queue.push_job('a', 0, ());
        assert_eq!(start_batch(&mut queue, now), Ok(('a', 1)));
        (['a', 'b', 'a'].into_iter()).for_each(|key| _ = queue.push_job(key, 0, ()));
        assert_eq!(start_batch(&mut queue, now), Ok(('b', 1)));
        assert_eq!(start_batch(&mut queue, now), Err(None));
        (0..MAX_BATCH_JOB_COUNT).for_each(|_| _ = queue.push_job('a', 0, ()));
        assert_eq!(start_batch(&mut queue, now), Ok(('a', MAX_BATCH_JOB_COUNT)));
        assert_eq!(start_batch(&mut queue, now), Err(None));
        queue.finish_batch('a');
        assert_eq!(start_batch(&mut queue, now), Ok(('a', 2)));
    }

    #[test]
    fn passes_of_one_key_keep_their_interval_and_the_first_starts_at_once() {
        const BYTE_COUNT: usize = 1 << 31;
        let (mut queue, now) = (BatchQueue::default(), Instant::now());
        let due_time = now + get_pass_interval(BYTE_COUNT);
        queue.push_job('a', BYTE_COUNT, ());
        assert_eq!(start_batch(&mut queue, now), Ok(('a', 1)));
        queue.finish_batch('a');
        (['a', 'b', 'a'].into_iter()).for_each(|key| _ = queue.push_job(key, BYTE_COUNT, ()));
        assert_eq!(start_batch(&mut queue, now), Ok(('b', 1)));
        assert_eq!(start_batch(&mut queue, now), Err(Some(due_time)));
        assert_eq!(start_batch(&mut queue, due_time), Ok(('a', 2)));
    }
}
