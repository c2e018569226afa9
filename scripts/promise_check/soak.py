"""Runs steady traffic without faults, and samples the resident memory of every process."""

import itertools
import random
import socket
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict

from .clients import Wallet
from .devnet import NETWORK_FILE, Devnet, map_concurrently
from .memory import MemorySample, check_samples, read_sample
from .recorder import Json, format_amount
from .sales import Checkout, Server, start_server

MIN_SOAK_EPOCH_COUNT = 600
SAMPLE_INTERVAL_EPOCH_COUNT = 10
SALE_INTERVAL_EPOCH_COUNT = 20
# Of the background transfers, those per second that light wallets pay and wait for.
MEMBER_RATE = 1
LOAD_SETUP_EPOCH_COUNT = 90


class Soak:
    def __init__(self, devnet: Devnet, seed: int, epoch_count: int) -> None:
        self.devnet, self.recorder, self.epoch_count = devnet, devnet.recorder, epoch_count
        self.generator = random.Random(seed)
        self.shop = Wallet(self.recorder, "shop", 1)
        self.scan = Wallet(self.recorder, "scan", 0)
        self.light = Wallet(self.recorder, "light", 0, is_light=True)
        self.samples: dict[str, list[MemorySample]] = defaultdict(list)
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
            urls = {name: self.devnet.get_url(name) for name in self.devnet.list_processes()}
            with socket.create_server(("127.0.0.1", 0)) as listener:
                address = f"127.0.0.1:{listener.getsockname()[1]}"
            urls["audit"] = f"http://{address}"
            for command, options in [
                ("audit", ["--state-dir", "audit", "--listen", address]),
                ("backup", ["--to", "backup"]),
            ]:
                pids[command] = stack.enter_context(self._start_follower(command, options))
            executor = stack.enter_context(ThreadPoolExecutor())
            stack.callback(self.recorder.kill_commands)
            stack.callback(stop_event.set)
            clients = [executor.submit(self._run_sales, servers, stop_event)]
            if self.devnet.load_rate:
                clients.append(executor.submit(self._run_load))
            self._sample_memory(pids, urls)
            stop_event.set()
            for client in clients:
                client.result()

    @contextmanager
    def _start_follower(self, command: str, options: list[str]) -> Iterator[int]:
        arguments = [command, "--network", NETWORK_FILE, *options, "--follow"]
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

    def _sample_memory(self, pids: dict[str, int], urls: dict[str, str]) -> None:
        end_time = time.monotonic() + self.epoch_count * self.recorder.epoch_seconds
        while time.monotonic() < end_time:
            self.recorder.sleep_epochs(SAMPLE_INTERVAL_EPOCH_COUNT)
            samples = map_concurrently(
                lambda name: read_sample(name, pids[name], urls.get(name)), pids
            )
            for name, sample in zip(pids, samples, strict=True):
                self.samples[name].append(sample)
            self.recorder.record_event(
                {"memory": dict(zip(pids, map(asdict, samples), strict=True))}
            )

    def build_report(self) -> Json:
        processes = {name: check_samples(name, samples) for name, samples in self.samples.items()}
        has_traffic = self.sale_outcomes["paid"] > 0 and (
            not self.devnet.load_rate or self.load_reply.get("outcomes", {}).get("settled", 0) > 0
        )
        return {
            "ok": has_traffic and not any(row["violations"] for row in processes.values()),
            "processes": processes,
            "sale_outcomes": self.sale_outcomes,
            "load_outcomes": self.load_reply.get("outcomes"),
        }
