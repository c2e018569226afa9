"""Uses `wallet serve` through a client that openapi-python-client generates, and receives its webhooks.

It runs after docs/integration.md, in the same directory: `customer` holds 119.99, `supplier` 60.00, and the fee is 0.01.
"""

import contextlib
import http.server
import importlib
import json
import os
import queue
import signal
import ssl
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import httpx
import standardwebhooks
from client_support import TIMEOUT_SECONDS, run_wallet, wait_until

CERTIFICATE_OPTIONS = "-x509 -newkey rsa:2048 -nodes -subj /CN=receiver -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false"


class Server:
    """The server of `supplier`. Of the receivers' certificates, it trusts only `trusted.pem`."""

    def start(self):
        command = "shardnote wallet --dir supplier serve --listen 127.0.0.1:0 --approval-above 10 --sweep-above 0".split()
        environment = os.environ | {"SSL_CERT_FILE": "trusted.pem"}
        self.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=environment)
        self.url = next(line for line in self.process.stderr if line.startswith("Listening")).split()[-1]

    def kill(self):
        self.process.kill()
        self.process.communicate()

    def call(self, token, operation_name, *arguments, **options):
        """Returns the parsed response of a generated function."""
        operation = importlib.import_module(f"wallet_client.api.default.{operation_name}")
        client_class = importlib.import_module("wallet_client").AuthenticatedClient
        with client_class(self.url, token, timeout=TIMEOUT_SECONDS, httpx_args={"trust_env": False}) as client:
            return operation.sync(*arguments, client=client, **options)


class Receiver(http.server.ThreadingHTTPServer):
    """Answers with `status`, or not at all while that is None. It records each request whose signature is valid."""

    def __init__(self, status, certificate_name=None, location=None):
        super().__init__(("127.0.0.1", 0), ReceiverHandler)
        self.status, self.location, self.webhook = status, location, None
        self.connection_count, self.requests = 0, queue.Queue()
        self.url = f"{'https' if certificate_name else 'http'}://127.0.0.1:{self.server_port}/hook"
        if certificate_name:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(f"{certificate_name}.pem", f"{certificate_name}.key")
            self.socket = context.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def verify_request(self, request, client_address):
        self.connection_count += 1
        return True

    def take_request(self):
        return self.requests.get(timeout=TIMEOUT_SECONDS)


class ReceiverHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        status, body = self.server.status, self.rfile.read(int(self.headers["content-length"]))
        wait_until(lambda: self.server.webhook)
        event = self.server.webhook.verify(body, dict(self.headers))
        self.server.requests.put((self.headers["webhook-id"], event))
        if status is None:
            # This returns when the server closes the connection.
            with contextlib.suppress(OSError):
                self.rfile.read(1)
            return
        self.send_response(status)
        if self.server.location:
            self.send_header("Location", self.server.location)
        self.end_headers()

    def log_message(self, *_):
        pass


def generate_client(server):
    """Returns the generated models. The generator must accept every operation and schema."""
    with open("openapi.json", "wb") as file:
        file.write(httpx.get(f"{server.url}/openapi.json", trust_env=False).content)
    command = "openapi-python-client generate --path openapi.json --meta none --output-path wallet_client --fail-on-warning"
    subprocess.run(command.split(), check=True)
    sys.path.insert(0, os.getcwd())
    return importlib.import_module("wallet_client.models")


def add_webhook(server, models, admin, name, receiver, event_type):
    body = models.NewWebhook(name=name, url=receiver.url, events=[models.EventType(event_type)])
    receiver.webhook = standardwebhooks.Webhook(server.call(admin, "create_webhook", body=body).secret)


def remove_sync_state(event):
    """Returns `event` without the keys that depend on the newest block at the time of its read."""
    sync_keys = {"as_of", "stale", "lagging_chains", "final_after_ms"}
    return event | {"data": {key: value for key, value in event["data"].items() if key not in sync_keys}}


