//! Backups from sources that are slow or lie.

use std::sync::atomic::{AtomicBool, Ordering};

use super::*;

/// Ends a round in which a source hangs. The tests repeat rounds, so they pass at any speed.
const SHORT_TIMEOUT: Duration = Duration::from_millis(50);

/// Lists its tips at once, and sends no block until it `is_released`.
pub struct SlowSource {
    source: LedgerSource,
    is_released: AtomicBool,
}

impl SlowSource {
    pub fn new(source: LedgerSource) -> Arc<Self> {
        let is_released = AtomicBool::new(false);
        Arc::new(Self {
            source,
            is_released,
        })
    }

    pub fn release_requests(&self) {
        self.is_released.store(true, Ordering::Relaxed);
    }
}

impl FrameSource for SlowSource {
    fn name(&self) -> &str {
        "slow"
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        self.source.fetch_tips()
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        while !self.is_released.load(Ordering::Relaxed) {
            std::thread::sleep(SHORT_TIMEOUT);
        }
        self.source.fetch_frame(chain, heights)
    }
}

impl TestBackup {
    pub fn record_until(
        &self,
        recorder: &mut Recorder,
        is_done: impl Fn(&Recorder, &Round) -> bool,
    ) -> Round {
        let start_time = std::time::Instant::now();
        loop {
            let round = recorder
                .record_increment(SHORT_TIMEOUT, self.ledger.now_ms)
                .unwrap();
            if is_done(recorder, &round) {
                return round;
            }
            assert!(start_time.elapsed() < ROUND_TIMEOUT, "round={round:?}");
        }
    }

    fn has_all_restore_points(&self, recorder: &Recorder) -> bool {
        recorder.manifest().is_some_and(|manifest| {
            let get_height = |chain| manifest.chains[chain].restore_point.height;
            (self.ledger.chains.iter())
                .all(|(chain, expected)| get_height(chain) == expected.state.header.height)
        })
    }
}

#[test]
fn a_source_that_hangs_with_the_highest_tips_delays_no_block_of_another() {
    let mut test = TestBackup::new();
    let mut boasting = LedgerSource::new(&test.ledger);
    (boasting.tip_heights.values_mut()).for_each(|height| *height = u64::MAX);
    let (slow, live) = (SlowSource::new(boasting), LiveSource::new(&test.ledger));
    let mut recorder = test
        .open_recorder(vec![slow.clone(), live.clone()])
        .unwrap();
    for _ in 0..3 {
        test.settle_payments(1);
        live.set_ledger(&test.ledger);
        test.record_until(&mut recorder, |recorder, round| {
            test.has_all_restore_points(recorder) && round.current_chains.len() == 5
        });
        test.assert_all_restored();
    }
    slow.release_requests();
}

/// The other source lags, so the backup is not current before the slow one has answered.
#[test]
fn a_download_that_outlasts_its_round_is_kept() {
    let mut test = TestBackup::new();
    let lagging = LiveSource::new(&test.ledger);
    test.settle_payments(2);
    let slow = SlowSource::new(LedgerSource::new(&test.ledger));
    let mut recorder = test.open_recorder(vec![slow.clone(), lagging]).unwrap();
    let round = test.record_until(&mut recorder, |recorder, _| {
        (recorder.manifest())
            .is_some_and(|manifest| manifest.chains.values().all(|entry| entry.tip.height == 1))
    });
    assert_eq!(round.current_chains, []);
    slow.release_requests();
    test.record_until(&mut recorder, |recorder, _| {
        test.has_all_restore_points(recorder)
    });
    test.assert_all_restored();
}

#[test]
fn a_false_tip_does_not_add_a_pending_chain() {
    let mut test = TestBackup::new();
    let approved = test.ledger.network.propose_growth(&[0]);
    test.ledger.record_configuration(&approved).unwrap();
    test.record_ledger();
    test.save_payment();
    let mut boasting = LedgerSource::new(&test.ledger);
    boasting.tip_heights.insert(ChainId::Shard(ShardId(2)), 5);
    assert_eq!(test.record_from([boasting]).chains.len(), 5);
}

