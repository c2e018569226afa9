//! Exhaustive model of rule RESTART-1. Each part of the rule is also removed once, which must fail.
//!
//! A committee has 4 seats and a quorum of 3. A Byzantine seat signs everything, and every signature
//! and certificate can be delivered at any later time. Two records can be proposed at any time, so
//! recoveries compete, repeat, and stop at every step. One citing chain stands for a parent, and two
//! stand for the shards that mint the root's seals.
//!
//! Views 1 and 2 are notarized before any recovery, and view 2 may or may not extend view 1. A record's
//! block has view 10 or 20 and two possible children, of which a seat with an intact log votes for one.
//! Rolled-back logs (rule START-1), key changes and the loss of a citing chain are not modelled.

use std::collections::HashSet;

const SEAT_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;
const FIRST_VIEWS: [u32; 2] = [10, 20];
const GENESIS: Block = Block(1);
const RECORD_VIEW_BITS: u32 = 1 << FIRST_VIEWS[0] | 1 << FIRST_VIEWS[1];

/// A seat's signatures are a bit set. Each record has 4 bits from `RECORD_BIT_COUNT * record_index`.
const RECORD_BIT_COUNT: usize = 4;
const APPROVAL_BIT: u16 = 1;
const RECORD_VOTE_BIT: u16 = 2;
const CHILD_VOTE_BITS: [u16; 2] = [4, 8];
const OLD_VOTE_BIT: u16 = 1 << (2 * RECORD_BIT_COUNT);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A signer casts no further vote below the record's first view.
    StopVoting,
    /// A signer refuses a base below its last finalize vote.
    RefuseEarlierBase,
    /// A seat that has voted for a record's block signs only that base or a block after that record.
    KeepCertifiedBase,
    /// A seat that has lost its log signs only records from after that loss, until it resumes.
    SignFreshRecord,
    /// Only a log that holds the record gives up its votes.
    ResumeOnlySigners,
    /// The record's block gets votes only after a citing chain has accepted the record.
    WaitForAcceptance,
    /// It needs the acceptance of every citing chain.
    WaitForAllCiters,
    /// A chain refuses a record that omits a block which it cites.
    IncludeCitedBlock,
    /// A chain refuses a record whose first view does not exceed that of its last one.
    AcceptIncreasingViews,
    /// A chain cites no block that its accepted record abandons.
    RefuseOldBranch,
    /// A shard mints nothing below the first view of its accepted record.
    MintOnlyNewViews,
    /// A chain compares the view of a cited block's certificate, not that of the block.
    CompareCertificateViews,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    /// Nothing conflicts, and all citing chains can follow two recoveries in a row.
    Safe,
    /// Two certified blocks with entries conflict, but other chains have adopted at most one.
    LostBlock,
    /// Citing chains have adopted conflicting blocks.
    CitedFork,
    NoRecovery,
}

/// The views of a block's branch, as a bit set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Block(u32);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Record {
    first_view: u32,
    base: Block,
    /// The number of log losses before the proposal.
    loss_count: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    /// The number of the seat's last loss of its log, until it resumes. Otherwise 0.
    loss_number: u8,
    /// These three are record indexes.
    stopped_for: Option<u8>,
    voted_for: Option<u8>,
    resumed_at: Option<u8>,
    may_vote: bool,
    last_vote_view: u32,
    /// What has left the seat, which no loss removes.
    signatures: u16,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Citer {
    cited_block: Block,
    cited_view: u32,
    accepted_index: Option<u8>,
    /// By record index, whether the chain has ever accepted it.
    acceptances: [bool; 2],
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// The block of view 2.
    old_block: Block,
    records: Vec<Record>,
    /// The correct seats.
    seats: Vec<Seat>,
    citers: Vec<Citer>,
    /// The signature bits that a quorum has.
    certified_bits: u16,
    loss_count: u8,
}

#[derive(Clone, Copy, Debug)]
struct Model {
    byzantine_count: usize,
    max_loss_count: u8,
    citer_count: usize,
    removed_rule: Option<Rule>,
}

const NEW_SEAT: Seat = Seat {
    loss_number: 0,
    stopped_for: None,
    voted_for: None,
    resumed_at: None,
    may_vote: true,
    last_vote_view: 0,
    signatures: 0,
};

impl Block {
    fn view(self) -> u32 {
        self.0.ilog2()
    }

    fn create_child(self, view: u32) -> Self {
        Self(self.0 | 1 << view)
    }

    fn truncate_to(self, view: u32) -> Self {
        Self(self.0 & ((2 << view) - 1))
    }

