//! Searches downloaded batches like tag tables.

use std::collections::{BTreeMap, HashMap};

use futures::future::join_all;
use shardnote_pir::list_tag_days;
use shardnote_protocol::{
    chain::ChainId,
    compact::CompactBlock,
    encryption::CompactOutput,
    field::FieldElement,
    spend_context::CompleteGroups,
    tag::LookupKey,
    tree::{BatchTree, Frontier},
};
use shardnote_wallet_core::{
    account::Account,
    context::Context,
    error::{GatewayFault, Result},
    platform::MaybeSend,
    store::Purchase,
};

use crate::{
    hit::{BatchLocation, Hit},
    keys::{KeyId, TagId},
    operators::OperatorPool,
    search::TagSearch,
    state::read_search,
};

/// The batches of one download are divided among this many blocking tasks.
const TASK_COUNT: usize = 8;

/// A verified batch with all its outputs.
pub(crate) struct Batch {
    pub location: BatchLocation,
    pub outputs: Vec<CompactOutput>,
}

/// Searches consecutive batches.
pub(crate) struct BatchSearcher {
    /// Read from the store when the day of the first batch is known.
    pub search: Option<TagSearch>,
    reads_heads: bool,
    lookup_keys: BTreeMap<TagId, LookupKey>,
}

/// Appends consecutive leaves to a tree, and keeps the complete groups above the marked ones.
pub(crate) struct PathCollector {
    pub frontier: Frontier,
    last_marked_position: Option<u64>,
}

impl Batch {
    pub fn build_tree(&self) -> BatchTree {
        BatchTree::new(
            self.outputs
                .iter()
                .map(|output| output.commitment)
                .collect(),
        )
    }
}

/// Returns each of `batches` with its result of `process`, which runs on the executor.
pub(crate) async fn process_batches<T: MaybeSend + 'static>(
    context: &Context,
    mut batches: Vec<Batch>,
    process: impl Fn(&Batch) -> T + Clone + MaybeSend + 'static,
) -> Vec<(Batch, T)> {
    let (chunk_size, mut tasks) = (batches.len().div_ceil(TASK_COUNT), Vec::new());
    while !batches.is_empty() {
        let chunk: Vec<_> = batches.drain(..chunk_size.min(batches.len())).collect();
        let process = process.clone();
        tasks.push(context.executor.run_blocking(move || {
            let results: Vec<_> = chunk.iter().map(process).collect();
            chunk.into_iter().zip(results)
        }));
    }
    join_all(tasks).await.into_iter().flatten().collect()
}

impl BatchSearcher {
    /// `search` continues that of earlier tables of the same sync.
    pub fn new(search: Option<TagSearch>, reads_heads: bool) -> Self {
        Self {
            search,
            reads_heads,
            lookup_keys: BTreeMap::new(),
        }
    }

    /// Takes the search so far, and extends it by what the store has from `first_day`.
    pub async fn continue_search(
        &mut self,
        context: &Context,
        first_day: u64,
    ) -> Result<TagSearch> {
        let mut search = context
            .read_store(move |store| read_search(store, first_day))
            .await?;
        search.head = search.head.filter(|_| self.reads_heads);
        if let Some(earlier_search) = self.search.take() {
            search.merge_earlier(earlier_search);
        }
        Ok(search)
    }

    /// Returns the hits in `batches`, which are the next leaves of `paths`. `purchases` must have those
    /// of the wallet's transactions in `batches`.
    pub async fn search_batches(
        &mut self,
        context: &Context,
        batches: Vec<Batch>,
        purchases: Vec<Purchase>,
        paths: &mut PathCollector,
        groups: &mut CompleteGroups,
    ) -> Result<Vec<Hit>> {
        let timing = &context.genesis().timing;
        let list_days = |batch: &Batch| list_tag_days(timing, batch.location.save_time_ms);
        let Some(first_day) = batches.iter().map(|batch| *list_days(batch).start()).min() else {
            return Ok(Vec::new());
        };
        let mut search = self.continue_search(context, first_day).await?;
        search.add_purchases(purchases);
        self.lookup_keys.retain(|tag, _| tag.day >= first_day);
        let mut hits = Vec::new();
        for (batch, output_indexes) in process_batches(context, batches, index_lookup_keys).await {
            let mut matches = Vec::new();
            for day in list_days(&batch) {
                search.search_day(day, batch.location.is_minted(), |tag| {
                    let key = self
                        .lookup_keys
                        .entry(tag)
                        .or_insert_with(|| tag.derive_lookup_key(&context.account));
                    let indexes = output_indexes.get(key);
                    matches.extend(indexes.into_iter().flatten().map(|&index| (index, tag)));
                    indexes.is_some()
                });
            }
            paths.append_leaf(&batch.location, !matches.is_empty(), groups)?;
            if !matches.is_empty() {
                matches.sort_unstable();
                let tree = batch.build_tree();
                hits.extend(matches.into_iter().map(|(index, tag)| Hit {
                    tag,
                    batch: batch.location,
                    output: batch.outputs[index].clone(),
                    batch_path: tree.get_path(index),
                    transaction_outputs: Vec::new(),
                }));
            }
        }
        self.search = Some(search);
        Ok(hits)
    }
}

