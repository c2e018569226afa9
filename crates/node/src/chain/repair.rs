//! Doubts about the state table, and its reset.

use super::{
    FinalizedChain, HEAD_KEY, HeadRecord, INSTALLING_KEY, get_lower_bound,
    writer::{ChainWriter, put_state_label, put_writes},
};
use crate::Divergence;
use shardnote_ledger::{create_genesis_block, list_checkpoint_entries};
use shardnote_protocol::{encoding::encode, genesis::Genesis};
use shardnote_store::{Durability, ScanLimit, StoreError, Table, WriteBatch};
use std::ops::Bound;

const DELETION_LIMIT: ScanLimit = ScanLimit {
    max_count: 64 << 10,
    max_bytes: 4 << 20,
};

/// The reasons not to vote on the state table.
#[derive(Default)]
pub(super) struct Doubts {
    /// Set while the state table lacks the head's label.
    pub needs_verification: bool,
    pub divergence: Option<Divergence>,
}

impl FinalizedChain {
    pub(crate) fn needs_verification(&self) -> bool {
        self.0.doubts.read(|doubts| doubts.needs_verification)
    }

    pub(crate) fn report_divergence(&self, divergence: Divergence) {
        (self.0.doubts).update(|doubts| doubts.divergence = Some(divergence));
    }

    pub(crate) fn clear_divergence(&self) {
        self.0.doubts.update(|doubts| doubts.divergence = None);
    }

    /// Returns once the state needs a verification, or fails once a divergence is reported.
    pub(crate) async fn wait_for_doubt(&self) -> Result<(), Divergence> {
        let select_doubt = |doubts: &Doubts| match &doubts.divergence {
            Some(divergence) => Some(Err(divergence.clone())),
            None => doubts.needs_verification.then_some(Ok(())),
        };
        self.0.doubts.wait_for(select_doubt).await
    }
}

impl ChainWriter<'_> {
    /// Keeps the node from voting, also after a restart, until [`Self::finish_verification`].
    pub fn request_verification(&mut self) -> Result<(), StoreError> {
        (self.chain.0.doubts).update(|doubts| doubts.needs_verification = true);
        (self.chain.0.store).write(WriteBatch::remove_state_label(), Durability::Synced)
    }

    /// A table that is not intact stays as it is, until a snapshot is merged over it or it is reset.
    pub fn finish_verification(&mut self, is_intact: bool) -> Result<(), StoreError> {
        if is_intact {
            let mut batch = WriteBatch::new();
            put_state_label(&mut batch, &self.chain.head().state.header);
            self.chain.0.store.write(batch, Durability::Synced)?;
        } else {
            self.modify_entries()?;
        }
        (self.chain.0.doubts).update(|doubts| doubts.needs_verification = false);
        Ok(())
    }

    /// Gives the store the state of block 0. A running node's head never falls, so it must restart.
    pub fn reset_state(&mut self, genesis: &Genesis) -> Result<(), StoreError> {
        let chain = self.chain.head().state.header.chain;
        self.sync_store(WriteBatch::new())?;
        let (store, mut previous_key) = (self.modify_entries()?, Vec::new());
        loop {
            let mut batch = WriteBatch::new();
            for (key, _) in store.scan(
                Table::State,
                (get_lower_bound(&previous_key), Bound::Unbounded),
                DELETION_LIMIT,
            )? {
                batch.delete(Table::State, key.clone());
                previous_key = key;
            }
            if batch.is_empty() {
                break;
            }
            store.write(batch, Durability::Buffered)?;
        }
        store.ingest(Table::State, &mut list_checkpoint_entries(genesis, chain))?;
        let (executed, mut batch) = (create_genesis_block(genesis, chain), WriteBatch::new());
        put_writes(&mut batch, &executed.writes);
        put_state_label(&mut batch, &executed.state.header);
        let record = HeadRecord {
            state: executed.state,
            certificate: None,
        };
        batch.put(Table::Metadata, HEAD_KEY, encode(&record));
        batch.delete(Table::Metadata, INSTALLING_KEY);
        store.write(batch, Durability::Synced)
    }
}
