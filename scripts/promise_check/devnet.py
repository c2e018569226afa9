"""Starts a devnet and injects faults by the pids of `devnet status`."""

import os
import shutil
import signal
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from .recorder import Call, Json, Recorder, ScenarioError

NETWORK_DIRECTORY = "net"
NETWORK_FILE = "net/network.toml"
CHAINS = ["root", "zone-0", "shard-0", "shard-1"]
# The default of `devnet up`.
GATEWAY_COUNT = 5
BENCH_NAME = "shardnote-bench"
FEE = 1
# docs/faults.md: every process is current again within 60 epochs of the last fault.
RECOVERY_EPOCH_COUNT = 60

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(max_workers=64) as executor:
        return list(executor.map(function, items))


def list_nodes(chain: str) -> list[str]:
    return [f"{chain}-{index}" for index in range(10)]


class Devnet:
    def __init__(self, recorder: Recorder, load_rate: int) -> None:
        self.recorder = recorder
        self.load_rate = load_rate
        self.fault_count = 0
        # A process runs the executable of the `devnet` command that starts it.
        self.executable = recorder.executable
        self._processes: dict[str, Json] = {}

    def run_action(self, action: str, *arguments: str) -> Json:
        return self.try_action(action, *arguments).require_reply()

    def try_action(self, action: str, *arguments: str) -> Call:
        command = ["devnet", action, "--dir", NETWORK_DIRECTORY, *arguments]
        return self.recorder.run_command(command, executable=self.executable)

    def inspect_network(self, command: str, executable: Path | None = None) -> Call:
        """Runs `status` or `audit`, by default with the release of the servers."""
        arguments = [command, "--network", NETWORK_FILE]
        return self.recorder.run_command(arguments, executable=executable or self.executable)

    def list_processes(self) -> list[str]:
        return list(self._processes)

    def list_gateways(self) -> list[str]:
        return [name for name in self._processes if name.startswith("gateway-")]

    def get_running_executable(self, name: str) -> Path:
        return Path(f"/proc/{self._processes[name]['pid']}/exe").readlink()

    def start_network(self, epoch_ms: int) -> None:
        """The load generator needs a benchmark network; without load it is a plain devnet."""
        if self.load_rate:
            arguments = ["network", "generate", "--dir", NETWORK_DIRECTORY, "--shards", "2"]
            arguments += ["--gateways", str(GATEWAY_COUNT), "--epoch-ms", str(epoch_ms)]
            bench_executable = self.executable.with_name(BENCH_NAME)
            self.recorder.run_command(arguments, executable=bench_executable).require_reply()
        self.run_action("up", "--epoch-ms", str(epoch_ms))

    def run_load(self, start_time: int, epoch_count: int) -> Call:
        """The generator checks its own history, but not its settlement times."""
        seconds = round(epoch_count * self.recorder.epoch_seconds)
        arguments = ["load", "--network-directory", NETWORK_DIRECTORY, "--wallets", "0"]
        arguments += ["--rate", str(self.load_rate), "--seconds", str(seconds)]
        arguments += ["--start-at", str(start_time), "--outage", f"all:0:{10 * seconds}"]
        bench_executable = self.executable.with_name(BENCH_NAME)
        return self.recorder.run_command(arguments, executable=bench_executable)

    def wait_until_recovered(self, stopped_names: Iterable[str] = ()) -> None:
        """Waits until all but `stopped_names` vote or serve, and `shardnote status` passes."""
        excluded_names = set(stopped_names)
        deadline = time.time() + RECOVERY_EPOCH_COUNT * self.recorder.epoch_seconds
        while True:
            self._processes = {row["name"]: row for row in self.run_action("status")["nodes"]}
            unready_states = {
                name: row["state"]
                for name, row in self._processes.items()
                if name not in excluded_names and row["state"] not in ("voting", "serving")
            }
            if "stopped" in unready_states.values():
                raise ScenarioError(f"a process exited by itself: {unready_states}")
            status_call = self.inspect_network("status")
            if not unready_states and status_call.exit_status == 0:
                return
            if time.time() > deadline:
                raise ScenarioError(
                    f"no recovery within {RECOVERY_EPOCH_COUNT} epochs: "
                    f"unready_states={unready_states}, status={status_call.reply}"
                )
            self.recorder.sleep_epochs(1)

    def send_signal(self, names: list[str], signal_number: signal.Signals) -> None:
        for name in names:
            os.kill(self._processes[name]["pid"], signal_number)
        self.fault_count += 0 if signal_number == signal.SIGCONT else len(names)
        self.recorder.record_event({"signal": signal_number.name, "names": names})

    def wipe_disks(self, names: list[str]) -> None:
        """Deletes the data directories of killed processes."""
        self.wait_until_stopped(names)
        for name in names:
            shutil.rmtree(self.recorder.directory / self._processes[name]["data_directory"])
        self.recorder.record_event({"wiped": names})

    def restart_processes(self, names: list[str]) -> None:
        self.wait_until_stopped(names)
        for reply in map_concurrently(lambda name: self.run_action("start-node", name), names):
            self._processes[reply["name"]]["pid"] = reply["pid"]

    def wait_until_stopped(self, names: list[str]) -> None:
        for _ in range(RECOVERY_EPOCH_COUNT):
            rows = self.run_action("status")["nodes"]
            if all(row["pid"] is None for row in rows if row["name"] in names):
                return
            self.recorder.sleep_epochs(1)
        raise ScenarioError(f"names={names} are still running after {RECOVERY_EPOCH_COUNT} epochs")
