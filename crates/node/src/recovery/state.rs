//! Keeps a node from voting on a state table that does not match its head (rules STATE-1 and STATE-2).
//!
//! A lost nullifier would make the node accept a double spend. The table is in doubt if it lacks the
//! head's label, if the scrub finds a mismatch, and after a certified block has failed to execute. Only the
//! hash of all entries decides that it is damaged.

use super::Recovery;
use crate::{
    NodeError, Phase,
    chain::Head,
    runtime::{Runtime, run_blocking},
};
use commonware_utils::sync::Mutex;
use futures::future::try_join_all;
use shardnote_ledger::EntriesHash;
use shardnote_store::{EntryIterator, StoreError};
use std::{convert::Infallible, sync::Arc};

const HASH_TASK_COUNT: usize = 4;
const HASH_TASK_ENTRY_COUNT: usize = 16 << 10;
/// The scrub hashes this many entries at a time, which takes about half a millisecond.
const SCRUB_ENTRY_COUNT: usize = 256;
/// With these batches, the scrub reads 312 million entries in 34 hours.
const SCRUB_BATCHES_PER_EPOCH: u32 = 10;
/// From the end of one scrub to the start of the next.
const SCRUB_INTERVAL_EPOCH_COUNT: u32 = 7 * 86_400;

/// Hashes the next `entry_count` of `entries`. The lock is held only while they are read.
fn hash_next_entries(
    entries: &Mutex<EntryIterator>,
    entry_count: usize,
) -> Result<EntriesHash, StoreError> {
    let part: Result<Vec<_>, _> = entries.lock().by_ref().take(entry_count).collect();
    let mut hash = EntriesHash::default();
    (part?.iter()).for_each(|(key, value)| hash.add_entry(key, value));
    Ok(hash)
}

impl<E: Runtime> Recovery<E> {
    async fn request_verification(&self) -> Result<(), StoreError> {
        let chain = self.replica.chain.clone();
        run_blocking(&self.context, move || {
            chain.write_chain(|writer| writer.request_verification())
        })
        .await
    }

    /// Rule STATE-1: compares a state table that is in doubt with the hash in the certified head.
    pub(super) async fn verify_doubted_state(&self) -> Result<(), StoreError> {
        let chain = self.replica.chain.clone();
        if !chain.needs_verification() {
            return Ok(());
        }
        let head = chain.head();
        let height = head.height();
        tracing::info!(height, "verifying the state against its head");
        let is_intact =
            chain.has_state() && self.hash_entries(&head).await? == *head.state.entries_hash();
        match is_intact {
            true => tracing::info!(height, "the state matches its head"),
            false => tracing::error!(height, "STATE-1: the state does not match its head"),
        }
        run_blocking(&self.context, move || {
            chain.write_chain(|writer| writer.finish_verification(is_intact))
        })
        .await
    }

    async fn hash_entries(&self, head: &Head) -> Result<EntriesHash, StoreError> {
        let (mut total, entries) = (
            EntriesHash::default(),
            Arc::new(Mutex::new(head.iterate_entries())),
        );
        let start_task = |_| {
            let entries = entries.clone();
            run_blocking(&self.context, move || {
                hash_next_entries(&entries, HASH_TASK_ENTRY_COUNT)
            })
        };
        loop {
            let hashes = try_join_all((0..HASH_TASK_COUNT).map(start_task)).await?;
            if hashes.iter().all(|hash| hash.entry_count() == 0) {
                return Ok(total);
            }
            hashes.iter().for_each(|hash| total.add_all(hash));
        }
    }

    /// Hashes the whole state slowly, after the start and then every week. That finds what no checksum
    /// shows, such as an entry that was altered in memory during a compaction, and blocks that no lookup reads.
    pub(super) async fn scrub_state(&self) -> Result<Infallible, NodeError> {
        let (chain, epoch) = (&self.replica.chain, self.replica.timeouts().epoch);
        loop {
            self.context.sleep(epoch).await;
            if chain.phase() != Phase::Voting || chain.needs_verification() {
                continue;
            }
            // A head keeps every later write in memory, and its iterator does not.
            let head = chain.head();
            let (state, entries) = (
                head.state.clone(),
                Arc::new(Mutex::new(head.iterate_entries())),
            );
            drop(head);
            let mut total = EntriesHash::default();
            loop {
                let entries = entries.clone();
                let hash_entries = move || hash_next_entries(&entries, SCRUB_ENTRY_COUNT);
                let hash = run_blocking(&self.context, hash_entries).await?;
                total.add_all(&hash);
                if hash.entry_count() < SCRUB_ENTRY_COUNT as u64 {
                    break;
                }
                self.context.sleep(epoch / SCRUB_BATCHES_PER_EPOCH).await;
            }
            drop(entries);
            let height = state.header.height;
            if total == *state.entries_hash() {
                tracing::info!(height, "the scrub has found the state intact");
                self.context.sleep(epoch * SCRUB_INTERVAL_EPOCH_COUNT).await;
            } else {
                tracing::error!(
                    height,
                    "STATE-1: the scrub has found a mismatch in the state"
                );
                self.request_verification().await?;
            }
        }
    }

    /// Rule STATE-2: finds out why a certified block has failed with `error`. With an intact state, the
    /// node changes nothing, serves its peers, and returns when it may try again.
    pub(super) async fn handle_divergence(&self, error: &NodeError) -> Result<(), StoreError> {
        tracing::warn!(%error, "not signing until the state is verified");
        self.replica.chain.set_phase(Phase::CatchingUp);
        self.request_verification().await?;
        self.verify_doubted_state().await?;
        if self.replica.chain.has_state() {
            tracing::error!(%error, "STATE-2: the state is intact, so the block's signers run another release or are faulty. Keep the data directory, compare the versions, and run the audit");
            self.replica.chain.set_phase(Phase::Diverged);
            self.context
                .sleep(self.replica.timeouts().divergence_retry)
                .await;
        }
        self.replica.chain.clear_divergence();
        Ok(())
    }
}
