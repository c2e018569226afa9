//! Fetches checkpoints of the home shard, and commits what the wallet has found under one.
//!
//! The store keeps the paths of all notes under one checkpoint, the cursor. Another process may move
//! it during a sync. Complete groups never change, so one more path then connects the two checkpoints.

use std::sync::Arc;

use shardnote_pir::{Exchange, Manifest, ManifestExchange, Scope};
use shardnote_protocol::{
    compact::{Checkpoint, NetworkStatus},
    field::FieldElement,
    spend_context::{CompleteGroups, LeafCounts, MAX_MINT_LAG_EPOCH_COUNT, SpendContextRequest},
    tree::{Frontier, GroupId},
    witness::TreeKind,
};
use shardnote_wallet_core::{
    error::{GatewayFault, Result, WalletError},
    gateways::{AttemptError, Gateway},
    platform::MaybeSendSync,
    store::{Cursor, ShardStatuses, Store, SyncedBlock},
};

use crate::operators::{OperatorPool, QueryGroup};

/// The most gateways that a wallet asks for a checkpoint that looks old.
pub(crate) const COMPARED_GATEWAY_COUNT: usize = 3;
const TREES: [TreeKind; 2] = [TreeKind::Local, TreeKind::Receipt];

/// A verified checkpoint, with the complete groups on the paths of the notes found under it.
#[derive(Clone)]
pub(crate) struct VerifiedCheckpoint {
    pub cursor: Cursor,
    pub groups: CompleteGroups,
    pub newest_status: Option<NetworkStatus>,
    /// The first block and the first local leaf of the tail, if the request asked for them.
    pub tail_start: Option<TailStart>,
}

/// The start of the home shard's batches that are neither minted nor read.
#[derive(Clone, Copy)]
pub(crate) struct TailStart {
    pub height: u64,
    pub position: u64,
}

impl VerifiedCheckpoint {
    pub fn new(checkpoint: Checkpoint, groups: CompleteGroups) -> Self {
        Self {
            cursor: Cursor::from_checkpoint(checkpoint),
            groups,
            newest_status: None,
            tail_start: None,
        }
    }

    /// Returns the frontier that `tree` had at `leaf_count`, if the groups on that path are known.
    pub fn rewind_frontier(&self, tree: TreeKind, leaf_count: u64) -> Option<Frontier> {
        self.cursor
            .get_frontier(tree)
            .rewind(leaf_count, |id| self.groups.get(&(tree, id)).copied())
    }
}

pub(crate) fn get_leaf_counts(cursor: &Cursor) -> LeafCounts {
    LeafCounts {
        local: cursor.local_frontier.leaf_count(),
        receipt: cursor.receipt_frontier.leaf_count(),
    }
}

/// Unlike heights, views also order the blocks of a recovered chain after the abandoned ones.
fn get_view(cursor: &Cursor) -> u64 {
    (cursor.header.as_ref()).map_or(0, |header| header.context.view)
}

/// Fails if two certified blocks cannot belong to one chain. Otherwise returns the leaf counts of
/// the older one if `groups` lack its path to the newer one.
fn connect_cursors(
    stored: &Cursor,
    served: &Cursor,
    groups: &CompleteGroups,
) -> Result<Option<LeafCounts>> {
    let [older, newer] = if stored.height() <= served.height() {
        [stored, served]
    } else {
        [served, stored]
    };
    let mut is_consistent = older.height() < newer.height() || older.header == newer.header;
    let mut is_connected = true;
    for tree in TREES {
        let (old_frontier, new_frontier) = (older.get_frontier(tree), newer.get_frontier(tree));
        is_consistent &= old_frontier.leaf_count() <= new_frontier.leaf_count();
        let old_count = old_frontier.leaf_count();
        let get_group = |id: GroupId| match id.get_positions().start == old_count {
            // Such a group has no old leaf. A stream of records sends only a root above it.
            true => Some([FieldElement::ZERO; _]),
            false => groups.get(&(tree, id)).copied(),
        };
        match new_frontier.rewind(old_count, get_group) {
            Some(frontier) => is_consistent &= frontier == *old_frontier,
            None => is_connected = false,
        }
    }
    if !is_consistent {
        return Err(WalletError::ConflictingBlock {
            height: stored.height(),
        });
    }
    Ok((!is_connected).then(|| get_leaf_counts(older)))
}

