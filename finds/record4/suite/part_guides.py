"""The examples of the README and the guides, the reserve, growth, the fleet and the devnet's own commands."""

import collections
import os
import re
import shutil
import signal
import socket
import time
import tomllib

from recorder import SOURCE, Payments, Wallet, list_nodes, parse_cents, run_in_parallel, run_part, wait_until


def run_guide(net, names, directory, **variables):
    script = "".join(block for name in names for block in re.findall(r"```sh\n(.*?)```", (SOURCE / "docs" / name).read_text(), re.S))
    (path := net.root_directory / directory).mkdir(exist_ok=True)
    (path / "net").symlink_to(net.directory)
    environment = variables | {"PATH": f"{net.executable.parent}:{os.environ['PATH']}", "no_proxy": "*"}
    reply = net.run_tool("bash", "-ec", f"set -o pipefail; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT; cd {directory}\n{script}", environment=environment, timeout=400)
    net.expect("W30", f"the examples of {', '.join(names)} exit with 0", reply.status, 0)


def check_readme(net):
    blocks = re.findall(r"```sh\n(.*?)```", (SOURCE / "README.md").read_text(), re.S)[1].splitlines()
    addresses, outputs = {}, []
    for line in (line for line in blocks if line.startswith("shardnote") and " down " not in line and " up " not in line):
        outputs.append(net.run_tool(net.executable, *[addresses.get(word, word) for word in line.split("#")[0].split()[1:]]).require().text)
        if "# prints" in line:
            addresses[line.split()[-1]] = re.search(r"sn1\w+", outputs[-1])[0]
    net.expect("W30 L94", "the README's commands pay the worker", "250.00" in outputs[-1])


def check_employer_guide(net):
    staff = net.add_wallet("guide-staff", 1)
    run_guide(net, ["employer.md"], "employer-guide", **{name: staff("address --new")["address"] for name in ("ANA", "BO", "CY")})
    net.expect("W30", "the employees have both payrolls", staff.get_balance(), "4180.50")


def check_shop_guides(net):
    supplier = net.add_wallet("supplier", 0).address
    for directory, guide in [("shop-guide", "shop.md"), ("http-guide", "integration.md")]:
        (net.root_directory / directory).mkdir()
        net.add_wallet(f"{directory}/customer", 0, 500), net.add_wallet(f"{directory}/store", 1)
        run_guide(net, [guide], directory, SUPPLIER=supplier, PORT="22650", HOOK_PORT="22651")


def check_member_guides(net):
    (net.root_directory / "member-guide").mkdir()
    net.add_wallet("member-guide/employer", 0, 1000)
    run_guide(net, ["member.md", "income-proofs.md", "moving.md"], "member-guide", SHOP=net.add_wallet("guide-shop", 0).address)
    run_guide(net, ["claims.md"], "claims-guide")


def check_reserve(net):
    expect = net.expect
    run_guide(net, ["reserve.md"], "reserve")
    run_books = lambda *arguments, **options: net("reserve --dir reserve/books", *arguments, **options)  # noqa: E731
    wallet = Wallet(net, "reserve/float")
    address, before, status = wallet("address --clear")["address"], wallet.get_balance(), run_books("status")
    expect("L123 L118", "the books list both movements, and the supply less the reserve", [status["circulation"], [row["amount"] for row in status["movements"]]], ["9999970000.01", ["50000.00", "20000.00"]])
    run_books("redeem --float reserve/float --id opening --amount 50000").require(), run_books("issue --float reserve/float --number 1 --amount 20000 --exchange reserve/drive-1 --timeout 5")
    expect("L120", "repetitions move nothing", wallet.get_balance(), before)
    command = net.start_command("reserve --dir reserve/books redeem --float reserve/float --id killed --amount 1000")
    command.wait_for_line("Submitted"), command.stop()
    run_books("redeem --float reserve/float --id killed --amount 1000").require()
    expect("L120", "a killed redemption is applied once", run_books("status")["reserve"], "30999.99")
    expect("L121", "a tranche of 150 or 12,300 is refused", [run_books("redeem --float reserve/float --id odd --amount", amount).status for amount in (150, 12300)], [1, 1])
    start_officer = lambda officer, amount, drive: net.start_command("reserve --dir", f"reserve/officer-{officer}", "sign", "--yes --number 2 --network", net.network_file, "--exchange", drive, "--to", address, "--amount", amount)  # noqa: E731
    read_files = lambda: {path: path.read_bytes() for path in (net.root_directory / "reserve/officer-2").rglob("*") if path.is_file()}  # noqa: E731
    files, officers = read_files(), [start_officer(2, "12.34", "d2"), start_officer(3, "12.35", "d3")]
    transfer = lambda timeout: run_books("transfer --number 2 --amount 12.34 --exchange d2 --exchange d3 --to", address, "--timeout", timeout)  # noqa: E731
    expect("L118 L122", "one officer moves nothing, and --yes refuses another amount", [transfer(8).status, wallet("balance")["clear"], officers[1].stop().status], [1, "0.00", 1])
    officers[1] = start_officer(3, "12.34", "d3")
    expect("L118 L121", "another pair of officers transfers an odd amount", [transfer(60).status, wallet("balance")["clear"]], [0, "12.34"])
    [officer.stop() for officer in officers]
    expect("L119", "signing leaves an officer's directory unchanged", read_files() == files)
    fingerprints = {}
    for round_index in range(3):
        for officer in (1, 2):
            reply = net("reserve --dir", f"tampered-{officer}", "keygen", "--officers 2 --threshold 2 --officer", officer, "--exchange", f"drive-{officer}")
            fingerprints[officer] = reply["fingerprint"]
            net("reserve --dir", f"impostor-{officer}", "keygen", "--officers 2 --threshold 2 --officer", 3 - officer, "--exchange", f"drive-{officer}")
    expect("L119", "officers whose drive was replaced get different fingerprints", [all(fingerprints.values()), fingerprints[1] != fingerprints[2]], [True, True])


