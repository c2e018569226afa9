//! Finds the wallet's outputs in the tables of one manifest, by private queries.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use shardnote_pir::{BatchSlice, Capacity, Lookup, Manifest, Matches, TailScope, list_tag_days};
use shardnote_protocol::{
    encryption::{Output, OutputScanner},
    spend_context::CompleteGroups,
    tag::LookupKey,
};
use shardnote_wallet_core::{account::Account, error::Result};

use crate::{
    head::Head,
    hit::{BatchLocation, Hit, list_purchases},
    keys::{KeyId, TagId},
    operators::{DECODING_TICKS_PER_EPOCH, OperatorPool, blame_all_operators},
    rounds::{Round, TableSearch, TagLookup},
    search::TagSearch,
};

/// Rule LIGHT-4: every sync sends this query for note rows, also if it needs none.
const NOTE_ROW_CAPACITY: Capacity = Capacity::Batch(16);
/// A daily sync has a closed day, two tables of the open day and the window.
const MAX_CONCURRENT_QUERY_COUNT: usize = 4;

/// The fetched parts of batches, by leaf position and first output index.
#[derive(Default)]
struct FetchedSlices(BTreeMap<(u64, usize), BatchSlice>);

impl FetchedSlices {
    /// Returns, in ledger order, the outputs that have one of `tags`, and adds their paths to `groups`.
    fn find_hits(
        &self,
        account: &Account,
        tail: Option<TailScope>,
        tags: impl Iterator<Item = TagId>,
        groups: &mut CompleteGroups,
    ) -> Vec<Hit> {
        let tags: HashMap<_, _> = tags
            .map(|tag| (tag.derive_lookup_key(account), tag))
            .collect();
        let mut hits = Vec::new();
        // The first page of a tail also has earlier batches.
        let first_position = tail.map_or(0, |tail| tail.first_position);
        for (_, slice) in self.0.range((first_position, 0)..) {
            let mut batch = BatchLocation::from_table(slice.leaf, slice.position, &slice.info);
            batch.epoch = batch.epoch.filter(|_| tail.is_none());
            let (days, earlier_count) = (
                list_tag_days(&account.genesis.timing, batch.save_time_ms),
                hits.len(),
            );
            hits.extend(
                slice
                    .outputs
                    .iter()
                    .enumerate()
                    .filter_map(|(index, output)| {
                        let tag = *tags.get(&output.recover_lookup_key()?)?;
                        days.contains(&tag.day).then(|| Hit {
                            tag,
                            batch,
                            output: output.clone(),
                            batch_path: slice.get_batch_path(index),
                            transaction_outputs: Vec::new(),
                        })
                    }),
            );
            if hits.len() > earlier_count {
                let receipt_groups = slice.list_receipt_groups().into_iter();
                groups.extend(receipt_groups.map(|(id, group)| ((batch.tree(), id), group)));
            }
        }
        hits
    }

    /// Returns the slice that holds output `output_index` of the leaf at `position`, and the index in it.
    fn find_output(&self, position: u64, output_index: usize) -> Option<(&BatchSlice, usize)> {
        let (_, slice) = self
            .0
            .range((position, 0)..=(position, output_index))
            .next_back()?;
        let index = output_index - slice.first_output_index;
        (index < slice.outputs.len()).then_some((slice, index))
    }
}

/// Rule LIGHT-4: fills a batch query with random lookups. A full query sometimes lacks full rank and
/// is repeated, which would show a payment if only a paid wallet filled its second round.
fn pad_lookups(mut lookups: Vec<Lookup>, capacity: Capacity) -> Vec<Lookup> {
    if let Capacity::Batch(lookup_count) = capacity {
        lookups.resize_with(lookup_count.max(lookups.len()), || Lookup {
            day: 0,
            key: rand::random(),
            group: 0,
        });
    }
    lookups
}

/// Queries the tables of `manifest`.
pub(crate) struct TableReader<'a> {
    pool: &'a OperatorPool,
    manifest: &'a Manifest,
    slices: FetchedSlices,
    /// The row of each slice.
    row_indexes: BTreeMap<(u64, usize), u64>,
    /// The tables of one day have the same lookups.
    lookup_keys: BTreeMap<TagId, LookupKey>,
}

