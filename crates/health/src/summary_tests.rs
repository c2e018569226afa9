use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};

use crate::SummaryLevel::{Critical, Ok, Unknown, Warning};
use crate::tests::{CURRENT, FUTURE, OLD, TIME, assess_kinds, list_operators};
use crate::*;

const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const SHARD: ChainId = ChainId::Shard(ShardId(0));

/// Returns a healthy network of 6 shards, 2 in each zone, and 5 operators.
fn observe_network() -> NetworkObservation {
    let shards = Vec::from_iter((0..6).map(|index| ShardObservation {
        id: ShardId(index),
        zone: ChainId::Zone(ZoneId(index / 2)),
        tip: CURRENT,
        mint_lag_ms: 1000,
    }));
    let chains =
        (shards.iter().flat_map(|shard| [shard.chain(), shard.zone])).chain([ChainId::Root]);
    NetworkObservation {
        observer: Observer::Client,
        shards_without_fences: Default::default(),
        time: TIME,
        committees: (chains.clone())
            .map(|chain| (chain, assess_kinds("..........", None)))
            .collect(),
        gateway_progress: chains.map(|chain| (chain, true)).collect(),
        has_asked_all_gateways: true,
        gateways: vec![("north".into(), Health::default())],
        operators: list_operators(&vec![Health::default(); 5]),
        ledger: Some(LedgerObservation {
            root_tip: CURRENT,
            shards,
            genesis_supply: 100,
            clear_total: 60,
            private_pool: 40,
            receipt_leaf_count: 1,
        }),
    }
}

fn get_ledger(network: &mut NetworkObservation) -> &mut LedgerObservation {
    network.ledger.as_mut().unwrap()
}

/// Records what an observer sees 30 s after 4 nodes of `chain` have stopped.
fn stall_chain(network: &mut NetworkObservation, chain: ChainId) {
    (network.committees).insert(chain, assess_kinds("xxxxiiiiii", Some(OLD)));
    network.gateway_progress.insert(chain, false);
    let ledger = get_ledger(network);
    if chain == ChainId::Root {
        ledger.root_tip = OLD;
    }
    for shard in &mut ledger.shards {
        if [ChainId::Root, shard.zone, shard.chain()].contains(&chain) {
            shard.tip = OLD;
        }
    }
}

fn stall_shards(network: &mut NetworkObservation, shard_count: u8) {
    (0..shard_count).for_each(|index| stall_chain(network, ChainId::Shard(ShardId(index))));
}

fn stop_operators(network: &mut NetworkObservation, operator_count: usize) {
    let operators = network.operators.as_mut().unwrap().values_mut();
    operators.take(operator_count).for_each(Vec::clear);
}

fn add_gateway_problem(network: &mut NetworkObservation, code: &str) {
    (network.gateways[0].1).add_listed_problem(Severity::Warning, code, "on", [SHARD].into_iter());
}

fn summarize_observation(network: &NetworkObservation) -> Summary {
    summarize_network(network, &assess_network(network))
}

#[test]
fn says_what_members_can_do_with_and_without_the_answers_of_nodes() {
    let rows: &[(fn(&mut NetworkObservation), _, _)] = &[
        (|_| {}, Ok, "Payments work"),
        (
            |network| stop_operators(network, 1),
            Warning,
            "Payments work",
        ),
        (
            |network| stop_operators(network, 2),
            Critical,
            "You can pay, but phones cannot see new payments",
        ),
        (
            |network| stall_shards(network, 1),
            Critical,
            "Members of shard 0 cannot pay",
        ),
        (
            |network| stall_shards(network, 3),
            Critical,
            "Members of shards 0, 1 and 2 cannot pay",
        ),
        (
            |network| stall_shards(network, 5),
            Critical,
            "Members of 5 shards cannot pay",
        ),
        (
            |network| stall_shards(network, 6),
            Critical,
            "Nobody can pay",
        ),
        (
            |network| stall_chain(network, ZONE),
            Critical,
            "Members of shards 0 and 1 can pay only within their own shard",
        ),
        (
            |network| stall_chain(network, ChainId::Root),
            Critical,
            "Members can pay only within their own shard",
        ),
        (
            |network| {
                stall_chain(network, ChainId::Root);
                stall_shards(network, 1);
                stop_operators(network, 2);
            },
            Critical,
            "Members of shard 0 cannot pay, and the others can pay only within their own shard, and phones cannot see new payments",
        ),
        (
            |network| get_ledger(network).shards[0].mint_lag_ms = 3001,
            Warning,
            "Members of shard 0 can pay only within their own shard",
        ),
        (
            |network| network.gateway_progress.extend([(SHARD, false)]),
            Critical,
            "Members of shard 0 cannot pay",
        ),
        (
            |network| {
                stall_chain(network, ChainId::Root);
                add_gateway_problem(network, "seal_missing");
            },
            Critical,
            "Members of shard 0 cannot pay, and the others can pay only within their own shard",
        ),
        (
            |network| add_gateway_problem(network, "refusing_payments"),
            Critical,
            "Members of shard 0 have some payments refused",
        ),
        (
            |network| get_ledger(network).receipt_leaf_count = u64::MAX,
            Critical,
            "Payments work, but an operator must act",
        ),
        (
            |network| network.shards_without_fences.extend([ShardId(1)]),
            Critical,
            "Members of shard 1 cannot confirm payments",
        ),
        (
            |network| get_ledger(network).private_pool = -1,
            Critical,
            "The money supply is wrong, so new payments cannot be trusted",
        ),
        (
            |network| get_ledger(network).root_tip = FUTURE,
            Unknown,
            "It is not known whether payments work, because a clock is wrong",
        ),
        (
            |network| (network.ledger, network.gateways) = (None, Vec::new()),
            Unknown,
            "It is not known whether payments work, because no gateway answers",
        ),
    ];
    for (edit, level, text) in rows {
        let mut network = observe_network();
        edit(&mut network);
        for _ in 0..2 {
            let summary = summarize_observation(&network);
            assert_eq!((summary.level, &*summary.text), (*level, *text));
            network.committees.clear();
        }
    }
}

