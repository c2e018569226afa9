//! The tills of a shop, and the retirement of a till.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    encoding::{deserialize_trailing, serialize_trailing},
    field::FieldElement,
    note::Nullifier,
    text::Memo,
    till::TagScheme,
};

use super::{Store, sql::Blob};
use crate::{error::Result, payment::Payment};

/// What the ledger has established about one till. It holds no key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Till {
    pub index: u32,
    pub name: Memo,
    /// The `owner` of all its addresses.
    pub owner: FieldElement,
    pub retirement_nullifier: Nullifier,
    pub added_height: u64,
    pub added_at_ms: u64,
    pub retirement: Option<Retirement>,
    /// `None` if the block at `added_height` is below version 4.
    #[borsh(
        serialize_with = "serialize_trailing",
        deserialize_with = "deserialize_trailing"
    )]
    pub addition: Option<Addition>,
}

/// What a block of version 4 or later shows about the till that it adds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Addition {
    pub ledger_time_ms: u64,
    pub tag_scheme: Option<TagScheme>,
}

impl Till {
    pub fn tag_scheme(&self) -> Option<TagScheme> {
        self.addition?.tag_scheme
    }
}

/// The end of a till.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Retirement {
    pub retired_at_ms: u64,
    /// Release 0.2.0 did not scan later blocks and seals with the till's key. It is `u64::MAX` if
    /// this directory has skipped none.
    pub scan_end_ms: u64,
}

impl Store<'_> {
    /// Returns the shop's tills by index.
    pub fn list_tills(&self) -> Result<Vec<Till>> {
        let sql = "SELECT till FROM tills ORDER BY till_index";
        self.sql.query_rows(sql, &[], |row| row.get_blob(0))
    }

    /// Returns the shop's till whose address `sale` pays.
    pub(crate) fn find_till_of_sale(&self, sale: &Payment) -> Result<Option<Till>> {
        let owner = sale.address().map(|address| address.owner);
        Ok((self.list_tills()?.into_iter()).find(|till| Some(till.owner) == owner))
    }

    pub fn write_till(&self, till: &Till) -> Result<()> {
        self.sql.execute_statement(
            "INSERT OR REPLACE INTO tills VALUES (?1, ?2)",
            &[&till.index, &Blob(till)],
        )
    }

    /// Tells whether this wallet is a till that has seen its retirement.
    pub fn is_retired(&self) -> Result<bool> {
        self.sql
            .has_row("SELECT 1 FROM sync_state WHERE is_retired", &[])
    }

    pub fn mark_retired(&self) -> Result<()> {
        self.sql
            .execute_statement("UPDATE sync_state SET is_retired = 1", &[])
    }
}
