//! Turns what remains of a payroll into splits, barriers and payouts, by rules LOCK-2 to LOCK-6 and LOCK-11.

use std::sync::Arc;

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole, text::PaymentId};

use super::{
    funding::{Funding, Node},
    locks::{Lock, MAX_LANE_COUNT, compute_address_key, encode_boundaries},
    planner::Planner,
};
use crate::{
    error::Result,
    payment::{FIRST_WAGE_PART_INDEX, OPENING_PART_INDEX, find_next_part_index},
    plan::{
        DueRequest, Job, Operation, PaymentIdOrigin, PaymentRequest, PayrollWork, RoundOptions,
        Step, check_lag, generate_payment_id, plan_request, selection::get_max_input_count,
    },
    revision::{PayrollRecord, Revision, RevisionKind},
    status::PaymentStatus,
    store::{Lanes, Resource, Store, derive_registration_id},
};

const PAYOUT_SIZE: usize = Operation::MAX_OUTPUT_COUNT;
/// The most consecutive payouts of one lane in one round. Each checks the wages of those before it.
const MAX_CHAIN_LENGTH: usize = 8;

/// The due wages by lane, with the sequences of the same database transaction.
struct Layout {
    id: PaymentId,
    /// The saved lanes, or those that the first transaction will open.
    lanes: Lanes,
    /// The outputs of each payout of each lane.
    payouts_by_lane: Vec<Vec<Vec<PlannedOutput>>>,
    /// Every lane's first payout, then every lane's second, and so on.
    payouts: Vec<Payout>,
    /// The lanes that must spend a lock before any payout is built.
    barrier_lanes: Vec<usize>,
    /// The revision that the next transaction in lane 0 saves.
    revision: Option<Revision>,
    /// Set while the payroll needs one.
    registration: Option<Registration>,
}

/// Rule LOCK-10: the split that orders a payroll among those without a chosen id.
struct Registration {
    id: PaymentId,
    sequence: usize,
}

/// What a node of the funding tree does.
#[derive(Clone, Copy)]
enum Task {
    Split,
    Barrier { lane: usize },
    Payout(Payout),
}

#[derive(Clone, Copy)]
struct Payout {
    lane: usize,
    /// The number of payouts before it in its lane.
    position: usize,
}

/// Rule LOCK-2: cuts `address_keys`, which are sorted, into lanes of whole payouts.
fn cut_lanes(address_keys: impl ExactSizeIterator<Item = u64>) -> Lanes {
    let lane_size = PAYOUT_SIZE
        * address_keys
            .len()
            .div_ceil(PAYOUT_SIZE * MAX_LANE_COUNT)
            .max(1);
    Lanes::new(address_keys.step_by(lane_size).skip(1).collect())
}

/// Fills `outputs` up to the payout shape. A smaller shape would show that a transaction holds the
/// last wage alone, and so the exact headcount.
fn pad_to_payout(store: &Store, mut outputs: Vec<PlannedOutput>) -> Vec<PlannedOutput> {
    let padding = PlannedOutput::new(
        store.account.derive_default_address(),
        0,
        OutputRole::Padding,
    );
    outputs.resize(PAYOUT_SIZE, padding);
    outputs
}

/// Returns the request of a transaction that pays nobody.
fn build_internal_request(id: PaymentId, outputs: Vec<PlannedOutput>) -> DueRequest {
    DueRequest {
        id,
        operation: Operation::Private(outputs),
        resources: Vec::new(),
    }
}

/// Divides the due wages of one lane into payouts. Each invoice has its own, because only a
/// transaction with one payee has inputs for the locks of rule LOCK-7.
fn group_payouts(outputs: Vec<PlannedOutput>) -> Vec<Vec<PlannedOutput>> {
    let (invoices, wages): (Vec<_>, Vec<_>) =
        outputs.into_iter().partition(|output| output.is_invoice);
    let payouts = wages.chunks(PAYOUT_SIZE).chain(invoices.chunks(1));
    payouts.map(<[_]>::to_vec).collect()
}

