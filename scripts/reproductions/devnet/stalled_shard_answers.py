"""During a stall, a till issues an `open` invoice that has expired. After it, a `failed` entry has
a fee.
"""

import signal
import time

from harness import EPOCH_SECONDS, Check, Wallet, log_step, require_condition, run_test


def check_stall(devnet):
    shop, customer = (
        devnet.create_wallet("shop", 0, "1"),
        devnet.create_wallet("customer", 0, "100"),
    )
    till = Wallet(devnet, "till")
    till.require(
        "import-till-key",
        "--network",
        devnet.network_file,
        stdin=shop.require("till", "add", "front")["till_key"],
    )
    server = till.start_server()

    def describe_invoice(order_id):
        reply = server.send_request("/v1/requests", {"amount": "4.20"}, order_id)
        log_step(
            f"{order_id}: status={reply.status} stale={reply.body.get('stale')} request_status={reply.body.get('status')}"
        )
        return (
            "refused or payable"
            if reply.status != 200 or reply.body["expires_at_ms"] > time.time() * 1000
            else "expired at its creation"
        )

    checks = [
        Check(
            "an invoice before the stall", "refused or payable", describe_invoice("order-1"), True
        )
    ]
    devnet.signal_processes("shard-0-", signal.SIGSTOP)
    reply = customer.run(
        "send", "--to", shop.address, "--amount", 9, "--id", "tea", "--timeout", 1, "--allow-delay"
    )
    require_condition(reply.body.get("status") == "pending", f"reply={reply}")
    time.sleep(max(125, 125 * EPOCH_SECONDS))
    checks.append(
        Check("an invoice during the stall", "refused or payable", describe_invoice("order-2"))
    )
    devnet.resume_shard(0, customer)
    entry = customer.list_history("outgoing")[0]
    require_condition(
        entry["status"] == "failed" and customer.get_balance() == "100.00", f"entry={entry}"
    )
    return [*checks, Check("the fee of the failed entry", "0.00", entry["fee"])]


run_test(check_stall, "--shards", 1, "--gateways", 1)
