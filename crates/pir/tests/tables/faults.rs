//! Operators that fail or lie, and requests that are invalid.

use rand::RngExt;
use shardnote_pir::{
    Call, Capacity, Cursor, Exchange, Geometry, ManifestExchange, Method, QueryError, Scope,
    messages::{ManifestId, QueryRequest, Shape, TableId},
    operator::TableError,
    testing::Fault,
};
use shardnote_protocol::{
    chain::ShardId,
    encoding::{decode, encode},
};

use crate::{
    fixture::{FROM_GENESIS, Fixture, GENESIS, HOME_SHARD, SMALL},
    queries::create_rows,
};

impl Fixture {
    fn create_call(&mut self, exchange: &mut impl Exchange) -> Call {
        let peers = self.ledger.operators.select_peers(0);
        exchange
            .create_call(&peers, &mut self.rng)
            .unwrap()
            .unwrap()
    }

    fn send_call(&mut self, exchange: &mut impl Exchange) -> Result<Vec<u8>, TableError> {
        let call = self.create_call(exchange);
        self.ledger
            .operators
            .handle_call(0, call.method, &call.request)
    }
}

/// Rule LIGHT-2. An error that some selection accepted would show the entry gateway that selection.
#[test]
fn every_change_of_an_answer_fails_alike_for_every_selection() {
    let mut fixture = create_rows(40, SMALL);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    for capacity in [Capacity::Plain(3), Capacity::Batch(8), Capacity::Batch(32)] {
        for row_indexes in [&[][..], &[5], &[0, 17, 39]] {
            let mut exchange = manifest.fetch_note_rows(row_indexes, capacity);
            let reply_size = fixture.send_call(&mut exchange).unwrap().len();
            for offset in (0..reply_size).step_by(4099).chain([reply_size - 1]) {
                let mut reply = fixture.send_call(&mut exchange).unwrap();
                reply[offset] ^= 1 << fixture.rng.random_range(0..8);
                assert_eq!(exchange.accept_reply(&reply), Err(QueryError::InvalidReply));
            }
            let reply = fixture.send_call(&mut exchange).unwrap();
            let answer = decode::<Result<Vec<u8>, u8>>(&reply).unwrap().unwrap();
            let truncated_reply = encode(&Ok::<_, u8>(&answer[..answer.len() - 8192]));
            assert_eq!(
                exchange.accept_reply(&truncated_reply),
                Err(QueryError::InvalidReply)
            );
            assert_eq!(fixture.run_exchange(exchange).len(), row_indexes.len());
        }
    }
}

#[test]
fn every_byte_of_a_manifest_reply_is_authenticated() {
    let mut fixture = Fixture::new(1, SMALL);
    let batches: Vec<_> = (0..14).map(|_| fixture.seal_payment(2)).collect();
    let scope = Scope::Sync(Cursor::Pages {
        first_page: 2,
        closed_page_count: 2,
    });
    let mut exchange = ManifestExchange::new(scope, HOME_SHARD, &fixture.ledger.frontier);
    for offset in 0..fixture.send_call(&mut exchange).unwrap().len() {
        let mut reply = fixture.send_call(&mut exchange).unwrap();
        reply[offset] ^= 1;
        assert_eq!(
            exchange.accept_reply(&reply),
            Err(QueryError::InvalidReply),
            "offset={offset}"
        );
    }
    let height = batches
        .iter()
        .filter(|batch| batch.shard == HOME_SHARD)
        .count() as u64;
    assert_eq!(fixture.run_exchange(exchange).peer_heights(), [height; 3]);
}

/// Rule LIGHT-3: 4 colluding operators serve another ledger with the same leaf count.
#[test]
fn tables_that_are_not_under_the_certified_root_are_refused() {
    let mut fixtures = [1, 2].map(|seed| {
        Fixture::new(
            seed,
            Geometry {
                page_depth: 2,
                ..SMALL
            },
        )
    });
    for leaf_count in 1..=17 {
        fixtures
            .iter_mut()
            .for_each(|fixture| drop(fixture.seal_payment(2)));
        let [certified, forged] = &mut fixtures;
        let (operators, rng) = (&forged.ledger.operators, &mut forged.rng);
        let exchange = ManifestExchange::new(FROM_GENESIS, HOME_SHARD, &certified.ledger.frontier);
        let result = operators
            .run_exchange(0, exchange, rng, |_, _| {})
            .and_then(|manifest| {
                assert!(
                    leaf_count < 16,
                    "the root of a complete page is checked with the manifest"
                );
                operators.run_exchange(
                    0,
                    manifest.fetch_note_rows(&[0], Capacity::Batch(8)),
                    rng,
                    |_, _| {},
                )
            });
        assert_eq!(result.err(), Some(QueryError::InvalidReply));
    }
}