/// The first recorder gets the shards, and the second one the other chains. Those end 2 epochs earlier.
#[test]
fn survivors_that_are_added_in_two_runs_give_the_restore_points_of_one_run() {
    let [expected, actual] = [1, 2].map(|run_count| {
        let mut test = TestBackup::new();
        test.record_ledger();
        test.settle_payments(3);
        let mut upper = LedgerSource::new(&test.ledger);
        test.settle_payments(2);
        let mut shards = LedgerSource::new(&test.ledger);
        let is_shard = |chain: &ChainId| matches!(chain, ChainId::Shard(_));
        upper.tip_heights.retain(|chain, _| !is_shard(chain));
        shards.tip_heights.retain(|chain, _| is_shard(chain));
        let sources: [Arc<dyn FrameSource>; 2] = [Arc::new(shards), Arc::new(upper)];
        for sources in sources.chunks(2 / run_count) {
            let mut recorder = test.open_recorder(sources.to_vec()).unwrap();
            recorder.load_restore_candidates();
            test.record_rounds(&mut recorder);
        }
        let chains = test.open_backup().manifest().chains.clone();
        Vec::from_iter(chains.values().map(|entry| entry.restore_point.height))
    });
    assert_eq!(expected[0], 4);
    assert_eq!(actual, expected);
}

/// Serves each request as one segment, like a gateway that has downloaded its blocks while it lagged.
struct JoiningSource(LedgerSource);

impl FrameSource for JoiningSource {
    fn name(&self) -> &str {
        "joining"
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        self.0.fetch_tips()
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        let ledger = &self.0.ledger;
        let blocks = &ledger.chains[&chain].blocks[heights.start as usize..heights.end as usize];
        Ok(vec![ledger.network.certify_blocks(blocks.to_vec())])
    }
}

/// The only certificates of the shard and its zone that the source sends are those of blocks with an unsealed batch.
#[test]
fn a_source_with_few_certificates_puts_no_unsealed_batch_in_a_restore_point() {
    let mut test = TestBackup::new();
    for _ in 0..2 {
        test.settle_payments(6);
        let sealed_height = test.ledger.chains[&SHARD].state.header.height - 1;
        let root_height = test.ledger.chains[&ChainId::Root].state.header.height;
        test.save_payment();
        let blocks = &test.ledger.chains[&SHARD].blocks;
        let report = test.ledger.create_shard_report(blocks.last().unwrap());
        let executed = test
            .ledger
            .build_block(ZONE, |builder| builder.add_shard_report(&report));
        test.ledger.finalize_block(executed.unwrap());
        let source = Arc::new(JoiningSource(LedgerSource::new(&test.ledger)));
        test.record_rounds(&mut test.open_recorder(vec![source]).unwrap());
        let zone_height = test.ledger.chains[&ZONE].state.header.height - 1;
        for (chain, height) in [
            (SHARD, sealed_height),
            (ZONE, zone_height),
            (ChainId::Root, root_height),
        ] {
            let (restored, heights) = test.restore_chain(chain).unwrap();
            assert_eq!(heights, Vec::from_iter(1..=height), "chain={chain}");
            let proof = test.ledger.network.certify_header(&restored.state.header);
            assert_eq!(restored.certificate, Some(proof.certificate));
        }
        test.update_snapshot();
        test.restore_chain(SHARD).unwrap();
        assert_eq!(test.list_problems(), [""; 0]);
        test.ledger.advance_epoch(&[]);
    }
}

