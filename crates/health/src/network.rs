//! The health of the whole network, as its members experience it.

use shardnote_protocol::chain::ChainId;
use shardnote_protocol::operator::QUERY_OPERATOR_COUNT;

use crate::Severity::{Critical, Warning};
use crate::text::{format_amount, format_duration};
use crate::{
    ChainCondition, CommitteeHealth, Health, LedgerObservation, NetworkObservation,
    ShardObservation,
};

/// A full tree stops private payments until a new release replaces it, which takes months.
const TREE_WARNING_FILL: f64 = 0.5;
const TREE_CRITICAL_FILL: f64 = 0.95;

/// Returns the health of the network. A critical problem means that some members cannot pay or sync.
pub fn assess_network(observation: &NetworkObservation) -> Health {
    let mut health = Health::default();
    if observation.is_disconnected() {
        let detail =
            "no node answers, so either the network is down or this observer is cut off from it";
        health.add_problem(Critical, "nodes_unreachable", detail);
        return health;
    }
    match &observation.ledger {
        Some(ledger) => {
            add_ledger_problems(&mut health, observation, ledger);
            if !observation.is_archive_behind() {
                add_settlement_problems(&mut health, observation, ledger);
            }
        }
        None => health.add_problem(
            Critical,
            "no_status",
            "no gateway provides a certified root block",
        ),
    }
    type Condition = fn(&CommitteeHealth) -> bool;
    let rules: [(_, _, _, Condition); _] = [
        (
            Critical,
            "nodes_unreachable",
            "fewer than 7 nodes answer in",
            |committee| committee.condition == ChainCondition::Unreachable,
        ),
        (
            Critical,
            "chain_stalled",
            "no new blocks are finalized on",
            |committee| committee.condition == ChainCondition::Stalled,
        ),
        (
            Critical,
            "refusing_payments",
            "payments are refused on",
            |committee| committee.is_refusing,
        ),
        (
            Warning,
            "nodes_not_ready",
            "some nodes are not ready in",
            |committee| {
                committee.condition == ChainCondition::Degraded
                    && committee.ready_count < committee.members.len()
            },
        ),
    ];
    for (severity, code, description, condition) in rules {
        let affected =
            (observation.committees.iter()).filter(|(_, committee)| condition(committee));
        health.add_listed_problem(
            severity,
            code,
            description,
            affected.map(|(chain, _)| chain),
        );
    }
    if !health.has_problem("refusing_payments") {
        let gateways = observation.gateways.iter();
        let refusing = gateways.filter(|(_, health)| health.has_problem("refusing_payments"));
        // Wallets avoid a minority of gateways, and one faulty gateway must not fail the network.
        let is_majority = 2 * refusing.clone().count() > observation.gateways.len();
        health.add_listed_problem(
            if is_majority { Critical } else { Warning },
            "refusing_payments",
            "payments are refused through",
            refusing.map(|(name, _)| name),
        );
    }
    health.add_listed_problem(
        Critical,
        "no_read_fence",
        "wallets are stale, because no gateway reaches 7 voting nodes of",
        (observation.shards_without_fences.iter()).map(|&shard| ChainId::Shard(shard)),
    );
    add_operator_problem(&mut health, observation);
    health
}

fn add_operator_problem(health: &mut Health, observation: &NetworkObservation) {
    let (Some(operators), Some(operator_count)) = (
        &observation.operators,
        observation.count_serving_operators(),
    ) else {
        return;
    };
    if observation.has_failed_peer_links() {
        let description = "other gateways reach enough operators, but this one does not reach";
        let names = observation.list_failed_operators();
        return health.add_listed_problem(Warning, "operators_unreachable", description, names);
    }
    if observation.is_cut_off_from_peers() {
        // It is critical, so that an alert fires if every gateway that runs reports it.
        let detail = format!(
            "light wallets need {QUERY_OPERATOR_COUNT} gateway operators, and this gateway reaches no other"
        );
        return health.add_problem(Critical, "too_few_operators", detail);
    }
    let has_entry_gateway = (operators.values().flatten())
        .any(|gateway| observation.serves_tables(gateway) && !gateway.has_problem("too_few_peers"));
    health.add_listed_problem(
        Warning,
        "operators_not_serving",
        "no gateway serves light wallets for operator",
        observation.list_failed_operators(),
    );
    let cause = if operator_count < QUERY_OPERATOR_COUNT {
        format!("only {operator_count} of {} are serving", operators.len())
    } else if !has_entry_gateway {
        "no gateway reaches enough others; check their certificates".into()
    } else {
        return;
    };
    // A network that lists too few operators has never had light wallets.
    let is_outage = operators.len() >= QUERY_OPERATOR_COUNT;
    let detail = format!(
        "light wallets cannot sync without {QUERY_OPERATOR_COUNT} gateway operators, and {cause}"
    );
    let severity = if is_outage { Critical } else { Warning };
    health.add_problem(severity, "too_few_operators", detail);
}

