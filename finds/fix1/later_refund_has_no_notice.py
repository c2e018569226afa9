"""After a partial refund by 0.4.0, the new program refunds the rest without a notice, and the till confirms the sale.

The control is a sale whose two refunds are both made by the new program.
"""
from support import *

def test_later_refund(client):
    old = client.get_old_client()
    run_parallel(lambda: old.create_funded_wallet("shop", "50"), lambda: client.create_funded_wallet("customer", "50"))
    key = old.require_wallet("shop", "till", "add", "front", "--scan")["till_key"]
    client.require_wallet("till", "import-till-key", "--network", client.network_file, stdin=key)
    code = client.require_wallet("till", "request", "--id", "counter", "--standing")["uri"]
    receipts = [client.require_wallet("customer", "send", "--to", code, "--amount", 6, "--id", payment_id)["receipt"] for payment_id in "ab"]
    results = []
    for receipt, first_client in zip(receipts, (old, client)):
        first_client.require_wallet("shop", "refund", "--receipt", receipt, "--amount", 1)
        client.require_wallet("shop", "refund", "--receipt", receipt, "--amount", 5)
        results.append(client.log_wallet("till", "sale", "--receipt", receipt, "--confirm", limit=100).reply.get("error_code") == "sale_returned")
    require_condition(results[1], "the control was confirmed")
    return results[0]

run_scenario(test_later_refund)
