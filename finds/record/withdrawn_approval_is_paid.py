"""W82: a request that waits for funds is paid after its approval was rejected, or after its token was revoked.

The payer's shard is paused, so an earlier payment holds the wallet's only note. The control is a request that starts after the rejection.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import *


def check_withdrawals(devnet: Devnet) -> bool:
    start_devnet(devnet, "--shards", 1, "--gateways", 1)
    payee = devnet.create_wallet("payee", 0)["address"]
    devnet.fund_address(devnet.create_wallet("store", 0)["address"], "1000")
    scopes = {"clerk": "spend,read", "thief": "spend", "treasurer": "approve,read"}
    tokens = {name: devnet.require_wallet("store", "token", "create", name, "--scope", scope)["token"] for name, scope in scopes.items()}
    server = WalletServer(devnet, "store", "--approval-above", "50")

    def send_request(token: str, method: str, path: str, key: str | None = None, body: Json | None = None) -> tuple[int, Json]:
        return server.send_request(method, path, key, body, token=tokens[token])

    def send_payment(token: str, key: str, amount: str) -> tuple[int, Json]:
        return send_request(token, "POST", "/v1/payments?allow_delay=true", key, {"to": payee, "amount": amount, "memo": key})

    approval_ids = {}
    for token, key in ("clerk", "rejected"), ("thief", "revoked"), ("clerk", "control"):
        approval_ids[key] = send_payment(token, key, "200.00")[1]["approval_id"]
        require_condition(send_request("treasurer", "POST", f"/v1/approvals/{approval_ids[key]}/approve")[0] == 200, "an approval failed")

    pids = [devnet.find_pid(name) for name in list_nodes("shard-0", range(4))]
    read_status = lambda key: next((entry["status"] for entry in send_request("treasurer", "GET", "/v1/payments")[1]["payments"] if entry["id"] == key), None)  # noqa: E731
    with ThreadPoolExecutor() as executor:
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            executor.submit(send_payment, "clerk", "first", "1.00")
            require_condition(wait_until(lambda: read_status("first") == "pending", 60), "the first payment is not pending")
            futures = {key: executor.submit(send_payment, token, key, "200.00") for token, key in [("clerk", "rejected"), ("thief", "revoked")]}
            time.sleep(5)
            for key in "rejected", "control":
                status, reply = send_request("treasurer", "POST", f"/v1/approvals/{approval_ids[key]}/reject")
                log_step(f"reject id={key}: HTTP {status}, status={reply.get('status')}")
                if key == "rejected" and status != 200:
                    futures.pop(key)
            devnet.require_wallet("store", "token", "revoke", "thief")
            require_condition(all(read_status(key) is None for key in futures), "a payment was stored before the withdrawal")
            log_step("withdrawn; neither payment is stored")
            control_status, control = send_payment("clerk", "control", "200.00")
            require_condition(control.get("error_code") == "approval_rejected", f"the control got HTTP {control_status}: {control}")
            time.sleep(10)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        for key, future in futures.items():
            status, reply = future.result()
            log_step(f"id={key}: HTTP {status}, status={reply.get('status')}, error_code={reply.get('error_code')}")
    memos = {entry["memo"] for entry in devnet.require_wallet("payee", "history")["payments"]}
    log_step(f"the payee has received {sorted(memos)}")
    return memos.isdisjoint(futures)


run_scenario(check_withdrawals)