impl<'a> TableReader<'a> {
    pub fn new(pool: &'a OperatorPool, manifest: &'a Manifest) -> Self {
        Self {
            pool,
            manifest,
            slices: FetchedSlices::default(),
            row_indexes: BTreeMap::new(),
            lookup_keys: BTreeMap::new(),
        }
    }

    /// Searches every tag table, and returns all hits in ledger order. It adds their paths to `groups`.
    pub async fn read_tables(
        mut self,
        search: &mut TagSearch,
        groups: &mut CompleteGroups,
    ) -> Result<Vec<Hit>> {
        let (pool, tables) = (self.pool, self.manifest.tag_tables().iter());
        let is_minted = self.manifest.scope().tail().is_none();
        let mut table_searches =
            Vec::from_iter(tables.map(|table| TableSearch::new(&table.days, is_minted)));
        let mut hits = (self.fetch_hits(&mut table_searches, search, groups)).await?;
        if let Some(head) = search.head {
            self.fetch_transactions(head, &mut hits).await?;
        }
        // Rule RETURN-2: only the payer records show the return addresses of another device's purchases.
        if search.add_purchases(list_purchases(&pool.context.account, &hits)) {
            pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
            let transactions =
                (hits.into_iter()).map(|hit| (hit.get_location(), hit.transaction_outputs));
            let mut transactions: BTreeMap<_, _> = transactions.collect();
            hits = (self.fetch_hits(&mut table_searches, search, groups)).await?;
            for hit in &mut hits {
                hit.transaction_outputs =
                    transactions.remove(&hit.get_location()).unwrap_or_default();
            }
        }
        pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        Ok(hits)
    }

