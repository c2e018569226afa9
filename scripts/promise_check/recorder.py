"""Runs commands and records each one with its reply and times."""

import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# One item for each case of a promise: None, or a violation.
Cases = Iterator[str | None]
# Falsifies the record while it is entered.
Falsification = AbstractContextManager[object]

COMMAND_TIMEOUT_EPOCH_COUNT = 400
ENVIRONMENT = {**os.environ, "SHARDNOTE_PASSPHRASE": "promise check passphrase"}


class ScenarioError(Exception):
    """A step that the documentation says must succeed has failed."""


@dataclass
class Call:
    """One command. Times are Unix seconds."""

    executable: str
    arguments: list[str]
    start_time: float
    end_time: float = 0.0
    exit_status: int = 0
    reply: Json = field(default_factory=dict)
    stderr_lines: list[tuple[float, str]] = field(default_factory=list)

    def find_line_time(self, prefix: str) -> float | None:
        """Returns when the first stderr line that starts with `prefix` was read."""
        return next((at for at, line in self.stderr_lines if line.startswith(prefix)), None)

    def require_reply(self) -> Json:
        """Returns the reply, or raises ScenarioError if exit_status is not 0."""
        if self.exit_status != 0:
            raise ScenarioError(
                f"{self.arguments} ended with exit_status={self.exit_status}: {self.reply}"
            )
        return self.reply


class Recorder:
    """Appends every call and fault to `directory`/record.jsonl. Thread-safe."""

    def __init__(self, executable: Path, directory: Path, epoch_seconds: float) -> None:
        self.executable = executable
        self.directory = directory
        self.epoch_seconds = epoch_seconds
        self.calls: list[Call] = []
        self._lock = threading.Lock()
        self._processes: set[subprocess.Popen[str]] = set()

    def record_event(self, event: Json) -> None:
        with self._lock, (self.directory / "record.jsonl").open("a") as file:
            file.write(json.dumps({"time": time.time(), **event}) + "\n")

    def run_command(
        self,
        arguments: Sequence[str],
        stdin_text: str = "",
        kill_prefix: str | None = None,
        executable: Path | None = None,
        timeout_epoch_count: int = COMMAND_TIMEOUT_EPOCH_COUNT,
    ) -> Call:
        """Runs `shardnote --json`. A stderr line that starts with `kill_prefix` kills it.

        `executable` replaces the default one.
        """
        executable = executable or self.executable
        call = Call(str(executable), list(arguments), time.time())
        with subprocess.Popen(
            [executable, "--json", *arguments],
            cwd=self.directory,
            env=ENVIRONMENT,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            assert process.stdin and process.stdout and process.stderr
            self._processes.add(process)
            stderr = process.stderr

            def read_stderr() -> None:
                for line in stderr:
                    call.stderr_lines.append((time.time(), line.rstrip()))
                    if kill_prefix is not None and line.startswith(kill_prefix):
                        process.kill()

            reader = threading.Thread(target=read_stderr)
            timer = threading.Timer(timeout_epoch_count * self.epoch_seconds, process.terminate)
            reader.start()
            timer.start()
            process.stdin.write(stdin_text)
            process.stdin.close()
            stdout_text = process.stdout.read()
            call.exit_status = process.wait()
            call.end_time = time.time()
            self._processes.remove(process)
            timer.cancel()
            reader.join()
        if stdout_text.endswith("\n"):
            call.reply = json.loads(stdout_text)
        self.record_call(call)
        return call

    def kill_commands(self) -> None:
        for process in list(self._processes):
            process.kill()

    def record_call(self, call: Call) -> None:
        self.calls.append(call)
        self.record_event(asdict(call))

    def sleep_epochs(self, epoch_count: float) -> None:
        time.sleep(epoch_count * self.epoch_seconds)


def parse_amount(text: str) -> int:
    """Converts a decimal with 2 places to minor units."""
    return int(text.replace(".", ""))


def format_amount(amount: int) -> str:
    return f"{amount // 100}.{amount % 100:02}"
