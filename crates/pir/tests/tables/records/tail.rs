//! Rules RECORD-9 and RECORD-10, on operators in memory.

use std::sync::Arc;

use shardnote_pir::{TailRange, operator::records::TailLedger};

use super::*;

const STEP_MS: u64 = 100;

/// What a stream has delivered.
#[derive(Default)]
struct Delivery {
    outputs: Vec<[u8; 32]>,
    byte_count: usize,
    gap_count: usize,
    last_reply: Option<MemberReply>,
}

impl World {
    /// Saves a block of the home shard that no seal decides.
    fn save_block(&mut self, batch: Option<&IndexedBatch>) {
        let proof = self.chains.build_shard_block(HOME_SHARD, batch);
        self.records.append_shard_block(proof, batch.cloned());
    }

    /// Lets `duration_ms` pass without a new block.
    fn run_stream(
        &mut self,
        (wait, cohort): &mut (Wait, MemoryCohort),
        duration_ms: u64,
        delivery: &mut Delivery,
    ) {
        for _ in 0..duration_ms / STEP_MS {
            self.records.time += Duration::from_millis(STEP_MS);
            self.chains.stall_root(STEP_MS);
            for (_, reply) in self.take_replies(cohort, STEP_MS) {
                match reply {
                    Ok(RecordReply::Update(update)) => {
                        delivery.byte_count += encode(&update).len();
                        delivery.gap_count += usize::from(update.has_tail_gap);
                        delivery.outputs.extend(wait.read_outputs(*update));
                    }
                    Ok(RecordReply::Heartbeat) => {}
                    reply => delivery.last_reply = Some(reply),
                }
            }
        }
    }
}

/// Blocks come in bursts and after pauses, the shard stops at the end, and streams are replaced.
#[test]
fn wait_gets_each_of_its_unminted_outputs_once_with_a_witness() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        let batches = Vec::from_iter((0..120).map(|_| {
            let output_count = world.rng.random_range(1..20);
            world.create_batch(output_count)
        }));
        let (earlier_batches, batches) = batches.split_at(world.rng.random_range(..40usize));
        let indexes = [0, 1, 7, 22, 23, 50, 64, batches.len() - 1];
        let (keys, mut expected): (Vec<_>, Vec<_>) = indexes
            .map(|index| get_entry(&batches[index], 0))
            .into_iter()
            .unzip();
        (earlier_batches.iter()).for_each(|batch| world.save_block(Some(batch)));
        let (mut stream, mut delivery) = (world.start_wait(keys.clone()), Delivery::default());
        for batch in batches {
            world.save_block(Some(batch));
            let pause_ms = [0, 0, 0, 100, 100, 900][world.rng.random_range(..6usize)];
            world.run_stream(&mut stream, pause_ms, &mut delivery);
            if world.rng.random_ratio(1, 10) {
                let (wait, request) = world.create_wait(stream.0.reader, keys.clone());
                stream = (wait, world.start_cohort(vec![request]));
            }
        }
        world.run_stream(&mut stream, 3 * EPOCH_MS, &mut delivery);
        delivery.outputs.sort_unstable();
        expected.sort_unstable();
        assert_eq!(
            (delivery.outputs, delivery.gap_count),
            (expected, 0),
            "seed={seed}"
        );
    }
}

/// Either the root stops in the middle of a tick, or the shard does not mint the end of it.
#[test]
fn minted_outputs_of_an_unfinished_tick_have_records() {
    for is_tick_ended in [false, true] {
        let mut world = World::new(1);
        let batches = [9, 5, 5].map(|output_count| [world.create_batch(output_count)]);
        let (keys, expected): (Vec<_>, Vec<_>) =
            batches.iter().map(|[batch]| get_entry(batch, 1)).unzip();
        let (mut stream, mut delivery) = (world.start_wait(keys), Delivery::default());
        world.seal_batches(EPOCH_MS, &batches[0]);
        world.seal_batches(10, &batches[1]);
        world.mint_seal();
        if is_tick_ended {
            world.seal_batches(EPOCH_MS, &batches[2]);
        }
        world.run_stream(&mut stream, EPOCH_MS, &mut delivery);
        assert_eq!(delivery.outputs, expected[..1]);
        world.run_stream(&mut stream, 3 * EPOCH_MS / 2, &mut delivery);
        assert_eq!(delivery.outputs, expected[..2]);
        // The table of the whole tick repeats a record, and omits none.
        if !is_tick_ended {
            world.seal_batches(EPOCH_MS, &batches[2]);
        }
        world.mint_seal();
        world.run_stream(&mut stream, EPOCH_MS, &mut delivery);
        assert_eq!(delivery.outputs[2..], expected[1..]);
    }
}

