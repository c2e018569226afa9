"""Uses `wallet serve` as a till does, and checks each response against the OpenAPI document.

Usage: http_client.py SHARDNOTE CUSTOMER_DIRECTORY SHOP_DIRECTORY
The customer holds 100.00, the shop nothing, and the fee is 0.01.
"""

import contextlib
import http.client
import json
import pathlib
import re
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT_SECONDS = 300
JSON_TYPES = {"string": str, "integer": int, "boolean": bool, "array": list, "object": dict, "null": type(None)}


class Client:
    def __init__(self, host, token):
        self.host, self.token = host, token
        self.document = json.load(self.open_response("GET", "/openapi.json", headers={"Authorization": ""}))
        self.used_operations = set()
        # The receipt number in the path of every later call.
        self.receipt = "R-0000-0000-0000-0000"

    def open_response(self, method, path, body=None, headers=None):
        connection = http.client.HTTPConnection(self.host, timeout=TIMEOUT_SECONDS)
        defaults = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        connection.request(method, path, None if body is None else json.dumps(body), {**defaults, **(headers or {})})
        return connection.getresponse()

    def check_schema(self, value, schema):
        if "$ref" in schema:
            schema = self.document["components"]["schemas"][schema["$ref"].rsplit("/")[-1]]
        if "oneOf" in schema:
            [member] = [member for member in schema["oneOf"] if (member.get("type") == "null") == (value is None)]
            return self.check_schema(value, member)
        if "enum" in schema:
            assert value in schema["enum"], (value, schema)
            return
        names = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
        assert type(value) in [JSON_TYPES[name] for name in names], (value, schema)
        if isinstance(value, dict):
            assert set(schema.get("required", [])) <= set(value) <= set(schema["properties"]), (value, schema)
            for key, member in value.items():
                self.check_schema(member, schema["properties"][key])
        elif isinstance(value, list):
            for element in value:
                self.check_schema(element, schema["items"])

    def call(self, method, template, body=None, key=None, query="", expected_status=200, headers=None):
        """`key` is the idempotency key of a POST, and the id in the path of a GET."""
        key_header = {"Idempotency-Key": key} if key and method == "POST" else {}
        response = self.open_response(method, template.format(id=key, name=key, receipt=self.receipt) + query, body, {**key_header, **(headers or {})})
        value = json.load(response)
        assert response.status == expected_status, (template, response.status, value)
        responses = self.document["paths"][template][method.lower()]["responses"]
        if response.status == 200:
            self.used_operations.add((template, method.lower()))
            self.check_schema(value, responses["200"]["content"]["application/json"]["schema"])
        else:
            self.check_schema(value, {"$ref": "Error"})
        return value

    def pay(self, template, key, body, expected_status=200):
        # A loaded machine can delay a chain, which is not what this test is about.
        return self.call("POST", template, body, key, "?allow_delay=true", expected_status)

    def open_stream(self, headers=None):
        """Returns an iterator of the cursor and payment of each event."""
        response = self.open_response("GET", "/v1/incoming", headers=headers)
        assert response.status == 200 and response.headers["Content-Type"] == "text/event-stream"
        self.used_operations.add(("/v1/incoming", "get"))
        return self.read_events(response)

    def read_events(self, response):
        fields, deadline = {}, time.monotonic() + TIMEOUT_SECONDS
        for line in response:
            assert time.monotonic() < deadline, "no event arrived"
            name, _, value = line.decode().strip().partition(": ")
            fields[name] = value
            if not name and "data" in fields:
                payment = json.loads(fields.pop("data"))
                self.check_schema(payment, {"$ref": "HistoryEntry"})
                yield fields["id"], payment


