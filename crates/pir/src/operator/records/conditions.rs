//! Rule RECORD-5: what an entry gateway knows of the gateways of the other operators.
//!
//! Each gateway reports its [`GatewayProgress`] whether or not it has queries. So a failure is known
//! before a wallet names that operator, and a wallet is sent to another one only if that is better.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use crate::{
    messages::{PEER_COUNT, PublicKeyBytes, SealedKey},
    records::messages::GatewayProgress,
};

/// The lag at which a gateway is [`Condition::Slow`], as a percentage of an epoch.
const SLOW_EPOCH_PERCENTAGE: u32 = 25;
/// The lag or the silence at which a gateway is [`Condition::Late`].
pub(super) const LATE_EPOCH_PERCENTAGE: u32 = 60;
/// The silence at which a gateway is [`Condition::Down`].
pub const DOWN_EPOCH_PERCENTAGE: u32 = 125;
/// The lag at which an entry gateway sends its wallets to others.
pub(super) const BEHIND_EPOCH_PERCENTAGE: u32 = 150;
/// Rule RECORD-5: a peer fails if it makes no progress for this percentage of an epoch. That leaves time
/// to move to another of its gateways, and is less than a wallet's timeout.
pub const STALL_EPOCH_PERCENTAGE: u32 = 250;
/// For this many epochs, a gateway that was slow or late does not count as current.
const RECOVERY_EPOCH_COUNT: u32 = 3;
/// An entry gateway is not late with a delay of up to this percentage of an epoch.
const USUAL_DELAY_EPOCH_PERCENTAGE: u32 = 20;
/// An entry gateway allows its peers at most this many epochs for its own lateness.
const MAX_ALLOWANCE_EPOCH_COUNT: u32 = 10;

/// The state of a gateway, best first. Its *lag* is the time for which two operators have answered a
/// table that it has not, less [`PeerConditions::allowance`]. One operator alone could lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Current,
    Slow,
    /// It has recently been late or down.
    Recovering,
    Late,
    /// It is silent, or is behind and makes no progress.
    Down,
}

/// The verdict on the peers of a new query. Each index is that of the worst peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Start,
    /// An operator outside the query's peers is better.
    ReplacePeer(usize),
    /// The peer takes no query, and neither does any operator outside the query's peers.
    WaitForPeer(usize),
    /// All of the peers are down, which suggests that the entry gateway is cut off.
    WaitForNetwork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayStatus {
    pub condition: Condition,
    /// It refuses new queries.
    pub is_full: bool,
}

/// The result of [`PeerTracker::compute_conditions`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerConditions {
    /// The encryption key of each peer operator, and the status of each of its gateways.
    pub operators: Vec<(PublicKeyBytes, Vec<GatewayStatus>)>,
    /// Whether the other operators could serve a wait much sooner without the entry gateway.
    pub is_entry_behind: bool,
    /// How late the entry gateway itself is. A peer may be that much later before it counts as late,
    /// because a backlog or a mass failover delays all operators, and moving their streams would delay them further.
    pub allowance: Duration,
}

#[derive(Clone, Default)]
struct GatewayHistory {
    progress: GatewayProgress,
    last_message_at: Duration,
    last_progress_at: Duration,
    is_disconnected: bool,
    slow_at: Option<Duration>,
    late_at: Option<Duration>,
}

/// Derives [`PeerConditions`] from the reports of the gateways. Times count from its creation.
pub struct PeerTracker {
    epoch: Duration,
    operators: Vec<(PublicKeyBytes, Vec<GatewayHistory>)>,
    /// The positions that two operators have answered.
    milestones: Milestones,
    /// The positions that the 4 best of the other operators have answered, or all that are running.
    group_milestones: Milestones,
}

/// Recent positions, ascending, each with the first time at which it was reached.
#[derive(Default)]
struct Milestones(VecDeque<(u64, Duration)>);

impl Milestones {
    /// Lags above `max_lag` become inexact.
    fn record_position(&mut self, position: u64, max_lag: Duration, now: Duration) {
        // The position falls when an operator fails, and after a recovery of the root.
        let kept_count = self.0.partition_point(|(end, _)| *end < position);
        let time = self.0.get(kept_count).map_or(now, |(_, time)| *time);
        self.0.truncate(kept_count);
        self.0.push_back((position, time));
        while (self.0.get(1)).is_some_and(|(_, time)| now >= *time + max_lag) {
            self.0.pop_front();
        }
    }

    /// Returns for how long a position after `position` has been reached.
    fn measure_lag(&self, position: u64, now: Duration) -> Duration {
        let milestone = self
            .0
            .get(self.0.partition_point(|(end, _)| *end <= position));
        milestone.map_or(Duration::ZERO, |(_, time)| now.saturating_sub(*time))
    }
}

