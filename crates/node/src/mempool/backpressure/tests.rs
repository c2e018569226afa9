//! The backpressure of one shard node against a queueing model of its parents.

use super::*;
use shardnote_protocol::chain::ZoneId;
use std::ops::Range;

const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const STEP_MS: u64 = 50;
const BLOCK_INTERVAL_MS: u64 = 200;
const RUN_MS: u64 = 90_000;
/// The outputs that the bottleneck takes in a block, and the shard makes in a step at that rate.
const BLOCK_CAPACITY: usize = 4000;
const STEP_CAPACITY: usize = 1000;

/// The outputs that were offered in one step.
struct Offer {
    time_ms: u64,
    accepted: ByClass<usize>,
    is_refused: bool,
    /// Until the bottleneck has recorded them.
    delay_ms: u64,
}

/// Offers `get_load(time_ms)` in each step. `bottleneck` takes batches worth
/// `get_capacity(time_ms, leader_index)` outputs in each block, and the other parent takes all.
fn run_model(
    bottleneck: ChainId,
    get_load: impl Fn(u64) -> ByClass<usize>,
    get_capacity: impl Fn(u64, u8) -> usize,
) -> Vec<Offer> {
    let mut backpressure = Backpressure::new(&Timing::new(1000));
    let mut offers = Vec::<Offer>::new();
    let (mut passed_count, mut credit) = (0, 0);
    for time_ms in (0..RUN_MS).step_by(STEP_MS as usize) {
        // The load arrives in 10 parts, each of which sees the earlier ones in the pool.
        let (mut load, mut waiting) = (get_load(time_ms), ByClass::<Waiting>::default());
        for is_bulk in [false, true].repeat(10) {
            if backpressure.check_window(time_ms, is_bulk, waiting).is_ok() {
                waiting.get_mut(is_bulk).output_count += *load.get_mut(is_bulk) / 10;
            }
        }
        let accepted = ByClass {
            retail: waiting.retail.output_count,
            bulk: waiting.bulk.output_count,
        };
        offers.push(Offer {
            time_ms,
            accepted,
            is_refused: accepted.retail < load.retail,
            delay_ms: 0,
        });
        let height = offers.len() as u64;
        backpressure.record_block(time_ms, height, accepted);
        if !time_ms.is_multiple_of(BLOCK_INTERVAL_MS) {
            continue;
        }
        let leader_index = (time_ms / BLOCK_INTERVAL_MS % 10) as u8;
        credit += get_capacity(time_ms, leader_index);
        while let Some(offer) = offers.get_mut(passed_count)
            && let Some(rest) = credit.checked_sub(offer.accepted.retail + offer.accepted.bulk)
        {
            (credit, offer.delay_ms) = (rest, time_ms - offer.time_ms);
            passed_count += 1;
        }
        if passed_count == offers.len() {
            credit = 0;
        }
        let zone_height = if bottleneck == ZONE {
            passed_count as u64
        } else {
            height
        };
        backpressure.record_progress(time_ms, ZONE, zone_height);
        backpressure.record_progress(time_ms, ChainId::Root, passed_count as u64);
    }
    offers
}

fn create_retail_load(capacity_percent: usize) -> ByClass<usize> {
    ByClass {
        retail: STEP_CAPACITY * capacity_percent / 100,
        bulk: 0,
    }
}

fn list_offers(offers: &[Offer], period_ms: Range<u64>) -> impl Iterator<Item = &Offer> {
    (offers.iter()).filter(move |offer| period_ms.contains(&offer.time_ms))
}

fn count_refusals(offers: &[Offer], period_ms: Range<u64>) -> usize {
    list_offers(offers, period_ms)
        .filter(|offer| offer.is_refused)
        .count()
}

/// Returns the accepted outputs of each class from 10 s on, as percentages of the capacity.
fn compute_shares(offers: &[Offer]) -> [usize; 2] {
    let capacity = list_offers(offers, 10_000..RUN_MS).count() * STEP_CAPACITY;
    [false, true].map(|is_bulk| {
        let counts =
            list_offers(offers, 10_000..RUN_MS).map(|offer| *{ offer.accepted }.get_mut(is_bulk));
        counts.sum::<usize>() * 100 / capacity
    })
}

#[test]
fn overloaded_parent_keeps_its_throughput_and_a_bounded_delay() {
    for (bottleneck, max_delay_ms) in [(ZONE, 1400), (ChainId::Root, 2200)] {
        for load_percent in [105, 130, 200] {
            let get_load = |_| create_retail_load(load_percent);
            let offers = run_model(bottleneck, get_load, |_, _| BLOCK_CAPACITY);
            // The backlog that builds up until five leaders have shown the overload takes longer.
            let [onset_delay_ms, delay_ms] = [0..10_000, 10_000..RUN_MS].map(|period_ms| {
                let delays_ms = list_offers(&offers, period_ms).map(|offer| offer.delay_ms);
                delays_ms.max().unwrap()
            });
            let [share, _] = compute_shares(&offers);
            assert!(
                onset_delay_ms <= 2200 && delay_ms <= max_delay_ms && share >= 99,
                "{bottleneck} at load_percent={load_percent}: onset_delay_ms={onset_delay_ms}, delay_ms={delay_ms}, share={share}"
            );
        }
    }
}

