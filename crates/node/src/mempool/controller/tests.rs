//! The controller against a queueing model of the three chains.

use super::{backlog::MAX_BATCH_COUNT, *};
use std::{collections::VecDeque, ops::Range};

const TIERS: [Tier; 3] = [Tier::Shard, Tier::Zone, Tier::Root];
const STEP_MS: u64 = 10;
const BLOCK_INTERVAL_MS: u64 = 100;
/// The load or the capacity changes at this time.
const ONSET_MS: u64 = 5000;
const RUN_MS: u64 = 90_000;
/// The payments per second that the bottleneck passes. The other tiers pass everything.
const CAPACITY: usize = 1000;
/// From admission until the root's decision, which includes a block of each tier.
const MAX_DELAY_MS: u64 = 2200;
const RETAIL: Request = create_request(0, false);

const fn create_request(operator_index: u16, is_bulk: bool) -> Request {
    Request {
        source: Source::Operator {
            index: operator_index,
            is_screened: false,
        },
        is_bulk,
        is_backup: false,
        has_lagging_anchor: false,
    }
}

/// A stream of payments, with its rate at each time in percent of [`CAPACITY`].
type Flow<'a> = (Request, &'a dyn Fn(u64) -> usize);

/// What became of the transactions of one flow.
#[derive(Clone, Default)]
struct Outcome {
    refusals: Vec<(u64, Overload)>,
    /// The time of each admission, and the delay until the root's decision.
    admissions: Vec<(u64, u64)>,
}

impl Outcome {
    fn count_refusals(&self, period_ms: Range<u64>) -> usize {
        let times_ms = self.refusals.iter().map(|(time_ms, _)| *time_ms);
        times_ms
            .filter(|time_ms| period_ms.contains(time_ms))
            .count()
    }

    fn list_delays_ms(&self, start_ms: u64) -> impl Iterator<Item = u64> {
        (self.admissions.iter())
            .filter_map(move |&(time_ms, delay_ms)| (time_ms >= start_ms).then_some(delay_ms))
    }

    fn get_max_delay_ms(&self, start_ms: u64) -> u64 {
        self.list_delays_ms(start_ms).max().unwrap()
    }

    /// Returns the throughput from 15 s on, in percent of [`CAPACITY`].
    fn compute_share(&self) -> usize {
        self.list_delays_ms(15_000).count() * 100_000 / (CAPACITY * (RUN_MS - 15_000) as usize)
    }
}

