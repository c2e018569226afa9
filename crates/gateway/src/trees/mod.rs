//! The complete groups of the shards' local trees and of the root's receipt tree.
//!
//! The files are derived from the archive. A group that is missing or damaged is computed again,
//! by the read that needs it or by [`maintain_tree`].

mod file;

use std::convert::Infallible;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use shardnote_api::ApiError;
use shardnote_history::SEGMENT_LIMIT;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::chain_map::ChainMap;
use shardnote_protocol::field::FieldElement;
use shardnote_protocol::header::Header;
use shardnote_protocol::poseidon::Domain;
use shardnote_protocol::settlement::{Decision, Leaf};
use shardnote_protocol::tree::{ARITY, Group, GroupId, LEDGER_TREE_DEPTH};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::file::GroupFile;
use crate::GatewayError;
use crate::archive::Archive;

/// The most groups that one request computes.
const MAX_REBUILT_GROUP_COUNT: usize = 4096;
/// The number of leaves whose groups one step of [`maintain_tree`] checks.
const CHECKED_LEAF_COUNT: u64 = 1 << 14;
/// The pause between two passes over a whole file.
const SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);

/// The trees of all followed shards and of the root.
pub struct Trees {
    archive: Arc<Archive>,
    directory: PathBuf,
    files: ChainMap<GroupFile>,
}

/// Reads one tree. Its methods may block.
struct GroupReader<'a> {
    trees: &'a Trees,
    chain: ChainId,
    /// The leaves of the last segment that was read, from `first_position`.
    leaves: Vec<Leaf>,
    first_position: u64,
    remaining_rebuild_count: usize,
}

impl Trees {
    pub fn open(data_directory: &Path, archive: Arc<Archive>) -> Result<Self, GatewayError> {
        let trees = Self {
            archive,
            directory: data_directory.join(crate::archive::TREE_DIRECTORY),
            files: ChainMap::default(),
        };
        (trees.archive.list_chains()).try_for_each(|chain| trees.add_chain(chain))?;
        Ok(trees)
    }

    /// Opens the file of a `chain` that the archive follows. A zone has no tree.
    pub fn add_chain(&self, chain: ChainId) -> Result<(), GatewayError> {
        if !matches!(chain, ChainId::Zone(_)) {
            let path = self.directory.clone();
            let file = GroupFile::open(&path, *self.archive.genesis.id(), chain)
                .map_err(|source| GatewayError::File { path, source })?;
            self.files.get_or_insert_with(chain, || file);
        }
        Ok(())
    }

    /// Returns the complete groups with `ids` of `chain`, the root or a followed shard. It may block.
    pub fn read_groups(&self, chain: ChainId, ids: &[GroupId]) -> Result<Vec<Group>, ApiError> {
        let mut reader = self.get_reader(chain);
        let groups: Option<_> = ids.iter().map(|&id| reader.read_group(id)).collect();
        groups.ok_or_else(|| ApiError::NotFound {
            detail: format!("the gateway has not yet built the tree of chain={chain}"),
        })
    }

    fn get_reader(&self, chain: ChainId) -> GroupReader<'_> {
        GroupReader {
            trees: self,
            chain,
            leaves: Vec::new(),
            first_position: 0,
            remaining_rebuild_count: MAX_REBUILT_GROUP_COUNT,
        }
    }

    /// Stores a complete group. After a failure, the group is computed again when it is needed.
    pub fn store_group(&self, chain: ChainId, id: GroupId, group: &Group) {
        if let Err(error) = self.files[&chain].write_group(id, group) {
            tracing::debug!(%error, %chain, "cannot store a tree group");
        }
    }

    /// Makes the stored groups durable. It blocks. After a failure, lost groups are computed again.
    pub fn sync_files(&self) {
        for chain in self.files.keys() {
            if let Err(error) = self.files[&chain].sync_data() {
                tracing::debug!(%error, %chain, "cannot sync a tree");
            }
        }
    }

    /// Stores each group that a leaf of `positions` completes, unless it is intact. Returns the
    /// first position for which that failed, or the end.
    fn check_groups(&self, chain: ChainId, mut positions: Range<u64>) -> u64 {
        let mut reader = self.get_reader(chain);
        let failed_position = positions.find(|&position| {
            reader.remaining_rebuild_count = MAX_REBUILT_GROUP_COUNT;
            (0..LEDGER_TREE_DEPTH)
                .map(|level| GroupId::from_position(position, level))
                .take_while(|id| id.get_positions().end == position + 1)
                .any(|id| {
                    reader.read_group(id).is_none() || self.files[&chain].read_group(id).is_none()
                })
        });
        failed_position.unwrap_or(positions.end)
    }
}

