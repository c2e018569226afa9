//! The export of the history. The page supplies its words and times, in the member's language and zone.

use serde::Serialize;
use shardnote_wallet_core::{
    error::Result,
    spreadsheet::{escape_text, format_csv},
    store::Store,
};
use wasm_bindgen::prelude::*;

use crate::entry::{Entry, EntryReader, SignedAmount};

const COLUMN_COUNT: usize = 9;
/// The columns with a payer's name and a memo.
const USER_TEXT_COLUMNS: [usize; 2] = [2, 3];

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct StatementLine {
    entry: Entry,
    /// That of the wallet which has the entry.
    balance: SignedAmount,
    is_old_wallet: bool,
}

pub fn list_statement(store: &Store, is_old_wallet: bool) -> Result<Vec<StatementLine>> {
    store.check_restored()?;
    let mut balance = SignedAmount(0);
    let lines = EntryReader::new(store)?
        .list_entries(0)?
        .into_iter()
        .map(|entry| {
            balance.0 += entry.change.0;
            StatementLine {
                entry,
                balance,
                is_old_wallet,
            }
        });
    Ok(lines.collect())
}

/// `cells` holds the header and then the rows.
#[wasm_bindgen(js_name = formatStatement)]
pub fn format_statement(cells: Vec<String>) -> Vec<u8> {
    let (rows, _) = cells.as_chunks::<COLUMN_COUNT>();
    let (header, rows) = rows.split_first().expect("cells has a header");
    let rows = rows.iter().cloned().map(|mut row| {
        for index in USER_TEXT_COLUMNS {
            row[index] = escape_text(&row[index]);
        }
        row
    });
    format_csv(header.each_ref().map(String::as_str), rows)
}
