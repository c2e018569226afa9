//! A synthetic ledger with a clock, and a minimal payee.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardnote_pir::{
    BatchSlice, Call, Capacity, Cursor, Exchange, Geometry, Lookup, Manifest, ManifestExchange,
    Scope,
    testing::{SyntheticBatch, SyntheticLedger, create_output},
};
use shardnote_protocol::{
    chain::ShardId,
    genesis::Genesis,
    poseidon::Domain,
    request::{TAG_PERIOD_MS, TagKey, get_tag_period},
    tag::TagSigningKey,
    testing::{GENESIS_TIMESTAMP_MS, TestNetwork},
    tree::Frontier,
};

pub const HOME_SHARD: ShardId = ShardId(1);
pub const DAY_MS: u64 = TAG_PERIOD_MS;
/// Pages of 4 leaves, and limits that a few thousand outputs reach.
pub const SMALL: Geometry = Geometry {
    page_depth: 1,
    rebuild_output_count: 200,
    span_row_count: 100,
    manifest_table_count: 3,
};
pub const FROM_GENESIS: Scope = Scope::Sync(Cursor::FirstLeaf(0));

pub static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| TestNetwork::new(1, 2, 1).genesis);

/// The random ephemeral key of an output identifies it.
pub type OutputId = [u8; 32];

pub struct Fixture {
    pub ledger: SyntheticLedger,
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    /// The payee's outputs, with the position of their leaves.
    pub payments: BTreeMap<OutputId, u64>,
    /// Each call, with the size of its reply.
    pub calls: Vec<(Call, usize)>,
}

/// The payee has one key for each day, as a request that many payers share does.
pub fn derive_payee_key(day: u64) -> TagSigningKey {
    TagKey([7; 16]).derive_signing_key(GENESIS.id(), day, 0)
}

impl Fixture {
    pub fn new(seed: u64, geometry: Geometry) -> Self {
        Self {
            ledger: SyntheticLedger::new(&GENESIS, geometry),
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_ms: GENESIS_TIMESTAMP_MS,
            payments: BTreeMap::new(),
            calls: Vec::new(),
        }
    }

    /// Returns a batch of unrelated outputs from a random shard.
    pub fn create_batch(&mut self, output_count: usize) -> SyntheticBatch {
        let outputs = (0..output_count)
            .map(|_| create_output(None, &mut self.rng))
            .collect();
        SyntheticBatch::new(ShardId(self.rng.random_range(0..2)), self.now_ms, outputs)
    }

    /// Returns `batch` with a payment under the key of `day` at each of `output_indexes`. The batch
    /// must become the leaf at `leaf_offset` of the next seal.
    pub fn add_payments(
        &mut self,
        mut batch: SyntheticBatch,
        leaf_offset: u64,
        day: u64,
        output_indexes: impl IntoIterator<Item = usize>,
    ) -> SyntheticBatch {
        let position = self.ledger.frontier.leaf_count() + leaf_offset;
        for index in output_indexes {
            batch.outputs[index] = create_output(Some(&derive_payee_key(day)), &mut self.rng);
            self.payments
                .insert(batch.outputs[index].ephemeral_key, position);
        }
        SyntheticBatch {
            ledger_time_ms: batch.ledger_time_ms,
            ..SyntheticBatch::new(batch.shard, batch.timestamp_ms, batch.outputs)
        }
    }

    /// Seals one batch of `output_count` outputs, of which the last pays the payee.
    pub fn seal_payment(&mut self, output_count: usize) -> SyntheticBatch {
        let batch = self.create_batch(output_count);
        let batch = self.add_payments(batch, 0, self.today(), [output_count - 1]);
        self.seal_batches(vec![batch.clone()]);
        batch
    }

    pub fn seal_batches(&mut self, batches: Vec<SyntheticBatch>) {
        self.now_ms += GENESIS.timing.epoch_ms;
        self.ledger.seal_batches(self.now_ms, batches);
    }

    pub fn today(&self) -> u64 {
        get_tag_period(self.now_ms)
    }

