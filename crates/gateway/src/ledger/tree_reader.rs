//! Paths and past frontiers of the shards' local trees and of the root's receipt tree.

use shardnote_api::ApiError;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::spend_context::LeafPath;
use shardnote_protocol::tree::{Frontier, Group, GroupId};

use super::Ledger;
use super::view::NOT_IN_MEMORY;
use crate::queries::{GroupsQuery, require_record};

/// Reads one tree. Its methods may block, and make at most one query.
pub struct TreeReader<'a> {
    pub(super) ledger: &'a Ledger,
    pub(super) chain: ChainId,
    /// See [`super::LedgerView`].
    pub(super) may_block: bool,
}

impl TreeReader<'_> {
    /// Returns the frontier at `leaf_count`, which the ledger must have reached.
    pub fn read_frontier(&self, leaf_count: u64) -> Result<Frontier, ApiError> {
        let frontier = &self.ledger.get_state(self.chain).frontier;
        let groups = self.read_path_groups(frontier, leaf_count)?;
        require_record(frontier.rewind(leaf_count, |id| groups.get(usize::from(id.level)).copied()))
    }

    /// Returns the leaf at `position` under `frontier`, or `None` if that tree has fewer leaves.
    pub fn read_leaf_path(
        &self,
        frontier: &Frontier,
        position: u64,
    ) -> Result<Option<LeafPath>, ApiError> {
        if position >= frontier.leaf_count() {
            return Ok(None);
        }
        let groups = self.read_path_groups(frontier, position)?;
        require_record(LeafPath::from_groups(frontier, position, groups)).map(Some)
    }

    /// Returns the groups with `ids`, which must be complete.
    pub fn read_groups(&self, ids: &[GroupId]) -> Result<Vec<Group>, ApiError> {
        let (cache, chain) = (&self.ledger.groups, self.chain);
        let mut groups =
            Vec::from_iter(ids.iter().map(|id| cache.get(&(chain, id.level, id.index))));
        let missing = Vec::from_iter((0..ids.len()).filter(|&index| groups[index].is_none()));
        if !missing.is_empty() {
            if !self.may_block {
                return Err(NOT_IN_MEMORY);
            }
            let query = GroupsQuery(missing.iter().map(|&index| ids[index]).collect());
            for (index, group) in missing
                .into_iter()
                .zip(self.ledger.run_query(chain, query)?)
            {
                cache.insert((chain, ids[index].level, ids[index].index), group);
                groups[index] = Some(group);
            }
        }
        require_record(groups.into_iter().collect())
    }

    /// Returns by level the groups on the path of `position` that are complete under `frontier`.
    fn read_path_groups(&self, frontier: &Frontier, position: u64) -> Result<Vec<Group>, ApiError> {
        self.read_groups(&Vec::from_iter(frontier.list_complete_groups(position)))
    }
}
