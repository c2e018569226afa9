//! Retrieval from synthetic ledgers: completeness, integrity, privacy and limits.

use std::{collections::BTreeSet, num::NonZeroU8};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardnote_pir::{
    DirectoryStorage, GATEWAY_COUNT, Geometry, LeafRange, MemoryStorage, OwnTransaction, Query,
    Retrieval, RetrievalError, Retrieved, Share, TableError, TableKind, Tables, WatchList,
    WatchedKey,
    testing::{Commitments, SyntheticLedger},
};
use shardnote_protocol::{
    encoding::{decode, encode},
    poseidon::Domain,
    request::{TAG_PERIOD_MS, TagKey},
    tag::LookupKey,
    tree::Frontier,
};

/// 16 leaves to a page and 64 to a generation.
const GEOMETRY: Geometry = Geometry {
    page_depth: 2,
    generation_page_count: 4,
};
const KEY: TagKey = TagKey([7; 16]);
const ANCHOR_WINDOW_MS: u64 = 120_000;

type Queries = [Query; GATEWAY_COUNT];
type Answers = [Vec<u8>; GATEWAY_COUNT];

struct Fixture {
    ledger: SyntheticLedger,
    rng: ChaCha8Rng,
    now_ms: u64,
}

fn build_watch_list(key: TagKey) -> WatchList {
    WatchList {
        keys: vec![WatchedKey {
            key,
            last_period: u64::MAX,
        }],
        anchor_window_ms: ANCHOR_WINDOW_MS,
        periods: 0..100,
        ..WatchList::default()
    }
}

fn count_outputs(retrieved: &Retrieved, tags: &[LookupKey]) -> usize {
    let outputs = retrieved.slices.iter().flat_map(|slice| &slice.outputs);
    outputs
        .filter(|output| tags.iter().any(|tag| tag == output.tag.as_bytes()))
        .count()
}

/// Tells whether `retrieved` holds `transaction`, and asserts that it does not hold only a part.
fn has_transaction(retrieved: &Retrieved, transaction: &OwnTransaction) -> bool {
    let outputs = retrieved.slices.iter().flat_map(|slice| &slice.outputs);
    let output_count = outputs
        .filter(|output| transaction.commitments.contains(&output.commitment))
        .count();
    assert!(
        [0, 16].contains(&output_count),
        "output_count={output_count}"
    );
    output_count > 0
}

/// Carries the state of `retrieved` to the next retrieval, as a wallet's store does.
fn update_watch_list(watch_list: &mut WatchList, retrieved: &Retrieved) {
    watch_list.known_tags.extend(&retrieved.found_tags);
    watch_list.backlog = decode(&encode(&retrieved.backlog)).unwrap();
    for transaction in &mut watch_list.own_transactions {
        transaction.backlog_start = retrieved.own_backlog_starts.get(&transaction.tag).copied();
    }
}

impl Fixture {
    fn new(seed: u64) -> Self {
        Self::with_tables(
            seed,
            Tables::open(GEOMETRY, MemoryStorage::default()).unwrap(),
        )
    }

    fn with_tables(seed: u64, tables: Tables) -> Self {
        Self {
            ledger: SyntheticLedger::new(tables),
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_ms: TAG_PERIOD_MS / 2,
        }
    }

    fn append_batch(&mut self, output_count: usize, tags: &[LookupKey]) {
        let commitments = Commitments::generate(output_count, &mut self.rng);
        let batch = commitments.create_batch(self.now_ms, tags, &mut self.rng);
        self.ledger.append_batches(vec![batch]);
    }

    /// Appends a batch of 60 outputs. The 16 from `start` are a transaction, and the one at
    /// `tag_index` of those has `tag`.
    fn append_own_transaction(
        &mut self,
        tag: LookupKey,
        start: usize,
        tag_index: usize,
    ) -> OwnTransaction {
        let commitments = Commitments::generate(60, &mut self.rng);
        let mut tags: Vec<LookupKey> = (start + tag_index + 1..60)
            .map(|_| self.rng.random())
            .collect();
        tags.push(tag);
        let batch = commitments.create_batch(self.now_ms, &tags, &mut self.rng);
        self.ledger.append_batches(vec![batch]);
        OwnTransaction {
            tag,
            backlog_start: None,
            commitments: commitments.values()[start..start + 16].to_vec(),
        }
    }

