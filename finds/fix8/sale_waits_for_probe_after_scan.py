#!/usr/bin/env python3
"""HEAD-9, HEAD-10: with 2 of 5 operators silent, a light server's new sale waits for the operators' timeouts again after each payment of another device.

`--control` omits that payment.
"""

import sys
import time

from support import EPOCH_SECONDS, WalletServer, log_step, run_scenario


def check_sale_latency(client):
    client.create_funded_wallet("shop", "100", "--light")
    payee = client.create_wallet("payee", 1)["address"]
    client.require_wallet("shop", "sync")
    client.require_wallet("shop", "backup", "--to", client.root_directory / "phone")
    server = WalletServer(client, "shop")

    def measure_sale(key):
        start_time = time.time()
        server.require_call("POST", "/v1/requests", key, {"amount": "1.00", "new_sale": True})
        log_step(f"sale={key} seconds={time.time() - start_time:.2f}")
        return time.time() - start_time

    with client.pause_processes(["gateway-3", "gateway-4"]):
        measure_sale("first")
        measure_sale("second")
        durations = []
        for index in range(2):
            if "--control" not in sys.argv:
                client.require_wallet("phone", "send", "--to", payee, "--amount", 1, "--id", f"bill-{index}")
            durations += [measure_sale(f"order-{index}-{count}") for count in range(3)]
    return max(durations) < 6 * EPOCH_SECONDS


run_scenario(check_sale_latency)
