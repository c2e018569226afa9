//! Rules RECORD-1 to RECORD-5, on operators in memory.

mod tail;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardnote_pir::{
    Geometry, QueryError, RecordProgress, RecordQuery, RecordReader, RecordReply, RecordRequest,
    RecordUpdate,
    messages::PeerFailure,
    operator::records::{EntryFailure, MemberReply},
    testing::{
        Fault, IndexedBatch, MemoryCohort, MemoryOperators, MemoryRecords, SyntheticChains,
        create_output,
    },
};
use shardnote_protocol::{
    chain::ShardId,
    compact::Checkpoint,
    encoding::{decode, encode},
    encryption::CompactOutput,
    poseidon::Domain,
    tag::LookupKey,
    tree::BatchTree,
};

use crate::fixture::{GENESIS, HOME_SHARD};

const EPOCH_MS: u64 = 1000;

struct World {
    chains: SyntheticChains,
    records: MemoryRecords,
    operators: MemoryOperators,
    rng: ChaCha8Rng,
    /// Since the start of the last cohort.
    now: Duration,
}

struct Wait {
    reader: RecordReader,
    query: RecordQuery,
}

/// Checks everything but the certificate.
fn has_certified_trees(checkpoint: &Checkpoint) -> bool {
    let (_, summary) = checkpoint.proof.header.shard_summary().unwrap();
    let seal = summary.minted_seal;
    (checkpoint.local_frontier).matches(summary.local_root, summary.batch_count)
        && (checkpoint.receipt_frontier).matches(seal.receipt_root, seal.leaf_count)
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            chains: SyntheticChains::default(),
            records: MemoryRecords::new(EPOCH_MS),
            operators: MemoryOperators::new(&GENESIS, Geometry::STANDARD, 5),
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
        };
        world.seal_batches(EPOCH_MS, &[]);
        world.mint_seal();
        world
    }

    /// The lookup keys are random, because recovering them would take most of a test's time.
    fn create_batch(&mut self, output_count: usize) -> IndexedBatch {
        let outputs = Vec::from_iter((0..output_count).map(|_| create_output(None, &mut self.rng)));
        IndexedBatch {
            lookup_keys: Vec::from_iter(outputs.iter().map(|_| Some(self.rng.random()))),
            tree: BatchTree::new(outputs.iter().map(|output| output.commitment).collect()),
            outputs,
        }
    }

    fn seal_batches(&mut self, delay_ms: u64, batches: &[IndexedBatch]) {
        let shards = [ShardId(0), HOME_SHARD].into_iter().cycle();
        let seal = (self.chains).build_seal(delay_ms, &Vec::from_iter(shards.zip(batches)));
        for (proof, batch) in seal.shard_blocks.into_iter().zip(batches) {
            self.records.append_shard_block(proof, Some(batch.clone()));
        }
        (self.records).append_seal(&seal.header, &[], seal.decisions.iter().zip(batches));
    }

    fn mint_seal(&mut self) {
        let proof = self.chains.build_shard_block(HOME_SHARD, None);
        self.records.append_shard_block(proof, None);
    }

    fn create_wait(&mut self, reader: RecordReader, keys: Vec<LookupKey>) -> (Wait, RecordRequest) {
        let peers = self.operators.select_peers(0);
        let (query, request) = reader.create_request(keys, &peers, &mut self.rng).unwrap();
        (Wait { reader, query }, request)
    }

    fn start_wait(&mut self, keys: Vec<LookupKey>) -> (Wait, MemoryCohort) {
        let (wait, request) = self.create_wait(self.chains.create_reader(HOME_SHARD), keys);
        (wait, self.start_cohort(vec![request]))
    }

    fn start_cohort(&mut self, requests: Vec<RecordRequest>) -> MemoryCohort {
        self.now = Duration::ZERO;
        self.records.start_cohort(&self.operators, 0, requests)
    }

    fn take_replies(
        &mut self,
        cohort: &mut MemoryCohort,
        delay_ms: u64,
    ) -> Vec<(usize, MemberReply)> {
        self.now += Duration::from_millis(delay_ms);
        cohort.take_replies(&mut self.records, &self.operators, self.now)
    }

    fn take_update(&mut self, cohort: &mut MemoryCohort) -> RecordUpdate {
        match self.take_replies(cohort, 0).pop() {
            Some((_, Ok(RecordReply::Update(update)))) => *update,
            other => panic!("expected an update, and got reply={other:?}"),
        }
    }
}

