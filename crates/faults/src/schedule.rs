//! The schedule file: which faults happen when. `docs/faults.md` describes its format.

use std::{fmt, num::NonZeroU64, path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shardnote_command::files::read_toml;
use shardnote_devnet::{Devnet, Process};
use shardnote_protocol::chain::ChainId;

use crate::shim::Field;

pub(crate) const SCHEDULE_VERSION: u32 = 1;
const MAX_FAULT_COUNT: usize = 100_000;
const MAX_EPOCH_COUNT: f64 = 86_400.0;
/// A throttled process counts as healthy, which a longer pause would not be.
const MAX_THROTTLE_EPOCH_COUNT: f64 = 1.0;
/// A year of epochs of 1 s.
pub(crate) const MAX_SKEW_EPOCH_COUNT: f64 = 365.0 * 86_400.0;

/// The faults of one run. Times are in epochs, so a schedule suits every timing profile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub format_version: u32,
    pub faults: Vec<Fault>,
}

/// One fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// Counted from the first transfer.
    pub start_epoch: f64,
    /// How long the fault lasts; by default until the traffic has ended.
    pub epoch_count: Option<f64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub targets: Vec<Selector>,
    /// The other ends of the affected links; by default every other node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<Selector>,
    /// How far a skewed clock is ahead; negative if it is behind.
    pub skew_epoch_count: Option<f64>,
    /// What is added to each round trip of a link, or to each sync of a disk.
    pub delay_epoch_count: Option<f64>,
    /// What a capped connection carries in each direction.
    pub bytes_per_epoch: Option<NonZeroU64>,
    /// How long each pause of a throttled process lasts.
    pub pause_epoch_count: Option<f64>,
    /// How long a throttled process runs between two pauses.
    pub run_epoch_count: Option<f64>,
    /// Starts the fault again at a fixed interval.
    pub repeat: Option<Repeat>,
}

/// The repetitions of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Repeat {
    /// The number of occurrences, the first included.
    pub count: usize,
    pub interval_epoch_count: f64,
}

/// What a fault does to its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a restart at the end.
    Kill,
    /// SIGSTOP, and SIGCONT at the end.
    Pause,
    /// A slow host: SIGSTOP for `pause_epoch_count` and SIGCONT for `run_epoch_count`, in turn.
    Throttle,
    /// Nothing passes between the targets and the peers.
    Partition,
    /// The targets receive nothing from the peers.
    PartitionInbound,
    /// The peers receive nothing from the targets.
    PartitionOutbound,
    /// Each round trip between the targets and the peers takes `delay_epoch_count` longer.
    DelayLinks,
    /// Each connection between the targets and the peers carries `bytes_per_epoch`.
    CapLinks,
    /// No lookup of a host name returns. The first target is disconnected until one has begun.
    SilenceDns,
    /// The wall clock steps by `skew_epoch_count`, and back at the end.
    SkewClock,
    /// A kill, with a restart on an empty data directory.
    WipeDisk,
    /// `WipeDisk` on one target after the other, each once the previous one is `/ready`.
    WipeInTurn,
    /// Bits flip in the history and the store of the running targets. At the end all targets are
    /// killed, and restart after one sector of each file of the write-ahead log was overwritten.
    FlipBits,
    /// Syncs fail with EIO.
    FailSync,
    /// Each sync takes `delay_epoch_count` longer.
    SlowDisk,
    /// A kill at the end, with a restart on the data directory of the start.
    RollBackDisk,
    /// A kill, with a restart after one file was overwritten in part, truncated or deleted.
    CorruptFile,
    /// Writes to the data directory fail with ENOSPC.
    FillDisk,
    /// A `shardnote wallet send` is killed and run again. It has no targets.
    KillWallet,
}