def check_fees(net):
    collect = lambda *options: net("reserve --dir reserve/fees collect-fees --network", net.network_file, *options).require()  # noqa: E731
    payee = net.add_wallet("fee-payee", 0)
    transaction_count = net.inspect("audit")["transaction_count"]
    collect()
    net.expect("L124", "without --to nothing moves", [net.inspect("audit")["transaction_count"], payee.get_balance()], [transaction_count, "0.00"])
    reply = collect("--to", payee.address)
    net.expect("L124", "a collection takes two transactions on each shard, and pays what it reports", [net.inspect("audit")["transaction_count"] - transaction_count, payee.get_balance()], [4, reply["total"]["collected_now"]])
    net.expect_range("L124", "it pays at most the cents of all fees", parse_cents(payee.get_balance()), 1, transaction_count)


def check_growth(net):
    expect, payments = net.expect, Payments(net, 2)
    shutil.copy(net.network_file, old_file := net.directory / "old.toml")
    pids = {name: row["pid"] for name, row in net.list_processes().items()}
    net("devnet grow --shards 3 --zones 2 --dir", net.directory).require()
    expect("L82", "growth restarts no process, and keeps the network id", [pids.items() <= {name: row["pid"] for name, row in net.list_processes().items()}.items(), net.inspect("status")["network_id"]], [True, net.network_id])
    member = Wallet(net, "grown")
    address = member("create --shard 2 --network", old_file).require()["address"]
    expect("L82 L83~", "with the old file, an old wallet and one on the new shard pay each other", [payments.payer.send(address, 5)["status"], member.send(payments.payee, 2)["status"], net("audit --network", old_file).select("ok supply")], ["settled", "settled", [True, "10000000000.00"]])
    run_config = lambda step, *arguments: net.inspect(f"config {step}", *arguments)  # noqa: E731
    proposal = run_config("propose", "weights.toml", "--test-network --weight 0=0 --weight 2=300").require()
    net.expect_range("L81", "days for which the approvals count", (proposal["expires_at_ms"] / 1000 - time.time()) / 86400, 6.9, 7.1)
    approve = lambda name: run_config("approve", "weights.toml", "--key-file", net.get_process_directory(name) / "node.key").status  # noqa: E731
    [approve(name) for name in list_nodes("root", range(6))]
    expect("L81", "a shard's key does not approve, 6 root seats do not suffice, and 7 do", [approve("shard-0-0"), run_config("submit", "weights.toml").status, approve("root-6"), run_config("submit", "weights.toml").status], [1, 1, 0, 0])
    time.sleep(2)
    counts = collections.Counter(Wallet(net, f"drawn-{index}")("create --network", old_file)["shard"] for index in range(40))
    expect("L84", f"40 new wallets avoid the closed shard and favor the heavy one ({dict(counts)})", [counts[0], counts[2] > 20, counts[1] > 0], [0, True, True])
    expect("L84", "the closed shard serves its members", payments.payer.send(address, 1)["status"], "settled")
    expect("L85~", "only zero weights are refused", run_config("propose", "zero.toml", "--test-network --weight 1=0 --weight 2=0").status, 1)


