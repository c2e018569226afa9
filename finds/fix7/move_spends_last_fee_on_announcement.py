#!/usr/bin/env python3
"""MOVE-5: after a thief's move, a scan successor with exactly one fee spends it on the record of an incomplete move, and `move` fails.

`--control` gives the successor two fees.
"""

import sys

from support import run_scenario


def check_move(client):
    payee = client.create_wallet("payee", 1)["address"]
    client.create_funded_wallet("old", "5")
    client.require_wallet("old", "send", "--to", payee, "--amount", 1, "--id", "rent")
    successor = client.create_funded_wallet("new", "0.02" if "--control" in sys.argv else "0.01")
    client.require_wallet("old", "backup", "--to", client.root_directory / "thief")
    client.require_wallet("thief", "move", "--to-dir", "other", stdin=client.create_wallet("other", 0)["mnemonic"])

    def move_wallet():
        return client.log_wallet("old", "move", "--to-dir", "new", stdin=successor["mnemonic"], keys=["has_moved", "unsaved_id_count"])

    result = move_wallet()
    client.fund_address(successor["address"], "0.05")
    move_wallet()
    return result.exit_status == 0


run_scenario(check_move)
