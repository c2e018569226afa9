//! Resolves a manifest id. The result depends only on the ledger up to the id's `window_end`, so
//! operators at different heights agree.

use std::ops::Range;

use super::{
    Result, TableError,
    cache::CacheKey,
    catalog::{Catalog, TagRange},
    tables::{State, Tables},
};
use crate::manifest::{Cursor, ManifestContents, ManifestId, PageInfo, Scope, TagTable};

/// A manifest of closed tables has more pages only if its first table does. They take 2.4 MB.
const MAX_MANIFEST_PAGE_COUNT: u64 = 1 << 15;

/// Which tables a manifest lists.
struct Selection {
    pages: Range<u64>,
    tag_ranges: Vec<TagRange>,
    next_cursor: Cursor,
    is_complete: bool,
}

pub(super) struct ResolvedManifest {
    pub id: ManifestId,
    pub contents: ManifestContents,
    /// In the order of `contents.tag_tables`.
    pub tag_ranges: Vec<TagRange>,
}

impl ResolvedManifest {
    /// Returns the leaf count at which the manifest's page at `page_offset` ends.
    pub fn get_page_end(&self, page_offset: usize) -> u64 {
        let page_count = self.contents.first_page + page_offset as u64 + 1;
        self.id
            .window_end
            .min(page_count * self.contents.geometry.page_size())
    }
}

impl Tables {
    pub(super) fn resolve_manifest(&self, id: ManifestId) -> Result<ResolvedManifest> {
        let cursor = match id.scope {
            Scope::Sync(cursor) | Scope::ClosedDays(cursor) => cursor,
            Scope::Tail(scope) => return self.resolve_tail_manifest(id, scope),
        };
        let page_size = self.geometry.page_size();
        let state = self.read_state();
        let Selection {
            pages: page_indexes,
            tag_ranges,
            next_cursor,
            is_complete,
        } = self.select_tables(&state, id, cursor)?;
        let complete_pages = page_indexes.start..page_indexes.end.min(id.window_end / page_size);
        let summaries = complete_pages
            .clone()
            .filter_map(|index| state.catalog.get_summary(index));
        let mut pages: Vec<_> = summaries.map(|summary| summary.info).collect();
        let first_row = state.catalog.count_rows(page_indexes.start);
        drop(state);

        if complete_pages.end < page_indexes.end {
            pages.push(self.describe_open_page(id.window_end)?);
        }
        let tag_tables = tag_ranges
            .iter()
            .map(|&range| self.describe_tag_table(range));
        let contents = ManifestContents {
            geometry: self.geometry,
            first_page: page_indexes.start,
            first_row,
            pages,
            tag_tables: tag_tables.collect::<Result<_>>()?,
            next_cursor,
            is_complete,
        };
        let mut manifest = ResolvedManifest {
            id,
            contents,
            tag_ranges,
        };
        if let Some(shard) = id.payer_shard {
            for offset in 0..manifest.contents.pages.len() {
                let table = self.get_payer_table(manifest.get_page_end(offset), shard)?;
                manifest.contents.pages[offset].table = table.info;
            }
        }
        Ok(manifest)
    }

    /// Tells whether the cache has all tables of the manifest `id` that have no file. It does not block.
    pub fn is_manifest_cached(&self, id: ManifestId) -> bool {
        let (Scope::Sync(cursor) | Scope::ClosedDays(cursor)) = id.scope else {
            return false;
        };
        let Ok(selection) = self.select_tables(&self.read_state(), id, cursor) else {
            return false;
        };
        let end = id.window_end;
        let has_open_page = selection.is_complete && !end.is_multiple_of(self.geometry.page_size());
        let page_keys =
            has_open_page.then_some([CacheKey::NoteTable { end }, CacheKey::PageIndex { end }]);
        let open_ranges = (selection.tag_ranges.into_iter()).filter(|range| !range.is_closed);
        let tag_keys =
            open_ranges.map(|range| [CacheKey::TagTable(range), CacheKey::TagHeader(range)]);
        (tag_keys.chain(page_keys).flatten()).all(|key| self.is_cached(key))
    }

    fn describe_open_page(&self, window_end: u64) -> Result<PageInfo> {
        Ok(self.get_page_index(window_end)?.summary.info)
    }

    fn describe_tag_table(&self, range: TagRange) -> Result<TagTable> {
        let page_size = self.geometry.page_size();
        let mut end_row = self.read_state().catalog.count_rows(range.end / page_size);
        if !range.end.is_multiple_of(page_size) {
            end_row += u64::from(self.describe_open_page(range.end)?.table.row_count);
        }
        let header = self.get_tag_header(range)?;
        Ok(TagTable {
            days: header.days.clone(),
            is_closed: range.is_closed,
            info: header.info,
            salt: header.salt,
            distance_bit_count: header.distance_bit_count,
            end_row,
        })
    }

