//! Audits that resume from their store, and audits that follow the chains.

use std::{ops::ControlFlow, sync::RwLock, time::Instant};

use shardnote_audit::follow_network;
use shardnote_store::{StoreReader, Table};

use super::*;

/// Only ends a test that would otherwise hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

fn resume_audit(ledger: &TestLedger, store: &MemoryStore) -> AuditReport {
    audit_into_store(&[&create_source(ledger)], ledger.now_ms, &[], store).unwrap()
}

fn pay_and_settle(ledger: &mut TestLedger, nonce: u64, amount: u64) {
    let transfer = build_transfer(ledger, nonce, amount);
    save_transaction(ledger, transfer);
    ledger.advance_epoch(&[]);
}

#[test]
fn resumes_without_the_verified_blocks_and_keeps_their_nullifiers() {
    let (mut ledger, store) = (create_settled_ledger(), MemoryStore::default());
    assert_eq!(resume_audit(&ledger, &store).new_transaction_count, 2);
    let double_spend = spend_again(ledger.clone());
    for _ in 0..2 {
        assert_violation(&resume_audit(&double_spend, &store), CHAIN, "NULL-2");
    }

    let store = MemoryStore::default();
    resume_audit(&ledger, &store);
    pay_and_settle(&mut ledger, 2, 30);
    let expected = audit_ledger(&ledger);
    // An audit that downloaded this block again would be stale.
    ledger.chains.get_mut(&CHAIN).unwrap().blocks[2].body = Body::Shard(Default::default());
    let report = resume_audit(&ledger, &store);
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(
        (report.transaction_count, report.new_transaction_count),
        (3, 1)
    );
    assert_eq!(
        (report.chains, report.clear_total),
        (expected.chains, expected.clear_total)
    );
}

#[test]
fn keeps_a_conflict_and_deletes_the_citations_that_agree() {
    let (mut ledger, store) = (create_settled_ledger(), MemoryStore::default());
    let entry_counts = [(); 2].map(|()| {
        (0..5).for_each(|_| ledger.advance_epoch(&[]));
        assert!(resume_audit(&ledger, &store).is_ok());
        store.iterate_table(Table::Headers).count()
    });
    assert_eq!(entry_counts[0], entry_counts[1]);

    // The audit has deleted the digests of height 1.
    let ledger = invent_batch(ledger, 1);
    for _ in 0..2 {
        assert_violation(
            &resume_audit(&ledger, &store),
            ZONE,
            "height=1 of chain=shard-0",
        );
    }
}

#[test]
fn refuses_the_store_of_another_network_or_other_shards() {
    let (ledger, store) = (create_ledger(), MemoryStore::default());
    let audit_shards = |ledger: &TestLedger, shards: &[ShardId]| {
        audit_into_store(&[&create_source(ledger)], ledger.now_ms + 1, shards, &store)
    };
    assert!(matches!(
        audit_shards(&ledger, &[ShardId(9)]),
        Err(AuditError::UnknownShard { .. })
    ));
    audit_shards(&ledger, &[SHARD]).unwrap();
    assert!(matches!(
        audit_shards(&ledger, &[]),
        Err(AuditError::OtherShards { .. })
    ));
    let other = TestLedger::new(load_keys().create_network(2, 2, 2));
    assert!(matches!(
        audit_shards(&other, &[SHARD]),
        Err(AuditError::OtherNetwork { .. })
    ));
}

/// Rule RESTART-2: the abandoned payment is neither counted nor a violation.
#[test]
fn restarts_after_a_record_has_abandoned_a_verified_block() {
    let mut ledger = create_ledger();
    let (mut abandoned, store) = (ledger.clone(), MemoryStore::default());
    let transfer = build_transfer(&abandoned, 0, 30);
    save_transaction(&mut abandoned, transfer);
    assert_eq!(resume_audit(&abandoned, &store).transaction_count, 1);

    let signed = ledger.create_record(CHAIN, 1);
    ledger.accept_record(ZONE, &signed).unwrap();
    ledger.apply_record(&signed.record).unwrap();
    ledger.advance_epoch(&[]);
    let report = resume_audit(&ledger, &store);
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(
        (report.transaction_count, list_records(report)),
        (0, vec![signed.record])
    );
}

/// Returns `base` after a restore at the time of `abandoned`, and after `epoch_count` further epochs.
fn restore_ledger(
    base: &TestLedger,
    abandoned: &TestLedger,
    nonce: u64,
    epoch_count: u64,
) -> TestLedger {
    let mut ledger = base.clone();
    ledger.now_ms = abandoned.now_ms;
    ledger.restore_chains(nonce);
    (0..epoch_count).for_each(|_| ledger.advance_epoch(&[]));
    ledger
}

fn has_tips(report: &AuditReport, ledger: &TestLedger) -> bool {
    let mut chains = report.chains.iter();
    report.is_ok()
        && chains.all(|chain| chain.height == ledger.chains[&chain.chain].state.header.height)
}

