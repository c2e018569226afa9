//! The workload against the real verifier and the in-memory ledger.

use std::{
    collections::HashMap,
    fs,
    sync::{Arc, LazyLock},
};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use shardnote_api::SubmitErrorCode;
use shardnote_checker::{
    Checker, History, Origin, Outcome, SharedBlock, TransferRecord, UnhealthyInterval,
};
use shardnote_ledger::testing::TestLedger;
use shardnote_load::{
    LoadResult, Measurement, Sharer,
    simulator::Simulator,
    workload::{
        Members, SyntheticTraffic, Trace, TraceRow, Traffic, TransactionFactory, Workload,
        WorkloadOptions,
    },
};
use shardnote_proof::{ProvingKey, Verifier};
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    compact::NetworkStatus,
    genesis::CircuitKeys,
    testing::TestNetwork,
    transaction::Transaction,
};
use shardnote_wallet_core::store::ShardStatuses;

use crate::scenario::read_new_blocks;

const SHARD_COUNT: u8 = 2;
const STEP_MS: u64 = 250;

static SETUP: LazyLock<(Arc<Simulator>, [CircuitKeys; 3])> = LazyLock::new(|| {
    let (simulator, keys) = Simulator::generate(&mut ChaCha20Rng::seed_from_u64(1));
    (
        Arc::new(simulator),
        keys.each_ref().map(ProvingKey::to_circuit_keys),
    )
});

/// One workload, and a ledger that saves each valid transaction at once.
struct Driver {
    ledger: TestLedger,
    verifier: Verifier,
    factory: TransactionFactory,
    workload: Workload,
    start_ms: u64,
    cut_off_chains: Vec<ChainId>,
    /// Replaces every reply; `Some(Ok(()))` loses the transactions.
    forced_reply: Option<Result<(), SubmitErrorCode>>,
    /// Those that got `forced_reply`.
    dropped_transactions: Vec<Arc<Transaction>>,
}

impl Driver {
    /// Creates the opening notes and starts the traffic.
    fn start(traffic: Traffic, owned_shards: &[u8], circuit_check_period: u64) -> Self {
        Self::start_with_anchor_window(traffic, owned_shards, circuit_check_period, 8000)
    }

    fn start_with_anchor_window(
        traffic: Traffic,
        owned_shards: &[u8],
        circuit_check_period: u64,
        anchor_window_ms: u64,
    ) -> Self {
        let members = Members::new([7; 32], SHARD_COUNT.into());
        let network = TestNetwork::with_parameters(1, SHARD_COUNT, 1, |parameters| {
            parameters.circuits = SETUP.1.clone();
            parameters.timing.anchor_window_ms = anchor_window_ms;
            members.add_funders(parameters);
        });
        let genesis = Arc::clone(&network.genesis);
        let owned_shards = owned_shards.iter().copied().map(ShardId);
        let checker = Checker::new(Arc::clone(&genesis), Origin::genesis(), owned_shards);
        let options = WorkloadOptions {
            members: members.clone(),
            seed: 1,
            proving_delays_ms: [STEP_MS; 3],
            circuit_check_period,
            external_payments: Vec::new(),
        };
        let mut driver = Self {
            ledger: TestLedger::new(network),
            verifier: Verifier::new(&genesis).unwrap(),
            factory: TransactionFactory::new(genesis, members, Arc::clone(&SETUP.0)),
            workload: Workload::new(checker, traffic, options),
            start_ms: 0,
            cut_off_chains: Vec::new(),
            forced_reply: None,
            dropped_transactions: Vec::new(),
        };
        driver.run_until(Workload::is_funded);
        driver.start_ms = driver.ledger.now_ms;
        driver.workload.start_traffic(driver.start_ms);
        driver
    }