#[test]
fn a_failed_call_succeeds_without_the_faulty_operator() {
    let mut fixture = create_rows(40, SMALL);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    for (fault, expected_error) in [
        (
            Fault::Unreachable,
            QueryError::PeerUnreachable { peer_index: 1 },
        ),
        (Fault::CorruptAnswers, QueryError::InvalidReply),
        (Fault::OtherTables, QueryError::InvalidReply),
    ] {
        fixture.ledger.operators.set_fault(2, Some(fault));
        let mut exchange =
            ManifestExchange::new(FROM_GENESIS, HOME_SHARD, &fixture.ledger.frontier);
        let reply = fixture.send_call(&mut exchange).unwrap();
        assert_eq!(
            exchange.accept_reply(&reply).err(),
            (fault != Fault::CorruptAnswers).then_some(expected_error)
        );
        let mut exchange = manifest.fetch_note_rows(&[7], Capacity::Batch(8));
        let reply = fixture.send_call(&mut exchange).unwrap();
        assert_eq!(exchange.accept_reply(&reply), Err(expected_error));
        let rows = fixture
            .ledger
            .operators
            .run_exchange(3, exchange, &mut fixture.rng, |_, _| {});
        assert_eq!(rows.unwrap()[&7][0].position, 14);
    }
}

#[test]
fn a_repeated_call_has_fresh_keys_and_an_unrelated_share() {
    let mut fixture = create_rows(40, SMALL);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    let mut exchange = manifest.fetch_note_rows(&[7], Capacity::Batch(8));
    let [first, second] = [(); 2].map(|()| {
        decode::<QueryRequest>(&fixture.create_call(&mut exchange).request)
            .unwrap()
            .shares
            .unwrap()
    });
    assert!(first.peers.iter().all(|key| !second.peers.contains(key)));
    assert_unrelated(
        &encode(&first.explicit_share),
        &encode(&second.explicit_share),
    );
}

/// Asserts that about half of the bits differ.
fn assert_unrelated(first: &[u8], second: &[u8]) {
    let difference_count: u32 = first
        .iter()
        .zip(second)
        .map(|(first, second)| (first ^ second).count_ones())
        .sum();
    let fraction = f64::from(difference_count) / (8 * first.len()) as f64;
    assert!((0.47..0.53).contains(&fraction), "fraction={fraction}");
}

/// Rows here are mostly zeros, so two answers under one mask would be nearly equal.
#[test]
fn a_query_that_is_replayed_under_another_manifest_gets_another_mask() {
    let mut fixture = create_rows(40, SMALL);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    let call = fixture.create_call(&mut manifest.fetch_note_rows(&[7], Capacity::Plain(1)));
    let request: QueryRequest = decode(&call.request).unwrap();
    let get_answer = |fixture: &Fixture, request: &QueryRequest| {
        fixture
            .ledger
            .operators
            .answer_peer(request.clone().split().1[0])
            .unwrap()
    };
    let answer = get_answer(&fixture, &request);
    assert_eq!(get_answer(&fixture, &request), answer);

    // The same manifest id resolves to another digest.
    let other_tables = create_rows(
        40,
        Geometry {
            manifest_table_count: 4,
            ..SMALL
        },
    );
    assert_unrelated(&get_answer(&other_tables, &request), &answer);

    fixture.seal_payment(2);
    let mut replayed_request = request;
    replayed_request.span.manifest.window_end += 1;
    assert_unrelated(&get_answer(&fixture, &replayed_request), &answer);
}

