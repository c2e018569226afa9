"""Searches the files of all nodes and gateways for private values."""

import itertools
import os
import re
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .checks import list_all_payments
from .devnet import LOST_DIRECTORY, NETWORK_DIRECTORY
from .recorder import Cases, format_amount
from .scenario import Scenario

BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
PREFIX_SIZE = 8
PATH_GROUP_COUNT = 64
BINARY_AMOUNT_SIZE = 8


def list_amount_patterns(amount: int) -> list[bytes]:
    texts = [str(amount), format_amount(amount)]
    return [amount.to_bytes(8, "little"), amount.to_bytes(8, "big"), *map(str.encode, texts)]


def list_address_patterns(address: str) -> list[bytes]:
    """Returns parts of the text and of the decoded bytes, after the public network id and shard."""
    characters = address.lower().rsplit("1", 1)[1][:-6]
    bits = "".join(f"{BECH32_ALPHABET.index(character):05b}" for character in characters)
    payload = bytes(int(bits[index : index + 8], 2) for index in range(0, len(bits) - 7, 8))
    # The diversifier, the owner and the encryption key each contain one of these slices.
    slices = [payload[index : index + 8] for index in range(12, 80, 8)]
    return [characters[24:56].encode(), *slices, *(part.hex().encode() for part in slices)]


def find_patterns(paths: list[Path], patterns: set[bytes]) -> list[tuple[bytes, Path]]:
    """Returns each found pattern, of at least PREFIX_SIZE bytes, with each file that contains it."""
    matches: list[tuple[bytes, Path]] = []
    patterns_by_prefix = defaultdict(list)
    for pattern in patterns:
        patterns_by_prefix[int.from_bytes(pattern[:PREFIX_SIZE], sys.byteorder)].append(pattern)
    prefixes = set(patterns_by_prefix)
    for path in paths:
        contents = re.sub(rb"\0{64}\0*", bytes(64), path.read_bytes().rstrip(b"\0")) + bytes(16)
        found_prefixes: set[int] = set()
        for offset in range(PREFIX_SIZE):
            end = offset + (len(contents) - offset) // PREFIX_SIZE * PREFIX_SIZE
            found_prefixes |= prefixes.intersection(memoryview(contents)[offset:end].cast("Q"))
        for prefix in found_prefixes:
            matches += [(row, path) for row in patterns_by_prefix[prefix] if row in contents]
    return matches


def is_checksum_match(pattern: bytes, paths: list[Path]) -> bool:
    """Tells whether a binary amount is only in one copy of the final blocks, which many processes store.

    Each copy has its own salted checksums beside zeros, and 31 bits match one of those by chance.
    """
    is_binary_amount = len(pattern) == BINARY_AMOUNT_SIZE and bytes(4) in (pattern[:4], pattern[4:])
    has_final_blocks = bool({"history", "root-blocks"} & {*paths[0].parts})
    return is_binary_amount and has_final_blocks and len(paths) == 1


def check_privacy(scenario: Scenario) -> Cases:
    """No private amount, memo, id, address or mnemonic is found, and a public amount is."""
    patterns: set[bytes] = set()
    payments, wallets = list_all_payments(scenario), list(scenario.wallets)
    for workload in scenario.workloads:
        payments += workload.payments
        wallets += workload.wallets
    for payment in payments:
        patterns.update(list_amount_patterns(payment.amount))
        patterns.update([payment.memo.encode(), payment.id.encode()])
    for wallet in wallets:
        patterns.update([*list_address_patterns(wallet.address), wallet.mnemonic.encode()])
    public_pattern = list_amount_patterns(scenario.unshielded_amount)[0]
    directory = scenario.recorder.directory / NETWORK_DIRECTORY
    # Restored data directories have only what the backup has.
    data_name = LOST_DIRECTORY if (directory / LOST_DIRECTORY).exists() else "data"
    paths = [
        path
        for name in (data_name, "processes", "backup/increments", "backup/snapshots")
        for path in (directory / name).rglob("*")
        if path.is_file()
    ]
    paths.sort(key=lambda path: path.stat().st_size)
    path_groups = [paths[index::PATH_GROUP_COUNT] for index in range(PATH_GROUP_COUNT)]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        search = partial(find_patterns, patterns=patterns | {public_pattern})
        paths_by_pattern = defaultdict(list)
        for pattern, path in itertools.chain.from_iterable(executor.map(search, path_groups)):
            paths_by_pattern[pattern].append(path)
    path_by_pattern = {
        pattern: found_paths[0]
        for pattern, found_paths in paths_by_pattern.items()
        if not is_checksum_match(pattern, found_paths)
    }
    for pattern in patterns:
        yield (
            f"{path_by_pattern[pattern]} holds {pattern!r}" if pattern in path_by_pattern else None
        )
    is_search_effective = public_pattern in path_by_pattern
    yield None if is_search_effective else "the search misses the public, unshielded amount"
