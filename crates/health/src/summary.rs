//! Says what members can do now, for the network and for each chain.

use serde::Serialize;
use shardnote_protocol::chain::{ChainId, ShardId};

use crate::shard::ShardService;
use crate::{ChainCondition, Health, LedgerObservation, NetworkObservation};

/// A sentence counts the shards instead of naming more than this.
const MAX_NAMED_SHARD_COUNT: usize = 4;
const PHONE_CLAUSE: &str = "phones cannot see new payments";
const UNKNOWN_PHONE_CLAUSE: &str =
    "it is not known whether phones see new payments, because this gateway reaches no other";

/// How a summary is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SummaryLevel {
    Ok,
    Warning,
    Critical,
    Unknown,
}

/// One plain sentence, without its full stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub level: SummaryLevel,
    pub text: String,
}

impl Summary {
    fn new(level: SummaryLevel, text: impl Into<String>) -> Self {
        let mut text = text.into();
        text[..1].make_ascii_uppercase();
        Self { level, text }
    }
}

/// Returns the ledger if it can be judged, and otherwise the reason.
fn get_usable_ledger<'a>(
    observation: &'a NetworkObservation,
    health: &Health,
) -> Result<&'a LedgerObservation, &'static str> {
    match &observation.ledger {
        _ if observation.is_disconnected() => Err("no node answers"),
        None if observation.gateways.is_empty() => Err("no gateway answers"),
        None => Err("no gateway has a root block"),
        _ if observation.is_archive_behind() => Err("this gateway is behind"),
        _ if health.has_problem("future_timestamp") => Err("a clock is wrong"),
        Some(ledger) => Ok(ledger),
    }
}

/// Returns what members can do. `health` is the result of [`crate::assess_network`].
pub fn summarize_network(observation: &NetworkObservation, health: &Health) -> Summary {
    if health.has_problem("negative_pool") || health.has_problem("supply_mismatch") {
        let text = "the money supply is wrong, so new payments cannot be trusted";
        return Summary::new(SummaryLevel::Critical, text);
    }
    if health.has_problem("audit_violation") {
        let text = "the audit has found a violation, so new payments cannot be trusted";
        return Summary::new(SummaryLevel::Critical, text);
    }
    let ledger = match get_usable_ledger(observation, health) {
        Ok(ledger) => ledger,
        Err(cause) => {
            let text = format!("it is not known whether payments work, because {cause}");
            return Summary::new(SummaryLevel::Unknown, text);
        }
    };
    let list_shards = |service| {
        let shards = ledger.shards.iter();
        let matching = shards.filter(|shard| observation.assess_shard(shard) == service);
        Vec::from_iter(matching.map(|shard| shard.id))
    };
    let shard_count = ledger.shards.len();
    let stopped_count = list_shards(ShardService::Stopped).len();
    if stopped_count == shard_count {
        return Summary::new(SummaryLevel::Critical, "nobody can pay");
    }
    let mut clauses = Vec::new();
    for (service, prefix, predicate) in [
        (ShardService::Stopped, "", "cannot pay"),
        (
            ShardService::OwnShardOnly,
            "",
            "can pay only within their own shard",
        ),
        (ShardService::Refusing, "", "have some payments refused"),
        (ShardService::Unknown, "it is not known whether ", "can pay"),
    ] {
        let shards = list_shards(service);
        let subject = match shards.len() {
            0 => continue,
            count if count == shard_count => "members".to_owned(),
            count if service != ShardService::Stopped && count + stopped_count == shard_count => {
                "the others".to_owned()
            }
            _ => format!("members of {}", describe_shards(&shards)),
        };
        clauses.push(format!("{prefix}{subject} {predicate}"));
    }
    if clauses.is_empty() && health.is_serving() && observation.awaits_operators() {
        let text = "you can pay, and it is not known yet whether phones see new payments";
        return Summary::new(SummaryLevel::Unknown, text);
    }
    let unfenced_shards = Vec::from_iter(observation.shards_without_fences.iter().copied());
    if !unfenced_shards.is_empty() {
        let shards = describe_shards(&unfenced_shards);
        clauses.push(format!("members of {shards} cannot confirm payments"));
    }
    let is_cut_off = observation.is_cut_off_from_peers();
    if clauses.is_empty() && is_cut_off {
        let text = format!("you can pay, and {UNKNOWN_PHONE_CLAUSE}");
        return Summary::new(SummaryLevel::Unknown, text);
    }
    let is_only_unknown = clauses.len() == 1 && !list_shards(ShardService::Unknown).is_empty();
    let level = match health.is_serving() {
        _ if is_only_unknown => SummaryLevel::Unknown,
        false => SummaryLevel::Critical,
        true if health.problems.is_empty() && clauses.is_empty() => SummaryLevel::Ok,
        true => SummaryLevel::Warning,
    };
    let text = match (clauses.is_empty(), health.has_problem("too_few_operators")) {
        (true, true) => format!("you can pay, but {PHONE_CLAUSE}"),
        (true, false) if health.is_serving() => "payments work".to_owned(),
        (true, false) => "payments work, but an operator must act".to_owned(),
        (false, lacks_operators) => {
            let clause = if is_cut_off {
                UNKNOWN_PHONE_CLAUSE
            } else {
                PHONE_CLAUSE
            };
            clauses.extend(lacks_operators.then(|| clause.to_owned()));
            clauses.join(", and ")
        }
    };
    Summary::new(level, text)
}

