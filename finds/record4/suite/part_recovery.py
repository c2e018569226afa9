"""A recovery record, backups, a restore of the whole network, and the continuous audit."""

import hashlib
import re
import shutil
import signal
import time

from recorder import Payments, fetch_url, list_nodes, run_in_parallel, run_part, wait_until

SHARD, state = list_nodes("shard-0"), {}


def list_key_files(net, names):
    return [net.get_process_directory(name) / "node.key" for name in names]


def start_backup(net):
    state["backup"] = net.start_command("backup --to backup --follow --listen 127.0.0.1:22400 --snapshot-interval-seconds 20 --network", net.network_file)


def read_metric(port, pattern):
    match = re.search(rf"^{pattern}\S* (\S+)", fetch_url(f"http://127.0.0.1:{port}/metrics")[1], re.M)
    return match and float(match[1])


def check_recovery(net):
    expect, payments = net.expect, state["payments"]
    payments.expect_payment("L66", "a payment precedes the loss")
    net.kill(SHARD), net.wipe(SHARD[:4], logs=True), net.kill(["gateway-1"]), net.restart(SHARD, waits=False)
    reply = payments.payer.send(payments.payee, 1, "--wait saved --allow-delay --timeout 8 --id", f"p{payments.count + 1}")
    expect("L65", "with 6 intact logs the chain stops, and logs START-1", [reply["status"] in ("saved", "settled"), wait_until(lambda: "START-1: not voting" in net.read_log(SHARD[5]), 35)], [False, True])
    run_step = lambda step, *arguments: net.inspect(f"recovery {step}", *arguments)  # noqa: E731
    proposal = run_step("propose", "--chain shard-0 first.bin").require()
    keys = list_key_files(net, SHARD)
    expect("L68", "the proposal lists both causes, and signing needs both", [[cause in proposal.text.replace("_", "-") for cause in ("silent", "lost-log")], [run_step("sign", "--key-file", keys[9], *option, "first.bin").status for option in ([], ["--accept-unknown lost-log"], ["--accept-unknown silent"])]], [[True, True], [1, 1, 1]])
    sign = lambda key, name: run_step("sign", "--accept-unknown lost-log,silent --key-file", key, name).require()  # noqa: E731
    [sign(key, "first.bin") for key in keys[4:]]
    expect("L65", "6 signatures apply nothing", run_step("apply", "first.bin").status, 1)
    run_step("propose", "--chain shard-0 second.bin").require()
    [sign(key, "second.bin") for key in [*keys[3:], keys[3]]]
    expect("L70~", "signatures alone restart nothing", net.get_page(SHARD[5], "/ready")[0], 503)
    expect("L69 L65", "a later proposal is applied, also twice", [run_step("apply", "second.bin").status for _ in range(2)], [0, 0])
    net.restart(list(net.ports)), net.wait_until_healthy(40)
    reply = payments.payer.send(payments.payee, 1, "--allow-delay --id", f"p{payments.count + 1}")
    payments.expect_payment("L66 L72", "the old wallets continue, with every saved payment")
    audit = net.inspect("audit")
    expect("L69 L67~ L3", "the audit passes, and lists one record", [audit["ok"], len(audit["recovery_records"])], [True, 1])
    expect("L105", "the continuous audit has followed the record", [wait_until(lambda: not net.inspect("status", "--audit http://127.0.0.1:22402")["audits"][0].get("error") and "audit_" not in net.inspect("status", "--audit http://127.0.0.1:22402").text, 20), state["audit"].process.poll()], [True, None])
    state["audit"].stop(signal.SIGTERM)
    payments.expect_payment("L105", "a payment follows the audit's stop")
    expect("L105", "the audit resumes, and verifies only the new transaction", net.inspect("audit", "--state-dir audit").select("ok new_transaction_count"), [True, 1])
    until = int(time.time() * 1000)
    parts = [net.inspect("audit", "--until-ms", until, *option) for option in ([], ["--shard 0"], ["--shard 1"])]
    expect("L106~", "audits by shard together verify every transaction", parts[1]["transaction_count"] + parts[2]["transaction_count"], parts[0]["transaction_count"])


def hash_increments(net):
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in (net.root_directory / "backup/increments").rglob("*") if path.is_file()}


