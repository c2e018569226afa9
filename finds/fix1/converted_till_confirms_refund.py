"""A scanning till of 0.4.0 syncs past a refund of the new program, is converted, and confirms the sale.

The control is a second directory of the same till that did not sync between the refund and its conversion.
"""
from support import *

def test_converted_till(client):
    old = client.get_old_client()
    run_parallel(lambda: old.create_funded_wallet("shop", "50"), lambda: client.create_funded_wallet("customer", "50"))
    key = old.require_wallet("shop", "till", "add", "front", "--scan")["till_key"]
    for name in ("till", "control"):
        old.require_wallet(name, "import-till-key", "--network", client.network_file, stdin=key)
    code = old.require_wallet("till", "request", "--id", "counter", "--standing")["uri"]
    receipt = client.require_wallet("customer", "send", "--to", code, "--amount", 5, "--id", "a")["receipt"]
    old.require_wallet("control", "sync")
    client.require_wallet("shop", "refund", "--receipt", receipt)
    old.require_wallet("till", "sync")
    control = client.log_wallet("control", "sale", "--receipt", receipt, "--confirm")
    require_condition(control.reply.get("error_code") == "sale_returned", "the control did not refuse")
    return client.log_wallet("till", "sale", "--receipt", receipt, "--confirm").exit_status == 1

run_scenario(test_converted_till)
