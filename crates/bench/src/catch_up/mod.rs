//! `shardnote-bench catch-up`: a light wallet's first balance after many payments, a long time
//! offline, a restore and operator faults, with the bytes that each takes.
//!
//! The wallet and the 5 gateways are real processes. One in-process ledger with a backdated clock
//! stands in for the nodes. Its blocks are certified, and only the wallet's own proofs are real.

mod history;
mod operators;
mod proxy;

use std::{
    fs,
    io::Write,
    path::Path,
    process::{Command, Stdio},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use serde_json::Value;
use shardnote_command::output::print_progress;
use shardnote_devnet::WALLET_PASSPHRASE;
use shardnote_load::network::find_shardnote_executable;
use shardnote_protocol::{address::TextForm, amount::Amount, request::PaymentUri, tag::Tag};

use self::{
    history::{HOME_SHARD, History},
    operators::{OPERATOR_COUNT, Operators, WALLET_NETWORK_FILE_NAME, damage_table_files},
    proxy::Fault,
};

/// With this many unrelated outputs, the tables are too large to be sent whole.
const UNRELATED_BATCH_COUNT: u64 = 400;

/// The arguments of `shardnote-bench catch-up`.
#[derive(Args)]
pub struct CatchUpCommand {
    /// The days for which the wallet is offline
    #[arg(long = "days", default_value_t = 35, value_parser = clap::value_parser!(u64).range(1..=1000))]
    day_count: u64,
    /// The unrelated batches of each day, with 2 outputs each; a normal day has 2.2 million
    #[arg(long = "batches-per-day", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=50_000))]
    day_batch_count: u64,
}

/// The result of `shardnote-bench catch-up`.
#[derive(Default, Serialize)]
pub struct CatchUpReport {
    scenarios: Vec<ScenarioReport>,
    /// The files that gateways found damaged, of one for each before the scenario `offline`.
    damaged_table_file_count: u64,
    violations: Vec<String>,
}

#[derive(Serialize)]
struct ScenarioReport {
    name: String,
    /// Everything that the wallet sent and received over TCP. There is no TLS.
    wallet_bytes: u64,
    seconds: f64,
    /// The connections that a proxy closed or stalled, and the frames that it corrupted.
    injected_fault_count: u64,
}

struct Run<'a> {
    directory: &'a Path,
    history: History,
    operators: Operators,
    /// The balance that the wallet must show, in minor units.
    expected_balance: u64,
    report: CatchUpReport,
}

impl CatchUpCommand {
    /// Runs all scenarios on one ledger. A wrong balance is a violation.
    pub fn run(&self) -> Result<CatchUpReport> {
        let (directory, runtime) = (tempfile::tempdir()?, tokio::runtime::Runtime::new()?);
        let _runtime_guard = runtime.enter();
        print_progress("Generating the circuit keys");
        let history = History::start(directory.path(), self.day_count + 2)?;
        let mut run = Run {
            operators: Operators::start(directory.path(), history.network.clone())?,
            directory: directory.path(),
            history,
            expected_balance: 0,
            report: CatchUpReport::default(),
        };
        run.wait_for_gateways()?;
        let arguments = format!(
            "phone create --light --network {WALLET_NETWORK_FILE_NAME} --shard {}",
            HOME_SHARD.0
        );
        let mnemonic = run.run_wallet(&arguments, "")?["mnemonic"].take();
        let [wages, shared, busy] = ["wages", "shared", "busy"].map(|id| run.create_request(id));
        let (wages, shared, busy) = (wages?, shared?, busy?);

        run.pay_request(&wages, 1)?;
        run.check_balance("one_payment")?;
        let tag = run.pay_request(&wages, 1)?;
        run.history.copy_tag(tag, 10_000)?;
        run.check_balance("10000_tag_copies")?;
        for _ in 0..50 {
            run.history.reset_counters(&shared);
            run.pay_request(&shared, 1)?;
            run.history.add_unrelated_batches(12)?;
        }
        run.check_balance("50_payers_of_one_request")?;
        run.spend("phone")?;

        print_progress(&format!("Generating {} days", self.day_count));
        for _ in 0..self.day_count {
            run.history.skip_to_next_day();
            run.pay_request(&wages, 2)?;
            run.history.add_unrelated_batches(self.day_batch_count)?;
        }
        run.wait_for_gateways()?;
        damage_table_files(run.directory)?;
        run.operators.restart_gateways(run.directory)?;
        run.wait_for_gateways()?;
        run.check_balance("offline")?;
        run.report.damaged_table_file_count = run.operators.count_damaged_files();
        run.restore("restore", &mnemonic)?;
        run.run_faults(&wages)?;
        run.pay_request(&busy, 1000)?;
        run.check_balance("1000_payments")?;
        run.restore("restore_with_1000_payments", &mnemonic)?;
        Ok(run.report)
    }
}