    /// Appends batches of mixed sizes that pay other members.
    fn append_noise(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            let output_count = [2, 2, 4, 18, 90][self.rng.random_range(0..5)];
            self.append_batch(output_count, &[]);
        }
    }

    fn pay_tag(&mut self, tag: LookupKey) {
        let output_count = [2, 50][self.rng.random_range(0..2)];
        self.append_batch(output_count, &[tag]);
    }

    /// `intercept` sees each round, and may change its answers.
    fn retrieve_with(
        &mut self,
        start: &Frontier,
        watch_list: WatchList,
        intercept: impl FnMut(&Queries, &mut Answers),
    ) -> Result<Retrieved, RetrievalError> {
        self.run_retrieval(self.ledger.start_retrieval(start, watch_list)?, intercept)
    }

    /// Starts a retrieval from `start` for a wallet that has already covered the leaves to `cursor`.
    fn resume_retrieval(
        &self,
        start: &Frontier,
        cursor: &Frontier,
        watch_list: &WatchList,
    ) -> Retrieval {
        let ledger = &self.ledger;
        let manifest = (*cursor != ledger.frontier).then(|| {
            ledger
                .tables
                .build_manifest(ledger.get_range(cursor))
                .unwrap()
        });
        let retrieval = ledger.start_retrieval(start, watch_list.clone()).unwrap();
        retrieval
            .with_cursor(manifest, cursor, &ledger.frontier)
            .unwrap()
    }

    /// Pays `KEY` 40 times in different rows: 11 payers repeat counter 0, and one pays 30 times.
    fn pay_burst(&mut self) -> Vec<LookupKey> {
        let tags: Vec<_> = (0..30)
            .map(|counter| KEY.derive_lookup_key(&Default::default(), 0, counter))
            .collect();
        for &tag in [tags[0]; 10].iter().chain(&tags) {
            self.append_batch(40, &[tag]);
        }
        tags
    }

    fn run_retrieval(
        &mut self,
        mut retrieval: Retrieval,
        mut intercept: impl FnMut(&Queries, &mut Answers),
    ) -> Result<Retrieved, RetrievalError> {
        while let Some(queries) = retrieval.create_queries(&mut self.rng) {
            let answers = self.ledger.tables.answer_queries(&queries).into_iter();
            let mut answers = answers
                .map(Result::unwrap)
                .collect::<Vec<_>>()
                .try_into()
                .unwrap();
            intercept(&queries, &mut answers);
            retrieval.apply_answers(&answers)?;
        }
        retrieval.finish()
    }

    fn retrieve(&mut self, start: &Frontier, watch_list: WatchList) -> Retrieved {
        self.retrieve_with(start, watch_list, |_, _| {}).unwrap()
    }
}

#[test]
fn finds_each_payment_once_and_keeps_every_path_valid() {
    let mut fixture = Fixture::new(1);
    let (mut watch_list, mut groups) = (build_watch_list(KEY), std::collections::BTreeMap::new());
    let (mut leaves, mut tags) = (Vec::new(), Vec::new());
    // The ranges end within, at and after the boundaries of pages, generations and windows.
    for noise_count in [0, 3, 10, 0, 46, 0, 62, 5, 300, 14] {
        let start = fixture.ledger.frontier.clone();
        fixture.append_noise(noise_count / 2);
        tags.push(KEY.derive_lookup_key(&Default::default(), 0, tags.len() as u64));
        fixture.pay_tag(tags[tags.len() - 1]);
        fixture.append_noise(noise_count - noise_count / 2);
        let retrieved = fixture.retrieve(&start, watch_list.clone());
        assert_eq!(count_outputs(&retrieved, &tags), 1);
        assert!(retrieved.backlog.is_none());
        for slice in &retrieved.slices {
            for (index, output) in slice.outputs.iter().enumerate() {
                let root = (slice.get_batch_path(index))
                    .compute_root(Domain::BatchNode, output.commitment);
                assert_eq!(root, slice.leaf.batch_root);
            }
            leaves.push((slice.position, slice.leaf.compute_hash()));
        }
        watch_list.known_tags.extend(retrieved.found_tags);
        groups.extend(retrieved.groups);
        let frontier = &fixture.ledger.frontier;
        for &(position, leaf) in &leaves {
            let path = frontier.compute_path(position, |id| groups.get(&id).copied());
            assert_eq!(
                path.unwrap().compute_root(Domain::TreeNode, leaf),
                frontier.compute_root()
            );
        }
    }
}

