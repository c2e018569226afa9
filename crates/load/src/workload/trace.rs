//! Replays a CSV trace. A row waits until its sender's notes cover it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;
use shardnote_protocol::{chain::ShardId, transaction::Shape};

use super::{
    Members,
    holdings::Holdings,
    job::{Job, Payment, Purpose, compute_cost, count_transactions},
    members::{FUNDER_BALANCE, MAX_MEMBER_INDEX},
};

/// The most that the amounts of one file may sum to, which leaves the funders enough for fees.
const MAX_TOTAL: u64 = FUNDER_BALANCE / 2;

/// One payment. Consecutive rows with one offset and sender are a payroll run.
#[derive(Clone, Copy, PartialEq, Eq, serde::Deserialize)]
pub struct TraceRow {
    pub offset_ms: u64,
    pub sender: u64,
    pub recipient: u64,
    /// In minor units.
    pub amount: u64,
}

/// Payments to replay.
pub struct Trace {
    /// Sorted by offset.
    pub rows: Vec<TraceRow>,
    /// By member. Without them, each row or payroll run gets an opening note that covers it.
    pub opening_balances: Option<BTreeMap<u64, u64>>,
}

/// Why a trace or balances file cannot be replayed.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: csv::Error },
    #[error("{path}, line {line_number}: {cause}")]
    Row {
        path: PathBuf,
        line_number: u64,
        cause: String,
    },
}

/// Passes each row to `add_row`, which returns its amount. A header line is optional.
fn read_rows<T: DeserializeOwned>(
    path: &Path,
    columns: &[&str],
    mut add_row: impl FnMut(T) -> Result<u64, String>,
) -> Result<(), TraceError> {
    let to_read_error = |cause| TraceError::Read {
        path: path.into(),
        cause,
    };
    let mut builder = csv::ReaderBuilder::new();
    let builder = (builder.has_headers(false).flexible(true)).trim(csv::Trim::All);
    let mut reader = builder.from_path(path).map_err(to_read_error)?;
    let mut total = 0u64;
    for (index, record) in reader.records().enumerate() {
        let record = record.map_err(to_read_error)?;
        if index == 0 && record == *columns {
            continue;
        }
        let to_row_error = |cause| TraceError::Row {
            path: path.into(),
            line_number: record.position().map_or(0, csv::Position::line),
            cause,
        };
        let row = (record.deserialize(None).ok())
            .filter(|_| record.len() == columns.len())
            .ok_or_else(|| format!("expected the non-negative integers {}", columns.join(",")));
        total = total.saturating_add(row.and_then(&mut add_row).map_err(to_row_error)?);
        if total > MAX_TOTAL {
            return Err(to_row_error(format!(
                "the amounts sum to more than {MAX_TOTAL}"
            )));
        }
    }
    Ok(())
}

fn check_member(member: u64) -> Result<(), String> {
    match member {
        0..=MAX_MEMBER_INDEX => Ok(()),
        _ => Err(format!("member={member} is above {MAX_MEMBER_INDEX}")),
    }
}

impl Trace {
    /// Reads `offset_ms,sender,recipient,amount` rows, and `member,opening_balance` rows.
    pub fn read(trace_path: &Path, balances_path: Option<&Path>) -> Result<Self, TraceError> {
        let mut rows = Vec::<TraceRow>::new();
        let columns = ["offset_ms", "sender", "recipient", "amount"];
        read_rows(trace_path, &columns, |row: TraceRow| {
            check_member(row.sender.max(row.recipient))?;
            if rows
                .last()
                .is_some_and(|last| last.offset_ms > row.offset_ms)
            {
                return Err(format!(
                    "offset_ms={} is less than the previous one",
                    row.offset_ms
                ));
            }
            if row.amount == 0 {
                return Err("the amount is 0".into());
            }
            rows.push(row);
            Ok(row.amount)
        })?;
        let mut balances = BTreeMap::new();
        if let Some(path) = balances_path {
            read_rows(path, &["member", "opening_balance"], |(member, balance)| {
                check_member(member)?;
                match balances.insert(member, balance) {
                    None => Ok(balance),
                    Some(_) => Err(format!("member={member} is repeated")),
                }
            })?;
        }
        Ok(Self {
            rows,
            opening_balances: balances_path.map(|_| balances),
        })
    }
}

pub(super) struct TraceSource {
    members: Members,
    fee: u64,
    future_rows: VecDeque<TraceRow>,
    opening_payments: BTreeMap<ShardId, Vec<Payment>>,
    /// For each sender, the rows that are due and unpaid.
    waiting_rows: BTreeMap<u64, VecDeque<TraceRow>>,
    /// The senders that have a new row or a new note.
    changed_senders: BTreeSet<u64>,
    /// For each planned row, how long it waited for funds.
    pub waits_ms: Vec<u32>,
}

fn to_payments<'a>(rows: impl IntoIterator<Item = &'a TraceRow>) -> Vec<Payment> {
    let rows = rows.into_iter();
    rows.map(|row| Payment::to_member(row.recipient, row.amount))
        .collect()
}