/// Which processes a fault hits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Selector {
    /// `shard-0-3` or `gateway-0`.
    Process(String),
    /// `shard-0`: all its nodes.
    Chain(ChainId),
    /// `shard-0:leader`: whichever node leads when the fault starts.
    Leader(ChainId),
    /// `*:leader`: the leader of each chain.
    EveryLeader,
}

impl Schedule {
    /// Reads a schedule, and replaces each repeated fault by its occurrences.
    pub fn read(path: &Path) -> Result<Self> {
        let schedule: Self = read_toml(path)?;
        let expanded = schedule.expand_repeats();
        expanded.with_context(|| format!("{path:?} is invalid"))
    }

    fn expand_repeats(self) -> Result<Self> {
        let format_version = self.format_version;
        ensure!(
            format_version == SCHEDULE_VERSION,
            "format_version={format_version} is not supported; expected {SCHEDULE_VERSION}"
        );
        let mut faults = Vec::new();
        for (mut fault, fault_number) in self.faults.into_iter().zip(1..) {
            let repeat = fault.repeat.take().unwrap_or(Repeat {
                count: 1,
                interval_epoch_count: 0.0,
            });
            ensure!(
                repeat.count <= MAX_FAULT_COUNT - faults.len(),
                "the schedule has more than {MAX_FAULT_COUNT} faults"
            );
            for index in 0..repeat.count {
                let occurrence = Fault {
                    start_epoch: fault.start_epoch + index as f64 * repeat.interval_epoch_count,
                    ..fault.clone()
                };
                (occurrence.validate()).with_context(|| format!("fault number {fault_number}"))?;
                faults.push(occurrence);
            }
        }
        faults.sort_by(|first, second| first.start_epoch.total_cmp(&second.start_epoch));
        Ok(Self {
            format_version,
            faults,
        })
    }

    /// Returns the last epoch in which a fault starts, or one of limited duration ends.
    pub fn end_epoch(&self) -> f64 {
        let faults = self.faults.iter();
        let ends = faults.map(|fault| fault.start_epoch + fault.epoch_count.unwrap_or(0.0));
        ends.fold(0.0, f64::max)
    }

    /// Tells whether any fault's kind satisfies `predicate`.
    pub(crate) fn has_kind(&self, predicate: impl Fn(FaultKind) -> bool) -> bool {
        self.faults.iter().any(|fault| predicate(fault.kind))
    }

    /// Checks that every selector names something in `devnet` that its fault applies to.
    pub(crate) fn check_selectors(&self, devnet: &Devnet) -> Result<()> {
        for fault in &self.faults {
            for selector in fault.targets.iter().chain(&fault.peers) {
                let candidates = selector.list_candidates(devnet);
                ensure!(!candidates.is_empty(), "the network has no {selector:?}");
                ensure!(
                    !candidates[0].is_gateway() || fault.kind.applies_to_gateways(),
                    "kind={} does not apply to {selector}",
                    fault.kind
                );
            }
        }
        Ok(())
    }
}

impl Fault {
    /// Returns a fault without peers, parameters or repetition.
    pub fn new(
        kind: FaultKind,
        start_epoch: f64,
        epoch_count: f64,
        targets: Vec<Selector>,
    ) -> Self {
        Self {
            kind,
            start_epoch,
            epoch_count: Some(epoch_count),
            targets,
            peers: Vec::new(),
            skew_epoch_count: None,
            delay_epoch_count: None,
            bytes_per_epoch: None,
            pause_epoch_count: None,
            run_epoch_count: None,
            repeat: None,
        }
    }