/// Rule TAG-1: the period is that of the anchor, and the batch may be in the next one.
#[test]
fn finds_payments_around_period_boundary_and_after_late_seal() {
    let mut fixture = Fixture::new(2);
    for (now_ms, period) in [
        (5 * TAG_PERIOD_MS + ANCHOR_WINDOW_MS - 1, 4),
        (5 * TAG_PERIOD_MS, 5),
        (2 * TAG_PERIOD_MS + 1000, 2),
    ] {
        let (start, tag) = (
            fixture.ledger.frontier.clone(),
            KEY.derive_lookup_key(&Default::default(), period, 0),
        );
        fixture.now_ms = now_ms;
        fixture.pay_tag(tag);
        fixture.now_ms = 5 * TAG_PERIOD_MS + TAG_PERIOD_MS / 2;
        fixture.append_noise(20);
        let retrieved = fixture.retrieve(&start, build_watch_list(KEY));
        assert_eq!(count_outputs(&retrieved, &[tag]), 1);
    }
}

#[test]
fn finds_month_of_daily_payments_within_fixed_schedule() {
    let mut fixture = Fixture::new(3);
    let tags: Vec<_> = (0..31)
        .map(|period| KEY.derive_lookup_key(&Default::default(), period, 0))
        .collect();
    for &tag in &tags {
        fixture.pay_tag(tag);
        fixture.append_noise(50);
        fixture.now_ms += TAG_PERIOD_MS;
    }
    let retrieved = fixture.retrieve(&Frontier::default(), build_watch_list(KEY));
    assert_eq!(
        (
            count_outputs(&retrieved, &tags),
            retrieved.backlog.is_some()
        ),
        (31, false)
    );
}

/// Rule LIGHT-4: the ledger grows across pages and a generation while the backlog shrinks.
#[test]
fn retrieves_backlog_in_later_slots_and_reports_it_until_then() {
    let mut fixture = Fixture::new(4);
    fixture.append_noise(35);
    let start = fixture.ledger.frontier.clone();
    let tags = fixture.pay_burst();
    let (mut cursor, mut watch_list) = (start.clone(), build_watch_list(KEY));
    let (mut positions, mut sync_count) = (BTreeSet::new(), 0);
    while sync_count == 0 || watch_list.backlog.is_some() {
        sync_count += 1;
        assert!(sync_count <= 30, "found_count={}", positions.len());
        let retrieval = fixture.resume_retrieval(&start, &cursor, &watch_list);
        let retrieved = fixture.run_retrieval(retrieval, |_, _| {}).unwrap();
        update_watch_list(&mut watch_list, &retrieved);
        let slices = (retrieved.slices.iter()).filter(|slice| {
            (slice.outputs.iter()).any(|output| tags.iter().any(|tag| tag == output.tag.as_bytes()))
        });
        positions.extend(slices.map(|slice| slice.position));
        cursor = fixture.ledger.frontier.clone();
        fixture.append_noise(if sync_count <= 8 { 7 } else { 0 });
    }
    assert_eq!(positions.len(), 40);
}

#[test]
fn retrieves_burst_at_once_with_larger_scale() {
    let mut fixture = Fixture::new(4);
    let tags = fixture.pay_burst();
    let retrieval = (fixture.ledger).start_retrieval(&Frontier::default(), build_watch_list(KEY));
    let retrieval = retrieval.unwrap().with_scale(NonZeroU8::new(7).unwrap());
    let retrieved = fixture.run_retrieval(retrieval, |_, _| {}).unwrap();
    assert_eq!(count_outputs(&retrieved, &tags), 40);
    assert!(retrieved.backlog.is_none());
}

/// Rule LIGHT-4. Others have repeated the tag `[2; 16]`.
#[test]
fn finds_own_transactions_with_same_queries_whether_or_not_paid_or_repeated() {
    let mut fixture = Fixture::new(11);
    let [first, repeated, unique] =
        [1, 2, 3].map(|byte| fixture.append_own_transaction([byte; 16], 15, 8));
    (0..40).for_each(|_| fixture.append_batch(40, &[repeated.tag]));
    fixture.pay_burst();
    let mut shapes = BTreeSet::new();
    for key in [KEY, TagKey([8; 16])] {
        for second in [&repeated, &unique] {
            let watch_list = WatchList {
                own_transactions: vec![second.clone(), first.clone()],
                ..build_watch_list(key)
            };
            let mut shape = Vec::new();
            let retrieved = fixture
                .retrieve_with(&Frontier::default(), watch_list, |queries, _| {
                    shape.push((
                        queries[0].kind,
                        queries[0].range,
                        queries[0].shares.len() as u64,
                    ));
                })
                .unwrap();
            assert!(has_transaction(&retrieved, &first));
            assert_eq!(
                has_transaction(&retrieved, second),
                second.tag == unique.tag
            );
            shapes.insert(encode(&shape));
        }
    }
    assert_eq!(shapes.len(), 1);
}