impl TraceSource {
    /// Keeps the rows of `owned_shards`. A member who never sends needs no opening note.
    pub fn new(mut trace: Trace, members: Members, owned_shards: &[ShardId], fee: u64) -> Self {
        (trace.rows).retain(|row| owned_shards.contains(&members.get_shard(row.sender)));
        let senders: BTreeSet<_> = trace.rows.iter().map(|row| row.sender).collect();
        let opening_notes: Vec<_> = match trace.opening_balances {
            Some(balances) => (balances.into_iter())
                .filter(|(member, balance)| *balance > 0 && senders.contains(member))
                .collect(),
            None => (trace.rows)
                .chunk_by(|a, b| (a.offset_ms, a.sender) == (b.offset_ms, b.sender))
                .map(|run| (run[0].sender, compute_cost(&to_payments(run), fee)))
                .collect(),
        };
        let mut opening_payments = BTreeMap::<_, Vec<_>>::new();
        for (member, value) in opening_notes {
            let payments = opening_payments.entry(members.get_shard(member));
            payments
                .or_default()
                .push(Payment::to_member(member, value));
        }
        Self {
            members,
            fee,
            future_rows: trace.rows.into(),
            opening_payments,
            waiting_rows: senders
                .into_iter()
                .map(|sender| (sender, VecDeque::new()))
                .collect(),
            changed_senders: BTreeSet::new(),
            waits_ms: Vec::new(),
        }
    }

    pub fn take_opening_payments(&mut self, shard: ShardId) -> Vec<Payment> {
        self.opening_payments.remove(&shard).unwrap_or_default()
    }

    /// Returns whether `member` may spend a new note.
    pub fn admit_note(&mut self, member: u64) -> bool {
        let is_sender = self.waiting_rows.contains_key(&member);
        if is_sender {
            self.changed_senders.insert(member);
        }
        is_sender
    }

    /// Tells whether only a new note could cause another job.
    pub fn is_finished(&self) -> bool {
        self.future_rows.is_empty() && self.changed_senders.is_empty()
    }

    /// Returns the offset, source and destination of each row that was never planned.
    pub fn list_unpaid_rows(&self) -> impl Iterator<Item = (u64, ShardId, ShardId)> {
        let rows = self
            .waiting_rows
            .values()
            .flatten()
            .chain(&self.future_rows);
        rows.map(|row| {
            let [source, destination] =
                [row.sender, row.recipient].map(|member| self.members.get_shard(member));
            (row.offset_ms, source, destination)
        })
    }

    pub fn take_jobs(&mut self, elapsed_ms: u64, holdings: &mut Holdings) -> Vec<Job> {
        while let Some(row) = (self.future_rows).pop_front_if(|row| row.offset_ms <= elapsed_ms) {
            (self.waiting_rows.entry(row.sender).or_default()).push_back(row);
            self.changed_senders.insert(row.sender);
        }
        let mut jobs = Vec::new();
        for sender in std::mem::take(&mut self.changed_senders) {
            while let Some(job) = self.pay_rows(sender, elapsed_ms, holdings) {
                jobs.push(job);
            }
            jobs.extend(self.sweep_notes(sender, holdings));
        }
        jobs
    }

    /// Pays as many of the sender's waiting rows together as two notes cover.
    fn pay_rows(&mut self, sender: u64, elapsed_ms: u64, holdings: &mut Holdings) -> Option<Job> {
        let input_count = Shape::Pay.input_count();
        let available: u64 = holdings.list_values(sender).take(input_count).sum();
        let rows = self.waiting_rows.get_mut(&sender)?;
        let mut total = 0;
        let affordable_rows = rows.iter().zip(1..).take_while(|(row, row_count)| {
            total += row.amount;
            total + self.fee * count_transactions(*row_count) <= available
        });
        let (_, row_count) = affordable_rows.last()?;
        let payments = to_payments(rows.range(..row_count));
        let waits_ms = rows
            .drain(..row_count)
            .map(|row| elapsed_ms - row.offset_ms);
        self.waits_ms.extend(waits_ms.map(|wait_ms| wait_ms as u32));
        let inputs = match holdings.take_best_fit(sender, compute_cost(&payments, self.fee)) {
            Some(held) => vec![held],
            None => holdings.take_largest(sender, input_count),
        };
        Some(Job::new(sender, inputs, payments, Purpose::Rows))
    }

    /// Merges the sender's notes if together they cover the first waiting row.
    fn sweep_notes(&self, sender: u64, holdings: &mut Holdings) -> Vec<Job> {
        let Some(row) = self.waiting_rows.get(&sender).and_then(VecDeque::front) else {
            return Vec::new();
        };
        let input_count = Shape::Sweep.input_count();
        // All rounds of sweeps together take one fee for every 7 notes that they remove.
        let mut total = 0;
        let values = holdings
            .list_values(sender)
            .take_while(|value| *value > self.fee);
        let note_count = values.zip(1usize..).find_map(|(value, note_count)| {
            total += value;
            let fee_count = 1 + (note_count - 1).div_ceil(input_count - 1) as u64;
            (total >= row.amount + self.fee * fee_count).then_some(note_count)
        });
        let note_count = note_count.unwrap_or(0);
        let sweep_count = match note_count {
            0 | 1 => 0,
            _ => (note_count / input_count).max(1),
        };
        let sweeps = (0..sweep_count).map(|_| {
            let inputs = holdings.take_largest(sender, input_count.min(note_count));
            Job::new(sender, inputs, Vec::new(), Purpose::Rows)
        });
        sweeps.collect()
    }
}
