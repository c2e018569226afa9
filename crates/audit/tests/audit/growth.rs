//! Audits of a network that has added a shard.

use shardnote_protocol::genesis::GenesisParameters;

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

#[test]
fn passes_whichever_chain_reaches_the_growth_last() {
    let mut ledger = create_ledger();
    let approved = ledger.network.propose_growth(&[0]);
    ledger.record_configuration(&approved).unwrap();
    (0..6).for_each(|_| ledger.advance_epoch(&[]));
    for delayed_chain in [ZONE, ChainId::Shard(ShardId(2)), ChainId::Root] {
        let original = GenesisParameters::clone(&ledger.network.genesis);
        let committees = CommitteeTracker::new(Arc::new(original.try_into().unwrap()), &[]);
        let source = DelayingSource {
            source: create_source(&ledger),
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
        let report =
            audit_network(&committees, &[&source], &MemoryStore::default(), &options).unwrap();
        assert_eq!(report.violations, [], "delayed_chain={delayed_chain}");
        assert_eq!(report.chains.len(), 6, "delayed_chain={delayed_chain}");
        assert!(report.stale_chains.is_empty(), "{report:?}");
    }
}