fn add_settlement_problems(
    health: &mut Health,
    observation: &NetworkObservation,
    ledger: &LedgerObservation,
) {
    let time = observation.time;
    let join_shards = |is_affected: &dyn Fn(&ShardObservation) -> bool| {
        let shards = ledger.shards.iter().filter(|shard| is_affected(shard));
        let names = Vec::from_iter(shards.map(|shard| shard.chain().to_string()));
        (!names.is_empty()).then(|| names.join(", "))
    };
    let is_stalled = |shard: &_| observation.check_shard_advances(shard) == Some(false);
    let is_paused =
        |shard: &ShardObservation| time.is_old(shard.tip) || shard.mint_lag_ms > time.max_age_ms();
    let is_root_old = observation.is_root_old();
    let stall = join_shards(&|shard| (is_root_old || is_paused(shard)) && is_stalled(shard))
        .map(|names| format!("no payment at all is saved or received on {names}"));
    let pause = match is_root_old {
        true => Some(format!(
            "the newest root block is {} old, so no payment between shards settles",
            format_duration(time.compute_age_ms(ledger.root_tip))
        )),
        false => join_shards(&|shard| is_paused(shard) && !is_stalled(shard))
            .map(|names| format!("payments between shards are paused to and from {names}")),
    };
    let details = Vec::from_iter(stall.into_iter().chain(pause));
    if !details.is_empty() {
        health.add_problem(Critical, "settlement_paused", details.join("; "));
    }
    let is_slow =
        |shard: &_| !is_root_old && !is_paused(shard) && observation.is_minting_late(shard);
    if let Some(names) = join_shards(&is_slow) {
        let detail = format!(
            "settlement is late, so wallets refuse payments between shards to and from {names}"
        );
        health.add_problem(Warning, "settlement_late", detail);
    }
    if let Some(names) = join_shards(&|shard| observation.lacks_gateway(shard)) {
        let detail =
            format!("members cannot pay, because no gateway receives new blocks of {names}");
        health.add_problem(Critical, "shard_not_served", detail);
    }
}

fn add_ledger_problems(
    health: &mut Health,
    observation: &NetworkObservation,
    ledger: &LedgerObservation,
) {
    let LedgerObservation {
        root_tip,
        genesis_supply,
        clear_total,
        private_pool,
        ..
    } = *ledger;
    let [clear_text, private_text, supply_text] =
        [clear_total, private_pool, genesis_supply.into()].map(format_amount);
    if private_pool < 0 {
        let detail = format!("the private pool is {private_text}, so a shard has created money");
        health.add_problem(Critical, "negative_pool", detail);
    } else if !ledger.is_supply_conserved() {
        let detail = format!(
            "{clear_text} clear and {private_text} private do not add up to the genesis supply of {supply_text}"
        );
        health.add_problem(Critical, "supply_mismatch", detail);
    }
    let shard_tips = ledger.shards.iter().map(|shard| (shard.chain(), shard.tip));
    let future_chains = ([(ChainId::Root, root_tip)].into_iter().chain(shard_tips))
        .filter_map(|(chain, tip)| observation.time.is_future(tip).then_some(chain));
    let description = "the local clock is far behind the newest block of";
    health.add_listed_problem(Critical, "future_timestamp", description, future_chains);
    let fill = ledger.tree_fill();
    if fill >= TREE_WARNING_FILL {
        let severity = if fill >= TREE_CRITICAL_FILL {
            Critical
        } else {
            Warning
        };
        let detail = format!(
            "the receipt tree is {:.1}% full; a full one stops private payments",
            fill * 100.0
        );
        health.add_problem(severity, "tree_filling", detail);
    }
}
