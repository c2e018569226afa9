//! Exhaustive model of rules REPORT-6 and REPORT-7 beside recovery records. Each rule is also removed
//! once, which must fail.
//!
//! A zone has 4 seats and a quorum of 3. The Byzantine seat signs everything and stores nothing, every
//! leader may be Byzantine, and every signature can be delivered at any later time. The one shard has two
//! versions of one batch: the old one, and one that follows its recovery record or is a fork by a captured
//! committee. Without a fork, the zone and the root can each lose their last blocks once, while the shard
//! is silent.
//!
//! A block is one atomic step. Keys, quotas, time and a second record of one chain are not modelled.

use std::collections::{HashSet, VecDeque};

/// The correct seats in a quorum.
const CORRECT_SIGNER_COUNT: usize = 2;
const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    SyncBeforeSigning,
    RequireQuorum,
    SkipDecidedBatches,
    KeepConflicts,
    RefuseAbandonedStatement,
    RefuseRecordBelowStatement,
    ResumeAfterRoot,
    RootInheritsRecord,
    ZoneInheritsRecord,
    /// A stopped shard signs a new record for the root's, which voids an acceptance by the old root.
    FollowRootRecord,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Safe,
    DuplicateDecision,
    AbandonedBatch,
    MissingCopy,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Storage {
    #[default]
    Missing,
    Unsynced,
    Synced,
}

/// One seat's knowledge of one version of the batch.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SeatBatch {
    storage: Storage,
    is_signed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ZoneBlock {
    Batch(usize),
    Acceptance,
}

/// The root after one block.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Root {
    decisions: Vec<usize>,
    has_old_statement: bool,
    has_acceptance: bool,
    zone_height: usize,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// The correct ones, sorted.
    seats: [[SeatBatch; 2]; 3],
    zone: Vec<ZoneBlock>,
    root: Root,
    /// The newest root block that some shard has minted. A record may abandon all later ones.
    minted_root: Root,
    /// The shard's signers have seen the acceptance that they need.
    has_evidence: bool,
    has_resumed: bool,
    has_zone_record: bool,
    has_root_record: bool,
}

#[derive(Debug)]
struct Model {
    is_captured: bool,
    removed_rule: Option<Rule>,
}

impl State {
    fn count_seats(&self, batch: usize, is_match: impl Fn(SeatBatch) -> bool) -> usize {
        self.seats
            .iter()
            .filter(|seat| is_match(seat[batch]))
            .count()
    }

    fn has_zone_block(&self, block: ZoneBlock) -> bool {
        self.zone.contains(&block)
    }

    fn has_zone_batch(&self) -> bool {
        self.zone
            .iter()
            .any(|block| *block != ZoneBlock::Acceptance)
    }

    /// Returns a copy after `change`.
    fn apply_change(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut successor = self.clone();
        change(&mut successor);
        successor.seats.sort();
        successor
    }
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn add_seat_steps(&self, state: &State, batch: usize, successors: &mut Vec<State>) {
        for (index, seat) in state.seats.iter().enumerate() {
            let SeatBatch { storage, is_signed } = seat[batch];
            let mut add_step = |storage, is_signed| {
                let stored = SeatBatch { storage, is_signed };
                successors.push(state.apply_change(|next| next.seats[index][batch] = stored));
            };
            match storage {
                Storage::Missing => add_step(Storage::Unsynced, is_signed),
                Storage::Unsynced => {
                    add_step(Storage::Synced, is_signed);
                    // A power loss.
                    add_step(Storage::Missing, is_signed);
                    add_step(
                        storage,
                        is_signed || !self.has_rule(Rule::SyncBeforeSigning),
                    );
                }
                Storage::Synced => {
                    add_step(storage, true);
                    let is_conflict = is_signed && !state.has_zone_block(ZoneBlock::Batch(batch));
                    if state.has_zone_batch()
                        && !(is_conflict && self.has_rule(Rule::KeepConflicts))
                    {
                        add_step(Storage::Missing, is_signed);
                    }
                }
            }
        }
    }

    fn add_batch_steps(&self, state: &State, batch: usize, successors: &mut Vec<State>) {
        let copy_count = state.count_seats(batch, |seat| seat.storage == Storage::Synced);
        if copy_count >= CORRECT_SIGNER_COUNT
            && !state.has_zone_batch()
            && (batch == NEW || !state.has_zone_block(ZoneBlock::Acceptance))
        {
            successors.push(state.apply_change(|next| next.zone.push(ZoneBlock::Batch(batch))));
        }
        let signer_count = state.count_seats(batch, |seat| seat.is_signed);
        let is_abandoned = batch == OLD && state.root.has_acceptance;
        if signer_count + usize::from(!self.has_rule(Rule::RequireQuorum)) >= CORRECT_SIGNER_COUNT
            && state.root.decisions.is_empty()
            && !(is_abandoned && self.has_rule(Rule::RefuseAbandonedStatement))
        {
            successors.push(state.apply_change(|next| {
                next.root.decisions.push(batch);
                next.root.has_old_statement = batch == OLD;
            }));
        }
    }

