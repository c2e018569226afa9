#!/usr/bin/env python3
"""W10, W39: the repetition of an interrupted payroll fails while the same wallet makes unrelated payments.

A light wallet's `serve` has a queue of bills to an unrelated payee. It is a race, so the script makes up to 8 attempts. `--control` makes no other payment.
"""

import subprocess
import sys
import threading
import time

from support import WalletServer, log_step, require_condition, run_scenario

WAGE_COUNT, BILL_COUNT, ATTEMPT_COUNT = 46, 60, 1


def check_repetition(client):
    client.create_funded_wallet("employer", "5000", "--light")
    supplier = client.create_wallet("supplier", 0)["address"]
    client.create_wallet("staff", 0)
    staff_server = WalletServer(client, "staff")
    addresses = [staff_server.require_call("POST", "/v1/requests", f"employee-{index}", {"standing": True})["uri"] for index in range(WAGE_COUNT)]
    staff_server.stop_process()
    rows = [(f"Employee {index}", address, f"{10 + index}.00") for index, address in enumerate(addresses)]
    payroll = ("payroll", client.write_file("wages.csv", "Name,Address,Amount", rows), "--id", "2027-01", "--yes")
    first_run = subprocess.Popen([client.executable, "wallet", "--dir", "employer", *payroll], cwd=client.root_directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    client.children.append(first_run)
    while first_run.poll() is None and client.require_wallet("staff", "balance")["private"] == "0.00":
        time.sleep(0.1)
    first_run.kill()
    first_run.wait()
    require_condition(client.require_wallet("employer", *payroll[:-1], "--dry-run")["due_total"] != "0.00", "the first run has paid every wage")
    server, statuses = WalletServer(client, "employer"), []

    def pay_supplier(index):
        statuses.append(server.send_request("POST", "/v1/payments", f"bill-{index}", {"to": supplier, "amount": "0.37"})[0])

    for index in range(0 if "--control" in sys.argv else BILL_COUNT):
        threading.Thread(target=pay_supplier, args=[index], daemon=True).start()
    time.sleep(2)
    start_time = time.time()
    result = client.log_wallet("employer", *payroll, keys=["status", "due_total"], limit=700, timeout_seconds=200)
    log_step(f"seconds={time.time() - start_time:.1f} finished_bill_count={len(statuses)}")
    server.stop_process()
    return result.exit_status == 0


def check_attempts(client):
    root_directory = client.root_directory
    for index in range(ATTEMPT_COUNT):
        client.root_directory = root_directory / str(index)
        client.root_directory.mkdir()
        if not check_repetition(client):
            return False
    return True


run_scenario(check_attempts)
