#!/usr/bin/env python3
"""After a completed `move`, a copy of a scan successor pays an id of the old wallet again, if its gateway was behind at that command.

The command leaves the payment pending, and the next sync submits it although that sync has read the inherited id. With `--control` the
gateways are current, and the command fails with `inherited_id`.
"""

import sys
import time

from support import EPOCH_SECONDS, disconnect_gateway, log_step, require_condition, run_scenario


def check_inherited_id(client):
    payment = ("send", "--to", client.create_wallet("landlord", 0)["address"], "--amount", "40", "--id", "rent-january")
    client.create_funded_wallet("old", "41")
    client.require_wallet("old", *payment)
    new = client.create_funded_wallet("new", "100")
    client.require_wallet("copy", "restore", "--network", client.network_file, stdin=new["mnemonic"])
    time.sleep(2 * EPOCH_SECONDS)
    with disconnect_gateway(client, "gateway-3") as url:
        report = client.require_wallet("old", "move", "--to-dir", "new", stdin=new["mnemonic"])
        require_condition(report["has_moved"] and report["unsaved_id_count"] == 0, f"the move has not ended: {report}")
        options = () if "--control" in sys.argv else ("--gateway", url)
        client.log_wallet("copy", *payment, "--timeout", "3", *options, limit=130)
    client.require_wallet("copy", "sync")
    time.sleep(3 * EPOCH_SECONDS)
    balance = client.require_wallet("landlord", "balance")["private"]
    log_step(f"the landlord has balance={balance}")
    return balance == "40.00"


run_scenario(check_inherited_id)
