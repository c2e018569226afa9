#!/usr/bin/env python3
"""Records how one host of a benchmark network spends its time. `describe_time.py` reads the result.

Each line of the output is a snapshot of the host's counters, and of the counters and gauges of each
local process.
"""

import argparse
import gzip
import json
import os
import re
import ssl
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

STATE_INTERVAL_SECONDS = 0.23
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
KEPT_METRIC = re.compile(r"^(shardnote_)?(node|gateway)_(\S*(stage_|_total|_sum|_count).*) (\S+)$")
KEPT_GAUGE = re.compile(
    r"^(shardnote_)?(node|gateway)_(\w*(_bytes|_slots|_connections|_streams)(\{.*\})?) (\S+)$"
)
OMITTED_METRIC = re.compile(r"\{chain=|simplex_|marshal_|broadcast_|backfill_|peer=")


def read_text(path: Path) -> str:
    """Returns nothing for a process or thread that has ended."""
    try:
        return path.read_text()
    except OSError:
        return ""


def read_status_fields(directory: Path) -> list[str]:
    """Returns the fields of `stat` from the state on."""
    return read_text(directory / "stat").rpartition(") ")[2].split()


def find_processes() -> dict[str, Path]:
    """Returns the /proc directories of nodes, gateways and generators by name."""
    processes = {}
    for directory in Path("/proc").glob("[0-9]*"):
        command = read_text(directory / "cmdline")
        if match := re.search(r"shardnote\0.*/processes/([^/]+)/", command):
            processes[match[1]] = directory
        elif "shardnote-bench\0load\0" in command:
            processes["generator"] = directory
    return processes


def fetch_metric_lines(process: dict[str, Any], context: ssl.SSLContext) -> list[str]:
    url = f"http{'s' * process.get('has_tls', False)}://{process['host']}:{process['port']}/metrics"
    try:
        with urllib.request.urlopen(url, timeout=2, context=context) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return []
    return [line for line in lines if not OMITTED_METRIC.search(line)]


def select_metrics(lines: list[str], pattern: re.Pattern[str]) -> dict[str, float]:
    """Omits zeros. Group 3 of `pattern` is the name, and its last group the value."""
    values = {match[3]: float(match.groups()[-1]) for match in map(pattern.match, lines) if match}
    return {name: value for name, value in values.items() if value}


def read_process_times(directory: Path) -> dict[str, float]:
    fields = read_status_fields(directory)
    schedules = (read_text(path).split() for path in directory.glob("task/*/schedstat"))
    if not fields:
        return {}
    return {
        "user": int(fields[11]) * TICK_SECONDS,
        "system": int(fields[12]) * TICK_SECONDS,
        "run_queue": sum(int(schedule[1]) for schedule in schedules if schedule) / 1e9,
        "resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
    }


def read_host_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        name: int(value) * TICK_SECONDS for name, value in zip(CPU_FIELDS, ticks, strict=False)
    }
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return counters | {"sent_bytes": max(int(link[9]) for link in links if link[0] != "lo:")}


def is_waiting_for_disk(directory: Path) -> bool:
    return any(read_status_fields(thread)[:1] == ["D"] for thread in directory.glob("task/*"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the generated network")
    parser.add_argument("--start-at", type=int, required=True, help="that of the load")
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--interval-seconds", type=int, default=10)
    parser.add_argument("--output", type=Path, required=True, help="JSON lines, compressed")
    options = parser.parse_args()
    listed = tomllib.loads((options.dir / "devnet.toml").read_text())["processes"]
    servers = {process["name"]: process for process in listed}
    context = ssl.create_default_context(cafile=next(options.dir.glob("ca-certificate.pem"), None))
    disk_seconds = Counter[str]()
    processes: dict[str, Path] = {}
    with gzip.open(options.output, "wt") as output, ThreadPoolExecutor() as pool:
        for second in range(0, options.seconds + 1, options.interval_seconds):
            while (remaining_seconds := options.start_at + second - time.time()) > 0:
                time.sleep(min(STATE_INTERVAL_SECONDS, remaining_seconds))
                disk_seconds.update(
                    name for name in processes if is_waiting_for_disk(processes[name])
                )
            processes = find_processes()
            times = {name: read_process_times(path) for name, path in processes.items()}
            for name, values in times.items():
                values["disk"] = disk_seconds[name] * STATE_INTERVAL_SECONDS
            snapshot: dict[str, Any] = {"second": second, "host": read_host_counters()}
            names = [name for name in processes if name in servers]
            pages = list(pool.map(lambda name: fetch_metric_lines(servers[name], context), names))
            snapshot["times"] = times
            for key, pattern in [("metrics", KEPT_METRIC), ("gauges", KEPT_GAUGE)]:
                selections = (select_metrics(lines, pattern) for lines in pages)
                snapshot[key] = dict(zip(names, selections, strict=True))
            print(json.dumps(snapshot), file=output, flush=True)


if __name__ == "__main__":
    main()