/// Rule RESTART-4: each restored branch is shorter or longer than the verified one, and has its first views.
#[test]
fn resumes_after_each_of_several_restores_beside_a_source_with_the_abandoned_branch() {
    let (base, store) = (create_ledger(), MemoryStore::default());
    let mut ledger = base.clone();
    (0..6).for_each(|_| ledger.advance_epoch(&[]));
    assert!(resume_audit(&ledger, &store).is_ok());
    for (nonce, epoch_count) in (1..).zip([3, 1, 5]) {
        let stale = create_source(&ledger);
        ledger = restore_ledger(&base, &ledger, nonce, epoch_count);
        let sources = [&create_source(&ledger), &stale];
        let report = audit_into_store(&sources, ledger.now_ms, &[], &store).unwrap();
        assert!(
            has_tips(&report, &ledger),
            "nonce={nonce} report={report:?}"
        );
        assert!(
            list_records(report)
                .iter()
                .all(|record| record.nonces[0] == nonce)
        );
    }
}

#[test]
fn a_follower_restarts_after_a_restore_whose_branch_is_shorter() {
    let base = create_ledger();
    let ledger = restore_ledger(&base, &base, 1, 4);
    let next_ledger = restore_ledger(&base, &ledger, 2, 1);
    let report = follow_change(&ledger, &next_ledger, |report| {
        has_tips(report, &next_ledger)
    });
    let nonces = list_records(report)
        .into_iter()
        .map(|record| record.nonces[0]);
    assert!(nonces.eq([2; 5]));
}

/// A source whose ledger the test replaces.
struct LiveSource(RwLock<LedgerSource>);

impl BlockSource for LiveSource {
    fn name(&self) -> &str {
        "live"
    }

    fn fetch_tip_height(&self, chain: ChainId) -> Result<u64, ApiError> {
        self.0.read().unwrap().fetch_tip_height(chain)
    }

    fn fetch_blocks(
        &self,
        chain: ChainId,
        start_height: u64,
        wait: Duration,
    ) -> Result<Option<Segment<Block>>, ApiError> {
        (self.0.read().unwrap()).fetch_blocks(chain, start_height, wait)
    }
}

/// Follows `ledger` beside a source that withholds its new blocks. Once the audit is at the tips, the
/// ledger becomes `next_ledger`. Returns the first report that `is_expected`.
fn follow_change(
    ledger: &TestLedger,
    next_ledger: &TestLedger,
    is_expected: impl Fn(&AuditReport) -> bool,
) -> AuditReport {
    let (live, now_ms) = (
        LiveSource(RwLock::new(create_source(ledger))),
        AtomicU64::new(ledger.now_ms),
    );
    let options = AuditOptions {
        shards: &[],
        start_timestamp_ms: ledger.now_ms,
        covers_tips: true,
        get_time_ms: &|| now_ms.load(Ordering::Relaxed),
        stall_timeout: Duration::from_secs(15),
        report_progress: &|_, _| {},
    };
    let (start_time, mut change_time) = (Instant::now(), None);
    let mut observe_report = |report: &AuditReport| {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "{report:?}");
        let is_at_tips = (report.chains.iter())
            .all(|chain| chain.height == ledger.chains[&chain.chain].state.header.height);
        if change_time.is_none() && is_at_tips {
            assert!(report.is_ok(), "{report:?}");
            *live.0.write().unwrap() = create_source(next_ledger);
            now_ms.store(next_ledger.now_ms, Ordering::Relaxed);
            change_time = Some(Instant::now());
        }
        match change_time.filter(|_| is_expected(report)) {
            Some(time) => {
                println!("found after {:?}", time.elapsed());
                ControlFlow::Break(())
            }
            None => ControlFlow::Continue(()),
        }
    };
    let committees = CommitteeTracker::new(ledger.network.genesis.clone(), &[]);
    let (sources, store) = (
        [&live as &dyn BlockSource, &create_source(ledger)],
        MemoryStore::default(),
    );
    follow_network(&committees, &sources, &store, &options, &mut observe_report).unwrap()
}

#[test]
fn a_follower_names_the_chain_of_a_forged_proof_a_double_spend_or_an_invented_batch() {
    let ledger = create_settled_ledger();
    let mut forged = ledger.clone();
    let transaction = forged.generate_transaction(SHARD, None, &mut ChaCha20Rng::seed_from_u64(1));
    save_transaction(&mut forged, transaction);
    for (next_ledger, chain, cause) in [
        (forged, CHAIN, "TX-5"),
        (spend_again(ledger.clone()), CHAIN, "NULL-2"),
        (
            invent_batch(ledger.clone(), 1000),
            ZONE,
            "height=1000 of chain=shard-0",
        ),
    ] {
        let report = follow_change(&ledger, &next_ledger, |report| {
            !report.violations.is_empty()
        });
        assert_violation(&report, chain, cause);
    }
}

#[test]
fn a_follower_verifies_new_blocks_and_names_the_chain_that_stalls() {
    let ledger = create_ledger();
    let mut next_ledger = ledger.clone();
    pay_and_settle(&mut next_ledger, 0, 30);
    next_ledger.now_ms += 20_000;
    next_ledger.advance_epoch(&[ZONE]);
    let report = follow_change(
        &ledger,
        &next_ledger,
        |report| matches!(&report.stale_chains[..], [stale] if stale.chain == ZONE && stale.cause.contains("live: no later block")),
    );
    assert_eq!(
        (report.new_transaction_count, report.violations),
        (1, vec![])
    );
}
