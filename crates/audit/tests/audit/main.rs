//! The audit of chains whose committees certify whatever the test builds.

mod continuous;
mod growth;

use std::{
    collections::HashSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_api::ApiError;
use shardnote_audit::{
    AuditError, AuditOptions, AuditReport, BlockSource, Violation, audit_network,
};
use shardnote_ledger::{LedgerError, create_checkpoint, testing::TestLedger};
use shardnote_proof::testing::TestKeys;
use shardnote_protocol::{
    block::{Block, Body, ShardReport},
    builder::{ClearLeg, TransactionPlan, build_clear_transfer},
    certificate::Segment,
    chain::{ChainId, ShardId, ZoneId},
    committee_tracker::CommitteeTracker,
    genesis::NetworkKind,
    header::{ShardStatus, ShardSummary, Summary},
    keys::Diversifier,
    pruning::{PRUNING_AGE_EPOCHS, PrunedBody},
    recovery::RecoveryRecord,
    settlement::{AcceptMask, AnchorOpening, BatchHeader, Decision},
    testing::TestNetwork,
    text::PaymentId,
    transaction::Transaction,
};
use shardnote_store::MemoryStore;

const SHARD: ShardId = ShardId(0);
const CHAIN: ChainId = ChainId::Shard(SHARD);
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const SHIELDED_AMOUNT: u64 = 5000;

/// Serves a ledger in segments of two blocks, each signed by `signer_count` nodes.
struct LedgerSource {
    ledger: TestLedger,
    signer_count: u8,
    /// Signs the block at one height in place of the ledger's network.
    other_signers: Option<(u64, TestNetwork)>,
}

impl BlockSource for LedgerSource {
    fn name(&self) -> &str {
        "test"
    }

    fn fetch_tip_height(&self, chain: ChainId) -> Result<u64, ApiError> {
        Ok(self.ledger.chains[&chain].state.header.height)
    }

    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        _: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        let blocks = self.ledger.chains[&chain].blocks.iter();
        let blocks: Vec<_> = blocks
            .skip(start_height as usize)
            .take(2)
            .cloned()
            .collect();
        let sign = |block: &Block| {
            let signers = match &self.other_signers {
                Some((height, network)) if *height == block.header.height => network,
                _ => &self.ledger.network,
            };
            signers.sign_header(&block.header, 0..self.signer_count)
        };
        Ok(blocks.last().map(sign).map(|certificate| Segment {
            blocks,
            descendants: Vec::new(),
            certificate,
        }))
    }
}

fn load_keys() -> &'static TestKeys {
    TestKeys::load(env!("CARGO_TARGET_TMPDIR"))
}

/// Returns 2 shards in 2 zones after one epoch.
fn create_ledger() -> TestLedger {
    let mut ledger = TestLedger::new(load_keys().create_network(1, 2, 2));
    ledger.advance_epoch(&[]);
    ledger
}

fn get_anchor(ledger: &TestLedger) -> AnchorOpening {
    let header = &ledger.chains[&CHAIN].state.header;
    header.anchor_opening().unwrap()
}

/// Returns a shield with a real proof. Its dummy nullifiers are the same for every `nonce`.
fn build_shield(ledger: &TestLedger, nonce: u64) -> Transaction {
    let key = ledger.network.derive_treasury_key(SHARD);
    let plan = TransactionPlan {
        anchor_opening: get_anchor(ledger),
        payment_id: PaymentId::default(),
        inputs: Vec::new(),
        outputs: Vec::new(),
        change_address: (key.viewing_key()).derive_address(SHARD, Diversifier([1; 16])),
        change_tag: None,
        clear_leg: Some(ClearLeg::Shield {
            nonce,
            debit_amount: SHIELDED_AMOUNT + ledger.network.genesis.fee.0,
        }),
    };
    let mut rng = ChaCha20Rng::seed_from_u64(7);
    let unproven = plan.build(&ledger.network.genesis, &key, &mut rng).unwrap();
    load_keys().prove(unproven, &mut rng)
}

fn build_transfer(ledger: &TestLedger, nonce: u64, amount: u64) -> Transaction {
    let network = &ledger.network;
    let key = network.derive_treasury_key(SHARD).derive_clear_key();
    let payee = network.derive_member_key(0).derive_clear_key().public_key();
    build_clear_transfer(
        &network.genesis,
        &get_anchor(ledger),
        &key,
        nonce,
        payee,
        amount,
    )
    .unwrap()
}

fn save_transaction(ledger: &mut TestLedger, transaction: Transaction) {
    ledger
        .save_transactions(SHARD, &[Arc::new(transaction)])
        .unwrap();
}

/// Returns a ledger in which a shield and a clear transfer are settled.
fn create_settled_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    let shield = build_shield(&ledger, 0);
    save_transaction(&mut ledger, shield);
    let transfer = build_transfer(&ledger, 1, 70);
    save_transaction(&mut ledger, transfer);
    ledger.advance_epoch(&[]);
    ledger
}

fn create_source(ledger: &TestLedger) -> LedgerSource {
    LedgerSource {
        ledger: ledger.clone(),
        signer_count: 7,
        other_signers: None,
    }
}

