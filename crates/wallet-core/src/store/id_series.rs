//! Rule LOCK-9: the series of ids that equal payments without a chosen id take.

use shardnote_protocol::{digest::Digest, text::PaymentId};

use super::{Store, sql::Blob};
use crate::{error::Result, payment::derive_payment_id};

/// A series is read in groups of this many ids, up to the first group without a saved payment.
const GROUP_SIZE: usize = 64;

/// The start of the series of one payment's terms.
pub(crate) struct IdSeries {
    ids: Vec<PaymentId>,
    /// The index after the last id with a saved payment. It is the same on every copy.
    pub next_index: usize,
}

impl IdSeries {
    /// Returns the id that another copy takes next, if `id` comes after it.
    pub fn find_skipped_id(&self, id: &PaymentId) -> Option<&PaymentId> {
        let (next_id, later_ids) = self.ids[self.next_index..].split_first()?;
        later_ids.contains(id).then_some(next_id)
    }

    /// Returns every id that [`Self::find_skipped_id`] can have returned for `id` at any time.
    pub fn list_preceding_ids(&self, id: &PaymentId) -> &[PaymentId] {
        let index = self.ids.iter().position(|other| other == id).unwrap_or(0);
        &self.ids[index.saturating_sub(2 * GROUP_SIZE)..index]
    }
}

impl Store<'_> {
    pub(super) fn derive_series_id(&self, terms: Digest, index: usize) -> PaymentId {
        let parts = (&self.account.viewing_key.outgoing_key, terms, index as u64);
        derive_payment_id(&Digest::from_value("shardnote 2 payment id", &parts).0)
    }

    pub(crate) fn read_id_series(&self, terms: Digest) -> Result<IdSeries> {
        let sql = "SELECT 1 FROM payments WHERE id = ?1 AND +status NOT IN ('pending', 'failed')";
        let (mut ids, mut next_index) = (Vec::new(), 0);
        'groups: loop {
            let indexes = ids.len()..ids.len() + GROUP_SIZE;
            ids.extend((indexes.clone()).map(|index| self.derive_series_id(terms, index)));
            for index in indexes.rev() {
                if self.sql.has_row(sql, &[&Blob(&ids[index])])? {
                    next_index = index + 1;
                    continue 'groups;
                }
            }
            return Ok(IdSeries { ids, next_index });
        }
    }
}
