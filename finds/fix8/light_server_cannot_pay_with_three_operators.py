#!/usr/bin/env python3
"""W114: a light wallet's `serve` that starts with 3 operators running refuses every payment, although `send` in its directory pays.

`--control` starts the server before the operators stop.
"""

import os
import signal
import subprocess
import sys
import time

from support import TOKEN, WalletServer, find_free_port, require_condition, run_scenario, wait_until


def check_server(client):
    client.create_funded_wallet("store", "50", "--light")
    payee = client.create_wallet("payee", 1)["address"]
    client.require_wallet("store", "sync")
    server = WalletServer(client, "store") if "--control" in sys.argv else None
    names = ["gateway-3", "gateway-4"]
    client.stop_processes(names, signal.SIGKILL)
    try:
        if not server:
            server = WalletServer.__new__(WalletServer)
            server.port = find_free_port()
            command = [client.executable, "wallet", "--dir", client.root_directory / "store", "serve", "--listen", f"127.0.0.1:{server.port}"]
            client.children.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, env=os.environ | {"SHARDNOTE_API_TOKEN": TOKEN}))
        time.sleep(5)
        require_condition(client.log_wallet("store", "send", "--to", payee, "--amount", 1, "--id", "command").exit_status == 0, "`send` has failed")
        body = {"to": payee, "amount": "1.00"}
        is_paid = wait_until(lambda: server.send_request("POST", "/v1/payments", "api", body)[0] == 200, 45)
        server.log_request("POST", "/v1/payments", "api", body)
        return is_paid
    finally:
        client.start_processes(names)


run_scenario(check_server)