fn audit_sources(
    sources: &[&LedgerSource],
    start_timestamp_ms: u64,
    shards: &[ShardId],
) -> Result<AuditReport, AuditError> {
    audit_into_store(sources, start_timestamp_ms, shards, &MemoryStore::default())
}

fn audit_into_store(
    sources: &[&LedgerSource],
    start_timestamp_ms: u64,
    shards: &[ShardId],
    store: &MemoryStore,
) -> Result<AuditReport, AuditError> {
    let options = AuditOptions {
        shards,
        start_timestamp_ms,
        covers_tips: start_timestamp_ms == sources[0].ledger.now_ms,
        get_time_ms: &|| sources[0].ledger.now_ms,
        stall_timeout: Duration::ZERO,
        report_progress: &|_, _| {},
    };
    let committees = CommitteeTracker::new(sources[0].ledger.network.genesis.clone(), &[]);
    let page = sources[0].ledger.committees.read_page(CHAIN, 0);
    committees.add_candidates(CHAIN, None, &page).unwrap();
    let sources: Vec<_> = sources
        .iter()
        .map(|&source| source as &dyn BlockSource)
        .collect();
    audit_network(&committees, &sources, store, &options)
}

fn audit_ledger(ledger: &TestLedger) -> AuditReport {
    audit_sources(&[&create_source(ledger)], ledger.now_ms, &[]).unwrap()
}

/// Rule RESTART-1.
#[test]
fn reports_each_recovery_record() {
    let mut ledger = create_ledger();
    let zone = ledger.network.genesis.get_parent(CHAIN).unwrap();
    let mut records = Vec::new();
    for (step_count, chain, parent) in
        [(1, zone, ChainId::Root), (1, CHAIN, zone), (2, CHAIN, zone)]
    {
        ledger.advance_epoch(&[]);
        let signed = ledger.create_record(chain, step_count);
        ledger.accept_record(parent, &signed).unwrap();
        ledger.apply_record(&signed.record).unwrap();
        records.push(signed.record);
    }
    ledger.advance_epoch(&[]);
    let report = audit_ledger(&ledger);
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(list_records(report), records);
}

fn list_records(report: AuditReport) -> Vec<RecoveryRecord> {
    let applied_records = report.recovery_records.into_iter();
    applied_records.map(|applied| applied.record).collect()
}

/// Asserts that the only violation is on `chain` and cites `rule`.
fn assert_violation(report: &AuditReport, chain: ChainId, rule: &str) {
    let messages: Vec<_> = report.violations.iter().map(ToString::to_string).collect();
    assert!(
        matches!(&messages[..], [message] if message.starts_with(&format!("chain={chain} ")) && message.contains(rule)),
        "expected {rule} on {chain}: {messages:?}"
    );
    assert!(!report.is_ok());
}

fn get_shard_summary(block: &mut Block) -> &mut ShardSummary {
    match &mut block.header.summary {
        Summary::Shard(summary) => summary,
        _ => panic!("the block is not a shard's"),
    }
}

#[test]
fn passes_a_valid_network_and_recomputes_its_totals() {
    let ledger = create_settled_ledger();
    let report = audit_ledger(&ledger);
    let supply = ledger.network.genesis.supply();
    assert!(report.is_ok() && report.covers_all_shards, "{report:?}");
    assert_eq!(report.supply.0, supply);
    assert_eq!(report.clear_total.0, supply - SHIELDED_AMOUNT);
    assert_eq!(report.transaction_count, 2);
    for chain in report.chains {
        assert_eq!(
            chain.height,
            ledger.chains[&chain.chain].state.header.height
        );
    }
}

#[test]
fn finds_a_proof_of_another_statement() {
    let mut ledger = create_ledger();
    let mut shield = build_shield(&ledger, 0);
    shield.authorization.proof = build_shield(&ledger, 1).authorization.proof;
    save_transaction(&mut ledger, shield);
    ledger.advance_epoch(&[]);
    let report = audit_ledger(&ledger);
    assert_violation(&report, CHAIN, "TX-5");
    assert_eq!(report.transaction_count, 0);
}

#[test]
fn finds_a_signature_of_another_transaction() {
    let mut ledger = create_ledger();
    let mut transfer = build_transfer(&ledger, 0, 70);
    transfer.authorization = build_transfer(&ledger, 0, 1).authorization;
    save_transaction(&mut ledger, transfer);
    ledger.advance_epoch(&[]);
    assert_violation(&audit_ledger(&ledger), CHAIN, "TX-4");
}

/// Lets [`SHARD`] certify the nullifiers of the settled ledger's shield once more.
fn spend_again(mut ledger: TestLedger) -> TestLedger {
    let spent = ledger.chains[&CHAIN].blocks[2].body.transactions()[0]
        .effects
        .nullifiers
        .clone();
    let entries = &mut ledger.chains.get_mut(&CHAIN).unwrap().entries;
    (entries.0).retain(|key, _| {
        !spent
            .iter()
            .any(|nullifier| key.ends_with(&nullifier.0.to_bytes()))
    });
    let shield = build_shield(&ledger, 2);
    save_transaction(&mut ledger, shield);
    ledger.advance_epoch(&[]);
    ledger
}

