//! Notices at each open that the state table has lost batches, or has some that the metadata lacks.
//!
//! fjall keeps each table in its own files, and replays its journals over whatever it finds there. A
//! table with an old manifest, or a store without one of its journals, thus opens with a hole. Even
//! the newest entries can be present, so a height in each table would not show it. Instead, each batch
//! that changes the state has a [`Link`] to the previous one, which must be in the table's files or
//! be the previous link of the journals.

use borsh::{BorshDeserialize, BorshSerialize};

/// Lower bounds of fjall's sequence numbers. The default starts a new chain of links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Link {
    pub previous_batch: Option<u64>,
    pub last_batch: Option<u64>,
    /// The newest entry that was in a file after the last ingestion, which bypasses the journal.
    pub ingested: Option<u64>,
}

/// The highest sequence numbers of a store that has just been opened.
pub(crate) struct Seqnos {
    pub state_files: Option<u64>,
    pub state: Option<u64>,
    pub metadata: Option<u64>,
}

impl Link {
    /// Its key in [`crate::Table::Metadata`].
    pub const KEY: &[u8] = b"store_state_link";
}

/// Whether the state table has every batch up to `last_link`, and no later one.
pub(crate) fn is_continuous(
    journal_links: &[Link],
    last_link: Option<Link>,
    seqnos: &Seqnos,
) -> bool {
    let Some(last_link) = last_link else {
        return seqnos.state.is_none();
    };
    let links = journal_links.rsplit(|link| *link == Link::default()).next();
    let mut covered = seqnos.state_files;
    for link in links.unwrap_or_default() {
        if link.previous_batch > covered {
            return false;
        }
        covered = covered.max(link.last_batch);
    }
    last_link.last_batch <= covered
        && last_link.ingested <= seqnos.state_files
        && seqnos.state <= seqnos.metadata
}