    fn validate(&self) -> Result<()> {
        let skew_size = self.skew_epoch_count.map(f64::abs);
        for (name, value, max_value) in [
            ("start_epoch", Some(self.start_epoch), MAX_EPOCH_COUNT),
            ("epoch_count", self.epoch_count, MAX_EPOCH_COUNT),
            ("delay_epoch_count", self.delay_epoch_count, MAX_EPOCH_COUNT),
            (
                "pause_epoch_count",
                self.pause_epoch_count,
                MAX_THROTTLE_EPOCH_COUNT,
            ),
            (
                "run_epoch_count",
                self.run_epoch_count,
                MAX_THROTTLE_EPOCH_COUNT,
            ),
            ("abs(skew_epoch_count)", skew_size, MAX_SKEW_EPOCH_COUNT),
        ] {
            let value = value.unwrap_or(0.0);
            ensure!(
                (0.0..=max_value).contains(&value),
                "{name}={value} is not between 0 and {max_value}"
            );
        }
        let kind = self.kind;
        ensure!(
            self.targets.is_empty() == (kind == FaultKind::KillWallet),
            "every kind except kill_wallet needs targets, and kill_wallet takes none"
        );
        for (name, is_set, kinds) in [
            (
                "skew_epoch_count",
                self.skew_epoch_count.is_some(),
                &[FaultKind::SkewClock][..],
            ),
            (
                "delay_epoch_count",
                self.delay_epoch_count.is_some(),
                &[FaultKind::DelayLinks, FaultKind::SlowDisk],
            ),
            (
                "bytes_per_epoch",
                self.bytes_per_epoch.is_some(),
                &[FaultKind::CapLinks],
            ),
            (
                "pause_epoch_count",
                self.pause_epoch_count.is_some(),
                &[FaultKind::Throttle],
            ),
            (
                "run_epoch_count",
                self.run_epoch_count.is_some(),
                &[FaultKind::Throttle],
            ),
        ] {
            let verb = if is_set { "takes no" } else { "needs" };
            ensure!(is_set == kinds.contains(&kind), "kind={kind} {verb} {name}");
        }
        ensure!(
            self.epoch_count.is_some() || kind != FaultKind::WipeInTurn,
            "kind={kind} needs epoch_count, the time for which each target is down"
        );
        ensure!(
            self.peers.is_empty() || kind.needs_proxy() && kind != FaultKind::SilenceDns,
            "kind={kind} takes no peers"
        );
        Ok(())
    }
}

impl FaultKind {
    /// Tells whether the fault needs the proxy between nodes. Such a fault combines with any other.
    pub fn needs_proxy(self) -> bool {
        self.is_partition() || matches!(self, Self::DelayLinks | Self::CapLinks | Self::SilenceDns)
    }

    /// Tells whether the fault blocks links.
    pub fn is_partition(self) -> bool {
        matches!(
            self,
            Self::Partition | Self::PartitionInbound | Self::PartitionOutbound
        )
    }

    /// Tells whether the fault needs the preloaded library.
    pub fn needs_shim(self) -> bool {
        self.shim_counter().is_some()
    }

    /// Returns the shim's count of the calls that the fault affects.
    pub(crate) fn shim_counter(self) -> Option<Field> {
        match self {
            Self::SkewClock => Some(Field::SkewedReadCount),
            Self::FillDisk => Some(Field::FullDiskCount),
            Self::SlowDisk => Some(Field::SlowSyncCount),
            Self::FailSync => Some(Field::FailedSyncCount),
            Self::SilenceDns => Some(Field::SilentLookupCount),
            _ => None,
        }
    }

    pub(crate) fn kills_at_start(self) -> bool {
        matches!(self, Self::Kill | Self::WipeDisk | Self::CorruptFile)
    }

    fn applies_to_gateways(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::Pause | Self::WipeDisk | Self::WipeInTurn | Self::RollBackDisk
        )
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Selector {
    /// Returns every process that the selector can choose.
    pub(crate) fn list_candidates<'a>(&self, devnet: &'a Devnet) -> Vec<&'a Process> {
        let is_candidate = |process: &&Process| match self {
            Self::Process(name) => process.name == *name,
            Self::Chain(chain) | Self::Leader(chain) => process.chain() == Some(*chain),
            Self::EveryLeader => !process.is_gateway(),
        };
        devnet.list_processes().filter(is_candidate).collect()
    }
}

