//! What a wallet that does not scan needs to spend its notes and to follow its own transaction.
//!
//! Such a wallet stores the complete groups on the paths of its notes, as of one leaf count for
//! each tree. Every group on those paths that completes later is also on the path of the leaf at
//! that count. So one path updates all notes, and the request for it names none of them.
//!
//! A path of a ledger tree ends at a node of its checkpoint's frontier. It thus has only complete
//! groups, and the gateway computes no hash for it.

mod encoding;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    certificate::{CertificateError, CertificateVerifier, HeaderProof},
    chain::{ChainId, ShardId},
    compact::{Checkpoint, NetworkStatus},
    field::FieldElement,
    header::{Header, ShardStatus},
    poseidon::Domain,
    settlement::{AcceptMask, BatchHeader, Decision},
    transaction::{Effects, Transaction},
    tree::{ARITY, BATCH_TREE_DEPTH, Frontier, Group, GroupId, MerklePath},
    witness::TreeKind,
};

/// Rule WALLET-3: a shard whose reported mint is further behind the root is not healthy.
pub const MAX_MINT_LAG_EPOCH_COUNT: u64 = 3;

/// Rule WALLET-3: returns how far the root is behind the shard block `header`, given the timestamp and
/// the active time of a seal. That seal can be older than the one that `header` has minted, which is no lag.
pub fn compute_root_lag_ms(header: &Header, timestamp_ms: u64, active_time_ms: u64) -> u64 {
    let unseen_ms = (header.active_time_ms().unwrap_or(0)).saturating_sub(active_time_ms);
    (header.context.timestamp_ms).saturating_sub(timestamp_ms.saturating_add(unseen_ms))
}

/// Rule WALLET-3: returns how far the shard of the block `header` is behind, given its `status` in a seal with
/// `active_time_ms`.
///
/// A stall of the root adds only 2 epochs to the lag of a mint, however many batches then wait. So the age of
/// `status` also counts, less the lag that the root may have.
pub fn compute_shard_lag_ms(
    header: &Header,
    status: &ShardStatus,
    active_time_ms: u64,
    epoch_ms: u64,
) -> u64 {
    let age_ms = compute_root_lag_ms(header, status.timestamp_ms, active_time_ms);
    (status.get_mint_lag_ms(active_time_ms))
        .max(age_ms.saturating_sub(MAX_MINT_LAG_EPOCH_COUNT * epoch_ms))
}

/// Verified groups that will never change. [`Frontier::compute_path`] builds paths from them.
pub type CompleteGroups = BTreeMap<(TreeKind, GroupId), Group>;

/// The leaf counts of the checkpoint to which a wallet has updated all its notes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafCounts {
    pub local: u64,
    pub receipt: u64,
}

/// The argument of `GetSpendContext`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpendContextRequest {
    pub shard: ShardId,
    pub old_counts: LeafCounts,
    /// Asks for the start of the tail, given the number of the shard's batches that the wallet has
    /// already read. Only a sync needs it.
    pub read_batch_count: Option<u64>,
}

/// The argument of `SubmitAndFollow`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FollowRequest {
    pub transaction: Transaction,
    pub old_counts: LeafCounts,
}

/// A leaf of a ledger tree with its path to the frontier of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafPath {
    pub leaf_hash: FieldElement,
    pub path: MerklePath,
}

/// Moves all notes of a wallet from its old leaf counts to a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TreeUpdate {
    pub checkpoint: Checkpoint,
    /// The leaf at the old count of the local tree, if the tree has grown.
    pub local_path: Option<LeafPath>,
    /// The leaf at the old count of the receipt tree, if the tree has grown.
    pub receipt_path: Option<LeafPath>,
}

/// The result of `GetSpendContext`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpendContext {
    pub update: TreeUpdate,
    /// The gateway's newest root block; `None` before the first one.
    pub newest_status: Option<NetworkStatus>,
    /// The root block that the checkpoint has minted, if there is one and the request is a sync's.
    pub minted_status: Option<NetworkStatus>,
    /// The first local leaf that is neither minted nor read, under the same conditions.
    pub tail_path: Option<LeafPath>,
}

