//! Reads the history in pages, with cursors that cannot skip an incoming payment.
//!
//! Sequence numbers differ between copies of a wallet. So a cursor is a sequence number followed
//! by a checksum of the incoming payments up to it, and a copy that has others there refuses it.

use std::sync::{Arc, Mutex};

use shardnote_protocol::digest::Digest;

use crate::{
    context::Context,
    error::{Result, WalletError},
    history::{HistoryEntry, list_history},
    store::{HistoryQuery, Store},
};

/// It leaves 29 bits for the sequence number in an integer that JavaScript represents exactly.
const CHECKSUM_BIT_COUNT: u32 = 24;
const CHECKSUM_MODULUS: u64 = 1 << CHECKSUM_BIT_COUNT;
const MAX_PAGE_SIZE: u64 = 1000;

/// Clones share their checksums.
#[derive(Clone)]
pub struct HistoryFeed {
    context: Context,
    checksums: Arc<Mutex<Checksums>>,
}

/// The sequence number of each incoming payment, with the checksum of those up to it.
#[derive(Default)]
struct Checksums(Vec<(u64, u64)>);

impl Checksums {
    fn append_new_payments(&mut self, store: &Store) -> Result<()> {
        loop {
            let (after_sequence, mut checksum) = self.0.last().copied().unwrap_or_default();
            let page = store.list_history(build_page_query(after_sequence, true))?;
            if page.is_empty() {
                return Ok(());
            }
            for (sequence, payment, _) in page {
                let digest = Digest::from_value("shardnote 2 history cursor", &payment.id);
                let term =
                    u32::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
                checksum = (checksum + u64::from(term)) % CHECKSUM_MODULUS;
                self.0.push((sequence, checksum));
            }
        }
    }

    fn encode_cursor(&self, sequence: u64) -> u64 {
        let payment_count = self.0.partition_point(|&(other, _)| other <= sequence);
        let checksum = self.0[..payment_count]
            .last()
            .map_or(0, |&(_, checksum)| checksum);
        sequence << CHECKSUM_BIT_COUNT | checksum
    }

    fn decode_cursor(&self, store: &Store, cursor: u64) -> Result<u64> {
        let sequence = cursor >> CHECKSUM_BIT_COUNT;
        if cursor <= store.read_last_plain_cursor()? {
            Ok(cursor)
        } else if sequence <= store.read_last_sequence()? && cursor == self.encode_cursor(sequence)
        {
            Ok(sequence)
        } else {
            Err(WalletError::UnknownCursor { cursor })
        }
    }
}

fn build_page_query(after_sequence: u64, is_incoming_only: bool) -> HistoryQuery {
    HistoryQuery {
        after_sequence,
        max_entry_count: Some(MAX_PAGE_SIZE),
        is_incoming_only,
    }
}

impl HistoryFeed {
    pub(crate) fn new(context: Context) -> Self {
        Self {
            context,
            checksums: Arc::default(),
        }
    }

    /// Returns up to 1,000 entries after `cursor`, each with its own cursor. The first cursor is 0.
    pub async fn read_page(
        &self,
        cursor: u64,
        is_incoming_only: bool,
    ) -> Result<Vec<(u64, HistoryEntry)>> {
        let checksums = Arc::clone(&self.checksums);
        let read = move |store: &Store| {
            let mut checksums = checksums.lock().expect("no holder panics");
            checksums.append_new_payments(store)?;
            let query = build_page_query(checksums.decode_cursor(store, cursor)?, is_incoming_only);
            let entries = list_history(store, query)?.into_iter();
            Ok(entries
                .map(|entry| (checksums.encode_cursor(entry.sequence), entry))
                .collect())
        };
        self.context.read_store(read).await
    }
}
