//! Backups of a ledger in memory, written to and restored from real files.

mod branches;
mod files;
mod repair;
mod sequences;
mod sources;

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::Path,
    sync::{Arc, RwLock},
    time::Duration,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_backup::{
    Backup, BackupDirectory, BackupError, ClaimedTip, FrameSource, Manifest, Recorder,
    RestoredChain, Round,
};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::{ChainId, ShardId, ZoneId},
    committee_tracker::CommitteeTracker,
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    pruning::PRUNING_AGE_EPOCHS,
    testing::TestNetwork,
};
use shardnote_store::{MemoryStore, StoreReader, Table};
use tempfile::TempDir;

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
/// A round ends earlier unless a source hangs.
const ROUND_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves frames of 3 blocks, each signed by `signer_count` nodes, up to `tip_heights`.
struct LedgerSource {
    ledger: TestLedger,
    tip_heights: BTreeMap<ChainId, u64>,
    signer_count: u8,
}

impl LedgerSource {
    fn new(ledger: &TestLedger) -> Self {
        let chains = ledger.chains.iter();
        Self {
            ledger: ledger.clone(),
            tip_heights: chains
                .map(|(&id, chain)| (id, chain.state.header.height))
                .collect(),
            signer_count: 7,
        }
    }
}

impl FrameSource for LedgerSource {
    fn name(&self) -> &str {
        "test"
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        let create_tip = |(&chain, &height): (&ChainId, &u64)| {
            let block = self.ledger.chains[&chain].blocks.get(height as usize);
            let timestamp_ms = block.map_or(u64::MAX, |block| block.header.context.timestamp_ms);
            (
                chain,
                ClaimedTip {
                    height,
                    timestamp_ms,
                },
            )
        };
        Ok(self.tip_heights.iter().map(create_tip).collect())
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        let heights =
            heights.start.max(heights.end.saturating_sub(3)) as usize..heights.end as usize;
        let blocks = (self.ledger.chains.get(&chain))
            .and_then(|chain| chain.blocks.get(heights))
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

/// A source whose ledger the test replaces.
struct LiveSource(RwLock<LedgerSource>);

impl LiveSource {
    fn new(ledger: &TestLedger) -> Arc<Self> {
        Arc::new(Self(RwLock::new(LedgerSource::new(ledger))))
    }

    fn set_ledger(&self, ledger: &TestLedger) {
        *self.0.write().unwrap() = LedgerSource::new(ledger);
    }
}

impl FrameSource for LiveSource {
    fn name(&self) -> &str {
        "live"
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        self.0.read().unwrap().fetch_tips()
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        self.0.read().unwrap().fetch_frame(chain, heights)
    }
}

/// Returns the network file of the genesis of `network`.
fn create_network(network: &TestNetwork) -> Network {
    let genesis = network.genesis.clone();
    let keys = (genesis.list_chains_at(0))
        .flat_map(|chain| &genesis.get_committee(chain).unwrap().members);
    let nodes = (10_000..)
        .zip(keys)
        .map(|(port, &public_key)| NodeEndpoint {
            public_key,
            peer_address: format!("node.example:{port}"),
            api_url: format!("http://api.example:{port}"),
        });
    let network = Network {
        format_version: NETWORK_FILE_VERSION,
        gateways: Vec::new(),
        operators: Vec::new(),
        nodes: nodes.collect(),
        key_changes: Vec::new(),
        genesis: genesis.clone(),
    };
    network.limit_configurations(0)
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

    /// Opens a recorder that learns the ledger's key changes as a gateway's client does.
    fn open_recorder(&self, sources: Vec<Arc<dyn FrameSource>>) -> Result<Recorder, BackupError> {
        let network = create_network(&self.ledger.network);
        let committees = CommitteeTracker::new(network.genesis.clone(), &[]);
        let page = self.ledger.committees.read_page(SHARD, 0);
        committees.add_candidates(SHARD, None, &page).unwrap();
        Recorder::open(self.get_directory(), network, &committees, sources)
    }

    /// Returns the first round after which no more blocks are waiting.
    fn record_rounds(&self, recorder: &mut Recorder) -> Round {
        let rounds = (0..100).map(|_| recorder.record_increment(ROUND_TIMEOUT, self.ledger.now_ms));
        rounds
            .map(Result::unwrap)
            .find(|round| !round.is_truncated)
            .unwrap()
    }

    /// Records what `sources` have, like a new process.
    fn record_from(&self, sources: impl IntoIterator<Item = LedgerSource>) -> Manifest {
        let sources = sources.into_iter().map(|source| Arc::new(source) as _);
        let mut recorder = self.open_recorder(sources.collect()).unwrap();
        self.record_rounds(&mut recorder);
        recorder.manifest().unwrap().clone()
    }

    fn record_ledger(&self) -> Manifest {
        self.record_from([LedgerSource::new(&self.ledger)])
    }

    /// Advances the clock by more than the delay of a healthy seal.
    fn skip_seal_delay(&mut self) {
        self.ledger.now_ms += 4 * self.ledger.network.genesis.timing.epoch_ms;
    }

    /// Lets an idle shard continue without a seal for so long that no cut waits for that of a saved payment.
    fn stall_root(&mut self) {
        self.skip_seal_delay();
        self.ledger.save_transactions(ShardId(1), &[]).unwrap();
    }

    fn open_backup(&self) -> Backup {
        Backup::open(
            self.get_directory(),
            &self.create_tracker(),
            None,
            self.ledger.now_ms,
        )
        .unwrap()
    }

    fn list_problems(&self) -> Vec<String> {
        let damage = self.open_backup().list_damaged_files(true);
        damage.iter().map(ToString::to_string).collect()
    }

    fn update_snapshot(&self) {
        self.open_backup().update_snapshot(SHARD, 1).unwrap();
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
        assert!(self.open_backup().list_damaged_files(false).is_empty());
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
    let source = LiveSource::new(&test.ledger);
    let mut recorder = test.open_recorder(vec![source.clone()]).unwrap();
    let approved = test.ledger.network.propose_growth(&[0, 2]);
    test.ledger.record_configuration(&approved).unwrap();
    for expected_chain_count in [5, 8] {
        source.set_ledger(&test.ledger);
        test.record_rounds(&mut recorder);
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
    test.stall_root();
    for (shard_height, expected_zone_height) in [(2, 1), (3, 2)] {
        let mut source = LedgerSource::new(&test.ledger);
        source.tip_heights.insert(SHARD, shard_height);
        assert_eq!(
            test.record_from([source]).chains[&ZONE]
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
        let manifest = test.record_from([source]);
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
    test.record_from([forging, boasting, LedgerSource::new(&test.ledger)]);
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
    test.stall_root();
    test.record_ledger();
    test.update_snapshot();

    test.ledger = base;
    let signed = test.ledger.create_record(SHARD, 1);
    test.ledger.accept_record(ZONE, &signed).unwrap();
    test.ledger.apply_record(&signed.record).unwrap();
    test.ledger.advance_epoch(&[]);
    test.record_ledger();
    let first = Backup::open(
        test.get_directory(),
        &test.create_tracker(),
        Some(2),
        test.ledger.now_ms,
    );
    assert_eq!(first.unwrap().manifest().previous_sequence, Some(0));
    test.assert_all_restored();
    test.settle_payments(3);
    test.record_ledger();
    test.assert_all_restored();
}

#[test]
fn refuses_a_second_writer_and_another_network() {
    let test = TestBackup::new();
    test.record_ledger();
    let other = create_network(&TestNetwork::new(2, 2, 2));
    let committees = CommitteeTracker::new(other.genesis.clone(), &[]);
    let result = Recorder::open(test.get_directory(), other, &committees, Vec::new());
    assert!(matches!(result, Err(BackupError::OtherNetwork { .. })));
    let _recorder = test.open_recorder(Vec::new()).unwrap();
    let result = test.open_recorder(Vec::new());
    assert!(matches!(result, Err(BackupError::InUse { .. })));
}

/// Rule MASK-2 would refund a batch that a restored root decides again.
#[test]
fn a_restore_point_has_no_batch_whose_seal_the_backup_lacks() {
    let mut test = TestBackup::new();
    test.settle_payments(1);
    let sealed_height = test.ledger.chains[&SHARD].state.header.height;
    let get_height = |manifest: Manifest| manifest.chains[&SHARD].restore_point.height;
    test.save_payment();
    // The second recorder knows the payment only from the manifest.
    for _ in 0..2 {
        assert_eq!(get_height(test.record_ledger()), sealed_height);
    }
    test.ledger.advance_epoch(&[]);
    test.record_ledger();
    test.assert_all_restored();

    // While the root is down, saved payments still reach the restore point.
    test.save_payment();
    assert_eq!(get_height(test.record_ledger()), sealed_height + 2);
    test.stall_root();
    assert_eq!(get_height(test.record_ledger()), sealed_height + 3);
}

/// Time that passes without a block is no evidence that the root has not sealed the batch.
#[test]
fn a_restore_point_has_no_batch_whose_late_seal_the_backup_lacks() {
    let mut test = TestBackup::new();
    test.save_payment();
    test.skip_seal_delay();
    let manifest = test.record_ledger();
    test.ledger.advance_epoch(&[]);
    let seal = test.ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let decision = &seal.body.root_contents().unwrap().decisions[0];
    assert!(decision.accept_mask.accepts(ShardId(1)));
    assert!(
        manifest.chains[&SHARD].restore_point.height < decision.batch.height,
        "the restore point has a settled payment without its seal"
    );
}

/// A survivor has later blocks of one shard or zone, and the root's are lost.
#[test]
fn later_blocks_of_a_survivor_do_not_admit_a_batch_whose_seal_is_lost() {
    for survivor in [SHARD, ChainId::Shard(ShardId(1)), ZONE] {
        let mut test = TestBackup::new();
        test.save_payment();
        let mut source = LedgerSource::new(&test.ledger);
        let batch_height = source.tip_heights[&SHARD];
        (0..5).for_each(|_| test.ledger.advance_epoch(&[]));
        source.ledger = test.ledger.clone();
        let height = test.ledger.chains[&survivor].state.header.height;
        source.tip_heights.insert(survivor, height);
        let manifest = test.record_from([source]);
        assert_eq!(manifest.chains[&survivor].tip.height, height);
        let restored_height = manifest.chains[&SHARD].restore_point.height;
        assert_eq!(restored_height, batch_height - 1, "survivor={survivor}");
    }
}

/// The root was down for 4 epochs, and a later block shows that it has returned.
#[test]
fn a_restore_point_takes_no_overdue_batch_if_a_block_cites_a_lost_seal() {
    let mut test = TestBackup::new();
    test.save_payment();
    let batch_height = test.ledger.chains[&SHARD].state.header.height;
    test.stall_root();
    test.ledger.advance_epoch(&[]);
    let mut source = LedgerSource::new(&test.ledger);
    *source.tip_heights.get_mut(&ChainId::Root).unwrap() -= 1;
    let manifest = test.record_from([source]);
    assert_eq!(
        manifest.chains[&SHARD].restore_point.height,
        batch_height - 1
    );
}

/// While a zone is down, the root's blocks show that the batch is undecided.
#[test]
fn a_restore_point_takes_a_batch_that_later_seals_omit() {
    let mut test = TestBackup::new();
    test.save_payment();
    let batch_height = test.ledger.chains[&SHARD].state.header.height;
    (0..5).for_each(|_| test.ledger.advance_epoch(&[ZONE, SHARD]));
    let restored_height = test.record_ledger().chains[&SHARD].restore_point.height;
    assert!(restored_height >= batch_height, "height={restored_height}");
}

/// A root that returns can accept a batch for `refund_timeout`, which is longer than a restore point may wait.
///
/// Trigger: The root or a zone returns after an outage of over 3 epochs, and every disk is lost before the backup has
/// the next seal.
/// Effect: The restore refunds the payments that this seal has settled, whose blocks `backup verify` lists as unsealed
/// Severity: Loss.
#[test]
#[should_panic(expected = "the restore point has a settled payment without its seal")]
fn a_restore_point_has_no_batch_that_settles_after_an_outage() {
    let mut test = TestBackup::new();
    test.save_payment();
    test.stall_root();
    let manifest = test.record_ledger();
    test.ledger.advance_epoch(&[]);
    let seal = test.ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let decision = &seal.body.root_contents().unwrap().decisions[0];
    assert!(
        !decision.accept_mask.accepts(ShardId(1))
            || manifest.chains[&SHARD].restore_point.height < decision.batch.height,
        "the restore point has a settled payment without its seal"
    );
}

/// Each epoch of the root's outage saves a payment, and every third one ends with an increment.
#[test]
fn a_restore_during_an_outage_loses_at_most_ten_seconds() {
    let mut test = TestBackup::new();
    let source = LiveSource::new(&test.ledger);
    let mut recorder = test.open_recorder(vec![source.clone()]).unwrap();
    let mut max_loss_ms = 0;
    for epoch_index in 0..30 {
        if epoch_index % 3 == 0 {
            source.set_ledger(&test.ledger);
            test.record_rounds(&mut recorder);
        }
        test.ledger.now_ms += test.ledger.network.genesis.timing.epoch_ms;
        test.save_payment();
        let point = &recorder.manifest().unwrap().chains[&SHARD].restore_point;
        let first_lost = &test.ledger.chains[&SHARD].blocks[point.height as usize + 1];
        max_loss_ms = max_loss_ms.max(test.ledger.now_ms - first_lost.header.context.timestamp_ms);
    }
    assert!(max_loss_ms <= 10_000, "max_loss_ms={max_loss_ms}");
}

/// No rule for the restored root can repeat the lost decision: the same increment precedes a seal that
/// settles a batch and one that refunds it, both within the 3 s until the next increment.
#[test]
fn one_increment_precedes_both_a_settlement_and_a_refund() {
    let mut test = TestBackup::new();
    test.save_payment();
    let batch_height = test.ledger.chains[&SHARD].state.header.height;
    (0..2).for_each(|_| test.stall_root());
    let point = &test.record_ledger().chains[&SHARD].restore_point;
    assert_eq!(point.height, batch_height);
    let outcomes = [0, 1500].map(|delay_ms| {
        let mut ledger = test.ledger.clone();
        ledger.now_ms += delay_ms;
        ledger.advance_epoch(&[]);
        let seal = ledger.chains[&ChainId::Root].blocks.last().unwrap();
        assert!(seal.header.context.timestamp_ms < test.ledger.now_ms + 3000);
        let decision = &seal.body.root_contents().unwrap().decisions[0];
        decision.accept_mask.accepts(ShardId(1))
    });
    assert_eq!(outcomes, [true, false]);
}