/// Shows that a transaction is in a final block of its shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedTransaction {
    pub update: TreeUpdate,
    /// The block that holds the transaction.
    pub proof: HeaderProof,
    /// The path of each output in the block's batch.
    pub batch_paths: Vec<MerklePath>,
    /// The path of the batch in the local tree of `update`.
    pub leaf_path: MerklePath,
}

/// Shows the mask of a batch, and that its source shard has minted it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecidedBatch {
    /// Starts at the checkpoint of the stream's [`SavedTransaction`].
    pub update: TreeUpdate,
    /// The root block that decided the batch.
    pub seal: HeaderProof,
    /// The parent of `seal`, unless that is block 0. It shows that no earlier epoch has the batch.
    pub previous_header: Option<Header>,
    pub accept_mask: AcceptMask,
    /// The path of the batch in the receipt tree of `update`.
    pub leaf_path: MerklePath,
}

/// Why a gateway's answer is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpendContextError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the checkpoint at height={height} has fewer leaves than the wallet has verified")]
    OldCheckpoint { height: u64 },
    #[error("field={field} is missing or does not match the certified headers")]
    Mismatch { field: &'static str },
}

fn require_match(is_match: bool, field: &'static str) -> Result<(), SpendContextError> {
    is_match
        .then_some(())
        .ok_or(SpendContextError::Mismatch { field })
}

/// Checks that `path` leads from `leaf_hash` to a node of `frontier`, and returns its groups.
fn verify_path(
    frontier: &Frontier,
    leaf_hash: FieldElement,
    path: &MerklePath,
) -> Result<Vec<(GroupId, Group)>, SpendContextError> {
    let level_count = path.siblings.len();
    let expected_node = frontier.get_ancestor(path.position, level_count);
    require_match(expected_node.is_some(), "path")?;
    let (mut node, mut groups) = (leaf_hash, Vec::new());
    for level in 0..level_count {
        let group = path.get_group(level, node);
        groups.push((GroupId::from_position(path.position, level), group));
        node = FieldElement::hash_elements(Domain::TreeNode, group);
    }
    require_match(Some(node) == expected_node, "path").map(|()| groups)
}

impl LeafPath {
    /// `groups` are those of [`Frontier::list_complete_groups`]. Returns `None` if `frontier` does not
    /// cover `position`.
    pub fn from_groups(frontier: &Frontier, position: u64, groups: Vec<Group>) -> Option<Self> {
        let ancestor = frontier.get_ancestor(position, groups.len())?;
        Some(Self {
            leaf_hash: (groups.first())
                .map_or(ancestor, |leaves| leaves[position as usize % ARITY]),
            path: MerklePath::from_groups(position, groups),
        })
    }
}

impl Checkpoint {
    /// Returns the right edge of `tree`.
    pub fn get_frontier(&self, tree: TreeKind) -> &Frontier {
        match tree {
            TreeKind::Local => &self.local_frontier,
            TreeKind::Receipt => &self.receipt_frontier,
        }
    }

    /// Returns the sizes of both trees.
    pub fn leaf_counts(&self) -> LeafCounts {
        LeafCounts {
            local: self.local_frontier.leaf_count(),
            receipt: self.receipt_frontier.leaf_count(),
        }
    }

    /// Checks that `path` leads from `leaf_hash` to the frontier of `tree`, and adds its
    /// groups to `groups`. The checkpoint must be verified.
    fn collect_groups(
        &self,
        tree: TreeKind,
        leaf_hash: FieldElement,
        path: &MerklePath,
        groups: &mut CompleteGroups,
    ) -> Result<(), SpendContextError> {
        let path_groups = verify_path(self.get_frontier(tree), leaf_hash, path)?;
        groups.extend((path_groups.into_iter()).map(|(id, group)| ((tree, id), group)));
        Ok(())
    }