/// Offers `flows`, while `bottleneck` passes `get_capacity(time_ms)` percent of [`CAPACITY`].
fn run_model(
    bottleneck: Tier,
    flows: &[Flow],
    get_capacity: impl Fn(u64) -> usize,
) -> Vec<Outcome> {
    let (mut controller, timeouts) = (AdmissionController::new(), &Timeouts::new(1000));
    let mut outcomes = vec![Outcome::default(); flows.len()];
    // Each transaction is the time of its admission and the index of its flow.
    let mut pool = VecDeque::<(u64, usize)>::new();
    let mut blocks = Vec::<Vec<(u64, usize)>>::new();
    let (mut zone_height, mut root_height, mut credit) = (0, 0, 0);
    let (mut offer_credits, mut waiting) = (vec![0; flows.len()], ByClass::<Waiting>::default());
    for now_ms in (STEP_MS..).step_by(STEP_MS as usize) {
        let get_wait_ms =
            |pool: &VecDeque<(u64, usize)>| pool.front().map_or(0, |(time_ms, _)| now_ms - time_ms);
        waiting.retail.wait_ms = get_wait_ms(&pool);
        for (index, &(request, get_load)) in flows.iter().enumerate().filter(|_| now_ms < RUN_MS) {
            offer_credits[index] += get_load(now_ms) * CAPACITY * STEP_MS as usize / 1000;
            for _ in 0..offer_credits[index] / 100 {
                match controller.admit_request(request, waiting, now_ms, timeouts) {
                    Ok(()) => {
                        pool.push_back((now_ms, index));
                        waiting.get_mut(request.is_bulk).count += 1;
                        waiting.get_mut(request.is_bulk).output_count += 2;
                    }
                    Err(overload) => outcomes[index].refusals.push((now_ms, overload)),
                }
            }
            offer_credits[index] %= 100;
        }
        if !now_ms.is_multiple_of(BLOCK_INTERVAL_MS) {
            continue;
        }
        let percent = match now_ms < RUN_MS {
            true => get_capacity(now_ms),
            false => 100,
        };
        credit += percent * CAPACITY * BLOCK_INTERVAL_MS as usize / 100_000;
        // Each parent takes what its child had passed before this block.
        let parents = [
            (Tier::Root, zone_height, &mut root_height),
            (Tier::Zone, blocks.len(), &mut zone_height),
        ];
        for (tier, end_height, height) in parents {
            while *height < end_height && (tier != bottleneck || blocks[*height].len() <= credit) {
                credit -= blocks[*height].len() * usize::from(tier == bottleneck);
                for &(time_ms, index) in blocks[*height].iter().filter(|_| tier == Tier::Root) {
                    outcomes[index].admissions.push((time_ms, now_ms - time_ms));
                }
                *height += 1;
            }
            if tier == bottleneck && *height == end_height {
                credit = 0;
            }
        }
        let heights = [zone_height as u64, root_height as u64];
        controller.record_parent_heights(heights, now_ms, timeouts);
        let count = match bottleneck {
            Tier::Shard => pool.len().min(std::mem::take(&mut credit)),
            _ => pool.len(),
        };
        let (block, mut output_counts) = (Vec::from_iter(pool.drain(..count)), ByClass::default());
        for is_bulk in block.iter().map(|(_, index)| flows[*index].0.is_bulk) {
            *output_counts.get_mut(is_bulk) += 2;
            waiting.get_mut(is_bulk).count -= 1;
            waiting.get_mut(is_bulk).output_count -= 2;
        }
        blocks.extend((count > 0).then_some(block));
        let waits_ms = [waiting.retail.wait_ms, get_wait_ms(&pool)];
        controller.record_block(
            blocks.len() as u64,
            output_counts,
            waits_ms,
            now_ms,
            timeouts,
        );
        if now_ms >= RUN_MS && pool.is_empty() && root_height == blocks.len() {
            break;
        }
    }
    outcomes
}

fn run_retail_model(
    bottleneck: Tier,
    get_load: impl Fn(u64) -> usize,
    get_capacity: impl Fn(u64) -> usize,
) -> Outcome {
    run_model(bottleneck, &[(RETAIL, &get_load)], get_capacity).remove(0)
}

/// Returns a percentage that changes at [`ONSET_MS`].
fn create_step([before, after]: [usize; 2]) -> impl Fn(u64) -> usize {
    move |time_ms| if time_ms < ONSET_MS { before } else { after }
}

#[test]
fn overload_keeps_the_throughput_and_makes_no_transaction_late() {
    // The load and the capacity, before and after the onset.
    let rows = [
        ([90, 105], [100, 100]),
        ([50, 130], [100, 100]),
        ([50, 200], [100, 100]),
        ([0, 300], [100, 100]),
        ([90, 300], [100, 100]),
        ([20, 400], [100, 100]),
        ([150, 150], [200, 100]),
    ];
    for (tier, max_steady_delay_ms) in TIERS.into_iter().zip([1100, 1400, 1800]) {
        for (load, capacity) in rows {
            let outcome = run_retail_model(tier, create_step(load), create_step(capacity));
            // An excess of 5% needs 40 s to fill the queue up to the deadline, and is not refused before.
            let steady_ms = ONSET_MS + if load[1] == 105 { 55_000 } else { 10_000 };
            let delays_ms = [0, steady_ms].map(|start_ms| outcome.get_max_delay_ms(start_ms));
            let share = outcome.compute_share();
            assert!(
                delays_ms[0] <= MAX_DELAY_MS && delays_ms[1] <= max_steady_delay_ms && share >= 99,
                "{tier:?}, load={load:?}, capacity={capacity:?}: delays_ms={delays_ms:?}, share={share}"
            );
            let last_refusal = outcome.refusals.last().unwrap().1;
            assert!(matches!(last_refusal, Overload::Backlog { tier: named, .. } if named == tier));
        }
    }
}