    fn conflicts_with(self, other: Self) -> bool {
        let view = self.view().min(other.view());
        self.truncate_to(view) != other.truncate_to(view)
    }

    /// Whether a record on this branch skips `view`. A ledger compares only views.
    fn abandons_view(self, view: u32) -> bool {
        let later_views = self.0 >> view << view;
        later_views & later_views.wrapping_neg() & RECORD_VIEW_BITS > 1 << view
    }
}

impl Record {
    fn block(self) -> Block {
        self.base.create_child(self.first_view)
    }
}

fn shift_bit(bit: u16, record_index: u8) -> u16 {
    bit << (RECORD_BIT_COUNT * usize::from(record_index))
}

impl State {
    fn get_record(&self, index: Option<u8>) -> Option<Record> {
        index.map(|index| self.records[usize::from(index)])
    }

    fn is_certified(&self, bit: u16, record_index: u8) -> bool {
        self.certified_bits & shift_bit(bit, record_index) != 0
    }

    fn list_certified_blocks(&self) -> Vec<Block> {
        let mut blocks = vec![(OLD_VOTE_BIT, self.old_block)];
        for (index, record) in (0..).zip(&self.records) {
            blocks.push((shift_bit(RECORD_VOTE_BIT, index), record.block()));
            for (view, bit) in (record.first_view + 1..).zip(CHILD_VOTE_BITS) {
                blocks.push((shift_bit(bit, index), record.block().create_child(view)));
            }
        }
        blocks.retain(|(bit, _)| self.certified_bits & bit != 0);
        blocks.into_iter().map(|(_, block)| block).collect()
    }
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Tells whether no rule of the model has a true condition in `refusals`.
    fn is_allowed(&self, refusals: &[(Rule, bool)]) -> bool {
        !(refusals.iter()).any(|&(rule, is_refused)| is_refused && self.has_rule(rule))
    }

    fn sign_record(&self, state: &State, seat: Seat, index: u8) -> Option<Seat> {
        let record = state.records[usize::from(index)];
        let (base, first_view) = (record.base, record.first_view);
        let leaves_base = (state.get_record(seat.voted_for))
            .is_some_and(|voted| base != voted.base && base.view() < voted.first_view);
        let is_old =
            (state.get_record(seat.stopped_for)).is_some_and(|last| first_view <= last.first_view);
        let refusals = [
            (Rule::RefuseEarlierBase, base.view() < seat.last_vote_view),
            (Rule::KeepCertifiedBase, leaves_base),
            (Rule::SignFreshRecord, record.loss_count < seat.loss_number),
        ];
        (!is_old && self.is_allowed(&refusals)).then_some(Seat {
            stopped_for: Some(index),
            may_vote: seat.may_vote && !self.has_rule(Rule::StopVoting),
            signatures: seat.signatures | shift_bit(APPROVAL_BIT, index),
            ..seat
        })
    }

    fn list_seat_steps(&self, state: &State, seat: Seat) -> Vec<Seat> {
        let cast_vote = |bit, view| Seat {
            may_vote: false,
            last_vote_view: view,
            signatures: seat.signatures | bit,
            ..seat
        };
        let mut steps = match seat.resumed_at.zip(state.get_record(seat.resumed_at)) {
            _ if !seat.may_vote => Vec::new(),
            None => vec![cast_vote(OLD_VOTE_BIT, state.old_block.view())],
            Some((index, record)) => ((record.first_view + 1..).zip(CHILD_VOTE_BITS))
                .map(|(view, bit)| cast_vote(shift_bit(bit, index), view))
                .collect(),
        };
        for (index, record) in (0..).zip(&state.records) {
            steps.extend(self.sign_record(state, seat, index));
            let is_signer = seat.stopped_for == Some(index);
            let citers = state.citers.iter();
            let accepted_count =
                (citers.filter(|citer| citer.acceptances[usize::from(index)])).count();
            let is_accepted = !self.has_rule(Rule::WaitForAcceptance)
                || accepted_count == self.citer_count
                || accepted_count > 0 && !self.has_rule(Rule::WaitForAllCiters);
            if is_signer && is_accepted && state.is_certified(APPROVAL_BIT, index) {
                steps.push(Seat {
                    voted_for: Some(index),
                    signatures: seat.signatures | shift_bit(RECORD_VOTE_BIT, index),
                    ..seat
                });
            }
            let is_replayed = seat.loss_number > 0 && !self.has_rule(Rule::ResumeOnlySigners);
            if (is_signer || is_replayed) && state.is_certified(RECORD_VOTE_BIT, index) {
                steps.push(Seat {
                    resumed_at: Some(index),
                    last_vote_view: record.first_view,
                    signatures: seat.signatures,
                    ..NEW_SEAT
                });
            }
        }
        if state.loss_count < self.max_loss_count {
            steps.push(Seat {
                loss_number: state.loss_count + 1,
                may_vote: false,
                signatures: seat.signatures,
                ..NEW_SEAT
            });
        }
        steps
    }

