//! Keeps a node from voting on a state table that does not match its head (rules STATE-1 and STATE-2).
//!
//! A lost nullifier would make the node accept a double spend. So the table is in doubt after each start,
//! and after a certified block has failed to execute. Only the hash of all entries decides that it is
//! damaged.

use super::Recovery;
use crate::{
    NodeError, Phase,
    chain::Head,
    runtime::{Runtime, run_blocking},
};
use commonware_utils::sync::Mutex;
use futures::future::try_join_all;
use shardnote_ledger::EntriesHash;
use shardnote_store::StoreError;
use std::sync::Arc;

const HASH_TASK_COUNT: usize = 4;
const HASH_TASK_ENTRY_COUNT: usize = 16 << 10;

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
                let part: Result<Vec<_>, _> = entries
                    .lock()
                    .by_ref()
                    .take(HASH_TASK_ENTRY_COUNT)
                    .collect();
                let mut hash = EntriesHash::default();
                (part?.iter()).for_each(|(key, value)| hash.add_entry(key, value));
                Ok::<_, StoreError>(hash)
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
