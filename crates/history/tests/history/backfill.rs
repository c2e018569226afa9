//! The background tasks, on a paused clock and with sources that a test controls.

use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use shardnote_history::{Environment, FrameSources, InsertError, run_backfill, run_maintenance};
use shardnote_ledger::testing::TestLedger;
use shardnote_protocol::block::{Block, Body};
use shardnote_protocol::certificate::{CertificateError, Segment};
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Correct,
    Empty,
    /// Sends one block after 1 s.
    Slow,
    AlteredBody,
    /// Sends valid blocks of other heights.
    Shifted,
}

struct Peers {
    /// The last one is a gateway.
    sources: Vec<Source>,
    copy: TestHistory,
    start_time: Instant,
    requests: Mutex<Vec<(usize, Range<u64>)>>,
}

impl Environment for Peers {
    fn now(&self) -> SystemTime {
        UNIX_EPOCH
            + Duration::from_millis(LEDGER.now_ms - PRUNING_AGE_MS)
            + self.start_time.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }

    async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        job()
    }
}

impl FrameSources for Peers {
    fn node_count(&self) -> usize {
        self.sources.len() - 1
    }

    fn gateway_count(&self) -> usize {
        1
    }

    async fn fetch_frame(&self, index: usize, heights: Range<u64>, _: u32) -> Vec<Segment<Block>> {
        self.requests.lock().unwrap().push((index, heights.clone()));
        let source = self.sources[index];
        sleep(Duration::from_millis(if source == Source::Slow {
            1000
        } else {
            20
        }))
        .await;
        let mut frame = self.copy.history.read_frame(match source {
            Source::Empty => 0..0,
            Source::Slow => heights.end - 1..heights.end,
            Source::Shifted => heights.start + 1..heights.end + 1,
            Source::Correct | Source::AlteredBody => heights,
        });
        if source == Source::AlteredBody {
            frame[0].blocks[0].body = Body::Shard(Default::default());
        }
        frame
    }
}

impl Peers {
    fn new(sources: &[Source]) -> Self {
        Self {
            sources: sources.to_vec(),
            copy: TestHistory::from_ledger(&LEDGER, SHARD),
            start_time: Instant::now(),
            requests: Mutex::default(),
        }
    }

    /// Runs the tasks of `copy` for 20 simulated seconds, and returns their requests.
    async fn run_tasks(&self, copy: &TestHistory) -> Vec<(usize, Range<u64>)> {
        copy.history.raise_head(&LEDGER.chains[&SHARD].state.header);
        let backfill = run_backfill(self, self, &copy.history, &copy.committees, 1);
        let tasks = futures::future::join(
            backfill,
            run_maintenance(self, &copy.history, &copy.committees, 1 << 20, 1),
        );
        timeout(Duration::from_secs(20), tasks).await.ok();
        std::mem::take(&mut self.requests.lock().unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn four_gaps_are_fetched_at_once_from_different_nodes_and_newest_first() {
    let copy = TestHistory::new(&LEDGER.network.genesis, SHARD);
    for height in [100, 200, 300, 400] {
        copy.append_blocks(&LEDGER, height..height + 1);
    }
    let requests = Peers::new(&[Source::Correct; 6]).run_tasks(&copy).await;
    let first_requests = requests[..4]
        .iter()
        .map(|(source, heights)| (*source, heights.start));
    assert_eq!(
        Vec::from_iter(first_requests),
        [(0, 401), (1, 301), (2, 201), (3, 101)]
    );
    assert!(
        requests.iter().all(|(source, _)| *source < 5),
        "the gateway was asked"
    );
    assert_eq!(copy.list_extensions(), ["whole", "whole", "log"]);
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

#[tokio::test(start_paused = true)]
async fn each_faulty_source_is_asked_once() {
    use Source::*;
    let copy = TestHistory::new(&LEDGER.network.genesis, SHARD);
    let peers = Peers::new(&[Slow, AlteredBody, Shifted, Empty, Correct, Empty]);
    let requests = peers.run_tasks(&copy).await;
    assert_eq!(
        requests.iter().filter(|(source, _)| *source != 4).count(),
        4
    );
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_latent_damage_and_a_gateway_supplies_what_no_node_has() {
    let copy = TestHistory::from_ledger(&LEDGER, SHARD);
    copy.rewrite_ranges(0).unwrap();
    copy.files
        .modify_files(|_, contents| contents[512..1024].fill(0));
    Peers::new(&[Source::Empty, Source::Correct])
        .run_tasks(&copy)
        .await;
    let coverage = copy.history.coverage();
    assert_eq!(
        (coverage.missing_height_count, coverage.damaged_frame_total),
        (0, 3)
    );
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

/// Seven replaced keys can certify other old blocks, which only the hash chain from the head exposes.
#[tokio::test(start_paused = true)]
async fn certified_blocks_that_are_no_ancestors_of_the_head_are_refused_or_replaced() {
    let mut fork = TestLedger::new(LEDGER.network.clone());
    fork.now_ms += 1;
    run_epochs(&mut fork, 30, &[]);
    let copy = TestHistory::new(&LEDGER.network.genesis, SHARD);
    copy.append_blocks(&LEDGER, 30..40);
    let insert_fork = |heights: Range<u64>| {
        let blocks = &fork.chains[&SHARD].blocks[heights.start as usize..heights.end as usize];
        let frame = vec![fork.network.certify_blocks(blocks.to_vec())];
        copy.history
            .insert_frame(heights, frame, &copy.committees, 0)
    };
    let expected_error = InsertError::from(CertificateError::BrokenLink { height: 30 });
    assert_eq!(insert_fork(20..30), Err(expected_error));
    assert_eq!([insert_fork(10..20), insert_fork(1..10)], [Ok(10), Ok(9)]);
    Peers::new(&[Source::Correct; 2]).run_tasks(&copy).await;
    assert!(copy.read_blocks() == list_whole_blocks(SHARD));
}

/// Rule PRUNE-2.
#[test]
fn a_clock_that_is_ahead_admits_no_young_pruned_block() {
    let copy = TestHistory::new(&LEDGER.network.genesis, SHARD);
    copy.append_blocks(&LEDGER, 10..20);
    let frame = vec![
        LEDGER
            .network
            .certify_blocks(LEDGER.prune_chain(SHARD)[1..10].to_vec()),
    ];
    let result = copy
        .history
        .insert_frame(1..10, frame, &copy.committees, u64::MAX);
    assert!(matches!(
        result,
        Err(InsertError::Certificate(
            CertificateError::PrunedTooEarly { .. }
        ))
    ));
}
