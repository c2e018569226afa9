"""Runs steady traffic without faults, and samples the resident memory of every process."""

import itertools
import random
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .clients import Wallet
from .devnet import NETWORK_FILE, Devnet, map_concurrently
from .recorder import Json, ScenarioError, format_amount
from .sales import Checkout, Server, start_server

MIN_SOAK_EPOCH_COUNT = 600
SAMPLE_INTERVAL_EPOCH_COUNT = 10
SALE_INTERVAL_EPOCH_COUNT = 20
# Of the background transfers, those per second that light wallets pay and wait for.
MEMBER_RATE = 1
LOAD_SETUP_EPOCH_COUNT = 90
PERIOD_COUNT = 6
# The last period's median may exceed that of two periods earlier by this fraction.
MAX_GROWTH_FRACTION = 0.03
MEMORY_KEYS = ("VmRSS", "RssAnon")


def read_memory(name: str, pid: int) -> Json:
    """Returns each of MEMORY_KEYS in KiB."""
    path = Path(f"/proc/{pid}/status")
    rows = [line.split() for line in path.read_text().splitlines()] if path.exists() else []
    memory = {row[0][:-1]: int(row[1]) for row in rows if row[0][:-1] in MEMORY_KEYS}
    if not memory:
        raise ScenarioError(f"{name} with pid={pid} has exited")
    return memory


def summarize_memory(samples: list[Json]) -> Json:
    """Returns the median MiB of each period, and whether the resident memory has levelled off."""
    bounds = [len(samples) * index // PERIOD_COUNT for index in range(PERIOD_COUNT + 1)]
    periods = [samples[start:end] for start, end in itertools.pairwise(bounds)]
    resident, anonymous = (
        [round(statistics.median(row[key] for row in period) / 1024, 1) for period in periods]
        for key in MEMORY_KEYS
    )
    return {
        "resident_mib": resident,
        "anonymous_mib": anonymous,
        "is_level": resident[-1] <= resident[-3] * (1 + MAX_GROWTH_FRACTION),
    }


class Soak:
    def __init__(self, devnet: Devnet, seed: int, epoch_count: int) -> None:
        self.devnet, self.recorder, self.epoch_count = devnet, devnet.recorder, epoch_count
        self.generator = random.Random(seed)
        self.shop = Wallet(self.recorder, "shop", 1)
        self.scan = Wallet(self.recorder, "scan", 0)
        self.light = Wallet(self.recorder, "light", 0, is_light=True)
        self.samples: dict[str, list[Json]] = defaultdict(list)
        self.sale_outcomes: Counter[str] = Counter()
        self.load_reply: Json = {}

    def run_phases(self) -> None:
        self.devnet.wait_until_recovered()
        wallets = [self.shop, self.scan, self.light]
        map_concurrently(Wallet.create_keys, wallets)
        for wallet in wallets:
            amount_text = format_amount(wallet.opening_balance)
            self.devnet.run_action("fund", "--to", wallet.address, "--amount", amount_text)
        checkout = Checkout(self.shop, self.scan)
        checkout.add_till()
        stop_event = threading.Event()
        with ExitStack() as stack:
            servers = {
                wallet.name: stack.enter_context(start_server(wallet))
                for wallet in [*wallets, checkout.till]
            }
            pids = {name: self.devnet.get_pid(name) for name in self.devnet.list_processes()}
            pids |= {f"serve-{name}": server.pid for name, server in servers.items()}
            for command, option in [("audit", "--state-dir"), ("backup", "--to")]:
                pids[command] = stack.enter_context(self._start_follower(command, option))
            executor = stack.enter_context(ThreadPoolExecutor())
            stack.callback(self.recorder.kill_commands)
            stack.callback(stop_event.set)
            clients = [executor.submit(self._run_sales, servers, stop_event)]
            if self.devnet.load_rate:
                clients.append(executor.submit(self._run_load))
            self._sample_memory(pids)
            stop_event.set()
            for client in clients:
                client.result()

    @contextmanager
    def _start_follower(self, command: str, directory_option: str) -> Iterator[int]:
        arguments = [command, "--network", NETWORK_FILE, directory_option, command, "--follow"]
        with (
            (self.recorder.directory / f"{command}.log").open("w") as log_file,
            subprocess.Popen(
                [self.recorder.executable, *arguments],
                cwd=self.recorder.directory,
                stdout=log_file,
                stderr=log_file,
            ) as process,
        ):
            try:
                yield process.pid
            finally:
                process.kill()

    def _run_load(self) -> None:
        start_time = round(time.time() + LOAD_SETUP_EPOCH_COUNT * self.recorder.epoch_seconds)
        options = ["--member-rate", str(MEMBER_RATE)]
        epoch_count = self.epoch_count - LOAD_SETUP_EPOCH_COUNT
        self.load_reply = self.devnet.run_load(start_time, epoch_count, *options).reply

    def _run_sales(self, servers: dict[str, Server], stop_event: threading.Event) -> None:
        routes = [("scan", "till"), ("light", "till"), ("shop", "light"), ("light", "scan")]
        for index, (payer_name, payee_name) in enumerate(itertools.cycle(routes)):
            sale_id, payee = f"sale-{index}", servers[payee_name]
            terms = {"amount": format_amount(self.generator.randrange(100, 10_000))}
            invoice = payee.send_request("/v1/requests", sale_id, terms)
            if invoice.exit_status == 0:
                body = {"to": invoice.reply["uri"]}
                servers[payer_name].send_request("/v1/payments?allow_delay=true", sale_id, body)
            is_stopped = stop_event.wait(SALE_INTERVAL_EPOCH_COUNT * self.recorder.epoch_seconds)
            reply = payee.send_request(f"/v1/requests/{sale_id}").reply
            self.sale_outcomes[str(reply.get("outcome", reply.get("error_code")))] += 1
            if is_stopped:
                return

    def _sample_memory(self, pids: dict[str, int]) -> None:
        for _ in range(self.epoch_count // SAMPLE_INTERVAL_EPOCH_COUNT):
            self.recorder.sleep_epochs(SAMPLE_INTERVAL_EPOCH_COUNT)
            memory_by_name = {name: read_memory(name, pid) for name, pid in pids.items()}
            self.recorder.record_event({"memory_kib": memory_by_name})
            for name, memory in memory_by_name.items():
                self.samples[name].append(memory)

    def build_report(self) -> Json:
        processes = {name: summarize_memory(samples) for name, samples in self.samples.items()}
        has_traffic = self.sale_outcomes["paid"] > 0 and (
            not self.devnet.load_rate or self.load_reply.get("outcomes", {}).get("settled", 0) > 0
        )
        return {
            "ok": has_traffic and all(row["is_level"] for row in processes.values()),
            "processes": processes,
            "sale_outcomes": self.sale_outcomes,
            "load_outcomes": self.load_reply.get("outcomes"),
        }