impl PeerTracker {
    /// `operators` has the encryption key of each peer operator, and the number of its gateways.
    pub fn new(epoch: Duration, operators: impl Iterator<Item = (PublicKeyBytes, usize)>) -> Self {
        let operators = operators.map(|(key, count)| (key, vec![GatewayHistory::default(); count]));
        Self {
            epoch,
            operators: operators.collect(),
            milestones: Milestones::default(),
            group_milestones: Milestones::default(),
        }
    }

    /// Records a report of a gateway, or with `None` the end of its stream of reports.
    pub fn accept_progress(
        &mut self,
        (operator_index, gateway_index): (usize, usize),
        progress: Option<GatewayProgress>,
        now: Duration,
    ) {
        let history = &mut self.operators[operator_index].1[gateway_index];
        history.is_disconnected = progress.is_none();
        if let Some(progress) = progress {
            if progress.answered_position != history.progress.answered_position {
                history.last_progress_at = now;
            }
            (history.progress, history.last_message_at) = (progress, now);
        }
    }

    /// The entry gateway itself has answered the tables before `own_position`, and takes `own_delay`
    /// from a root block to its answers. The lags are only as exact as the interval between the calls.
    pub fn compute_conditions(
        &mut self,
        own_position: u64,
        own_delay: Duration,
        now: Duration,
    ) -> PeerConditions {
        self.update_milestones(own_position, now);
        let (epoch, milestones) = (self.epoch, &self.milestones);
        let allowance = (own_delay.max(milestones.measure_lag(own_position, now)))
            .saturating_sub(epoch * USUAL_DELAY_EPOCH_PERCENTAGE / 100)
            .min(epoch * MAX_ALLOWANCE_EPOCH_COUNT);
        // In a backlog, leaving is worth a restart only if that halves the delay.
        let max_lag = (own_delay / 2).clamp(
            epoch * BEHIND_EPOCH_PERCENTAGE / 100,
            epoch * MAX_ALLOWANCE_EPOCH_COUNT,
        );
        let operators = self.operators.iter_mut().map(|(key, gateways)| {
            let statuses = gateways.iter_mut().map(|history| GatewayStatus {
                is_full: history.progress.is_full,
                condition: {
                    let lag = milestones.measure_lag(history.progress.answered_position, now);
                    history.update_condition(lag, allowance, epoch, now)
                },
            });
            (*key, statuses.collect())
        });
        PeerConditions {
            operators: operators.collect(),
            is_entry_behind: self.group_milestones.measure_lag(own_position, now) >= max_lag,
            allowance,
        }
    }

    /// Returns for how long the 4 best of the other operators have answered a table after `position`.
    pub fn measure_group_lag(&self, position: u64, now: Duration) -> Duration {
        self.group_milestones.measure_lag(position, now)
    }

    fn update_milestones(&mut self, own_position: u64, now: Duration) {
        let positions = self.operators.iter().filter_map(|(_, gateways)| {
            let running = (gateways.iter()).filter(|history| !history.is_down(self.epoch, now));
            (running.map(|history| history.progress.answered_position)).max()
        });
        let mut positions = Vec::from_iter(positions);
        positions.sort_unstable_by_key(|&position| Reverse(position));
        positions.truncate(1 + PEER_COUNT);
        let (position, group_position) = match positions[..] {
            [] => (own_position, own_position),
            [best] => (own_position.min(best), own_position),
            [best, second, ..] => (
                own_position.clamp(second, best),
                positions[positions.len() - 1],
            ),
        };
        let max_lag =
            self.epoch * (MAX_ALLOWANCE_EPOCH_COUNT * 100 + BEHIND_EPOCH_PERCENTAGE) / 100;
        self.milestones.record_position(position, max_lag, now);
        (self.group_milestones).record_position(group_position, max_lag, now);
    }
}

impl GatewayHistory {
    fn is_down(&self, epoch: Duration, now: Duration) -> bool {
        self.is_disconnected || now >= self.last_message_at + epoch * DOWN_EPOCH_PERCENTAGE / 100
    }