#[test]
fn finds_a_double_spend() {
    let ledger = spend_again(create_settled_ledger());
    assert_violation(&audit_ledger(&ledger), CHAIN, "NULL-2");
}

#[test]
fn finds_each_tampered_field_of_a_certified_block() {
    type Tamper = fn(&mut Block);
    let rows: [(ChainId, &str, Tamper); 6] = [
        (CHAIN, "BLOCK-1", |block| {
            get_shard_summary(block).clear_total += 1
        }),
        (CHAIN, "BLOCK-1", |block| {
            get_shard_summary(block).local_root = 1u64.into()
        }),
        (CHAIN, "BLOCK-1", |block| {
            block.header.state_digest.0[0] ^= 1
        }),
        (CHAIN, "CERT-2", |block| {
            let Body::Shard(body) = &mut block.body else {
                unreachable!()
            };
            Arc::make_mut(body.mint.as_mut().unwrap())
                .certificate
                .signatures
                .pop();
        }),
        (ChainId::Root, "BLOCK-1", |block| {
            let Body::Root(body) = &mut block.body else {
                unreachable!()
            };
            body.decisions[0].accept_mask = AcceptMask(0b10);
        }),
        (ChainId::Root, "BLOCK-1", |block| {
            let Body::Root(body) = &mut block.body else {
                unreachable!()
            };
            body.decisions.push(body.decisions[0]);
        }),
    ];
    let valid_ledger = create_settled_ledger();
    for (chain, rule, tamper) in rows {
        let mut ledger = valid_ledger.clone();
        let block = ledger
            .chains
            .get_mut(&chain)
            .unwrap()
            .blocks
            .last_mut()
            .unwrap();
        tamper(block);
        block.header.body_digest = block.body.compute_digest();
        assert_violation(&audit_ledger(&ledger), chain, rule);
    }
}

/// Rules REPORT-3 and REPORT-4. The zone's certificate covers a report's header, which commits to its
/// outputs. So wrong outputs are a fault of the source, and a wrong tree root is one of the committee.
#[test]
fn passes_no_zone_block_with_wrong_or_missing_outputs() {
    let audit_tampered = |tamper: fn(&mut ShardReport)| {
        let mut ledger = create_settled_ledger();
        let block = (ledger.chains.get_mut(&ZONE).unwrap().blocks.last_mut()).unwrap();
        let Body::Zone(reports) = &mut block.body else {
            unreachable!()
        };
        let report = Arc::make_mut(&mut reports[1]);
        tamper(report);
        report.proof = ledger.network.certify_header(&report.proof.header);
        block.header.body_digest = block.body.compute_digest();
        audit_ledger(&ledger)
    };
    let changes: [fn(&mut ShardReport); 2] = [
        |report| report.outputs.swap(0, 1),
        |report| report.outputs.clear(),
    ];
    for report in changes.map(audit_tampered) {
        let stale_chains = Vec::from_iter(report.stale_chains.iter().map(|stale| stale.chain));
        assert_eq!((report.is_ok(), stale_chains), (false, vec![ZONE]));
    }
    let report = audit_tampered(|report| {
        if let Summary::Shard(summary) = &mut report.proof.header.summary {
            summary.batch.as_mut().unwrap().root = 1u64.into();
        }
    });
    assert_violation(&report, ZONE, "REPORT-4");
}

/// The root has accepted the header of a zone block that no source can serve, because nobody has the
/// outputs of its batch. That must not pass for a zone that has only stalled.
#[test]
fn finds_an_invented_batch_in_a_zone_block_that_is_withheld() {
    for invented_height in [1, 1000] {
        let ledger = invent_batch(create_settled_ledger(), invented_height);
        let expected = Violation::Fork {
            chain: CHAIN,
            height: invented_height,
            citing_chain: ZONE,
        };
        assert_eq!(audit_ledger(&ledger).violations, [expected]);
    }
}

/// Lets the root seal and the shards mint a batch at `height` of [`SHARD`] that only [`ZONE`] has signed.
fn invent_batch(mut ledger: TestLedger, height: u64) -> TestLedger {
    ledger.advance_epoch(&[ChainId::Root]);
    let real_block = &ledger.chains[&CHAIN].blocks[2];
    let mut batch = real_block.header.batch_header().unwrap();
    let header = &mut get_last_block(&mut ledger, ZONE).header;
    let Summary::Zone(summary) = &mut header.summary else {
        unreachable!()
    };
    (batch.height, batch.index) = (height, summary.batch_count);
    summary.batches.push(batch);
    summary.batch_count += 1;
    summary.shards[0].batch_count += 1;
    summary.shards[0].height = summary.shards[0].height.max(height);
    let proof = ledger.certify_block(ledger.chains[&ZONE].blocks.last().unwrap());
    ledger.chains.get_mut(&ZONE).unwrap().blocks.pop();
    ledger.now_ms += ledger.network.genesis.timing.epoch_ms;
    let seal =
        (ledger.build_block(ChainId::Root, |builder| builder.add_zone_report(&proof))).unwrap();
    let mint = ledger.certify_block(&seal.block);
    ledger.finalize_block(seal);
    for shard in [SHARD, ShardId(1)] {
        let executed = ledger.build_block(ChainId::Shard(shard), |builder| builder.set_mint(&mint));
        ledger.finalize_block(executed.unwrap());
    }
    ledger
}