impl Wait {
    fn accept_update(&mut self, update: RecordUpdate) -> Result<RecordProgress, QueryError> {
        (self.reader).accept_update(&self.query, update, has_certified_trees)
    }

    /// Returns the outputs of the records, after checking their paths as the circuit does.
    fn read_outputs(&mut self, update: RecordUpdate) -> Vec<[u8; 32]> {
        let progress = self.accept_update(update).unwrap();
        let mut groups = progress.groups;
        groups.extend(progress.record_groups);
        Vec::from_iter(progress.records.iter().map(|record| {
            let frontier = progress.checkpoint.get_frontier(record.tree);
            let get_group = |id| groups.get(&(record.tree, id)).copied();
            let path = (frontier.compute_path(record.leaf_path.position, get_group)).unwrap();
            let batch_root =
                (record.batch_path).compute_root(Domain::BatchNode, record.output.commitment);
            assert_eq!(batch_root, record.leaf.batch_root);
            let root = path.compute_root(Domain::TreeNode, record.leaf.compute_hash());
            assert_eq!(root, frontier.compute_root());
            record.output.ephemeral_key
        }))
    }
}

fn get_entry(batch: &IndexedBatch, index: usize) -> (LookupKey, [u8; 32]) {
    let CompactOutput { ephemeral_key, .. } = batch.outputs[index];
    (batch.lookup_keys[index].unwrap(), ephemeral_key)
}

/// The shard mints some seals in the middle of a tick and skips others, and streams are replaced.
#[test]
fn wait_gets_each_of_its_outputs_once_with_a_witness() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        let seals = Vec::from_iter((0..12).map(|_| {
            let batch_count = [1, 3, 20, 90][world.rng.random_range(..4usize)];
            Vec::from_iter((0..batch_count).map(|index| {
                let max_count = if index == 0 { 80 } else { 3 };
                let output_count = world.rng.random_range(1..max_count);
                world.create_batch(output_count)
            }))
        }));
        let (keys, mut expected): (Vec<_>, Vec<_>) = (seals[4..].iter())
            .map(|batches| {
                let batch = &batches[world.rng.random_range(..batches.len())];
                get_entry(batch, world.rng.random_range(..batch.outputs.len()))
            })
            .unzip();
        seals[..4]
            .iter()
            .for_each(|batches| world.seal_batches(130, batches));
        world.mint_seal();
        let ((mut wait, mut cohort), mut actual) = (world.start_wait(keys.clone()), Vec::new());
        for (batches, index) in seals[4..].iter().chain([&Vec::new()]).zip(4..) {
            world.seal_batches(if index < 12 { 130 } else { EPOCH_MS }, batches);
            if index == 12 || world.rng.random() {
                world.mint_seal();
            }
            if world.rng.random_ratio(1, 4) {
                let request;
                (wait, request) = world.create_wait(wait.reader, keys.clone());
                cohort = world.start_cohort(vec![request]);
            }
            let delay_ms = world.rng.random_range(..EPOCH_MS);
            for (_, reply) in world.take_replies(&mut cohort, delay_ms) {
                if let RecordReply::Update(update) = reply.unwrap() {
                    actual.extend(wait.read_outputs(*update));
                }
            }
        }
        actual.sort_unstable();
        expected.sort_unstable();
        assert_eq!(actual, expected, "seed={seed}");
    }
}

#[test]
fn tick_above_the_capacity_of_a_table_has_two() {
    let mut world = World::new(1);
    let template = world.create_batch(4096);
    let batches = Vec::from_iter((0..7).map(|_| IndexedBatch {
        outputs: template.outputs.clone(),
        lookup_keys: Vec::from_iter((0..4096).map(|_| Some(world.rng.random()))),
        tree: template.tree.clone(),
    }));
    let entries = batches.iter().zip((0..4096).step_by(680));
    let (keys, expected): (Vec<_>, Vec<_>) = entries
        .map(|(batch, index)| get_entry(batch, index))
        .unzip();
    let (mut wait, mut cohort) = world.start_wait(keys);
    world.seal_batches(EPOCH_MS, &batches);
    world.mint_seal();
    let update = world.take_update(&mut cohort);
    assert_eq!(update.answers.len(), 2);
    assert_eq!(wait.read_outputs(update), expected);
}

