//! Where each named reader of the feed continues.

use shardnote_protocol::text::PaymentId;

use super::{Store, sql::Blob};
use crate::error::Result;

/// How far a reader has read the incoming payments and the requests. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPosition {
    /// A cursor of the incoming payments.
    pub cursor: u64,
    /// The last request that the reader has read.
    pub request_id: Option<PaymentId>,
}

impl Store<'_> {
    pub fn read_feed_position(&self, name: &str) -> Result<Option<FeedPosition>> {
        let sql = "SELECT cursor, request_id FROM feed_positions WHERE name = ?1";
        self.sql.query_first_row(sql, &[&name.to_owned()], |row| {
            Ok(FeedPosition {
                cursor: row.get(0)?,
                request_id: row.get::<Option<Blob<_>>>(1)?.map(|Blob(id)| id),
            })
        })
    }

    /// `None` deletes the reader.
    pub fn write_feed_position(&self, name: &str, position: Option<&FeedPosition>) -> Result<()> {
        let name = name.to_owned();
        match position {
            Some(FeedPosition { cursor, request_id }) => self.sql.execute_statement(
                "REPLACE INTO feed_positions VALUES (?1, ?2, ?3)",
                &[&name, cursor, &request_id.as_ref().map(Blob)],
            ),
            None => {
                (self.sql).execute_statement("DELETE FROM feed_positions WHERE name = ?1", &[&name])
            }
        }
    }

    pub(crate) fn read_last_request_id(&self) -> Result<Option<PaymentId>> {
        let sql = "SELECT id FROM requests ORDER BY sequence DESC LIMIT 1";
        self.sql.query_first_row(sql, &[], |row| row.get_blob(0))
    }
}
