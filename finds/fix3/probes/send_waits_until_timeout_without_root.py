#!/usr/bin/env python3
"""While the root is down, every same-shard `send` of a scan wallet lasts until its timeout if the gateways missed the root's last block.

The gateways are down for 3 epochs before the root stops, and then restart. With `--control` they restart after the root has stopped.
"""

import signal
import sys
import time

from support import EPOCH_SECONDS, list_nodes, log_step, run_scenario

TIMEOUT_SECONDS = 40


def check_duration(client):
    payee = client.create_wallet("payee", 0)["address"]
    client.create_funded_wallet("payer", "100")
    client.require_wallet("payer", "sync")
    gateways, root_nodes = list_nodes("gateway", range(4)), list_nodes("root")
    for names in (root_nodes, gateways) if "--control" in sys.argv else (gateways, root_nodes):
        client.stop_processes(names, signal.SIGKILL)
        time.sleep(3 * EPOCH_SECONDS)
    durations = []
    try:
        for name in gateways:
            client.spawn_server("gateway", name)
        time.sleep(4 * EPOCH_SECONDS)
        for amount in (1, 2):
            started_at = time.time()
            client.log_wallet("payer", "send", "--to", payee, "--amount", amount, "--timeout", TIMEOUT_SECONDS)
            durations.append(round(time.time() - started_at, 1))
    finally:
        for child in client.children:
            child.kill()
            child.wait()
        client.start_processes(root_nodes)
        client.start_processes(gateways)
    log_step(f"durations={durations}")
    return max(durations) < TIMEOUT_SECONDS


run_scenario(check_duration)
