//! A ledger with payments, and histories of its chains.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use rand::{SeedableRng, rngs::StdRng};
use shardnote_history::{History, HistoryFiles, HistoryOptions, MemoryFiles, SEGMENT_LIMIT};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::block::Block;
use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::pruning::PRUNING_AGE_EPOCHS;
use shardnote_protocol::testing::TestNetwork;

pub const SHARD: ChainId = ChainId::Shard(ShardId(0));
pub const ZONE: ChainId = ChainId::Zone(ZoneId(0));
pub const RANGE_SIZE: u64 = 300;
pub const PRUNING_AGE_MS: u64 = PRUNING_AGE_EPOCHS * 1000;

/// Two ranges of every chain are complete and two days older than its head.
pub static LEDGER: LazyLock<TestLedger> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 2, 1));
    run_epochs(&mut ledger, 2 * RANGE_SIZE + 256, &[]);
    ledger.now_ms += PRUNING_AGE_MS;
    ledger.advance_epoch(&[]);
    ledger
});

/// Shard 0 has a payment in every 50th epoch.
pub fn run_epochs(ledger: &mut TestLedger, epoch_count: u64, cut_off_chains: &[ChainId]) {
    let mut rng = StdRng::seed_from_u64(ledger.now_ms);
    for epoch in 0..epoch_count {
        if epoch % 50 == 1 {
            let shield = ledger.generate_transaction(ShardId(0), Some(1000), &mut rng);
            ledger
                .save_transactions(ShardId(0), &[Arc::new(shield)])
                .unwrap();
        }
        ledger.now_ms += epoch * epoch % 61;
        ledger.advance_epoch(cut_off_chains);
    }
}

pub struct TestHistory {
    pub files: Arc<MemoryFiles>,
    pub history: Arc<History>,
    pub committees: CommitteeTracker,
    pub options: HistoryOptions,
}

impl TestHistory {
    pub fn new(genesis: &Arc<Genesis>, chain: ChainId) -> Self {
        let options = HistoryOptions {
            min_active_epoch_count: 200,
            ..HistoryOptions::new(NonZeroU32::new(RANGE_SIZE as u32))
        };
        let files = Arc::new(MemoryFiles::default());
        Self {
            history: History::open(files.clone(), genesis.clone(), chain, options).unwrap(),
            committees: CommitteeTracker::new(genesis.clone(), &[]),
            files,
            options,
        }
    }

    /// Returns the synced log files of all blocks of `chain`.
    pub fn from_ledger(ledger: &TestLedger, chain: ChainId) -> Self {
        let copy = Self::new(&ledger.network.genesis, chain);
        copy.append_blocks(ledger, 1..ledger.chains[&chain].blocks.len());
        copy.history.sync().unwrap();
        copy
    }

    /// Stores the blocks at `heights` with a certificate for every seventh one.
    pub fn append_blocks(&self, ledger: &TestLedger, heights: Range<usize>) {
        for blocks in ledger.chains[&self.history.chain()].blocks[heights].chunks(7) {
            let segment = ledger.network.certify_blocks(blocks.to_vec());
            self.history.append_segments(&[segment]).unwrap();
        }
    }

    pub fn reopen(&mut self) {
        let (genesis, chain) = (self.committees.genesis().clone(), self.history.chain());
        self.history = History::open(self.files.clone(), genesis, chain, self.options).unwrap();
    }

    /// Returns the verified blocks from height 1 up to the first gap.
    pub fn read_blocks(&self) -> Vec<Block> {
        let mut blocks = Vec::new();
        while let height = blocks.len() as u64 + 1
            && let Some(segment) = self.history.read_segment(height, SEGMENT_LIMIT)
        {
            let segment =
                segment.verify_history(&self.committees, self.history.chain(), height, u64::MAX);
            blocks.extend(segment.unwrap().into_inner().blocks);
        }
        blocks
    }

    /// Returns the extension of each file that holds or marks a range, by height.
    pub fn list_extensions(&self) -> Vec<String> {
        let names = self.files.list_names().unwrap().into_iter();
        let names = names.filter(|name| name.starts_with('0'));
        names
            .map(|name| name.split_once('.').unwrap().1.to_owned())
            .collect()
    }

    /// Changes the non-empty file at `file_index`.
    pub fn modify_file(&self, file_index: usize, mut modify: impl FnMut(&mut Vec<u8>)) {
        let mut index = 0;
        self.files.modify_files(|_, contents| {
            if index == file_index {
                modify(contents);
            }
            index += 1;
        });
        assert!(
            file_index < index,
            "there is no file at file_index={file_index}"
        );
    }

    pub fn rewrite_ranges(&self, now_ms: u64) -> std::io::Result<usize> {
        self.history.rewrite_ranges(&self.committees, now_ms)
    }

    pub fn scrub_files(&self) {
        self.history.scrub_heights(1..u64::MAX);
    }
}

pub fn list_whole_blocks(chain: ChainId) -> &'static [Block] {
    &LEDGER.chains[&chain].blocks[1..]
}
