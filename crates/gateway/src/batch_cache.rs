//! Builds a batch once for all processes that query it.
//!
//! After an outage of the root, every serving and sync process lacks the same batches at the same time.

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use shardnote_api::ApiError;
use shardnote_health::CacheGauge;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::settlement::BatchHeader;

use crate::feed::Batch;
use crate::recent_cache::create_recent_cache;

/// About 3 of the largest seals.
const MAX_BYTE_COUNT: u64 = 128 << 20;

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<Digest, Arc<Batch>> for ByteWeighter {
    fn weight(&self, _: &Digest, batch: &Arc<Batch>) -> u64 {
        batch.estimate_byte_count() as u64
    }
}

pub struct BatchCache {
    /// By the digest of the header.
    batches: Arc<Cache<Digest, Arc<Batch>, ByteWeighter>>,
    _gauge: CacheGauge,
}

impl BatchCache {
    pub fn new() -> Self {
        let batches = Arc::new(create_recent_cache(1 << 13, MAX_BYTE_COUNT, ByteWeighter));
        Self {
            batches: batches.clone(),
            _gauge: CacheGauge::register("queried_batches", move || batches.weight()),
        }
    }

    /// Concurrent callers with one `header` wait for the first one's `build_batch`.
    pub fn get_or_build(
        &self,
        header: &BatchHeader,
        build_batch: impl FnOnce() -> Result<Batch, ApiError>,
    ) -> Result<Arc<Batch>, ApiError> {
        let key = Digest::from_value("shardnote 5 batch cache", header);
        (self.batches).get_or_insert_with(&key, || build_batch().map(Arc::new))
    }
}