    fn check_manifest_id(&self, id: ManifestId) -> Result<()> {
        let ManifestId {
            minted_page_count,
            window_end,
            ..
        } = id;
        if minted_page_count > window_end / self.geometry.page_size() {
            return Err(TableError::InvalidRequest(format!(
                "minted_page_count={minted_page_count} is beyond window_end={window_end}"
            )));
        }
        match id.payer_shard {
            Some(shard) if self.genesis.get_shard(shard).is_none() => Err(
                TableError::InvalidRequest(format!("shard={shard} does not exist")),
            ),
            _ => Ok(()),
        }
    }

    fn select_tables(&self, state: &State, id: ManifestId, cursor: Cursor) -> Result<Selection> {
        self.check_manifest_id(id)?;
        state.require_leaf_count(id.window_end)?;
        let (catalog, page_size) = (&state.catalog, self.geometry.page_size());
        let end_page = id
            .window_end
            .div_ceil(page_size)
            .min(id.minted_page_count + 1);
        let (first_page, closed_page_count) = match cursor {
            Cursor::FirstDay(_) => (0, 0),
            Cursor::FirstLeaf(position) => (position / page_size, 0),
            Cursor::Pages {
                first_page,
                closed_page_count,
            } => (first_page, closed_page_count),
        };
        let first_page = first_page.min(id.minted_page_count);
        let closed_page_count = closed_page_count.clamp(first_page, id.minted_page_count);
        let unread_tables = catalog.list_closed_tables(closed_page_count..id.minted_page_count);
        let closed_tables = self.limit_closed_tables(first_page, unread_tables);
        let mut selection =
            if closed_tables.len() < unread_tables.len() || id.scope == Scope::ClosedDays(cursor) {
                self.select_closed_tables(catalog, cursor, first_page, closed_tables)
            } else {
                let page_count = id.window_end / page_size;
                let mut tag_ranges = catalog
                    .list_closed_tables(closed_page_count..page_count)
                    .to_vec();
                tag_ranges.extend(catalog.list_open_tables(page_count));
                tag_ranges.push(self.get_window_range(state, id.window_end)?);
                Selection {
                    pages: first_page..end_page,
                    tag_ranges,
                    next_cursor: Cursor::Pages {
                        first_page: id.minted_page_count,
                        closed_page_count: id.minted_page_count,
                    },
                    is_complete: true,
                }
            };
        let has_tags = id.payer_shard.is_none() && !selection.pages.is_empty();
        selection
            .tag_ranges
            .retain(|range| has_tags && range.first_page < selection.pages.end);
        selection
            .tag_ranges
            .sort_by_key(|&range| (range.day.is_none(), range));
        Ok(selection)
    }

    /// Returns the prefix of `tables` that fits one manifest. It ends with a page's last table.
    fn limit_closed_tables<'a>(&self, first_page: u64, tables: &'a [TagRange]) -> &'a [TagRange] {
        let max_end = (first_page + MAX_MANIFEST_PAGE_COUNT) * self.geometry.page_size();
        let candidates = tables
            .iter()
            .take(self.geometry.manifest_table_count.into());
        let last_table = candidates
            .take_while(|table| table.end <= max_end)
            .last()
            .or(tables.first());
        let end = last_table.map_or(0, |table| table.end);
        &tables[..tables.partition_point(|table| table.end <= end)]
    }

    fn select_closed_tables(
        &self,
        catalog: &Catalog,
        cursor: Cursor,
        first_page: u64,
        tables: &[TagRange],
    ) -> Selection {
        let end_page = tables
            .last()
            .map(|table| table.end / self.geometry.page_size());
        let next_cursor = end_page.map_or(cursor, |end_page| {
            // The cursor must not move into the table of a day that is still open at `end_page`.
            let open_tables = catalog.list_open_tables(end_page);
            let unread_page = open_tables.iter().map(|table| table.first_page).min();
            Cursor::Pages {
                first_page: unread_page.unwrap_or(end_page).max(first_page),
                closed_page_count: end_page,
            }
        });
        Selection {
            pages: first_page..end_page.unwrap_or(first_page),
            tag_ranges: tables.to_vec(),
            next_cursor,
            is_complete: false,
        }
    }

    /// A window covers the page of its last leaf. The tables of days cover all complete pages.
    fn get_window_range(&self, state: &State, window_end: u64) -> Result<TagRange> {
        if window_end > 0 && state.seals.find_seal(window_end).is_none() {
            return Err(TableError::UnknownWindow { window_end });
        }
        Ok(TagRange {
            day: None,
            first_page: window_end.saturating_sub(1) / self.geometry.page_size(),
            end: window_end,
            is_closed: false,
        })
    }
}
