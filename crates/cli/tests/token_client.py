"""Checks what a token without `read` learns, and that the limit, a rejection and a revocation bind `wallet serve`.

All wallets are on shard 0, and the fee is 0.01.
"""

import json
import os
import pathlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from client_support import create_wallet, run_command, run_wallet, wait_until
from http_client import create_token, list_operations, serve_wallet

SALE_AMOUNT, WAGE, CLAIM_AMOUNT = "9731.42", "3120.55", "417.83"
MARKS = [SALE_AMOUNT, WAGE, CLAIM_AMOUNT, "Ada Chen", "marked"]
REFUNDS_PATH = "/v1/sales/{receipt}/refunds"


def send_request(client, headers, path, key, body=None, method="POST"):
    """Returns the response, whatever its status, after checking it against the OpenAPI document."""
    headers = headers | ({"Idempotency-Key": key} if key and method == "POST" else {})
    query = "?allow_delay=true" if path in ["/v1/payments", "/v1/payrolls", REFUNDS_PATH] else ""
    response = client.open_response(method, path.format(id=key, receipt=client.receipt) + query, body, headers)
    value = json.load(response)
    result = client.document["paths"][path][method.lower()]["responses"]["200" if response.status == 200 else "default"]
    client.check_schema(value, result["content"]["application/json"]["schema"])
    return value


def check_redaction(store, clerk, employee, payee):
    wage = {"to": employee, "amount": WAGE, "memo": "marked memo", "employee_name": "Ada Chen"}
    assert "error" not in store.pay("/v1/payrolls", "january", {"payments": [wage], "total": WAGE})
    claims = {"rows": [{"reference": "marked member", "amount": CLAIM_AMOUNT}], "total": CLAIM_AMOUNT}
    store.call("POST", "/v1/claims/{id}/fund", claims, "members")
    link = store.call("POST", "/v1/claims/{id}/links", {"page": 0}, "members")["codes"][0]["link"]
    stranger, namesake, outlier = ({"to": to, "amount": "0.01", "employee_name": name} for to, name in [(payee, "X"), (payee, "ada chen"), (employee, "")])
    # Each request has the status or the error code of its response, if that is no dry run or link.
    requests = [
        *(("POST", "/v1/payrolls", "probe", {"payments": [row], "dry_run": True}, None) for row in [stranger, namesake, outlier]),
        ("POST", "/v1/payrolls", "probe", {"payments": [namesake]}, "review_required"),
        ("POST", "/v1/payrolls", "january", {"payments": [outlier], "amends_revision": 1}, "paid_wage_missing"),
        ("GET", "/v1/payments/{id}", "january", None, "settled"),
        ("POST", "/v1/payments/{id}/cancel", "january", None, "already_paid"),
        ("POST", "/v1/payments", "january", {"to": employee, "amount": "0.01"}, "payroll_id_reused"),
        ("POST", REFUNDS_PATH, "probe", {"amount": "9999", "to": payee}, "refund_exceeds_sale"),
        ("POST", REFUNDS_PATH, "probe", {"amount": "0.01", "to": payee}, "settled"),
        ("POST", "/v1/claims/{id}/fund", "members", {"rows": [{"reference": "a", "amount": "1"}], "total": "1", "dry_run": True}, "claim_rows_changed"),
        ("POST", "/v1/claims/{id}/links", "members", {"page": 0}, "forbidden"),
        ("POST", "/v1/claims/{id}/links", "members", {"reference": "marked member"}, None),
        ("POST", "/v1/claims/{id}/reclaim", "members", {"all": True}, None),
        ("POST", "/v1/redemptions", None, {"code": link[:-1]}, "invalid_argument"),
    ]
    operations = {operation for operation, scopes in list_operations(store).items() if "spend" in scopes}
    assert {(path, method.lower()) for method, path, *_ in requests} == operations, "each operation of `spend` needs a row in `requests`"
    for method, path, key, body, expected in requests:
        response = send_request(store, clerk, path, key, body, method)
        assert response.get("error_code", response.get("status")) == expected, (path, response)
        assert not any(mark in json.dumps(response) for mark in MARKS), (path, response)
        assert key == "january" or "january" not in json.dumps(response), (path, response)
    review = store.pay("/v1/payrolls", "probe", {"payments": [stranger], "dry_run": True})["review"]
    assert [(leaver["employee_name"], leaver["amount"]) for leaver in review["leavers"]] == [("Ada Chen", WAGE)]


