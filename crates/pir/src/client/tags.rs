//! Looks up keys in a tag table.

use borsh::BorshDeserialize;
use shardnote_protocol::impl_redacted_debug;

use super::{
    Capacity, Exchange, Manifest,
    rows::{DecodingExchange, Payloads, RowExchange},
};
use crate::{
    manifest::{TableId, TagTable},
    tag_row::{Entry, GROUP_OCCURRENCE_COUNT, Lookup},
};

/// The result of one [`Lookup`].
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Matches {
    /// The note rows of the manifest whose fingerprint matches. About 1 lookup in 2^23 has a false
    /// match, so only a fetched output that recovers the key is a hit.
    pub row_indexes: Vec<u64>,
    /// Whether the next occurrence group can hold further rows of the manifest.
    pub has_next_group: bool,
}

impl_redacted_debug!(Matches);

impl Manifest {
    /// Starts `lookups` in the table at `table_index` of [`Self::tag_tables`], which must exist.
    /// The output has one element for each lookup. A table that was sent whole needs no further call.
    pub fn look_up_tags<'a>(
        &'a self,
        table_index: usize,
        lookups: &[Lookup],
        capacity: Capacity,
    ) -> impl Exchange<Output = Vec<Matches>> + use<'a> {
        let table = &self.tag_tables()[table_index];
        let whole_table = &self.whole_tag_tables[table_index];
        let locations: Vec<_> = (lookups.iter())
            .map(|lookup| lookup.locate_entry(&table.salt, table.info.row_count))
            .collect();
        let rows = whole_table.get().is_none().then(|| {
            RowExchange::new(
                &self.attested,
                TableId::Tags(table_index as u32),
                table.to_sequence(self.attested.contents.geometry),
                &locations
                    .iter()
                    .map(|&(bucket_index, _)| bucket_index)
                    .collect(),
                capacity,
            )
        });
        let is_sent_whole = rows.as_ref().is_none_or(RowExchange::is_sent_whole);
        let decode = move |payloads: Payloads| {
            let payloads = match is_sent_whole {
                true => whole_table.get_or_init(|| payloads),
                false => &payloads,
            };
            let note_row_count = self.note_row_count();
            let search_bucket = |(bucket_index, fingerprint)| {
                let mut payload = payloads.get(&bucket_index)?.as_slice();
                let entries = Vec::<Entry>::deserialize(&mut payload).ok()?.into_iter();
                let distances = Vec::from_iter(entries.filter_map(|entry| {
                    entry.match_fingerprint(fingerprint, table.distance_bit_count)
                }));
                Some(self.convert_distances(table, &distances, note_row_count))
            };
            locations.into_iter().map(search_bucket).collect()
        };
        DecodingExchange { rows, decode }
    }

    fn convert_distances(
        &self,
        table: &TagTable,
        distances: &[u64],
        note_row_count: u64,
    ) -> Matches {
        let end_row = table
            .end_row
            .saturating_sub(self.attested.contents.first_row);
        let mut row_indexes: Vec<_> = (distances.iter())
            .filter_map(|distance| end_row.checked_sub(distance + 1))
            .collect();
        // Later groups are older, so a group that is wholly before the manifest ends the search.
        let has_next_group = distances.len() >= GROUP_OCCURRENCE_COUNT && !row_indexes.is_empty();
        row_indexes.retain(|&row_index| row_index < note_row_count);
        Matches {
            row_indexes,
            has_next_group,
        }
    }
}
