"""Starts a devnet and injects faults by the pids of `devnet status`."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from .recorder import COMMAND_TIMEOUT_EPOCH_COUNT, Call, Json, Recorder, ScenarioError

NETWORK_DIRECTORY = "net"
NETWORK_FILE = "net/network.toml"
LOST_DIRECTORY = "lost"
CHAINS = ["root", "zone-0", "shard-0", "shard-1"]
# The default of `devnet up`.
GATEWAY_COUNT = 5
BENCH_NAME = "shardnote-bench"
FEE = 1
# docs/faults.md: every process is current again within 60 epochs of the last fault.
RECOVERY_EPOCH_COUNT = 60
BACKFILL_EPOCH_COUNT = 180
# docs/monitoring.md: a chain has stalled after 5 epochs without a block.
STALL_EPOCH_COUNT = 7
# Each signal, and the epochs until the next one.
THROTTLE_STEPS = [(signal.SIGSTOP, 0.18), (signal.SIGCONT, 0.03)]

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(max_workers=64) as executor:
        return list(executor.map(function, items))


def list_nodes(chain: str) -> list[str]:
    return [f"{chain}-{index}" for index in range(10)]


class Devnet:
    def __init__(self, recorder: Recorder, load_rate: int, has_separate_roles: bool) -> None:
        self.recorder = recorder
        self.load_rate = load_rate
        self.has_separate_roles = has_separate_roles
        self.fault_count = 0
        # A process runs the executable of the `devnet` command that starts it.
        self.executable = recorder.executable
        # The processes whose pid has changed although they were not stopped.
        self.crashed_names: set[str] = set()
        self._stopped_pids: set[int] = set()
        self._processes: dict[str, Json] = {}

    def run_action(self, action: str, *arguments: str) -> Json:
        return self.try_action(action, *arguments).require_reply()

    def try_action(self, action: str, *arguments: str) -> Call:
        command = ["devnet", action, "--dir", NETWORK_DIRECTORY, *arguments]
        return self.recorder.run_command(command, executable=self.executable)

    def inspect_network(self, command: str, executable: Path | None = None) -> Call:
        """Runs `command` with the network file, by default with the release of the servers."""
        arguments = [*command.split(), "--network", NETWORK_FILE]
        return self.recorder.run_command(arguments, executable=executable or self.executable)

    def list_processes(self) -> list[str]:
        return list(self._processes)

    def list_gateways(self) -> list[str]:
        return [name for name in self._processes if name.startswith("gateway-")]

    def list_operator_processes(self, operator_index: int) -> list[str]:
        prefix = f"gateway-{operator_index}-"
        return [name for name in self._processes if f"{name}-".startswith(prefix)]

    def get_pid(self, name: str) -> int:
        return int(self._processes[name]["pid"])

    def get_url(self, name: str) -> str:
        return str(self._processes[name]["url"])

    def get_running_executable(self, name: str) -> Path:
        return Path(f"/proc/{self.get_pid(name)}/exe").readlink()

    def start_network(
        self, epoch_ms: int, base_port: int | None, table_cache_bytes: int | None
    ) -> None:
        """The load generator needs a benchmark network; without load it is a plain devnet."""
        options = ["--epoch-ms", str(epoch_ms)]
        options += ["--serving-processes", "1"] * self.has_separate_roles
        if self.load_rate:
            arguments = ["network", "generate", "--dir", NETWORK_DIRECTORY, "--shards", "2"]
            arguments += ["--gateways", str(GATEWAY_COUNT), *options]
            bench_executable = self.executable.with_name(BENCH_NAME)
            self.recorder.run_command(arguments, executable=bench_executable).require_reply()
            for path in (self.recorder.directory / NETWORK_DIRECTORY).glob(
                "processes/*/config.toml"
            ):
                if table_cache_bytes:
                    setting = f"table_cache_bytes = {table_cache_bytes}"
                    path.write_text(re.sub(r"table_cache_bytes = \d+", setting, path.read_text()))
        elif base_port:
            options += ["--base-port", str(base_port)]
        self.run_action("up", *options)

    def run_load(self, start_time: int, epoch_count: int, *options: str) -> Call:
        """The generator checks its own history, but not its settlement times."""
        seconds = round(epoch_count * self.recorder.epoch_seconds)
        arguments = ["load", "--network-directory", NETWORK_DIRECTORY, "--wallets", "0"]
        arguments += ["--rate", str(self.load_rate), "--seconds", str(seconds)]
        arguments += ["--start-at", str(start_time), "--outage", f"all:0:{10 * seconds}"]
        return self.recorder.run_command(
            [*arguments, *options],
            executable=self.executable.with_name(BENCH_NAME),
            timeout_epoch_count=epoch_count + COMMAND_TIMEOUT_EPOCH_COUNT,
        )

    def _update_processes(self) -> None:
        processes = {row["name"]: row for row in self.run_action("status")["nodes"]}
        for name, row in self._processes.items():
            if row["pid"] not in {None, processes[name]["pid"], *self._stopped_pids}:
                self.crashed_names.add(name)
        self._processes = processes

    def wait_until_recovered(self, stopped_names: Iterable[str] = ()) -> None:
        """Waits until all but `stopped_names` vote or serve, and `shardnote status` passes."""
        excluded_names = set(stopped_names)
        deadline = time.time() + RECOVERY_EPOCH_COUNT * self.recorder.epoch_seconds
        while True:
            self._update_processes()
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

    def wait_until_ready(self, names: list[str]) -> None:
        """An empty gateway serves new blocks at once, but old ones only when it is ready."""
        for _ in range(BACKFILL_EPOCH_COUNT):
            if not any(self.probe_process(name, "/ready").exit_status for name in names):
                return
            self.recorder.sleep_epochs(1)
        raise ScenarioError(f"names={names} are not ready after {BACKFILL_EPOCH_COUNT} epochs")

    def send_signal(self, names: list[str], signal_number: signal.Signals) -> None:
        for name in names:
            os.kill(self.get_pid(name), signal_number)
            if signal_number in (signal.SIGKILL, signal.SIGTERM):
                self._stopped_pids.add(self.get_pid(name))
        self.fault_count += 0 if signal_number == signal.SIGCONT else len(names)
        self.recorder.record_event({"signal": signal_number.name, "names": names})

    def wipe_disks(self, names: list[str]) -> None:
        """Deletes the data directories of killed processes."""
        self.wait_until_stopped(names)
        for name in names:
            # A serving process has no data directory.
            if self._get_data_directory(name).exists():
                shutil.rmtree(self._get_data_directory(name))
        self.recorder.record_event({"wiped": names})

    def delete_vote_logs(self, names: list[str]) -> None:
        self.wait_until_stopped(names)
        for name in names:
            for path in self.get_process_directory(name).glob("*.wal"):
                path.unlink()
        self.recorder.record_event({"deleted_logs": names})

    def probe_process(self, name: str, path: str) -> Call:
        """Any status but 200 becomes exit_status 1."""
        call = Call(name, ["GET", path, name], time.time())
        with closing(HTTPConnection(urlsplit(self.get_url(name)).netloc)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            call.reply = {"status": response.status, "body": response.read().decode()[:500]}
        call.exit_status, call.end_time = int(response.status != 200), time.time()
        self.recorder.record_call(call)
        return call

    def get_process_directory(self, name: str) -> Path:
        return self.recorder.directory / NETWORK_DIRECTORY / "processes" / name

    def get_key_file(self, name: str) -> str:
        return f"{NETWORK_DIRECTORY}/processes/{name}/node.key"

    def read_public_key(self, name: str) -> str:
        """Returns the key with which the node `name` was created."""
        path = self.recorder.directory / NETWORK_DIRECTORY / "devnet.toml"
        rows = tomllib.loads(path.read_text())["processes"]
        return next(str(row["member"]["public_key"]) for row in rows if row["name"] == name)

    def _get_data_directory(self, name: str) -> Path:
        return self.recorder.directory / NETWORK_DIRECTORY / "data" / name

    def _list_disk_paths(self, name: str) -> list[Path]:
        """Returns the data directory, and the vote log and batches beside a node's key."""
        paths = [
            self._get_data_directory(name),
            *self.get_process_directory(name).glob("node.key.*"),
        ]
        return [path.relative_to(self.recorder.directory) for path in paths if path.exists()]

    def save_disk_images(self, names: list[str]) -> None:
        """Copies all that the stopped processes `names` have written, as a machine snapshot does."""
        self.wait_until_stopped(names)
        for name in names:
            if paths := self._list_disk_paths(name):
                self._run_tool("tar", "--create", "--sparse", "--file", f"{name}.tar", *paths)
        self.recorder.record_event({"saved_images": names})

    def restore_disk_images(self, names: list[str]) -> None:
        self.wait_until_stopped(names)
        for name in names:
            if paths := self._list_disk_paths(name):
                self._run_tool("rm", "--recursive", *paths)
                self._run_tool("tar", "--extract", "--file", f"{name}.tar")
        self.recorder.record_event({"restored_images": names})

    def replace_disks(self) -> None:
        """Moves all that the killed processes have written to LOST_DIRECTORY."""
        self.wait_until_stopped(self.list_processes())
        for name in self._processes:
            destination = self.recorder.directory / NETWORK_DIRECTORY / LOST_DIRECTORY / name
            destination.mkdir(parents=True)
            for path in self._list_disk_paths(name):
                shutil.move(self.recorder.directory / path, destination)
        self.recorder.record_event({"replaced_disks": self.list_processes()})

    def restore_network(
        self, backup: str, proposals: str, *options: str, network_file: str = NETWORK_FILE
    ) -> Call:
        """Runs steps 2 and 3 of docs/backup.md, and returns the last `recovery network`."""
        nodes = [name for name in self._processes if name not in self.list_gateways()]

        def restore_node(name: str) -> None:
            config_file = self.get_process_directory(name) / "config.toml"
            arguments = ["restore", "--from", backup, "--config", str(config_file), *options]
            self.recorder.run_command(arguments).require_reply()

        map_concurrently(restore_node, nodes)
        self.restart_processes(nodes)
        self.recorder.sleep_epochs(STALL_EPOCH_COUNT)
        command = f"recovery network --proposals {proposals} --accept-unknown lost-log,silent"
        command += f" --key-file {' '.join(map(self.get_key_file, nodes))}"
        # The guide allows two turns.
        arguments = [*command.split(), "--network", network_file]
        self.recorder.run_command(arguments)
        return self.recorder.run_command(arguments)

    def start_restored_gateways(self) -> None:
        self.restart_processes(self.list_gateways())
        self.wait_until_recovered()
        self.wait_until_ready(self.list_gateways())

    def _run_tool(self, *command: str | Path) -> None:
        subprocess.run(command, cwd=self.recorder.directory, check=True)

    @contextmanager
    def throttle_processes(self, names: list[str]) -> Iterator[None]:
        """Lets `names` run for only a part of each period, like the processes of a busy host."""
        stop_event = threading.Event()

        def alternate_signals() -> None:
            while not stop_event.is_set():
                for signal_number, epoch_count in THROTTLE_STEPS:
                    for name in names:
                        os.kill(self.get_pid(name), signal_number)
                    self.recorder.sleep_epochs(epoch_count)

        self.fault_count += len(names)
        self.recorder.record_event({"throttled": names})
        with ThreadPoolExecutor() as executor:
            throttling = executor.submit(alternate_signals)
            try:
                yield
            finally:
                stop_event.set()
            throttling.result()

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