/// The survivor has more blocks than the recorder keeps in memory, and the newest 4,200 cite a lost seal.
#[test]
fn a_survivor_with_thousands_of_blocks_keeps_all_that_cite_no_lost_one() {
    let mut test = TestBackup::new();
    test.record_ledger();
    let mut source = LedgerSource::new(&test.ledger);
    let extend_shard = |ledger: &mut TestLedger, block_count| {
        (0..block_count).for_each(|_| ledger.save_transactions(ShardId(0), &[]).unwrap());
        ledger.chains[&SHARD].state.header.height
    };
    let expected_height = extend_shard(&mut test.ledger, 2200);
    test.ledger.advance_epoch(&[ZONE, SHARD]);
    let seal = test.ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let seal = test.ledger.certify_block(seal);
    let executed = test
        .ledger
        .build_block(SHARD, |builder| builder.set_mint(&seal));
    test.ledger.finalize_block(executed.unwrap());
    (source.tip_heights).insert(SHARD, extend_shard(&mut test.ledger, 4200));
    source.ledger = test.ledger.clone();
    let mut recorder = test.open_recorder(vec![Arc::new(source)]).unwrap();
    recorder.load_restore_candidates();
    test.record_rounds(&mut recorder);
    recorder.advance_restore_points().unwrap();
    let point = &recorder.manifest().unwrap().chains[&SHARD].restore_point;
    assert_eq!(point.height, expected_height + 1);
}

/// A record must keep the descendant whose certificate a zone has cited, so each seal draws a further batch into the cut.
///
/// Trigger: The committees finalize so few blocks that every seal of over 3 epochs cites a block through a descendant with
/// a batch, and every disk is lost.
/// Effect: The restore refunds the payments of the last seconds that `backup verify` lists as unsealed, even if they had
/// settled.
/// Severity: Loss.
#[test]
#[should_panic(expected = "the restore point has a settled payment without its seal")]
fn a_restore_point_has_no_unsealed_batch_if_seals_cite_descendants() {
    let mut test = TestBackup::new();
    test.record_ledger();
    test.save_payment();
    for _ in 0..5 {
        test.save_payment();
        let ledger = &mut test.ledger;
        let reported_height = ledger.chains[&ZONE].state.children()[0].height as usize;
        let blocks = &ledger.chains[&SHARD].blocks[reported_height + 1..];
        let segment = ledger.network.certify_blocks(blocks.to_vec());
        let executed = ledger.build_block(ZONE, |builder| {
            (0..blocks.len() - 1).try_for_each(|index| {
                let mut report = Arc::unwrap_or_clone(ledger.create_shard_report(&blocks[index]));
                report.proof = segment.get_header_proof(index).unwrap();
                builder.add_shard_report(&Arc::new(report))
            })
        });
        ledger.finalize_block(executed.unwrap());
        ledger.advance_epoch(&[SHARD]);
    }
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

/// A directory that cannot read the block at the given height of the shard.
struct DamagedSource(LedgerSource, u64);

impl FrameSource for DamagedSource {
    fn name(&self) -> &str {
        "damaged"
    }

    fn is_local(&self) -> bool {
        true
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        self.0.fetch_tips()
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        let segments = self.0.fetch_frame(chain, heights)?;
        let is_damaged = |segment: &Segment<Block>| segment.blocks[0].header.height == self.1;
        match chain == SHARD && segments.iter().any(is_damaged) {
            true => Err("the file is damaged".to_owned()),
            false => Ok(segments),
        }
    }
}

#[test]
fn a_damaged_directory_supplies_every_block_before_the_damage() {
    for damaged_height in [2, 8, 13] {
        let mut test = TestBackup::new();
        test.record_ledger();
        test.settle_payments(6);
        let source = DamagedSource(LedgerSource::new(&test.ledger), damaged_height);
        let mut recorder = test.open_recorder(vec![Arc::new(source)]).unwrap();
        test.record_rounds(&mut recorder);
        let tip = &recorder.manifest().unwrap().chains[&SHARD].tip;
        assert_eq!(tip.height, damaged_height - 1);
    }
}
