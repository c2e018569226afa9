#!/usr/bin/env python3
"""W54: a light wallet's `payroll` prompt repays a refunded wage that another device has paid with `send` before the confirmation.

`--scan` uses a scan wallet, and `--control` makes the separate payment before the prompt opens. Both pass.
"""

import subprocess
import sys
import time

from support import EPOCH_SECONDS, log_step, require_condition, run_scenario


def check_separate_payment(client):
    client.create_funded_wallet("employer", "2000", *["--light"] * ("--scan" not in sys.argv))
    rows = [(name, client.create_wallet(name, shard)["address"], amount) for name, shard, amount in [("Ana", 0, "500.00"), ("Bo", 1, "300.00")]]
    payroll = ("payroll", client.write_file("january.csv", "Name,Address,Amount", rows), "--id", "2027-01")
    with client.pause_chain("shard-1"):
        time.sleep(13 * EPOCH_SECONDS)
        client.log_wallet("employer", *payroll, "--yes", "--allow-delay")
    for name in ("employer", "Bo"):
        client.wait_for_health(name)
    require_condition(client.require_wallet("employer", "balance")["unpaid_wages"], "no wage is refunded")
    client.require_wallet("employer", "backup", "--to", client.root_directory / "copy")

    def open_prompt():
        command = [client.executable, "wallet", "--dir", "employer", *payroll]
        prompt = subprocess.Popen(command, cwd=client.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        client.children.append(prompt)
        log_step(prompt.stdout.readline())
        time.sleep(3)
        return prompt

    prompt = None if "--control" in sys.argv else open_prompt()
    payment = client.require_wallet("copy", "send", "--to", rows[1][1], "--amount", "300.00", "--id", "bo-by-hand")
    require_condition(payment["status"] == "settled", f"payment={payment} is not settled")
    time.sleep(5 * EPOCH_SECONDS)
    log_step((prompt or open_prompt()).communicate("y\n", timeout=120)[0][-700:])
    time.sleep(3 * EPOCH_SECONDS)
    balance = client.require_wallet("Bo", "balance")["private"]
    log_step(f"the employee with a wage of 300.00 has balance={balance}")
    return balance == "300.00"


run_scenario(check_separate_payment)
