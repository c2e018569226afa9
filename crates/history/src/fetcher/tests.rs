//! The fetcher against modelled sources, in simulated time.

use super::*;

const EPOCH: Duration = Duration::from_secs(1);
const BLOCK_INTERVAL_MS: u64 = 100;
const LATENCY_MS: u64 = 20;

/// One chain with a block every [`BLOCK_INTERVAL_MS`], 10 nodes and one fallback source.
///
/// Each source has a kind: `.` is healthy, `x` refuses connections, `s` is silent, `!` sends invalid
/// data, and `l` learns each block 800 ms late.
struct Model {
    fetcher: BlockFetcher,
    kinds: Vec<u8>,
    now_ms: u64,
    height: u64,
    /// The chain stops at this height.
    last_height: u64,
    block_size: usize,
    /// The bytes per millisecond that all streams share.
    link_rate: u64,
    /// The same for one connection. A striped stream has 4.
    connection_rate: u64,
    /// The milliseconds in which a striped stream was open.
    striped_ms: u64,
    streams: BTreeMap<SourceId, ModelStream>,
    opened_sources: Vec<SourceId>,
    sent_byte_count: u64,
    max_age_ms: u64,
}

struct ModelStream {
    next_height: u64,
    open_time_ms: u64,
    bytes: StreamBytes,
    is_striped: bool,
}

impl Model {
    fn new(kinds: &str, first_index: usize) -> Self {
        Self {
            fetcher: BlockFetcher::new(Duration::ZERO, EPOCH, 10, vec![1], first_index),
            kinds: kinds.into(),
            now_ms: 0,
            height: 0,
            last_height: u64::MAX,
            block_size: 1000,
            link_rate: 1 << 20,
            connection_rate: 1 << 20,
            striped_ms: 0,
            streams: BTreeMap::new(),
            opened_sources: Vec::new(),
            sent_byte_count: 0,
            max_age_ms: 0,
        }
    }

    fn get_kind(&self, source: SourceId) -> u8 {
        match source {
            SourceId::Node(index) => self.kinds[index],
            SourceId::Fallback { .. } => self.kinds[10],
        }
    }

    fn get_source_height(&self, source: SourceId) -> u64 {
        let lag_ms = LATENCY_MS
            + if self.get_kind(source) == b'l' {
                800
            } else {
                0
            };
        (self.now_ms.saturating_sub(lag_ms) / BLOCK_INTERVAL_MS).min(self.last_height)
    }

    /// Runs for `duration_ms`, and returns the highest age of a block at its arrival.
    fn run_for(&mut self, duration_ms: u64) -> u64 {
        self.max_age_ms = 0;
        for _ in 0..duration_ms {
            let now = Duration::from_millis(self.now_ms);
            if now >= self.fetcher.deadline() {
                (self.fetcher)
                    .handle_timeout(now, |index| self.streams[&SourceId::Node(index)].bytes);
            }
            self.execute_commands();
            let sources = Vec::from_iter(self.streams.keys().copied());
            let download_count = self
                .streams
                .values()
                .filter(|stream| stream.bytes.pending_count > 0)
                .count();
            for source in sources {
                self.advance_stream(source, self.link_rate / download_count.max(1) as u64);
                self.execute_commands();
            }
            self.striped_ms += u64::from(self.streams.values().any(|stream| stream.is_striped));
            self.now_ms += 1;
        }
        self.max_age_ms
    }

    fn execute_commands(&mut self) {
        for command in self.fetcher.take_commands() {
            match command {
                FetchCommand::Close { source } => assert!(self.streams.remove(&source).is_some()),
                FetchCommand::Open {
                    source,
                    start_height,
                    is_striped,
                } => {
                    assert_eq!(start_height, self.height + 1);
                    self.opened_sources.push(source);
                    let stream = ModelStream {
                        next_height: start_height,
                        open_time_ms: self.now_ms,
                        bytes: StreamBytes::default(),
                        is_striped,
                    };
                    self.streams.insert(source, stream);
                }
            }
        }
    }