/// Rule LIGHT-4: gateways see how long a transaction is pending. This one is never saved, others
/// repeat its tag, and the paid wallet has a backlog that is older than its lookback.
#[test]
fn rules_out_own_transaction_with_same_queries_whether_or_not_payments_are_in_backlog() {
    let mut fixture = Fixture::new(11);
    fixture.pay_burst();
    let watch_lists = [KEY, TagKey([8; 16])].map(|key| {
        let mut watch_list = build_watch_list(key);
        let retrieved = fixture.retrieve(&Frontier::default(), watch_list.clone());
        assert_eq!(retrieved.backlog.is_some(), key == KEY);
        update_watch_list(&mut watch_list, &retrieved);
        watch_list
    });
    let start = fixture.ledger.frontier.clone();
    let transaction = OwnTransaction {
        tag: [1; 16],
        backlog_start: None,
        commitments: (Commitments::generate(2, &mut fixture.rng).values()).to_vec(),
    };
    (0..13).for_each(|_| fixture.append_batch(40, &[transaction.tag]));
    let [paid_shape, unpaid_shape] = watch_lists.map(|mut watch_list| {
        watch_list.own_transactions.push(transaction.clone());
        let (mut cursor, mut shape) = (start.clone(), Vec::new());
        for retry_count in 0..13 {
            let retrieval = fixture.resume_retrieval(&start, &cursor, &watch_list);
            let retrieved = fixture.run_retrieval(retrieval, |queries, _| {
                shape.push((queries[0].kind, queries[0].range, queries[0].shares.len()));
            });
            update_watch_list(&mut watch_list, &retrieved.unwrap());
            if watch_list.own_transactions[0].backlog_start.is_none() {
                assert!(retry_count > 0, "the search must exceed one retrieval");
                return shape;
            }
            cursor = fixture.ledger.frontier.clone();
        }
        panic!("the transaction is still in the backlog after 13 retrievals");
    });
    assert_eq!(paid_shape, unpaid_shape);
}

/// Rule LIGHT-5, for each alignment to the rows. With a unique tag one retrieval is enough.
#[test]
fn finds_whole_own_transaction_or_reports_it_as_unresolved() {
    for (start, tag_index) in (0..=44).flat_map(|start| [(start, 0), (start, 15)]) {
        for repeat_count in [0, 2, 13] {
            let mut fixture = Fixture::new(13);
            let transaction = fixture.append_own_transaction([1; 16], start, tag_index);
            (0..repeat_count).for_each(|_| fixture.append_batch(40, &[transaction.tag]));
            fixture.append_noise(10);
            let mut watch_list = WatchList {
                own_transactions: vec![transaction.clone()],
                ..build_watch_list(KEY)
            };
            let mut cursor = Frontier::default();
            for retry_count in 0.. {
                assert!(
                    retry_count <= repeat_count,
                    "start={start} tag_index={tag_index}"
                );
                let retrieval =
                    fixture.resume_retrieval(&Frontier::default(), &cursor, &watch_list);
                let retrieved = fixture.run_retrieval(retrieval, |_, _| {}).unwrap();
                if has_transaction(&retrieved, &transaction) {
                    assert!(retrieved.backlog.is_none());
                    break;
                }
                update_watch_list(&mut watch_list, &retrieved);
                assert!(watch_list.own_transactions[0].backlog_start.is_some());
                cursor = fixture.ledger.frontier.clone();
            }
        }
    }
}