impl Layout {
    fn new(store: &Store, work: &PayrollWork) -> Result<Self> {
        let id = &work.id;
        let mut keyed_outputs: Vec<_> = work
            .outputs
            .iter()
            .map(|output| {
                (
                    compute_address_key(store.account, id, &output.address),
                    output,
                )
            })
            .collect();
        keyed_outputs.sort_by_key(|(address_key, _)| *address_key);
        let mut lanes = store.read_lanes(id)?;
        if !lanes.is_open() {
            lanes = cut_lanes(keyed_outputs.iter().map(|(address_key, _)| *address_key));
        }

        // Rule LOCK-4: each lane has its own part indexes, so that no two copies assign the same one.
        let (first_new_index, lane_count) = (
            find_next_part_index(&store.list_attempts(id)?),
            lanes.lane_count() as u32,
        );
        let mut next_indexes: Vec<_> = (first_new_index..first_new_index + lane_count).collect();
        next_indexes.sort_by_key(|part_index| part_index % lane_count);
        let mut outputs_by_lane = vec![Vec::new(); lanes.lane_count()];
        for (address_key, output) in keyed_outputs {
            let (lane, mut output) = (lanes.find_lane(address_key), output.clone());
            if output.part_index >= first_new_index {
                output.part_index = next_indexes[lane];
                next_indexes[lane] += lane_count;
            }
            outputs_by_lane[lane].push(output);
        }
        let payouts_by_lane: Vec<_> = outputs_by_lane.into_iter().map(group_payouts).collect();
        let mut payouts = Vec::new();
        for (lane, lane_payouts) in payouts_by_lane.iter().enumerate() {
            payouts.extend((0..lane_payouts.len()).map(|position| Payout { lane, position }));
        }
        // Counting the saved payouts too keeps the order after an interruption.
        payouts.sort_by_key(|&Payout { lane, position }| {
            lanes.sequences[lane].saturating_sub(u64::from(lane == 0)) + position as u64
        });
        let registered_ids = store.list_registered_payrolls()?;
        let sequence = registered_ids.len();
        let has_started = lanes.is_open() || first_new_index > FIRST_WAGE_PART_INDEX;
        let registration = derive_registration_id(id)
            .filter(|_| !has_started && !registered_ids.contains(id))
            .map(|id| Registration { id, sequence });
        let barrier_lanes = match work.revision {
            Some(revision) if revision.kind == RevisionKind::Amendment && lanes.is_open() => {
                (1..lanes.lane_count()).collect()
            }
            _ => store.list_due_barriers(id)?,
        };
        Ok(Self {
            registration,
            barrier_lanes,
            revision: work.revision,
            id: id.clone(),
            lanes,
            payouts_by_lane,
            payouts,
        })
    }

    fn needs_opening(&self) -> bool {
        !self.lanes.is_open() && self.lanes.lane_count() > 1
    }

    /// Tells whether the next transaction is a split that spends a lock of lane 0. The only payout of
    /// an id with one lane saves its revision itself.
    fn needs_locked_split(&self) -> bool {
        let is_one_payout = self.lanes.lane_count() == 1 && self.payouts.len() == 1;
        self.needs_opening() || (self.revision.is_some() && !is_one_payout)
    }

    fn get_task(&self, node: &Node) -> Task {
        match node.payout_index {
            None => Task::Split,
            Some(index) => match index.checked_sub(self.payouts.len()) {
                None => Task::Payout(self.payouts[index]),
                Some(barrier_index) => Task::Barrier {
                    lane: self.barrier_lanes[barrier_index],
                },
            },
        }
    }

    /// Returns the outputs of the lane's earlier payouts, and those of `payout`.
    fn split_lane(&self, payout: Payout) -> (&[Vec<PlannedOutput>], &[PlannedOutput]) {
        let payouts = &self.payouts_by_lane[payout.lane];
        (&payouts[..payout.position], &payouts[payout.position])
    }

