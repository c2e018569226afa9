//! Standing queries: rules TICK-1, TICK-2, TICK-3 and TICK-5.

use std::{collections::BTreeSet, time::Duration};

use rand::RngExt;
use shardnote_pir::{
    Geometry, QueryError, SELECTION_SIZE, StandingQuery, Tick,
    messages::{PeerFailure, PeerStandingRequest, StandingRequest, TickAnswer, TickCursor},
    operator::{Cohort, EntryFailure, TableError},
    testing::{Fault, MemoryStandingCall},
};

use crate::fixture::*;

const EPOCH: Duration = Duration::from_secs(1);

impl Fixture {
    /// Each slot has the payee's key of that day. The peers follow the operator at `first_index`.
    fn create_query(
        &mut self,
        first_index: usize,
        days: &[Option<u64>],
        after_epoch: u64,
    ) -> (StandingQuery, StandingRequest) {
        let slots = days
            .iter()
            .map(|&day| Some(derive_payee_key(day?).compute_lookup_key()));
        let operators = self.ledger.operators.select_peers(first_index);
        StandingQuery::new(&operators, slots.collect(), after_epoch, &mut self.rng).unwrap()
    }

    fn start_call(&self, requests: Vec<StandingRequest>) -> MemoryStandingCall {
        MemoryStandingCall::new(&self.ledger.operators, 0, requests, EPOCH).unwrap()
    }

    fn fetch_answers(&self, request: StandingRequest) -> Vec<TickAnswer> {
        let replies = self
            .start_call(vec![request])
            .take_replies(&self.ledger.operators, Duration::ZERO);
        Vec::from_iter(
            replies
                .into_iter()
                .map(|(_, reply)| reply.unwrap().unwrap().unwrap()),
        )
    }

    fn read_ticks(&mut self, days: &[Option<u64>], after_epoch: u64) -> (Vec<Tick>, u64) {
        let (mut query, request) = self.create_query(0, days, after_epoch);
        let answers = self.fetch_answers(request).into_iter();
        let ticks = answers.map(|answer| query.accept_reply(Ok(Some(answer))).unwrap().unwrap());
        (ticks.collect(), query.read_epoch())
    }
}

fn list_ids(ticks: &[Tick]) -> Vec<OutputId> {
    let records = ticks.iter().flat_map(|tick| &tick.records).flatten();
    records.map(|record| record.output.ephemeral_key).collect()
}

#[test]
fn consecutive_queries_find_each_output_once_at_any_seal_times() {
    let mut fixture = Fixture::new(1, SMALL);
    let (mut ids, mut read_epoch) = (Vec::new(), 0);
    for index in 0..200 {
        let step_ms = match fixture.rng.random_range(0..20) {
            _ if index == 199 => 1000,
            0 => 60_000,
            1 => -5000,
            _ => fixture.rng.random_range(60..200),
        };
        fixture.now_ms = fixture.now_ms.saturating_add_signed(step_ms);
        let batch = fixture.create_batch(1 + index as usize % 9);
        let batch = fixture.add_payments(batch, 0, index % 8, [0]);
        fixture.ledger.seal_batches(fixture.now_ms, vec![batch]);
        if index % 4 == 3 {
            let ticks;
            (ticks, read_epoch) = fixture.read_ticks(&Vec::from_iter((0..8).map(Some)), read_epoch);
            ids.extend(list_ids(&ticks));
        }
    }
    ids.sort();
    assert!(ids.iter().eq(fixture.payments.keys()));
}

#[test]
fn old_ticks_expire_and_free_their_memory() {
    let mut fixture = Fixture::new(2, SMALL);
    let byte_counts = [(); 2].map(|()| {
        for _ in 0..20 {
            fixture.seal_batches(Vec::new());
            assert!(fixture.read_ticks(&[None], 0).0.len() <= 6);
        }
        fixture.ledger.operators.tables.metrics().cache_bytes
    });
    assert_eq!(byte_counts[0], byte_counts[1]);
    for (phase, after_epoch) in [(0, 20), (3, 39)] {
        assert_eq!(
            fixture
                .ledger
                .operators
                .tables
                .find_tick(TickCursor { phase, after_epoch }),
            Err(TableError::UnknownTick { after_epoch })
        );
    }
}

