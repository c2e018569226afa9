#!/usr/bin/env python3
"""After an interrupted `move`, a second device of a light successor pays an id of the old wallet again.

The successor had money before the move, so that device pays without a sync and does not see the forwarded note. With `--control` it
runs `sync` first, and refuses with `move_incomplete`.
"""

import subprocess
import sys

from support import log_step, require_condition, run_scenario, wait_until


def check_inherited_id(client):
    landlord = client.create_wallet("landlord", 0)["address"]
    payment = ("send", "--to", landlord, "--amount", "40", "--id", "rent-january")
    client.create_funded_wallet("old", "100", "--light")
    client.require_wallet("old", *payment)
    mnemonic = client.create_funded_wallet("new", "100", "--light", shard=1)["mnemonic"]
    for name in ("second-device", "observer"):
        client.require_wallet(name, "restore", "--network", client.network_file, stdin=mnemonic)

    command = [client.executable, "wallet", "--dir", "old", "move", "--to-dir", "new"]
    move = subprocess.Popen(command, cwd=client.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    client.children.append(move)
    move.stdin.write(mnemonic + "\n")
    move.stdin.close()
    require_condition(any("saved" in line.lower() for line in move.stdout), "the move has saved no transaction")
    move.kill()
    has_arrived = wait_until(lambda: client.require_wallet("observer", "balance")["private"] == "159.98", 30)
    require_condition(has_arrived, "the forwarded money has not arrived")
    log_step("the move is killed, and its money has arrived")

    if "--control" in sys.argv:
        client.require_wallet("second-device", "sync")
    client.log_wallet("second-device", *payment, limit=160)
    balance = client.require_wallet("landlord", "balance")["private"]
    log_step(f"the landlord has balance={balance}")
    return balance == "40.00"


run_scenario(check_inherited_id)
