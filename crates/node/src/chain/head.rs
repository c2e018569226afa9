//! The newest finalized state.

use crate::watch::Watch;
use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_ledger::{ChainState, ReadError, StateReader};
use shardnote_protocol::{certificate::Certificate, digest::Digest};
use shardnote_store::{EntryIterator, Store, StoreError, StoreReader, Table};
use std::{ops::Bound, sync::Arc};

/// The stored form of a [`Head`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadRecord {
    pub state: ChainState,
    pub certificate: Option<Certificate>,
}

/// The newest finalized block's state. Its entries do not change when the chain grows.
pub struct Head {
    pub state: Arc<ChainState>,
    pub digest: Digest,
    /// The certificate of this very block; `None` only at height 0.
    pub certificate: Option<Certificate>,
    snapshot: Box<dyn StoreReader>,
    failure: Arc<Failure>,
}

/// The first failed read of the store by any task. It restarts the node.
#[derive(Default)]
pub(super) struct Failure(pub Watch<Option<StoreError>>);

impl Failure {
    pub fn observe_result<T>(&self, result: Result<T, StoreError>) -> Result<T, StoreError> {
        result.inspect_err(|error| {
            self.0.update(|first| {
                first.get_or_insert_with(|| error.clone());
            });
        })
    }
}

impl Head {
    pub(super) fn new(record: HeadRecord, store: &dyn Store, failure: &Arc<Failure>) -> Arc<Self> {
        Arc::new(Self {
            digest: record.state.header.compute_digest(),
            state: Arc::new(record.state),
            certificate: record.certificate,
            snapshot: store.create_snapshot(),
            failure: failure.clone(),
        })
    }

    pub fn height(&self) -> u64 {
        self.state.header.height
    }

    pub(crate) fn to_record(&self) -> HeadRecord {
        HeadRecord {
            state: (*self.state).clone(),
            certificate: self.certificate.clone(),
        }
    }

    /// Returns all entries. The iterator does not keep the head's store snapshot open.
    pub(crate) fn iterate_entries(&self) -> EntryIterator {
        self.snapshot.iterate_table(Table::State)
    }
}

/// Returns the bound of the keys after `previous_key`, which is empty before the first key.
pub(crate) fn get_lower_bound(previous_key: &[u8]) -> Bound<&[u8]> {
    match previous_key {
        [] => Bound::Unbounded,
        key => Bound::Excluded(key),
    }
}

impl StateReader for Head {
    fn read_entry(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ReadError> {
        let result = self.snapshot.get(Table::State, key);
        (self.failure.observe_result(result)).map_err(|error| ReadError(error.to_string()))
    }
}
