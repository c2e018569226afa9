//! Rule LIGHT-10: reads the tail, the home shard's batches that it has not minted yet. That shows
//! same-shard payments while the zone or the root is down.
//!
//! The wallet downloads a short tail, and looks its tags up in the tables of a long one. So the cost
//! hardly depends on the shard's traffic or on the length of an outage.

use std::ops::Range;

use shardnote_pir::{Manifest, ManifestExchange, Scope, TailScope};
use shardnote_protocol::{
    tail::{LocalBatchesRequest, MAX_DOWNLOAD_BATCH_COUNT},
    witness::TreeKind,
};
use shardnote_wallet_core::{
    account::Account,
    error::{Result, WalletError},
};

use crate::{
    blocks::{Batch, BatchSearcher, PathCollector},
    checkpoint::VerifiedCheckpoint,
    head::Head,
    hit::{BatchLocation, Hit},
    keys::KeyId,
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool},
    tables::TableReader,
};

/// Returns the last successor of `head` among `hits`, which are in ledger order, or else `head`.
fn find_newest_head(account: &Account, head: Head, hits: &[Hit]) -> Head {
    let mut scanner = None;
    let head_hits = hits.iter().filter(|hit| hit.tag.key == KeyId::HEAD);
    head_hits.fold(head, |head, hit| {
        let scanner = scanner.get_or_insert_with(|| account.create_scanner());
        (scanner.open_as_payee(&hit.output))
            .and_then(|opened| head.find_successor(account, hit.tag, &opened))
            .map_or(head, |(successor, _)| successor)
    })
}

impl VerifiedCheckpoint {
    /// Returns the local leaves that are neither minted nor read.
    pub fn get_tail_positions(&self) -> Range<u64> {
        let end = self.cursor.local_frontier.leaf_count();
        (self.tail_start).map_or(end, |start| start.position.min(end))..end
    }
}

impl OperatorPool {
    /// Returns the tail at `positions`, or `None` if it exceeds a download. A gateway has it in memory
    /// only for seconds.
    pub async fn download_tail(&self, positions: Range<u64>) -> Result<Option<Vec<Batch>>> {
        match positions.end - positions.start {
            0 => Ok(Some(Vec::new())),
            1..=MAX_DOWNLOAD_BATCH_COUNT => self.download_batches(positions).await,
            _ => Ok(None),
        }
    }

    /// Searches the tail of `checkpoint`, and adds the paths of the hits to it. `download` is the result of
    /// [`Self::download_tail`], and `earlier_hits` are the uncommitted hits in the minted batches.
    pub async fn search_tail(
        &self,
        download: Option<Vec<Batch>>,
        checkpoint: &mut VerifiedCheckpoint,
        mut searcher: BatchSearcher,
        earlier_hits: &[Hit],
    ) -> Result<Vec<Hit>> {
        if let Some(batches) = download {
            let account = &*self.context.account;
            let hits = (self.search_download(batches, checkpoint, &mut searcher)).await?;
            let head = searcher.search.as_ref().and_then(|search| search.head);
            let head = head.map(|head| find_newest_head(account, head, earlier_hits));
            // Rule HEAD-4: a new head needs its payer records, which only the tables have.
            if head.is_none_or(|head| find_newest_head(account, head, &hits) == head) {
                return Ok(hits);
            }
            self.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        }
        (self.query_tail(checkpoint, searcher, earlier_hits)).await
    }

    /// Searches `batches`, which are the downloaded tail of `checkpoint`, and adds the paths of the hits to it.
    pub async fn search_download(
        &self,
        batches: Vec<Batch>,
        checkpoint: &mut VerifiedCheckpoint,
        searcher: &mut BatchSearcher,
    ) -> Result<Vec<Hit>> {
        if batches.is_empty() {
            return Ok(Vec::new());
        }
        let height = checkpoint.cursor.height();
        let frontier =
            checkpoint.rewind_frontier(TreeKind::Local, checkpoint.get_tail_positions().start);
        let mut paths =
            PathCollector::new(frontier.ok_or(WalletError::ConflictingBlock { height })?);
        let (context, groups) = (&self.context, &mut checkpoint.groups);
        let hits =
            (searcher.search_batches(context, batches, Vec::new(), &mut paths, groups)).await?;
        (paths.frontier == checkpoint.cursor.local_frontier)
            .then_some(hits)
            .ok_or(WalletError::ConflictingBlock { height })
    }

    /// Returns the manifest of the tables of the tail of `checkpoint`, which must have a batch.
    pub async fn fetch_tail_manifest(&self, checkpoint: &VerifiedCheckpoint) -> Result<Manifest> {
        let (shard, cursor) = (self.context.shard(), &checkpoint.cursor);
        let scope = Scope::Tail(TailScope {
            shard,
            height: cursor.height(),
            first_position: checkpoint.get_tail_positions().start,
        });
        (self.run_query(ManifestExchange::new(scope, shard, &cursor.local_frontier))).await
    }

    /// Returns `None` if the batches at `positions` have too many outputs.
    async fn download_batches(&self, positions: Range<u64>) -> Result<Option<Vec<Batch>>> {
        let shard = self.context.shard();
        let request = &LocalBatchesRequest { shard, positions };
        self.run_on_gateway(|gateway| async move {
            let call = gateway.retry_while_overloaded(|| gateway.client.get_local_batches(request));
            let batches = (gateway.await_with_timeout(self.download_timeout(), call)).await?;
            let Some(batches) = batches else {
                return Ok(None);
            };
            let headers = request.verify_batches(self.context.committees(), &batches)?;
            let batches = headers.iter().zip(batches).map(|(header, batch)| Batch {
                location: BatchLocation::from_local_batch(header),
                outputs: batch.outputs,
            });
            Ok(Some(batches.collect()))
        })
        .await
    }

    async fn query_tail(
        &self,
        checkpoint: &mut VerifiedCheckpoint,
        mut searcher: BatchSearcher,
        earlier_hits: &[Hit],
    ) -> Result<Vec<Hit>> {
        let (context, cursor) = (&self.context, &checkpoint.cursor);
        let manifest = self.fetch_tail_manifest(checkpoint).await?;
        let days = manifest.tag_tables().iter().flat_map(|table| &table.days);
        let Some(&first_day) = days.min() else {
            return Ok(Vec::new());
        };
        let mut search = searcher.continue_search(context, first_day).await?;
        search.head =
            (search.head).map(|head| find_newest_head(&context.account, head, earlier_hits));
        if let Some(hours) = &mut search.sale_hours {
            hours.limit_to_checkpoint(cursor.ledger_time_ms());
        }
        // Only a minted batch decides a head.
        search.undecided_tags.clear();
        let reader = TableReader::new(self, &manifest);
        reader
            .read_tables(&mut search, &mut checkpoint.groups)
            .await
    }
}