    /// Like [`Self::collect_groups`], for a path that is present exactly if `position` is in `tree`.
    fn collect_groups_at(
        &self,
        tree: TreeKind,
        position: u64,
        leaf: Option<&LeafPath>,
        groups: &mut CompleteGroups,
    ) -> Result<(), SpendContextError> {
        let expected_position =
            (position < self.get_frontier(tree).leaf_count()).then_some(position);
        require_match(
            leaf.map(|leaf| leaf.path.position) == expected_position,
            "position",
        )?;
        leaf.map_or(Ok(()), |leaf| {
            self.collect_groups(tree, leaf.leaf_hash, &leaf.path, groups)
        })
    }
}

impl TreeUpdate {
    /// Checks the update against the request's `shard` and `old_counts`.
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        shard: ShardId,
        old_counts: LeafCounts,
    ) -> Result<CompleteGroups, SpendContextError> {
        let checkpoint = &self.checkpoint;
        checkpoint.verify(verifier, shard)?;
        let mut groups = CompleteGroups::new();
        for (tree, old_count, leaf) in [
            (TreeKind::Local, old_counts.local, &self.local_path),
            (TreeKind::Receipt, old_counts.receipt, &self.receipt_path),
        ] {
            if checkpoint.get_frontier(tree).leaf_count() < old_count {
                let height = checkpoint.proof.header.height;
                return Err(SpendContextError::OldCheckpoint { height });
            }
            checkpoint.collect_groups_at(tree, old_count, leaf.as_ref(), &mut groups)?;
        }
        Ok(groups)
    }
}

impl SpendContext {
    /// Checks every field against `request`.
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        request: &SpendContextRequest,
    ) -> Result<CompleteGroups, SpendContextError> {
        let mut groups = self
            .update
            .verify(verifier, request.shard, request.old_counts)?;
        let checkpoint = &self.update.checkpoint;
        let summary = checkpoint.proof.header.shard_summary();
        let minted_epoch = summary.map_or(0, |(_, summary)| summary.minted_epoch);
        let verify_epoch = |status: &Option<NetworkStatus>| match status {
            Some(status) => status.verify(verifier).map(|()| status.proof.header.height),
            None => Ok(0),
        };
        require_match(
            verify_epoch(&self.newest_status)? >= minted_epoch,
            "newest_status",
        )?;
        let expected_epoch = request.read_batch_count.map_or(0, |_| minted_epoch);
        require_match(
            verify_epoch(&self.minted_status)? == expected_epoch,
            "minted_status",
        )?;
        let tail_start = request.find_tail_start(self.minted_status.as_ref());
        let (position, leaf) = (tail_start.unwrap_or(u64::MAX), self.tail_path.as_ref());
        checkpoint.collect_groups_at(TreeKind::Local, position, leaf, &mut groups)?;
        Ok(groups)
    }
}

impl SpendContextRequest {
    /// Returns the position of the first local leaf that a sync must read from the shard's blocks,
    /// or `None` if the request is not a sync's.
    pub fn find_tail_start(&self, minted_status: Option<&NetworkStatus>) -> Option<u64> {
        let status = minted_status.and_then(|status| status.shards.get(usize::from(self.shard.0)));
        Some(
            self.read_batch_count?
                .max(status.map_or(0, |status| status.batch_count)),
        )
    }
}

impl SavedTransaction {
    /// Checks that the block holds the outputs of `effects`, and returns its batch.
    ///
    /// Each commitment covers the transaction's first nullifier (rule NOTE-2).
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        effects: &Effects,
        old_counts: LeafCounts,
    ) -> Result<(BatchHeader, CompleteGroups), SpendContextError> {
        let mut groups = self.update.verify(verifier, effects.shard, old_counts)?;
        let header = self.proof.verify(verifier, ChainId::Shard(effects.shard))?;
        let batch = header
            .batch_header()
            .ok_or(SpendContextError::Mismatch { field: "proof" })?;
        let has_outputs = !effects.outputs.is_empty()
            && self.batch_paths.len() == effects.outputs.len()
            && self
                .batch_paths
                .iter()
                .zip(&effects.outputs)
                .all(|(path, output)| {
                    path.siblings.len() == BATCH_TREE_DEPTH
                        && path.position < u64::from(batch.contents.output_count)
                        && path.compute_root(Domain::BatchNode, output.compact.commitment)
                            == batch.contents.root
                });
        require_match(has_outputs, "batch_paths")?;
        require_match(self.leaf_path.position == batch.index, "leaf_path")?;
        let leaf_hash = batch.local_leaf().compute_hash();
        let checkpoint = &self.update.checkpoint;
        checkpoint.collect_groups(TreeKind::Local, leaf_hash, &self.leaf_path, &mut groups)?;
        Ok((batch, groups))
    }
}

