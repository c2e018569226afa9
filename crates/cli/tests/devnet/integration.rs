//! `docs/integration.md`, and a generated client of the HTTP API, through kills of the server.

use std::{env, fs, net::TcpListener, path::Path, process::Command};

use shardnote_devnet::WALLET_PASSPHRASE;

use crate::{
    guides::run_guide,
    support::{EXECUTABLE, TestDevnet},
};

const CRATE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

/// Returns a `PATH` with `shardnote`, and with the Python packages of `.ci/test-requirements.txt`.
fn build_search_path() -> String {
    let python_directory = Path::new(CRATE_DIRECTORY).join("../../target/test-python/bin");
    let python_directory = (python_directory.canonicalize())
        .expect(".ci/install-tools has installed the Python packages");
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap();
    format!(
        "{}:{}:{}",
        executable_directory.display(),
        python_directory.display(),
        env::var("PATH").unwrap()
    )
}

#[test]
fn integration_guide_and_generated_client_work() {
    let search_path = build_search_path();
    let devnet = TestDevnet::start();
    let [customer, _, supplier] =
        ["customer", "store", "supplier"].map(|name| devnet.create_wallet(name, 0));
    devnet.run(&format!(
        "devnet fund --dir net --to {customer} --amount 200"
    ));
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [port, hook_port] =
        listeners.map(|listener| listener.local_addr().unwrap().port().to_string());
    let variables = [
        ("PATH", search_path.as_str()),
        (
            "BASH_ENV",
            &format!("{CRATE_DIRECTORY}/tests/devnet/kill_server.sh"),
        ),
        ("PORT", &port),
        ("HOOK_PORT", &hook_port),
        ("SUPPLIER", &supplier),
    ];
    let stdout = run_guide(&devnet, "integration.md", &variables);
    for expected in [
        "Ship order-17 for 80.00",
        "\"approval_required\"",
        "\"private\":\"19.99\"",
    ] {
        assert!(stdout.contains(expected), "{expected} is not in {stdout}");
    }
    let kills = fs::read_to_string(devnet.root.path().join("server-kills.log")).unwrap();
    assert_eq!(kills.lines().count(), 4, "{kills}");
    let balances = ["customer", "store", "supplier"].map(|name| devnet.fetch_balance(name));
    assert_eq!(balances, ["119.99", "19.99", "60.00"]);

    let status = Command::new("python3")
        .args([
            "-B",
            &format!("{CRATE_DIRECTORY}/tests/generated_client.py"),
        ])
        .current_dir(devnet.root.path())
        .env("PATH", &search_path)
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .status();
    assert!(status.unwrap().success());
}

/// Runs `script_name` in a devnet with enough operators for a light wallet.
fn run_client(script_name: &str, arguments: &[&str]) {
    let devnet = TestDevnet::start_with_gateways(4);
    let output = Command::new("python3")
        .args(["-B", &format!("{CRATE_DIRECTORY}/tests/{script_name}")])
        .args(arguments)
        .current_dir(devnet.root.path())
        .env("PATH", build_search_path())
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{stderr}");
}

#[test]
fn token_reads_and_spends_only_what_it_may() {
    run_client("token_client.py", &[]);
}

#[test]
fn webhook_announces_each_sale_once_across_restores() {
    run_client("webhook_client.py", &[]);
}

/// A dry run is planned against the paid wages, and the limit does not apply to it.
#[test]
fn dry_run_hides_paid_wages_from_a_token_without_read() {
    run_client("known_issue_client.py", &["check_dry_run_hides_wages"]);
}

/// The token refunds a whole sale to an invoice of a guessed amount.
#[test]
fn refusal_hides_the_amount_of_a_sale_from_a_token_without_read() {
    run_client(
        "known_issue_client.py",
        &["check_refusal_hides_sale_amount"],
    );
}

/// The backup's own `api.sqlite` lacks what the lost server has paid since.
#[test]
fn limit_counts_payments_after_a_backup_that_was_served() {
    run_client(
        "known_issue_client.py",
        &["check_limit_survives_served_backup"],
    );
}

#[test]
fn restart_charges_no_payment_twice_and_no_approved_one() {
    run_client("known_issue_client.py", &["check_restart_adds_no_charge"]);
}

#[test]
fn restored_limit_counts_a_payroll_that_a_command_has_extended() {
    run_client(
        "known_issue_client.py",
        &["check_limit_survives_appended_payroll"],
    );
}

#[test]
fn light_server_issues_no_invoice_just_after_a_move() {
    run_client("known_issue_client.py", &["check_server_notices_move"]);
}

#[test]
fn refusal_hides_the_amount_of_a_claim_from_a_token_without_read() {
    run_client(
        "known_issue_client.py",
        &["check_refusal_hides_claim_amount"],
    );
}