    fn advance_stream(&mut self, source: SourceId, byte_count: u64) {
        let (now, kind) = (Duration::from_millis(self.now_ms), self.get_kind(source));
        let source_height = self.get_source_height(source);
        let Some(stream) = self.streams.get_mut(&source) else {
            return;
        };
        if kind == b's' || self.now_ms < stream.open_time_ms + 2 * LATENCY_MS {
            return;
        } else if kind == b'x' {
            return self.fetcher.handle_end(now, source, StreamEnd::Failed);
        } else if stream.next_height > source_height {
            if let SourceId::Fallback { .. } = source {
                self.fetcher.handle_end(now, source, StreamEnd::Exhausted);
            }
            return;
        }
        let connection_count = if stream.is_striped { 4 } else { 1 };
        let byte_count = byte_count.min(self.connection_rate * connection_count);
        let byte_count = byte_count.min(self.block_size as u64 - stream.bytes.pending_count);
        self.sent_byte_count += byte_count;
        stream.bytes.total_count += byte_count;
        stream.bytes.pending_count =
            (stream.bytes.pending_count + byte_count) % self.block_size as u64;
        if stream.bytes.pending_count > 0 {
            return;
        }
        let height = stream.next_height;
        stream.next_height += 1;
        let age_ms = self.now_ms - height * BLOCK_INTERVAL_MS;
        let age = Duration::from_millis(age_ms);
        let segment = SegmentSummary {
            block_count: 1,
            age,
            max_block_size: self.block_size,
        };
        let Some(first_height) = self.fetcher.handle_segment(now, source, segment) else {
            return assert!(height <= self.height);
        };
        assert_eq!((first_height, height), (height, self.height + 1));
        if kind == b'!' {
            return self.fetcher.handle_end(now, source, StreamEnd::Invalid);
        }
        (self.height, self.max_age_ms) = (height, self.max_age_ms.max(age_ms));
        self.fetcher.handle_delivery(now, source, height, age);
    }
}

#[test]
fn a_healthy_chain_needs_one_stream() {
    let mut model = Model::new("...........", 0);
    assert_eq!(model.run_for(60_000), LATENCY_MS);
    assert_eq!((model.height, model.streams.len()), (599, 1));
    assert!(model.opened_sources.len() <= 2);
}

#[test]
fn any_three_faulty_nodes_delay_no_block_by_half_an_epoch() {
    for kinds in (0..27).map(|number| [1, 3, 9].map(|divisor| b"xs!"[number / divisor % 3])) {
        for first_index in 0..10 {
            let mut model = Model::new("..........x", first_index);
            model.run_for(1000);
            // The worst case is the current source and the two after it.
            let SourceId::Node(index) = *model.streams.keys().next().unwrap() else {
                panic!()
            };
            (0..3).for_each(|offset| model.kinds[(index + offset) % 10] = kinds[offset]);
            let max_age_ms = model.run_for(3000);
            assert!(
                max_age_ms < 500 && model.height == 39,
                "kinds={kinds:?} max_age_ms={max_age_ms}"
            );
        }
    }
}

#[test]
fn leaves_a_node_that_steadily_sends_old_blocks() {
    let mut model = Model::new("lxxxxxxxxxx", 9);
    model.run_for(3000);
    model.kinds[1..10].fill(b'.');
    model.run_for(1000);
    assert_eq!(model.run_for(3000), LATENCY_MS);
}

#[test]
fn asks_a_node_that_sends_invalid_data_once_in_30_epochs() {
    let mut model = Model::new("!xxxxxxxxxx", 9);
    model.run_for(65_000);
    let sources = model.opened_sources.iter();
    assert_eq!(
        (
            sources
                .filter(|&&source| source == SourceId::Node(0))
                .count(),
            model.height
        ),
        (3, 0)
    );
}

#[test]
fn asks_a_fallback_source_after_2_epochs_without_a_block() {
    for kinds in ["xxxxxxxxxx.", "ssssssssss."] {
        let mut model = Model::new(kinds, 0);
        model.last_height = 5;
        model.run_for(2000);
        assert_eq!(model.height, 0);
        model.run_for(100);
        assert_eq!(model.height, 5);
    }
}

#[test]
fn a_slow_link_carries_a_large_block_little_more_than_once() {
    let mut model = Model::new("...........", 0);
    (model.last_height, model.block_size, model.link_rate) = (1, 2 << 20, 100);
    while model.height == 0 {
        model.run_for(100);
    }
    let ratio = model.sent_byte_count as f64 / model.block_size as f64;
    assert!(ratio < 1.1, "ratio={ratio}");
}