#[test]
fn bytes_of_a_stream_do_not_follow_the_traffic_of_its_stalled_shard() {
    let [quiet_count, busy_count] = [4, 256].map(|output_count| {
        let mut world = World::new(2);
        let mut batch = world.create_batch(output_count);
        let (mut stream, mut delivery) = (world.start_wait(vec![[7; 16]]), Delivery::default());
        for _ in 0..100 {
            batch.lookup_keys.fill_with(|| Some(world.rng.random()));
            world.save_block(Some(&batch));
            world.run_stream(&mut stream, STEP_MS, &mut delivery);
        }
        assert!(stream.0.reader.tail_position() >= 85);
        delivery.byte_count
    });
    assert!(
        busy_count < quiet_count * 3 / 2,
        "busy_count={busy_count} quiet_count={quiet_count}"
    );
}

#[test]
fn peer_without_the_batches_is_named_only_if_it_has_a_spare() {
    for has_spare in [true, false] {
        let mut world = World::new(3);
        (world.operators).set_fault(4, (!has_spare).then_some(Fault::Unreachable));
        let batch = world.create_batch(2);
        let (key, output) = get_entry(&batch, 0);
        let (mut stream, mut delivery) = (world.start_wait(vec![key]), Delivery::default());
        stream.1.operator_without_tail = Some(2);
        world.save_block(Some(&batch));
        world.run_stream(&mut stream, 5 * EPOCH_MS, &mut delivery);
        let failure = Ok(RecordReply::PeerFailed(PeerFailure { peer_index: 1 }));
        assert_eq!(delivery.last_reply, has_spare.then_some(failure));
        stream.1.operator_without_tail = None;
        world.run_stream(&mut stream, EPOCH_MS, &mut delivery);
        assert_eq!(
            delivery.outputs,
            Vec::from_iter((!has_spare).then_some(output))
        );
    }
}

#[test]
fn stream_from_before_the_kept_ticks_states_one_gap_and_continues() {
    let mut world = World::new(4);
    let batches = Vec::from_iter((0..100).map(|_| world.create_batch(1)));
    let entries = [10, 40, 99].map(|index| get_entry(&batches[index], 0));
    let (wait, request) = {
        let reader = world.chains.create_reader(HOME_SHARD);
        world.create_wait(reader, entries.map(|(key, _)| key).into())
    };
    for batch in &batches {
        world.chains.stall_root(EPOCH_MS);
        world.save_block(Some(batch));
    }
    let (mut stream, mut delivery) = (
        (wait, world.start_cohort(vec![request])),
        Delivery::default(),
    );
    world.run_stream(&mut stream, 4 * EPOCH_MS, &mut delivery);
    assert_eq!(delivery.outputs, [entries[1].1, entries[2].1]);
    assert_eq!((delivery.gap_count, delivery.last_reply), (1, None));
}

/// The ledger alone holds the batches, so they outlive every cache of the process.
#[test]
fn ledger_holds_the_batches_of_its_ticks_and_no_others() {
    let (mut world, mut ledger) = (
        World::new(8),
        TailLedger::new(Duration::from_millis(EPOCH_MS)),
    );
    let batch = Arc::new(world.create_batch(2));
    for second in 0..100 {
        world.chains.stall_root(EPOCH_MS);
        let proof = world.chains.build_shard_block(HOME_SHARD, Some(&batch));
        ledger.append_shard_block(
            &proof.header,
            Some(batch.clone()),
            Duration::from_secs(second),
        );
    }
    assert_eq!(Arc::strong_count(&batch) - 1, 72);
    let has_leaf = |position| {
        let range = TailRange {
            shard: Some(HOME_SHARD),
            positions: position..position + 1,
        };
        ledger.list_leaves(&range).is_some()
    };
    assert_eq!([27, 28, 99].map(has_leaf), [false, true, true]);
}

