//! Rule RELAY-1 on real processes.

use std::thread;
use std::time::Instant;

use serde_json::Value;
use shardnote_protocol::chain::ChainId;

use crate::support::*;

fn get_address(created: Value) -> String {
    created["address"].as_str().unwrap().into()
}

/// Every gateway misses the root's last blocks, and one of those mints a note that is then spent.
#[test]
fn wallets_sync_and_pay_within_their_shard_although_no_gateway_saw_the_root_stop() {
    let network = TestDevnet::start_with_gateways(4);
    let devnet = network.open();
    let scan = network.create_wallet("scan", 1);
    let light = get_address(
        network.run("wallet --dir light create --light --network net/network.toml --shard 1"),
    );
    network.run(&format!("devnet fund --dir net --to {light} --amount 100"));
    network.run("wallet --dir light sync");

    // The treasury is on shard 0. Its payment is decided after the gateways have stopped.
    let root_nodes = Vec::from_iter(devnet.list_nodes(ChainId::Root));
    let gateways = Vec::from_iter(
        (0..4).map(|index| devnet.find_process(&format!("gateway-{index}")).unwrap()),
    );
    let payer = network.create_wallet("payer", 0);
    network.run(&format!("devnet fund --dir net --to {payer} --amount 200"));
    network.run(&format!(
        "wallet --dir payer send --to {scan} --amount 100 --wait saved --id last"
    ));
    devnet.kill_processes(gateways.iter().copied()).unwrap();
    thread::sleep(4 * devnet.epoch());
    devnet.kill_processes(root_nodes).unwrap();
    for gateway in gateways {
        devnet.start_process(gateway).unwrap();
    }

    // Until a gateway has the blocks, it reports `seal_missing`.
    let deadline = Instant::now() + 60 * devnet.epoch();
    loop {
        let status = build_command(network.root.path(), "status --network net/network.toml")
            .output()
            .unwrap();
        let status: Value = serde_json::from_slice(&status.stdout).unwrap();
        let gateways = status["gateways"].to_string();
        if status["summary"]["text"] == "Members can pay only within their own shard"
            && gateways.matches("no recent block of root").count() == 4
            && !gateways.contains("seal_missing")
        {
            break;
        }
        assert!(Instant::now() < deadline, "{status}");
        thread::sleep(devnet.epoch() / 2);
    }
    assert_eq!(
        ["scan", "light"].map(|name| network.fetch_balance(name)),
        ["100.00"; 2]
    );
    for (name, payee, amount) in [("scan", &light, 30), ("light", &scan, 10)] {
        let payment = network.run(&format!(
            "wallet --dir {name} send --to {payee} --amount {amount} --id outage"
        ));
        assert_eq!(payment["status"], "settled");
    }
    assert_eq!(
        ["scan", "light"].map(|name| network.fetch_balance(name)),
        ["79.99", "119.99"]
    );
}
