//! Exhaustive model of leaderless zone signatures, which `journal/zone-signatures.md` specifies and no
//! node implements. Each rule is also removed once, which must fail.
//!
//! A zone has 4 seats and a quorum of 3. The Byzantine seat signs everything and stores nothing, every
//! root leader may be Byzantine, and every signature and seal can be delivered at any later time. The
//! one shard has two branches of two blocks, each with a batch. Its second branch is a fork by a
//! captured committee, or follows a recovery record that abandons the first.
//!
//! The root's consensus is one atomic step, and a prefix hash is the set of its batches. Quotas, time,
//! blocks without a batch, and a second record of one chain are not modelled.

use std::collections::{HashSet, VecDeque};

const QUORUM_SIZE: usize = 3;
const BYZANTINE_COUNT: usize = 1;
const CORRECT_COUNT: usize = 3;
const MAX_HEIGHT: u32 = 2;

/// A bit set. Bit `2 * branch_index + height - 1` stands for a block and its batch.
type Batches = u8;
const OLD_BRANCH: Batches = 0b0011;
const NEW_BRANCH: Batches = 0b1100;
/// A block at height 1 whose certificate or outputs are invalid.
const FORGED_BATCH: Batches = 0b1_0000;
/// By height minus 1.
const HEIGHT_BATCHES: [Batches; 2] = [0b1_0101, 0b1010];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A seat verifies the certificate and the outputs.
    VerifyBatch,
    /// A seat syncs a batch before it signs.
    SyncBeforeSigning,
    /// A seat holds every unsealed batch of the prefix that it signs.
    StoreWholePrefix,
    /// The root counts a quorum of signers, not one more than the Byzantine ones.
    RequireQuorum,
    /// The root computes the prefix from the batch headers in its block.
    RecomputePrefix,
    /// The root decides only the batches above its cursor.
    CheckBatchOrder,
    /// A seat that does not continue a sealed cursor restarts from it.
    SwitchToSealedCursor,
    /// The root counts only the keys that it has recorded last.
    CountCurrentKeys,
    /// After the upgrade, a prefix starts at the root's cursor and not at the zone's last block.
    StartAtRootCursor,
    /// The root accepts a shard's record, and not only the zone.
    RootAcceptsShardRecord,
    /// The root refuses a shard's record that omits a sealed batch.
    IncludeSealedBatch,
    /// A statement names its block's last record, which must be the one that the root has accepted.
    NameShardRecord,
    /// A seat drops its unsealed batches when a block names a newer record than they do.
    DropAbandonedBatches,
    /// A statement names the root's last record.
    NameRootRecord,
    /// A record of the root repeats the acceptances of shards' records in its abandoned blocks.
    KeepAcceptances,
    /// A record of the root repeats the key changes in its abandoned blocks.
    KeepKeyChanges,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Safe,
    /// A decided batch has fewer correct copies than a quorum guarantees, less the lost disks.
    MissingCopy,
    ForgedBatch,
    RepeatedBatch,
    /// A batch is decided although a record has undone its burn, which creates money.
    AbandonedBatch,
    /// The correct seats alone cannot get the shard's newest block sealed.
    Stall,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Fork,
    /// One correct seat is wiped or rolled back.
    DiskLoss,
    ShardRecord,
    RootRecord,
    /// A correct seat's key is replaced, and the old one leaks once the root has recorded that.
    KeyChange,
    /// The run starts with a batch that a zone block of the previous release holds.
    Upgrade,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Cursor {
    batches: Batches,
    /// The batches since the upgrade.
    prefix: Batches,
    follows_root_record: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    cursor: Cursor,
    synced_batches: Batches,
    has_leaked_key: bool,
    /// Sorted. No loss removes what has left the seat.
    statements: Vec<Cursor>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Root {
    cursor: Cursor,
    has_accepted_record: bool,
    has_key_change: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    seats: [Seat; CORRECT_COUNT],
    root: Root,
    /// The newest seal that a shard has minted, which a record of the root keeps.
    minted_root: Root,
    abandoned_cursor: Option<Cursor>,
    has_shard_record: bool,
    has_lost_disk: bool,
    has_repeated_batch: bool,
}

#[derive(Clone, Copy, Debug)]
struct Model<'a> {
    faults: &'a [Fault],
    removed_rule: Option<Rule>,
}

fn list_batches(batches: Batches) -> impl Iterator<Item = Batches> {
    (0..Batches::BITS)
        .map(|index| 1 << index)
        .filter(move |batch| batches & batch != 0)
}

impl Cursor {
    fn height(self) -> u32 {
        self.batches.count_ones()
    }

    fn list_next_batches(self) -> Batches {
        (HEIGHT_BATCHES.get(self.height() as usize)).map_or(0, |batches| *batches)
    }