/// Each chain is valid alone, but one of them is from another branch than the rest.
#[test]
fn finds_a_block_that_differs_from_what_another_chain_recorded() {
    let [recorded, other] = [10, 20].map(|amount| {
        let mut ledger = create_ledger();
        let transfer = build_transfer(&ledger, 0, amount);
        save_transaction(&mut ledger, transfer);
        ledger.advance_epoch(&[]);
        ledger
    });
    let shard_1 = ChainId::Shard(ShardId(1));
    for (swapped_chain, chain, citing_chain) in [
        (CHAIN, CHAIN, ZONE),
        (ZONE, ZONE, ChainId::Root),
        (shard_1, ChainId::Root, shard_1),
    ] {
        let mut ledger = recorded.clone();
        (ledger.chains).insert(swapped_chain, other.chains[&swapped_chain].clone());
        let report = audit_ledger(&ledger);
        let expected = Violation::Fork {
            chain,
            height: 2,
            citing_chain,
        };
        assert!(report.violations.contains(&expected), "{report:?}");
    }
}

#[test]
fn fails_on_a_stale_or_forging_gateway_unless_another_is_current() {
    let ledger = create_settled_ledger();
    let stale = create_source(&create_ledger());
    let forging = LedgerSource {
        signer_count: 6,
        ..create_source(&ledger)
    };
    for (source, cause) in [(&stale, "no later block"), (&forging, "CERT-2")] {
        let report = audit_sources(&[source], ledger.now_ms, &[]).unwrap();
        assert!(
            !report.is_ok() && report.violations.is_empty(),
            "{report:?}"
        );
        assert_eq!(report.stale_chains.len(), 5);
        assert!(report.stale_chains[0].cause.contains(cause), "{report:?}");
    }
    let sources = [&stale, &forging, &create_source(&ledger)];
    let report = audit_sources(&sources, ledger.now_ms, &[]).unwrap();
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(report.transaction_count, 2);
}

/// The zone's first block after the start cites shard blocks after the shard's own first one.
#[test]
fn follows_citations_beyond_the_start_time() {
    let mut ledger = create_ledger();
    ledger.now_ms += 10;
    let start_timestamp_ms = ledger.now_ms;
    for nonce in 0..3 {
        let transfer = build_transfer(&ledger, nonce, 70);
        save_transaction(&mut ledger, transfer);
    }
    ledger.advance_epoch(&[]);
    let mut source = create_source(&ledger);
    let report = audit_sources(&[&source], start_timestamp_ms, &[]).unwrap();
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(report.transaction_count, 3);

    source
        .ledger
        .chains
        .get_mut(&CHAIN)
        .unwrap()
        .blocks
        .truncate(3);
    let report = audit_sources(&[&source], start_timestamp_ms, &[]).unwrap();
    assert_eq!(report.stale_chains[0].chain, CHAIN);
}

#[test]
fn audits_only_the_selected_shards() {
    let mut ledger = create_settled_ledger();
    let block = ledger
        .chains
        .get_mut(&CHAIN)
        .unwrap()
        .blocks
        .last_mut()
        .unwrap();
    get_shard_summary(block).clear_total += 1;
    let source = create_source(&ledger);
    let audit_shard = |index| audit_sources(&[&source], ledger.now_ms, &[ShardId(index)]);

    let report = audit_shard(1).unwrap();
    assert!(report.is_ok() && !report.covers_all_shards, "{report:?}");
    assert_eq!(report.chains.len(), 3);
    assert_eq!(report.supply.0, ledger.network.genesis.supply());
    assert!(matches!(
        audit_shard(0).unwrap().violations[..],
        [Violation::InvalidBlock {
            cause: LedgerError::BlockMismatch { .. },
            ..
        }]
    ));
    assert!(matches!(
        audit_shard(2),
        Err(AuditError::UnknownShard { .. })
    ));
}

#[test]
fn checks_the_pinned_hash_of_a_checkpoint() {
    for (hashed_shard, expected) in [
        (SHARD, vec![]),
        (ShardId(1), vec![Violation::Checkpoint { chain: CHAIN }]),
    ] {
        let mut ledger = TestLedger::new(TestNetwork::with_parameters(1, 2, 1, |parameters| {
            parameters.kind = NetworkKind::Benchmark;
            parameters.circuits = load_keys().circuits.clone();
            parameters.shards[0].checkpoint = Some(create_checkpoint(hashed_shard, 100, 10));
        }));
        ledger.advance_epoch(&[]);
        assert_eq!(audit_ledger(&ledger).violations, expected);
    }
}