impl OperatorPool {
    /// Returns a checkpoint that is not older than the cursor, with the paths from the cursor. With
    /// `read_block`, it also locates the tail after that block.
    pub async fn fetch_checkpoint(
        &self,
        read_block: Option<SyncedBlock>,
    ) -> Result<VerifiedCheckpoint> {
        let (context, stored) = (&self.context, &self.context.read_cursor().await?);
        let request = |gateway: Arc<Gateway>| async move {
            Ok::<_, AttemptError>((
                self.request_checkpoint(&gateway, stored, 0, None, read_block)
                    .await?,
                gateway,
            ))
        };
        let (mut checkpoint, mut source) = self.run_with_hedge(request).await?;
        // Either `source` is behind, or the shard or the device's clock. Other gateways tell which.
        let max_lag_ms = MAX_MINT_LAG_EPOCH_COUNT * context.genesis().timing.epoch_ms;
        for gateway in context
            .gateways
            .list_by_preference()
            .into_iter()
            .take(COMPARED_GATEWAY_COUNT)
        {
            let overdue_at_ms = checkpoint.cursor.timestamp_ms().saturating_add(max_lag_ms);
            if context.clock.unix_time_ms() > overdue_at_ms
                && !Arc::ptr_eq(&gateway, &source)
                && let Ok(other) = request(gateway).await
                && get_view(&other.0.cursor) > get_view(&checkpoint.cursor)
            {
                if other.0.cursor.timestamp_ms() > overdue_at_ms {
                    source.mark_failed();
                }
                (checkpoint, source) = other;
            }
        }
        Ok(checkpoint)
    }

    /// Returns the complete groups on the paths of the leaves at `counts`, under a checkpoint that
    /// has `min_height` and is not older than the cursor.
    pub async fn fetch_groups(
        &self,
        counts: LeafCounts,
        min_height: u64,
    ) -> Result<CompleteGroups> {
        let stored = &self.context.read_cursor().await?;
        let checkpoint = self.run_on_gateway(|gateway| async move {
            self.request_checkpoint(&gateway, stored, min_height, Some(counts), None)
                .await
        });
        Ok(checkpoint.await?.groups)
    }

    /// Returns a checkpoint and the manifest of `scope` under it. Rule LIGHT-5: the checkpoint is
    /// at least as new as each peer's first answer.
    pub async fn fetch_manifest(
        &self,
        scope: Scope,
        read_block: Option<SyncedBlock>,
    ) -> Result<(VerifiedCheckpoint, Manifest)> {
        let stored = &self.context.read_cursor().await?;
        // The hedge finds an entry gateway that answers, before any call that has a longer timeout.
        let first_checkpoint = self.run_with_hedge(|gateway| async move {
            self.request_checkpoint(&gateway, stored, 0, None, read_block)
                .await
        });
        let first_checkpoint = &first_checkpoint.await?;
        self.run_on_table_group(|group| async move {
            // The manifest of the empty tree waits for no window, during which the heights would grow.
            let empty_manifest = self.request_manifest(&group, scope, Frontier::default());
            let peer_heights = empty_manifest.await?.peer_heights();
            let (peer_height, peer_index) =
                (peer_heights.into_iter().zip(0..).max()).unwrap_or_default();
            let mut checkpoint = first_checkpoint.clone();
            if peer_height > checkpoint.cursor.height() {
                let request =
                    self.request_checkpoint(&group.entry, stored, peer_height, None, read_block);
                checkpoint = match request.await {
                    // One peer alone may be lying.
                    Err(AttemptError::Gateway(GatewayFault::Behind { height }))
                        if peer_heights.iter().filter(|&&other| other > height).count() == 1 =>
                    {
                        let cause = "claims a block that no other operator has";
                        return Err(group.blame_peer(peer_index, cause).into());
                    }
                    result => result?,
                };
            }
            let frontier = checkpoint.cursor.receipt_frontier.clone();
            let manifest = self.request_manifest(&group, scope, frontier).await?;
            Ok((checkpoint, manifest))
        })
        .await
    }

    async fn request_manifest(
        &self,
        group: &QueryGroup,
        scope: Scope,
        receipt_frontier: Frontier,
    ) -> Result<Manifest, GatewayFault> {
        let mut exchange = ManifestExchange::new(scope, self.context.shard(), &receipt_frontier);
        (self.send_calls(group, &mut exchange, 2 * self.timeout())).await?;
        (exchange.finish()).map_err(|error| group.attribute_error(error))
    }