    fn append_batch(self, batch: Batches) -> Self {
        Self {
            batches: self.batches | batch,
            prefix: self.prefix | batch,
            ..self
        }
    }

    fn last_batch(self) -> Batches {
        (self.height().checked_sub(1))
            .map_or(0, |index| self.batches & HEIGHT_BATCHES[index as usize])
    }

    fn continues(self, other: Self) -> bool {
        other.batches & !self.batches == 0 && self.prefix & other.batches == other.prefix
    }
}

impl Seat {
    fn sign_cursor(&mut self) {
        if let Err(index) = self.statements.binary_search(&self.cursor) {
            self.statements.insert(index, self.cursor);
        }
    }

    /// A seat's quota makes it delete the unsealed batches that it no longer follows.
    fn restart_from(&mut self, cursor: Cursor) {
        self.synced_batches &= cursor.batches;
        self.cursor = cursor;
    }
}

impl Model<'_> {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn has_fault(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    fn get_certified_batches(&self, state: &State) -> Batches {
        match self.has_fault(Fault::Fork) || state.has_shard_record {
            true => OLD_BRANCH | NEW_BRANCH,
            false => OLD_BRANCH,
        }
    }

    /// Only the header of a block after a record shows that record. A fork shows nothing.
    fn receive_block(&self, state: &State, seat: &mut Seat, batch: Batches) {
        if state.has_shard_record && self.has_rule(Rule::DropAbandonedBatches) {
            if batch & NEW_BRANCH != 0 && seat.cursor.batches & OLD_BRANCH != 0 {
                seat.restart_from(Cursor {
                    follows_root_record: seat.cursor.follows_root_record,
                    ..Cursor::default()
                });
            } else if batch & OLD_BRANCH != 0 && seat.cursor.batches & NEW_BRANCH != 0 {
                return;
            }
        }
        if seat.cursor.list_next_batches() & batch != 0 {
            seat.cursor = seat.cursor.append_batch(batch);
            if self.has_rule(Rule::SyncBeforeSigning) {
                seat.synced_batches |= batch;
            }
            seat.sign_cursor();
        }
    }

    fn receive_seal(&self, seat: &mut Seat, sealed: Cursor) {
        // Rule RESTART-2: a seat that knows the root's record refuses the abandoned seals.
        let may_switch = sealed.follows_root_record >= seat.cursor.follows_root_record
            && self.has_rule(Rule::SwitchToSealedCursor);
        if sealed.follows_root_record && !seat.cursor.follows_root_record
            || may_switch && !seat.cursor.continues(sealed)
        {
            seat.restart_from(sealed);
        }
    }

    fn list_seat_steps(&self, state: &State, seat: &Seat) -> Vec<Seat> {
        let mut steps = Vec::new();
        let mut add_step = |modify: &dyn Fn(&mut Seat)| {
            let mut changed = seat.clone();
            modify(&mut changed);
            steps.push(changed);
        };
        let forged_batch = FORGED_BATCH * u8::from(!self.has_rule(Rule::VerifyBatch));
        for batch in list_batches(self.get_certified_batches(state) | forged_batch) {
            add_step(&|seat| self.receive_block(state, seat, batch));
            if !self.has_rule(Rule::StoreWholePrefix)
                && seat.cursor.list_next_batches() & batch != 0
            {
                add_step(&|seat| seat.cursor = seat.cursor.append_batch(batch));
            }
        }
        let seals = [state.root.cursor, state.minted_root.cursor];
        for sealed in seals.into_iter().chain(state.abandoned_cursor) {
            add_step(&|seat| self.receive_seal(seat, sealed));
        }
        steps
    }

    fn has_quorum(&self, state: &State, statement: Cursor) -> bool {
        let counts_old_key = !state.root.has_key_change || !self.has_rule(Rule::CountCurrentKeys);
        let has_signed = |seat: &&Seat| {
            seat.statements.contains(&statement) || seat.has_leaked_key && counts_old_key
        };
        state.seats.iter().filter(has_signed).count() + BYZANTINE_COUNT
            >= QUORUM_SIZE - usize::from(!self.has_rule(Rule::RequireQuorum))
    }

    /// Returns the state after a seal with `statement`, whose leader supplies the headers of `batches`.
    fn seal_statement(&self, state: &State, statement: Cursor, batches: Batches) -> Option<State> {
        let Root {
            cursor,
            has_accepted_record,
            ..
        } = state.root;
        let refusals = [
            (
                Rule::RecomputePrefix,
                statement.prefix != cursor.prefix | batches,
            ),
            (
                Rule::CheckBatchOrder,
                statement.height() != cursor.height() + batches.count_ones(),
            ),
            (
                Rule::NameShardRecord,
                has_accepted_record && statement.last_batch() & OLD_BRANCH != 0,
            ),
            (
                Rule::NameRootRecord,
                statement.follows_root_record != cursor.follows_root_record,
            ),
        ];
        let is_refused = (refusals.iter()).any(|&(rule, applies)| applies && self.has_rule(rule));
        (!is_refused && self.has_quorum(state, statement)).then(|| {
            let mut successor = state.clone();
            successor.has_repeated_batch = cursor.batches & batches != 0;
            successor.root.cursor = cursor.append_batch(batches);
            successor
        })
    }

    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        for statement in state.seats.iter().flat_map(|seat| &seat.statements) {
            let last_batch = statement.last_batch();
            let earlier_batches = HEIGHT_BATCHES[0] * u8::from(statement.height() == MAX_HEIGHT);
            for batch in list_batches(earlier_batches).chain([0]) {
                successors.extend(self.seal_statement(state, *statement, batch | last_batch));
            }
        }
        let mut add_successor = |modify: &dyn Fn(&mut State)| {
            let mut successor = state.clone();
            modify(&mut successor);
            successors.push(successor);
        };
        for (index, seat) in state.seats.iter().enumerate() {
            for changed in self.list_seat_steps(state, seat) {
                add_successor(&|state| state.seats[index] = changed.clone());
            }
            if self.has_fault(Fault::DiskLoss) && !state.has_lost_disk {
                for kept_batches in [0, HEIGHT_BATCHES[0]] {
                    add_successor(&|state| {
                        state.has_lost_disk = true;
                        state.seats[index].restart_from(Cursor {
                            batches: seat.cursor.batches & kept_batches,
                            prefix: seat.cursor.prefix & kept_batches,
                            follows_root_record: seat.cursor.follows_root_record
                                && kept_batches != 0,
                        });
                    });
                }
            }
            if self.has_fault(Fault::KeyChange)
                && !state.seats.iter().any(|seat| seat.has_leaked_key)
            {
                add_successor(&|state| {
                    state.root.has_key_change = true;
                    state.seats[index].has_leaked_key = true;
                    state.seats[index].statements.clear();
                });
            }
        }
        let is_checked_by_root = self.has_rule(Rule::RootAcceptsShardRecord);
        let omits_batch = state.root.cursor.height() > 0 && self.has_rule(Rule::IncludeSealedBatch);
        if self.has_fault(Fault::ShardRecord) && !state.has_shard_record && !omits_batch {
            add_successor(&|state| {
                state.has_shard_record = true;
                state.root.has_accepted_record = is_checked_by_root;
            });
        }
        if self.has_fault(Fault::RootRecord) && state.abandoned_cursor.is_none() {
            add_successor(&|state| state.minted_root = state.root);
            add_successor(&|state| {
                let abandoned = std::mem::replace(&mut state.root, state.minted_root);
                state.abandoned_cursor = Some(abandoned.cursor);
                state.root.cursor.follows_root_record = true;
                state.root.has_accepted_record |=
                    abandoned.has_accepted_record && self.has_rule(Rule::KeepAcceptances);
                state.root.has_key_change |=
                    abandoned.has_key_change && self.has_rule(Rule::KeepKeyChanges);
                state.minted_root = state.root;
            });
        }
        (successors.iter_mut()).for_each(|successor| successor.seats.sort_unstable());
        successors
    }

    /// Tells whether the shard's newest block is sealed once the Byzantine seat is silent and every
    /// message arrives. A captured shard may split the seats, which stalls only that shard.
    fn can_seal_newest_block(&self, state: &State) -> bool {
        let sealed = state.root.cursor;
        let branch = match state.has_shard_record || sealed.batches & NEW_BRANCH != 0 {
            true => NEW_BRANCH,
            false => OLD_BRANCH,
        };
        let is_split = |seat: &Seat| {
            let mut cursors = [sealed, seat.cursor].into_iter();
            seat.cursor.continues(sealed) && cursors.any(|cursor| cursor.batches & !branch != 0)
        };
        if sealed.height() == MAX_HEIGHT
            || self.has_fault(Fault::Fork) && state.seats.iter().any(is_split)
        {
            return true;
        }
        let mut state = state.clone();
        for index in 0..CORRECT_COUNT {
            let mut seat = state.seats[index].clone();
            self.receive_seal(&mut seat, sealed);
            list_batches(branch).for_each(|batch| self.receive_block(&state, &mut seat, batch));
            seat.sign_cursor();
            state.seats[index] = seat;
        }
        let statement = state.seats[0].cursor;
        state.seats.iter().all(|seat| seat.cursor == statement)
            && (self.seal_statement(&state, statement, branch & !sealed.batches)).is_some()
    }

    fn check_safety(&self, state: &State) -> Outcome {
        let decided_batches = state.root.cursor.batches;
        let lacks_copies = |batch| {
            let holders = (state.seats.iter()).filter(|seat| seat.synced_batches & batch != 0);
            holders.count() + usize::from(state.has_lost_disk) < QUORUM_SIZE - BYZANTINE_COUNT
        };
        if state.has_repeated_batch {
            Outcome::RepeatedBatch
        } else if decided_batches & FORGED_BATCH != 0 {
            Outcome::ForgedBatch
        } else if state.has_shard_record && decided_batches & OLD_BRANCH != 0 {
            Outcome::AbandonedBatch
        } else if list_batches(decided_batches).any(lacks_copies) {
            Outcome::MissingCopy
        } else {
            Outcome::Safe
        }
    }

    /// With [`Fault::Upgrade`], the first seal of the new version is before or after that of the batch.
    fn list_initial_states(&self) -> Vec<State> {
        if !self.has_fault(Fault::Upgrade) {
            return vec![State::default()];
        }
        let zone_batch = OLD_BRANCH & HEIGHT_BATCHES[0];
        let create_state = |sealed_batches| {
            let mut state = State::default();
            state.root.cursor.batches = sealed_batches;
            state.minted_root = state.root;
            for seat in &mut state.seats {
                seat.synced_batches = zone_batch;
                seat.cursor.batches = match self.has_rule(Rule::StartAtRootCursor) {
                    true => sealed_batches,
                    false => zone_batch,
                };
            }
            state
        };
        Vec::from([0, zone_batch].map(create_state))
    }

    /// Returns the first violation of safety, or else whether any state stalls.
    fn search_states(&self) -> Outcome {
        let mut queue = VecDeque::from(self.list_initial_states());
        let mut visited = HashSet::<State>::from_iter(queue.clone());
        let mut outcome = Outcome::Safe;
        while let Some(state) = queue.pop_front() {
            let violation = self.check_safety(&state);
            if violation != Outcome::Safe {
                outcome = violation;
                break;
            }
            if !self.can_seal_newest_block(&state) {
                outcome = Outcome::Stall;
            }
            let successors = self.list_successors(&state).into_iter();
            queue.extend(successors.filter(|successor| visited.insert(successor.clone())));
        }
        println!(
            "{self:?}: outcome={outcome:?} state_count={}",
            visited.len()
        );
        outcome
    }
}

