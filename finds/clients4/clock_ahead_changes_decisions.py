#!/usr/bin/env python3
"""W65, W44: a wallet with a current fence still trusts a clock that is ahead. It needs `cc`. `--control` uses the correct time.

One hour ahead, a till's invoice of 120 s is payable for 3,720 s. Six days ahead, `payroll --yes` pays a file again that it has just paid.
"""

import subprocess
import sys
import time
from pathlib import Path

from support import log_step, run_scenario


def check_clock(client):
    library = client.root_directory / "clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_offset.c")], check=True)

    def build_environment(offset_seconds):
        return {"LD_PRELOAD": str(library), "CLOCK_OFFSET_SECONDS": str(0 if "--control" in sys.argv else offset_seconds)}

    client.create_funded_wallet("shop", "500")
    client.require_wallet("till", "import-till-key", "--network", client.network_file, stdin=client.require_wallet("shop", "till", "add", "front")["till_key"])
    invoice = client.require_wallet("till", "request", "--id", "order", "--amount", 1, environment=build_environment(3600))
    lifetime_seconds = invoice["expires_at_ms"] / 1000 - time.time()
    log_step(f"lifetime_seconds={lifetime_seconds:.0f} stale={invoice['stale']}")
    rows = [(name, client.create_wallet(name, 0)["address"], "100.00") for name in ("Ana", "Bo")]
    payroll = ("payroll", client.write_file("wages.csv", "Name,Address,Amount", rows), "--yes", "--id")
    client.require_wallet("shop", *payroll, "wages")
    repetition = client.log_wallet("shop", *payroll, "wages-again", keys=["due_total"], environment=build_environment(6 * 86400))
    return lifetime_seconds < 150 and repetition.reply.get("error_code") == "review_required"


run_scenario(check_clock)
