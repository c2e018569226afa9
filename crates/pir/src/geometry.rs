//! How the leaves of the receipt tree are divided among tables.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{poseidon::Domain, tree::LEDGER_TREE_DEPTH};

use crate::range_tree::TreeShape;

/// The sizes of tables and manifests. All operators of a network must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Geometry {
    /// A page has 4^`page_depth` leaves.
    pub page_depth: u8,
    /// The main tag table of an open day is rebuilt after this many further outputs.
    pub rebuild_output_count: u32,
    /// One query selects from at most this many rows, which bounds its request.
    pub span_row_count: u32,
    /// A manifest ends with the page that closes this many tag tables.
    pub manifest_table_count: u16,
}

impl Geometry {
    /// At 5.5 million outputs a day, a page lasts about 3 minutes and a span 4 days.
    pub const STANDARD: Self = Self {
        page_depth: 6,
        rebuild_output_count: 1 << 20,
        span_row_count: 1 << 20,
        manifest_table_count: 32,
    };

    /// Returns the number of leaves of a page.
    pub fn page_size(self) -> u64 {
        1 << (2 * self.page_depth)
    }

    /// Tells whether a geometry from an untrusted source is within the limits.
    pub(crate) fn is_valid(self) -> bool {
        (1..LEDGER_TREE_DEPTH).contains(&self.page_depth.into())
            && (1..=Self::STANDARD.span_row_count).contains(&self.span_row_count)
    }

    /// Returns the shape of the levels within a page, in a tree of `leaf_count` leaves.
    pub(crate) fn get_page_shape(self, leaf_count: u64) -> TreeShape {
        TreeShape {
            domain: Domain::TreeNode,
            levels: 0..self.page_depth.into(),
            node_count: leaf_count,
        }
    }

    /// Returns the shape of the levels above the pages, in a tree of `page_count` pages.
    pub(crate) fn get_upper_shape(self, page_count: u64) -> TreeShape {
        TreeShape {
            domain: Domain::TreeNode,
            levels: self.page_depth.into()..LEDGER_TREE_DEPTH,
            node_count: page_count,
        }
    }
}
