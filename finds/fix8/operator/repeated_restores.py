"""Restores by 0.4.0 and then by this release, beside a surviving gateway, a following audit and a following backup."""

import os
import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Devnet, get_executable, list_nodes, log_step, require_condition, run_scenario, wait_until
from restore_steps import *
from support import read_height, restart_servers, start_servers

SURVIVOR = "gateway-1"


def run_test(devnet: Devnet) -> bool:
    new, old = devnet.executable, get_executable("SHARDNOTE_OLD_BIN")
    devnet.executable = old
    start_devnet(devnet, 1, 2)
    nodes = list_names(devnet)[0]
    urls = [f"http://127.0.0.1:{devnet.read_manifest()[name]['port']}" for name in ("gateway-0", SURVIVOR)]
    wallets = {name: devnet.create_wallet(name, 0) for name in ("shop", "customer")}
    devnet.fund_address(wallets["customer"]["address"], "1000")
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup-a")
    problems = []

    def restore_wallet(name: str, label: str, *options: object) -> str:
        result = devnet.run_wallet(f"{name}-{label}", "restore", "--network", devnet.network_file, "--shard", 0, *options, stdin=wallets[name]["mnemonic"])
        if result.exit_status:
            log_step(f"restore {name}-{label}: {result.reply}")
        return f"{name}-{label}"

    def read_balance(name: str, *options: object) -> dict:
        reply = devnet.run_wallet(name, "balance", *options).reply
        log_step(f"{name} {options}: { {key: str(reply[key])[:200] for key in ('private', 'stale', 'error_code', 'error') if key in reply} }")
        return reply

    def pay_shop(label: str, amount: int) -> None:
        result = devnet.run_wallet(restore_wallet("customer", label), "send", "--to", wallets["shop"]["address"], "--amount", amount)
        log_step(f"pay {label}: {result.reply.get('status') or result.reply}")
        require_condition(result.exit_status == 0, "send has failed")
        read_balance(restore_wallet("shop", label))

    def restore_beside_survivor(directory: str, label: str) -> None:
        delete_disks(devnet, [SURVIVOR])
        restore_nodes(devnet, directory)
        result = recover_network(devnet, f"proposals-{label}")
        require_condition(result.reply.get("is_complete"), f"recovery network failed: {result}")
        log_step(f"restored {label}: {[(r['chain'], r['base_height'], r['first_view']) for r in result.reply['records']]}")
        start_servers(devnet, [SURVIVOR, "gateway-0"])
        devnet.wait_until_ready(["gateway-0"])

    def check_wallets(label: str, expected: str, undone: list[str]) -> None:
        for name in undone:
            if read_balance(name).get("error_code") != "history_conflict":
                problems.append(f"{label}: {name} has no conflict")
        for index, options in enumerate([["--gateway", urls[1]], [], []]):
            reply = read_balance(restore_wallet("shop", f"{label}-{index}", *options), *options)
            if (reply.get("private"), reply.get("stale")) != (expected, False):
                problems.append(f"{label}: {options} {reply}")
        log_step(f"survivor={devnet.fetch_page(SURVIVOR, '/ready')} audit={devnet.fetch_url_audit()}")

    devnet.require_wallet("customer", "send", "--to", wallets["shop"]["address"], "--amount", 5)
    read_balance("shop")
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup-b")
    restore_beside_survivor("backup-a", "old")
    pay_shop("old", 7)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup-c")
    wait_until(lambda: new.with_name("ready").exists(), 900)
    devnet.executable = new
    from harness import fetch_url
    audit_port = int(os.environ["BASE_PORT"]) + 150
    devnet.fetch_url_audit = lambda: fetch_url(f"http://127.0.0.1:{audit_port}/ready")
    spawn_command(devnet, "audit.log", "audit", "--network", devnet.network_file, "--follow", "--state-dir", "audit", "--listen", f"127.0.0.1:{audit_port}")
    shutil.copytree(devnet.root_directory / "backup-c", devnet.root_directory / "follow")
    start_backup(devnet, "follow")
    time.sleep(6)
    for label, directory, expected, undone in [("one", "backup-a", "0.00", ["shop-old"]), ("two", "backup-c", "7.00", ["shop-one"]), ("three", "backup-b", "5.00", ["shop-two"])]:
        restore_beside_survivor(directory, label)
        check_wallets(label, expected, undone)
        pay_shop(label, 100)
        report = verify_backup(devnet, "follow").reply
        log_step(f"follow: ok={report.get('ok')} age_ms={report.get('age_ms')} {report.get('problems')} {report.get('error')}")
        if not report.get("ok") or report["age_ms"] > 40_000:
            problems.append(f"{label}: backup={report}")
    shutil.copytree(devnet.root_directory / "follow", devnet.root_directory / "copy", ignore=shutil.ignore_patterns("tmp", "backup.lock"))
    restore_beside_survivor("copy", "four")
    read_balance(restore_wallet("shop", "four"))
    audit = devnet.inspect_network("audit")
    log_step(f"audit={audit.exit_status} {audit.reply.get('violations')} status={devnet.inspect_network('status').reply.get('summary')} follow={devnet.fetch_url_audit()}")
    for name in ("audit.log", "follow.log"):
        print("\n".join(line[:250] for line in (devnet.root_directory / name).read_text().splitlines()[-8:]))
    log_step(f"problems={problems}")
    return not problems and audit.exit_status == 0


run_scenario(run_test)
