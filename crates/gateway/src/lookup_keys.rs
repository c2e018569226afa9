//! Recovers the lookup keys of each batch once, whether the follower or a query needs them first.
//!
//! Recovery is the largest cost of ingest. If a query repeated it, a late feed would cause queries, and
//! these would make the feed later still.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use shardnote_health::CacheGauge;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::tag::LookupKey;

use crate::recent_cache::create_recent_cache;

/// The newest 100 s of the peak.
const MAX_BYTE_COUNT: u64 = 96 << 20;
const ENTRY_OVERHEAD_BYTE_COUNT: usize = 128;
/// Fewer outputs are not worth the handover to another thread.
const CHUNK_OUTPUT_COUNT: usize = 128;

/// In Rayon's global pool, a new block would wait behind the tables' work and the tags of old blocks.
static NEW_BLOCK_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().thread_name(|_| "feed".into());
    builder.build().expect("the process can start threads")
});

type Keys = Arc<[Option<LookupKey>]>;

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<Digest, Keys> for ByteWeighter {
    fn weight(&self, _: &Digest, keys: &Keys) -> u64 {
        (ENTRY_OVERHEAD_BYTE_COUNT + size_of_val(&**keys)) as u64
    }
}

pub struct LookupKeyCache {
    /// By the digest of the tags and commitments.
    batches: Arc<Cache<Digest, Keys, ByteWeighter>>,
    _gauge: CacheGauge,
    recovered_count: AtomicU64,
}

impl LookupKeyCache {
    pub fn new() -> Self {
        let batches = Arc::new(create_recent_cache(1 << 16, MAX_BYTE_COUNT, ByteWeighter));
        Self {
            batches: batches.clone(),
            _gauge: CacheGauge::register("lookup_keys", move || batches.weight()),
            recovered_count: AtomicU64::new(0),
        }
    }

    /// Returns the number of outputs whose tag was recovered.
    pub fn recovered_count(&self) -> u64 {
        self.recovered_count.load(Ordering::Relaxed)
    }

    /// Returns one key for each of `outputs`. It blocks, and must not run in a Rayon pool, whose
    /// thread could then wait for itself.
    pub fn recover_keys(&self, outputs: &[CompactOutput], is_new_block: bool) -> Keys {
        let tags = (outputs.iter()).map(|output| (output.tag.as_bytes(), output.commitment));
        let digest = Digest::from_value("shardnote 4 lookup key cache", &Vec::from_iter(tags));
        let recover_in_parallel = || -> Vec<_> {
            let chunks = outputs.par_chunks(CHUNK_OUTPUT_COUNT);
            chunks
                .flat_map_iter(CompactOutput::recover_lookup_keys)
                .collect()
        };
        let Ok(keys) = self.batches.get_or_insert_with(&digest, || {
            (self.recovered_count).fetch_add(outputs.len() as u64, Ordering::Relaxed);
            let keys = match (outputs.len() < 2 * CHUNK_OUTPUT_COUNT, is_new_block) {
                (true, _) => CompactOutput::recover_lookup_keys(outputs),
                (false, true) => NEW_BLOCK_POOL.install(recover_in_parallel),
                (false, false) => recover_in_parallel(),
            };
            Ok::<_, Infallible>(keys.into())
        });
        keys
    }
}