#[test]
fn paid_and_unpaid_members_of_a_cohort_get_replies_of_one_size() {
    let mut world = World::new(2);
    let batch = world.create_batch(5);
    let ((key, output), reader) = (get_entry(&batch, 3), world.chains.create_reader(HOME_SHARD));
    let (mut paid, paid_request) = world.create_wait(reader, vec![key]);
    let reader = world.chains.create_reader(HOME_SHARD);
    let (mut unpaid, unpaid_request) = world.create_wait(reader, vec![[7; 16]]);
    // A key of small order must not affect the other members.
    let mut malformed_request = unpaid_request.clone();
    malformed_request.peers[1].encapsulated_key = [0; 32];
    assert_eq!(encode(&paid_request).len(), encode(&unpaid_request).len());
    let mut cohort = world.start_cohort(vec![malformed_request, paid_request, unpaid_request]);
    let replies = world.take_replies(&mut cohort, 0);
    assert_eq!(
        replies,
        [0, 1, 2].map(|index| (index, Ok(RecordReply::Heartbeat)))
    );
    world.seal_batches(EPOCH_MS, &[batch]);
    assert_eq!(world.take_replies(&mut cohort, 0), []);
    world.mint_seal();
    let updates = Vec::from_iter(world.take_replies(&mut cohort, 0).into_iter().map(
        |(_, reply)| {
            let Ok(RecordReply::Update(update)) = reply else {
                panic!("reply={reply:?}")
            };
            *update
        },
    ));
    assert_eq!(encode(&updates[1]).len(), encode(&updates[2]).len());
    assert_eq!(paid.read_outputs(updates[1].clone()), [output]);
    assert_eq!(unpaid.read_outputs(updates[2].clone()).len(), 0);
}

/// A failure that depended on the lookup key would let an entry gateway test for a payment.
#[test]
fn changed_byte_never_changes_a_record_and_fails_paid_and_unpaid_waits_alike() {
    let mut world = World::new(3);
    let batches = [9, 2, 2, 2, 2].map(|output_count| world.create_batch(output_count));
    let start = world.chains.clone();
    let keys = [get_entry(&batches[0], 4).0, [7; 16]];
    let mut streams = keys.map(|key| world.start_wait(vec![key]));
    world.seal_batches(EPOCH_MS, &batches);
    world.mint_seal();
    let updates = streams
        .each_mut()
        .map(|(_, cohort)| encode(&world.take_update(cohort)));
    let accept_bytes = |wait_index: usize, bytes: &[u8]| {
        let (mut reader, query) = (
            start.create_reader(HOME_SHARD),
            &streams[wait_index].0.query,
        );
        let progress = reader.accept_update(query, decode(bytes).ok()?, has_certified_trees);
        Some(progress.ok()?.records)
    };
    let expected = accept_bytes(0, &updates[0]).unwrap();
    assert_eq!(expected.len(), 1);
    let proof_size = encode(&decode::<RecordUpdate>(&updates[0]).unwrap().proof).len();
    let mut suppressed_count = 0;
    for byte_index in proof_size..updates[0].len() {
        let [paid, unpaid] = [0, 1].map(|wait_index| {
            let mut bytes = updates[wait_index].clone();
            bytes[byte_index] ^= 1;
            accept_bytes(wait_index, &bytes)
        });
        assert_eq!(paid.is_some(), unpaid.is_some(), "byte_index={byte_index}");
        let records = paid.unwrap_or_default();
        assert!(
            records.is_empty() || records == expected,
            "byte_index={byte_index}"
        );
        suppressed_count += usize::from(records.is_empty());
    }
    // Only the 4 claims about the tail can change without an effect on the record.
    assert_eq!(suppressed_count, updates[0].len() - proof_size - 18);
}

#[test]
fn omitted_table_is_refused_and_changes_nothing() {
    let mut world = World::new(4);
    let batches = [[world.create_batch(2)], [world.create_batch(2)]];
    let (key, output) = get_entry(&batches[0][0], 0);
    let (mut wait, mut cohort) = world.start_wait(vec![key]);
    batches
        .iter()
        .for_each(|batches| world.seal_batches(EPOCH_MS, batches));
    world.mint_seal();
    let update = world.take_update(&mut cohort);
    let mut incomplete = update.clone();
    incomplete.answers.remove(0);
    assert_eq!(
        wait.accept_update(incomplete).err(),
        Some(QueryError::InvalidReply)
    );
    assert_eq!(wait.read_outputs(update), [output]);
}