#[test]
fn table_of_the_local_tree_is_refused_as_one_of_the_receipt_tree() {
    let mut world = World::new(5);
    let batch = [world.create_batch(1)];
    let (mut wait, mut cohort) = world.start_wait(vec![[7; 16]]);
    world.seal_batches(EPOCH_MS, &batch);
    world.save_block(Some(&batch[0]));
    world.records.time += 2 * Duration::from_millis(EPOCH_MS);
    let mut update = world.take_update(&mut cohort);
    let original = update.clone();
    std::mem::swap(&mut update.answers, &mut update.tail_answers);
    assert!(update.answers.len() == 1);
    assert_eq!(
        wait.accept_update(update).err(),
        Some(QueryError::InvalidReply)
    );
    wait.accept_update(original).unwrap();
}

/// Rule RECORD-11. With their outputs, these batches would fill 3 tables.
#[test]
fn late_backlog_of_another_shard_costs_a_wait_one_empty_table() {
    let mut world = World::new(6);
    let (mut wait, mut cohort) = world.start_wait(vec![[7; 16]]);
    let batch = world.create_batch(4096);
    let blocks = (0..13).map(|_| world.chains.build_shard_block(ShardId(0), Some(&batch)));
    let blocks = Vec::from_iter(blocks);
    world.chains.stall_root(20 * EPOCH_MS);
    let seal = world.chains.build_late_seal(blocks);
    let batches = seal.decisions.iter().map(|decision| (decision, &batch));
    world.records.append_seal(&seal.header, &[], batches);
    world.mint_seal();
    let update = world.take_update(&mut cohort);
    assert_eq!(update.answers.len(), 1);
    let table = world.records.ledger.find_table(0).unwrap().unwrap();
    assert!(
        table.byte_count() < 4096,
        "byte_count={}",
        table.byte_count()
    );
    wait.accept_update(update).unwrap();
    assert_eq!(wait.reader.next_position(), 13);
}

/// One entry gateway and its peers serve `SHARDNOTE_WAIT_COUNT` waits, at most 512, on one thread, while each of 64
/// stalled shards saves 625 outputs in a second. It excludes the transport.
#[test]
#[ignore = "measurement"]
fn measure_tail_cost() {
    let wait_count =
        std::env::var("SHARDNOTE_WAIT_COUNT").map_or(512, |text| text.parse().unwrap());
    let mut world = World::new(7);
    let requests = Vec::from_iter((0..wait_count).map(|index: usize| {
        let reader = world.chains.create_reader(ShardId(index as u8 % 64));
        let (key, peers) = (world.rng.random(), world.operators.select_peers(0));
        let result = reader.create_request(vec![key], &peers, &mut world.rng);
        result.unwrap().1
    }));
    let mut batch = world.create_batch(62);
    let mut save_blocks = |world: &mut World| {
        for shard in (0..64).map(ShardId) {
            batch.lookup_keys.fill_with(|| Some(world.rng.random()));
            let proof = world.chains.build_shard_block(shard, Some(&batch));
            world.records.append_shard_block(proof, Some(batch.clone()));
        }
    };
    save_blocks(&mut world);
    let mut cohort = world.start_cohort(requests);
    for second in 0..8 {
        let (mut duration, mut byte_count) = (Duration::ZERO, 0);
        for _ in 0..EPOCH_MS / STEP_MS {
            world.records.time += Duration::from_millis(STEP_MS);
            world.chains.stall_root(STEP_MS);
            save_blocks(&mut world);
            let started_at = std::time::Instant::now();
            let replies = world.take_replies(&mut cohort, STEP_MS);
            duration += started_at.elapsed();
            byte_count += (replies.into_iter())
                .map(|(_, reply)| encode(&reply.unwrap()).len())
                .sum::<usize>();
        }
        println!(
            "second={second} core_us_per_wait={} bytes_per_wait={}",
            duration.as_micros() / wait_count as u128,
            byte_count / wait_count
        );
    }
}