#[test]
fn repeated_and_small_order_operator_keys_are_refused() {
    let mut fixture = Fixture::new(1, SMALL);
    let mut peers = fixture.ledger.operators.select_peers(0);
    for key in [peers.peer_keys[0], [0; 32]] {
        peers.peer_keys[2] = key;
        let mut exchange =
            ManifestExchange::new(FROM_GENESIS, HOME_SHARD, &fixture.ledger.frontier);
        assert_eq!(
            exchange.create_call(&peers, &mut fixture.rng),
            Err(QueryError::InvalidOperatorKey { peer_index: 2 })
        );
    }
}

#[test]
fn an_invalid_query_gets_an_error_that_names_the_field() {
    let mut fixture = create_rows(41, SMALL);
    let manifest = fixture.read_manifest(FROM_GENESIS);
    let call = fixture.create_call(&mut manifest.fetch_note_rows(&[7], Capacity::Plain(1)));
    type Edit = fn(&mut QueryRequest);
    let cases: [(Edit, &str); 9] = [
        (|query| query.span.span_index = 1, "span_index=1"),
        (|query| query.span.table = TableId::Tags(9), "table=Tags(9)"),
        (
            |query| query.span.manifest.window_end = u64::MAX,
            "leaf_count=82",
        ),
        (|query| query.span.manifest.window_end = 81, "window_end=81"),
        (
            |query| query.span.manifest.minted_page_count = u64::MAX,
            "minted_page_count=",
        ),
        (
            |query| query.span.manifest.payer_shard = Some(ShardId(2)),
            "does not exist",
        ),
        (
            |query| query.shares.as_mut().unwrap().explicit_share.push(0),
            "word_count=3; expected 2",
        ),
        (
            |query| query.shares.as_mut().unwrap().shape = Shape::Plain { slot_count: 0 },
            "slot_count=0",
        ),
        (
            |query| query.shares.as_mut().unwrap().shape = Shape::Plain { slot_count: 65 },
            "slot_count=65",
        ),
    ];
    for (edit, expected) in cases {
        let mut query = decode(&call.request).unwrap();
        edit(&mut query);
        let error = fixture
            .ledger
            .operators
            .handle_call(0, Method::Query, &encode(&query))
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn a_window_expires_and_a_lagging_shard_gets_the_newest_one() {
    let mut fixture = Fixture::new(1, SMALL);
    fixture.seal_payment(2);
    let (old_manifest, old_frontier) = (
        fixture.read_manifest(FROM_GENESIS),
        fixture.ledger.frontier.clone(),
    );
    let mut exchange = old_manifest.fetch_note_rows(&[0], Capacity::Batch(8));
    (0..8).for_each(|_| drop(fixture.seal_payment(2)));
    assert!(fixture.send_call(&mut exchange).is_ok());
    fixture.now_ms += 900 * GENESIS.timing.epoch_ms;
    fixture.seal_payment(2);
    assert_eq!(
        fixture.send_call(&mut exchange),
        Err(TableError::UnknownWindow { window_end: 1 })
    );

    let manifest = fixture.run_exchange(ManifestExchange::new(
        FROM_GENESIS,
        HOME_SHARD,
        &old_frontier,
    ));
    assert_eq!(
        fixture.find_payments(&manifest, &old_frontier),
        fixture.list_payments(&old_frontier)
    );
    let query: QueryRequest = decode(&fixture.calls.pop().unwrap().0.request).unwrap();
    assert!(matches!(
        query.span.manifest,
        ManifestId { window_end: 10, .. }
    ));
}

#[test]
fn under_load_two_windows_are_offered_for_each_epoch_duration() {
    let mut fixture = Fixture::new(1, Geometry::STANDARD);
    let mut batch = fixture.create_batch(1);
    batch.outputs.resize(20_000, batch.outputs[0].clone());
    let interval_ms = GENESIS.timing.epoch_ms / 2;
    let start_ms = fixture.now_ms.next_multiple_of(interval_ms);
    for seal_index in 0..7 {
        fixture
            .ledger
            .seal_batches(start_ms + seal_index * interval_ms / 4, vec![batch.clone()]);
    }
    let ends = (1..=7).map(|leaf_count| {
        fixture
            .ledger
            .operators
            .tables
            .select_window_end(leaf_count)
    });
    assert_eq!(
        Vec::from_iter(ends),
        [Some(1), Some(5), Some(5), Some(5), Some(5), None, None]
    );
    // If the root stalls, the last seal still has a window.
    assert_eq!(fixture.read_manifest(FROM_GENESIS).leaf_range(), 0..7);
}
