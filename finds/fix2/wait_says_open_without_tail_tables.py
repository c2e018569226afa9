#!/usr/bin/env python3
"""LIGHT-8: a wait that has read no tail table for 20 epochs returns `open` for a settled payment, instead of `stale`.

The root is down, so a same-shard payment is only in tail tables. The ingest processes of 2 operators
then stop, so no group of 4 can answer those tables. The other entry gateways still send checkpoints.
Controls: the same ingest outage while the root runs (the wait fails), and the root's outage alone (it shows `paid`).
"""

import sys

sys.dont_write_bytecode = True
import time  # noqa: E402

from harness import Devnet, run_scenario  # noqa: E402
from support import Wait, create_wallet, kill_processes, list_gateways, list_nodes, log_step, require_condition, start_network  # noqa: E402

WALLET_COUNT = 4
WAIT_SECONDS = 27


def run_waits(devnet: Devnet, stopped_names: list[str]) -> list[str]:
    """Returns the status or the error code of each wait whose payment has settled 12 s before its end."""
    waits = [Wait(devnet, f"w{index}", WAIT_SECONDS) for index in range(WALLET_COUNT)]
    uris = [wait.read_uri() for wait in waits]
    time.sleep(1)
    kill_processes(devnet, stopped_names)
    paid_waits = []
    for wait, uri in zip(waits, uris):
        status = devnet.require_wallet("p0", "send", "--to", uri, "--wait", "saved", "--gateway", get_last_url(devnet))["status"]
        age = time.time() - wait.started_at
        log_step(f"wallet={wait.wallet} payment_status={status} age={age:.1f}")
        paid_waits += [wait] * (status == "settled" and age < WAIT_SECONDS - 12)
    replies = {wait: wait.read_result() for wait in waits}
    devnet.start_processes(stopped_names)
    time.sleep(4)
    require_condition(paid_waits, "no payment has settled in time")
    return [replies[wait].get("error_code") or replies[wait]["status"] for wait in paid_waits]


def get_last_url(devnet: Devnet) -> str:
    return f"http://127.0.0.1:{devnet.read_manifest()['gateway-4-serving-0']['port']}"


def check_waits(devnet: Devnet) -> bool:
    ingest_names = list_gateways(devnet, "ingest")[:2]
    results = run_waits(devnet, list_nodes("root") + ingest_names)
    log_step(f"without the root and 2 ingest processes: {results}")
    control = run_waits(devnet, ingest_names)
    log_step(f"control without 2 ingest processes: {control}")
    require_condition("open" not in control, "the control with a running root says open")
    control = run_waits(devnet, list_nodes("root"))
    log_step(f"control without the root: {control}")
    require_condition(set(control) == {"paid"}, "the control with all operators has missed a payment")
    return "open" not in results


def run_test(devnet: Devnet) -> bool:
    start_network(devnet, "--shards", 1, "--serving-processes", 2, "--sync-processes", 2, "--ingest-copies", 1)
    devnet.fund_address(create_wallet(devnet, "p0", 0)["address"], "50")
    for index in range(WALLET_COUNT):
        create_wallet(devnet, f"w{index}", 0, "--light")
    return check_waits(devnet)


if __name__ == "__main__":
    run_scenario(run_test)