def check_webhooks(server, models, admin):
    redirect_target = Receiver(204)
    receivers = {
        "silent": Receiver(None),
        "secure": Receiver(204, "trusted"),
        "untrusted": Receiver(204, "untrusted"),
        "failing": Receiver(500),
        "redirecting": Receiver(307, location=redirect_target.url),
        "gone": Receiver(410),
    }
    for name, receiver in receivers.items():
        add_webhook(server, models, admin, name, receiver, "payment.received" if name == "secure" else "invoice.paid")
    web_shop = server.call(admin, "create_token", body=models.NewToken(name="web-shop", scopes=[models.Scope.INVOICE])).token
    body = models.NewWebhook(name="mine", url=redirect_target.url, events=[models.EventType("invoice.paid")])
    assert server.call(web_shop, "create_webhook", body=body).error_code == "forbidden"
    invoice = server.call(web_shop, "create_request", body=models.NewRequest(amount="5.00", expires_in_seconds=3600), idempotency_key="order-1")
    assert invoice.expires_at_ms > 2**32 and invoice.outcome == "wait"

    def read_webhooks():
        return {webhook.name: webhook for webhook in server.call(admin, "list_webhooks").webhooks}

    # The payment arrives while the server is down.
    server.kill()
    run_wallet("customer", f"send --to {invoice.uri} --allow-delay --wait saved")
    server.start()
    message_id, event = receivers["silent"].take_request()
    assert (event["type"], models.Request.from_dict(event["data"]).received) == ("invoice.paid", "5.00"), event
    # The guide's earlier payment precedes the webhook.
    payment_message_id, payment_event = receivers["secure"].take_request()
    entry = models.HistoryEntry.from_dict(payment_event["data"])
    assert (entry.request_id, entry.amount) == ("order-1", "5.00") and payment_message_id != message_id
    # Each webhook reads the invoice by itself, so a block can arrive between two reads. A retry has the same body.
    messages = {"silent": (message_id, event)}
    for name in ["failing", "redirecting", "gone"]:
        messages[name] = other_id, other_event = receivers[name].take_request()
        assert (other_id, remove_sync_state(other_event)) == (message_id, remove_sync_state(event)), (name, other_event, event)
    assert receivers["failing"].take_request() == messages["failing"]
    expected_errors = {"untrusted": "certificate", "failing": "500", "redirecting": "307", "gone": "410"}
    wait_until(lambda: all(text in (read_webhooks()[name].last_error or "") for name, text in expected_errors.items()))
    wait_until(lambda: read_webhooks()["secure"].pending_count == 0)
    assert read_webhooks()["gone"].disabled

    # The attempt at the silent receiver is in progress.
    server.kill()
    for name in ["silent", "failing", "gone"]:
        receivers[name].status = 204
    server.start()
    for name in ["silent", "failing"]:
        assert receivers[name].take_request() == messages[name], name
        wait_until(lambda: read_webhooks()[name].pending_count == 0)
    assert receivers["gone"].requests.empty()
    run_wallet("supplier", "webhook retry gone")
    assert receivers["gone"].take_request() == messages["gone"]
    assert receivers["secure"].requests.empty() and receivers["untrusted"].requests.empty()
    assert redirect_target.connection_count == 0
    assert server.call(web_shop, "get_request", "order-1").status == "paid"


def check_limit(server, models, admin):
    """The limit is 10.00. Returns the token of an officer."""
    first, second = (run_wallet("supplier", f"token create {name} --scope spend,approve,read")["token"] for name in ["first", "second"])
    address, receiver = run_wallet("customer", "address")["address"], Receiver(204)
    add_webhook(server, models, admin, "approvals", receiver, "approval.requested")

    def pay(index, amount="4.00"):
        body = models.NewPayment(to=address, amount=amount)
        options = {"idempotency_key": f"part-{index}", "wait": models.CreatePaymentWait.SAVED, "allow_delay": True}
        return server.call([first, second][index % 2], "create_payment", body=body, **options)

    assert pay(9, "1000.00").code == "insufficient_funds"
    # Two tokens split 24.00 into six parts, and send each part twice at once.
    with ThreadPoolExecutor(12) as pool:
        results = list(pool.map(pay, [*range(6)] * 2))
    paid_ids = {result.id for result in results if isinstance(result, models.PaymentOutcome)}
    approval_ids = {result.approval_id for result in results if isinstance(result, models.Error)}
    assert (len(paid_ids), len(approval_ids)) == (2, 4), results
    assert {receiver.take_request()[1]["data"]["id"] for _ in range(4)} == approval_ids

    server.kill()
    server.start()
    assert {result.approval_id for result in map(pay, range(6)) if isinstance(result, models.Error)} == approval_ids
    wages = [models.NewWage(to=address, amount=amount) for amount in ["1.00", "1.01"]]

    def run_payroll():
        return server.call(first, "create_payroll", body=models.NewPayroll(payments=wages), idempotency_key="wages", allow_delay=True)

    approval_id = run_payroll().approval_id
    assert server.call(first, "approve_spending", approval_id).error_code == "forbidden"
    approval = server.call(second, "approve_spending", approval_id)
    assert (approval.amount, approval.requested_by, approval.decided_by) == ("2.01", "first", "second")
    wages[1].amount = "10.10"
    assert run_payroll().approval_id != approval_id
    wages[1].amount = "1.01"
    assert [run_payroll().due_count for _ in range(2)] == [2, 0]
    assert server.call(first, "get_payment", "wages").outcome == "paid"
    return first


def check_books(server, token):
    total = Decimal(0)
    for entry in server.call(token, "list_payments", events=True).payments:
        sign = {"incoming": 1, "outgoing": -1, "internal": 0}[entry.direction]
        total += sign * Decimal(entry.amount) - (0 if sign == 1 else Decimal(entry.fee))
    assert total == Decimal(server.call(token, "get_balance").private), total
    assert run_wallet("customer", "balance")["private"] == str(Decimal("119.99") - Decimal("5.01") + Decimal("10.01"))


def check_health(server):
    wait_until(lambda: server.call("no-token", "get_health").status == "ok")
    status = json.loads(subprocess.check_output("shardnote devnet status --dir net --json".split()))
    pids = [node["pid"] for node in status["nodes"] if node["name"].startswith("gateway")]
    assert pids
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: httpx.get(f"{server.url}/health", trust_env=False).status_code == 503)
    assert server.call("no-token", "get_health").to_dict() in [{"status": "disconnected"}, {"status": "stale"}]


def main():
    for name in ["trusted", "untrusted"]:
        subprocess.run(f"openssl req {CERTIFICATE_OPTIONS} -keyout {name}.key -out {name}.pem".split(), check=True, capture_output=True)
    server, admin = Server(), run_wallet("supplier", "token create admin --scope admin")["token"]
    server.start()
    try:
        models = generate_client(server)
        check_webhooks(server, models, admin)
        check_books(server, check_limit(server, models, admin))
        check_health(server)
    finally:
        server.kill()


if __name__ == "__main__":
    main()
