"""An undelivered refund with `--id` is repeated without it, and then with it. Both pay.

The control makes the same three calls for a refund that was delivered.
"""
from support import *

def test_undelivered_refund(client):
    run_parallel(lambda: client.create_funded_wallet("shop", "50"), lambda: client.create_funded_wallet("customer", "50", shard=1))
    for order in ("order", "control"):
        client.require_wallet("customer", "send", "--to", client.require_wallet("shop", "request", "--id", order, "--amount", 10)["uri"])
    def refund_order(order, *options):
        return client.log_wallet("shop", "refund", "--order", order, "--amount", 3, *options, limit=130)
    require_condition(refund_order("control", "--id", "k").exit_status == 0, "the control's refund failed")
    with client.pause_chain("shard-1"):
        time.sleep(28)
        require_condition(refund_order("order", "--id", "k", "--allow-delay").reply.get("error_code") == "payment_refunded", "the refund was delivered")
    time.sleep(16)
    totals = []
    for order in ("control", "order"):
        require_condition(refund_order(order).exit_status == 0, "the repetition failed")
        refund_order(order, "--id", "k")
        totals.append(client.require_wallet("shop", "sale", "--order", order)["returned"])
    log_step(f"returned={totals}")
    require_condition(totals[0] == "3.00", "the control paid twice")
    return totals[1] == "3.00"

run_scenario(test_undelivered_refund)