/// Rule SEAT-5: the new key signs height 4, and the replaced one the blocks before and after it.
#[test]
fn refuses_the_blocks_of_a_replaced_key_after_its_change() {
    let mut ledger = create_ledger();
    (0..5).for_each(|_| ledger.advance_epoch(&[]));
    let mut changed = ledger.clone();
    changed.replace_keys(CHAIN, 4);
    let mut source = create_source(&ledger);
    source.other_signers = Some((4, changed.network));
    let report = audit_sources(&[&source], ledger.now_ms, &[]).unwrap();
    let messages: Vec<_> = report.stale_chains.iter().map(|c| c.to_string()).collect();
    assert_eq!(messages.len(), 1);
    assert!(
        messages[0].contains("SEAT-5: signer_index=0 signed height=6"),
        "{messages:?}"
    );
}

/// Returns `ledger` as an archive serves it after it has pruned every block without a transaction.
fn prune_ledger(ledger: &TestLedger) -> TestLedger {
    let mut pruned = ledger.clone();
    for (&chain, test_chain) in &mut pruned.chains {
        test_chain.blocks = ledger.prune_chain(chain);
    }
    pruned
}

/// Audits `ledger` up to its last blocks, once they are old enough to be pruned.
fn audit_old_ledger(ledger: &TestLedger) -> AuditReport {
    let mut source = create_source(ledger);
    source.ledger.now_ms += PRUNING_AGE_EPOCHS * ledger.network.genesis.timing.epoch_ms;
    audit_sources(&[&source], ledger.now_ms, &[]).unwrap()
}

/// Returns a ledger whose last epochs are idle, some of them with a chain cut off.
fn create_idle_ledger() -> TestLedger {
    let mut ledger = create_settled_ledger();
    for cut_off_chains in [&[][..], &[ZONE], &[CHAIN], &[], &[]] {
        ledger.advance_epoch(cut_off_chains);
    }
    ledger
}

fn get_last_block(ledger: &mut TestLedger, chain: ChainId) -> &mut Block {
    let blocks = &mut ledger.chains.get_mut(&chain).unwrap().blocks;
    blocks.last_mut().unwrap()
}

/// Rule PRUNE-3.
#[test]
fn reaches_the_same_totals_through_pruned_blocks() {
    let mut ledger = create_idle_ledger();
    let transfer = build_transfer(&ledger, 2, 30);
    save_transaction(&mut ledger, transfer);
    ledger.advance_epoch(&[]);
    let (expected, report) = (
        audit_ledger(&ledger),
        audit_old_ledger(&prune_ledger(&ledger)),
    );
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(
        (report.supply, report.clear_total, report.transaction_count),
        (expected.supply, expected.clear_total, 3)
    );
    // Shard 0 has 3 blocks with a transaction.
    let whole_counts = (report.chains.iter()).map(|chain| chain.height - chain.pruned_block_count);
    assert_eq!(Vec::from_iter(whole_counts), [0, 0, 0, 3, 0]);
}

/// Rules PRUNE-1 and PRUNE-2: the fault is the gateway's, so it is no violation.
#[test]
fn refuses_a_block_that_is_pruned_early_or_hides_its_contents() {
    let ledger = create_idle_ledger();
    let report = audit_ledger(&prune_ledger(&ledger));
    assert_eq!((report.stale_chains.len(), report.violations.len()), (5, 0));
    assert!(report.stale_chains[0].cause.contains("PRUNE-2"));
    // The retention period has 172,800 epochs.
    for (age_epochs, expected_stale_count) in [(172_700, 5), (172_800, 0)] {
        let mut source = create_source(&prune_ledger(&ledger));
        source.ledger.now_ms += age_epochs * ledger.network.genesis.timing.epoch_ms;
        let report = audit_sources(&[&source], ledger.now_ms, &[]).unwrap();
        assert_eq!(report.stale_chains.len(), expected_stale_count);
    }

    type Tamper = fn(&mut Block);
    let hide_body: Tamper = |block| {
        let body_digest = block.header.body_digest;
        block.body = Body::Pruned(PrunedBody::Zone { body_digest });
    };
    let hide_decisions: Tamper = |block| match block.body.clone() {
        Body::Pruned(PrunedBody::DecidedRoot(state, _)) => {
            block.body = Body::Pruned(PrunedBody::Root(state))
        }
        _ => unreachable!(),
    };
    let change_zone_height: Tamper = |block| match &mut block.body {
        Body::Pruned(PrunedBody::Root(body)) => body.zones[0].height += 1,
        _ => unreachable!(),
    };
    // Block 3 of the shard has a clear transfer, and block 2 of its parents has a batch.
    for (chain, height, tamper) in [
        (CHAIN, 3, hide_body),
        (ChainId::Root, 2, hide_decisions),
        (ChainId::Root, 2, hide_body),
        (ChainId::Root, 3, change_zone_height),
    ] {
        let mut pruned = prune_ledger(&ledger);
        tamper(&mut pruned.chains.get_mut(&chain).unwrap().blocks[height]);
        let report = audit_old_ledger(&pruned);
        assert_eq!(report.violations, []);
        assert!(
            matches!(&report.stale_chains[..], [stale] if stale.chain == chain && stale.cause.contains("BLOCK-1")),
            "{report:?}"
        );
    }
}

