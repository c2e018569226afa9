//! Audits of a network that has added a shard.

use shardnote_protocol::{
    configuration::Configuration,
    genesis::{Genesis, GenesisParameters},
};

use super::*;

/// Serves the first blocks of one chain late, so that the other chains' audits get ahead.
struct DelayingSource {
    source: LedgerSource,
    delayed_chain: ChainId,
}

impl BlockSource for DelayingSource {
    fn name(&self) -> &str {
        "delaying"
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
        if (chain, start_height) == (self.delayed_chain, 1) {
            std::thread::sleep(Duration::from_secs(1));
        }
        self.source.fetch_blocks(chain, start_height, wait)
    }
}

/// Audits `ledger` with a network file that has `known_configurations`.
fn audit_with_delay(
    ledger: &TestLedger,
    delayed_chain: ChainId,
    known_configurations: &[Configuration],
    store: &MemoryStore,
) -> Result<AuditReport, AuditError> {
    let genesis = Genesis::try_from(GenesisParameters::clone(&ledger.network.genesis)).unwrap();
    genesis
        .restore_configurations(known_configurations)
        .unwrap();
    let committees = CommitteeTracker::new(Arc::new(genesis), &[]);
    let source = DelayingSource {
        source: create_source(ledger),
        delayed_chain,
    };
    let now_ms = ledger.now_ms;
    let options = AuditOptions {
        shards: &[],
        start_timestamp_ms: now_ms,
        covers_tips: true,
        get_time_ms: &|| now_ms,
        stall_timeout: Duration::from_secs(120),
        report_progress: &|_, _| {},
    };
    audit_network(&committees, &[&source], store, &options)
}

/// The root records another configuration with the number of an undone one, which the network file has
/// or which the audit has verified. The zones reach the new one before the delayed root.
#[test]
fn reports_no_violation_after_a_restore_has_undone_a_known_configuration() {
    let (mut ledger, mut abandoned) = (create_ledger(), create_ledger());
    let undone = abandoned.network.propose_growth(&[0]);
    abandoned.record_configuration(&undone).unwrap();
    let signed = ledger.create_record(ChainId::Root, 1);
    for shard in [SHARD, ShardId(1)] {
        (ledger.accept_record(ChainId::Shard(shard), &signed)).unwrap();
    }
    ledger.apply_record(&signed.record).unwrap();
    let approved = ledger.network.propose_growth(&[1]);
    ledger.record_configuration(&approved).unwrap();
    (0..6).for_each(|_| ledger.advance_epoch(&[]));

    for is_in_file in [true, false] {
        let store = MemoryStore::default();
        let file = Vec::from_iter(is_in_file.then(|| undone.configuration.clone()));
        if !is_in_file {
            let report = audit_with_delay(&abandoned, ZONE, &[], &store).unwrap();
            assert_eq!(report.violations, []);
        }
        // With the same file, a second start finds the conflict in its store.
        for _ in 0..1 + usize::from(is_in_file) {
            let result = audit_with_delay(&ledger, ChainId::Root, &file, &store);
            let is_undone = matches!(result, Err(AuditError::UndoneConfiguration { number: 1 }));
            assert!(is_undone, "is_in_file={is_in_file} result={result:?}");
        }
        let report = audit_with_delay(&ledger, ChainId::Root, &[], &store).unwrap();
        assert!(report.is_ok() && report.chains.len() == 6, "{report:?}");
    }
}

#[test]
fn passes_whichever_chain_reaches_the_growth_last() {
    let mut ledger = create_ledger();
    let approved = ledger.network.propose_growth(&[0]);
    ledger.record_configuration(&approved).unwrap();
    (0..6).for_each(|_| ledger.advance_epoch(&[]));
    for delayed_chain in [ZONE, ChainId::Shard(ShardId(2)), ChainId::Root] {
        let store = MemoryStore::default();
        let report = audit_with_delay(&ledger, delayed_chain, &[], &store).unwrap();
        assert_eq!(report.violations, [], "delayed_chain={delayed_chain}");
        assert_eq!(report.chains.len(), 6, "delayed_chain={delayed_chain}");
        assert!(report.stale_chains.is_empty(), "{report:?}");
    }
}
