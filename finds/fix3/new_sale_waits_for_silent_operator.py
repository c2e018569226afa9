#!/usr/bin/env python3
"""Each `new_sale` of a light wallet's `serve` takes over 10 s while 1 of 4 gateways is silent. Before c615ca16 it took at most one epoch.

With `--control` no gateway is paused.
"""

import sys
import time

from support import WalletServer, log_step, run_scenario


def check_latency(client):
    client.create_wallet("shop", 0, "--light")
    client.require_wallet("shop", "sync")
    server, durations = WalletServer(client, "shop"), []
    with client.pause_processes([] if "--control" in sys.argv else ["gateway-2"]):
        for index in range(4):
            started_at = time.time()
            server.require_call("POST", "/v1/requests", f"sale-{index}", {"amount": "1", "new_sale": True})
            durations.append(round(time.time() - started_at, 2))
    log_step(f"durations={durations}")
    return max(durations[1:]) < 5


run_scenario(check_latency)
