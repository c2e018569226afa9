//! Runs the `sh` blocks of the users' guides, as they are written.

use std::{env, fs, path::Path, process::Command};

use shardnote_devnet::WALLET_PASSPHRASE;

use crate::{
    employer_guide::check_employer_guide,
    shop_guide::check_shop_guide,
    support::{EXECUTABLE, TestDevnet, assert_error},
};

pub const KILL_SCRIPT: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/devnet/kill_and_repeat.sh"
);

/// Runs the blocks of `docs/FILE_NAME` in one shell, and returns its stdout.
pub fn run_guide(devnet: &TestDevnet, file_name: &str, variables: &[(&str, &str)]) -> String {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
    let guide = fs::read_to_string(directory.join(file_name)).unwrap();
    let blocks = guide.split("```sh\n").skip(1);
    let script: String = blocks
        .map(|block| block.split_once("```").unwrap().0)
        .collect();
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let output = Command::new("bash")
        .args(["-euxo", "pipefail", "-c"])
        .arg(format!(
            "trap 'jobs -p | xargs -r kill || true' EXIT\n{script}"
        ))
        .current_dir(devnet.root.path())
        .env(
            "PATH",
            format!("{executable_directory}:{}", env::var("PATH").unwrap()),
        )
        .env("SHARDNOTE_PASSPHRASE", WALLET_PASSPHRASE)
        .env("no_proxy", "127.0.0.1")
        .envs(variables.iter().copied())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{file_name}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn employer_and_shop_guides_work() {
    let devnet = TestDevnet::start();
    let (ana, bo) = (
        devnet.create_wallet("customer", 0),
        devnet.create_wallet("bo", 1),
    );
    check_employer_guide(&devnet, &ana, &bo);

    check_shop_guide(&devnet, &bo);
}

#[test]
fn member_guide_works() {
    let devnet = TestDevnet::start_with_gateways(4);
    let (employer, shop) = (
        devnet.create_wallet("employer", 0),
        devnet.create_wallet("shop", 0),
    );
    devnet.run(&format!(
        "devnet fund --dir net --to {employer} --amount 200"
    ));
    let stdout = run_guide(&devnet, "member.md", &[("SHOP", &shop)]);
    assert!(
        stdout.contains("84.50") && stdout.contains("Taxi share"),
        "{stdout}"
    );
    assert_eq!(devnet.fetch_balance("shop"), "12.50");
    assert_eq!(devnet.fetch_balance("new-phone"), "151.99");

    let stdout = run_guide(&devnet, "income-proofs.md", &[]);
    assert!(
        stdout.contains("\"Ana Li\"") && stdout.contains("Total: 160.00"),
        "{stdout}"
    );
    assert_error(
        devnet.root.path(),
        "wallet --dir phone prove-income wages.confirmation --challenge flat --output ./wages.confirmation",
        "is a confirmation itself",
    );
    let stdout = run_guide(&devnet, "moving.md", &[]);
    assert!(stdout.contains("2 payment(s), last 80.00"), "{stdout}");
    // Three payments of moves and two records of ids cost a fee each.
    let balances = ["phone", "safe", "safe-shard-0"].map(|name| devnet.fetch_balance(name));
    assert_eq!(balances, ["0.00", "0.00", "161.94"]);
    let repetition =
        format!("wallet --dir safe-shard-0 send --to {shop} --amount 12.50 --id lunch-0412");
    assert_error(devnet.root.path(), &repetition, "an earlier wallet");
    assert_error(devnet.root.path(), &repetition, "only the unpaid wages");
    assert_error(
        devnet.root.path(),
        "wallet --dir phone move --to-shard 0",
        "has moved",
    );
}