impl GroupReader<'_> {
    fn read_group(&mut self, id: GroupId) -> Option<Group> {
        let file = &self.trees.files[&self.chain];
        if let Some(group) = file.read_group(id) {
            return Some(group);
        }
        self.remaining_rebuild_count = self.remaining_rebuild_count.checked_sub(1)?;
        let mut group = [FieldElement::ZERO; ARITY];
        for (node, index) in group.iter_mut().zip(id.index * ARITY as u64..) {
            *node = match id.level.checked_sub(1) {
                Some(level) => FieldElement::hash_elements(
                    Domain::TreeNode,
                    self.read_group(GroupId { level, index })?,
                ),
                None => self.read_leaf(index)?.compute_hash(),
            };
        }
        self.trees.store_group(self.chain, id, &group);
        Some(group)
    }

    fn read_leaf(&mut self, position: u64) -> Option<Leaf> {
        if !(self.first_position..self.first_position + self.leaves.len() as u64)
            .contains(&position)
        {
            let archive = &self.trees.archive;
            let history = archive.get_history(self.chain);
            let heights = 1..archive.get_state(self.chain).height();
            let has_leaf = |height| {
                let header = history.read_block(height).map(|block| block.header);
                Ok::<_, Infallible>(header.is_some_and(|header| count_leaves(&header) > position))
            };
            let Ok(height) = find_first_height(heights, has_leaf);
            let blocks = history.read_segment(height, SEGMENT_LIMIT)?.blocks;
            self.leaves.clear();
            for block in &blocks {
                self.leaves
                    .extend(block.header.batch_header().map(|batch| batch.local_leaf()));
                self.leaves
                    .extend(block.body.decisions().iter().map(Decision::leaf));
            }
            self.first_position =
                count_leaves(&blocks.last()?.header).checked_sub(self.leaves.len() as u64)?;
        }
        self.leaves
            .get(position.checked_sub(self.first_position)? as usize)
            .copied()
    }
}

fn count_leaves(header: &Header) -> u64 {
    match header.shard_summary() {
        Some((_, summary)) => summary.batch_count,
        None => header.seal().map_or(0, |seal| seal.leaf_count),
    }
}

/// Returns the first of `heights` from which `is_reached` holds, or their end. The search starts
/// at the end, so a recent height takes few reads.
pub fn find_first_height<E>(
    mut heights: Range<u64>,
    mut is_reached: impl FnMut(u64) -> Result<bool, E>,
) -> Result<u64, E> {
    let mut step = 1u64;
    while !heights.is_empty() {
        let height = heights
            .end
            .saturating_sub(step)
            .max(heights.start.midpoint(heights.end));
        if is_reached(height)? {
            heights.end = height;
        } else {
            heights.start = height + 1;
        }
        step = step.saturating_mul(2);
    }
    Ok(heights.end)
}

/// Checks every file from its start and extends it as the archive grows, and repeats that weekly.
pub async fn maintain_tree(trees: Arc<Trees>, chain: ChainId) -> Result<Infallible, GatewayError> {
    let epoch = Duration::from_millis(trees.archive.genesis.timing.epoch_ms);
    let (mut position, mut start_time) = (0, tokio::time::Instant::now());
    loop {
        let leaf_count = trees.archive.get_state(chain).frontier.leaf_count();
        let (trees, step_end) = (trees.clone(), position + CHECKED_LEAF_COUNT);
        if position < leaf_count {
            let positions = position..step_end.min(leaf_count);
            position = spawn_blocking(move || trees.check_groups(chain, positions)).await?;
        }
        if position < step_end {
            sleep(epoch).await;
            if start_time.elapsed() > SCRUB_INTERVAL {
                (position, start_time) = (0, tokio::time::Instant::now());
            }
        }
    }
}
