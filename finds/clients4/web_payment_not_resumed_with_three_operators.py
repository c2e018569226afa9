#!/usr/bin/env python3
"""W126, W114: with 3 operators running, the web wallet does not continue a confirmed payment after a reload. `--control` stops only one of 5."""

import signal
import sys

from browser import open_browser
from support import require_condition, run_scenario, wait_until


def check_resumption(client):
    mnemonic = client.create_funded_wallet("member", "50", "--light")["mnemonic"]
    client.create_wallet("shop", 1)
    invoices = [client.require_wallet("shop", "request", "--amount", amount)["uri"] for amount in (5, 7)]
    names = ["gateway-4"] if "--control" in sys.argv else ["gateway-3", "gateway-4"]
    with open_browser(client) as browser:
        browser.restore_wallet(mnemonic)
        client.stop_processes(names, signal.SIGKILL)
        try:
            browser.open_route(f"pay/{invoices[0]}")
            browser.click_control("Pay 5.01")
            browser.page.get_by_role("heading", name="Pending").wait_for()
            browser.page.reload()
            require_condition(not wait_until(lambda: client.require_wallet("shop", "balance")["private"] != "0.00", 4), "the reload was too late")
            browser.unlock_wallet()
            is_paid = wait_until(lambda: client.require_wallet("shop", "balance")["private"] == "5.00", 60)
            browser.log_screen()
            # Paying itself works.
            browser.open_route(f"pay/{invoices[1]}")
            browser.click_control("Pay 7.01")
            browser.page.get_by_role("heading", name="Settled").wait_for()
            client.log_wallet("shop", "balance", keys=["private"])
            return is_paid
        finally:
            client.start_processes(names)


run_scenario(check_resumption)
