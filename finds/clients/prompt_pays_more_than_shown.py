#!/usr/bin/env python3
"""`payroll` pays more than the "To pay" line that its user has confirmed.

A wage is in transit in an outage of the zone. The user appends a row, and the first wage is refunded while the prompt is open. With
`--control` the prompt opens after the refund.
"""

import re
import subprocess
import sys
import time

from support import EPOCH_SECONDS, log_step, require_condition, run_scenario

HEADER = "Name,Address,Amount"


def open_prompt(client):
    """Returns the process, and the total that it has shown."""
    command = [client.executable, "wallet", "--dir", "employer", "payroll", "wages.csv", "--id", "2027-01"]
    process = subprocess.Popen(command, cwd=client.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    client.children.append(process)
    line = next(line for line in process.stdout if line.startswith("To pay:"))
    log_step(line.strip())
    return process, float(re.search(r"total ([0-9.]+)", line)[1])


def check_prompt(client):
    client.create_funded_wallet("employer", "5000")
    rows = [("Ana", client.create_wallet("ana", 1)["address"], "500.00"), ("Bo", client.create_wallet("bo", 0)["address"], "10.00")]
    client.write_file("wages.csv", HEADER, rows[:1])
    with client.pause_chain("zone-0"):
        client.require_wallet("employer", "payroll", "wages.csv", "--id", "2027-01", "--yes", "--wait", "saved", "--allow-delay")
        client.write_file("wages.csv", HEADER, rows)
        prompt = None if "--control" in sys.argv else open_prompt(client)
        time.sleep(13 * EPOCH_SECONDS)
    for name in ("employer", "ana"):
        client.wait_for_health(name)
    require_condition(client.require_wallet("employer", "balance")["unpaid_wages"], "the wage is not refunded")
    process, shown_total = prompt or open_prompt(client)
    process.communicate("y\n", timeout=120)
    paid_total = sum(float(client.require_wallet(name, "balance")["private"]) for name in ("ana", "bo"))
    log_step(f"shown_total={shown_total} paid_total={paid_total}")
    return paid_total <= shown_total


run_scenario(check_prompt)