    fn run_step(&mut self) {
        let (ledger, workload) = (&mut self.ledger, &mut self.workload);
        let now_ms = ledger.now_ms;
        let orders = workload.plan_orders(now_ms).into_par_iter();
        let built: Vec<_> = orders
            .map(|order| self.factory.build_transaction(order))
            .collect();
        for transaction in built {
            workload.add_transaction(transaction);
        }
        for (id, transaction) in workload.take_due_transactions(now_ms) {
            (self.dropped_transactions).extend(self.forced_reply.map(|_| transaction.clone()));
            let reply = self.forced_reply.unwrap_or_else(|| {
                // Like a node, the ledger acknowledges a transaction that it has saved.
                let blocks = &ledger.chains[&ChainId::Shard(transaction.effects.shard)].blocks;
                let mut saved = blocks.iter().flat_map(|block| block.body.transactions());
                if saved.any(|saved| *saved == transaction) {
                    return Ok(());
                }
                let result = self.verifier.verify_transactions(&[&transaction]).remove(0);
                result.map_err(|_| SubmitErrorCode::Invalid)?;
                (ledger.save_transactions(transaction.effects.shard, &[transaction]))
                    .map_err(|_| SubmitErrorCode::Conflict)
            });
            workload.record_reply(now_ms, id, reply);
        }
        ledger.now_ms += STEP_MS;
        if ledger.now_ms.is_multiple_of(1000) {
            ledger.now_ms -= 1000;
            ledger.advance_epoch(&self.cut_off_chains);
        }
        for chain in ledger.network.genesis.list_chains() {
            if let Some(segment) = read_new_blocks(ledger, workload.checker(), chain) {
                workload.observe_segment(ledger.now_ms, segment);
            }
        }
    }

    fn run_seconds(&mut self, second_count: u64) {
        for _ in 0..second_count * 1000 / STEP_MS {
            self.run_step();
        }
    }

    fn run_until(&mut self, is_done: fn(&Workload) -> bool) {
        let deadline_ms = self.ledger.now_ms + 60_000;
        while !is_done(&self.workload) {
            assert!(self.ledger.now_ms < deadline_ms, "the workload is stuck");
            self.run_step();
        }
    }

    fn finish(mut self) -> LoadResult {
        self.run_until(Workload::is_drained);
        LoadResult {
            tiers: None,
            measured_period_ms: 0..u64::MAX,
            member_path: Default::default(),
            start_ms: self.ledger.network.genesis.timestamp_ms,
            duration_ms: 5000,
            proving_delay_ms: STEP_MS,
            owned_shards: self.workload.checker().list_owned_shards(),
            sharer: Sharer::SOLE_OWNER,
            has_hot_shard: true,
            counters: self.workload.counters().clone(),
            funds_waits_ms: self.workload.get_funds_waits_ms().to_vec(),
            wallet_latencies_ms: Vec::new(),
            cpu_cores: Default::default(),
            history: self.workload.finish(self.ledger.now_ms),
        }
    }
}

fn create_traffic(transfers_per_second: f64, duration_ms: u64) -> Traffic {
    Traffic::Synthetic(SyntheticTraffic::new(transfers_per_second, duration_ms))
}

fn create_single_row_trace() -> Traffic {
    Traffic::Trace(Trace {
        rows: vec![TraceRow {
            offset_ms: 0,
            sender: 0,
            recipient: 2,
            amount: 5,
        }],
        opening_balances: None,
    })
}

fn count_outcomes(history: &History, outcome: Outcome) -> usize {
    let records = history.transfers.iter();
    records.filter(|record| record.outcome == outcome).count()
}

/// Leaves out the late transfers of tests that cause them.
fn list_safety_violations(history: &History) -> Vec<String> {
    let mut violations = history.list_violations(&[]);
    violations.retain(|line| !line.starts_with("settlement_time"));
    violations
}

#[test]
fn default_traffic_settles_and_has_the_stated_distribution() {
    let result = Driver::start(create_traffic(120.0, 5000), &[0, 1], 16).finish();
    let LoadResult {
        history, counters, ..
    } = &result;
    assert_eq!(history.list_violations(&[]), [""; 0]);
    assert_eq!(count_outcomes(history, Outcome::Settled), 600);
    let records = || history.transfers.iter();
    let cross_shard_count = records()
        .filter(|record| record.source != record.destination)
        .count();
    let busiest_shard_count = records().filter(|record| record.source.0 == 0).count();
    // Three standard deviations around 40% and 62.5% of 600.
    assert!(
        (204..=276).contains(&cross_shard_count),
        "{cross_shard_count}"
    );
    assert!(
        (339..=411).contains(&busiest_shard_count),
        "{busiest_shard_count}"
    );
    assert!(counters.respent_note_count > 50 && counters.circuit_check_count > 10);
    assert!(counters.probe_count > 20);
}