/// Rule PRUNE-3.
#[test]
fn finds_each_tampered_field_of_a_pruned_block() {
    fn get_zone_status(block: &mut Block) -> &mut ShardStatus {
        match &mut block.header.summary {
            Summary::Zone(summary) => &mut summary.shards[0],
            _ => unreachable!(),
        }
    }
    type Tamper = fn(&mut Block);
    let rows: [(ChainId, &str, Tamper); 9] = [
        (CHAIN, "BLOCK-1", |block| {
            get_shard_summary(block).clear_total += 1
        }),
        (CHAIN, "BLOCK-1", |block| {
            block.header.state_digest.0[0] ^= 1
        }),
        (CHAIN, "MINT-1", |block| {
            get_shard_summary(block).minted_epoch -= 2
        }),
        (ZONE, "REPORT-1", |block| get_zone_status(block).height -= 1),
        (ZONE, "REPORT-2", |block| {
            get_zone_status(block).batch_count += 1
        }),
        (ZONE, "SUPPLY-2", |block| {
            get_zone_status(block).clear_total += 1
        }),
        (ChainId::Root, "BLOCK-2", |block| {
            block.header.context.timestamp_ms = 0
        }),
        // Rule SEAL-1 allows an early seal without batches, but its active time would differ.
        (ChainId::Root, "BLOCK-1", |block| {
            block.header.context.timestamp_ms -= 1
        }),
        (ChainId::Root, "BLOCK-1", |block| {
            let Summary::Root(seal) = &mut block.header.summary else {
                unreachable!()
            };
            seal.receipt_root = 1u64.into();
        }),
    ];
    let valid_ledger = prune_ledger(&create_idle_ledger());
    for (chain, rule, tamper) in rows {
        let mut ledger = valid_ledger.clone();
        assert!(get_last_block(&mut ledger, chain).body.is_pruned());
        tamper(get_last_block(&mut ledger, chain));
        assert_violation(&audit_old_ledger(&ledger), chain, rule);
    }
}

/// Rules PRUNE-3, MASK-1 and REPORT-2. The committee has signed each tampered block.
#[test]
fn finds_a_false_mask_or_batch_in_a_pruned_block() {
    fn get_decision(block: &mut Block) -> &mut Decision {
        match &mut block.body {
            Body::Pruned(PrunedBody::DecidedRoot(_, decisions)) => &mut decisions[0],
            _ => unreachable!(),
        }
    }
    fn get_batch(block: &mut Block) -> &mut BatchHeader {
        match block.header.summary {
            Summary::Zone(ref mut summary) => &mut summary.batches[0],
            _ => &mut get_decision(block).batch,
        }
    }
    type Tamper = fn(&mut Block);
    // Without a rule, the block is valid alone, but the shard has another batch.
    let rows: [(ChainId, Option<&str>, Tamper); 8] = [
        (ChainId::Root, Some("BLOCK-1"), |block| {
            get_decision(block).accept_mask.0 = 1
        }),
        (ChainId::Root, Some("BLOCK-1"), |block| {
            get_batch(block).contents.root = 1u64.into()
        }),
        (ChainId::Root, Some("REPORT-2"), |block| {
            get_batch(block).index += 1
        }),
        (ChainId::Root, None, |block| {
            get_batch(block).contents.output_count += 1
        }),
        (ZONE, Some("REPORT-2"), |block| get_batch(block).index += 1),
        (ZONE, None, |block| {
            get_batch(block).contents.root = 1u64.into()
        }),
        (ZONE, None, |block| get_batch(block).height -= 1),
        (ZONE, None, |block| {
            get_batch(block).contents.root = 1u64.into();
            get_batch(block).height += 1000
        }),
    ];
    let mut valid_ledger = create_ledger();
    let shield = build_shield(&valid_ledger, 0);
    save_transaction(&mut valid_ledger, shield);
    valid_ledger.advance_epoch(&[]);
    for (chain, rule, tamper) in rows {
        let mut ledger = prune_ledger(&valid_ledger);
        let block = get_last_block(&mut ledger, chain);
        tamper(block);
        block.header.body_digest = block.body.compute_digest();
        let fork = Violation::Fork {
            chain: CHAIN,
            height: get_batch(block).height,
            citing_chain: chain,
        };
        let report = audit_old_ledger(&ledger);
        match rule {
            Some(rule) => assert_violation(&report, chain, rule),
            None => assert_eq!(report.violations, [fork]),
        }
    }
}