#[test]
fn large_tick_has_several_tables_and_lists_the_first_output_of_a_key() {
    let mut fixture = Fixture::new(3, Geometry::STANDARD);
    let batches = Vec::from_iter((0..7).map(|day| {
        let batch = fixture.create_batch(2400);
        fixture.add_payments(batch, day, day, [5, 2000])
    }));
    let expected_ids = Vec::from_iter(batches.iter().map(|batch| batch.outputs[5].ephemeral_key));
    fixture.seal_batches(batches);
    let (ticks, read_epoch) =
        fixture.read_ticks(&Vec::from_iter((0..7).map(Some).chain([None])), 0);
    assert_eq!(
        (ticks.len(), read_epoch, list_ids(&ticks)),
        (2, 1, expected_ids)
    );
    assert!(
        ticks
            .iter()
            .all(|tick| tick.are_empty_slots_zero == Some(true))
    );
}

/// Whatever an entry gateway changes, it forges no record, and a paid and an unpaid query fail alike.
#[test]
fn no_failure_depends_on_the_key() {
    let mut fixture = Fixture::new(4, SMALL);
    let day = fixture.today();
    fixture.seal_payment(4);
    let outcomes = [Some(day), Some(day + 1), None].map(|slot| {
        let rng = fixture.rng.clone();
        let (mut query, request) = fixture.create_query(0, &[slot], 0);
        let answer = fixture.fetch_answers(request).remove(0);
        let tick = query
            .accept_reply(Ok(Some(answer.clone())))
            .unwrap()
            .unwrap();
        assert_eq!(tick.records[0].is_some(), slot == Some(day));
        assert_eq!(
            query.accept_reply(Ok(Some(answer.clone()))),
            Err(QueryError::InvalidReply)
        );
        let encoding = borsh::to_vec(&answer).unwrap();
        let flipped = (0..encoding.len()).filter_map(|index| {
            let mut encoding = encoding.clone();
            encoding[index] ^= 1 << (index % 8);
            borsh::from_slice(&encoding).ok()
        });
        let truncated = (0..answer.bytes.len()).step_by(5).map(|size| TickAnswer {
            header: answer.header,
            bytes: answer.bytes[..size].to_vec(),
        });
        Vec::from_iter(flipped.chain(truncated).map(|answer| {
            fixture.rng = rng.clone();
            let result = fixture
                .create_query(0, &[slot], 0)
                .0
                .accept_reply(Ok(Some(answer)));
            result
                .map(|tick| assert_eq!(tick.unwrap().records, [None]))
                .is_ok()
        }))
    });
    assert!(outcomes[0] == outcomes[1] && outcomes[0] == outcomes[2]);
    assert_eq!(BTreeSet::from_iter(&outcomes[0]).len(), 2);
}

/// With equal masks, an entry gateway could cancel them and solve for a peer's selection.
#[test]
fn every_table_has_its_own_mask() {
    let mut fixture = Fixture::new(5, SMALL);
    (0..5).for_each(|_| fixture.seal_batches(Vec::new()));
    let request = fixture.create_query(0, &[None], 0).1;
    let answers = fixture.fetch_answers(request.clone());
    assert_eq!(
        BTreeSet::from_iter(answers.iter().map(|answer| &answer.bytes)).len(),
        5
    );
    assert_eq!(fixture.fetch_answers(request), answers);
}

#[test]
fn only_an_empty_slot_shows_a_corrupt_record() {
    let mut fixture = Fixture::new(6, SMALL);
    fixture.seal_payment(4);
    fixture
        .ledger
        .operators
        .set_fault(2, Some(Fault::CorruptAnswers));
    assert_eq!(
        fixture.read_ticks(&[Some(fixture.today())], 0).0[0].records,
        [None]
    );
    assert_eq!(
        fixture.read_ticks(&[None], 0).0[0].are_empty_slots_zero,
        Some(false)
    );
}

