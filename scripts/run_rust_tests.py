#!/usr/bin/env python3
"""Runs `cargo nextest run --release` with the given arguments, and counts the outcomes.

The test of a known issue counts as an expected failure, not as a pass. The tests of a kernel that
this CPU cannot execute are skipped.
"""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

from known_issues import ROOT, list_expected_failures

# By CPU flag, the tests that check nothing without it. The other tests cover the fastest kernel
# that the CPU has, so the summary names each missing flag.
FILTER_BY_CPU_FLAG = {
    "avx512ifma": "test(/^(ifma|tag::ifma|tag::field)::tests::/)"
    " | test(=a_batch_recovers_the_keys_of_its_single_outputs)",
    "avx512f": "none()",
    "gfni": "none()",
}
REPORT_PATH = ROOT / "target/nextest/default/junit.xml"


def list_missing_cpu_flags() -> list[str]:
    words = set(Path("/proc/cpuinfo").read_text(encoding="utf-8").split())
    return [flag for flag in FILTER_BY_CPU_FLAG if flag not in words]


def count_outcomes(report_path: Path) -> Counter[str]:
    expected_names = {failure.name for failure in list_expected_failures()}
    counts: Counter[str] = Counter()
    for case in ElementTree.parse(report_path).iter("testcase"):
        if case.find("failure") is not None or case.find("error") is not None:
            counts["failed"] += 1
        elif case.attrib["name"].rpartition("::")[2] in expected_names:
            counts["expected"] += 1
        else:
            counts["passed"] += 1
    return counts


def run_tests() -> int:
    os.chdir(ROOT)
    missing_flags = list_missing_cpu_flags()
    filters = [FILTER_BY_CPU_FLAG[flag] for flag in missing_flags]
    selection = ["--filterset", f"not ({' | '.join(filters)})"] if filters else []
    REPORT_PATH.unlink(missing_ok=True)
    exit_status = subprocess.call(
        ["cargo", "nextest", "run", "--release", *selection, *sys.argv[1:]]
    )
    if exit_status == 0 or REPORT_PATH.exists():
        counts = count_outcomes(REPORT_PATH)
        print(
            f"{counts['passed']} passed, {counts['failed']} failed,"
            f" {counts['expected']} expected failures (README.md)"
        )
    if missing_flags:
        print(f"Skipped the kernels that need the CPU flags {', '.join(missing_flags)}.")
    return exit_status


if __name__ == "__main__":
    sys.exit(run_tests())