def check_searches(store, clerk, employee, payee):
    """Beyond the limit, an answer does not show on which side of a sale or a wage the amount is."""
    for amount in ["9000.00", "9900.00"]:
        assert send_request(store, clerk, REFUNDS_PATH, amount, {"amount": amount, "to": payee})["error_code"] == "approval_required"
    for amount in ["60.00", "3000.00"]:
        body = {"payments": [{"to": employee, "amount": amount, "employee_name": "Ada Chen"}]}
        assert send_request(store, clerk, "/v1/payrolls", amount, body)["error_code"] == "approval_required"


def check_limit(payee):
    """The limit is 50.00. Commands do not use it, and neither do refused requests."""

    def assert_rest(directory, rest, expired_invoice=None):
        with serve_wallet("shardnote", directory, "--approval-above", "50") as client:
            if expired_invoice:
                assert client.pay("/v1/payments", "late", {"to": expired_invoice}, 400)["error_code"] == "request_expired"
            refusal = client.pay("/v1/payments", f"above-{rest}", {"to": payee, "amount": f"{rest}.01"}, 403)
            assert refusal["error_code"] == "approval_required"
            assert client.pay("/v1/payments", f"within-{rest}", {"to": payee, "amount": "15.00"})["status"] == "settled"

    invoice = run_wallet("payee", "request --id expiring --amount 40 --expires-in 1")["uri"]
    create_wallet("firm", "--shard 0", 1000)
    run_wallet("firm", f"send --to {payee} --amount 100 --id command --allow-delay")
    run_wallet("firm", "backup --to firm-backup")
    wait_until(lambda: run_wallet("payee", "requests --id expiring")["requests"][0]["status"] == "expired")
    assert_rest("firm", 50, invoice)
    for path in pathlib.Path("firm").glob("api.sqlite*"):
        path.unlink()
    assert_rest("firm", 35)
    assert_rest("firm-backup", 20)


def check_withdrawals(payee):
    """The shard is paused, so a first payment holds the only note while two approved requests wait for it."""
    tokens = {name: create_token("shardnote", "firm", name, "spend") for name in ["rejected", "revoked"]}
    approver = create_token("shardnote", "firm", "approver", "approve")
    pids = [node["pid"] for node in run_command("devnet status --dir net")["nodes"] if node["name"].startswith("shard-0")]
    with serve_wallet("shardnote", "firm", "--approval-above", "50") as firm, ThreadPoolExecutor() as pool:

        def pay(name):
            return send_request(firm, tokens[name], "/v1/payments", name, {"to": payee, "amount": "200.00"})

        approval_ids = {name: pay(name)["approval_id"] for name in tokens}
        for approval_id in approval_ids.values():
            firm.call("POST", "/v1/approvals/{id}/approve", key=approval_id, headers=approver)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            first = pool.submit(firm.pay, "/v1/payments", "first", {"to": payee, "amount": "1.00"})
            wait_until(lambda: first.done() or firm.call("GET", "/v1/payments")["payments"][-1]["id"] == "first")
            responses = [pool.submit(pay, name) for name in tokens]
            # A request that is admitted later than this gets the same refusal.
            time.sleep(2)
            firm.call("POST", "/v1/approvals/{id}/reject", key=approval_ids["rejected"], headers=approver)
            run_wallet("firm", "token revoke revoked")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        assert [response.result().get("error_code") for response in responses] == ["approval_rejected", "unauthorized"]
        assert first.result()["status"] == "settled"
        assert tokens.keys().isdisjoint(entry["id"] for entry in firm.call("GET", "/v1/payments")["payments"])


def main():
    employee, payee = (create_wallet(name, "--shard 0") for name in ["employee", "payee"])
    address = create_wallet("store", "--shard 0", SALE_AMOUNT)
    clerk = create_token("shardnote", "store", "clerk", "spend")
    with serve_wallet("shardnote", "store") as store:
        receipt = store.call("GET", "/v1/sales")["sales"][0]["receipt"]
        run_command(f"devnet fund --dir net --to {address} --amount 20000")
        store.receipt = receipt
        check_redaction(store, clerk, employee, payee)
    with serve_wallet("shardnote", "store", "--approval-above", "50") as store:
        store.receipt = receipt
        check_searches(store, clerk, employee, payee)
    check_limit(payee)
    check_withdrawals(payee)


if __name__ == "__main__":
    main()