#[test]
fn failed_operator_affects_only_the_members_that_name_it() {
    let peer_failure = Ok(Err(PeerFailure { peer_index: 0 }));
    for (faulty_indexes, fault, expected_seconds, expected_reply) in [
        (&[1][..], Fault::OtherTables, 0, peer_failure.clone()),
        (&[1], Fault::Unreachable, 2, peer_failure),
        (&[0], Fault::Unreachable, 2, Err(EntryFailure)),
        (&[1, 2, 3, 4], Fault::Unreachable, 2, Err(EntryFailure)),
    ] {
        let mut fixture = Fixture::new(7, SMALL);
        fixture.seal_payment(4);
        let [(_, first), (mut query, second)] =
            [0, 1].map(|index| fixture.create_query(index, &[Some(fixture.today())], 0));
        let (mut call, operators) = (
            fixture.start_call(vec![first, second]),
            &fixture.ledger.operators,
        );
        faulty_indexes
            .iter()
            .for_each(|&index| operators.set_fault(index, Some(fault)));
        let mut replies = [Vec::new(), Vec::new()];
        for seconds in 0..5 {
            for (index, reply) in call.take_replies(operators, seconds * EPOCH) {
                replies[index].extend((reply != Ok(Ok(None))).then_some((seconds, reply)));
            }
        }
        assert_eq!(replies[0], [(expected_seconds, expected_reply)]);
        if faulty_indexes == [1] {
            let [(seconds, reply)] = replies[1].clone().try_into().unwrap();
            let tick = query.accept_reply(reply.unwrap()).unwrap().unwrap();
            assert!(seconds == 0 && tick.records[0].is_some());
        }
    }
}

#[test]
fn peer_that_sends_false_tables_does_not_fail_the_entry_gateway() {
    let request = Fixture::new(8, SMALL).create_query(0, &[None], 0).1;
    let peer_failure = Err(PeerFailure { peer_index: 1 });
    for (size, expected) in [(8, Ok(None)), (1 << 20, peer_failure)] {
        let cursor = TickCursor {
            phase: 0,
            after_epoch: 0,
        };
        let mut cohort = Cohort::new([(request.clone(), ())], 1, cursor, EPOCH).0;
        let answer = TickAnswer {
            header: Default::default(),
            bytes: vec![0; size],
        };
        cohort.accept_answers(2, vec![answer], Duration::ZERO);
        (1..4).for_each(|index| cohort.accept_answers(index, Vec::new(), 5 * EPOCH));
        let mut replies = Vec::new();
        cohort.send_replies(5 * EPOCH, |(), reply| {
            replies.push(reply);
            true
        });
        assert_eq!(replies, [Ok(expected)]);
    }
}

#[test]
fn refuses_requests_beyond_the_limits() {
    let mut fixture = Fixture::new(9, SMALL);
    let mut request = fixture.create_query(0, &[None], 0).1;
    for size in [0, SELECTION_SIZE + 1, 9 * SELECTION_SIZE] {
        request.explicit_share.resize(size, 0);
        assert!(matches!(
            request.count_slots(),
            Err(TableError::InvalidRequest(_))
        ));
    }
    for (slot_count, key_count, peer_index, is_valid) in [
        (8, 32, 0, true),
        (8, 33, 0, false),
        (0, 1, 0, false),
        (9, 1, 0, false),
        (1, 0, 0, false),
        (1, 1, 1, false),
    ] {
        let request = PeerStandingRequest {
            cursor: TickCursor {
                phase: 0,
                after_epoch: 0,
            },
            slot_count,
            keys: vec![request.peers[peer_index]; key_count],
        };
        assert_eq!(
            fixture.ledger.operators.identities()[1]
                .open_standing_job(&request)
                .is_ok(),
            is_valid
        );
    }
}
