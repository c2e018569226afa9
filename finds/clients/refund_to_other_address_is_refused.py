#!/usr/bin/env python3
"""After an undelivered refund, `refund --to` with another address fails with `payment_id_reused`, although its user has given no id.

With `--control` the command has an `--id`.
"""

import sys
import time

from support import EPOCH_SECONDS, require_condition, run_scenario


def check_refund(client):
    client.create_funded_wallet("shop", "10")
    client.create_funded_wallet("customer", "10", shard=1)
    other_address = client.create_wallet("other", 0)["address"]
    client.require_wallet("customer", "send", "--to", client.require_wallet("shop", "request", "--id", "order-1", "--amount", "5")["uri"])
    with client.pause_chain("shard-1"):
        time.sleep(12 * EPOCH_SECONDS)
        result = client.run_wallet("shop", "refund", "--order", "order-1", "--allow-delay")
        require_condition(result.reply.get("status") == "undelivered", f"the refund has not come back: {result}")
        options = ("--id", "second") if "--control" in sys.argv else ()
        return client.log_wallet("shop", "refund", "--order", "order-1", "--to", other_address, *options, keys=["status"]).exit_status == 0


run_scenario(check_refund)