/// Each citing chain is valid alone, but has adopted values that the cited chain never had.
#[test]
fn finds_a_false_citation_in_a_pruned_block() {
    type Forge = fn(&mut Summary);
    let rows: [(ChainId, ChainId, Forge); 3] = [
        (CHAIN, ChainId::Root, |summary| match summary {
            Summary::Root(seal) => seal.receipt_root = 1u64.into(),
            _ => unreachable!(),
        }),
        (ZONE, CHAIN, |summary| match summary {
            Summary::Shard(summary) => summary.minted_seal.active_time_ms += 1,
            _ => unreachable!(),
        }),
        (ChainId::Root, ZONE, |summary| match summary {
            Summary::Zone(summary) => summary.shards[0].minted_active_time_ms += 1,
            _ => unreachable!(),
        }),
    ];
    for (citing_chain, chain, forge) in rows {
        let mut ledger = create_idle_ledger();
        ledger.advance_epoch(&[ChainId::Root, CHAIN]);
        ledger.advance_epoch(&[ZONE]);
        let mut forged = get_last_block(&mut ledger, chain).clone();
        forge(&mut forged.header.summary);
        ledger.now_ms += ledger.network.genesis.timing.epoch_ms;
        for other_chain in Vec::from_iter(ledger.chains.keys().copied()) {
            let executed = ledger.build_block(other_chain, |builder| match other_chain {
                _ if other_chain != citing_chain => Ok(()),
                ChainId::Shard(_) => builder.set_mint(&ledger.certify_block(&forged)),
                ChainId::Zone(_) => builder.add_shard_report(&ledger.create_shard_report(&forged)),
                ChainId::Root => builder.add_zone_report(&ledger.certify_block(&forged)),
            });
            ledger.finalize_block(executed.unwrap());
        }
        let mut ledger = prune_ledger(&ledger);
        assert!(get_last_block(&mut ledger, citing_chain).body.is_pruned());
        let expected = Violation::Fork {
            chain,
            height: forged.header.height,
            citing_chain,
        };
        assert_eq!(audit_old_ledger(&ledger).violations, [expected]);
    }
}

#[test]
fn an_idle_block_with_an_invalid_certificate_inside_stays_whole() {
    for chain in [CHAIN, ZONE, ChainId::Root] {
        let mut ledger = create_idle_ledger();
        let block = get_last_block(&mut ledger, chain);
        let proof = match &mut block.body {
            Body::Shard(body) => Arc::make_mut(body.mint.as_mut().unwrap()),
            Body::Zone(reports) | Body::LegacyZone(reports) => {
                &mut Arc::make_mut(&mut reports[0]).proof
            }
            Body::Root(body) => Arc::make_mut(&mut body.reports[0]),
            Body::Pruned(_) => unreachable!(),
        };
        proof.certificate.signatures.pop();
        block.header.body_digest = block.body.compute_digest();
        assert_violation(&audit_old_ledger(&prune_ledger(&ledger)), chain, "CERT-2");
    }
}

#[test]
fn a_block_that_is_dated_in_the_future_does_not_end_the_audit() {
    let mut ledger = create_ledger();
    let now_ms = ledger.now_ms + 1;
    ledger.now_ms += 365 * 86_400_000;
    ledger.advance_epoch(&[]);
    let transfer = build_transfer(&ledger, 0, 30);
    save_transaction(&mut ledger, transfer);
    ledger.now_ms = now_ms;
    let report = audit_ledger(&ledger);
    assert_eq!(
        (report.transaction_count, report.stale_chains.len()),
        (1, 5)
    );
}

#[test]
fn refuses_a_period_that_ends_before_the_first_block_can_exist() {
    let ledger = create_ledger();
    let genesis_timestamp_ms = ledger.network.genesis.timestamp_ms;
    for until_ms in [ledger.now_ms / 1000, genesis_timestamp_ms] {
        let result = audit_sources(&[&create_source(&ledger)], until_ms, &[]);
        assert!(
            matches!(result, Err(AuditError::EmptyPeriod { .. })),
            "{result:?}"
        );
    }
    let report = audit_sources(&[&create_source(&ledger)], genesis_timestamp_ms + 1, &[]).unwrap();
    assert!(report.is_ok() && report.chains.iter().all(|chain| chain.height > 0));
}

/// Advances the audit's clock by the retention period before its first response.
struct SlowSource<'a> {
    source: LedgerSource,
    now_ms: &'a AtomicU64,
}

impl BlockSource for SlowSource<'_> {
    fn name(&self) -> &str {
        "slow"
    }

    fn fetch_tip_height(&self, chain: ChainId) -> Result<u64, ApiError> {
        self.source.fetch_tip_height(chain)
    }

    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        let ledger = &self.source.ledger;
        let retention_ms = PRUNING_AGE_EPOCHS * ledger.network.genesis.timing.epoch_ms;
        (self.now_ms).store(ledger.now_ms + retention_ms, Ordering::Relaxed);
        self.source.fetch_blocks(chain, start_height, wait)
    }
}

/// Rule PRUNE-2.
#[test]
fn accepts_blocks_that_become_old_enough_during_the_audit() {
    let ledger = create_idle_ledger();
    let now_ms = AtomicU64::new(ledger.now_ms);
    let source = SlowSource {
        source: create_source(&prune_ledger(&ledger)),
        now_ms: &now_ms,
    };
    let options = AuditOptions {
        shards: &[],
        start_timestamp_ms: ledger.now_ms,
        covers_tips: true,
        get_time_ms: &|| now_ms.load(Ordering::Relaxed),
        stall_timeout: Duration::ZERO,
        report_progress: &|_, _| {},
    };
    let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
    let report = audit_network(&committees, &[&source], &MemoryStore::default(), &options).unwrap();
    assert!(report.is_ok(), "{report:?}");
}

