//! The controller's limits, and its behavior against a queueing model of the three chains.

use super::*;
use TrafficClass::{Bulk, Retail};
use std::{collections::VecDeque, ops::Range};

const TIERS: [Tier; 3] = [Tier::Shard, Tier::Zone, Tier::Root];
const STEP_MS: u64 = 10;
const BLOCK_INTERVAL_MS: u64 = 100;
/// The load or the capacity changes at this time.
const ONSET_MS: u64 = 5000;
const RUN_MS: u64 = 60_000;
/// The payments per second that the bottleneck passes. The other tiers pass everything.
const CAPACITY: usize = 1000;
const GATEWAYS: [Source; 3] = [create_operator(0), create_operator(1), create_operator(2)];
const PAYMENT: Work = Work {
    transaction_count: 1,
    output_count: 2,
};

const fn create_operator(index: u16) -> Source {
    Source::Operator {
        index,
        is_screened: false,
    }
}

fn create_request(source: Source, class: TrafficClass) -> Request {
    Request {
        source,
        class,
        work: PAYMENT,
    }
}

/// A stream of transactions, with its rate at each time in percent of [`CAPACITY`].
type Flow<'a> = (Source, TrafficClass, &'a dyn Fn(u64) -> usize);

/// What became of the transactions of one flow.
#[derive(Clone, Default)]
struct Outcome {
    refusals: Vec<(u64, Refusal)>,
    /// The time of each admission, and the delay until the root's decision.
    admissions: Vec<(u64, u64)>,
}

impl Outcome {
    fn count_refusals(&self, period_ms: Range<u64>) -> usize {
        (self
            .refusals
            .iter()
            .filter(|(time_ms, _)| period_ms.contains(time_ms)))
        .count()
    }

    fn list_delays_ms(&self, start_ms: u64) -> impl Iterator<Item = u64> {
        (self.admissions.iter())
            .filter_map(move |&(time_ms, delay_ms)| (time_ms >= start_ms).then_some(delay_ms))
    }

    /// Returns the throughput from 10 s on, in percent of [`CAPACITY`].
    fn compute_share(&self) -> usize {
        self.list_delays_ms(10_000).count() * 100_000 / (CAPACITY * (RUN_MS - 10_000) as usize)
    }
}