    /// Returns the payments under `frontier`.
    pub fn list_payments(&self, frontier: &Frontier) -> BTreeSet<OutputId> {
        let payments = self
            .payments
            .iter()
            .filter(|&(_, &position)| position < frontier.leaf_count());
        payments.map(|(&id, _)| id).collect()
    }

    pub fn run_exchange<E: Exchange>(&mut self, exchange: E) -> E::Output {
        let record_call = |call: &Call, reply: &[u8]| self.calls.push((call.clone(), reply.len()));
        self.ledger
            .operators
            .run_exchange(0, exchange, &mut self.rng, record_call)
            .unwrap()
    }

    pub fn read_manifest(&mut self, scope: Scope) -> Manifest {
        self.run_exchange(ManifestExchange::new(
            scope,
            HOME_SHARD,
            &self.ledger.frontier,
        ))
    }

    /// Returns the note rows that the tag tables of `manifest` list for the payee.
    pub fn find_rows(&mut self, manifest: &Manifest) -> Vec<u64> {
        let table_indexes = 0..manifest.tag_tables().len();
        Vec::from_iter(table_indexes.flat_map(|index| self.find_table_rows(manifest, index)))
    }

    /// Returns the payee's note rows in the newest window, ascending.
    pub fn list_window_rows(&mut self) -> Vec<u64> {
        let manifest = self.read_manifest(FROM_GENESIS);
        let mut row_indexes = self.find_table_rows(&manifest, manifest.tag_tables().len() - 1);
        row_indexes.sort_unstable();
        row_indexes.dedup();
        row_indexes
    }

    pub fn find_table_rows(&mut self, manifest: &Manifest, table_index: usize) -> Vec<u64> {
        let (table, mut row_indexes) = (&manifest.tag_tables()[table_index], Vec::new());
        let create_lookup = |&day| Lookup {
            day,
            key: derive_payee_key(day).compute_lookup_key(),
            group: 0,
        };
        let mut lookups: Vec<_> = table.days.iter().map(create_lookup).collect();
        while !lookups.is_empty() {
            let results =
                self.run_exchange(manifest.look_up_tags(table_index, &lookups, Capacity::Batch(8)));
            let mut results = results.into_iter();
            lookups.retain_mut(|lookup| {
                let matches = results.next().unwrap();
                row_indexes.extend(matches.row_indexes);
                lookup.group += 1;
                matches.has_next_group
            });
        }
        row_indexes
    }

    /// Returns the payee's outputs in `manifest`, after checking their paths to the root of `frontier`.
    pub fn find_payments(
        &mut self,
        manifest: &Manifest,
        frontier: &Frontier,
    ) -> BTreeSet<OutputId> {
        let row_indexes = self.find_rows(manifest);
        let rows = self.run_exchange(manifest.fetch_note_rows(&row_indexes, Capacity::Batch(8)));
        let mut payments = BTreeSet::new();
        for slice in rows.values().flatten() {
            for (index, output) in slice.outputs.iter().enumerate() {
                if self.payments.contains_key(&output.ephemeral_key) {
                    assert_membership(slice, index, frontier);
                    payments.insert(output.ephemeral_key);
                }
            }
        }
        payments
    }

    /// Asserts that a sync from genesis in one manifest finds exactly the payee's outputs.
    pub fn assert_all_found(&mut self) {
        let (manifest, frontier) = (
            self.read_manifest(FROM_GENESIS),
            self.ledger.frontier.clone(),
        );
        assert!(manifest.is_complete());
        assert_eq!(
            self.find_payments(&manifest, &frontier),
            self.list_payments(&frontier)
        );
    }
}

fn assert_membership(slice: &BatchSlice, index: usize, frontier: &Frontier) {
    let batch_root = slice
        .get_batch_path(index)
        .compute_root(Domain::BatchNode, slice.outputs[index].commitment);
    assert_eq!(batch_root, slice.leaf.batch_root);
    let path = slice.compute_receipt_path();
    assert_eq!(
        path.compute_root(Domain::TreeNode, slice.leaf.compute_hash()),
        frontier.compute_root()
    );
    let groups = BTreeMap::from_iter(slice.list_receipt_groups());
    assert_eq!(
        frontier.compute_path(slice.position, |id| groups.get(&id).copied()),
        Some(path)
    );
}
