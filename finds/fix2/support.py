"""A benchmark network with separate gateway roles, background load, and waits of light wallets."""

import json
import re
import signal
import subprocess
import threading
import time

from harness import Devnet, list_nodes, log_step, require_condition, wait_until  # noqa: F401


def start_network(devnet: Devnet, *options: object, epoch_ms: int = 1000) -> None:
    command = [devnet.executable.with_name("shardnote-bench"), "network", "generate", "--dir", devnet.directory]
    result = subprocess.run([*command, "--gateways", "5", "--epoch-ms", str(epoch_ms), *map(str, options)], capture_output=True, text=True)
    require_condition(result.returncode == 0, f"network generate failed: {result.stderr}")
    devnet.start_all()


def start_load(devnet: Devnet, rate: int, seconds: int, *options: object) -> subprocess.Popen:
    command = [devnet.executable.with_name("shardnote-bench"), "load", "--network-directory", devnet.directory, "--wallets", 0]
    log_path = devnet.root_directory / "load.log"
    with log_path.open("wb") as log:
        process = subprocess.Popen([*map(str, [*command, "--rate", rate, "--seconds", seconds, *options])], stdout=log, stderr=log)
    devnet.children.append(process)
    require_condition(wait_until(lambda: " 5 s:" in log_path.read_text(), 120), f"the load has not started: {log_path.read_text()}")
    return process


def create_wallet(devnet: Devnet, name: str, shard: int, *options: object) -> dict:
    return devnet.create_wallet(name, shard, "--allow-benchmark-network", *options)


def list_gateways(devnet: Devnet, role: str = "") -> list[str]:
    return [name for name in devnet.read_manifest() if name.startswith("gateway") and role in name]


def kill_processes(devnet: Devnet, names: list[str]) -> None:
    devnet.stop_processes(names, signal.SIGKILL)


class Wait:
    """A running `request --new-sale --wait`. `paid_at` is the time at which it has printed `paid`."""

    def __init__(self, devnet: Devnet, wallet: str, seconds: float, *options: str) -> None:
        arguments = ["--json", "wallet", "--dir", devnet.root_directory / wallet, "request", "--amount", "1.00", "--new-sale", "--wait", int(seconds), *options]
        self.process = subprocess.Popen([devnet.executable, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        devnet.children.append(self.process)
        self.wallet, self.uri, self.paid_at, self.started_at, self.lines = wallet, None, None, time.time(), []
        self.reader = threading.Thread(target=self.read_lines, daemon=True)
        self.reader.start()

    def read_lines(self) -> None:
        for line in self.process.stderr:
            self.lines.append(line)
            if match := re.search(r"shardnote:[a-z0-9]+", line):
                self.uri = self.uri or match[0]
            if ": paid" in line and not self.paid_at:
                self.paid_at = time.time()

    def read_uri(self) -> str:
        require_condition(wait_until(lambda: self.uri, 20), f"wallet={self.wallet} has printed no invoice: {self.lines}")
        return self.uri

    def read_result(self) -> dict:
        reply = json.loads(self.process.stdout.read())
        self.process.wait(), self.reader.join()
        summary = {key: reply[key] for key in ("status", "outcome", "stale", "error_code", "error") if key in reply}
        log_step(f"wallet={self.wallet} paid_after={self.paid_at and round(self.paid_at - self.started_at, 1)} {str(summary)[:400]}")
        return reply