    /// Asks `gateway` until it serves a checkpoint that has `min_height`, and is older than neither
    /// `stored` nor the block of a fence.
    async fn request_checkpoint(
        &self,
        gateway: &Gateway,
        stored: &Cursor,
        min_height: u64,
        old_counts: Option<LeafCounts>,
        read_block: Option<SyncedBlock>,
    ) -> Result<VerifiedCheckpoint, AttemptError> {
        let (context, timeout) = (&self.context, self.timeout());
        let request = SpendContextRequest {
            shard: context.shard(),
            old_counts: old_counts.unwrap_or_else(|| get_leaf_counts(stored)),
            read_batch_count: read_block.map(|block| block.batch_count),
        };
        let min_height = min_height.max(context.fences().final_height());
        let started_at = context.clock.monotonic_time();
        let reply = loop {
            let call =
                gateway.retry_while_overloaded(|| gateway.client.get_spend_context(&request));
            let reply = gateway.await_with_timeout(timeout, call).await?;
            self.record_reply();
            let served = Cursor::from_checkpoint(reply.update.checkpoint.clone());
            let is_conflicting = connect_cursors(stored, &served, &CompleteGroups::new()).is_err();
            if !is_conflicting && served.height() >= min_height.max(stored.height()) {
                break reply;
            }
            // Rule WALLET-4: its header may have a recovery record that abandons the cursor.
            (reply.update.checkpoint).verify(context.committees(), request.shard)?;
            context.read_cursor().await?;
            if is_conflicting {
                let height = served.height();
                return Err(GatewayFault::ConflictingHistory { height }.into());
            }
            if served.height() < stored.height() && served.timestamp_ms() > stored.timestamp_ms() {
                return Err(GatewayFault::OtherHistory {
                    height: served.height(),
                    verified_height: stored.height(),
                }
                .into());
            }
            if context.clock.measure_since(started_at) >= timeout {
                return Err(GatewayFault::Behind {
                    height: served.height(),
                }
                .into());
            }
            context.clock.sleep(context.get_epoch_duration(1) / 8).await;
        };
        let groups = reply.verify(context.committees(), &request)?;
        let minted_status = reply.minted_status.as_ref();
        let home_status =
            minted_status.and_then(|status| status.shards.get(usize::from(request.shard.0)));
        let read_height = home_status
            .map(|status| status.height)
            .max(read_block.map(|block| block.height));
        let tail_start = request.find_tail_start(minted_status).zip(read_height);
        Ok(VerifiedCheckpoint {
            newest_status: reply.newest_status,
            tail_start: tail_start.map(|(position, height)| TailStart {
                height: height + 1,
                position,
            }),
            ..VerifiedCheckpoint::new(reply.update.checkpoint, groups)
        })
    }

    /// Runs `apply`, which may store notes under `checkpoint`, in one database transaction with the
    /// update of all paths. The cursor becomes the newer of the stored one and `checkpoint`.
    pub async fn commit_findings(
        &self,
        checkpoint: VerifiedCheckpoint,
        apply: impl Fn(&Store) -> Result<()> + MaybeSendSync + 'static,
    ) -> Result<()> {
        let VerifiedCheckpoint {
            cursor,
            mut groups,
            newest_status,
            ..
        } = checkpoint;
        let min_height = cursor.height();
        let commit = Arc::new(move |store: &Store, groups: &CompleteGroups| {
            let stored = store.read_cursor()?;
            if let Some(old_counts) = connect_cursors(&stored, &cursor, groups)? {
                return Ok(Some(old_counts));
            }
            if cursor.height() > stored.height() {
                store.write_cursor(&cursor)?;
            }
            if let Some(status) = &newest_status {
                store.write_shard_statuses(&ShardStatuses::new(status.clone()))?;
            }
            apply(store)?;
            for (&(tree, id), &group) in groups {
                store.write_needed_group(tree, id, group)?;
            }
            store.settle_payments()?;
            Ok::<_, WalletError>(None)
        });
        loop {
            let commit = Arc::clone(&commit);
            let missing_path;
            let write = move |store: &Store| Ok((commit(store, &groups)?, groups));
            (missing_path, groups) = match self.context.write_store(write).await {
                Err(error) => return Err(self.context.confirm_conflict(error).await),
                Ok(result) => result,
            };
            let Some(old_counts) = missing_path else {
                return Ok(());
            };
            groups.extend(self.fetch_groups(old_counts, min_height).await?);
        }
    }
}
