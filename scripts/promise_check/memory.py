"""Compares the memory of a process with the bounds of docs/memory.md."""

import itertools
import re
import statistics
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

from .recorder import Json, ScenarioError

MIB = 1 << 20
TABLE_CACHE_MIB = 16
CACHE_LIMITS_MIB = {
    "history_frames": 32,
    "lookup_keys": 96,
    "old_batches": 48,
    "queried_batches": 128,
    "recent_blocks": 256,
    "record_tables": 290,
    "store_blocks": 64,
    "store_filters": 16,
    "store_memtables": 64,
    # A pass holds the tables of its step, however small the cache is.
    "tables": TABLE_CACHE_MIB + 128,
    "tail_tables": 128,
    "tree_groups": 24,
}
# The limit of the memory outside the caches, and by how much its level in the last period may exceed
# that of two periods earlier. A sync process builds pages of up to 110 MB, and `serve` proves.
DEFAULT_WORKING_LIMITS_MIB = (384, 16)
WORKING_LIMITS_MIB = {"sync": (896, 128), "serve": (1024, 32)}
PERIOD_COUNT = 6


@dataclass(frozen=True)
class MemorySample:
    resident_bytes: int
    cache_bytes: dict[str, int]

    @property
    def working_bytes(self) -> int:
        return self.resident_bytes - sum(self.cache_bytes.values())


def read_sample(name: str, pid: int, url: str | None) -> MemorySample:
    """The kernel gives the resident bytes, and the metrics at `url` those of the caches."""
    path = Path(f"/proc/{pid}/status")
    match = re.search(r"RssAnon:\s+(\d+) kB", path.read_text() if path.exists() else "")
    if not match:
        raise ScenarioError(f"{name} with pid={pid} has exited")
    if url is None:
        return MemorySample(int(match[1]) * 1024, {})
    with urlopen(f"{url}/metrics", timeout=60) as response:
        text = response.read().decode()
    if "_resident_bytes " not in text:
        raise ScenarioError(f"{name} exports no resident_bytes")
    caches = re.findall(r'_cache_bytes\{cache="(\w+)"\} (\d+)', text)
    return MemorySample(int(match[1]) * 1024, {cache: int(value) for cache, value in caches})


def list_period_quartiles(byte_counts: list[int]) -> list[float]:
    """Returns the lowest quartile of each period in MiB, which a leak raises and a burst does not."""
    bounds = [len(byte_counts) * index // PERIOD_COUNT for index in range(PERIOD_COUNT + 1)]
    periods = [byte_counts[start:end] for start, end in itertools.pairwise(bounds)]
    return [round(statistics.quantiles(period)[0] / MIB, 1) for period in periods]


def check_samples(name: str, samples: list[MemorySample]) -> Json:
    """Returns the memory of each period, and the violations."""
    working_mib = list_period_quartiles([sample.working_bytes for sample in samples])
    cache_mib = list_period_quartiles([sum(sample.cache_bytes.values()) for sample in samples])
    peaks = {"working": max(sample.working_bytes for sample in samples) / MIB}
    for cache in samples[-1].cache_bytes:
        peaks[cache] = max(sample.cache_bytes.get(cache, 0) for sample in samples) / MIB
    role_limits = (WORKING_LIMITS_MIB.get(word) for word in name.split("-"))
    working_limit, max_growth = next(filter(None, role_limits), DEFAULT_WORKING_LIMITS_MIB)
    limits = CACHE_LIMITS_MIB | {"working": working_limit}
    violations = [
        f"{part} reached {peak:.0f} MiB, above limit={limits.get(part)}"
        for part, peak in peaks.items()
        if peak > limits.get(part, 0)
    ]
    growth, cache_growth = working_mib[-1] - working_mib[-3], cache_mib[-1] - cache_mib[-3]
    # The gauge of memtables omits half of a growing one, and a flushed one that is not yet freed.
    if growth > max_growth + abs(cache_growth):
        violations.append(f"the memory outside the caches still grows, by {growth:.0f} MiB")
    return {
        "working_mib": working_mib,
        "cache_mib": cache_mib,
        "peak_mib": {part: round(peak, 1) for part, peak in peaks.items()},
        "violations": violations,
    }
