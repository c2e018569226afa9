//! Rule TICK-1: divides the recent seals into ticks, in 3 phases.

use std::collections::VecDeque;

use shardnote_protocol::digest::Digest;

use super::{Result, TableError, source::SealedEpoch};
use crate::messages::TickCursor;

const TICKS_PER_EPOCH: u64 = 3;
/// The phases end their ticks in turn, so that one seal is the work of a third of the queries.
const PHASE_COUNT: u8 = 3;
/// A query starts at most this many epochs back, which covers a wallet's failover.
const MAX_BACKLOG_EPOCHS: u64 = 6;
const RETENTION_EPOCHS: u64 = MAX_BACKLOG_EPOCHS + 3;

/// The epochs of one tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TickRange {
    pub epoch: u64,
    pub(super) after_epoch: u64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct TickSeal {
    pub epoch: u64,
    pub digest: Digest,
    pub has_batches: bool,
    timestamp_ms: u64,
    /// The sum of the times between seals, each counted as at most one epoch.
    running_time_ms: u64,
    /// Whether the seal ends a tick, for each phase.
    ends_tick: [bool; PHASE_COUNT as usize],
}

/// One or more consecutive seals.
pub(super) struct TickSeals {
    epoch_ms: u64,
    seals: VecDeque<TickSeal>,
}

impl TickSeals {
    pub fn new(epoch_ms: u64) -> Self {
        let genesis = TickSeal {
            ends_tick: [true; _],
            ..TickSeal::default()
        };
        Self {
            epoch_ms,
            seals: [genesis].into(),
        }
    }

    pub fn newest(&self) -> TickSeal {
        self.seals[self.seals.len() - 1]
    }

    pub fn oldest_epoch(&self) -> u64 {
        self.seals[0].epoch
    }

    /// Appends `epoch`, and returns the ticks that have expired.
    pub fn append_epoch(&mut self, epoch: &SealedEpoch) -> Vec<TickRange> {
        let previous = self.newest();
        let is_consecutive = epoch.epoch == previous.epoch + 1;
        let get_tick_index = |timestamp_ms: u64, phase: usize| {
            let phase_count = u64::from(PHASE_COUNT);
            (timestamp_ms * TICKS_PER_EPOCH * phase_count / self.epoch_ms + phase as u64)
                / phase_count
        };
        let elapsed_ms = epoch.timestamp_ms.abs_diff(previous.timestamp_ms);
        let seal = TickSeal {
            epoch: epoch.epoch,
            digest: epoch.digest,
            has_batches: !epoch.batches.is_empty(),
            timestamp_ms: epoch.timestamp_ms,
            running_time_ms: previous.running_time_ms + elapsed_ms.clamp(1, self.epoch_ms),
            ends_tick: std::array::from_fn(|phase| {
                is_consecutive
                    && get_tick_index(epoch.timestamp_ms, phase)
                        != get_tick_index(previous.timestamp_ms, phase)
            }),
        };
        let mut expired_ticks = Vec::new();
        while let Some(oldest) = self.seals.pop_front_if(|oldest| {
            !is_consecutive
                || oldest.running_time_ms + RETENTION_EPOCHS * self.epoch_ms < seal.running_time_ms
        }) {
            let phases = (0..PHASE_COUNT).filter(|&phase| oldest.ends_tick[usize::from(phase)]);
            expired_ticks.extend(phases.filter_map(|phase| self.find_end(phase, oldest.epoch)));
        }
        self.seals.push_back(seal);
        expired_ticks
    }

    /// Returns where a query for the epochs after `after_epoch` starts. It takes the phase that repeats
    /// the fewest epochs; `rotation` decides among equal ones.
    pub fn select_cursor(&self, after_epoch: u64, rotation: u8) -> TickCursor {
        let min_time_ms =
            (self.newest().running_time_ms).saturating_sub(MAX_BACKLOG_EPOCHS * self.epoch_ms);
        let mut seals = self.seals.iter();
        let oldest = seals
            .find(|seal| seal.running_time_ms >= min_time_ms && seal.ends_tick.contains(&true));
        let after_epoch = after_epoch.max(oldest.map_or(0, |seal| seal.epoch));
        let cursors = (0..PHASE_COUNT).map(|offset| TickCursor {
            phase: (rotation % PHASE_COUNT + offset) % PHASE_COUNT,
            after_epoch,
        });
        let cursor = cursors.max_by_key(|&cursor| self.find_start(cursor));
        cursor.expect("PHASE_COUNT is positive")
    }

    /// Returns the tick that holds the epoch after `cursor`, or `None` if it has not ended.
    pub fn find_tick(&self, cursor: TickCursor) -> Result<Option<TickRange>> {
        let TickCursor { phase, after_epoch } = cursor;
        let start = self.find_start(cursor);
        Ok(self.find_end(phase, start.ok_or(TableError::UnknownTick { after_epoch })?))
    }

    pub fn list_seals(&self, TickRange { epoch, after_epoch }: TickRange) -> Result<Vec<TickSeal>> {
        if after_epoch < self.oldest_epoch() {
            return Err(TableError::UnknownTick { after_epoch });
        }
        let indexes = self.count_seals(after_epoch)..self.count_seals(epoch);
        Ok(self.seals.range(indexes).copied().collect())
    }

    fn count_seals(&self, last_epoch: u64) -> usize {
        self.seals.partition_point(|seal| seal.epoch <= last_epoch)
    }

    fn find_start(&self, TickCursor { phase, after_epoch }: TickCursor) -> Option<u64> {
        let mut seals = self.seals.range(..self.count_seals(after_epoch));
        let seal = seals.rfind(|seal| seal.ends_tick.get(usize::from(phase)) == Some(&true));
        Some(seal?.epoch)
    }

    fn find_end(&self, phase: u8, after_epoch: u64) -> Option<TickRange> {
        let mut seals = self.seals.range(self.count_seals(after_epoch)..);
        let epoch = seals.find(|seal| seal.ends_tick[usize::from(phase)])?.epoch;
        Some(TickRange { epoch, after_epoch })
    }
}