#[test]
fn failed_operator_is_named() {
    let blame_peer = |peer_index| Ok(RecordReply::PeerFailed(PeerFailure { peer_index }));
    for (operator_indexes, fault, expected) in [
        (&[2][..], Fault::Unreachable, blame_peer(1)),
        (&[3], Fault::OtherTables, blame_peer(2)),
        (&[0], Fault::OtherTables, Err(EntryFailure)),
        (&[0], Fault::Unreachable, Err(EntryFailure)),
        (&[1, 2, 3], Fault::Unreachable, Err(EntryFailure)),
    ] {
        let mut world = World::new(5);
        let (_, mut cohort) = world.start_wait(vec![[7; 16]]);
        for &index in operator_indexes {
            world.operators.set_fault(index, Some(fault));
        }
        let batch = world.create_batch(2);
        world.seal_batches(EPOCH_MS, &[batch]);
        let mut replies = world.take_replies(&mut cohort, 0);
        replies.extend(world.take_replies(&mut cohort, 1500));
        assert_eq!(
            replies.pop(),
            Some((0, expected)),
            "{operator_indexes:?} {fault:?}"
        );
        assert_eq!(world.take_replies(&mut cohort, EPOCH_MS), []);
    }
}

/// Peer 2 falls up to 4 s behind, or else stops after the first table.
#[test]
fn late_peer_fails_only_if_it_has_a_spare_or_makes_no_progress() {
    for (has_spare, max_table_count, expected_failure_ms) in [
        (true, 99, Some(2500)),
        (false, 99, None),
        (false, 1, Some(3500)),
    ] {
        let mut world = World::new(9);
        (world.operators).set_fault(4, (!has_spare).then_some(Fault::Unreachable));
        let (_, mut cohort) = world.start_wait(vec![[7; 16]]);
        let (batch, mut failure_ms, mut answer_count) = ([world.create_batch(1)], None, 0);
        for step_index in 1..=20u64 {
            world.seal_batches(500, &batch);
            world.mint_seal();
            // Its lag grows to 4 s during the first 8 s.
            let table_count = (step_index / 2).max(step_index.saturating_sub(8));
            cohort.late_operator = Some((2, table_count.min(max_table_count)));
            for (_, reply) in world.take_replies(&mut cohort, 500) {
                match reply.unwrap() {
                    RecordReply::Update(update) => answer_count += update.answers.len(),
                    RecordReply::PeerFailed(PeerFailure { peer_index: 1 }) => {
                        failure_ms = Some(step_index * 500)
                    }
                    reply => assert_eq!(reply, RecordReply::Heartbeat),
                }
            }
        }
        assert_eq!(failure_ms, expected_failure_ms, "has_spare={has_spare}");
        assert!(
            failure_ms.is_some() || answer_count == 12,
            "answer_count={answer_count}"
        );
    }
}

#[test]
fn members_that_a_failed_peer_ended_leave_the_passes_and_the_others_miss_no_record() {
    let mut world = World::new(8);
    let batches = [(); 2].map(|()| world.create_batch(2));
    let keys = Vec::from_iter(batches.iter().flat_map(|batch| batch.lookup_keys[0]));
    // Only the last member does not name operator 4.
    let (mut waits, requests): (Vec<_>, Vec<_>) = ([1, 1, 0].into_iter())
        .map(|offset| {
            let reader = world.chains.create_reader(HOME_SHARD);
            let peers = world.operators.select_peers(offset);
            let (query, request) =
                (reader.create_request(keys.clone(), &peers, &mut world.rng)).unwrap();
            (Wait { reader, query }, request)
        })
        .unzip();
    let mut cohort = world.start_cohort(requests);
    world.operators.set_fault(4, Some(Fault::Unreachable));
    // The first table is answered before the sources are replaced, and minted afterward.
    world.seal_batches(EPOCH_MS, &batches[..1]);
    world.take_replies(&mut cohort, 500);
    let mut replies = world.take_replies(&mut cohort, 300);
    assert_eq!(cohort.count_answered_slots(), 3 * 4 * 2);
    world.seal_batches(EPOCH_MS, &batches[1..]);
    world.mint_seal();
    replies.extend(world.take_replies(&mut cohort, 500));
    assert_eq!(cohort.count_answered_slots(), 4 * 2);
    let Some((2, Ok(RecordReply::Update(update)))) = replies.pop() else {
        panic!("the last reply is not an update of the remaining member");
    };
    let expected = batches.map(|batch| batch.outputs[0].ephemeral_key);
    assert_eq!(waits[2].read_outputs(*update), expected);
}

