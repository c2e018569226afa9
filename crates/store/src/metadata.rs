//! Typed values in [`Table::Metadata`].

use borsh::BorshDeserialize;
use shardnote_protocol::encoding::decode;

use crate::{StoreError, StoreReader, Table};

/// Returns the value of `key` in the protocol's encoding. A failure to decode it means corruption.
pub fn read_metadata<T: BorshDeserialize>(
    store: &dyn StoreReader,
    key: &[u8],
) -> Result<Option<T>, StoreError> {
    let value = store.get(Table::Metadata, key)?;
    (value.as_deref().map(decode).transpose()).map_err(|error| StoreError::Corrupt {
        detail: error.to_string(),
    })
}
