//! The description of the tables that one sync or check reads.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{chain::ShardId, digest::Digest, field::FieldElement};

use crate::{
    geometry::Geometry,
    table::{PathHasher, TableInfo, TableSequence},
};

/// Which tables a wallet has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Cursor {
    /// None. The wallet locates this day by rule KEY-3, and then sends [`Self::FirstLeaf`]. An
    /// operator cannot locate it, and starts at the first page.
    FirstDay(u64),
    /// All tags before `first_page`, and the tag tables that the first `closed_page_count` pages
    /// closed. The two differ because the tables of consecutive days overlap.
    Pages {
        first_page: u64,
        closed_page_count: u64,
    },
    /// None. No output of the wallet is under an earlier leaf of the receipt tree.
    FirstLeaf(u64),
}

/// Which tables a manifest lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// Those from the cursor to the minted leaf count.
    Sync(Cursor),
    /// The closed tag tables after the cursor whose leaves are all minted, and their pages.
    ClosedDays(Cursor),
    /// The tables of a shard's unminted batches. Leaves, pages and the window are those of its local tree.
    Tail(TailScope),
}

/// The batches that a shard block has saved and not minted, from the local leaf at `first_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TailScope {
    pub shard: ShardId,
    pub height: u64,
    pub first_position: u64,
}

/// Determines a manifest. Each operator resolves it from its own tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ManifestId {
    pub scope: Scope,
    /// The number of complete pages under the wallet's checkpoint.
    pub minted_page_count: u64,
    /// The leaf count of the seal at which the window ends.
    pub window_end: u64,
    /// If set, the manifest lists only this shard's payer tables of the same pages.
    pub payer_shard: Option<ShardId>,
}

/// Selects tables of a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TableId {
    /// The note tables or payer tables of all pages, as one sequence of rows.
    Pages,
    /// The tag table at this index.
    Tags(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PageInfo {
    /// The page's node of the receipt tree.
    pub root: FieldElement,
    pub table: TableInfo,
}

/// A tag table of a manifest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TagTable {
    /// The days under which it lists outputs, ascending. Only the window can have more than one.
    pub days: Vec<u64>,
    /// Whether the table is permanent.
    pub is_closed: bool,
    pub(crate) info: TableInfo,
    /// Depends on every output of the table, so a payer cannot choose the bucket of one.
    pub(crate) salt: [u8; 32],
    /// The bits of each entry that hold its row distance.
    pub(crate) distance_bit_count: u8,
    /// The number of note rows from page 0 to the end of the table's pages.
    pub(crate) end_row: u64,
}

/// What all honest operators resolve a [`ManifestId`] to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ManifestContents {
    pub geometry: Geometry,
    pub first_page: u64,
    /// The number of note rows before `first_page`.
    pub first_row: u64,
    pub pages: Vec<PageInfo>,
    pub tag_tables: Vec<TagTable>,
    pub next_cursor: Cursor,
    pub is_complete: bool,
}

impl Scope {
    /// Returns `None` if the tables are those of the receipt tree.
    pub fn tail(self) -> Option<TailScope> {
        match self {
            Self::Tail(tail) => Some(tail),
            Self::Sync(_) | Self::ClosedDays(_) => None,
        }
    }
}

impl TagTable {
    pub(crate) fn hasher(&self) -> PathHasher {
        PathHasher::from_salt(&self.salt)
    }

    pub(crate) fn to_sequence(&self, geometry: Geometry) -> TableSequence {
        TableSequence::new(geometry, vec![self.info], 0, self.hasher())
    }
}

impl ManifestContents {
    pub fn compute_digest(&self) -> Digest {
        Digest::from_value("shardnote 2 table manifest", self)
    }

    /// Returns the tables of [`TableId::Pages`].
    pub fn list_page_tables(&self) -> TableSequence {
        TableSequence::new(
            self.geometry,
            self.pages.iter().map(|page| page.table).collect(),
            self.first_row,
            PathHasher::Full,
        )
    }
}