impl DecidedBatch {
    /// Checks that the root gave `batch` this mask, and that its source has minted the leaf.
    pub fn verify(
        &self,
        verifier: &impl CertificateVerifier,
        batch: &BatchHeader,
        old_counts: LeafCounts,
    ) -> Result<CompleteGroups, SpendContextError> {
        let mut groups = self
            .update
            .verify(verifier, batch.source_shard, old_counts)?;
        let seal = self.seal.verify(verifier, ChainId::Root)?.seal();
        require_match(
            seal.is_some_and(|seal| seal.leaf_count > self.leaf_path.position),
            "seal",
        )?;
        let is_first_epoch =
            self.previous_header
                .as_ref()
                .map_or(self.seal.header.height == 1, |header| {
                    header.compute_digest() == self.seal.header.parent
                        && header
                            .seal()
                            .is_some_and(|seal| seal.leaf_count <= self.leaf_path.position)
                });
        require_match(is_first_epoch, "previous_header")?;
        let decision = Decision {
            batch: *batch,
            accept_mask: self.accept_mask,
        };
        let leaf_hash = decision.leaf().compute_hash();
        let checkpoint = &self.update.checkpoint;
        checkpoint.collect_groups(TreeKind::Receipt, leaf_hash, &self.leaf_path, &mut groups)?;
        Ok(groups)
    }
}

impl NetworkStatus {
    /// Tells whether every healthy shard has reported that it minted `epoch`.
    pub fn is_minted_by_healthy_shards(&self, epoch: u64, epoch_ms: u64) -> bool {
        let active_time_ms = self
            .proof
            .header
            .seal()
            .map_or(0, |seal| seal.active_time_ms);
        self.shards.iter().all(|status| {
            status.minted_epoch >= epoch
                || status.get_mint_lag_ms(active_time_ms) > MAX_MINT_LAG_EPOCH_COUNT * epoch_ms
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_to_the_frontier_proves_only_its_own_leaf() {
        let mut frontier = Frontier::default();
        let mut all_groups = BTreeMap::new();
        for leaf_count in 1..=37u64 {
            let store_group = |id, group| _ = all_groups.insert(id, group);
            frontier.append(leaf_count.into(), store_group).unwrap();
            let frontier = &frontier;
            assert_eq!(
                LeafPath::from_groups(frontier, leaf_count, Vec::new()),
                None
            );
            for position in 0..leaf_count {
                let ids = Vec::from_iter(frontier.list_complete_groups(position));
                let groups = ids.iter().map(|id| all_groups[id]).collect();
                let leaf = LeafPath::from_groups(frontier, position, groups).unwrap();
                assert_eq!(leaf.leaf_hash, (position + 1).into());
                let verify = |leaf: &LeafPath| verify_path(frontier, leaf.leaf_hash, &leaf.path);
                assert_eq!(
                    verify(&leaf),
                    Ok(ids.iter().map(|id| (*id, all_groups[id])).collect())
                );
                let forgeries: [fn(&mut LeafPath); 5] = [
                    |leaf| leaf.leaf_hash = FieldElement::ZERO,
                    |leaf| leaf.path.position += 1,
                    |leaf| leaf.path.position += 1 << 40,
                    |leaf| leaf.path.siblings.push([FieldElement::ZERO; ARITY - 1]),
                    |leaf| _ = leaf.path.siblings.pop(),
                ];
                for forge in forgeries {
                    let mut forged = leaf.clone();
                    forge(&mut forged);
                    assert!(forged == leaf || verify(&forged).is_err());
                }
            }
        }
    }
}