/// Known issue: the first slow blocks of a parent look like the views of faulty leaders, which must cause no refusal.
///
/// Trigger: The capacity of a zone or of the root suddenly falls to a third of its load.
/// Effect: The transfers of the next seconds take up to 5 s in a model, instead of being refused.
/// Severity: Failure.
#[test]
#[should_panic(expected = "an accepted transaction is late")]
fn fall_of_a_parents_capacity_makes_no_transaction_late() {
    let delays_ms = [Tier::Zone, Tier::Root].map(|tier| {
        let outcome = run_retail_model(tier, |_| 300, create_step([400, 100]));
        assert_eq!(outcome.count_refusals(0..ONSET_MS), 0);
        assert!(outcome.get_max_delay_ms(ONSET_MS + 10_000) <= MAX_DELAY_MS);
        outcome.get_max_delay_ms(0)
    });
    assert!(
        delays_ms.iter().all(|delay_ms| *delay_ms <= MAX_DELAY_MS),
        "an accepted transaction is late: delays_ms={delays_ms:?}"
    );
}

/// Known issue: a shard learns of its parent's backlog only from that parent's blocks.
///
/// Trigger: The load of a zone or of the root jumps to 10 times its capacity.
/// Effect: The transfers of the first 2 s take up to 11 s in a model, instead of being refused.
/// Severity: Failure.
#[test]
#[should_panic(expected = "an accepted transaction is late")]
fn jump_to_ten_times_the_capacity_makes_no_transaction_late() {
    let delays_ms = [Tier::Zone, Tier::Root].map(|tier| {
        let outcome = run_retail_model(tier, create_step([20, 1000]), |_| 100);
        assert_eq!(outcome.count_refusals(0..ONSET_MS), 0);
        assert!(outcome.get_max_delay_ms(ONSET_MS + 2000) <= MAX_DELAY_MS);
        outcome.get_max_delay_ms(0)
    });
    assert!(
        delays_ms.iter().all(|delay_ms| *delay_ms <= MAX_DELAY_MS),
        "an accepted transaction is late: delays_ms={delays_ms:?}"
    );
}

#[test]
fn load_that_settles_in_time_is_not_refused() {
    // The load before, during and after a surge; the surge's duration.
    let rows = [
        ([0, 95, 95], 0),
        ([1, 400, 1], 400),
        ([50, 300, 50], 400),
        ([50, 150, 50], 2000),
    ];
    for tier in TIERS {
        for ([before, during, after], duration_ms) in rows {
            let get_load = |time_ms: u64| match time_ms.checked_sub(ONSET_MS) {
                None => before,
                Some(elapsed_ms) if elapsed_ms < duration_ms => during,
                _ => after,
            };
            let outcome = run_retail_model(tier, get_load, |_| 100);
            assert_eq!(outcome.refusals.first(), None, "{tier:?}, load={during}");
            assert!(outcome.get_max_delay_ms(0) <= MAX_DELAY_MS);
        }
    }
}

#[test]
fn stall_refuses_nothing_and_its_catch_up_only_what_would_be_late() {
    let rows: [(Tier, &[u64]); 3] = [
        (Tier::Shard, &[600, 1500, 2500]),
        (Tier::Zone, &[600, 1500, 2500, 30_000]),
        (Tier::Root, &[600, 1500, 2500, 30_000]),
    ];
    for (tier, stalls_ms) in rows {
        for &stall_ms in stalls_ms {
            let end_ms = ONSET_MS + stall_ms;
            let get_capacity = |time_ms| match time_ms {
                _ if (ONSET_MS..end_ms).contains(&time_ms) => 0,
                // Failed views make the age rise again during the catch-up.
                _ if time_ms / BLOCK_INTERVAL_MS % 10 == 4 => 0,
                _ => 100,
            };
            let outcome = run_retail_model(tier, |_| 70, get_capacity);
            let catch_up_ms = if stall_ms < 3000 { 0 } else { stall_ms };
            let refusal_counts = [0..end_ms, end_ms + catch_up_ms..RUN_MS]
                .map(|period_ms| outcome.count_refusals(period_ms));
            // Five of these six leaders make a block.
            let delay_ms = outcome.get_max_delay_ms(end_ms + 6 * BLOCK_INTERVAL_MS);
            assert!(
                refusal_counts == [0, 0] && delay_ms <= MAX_DELAY_MS,
                "{tier:?}, stall_ms={stall_ms}: refusal_counts={refusal_counts:?}, delay_ms={delay_ms}"
            );
            // The rate that sets the window is a mean, and a failed view lowers it by up to a fifth.
            let share_ms = if tier == Tier::Root { 1750 } else { 900 };
            for (time_ms, _) in &outcome.refusals {
                // A refused transaction would have waited behind the last admitted one.
                let index =
                    (outcome.admissions).partition_point(|(other_ms, _)| other_ms <= time_ms);
                let (admission_ms, delay_ms) = outcome.admissions[index - 1];
                let wait_ms = (admission_ms + delay_ms).saturating_sub(*time_ms);
                assert!(
                    wait_ms >= share_ms * 4 / 5,
                    "{tier:?}, stall_ms={stall_ms}: refused at time_ms={time_ms} with wait_ms={wait_ms}"
                );
            }
        }
    }
}

