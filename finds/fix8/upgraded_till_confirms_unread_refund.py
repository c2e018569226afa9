#!/usr/bin/env python3
"""W67, TILL-8: an upgraded scanning till confirms a sale that 0.4.0 (SHARDNOTE_OLD_BIN) has refunded after the till's last sync.

The shop is upgraded before the till, as advised. `--control` syncs the till with 0.4.0 after the refund. `--tags` uses a till that reads by tags.
"""

import sys
import time

from harness import get_executable
from support import run_scenario

SEGMENT_BLOCK_COUNT = 256


def check_confirmation(client):
    client.create_funded_wallet("customer", "50", shard=1)
    mnemonic = client.create_funded_wallet("seed", "50")["mnemonic"]
    old_executable, new_executable = get_executable("SHARDNOTE_OLD_BIN"), get_executable()
    reads_by_tags = "--tags" in sys.argv
    client.executable = old_executable
    client.require_wallet("shop", "restore", "--network", client.network_file, stdin=mnemonic)
    till_key = client.require_wallet("shop", "till", "add", "front", *["--scan"] * (not reads_by_tags))["till_key"]
    client.executable = new_executable if reads_by_tags else old_executable
    client.require_wallet("till", "import-till-key", "--network", client.network_file, stdin=till_key)
    invoice = client.require_wallet("till", "request", "--id", "order", "--amount", 5)["uri"]
    client.executable = new_executable
    receipt = client.require_wallet("customer", "send", "--to", invoice)["receipt"]
    client.executable = new_executable if reads_by_tags else old_executable
    client.require_wallet("till", "sale", "--receipt", receipt)
    # The till's search happens to read on to the end of a segment, so the refund must be in a later one.
    first_height = (client.require_wallet("till", "sync")["height"] // SEGMENT_BLOCK_COUNT + 1) * SEGMENT_BLOCK_COUNT + 1
    client.executable = old_executable
    while client.require_wallet("shop", "sync")["height"] < first_height:
        time.sleep(5)
    client.require_wallet("shop", "refund", "--receipt", receipt)
    if "--control" in sys.argv:
        client.require_wallet("till", "sync")
    client.executable = new_executable
    client.require_wallet("shop", "sync")
    return client.log_wallet("till", "sale", "--receipt", receipt, "--confirm", keys=["amount", "confirmed_at_ms"]).reply.get("error_code") == "sale_returned"


run_scenario(check_confirmation)
