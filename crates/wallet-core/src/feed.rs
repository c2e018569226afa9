//! Reads the history in pages, with cursors that cannot skip a payment.
//!
//! Sequence numbers differ between copies of a wallet. So a cursor is a sequence number followed
//! by a checksum of the saved entries up to it, and a copy that has others there refuses it.
//! For a reader of incoming payments, the checksum covers only those. For a reader of events, it
//! also covers the refunds.

use std::sync::{Arc, Mutex};

use serde::Serialize;
use shardnote_protocol::{digest::Digest, text::PaymentId};

use crate::{
    context::Context,
    error::{Result, WalletError},
    history::{HistoryEntry, build_entries, list_history},
    payment::Payment,
    status::{Direction, PaymentStatus},
    store::{FeedPosition, HistoryQuery, Store},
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

/// An entry of the history, or the refund of one. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct HistoryEvent {
    /// Whether this is the refund of an earlier entry, whose other fields it repeats.
    pub is_refund: bool,
    #[serde(flatten)]
    pub entry: HistoryEntry,
}

shardnote_protocol::impl_redacted_debug!(HistoryEvent);

/// What a reader receives.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    Incoming,
    Entries,
    Events,
}

/// The checksums of the events up to one sequence number.
#[derive(Clone, Copy, Default)]
struct Prefix {
    sequence: u64,
    incoming_checksum: u64,
    entry_checksum: u64,
    refund_checksum: u64,
}

/// One prefix for each event.
#[derive(Default)]
struct Checksums(Vec<Prefix>);

/// Returns the first page of `entries` and `refunds`, which are both sorted by `get_sequence`, and
/// whether each element is a refund.
fn merge_pages<T>(entries: Vec<T>, refunds: Vec<T>, get_sequence: fn(&T) -> u64) -> Vec<(T, bool)> {
    let refunds = refunds.into_iter().map(|refund| (refund, true));
    let mut page: Vec<_> = (entries.into_iter().map(|entry| (entry, false)))
        .chain(refunds)
        .collect();
    page.sort_by_key(|(element, _)| get_sequence(element));
    page.truncate(MAX_PAGE_SIZE as usize);
    page
}

fn list_refunds(store: &Store, sequence: u64) -> Result<Vec<(u64, Payment, Option<PaymentId>)>> {
    let refunds = store
        .list_refund_events(sequence, MAX_PAGE_SIZE)?
        .into_iter();
    Ok(refunds
        .map(|(sequence, payment)| (sequence, payment, None))
        .collect())
}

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
            let entries = store.list_history(build_page_query(prefix.sequence, false))?;
            let page = merge_pages(entries, list_refunds(store, prefix.sequence)?, |row| row.0);
            if page.is_empty() {
                return Ok(());
            }
            for ((sequence, payment, _), is_refund) in page {
                let term = compute_term(&payment);
                let add_term =
                    |checksum: &mut u64| *checksum = (*checksum + term) % CHECKSUM_MODULUS;
                prefix.sequence = sequence;
                add_term(match is_refund {
                    true => &mut prefix.refund_checksum,
                    false => &mut prefix.entry_checksum,
                });
                if payment.direction == Direction::Incoming {
                    add_term(&mut prefix.incoming_checksum);
                }
                self.0.push(prefix);
            }
        }
    }

    fn encode_cursor(&self, sequence: u64, scope: Scope) -> u64 {
        let entry_count = self.0.partition_point(|prefix| prefix.sequence <= sequence);
        let prefix = self.0[..entry_count].last().copied().unwrap_or_default();
        let checksum = match scope {
            Scope::Incoming => prefix.incoming_checksum,
            Scope::Entries => prefix.entry_checksum,
            Scope::Events => (prefix.entry_checksum + prefix.refund_checksum) % CHECKSUM_MODULUS,
        };
        sequence << CHECKSUM_BIT_COUNT | checksum
    }

    fn decode_cursor(&self, store: &Store, cursor: u64, scope: Scope) -> Result<u64> {
        if cursor <= store.read_last_plain_cursor()? {
            return Ok(cursor);
        }
        let sequence = cursor >> CHECKSUM_BIT_COUNT;
        let is_cursor_of = |scope| cursor == self.encode_cursor(sequence, scope);
        let has_checksum = is_cursor_of(scope)
            || (scope == Scope::Incoming && is_cursor_of(Scope::Entries))
            || (sequence <= store.read_last_incoming_cursor()? && is_cursor_of(Scope::Incoming));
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

/// Returns the next saved entries and refunds after `sequence`, and whether each is a refund.
fn list_saved_events(store: &Store, mut sequence: u64) -> Result<Vec<(HistoryEntry, bool)>> {
    loop {
        let entries = list_history(store, build_page_query(sequence, false))?;
        let refunds = build_entries(store, list_refunds(store, sequence)?)?;
        let mut page = merge_pages(entries, refunds, |entry| entry.sequence);
        let Some((last_entry, _)) = page.last() else {
            return Ok(page);
        };
        sequence = last_entry.sequence;
        page.retain(|(entry, _)| {
            !matches!(entry.status, PaymentStatus::Pending | PaymentStatus::Failed)
        });
        if !page.is_empty() {
            return Ok(page);
        }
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
        let scope = if is_incoming_only {
            Scope::Incoming
        } else {
            Scope::Entries
        };
        let events = self.read_scope(cursor, scope).await?.into_iter();
        Ok(events
            .map(|(cursor, event)| (cursor, event.entry))
            .collect())
    }

    /// Like [`Self::read_page`], with a further event for each refund. An entry keeps its cursor once
    /// it is saved, so only that event tells a reader who has passed the entry. It omits pending and
    /// failed entries, so that each attempt is listed once.
    pub async fn read_events(&self, cursor: u64) -> Result<Vec<(u64, HistoryEvent)>> {
        self.read_scope(cursor, Scope::Events).await
    }

    /// Returns the position that follows every stored payment and request.
    pub async fn read_end_position(&self) -> Result<FeedPosition> {
        let checksums = Arc::clone(&self.checksums);
        let read = move |store: &Store| {
            let mut checksums = checksums.lock().expect("no holder panics");
            checksums.append_new_payments(store)?;
            Ok(FeedPosition {
                cursor: checksums.encode_cursor(store.read_last_sequence()?, Scope::Incoming),
                request_id: store.read_last_request_id()?,
            })
        };
        self.context.read_store(read).await
    }

    async fn read_scope(&self, cursor: u64, scope: Scope) -> Result<Vec<(u64, HistoryEvent)>> {
        let checksums = Arc::clone(&self.checksums);
        let read = move |store: &Store| {
            let mut checksums = checksums.lock().expect("no holder panics");
            checksums.append_new_payments(store)?;
            let sequence = checksums.decode_cursor(store, cursor, scope)?;
            let page = match scope {
                Scope::Events => list_saved_events(store, sequence)?,
                _ => list_history(store, build_page_query(sequence, scope == Scope::Incoming))?
                    .into_iter()
                    .map(|entry| (entry, false))
                    .collect(),
            };
            let events = page.into_iter().map(|(entry, is_refund)| {
                let cursor = checksums.encode_cursor(entry.sequence, scope);
                (cursor, HistoryEvent { is_refund, entry })
            });
            Ok(events.collect())
        };
        self.context.read_store(read).await
    }
}
