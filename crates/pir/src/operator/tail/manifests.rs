//! Resolves the manifest of a tail.

use std::ops::Range;

use shardnote_protocol::{chain::ShardId, field::FieldElement};

use super::TailTable;
use crate::{
    manifest::{Cursor, ManifestContents, ManifestId, PageInfo, TagTable, TailScope},
    operator::{
        Result, TableError, catalog::TagRange, manifests::ResolvedManifest, tables::Tables,
    },
};

/// One request builds at most this many complete pages, so a client cannot name a long tail of the past.
const MAX_UNSTORED_PAGE_COUNT: usize = 8;
/// A tag table that is rebuilt whenever a page is completed or minted has at most this many pages.
pub(super) const PAGE_GROUP_SIZE: u64 = 32;
/// Bounds the memory and the time of one build. It is about 2 hours of the peak.
const MAX_TAG_TABLE_PAGE_COUNT: u64 = 1 << 10;

/// Divides the complete `pages` of a tail among tag tables. Only the first and the last table change
/// with each page, and the large ones between them with each group.
fn split_pages(pages: Range<u64>) -> Vec<Range<u64>> {
    let mut bounds = vec![pages.start];
    if pages.end - pages.start > PAGE_GROUP_SIZE {
        let groups =
            pages.start.next_multiple_of(PAGE_GROUP_SIZE)..pages.end - pages.end % PAGE_GROUP_SIZE;
        let limits = groups.start.next_multiple_of(MAX_TAG_TABLE_PAGE_COUNT)..groups.end;
        bounds.push(groups.start);
        bounds.extend(limits.step_by(MAX_TAG_TABLE_PAGE_COUNT as usize));
        bounds.push(groups.end);
    }
    bounds.push(pages.end);
    bounds.dedup();
    Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1]))
}

impl Tables {
    /// The tag tables start at the block's first unminted page, so that all wallets share them.
    pub(in crate::operator) fn resolve_tail_manifest(
        &self,
        id: ManifestId,
        scope: TailScope,
    ) -> Result<ResolvedManifest> {
        let (geometry, shard) = (self.tail_geometry(), scope.shard);
        let (positions, page_size) = (self.check_tail_id(id, scope)?, geometry.page_size());
        let complete_pages = positions.start / page_size..positions.end / page_size;
        let mut pages = self.describe_complete_pages(shard, complete_pages.clone())?;
        let mut tag_pages = split_pages(complete_pages.clone());
        if !positions.end.is_multiple_of(page_size) {
            pages.push(self.describe_tail_page(shard, positions.end)?);
            tag_pages.push(complete_pages.end..complete_pages.end + 1);
        }
        let first_page = scope.first_position / page_size;
        tag_pages.retain(|pages| id.payer_shard.is_none() && pages.end > first_page);
        let get_offset = |page_index: u64| (page_index - complete_pages.start) as usize;
        let count_rows = |end_page: u64| -> u64 {
            let pages = pages[..get_offset(end_page)].iter();
            pages.map(|page| u64::from(page.table.row_count)).sum()
        };
        let (mut tag_tables, mut tag_ranges) = (Vec::new(), Vec::new());
        for pages in tag_pages {
            let range = TagRange {
                day: None,
                first_page: pages.start,
                end: positions.end.min(pages.end * page_size),
                is_closed: false,
            };
            let header = self.get_tail_tag_header(shard, range)?;
            tag_ranges.push(range);
            tag_tables.push(TagTable {
                days: header.days.clone(),
                is_closed: false,
                info: header.info,
                salt: header.salt,
                distance_bit_count: header.distance_bit_count,
                end_row: count_rows(pages.end),
            });
        }
        let contents = ManifestContents {
            geometry,
            first_page,
            first_row: count_rows(first_page),
            pages: pages.split_off(get_offset(first_page)),
            tag_tables,
            next_cursor: Cursor::FirstLeaf(positions.end),
            is_complete: true,
        };
        let mut manifest = ResolvedManifest {
            id,
            contents,
            tag_ranges,
        };
        if id.payer_shard.is_some() {
            for offset in 0..manifest.contents.pages.len() {
                let end = manifest.get_page_end(offset);
                let table = self.get_tail_table(shard, TailTable::PayerRecords, end)?;
                manifest.contents.pages[offset].table = table.info;
            }
        }
        Ok(manifest)
    }

    /// Returns the nodes that connect the complete `pages` to the root above them. They are the last
    /// complete pages, so all siblings are on their left.
    pub(in crate::operator) fn list_tail_page_siblings(
        &self,
        shard: ShardId,
        pages: Range<u64>,
    ) -> Result<Vec<FieldElement>> {
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let geometry = self.tail_geometry();
        let frontier =
            (self.source).read_local_frontier(shard, pages.start * geometry.page_size())?;
        Ok(frontier.levels()[geometry.page_depth.into()..].concat())
    }

    /// Returns the positions of the tail that `id` names.
    fn check_tail_id(&self, id: ManifestId, scope: TailScope) -> Result<Range<u64>> {
        let refuse = |detail| Err(TableError::InvalidRequest(detail));
        let TailScope {
            shard,
            height,
            first_position,
        } = scope;
        if self.genesis.get_shard(shard).is_none() {
            return refuse(format!("shard={shard} does not exist"));
        }
        let positions = self.source.read_tail_positions(shard, height)?;
        let is_valid = positions.contains(&first_position)
            && id.window_end == positions.end
            && id.minted_page_count == positions.end / self.tail_geometry().page_size()
            && id
                .payer_shard
                .is_none_or(|payer_shard| payer_shard == shard);
        if !is_valid {
            return refuse(format!(
                "the manifest does not match the unminted positions={positions:?} of shard={shard} at height={height}"
            ));
        }
        Ok(positions)
    }

    fn describe_complete_pages(&self, shard: ShardId, pages: Range<u64>) -> Result<Vec<PageInfo>> {
        let stored_pages = self.tails.read_pages();
        let get_info = |page_index| stored_pages.get(&(shard, page_index)).copied();
        let infos = Vec::from_iter(pages.clone().map(get_info));
        drop(stored_pages);
        let page_count = infos.iter().filter(|info| info.is_none()).count();
        if page_count > MAX_UNSTORED_PAGE_COUNT {
            return Err(TableError::TailNotBuilt { shard, page_count });
        }
        let page_size = self.tail_geometry().page_size();
        let describe_page = |(page_index, info): (u64, Option<_>)| match info {
            Some(info) => Ok(info),
            None => self.describe_tail_page(shard, (page_index + 1) * page_size),
        };
        pages.zip(infos).map(describe_page).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_ends_of_a_tail_have_tag_tables_that_change_with_each_page() {
        for (pages, expected_bounds) in [
            (7..7, vec![7]),
            (30..62, vec![30, 62]),
            (30..63, vec![30, 32, 63]),
            (30..65, vec![30, 32, 64, 65]),
            (32..640, vec![32, 640]),
            (1000..2100, vec![1000, 1024, 2048, 2080, 2100]),
        ] {
            let expected = Vec::from_iter(expected_bounds.windows(2).map(|pair| pair[0]..pair[1]));
            assert_eq!(split_pages(pages), expected);
        }
    }
}