/// The chain has 1,000 bytes in each millisecond, and the fetcher starts 20 epochs behind.
fn follow_backlog(link_rate: u64, connection_rate: u64) -> Model {
    let mut model = Model::new("...........", 0);
    (model.now_ms, model.block_size) = (20_000, 100_000);
    (model.link_rate, model.connection_rate) = (link_rate, connection_rate);
    model.kinds[10] = b'x';
    model.run_for(40_000);
    model
}

#[test]
fn a_backlog_arrives_on_several_connections_if_each_is_limited() {
    let max_age_ms = follow_backlog(1 << 20, 500).run_for(5000);
    assert!(max_age_ms < 500, "max_age_ms={max_age_ms}");
}

#[test]
fn a_backlog_on_a_limited_link_is_striped_only_for_short_trials() {
    let striped_ms = follow_backlog(1200, 1 << 20).striped_ms;
    assert!((1..8000).contains(&striped_ms), "striped_ms={striped_ms}");
}

#[test]
fn stripes_large_blocks_only_while_they_are_late_and_no_backlog() {
    let mut fetcher = BlockFetcher::new(Duration::ZERO, EPOCH, 1, Vec::new(), 0);
    fetcher.handle_timeout(Duration::ZERO, |_| StreamBytes::default());
    fetcher.take_commands();
    // The time and the age in milliseconds, the block size, and whether the stream is then reopened striped.
    let rows = [
        (1000, 100, 20_000, None),
        (2000, 900, 1000, None),
        (3000, 900, 20_000, Some(true)),
        (4000, 100, 20_000, None),
        (14_000, 100, 1000, Some(false)),
        (15_000, 900, 20_000, Some(true)),
        (16_000, 3100, 20_000, Some(false)),
        (17_000, 2000, 20_000, None),
        (18_000, 2300, 20_000, Some(true)),
    ];
    for (height, (now_ms, age_ms, max_block_size, expected)) in (1..).zip(rows) {
        let (source, [now, age]) = (
            SourceId::Node(0),
            [now_ms, age_ms].map(Duration::from_millis),
        );
        let segment = SegmentSummary {
            block_count: 1,
            age,
            max_block_size,
        };
        assert_eq!(fetcher.handle_segment(now, source, segment), Some(height));
        fetcher.handle_delivery(now, source, height, age);
        let expected = expected.map(|is_striped| FetchCommand::Open {
            source,
            start_height: height + 1,
            is_striped,
        });
        assert_eq!(
            fetcher.take_commands(),
            Vec::from_iter(expected),
            "now_ms={now_ms}"
        );
    }
}

/// A large block arrives every 200 ms, always from the first node and 1 s late. Further streams lose.
#[test]
fn overloaded_owner_opens_few_further_streams_and_no_stripes() {
    let count_connections = |is_overloaded| {
        let mut fetcher = BlockFetcher::new(Duration::ZERO, EPOCH, 10, Vec::new(), 9);
        fetcher.set_overloaded(is_overloaded);
        let (mut connection_count, source) = (0, SourceId::Node(0));
        let segment = SegmentSummary {
            block_count: 1,
            age: EPOCH,
            max_block_size: 1 << 16,
        };
        for time_ms in (0..20_000).step_by(10) {
            let now = Duration::from_millis(time_ms);
            if time_ms % 200 == 190 {
                let height = fetcher.handle_segment(now, source, segment).unwrap();
                let losers = Vec::from_iter(fetcher.list_open_nodes().skip(1));
                fetcher.handle_delivery(now, source, height, segment.age);
                for index in losers {
                    assert_eq!(
                        fetcher.handle_segment(now, SourceId::Node(index), segment),
                        None
                    );
                }
            } else if now >= fetcher.deadline() {
                fetcher.handle_timeout(now, |_| StreamBytes::default());
            }
            for command in fetcher.take_commands() {
                if let FetchCommand::Open { is_striped, .. } = command {
                    connection_count += if is_striped { 4 } else { 1 };
                }
            }
        }
        connection_count
    };
    let counts = [false, true].map(count_connections);
    assert!(counts[0] > 300 && counts[1] == 2, "counts={counts:?}");
}