#[test]
fn a_hot_shard_has_its_own_rate_and_figures() {
    let traffic = SyntheticTraffic {
        hot_shard_transfers_per_second: Some(30.0),
        ..SyntheticTraffic::new(2.0, 2000)
    };
    for (shard, expected_count) in [(0, 60), (1, 4)] {
        let result = Driver::start(Traffic::Synthetic(traffic), &[shard], 1000).finish();
        let report = Measurement::new(&result, &[]).to_report();
        assert_eq!(report["transfer_count"], expected_count);
        let hot_count = &report["latencies"]["from_hot_shard"]["count"];
        assert_eq!(hot_count.as_u64(), (shard == 0).then_some(60));
    }
}

#[test]
fn one_seed_gives_one_history() {
    let get_root_header = || {
        let mut driver = Driver::start(create_traffic(10.0, 3000), &[0, 1], 1000);
        driver.run_until(Workload::is_drained);
        driver.ledger.chains[&ChainId::Root].state.header.clone()
    };
    assert_eq!(get_root_header(), get_root_header());
}

#[test]
fn refunds_are_spent_again_and_satisfy_the_circuit() {
    let traffic = SyntheticTraffic {
        cross_shard_share: 1.0,
        probes_per_second: 0.0,
        ..SyntheticTraffic::new(8.0, 10_000)
    };
    let mut driver = Driver::start(Traffic::Synthetic(traffic), &[0], 1);
    driver.workload.start_traffic(driver.start_ms + 12_000);
    driver.cut_off_chains = vec![ChainId::Shard(ShardId(1))];
    let LoadResult {
        history, counters, ..
    } = driver.finish();
    assert_eq!(list_safety_violations(&history), [""; 0]);
    assert_eq!(count_outcomes(&history, Outcome::Refunded), 50);
    assert!(counters.respent_note_count > 0 && counters.circuit_check_count >= 50);
}

/// Rule WALLET-3.
#[test]
fn payers_send_only_same_shard_transfers_while_the_root_is_behind() {
    let mut driver = Driver::start(create_traffic(8.0, 5000), &[0, 1], 1000);
    let block = driver.ledger.chains[&ChainId::Root].blocks.last().unwrap();
    let mut proof = driver.ledger.network.certify_header(&block.header);
    proof.header.context.timestamp_ms = driver.start_ms - 4000;
    let status = NetworkStatus::from_body(proof, &block.body).unwrap();
    driver.workload.record_statuses(ShardStatuses::new(status));
    let LoadResult {
        history, counters, ..
    } = driver.finish();
    for record in &history.transfers {
        let is_sent = record.outcome != Outcome::Unsent;
        assert_eq!(is_sent, record.source == record.destination, "{record:?}");
    }
    let unsent_count = count_outcomes(&history, Outcome::Unsent);
    assert!(unsent_count > 0 && counters.chain_behind_count == unsent_count as u64);
}

#[test]
fn lost_transactions_are_resubmitted_and_refused_or_expired_ones_free_their_notes() {
    let rows = [
        (Ok(()), 1, Outcome::Settled),
        (Err(SubmitErrorCode::Unavailable), 1, Outcome::Settled),
        (
            Err(SubmitErrorCode::Overloaded),
            10,
            Outcome::Refused(SubmitErrorCode::Overloaded),
        ),
        (Ok(()), 10, Outcome::Expired),
    ];
    for (reply, second_count, expected_outcome) in rows {
        let mut driver = Driver::start(create_traffic(8.0, 16_000), &[0, 1], 1000);
        driver.forced_reply = Some(reply);
        driver.run_seconds(second_count);
        driver.forced_reply = None;
        let history = driver.finish().history;
        assert_eq!(list_safety_violations(&history), [""; 0]);
        assert_eq!(history.transfers.len(), 128);
        assert_eq!(history.transfers[0].outcome, expected_outcome);
        assert_eq!(history.transfers[127].outcome, Outcome::Settled);
    }
}

