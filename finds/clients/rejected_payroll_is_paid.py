#!/usr/bin/env python3
"""`serve` pays a payroll's refunded wage again after its approval was rejected.

The zone is paused for 13 epochs while the wage is in transit, and the approver rejects the payroll. The client repeats its request, as
the guide says. With `--control` it repeats it only after the refund.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import EPOCH_SECONDS, WalletServer, log_step, require_condition, run_scenario, wait_until

ROUND_COUNT = 1 if "--control" in sys.argv else 4


def run_round(client, server, approver, address, key):
    body = {"payments": [{"to": address, "amount": "500.00", "memo": key}]}
    body["approve"] = server.require_call("POST", "/v1/payrolls", key, body | {"dry_run": True})["plan_digest"]

    is_refunded = threading.Event()

    def post_payroll():
        return server.send_request("POST", "/v1/payrolls?wait=saved", key, body)

    def repeat_while_saved():
        for request_count in itertools.count(1):
            status, reply = post_payroll()
            statuses = [row["status"] for row in reply.get("payments", [])]
            if statuses != ["saved"] or is_refunded.is_set():
                return {"request_count": request_count, "status": status, "error_code": reply.get("error_code"), "wages": statuses}

    def list_attempts():
        return [entry["status"] for entry in server.require_call("GET", "/v1/payments")["payments"] if entry["id"] == key]

    approval_id = post_payroll()[1]["approval_id"]
    server.require_call("POST", f"/v1/approvals/{approval_id}/approve", token=approver)
    with client.pause_chain("zone-0"):
        status, reply = post_payroll()
        require_condition(status == 200 and reply["payments"][0]["status"] == "saved", f"the wage is not in transit: {reply}")
        decision = server.require_call("POST", f"/v1/approvals/{approval_id}/reject", token=approver)
        log_step(f"{key}: the wage is saved, and the approval has status={decision['status']}")
        repetition = None if "--control" in sys.argv else ThreadPoolExecutor(1).submit(repeat_while_saved)
        time.sleep(13 * EPOCH_SECONDS)
    require_condition(wait_until(lambda: "refunded" in list_attempts(), 20 * EPOCH_SECONDS), "the wage is not refunded")
    is_refunded.set()
    if repetition:
        log_step(f"{key}: the repetitions end with {repetition.result()}")
    client.wait_for_health("employee")
    log_step(f"{key}: a further request gets {post_payroll()[1].get('error_code')}")
    time.sleep(3 * EPOCH_SECONDS)
    statuses = list_attempts()
    balance = client.require_wallet("employee", "balance")["private"]
    log_step(f"{key}: attempts={statuses} employee_balance={balance}")
    return statuses == ["refunded"]


def check_rejection(client):
    client.create_funded_wallet("employer", "5000")
    address = client.create_wallet("employee", 1)["address"]
    approver = client.require_wallet("employer", "token", "create", "treasurer", "--scope", "approve,read")["token"]
    server = WalletServer(client, "employer", "--approval-above", "50")
    return all(run_round(client, server, approver, address, f"run-{index}") for index in range(ROUND_COUNT))


run_scenario(check_rejection)
