//! A standing query: one request, and a reply for each table of the following ticks.

use std::cmp::Reverse;

use rand::CryptoRng;
use shardnote_protocol::tag::LookupKey;

use super::{Operators, QueryError, QueryKeys};
use crate::{
    messages::{StandingReply, StandingRequest, TickAnswer},
    table::xor_into,
    tick::{MAC_SIZE, SELECTION_SIZE, TickRecord, derive_row_indexes},
};

/// The wallet's side of one call of `StandingQuery`.
pub struct StandingQuery {
    keys: QueryKeys,
    slots: Vec<Option<LookupKey>>,
    table_number: (u64, Reverse<u16>),
    read_epoch: u64,
}

/// What a standing query has read from one table.
#[derive(Debug, PartialEq, Eq)]
pub struct Tick {
    /// No output of the table was sealed after this epoch.
    pub epoch: u64,
    /// One for each slot.
    pub records: Vec<Option<TickRecord>>,
    /// Whether every slot without a key has only zeros, or `None` if the table is empty. A wallet
    /// must ignore it, because a reaction would show which of its slots are unused.
    pub are_empty_slots_zero: Option<bool>,
}

impl StandingQuery {
    /// Rule LIGHT-1: creates the query for the outputs that are sealed after `after_epoch` under the
    /// keys of `slots`, of which there are 1 to [`crate::MAX_STANDING_SLOT_COUNT`].
    pub fn new(
        operators: &Operators,
        slots: Vec<Option<LookupKey>>,
        after_epoch: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, StandingRequest), QueryError> {
        let (keys, peers) = operators.generate_keys(rng)?;
        let mut explicit_share = vec![0; slots.len() * SELECTION_SIZE];
        for (selection, key) in explicit_share.chunks_mut(SELECTION_SIZE).zip(&slots) {
            for row_index in key.iter().flat_map(derive_row_indexes) {
                selection[row_index / 8] ^= 1 << (row_index % 8);
            }
        }
        for key in &keys {
            xor_into(
                &mut explicit_share,
                &key.expand_tick_selections(slots.len()),
            );
        }
        let query = Self {
            keys,
            slots,
            table_number: (after_epoch, Reverse(0)),
            read_epoch: after_epoch,
        };
        let request = StandingRequest {
            after_epoch,
            explicit_share,
            peers,
        };
        Ok((query, request))
    }

    /// Returns the `after_epoch` of a query that continues this one.
    pub fn read_epoch(&self) -> u64 {
        self.read_epoch
    }

    /// Rule TICK-3: no error depends on a lookup key. Returns `None` for a heartbeat.
    pub fn accept_reply(&mut self, reply: StandingReply) -> Result<Option<Tick>, QueryError> {
        let Some(TickAnswer { header, mut bytes }) = reply? else {
            return Ok(None);
        };
        for key in &self.keys {
            key.apply_tick_mask(self.slots.len(), &header, &mut bytes);
        }
        let records = (bytes.strip_prefix(&[0; MAC_SIZE]))
            .filter(|_| header.table_number() > self.table_number)
            .ok_or(QueryError::InvalidReply)?;
        self.table_number = header.table_number();
        if header.remaining_table_count == 0 {
            self.read_epoch = header.epoch;
        }
        let slots = self.slots.iter().enumerate().map(|(index, key)| {
            let record_size = records.len() / self.slots.len();
            (key, &records[index * record_size..][..record_size])
        });
        let mut empty_slots = slots.clone().filter(|(key, _)| key.is_none());
        Ok(Some(Tick {
            epoch: header.epoch,
            are_empty_slots_zero: (!records.is_empty())
                .then(|| empty_slots.all(|(_, record)| record.iter().all(|&byte| byte == 0))),
            records: slots
                .map(|(key, record)| header.open_record(key.as_ref()?, record))
                .collect(),
        }))
    }
}