    fn update_condition(
        &mut self,
        lag: Duration,
        allowance: Duration,
        epoch: Duration,
        now: Duration,
    ) -> Condition {
        let (lag, silence) = (
            lag.saturating_sub(allowance),
            now.saturating_sub(self.last_message_at + allowance),
        );
        let is_stalled = lag >= epoch * BEHIND_EPOCH_PERCENTAGE / 100
            && now >= self.last_progress_at + epoch * STALL_EPOCH_PERCENTAGE / 100;
        let is_down = is_stalled || self.is_down(epoch, now);
        if is_down || lag.max(silence) >= epoch * LATE_EPOCH_PERCENTAGE / 100 {
            self.late_at = Some(now);
            return if is_down {
                Condition::Down
            } else {
                Condition::Late
            };
        }
        if lag >= epoch * SLOW_EPOCH_PERCENTAGE / 100 {
            self.slow_at = Some(now);
        }
        let is_recent = |time| now < time + epoch * RECOVERY_EPOCH_COUNT;
        if self.late_at.is_some_and(is_recent) {
            Condition::Recovering
        } else if self.slow_at.is_some_and(is_recent) {
            Condition::Slow
        } else {
            Condition::Current
        }
    }
}

impl Condition {
    /// Tells whether it is worth moving a query from here to `other`. A move costs about 10 tables'
    /// passes, and without this margin queries would alternate between two overloaded gateways.
    pub fn justifies_move_to(self, other: Self) -> bool {
        self >= Self::Recovering && other <= Self::Slow || self == Self::Down && other < Self::Down
    }

    /// Returns its label in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Current => "current",
            Self::Slow => "slow",
            Self::Recovering => "recovering",
            Self::Late => "late",
            Self::Down => "down",
        }
    }
}

impl GatewayStatus {
    /// Returns its condition for a query that it does not have yet.
    pub fn condition_for_new_query(&self) -> Condition {
        match self.is_full {
            true => Condition::Down,
            false => self.condition,
        }
    }
}

impl PeerConditions {
    /// Decides whether a query with `peers` can start.
    pub fn check_admission(&self, peers: &[SealedKey; PEER_COUNT]) -> Admission {
        let conditions = (peers.iter()).map(|peer| {
            find_best(
                self.list_gateways(peer),
                GatewayStatus::condition_for_new_query,
            )
        });
        let (worst, index) = conditions.zip(0..).max().expect("a query has peers");
        // A full peer is on time, and soon has room again.
        let (spare, own) = (
            self.get_spare_condition(peers),
            self.get_condition(&peers[index]),
        );
        if worst.justifies_move_to(spare) && (spare < Condition::Late || own >= spare) {
            Admission::ReplacePeer(index)
        } else if worst < Condition::Down {
            Admission::Start
        } else if (peers.iter()).all(|peer| self.get_condition(peer) == Condition::Down) {
            Admission::WaitForNetwork
        } else {
            Admission::WaitForPeer(index)
        }
    }

    /// Returns the condition of the best gateway of `peer`, for a running query.
    pub(super) fn get_condition(&self, peer: &SealedKey) -> Condition {
        find_best(self.list_gateways(peer), |status| status.condition)
    }

    /// Returns the condition of the best operator that could replace one of `peers`.
    pub(super) fn get_spare_condition(&self, peers: &[SealedKey; PEER_COUNT]) -> Condition {
        let spares = (self.operators.iter())
            .filter(|(key, _)| peers.iter().all(|peer| peer.operator_key != *key));
        find_best(
            spares.flat_map(|(_, gateways)| gateways),
            GatewayStatus::condition_for_new_query,
        )
    }

    fn list_gateways(&self, peer: &SealedKey) -> impl Iterator<Item = &GatewayStatus> {
        let operator = (self.operators.iter()).find(|(key, _)| *key == peer.operator_key);
        operator.into_iter().flat_map(|(_, gateways)| gateways)
    }
}

fn find_best<'a>(
    gateways: impl Iterator<Item = &'a GatewayStatus>,
    get_condition: impl Fn(&GatewayStatus) -> Condition,
) -> Condition {
    gateways.map(get_condition).min().unwrap_or(Condition::Down)
}

#[cfg(test)]
mod tests {
    use super::{Condition::*, *};

    const EPOCH: Duration = Duration::from_secs(1);

    /// Returns the conditions at `end_ms`. Every operator answers a table each 100 ms, except that
    /// `get_report` maps the time to what the first one reports.
    fn track_first_peer(end_ms: u64, get_report: impl Fn(u64) -> Option<u64>) -> PeerConditions {
        let mut tracker = PeerTracker::new(EPOCH, (0..4).map(|index| ([index; 32], 1)));
        let results = (0..=end_ms).step_by(100).map(|time_ms| {
            let now = Duration::from_millis(time_ms);
            let reports = [get_report(time_ms)].into_iter().chain([Some(time_ms); 3]);
            for (index, answered_position) in reports.enumerate() {
                if let Some(answered_position) = answered_position {
                    let progress = GatewayProgress {
                        answered_position,
                        is_full: false,
                    };
                    tracker.accept_progress((index, 0), Some(progress), now);
                }
            }
            tracker.compute_conditions(time_ms, Duration::ZERO, now)
        });
        results.last().unwrap()
    }