fn index_lookup_keys(batch: &Batch) -> HashMap<LookupKey, Vec<usize>> {
    let mut output_indexes = HashMap::<_, Vec<_>>::new();
    let keys = CompactOutput::recover_lookup_keys(&batch.outputs);
    for (index, key) in keys.into_iter().enumerate() {
        if let Some(key) = key {
            output_indexes.entry(key).or_default().push(index);
        }
    }
    output_indexes
}

impl PathCollector {
    pub fn new(frontier: Frontier) -> Self {
        Self {
            frontier,
            last_marked_position: None,
        }
    }

    pub fn append_leaf(
        &mut self,
        batch: &BatchLocation,
        is_marked: bool,
        groups: &mut CompleteGroups,
    ) -> Result<()> {
        if is_marked {
            self.last_marked_position = Some(batch.position);
        }
        self.frontier
            .append(batch.leaf.compute_hash(), |id, group| {
                if self
                    .last_marked_position
                    .is_some_and(|position| id.get_positions().contains(&position))
                {
                    groups.insert((batch.tree(), id), group);
                }
            })?;
        Ok(())
    }
}

/// Gives each head among `hits` the outputs of its transaction, if that is in `blocks`.
pub(crate) fn attach_transactions(hits: &mut [Hit], blocks: &[CompactBlock]) {
    for hit in hits.iter_mut().filter(|hit| hit.tag.key == KeyId::HEAD) {
        let is_source = |block: &&CompactBlock| {
            (block.header.chain, block.header.height)
                == (
                    ChainId::Shard(hit.batch.leaf.source_shard),
                    hit.batch.height,
                )
        };
        let Some(block) = blocks.iter().find(is_source) else {
            continue;
        };
        let commitments: Vec<FieldElement> = list_outputs(block)
            .map(|output| output.commitment)
            .collect();
        let (tree, mut first_index) = (BatchTree::new(commitments), 0);
        for effects in &block.transactions {
            let indexes = first_index..first_index + effects.outputs.len();
            first_index = indexes.end;
            if indexes.contains(&(hit.batch_path.position as usize)) {
                let paths = indexes.map(|index| tree.get_path(index));
                hit.transaction_outputs = effects.outputs.iter().cloned().zip(paths).collect();
            }
        }
    }
}

/// Rule RETURN-2: returns the wallet's purchases in `blocks`, which a later block can refund.
pub(crate) fn find_purchases(account: &Account, blocks: &[CompactBlock]) -> Vec<Purchase> {
    let mut purchases = Vec::new();
    for block in blocks {
        let Some(batch) = block.header.batch_header() else {
            continue;
        };
        let outputs = block
            .transactions
            .iter()
            .flat_map(|effects| &effects.outputs);
        let sent_notes = outputs.filter_map(|output| output.open_as_payer(&account.viewing_key));
        purchases.extend(
            sent_notes.filter_map(|sent| Purchase::from_sent_note(&sent, batch.save_time_ms())),
        );
    }
    purchases
}

pub(crate) fn list_outputs(block: &CompactBlock) -> impl Iterator<Item = &CompactOutput> {
    block
        .transactions
        .iter()
        .flat_map(|effects| &effects.outputs)
        .map(|output| &output.compact)
}

impl OperatorPool {
    /// Returns at least one verified block of the home shard from `height`, and none after `last_height`.
    pub async fn fetch_blocks(&self, height: u64, last_height: u64) -> Result<Vec<CompactBlock>> {
        let (context, shard) = (&self.context, self.context.shard());
        let segment = self.run_on_gateway(|gateway| async move {
            let wait = context.get_epoch_duration(1);
            let call = gateway
                .retry_while_overloaded(|| gateway.client.get_compact_blocks(shard, height, wait));
            let segment = gateway
                .await_with_timeout(self.download_timeout(), call)
                .await?;
            self.record_reply();
            let segment = segment.ok_or(GatewayFault::Withheld {
                kind: "block",
                height,
            })?;
            Ok(segment.verify(context.committees(), ChainId::Shard(shard), height)?)
        });
        let mut blocks = segment.await?.into_inner().blocks;
        blocks.retain(|block| block.header.height <= last_height);
        Ok(blocks)
    }
}
