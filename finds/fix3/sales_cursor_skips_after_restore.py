#!/usr/bin/env python3
"""`GET /v1/sales?after=` of a restored light shop omits sales that its client has never been given.

The client reads the first sale and keeps its receipt as the cursor. Further sales arrive, and the shop is restored from its mnemonic.
With `--control` the shop is a scan wallet.
"""

import sys

from support import WalletServer, log_step, run_scenario


def check_cursor(client):
    client.create_funded_wallet("customer", "100")
    shop = client.create_wallet("shop", 0, *(() if "--control" in sys.argv else ("--light",)))
    requests = [client.require_wallet("shop", "request", "--amount", amount)["uri"] for amount in (1, 2, 3)]
    requests.append(client.require_wallet("shop", "request", "--standing", "--amount", 4)["uri"])
    for index in (2, 1, 3, 0):
        client.require_wallet("customer", "send", "--to", requests[index], "--wait", "saved")
    client.wait_for_health("customer")
    client.require_wallet("restored", "restore", "--network", client.network_file, stdin=shop["mnemonic"])
    pages = {}
    for name in ("shop", "restored"):
        server = WalletServer(client, name)
        sales = server.require_call("GET", "/v1/sales")["sales"]
        cursor = next(sale["receipt"] for sale in sales if sale["amount"] == "3.00")
        pages[name] = sorted(sale["amount"] for sale in server.require_call("GET", f"/v1/sales?after={cursor}")["sales"])
        log_step(f"{name}: order={[sale['amount'] for sale in sales]} after_first_sale={pages[name]}")
        server.stop_process()
    return all(page == ["1.00", "2.00", "4.00"] for page in pages.values())


run_scenario(check_cursor)
