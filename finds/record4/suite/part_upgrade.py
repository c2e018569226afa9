"""The upgrade from the release in SHARDNOTE_OLD_BIN with payments in flight, and the stored networks of earlier releases."""

import time

from harness import get_executable
from recorder import SOURCE, list_nodes, run_in_parallel, run_part


def check_upgrade(net):
    expect, new_executable = net.expect, net.executable
    net.executable = old_executable = get_executable("SHARDNOTE_OLD_BIN")
    net.start_network()
    payer, light, shop = run_in_parallel(lambda row: net.add_wallet(*row), [("payer", 0, 100), ("light", 1, 100, True), ("shop", 1, 100)])
    till, standing = shop.add_till("counter", "--scan"), light.issue_request("--standing --id wages")
    invoice = till.issue_request("--id open --amount 3 --expires-in 900")
    payer.send(standing, 5, "--id before").require()
    with net.isolate(list_nodes("root")):
        saved = payer.send(shop, 7, "--id saved --allow-delay --wait saved")["status"]
        with net.isolate(list_nodes("shard-1", range(4))):
            pending = light.send(payer, 11, "--id pending --allow-delay --timeout 4")["status"]
            net.kill(list(net.ports))
    net.executable = new_executable
    net.record_fault("restart every server with the new release")
    expect("L62", "all servers open the data of the last release", net.restart(list(net.ports)))
    net.wait_until_healthy()
    expect("L63 W141", "one payment was saved and one pending at the restart", [saved, pending], ["saved", "pending"])
    status = payer("payment --id saved")["status"]
    expect("L63 W141", "the saved one is settled or refunded, and its payee agrees", [status in ("settled", "refunded"), len(shop.list_payments(amount="7.00"))], [True, int(status == "settled")])
    replies = [light.send(payer, 11, "--id pending") for _ in range(2)]
    expect("L63 W141", "repeating the pending one pays it once", [replies[-1]["status"], len(payer.list_payments(amount="11.00"))], ["settled", 1])
    expect("L63 W140", "old ids, requests, tills and mnemonics work", [payer.send(standing, 5, "--id before").result, payer.send(standing, 2).result, payer("send --to", invoice).result, till("requests --id open")["requests"][0]["outcome"], light.restore("copy").reply["private"] == light.get_balance(), len(light.list_payments("incoming"))], ["ok", "ok", "ok", "paid", True, 3])
    expect("W140", "the last release then refuses the wallet", payer("balance", executable=old_executable).result, "unsupported_schema")
    expect("L62", "the audit passes", net.inspect("audit")["ok"])
    net.kill(list(net.ports))


def check_stored_networks(net):
    for version in ("v1", "v4", "v5"):
        (directory := net.root_directory / version).mkdir()
        net.run_tool("tar", "-xf", SOURCE / f"crates/cli/tests/fixtures/{version}/devnet.tar.xz", "-C", directory).require()
        try:
            gateway = net("devnet up --dir", f"{version}/net").require()["gateways"][0]
            run_wallet = lambda name, *arguments: net("wallet --gateway", gateway, "--dir", f"{version}/{name}", *arguments, environment={"SHARDNOTE_PASSPHRASE": "devnet"})  # noqa: E731
            time.sleep(3)
            address, disclosure = ((SOURCE / f"crates/cli/tests/fixtures/{version}/{name}.txt").read_text().strip() for name in ("address", "disclosure"))
            network_option = f"--network {version}/net/network.toml"
            net.expect("L64 L62 W140" if version == "v5" else "L64", f"the network, wallets and disclosure of format {version} open, and the audit passes",
                       [run_wallet("payee", "balance").select("private stale"), run_wallet("payee", "address")["address"], net("verify-disclosure", network_option, disclosure)["amount"], net("audit", network_option)["ok"]], [["12.50", False], address, "12.50", True])
        finally:
            net("devnet down --dir", f"{version}/net")


run_part(lambda net: net.run_scenarios(check_upgrade, check_stored_networks, thread_count=1))
