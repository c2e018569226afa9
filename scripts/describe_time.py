#!/usr/bin/env python3
"""Prints where the time of a run went, as Markdown tables, from the files of `sample_host.py`."""

import argparse
import contextlib
import gzip
import json
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

TIME_NAMES = ["user", "system", "run_queue", "disk"]


@dataclass
class Process:
    """Times and the host's counters are for each second, and metrics for the whole period.

    Gauges have their values at the end of the period.
    """

    name: str
    times: dict[str, float]
    host: dict[str, float]
    metrics: dict[str, float]
    gauges: dict[str, float]

    @property
    def tier(self) -> str:
        match = re.search(r"ingest|serving|sync|shard-gateway", self.name)
        return match[0] if match else self.name.partition("-")[0]

    @property
    def core_count(self) -> float:
        return self.times["user"] + self.times["system"]


def subtract(last: dict[str, float], first: dict[str, float], divisor: int) -> dict[str, float]:
    return {name: (value - first.get(name, 0)) / divisor for name, value in last.items()}


def read_processes(path: Path, start: int, end: int) -> list[Process]:
    """Leaves out the processes that have started or stopped between `start` and `end`."""
    snapshots = {}
    # The file of a host that has lost power has no end.
    with gzip.open(path, "rt") as lines, contextlib.suppress(EOFError):
        for snapshot in map(json.loads, lines):
            snapshots[snapshot["second"]] = snapshot
    if start not in snapshots or end not in snapshots:
        return []
    first, last, processes = snapshots[start], snapshots[end], []
    for name in first["times"].keys() & last["times"].keys():
        times = subtract(last["times"][name], first["times"][name], end - start)
        pages = last["metrics"].get(name), first["metrics"].get(name)
        metrics = subtract(*pages, 1) if all(pages) else {}
        if times.get("user", -1) >= 0:
            host = subtract(last["host"], first["host"], end - start)
            resident_bytes = last["times"][name]["resident_bytes"]
            gauges = last.get("gauges", {}).get(name, {}) | {"resident_bytes": resident_bytes}
            processes.append(Process(name, times, host, metrics, gauges))
    return processes


def format_spread(values: list[float], digit_count: int) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    indexes = [len(values) // 2, len(values) * 9 // 10, -1]
    return "; ".join(f"{sorted(values)[index]:.{digit_count}f}" for index in indexes)


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_header(*names: str) -> None:
    print()
    print_row(*names)
    print_row(*["---"] * len(names))


def print_times(tiers: dict[str, list[Process]]) -> None:
    spreads = ["Cores: p50; p90; max", "Host's steal", "Host's idle cores"]
    print_header("Tier", "Processes", *TIME_NAMES, *spreads, "Host's MB/s")
    for tier, processes in tiers.items():
        print_row(
            tier,
            len(processes),
            *(f"{mean(process.times[name] for process in processes):.3f}" for name in TIME_NAMES),
            format_spread([process.core_count for process in processes], 2),
            format_spread([process.host["steal"] for process in processes], 2),
            f"{min(process.host['idle'] + process.host['iowait'] for process in processes):.2f}",
            f"{mean(process.host['sent_bytes'] for process in processes) / 1e6:.1f}",
        )


def find_percentile_ms(totals: dict[str, float], stage: str, share: float) -> float:
    """Returns the upper bound of the bucket."""
    prefix, count = f'{stage}_bucket{{le="', totals[f"{stage}_count"]
    names = (name for name in totals if name.startswith(prefix) and totals[name] >= count * share)
    return min(float(name[len(prefix) : -2]) for name in names) * 1000


def print_stages(tier: str, processes: list[Process], totals: dict[str, float]) -> None:
    for name in sorted(totals):
        if not (match := re.fullmatch(r"(.*stage_(\w+)_seconds)_count", name)) or not totals[name]:
            continue
        stage = match[1]
        means_ms = [
            (process.metrics.get(f"{stage}_sum", 0) / process.metrics[name] * 1000, process)
            for process in processes
            if process.metrics.get(name, 0) > 0
        ]
        last = max(means_ms, key=lambda entry: entry[0])[1]
        print_row(
            f"{tier} {match[2]}",
            f"{totals[name] / len(means_ms):.0f}",
            "; ".join(f"{find_percentile_ms(totals, stage, share):.0f}" for share in [0.5, 0.99]),
            format_spread([mean_ms for mean_ms, _ in means_ms], 0),
            f"{last.name}: {last.core_count:.2f}; {last.host['steal']:.2f}",
        )


def print_gauges(tiers: dict[str, list[Process]]) -> None:
    """Prints sizes in MiB."""
    print_header("Gauge at the end", "Processes: p50; p90; max")
    for tier, processes in tiers.items():
        for name in sorted({name for process in processes for name in process.gauges}):
            unit = 2**20 if "_bytes" in name else 1
            values = [process.gauges.get(name, 0) / unit for process in processes]
            if max(values) >= 1:
                print_row(f"{tier} {name.replace('_bytes', '_mib')}", format_spread(values, 0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start", type=int, required=True, help="the second of a snapshot")
    parser.add_argument("--end", type=int, required=True, help="the second of a later one")
    parser.add_argument("--counters", help="also print the metrics that match this expression")
    parser.add_argument("files", type=Path, nargs="+")
    options = parser.parse_args()
    tiers: dict[str, list[Process]] = defaultdict(list)
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for path in options.files:
        for process in read_processes(path, options.start, options.end):
            tiers[process.tier].append(process)
            for name, value in process.metrics.items():
                totals[process.tier][name] += value
    print_times(tiers)
    last = "Slowest process: cores; steal"
    print_header("Stage", "Count", "p50; p99 (ms)", "Processes' means: p50; p90; max", last)
    for tier, processes in tiers.items():
        print_stages(tier, processes, totals[tier])
    print_gauges(tiers)
    if options.counters:
        print_header("Metric", "Increase")
        for tier, values in totals.items():
            for name, value in values.items():
                if value and re.search(options.counters, f"{tier} {name}"):
                    print_row(f"{tier} {name}", round(value, 1))


if __name__ == "__main__":
    main()