#[test]
fn jump_in_load_is_refused_before_five_leaders_have_shown_it() {
    for bottleneck in [ZONE, ChainId::Root] {
        let get_load = |time_ms| create_retail_load(if time_ms < 5000 { 20 } else { 400 });
        let offers = run_model(bottleneck, get_load, |_, _| BLOCK_CAPACITY);
        let delay_ms = offers.iter().map(|offer| offer.delay_ms).max().unwrap();
        assert!(delay_ms <= 2200, "{bottleneck}: delay_ms={delay_ms}");
    }
}

/// The zone takes batches that are older than those which the node knows.
#[test]
fn catch_up_on_forgotten_batches_opens_a_window() {
    let mut backpressure = Backpressure::new(&Timing::new(1000));
    let height = 2 * MAX_BATCH_COUNT as u64;
    for height in 1..=height {
        backpressure.record_block(height * STEP_MS, height, create_retail_load(1));
    }
    let admissions = [0, 1, 2, 3, 4].map(|block_index| {
        let now_ms = height * STEP_MS + block_index * BLOCK_INTERVAL_MS;
        backpressure.record_progress(now_ms, ZONE, 1 + block_index);
        backpressure
            .check_window(now_ms, false, ByClass::default())
            .is_ok()
    });
    assert_eq!(admissions, [true, true, true, true, false]);
}

/// A refusal needs a stall that makes a batch late, and a backlog beyond the parent's share of 3 epochs.
#[test]
fn stalled_parent_refuses_nothing_and_its_catch_up_only_what_would_be_late() {
    for bottleneck in [ZONE, ChainId::Root] {
        for stall_ms in [600, 1500, 2500, 30_000] {
            let get_capacity = |time_ms, leader_index| match time_ms {
                _ if (5000..5000 + stall_ms).contains(&time_ms) => 0,
                // Failed views make the age rise again during the catch-up.
                _ if leader_index == 4 => 0,
                _ => BLOCK_CAPACITY,
            };
            let offers = run_model(bottleneck, |_| create_retail_load(70), get_capacity);
            let end_ms = 5000 + stall_ms;
            let catch_up_ms = if stall_ms < 2000 { 0 } else { 2000 + stall_ms };
            let refusal_counts = [0..end_ms, end_ms + catch_up_ms..RUN_MS]
                .map(|period_ms| count_refusals(&offers, period_ms));
            // Five of these six leaders make a block.
            let detection_ms = end_ms + 6 * BLOCK_INTERVAL_MS;
            let delays_ms = list_offers(&offers, detection_ms..RUN_MS)
                .filter(|offer| offer.accepted.retail > 0)
                .map(|offer| offer.delay_ms);
            let delay_ms = delays_ms.max().unwrap();
            assert!(
                refusal_counts == [0, 0] && delay_ms <= 2200,
                "{bottleneck}, stall_ms={stall_ms}: refusal_counts={refusal_counts:?}, delay_ms={delay_ms}"
            );
            // The rate that sets the window is a mean, and a failed view lowers it by up to a fifth.
            let share_ms = if bottleneck == ZONE { 900 } else { 1750 };
            for offer in offers.iter().filter(|offer| offer.is_refused) {
                assert!(
                    offer.delay_ms >= share_ms * 4 / 5,
                    "{bottleneck}, stall_ms={stall_ms}: refused an offer with delay_ms={}",
                    offer.delay_ms
                );
            }
        }
    }
}

/// They take one batch each, which looks like progress, and the next block is a small one.
#[test]
fn three_byzantine_leaders_cannot_cause_a_refusal() {
    for bottleneck in [ZONE, ChainId::Root] {
        let load = create_retail_load(30);
        let get_capacity = |time_ms, leader_index| match leader_index {
            // The stall of the other tier, or of a view that they have let time out.
            _ if time_ms % 6000 < 2000 => 0,
            0..=3 => load.retail,
            _ => 2 * BLOCK_CAPACITY,
        };
        let offers = run_model(bottleneck, |_| load, get_capacity);
        assert_eq!(count_refusals(&offers, 0..RUN_MS), 0, "{bottleneck}");
    }
}

#[test]
fn refusals_end_with_the_overload_or_with_the_progress_of_the_parent() {
    let get_load = |time_ms| create_retail_load(if time_ms < 20_000 { 200 } else { 80 });
    let offers = run_model(ZONE, get_load, |_, _| BLOCK_CAPACITY);
    assert!(count_refusals(&offers, 19_000..20_000) > 0);
    assert_eq!(count_refusals(&offers, 21_000..RUN_MS), 0);

    let get_capacity = |time_ms, _| if time_ms < 20_000 { BLOCK_CAPACITY } else { 0 };
    let offers = run_model(ZONE, |_| create_retail_load(200), get_capacity);
    assert!(count_refusals(&offers, 19_000..20_000) > 0);
    assert_eq!(count_refusals(&offers, 22_500..RUN_MS), 0);
}

#[test]
fn window_favors_retail_and_leaves_bulk_a_share() {
    // The offered retail and bulk, and the least that must be accepted, in percent of the capacity.
    for (offered, expected) in [([40, 100], [40, 55]), ([150, 50], [80, 10])] {
        let [retail, bulk] = offered.map(|percent| STEP_CAPACITY * percent / 100);
        let offers = run_model(ZONE, |_| ByClass { retail, bulk }, |_, _| BLOCK_CAPACITY);
        let shares = compute_shares(&offers);
        assert!(
            shares[0] >= expected[0] && shares[1] >= expected[1],
            "offered={offered:?}, shares={shares:?}"
        );
    }
}