/// Rule WALLET-2: a node that the gateway did not wait for saves the refused transactions.
#[test]
fn notes_of_a_refused_transaction_are_not_spent_by_another() {
    let traffic = SyntheticTraffic {
        probes_per_second: 0.0,
        ..SyntheticTraffic::new(40.0, 5000)
    };
    let mut driver = Driver::start(Traffic::Synthetic(traffic), &[0, 1], 1000);
    driver.forced_reply = Some(Err(SubmitErrorCode::Overloaded));
    driver.run_seconds(2);
    driver.forced_reply = None;
    let mut spenders = HashMap::new();
    for transaction in std::mem::take(&mut driver.dropped_transactions) {
        let nullifiers = &transaction.effects.nullifiers;
        let known: Vec<_> = (nullifiers.iter())
            .filter_map(|nullifier| spenders.insert(*nullifier, transaction.clone()))
            .collect();
        assert!(known.iter().all(|spender| *spender == transaction));
        if known.is_empty() {
            let shard = transaction.effects.shard;
            driver
                .ledger
                .save_transactions(shard, &[transaction])
                .unwrap();
        }
    }
    let LoadResult {
        history, counters, ..
    } = driver.finish();
    assert_eq!(history.list_violations(&[]), [""; 0]);
    assert_eq!(history.transfers.len(), 200);
    assert!(counters.saved_after_refusal_count > 0);
}

#[test]
fn promise_of_a_retried_row_starts_after_its_last_refusal_as_overloaded() {
    use SubmitErrorCode::{Overloaded, Unavailable};
    // The reply in the first second and in the next four, and whether the row is then late.
    let rows = [
        ([Err(Overloaded), Err(Overloaded)], false),
        ([Err(Overloaded), Ok(())], true),
        ([Err(Unavailable), Err(Overloaded)], true),
    ];
    for (replies, is_expected_late) in rows {
        let mut driver = Driver::start(create_single_row_trace(), &[0, 1], 1000);
        for (reply, second_count) in replies.into_iter().zip([1, 4]) {
            driver.forced_reply = Some(reply);
            driver.run_seconds(second_count);
        }
        driver.forced_reply = None;
        let history = driver.finish().history;
        let record = history.transfers[0];
        assert!(record.outcome == Outcome::Settled && record.settle_delay_ms > 4000);
        let violations = history.list_violations(&[]);
        assert_eq!(
            violations.len(),
            usize::from(is_expected_late),
            "replies={replies:?}"
        );
    }
}

#[test]
fn row_that_is_refused_for_ten_healthy_epochs_is_starved() {
    let mut driver =
        Driver::start_with_anchor_window(create_single_row_trace(), &[0, 1], 1000, 60_000);
    driver.forced_reply = Some(Err(SubmitErrorCode::Overloaded));
    driver.run_seconds(15);
    driver.forced_reply = None;
    let mut history = driver.finish().history;
    let row = history.transfers[0];
    assert_eq!(row.outcome, Outcome::Settled);
    let is_starved = |history: &History, intervals: &[UnhealthyInterval]| match &history
        .list_violations(intervals)[..]
    {
        [] => false,
        [line] if line.starts_with("starvation: ") => true,
        lines => panic!("violations={lines:?}"),
    };
    assert!(is_starved(&history, &[]));

    // The chain that is unhealthy for 1 s, from when, and whether 10 healthy epochs remain.
    let other_shard = ShardId(1 - row.source.0);
    let faults = [
        (ChainId::Shard(row.source), 1000, true),
        (ChainId::Shard(row.source), 7000, false),
        (ChainId::Shard(row.source), 12_000, true),
        (ChainId::Root, 7000, false),
        (ChainId::Shard(other_shard), 7000, true),
    ];
    for (chain, delay_ms, expected) in faults {
        let start_ms = row.scheduled_ms + delay_ms;
        let interval = UnhealthyInterval {
            chain: Some(chain),
            start_ms,
            end_ms: start_ms + 1000,
        };
        assert_eq!(is_starved(&history, &[interval]), expected, "{interval:?}");
    }

    // Another transfer is saved halfway. Only a retried one of the same shard and class is progress.
    let retried = TransferRecord {
        retry_delay_ms: 7000,
        save_delay_ms: 7100,
        settle_delay_ms: 8000,
        ..row
    };
    let other_rows = [
        (retried, false),
        (
            TransferRecord {
                source: other_shard,
                ..retried
            },
            true,
        ),
        (
            TransferRecord {
                is_payout: !row.is_payout,
                ..retried
            },
            true,
        ),
        (
            TransferRecord {
                submit_delay_ms: 7000,
                retry_delay_ms: 0,
                ..retried
            },
            true,
        ),
    ];
    for (other_row, expected) in other_rows {
        history.transfers = vec![row, other_row];
        assert_eq!(is_starved(&history, &[]), expected, "{other_row:?}");
    }
}

