#!/usr/bin/env python3
"""W91, claims.md#limits: with 3 operators running, a scan wallet can neither redeem nor reclaim a claim code. `--control` stops only one of 5."""

import signal
import sys

from support import run_scenario


def check_claims(client):
    client.create_funded_wallet("issuer", "50")
    client.create_wallet("member", 1)
    client.require_wallet("issuer", "claims", "fund", client.write_file("claims.csv", "reference,amount", [("M1", "2.00"), ("M2", "2.00")]), "--total", 4)
    link = client.require_wallet("issuer", "claims", "show", "M1")["link"]
    names = ["gateway-4"] if "--control" in sys.argv else ["gateway-3", "gateway-4"]
    client.stop_processes(names, signal.SIGKILL)
    try:
        results = [client.log_wallet("member", "claims", "redeem", stdin=link), client.log_wallet("issuer", "claims", "reclaim", "M2")]
    finally:
        client.start_processes(names)
    return all(result.exit_status == 0 for result in results)


run_scenario(check_claims)
