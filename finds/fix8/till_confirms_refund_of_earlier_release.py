#!/usr/bin/env python3
"""W67, CHANGELOG: an upgraded till confirms a sale that its shop has refunded with 0.4.0 (SHARDNOTE_OLD_BIN). `--control` refunds after the upgrade."""

import sys

from harness import get_executable
from support import run_scenario


def check_confirmation(client):
    client.create_funded_wallet("customer", "50", shard=1)
    mnemonic = client.create_funded_wallet("seed", "50")["mnemonic"]
    client.executable = get_executable("SHARDNOTE_OLD_BIN")
    client.require_wallet("shop", "restore", "--network", client.network_file, stdin=mnemonic)
    client.require_wallet("till", "import-till-key", "--network", client.network_file, stdin=client.require_wallet("shop", "till", "add", "front", "--scan")["till_key"])
    code = client.require_wallet("till", "request", "--id", "counter", "--standing")["uri"]
    client.executable = get_executable()
    receipt = client.require_wallet("customer", "send", "--to", code, "--amount", 5)["receipt"]
    client.executable = get_executable("SHARDNOTE_BIN" if "--control" in sys.argv else "SHARDNOTE_OLD_BIN")
    client.require_wallet("shop", "refund", "--receipt", receipt)
    client.executable = get_executable()
    client.require_wallet("shop", "sync")
    return client.log_wallet("till", "sale", "--receipt", receipt, "--confirm", keys=["amount", "confirmed_at_ms"]).reply.get("error_code") == "sale_returned"


run_scenario(check_confirmation)