@contextlib.contextmanager
def serve_wallet(executable, directory, *options):
    command = [executable, "wallet", "--dir", directory, "serve", "--listen", "127.0.0.1:0", *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            host = next(line for line in server.stderr if line.startswith("Listening")).strip().split("//")[1]
            token_file = pathlib.Path(directory, "api-token")
            assert token_file.stat().st_mode & 0o077 == 0
            yield Client(host, token_file.read_text())
        finally:
            server.terminate()
    assert server.returncode == 0


def check_refusals(customer, address):
    for token in ["", "Bearer wrong", customer.token]:
        customer.call("GET", "/v1/balance", headers={"Authorization": token}, expected_status=401)
    for key, body, expected_status in [
        (None, {"to": address, "amount": "1"}, 400),
        ("k" * 49, {"to": address, "amount": "1"}, 400),
        ("bad", {"to": address, "amount": 1.5}, 400),
        ("bad", {"to": address, "amount": "-1"}, 400),
        ("bad", {"to": address, "amount": "1", "unknown": 1}, 400),
        ("bad", {"to": address[:-1], "amount": "1"}, 400),
        ("bad", {"to": address}, 400),
        ("bad", {"to": address, "amount": "100"}, 402),
        ("bad", {"to": address, "amount": "1", "memo": "x" * 20_000}, 413),
    ]:
        customer.pay("/v1/payments", key, body, expected_status)
    customer.call("GET", "/v1/payments/{id}", key="bad", expected_status=404)


def check_invoice(customer, shop):
    """Returns the cursor of the payment's event."""
    terms = {"amount": "12.50", "memo": "Tea"}
    invoice = shop.call("POST", "/v1/requests", terms, "order-1")
    repetition = shop.call("POST", "/v1/requests", terms, "order-1")
    # These describe the chains at the time of each call, and not the invoice.
    chain_state = {name: repetition[name] for name in ["lagging_chains", "stale", "as_of"]}
    assert invoice["status"] == "open" and repetition == {**invoice, **chain_state}, (invoice, repetition)
    shop.call("POST", "/v1/requests", {"amount": "1"}, "order-1", expected_status=409)
    events = shop.open_stream()
    with ThreadPoolExecutor() as pool:
        outcomes = list(pool.map(lambda key: customer.pay("/v1/payments", key, {"to": invoice["uri"]}), ["tea", "tea", '"tea"']))
    assert all(outcome.pop("as_of") > 0 for outcome in outcomes)
    [shop.receipt] = shop.call("GET", "/v1/requests/{id}", key="order-1")["receipts"]
    assert outcomes == [{"id": "tea", "amount": "12.50", "status": "settled", "final": True, "receipt": shop.receipt}] * 3
    customer.pay("/v1/payments", "tea-again", {"to": invoice["uri"]}, 409)
    cursor, payment = next(events)
    assert (payment["request_id"], payment["amount"], payment["memo"]) == ("order-1", "12.50", "Tea")
    assert shop.call("GET", "/v1/requests/{id}", key="order-1")["status"] == "paid"
    return cursor


def check_payroll_review(customer, row):
    # With the amount of `row`, it would repeat the last payroll.
    outlier = {"payments": [row | {"amount": "1.05"}]}
    quote = customer.pay("/v1/payrolls", "next-week", outlier | {"dry_run": True})
    assert [quote["review"]["outliers"][0][key] for key in ["employee_number", "previous_amount"]] == ["7", "11.45"]
    for control, status, error_code in [
        ({}, 400, "total_required"),
        ({"total": "11.45"}, 400, "total_mismatch"),
        ({"approve": "0" * 32}, 409, "plan_not_approved"),
    ]:
        refusal = customer.pay("/v1/payrolls", "next-week", outlier | control, status)
        assert refusal["error_code"] == error_code, refusal
    customer.pay("/v1/payrolls", "next-week", outlier | {"dry_run": True, "approve": quote["plan_digest"]})


def check_payroll_and_sweep(customer, shop, address, cursor):
    body = {"payments": [{"to": address, "amount": f"1.{cents}"} for cents in range(10, 20)]}
    assert customer.pay("/v1/payrolls", "week", {**body, "dry_run": True})["payments"][0]["status"] == "unpaid"
    repeated = customer.pay("/v1/payrolls", "week", {"payments": body["payments"] * 2}, 400)
    assert "line 11: the row repeats line 1 " in repeated["error"]
    for row in body["payments"]:
        row |= {"employee_name": "Ana", "employee_number": "7"}
    for expected_due_count in [10, 0]:
        payroll = customer.pay("/v1/payrolls", "week", body)
        assert (payroll["due_count"], payroll["total"]) == (expected_due_count, "11.45") and "error" not in payroll
    customer.pay("/v1/payrolls", "week", {"payments": body["payments"][1:], "amends_revision": 1}, 409)
    assert payroll["payments"][0]["employee_name"] == "Ana"
    check_payroll_review(customer, body["payments"][0])
    longer = {"payments": [*body["payments"], {"to": address, "amount": "2.00"}], "dry_run": True}
    for amendment in [{}, {"amends_revision": 1}]:
        quote = customer.pay("/v1/payrolls", "week", longer | amendment)
        assert (quote["revision"], quote["saves_revision"]) == (2, True) and quote["plan_digest"] != payroll["plan_digest"]
        assert quote["amends_revision"] == amendment.get("amends_revision")
    lookup = customer.call("GET", "/v1/payments/{id}", key="week")
    assert all(lookup[key] == payroll[key] for key in ["revision", "total", "plan_digest"])
    assert [part["status"] for part in customer.call("GET", "/v1/payments/{id}", key="week")["parts"]] == ["settled"] * 10

    events = shop.open_stream({"Last-Event-ID": cursor})
    assert sorted(next(events)[1]["amount"] for _ in range(10)) == [wage["amount"] for wage in body["payments"]]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not any(entry["kind"] == "sweep" for entry in shop.call("GET", "/v1/payments")["payments"]):
        assert time.monotonic() < deadline, "the shop did not sweep"
        time.sleep(0.2)
    balance = shop.call("GET", "/v1/balance")
    # One background sweep merges a random 5 to 8 of the 11 notes.
    assert balance["private"] == "23.94" and 4 <= balance["note_count"] <= 7, balance
    assert customer.call("GET", "/v1/balance")["private"] == "76.03"


def check_cancellation(customer, shop, address):
    for _ in range(2):
        result = customer.call("POST", "/v1/payments/{id}/cancel", key="rent")
        assert (result["status"], result["outcome"]) == ("cancelled", "unpaid"), result
        assert result["direction"] == "outgoing" and "invoice with this id stays payable" in result["notice"], result
    assert customer.pay("/v1/payments", "rent", {"to": address, "amount": "1"}, 409)["error_code"] == "payment_cancelled"
    # An invoice needs no key.
    invoice = shop.call("POST", "/v1/requests", {"amount": "2"}, "order-2")
    [payment_id] = {customer.pay("/v1/payments", None, {"to": invoice["uri"]})["id"] for _ in range(2)}
    refusal = customer.call("POST", "/v1/payments/{id}/cancel", key=payment_id, expected_status=409)
    assert refusal["error_code"] == "already_paid"
    assert customer.call("GET", "/v1/balance")["private"] == "74.01"
    events = customer.call("GET", "/v1/payments", query="?events=true")["payments"]
    assert [(event["kind"], event["is_refund"]) for event in events[-2:]] == [("cancellation", False), ("private", False)]


def check_sales(customer, shop):
    """`shop.receipt` is that of the sale of 12.50."""
    assert shop.call("GET", "/v1/sales/{receipt}")["request_id"] == "order-1"
    customer.call("GET", "/v1/sales/{receipt}", expected_status=404)
    for expected_status in [200, 409]:
        shop.call("POST", "/v1/sales/{receipt}/confirm", expected_status=expected_status)
    with ThreadPoolExecutor() as pool:
        refunds = list(pool.map(lambda key: shop.pay("/v1/sales/{receipt}/refunds", key, {"amount": "2.50"}), ["spilled"] * 2))
    assert [(refund["status"], refund["sale"]["returned"]) for refund in refunds] == [("settled", "2.50")] * 2, refunds
    for key, body, error_code in [("spilled", {"amount": "1"}, "payment_id_reused"), ("rest", {}, "refund_exceeds_sale")]:
        assert shop.pay("/v1/sales/{receipt}/refunds", key, body, 409)["error_code"] == error_code
    assert customer.call("GET", "/v1/balance")["private"] == "76.51"
    assert customer.call("GET", "/v1/payments")["payments"][-1]["return_of"] == shop.receipt

    shop.call("POST", "/v1/requests", {"amount": "3"}, "order-3")
    for key, expected_status in [("order-3", 200), ("order-3", 200), ("order-1", 409), ("order-4", 404)]:
        shop.call("POST", "/v1/requests/{id}/cancel", key=key, expected_status=expected_status)
    for query, expected_ids in [("?status=cancelled", ["order-3"]), ("?after=order-1&status=paid", ["order-2"])]:
        assert [request["id"] for request in shop.call("GET", "/v1/requests", query=query)["requests"]] == expected_ids
    sales = shop.call("GET", "/v1/sales")["sales"]
    assert len(sales) == 12 and shop.call("GET", "/v1/sales", query=f"?after={sales[4]['receipt']}")["sales"] == sales[5:]
    for query in ["?from=yesterday", "?from=2027-01-02&to=2027-01-01", "?time_zone=Mars/Base", "?day=1"]:
        shop.call("GET", "/v1/statement", query=query, expected_status=400)
    statement = shop.call("GET", "/v1/statement", query="?time_zone=%2B08:00")
    totals = statement["totals"]
    assert (totals["sales"], totals["returned"]) == ("25.95", "2.50"), statement
    assert int(statement["closing_balance"].replace(".", "")) == 2345 - int(totals["fees"].replace(".", "")), statement
    assert shop.call("GET", "/v1/statement", query="?from=9000-01-01")["rows"] == []


def check_claims(customer, shop):
    """Returns a link. One code of the set stays open."""
    rows = [{"reference": reference, "amount": "1.50"} for reference in ["a", "b", "c"]]
    body = {"rows": rows, "total": "4.50"}
    customer.call("POST", "/v1/claims/{id}/fund", body | {"total": "4.00"}, "members", expected_status=400)
    for options, expected_due_count in [({"dry_run": True}, 3), ({}, 3), ({}, 0)]:
        assert customer.call("POST", "/v1/claims/{id}/fund", body | options, "members")["due_count"] == expected_due_count
    links = [code["link"] for code in customer.call("POST", "/v1/claims/{id}/links", {"page": 0}, "members")["codes"]]
    assert customer.call("POST", "/v1/claims/{id}/reclaim", {"references": ["b"]}, "members")["reclaimed"] == "1.50"
    assert shop.call("POST", "/v1/redemptions", {"code": links[1]}, expected_status=409)["error_code"] == "claim_spent"
    # The issuer's own shard takes the payment whatever chain is behind.
    for is_repeated in [False, True]:
        assert customer.call("POST", "/v1/redemptions", {"code": links[0]}) == {"amount": "1.50", "repeated": is_repeated}
    assert customer.call("GET", "/v1/claims/{id}", key="members")["reclaimed"] == {"count": 2, "amount": "3.00"}
    codes = customer.call("GET", "/v1/claims/{id}/codes", key="members")["codes"]
    assert [code["status"] for code in codes] == ["reclaimed", "reclaimed", "open"] and "snclaim" not in json.dumps(codes)
    return links[2]


def create_token(executable, directory, name, scopes):
    """Returns the headers of a request with a new token."""
    command = [executable, "wallet", "--dir", directory, "token", "create", name, "--scope", scopes]
    return {"Authorization": "Bearer " + subprocess.check_output(command, text=True).strip()}


def list_operations(client):
    """Returns the scopes of each path and method."""
    return {
        (path, method): {scope for requirement in operation["security"] for scope in requirement["token"]}
        for path, methods in client.document["paths"].items()
        for method, operation in methods.items()
    }


def check_scopes(client, headers_by_scope):
    """Every operation refuses each token that lacks its scopes."""
    operations = list_operations(client)
    assert [operation for operation, scopes in operations.items() if not scopes] == [("/health", "get")]
    assert client.call("GET", "/health", headers={"Authorization": ""}) == {"status": "ok"}
    callers = [({scope}, headers) for scope, headers in headers_by_scope.items()] + [({"invoice", "read", "spend"}, {})]
    for (path, method), scopes in operations.items():
        if scopes:
            client.call(method.upper(), path, key="x", headers={"Authorization": ""}, expected_status=401)
        for headers in [headers for token_scopes, headers in callers if scopes and not scopes & token_scopes]:
            assert client.call(method.upper(), path, key="x", headers=headers, expected_status=403)["error_code"] == "forbidden"
    # A web shop's token reaches only the invoices whose ids it knows.
    client.call("POST", "/v1/sales/{receipt}/confirm", headers=headers_by_scope["invoice"], expected_status=403)
    del operations["/v1/sales/{receipt}/confirm", "post"]
    for (path, method), scopes in operations.items():
        assert "invoice" not in scopes or re.fullmatch(r"post /v1/requests|\w+ /v1/requests/\{id\}(/cancel)?", f"{method} {path}"), path
        assert "read" not in scopes or method == "get", path
        assert "spend" not in scopes or not path.startswith("/v1/approvals"), path


def check_administration(client, directory, admin):
    for scope in ["spend", "approve", "admin"]:
        client.call("POST", "/v1/tokens", {"name": "wide", "scopes": ["read", scope]}, headers=admin, expected_status=403)
    for name, scopes, expected_status in [("", ["read"], 400), ("a/b", ["read"], 400), ("a", [], 400), ("read", ["read"], 409)]:
        client.call("POST", "/v1/tokens", {"name": name, "scopes": scopes}, headers=admin, expected_status=expected_status)
    token = client.call("POST", "/v1/tokens", {"name": "books", "scopes": ["read"]}, headers=admin)["token"]
    reader = {"Authorization": f"Bearer {token}"}
    assert token not in json.dumps(client.call("GET", "/v1/tokens", headers=admin))
    for path in pathlib.Path(directory).glob("api.sqlite*"):
        assert token[-64:].encode() not in path.read_bytes() and path.stat().st_mode & 0o077 == 0
    events = client.open_stream(reader)
    [_] = {client.call("POST", "/v1/tokens/{name}/revoke", key="books", headers=admin)["revoked_at_ms"] for _ in range(2)}
    client.call("GET", "/v1/balance", headers=reader, expected_status=401)
    assert list(events), "the stream ends after the stored payments"

    with socket.create_server(("127.0.0.1", 0)) as receiver:
        terms = {"name": "shop", "url": f"http://127.0.0.1:{receiver.getsockname()[1]}/", "events": ["invoice.paid"]}
        [secret] = {client.call("POST", "/v1/webhooks", terms, headers=admin)["secret"] for _ in range(2)}
        client.call("POST", "/v1/webhooks", terms | {"events": ["payment.received"]}, headers=admin, expected_status=409)
        assert secret not in json.dumps(client.call("GET", "/v1/webhooks", headers=admin))
        client.call("POST", "/v1/webhooks/{name}/retry", key="shop", headers=admin)
        for expected_status in [200, 404]:
            client.call("DELETE", "/v1/webhooks/{name}", key="shop", headers=admin, expected_status=expected_status)


def check_approvals(customer, shop, address, link, approver):
    """Both servers have the limit 0, so every operation that spends must wait for an approval."""
    payment = {"to": address, "amount": "1.00"}
    requests = [
        (customer, "/v1/payments", "limited-payment", payment),
        (customer, "/v1/payments", "limited-balance", {"to": address, "all": True}),
        (customer, "/v1/payments/{id}/cancel", "limited-cancellation", None),
        (customer, "/v1/claims/{id}/fund", "limited", {"rows": [{"reference": "a", "amount": "1"}], "total": "1"}),
        (customer, "/v1/claims/{id}/links", "members", {"reference": "c"}),
        (customer, "/v1/claims/{id}/reclaim", "members", {"all": True}),
        (customer, "/v1/redemptions", None, {"code": link}),
        (customer, "/v1/payrolls", "limited-payroll", {"payments": [payment | {"employee_name": "Ana", "employee_number": "7"}], "total": "1.00"}),
        (shop, "/v1/sales/{receipt}/refunds", "limited-refund", {"amount": "1.00"}),
    ]
    spending_paths = {path for (path, method), scopes in list_operations(shop).items() if "spend" in scopes and method != "get"}
    assert {path for _, path, _, _ in requests} == spending_paths, "each operation that spends needs a row in `requests`"
    balances = [client.call("GET", "/v1/balance")["private"] for client in [customer, shop]]
    refusals = [client.pay(path, key, body, 403) for client, path, key, body in requests]
    assert all(refusal["error_code"] == "approval_required" for refusal in refusals), refusals
    # What is paid costs nothing again.
    assert customer.call("POST", "/v1/payments/{id}/cancel", key="rent")["status"] == "cancelled"
    approval_id = refusals[0]["approval_id"]
    assert customer.call("GET", "/v1/approvals", headers=approver)["approvals"][0]["id"] == approval_id
    assert customer.call("GET", "/v1/approvals/{id}", key=approval_id)["payees"] == [payment | {"memo": ""}]
    for action, status in [("approve", "approved"), ("reject", "rejected")]:
        assert customer.call("POST", f"/v1/approvals/{{id}}/{action}", key=approval_id, headers=approver)["status"] == status
    assert customer.pay("/v1/payments", "limited-payment", payment, 403)["error_code"] == "approval_rejected"
    assert [client.call("GET", "/v1/balance")["private"] for client in [customer, shop]] == balances


def main(executable, customer_directory, shop_directory):
    with serve_wallet(executable, customer_directory) as customer:
        with serve_wallet(executable, shop_directory, "--sweep-above", "8") as shop:
            address = shop.call("GET", "/v1/balance")["address"]
            check_refusals(customer, address)
            check_payroll_and_sweep(customer, shop, address, check_invoice(customer, shop))
            check_cancellation(customer, shop, address)
            check_sales(customer, shop)
            link = check_claims(customer, shop)
            scopes = ["invoice", "read", "spend", "approve", "admin"]
            headers_by_scope = {scope: create_token(executable, shop_directory, scope, scope) for scope in scopes}
            check_scopes(shop, headers_by_scope)
            check_administration(shop, shop_directory, headers_by_scope["admin"])
    used_operations, receipt = customer.used_operations | shop.used_operations, shop.receipt
    approver = create_token(executable, customer_directory, "approver", "approve")
    with serve_wallet(executable, customer_directory, "--approval-above", "0") as customer:
        with serve_wallet(executable, shop_directory, "--approval-above", "0", "--sweep-above", "0") as shop:
            shop.receipt = receipt
            check_approvals(customer, shop, address, link, approver)
    assert used_operations | customer.used_operations | shop.used_operations == set(list_operations(shop))


if __name__ == "__main__":
    main(*sys.argv[1:])