#[test]
fn trace_rows_wait_for_payroll_sweeps_and_funds_that_never_arrive() {
    let create_row = |offset_ms, sender, recipient, amount| TraceRow {
        offset_ms,
        sender,
        recipient,
        amount,
    };
    let workers = 10..50;
    let mut rows: Vec<_> = workers
        .clone()
        .map(|worker| create_row(0, 0, worker, 100))
        .collect();
    rows.extend(workers.map(|worker| create_row(1, worker, 1, 99)));
    // The shop needs all its 40 notes, whose sweeps take 6 fees. Member 3 is never paid.
    rows.extend([create_row(2, 1, 2, 40 * 99 - 7), create_row(2, 3, 2, 1)]);
    let trace = Trace {
        rows,
        opening_balances: Some([(0, 5000)].into()),
    };
    let result = Driver::start(Traffic::Trace(trace), &[0, 1], 1).finish();
    assert_eq!(result.history.list_violations(&[]), [""; 0]);
    assert_eq!(count_outcomes(&result.history, Outcome::Settled), 81);
    assert_eq!(count_outcomes(&result.history, Outcome::Unsent), 1);
    let report = Measurement::new(&result, &[]).to_report();
    assert_eq!(report["latencies"]["payout_outputs"]["count"], 40);
    assert_eq!(
        (&report["unsettled_count"], &report["max_ms"]),
        (&1.into(), &().into())
    );
}

#[test]
fn parts_merge_into_one_report() {
    let [first, second] = [0, 1].map(|shard| {
        let result = Driver::start(create_traffic(16.0, 5000), &[shard], 1000).finish();
        let text = serde_json::to_string(&Measurement::new(&result, &[])).unwrap();
        Measurement::from_json(&text).unwrap()
    });
    let mut total = first.clone();
    assert!(total.check_is_complete().is_err());
    assert!(
        total
            .clone()
            .add_part(first)
            .unwrap_err()
            .to_string()
            .contains("repeats shard-0")
    );
    total.add_part(second).unwrap();
    total.check_is_complete().unwrap();
    let report = total.to_report();
    assert_eq!(report["outcomes"], serde_json::json!({ "settled": 80 }));
    assert_eq!(report["violations"], serde_json::json!([]));
}

#[test]
fn merge_finds_a_transaction_that_no_generator_of_a_shared_shard_has_sent() {
    for (known_counts, expected_violation_count) in [([3, 2], 0), ([3, 1], 1)] {
        let [mut total, second] = [0, 1].map(|index| {
            let mut result = Driver::start(create_traffic(4.0, 1000), &[0, 1], 1000).finish();
            result.sharer = Sharer { index, count: 2 };
            result.history.shared_blocks.push(SharedBlock {
                shard: ShardId(1),
                timestamp_ms: result.start_ms,
                transaction_count: 5,
                known_count: known_counts[index],
            });
            Measurement::new(&result, &[])
        });
        assert!(total.check_is_complete().is_err());
        assert_eq!(total.to_report()["violations"], serde_json::json!([]));
        total.add_part(second).unwrap();
        total.check_is_complete().unwrap();
        let violations = total.to_report()["violations"].take();
        assert_eq!(
            violations.as_array().unwrap().len(),
            expected_violation_count
        );
    }
}

#[test]
fn a_bad_trace_is_refused_with_its_line() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read_trace = |text: &str| {
        fs::write(file.path(), text).unwrap();
        Trace::read(file.path(), None)
    };
    let header = "offset_ms,sender,recipient,amount\n";
    assert_eq!(
        read_trace(&format!("{header}0,1,2,3\n"))
            .ok()
            .unwrap()
            .rows
            .len(),
        1
    );
    assert_eq!(
        read_trace("0, 1, 2, 3\r\n5,1,2,3").ok().unwrap().rows.len(),
        2
    );
    for (line, expected_text) in [
        ("4,1,2,3", "less than the previous"),
        ("5,1,2,0", "the amount is 0"),
        ("5,1,2,1.50", "expected the non-negative integers"),
        ("5,1,2,3,4", "expected the non-negative integers"),
        ("5,1,18446744073709551615,3", "is above"),
        ("5,1,2,18446744073709551615", "sum to more than"),
    ] {
        let error = read_trace(&format!("{header}5,1,2,3\n{line}\n"))
            .err()
            .unwrap()
            .to_string();
        assert!(
            error.contains("line 3") && error.contains(expected_text),
            "{error}"
        );
    }
}