/// Returns the condition of `chain`, whose nodes the observer has asked, and what it means for
/// members. The condition is that of its committee, unless members can do less than that implies.
pub fn summarize_chain(
    observation: &NetworkObservation,
    health: &Health,
    chain: ChainId,
) -> (ChainCondition, Summary) {
    use ChainCondition::{Degraded, Healthy, Stalled, Unreachable};
    let condition = observation.get_condition(chain).unwrap_or(Unreachable);
    let (condition, text) = match (get_usable_ledger(observation, health), chain) {
        (Err(_), _) => (Unreachable, "not known"),
        (Ok(ledger), ChainId::Shard(id)) => {
            let shard = ledger.shards.iter().find(|shard| shard.id == id);
            match shard.map(|shard| observation.assess_shard(shard)) {
                Some(ShardService::Stopped) => (Stalled, "members cannot pay or be paid"),
                Some(ShardService::OwnShardOnly) => {
                    (Degraded, "members can pay only within this shard")
                }
                Some(ShardService::Refusing) => (Degraded, "some payments are refused"),
                Some(ShardService::Working) => (condition, "members can pay"),
                Some(ShardService::Unknown) | None => (Unreachable, "not known"),
            }
        }
        _ if condition == Stalled => (Stalled, "stalled"),
        _ if condition == Unreachable => (Unreachable, "not known"),
        (_, ChainId::Zone(_)) if observation.get_condition(ChainId::Root) == Some(Stalled) => {
            (Degraded, "waits for the root")
        }
        _ => (condition, "running"),
    };
    let level = match condition {
        Healthy => SummaryLevel::Ok,
        Degraded => SummaryLevel::Warning,
        Stalled => SummaryLevel::Critical,
        Unreachable => SummaryLevel::Unknown,
    };
    (condition, Summary::new(level, text))
}

/// `shards` must not be empty.
fn describe_shards(shards: &[ShardId]) -> String {
    let mut numbers = Vec::from_iter(shards.iter().map(|shard| shard.0.to_string()));
    let last = numbers.pop().unwrap_or_default();
    match shards.len() {
        1 => format!("shard {last}"),
        2..=MAX_NAMED_SHARD_COUNT => format!("shards {} and {last}", numbers.join(", ")),
        count => format!("{count} shards"),
    }
}
