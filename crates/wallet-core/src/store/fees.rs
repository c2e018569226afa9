//! The fee income of a shard's treasury. A row for each block would add 860,000 rows a day at the peak.

use shardnote_protocol::header::Header;

use super::Store;
use crate::error::Result;

const DAY_MS: u64 = 86_400_000;

/// The fees of one UTC day.
pub struct FeeIncome {
    pub day: u64,
    pub amount: u64,
    /// Of the day's last block with a fee.
    pub height: u64,
    pub timestamp_ms: u64,
}

impl Store<'_> {
    pub(crate) fn add_fee_income(&self, header: &Header, amount: u64) -> Result<()> {
        let timestamp_ms = header.context.timestamp_ms;
        self.sql.execute_statement(
            "INSERT INTO fee_income VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET amount = amount + ?2, height = ?3, timestamp_ms = ?4",
            &[
                &(timestamp_ms / DAY_MS),
                &amount,
                &header.height,
                &timestamp_ms,
            ],
        )
    }

    /// Returns the days in the order of their last blocks.
    pub(crate) fn list_fee_income(&self) -> Result<Vec<FeeIncome>> {
        let sql = "SELECT day, amount, height, timestamp_ms FROM fee_income ORDER BY height";
        self.sql.query_rows(sql, &[], |row| {
            Ok(FeeIncome {
                day: row.get(0)?,
                amount: row.get(1)?,
                height: row.get(2)?,
                timestamp_ms: row.get(3)?,
            })
        })
    }
}