    fn cite_zone_block(&self, root: &mut Root, block: ZoneBlock) {
        root.zone_height += 1;
        match block {
            ZoneBlock::Batch(batch) => {
                if root.decisions.is_empty() || !self.has_rule(Rule::SkipDecidedBatches) {
                    root.decisions.push(batch);
                }
            }
            ZoneBlock::Acceptance => {
                root.has_acceptance |=
                    !root.has_old_statement || !self.has_rule(Rule::RefuseRecordBelowStatement);
            }
        }
    }

    fn add_record_steps(&self, state: &State, successors: &mut Vec<State>) {
        let has_zone_acceptance = state.has_zone_block(ZoneBlock::Acceptance);
        if !has_zone_acceptance && !state.has_zone_block(ZoneBlock::Batch(OLD)) {
            successors.push(state.apply_change(|next| next.zone.push(ZoneBlock::Acceptance)));
        }
        if state.root.has_acceptance || has_zone_acceptance && !self.has_rule(Rule::ResumeAfterRoot)
        {
            successors.push(state.apply_change(|next| next.has_evidence = true));
        }
        successors.push(state.apply_change(|next| next.has_resumed |= next.has_evidence));
        if self.is_captured {
            return;
        }
        if !state.has_root_record {
            successors.push(state.apply_change(|next| {
                (next.root, next.has_root_record) = (next.minted_root.clone(), true);
                next.root.has_acceptance |=
                    next.has_resumed && self.has_rule(Rule::RootInheritsRecord);
                next.has_evidence &= !self.has_rule(Rule::FollowRootRecord);
            }));
        }
        // The root accepts the zone's record in a block, which the root's own record inherits.
        for height in (state.root.zone_height..state.zone.len()).filter(|_| !state.has_zone_record)
        {
            successors.push(state.apply_change(|next| {
                next.zone.truncate(height);
                next.has_zone_record = true;
                if next.root.has_acceptance
                    && self.has_rule(Rule::ZoneInheritsRecord)
                    && !next.has_zone_block(ZoneBlock::Acceptance)
                {
                    next.zone.push(ZoneBlock::Acceptance);
                }
            }));
        }
    }

    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut successors = vec![state.apply_change(|next| next.minted_root = next.root.clone())];
        for batch in [OLD, NEW] {
            if batch == OLD || self.is_captured || state.has_resumed {
                self.add_seat_steps(state, batch, &mut successors);
                self.add_batch_steps(state, batch, &mut successors);
            }
        }
        if let Some(&block) = state.zone.get(state.root.zone_height) {
            successors.push(state.apply_change(|next| self.cite_zone_block(&mut next.root, block)));
        }
        self.add_record_steps(state, &mut successors);
        successors
    }

    fn check_safety(&self, state: &State) -> Outcome {
        let decisions = &state.root.decisions;
        // The zone's record gives up the outputs that only its abandoned blocks held.
        let lacks_copies = |&batch: &usize| {
            !state.has_zone_record
                && !state.has_zone_block(ZoneBlock::Batch(batch))
                && state.count_seats(batch, |seat| seat.storage == Storage::Synced)
                    < CORRECT_SIGNER_COUNT
        };
        if decisions.len() > 1 {
            Outcome::DuplicateDecision
        } else if state.has_resumed
            && (decisions.contains(&OLD) || state.has_zone_block(ZoneBlock::Batch(OLD)))
        {
            Outcome::AbandonedBatch
        } else if decisions.iter().any(lacks_copies) {
            Outcome::MissingCopy
        } else {
            Outcome::Safe
        }
    }

    /// Returns the first violation, and every decision that some state has.
    fn search_states(&self) -> (Outcome, HashSet<usize>) {
        let mut queue = VecDeque::from([State::default()]);
        let (mut visited, mut outcome) = (HashSet::from([State::default()]), Outcome::Safe);
        while outcome == Outcome::Safe
            && let Some(state) = queue.pop_front()
        {
            outcome = self.check_safety(&state);
            let successors = self.list_successors(&state).into_iter();
            queue.extend(successors.filter(|successor| visited.insert(successor.clone())));
        }
        println!(
            "{self:?}: outcome={outcome:?} state_count={}",
            visited.len()
        );
        let decisions = visited.into_iter().flat_map(|state| state.root.decisions);
        (outcome, decisions.collect())
    }
}

#[test]
fn all_rules_together_are_safe_and_decide_either_batch() {
    for is_captured in [false, true] {
        let model = Model {
            is_captured,
            removed_rule: None,
        };
        assert_eq!(
            model.search_states(),
            (Outcome::Safe, HashSet::from([OLD, NEW])),
            "{model:?}"
        );
    }
}

#[test]
fn each_rule_is_necessary() {
    use {Outcome::*, Rule::*};
    let rows = [
        (SyncBeforeSigning, MissingCopy),
        (RequireQuorum, MissingCopy),
        (SkipDecidedBatches, DuplicateDecision),
        (KeepConflicts, MissingCopy),
        (RefuseAbandonedStatement, AbandonedBatch),
        (RefuseRecordBelowStatement, AbandonedBatch),
        (ResumeAfterRoot, AbandonedBatch),
        (RootInheritsRecord, AbandonedBatch),
        (ZoneInheritsRecord, AbandonedBatch),
        (FollowRootRecord, AbandonedBatch),
    ];
    for (rule, expected) in rows {
        let model = Model {
            is_captured: rule == KeepConflicts,
            removed_rule: Some(rule),
        };
        assert_eq!(model.search_states().0, expected, "{model:?}");
    }
}
