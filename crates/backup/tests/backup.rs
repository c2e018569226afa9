//! Backups of a ledger in memory, written to and restored from real files.

use std::{collections::BTreeMap, fs, ops::Range, path::Path, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_backup::{
    Backup, BackupDirectory, BackupError, FrameSource, Manifest, Recorder, RestoredChain,
};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::{ChainId, ShardId, ZoneId},
    committee_tracker::CommitteeTracker,
    pruning::PRUNING_AGE_EPOCHS,
    testing::TestNetwork,
};
use shardnote_store::{MemoryStore, StoreReader, Table};
use tempfile::TempDir;

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));

/// Serves frames of 3 blocks, each signed by `signer_count` nodes, up to `tip_heights`.
struct LedgerSource<'a> {
    ledger: &'a TestLedger,
    tip_heights: BTreeMap<ChainId, u64>,
    signer_count: u8,
}

impl<'a> LedgerSource<'a> {
    fn new(ledger: &'a TestLedger) -> Self {
        let chains = ledger.chains.iter();
        Self {
            ledger,
            tip_heights: chains
                .map(|(&id, chain)| (id, chain.state.header.height))
                .collect(),
            signer_count: 7,
        }
    }
}

impl FrameSource for LedgerSource<'_> {
    fn name(&self) -> &str {
        "test"
    }

    fn fetch_tip_heights(&self) -> Result<BTreeMap<ChainId, u64>, String> {
        Ok(self.tip_heights.clone())
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        let heights =
            heights.start.max(heights.end.saturating_sub(3)) as usize..heights.end as usize;
        let blocks = self.ledger.chains[&chain]
            .blocks
            .get(heights)
            .into_iter()
            .flatten();
        let create_segment = |block: &Block| Segment {
            blocks: vec![block.clone()],
            descendants: Vec::new(),
            certificate: (self.ledger.network).sign_header(&block.header, 0..self.signer_count),
        };
        Ok(blocks.map(create_segment).collect())
    }
}

struct TestBackup {
    ledger: TestLedger,
    rng: ChaCha20Rng,
    root: TempDir,
}

impl TestBackup {
    /// Returns 2 shards in 2 zones after one epoch, and an empty directory.
    fn new() -> Self {
        let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 2));
        ledger.advance_epoch(&[]);
        Self {
            ledger,
            rng: ChaCha20Rng::seed_from_u64(1),
            root: TempDir::new().unwrap(),
        }
    }

    fn get_directory(&self) -> BackupDirectory {
        BackupDirectory(self.root.path().to_owned())
    }

    fn create_tracker(&self) -> CommitteeTracker {
        CommitteeTracker::new(self.ledger.network.genesis.clone(), &[])
    }

    fn save_payment(&mut self) {
        let shield = (self.ledger).generate_transaction(ShardId(0), Some(1000), &mut self.rng);
        (self
            .ledger
            .save_transactions(ShardId(0), &[Arc::new(shield)]))
        .unwrap();
    }

    fn settle_payments(&mut self, count: usize) {
        for _ in 0..count {
            self.save_payment();
            self.ledger.advance_epoch(&[]);
        }
    }

    /// Records what `sources` have, like a new process.
    fn record_from(&self, sources: &[&dyn FrameSource]) -> Manifest {
        let committees = self.create_tracker();
        let mut recorder = Recorder::open(self.get_directory(), &committees).unwrap();
        while (recorder
            .record_increment(sources, self.ledger.now_ms)
            .unwrap())
        .is_truncated
        {}
        recorder.manifest().unwrap().clone()
    }

    fn record_ledger(&self) -> Manifest {
        self.record_from(&[&LedgerSource::new(&self.ledger)])
    }

    fn update_snapshot(&self) {
        let committees = self.create_tracker();
        let backup = Backup::open(self.get_directory(), &committees, None, self.ledger.now_ms);
        backup.unwrap().update_snapshot(SHARD, 1).unwrap();
    }

    /// Restores `chain`, and compares the result with the ledger. Also returns the heights of its history.
    fn restore_chain(&self, chain: ChainId) -> Result<(RestoredChain, Vec<u64>), BackupError> {
        let (committees, store, mut heights) =
            (self.create_tracker(), MemoryStore::default(), Vec::new());
        let expected = &self.ledger.chains[&chain];
        let mut collect_heights = |segments: &[Segment<Block>]| {
            for block in segments.iter().flat_map(|segment| &segment.blocks) {
                assert_eq!(block, &expected.blocks[block.header.height as usize]);
                heights.push(block.header.height);
            }
            Ok(())
        };
        let backup = Backup::open(self.get_directory(), &committees, None, self.ledger.now_ms)?;
        let restored = backup.restore_chain(chain, &store, Some(&mut collect_heights))?;
        let header = &restored.state.header;
        assert_eq!(header, &expected.blocks[header.height as usize].header);
        if header == &expected.state.header {
            let entries = store.iterate_table(Table::State).map(Result::unwrap);
            assert_eq!(BTreeMap::from_iter(entries), expected.entries.0);
        }
        Ok((restored, heights))
    }

    fn assert_all_restored(&self) {
        for (&chain, expected) in &self.ledger.chains {
            let (restored, heights) = self.restore_chain(chain).unwrap();
            assert_eq!(restored.state, expected.state);
            assert_eq!(heights, Vec::from_iter(1..=expected.state.header.height));
            assert!(restored.damage.is_empty());
        }
    }
}