    /// Returns the nodes of the payouts, followed by those of the barriers.
    fn list_leaf_nodes(&self, fee: u64) -> Vec<Node> {
        let nodes = self.payouts.iter().enumerate().map(|(index, &payout)| {
            let outputs = self.split_lane(payout).1;
            let values = outputs.iter().map(|output| output.value);
            let mut node = Node::new(Some(index), values.collect(), fee);
            if outputs[0].is_invoice {
                // Rule LOCK-7 takes one input.
                node.max_input_count = get_max_input_count(outputs.len()) - 1;
            }
            node
        });
        let barrier_indexes = (self.payouts.len()..).take(self.barrier_lanes.len());
        let barriers = barrier_indexes.map(|index| Node::new(Some(index), Vec::new(), fee));
        nodes.chain(barriers).collect()
    }

    fn plan_funding(&self, values: Vec<u64>, fee: u64) -> Funding {
        let mut funding = Funding::new(self.list_leaf_nodes(fee), values, fee);
        if self.needs_locked_split() {
            funding.start_with_split();
        }
        if self.registration.is_some() {
            funding.prepend_split();
        }
        funding
    }

    fn plan_split(&self, store: &Store, values: &[u64], allow_delay: bool) -> Result<Step> {
        if !allow_delay {
            check_lag(store, std::iter::empty())?;
        }
        let address = store.account.derive_default_address();
        let outputs = values
            .iter()
            .map(|&value| PlannedOutput::new(address.clone(), value, OutputRole::Change));
        let (planner, mut outputs) = (
            Planner::new(store)?,
            pad_to_payout(store, outputs.collect()),
        );
        if let Some(Registration { id, sequence }) = &self.registration {
            if store.list_registered_payrolls()?.len() != *sequence {
                return Ok(Step::Skip);
            }
            let lock = Lock::derive_for_registration(store.account, *sequence);
            return planner.plan_with_lock(build_internal_request(id.clone(), outputs), lock);
        }
        if !self.needs_locked_split() {
            return planner
                .plan_transaction(build_internal_request(generate_payment_id(), outputs));
        }
        // The revision was selected against the wages that these locks have paid.
        let saved_lanes = store.read_lanes(&self.id)?;
        if saved_lanes.is_open() && saved_lanes != self.lanes {
            return Ok(Step::Skip);
        }
        if self.needs_opening() {
            for (output_index, output) in outputs.iter_mut().enumerate() {
                output.part_index = OPENING_PART_INDEX;
                output.memo = encode_boundaries(&self.lanes, output_index);
            }
        }
        let sequence = self.lanes.sequences[0];
        let record = (self.revision).map_or(
            PayrollRecord::Barrier { lane: 0, sequence },
            PayrollRecord::Revision,
        );
        let request = build_internal_request(self.id.clone(), outputs);
        (planner.with_record(Some(record))).plan_in_lane(request, 0, sequence)
    }

    /// Rule LOCK-11: plans the empty transaction that spends the next lock of `lane`.
    fn plan_barrier(&self, store: &Store, lane: usize, allow_delay: bool) -> Result<Step> {
        if !store.list_due_barriers(&self.id)?.contains(&lane) {
            return Ok(Step::Skip);
        }
        if !allow_delay {
            check_lag(store, std::iter::empty())?;
        }
        let sequence = store.read_lanes(&self.id)?.sequences[lane];
        let record = PayrollRecord::Barrier {
            lane: lane as u32,
            sequence,
        };
        let request = build_internal_request(self.id.clone(), pad_to_payout(store, Vec::new()));
        (Planner::new(store)?.with_record(Some(record))).plan_in_lane(request, lane, sequence)
    }