#[test]
fn catch_up_admits_lagging_anchors_up_to_half_of_the_capacity_and_ends() {
    let request = Request {
        has_lagging_anchor: true,
        ..RETAIL
    };
    let (stall_ms, end_ms) = (10_000, ONSET_MS + 10_000);
    let get_capacity = |time_ms| 100 * usize::from(!(ONSET_MS..end_ms).contains(&time_ms));
    for tier in [Tier::Zone, Tier::Root] {
        let outcome = run_model(tier, &[(request, &|_| 45)], get_capacity).remove(0);
        assert_eq!(outcome.refusals.first(), None, "{tier:?}");

        // The backlog is twice `stall_ms` of work, and the limit reaches 0 after 2.5 times that.
        let outcome =
            run_model(tier, &[(request, &create_step([50, 200]))], get_capacity).remove(0);
        let delay_ms = outcome.get_max_delay_ms(end_ms + 5 * stall_ms);
        assert!(delay_ms <= MAX_DELAY_MS, "{tier:?}: delay_ms={delay_ms}");
    }
}

#[test]
fn three_failed_or_byzantine_leaders_and_a_slow_node_cause_no_refusal() {
    type GetCapacity = fn(u64) -> usize;
    let rows: [(&str, GetCapacity); 5] = [
        (
            "three silent leaders, then a small block",
            |time_ms| match time_ms % 1600 {
                0..900 => 0,
                900..1000 => 60,
                _ => 200,
            },
        ),
        ("a quorum that needs a slow node", |time_ms| {
            1200 * usize::from(time_ms.is_multiple_of(600))
        }),
        (
            "a slow quorum whose small blocks leave most of a second of work",
            |time_ms| match time_ms % 3000 {
                0 => 900,
                300 | 600 | 900 | 1200 | 1500 | 1800 | 2100 | 2400 | 2700 => 130,
                _ => 0,
            },
        ),
        (
            "a stall, then four leaders that take little",
            |time_ms| match time_ms % 6000 {
                0..2000 => 0,
                _ if time_ms / BLOCK_INTERVAL_MS % 10 < 4 => 60,
                _ => 400,
            },
        ),
        (
            "a stall, then four slow leaders that take a quarter of the load",
            |time_ms| match time_ms % 6000 {
                0..2000 => 0,
                _ if !time_ms.is_multiple_of(200) => 0,
                _ if time_ms / 200 % 10 < 4 => 30,
                _ => 800,
            },
        ),
    ];
    for tier in TIERS {
        for (name, get_faulty_capacity) in rows {
            let get_capacity =
                |time_ms: u64| (time_ms.checked_sub(ONSET_MS)).map_or(200, get_faulty_capacity);
            let outcome = run_retail_model(tier, |_| 60, get_capacity);
            assert_eq!(outcome.refusals.first(), None, "{tier:?}: {name}");
        }
    }
}

