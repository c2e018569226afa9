"""W82, W9: a request that gets 403 `approval_rejected` makes the server submit a pending payment that was rejected and is being cancelled.

The payer's shard is stopped, so no node has the two pending payments. Both are rejected and cancelled. Only `repeated` is then requested
again; `control` is not.
"""

import signal
import time

from support import *


def check_refused_request(devnet: Devnet) -> bool:
    start_devnet(devnet, "--shards", 1, "--gateways", 1)
    payee, store = (devnet.create_wallet(name, 0)["address"] for name in ("payee", "store"))
    for _ in range(2):
        devnet.fund_address(store, "1000")
    scopes = {"clerk": "spend,read", "treasurer": "approve,read"}
    tokens = {name: devnet.require_wallet("store", "token", "create", name, "--scope", scope)["token"] for name, scope in scopes.items()}
    server, keys = WalletServer(devnet, "store", "--approval-above", "50"), ["repeated", "control"]

    def send_payment(key: str, timeout_seconds: float = 60) -> tuple[int, Json]:
        body = {"to": payee, "amount": "200.00", "memo": key}
        return server.send_request("POST", "/v1/payments?allow_delay=true", key, body, timeout_seconds, tokens["clerk"])

    def decide_approval(key: str, decision: str) -> None:
        status, reply = server.send_request("POST", f"/v1/approvals/{approval_ids[key]}/{decision}", token=tokens["treasurer"])
        require_condition(status == 200, f"decision={decision} got HTTP {status}: {reply}")

    approval_ids = {key: send_payment(key)[1]["approval_id"] for key in keys}
    for key in keys:
        decide_approval(key, "approve")
    devnet.stop_processes(list_nodes("shard-0"), signal.SIGKILL)
    run_in_parallel(lambda key: send_payment(key, 25), keys)
    pending_ids = {entry["id"] for entry in server.require_call("GET", "/v1/payments")["payments"] if entry["status"] == "pending"}
    require_condition(pending_ids == set(keys), f"pending_ids={pending_ids}")
    for key in keys:
        decide_approval(key, "reject")
        reply = devnet.run_wallet("store", "cancel", "--id", key, "--timeout", 1).reply
        require_condition(reply.get("error_code") == "cancellation_pending", f"cancel gave {reply}")
    status, reply = send_payment("repeated")
    log_step(f"the repeated request gets HTTP {status}, error_code={reply.get('error_code')}")
    require_condition(status in (403, 409), "the repeated request was not refused")
    time.sleep(4 * EPOCH_SECONDS)
    devnet.start_processes(list_nodes("shard-0"))
    server.wait_until_healthy()
    time.sleep(10 * EPOCH_SECONDS)
    memos = {entry["memo"] for entry in devnet.require_wallet("payee", "history")["payments"]}
    log_step(f"the payee has received {sorted(memos)}")
    require_condition("control" not in memos, "the control has arrived")
    return "repeated" not in memos


run_scenario(check_refused_request)