#[test]
fn stream_cannot_start_before_the_kept_tables() {
    let mut world = World::new(6);
    let reader = world.chains.create_reader(HOME_SHARD);
    let batch = [world.create_batch(1)];
    (0..110).for_each(|_| world.seal_batches(EPOCH_MS, &batch));
    let (_, request) = world.create_wait(reader, vec![[7; 16]]);
    let mut cohort = world.start_cohort(vec![request]);
    // Rule RECORD-7: the wallet has missed nothing until its shard mints.
    assert_eq!(
        world.take_replies(&mut cohort, 0),
        [(0, Ok(RecordReply::Heartbeat))]
    );
    world.mint_seal();
    assert_eq!(
        world.take_replies(&mut cohort, EPOCH_MS),
        [(0, Ok(RecordReply::Expired))]
    );
}

/// Rule RECORD-7. The first table is older than the retention, and more follow than one update holds.
#[test]
fn tables_stay_until_a_stalled_shard_has_minted_them_or_they_exceed_the_limit() {
    for (seal_count, is_kept) in [(300, true), (1030, false)] {
        let mut world = World::new(11);
        let (reader, batch) = (
            world.chains.create_reader(HOME_SHARD),
            [world.create_batch(1)],
        );
        let (key, output) = get_entry(&batch[0], 0);
        (0..seal_count).for_each(|_| world.seal_batches(EPOCH_MS, &batch));
        let (mut wait, request) = world.create_wait(reader, vec![key]);
        let cohort = world.start_cohort(vec![request.clone()]);
        assert_eq!(cohort.count_answered_slots(), 0, "the shard is stalled");
        world.mint_seal();
        world.seal_batches(EPOCH_MS, &[]);
        let mut cohort = world.start_cohort(vec![request]);
        let (mut outputs, mut last_reply) = (Vec::new(), None);
        for (_, reply) in (0..5).flat_map(|_| world.take_replies(&mut cohort, EPOCH_MS)) {
            match reply.unwrap() {
                RecordReply::Update(update) => outputs.extend(wait.read_outputs(*update)),
                reply => last_reply = Some(reply),
            }
        }
        let expected = match is_kept {
            true => (vec![output; seal_count], RecordReply::Heartbeat),
            false => (Vec::new(), RecordReply::Expired),
        };
        assert_eq!((outputs, last_reply.unwrap()), expected);
        // The tables of a stall are dropped after its end.
        (0..21).for_each(|_| world.seal_batches(EPOCH_MS, &[]));
        assert!(world.records.ledger.find_table(0).is_err());
    }
}

/// Rule RECORD-7. The stall outlasts the limit on tables, and the wait's first table is then the oldest.
#[test]
fn wait_that_skips_the_tables_of_a_stall_gets_its_record_at_the_mint() {
    let mut world = World::new(12);
    let (mut reader, other) = (
        world.chains.create_reader(HOME_SHARD),
        [world.create_batch(1)],
    );
    (0..1030).for_each(|_| world.seal_batches(EPOCH_MS, &other));
    reader.skip_tables(world.records.ledger.get_table_end());
    let batch = [world.create_batch(1)];
    let (key, output) = get_entry(&batch[0], 0);
    let (mut wait, request) = world.create_wait(reader, vec![key]);
    let mut cohort = world.start_cohort(vec![request]);
    for index in 0..128 {
        world.seal_batches(EPOCH_MS, if index == 0 { &batch } else { &other });
        let replies = world.take_replies(&mut cohort, EPOCH_MS);
        assert_eq!(replies, [(0, Ok(RecordReply::Heartbeat))]);
    }
    assert_eq!(world.records.ledger.first_table_position(), 1030);
    world.mint_seal();
    let update = world.take_update(&mut cohort);
    assert_eq!(wait.read_outputs(update), [output]);
}