fn flip_byte(path: &Path, select_offset: impl Fn(usize) -> usize) {
    let mut contents = fs::read(path).unwrap();
    let offset = select_offset(contents.len());
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

#[test]
fn restores_from_the_newest_of_two_snapshots_and_later_increments() {
    let mut test = TestBackup::new();
    for _ in 0..3 {
        test.settle_payments(2);
        test.record_ledger();
        test.assert_all_restored();
        test.update_snapshot();
        test.assert_all_restored();
    }
    test.settle_payments(1);
    test.record_ledger();
    test.assert_all_restored();
    assert_eq!(
        test.get_directory().list_snapshot_heights(SHARD).unwrap(),
        [9, 13]
    );
    assert_eq!(test.restore_chain(SHARD).unwrap().0.start_height, 13);
}

/// The recorder learns the configuration from the root's block.
#[test]
fn backs_up_the_chains_of_a_configuration_from_their_first_blocks() {
    let mut test = TestBackup::new();
    let committees = CommitteeTracker::new(TestNetwork::new(1, 2, 2).genesis, &[]);
    let mut recorder = Recorder::open(test.get_directory(), &committees).unwrap();
    let approved = test.ledger.network.propose_growth(&[0, 2]);
    test.ledger.record_configuration(&approved).unwrap();
    for expected_chain_count in [5, 8] {
        for _ in 0..2 {
            let source = LedgerSource::new(&test.ledger);
            recorder
                .record_increment(&[&source], test.ledger.now_ms)
                .unwrap();
        }
        assert_eq!(
            recorder.manifest().unwrap().chains.len(),
            expected_chain_count
        );
        test.settle_payments(2);
    }
    drop(recorder);
    test.record_ledger();
    test.assert_all_restored();
}

/// A record must keep the view of each cited certificate, which can be that of a later block.
#[test]
fn a_restore_point_cites_no_certificate_of_a_missing_block() {
    let mut test = TestBackup::new();
    (0..2).for_each(|_| test.save_payment());
    let blocks = &test.ledger.chains[&SHARD].blocks;
    let mut report = test.ledger.create_shard_report(&blocks[2]);
    let proof = &mut Arc::make_mut(&mut report).proof;
    proof.descendants.push(blocks[3].header.clone());
    proof.certificate = test.ledger.certify_block(&blocks[3]).certificate.clone();
    let executed = test
        .ledger
        .build_block(ZONE, |builder| builder.add_shard_report(&report));
    test.ledger.finalize_block(executed.unwrap());
    for (shard_height, expected_zone_height) in [(2, 1), (3, 2)] {
        let mut source = LedgerSource::new(&test.ledger);
        source.tip_heights.insert(SHARD, shard_height);
        assert_eq!(
            test.record_from(&[&source]).chains[&ZONE]
                .restore_point
                .height,
            expected_zone_height
        );
    }
}

#[test]
fn restores_pruned_blocks() {
    let mut test = TestBackup::new();
    test.settle_payments(2);
    test.ledger.advance_epoch(&[]);
    for chain in Vec::from_iter(test.ledger.chains.keys().copied()) {
        test.ledger.chains.get_mut(&chain).unwrap().blocks = test.ledger.prune_chain(chain);
    }
    test.ledger.now_ms += PRUNING_AGE_EPOCHS * test.ledger.network.genesis.timing.epoch_ms;
    test.record_ledger();
    test.assert_all_restored();
}

/// The gateway's chains lag at random, so most of its tips cite blocks that it lacks.
#[test]
fn no_restored_chain_cites_a_block_that_another_one_lacks() {
    let (mut test, mut rng) = (TestBackup::new(), ChaCha20Rng::seed_from_u64(2));
    let mut held_back_count = 0;
    test.record_ledger();
    for _ in 0..8 {
        test.settle_payments(2);
        let mut source = LedgerSource::new(&test.ledger);
        for height in source.tip_heights.values_mut() {
            *height -= rng.random_range(0..3);
        }
        let manifest = test.record_from(&[&source]);
        for (&chain, entry) in &manifest.chains {
            held_back_count += usize::from(entry.restore_point != entry.tip);
            let state = test.restore_chain(chain).unwrap().0.state;
            let children = state
                .children()
                .iter()
                .map(|child| (child.chain, child.height));
            let seal =
                (state.header.shard_status()).map(|status| (ChainId::Root, status.minted_epoch));
            for (cited_chain, height) in children.chain(seal) {
                assert!(height <= manifest.chains[&cited_chain].restore_point.height);
            }
        }
    }
    assert!(held_back_count > 0);
    test.settle_payments(1);
    test.record_ledger();
    test.assert_all_restored();
}

#[test]
fn takes_no_block_from_a_forging_or_boasting_source() {
    let mut test = TestBackup::new();
    test.settle_payments(1);
    let mut forged = test.ledger.clone();
    forged.advance_epoch(&[]);
    let forging = LedgerSource {
        signer_count: 6,
        ..LedgerSource::new(&forged)
    };
    let mut boasting = LedgerSource::new(&test.ledger);
    boasting.tip_heights.insert(SHARD, u64::MAX);
    test.record_from(&[&forging, &boasting, &LedgerSource::new(&test.ledger)]);
    test.assert_all_restored();
}

#[test]
fn damage_is_reported_and_costs_only_what_the_file_held() {
    let mut test = TestBackup::new();
    for has_snapshot in [false, true, true, false] {
        test.settle_payments(1);
        test.record_ledger();
        has_snapshot.then(|| test.update_snapshot());
    }
    let directory = test.get_directory();
    flip_byte(&directory.get_snapshot_path(SHARD, 7), |size| size - 60);
    let (restored, heights) = test.restore_chain(SHARD).unwrap();
    assert_eq!(
        (restored.start_height, restored.damage.len(), heights.len()),
        (5, 1, 9)
    );

    flip_byte(&directory.get_increment_path(0), |_| 100);
    let (restored, heights) = test.restore_chain(SHARD).unwrap();
    assert_eq!((restored.damage.len(), heights), (2, Vec::from_iter(4..=9)));
    // The zone has no snapshot.
    let error = test.restore_chain(ZONE).err().unwrap().to_string();
    assert!(error.contains("0000000000\" is damaged"), "{error}");

    fs::remove_file(directory.get_increment_path(2)).unwrap();
    assert!(test.restore_chain(SHARD).is_err());
}

/// Rule RESTART-2. The new branch is still shorter than the abandoned one when the zone cites it.
#[test]
fn continues_before_the_blocks_that_a_record_has_abandoned() {
    let mut test = TestBackup::new();
    test.settle_payments(1);
    test.record_ledger();
    let base = test.ledger.clone();
    (0..5).for_each(|_| test.save_payment());
    test.record_ledger();
    test.update_snapshot();

    test.ledger = base;
    let signed = test.ledger.create_record(SHARD, 1);
    test.ledger.accept_record(ZONE, &signed).unwrap();
    test.ledger.apply_record(&signed.record).unwrap();
    test.ledger.advance_epoch(&[]);
    assert_eq!(test.record_ledger().previous_sequence, Some(0));
    test.assert_all_restored();
    test.settle_payments(3);
    test.record_ledger();
    test.assert_all_restored();
}

#[test]
fn refuses_a_second_writer_and_another_network() {
    let test = TestBackup::new();
    test.record_ledger();
    let other = CommitteeTracker::new(TestNetwork::new(2, 2, 2).genesis, &[]);
    let result = Recorder::open(test.get_directory(), &other);
    assert!(matches!(result, Err(BackupError::OtherNetwork { .. })));
    let committees = test.create_tracker();
    let _recorder = Recorder::open(test.get_directory(), &committees).unwrap();
    let result = Recorder::open(test.get_directory(), &committees);
    assert!(matches!(result, Err(BackupError::InUse { .. })));
}
