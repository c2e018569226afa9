#!/usr/bin/env python3
"""Measures the throughput of `wallet serve` on a running devnet.

Concurrent clients create invoices at a shop's server and pay some of them through a payer's
server on the same shard. The result is one JSON object. A failed request, an unsettled payment or
a wrong final balance raises an exception.

With --guarded, the clients have scoped tokens, the payer's server counts each payment against
--approval-above, and the shop has two webhooks, one of whose receivers never answers.
"""

import argparse
import json
import os
import re
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Queue
from typing import Any

TIMEOUT_SECONDS = 240
NOTE_AMOUNT = Decimal(1000)
INVOICE_AMOUNT = Decimal(1)
FUNDING_CLIENT_COUNT = 16

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Server:
    """The HTTP API of a running `wallet serve`."""

    address: str
    token: str

    def post_json(self, path: str, idempotency_key: str, body: JsonObject) -> JsonObject:
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
            "Idempotency-Key": idempotency_key,
        }
        with closing(HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request("POST", path, json.dumps(body).encode(), headers)
            response = connection.getresponse()
            result: JsonObject = json.load(response)
        if response.status >= 300:
            raise RuntimeError(f"POST {path} returned status={response.status}: {result}")
        return result

    def create_invoice(self, index: int, amount: Decimal = INVOICE_AMOUNT) -> str:
        body = {"amount": str(amount)}
        return str(self.post_json("/v1/requests", f"invoice-{index}", body)["uri"])

    def create_new_sale(self, index: int) -> str:
        """Creates an invoice that waits for no read fence."""
        body = {"amount": str(INVOICE_AMOUNT), "new_sale": True}
        return str(self.post_json("/v1/requests", f"sale-{index}", body)["uri"])

    def pay_invoice(self, index: int, uri: str) -> str:
        """Waits for settlement, and returns the payment's id."""
        payment = self.post_json("/v1/payments?wait=settled", f"payment-{index}", {"to": uri})
        if payment["status"] != "settled":
            raise RuntimeError(f"expected status=settled: {payment}")
        return str(payment["id"])


@dataclass(frozen=True)
class Wallet:
    """A wallet directory and the executable that operates on it."""

    executable: Path
    directory: Path

    def run_command(self, *arguments: str | Path) -> JsonObject:
        return run_command(self.executable, "wallet", "--dir", self.directory, *arguments)

    def check_balance(self, expected: Decimal) -> None:
        balance = Decimal(self.run_command("balance")["private"])
        if balance != expected:
            raise RuntimeError(f"{self.directory.name} has balance={balance}, expected {expected}")

    @contextmanager
    def start_server(self, scope: str | None = None, *options: str) -> Iterator[Server]:
        """Without `scope`, the clients use the wallet's own token."""
        token = scope and self.run_command("token", "create", scope, "--scope", scope)["token"]
        command = [str(self.executable), "wallet", "--dir", str(self.directory), "--json"]
        # The fees of background sweeps would make the final balances depend on timing.
        command += ["serve", "--listen", "127.0.0.1:0", "--sweep-above", "0", *options]
        log_path = self.directory.with_suffix(".log")
        with (
            log_path.open("w") as log_file,
            subprocess.Popen(command, stdout=log_file, stderr=log_file) as process,
        ):
            try:
                address = wait_for_listen_address(process, log_path)
                yield Server(address, token or (self.directory / "api-token").read_text().strip())
            finally:
                process.terminate()


@contextmanager
def receive_webhooks(shop: Wallet) -> Iterator[Queue[float]]:
    """Yields the seconds from the timestamp of each paid invoice's block to its webhook."""
    delays: Queue[float] = Queue()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            event = json.loads(self.rfile.read(int(self.headers["content-length"])))
            delays.put(time.time() - datetime.fromisoformat(event["timestamp"]).timestamp())
            self.send_response_only(204)
            self.end_headers()

    with (
        socket.create_server(("127.0.0.1", 0)) as silent_socket,
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as receiver,
    ):
        for name, listener in (("silent", silent_socket), ("receiver", receiver.socket)):
            url = f"http://127.0.0.1:{listener.getsockname()[1]}/"
            shop.run_command("webhook", "create", name, "--url", url)
        threading.Thread(target=receiver.serve_forever).start()
        try:
            yield delays
        finally:
            receiver.shutdown()


def wait_for_listen_address(process: subprocess.Popen[bytes], log_path: Path) -> str:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        if match := re.search(r"Listening on http://(\S+)\n", log_path.read_text()):
            return match[1]
        time.sleep(0.1)
    raise RuntimeError(f"serve did not start: {log_path.read_text()}")


def run_command(*command: str | Path) -> JsonObject:
    process = subprocess.run(
        [*command, "--json"], capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
    )
    if process.returncode != 0:
        raise RuntimeError(f"{command} failed: {process.stdout}{process.stderr}")
    result: JsonObject = json.loads(process.stdout)
    return result


def measure_rate(
    send_request: Callable[[int], str], request_count: int, client_count: int
) -> tuple[list[str], float]:
    """Calls `send_request` with each index, and returns the results and the calls per second."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(client_count) as executor:
        results = list(executor.map(send_request, range(request_count)))
    return results, round(request_count / (time.monotonic() - start_time), 2)


def fund_payer(devnet_directory: Path, funder: Wallet, payer: Wallet, note_count: int) -> None:
    """Gives `payer` `note_count` notes of `NOTE_AMOUNT` through payments from `funder`."""
    options = ["--to", funder.run_command("address")["address"]]
    options += ["--amount", str(NOTE_AMOUNT * (note_count + 1))]
    run_command(funder.executable, "devnet", "fund", "--dir", devnet_directory, *options)
    with funder.start_server() as funder_server, payer.start_server() as payer_server:
        uris = [payer_server.create_invoice(index, NOTE_AMOUNT) for index in range(note_count)]
        with ThreadPoolExecutor(FUNDING_CLIENT_COUNT) as executor:
            list(executor.map(funder_server.pay_invoice, range(note_count), uris))
    payer.check_balance(NOTE_AMOUNT * note_count)


def run_benchmark(arguments: argparse.Namespace, work_directory: Path) -> JsonObject:
    funder, payer, shop = (
        Wallet(arguments.executable, work_directory / name) for name in ("funder", "payer", "shop")
    )
    for wallet in (funder, payer, shop):
        wallet.run_command("create", "--network", arguments.dir / "network.toml", "--shard", "0")
    fund_payer(arguments.dir, funder, payer, arguments.notes)
    options = ["--to", shop.run_command("address")["address"], "--amount", str(INVOICE_AMOUNT)]
    fee = Decimal(payer.run_command("send", "--dry-run", *options)["fees"])

    result: JsonObject = {}
    with ExitStack() as stack:
        if arguments.guarded:
            delays = stack.enter_context(receive_webhooks(shop))
            limit = str(INVOICE_AMOUNT * arguments.payments)
            shop_server = stack.enter_context(shop.start_server("invoice"))
            payer_server = stack.enter_context(
                payer.start_server("spend", "--approval-above", limit)
            )
        else:
            shop_server = stack.enter_context(shop.start_server())
            payer_server = stack.enter_context(payer.start_server())
        _, new_sale_rate = measure_rate(
            shop_server.create_new_sale, arguments.invoices, arguments.clients
        )
        uris, invoice_rate = measure_rate(
            shop_server.create_invoice, arguments.invoices, arguments.clients
        )
        _, payment_rate = measure_rate(
            lambda index: payer_server.pay_invoice(index, uris[index]),
            arguments.payments,
            arguments.clients,
        )
        if arguments.guarded:
            seconds = [delays.get(timeout=TIMEOUT_SECONDS) for _ in range(arguments.payments)]
            result["median_webhook_delay_ms"] = round(1000 * statistics.median(seconds))
            result["max_webhook_delay_ms"] = round(1000 * max(seconds))
    shop.check_balance(INVOICE_AMOUNT * arguments.payments)
    payer.check_balance(NOTE_AMOUNT * arguments.notes - (INVOICE_AMOUNT + fee) * arguments.payments)
    return result | {
        "note_count": arguments.notes,
        "new_sales_per_second": new_sale_rate,
        "invoices_per_second": invoice_rate,
        "payments_per_second": payment_rate,
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the path of `shardnote`")
    parser.add_argument("--dir", type=Path, required=True, help="the directory of a running devnet")
    parser.add_argument("--notes", type=int, default=1, help="the payer's initial note count")
    parser.add_argument("--clients", type=int, default=50, help="the concurrent request count")
    parser.add_argument("--invoices", type=int, default=1000, help="how many invoices to create")
    parser.add_argument("--payments", type=int, default=60, help="how many invoices to pay")
    parser.add_argument("--guarded", action="store_true", help="use tokens, a limit and webhooks")
    arguments = parser.parse_args()
    if min(arguments.notes, arguments.clients, arguments.payments) < 1:
        parser.error("--notes, --clients and --payments must be at least 1")
    if arguments.payments > arguments.invoices:
        parser.error(f"--payments {arguments.payments} exceeds --invoices {arguments.invoices}")
    return arguments


if __name__ == "__main__":
    os.environ["SHARDNOTE_PASSPHRASE"] = "benchmark passphrase"
    os.environ.pop("SHARDNOTE_API_TOKEN", None)
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(json.dumps(run_benchmark(parse_arguments(), Path(temporary_directory))))
