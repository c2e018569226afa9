"""Runs a shop's till through a restore and three outages.

Usage: till_client.py SHARDNOTE
The working directory holds a devnet with 2 shards in `net`.
"""

import contextlib
import http.client
import json
import os
import pathlib
import select
import shutil
import signal
import socket
import subprocess
import sys
import time

from http_client import TIMEOUT_SECONDS, Client, serve_wallet

EXECUTABLE = sys.argv[1]
NETWORK = "--network net/network.toml"
TERMS = {"amount": "12.50", "expires_in_seconds": 3600}
MAX_CONCURRENT_PAYMENT_COUNT = 64


def build_command(arguments):
    return [EXECUTABLE, *arguments.split()]


def run_command(arguments, stdin="", expected_exit_code=0):
    command = build_command(f"--json {arguments}")
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == expected_exit_code, (arguments, result.stdout, result.stderr)
    return json.loads(result.stdout)


def run_wallet(name, arguments, **options):
    return run_command(f"wallet --dir {name} {arguments}", **options)


@contextlib.contextmanager
def start_wallet(name, arguments, progress_prefix):
    """Yields the process once a line of its stderr starts with `progress_prefix`."""
    command = ["timeout", "--foreground", str(TIMEOUT_SECONDS), *build_command(f"wallet --dir {name} {arguments}")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any(line.startswith(progress_prefix) for line in process.stderr), arguments
            yield process
        finally:
            process.terminate()


def wait_until(read_value, is_expected):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_expected(value := read_value()):
        assert time.monotonic() < deadline, value
        time.sleep(0.2)
    return value


def wait_for_invoice(till, key, is_expected):
    return wait_until(lambda: till.call("GET", "/v1/requests/{id}", key=key), is_expected)


@contextlib.contextmanager
def pause_chain(chain):
    pids = [node["pid"] for node in run_command("devnet status --dir net")["nodes"] if node["chain"] == chain][:4]
    assert pids
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_proxy(client):
    """Yields a client behind nginx with its default buffering, or `client` if nginx is not installed."""
    assert client.open_response("GET", "/v1/incoming").headers["X-Accel-Buffering"] == "no"
    executable = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
    if executable is None:
        print("nginx is not installed, so events are read without a proxy")
        yield client
        return
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    paths = " ".join(f"{name}_temp_path nginx-temp;" for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    pathlib.Path("nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths}"
        f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://{client.host}; }} }} }}"
    )
    with subprocess.Popen([executable, "-p", os.getcwd(), "-c", "nginx.conf", "-e", "stderr"]) as proxy:
        try:
            wait_until(lambda: is_listening(port), bool)
            yield Client(f"127.0.0.1:{port}", client.token)
        finally:
            proxy.terminate()


def create_wallets():
    """Returns the till's key. The shop pays a wage before and after it adds the till."""
    addresses = {
        name: run_wallet(name, f"create {NETWORK} --shard {shard}")["address"]
        for name, shard in [("shop", 1), ("customer", 0)]
    }
    run_command(f"devnet fund --dir net --to {addresses['shop']} --amount 2000")
    pathlib.Path("staff.csv").write_text(f"Account,Amount\n{addresses['customer']},910\n")
    run_wallet("shop", "payroll staff.csv --id january --yes --allow-delay")
    till_key = run_wallet("shop", "till add front")["till_key"]
    run_wallet("shop", "payroll staff.csv --id february --yes --allow-delay")
    run_wallet("till", f"import-till-key {NETWORK}", stdin=till_key)
    return till_key


def check_wages_are_hidden(till):
    assert run_wallet("shop", "disclose --id february --part 1")["amount"] == "910.00"
    assert till.call("GET", "/v1/payments")["payments"] == run_wallet("till", "history")["payments"] == []
    till.call("GET", "/v1/payments/{id}", key="february", expected_status=404)
    till.call("GET", "/v1/balance", expected_status=403)
    for arguments in ["disclose --id february --part 1", "balance", "viewing-key", "address", "till list"]:
        assert run_wallet("till", arguments, expected_exit_code=1)["error_code"] == "till_restricted"
    viewing_key = run_wallet("shop", "viewing-key")["viewing_key"]
    refusal = run_wallet("other", f"import-till-key {NETWORK}", stdin=viewing_key, expected_exit_code=1)
    assert "expected a till key" in refusal["error"]


def check_first_sale(till):
    """Returns the cursor of the sale's event."""
    invoice = till.call("POST", "/v1/requests", TERMS, "order-1")
    assert till.call("POST", "/v1/requests", TERMS, '"order-1"')["uri"] == invoice["uri"]
    till.call("POST", "/v1/requests", TERMS, '"order-1', expected_status=400)
    till.call("POST", "/v1/requests", {**TERMS, "expires_in_seconds": 60}, "order-1", expected_status=409)
    # Release 0.1.0 stored a quoted key with its quotes.
    old_invoice = run_wallet("till", 'request --id "old"')
    assert till.call("POST", "/v1/requests", {}, '"old"')["id"] == old_invoice["id"] == '"old"'
    assert run_wallet("shop", f"send --to {invoice['uri']}", expected_exit_code=1)["error_code"] == "own_invoice"
    with start_proxy(till) as proxy, start_wallet("till", "watch", "Watching") as watch:
        watch.stdout.close()
        events = proxy.open_stream()
        run_wallet("customer", f"send --to {invoice['uri']} --allow-delay")
        cursor, payment = next(events)
        assert payment["request_id"] == "order-1"
        assert watch.wait() == 1 and "cannot write to stdout" in watch.stderr.read()
    for arguments in ["wallet --dir till request --amount 1", "--json wallet --dir till history", "--help"]:
        read_end, write_end = os.pipe()
        os.close(read_end)
        result = subprocess.run(build_command(arguments), stdout=write_end, stderr=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
        os.close(write_end)
        assert result.returncode == 1 and b"cannot write to stdout" in result.stderr, arguments
    return cursor


def check_restored_till(till):
    refusal = till.call("GET", "/v1/requests/{id}", key="order-1", expected_status=409)
    assert refusal["error_code"] == "request_terms_missing"
    refusal = till.call("POST", "/v1/requests", TERMS, "order-1", expected_status=409)
    assert refusal["error_code"] == "request_id_paid" and "received=12.50" in refusal["error"], refusal
    invoice = till.call("POST", "/v1/requests", {**TERMS, "recover": True}, "order-1")
    assert (invoice["status"], invoice["outcome"], invoice["received"]) == ("paid", "paid", "12.50")
    run_wallet("customer", f"send --to {invoice['uri']} --allow-delay")
    assert run_wallet("customer", "balance")["private"] == "1807.49"


def check_waiting_payments(payer):
    """The shard of `payer` is paused, and a pending payment holds funds that each of these needs."""
    body = json.dumps({"to": run_wallet("shop", "address")["address"], "amount": "1500"})
    with contextlib.ExitStack() as stack:
        connections = {}
        for index in range(MAX_CONCURRENT_PAYMENT_COUNT + 1):
            connection = http.client.HTTPConnection(payer.host, timeout=TIMEOUT_SECONDS)
            stack.callback(connection.close)
            headers = {"Authorization": f"Bearer {payer.token}", "Content-Type": "application/json"}
            connection.request("POST", "/v1/payments?allow_delay=true", body, {**headers, "Idempotency-Key": f"k{index}"})
            connections[connection.sock] = connection
        readable_sockets, _, _ = select.select(connections, [], [], TIMEOUT_SECONDS)
        assert b"max_concurrent_request_count" in connections[readable_sockets[0]].getresponse().read()
        assert payer.call("GET", "/v1/balance")["pending"] == "12.50"
        refusal = payer.call("POST", "/v1/requests", TERMS, "beside-payments", expected_status=503)
        assert refusal["error_code"] == "stale", refusal
        payer.call("POST", "/v1/requests", {**TERMS, "new_sale": True}, "beside-payments")


def check_interrupted_payment(till):
    with pause_chain("shard-0"):
        invoice = till.call("POST", "/v1/requests", {**TERMS, "expires_in_seconds": 10}, "order-2")
        with start_wallet("customer", f"--json send --to {invoice['uri']} --allow-delay", "Submitted") as send:
            send.send_signal(signal.SIGINT)
            payment = json.load(send.stdout)
        assert payment["status"] == "pending" and "do not pay again" in payment["error"], payment
        lookup = f"payment --id {payment['id']}"
        invoice = wait_for_invoice(
            till, "order-2", lambda invoice: invoice["status"] == "expired" and "shard-0" in invoice["lagging_chains"]
        )
        assert invoice["outcome"] == run_wallet("customer", lookup)["outcome"] == "wait"
        with serve_wallet(EXECUTABLE, "customer") as customer:
            check_waiting_payments(customer)
    wait_until(lambda: run_wallet("customer", lookup), lambda payment: payment["outcome"] == "paid")
    wait_for_invoice(till, "order-2", lambda invoice: invoice["outcome"] == "paid")


def check_stale_till(till):
    till.call("POST", "/v1/requests", TERMS, "order-3")
    with pause_chain("shard-1"), start_wallet("till", "watch", "warning: no gateway proves"):
        invoice = wait_for_invoice(till, "order-3", lambda invoice: invoice["stale"] and "shard-1" in invoice["lagging_chains"])
        assert invoice["outcome"] == "wait"
    wait_for_invoice(till, "order-3", lambda invoice: not invoice["stale"])
    with pause_chain("gateway"):
        assert wait_for_invoice(till, "order-3", lambda invoice: invoice["stale"])["outcome"] == "wait"
        health = till.open_response("GET", "/health")
        assert health.status == 503, health.read()
        history = till.call("GET", "/v1/payments")
        till.receipt = history["payments"][0]["receipt"]
        for template in ["/v1/payments", "/v1/requests", "/v1/sales", "/v1/sales/{receipt}", "/v1/statement"]:
            assert till.call("GET", template)["stale"], template
        till.call("POST", "/v1/sales/{receipt}/confirm", expected_status=503)
        till.call("POST", "/v1/requests/{id}/cancel", key="order-3", expected_status=503)
    wait_until(lambda: till.call("GET", "/v1/payments"), lambda history: not history["stale"])


def check_start_without_gateway():
    run_command("devnet down --dir net")
    with serve_wallet(EXECUTABLE, "till") as till:
        assert till.call("GET", "/v1/requests/{id}", key="order-1", expected_status=503)["error_code"] == "unavailable"
        run_command("devnet up --dir net")
        wait_until(lambda: till.open_response("GET", "/v1/payments").status, lambda status: status == 200)
        invoice = till.call("GET", "/v1/requests/{id}", key="order-1")
        assert (invoice["outcome"], invoice["final"]) == ("paid", True), invoice


def main():
    till_key = create_wallets()
    with serve_wallet(EXECUTABLE, "till") as till:
        check_wages_are_hidden(till)
        run_wallet("till", "backup --to last-night")
        cursor = check_first_sale(till)
    with serve_wallet(EXECUTABLE, "last-night") as till:
        check_restored_till(till)
        check_interrupted_payment(till)
        run_wallet("replacement", f"import-till-key {NETWORK}", stdin=till_key)
        with serve_wallet(EXECUTABLE, "replacement") as replacement:
            _, payment = next(replacement.open_stream({"Last-Event-ID": cursor}))
            assert payment["id"] == till.call("GET", "/v1/payments")["payments"][1]["id"]
            replacement.call("GET", "/v1/incoming", headers={"Last-Event-ID": "99999"}, expected_status=400)
        assert run_wallet("shop", "balance")["private"] == "204.97"
        check_stale_till(till)
    check_start_without_gateway()


if __name__ == "__main__":
    main()