/// The clocks were 9 minutes ahead and are corrected, and then all chains stop.
fn create_corrected_ledger() -> TestLedger {
    let mut ledger = create_ledger();
    let now_ms = ledger.now_ms + 60_000;
    ledger.now_ms += 540_000;
    ledger.advance_epoch(&[]);
    ledger.now_ms -= 540_000;
    ledger.advance_epoch(&[]);
    let transfer = build_transfer(&ledger, 0, 30);
    save_transaction(&mut ledger, transfer);
    ledger.advance_epoch(&[]);
    ledger.now_ms = now_ms;
    ledger
}

#[test]
fn a_block_before_a_small_correction_does_not_end_the_audit() {
    let report = audit_ledger(&create_corrected_ledger());
    assert_eq!(
        (report.transaction_count, report.stale_chains.len()),
        (1, 5)
    );
}

#[test]
fn a_block_before_a_small_correction_does_not_end_an_audit_of_a_past_time() {
    let ledger = create_corrected_ledger();
    let report = audit_sources(&[&create_source(&ledger)], ledger.now_ms - 1, &[]).unwrap();
    assert_eq!(
        (report.transaction_count, report.stale_chains.len()),
        (1, 5)
    );
}

#[test]
fn an_audit_of_a_past_time_ends_at_that_time_after_a_correction() {
    let mut ledger = create_corrected_ledger();
    let until_ms = ledger.now_ms;
    (0..4).for_each(|_| ledger.advance_epoch(&[]));
    let transfer = build_transfer(&ledger, 1, 30);
    save_transaction(&mut ledger, transfer);
    ledger.advance_epoch(&[]);
    let report = audit_sources(&[&create_source(&ledger)], until_ms, &[]).unwrap();
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(report.transaction_count, 1);
}

#[test]
fn a_halted_chain_whose_tip_is_dated_ahead_is_stale() {
    let mut ledger = create_ledger();
    let now_ms = ledger.now_ms + 60_000;
    ledger.now_ms += 540_000;
    ledger.advance_epoch(&[]);
    ledger.now_ms = now_ms;
    assert_eq!(audit_ledger(&ledger).stale_chains.len(), 5);
}

/// Names height 2 as the tip, so its later blocks appear during the audit.
struct GrowingSource(LedgerSource);

impl BlockSource for GrowingSource {
    fn name(&self) -> &str {
        "growing"
    }

    fn fetch_tip_height(&self, _: ChainId) -> Result<u64, ApiError> {
        Ok(2)
    }

    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        assert!(start_height < 10, "the audit follows the chain without end");
        self.0.fetch_blocks(chain, start_height, wait)
    }
}

#[test]
fn fails_on_an_advancing_chain_that_is_dated_far_ahead() {
    for (lead_ms, expected_stale_count) in [(3_600_000, 5), (60_000, 0)] {
        let mut ledger = create_ledger();
        let now_ms = ledger.now_ms + 1;
        ledger.now_ms += lead_ms;
        (0..12).for_each(|_| ledger.advance_epoch(&[]));
        let options = AuditOptions {
            shards: &[],
            start_timestamp_ms: now_ms,
            covers_tips: true,
            get_time_ms: &|| now_ms,
            stall_timeout: Duration::ZERO,
            report_progress: &|_, _| {},
        };
        let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
        let source = GrowingSource(create_source(&ledger));
        let report =
            audit_network(&committees, &[&source], &MemoryStore::default(), &options).unwrap();
        assert_eq!(report.stale_chains.len(), expected_stale_count);
        for stale in report.stale_chains {
            assert!(stale.cause.contains("ahead of the auditor's clock"));
        }
    }
}

#[test]
fn a_source_that_proves_its_tip_late_does_not_shorten_the_audit() {
    assert_eq!(
        audit_late_source(&create_corrected_ledger(), true).transaction_count,
        1
    );
}

/// Has no block at its first request for each height, which lasts longer than `STALL_TIMEOUT`.
struct LateSource {
    source: LedgerSource,
    requested_blocks: Mutex<HashSet<(ChainId, u64)>>,
}

const STALL_TIMEOUT: Duration = Duration::from_millis(1);

impl BlockSource for LateSource {
    fn name(&self) -> &str {
        "late"
    }

    fn fetch_tip_height(&self, chain: ChainId) -> Result<u64, ApiError> {
        self.source.fetch_tip_height(chain)
    }

    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        if self
            .requested_blocks
            .lock()
            .unwrap()
            .insert((chain, start_height))
        {
            std::thread::sleep(STALL_TIMEOUT);
            return Ok(None);
        }
        self.source.fetch_blocks(chain, start_height, wait)
    }
}

#[test]
fn a_chain_is_stale_only_if_no_source_extends_it_after_the_timeout() {
    let report = audit_late_source(&create_ledger(), false);
    assert!(report.is_ok(), "{report:?}");
}

fn audit_late_source(ledger: &TestLedger, covers_tips: bool) -> AuditReport {
    let source = LateSource {
        source: create_source(ledger),
        requested_blocks: Mutex::default(),
    };
    let options = AuditOptions {
        shards: &[],
        start_timestamp_ms: ledger.now_ms,
        covers_tips,
        get_time_ms: &|| ledger.now_ms,
        stall_timeout: STALL_TIMEOUT,
        report_progress: &|_, _| {},
    };
    let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
    audit_network(&committees, &[&source], &MemoryStore::default(), &options).unwrap()
}