#[test]
fn a_stalled_root_alone_does_not_count_against_the_operators() {
    let mut gateway = Health::default();
    gateway.add_problem(Severity::Critical, "stalled", "");
    let mut network = observe_network();
    network.operators = list_operators(&vec![gateway; 5]);
    assert_eq!(network.count_serving_operators(), Some(0));
    stall_chain(&mut network, ChainId::Root);
    assert_eq!(network.count_serving_operators(), Some(5));
}

#[test]
fn claims_nothing_about_a_shard_that_it_cannot_observe() {
    let mut network = observe_network();
    (network.committees).insert(SHARD, assess_kinds("xxxxxxxxxx", Some(CURRENT)));
    let summary = summarize_observation(&network);
    let expected = "It is not known whether members of shard 0 can pay";
    assert_eq!((summary.level, &*summary.text), (Unknown, expected));

    // A gateway that does not follow the shard knows only that the root has no recent report of it.
    let mut network = observe_network();
    stall_shards(&mut network, 1);
    network.has_asked_all_gateways = false;
    network.committees.remove(&SHARD);
    network.gateway_progress.remove(&SHARD);
    assert_eq!(summarize_observation(&network).text, expected);
}

#[test]
fn each_chain_agrees_with_the_summary() {
    use ChainCondition::{Degraded, Healthy, Stalled, Unreachable};
    let rows: &[(fn(&mut NetworkObservation), _)] = &[
        (|_| {}, [(Healthy, "Running"), (Healthy, "Members can pay")]),
        (
            |network| stall_chain(network, ZONE),
            [
                (Stalled, "Stalled"),
                (Degraded, "Members can pay only within this shard"),
            ],
        ),
        (
            |network| stall_chain(network, ChainId::Root),
            [
                (Degraded, "Waits for the root"),
                (Degraded, "Members can pay only within this shard"),
            ],
        ),
        (
            |network| stall_shards(network, 1),
            [
                (Healthy, "Running"),
                (Stalled, "Members cannot pay or be paid"),
            ],
        ),
        (
            |network| {
                network
                    .committees
                    .extend([(SHARD, assess_kinds("xxxxxxxxxx", Some(CURRENT)))])
            },
            [(Healthy, "Running"), (Unreachable, "Not known")],
        ),
    ];
    for (edit, expected) in rows {
        let mut network = observe_network();
        edit(&mut network);
        let health = assess_network(&network);
        let results = [ZONE, SHARD].map(|chain| summarize_chain(&network, &health, chain));
        assert_eq!(
            results
                .each_ref()
                .map(|(condition, summary)| (*condition, &*summary.text)),
            *expected
        );
    }
}

#[test]
fn a_stalled_shard_is_not_said_to_pause_only_payments_between_shards() {
    let mut network = observe_network();
    stall_shards(&mut network, 1);
    stall_chain(&mut network, ChainId::Zone(ZoneId(1)));
    assert_eq!(
        assess_network(&network).problems[0].detail,
        "no payment at all is saved or received on shard-0; \
        payments between shards are paused to and from shard-2, shard-3"
    );
    stall_chain(&mut network, ChainId::Root);
    let detail = &assess_network(&network).problems[0].detail;
    assert!(
        detail.contains("the newest root block is 30 s old"),
        "{detail}"
    );
}

