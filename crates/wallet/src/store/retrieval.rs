//! A light wallet's schedule, its backlog, and the points at which a sync can start (rule LIGHT-4).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::params;
use shardnote_pir::Backlog;
use shardnote_protocol::{request::TAG_PERIOD_MS, tree::Frontier, witness::TreeKind};

use super::{Blob, Cursor, Store, get_blob};
use crate::{Schedule, error::Result};

/// The least time between two sync points. After a day, only the first of each day remains.
const MIN_SYNC_POINT_INTERVAL_MS: u64 = 60_000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetrievalState {
    pub schedule: Schedule,
    /// The number of applied retrievals, by which a sync detects a concurrent one.
    pub revision: u64,
    pub backlog: Option<Backlog>,
    /// The position of each output from the start of the backlog on that the wallet has applied,
    /// by its encoded commitment. A repeated row must not bring back a spent note.
    pub applied_outputs: BTreeMap<Vec<u8>, u64>,
}

impl Store<'_> {
    pub fn read_retrieval_state(&self) -> Result<RetrievalState> {
        let sql = "SELECT state FROM retrieval_state";
        Ok((self.query_first_row(sql, [], |row| get_blob(row, 0))?).unwrap_or_default())
    }

    pub fn write_retrieval_state(&self, state: &RetrievalState) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO retrieval_state (rowid, state) VALUES (1, ?1)";
        self.execute_statement(sql, [Blob(state)]).map(drop)
    }

    /// Records `cursor` before a retrieval moves it. The points depend only on the times of syncs.
    pub fn insert_sync_point(&self, cursor: &Cursor) -> Result<()> {
        let (timestamp_ms, frontier) = (
            cursor.timestamp_ms(),
            cursor.get_frontier(TreeKind::Receipt),
        );
        let inserted_count = self.execute_statement(
            "INSERT INTO sync_points SELECT ?1, ?2, ?3
             WHERE NOT EXISTS (SELECT 1 FROM sync_points WHERE timestamp_ms > ?1 - ?4)",
            params![
                timestamp_ms,
                frontier.leaf_count(),
                Blob(frontier),
                MIN_SYNC_POINT_INTERVAL_MS
            ],
        )?;
        if inserted_count > 0 {
            self.execute_statement(
                "DELETE FROM sync_points WHERE timestamp_ms < ?1 - ?2 AND timestamp_ms NOT IN
                     (SELECT MIN(timestamp_ms) FROM sync_points GROUP BY timestamp_ms / ?2)",
                [timestamp_ms, TAG_PERIOD_MS],
            )?;
        }
        Ok(())
    }

    /// Returns the receipt frontier of the oldest sync point from `min_timestamp_ms` on.
    pub fn find_sync_point(&self, min_timestamp_ms: u64) -> Result<Option<Frontier>> {
        self.query_first_row(
            "SELECT receipt_frontier FROM sync_points WHERE timestamp_ms >= ?1
             ORDER BY timestamp_ms LIMIT 1",
            [min_timestamp_ms],
            |row| get_blob(row, 0),
        )
    }

    /// Returns the timestamp of the newest sync point before the backlog, if there is a backlog.
    pub fn read_backlog_timestamp_ms(&self) -> Result<Option<u64>> {
        let Some(backlog) = self.read_retrieval_state()?.backlog else {
            return Ok(None);
        };
        self.query_first_row(
            "SELECT COALESCE(MAX(timestamp_ms), 0) FROM sync_points WHERE leaf_count <= ?1",
            [backlog.start],
            |row| row.get(0),
        )
    }
}