    /// Rule LOCK-3. A payout is skipped, and so planned again, unless each lock that its lane has
    /// spent since the layout paid one of the payouts before it. Then its wages are still due.
    fn plan_payout(&self, store: &Store, payout: Payout, allow_delay: bool) -> Result<Step> {
        let (lanes, lane) = (store.read_lanes(&self.id)?, payout.lane);
        if lanes.boundaries != self.lanes.boundaries {
            return Ok(Step::Skip);
        }
        let (sequence, expected_sequence) = (
            lanes.sequences[lane],
            self.lanes.sequences[lane] + payout.position as u64,
        );
        if sequence != expected_sequence {
            let lock = Lock::derive(store.account, &self.id, lane, sequence);
            let is_predecessor_running = sequence + 1 == expected_sequence
                && store
                    .find_lock_holder(&Resource::Note(lock.nullifier))?
                    .is_some();
            return Ok(if is_predecessor_running {
                Step::Wait
            } else {
                Step::Skip
            });
        }
        let (earlier_outputs, outputs) = self.split_lane(payout);
        for output in earlier_outputs.iter().flatten() {
            let part = store.read_part(&self.id, output.part_index)?;
            if !part.is_some_and(|part| {
                matches!(part.status, PaymentStatus::Saved | PaymentStatus::Settled)
                    && (part.address(), part.amount, &part.memo)
                        == (Some(&output.address), output.value, &output.memo)
            }) {
                return Ok(Step::Skip);
            }
        }
        let request = PaymentRequest {
            id: self.id.clone(),
            id_origin: PaymentIdOrigin::Chosen,
            operation: Operation::Private(match outputs {
                [invoice] if invoice.is_invoice => outputs.to_vec(),
                _ => pad_to_payout(store, outputs.to_vec()),
            }),
        };
        plan_request(store, request, allow_delay, |due| {
            let record = self.revision.map(PayrollRecord::Revision);
            (Planner::new(store)?.with_record(record)).plan_in_lane(due, lane, sequence)
        })
    }
}

pub(super) fn count_transactions(store: &Store, work: &PayrollWork) -> Result<Option<usize>> {
    Ok(Layout::new(store, work)?
        .plan_funding(store.list_expected_values()?, store.account.genesis.fee.0)
        .count_transactions())
}

pub(super) fn plan_round(
    store: &Store,
    work: &PayrollWork,
    options: RoundOptions,
) -> Result<Vec<Job>> {
    let (layout, fee) = (
        Arc::new(Layout::new(store, work)?),
        store.account.genesis.fee.0,
    );
    let may_split =
        options.may_split || layout.needs_locked_split() || layout.registration.is_some();
    let list_tasks = |mut nodes: Vec<Node>| {
        nodes.retain(|node| match layout.get_task(node) {
            Task::Split => may_split,
            Task::Barrier { .. } => true,
            Task::Payout(payout) => {
                layout.barrier_lanes.is_empty() && payout.position < MAX_CHAIN_LENGTH
            }
        });
        let tasks = nodes.into_iter();
        Vec::from_iter(tasks.map(|node| (layout.get_task(&node), node.output_values)))
    };
    let values = store.list_free_notes()?.into_iter().map(|(_, value)| value);
    let mut tasks = list_tasks(layout.plan_funding(values.collect(), fee).into_next_round());
    if (tasks.iter()).all(|(task, _)| matches!(task, Task::Payout(payout) if payout.position > 0)) {
        // Rule LOCK-5: two copies with different files could split each other's notes forever.
        tasks = list_tasks(layout.list_leaf_nodes(fee));
    }
    let jobs = tasks.into_iter().map(|(task, values)| -> Job {
        let (layout, allow_delay) = (Arc::clone(&layout), options.allow_delay);
        Arc::new(move |store| match task {
            Task::Split => layout.plan_split(store, &values, allow_delay),
            Task::Barrier { lane } => layout.plan_barrier(store, lane, allow_delay),
            Task::Payout(payout) => layout.plan_payout(store, payout, allow_delay),
        })
    });
    Ok(jobs.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rule LOCK-2: lanes add no payout, and their boundaries fit the memos of one transaction.
    #[test]
    fn lanes_hold_whole_payouts() {
        for (wage_count, expected_lane_count) in [
            (1, 1),
            (15, 1),
            (16, 2),
            (1800, 120),
            (1801, 61),
            (10_000, 112),
            (200_000, 120),
        ] {
            let address_keys: Vec<u64> = (1..=wage_count).collect();
            let lanes = cut_lanes(address_keys.iter().copied());
            assert_eq!(lanes.lane_count(), expected_lane_count);
            let lane_keys = address_keys
                .chunk_by(|left, right| lanes.find_lane(*left) == lanes.find_lane(*right));
            let payout_count: usize = lane_keys.map(|keys| keys.len().div_ceil(PAYOUT_SIZE)).sum();
            assert_eq!(payout_count, address_keys.len().div_ceil(PAYOUT_SIZE));
        }
    }
}
