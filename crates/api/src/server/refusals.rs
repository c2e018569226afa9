//! Counts and logs the refusals of every limit.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A limit is logged at most once in this time for each owner.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

/// The refusals of a server or a queue, by limit and owner.
#[derive(Debug, Default)]
pub struct RefusalLog(Mutex<BTreeMap<(&'static str, String), Record>>);

#[derive(Debug, Default)]
struct Record {
    refusal_count: u64,
    log_time: Option<Instant>,
}

impl RefusalLog {
    /// Records that `limit` has refused something of `owner`, which names an operator, a peer or a
    /// class of clients. It must never hold a client's address.
    pub fn record_refusal(&self, limit: &'static str, owner: impl Display) {
        let mut records = self.0.lock().expect("no update panics");
        let record = records.entry((limit, owner.to_string())).or_default();
        record.refusal_count += 1;
        if (record.log_time).is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            record.log_time = Some(Instant::now());
            let refusal_count = record.refusal_count;
            drop(records);
            tracing::warn!(%limit, %owner, refusal_count, "a limit is reached");
        }
    }

    /// Returns each limit and owner with its number of refusals since the start.
    pub fn list_counts(&self) -> Vec<(&'static str, String, u64)> {
        let records = self.0.lock().expect("no update panics");
        (records.iter())
            .map(|((limit, owner), record)| (*limit, owner.clone(), record.refusal_count))
            .collect()
    }
}