    /// Sends the lookups and fetches the rows that `search` still needs, and returns all hits so far.
    async fn fetch_hits(
        &mut self,
        table_searches: &mut [TableSearch<'_>],
        search: &mut TagSearch,
        groups: &mut CompleteGroups,
    ) -> Result<Vec<Hit>> {
        // The tables take turns, because a hit in one can add indexes to one from before ledger time.
        loop {
            let rounds = (table_searches.iter_mut().enumerate())
                .filter_map(|(table_index, table)| Some((table_index, table.plan_round(search)?)));
            let rounds = Vec::from_iter(rounds);
            if rounds.is_empty() {
                break;
            }
            let mut results = Vec::new();
            for rounds in rounds.chunks(MAX_CONCURRENT_QUERY_COUNT) {
                results.extend(self.look_up_tags(rounds).await?);
            }
            for ((table_index, round), results) in rounds.into_iter().zip(results) {
                table_searches[table_index].record_results(round, results);
            }
        }
        let fetched_rows = BTreeSet::from_iter(self.row_indexes.values().copied());
        let (mut tags, mut row_indexes) = (BTreeSet::new(), Vec::new());
        for (&tag, rows) in table_searches.iter().flat_map(TableSearch::matched_rows) {
            tags.insert(tag);
            row_indexes.extend(rows.iter().filter(|row| !fetched_rows.contains(row)));
        }
        self.fetch_rows(&row_indexes, NOTE_ROW_CAPACITY).await?;
        let account = &self.pool.context.account;
        let tail = self.manifest.scope().tail();
        Ok(self
            .slices
            .find_hits(account, tail, tags.into_iter(), groups))
    }

    /// Sends each of `rounds` to the table at its index. Returns the results of each round's lookups,
    /// followed by those of its padding.
    async fn look_up_tags(&mut self, rounds: &[(usize, Round)]) -> Result<Vec<Vec<Matches>>> {
        let (account, mut exchanges) = (&self.pool.context.account, Vec::new());
        for (table_index, round) in rounds {
            let lookups = round
                .lookups
                .iter()
                .map(|&TagLookup { tag, group }| Lookup {
                    day: tag.day,
                    key: *(self.lookup_keys.entry(tag))
                        .or_insert_with(|| tag.derive_lookup_key(account)),
                    group,
                });
            let capacity = Capacity::Batch(round.capacity);
            let lookups = pad_lookups(lookups.collect(), capacity);
            exchanges.push(self.manifest.look_up_tags(*table_index, &lookups, capacity));
        }
        self.pool.run_queries(exchanges).await
    }

    async fn fetch_rows(&mut self, row_indexes: &[u64], capacity: Capacity) -> Result<()> {
        for (row_index, slices) in self
            .pool
            .run_query(self.manifest.fetch_note_rows(row_indexes, capacity))
            .await?
        {
            for slice in slices {
                let key = (slice.position, slice.first_output_index);
                self.row_indexes.insert(key, row_index);
                self.slices.0.insert(key, slice);
            }
        }
        Ok(())
    }

    /// Rule HEAD-4: fetches the other outputs and the payer records of each successor of `head`.
    async fn fetch_transactions(&mut self, mut head: Head, hits: &mut [Hit]) -> Result<()> {
        let account = &*self.pool.context.account;
        let scanner = OutputScanner::new(&account.viewing_key);
        let (mut successors, mut adjacent_rows) = (Vec::new(), Vec::new());
        for hit in hits.iter_mut().filter(|hit| hit.tag.key == KeyId::HEAD) {
            let opened = scanner.open_as_payee(&hit.output);
            let Some((next_head, memo)) =
                opened.and_then(|opened| head.find_successor(account, hit.tag, &opened))
            else {
                continue;
            };
            head = next_head;
            let (position, head_index) = (hit.batch.position, hit.batch_path.position as usize);
            let first_index = head_index.saturating_sub(memo.output_index.into());
            let last_index = first_index + usize::from(memo.output_count.saturating_sub(1));
            if let Some((_, &row_index)) = self
                .row_indexes
                .range(..=(position, head_index))
                .next_back()
            {
                let ends = [
                    (first_index, row_index.saturating_sub(1)),
                    (last_index, row_index + 1),
                ];
                let missing_ends = ends
                    .into_iter()
                    .filter(|&(index, _)| self.slices.find_output(position, index).is_none());
                adjacent_rows.extend(missing_ends.map(|(_, adjacent_row)| adjacent_row));
            }
            successors.push((hit, first_index..=last_index));
        }
        if successors.is_empty() {
            return Ok(());
        }
        self.pool.wait_for_tick(DECODING_TICKS_PER_EPOCH).await;
        if !adjacent_rows.is_empty() {
            self.fetch_rows(&adjacent_rows, NOTE_ROW_CAPACITY).await?;
        }
        let create_error =
            || blame_all_operators(&self.pool.context.gateways.list_by_preference()[0]);
        let mut outputs = Vec::new();
        for (successor_index, (hit, output_indexes)) in successors.iter().enumerate() {
            for output_index in output_indexes.clone() {
                let (slice, index) = self
                    .slices
                    .find_output(hit.batch.position, output_index)
                    .ok_or_else(create_error)?;
                outputs.push((successor_index, slice, index));
            }
        }
        let ids: Vec<_> = outputs
            .iter()
            .map(|&(_, slice, index)| slice.get_payer_record_id(index))
            .collect();
        let records = self
            .pool
            .run_query(self.manifest.fetch_payer_records(&ids, NOTE_ROW_CAPACITY))
            .await?;
        for ((successor_index, slice, index), payer_ciphertext) in outputs.into_iter().zip(records)
        {
            let output = Output {
                compact: slice.outputs[index].clone(),
                payer_ciphertext,
            };
            output
                .open_as_payer(&account.viewing_key)
                .ok_or_else(create_error)?;
            successors[successor_index]
                .0
                .transaction_outputs
                .push((output, slice.get_batch_path(index)));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_round_has_as_many_distinct_lookups_as_a_full_one() {
        let lookups = pad_lookups(Vec::new(), Capacity::Batch(8));
        assert_eq!(BTreeSet::from_iter(&lookups).len(), 8);
        assert_eq!(pad_lookups(lookups.clone(), Capacity::Batch(4)), lookups);
    }
}
