#!/usr/bin/env python3
"""A `send --confirm` prompt of a scan successor that is open during a `move` pays an id of the old wallet again.

With `--control` the prompt is in another copy, whose note the move sweeps.
"""

import subprocess
import sys
import time

from support import EPOCH_SECONDS, log_step, require_condition, run_scenario


def check_inherited_id(client):
    payment = ("send", "--to", client.create_wallet("landlord", 0)["address"], "--amount", "40", "--id", "rent-january")
    client.create_funded_wallet("old", "100")
    client.require_wallet("old", *payment)
    new = client.create_funded_wallet("new", "100")
    client.require_wallet("new", "backup", "--to", client.root_directory / "copy")
    command = [client.executable, "wallet", "--dir", "copy" if "--control" in sys.argv else "new", *payment, "--confirm"]
    prompt = subprocess.Popen(command, cwd=client.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    client.children.append(prompt)
    log_step(prompt.stdout.readline())
    time.sleep(3)
    report = client.require_wallet("old", "move", "--to-dir", "new", stdin=new["mnemonic"])
    require_condition(report["has_moved"] and report["unsaved_id_count"] == 0, f"the move has not ended: {report}")
    log_step("the move has ended")
    log_step(prompt.communicate("y\n", timeout=120)[0][-400:])
    time.sleep(3 * EPOCH_SECONDS)
    balance = client.require_wallet("landlord", "balance")["private"]
    log_step(f"the landlord has balance={balance}")
    return balance == "40.00"


run_scenario(check_inherited_id)
