//! `shardnote-bench privacy`: a search for private values, a comparison of paid and unpaid waits,
//! a linkage classifier, and linkage by connection times.
//!
//! `journal/privacy-test.md` has the results.

mod classifier;
mod commands;
mod connections;
mod drivers;
mod leaks;
mod linkage;
mod messages;
mod recorder;
mod search;
mod tills;
mod traffic;
mod waits;
mod wallets;

use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use serde::Serialize;
use shardnote_command::output::print_progress;
use shardnote_protocol::{amount::Amount, genesis::NetworkKind, testing::TestNetwork};
use shardnote_simulation::Setup;
use tracing::subscriber::{NoSubscriber, with_default};

use self::{linkage::Score, search::Findings, traffic::Traffic, waits::WaitComparison};

const SHARD_COUNT: u8 = 4;
const ZONE_COUNT: u8 = 2;
/// The default of `request --wait`.
const INVOICE_WAIT: Duration = Duration::from_secs(30);
const MIN_CONTROL_ACCURACY: f64 = 0.9;
/// With a mean re-spend delay of at least this long, the classifier must have no advantage.
const SLOW_RESPEND_SECONDS: f64 = 600.0;
const FAST_RESPEND_SECONDS: f64 = 2.0;

/// The arguments of `shardnote-bench privacy`.
#[derive(Args)]
pub struct PrivacyCommand {
    /// Seeds the simulated runs. Real wallets draw their own randomness
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Use fewer and shorter simulated runs
    #[arg(long)]
    quick: bool,
    /// Run only this part
    #[arg(long)]
    only: Option<Part>,
    /// The epoch of the real processes [default: 1000, or more with few cores]
    #[arg(long)]
    epoch_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Part {
    /// Search the messages, files, logs and metrics of real processes, compare their waits, and link connection times
    Processes,
    /// Search the messages between simulated nodes, and classify what they carry
    Nodes,
    /// Classify long runs of the ledger without nodes
    Ledger,
}

/// One simulated run.
#[derive(Clone, Copy, Serialize)]
struct Scenario {
    transfers_per_second: f64,
    mean_respend_seconds: f64,
    seconds: u64,
    runs_on_nodes: bool,
    /// Whether each tag holds the destination and 8 bytes of the spent commitment.
    is_control: bool,
}

#[derive(Serialize)]
struct LinkageResult {
    #[serde(flatten)]
    scenario: Scenario,
    transfer_count: usize,
    destination: Score,
    spender: Score,
}

/// What the command prints.
#[derive(Default, Serialize)]
pub struct PrivacyReport {
    searches: Vec<Findings>,
    /// Searches of recordings that do hold private values.
    control_searches: Vec<Findings>,
    wait_comparisons: Vec<WaitComparison>,
    linkage: Vec<LinkageResult>,
    connection_linkage: Vec<connections::ConnectionLinkage>,
    violations: Vec<String>,
}

impl Scenario {
    fn new(transfers_per_second: f64, mean_respend_seconds: f64, seconds: u64) -> Self {
        Self {
            transfers_per_second,
            mean_respend_seconds,
            seconds,
            runs_on_nodes: false,
            is_control: false,
        }
    }
}

impl PrivacyCommand {
    /// Runs the selected parts.
    pub fn run(self) -> Result<PrivacyReport> {
        let mut report = PrivacyReport::default();
        if self.is_selected(Part::Processes) {
            let result = leaks::search_processes(self.epoch_ms)?;
            let invoice_wait = INVOICE_WAIT.mul_f64(result.waits.visible_share);
            report.connection_linkage = connections::link_connections(invoice_wait, self.seed);
            report.wait_comparisons = result.waits.comparisons;
            let comparisons = report.wait_comparisons.iter();
            (report.violations).extend(comparisons.filter_map(WaitComparison::find_violation));
            report.searches = result.findings;
            for (findings, expected_labels) in result.controls {
                for label in expected_labels {
                    if !findings
                        .private
                        .iter()
                        .any(|found| found.starts_with(label))
                    {
                        let source = findings.source;
                        report.violations.push(format!(
                            "control: the search finds no {label} in source={source}"
                        ));
                    }
                }
                report.control_searches.push(findings);
            }
        }
        let mut setup = None;
        for scenario in self.list_scenarios() {
            report.run_scenario(
                setup.get_or_insert_with(Setup::generate),
                scenario,
                self.seed,
            );
        }
        report
            .violations
            .extend(report.searches.iter().flat_map(Findings::list_violations));
        Ok(report)
    }

    fn is_selected(&self, part: Part) -> bool {
        self.only.is_none_or(|only| only == part)
    }

    fn list_scenarios(&self) -> Vec<Scenario> {
        let (slow, fast) = (SLOW_RESPEND_SECONDS, FAST_RESPEND_SECONDS);
        let mut scenarios = Vec::new();
        if self.is_selected(Part::Nodes) {
            let seconds = if self.quick { 8 } else { 60 };
            scenarios.push(Scenario {
                runs_on_nodes: true,
                ..Scenario::new(20.0, slow, seconds)
            });
        }
        if self.is_selected(Part::Ledger) {
            let control = Scenario {
                is_control: true,
                ..Scenario::new(20.0, 10.0, 60)
            };
            scenarios.push(control);
            scenarios.extend(match self.quick {
                true => vec![Scenario::new(1.0, slow, 900), Scenario::new(1.0, fast, 900)],
                false => vec![
                    Scenario::new(1.0, slow, 7200),
                    Scenario::new(1000.0, slow, 40),
                    Scenario::new(1.0, fast, 3600),
                    Scenario::new(1000.0, fast, 12),
                ],
            });
        }
        scenarios
    }
}

impl PrivacyReport {
    fn run_scenario(&mut self, setup: &Setup, scenario: Scenario, seed: u64) {
        let description = serde_json::json!(scenario);
        print_progress(&format!("Simulating {description}"));
        let network = TestNetwork::with_parameters(seed, SHARD_COUNT, ZONE_COUNT, |parameters| {
            parameters.kind = NetworkKind::Benchmark;
            parameters.circuits = setup.circuits.clone();
            // A fee would leave the private pool, into which nothing was shielded.
            parameters.fee = Amount(0);
        });
        let mut traffic = Traffic::new(&scenario, &network, &setup.simulator, seed);
        let duration_ms = (scenario.seconds + 1) * 1000;
        if scenario.runs_on_nodes {
            let messages = with_default(NoSubscriber::new(), || {
                drivers::run_on_nodes(network, &mut traffic, duration_ms, seed)
            });
            let searcher = traffic.list_patterns().into_searcher();
            self.searches
                .push(searcher.search_records("node_to_node_messages", messages));
        } else {
            drivers::run_on_ledger(network, &mut traffic, duration_ms);
        }
        let recording = traffic.recording;
        let (destination, spender) = (recording.score_destinations(), recording.score_spenders());
        for (question, score) in [("destination", &destination), ("spender", &spender)] {
            let accuracy = score.classifier_accuracy;
            if scenario.is_control && accuracy < MIN_CONTROL_ACCURACY {
                self.violations.push(format!(
                    "control: the {question} is guessed with only accuracy={accuracy}"
                ));
            }
            if scenario.mean_respend_seconds >= SLOW_RESPEND_SECONDS && score.has_advantage() {
                self.violations.push(format!(
                    "linkage: the {question} is guessed with accuracy={accuracy} in {description}"
                ));
            }
        }
        self.linkage.push(LinkageResult {
            scenario,
            transfer_count: recording.burns.len(),
            destination,
            spender,
        });
    }
}