impl Run<'_> {
    /// Runs `shardnote wallet --dir` with `arguments`, and returns its JSON object.
    fn run_wallet(&self, arguments: &str, input: &str) -> Result<Value> {
        let mut child = Command::new(find_shardnote_executable()?)
            .args(["--json", "wallet", "--dir"])
            .args(arguments.split(' '))
            .current_dir(self.directory)
            .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(fs::File::create(self.directory.join("wallet.log"))?)
            .spawn()?;
        child
            .stdin
            .take()
            .context("stdin is piped")?
            .write_all(input.as_bytes())?;
        let output = child.wait_with_output()?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(
            output.status.success(),
            "wallet --dir {arguments} failed: {text}{}",
            fs::read_to_string(self.directory.join("wallet.log"))?
        );
        Ok(serde_json::from_str(&text)?)
    }

    fn create_request(&self, id: &str) -> Result<PaymentUri> {
        let request = self.run_wallet(&format!("phone request --standing --id {id}"), "")?;
        let uri = request["uri"].as_str().context("the request has no uri")?;
        Ok(PaymentUri::parse_payee(
            uri,
            self.history.network.genesis.id(),
        )?)
    }

    fn pay_request(&mut self, request: &PaymentUri, payment_count: u64) -> Result<Tag> {
        let values = Vec::from_iter(10_000..10_000 + payment_count);
        self.expected_balance += values.iter().sum::<u64>();
        self.history.pay_request(request, &values)
    }

    fn wait_for_gateways(&self) -> Result<()> {
        self.operators
            .wait_for_ledger(&self.history.mint_all_batches())
    }

    /// Runs `commands` and then `balance` on the wallet in `wallet_name`, and records a scenario.
    fn measure_scenario(
        &mut self,
        name: &str,
        wallet_name: &str,
        commands: &[(&str, &str)],
    ) -> Result<()> {
        print_progress(&format!("Running {name}"));
        self.operators.take_counts();
        let start_time = Instant::now();
        for (arguments, input) in commands {
            self.run_wallet(&format!("{wallet_name} {arguments}"), input)
                .context(name.to_owned())?;
        }
        let balance = self
            .run_wallet(&format!("{wallet_name} balance"), "")
            .context(name.to_owned())?;
        let expected = Amount(self.expected_balance).to_string();
        if balance["private"] != expected {
            self.report.violations.push(format!(
                "{name}: expected private={expected}; got {balance}"
            ));
        }
        let (wallet_bytes, injected_fault_count) = self.operators.take_counts();
        self.report.scenarios.push(ScenarioReport {
            name: name.into(),
            wallet_bytes,
            seconds: start_time.elapsed().as_secs_f64(),
            injected_fault_count,
        });
        Ok(())
    }

    fn check_balance(&mut self, name: &str) -> Result<()> {
        self.history.add_unrelated_batches(UNRELATED_BATCH_COUNT)?;
        self.wait_for_gateways()?;
        self.measure_scenario(name, "phone", &[])
    }

    /// Restores the wallet into the directory `name`, and spends from that copy.
    fn restore(&mut self, name: &str, mnemonic: &Value) -> Result<()> {
        let arguments = format!("restore --network {WALLET_NETWORK_FILE_NAME}");
        let mnemonic = mnemonic
            .as_str()
            .context("the wallet printed no mnemonic")?;
        self.measure_scenario(name, name, &[(&arguments, mnemonic)])?;
        self.spend(name)
    }

    /// The ledger verifies the proof, so this succeeds only if the retrieved paths are right.
    fn spend(&mut self, wallet_name: &str) -> Result<()> {
        let (genesis, amount) = (&self.history.network.genesis, Amount(5000));
        let payee = self.history.unrelated_address().to_text(genesis.id());
        let payment = self.run_wallet(
            &format!("{wallet_name} send --to {payee} --amount {amount} --id {wallet_name}"),
            "",
        )?;
        ensure!(
            payment["status"] == "settled",
            "a payment did not settle: {payment}"
        );
        self.expected_balance -= amount.0 + genesis.fee.0;
        Ok(())
    }

    /// The wallet chooses 4 of the 5 operators, so each operator has each fault in turn.
    fn run_faults(&mut self, request: &PaymentUri) -> Result<()> {
        for (name, fault) in [
            ("down", Fault::Down),
            ("silent", Fault::Silent),
            ("lying", Fault::Lying),
        ] {
            for operator_index in 0..OPERATOR_COUNT {
                self.pay_request(request, 1)?;
                self.operators.set_fault(operator_index, Some(fault));
                self.check_balance(&format!("operator_{operator_index}_{name}"))?;
                self.operators.set_fault(operator_index, None);
            }
        }
        Ok(())
    }
}
