//! What stays in memory of the complete pages: their roots, and which tag tables cover them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    field::FieldElement,
    genesis::Timing,
    poseidon::Domain,
    request::get_tag_period,
    tree::{ARITY, LEDGER_TREE_DEPTH, get_empty_node},
};

use crate::{geometry::Geometry, manifest::PageInfo};

/// A day stays open for this many epochs after midnight, for batches that are sealed late.
const CLOSING_DELAY_EPOCHS: u64 = 300;
/// A tag table closes early with this many outputs, which bounds the memory that building it takes.
const MAX_TAG_TABLE_OUTPUT_COUNT: u64 = 1 << 26;
/// Manifests list a day's new main table after `rebuild_output_count` divided by this many further
/// outputs. At the peak that leaves 7 s or more to build it.
const LISTING_DELAY_DIVISOR: u32 = 4;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct PageSummary {
    pub info: PageInfo,
    pub first_epoch: u64,
    pub last_epoch: u64,
    /// The ledger time of `last_epoch`, or its timestamp below block version 4.
    pub end_time_ms: u64,
    /// Each day under which the page lists outputs, ascending, with their number.
    pub day_output_counts: Vec<(u64, u64)>,
}

/// Determines a tag table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct TagRange {
    /// `None` for a window, which lists the outputs of all days.
    pub day: Option<u64>,
    pub first_page: u64,
    /// The leaf count at which the table ends.
    pub end: u64,
    pub is_closed: bool,
}

/// A day whose tag table can still grow.
#[derive(Clone, Copy)]
struct OpenDay {
    day: u64,
    first_page: u64,
    output_count: u64,
    /// The end of the day's newest main table.
    rebuilt_end: TableEnd,
    /// The end of the main table that manifests list.
    listed_end: TableEnd,
}

#[derive(Clone, Copy)]
struct TableEnd {
    page_count: u64,
    /// Counts the outputs of one day.
    output_count: u64,
}

struct CatalogPage {
    summary: PageSummary,
    /// The number of note rows up to the end of the page.
    end_row: u64,
    /// The days that are open after this page.
    open_days: Box<[OpenDay]>,
}

/// A function of the page summaries, which takes about 300 bytes for each page.
pub(super) struct Catalog {
    geometry: Geometry,
    epoch_ms: u64,
    pages: Vec<CatalogPage>,
    /// In the order of the pages that closed them.
    closed_tables: Vec<TagRange>,
    /// The complete nodes of the receipt tree, from the level of the page roots upward.
    nodes: [Vec<FieldElement>; LEDGER_TREE_DEPTH],
}

impl Catalog {
    pub fn new(geometry: Geometry, timing: &Timing) -> Self {
        Self {
            geometry,
            epoch_ms: timing.epoch_ms,
            pages: Vec::new(),
            closed_tables: Vec::new(),
            nodes: Default::default(),
        }
    }

    pub fn page_count(&self) -> u64 {
        self.pages.len() as u64
    }

    pub fn get_summary(&self, page_index: u64) -> Option<&PageSummary> {
        Some(&self.pages.get(page_index as usize)?.summary)
    }

    fn get_last_page(&self, page_count: u64) -> Option<&CatalogPage> {
        self.pages[..page_count as usize].last()
    }

    /// Returns the number of note rows of the first `page_count` pages.
    pub fn count_rows(&self, page_count: u64) -> u64 {
        self.get_last_page(page_count)
            .map_or(0, |page| page.end_row)
    }

    fn list_open_days(&self, page_count: u64) -> &[OpenDay] {
        self.get_last_page(page_count)
            .map_or(&[], |page| &page.open_days)
    }