    fn list_citer_steps(&self, state: &State, citer: Citer, certified: &[Block]) -> Vec<Citer> {
        let (cited_view, mut steps) = (citer.cited_view, Vec::new());
        let accepted = state.get_record(citer.accepted_index);
        let accepted_block = accepted.map_or(GENESIS, Record::block);
        for (index, record) in (0..).zip(&state.records) {
            let omits_block =
                cited_view >= record.first_view || record.block().abandons_view(cited_view);
            let is_old = record.first_view <= accepted_block.view();
            let refusals = [
                (Rule::IncludeCitedBlock, omits_block),
                (Rule::AcceptIncreasingViews, is_old),
            ];
            if state.is_certified(APPROVAL_BIT, index) && self.is_allowed(&refusals) {
                let mut changed = citer;
                changed.accepted_index = Some(index);
                changed.acceptances[usize::from(index)] = true;
                steps.push(changed);
            }
        }
        for block in certified {
            // A certificate also proves the ancestors of its block. Cited heights increase.
            for view in (1..=block.view()).filter(|view| block.0 & 1 << view != 0) {
                let cited_block = block.truncate_to(view);
                let view = match self.has_rule(Rule::CompareCertificateViews) {
                    true => block.view(),
                    false => view,
                };
                let is_early_mint = self.citer_count > 1 && view < accepted_block.view();
                let refusals = [
                    (Rule::RefuseOldBranch, accepted_block.abandons_view(view)),
                    (Rule::MintOnlyNewViews, is_early_mint),
                ];
                if cited_block.0.count_ones() > citer.cited_block.0.count_ones()
                    && self.is_allowed(&refusals)
                {
                    steps.push(Citer {
                        cited_block,
                        cited_view: cited_view.max(view),
                        ..citer
                    });
                }
            }
        }
        steps
    }

    /// Merges the states that differ only in the order of seats, or in the signers of a certificate.
    fn normalize_state(&self, mut state: State) -> State {
        for bit in (0..=OLD_VOTE_BIT.ilog2()).map(|index| 1 << index) {
            let signers = state.seats.iter().filter(|seat| seat.signatures & bit != 0);
            if signers.count() + self.byzantine_count >= QUORUM_SIZE {
                state.certified_bits |= bit;
            }
        }
        for seat in &mut state.seats {
            seat.signatures &= !state.certified_bits;
            state.loss_count = state.loss_count.max(seat.loss_number);
        }
        state.seats.sort_unstable();
        state.citers.sort_unstable();
        state
    }

    fn list_successors(&self, state: &State, certified: &[Block]) -> Vec<State> {
        let mut successors = Vec::new();
        let mut add_successor = |modify: &dyn Fn(&mut State)| {
            let mut successor = state.clone();
            modify(&mut successor);
            successors.push(self.normalize_state(successor));
        };
        let notarized_blocks = [GENESIS, GENESIS.create_child(1), state.old_block];
        for &base in notarized_blocks.iter().chain(certified) {
            for first_view in FIRST_VIEWS.into_iter().filter(|view| base.view() < *view) {
                let loss_count = state.loss_count;
                let record = Record {
                    first_view,
                    base,
                    loss_count,
                };
                if state.records.len() < 2 && !state.records.contains(&record) {
                    add_successor(&|state| state.records.push(record));
                }
            }
        }
        for (index, &seat) in state.seats.iter().enumerate() {
            for seat in self.list_seat_steps(state, seat) {
                add_successor(&|state| state.seats[index] = seat);
            }
        }
        for (index, &citer) in state.citers.iter().enumerate() {
            for citer in self.list_citer_steps(state, citer, certified) {
                add_successor(&|state| state.citers[index] = citer);
            }
        }
        successors
    }

