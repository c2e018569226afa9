//! Reads the history in pages, with cursors that cannot skip a payment.
//!
//! Sequence numbers differ between copies of a wallet. So a cursor is a sequence number followed
//! by a checksum of the saved entries up to it, and a copy that has others there refuses it.
//! For a reader of incoming payments, the checksum covers only those.

use std::sync::{Arc, Mutex};

use shardnote_protocol::digest::Digest;

use crate::{
    context::Context,
    error::{Result, WalletError},
    history::{HistoryEntry, list_history},
    payment::Payment,
    status::{Direction, PaymentStatus},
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

/// The checksums of the entries up to one sequence number.
#[derive(Clone, Copy, Default)]
struct Prefix {
    sequence: u64,
    incoming_checksum: u64,
    checksum: u64,
}

/// One prefix for each entry.
#[derive(Default)]
struct Checksums(Vec<Prefix>);

/// Returns what `payment` adds to a checksum. A pending entry gets a new sequence number when it is
/// saved, and a failed one can be replaced, so they add nothing.
fn compute_term(payment: &Payment) -> u64 {
    const CONTEXT: &str = "shardnote 2 history cursor";
    let digest = match (payment.direction, payment.status) {
        (_, PaymentStatus::Pending | PaymentStatus::Failed) => return 0,
        (Direction::Incoming, _) => Digest::from_value(CONTEXT, &payment.id),
        _ => {
            let commitment = payment.output.map(|(commitment, _)| commitment);
            Digest::from_value(CONTEXT, &(&payment.id, payment.part_index, commitment))
        }
    };
    u32::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")).into()
}

impl Checksums {
    fn append_new_payments(&mut self, store: &Store) -> Result<()> {
        loop {
            let mut prefix = self.0.last().copied().unwrap_or_default();
            let page = store.list_history(build_page_query(prefix.sequence, false))?;
            if page.is_empty() {
                return Ok(());
            }
            for (sequence, payment, _) in page {
                let term = compute_term(&payment);
                prefix.sequence = sequence;
                prefix.checksum = (prefix.checksum + term) % CHECKSUM_MODULUS;
                if payment.direction == Direction::Incoming {
                    prefix.incoming_checksum = (prefix.incoming_checksum + term) % CHECKSUM_MODULUS;
                }
                self.0.push(prefix);
            }
        }
    }

    fn encode_cursor(&self, sequence: u64, is_incoming_only: bool) -> u64 {
        let entry_count = self.0.partition_point(|prefix| prefix.sequence <= sequence);
        let prefix = self.0[..entry_count].last().copied().unwrap_or_default();
        let checksum = match is_incoming_only {
            true => prefix.incoming_checksum,
            false => prefix.checksum,
        };
        sequence << CHECKSUM_BIT_COUNT | checksum
    }

    fn decode_cursor(&self, store: &Store, cursor: u64, is_incoming_only: bool) -> Result<u64> {
        if cursor <= store.read_last_plain_cursor()? {
            return Ok(cursor);
        }
        let sequence = cursor >> CHECKSUM_BIT_COUNT;
        let accepts_incoming_checksum =
            is_incoming_only || sequence <= store.read_last_incoming_cursor()?;
        let has_checksum = cursor == self.encode_cursor(sequence, false)
            || (accepts_incoming_checksum && cursor == self.encode_cursor(sequence, true));
        if has_checksum && sequence <= store.read_last_sequence()? {
            return Ok(sequence);
        }
        Err(WalletError::UnknownCursor { cursor })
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
            let sequence = checksums.decode_cursor(store, cursor, is_incoming_only)?;
            let query = build_page_query(sequence, is_incoming_only);
            let entries = list_history(store, query)?.into_iter();
            Ok(entries
                .map(|entry| {
                    (
                        checksums.encode_cursor(entry.sequence, is_incoming_only),
                        entry,
                    )
                })
                .collect())
        };
        self.context.read_store(read).await
    }
}