    pub fn append_page(&mut self, summary: PageSummary) {
        let page_index = self.page_count();
        let mut open_days = self.list_open_days(page_index).to_vec();
        let empty_end = TableEnd {
            page_count: page_index,
            output_count: 0,
        };
        for &(day, output_count) in &summary.day_output_counts {
            match open_days.iter_mut().find(|open_day| open_day.day == day) {
                Some(open_day) => open_day.output_count += output_count,
                None => open_days.push(OpenDay {
                    day,
                    first_page: page_index,
                    output_count,
                    rebuilt_end: empty_end,
                    listed_end: empty_end,
                }),
            }
        }
        // A later day is that of a captured shard or an old batch, and must hold no cursor back.
        let end_ms = summary.end_time_ms;
        let current_days =
            get_tag_period(end_ms.saturating_sub(CLOSING_DELAY_EPOCHS * self.epoch_ms))
                ..=get_tag_period(end_ms) + 1;
        open_days.retain_mut(|open_day| {
            let new_output_count = open_day.output_count - open_day.rebuilt_end.output_count;
            let rebuild_output_count = self.geometry.rebuild_output_count;
            if new_output_count >= (rebuild_output_count / LISTING_DELAY_DIVISOR).into() {
                open_day.listed_end = open_day.rebuilt_end;
            }
            if new_output_count >= rebuild_output_count.into() {
                open_day.rebuilt_end = TableEnd {
                    page_count: page_index + 1,
                    output_count: open_day.output_count,
                };
            }
            let is_closed = !current_days.contains(&open_day.day)
                || open_day.output_count >= MAX_TAG_TABLE_OUTPUT_COUNT;
            self.closed_tables.extend(is_closed.then_some(TagRange {
                day: Some(open_day.day),
                first_page: open_day.first_page,
                end: (page_index + 1) * self.geometry.page_size(),
                is_closed,
            }));
            !is_closed
        });
        self.append_node(summary.info.root);
        self.pages.push(CatalogPage {
            end_row: self.count_rows(page_index) + u64::from(summary.info.table.row_count),
            open_days: open_days.into(),
            summary,
        });
    }

    /// Returns the tag tables that the pages at `page_indexes` closed.
    pub fn list_closed_tables(&self, page_indexes: Range<u64>) -> &[TagRange] {
        let count_tables = |page_count: u64| {
            (self.closed_tables)
                .partition_point(|table| table.end / self.geometry.page_size() <= page_count)
        };
        let indexes = count_tables(page_indexes.start)..count_tables(page_indexes.end);
        self.closed_tables.get(indexes).unwrap_or_default()
    }

    /// Returns the tag tables of the days that are open after the first `page_count` pages.
    pub fn list_open_tables(&self, page_count: u64) -> Vec<TagRange> {
        let mut tables = Vec::new();
        for open_day in self.list_open_days(page_count) {
            let end = open_day.listed_end;
            if end.output_count > 0 {
                tables.push(self.create_range(open_day, open_day.first_page..end.page_count));
            }
            if open_day.output_count > end.output_count {
                tables.push(self.create_range(open_day, end.page_count..page_count));
            }
        }
        tables
    }

    /// Returns the newest main table of each open day, which manifests list now or soon.
    pub fn list_newest_main_tables(&self) -> Vec<TagRange> {
        let open_days = self.list_open_days(self.page_count()).iter();
        (open_days.filter(|day| day.rebuilt_end.output_count > 0))
            .map(|day| self.create_range(day, day.first_page..day.rebuilt_end.page_count))
            .collect()
    }

    fn create_range(&self, open_day: &OpenDay, pages: Range<u64>) -> TagRange {
        TagRange {
            day: Some(open_day.day),
            first_page: pages.start,
            end: pages.end * self.geometry.page_size(),
            is_closed: false,
        }
    }

    /// Returns the nodes that connect `page_indexes` to the root above the first `page_count` pages.
    pub fn list_page_siblings(
        &self,
        page_indexes: Range<u64>,
        page_count: u64,
    ) -> Vec<FieldElement> {
        if page_indexes.is_empty() {
            return Vec::new();
        }
        (self.geometry.get_upper_shape(page_count)).list_siblings(page_indexes, |level, index| {
            self.compute_node(level, index, page_count)
        })
    }

    fn append_node(&mut self, mut node: FieldElement) {
        for nodes in &mut self.nodes {
            nodes.push(node);
            let ([.., group], []) = nodes.as_chunks::<ARITY>() else {
                return;
            };
            node = FieldElement::hash_elements(Domain::TreeNode, *group);
        }
    }

    /// Returns a node of the tree of the first `page_count` pages. Page roots are at `level` 0.
    fn compute_node(&self, level: usize, index: u64, page_count: u64) -> FieldElement {
        if (index + 1) << (2 * level) <= page_count {
            return self.nodes[level][index as usize];
        }
        if index << (2 * level) >= page_count {
            return get_empty_node(
                Domain::TreeNode,
                usize::from(self.geometry.page_depth) + level,
            );
        }
        let children: [_; ARITY] = std::array::from_fn(|offset| {
            self.compute_node(level - 1, index * ARITY as u64 + offset as u64, page_count)
        });
        FieldElement::hash_elements(Domain::TreeNode, children)
    }
}