def check_restore(net):
    expect, payments = net.expect, state["payments"]
    hashes = hash_increments(net)
    state["backup"].stop(), payments.expect_payment("L75", "a payment follows the backup's kill"), start_backup(net)
    time.sleep(10)
    report = net("backup verify --from backup")
    expect("L75 L76 L96", "after a kill and a record the backup verifies, and no increment has changed", [report["ok"], hashes.items() <= hash_increments(net).items(), len(hash_increments(net)) > len(hashes), {"increment", "restore_time_ms", "age_ms", "chains", "problems"} <= set(report)], [True] * 4)
    net.expect_range("L77 L75", "shardnote_backup_age_seconds", read_metric(22400, "shardnote_backup_age_seconds"), 0, 10)
    bystander, sent = payments.payer.restore("bystander"), []
    for index in range(7):
        payer, payee = (payments.payer, payments.payee) if index % 2 == 0 else (payments.payee, payments.payer)
        sent.append((payer, payee, f"s{index}", payer.send(payee, "0.10", "--id", f"s{index}", "--memo", f"s{index}").require().end))
        time.sleep(1)
    state["backup"].stop()
    stopped_at = time.time()
    payments.payer.send(payments.payee, "0.10", "--id lost --memo lost").require(), payments.payee.get_balance()
    nodes, gateways = [name for name in net.ports if not name.startswith("gateway")], net.list_names("gateway")
    net.kill(list(net.ports)), net.wipe(list(net.ports), logs=True)
    shutil.copytree(net.root_directory / "backup", net.root_directory / "copy", ignore=shutil.ignore_patterns("tmp", "backup.lock"))
    report = net("backup verify --from copy").require()
    paths = sorted(path for path in (net.root_directory / "copy/increments").rglob("*") if path.is_file())
    contents, configuration = paths[-2].read_bytes(), net.get_process_directory("root-0") / "config.toml"
    paths[-2].write_bytes(bytes(byte ^ (index % 97 == 96) for index, byte in enumerate(contents)))
    expect("L77 L80", "a damaged increment fails the verification and the restore, and an earlier increment verifies", [net("backup verify --from copy").status, net("restore --from copy --config", configuration).status, net("backup verify --from copy --increment", report["increment"] - 2).status], [1, 1, 0])
    paths[-2].unlink()
    expect("L77", "a missing increment fails the verification", net("backup verify --from copy").status, 1)
    paths[-2].write_bytes(contents), net.wipe(["root-0"])
    for group in (nodes[index:index + 5] for index in range(0, len(nodes), 5)):
        run_in_parallel(lambda name: net("restore --from copy --config", net.get_process_directory(name) / "config.toml").require(), group)
    net.restart(nodes, waits=False), wait_until(lambda: all(net.get_page(name, "/health")[0] == 200 for name in nodes), 60)
    turns = []
    while len(turns) < 12 and not (turns and turns[-1]["is_complete"]):
        keys = list_key_files(net, [name for name in nodes if int(name[-1]) % 4 == len(turns) % 4])
        turns.append(net.inspect("recovery network", "--proposals proposals --accept-unknown lost-log,silent --key-file", *keys))
    expect("L71 L79", "4 operators recover all chains within two turns each", [turns[-1]["is_complete"], len(turns) <= 8], [True, True])
    net.restart(list(net.ports)), start_backup(net), net.wait_until_healthy(30)
    copies = {wallet: wallet.restore("restored") for wallet in (payments.payer, payments.payee)}
    statuses = {memo: [[entry["status"] for entry in copies[wallet].list_payments(memo=memo)] for wallet in (payer, payee)] for payer, payee, memo, _ in [*sent, (payments.payer, payments.payee, "lost", 0)]}
    net.expect_range("L74", "seconds from the restore point to the backup's end", stopped_at - report["restore_time_ms"] / 1000, 0, 10)
    expect("L74 L78 L76", "a copy of the backup keeps each payment before its restore point", [statuses[memo] for *_, memo, end in sent if end < report["restore_time_ms"] / 1000], [[["settled"]] * 2] * max(1, sum(end < report["restore_time_ms"] / 1000 for *_, end in sent)))
    expect("L78 L67", "each later payment stands or is undone on both sides", [all(payer == payee for payer, payee in statuses.values()), statuses["lost"]], [True, [[], []]])
    expect("W18 L72", "wallets that have read an undone block give no answers, and another needs no step", [payments.payer("balance").result, payments.payee("history").result, payments.payer.send(payments.payee, 1, "--id x").result, bystander.get_balance()], ["history_conflict"] * 3 + [copies[payments.payer].get_balance()])
    for payer, payee, memo, _ in [*sent, (payments.payer, payments.payee, "lost", 0)]:
        copies[payer].send(payee, "0.10", "--id", memo, "--memo", memo).require()
    expect("W1 L78", "repeating all ids pays each once", [len(copies[wallet].list_payments("incoming", amount="0.10")) for wallet in (payments.payee, payments.payer)], [5, 3])
    expect("L3 L67 L103", "the audit passes after the restore", net.inspect("audit").select("ok supply"), [True, "10000000000.00"])
    later = net("backup verify --from backup")
    expect("L75", "the backup continues with the restored network", [later["ok"], later["age_ms"] < 15000], [True, True])


def run_recovery(net):
    net.start_network("--gateways", 2)
    state["payments"] = Payments(net, 2)
    start_backup(net)
    state["audit"] = net.start_command("audit --follow --state-dir audit --listen 127.0.0.1:22402 --network", net.network_file)
    net.run_scenarios(check_recovery, check_restore, thread_count=1)


run_part(run_recovery)
