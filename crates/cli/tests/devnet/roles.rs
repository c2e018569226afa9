//! Operators whose roles run apart, on real processes.

use std::thread;

use nix::sys::signal::Signal;

use crate::support::TestDevnet;

/// With 4 operators, every light sync needs each of them, so no other operator hides a failure.
#[test]
fn losing_any_one_gateway_process_fails_no_payment() {
    let network =
        TestDevnet::start_with_options("--gateways 4 --serving-processes 2 --sync-processes 2");
    let devnet = network.open();
    let create_wallet = |name: &str, shard: u8| {
        let arguments = format!(
            "wallet --dir {name} create --light --network net/network.toml --shard {shard}"
        );
        network.run(&arguments)["address"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let (payer, payee) = (create_wallet("payer", 0), create_wallet("payee", 1));
    network.run(&format!("devnet fund --dir net --to {payer} --amount 100"));
    network.run("wallet --dir payer sync");
    let faults = [
        ("gateway-0-ingest-0", Signal::SIGKILL),
        ("gateway-1-ingest-0", Signal::SIGSTOP),
        ("gateway-2-sync-0", Signal::SIGKILL),
        ("gateway-3-serving-0", Signal::SIGKILL),
    ];
    // The faults add up, but each operator has one.
    for (index, (name, signal)) in faults.into_iter().enumerate() {
        let payment = thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(devnet.epoch() / 2);
                let process = devnet.find_process(name).unwrap();
                devnet.signal_process(process, signal).unwrap();
            });
            network.run(&format!(
                "wallet --dir payer send --to {payee} --amount 10 --id {index}"
            ))
        });
        assert_eq!(payment["status"], "settled", "name={name}");
    }
    assert_eq!(network.fetch_balance("payee"), "40.00");
    assert_eq!(network.fetch_balance("payer"), "59.96");
    let serving_directory = network.directory.join("data/gateway-0-serving-0");
    assert_eq!(serving_directory.read_dir().unwrap().count(), 0);
    // A resumed devnet keeps its roles, and starts the stopped processes.
    let paused = devnet.find_process(faults[1].0).unwrap();
    devnet.signal_process(paused, Signal::SIGCONT).unwrap();
    let resumed = network.run("devnet up --dir net --gateways 4 --serving-processes 2");
    assert_eq!(resumed["gateways"].as_array().unwrap().len(), 8);
}