fn assert_safe(rows: &[&[Fault]]) {
    for faults in rows {
        let removed_rule = None;
        let model = Model {
            faults,
            removed_rule,
        };
        assert_eq!(model.search_states(), Outcome::Safe, "{model:?}");
    }
}

#[test]
fn all_rules_together_are_safe_and_live() {
    use Fault::*;
    assert_safe(&[
        &[Fork, DiskLoss],
        &[ShardRecord, DiskLoss, KeyChange],
        &[RootRecord, KeyChange],
        &[Upgrade, DiskLoss, KeyChange],
    ]);
}

#[test]
#[ignore = "takes minutes"]
fn more_faults_together_have_the_same_outcome() {
    use Fault::*;
    assert_safe(&[
        &[Fork, DiskLoss, KeyChange],
        &[Fork, RootRecord],
        &[Upgrade, DiskLoss, RootRecord, KeyChange],
        &[ShardRecord, RootRecord],
    ]);
}

#[test]
fn each_rule_prevents_a_violation() {
    use {Fault::*, Outcome::*, Rule::*};
    let rows: [(Rule, &[Fault], Outcome); 16] = [
        (VerifyBatch, &[], ForgedBatch),
        (SyncBeforeSigning, &[], MissingCopy),
        (StoreWholePrefix, &[], MissingCopy),
        (RequireQuorum, &[], MissingCopy),
        (RecomputePrefix, &[], MissingCopy),
        (CheckBatchOrder, &[], RepeatedBatch),
        (SwitchToSealedCursor, &[Fork], Stall),
        (CountCurrentKeys, &[KeyChange], MissingCopy),
        (StartAtRootCursor, &[Upgrade], Stall),
        (RootAcceptsShardRecord, &[ShardRecord], AbandonedBatch),
        (IncludeSealedBatch, &[ShardRecord], AbandonedBatch),
        (NameShardRecord, &[ShardRecord], AbandonedBatch),
        (DropAbandonedBatches, &[ShardRecord], AbandonedBatch),
        (NameRootRecord, &[RootRecord], MissingCopy),
        (KeepAcceptances, &[ShardRecord, RootRecord], AbandonedBatch),
        (KeepKeyChanges, &[KeyChange, RootRecord], MissingCopy),
    ];
    let outcomes = rows.map(|(rule, faults, _)| {
        let removed_rule = Some(rule);
        let model = Model {
            faults,
            removed_rule,
        };
        (rule, model.search_states())
    });
    assert_eq!(outcomes, rows.map(|(rule, _, expected)| (rule, expected)));
}