def check_fleet(net):
    net.inspect("fleet", "--output-dir fleet --executable", net.executable).require()
    units, files = list((net.root_directory / "fleet").rglob("*.service")), b"".join(path.read_bytes() for path in (net.root_directory / "fleet").rglob("*") if path.is_file())
    net.expect("L92~", "the units pass systemd-analyze, and no file has a key", [len(units) > 40, net.run_tool("systemd-analyze", "verify", *units[:6]).status, any(path.read_bytes().strip() in files for path in net.directory.glob("processes/*/*.key"))], [True, 0, False])
    shutil.copy(net.network_file, path := net.directory / "operators.toml")
    net("genesis init-operator --key-file sixth.key --name sixth --url http://127.0.0.1:22660").require()
    net("genesis add-operator --network", path, next(net.root_directory.glob("**/sixth.operator.toml"))).require(), net("genesis remove-operator --network", path, "gateway-0").require()
    names = [operator["name"] for operator in tomllib.loads(path.read_text())["operators"]]
    net.expect("L91", "adding and removing operators keeps the network id", [net("status --network", path)["network_id"], "sixth" in names, "gateway-0" in names], [net.network_id, True, False])
    net.run_tool(net.executable.with_name("shardnote-bench"), "network", "generate", "--dir", "bench", "--shards", 1).require()
    for configuration in (net.root_directory / "bench").glob("processes/*/config.toml"):
        configuration.write_text(configuration.read_text().replace("allow_benchmark_network = true", "allow_benchmark_network = false"))
    commands = {"wallet": "wallet --dir bench-wallet create --shard 0 --network bench/network.toml", "node": "node --config bench/processes/root-0/config.toml", "gateway": "gateway --config bench/processes/gateway-0/config.toml",
                "status": "status --network bench/network.toml", "audit": "audit --network bench/network.toml"}
    replies = dict(zip(commands, run_in_parallel(lambda command: net(command, timeout=25), commands.values())))
    net.expect("L17", "each program refuses a benchmark network without its flag", {name: "benchmark" in (reply["error"] or "") for name, reply in replies.items()}, dict.fromkeys(commands, True))


def check_devnet(net):
    status = net("devnet status --dir", net.directory)
    net.expect("L96", "devnet, status and audit print their documented keys", [{"name", "chain", "pid", "data_directory", "height", "state", "url"} <= set(status["nodes"][0]), {"name", "url", "version", "state", "is_ready", "is_safe_to_stop", "is_safe_to_wipe", "problems"} <= set(net.inspect("status", "--nodes")["nodes"][0]),
               {"ok", "supply", "clear_total", "transaction_count", "new_transaction_count", "covers_all_shards", "chains", "violations", "stale_chains", "recovery_records"} <= set(net.inspect("audit"))], [True] * 3)
    net.record_fault("SIGKILL shard-0-1, and SIGABRT shard-0-2"), net.stop_processes(["shard-0-1"], signal.SIGKILL), net.stop_processes(["shard-0-2"], signal.SIGABRT)
    net.expect("L95", "a crashed node restarts, and a killed one stays down", [wait_until(lambda: net.find_pid("shard-0-2"), 15), net.find_pid("shard-0-1")], [True, None])
    port = net.read_manifest()["gateway-0"]["port"]
    net("devnet down --dir", net.directory).require()
    with socket.create_server(("127.0.0.1", port)):
        reply = net("devnet up --dir", net.directory)
    net.expect("L95 L96", "up replaces a taken port, and resumes with all data", [reply["network_id"], f":{port}" in str(reply["gateways"]), Wallet(net, "worker").get_balance()], [net.network_id, False, "250.00"])
    net("devnet down --dir", net.directory)


def check_demo(net):
    reply = net.run_tool(net.executable, "demo", timeout=400)
    net.expect("L94 W30", "demo exits with 0, and shows a refund and an audit", [reply.status, [word in (reply.text + reply.stderr).lower() for word in ("refund", "audit")]], [0, [True, True]])


def run_guides(net):
    net.network_id = net("devnet up --epoch-ms 1000 --dir", net.directory).require()["network_id"]
    net.run_scenarios(check_member_guides, check_shop_guides, check_reserve, check_employer_guide, check_readme, check_fleet, thread_count=4)
    net.run_scenarios(check_fees, check_growth, check_devnet, check_demo, thread_count=1)


run_part(run_guides)