/// Offers `flows`, while `bottleneck` passes `get_capacity(time_ms)` percent of [`CAPACITY`].
fn run_model(
    bottleneck: Tier,
    flows: &[Flow],
    get_capacity: impl Fn(u64) -> usize,
) -> Vec<Outcome> {
    let (mut controller, timeouts) = (AdmissionController::new(1024), &Timeouts::new(1000));
    let mut outcomes = vec![Outcome::default(); flows.len()];
    // Each transaction is the time of its admission and the index of its flow.
    let (mut pool, mut pool_work) = (VecDeque::<(u64, usize)>::new(), ByClass::<Work>::default());
    let mut blocks = Vec::<Vec<(u64, usize)>>::new();
    let (mut zone_height, mut root_height, mut credit) = (0, 0, 0);
    let mut offer_credits = vec![0; flows.len()];
    for now_ms in (STEP_MS..).step_by(STEP_MS as usize) {
        let measure_pool = |pool: &VecDeque<(u64, usize)>, work| QueueLoad {
            work,
            age_ms: pool.front().map_or(0, |(time_ms, _)| now_ms - time_ms),
        };
        for (index, &(source, class, get_load)) in
            flows.iter().enumerate().filter(|_| now_ms < RUN_MS)
        {
            offer_credits[index] += get_load(now_ms) * CAPACITY * STEP_MS as usize / 1000;
            for _ in 0..offer_credits[index] / 100 {
                let (request, load) = (
                    create_request(source, class),
                    measure_pool(&pool, pool_work),
                );
                match controller.admit_request(request, load, now_ms, timeouts) {
                    Ok(()) => {
                        controller.release_request(request);
                        pool.push_back((now_ms, index));
                        pool_work[class] += PAYMENT;
                    }
                    Err(refusal) => outcomes[index].refusals.push((now_ms, refusal)),
                }
            }
            offer_credits[index] %= 100;
        }
        if !now_ms.is_multiple_of(BLOCK_INTERVAL_MS) {
            continue;
        }
        let percent = if now_ms < RUN_MS {
            get_capacity(now_ms)
        } else {
            100
        };
        credit += percent * CAPACITY * BLOCK_INTERVAL_MS as usize / 100_000;
        // Each parent takes what its child had passed before this block.
        let end_heights = [zone_height, blocks.len()];
        let parents = [
            (Tier::Root, &mut root_height),
            (Tier::Zone, &mut zone_height),
        ];
        for ((tier, height), end_height) in parents.into_iter().zip(end_heights) {
            while *height < end_height && (tier != bottleneck || blocks[*height].len() <= credit) {
                credit -= if tier == bottleneck {
                    blocks[*height].len()
                } else {
                    0
                };
                for &(time_ms, index) in blocks[*height].iter().filter(|_| tier == Tier::Root) {
                    outcomes[index].admissions.push((time_ms, now_ms - time_ms));
                }
                *height += 1;
            }
            if tier == bottleneck && *height == end_height {
                credit = 0;
            }
        }
        controller.record_parent_heights(zone_height as u64, root_height as u64, now_ms, timeouts);
        let count = match bottleneck {
            Tier::Shard => pool.len().min(std::mem::take(&mut credit)),
            _ => pool.len(),
        };
        let (block, mut work) = (Vec::from_iter(pool.drain(..count)), ByClass::default());
        (block.iter()).for_each(|(_, index)| work[flows[*index].1] += PAYMENT);
        pool_work -= work;
        blocks.extend((count > 0).then_some(block));
        let load = measure_pool(&pool, pool_work);
        controller.record_block(blocks.len() as u64, work, load, now_ms, timeouts);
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
    run_model(
        bottleneck,
        &[(GATEWAYS[0], Retail, &get_load)],
        get_capacity,
    )
    .remove(0)
}

/// Returns a percentage that changes at [`ONSET_MS`].
fn create_step([before, after]: [usize; 2]) -> impl Fn(u64) -> usize {
    move |time_ms| if time_ms < ONSET_MS { before } else { after }
}

#[test]
fn overload_keeps_the_throughput_and_makes_no_transaction_late() {
    // The load and the capacity, before and after the onset; the longest delay during the onset.
    let rows = [
        ([90, 105], [100, 100], 2200),
        ([50, 130], [100, 100], 2200),
        ([50, 200], [100, 100], 2200),
        ([0, 300], [100, 100], 2200),
        ([90, 300], [100, 100], 2200),
        ([300, 300], [400, 100], 2600),
    ];
    for (tier, max_delay_ms) in TIERS.into_iter().zip([1400, 1600, 2000]) {
        for (load, capacity, max_onset_delay_ms) in rows {
            let outcome = run_retail_model(tier, create_step(load), create_step(capacity));
            let delays_ms =
                [0, 10_000].map(|start_ms| outcome.list_delays_ms(start_ms).max().unwrap());
            let share = outcome.compute_share();
            assert!(
                delays_ms[0] <= max_onset_delay_ms && delays_ms[1] <= max_delay_ms && share >= 99,
                "{tier:?}, load={load:?}, capacity={capacity:?}: delays_ms={delays_ms:?}, share={share}"
            );
            let last_refusal = outcome.refusals.last().unwrap().1;
            assert!(matches!(last_refusal, Refusal::Backlog { tier: named, .. } if named == tier));
        }
    }
}

#[test]
fn stall_and_its_catch_up_refuse_nothing() {
    let rows: [(Tier, &[u64]); 3] = [
        (Tier::Shard, &[600, 1500, 2500]),
        (Tier::Zone, &[600, 1500, 2500, 30_000]),
        (Tier::Root, &[600, 1500, 2500, 30_000]),
    ];
    for (tier, stalls_ms) in rows {
        for stall_ms in stalls_ms {
            let get_capacity = |time_ms| match time_ms {
                _ if (ONSET_MS..ONSET_MS + stall_ms).contains(&time_ms) => 0,
                // Failed views make the age rise again during the catch-up.
                _ if time_ms / BLOCK_INTERVAL_MS % 10 == 4 => 0,
                _ => 100,
            };
            let outcome = run_retail_model(tier, |_| 70, get_capacity);
            assert_eq!(
                outcome.refusals.first(),
                None,
                "{tier:?}, stall_ms={stall_ms}"
            );
        }
    }
}

#[test]
fn three_failed_or_byzantine_leaders_cause_no_refusal() {
    type GetCapacity = fn(u64) -> usize;
    let rows: [(&str, GetCapacity); 3] = [
        (
            "three silent leaders, then a small block",
            |time_ms| match time_ms % 1600 {
                0..900 => 0,
                900..1000 => 60,
                _ => 200,
            },
        ),
        ("a quorum that needs a slow node", |time_ms| {
            match time_ms % 600 {
                0 => 1200,
                _ => 0,
            }
        }),
        (
            "a stall, then four leaders that take little",
            |time_ms| match time_ms % 6000 {
                0..2000 => 0,
                _ if time_ms / BLOCK_INTERVAL_MS % 10 < 4 => 60,
                _ => 400,
            },
        ),
    ];
    for tier in TIERS {
        for (name, get_faulty_capacity) in rows {
            let get_capacity = |time_ms: u64| {
                time_ms
                    .checked_sub(ONSET_MS)
                    .map_or(200, get_faulty_capacity)
            };
            let outcome = run_retail_model(tier, |_| 60, get_capacity);
            assert_eq!(outcome.refusals.first(), None, "{tier:?}: {name}");
        }
    }
}

#[test]
fn refusals_end_with_the_overload_or_with_the_progress_of_a_parent() {
    // The bottleneck, the load, the capacity, and the time after the onset at which refusals end.
    let rows = [
        (Tier::Shard, [200, 80], [100, 100], 1000),
        (Tier::Zone, [200, 80], [100, 100], 1000),
        (Tier::Zone, [200, 200], [100, 0], 2500),
        (Tier::Root, [200, 200], [100, 0], 2500),
    ];
    for (tier, load, capacity, delay_ms) in rows {
        let outcome = run_retail_model(tier, create_step(load), create_step(capacity));
        assert!(
            outcome.count_refusals(ONSET_MS - 1000..ONSET_MS) > 0,
            "{tier:?}"
        );
        assert_eq!(
            outcome.count_refusals(ONSET_MS + delay_ms..RUN_MS),
            0,
            "{tier:?}"
        );
    }
}

#[test]
fn no_class_or_gateway_starves_another() {
    // The second flow; the offered and the least accepted rates of both, in percent of the capacity.
    let rows = [
        ((GATEWAYS[0], Bulk), [40, 100], [40, 55]),
        ((GATEWAYS[0], Bulk), [150, 50], [80, 10]),
        ((GATEWAYS[1], Retail), [1000, 30], [65, 27]),
        ((GATEWAYS[1], Retail), [1000, 100], [40, 33]),
    ];
    for tier in TIERS {
        for ((source, class), offered, expected) in rows {
            let flows: [Flow; 2] = [
                (
                    GATEWAYS[0],
                    Retail,
                    &create_step([offered[0].min(200), offered[0]]),
                ),
                (source, class, &|_| offered[1]),
            ];
            let outcomes = run_model(tier, &flows, |_| 100);
            let shares = [0, 1].map(|index| outcomes[index].compute_share());
            assert!(
                shares[0] >= expected[0] && shares[1] >= expected[1],
                "{tier:?}, {class:?}: offered={offered:?}, shares={shares:?}"
            );
        }
    }
}

#[test]
fn unverified_transactions_count_against_their_own_source() {
    let create_queue_refusal = |limit| Refusal::VerificationQueue { limit };
    let create_bulk_refusal = |limit| Refusal::PoolSize { class: Bulk, limit };
    // Each source in turn sends until it is refused, and nothing is verified meanwhile.
    let rows = [
        (Source::Unauthenticated, Bulk, 39, create_bulk_refusal(384)),
        (GATEWAYS[0], Bulk, 24, create_bulk_refusal(480)),
        (
            Source::Unauthenticated,
            Retail,
            537,
            create_queue_refusal(300),
        ),
        (GATEWAYS[0], Retail, 276, create_queue_refusal(300)),
        (Source::Peer(3), Bulk, 600, create_queue_refusal(600)),
        (GATEWAYS[1], Retail, 150, create_queue_refusal(150)),
        (GATEWAYS[2], Bulk, 16, create_bulk_refusal(480)),
    ];
    let (mut controller, timeouts) = (AdmissionController::new(600), &Timeouts::new(1000));
    for (source, class, expected_count, expected_refusal) in rows {
        let request = create_request(source, class);
        let first_refusal = (0..1000).find_map(|count| {
            Some((
                count,
                (controller.admit_request(request, QueueLoad::default(), 0, timeouts)).err()?,
            ))
        });
        assert_eq!(
            first_refusal,
            Some((expected_count, expected_refusal)),
            "{request:?}"
        );
    }
}

#[test]
fn gossip_of_three_peers_causes_no_refusal() {
    let (mut controller, timeouts) = (AdmissionController::new(1000), &Timeouts::new(1000));
    let pool = QueueLoad {
        age_ms: 1000,
        ..QueueLoad::default()
    };
    for peer_index in 0..4 {
        let mut admit_payment =
            |source| controller.admit_request(create_request(source, Retail), pool, 0, timeouts);
        (0..1000).for_each(|_| admit_payment(Source::Peer(peer_index)).unwrap());
        assert_eq!(admit_payment(GATEWAYS[0]).is_ok(), peer_index < 3);
    }
}

#[test]
fn slow_verification_shortens_only_a_large_queue_of_a_client() {
    let rows = [
        (GATEWAYS[0], 500, 100, Ok(())),
        (
            GATEWAYS[0],
            64,
            101,
            Err(Refusal::VerificationQueue { limit: 64 }),
        ),
        (GATEWAYS[0], 63, 5000, Ok(())),
        (Source::Peer(1), 500, 5000, Ok(())),
    ];
    for (source, queued_count, now_ms, expected) in rows {
        let (mut controller, timeouts) = (AdmissionController::new(1000), &Timeouts::new(1000));
        for _ in 0..queued_count {
            (controller.admit_request(
                create_request(source, Retail),
                QueueLoad::default(),
                0,
                timeouts,
            ))
            .unwrap();
        }
        assert_eq!(controller.check_source(source, now_ms, timeouts), expected);
        assert_eq!(
            controller.check_source(GATEWAYS[1], now_ms, timeouts),
            Ok(())
        );
    }
}

#[test]
fn exhausted_budget_refuses_only_its_source_and_recovers_with_time() {
    let (mut controller, timeouts) = (AdmissionController::new(100), &Timeouts::new(1000));
    for count in 1..=INVALID_PROOF_BUDGET + 1 {
        let is_exhausted = controller.charge_source(GATEWAYS[0], 0, timeouts);
        assert_eq!(is_exhausted, count > INVALID_PROOF_BUDGET);
    }
    let rows = [
        (GATEWAYS[0], 19, Err(Refusal::InvalidProofBudget)),
        (GATEWAYS[1], 19, Ok(())),
        (GATEWAYS[0], 20, Ok(())),
    ];
    for (source, now_ms, expected) in rows {
        assert_eq!(controller.check_source(source, now_ms, timeouts), expected);
    }
}

/// After each stall, four of every ten views of 200 ms pass a quarter of the load.
#[test]
fn parent_leaders_that_take_one_batch_cause_no_refusal() {
    let get_capacity = |time_ms: u64| match time_ms {
        _ if time_ms % 6000 < 2000 => 0,
        _ if time_ms / 200 % 10 < 4 => 15,
        _ => 400,
    };
    for tier in [Tier::Zone, Tier::Root] {
        let outcome = run_retail_model(tier, |_| 60, get_capacity);
        assert_eq!(outcome.refusals.first(), None, "{tier:?}");
    }
}