impl FromStr for Selector {
    type Err = shardnote_protocol::chain::ParseChainError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match text.strip_suffix(":leader") {
            Some("*") => Self::EveryLeader,
            Some(chain) => Self::Leader(chain.parse()?),
            None => (text.parse()).map_or_else(|_| Self::Process(text.into()), Self::Chain),
        })
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Process(name) => write!(formatter, "{name}"),
            Self::Chain(chain) => write!(formatter, "{chain}"),
            Self::Leader(chain) => write!(formatter, "{chain}:leader"),
            Self::EveryLeader => write!(formatter, "*:leader"),
        }
    }
}

impl TryFrom<String> for Selector {
    type Error = <Self as FromStr>::Err;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        selector.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_fault(fields: &str) -> Result<Schedule> {
        let text = format!("format_version = 1\nfaults = [{{ {fields} }}]");
        toml::from_str::<Schedule>(&text)?.expand_repeats()
    }

    #[test]
    fn expands_repeats_and_parses_each_selector() {
        let schedule = parse_fault(
            r#"kind = "kill", start_epoch = 2, epoch_count = 1.5, targets = ["*:leader", "root:leader", "zone-1", "root-3"], repeat = { count = 3, interval_epoch_count = 4 }"#,
        )
        .unwrap();
        let starts: Vec<_> = schedule
            .faults
            .iter()
            .map(|fault| fault.start_epoch)
            .collect();
        assert_eq!(starts, [2.0, 6.0, 10.0]);
        assert_eq!(schedule.end_epoch(), 11.5);
        let expected = [
            Selector::EveryLeader,
            Selector::Leader(ChainId::Root),
            Selector::Chain("zone-1".parse().unwrap()),
            Selector::Process("root-3".into()),
        ];
        assert_eq!(schedule.faults[2].targets, expected);
    }

    #[test]
    fn names_the_cause_of_an_invalid_fault() {
        let rows = [
            (
                r#"kind = "kill", start_epoch = -1, targets = ["root"]"#,
                "start_epoch=-1",
            ),
            (
                r#"kind = "kill", start_epoch = nan, targets = ["root"]"#,
                "start_epoch=NaN",
            ),
            (r#"kind = "kill", start_epoch = 1"#, "needs targets"),
            (
                r#"kind = "skew_clock", start_epoch = 1, targets = ["root"]"#,
                "needs skew_epoch_count",
            ),
            (
                r#"kind = "slow_disk", start_epoch = 1, targets = ["root"]"#,
                "needs delay_epoch_count",
            ),
            (
                r#"kind = "throttle", start_epoch = 1, targets = ["root-3"], pause_epoch_count = 0.1"#,
                "needs run_epoch_count",
            ),
            (
                r#"kind = "wipe_in_turn", start_epoch = 1, targets = ["root"]"#,
                "needs epoch_count",
            ),
            (
                r#"kind = "kill", start_epoch = 1, targets = ["root"], bytes_per_epoch = 1"#,
                "takes no bytes_per_epoch",
            ),
            (
                r#"kind = "pause", start_epoch = 1, targets = ["root"], peers = ["root"]"#,
                "kind=pause takes no peers",
            ),
            (
                r#"kind = "kill", start_epoch = 1, targets = ["rot:leader"]"#,
                "chain=\"rot\"",
            ),
            (
                r#"kind = "kill_wallet", start_epoch = 1, repeat = { count = 100001, interval_epoch_count = 0 }"#,
                "more than",
            ),
        ];
        for (fields, expected) in rows {
            let message = format!("{:#}", parse_fault(fields).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn reads_the_shipped_schedules() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("schedules");
        for entry in directory.read_dir().unwrap() {
            assert!(
                !Schedule::read(&entry.unwrap().path())
                    .unwrap()
                    .faults
                    .is_empty()
            );
        }
    }
}