#[test]
fn refusals_end_with_the_overload_or_with_the_progress_of_a_parent() {
    // The bottleneck, the load, the capacity, and the time after the change at which refusals end.
    let rows = [
        (Tier::Shard, [200, 80], [100, 100], 1000),
        (Tier::Zone, [200, 80], [100, 100], 1000),
        (Tier::Zone, [200, 200], [100, 0], 2500),
        (Tier::Root, [200, 200], [100, 0], 2500),
    ];
    for (tier, load, capacity, delay_ms) in rows {
        let delay_step = |values| move |time_ms: u64| create_step(values)(time_ms / 4);
        let outcome = run_retail_model(tier, delay_step(load), delay_step(capacity));
        let change_ms = 4 * ONSET_MS;
        let refusal_counts = [change_ms - 1000..change_ms, change_ms + delay_ms..RUN_MS]
            .map(|period_ms| outcome.count_refusals(period_ms));
        assert!(
            refusal_counts[0] > 0 && refusal_counts[1] == 0,
            "{tier:?}, load={load:?}: refusal_counts={refusal_counts:?}"
        );
    }
}

#[test]
fn no_class_or_gateway_starves_another() {
    // The second flow; the offered and the least accepted rates of both, in percent of the capacity.
    let rows = [
        (create_request(0, true), [40, 100], [40, 55]),
        (create_request(0, true), [150, 50], [80, 10]),
        (create_request(1, false), [1000, 30], [65, 27]),
        (create_request(1, false), [1000, 100], [40, 33]),
    ];
    for tier in TIERS {
        for (request, offered, expected) in rows {
            let flows: [Flow; 2] = [
                (RETAIL, &create_step([offered[0].min(200), offered[0]])),
                (request, &|_| offered[1]),
            ];
            let outcomes = run_model(tier, &flows, |_| 100);
            let shares = [0, 1].map(|index| outcomes[index].compute_share());
            assert!(
                shares[0] >= expected[0] && shares[1] >= expected[1],
                "{tier:?}, {request:?}: offered={offered:?}, shares={shares:?}"
            );
        }
    }
}

#[test]
fn backup_is_admitted_only_while_no_client_is_refused() {
    let backup = Request {
        is_backup: true,
        ..RETAIL
    };
    for tier in TIERS {
        let flows: [Flow; 2] = [(RETAIL, &create_step([50, 200])), (backup, &|_| 10)];
        let outcome = run_model(tier, &flows, |_| 100).remove(1);
        assert_eq!(outcome.count_refusals(0..ONSET_MS), 0, "{tier:?}");
        assert_eq!(outcome.list_delays_ms(15_000).count(), 0, "{tier:?}");
    }
}

/// The zone takes batches that are older than those which the node knows.
#[test]
fn catch_up_on_forgotten_batches_opens_a_window() {
    let (mut controller, timeouts) = (AdmissionController::new(), &Timeouts::new(1000));
    let (end_height, counts) = (
        2 * MAX_BATCH_COUNT as u64,
        ByClass {
            retail: 10,
            bulk: 0,
        },
    );
    for height in 1..=end_height {
        controller.record_block(height, counts, [50, 0], height * 50, timeouts);
    }
    let admissions = [0, 1, 2, 3, 4].map(|block_index| {
        let now_ms = end_height * 50 + block_index * 200;
        controller.record_parent_heights([1 + block_index, 0], now_ms, timeouts);
        (controller.admit_request(RETAIL, ByClass::default(), now_ms, timeouts)).is_ok()
    });
    assert_eq!(admissions, [true, true, true, true, false]);
}

#[test]
fn bulk_limit_shrinks_with_the_wait_of_either_class_but_never_to_zero() {
    let create_waiting = |count, wait_ms| Waiting {
        count,
        output_count: 0,
        wait_ms,
    };
    let rows = [(0, 0, 384), (400, 0, 192), (100, 600, 96), (9000, 9000, 72)];
    for (retail_wait_ms, bulk_wait_ms, limit) in rows {
        let results = [limit - 1, limit].map(|count| {
            let waiting = ByClass {
                retail: create_waiting(8000, retail_wait_ms),
                bulk: create_waiting(count, bulk_wait_ms),
            };
            check_bulk_count(waiting, &Timeouts::new(1000))
        });
        assert_eq!(results, [Ok(()), Err(Overload::Bulk { limit })]);
    }
}
