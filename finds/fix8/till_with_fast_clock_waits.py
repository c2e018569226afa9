#!/usr/bin/env python3
"""W65: a till server whose clock is 60 s ahead delays each invoice by 2 epochs, and refuses it just after losing its gateways. It needs `cc`.

`--control` uses the correct time.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from support import EPOCH_SECONDS, WalletServer, log_step, run_scenario


def check_invoices(client):
    library = client.root_directory / "clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_offset.c")], check=True)
    client.create_funded_wallet("shop", "5")
    client.require_wallet("till", "import-till-key", "--network", client.network_file, stdin=client.require_wallet("shop", "till", "add", "front")["till_key"])
    os.environ.update(LD_PRELOAD=str(library), CLOCK_OFFSET_SECONDS="0" if "--control" in sys.argv else "60")
    server = WalletServer(client, "till")
    del os.environ["LD_PRELOAD"]

    def check_invoice(order_id):
        start_time = time.time()
        status = server.send_request("POST", "/v1/requests", order_id, {"amount": "1.00"})[0]
        log_step(f"order_id={order_id} status={status} seconds={time.time() - start_time:.2f}")
        return status == 200 and time.time() - start_time < 1.5 * EPOCH_SECONDS

    results = [check_invoice("first"), check_invoice("second")]
    with client.pause_processes([f"gateway-{index}" for index in range(5)]):
        results.append(check_invoice("without-gateways"))
    return all(results)


run_scenario(check_invoices)