/// A root's backlog of 45 s has about as many tables, which are built in 10 s.
#[test]
fn burst_of_tables_expires_no_recent_position() {
    let mut world = World::new(10);
    let (reader, batch) = (
        world.chains.create_reader(HOME_SHARD),
        [world.create_batch(1)],
    );
    let (key, output) = get_entry(&batch[0], 0);
    (0..110).for_each(|_| world.seal_batches(90, &batch));
    world.mint_seal();
    let (mut wait, request) = world.create_wait(reader, vec![key]);
    let mut cohort = world.start_cohort(vec![request]);
    let update = world.take_update(&mut cohort);
    assert_eq!(wait.read_outputs(update), [output; 110]);
}

#[test]
fn member_that_is_behind_the_tables_gets_one_update_in_each_interval() {
    let mut world = World::new(11);
    let (_, mut cohort) = world.start_wait(vec![[7; 16]]);
    world.take_replies(&mut cohort, 0);
    let batch = [world.create_batch(1)];
    (0..6).for_each(|_| world.seal_batches(EPOCH_MS, &batch));
    world.mint_seal();
    let answer_counts = (1..=6).map(|table_count| {
        cohort.late_operator = Some((2, table_count));
        match world.take_replies(&mut cohort, 100).pop() {
            Some((_, Ok(RecordReply::Update(update)))) => update.answers.len(),
            _ => 0,
        }
    });
    assert_eq!(Vec::from_iter(answer_counts), [0, 0, 0, 4, 0, 2]);
}

/// The peer delivers nothing for 3 s, while the entry gateway is itself 4 s behind the root.
#[test]
fn late_entry_gateway_names_no_equally_late_peer() {
    for (entry_delay_ms, expected) in [(0, true), (4000, false)] {
        let mut world = World::new(12);
        let (_, mut cohort) = world.start_wait(vec![[7; 16]]);
        cohort.entry_delay = Duration::from_millis(entry_delay_ms);
        cohort.late_operator = Some((2, 0));
        let batch = [world.create_batch(1)];
        world.seal_batches(EPOCH_MS, &batch);
        let mut replies = (0..7).flat_map(|_| world.take_replies(&mut cohort, 500));
        let is_named = replies.any(|(_, reply)| matches!(reply, Ok(RecordReply::PeerFailed(_))));
        assert_eq!(is_named, expected, "entry_delay_ms={entry_delay_ms}");
    }
}

/// The wallet gets the leaves 8 to 11 before their tick ends, and the first table ends after leaf 9.
#[test]
fn checkpoint_within_a_tick_of_two_tables_loses_no_record() {
    let mut world = World::new(13);
    let template = world.create_batch(4096);
    let large_batches = [(); 8].map(|()| IndexedBatch {
        outputs: template.outputs.clone(),
        lookup_keys: Vec::from_iter((0..4096).map(|_| Some(world.rng.random()))),
        tree: template.tree.clone(),
    });
    let small_batches = [(); 4].map(|()| world.create_batch(2));
    let entries = large_batches.iter().map(|batch| get_entry(batch, 0));
    let (keys, expected): (Vec<_>, Vec<_>) = entries.unzip();
    let (mut wait, mut cohort) = world.start_wait(keys);
    world.seal_batches(EPOCH_MS, &small_batches);
    let mut actual = Vec::new();
    for (delay_ms, batches) in [(100, &large_batches[..]), (EPOCH_MS, &[])] {
        world.seal_batches(delay_ms, batches);
        world.mint_seal();
        actual.extend(wait.read_outputs(world.take_update(&mut cohort)));
    }
    assert_eq!(actual.len(), expected.len());
}

/// Peer 2 is silent for 1 s, and then answers.
#[test]
fn short_pause_of_a_peer_moves_only_the_cohorts_with_a_shorter_delay() {
    for (move_delay_ms, expected) in [(100, true), (500, false)] {
        let mut world = World::new(14);
        world.records.move_delay = Duration::from_millis(move_delay_ms);
        let (_, mut cohort) = world.start_wait(vec![[7; 16]]);
        world.take_replies(&mut cohort, 0);
        let batch = [world.create_batch(1)];
        world.seal_batches(EPOCH_MS, &batch);
        let mut replies = (1..=20).flat_map(|step_index| {
            (world.operators).set_fault(2, (step_index < 10).then_some(Fault::Unreachable));
            world.take_replies(&mut cohort, 100)
        });
        let is_named = replies.any(|(_, reply)| matches!(reply, Ok(RecordReply::PeerFailed(_))));
        assert_eq!(is_named, expected, "move_delay_ms={move_delay_ms}");
    }
}
