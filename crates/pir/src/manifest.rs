//! How leaves are divided among tables, and the description of the tables of one leaf range.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    digest::Digest,
    field::FieldElement,
    poseidon::Domain,
    tree::{Frontier, LEDGER_TREE_DEPTH},
};

use crate::{
    RetrievalError,
    page::NOTE_ROW_SIZE,
    range_tree::{RangeTree, TreeShape},
    table::TableInfo,
    tag_table::TagTableInfo,
};

/// The note tables that one query may span, in generations.
const WINDOW_GENERATION_COUNT: u64 = 4;

/// The sizes of pages and generations. All gateways of a wallet must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Geometry {
    /// A page has 4^`page_depth` leaves.
    pub page_depth: u8,
    /// The number of pages whose tags share one permanent table.
    pub generation_page_count: u16,
}

/// The positions `start..end` of the receipt tree.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct LeafRange {
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PageInfo {
    /// The page's node of the receipt tree.
    pub root: FieldElement,
    pub table: TableInfo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TagTableEntry {
    pub info: TagTableInfo,
    /// Bounds on the timestamps of the table's batches within the manifest's range.
    pub min_timestamp_ms: u64,
    pub max_timestamp_ms: u64,
}

/// The tables that cover one leaf range. It is the same for every wallet and honest gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub(crate) geometry: Geometry,
    pub(crate) pages: Vec<PageInfo>,
    pub(crate) tag_tables: Vec<TagTableEntry>,
    /// The first row of the first leaf.
    pub(crate) first_row_index: u32,
    /// The first leaf with its siblings in its page. They complete the paths of older notes.
    pub(crate) first_leaf: FieldElement,
    pub(crate) first_leaf_siblings: Vec<FieldElement>,
}

impl Geometry {
    /// At 5.5 million outputs a day, a page lasts about 3 minutes and a generation 11 hours.
    pub const STANDARD: Self = Self {
        page_depth: 6,
        generation_page_count: 256,
    };

    /// Returns the number of leaves of a page.
    pub fn page_size(self) -> u64 {
        1 << (2 * self.page_depth)
    }

    /// Returns the number of leaves of a generation.
    pub fn generation_size(self) -> u64 {
        self.page_size() * u64::from(self.generation_page_count)
    }

    pub(crate) fn window_page_count(self) -> usize {
        (WINDOW_GENERATION_COUNT * u64::from(self.generation_page_count)) as usize
    }

    pub(crate) fn get_page_shape(self, end: u64) -> TreeShape {
        TreeShape {
            domain: Domain::TreeNode,
            levels: 0..self.page_depth.into(),
            node_count: end,
        }
    }

    /// Returns the indexes of the pages that `range` touches.
    pub(crate) fn get_page_indexes(self, range: LeafRange) -> Range<u64> {
        range.start / self.page_size()..range.end.div_ceil(self.page_size())
    }

    /// Returns the leaves of the pages at `page_indexes` in a tree of `end` leaves.
    pub(crate) fn get_leaf_range(self, page_indexes: Range<u64>, end: u64) -> LeafRange {
        LeafRange {
            start: page_indexes.start * self.page_size(),
            end: end.min(page_indexes.end * self.page_size()),
        }
    }

    /// Returns the ranges of the tag tables that cover `range`: whole generations, then the
    /// complete pages of the last generation, then the last page.
    pub(crate) fn list_tag_ranges(self, range: LeafRange) -> Vec<LeafRange> {
        let (generation_size, end) = (self.generation_size(), range.end);
        let generations = range.start / generation_size..=end / generation_size;
        let mut bounds: Vec<_> = generations.map(|index| index * generation_size).collect();
        bounds.extend([end - end % self.page_size(), end]);
        bounds.dedup();
        let ranges = bounds.windows(2).map(|bounds| LeafRange {
            start: bounds[0],
            end: bounds[1],
        });
        ranges.filter(|table| table.end > range.start).collect()
    }
}

impl Manifest {
    /// Returns what the other gateways send instead of the manifest.
    pub fn compute_digest(&self) -> Digest {
        Digest::from_value("shardnote 1 table manifest", self)
    }

    /// Rule LIGHT-3: checks that the pages extend `start_frontier` to `end_frontier`. Returns the
    /// tree above the pages, and that above the first leaf.
    pub(crate) fn verify(
        &self,
        start_frontier: &Frontier,
        end_frontier: &Frontier,
    ) -> Result<[RangeTree; 2], RetrievalError> {
        let geometry = self.geometry;
        let (start, end) = (start_frontier.leaf_count(), end_frontier.leaf_count());
        let (range, page_depth) = (LeafRange { start, end }, usize::from(geometry.page_depth));
        let is_note_table =
            |table: TableInfo| table.is_valid() && table.row_size() == NOTE_ROW_SIZE;
        let is_well_formed = start < end
            && (1..LEDGER_TREE_DEPTH).contains(&page_depth)
            && geometry.generation_page_count > 0
            && self.pages.len() == geometry.get_page_indexes(range).count()
            && self.tag_tables.len() == geometry.list_tag_ranges(range).len()
            && self.pages.iter().all(|page| is_note_table(page.table))
            && (self.tag_tables.iter()).all(|entry| entry.info.table.is_valid())
            && (self.first_row_index as usize) < self.pages[0].table.row_count();
        if !is_well_formed {
            return Err(RetrievalError::InvalidManifest(
                "its tables do not fit the leaf range or the limits",
            ));
        }
        let page_indexes = geometry.get_page_indexes(range);
        let upper_tree = RangeTree::from_range(
            TreeShape {
                domain: Domain::TreeNode,
                levels: page_depth..LEDGER_TREE_DEPTH,
                node_count: page_indexes.end,
            },
            page_indexes.start,
            self.pages.iter().map(|page| page.root).collect(),
            &start_frontier.levels()[page_depth..].concat(),
        );
        let first_page = geometry.get_leaf_range(page_indexes.start..page_indexes.start + 1, end);
        let first_leaf_tree = RangeTree::from_range(
            geometry.get_page_shape(first_page.end),
            start,
            vec![self.first_leaf],
            &self.first_leaf_siblings,
        );
        let upper_tree = upper_tree.filter(|tree| tree.root == end_frontier.compute_root());
        let first_leaf_tree = first_leaf_tree.filter(|tree| tree.root == self.pages[0].root);
        (upper_tree.zip(first_leaf_tree).map(Into::into)).ok_or(RetrievalError::InvalidManifest(
            "its pages do not lead to the certified receipt root",
        ))
    }
}
