//! Links a payer to a payee by connection times.
//!
//! The observer knows when each member submits a transaction, and when one payee reads. Each read
//! defines an *interval* in which a payment to the payee may have been submitted. The observer ranks
//! all members by the posterior probability that they are the payee's repeated payer.
//!
//! Members submit as Poisson processes. Those of one activity class who submit in equally many
//! intervals rank alike, so a trial draws only the size of each such group.

use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;
use rand_distr::{Binomial, Poisson};
use serde::Serialize;

const MEMBER_COUNT: f64 = 40e6;
/// 2 billion nullifiers a year, and 2 in each payment.
const AVERAGE_PAYMENTS_PER_SECOND: f64 = 32.0;
/// The share of the members in each class, and their share of the payments.
const ACTIVITY_CLASSES: [(f64, f64); 3] = [(0.8, 0.4), (0.199, 0.5), (0.001, 0.1)];
const TRIAL_COUNT: u32 = 10_000;
const OBSERVED_DAY_COUNT: u64 = 28;
const PAYMENT_COUNTS: [u64; 4] = [1, 2, 3, 4];
const HOUR_SECONDS: f64 = 3600.0;

/// How a payee reads.
#[derive(Clone, Copy, Serialize)]
struct Schedule {
    name: &'static str,
    interval_seconds: f64,
    interval_count: IntervalCount,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum IntervalCount {
    /// One for each payment of the payer, and this many for other payers.
    PaymentsPlus(u64),
    Fixed(u64),
}

/// The result for one schedule.
#[derive(Serialize)]
pub(crate) struct ConnectionLinkage {
    #[serde(flatten)]
    schedule: Schedule,
    payments_per_second: f64,
    /// How often the payer ranks first after 1, 2, 3 and 4 payments.
    success_rates: [f64; PAYMENT_COUNTS.len()],
}

/// `invoice_wait` is the time for which a gateway saw a real wallet wait for one invoice.
pub(crate) fn link_connections(invoice_wait: Duration, seed: u64) -> Vec<ConnectionLinkage> {
    use IntervalCount::{Fixed, PaymentsPlus};
    let (wait_seconds, average) = (invoice_wait.as_secs_f64(), AVERAGE_PAYMENTS_PER_SECOND);
    let daily = Fixed(OBSERVED_DAY_COUNT);
    let rows = [
        ("invoice_wait", wait_seconds, PaymentsPlus(0), average),
        (
            "invoice_wait_among_others",
            wait_seconds,
            PaymentsPlus(100),
            average,
        ),
        ("sync_after_each_payment", 600.0, PaymentsPlus(0), average),
        ("daily_watch", 10.0 * HOUR_SECONDS, daily, average),
        ("daily_background_sync", 24.0 * HOUR_SECONDS, daily, average),
        ("control_idle_network", wait_seconds, PaymentsPlus(0), 1e-4),
    ];
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let results = rows.map(
        |(name, interval_seconds, interval_count, payments_per_second)| {
            let schedule = Schedule {
                name,
                interval_seconds,
                interval_count,
            };
            ConnectionLinkage {
                schedule,
                payments_per_second,
                success_rates: PAYMENT_COUNTS
                    .map(|count| schedule.measure_success(payments_per_second, count, &mut rng)),
            }
        },
    );
    results.into()
}

/// The members of one class who submit in a given number of intervals.
struct Group {
    mean_size: f64,
    /// The logarithm of a member's posterior odds, up to a constant.
    score: f64,
}

fn compute_log_binomial_coefficient(total: u64, chosen: u64) -> f64 {
    (0..chosen)
        .map(|index| ((total - index) as f64 / (index + 1) as f64).ln())
        .sum()
}

impl Schedule {
    /// Each of the payer's `payment_count` payments is in another interval.
    fn measure_success(
        &self,
        payments_per_second: f64,
        payment_count: u64,
        rng: &mut impl Rng,
    ) -> f64 {
        let interval_count = match self.interval_count {
            IntervalCount::PaymentsPlus(other_count) => payment_count + other_count,
            IntervalCount::Fixed(count) => count,
        };
        let classes = ACTIVITY_CLASSES.map(|(member_share, payment_share)| {
            let member_count = MEMBER_COUNT * member_share;
            let rate = payments_per_second * payment_share / member_count;
            let probability = -(-rate * self.interval_seconds).exp_m1();
            let groups = (payment_count..=interval_count).map(|count| {
                let log_share = compute_log_binomial_coefficient(interval_count, count)
                    + count as f64 * probability.ln()
                    - (interval_count - count) as f64 * rate * self.interval_seconds;
                Group {
                    mean_size: member_count * log_share.exp(),
                    score: rate.ln() + compute_log_binomial_coefficient(count, payment_count)
                        - payment_count as f64 * probability.ln(),
                }
            });
            (payment_share, probability, Vec::from_iter(groups))
        });
        let run_trial = |_| {
            let (_, probability, groups) = classes
                .choose_weighted(rng, |class| class.0)
                .expect("the shares are positive");
            let unrelated_count = Binomial::new(interval_count - payment_count, *probability);
            let payer = &groups[rng.sample(unrelated_count.expect("it is a probability")) as usize];
            let groups = classes.iter().flat_map(|class| &class.2);
            let higher_groups = groups.filter(|group| group.score > payer.score);
            let mut draw_size = |mean: f64| Poisson::new(mean).map_or(0.0, |size| rng.sample(size));
            if draw_size(higher_groups.map(|group| group.mean_size).sum()) > 0.0 {
                return 0.0;
            }
            1.0 / (1.0 + draw_size(payer.mean_size))
        };
        (0..TRIAL_COUNT).map(run_trial).sum::<f64>() / f64::from(TRIAL_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_payment_hides_among_all_payments_of_its_wait() {
        let results = link_connections(Duration::from_secs(30), 0);
        let candidate_count = 1.0 / results[0].success_rates[0];
        let expected_count = 30.0 * AVERAGE_PAYMENTS_PER_SECOND;
        assert!(
            (candidate_count / expected_count - 1.0).abs() < 0.1,
            "candidate_count={candidate_count}"
        );
    }
}