/// Rule LIGHT-2. Detection must not depend on being paid, or the wallet's reaction would leak it.
#[test]
fn detects_each_corrupted_or_omitted_row_whether_or_not_paid() {
    let mut fixture = Fixture::new(5);
    fixture.append_noise(60);
    fixture.pay_tag(KEY.derive_lookup_key(&Default::default(), 0, 0));
    fixture.append_noise(30);
    let start = Frontier::default();
    for key in [KEY, TagKey([8; 16])] {
        let mut share_counts = Vec::new();
        let count_shares =
            |queries: &Queries, _: &mut Answers| share_counts.push(queries[0].shares.len());
        fixture
            .retrieve_with(&start, build_watch_list(key), count_shares)
            .unwrap();
        for (faulty_round, &share_count) in share_counts.iter().enumerate() {
            for (share_index, fault) in
                (0..share_count).flat_map(|index| (0..3).map(move |fault| (index, fault)))
            {
                let mut rounds = 0..;
                let result = fixture.retrieve_with(&start, build_watch_list(key), |_, answers| {
                    if rounds.next() != Some(faulty_round) {
                        return;
                    }
                    let row_size = answers[0].len() / share_count;
                    let row = share_index * row_size..(share_index + 1) * row_size;
                    match fault {
                        0 => answers[share_index % GATEWAY_COUNT][row.start + row_size / 2] ^= 1,
                        1 => answers
                            .iter_mut()
                            .for_each(|answer| answer[row.clone()].fill(0)),
                        _ => drop(answers[share_index % GATEWAY_COUNT].drain(row)),
                    }
                });
                assert_eq!(result.err(), Some(RetrievalError::CorruptRow));
            }
        }
    }
}

/// Rule LIGHT-3: even 4 gateways that agree cannot serve another ledger.
#[test]
fn rejects_manifest_of_other_ledger_and_survives_any_changed_byte() {
    let (mut fixture, mut forged) = (Fixture::new(6), Fixture::new(7));
    fixture.append_noise(40);
    forged.append_noise(40);
    let (start, end) = (Frontier::default(), &fixture.ledger.frontier);
    let manifest = forged
        .ledger
        .tables
        .build_manifest(forged.ledger.get_range(&start))
        .unwrap();
    let bytes = encode(&manifest);
    let changed_manifests = (0..bytes.len()).filter_map(|index| {
        let mut bytes = bytes.clone();
        bytes[index] ^= 0xff;
        decode(&bytes).ok()
    });
    for manifest in changed_manifests.chain([manifest]) {
        let result = Retrieval::new(manifest, &start, end, build_watch_list(KEY));
        assert!(matches!(result, Err(RetrievalError::InvalidManifest(_))));
    }
}

/// Returns, for each subset of the gateways and each selection bit of 3 retrievals, in how
/// many trials the XOR of the subset's shares has that bit set. The second result is all that the
/// gateways receive besides those bits.
fn sample_views(
    fixture: &mut Fixture,
    key: TagKey,
    trial_count: usize,
) -> (Vec<Vec<usize>>, BTreeSet<Vec<u8>>) {
    let (mut counts, mut shapes) = (vec![Vec::new(); 1 << GATEWAY_COUNT], BTreeSet::new());
    for _ in 0..trial_count {
        let (mut selections, mut shape) = ([const { Vec::new() }; GATEWAY_COUNT], Vec::new());
        let mut record_round = |queries: &Queries, _: &mut Answers| {
            let Share::Words(words) = &queries[GATEWAY_COUNT - 1].shares[0] else {
                panic!("the last gateway receives words")
            };
            for (selection, query) in selections.iter_mut().zip(queries) {
                shape.push((query.kind, query.range, encode(query).len() as u64));
                let shares = query.shares.iter();
                selection
                    .extend(shares.flat_map(|share| share.expand_selection(words.len()).unwrap()));
            }
        };
        let (start, mut watch_list) = (Frontier::default(), build_watch_list(key));
        let mut cursor = start.clone();
        for _ in 0..3 {
            let retrieval = fixture.resume_retrieval(&start, &cursor, &watch_list);
            let retrieved = fixture.run_retrieval(retrieval, &mut record_round).unwrap();
            update_watch_list(&mut watch_list, &retrieved);
            cursor = fixture.ledger.frontier.clone();
        }
        shapes.insert(encode(&shape));
        for (subset, counts) in counts.iter_mut().enumerate() {
            counts.resize(selections[0].len() * 32, 0);
            for (word_index, counts) in counts.chunks_mut(32).enumerate() {
                let members = (0..GATEWAY_COUNT).filter(|index| subset >> index & 1 == 1);
                let word = members.fold(0, |word, index| word ^ selections[index][word_index]);
                (counts.iter_mut().enumerate())
                    .for_each(|(bit, count)| *count += (word >> bit & 1) as usize);
            }
        }
    }
    (counts, shapes)
}

#[test]
fn any_three_gateways_see_same_distribution_whether_or_not_paid() {
    let mut fixture = Fixture::new(8);
    for counter in [0, 1, 0, 2] {
        fixture.append_noise(22);
        fixture.pay_tag(KEY.derive_lookup_key(&Default::default(), 0, counter));
    }
    assert_same_distribution(fixture);
}

