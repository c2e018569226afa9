//! The runtime context of simplex and marshal, whose storage is a [`MemoryStorage`].

use super::storage::{MemoryBlob, MemoryStorage};
use crate::runtime::{Layer, Layered, Runtime};
use commonware_runtime::{BlobVersion, Error, Storage};
use std::ops::RangeInclusive;

pub(crate) type RoutedContext<E> = Layered<E, MemoryStorage>;

impl Layer for MemoryStorage {}

impl<E: Runtime> Storage for RoutedContext<E> {
    type Blob = MemoryBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.layer.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.layer.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.layer.scan(partition).await
    }
}
