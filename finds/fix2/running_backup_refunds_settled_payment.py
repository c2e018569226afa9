"""A `backup --follow` that outlives the network moves a settled payment without its seal into the restore point.

Every node and gateway is killed right after a payment has settled, whose block the last increment has and whose seal it
lacks. The backup keeps running for 4 epochs, as it does at its own site. The network is restored from the newest increment.
The script pauses 4 root nodes until the next increment (at most 4 s), only to hit that window.
Control: a copy of the backup from the time of the loss, whose restore point is before that payment.
Passes if the restore keeps or undoes the payment, and fails if it refunds it.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import time

import restore_steps as steps  # isort: skip
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until


def send_payment(devnet: Devnet, address: str, payment_id: str) -> tuple[int, bool]:
    """Returns the payment's height, and whether the newest increment was written between its block and its seal."""
    command = [devnet.executable, "--json", "wallet", "--dir", devnet.root_directory / "payer", "send", "--to", address, "--amount", "1", "--id", payment_id]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    pids = [devnet.find_pid(name) for name in list_nodes("root", range(4))]

    def count_increments() -> int:
        return len(list((devnet.root_directory / "backup" / "increments").glob("*/*")))

    try:
        for line in process.stderr:
            if "Submitted" in line:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
            if match := re.search(r"Saved in block (\d+)", line):
                height, increment_count = int(match[1]), count_increments()
                wait_until(lambda: count_increments() > increment_count, 4)
                increment_count = count_increments()
                break
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    require_condition(json.loads(process.communicate()[0]).get("status") == "settled", "a payment has failed")
    return height, count_increments() == increment_count


def run_restore(devnet: Devnet) -> bool:
    steps.start_devnet(devnet, shard_count=2)
    root, backup = devnet.root_directory, steps.start_backup(devnet)
    payer, payee = devnet.create_wallet("payer", 0), devnet.create_wallet("payee", 1)
    devnet.fund_address(payer["address"], "100")
    for index in range(5):
        height, is_selected = send_payment(devnet, payee["address"], f"wage-{index}")
        if is_selected:
            break
    require_condition(is_selected, "no increment was written between a payment's block and its seal")
    devnet.stop_processes(steps.list_names(devnet)[1], signal.SIGKILL)
    shutil.copytree(root / "backup", root / "control", ignore=shutil.ignore_patterns("tmp"))
    steps.delete_disks(devnet)
    time.sleep(4 * steps.EPOCH_MS / 1000 + 3)
    steps.stop_command(backup)
    shutil.copytree(root / "control", root / "merged")
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "merged", "--from", "control")
    log_step(f"wage-{index} has settled with height={height}")
    reports = {directory: steps.verify_backup(devnet, directory).reply for directory in ["control", "backup", "merged"]}
    for directory, report in reports.items():
        log_step(f"{directory}: ok={report['ok']} increment={report['increment']} {steps.get_heights(report)} unsealed_blocks={report['unsealed_blocks']}")
    require_condition(not reports["control"]["unsealed_blocks"], "the control has failed")
    steps.restore_network(devnet)
    time.sleep(5 * steps.EPOCH_MS / 1000)
    devnet.require_wallet("new-payer", "restore", "--network", devnet.network_file, stdin=payer["mnemonic"])
    status = devnet.run_wallet("new-payer", "payment", "--id", f"wage-{index}").reply.get("status")
    log_step(f"after the restore, wage-{index} has status={status}")
    return status != "refunded"


run_scenario(run_restore)
