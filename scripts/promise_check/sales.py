"""A till and its customer, which both use the HTTP API."""

import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field, replace
from http.client import HTTPConnection
from urllib.parse import urlsplit

from .clients import AMOUNT_RANGE, NETWORK_ARGUMENTS, Payment, Wallet, draw_payment
from .recorder import ENVIRONMENT, Call, Json, ScenarioError, format_amount

SALE_INTERVAL_EPOCH_COUNT = 2
UNPAID_SALE_INTERVAL = 5


@dataclass
class Server:
    """A running `serve`."""

    wallet: Wallet
    authority: str
    pid: int

    def send_request(
        self, path: str, key: str = "", body: Json | None = None, token: str | None = None
    ) -> Call:
        """Posts `body`, or gets `path` without one. Any status but 200 becomes exit_status 1."""
        recorder, method = self.wallet.recorder, "GET" if body is None else "POST"
        token = token or (recorder.directory / self.wallet.name / "api-token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        call = Call(self.authority, [method, path, key, json.dumps(body)], time.time())
        with closing(HTTPConnection(self.authority)) as connection:
            connection.request(method, path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            call.exit_status, call.reply = int(response.status != 200), json.load(response)
        call.end_time = time.time()
        recorder.record_call(call)
        return call


@contextmanager
def start_server(wallet: Wallet, *options: str) -> Iterator[Server]:
    arguments = ["--json", "wallet", "--dir", wallet.name, "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(
        [wallet.executable or wallet.recorder.executable, *arguments, *options],
        cwd=wallet.recorder.directory,
        env=ENVIRONMENT,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            assert process.stderr
            line = next((line for line in process.stderr if line.startswith("Listening")), None)
            if line is None:
                raise ScenarioError(f"{arguments} ended with exit_status={process.wait()}")
            # A full pipe would block the server.
            threading.Thread(target=process.stderr.read).start()
            yield Server(wallet, urlsplit(line.split()[-1]).netloc, process.pid)
        finally:
            process.kill()


@dataclass
class Checkout:
    """`sales` are never paid again. Their `lookups` are the till's answers about the invoice."""

    shop: Wallet
    customer: Wallet
    sales: list[Payment] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.till = replace(self.shop, name="till", history_calls=[], copies=[])

    def add_till(self) -> None:
        key = self.shop.run_action("till", "add", "front").require_reply()["till_key"]
        if not (self.shop.recorder.directory / self.till.name).exists():
            arguments = ["import-till-key", *NETWORK_ARGUMENTS]
            self.till.run_action(*arguments, stdin_text=key + "\n").require_reply()

    def run_sales(self, generator: random.Random, stop_event: threading.Event) -> None:
        with start_server(self.till) as till, start_server(self.customer) as customer:
            while not stop_event.is_set():
                self._run_sale(generator, till, customer)
                for sale in self.sales:
                    sale.lookups.append(till.send_request(f"/v1/requests/{sale.id}"))
                self.shop.recorder.sleep_epochs(SALE_INTERVAL_EPOCH_COUNT)

    def _run_sale(self, generator: random.Random, till: Server, customer: Server) -> None:
        sale = draw_payment(generator, self.customer, self.shop)
        sale.amount = generator.randrange(AMOUNT_RANGE[0], 2 * AMOUNT_RANGE[0])
        sale.is_refund_final = True
        is_unpaid = len(self.sales) % UNPAID_SALE_INTERVAL == 0
        terms: Json = {"amount": format_amount(sale.amount), "memo": sale.memo}
        if is_unpaid:
            terms["expires_in_seconds"] = 1
        invoice = till.send_request("/v1/requests", sale.id, terms)
        if invoice.exit_status != 0:
            return
        self.sales.append(sale)
        for _ in range(0 if is_unpaid else generator.randint(1, 2)):
            customer.send_request(
                "/v1/payments?allow_delay=true&wait=saved", sale.id, {"to": invoice.reply["uri"]}
            )

    def read_final_outcomes(self) -> None:
        call = self.till.run_action("requests")
        invoices = {row["id"]: row for row in call.require_reply()["requests"]}
        for sale in self.sales:
            sale.lookups.append(replace(call, reply=invoices[sale.id]))