    /// Returns the most severe outcome, and the number of states.
    fn search_states(&self) -> (Outcome, usize) {
        let citer = Citer {
            cited_block: GENESIS,
            cited_view: 0,
            accepted_index: None,
            acceptances: [false; 2],
        };
        let mut stack = Vec::from([GENESIS, GENESIS.create_child(1)].map(|parent| State {
            old_block: parent.create_child(2),
            records: Vec::new(),
            seats: vec![NEW_SEAT; SEAT_COUNT - self.byzantine_count],
            citers: vec![citer; self.citer_count],
            certified_bits: 0,
            loss_count: 0,
        }));
        let mut visited = HashSet::<State>::from_iter(stack.clone());
        let (mut has_lost_block, mut has_recovered_twice) = (false, false);
        while let Some(state) = stack.pop() {
            let certified = state.list_certified_blocks();
            // A record's block has no entry, so only the blocks around it can be lost.
            has_lost_block |= has_conflict(
                certified
                    .iter()
                    .map(|block| Block(block.0 & !RECORD_VIEW_BITS)),
            );
            has_recovered_twice |= (state.citers.iter())
                .all(|citer| citer.cited_block.0 & RECORD_VIEW_BITS == RECORD_VIEW_BITS);
            for successor in self.list_successors(&state, &certified) {
                let citers = state.citers.iter().chain(&successor.citers);
                if has_conflict(citers.map(|citer| citer.cited_block)) {
                    return (Outcome::CitedFork, visited.len());
                }
                if !visited.contains(&successor) {
                    visited.insert(successor.clone());
                    stack.push(successor);
                }
            }
        }
        let outcome = match (has_recovered_twice, has_lost_block) {
            (false, _) => Outcome::NoRecovery,
            (true, true) => Outcome::LostBlock,
            (true, false) => Outcome::Safe,
        };
        (outcome, visited.len())
    }
}

fn has_conflict(blocks: impl Iterator<Item = Block> + Clone) -> bool {
    (blocks.clone()).any(|block| blocks.clone().any(|other| block.conflicts_with(other)))
}

/// Each row has the numbers of Byzantine seats, lost logs and citing chains, and the removed rule.
fn assert_outcomes(rows: &[(usize, u8, usize, Option<Rule>)], expected: Outcome) {
    let search_row = |&(byzantine_count, max_loss_count, citer_count, removed_rule)| {
        let model = Model {
            byzantine_count,
            max_loss_count,
            citer_count,
            removed_rule,
        };
        let (outcome, state_count) = model.search_states();
        println!("{model:?}: outcome={outcome:?} state_count={state_count}");
        outcome
    };
    let outcomes = Vec::from_iter(rows.iter().map(search_row));
    assert_eq!(outcomes, vec![expected; rows.len()]);
}

/// Every quorum then has two correct signers with intact logs, which corresponds to 4 of 10.
#[test]
fn enough_intact_logs_preserve_every_certified_block() {
    assert_outcomes(&[(1, 0, 1, None)], Outcome::Safe);
    assert_outcomes(
        &[(1, 0, 1, Some(Rule::KeepCertifiedBase))],
        Outcome::LostBlock,
    );
}

#[test]
fn the_acceptance_rules_prevent_a_fork_between_citing_chains() {
    let rows = [
        (2, Rule::WaitForAcceptance),
        (2, Rule::WaitForAllCiters),
        (1, Rule::IncludeCitedBlock),
        (2, Rule::AcceptIncreasingViews),
        (1, Rule::RefuseOldBranch),
    ];
    let rows = rows.map(|(citer_count, rule)| (1, 1, citer_count, Some(rule)));
    assert_outcomes(&rows, Outcome::CitedFork);
}

#[test]
#[ignore = "takes minutes"]
fn lost_logs_lose_only_blocks_that_no_chain_cites() {
    assert_outcomes(&[(1, 0, 2, None)], Outcome::Safe);
    assert_outcomes(&[(1, 1, 1, None), (1, 1, 2, None)], Outcome::LostBlock);
}

#[test]
#[ignore = "takes minutes"]
fn each_other_rule_prevents_a_loss_or_a_fork() {
    assert_outcomes(&[(1, 0, 1, Some(Rule::StopVoting))], Outcome::LostBlock);
    let rows = [
        (1, 0, 1, Some(Rule::RefuseEarlierBase)),
        (1, 1, 2, Some(Rule::SignFreshRecord)),
        (1, 1, 2, Some(Rule::ResumeOnlySigners)),
        (1, 1, 2, Some(Rule::MintOnlyNewViews)),
        (1, 1, 1, Some(Rule::CompareCertificateViews)),
    ];
    assert_outcomes(&rows, Outcome::CitedFork);
}

#[test]
#[ignore = "takes minutes"]
fn larger_models_have_the_same_outcomes() {
    assert_outcomes(&[(0, 1, 1, None)], Outcome::Safe);
    assert_outcomes(&[(1, 2, 1, None)], Outcome::LostBlock);
}