    #[test]
    fn condition_follows_lag_and_silence() {
        type GetReport = fn(u64) -> Option<u64>;
        let stall: GetReport = |time| Some(if time < 2000 { time.min(500) } else { time });
        let rows: [(&str, u64, GetReport, Condition); 9] = [
            ("on time", 5000, Some, Current),
            ("lag=0.4", 5000, |time| Some(time.saturating_sub(400)), Slow),
            ("lag=3", 5000, |time| Some(time.saturating_sub(3000)), Late),
            ("silent", 1700, |time| (time <= 1000).then_some(9999), Late),
            ("silent", 2300, |time| (time <= 1000).then_some(time), Down),
            ("stopped", 3000, |time| Some(time.min(500)), Down),
            ("stalled", 4000, stall, Recovering),
            ("stalled", 5000, stall, Current),
            ("ahead", 5000, |_| Some(u64::MAX), Current),
        ];
        for (name, end_ms, get_report, expected) in rows {
            let conditions = track_first_peer(end_ms, get_report);
            let actual = (conditions.operators.iter()).map(|(_, gateways)| gateways[0].condition);
            assert_eq!(
                (Vec::from_iter(actual), conditions.is_entry_behind),
                (vec![expected, Current, Current, Current], false),
                "{name} end_ms={end_ms}"
            );
        }
    }

    /// Each row has the delays of the entry gateway and of its peers, in ms after the root's blocks.
    #[test]
    fn backlog_that_delays_the_entry_gateway_equally_fails_nobody() {
        for (own_delay_ms, peer_delays_ms, expected_late_count, expected_behind) in [
            (4000, [2000, 2000, 4000, 5000], 0, false),
            (4000, [4000, 4000, 5000, 6000], 0, false),
            (4000, [4000, 4000, 4000, 9000], 1, false),
            (100, [100, 100, 100, 1000], 1, false),
            (4000, [100, 100, 100, 1500], 0, true),
            (9000, [6000, 6000, 6000, 6000], 0, false),
        ] {
            let mut tracker = PeerTracker::new(EPOCH, (0..4).map(|index| ([index; 32], 1)));
            let results = (10_000..=25_000).step_by(100).map(|time_ms| {
                let now = Duration::from_millis(time_ms);
                for (index, delay_ms) in peer_delays_ms.into_iter().enumerate() {
                    let progress = GatewayProgress {
                        answered_position: time_ms - delay_ms,
                        is_full: false,
                    };
                    tracker.accept_progress((index, 0), Some(progress), now);
                }
                let own_delay = Duration::from_millis(own_delay_ms);
                tracker.compute_conditions(time_ms - own_delay_ms, own_delay, now)
            });
            let conditions = results.last().unwrap();
            let late_operators =
                (conditions.operators.iter()).filter(|(_, gateways)| gateways[0].condition > Slow);
            assert_eq!(
                (late_operators.count(), conditions.is_entry_behind),
                (expected_late_count, expected_behind),
                "own_delay_ms={own_delay_ms} peer_delays_ms={peer_delays_ms:?}"
            );
        }
    }

    #[test]
    fn new_query_is_redirected_only_to_a_better_operator() {
        let peers = [0, 1, 2].map(|index| SealedKey {
            operator_key: [index; 32],
            encapsulated_key: [0; 32],
        });
        // The last condition is the spare operator's. Then follows the index of a full operator.
        for (conditions, full_index, expected) in [
            ([Current, Slow, Current, Current], None, Admission::Start),
            ([Current, Late, Slow, Slow], None, Admission::ReplacePeer(1)),
            ([Current, Late, Slow, Slow], Some(3), Admission::Start),
            ([Current, Late, Slow, Recovering], None, Admission::Start),
            ([Down, Slow, Slow, Late], None, Admission::ReplacePeer(0)),
            ([Down, Slow, Slow, Down], None, Admission::WaitForPeer(0)),
            ([Slow, Slow, Slow, Down], Some(2), Admission::WaitForPeer(2)),
            ([Slow, Slow, Slow, Late], Some(2), Admission::WaitForPeer(2)),
            (
                [Slow, Slow, Slow, Recovering],
                Some(2),
                Admission::ReplacePeer(2),
            ),
            ([Down; 4], None, Admission::WaitForNetwork),
        ] {
            let operators = (0..).zip(conditions).map(|(index, condition)| {
                let is_full = full_index == Some(index);
                ([index; 32], vec![GatewayStatus { condition, is_full }])
            });
            let conditions = PeerConditions {
                operators: operators.collect(),
                is_entry_behind: false,
                allowance: Duration::ZERO,
            };
            assert_eq!(
                conditions.check_admission(&peers),
                expected,
                "{conditions:?}"
            );
        }
    }
}
