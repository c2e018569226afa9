use std::collections::BTreeMap;

use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};
use shardnote_protocol::tree::TREE_CAPACITY;

use super::*;

pub(crate) const TIME: ObservationTime = ObservationTime {
    now_ms: 1_000_000,
    epoch_ms: 1000,
};
pub(crate) const CURRENT: Tip = create_tip(100, -500);
pub(crate) const OLD: Tip = create_tip(70, -30_000);
pub(crate) const FUTURE: Tip = create_tip(101, 3_600_000);
const REFUSING: SubmissionCounts = SubmissionCounts {
    accepted_count: 30,
    refused_count: 70,
};

/// An edit of a healthy observation, and the expected result of [`describe_problems`].
type Row<T> = (fn(&mut T), &'static str);

const fn create_tip(height: u64, lead_ms: i64) -> Tip {
    Tip {
        height,
        timestamp_ms: TIME.now_ms.strict_add_signed(lead_ms),
    }
}

fn describe_problems(health: &Health) -> String {
    let describe = |problem: &Problem| format!("{}:{}", problem.severity.name(), problem.code);
    let text = health
        .problems
        .iter()
        .map(describe)
        .collect::<Vec<_>>()
        .join(" ");
    assert_eq!(health.is_serving(), !text.contains("critical:"));
    assert_eq!(
        health.is_ready(),
        health.is_serving() && !text.contains("incomplete:")
    );
    text
}

fn observe_node(signer_index: u8) -> NodeObservation {
    NodeObservation {
        time: TIME,
        phase: NodePhase::Voting,
        head: CURRENT,
        certified_tip: CURRENT,
        connected_peers: (0..10).filter(|&index| index != signer_index).collect(),
        idle_ms: Some(0),
        heard_voters: (0..10).collect(),
        refuses_timestamps: false,
        missing_height_count: 0,
        damaged_height_count: 0,
        clock_step_ms: None,
        submissions: SubmissionCounts::default(),
    }
}

#[test]
fn assesses_a_node() {
    let rows: &[Row<NodeObservation>] = &[
        (|_| {}, ""),
        (
            |node| node.phase = NodePhase::CatchingUp,
            "critical:catching_up",
        ),
        (
            |node| node.phase = NodePhase::Rejoining,
            "critical:rejoining",
        ),
        (
            |node| node.phase = NodePhase::DiskFull,
            "critical:disk_full",
        ),
        (|node| node.phase = NodePhase::Diverged, "critical:diverged"),
        (|node| node.connected_peers = (1..=6).collect(), ""),
        (
            |node| node.connected_peers = (1..=5).collect(),
            "critical:no_quorum",
        ),
        (|node| node.idle_ms = Some(5000), ""),
        (
            |node| node.idle_ms = Some(5001),
            "critical:consensus_stalled",
        ),
        (|node| node.idle_ms = None, "critical:consensus_stalled"),
        (|node| node.heard_voters.clear(), ""),
        (
            |node| node.refuses_timestamps = true,
            "incomplete:wrong_clock",
        ),
        (|node| node.head = create_tip(95, -5000), ""),
        (|node| node.head = create_tip(95, -5001), "critical:stalled"),
        (|node| node.head = create_tip(0, 0), "critical:stalled"),
        (|node| node.head = OLD, "critical:behind"),
        (
            |node| node.head = create_tip(101, 1001),
            "warning:future_timestamp",
        ),
        (|node| node.head = FUTURE, "critical:future_timestamp"),
        (
            |node| node.missing_height_count = 1,
            "incomplete:history_incomplete",
        ),
        (
            |node| node.damaged_height_count = 1,
            "incomplete:history_damaged",
        ),
        (
            |node| node.clock_step_ms = Some(-9000),
            "warning:clock_stepped",
        ),
        (|node| node.submissions.refused_count = 4, ""),
        (
            |node| node.submissions = REFUSING,
            "warning:refusing_payments",
        ),
        (
            |node| {
                node.submissions = SubmissionCounts {
                    accepted_count: 9000,
                    ..REFUSING
                }
            },
            "",
        ),
    ];
    for (row_index, (edit, expected)) in rows.iter().enumerate() {
        let mut observation = observe_node(0);
        edit(&mut observation);
        let problems = describe_problems(&assess_node(observation).health);
        assert_eq!(problems, *expected, "row_index={row_index}");
    }
}

/// Returns a node's report. `kind` is: `.` healthy, `x` unreachable, `i` isolated, `o` without a recent
/// block, `h` without its whole history, `r` refusing, `f` ahead in time, `p` cut off from nodes 7 to 9,
/// `v` without the votes of nodes 7 to 9, `n` without any vote yet, `l` with a stalled log, `c` with a wrong clock,
/// `q` without a quorum since its recent block, `w` waiting to restart.
fn create_report(kind: char, signer_index: u8) -> Option<NodeHealth> {
    let mut node = observe_node(signer_index);
    match kind {
        'x' => return None,
        'w' => return Some(NodeHealth::from_failure(false, "a disk error")),
        'i' => (node.head, node.certified_tip, node.connected_peers) = (OLD, OLD, [].into()),
        'o' => (node.head, node.certified_tip) = (OLD, OLD),
        'q' => node.connected_peers.retain(|&index| index > 3),
        'h' => node.missing_height_count = 50,
        'r' => node.submissions = REFUSING,
        'f' => node.head = FUTURE,
        'p' => node.connected_peers.retain(|&index| index < 7),
        'v' => node.heard_voters.retain(|&index| index < 7),
        'n' => node.heard_voters.clear(),
        'l' => node.idle_ms = Some(9000),
        'c' => node.refuses_timestamps = true,
        _ => {}
    }
    Some(assess_node(node))
}

pub(crate) fn assess_kinds(kinds: &str, certified_tip: Option<Tip>) -> CommitteeHealth {
    let reports = kinds
        .chars()
        .zip(0..)
        .map(|(kind, index)| create_report(kind, index));
    assess_committee(TIME, certified_tip, &reports.collect::<Vec<_>>())
}

#[test]
fn assesses_a_committee_and_what_is_safe_to_stop_or_wipe() {
    use ChainCondition::*;
    // In the last column, `w` is safe to wipe and `s` only safe to stop.
    let rows = [
        ("..........", None, Healthy, 10, "wwwwwwwwww"),
        ("xx........", None, Degraded, 8, "wwwwwwwwww"),
        ("iii.......", None, Degraded, 7, "www-------"),
        ("xio.......", Some(CURRENT), Degraded, 7, "www-------"),
        ("hhh.......", None, Degraded, 10, "wwwsssssss"),
        ("hhhh......", None, Degraded, 10, "ssssssssss"),
        ("ppppppp...", None, Degraded, 7, "-------www"),
        // Nodes 7 to 9 claim to vote.
        ("vvvvvvv...", None, Degraded, 7, "-------www"),
        ("vvv.......", None, Healthy, 10, "www----www"),
        ("nnnn......", None, Healthy, 10, "----------"),
        ("lll.......", None, Degraded, 7, "www-------"),
        ("ccc.......", None, Degraded, 7, "www-------"),
        ("xxxx......", None, Unreachable, 6, "----------"),
        // The observer's own copy of the chain is old, but each node that answers advances.
        ("xxxx......", Some(OLD), Unreachable, 6, "----------"),
        ("xxxxxxxxx.", Some(OLD), Unreachable, 1, "----------"),
        ("xxxxxxxoo.", Some(OLD), Stalled, 3, "----------"),
        ("wwww......", None, Stalled, 6, "----------"),
        ("xxxxqqqqq.", None, Stalled, 6, "----------"),
        ("oooooooooo", None, Stalled, 10, "----------"),
        ("oooooooooo", Some(CURRENT), Stalled, 0, "----------"),
        ("ffffffffff", Some(FUTURE), Stalled, 10, "----------"),
        ("fff.......", Some(OLD), Degraded, 7, "www-------"),
        ("rrr.......", None, Healthy, 10, "wwwwwwwwww"),
        ("rrrr......", None, Degraded, 10, "wwwwwwwwww"),
        ("xxxxxxxxxx", Some(OLD), Stalled, 0, "----------"),
        ("xxxxxxxxxx", None, Stalled, 0, "----------"),
        ("xxxxxxxxxx", Some(CURRENT), Unreachable, 0, "----------"),
    ];
    for (kinds, certified_tip, condition, voting_count, expected_safety) in rows {
        let committee = assess_kinds(kinds, certified_tip);
        let describe_safety =
            |member: &MemberHealth| match (member.is_safe_to_stop, member.is_safe_to_wipe) {
                (true, true) => 'w',
                (true, false) => 's',
                (false, false) => '-',
                (false, true) => '!',
            };
        let safety: String = committee.members.iter().map(describe_safety).collect();
        assert_eq!(
            (committee.condition, committee.voting_count, &*safety),
            (condition, voting_count, expected_safety),
            "{kinds}"
        );
    }
    let members = assess_kinds("xio.......", None).members;
    assert_eq!(
        assess_kinds("w.........", None).members[0].state,
        NodeState::Restarting
    );
    let states = [0, 1, 2, 3].map(|index| members[index].state);
    assert_eq!(
        states,
        [
            NodeState::Unreachable,
            NodeState::Isolated,
            NodeState::Behind,
            NodeState::Voting
        ]
    );
}

#[test]
fn assesses_a_gateway() {
    fn set_tips(gateway: &mut GatewayObservation, chain_count: usize, tip: Tip) {
        for chain in &mut gateway.chains[..chain_count] {
            (chain.head, chain.certified_tip) = (tip, tip);
        }
    }
    fn wait_without_blocks(gateway: &mut GatewayObservation, chain_count: usize) {
        set_tips(gateway, chain_count, Tip::default());
        (gateway.chains[..chain_count].iter_mut()).for_each(|chain| chain.idle_ms = 5001);
    }
    let rows: &[Row<GatewayObservation>] = &[
        (|_| {}, ""),
        (|gateway| set_tips(gateway, 2, OLD), "warning:stalled"),
        (|gateway| set_tips(gateway, 3, OLD), "critical:stalled"),
        (
            |gateway| set_tips(gateway, 1, FUTURE),
            "warning:future_timestamp",
        ),
        (
            |gateway| set_tips(gateway, 4, FUTURE),
            "critical:future_timestamp",
        ),
        (
            |gateway| set_tips(gateway, 1, Tip::default()),
            "critical:no_blocks",
        ),
        (
            |gateway| wait_without_blocks(gateway, 1),
            "incomplete:no_blocks",
        ),
        (
            |gateway| wait_without_blocks(gateway, 3),
            "critical:no_blocks",
        ),
        (
            |gateway| gateway.chains[0].head = OLD,
            "critical:behind warning:stalled",
        ),
        (
            |gateway| gateway.chains[0].has_conflict = true,
            "critical:archive_conflict",
        ),
        (
            |gateway| gateway.chains[0].missing_height_count = 1,
            "incomplete:history_incomplete",
        ),
        (
            |gateway| gateway.chains[0].damaged_height_count = 1,
            "incomplete:history_damaged",
        ),
        (
            |gateway| gateway.damaged_table_count = 1,
            "incomplete:tables_damaged",
        ),
        (
            |gateway| gateway.chains[0].submissions = REFUSING,
            "warning:refusing_payments",
        ),
        (
            |gateway| gateway.chains[0].idle_ms = 5001,
            "warning:stalled",
        ),
        (
            |gateway| gateway.chains[0].has_lost_nodes = true,
            "warning:nodes_lost",
        ),
        (
            |gateway| gateway.chains[0].stream_idle_ms = 5001,
            "warning:no_block_stream",
        ),
        (
            |gateway| gateway.table_lag_ms = 5001,
            "incomplete:tables_behind",
        ),
        (
            |gateway| gateway.peer_reachability.extend([("d".into(), false)]),
            "",
        ),
        (
            |gateway| gateway.peer_reachability.extend([("c".into(), false)]),
            "warning:too_few_peers",
        ),
        (|gateway| gateway.has_tables = false, "warning:no_tables"),
        (
            |gateway| gateway.has_operator_key = false,
            "warning:no_operator_key",
        ),
    ];
    let create_chain = |index| FollowedChain {
        chain: ChainId::Shard(ShardId(index)),
        head: CURRENT,
        certified_tip: CURRENT,
        idle_ms: 0,
        stream_idle_ms: 0,
        has_lost_nodes: false,
        minted_epoch: 0,
        has_conflict: false,
        missing_height_count: 0,
        damaged_height_count: 0,
        submissions: SubmissionCounts::default(),
    };
    for (row_index, (edit, expected)) in rows.iter().enumerate() {
        let mut observation = GatewayObservation {
            time: TIME,
            chains: (0..4).map(create_chain).collect(),
            damaged_table_count: 0,
            table_lag_ms: 0,
            peer_reachability: ["a", "b", "c"].map(|name| (name.into(), true)).into(),
            has_operator_key: true,
            has_tables: true,
            lacks_proving_key: false,
        };
        edit(&mut observation);
        let problems = describe_problems(&assess_gateway(&observation));
        assert_eq!(problems, *expected, "row_index={row_index}");
    }
}

/// Returns one operator for each of `gateways`.
pub(crate) fn list_operators(gateways: &[Health]) -> Option<BTreeMap<String, Vec<Health>>> {
    let create_operator =
        |(index, health): (usize, &Health)| (format!("operator-{index}"), vec![health.clone()]);
    Some(gateways.iter().enumerate().map(create_operator).collect())
}

#[test]
fn assesses_a_network() {
    fn get_ledger(network: &mut NetworkObservation) -> &mut LedgerObservation {
        network.ledger.as_mut().unwrap()
    }
    fn set_committee(network: &mut NetworkObservation, kinds: &str) {
        network
            .committees
            .insert(ChainId::Root, assess_kinds(kinds, None));
    }
    /// Lists 4 operators, of which the first `count` report the problem `code`.
    fn set_gateways(network: &mut NetworkObservation, count: usize, code: &str) {
        let mut gateways = vec![Health::default(); 4];
        for health in &mut gateways[..count] {
            health.add_problem(Severity::Warning, code, "");
        }
        network.operators = list_operators(&gateways);
        network.gateways = gateways
            .into_iter()
            .map(|health| ("north".into(), health))
            .collect();
    }
    let rows: &[Row<NetworkObservation>] = &[
        (|network| set_committee(network, ".........."), ""),
        (
            |network| set_committee(network, "iii......."),
            "warning:nodes_not_ready",
        ),
        (
            |network| set_committee(network, "iiix......"),
            "critical:chain_stalled",
        ),
        (
            |network| set_committee(network, "rrrrrrrrrr"),
            "critical:refusing_payments",
        ),
        (
            |network| set_gateways(network, 2, "refusing_payments"),
            "warning:refusing_payments",
        ),
        (
            |network| set_gateways(network, 3, "refusing_payments"),
            "critical:refusing_payments",
        ),
        (
            |network| set_gateways(network, 1, "no_tables"),
            "critical:too_few_operators warning:operators_not_serving",
        ),
        (
            |network| set_gateways(network, 1, "tables_behind"),
            "critical:too_few_operators warning:operators_not_serving",
        ),
        (|network| set_gateways(network, 3, "too_few_peers"), ""),
        (
            |network| set_gateways(network, 4, "too_few_peers"),
            "critical:too_few_operators",
        ),
        (
            |network| network.operators = list_operators(&vec![Health::default(); 3]),
            "warning:too_few_operators",
        ),
        (
            |network| network.gateway_progress.clear(),
            "critical:shard_not_served",
        ),
        (|network| network.ledger = None, "critical:no_status"),
        (
            |network| get_ledger(network).root_tip = OLD,
            "critical:settlement_paused",
        ),
        (
            |network| get_ledger(network).shards[0].tip = OLD,
            "critical:settlement_paused",
        ),
        (
            |network| get_ledger(network).shards[0].mint_lag_ms = 5001,
            "critical:settlement_paused",
        ),
        (
            |network| get_ledger(network).shards[0].mint_lag_ms = 3001,
            "warning:settlement_late",
        ),
        (
            |network| get_ledger(network).shards[0].tip = FUTURE,
            "critical:future_timestamp",
        ),
        (
            |network| get_ledger(network).clear_total += 1,
            "critical:supply_mismatch",
        ),
        (
            |network| get_ledger(network).private_pool = -1,
            "critical:negative_pool",
        ),
        (
            |network| get_ledger(network).receipt_leaf_count = TREE_CAPACITY.div_ceil(2),
            "warning:tree_filling",
        ),
        (
            |network| get_ledger(network).receipt_leaf_count = TREE_CAPACITY - 1,
            "critical:tree_filling",
        ),
    ];
    for (row_index, (edit, expected)) in rows.iter().enumerate() {
        let shard = ShardObservation {
            id: ShardId(0),
            zone: ChainId::Zone(ZoneId(0)),
            tip: CURRENT,
            mint_lag_ms: 1000,
        };
        let mut observation = NetworkObservation {
            observer: Observer::Client,
            shards_without_fences: Default::default(),
            time: TIME,
            ledger: Some(LedgerObservation {
                root_tip: CURRENT,
                shards: vec![shard],
                genesis_supply: 100,
                clear_total: 60,
                private_pool: 40,
                receipt_leaf_count: 1,
            }),
            committees: Default::default(),
            gateways: Vec::new(),
            gateway_progress: [(shard.chain(), true)].into(),
            has_asked_all_gateways: true,
            operators: list_operators(&vec![Health::default(); 4]),
        };
        edit(&mut observation);
        let problems = describe_problems(&assess_network(&observation));
        assert_eq!(problems, *expected, "row_index={row_index}");
    }
}

#[test]
fn refusals_leave_the_window_within_30_epochs() {
    let mut window = SubmissionWindow::new(1000);
    for now_ms in [30_000, 44_999, 45_000] {
        window.record_submission(now_ms, true);
    }
    let counts = [45_000, 60_000, 75_000].map(|now_ms| window.count_recent(now_ms).refused_count);
    assert_eq!(counts, [3, 1, 0]);
    window.record_submission(50_000, false);
    let expected = SubmissionCounts {
        accepted_count: 1,
        refused_count: 1,
    };
    assert_eq!(window.count_recent(60_000), expected);
    window.record_submission(50_001, false);
    assert_eq!(window.count_recent(50_001).refused_count, 0);
}