/// Rule LIGHT-4.
#[test]
fn any_three_gateways_see_same_distribution_when_paid_beyond_schedule() {
    let mut fixture = Fixture::new(12);
    fixture.append_noise(45);
    fixture.pay_burst();
    assert_same_distribution(fixture);
}

/// Rule LIGHT-1. Bits are jointly uniform exactly if the XOR of every subset of them is, so this
/// covers all that 3 gateways see of one row. All 4 together are the control.
fn assert_same_distribution(mut fixture: Fixture) {
    const TRIAL_COUNT: usize = 400;
    /// 6 standard deviations of the count of a uniform bit.
    const MAX_DEVIATION: usize = 60;
    let (paid_counts, paid_shapes) = sample_views(&mut fixture, KEY, TRIAL_COUNT);
    let (unpaid_counts, unpaid_shapes) = sample_views(&mut fixture, TagKey([8; 16]), TRIAL_COUNT);
    assert_eq!((paid_shapes.len(), &paid_shapes), (1, &unpaid_shapes));
    let all_gateways = (1 << GATEWAY_COUNT) - 1;
    for subset in 1..all_gateways {
        for count in paid_counts[subset].iter().chain(&unpaid_counts[subset]) {
            assert!(
                count.abs_diff(TRIAL_COUNT / 2) <= MAX_DEVIATION,
                "subset={subset:#b} count={count}"
            );
        }
    }
    let mut control = paid_counts[all_gateways]
        .iter()
        .zip(&unpaid_counts[all_gateways]);
    assert!(control.any(|(paid, unpaid)| paid.abs_diff(*unpaid) == TRIAL_COUNT));
}

#[test]
fn serves_same_tables_when_ahead_and_after_restart() {
    let directory = tempfile::tempdir().unwrap();
    let open_tables = || {
        let storage = DirectoryStorage::open(directory.path().into(), 1 << 20).unwrap();
        Tables::open(GEOMETRY, storage).unwrap()
    };
    let (mut behind, mut ahead) = (Fixture::new(9), Fixture::with_tables(9, open_tables()));
    behind.append_noise(90);
    ahead.append_noise(100);
    let range = LeafRange { start: 5, end: 90 };
    let expected = behind.ledger.tables.build_manifest(range).unwrap();
    let restarted = open_tables();
    assert_eq!(restarted.leaf_count(), 96);
    assert_eq!(restarted.build_manifest(range).unwrap(), expected);
    assert_eq!(ahead.ledger.tables.build_manifest(range).unwrap(), expected);
    behind.ledger.tables = restarted;
    behind.retrieve(&Frontier::default(), build_watch_list(KEY));
}

#[test]
fn refuses_invalid_queries_without_affecting_others() {
    let mut fixture = Fixture::new(10);
    fixture.append_noise(330);
    let seeds = |count| vec![Share::Seed([1; 32]); count];
    let cases = [
        (TableKind::Tags, 0, 64, seeds(1), "ok"),
        (TableKind::Notes, 256, 330, seeds(6), "ok"),
        (TableKind::Notes, 256, 330, seeds(7), "invalid"),
        (TableKind::Tags, 0, 64, seeds(0), "invalid"),
        (
            TableKind::Tags,
            0,
            64,
            vec![Share::Words(vec![0; 99])],
            "invalid",
        ),
        (TableKind::Tags, 16, 80, seeds(1), "invalid"),
        (TableKind::Notes, 257, 330, seeds(1), "invalid"),
        (TableKind::Notes, 0, 330, seeds(1), "invalid"),
        (TableKind::Notes, u64::MAX, 320, seeds(1), "invalid"),
        (TableKind::Notes, 320, 331, seeds(1), "unavailable"),
        (TableKind::Tags, 0, u64::MAX, seeds(1), "unavailable"),
        (TableKind::Notes, 0, 9, seeds(1), "unavailable"),
    ];
    let queries = cases.clone().map(|(kind, start, end, shares, _)| Query {
        kind,
        range: LeafRange { start, end },
        shares,
    });
    let results = fixture.ledger.tables.answer_queries(&queries).into_iter();
    let outcomes = results.map(|result| match result {
        Ok(_) => "ok",
        Err(TableError::InvalidRequest(_)) => "invalid",
        Err(TableError::Unavailable { .. }) => "unavailable",
        Err(TableError::Storage(_)) => "storage",
    });
    assert_eq!(outcomes.collect::<Vec<_>>(), cases.map(|case| case.4));
}
