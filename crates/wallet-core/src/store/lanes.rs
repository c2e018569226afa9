//! The lanes of each payment id, and how many of their locks are spent.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::text::PaymentId;

use super::{Store, sql::Blob};
use crate::error::{Result, WalletError};

/// What the saved transactions of one payment id have established (rule LOCK-2).
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lanes {
    /// The first address key of each lane but lane 0, in ascending order.
    pub boundaries: Vec<u64>,
    /// The number of spent locks of each lane.
    pub sequences: Vec<u64>,
}

impl Lanes {
    /// Returns lanes without a spent lock.
    pub fn new(mut boundaries: Vec<u64>) -> Self {
        boundaries.sort_unstable();
        boundaries.dedup();
        Self {
            sequences: vec![0; boundaries.len() + 1],
            boundaries,
        }
    }

    pub fn lane_count(&self) -> usize {
        self.sequences.len()
    }

    pub fn find_lane(&self, address_key: u64) -> usize {
        self.boundaries
            .partition_point(|&boundary| boundary <= address_key)
    }

    /// Tells whether the id's first transaction is saved, which makes the boundaries permanent.
    pub fn is_open(&self) -> bool {
        self.sequences[0] > 0
    }
}

impl Store<'_> {
    pub fn read_lanes(&self, id: &PaymentId) -> Result<Lanes> {
        let sql = "SELECT lanes FROM payment_lanes WHERE id = ?1";
        match self
            .sql
            .query_first_row(sql, &[&Blob(id)], |row| row.get_blob::<Lanes>(0))?
        {
            None => Ok(Lanes::new(Vec::new())),
            Some(lanes) if lanes.lane_count() == lanes.boundaries.len() + 1 => Ok(lanes),
            Some(_) => Err(WalletError::Corrupt {
                detail: "the lanes of a payment id are inconsistent",
            }),
        }
    }

    pub fn write_lanes(&self, id: &PaymentId, lanes: &Lanes) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR REPLACE INTO payment_lanes VALUES (?1, ?2)",
            &[&Blob(id), &Blob(lanes)],
        )
    }
}
