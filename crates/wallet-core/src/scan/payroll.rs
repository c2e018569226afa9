//! Turns the due wages of a payroll into splits and payouts, by rules LOCK-2 to LOCK-5.

use std::sync::Arc;

use shardnote_protocol::{builder::PlannedOutput, encryption::OutputRole, text::PaymentId};

use super::{
    funding::{Funding, Node},
    locks::{Lock, MAX_LANE_COUNT, compute_address_key},
    planner::Planner,
};
use crate::{
    error::Result,
    payment::{FIRST_WAGE_PART_INDEX, find_next_part_index},
    plan::{
        DueRequest, Job, Operation, PaymentRequest, RoundOptions, Step, check_lag, plan_request,
        selection::get_max_input_count,
    },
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
    /// Set while the payroll needs one.
    registration: Option<Registration>,
}

/// Rule LOCK-10: the split that orders a payroll among those without a chosen id.
struct Registration {
    id: PaymentId,
    sequence: usize,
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
fn pad_to_payout(store: &Store, mut outputs: Vec<PlannedOutput>) -> Operation {
    let padding = PlannedOutput::new(
        store.account.derive_default_address(),
        0,
        OutputRole::Padding,
    );
    outputs.resize(PAYOUT_SIZE, padding);
    Operation::Private(outputs)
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
    fn new(store: &Store, id: &PaymentId, due_outputs: &[PlannedOutput]) -> Result<Self> {
        let mut keyed_outputs: Vec<_> = due_outputs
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
        Ok(Self {
            registration,
            id: id.clone(),
            lanes,
            payouts_by_lane,
            payouts,
        })
    }

    fn needs_opening(&self) -> bool {
        !self.lanes.is_open() && self.lanes.lane_count() > 1
    }

    /// Returns the outputs of the lane's earlier payouts, and those of `payout`.
    fn split_lane(&self, payout: Payout) -> (&[Vec<PlannedOutput>], &[PlannedOutput]) {
        let payouts = &self.payouts_by_lane[payout.lane];
        (&payouts[..payout.position], &payouts[payout.position])
    }

    fn list_payout_nodes(&self, fee: u64) -> Vec<Node> {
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
        nodes.collect()
    }

    fn plan_funding(&self, values: Vec<u64>, fee: u64) -> Funding {
        let mut funding = Funding::new(self.list_payout_nodes(fee), values, fee);
        if self.needs_opening() {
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
        let (planner, operation) = (
            Planner::new(store)?,
            pad_to_payout(store, outputs.collect()),
        );
        let build_request = |id| DueRequest {
            id,
            operation,
            resources: Vec::new(),
        };
        if let Some(Registration { id, sequence }) = &self.registration {
            if store.list_registered_payrolls()?.len() != *sequence {
                return Ok(Step::Skip);
            }
            let lock = Lock::derive_for_registration(store.account, *sequence);
            planner.plan_with_lock(build_request(id.clone()), lock)
        } else if !self.needs_opening() {
            planner.plan_transaction(build_request(store.generate_split_id(&self.id)?))
        } else if store.read_lanes(&self.id)?.is_open() {
            Ok(Step::Skip)
        } else {
            planner.plan_opening(build_request(self.id.clone()), &self.lanes)
        }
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
            operation: match outputs {
                [invoice] if invoice.is_invoice => Operation::Private(outputs.to_vec()),
                _ => pad_to_payout(store, outputs.to_vec()),
            },
        };
        plan_request(store, request, allow_delay, |due| {
            Planner::new(store)?.plan_in_lane(due, lane, sequence)
        })
    }
}

pub(super) fn count_transactions(
    store: &Store,
    id: &PaymentId,
    due_outputs: &[PlannedOutput],
) -> Result<Option<usize>> {
    let layout = Layout::new(store, id, due_outputs)?;
    Ok(layout
        .plan_funding(store.list_expected_values()?, store.account.genesis.fee.0)
        .count_transactions())
}

pub(super) fn plan_round(
    store: &Store,
    id: &PaymentId,
    due_outputs: &[PlannedOutput],
    options: RoundOptions,
) -> Result<Vec<Job>> {
    let (layout, fee) = (
        Arc::new(Layout::new(store, id, due_outputs)?),
        store.account.genesis.fee.0,
    );
    let get_payout = |node: &Node| node.payout_index.map(|index| layout.payouts[index]);
    let can_start = |node: &Node| get_payout(node).is_none_or(|payout| payout.position == 0);
    let values = store.list_free_notes()?.into_iter().map(|(_, value)| value);
    let mut nodes = layout.plan_funding(values.collect(), fee).into_next_round();
    let may_split = options.may_split || layout.needs_opening() || layout.registration.is_some();
    nodes.retain(|node| node.payout_index.is_some() || may_split);
    if !nodes.iter().any(can_start) {
        // Rule LOCK-5: two copies with different files could split each other's notes forever.
        nodes = layout.list_payout_nodes(fee);
    }
    nodes.retain(|node| get_payout(node).is_none_or(|payout| payout.position < MAX_CHAIN_LENGTH));
    let jobs = nodes.into_iter().map(|node| -> Job {
        let (layout, payout) = (Arc::clone(&layout), get_payout(&node));
        Arc::new(move |store| match payout {
            Some(payout) => layout.plan_payout(store, payout, options.allow_delay),
            None => layout.plan_split(store, &node.output_values, options.allow_delay),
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
            (1920, 128),
            (1921, 65),
            (10_000, 112),
            (200_000, 127),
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