#[test]
fn a_recent_report_of_a_shard_proves_that_its_zone_advances() {
    let mut network = observe_network();
    stall_chain(&mut network, ChainId::Zone(ZoneId(1)));
    stall_shards(&mut network, 1);
    let ledger = get_ledger(&mut network);
    let is_recent = |index| TIME.is_recent(ledger.find_tip(ChainId::Zone(ZoneId(index))).unwrap());
    assert_eq!([0, 1, 2].map(is_recent), [true, false, true]);
}

#[test]
fn only_a_new_block_proves_that_a_chain_advances() {
    let next = Tip {
        height: CURRENT.height + 1,
        ..CURRENT
    };
    let mut lost = Health::default();
    lost.add_listed_problem(
        Severity::Warning,
        "nodes_lost",
        "of",
        [SHARD, ZONE].into_iter(),
    );
    let connected = Health::default();
    for (chain, tips, gateway, expected) in [
        (SHARD, [CURRENT, CURRENT], &connected, None),
        (SHARD, [CURRENT, next], &connected, Some(true)),
        (SHARD, [OLD, OLD], &connected, Some(false)),
        (SHARD, [CURRENT, FUTURE], &connected, Some(false)),
        (SHARD, [CURRENT, CURRENT], &lost, Some(false)),
        (SHARD, [CURRENT, next], &lost, Some(true)),
        (ZONE, [CURRENT, CURRENT], &lost, None),
    ] {
        let mut watch = ProgressWatch::default();
        let verdicts = tips.map(|tip| watch.observe_tip(TIME, chain, tip, gateway));
        assert_eq!(verdicts[1], expected, "chain={chain} tips={tips:?}");
    }
}

#[test]
fn a_recent_report_does_not_outweigh_a_gateway_without_new_blocks() {
    let mut network = observe_network();
    network.committees.clear();
    network.has_asked_all_gateways = false;
    network.gateway_progress.insert(SHARD, false);
    let expected = "It is not known whether members of shard 0 can pay";
    assert_eq!(summarize_observation(&network).text, expected);
}

fn add_operator_problem(network: &mut NetworkObservation, index: usize, code: &str) {
    let gateway = &mut network
        .operators
        .as_mut()
        .unwrap()
        .values_mut()
        .nth(index)
        .unwrap()[0];
    gateway.add_listed_problem(Severity::Warning, code, "of", [ChainId::Root].into_iter());
}

fn stop_all_nodes(network: &mut NetworkObservation) {
    stall_chain(network, ChainId::Root);
    (network.committees.values_mut())
        .for_each(|committee| *committee = assess_kinds("xxxxxxxxxx", Some(OLD)));
    (network.gateway_progress.values_mut()).for_each(|has_progress| *has_progress = false);
}

/// The observer is the gateway of operator 4.
#[test]
fn a_gateway_says_only_what_it_knows_and_blames_no_network_for_its_own_faults() {
    let rows: &[(fn(&mut NetworkObservation), _, _)] = &[
        (|_| {}, Ok, "Payments work"),
        (
            |network| network.operators = None,
            Unknown,
            "You can pay, and it is not known yet whether phones see new payments",
        ),
        (
            |network| {
                stop_operators(network, 2);
                add_operator_problem(network, 4, "too_few_peers");
            },
            Warning,
            "Payments work",
        ),
        (
            |network| {
                stop_operators(network, 2);
                (3..5).for_each(|index| add_operator_problem(network, index, "too_few_peers"));
            },
            Critical,
            "You can pay, but phones cannot see new payments",
        ),
        (
            |network| stop_operators(network, 4),
            Unknown,
            "You can pay, and it is not known whether phones see new payments, because this gateway reaches no other",
        ),
        (
            |network| get_ledger(network).root_tip = OLD,
            Unknown,
            "It is not known whether payments work, because this gateway is behind",
        ),
        (
            |network| {
                stop_all_nodes(network);
                (0..5).for_each(|index| add_operator_problem(network, index, "stalled"));
            },
            Critical,
            "Nobody can pay",
        ),
        (
            |network| {
                stop_all_nodes(network);
                add_operator_problem(network, 4, "stalled");
            },
            Unknown,
            "It is not known whether payments work, because no node answers",
        ),
    ];
    for (edit, level, text) in rows {
        let mut network = NetworkObservation {
            observer: Observer::Gateway {
                operator: Some("operator-4".into()),
            },
            has_asked_all_gateways: false,
            ..observe_network()
        };
        edit(&mut network);
        let summary = summarize_observation(&network);
        assert_eq!((summary.level, &*summary.text), (*level, *text));
    }
}
