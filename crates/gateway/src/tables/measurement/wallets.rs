//! The table calls of a light wallet's daily sync, which finds one payment.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shardnote_api::GatewayClient;
use shardnote_pir::{
    Capacity, Cursor, Exchange, Lookup, Manifest, ManifestExchange, Operators, Scope,
};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::tree::Frontier;
use tokio::time::{Instant, sleep};

use super::workload::{DAY_SEAL_COUNT, SEAL_BATCH_COUNT, SEAL_INTERVAL_MS, Workload, derive_key};

/// Between a wallet and its entry gateway, and between two operators.
const ROUND_TRIP: Duration = Duration::from_millis(20);
/// A wallet's timer before each call.
const CALL_TICK: Duration = Duration::from_millis(10);
const ROUND_LOOKUP_COUNT: usize = 128;
pub const PHASE_NAMES: [&str; 4] = ["manifest", "tags", "notes", "total"];

#[derive(Clone)]
pub struct Wallet {
    pub client: GatewayClient,
    pub peers: Operators,
    pub workload: Arc<Workload>,
    /// The time of the seal after the first [`DAY_SEAL_COUNT`].
    pub started_at: Instant,
    /// Sends the calls of release 0.4.0: two manifests, and one query at a time.
    pub is_sequential: bool,
}

impl Wallet {
    /// Returns the duration of each of [`PHASE_NAMES`], or the phase that has failed with its error.
    pub async fn run_sync(&self) -> Result<[Duration; 4], String> {
        let start_time = Instant::now();
        let first_leaf = self.get_frontier().leaf_count() - DAY_SEAL_COUNT * SEAL_BATCH_COUNT;
        let scope = Scope::Sync(Cursor::FirstLeaf(first_leaf));
        let manifest = (self.fetch_manifest(scope).await).map_err(|e| format!("manifest: {e}"))?;
        let manifest_time = Instant::now();
        assert!(manifest.tag_tables().len() <= 3);
        let position = rand::random_range(manifest.leaf_range());
        let rows = self.look_up_tags(&manifest, position).await;
        let rows = rows.map_err(|error| format!("tags: {error}"))?;
        let tag_time = Instant::now();
        let rows = self.run_exchange(manifest.fetch_note_rows(&rows, Capacity::Batch(16)));
        let rows = rows.await.map_err(|error| format!("notes: {error}"))?;
        assert!((rows.values().flatten()).any(|slice| slice.position == position));
        Ok([
            manifest_time - start_time,
            tag_time - manifest_time,
            tag_time.elapsed(),
            start_time.elapsed(),
        ])
    }

    fn get_frontier(&self) -> &Frontier {
        let seal_count = self.started_at.elapsed().as_millis() as u64 / SEAL_INTERVAL_MS;
        let frontiers = &self.workload.frontiers;
        &frontiers[((DAY_SEAL_COUNT + seal_count) as usize).min(frontiers.len() - 1)]
    }

    /// The first manifest has the peers' heights, which the checkpoint of the second must reach.
    async fn fetch_manifest(&self, scope: Scope) -> Result<Manifest, String> {
        let create_exchange = |frontier| ManifestExchange::new(scope, ShardId(0), frontier);
        let empty_frontier = Frontier::default();
        sleep(ROUND_TRIP).await;
        let first_frontier = match self.is_sequential {
            true => self.get_frontier(),
            false => &empty_frontier,
        };
        self.run_exchange(create_exchange(first_frontier)).await?;
        sleep(ROUND_TRIP).await;
        self.run_exchange(create_exchange(self.get_frontier()))
            .await
    }

    /// Returns the rows that match the first output of the leaf at `position`.
    async fn look_up_tags(&self, manifest: &Manifest, position: u64) -> Result<Vec<u64>, String> {
        let look_up = async |table_index: usize| {
            let day = manifest.tag_tables()[table_index].days[0];
            let keys = std::iter::once(derive_key(position, 0))
                .chain(std::iter::repeat_with(rand::random))
                .take(ROUND_LOOKUP_COUNT);
            let lookups = Vec::from_iter(keys.map(|key| Lookup { day, key, group: 0 }));
            let capacity = Capacity::Batch(ROUND_LOOKUP_COUNT);
            let exchange = manifest.look_up_tags(table_index, &lookups, capacity);
            Ok::<_, String>(self.run_exchange(exchange).await?.remove(0).row_indexes)
        };
        let table_indexes = Vec::from_iter(0..manifest.tag_tables().len());
        let group_size = match self.is_sequential {
            true => 1,
            false => table_indexes.len(),
        };
        let mut rows = Vec::new();
        for _round in 0..2 {
            for indexes in table_indexes.chunks(group_size) {
                let lookups = try_join_all(indexes.iter().map(|&index| look_up(index)));
                rows.extend(lookups.await?.concat());
            }
        }
        Ok(rows)
    }

    async fn run_exchange<E: Exchange>(&self, mut exchange: E) -> Result<E::Output, String> {
        loop {
            let Some(call) = exchange.create_call(&self.peers, &mut rand::rng()).unwrap() else {
                return Ok(exchange.finish().unwrap());
            };
            sleep(CALL_TICK + 2 * ROUND_TRIP).await;
            let reply = (self.client.call_tables(&call).await).map_err(|e| e.to_string())?;
            exchange.accept_reply(&reply).map_err(|e| e.to_string())?;
        }
    }
}
