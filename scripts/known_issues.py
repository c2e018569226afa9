#!/usr/bin/env python3
"""Writes the README's list of open bugs from the tests that require a failure.

Such a test has `#[should_panic]`, and its doc comment ends with `Trigger: ...`, `Effect: ...` and
`Severity: ...`.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGE_PATH = ROOT / "README.md"
GENERATED_LIST = re.compile(
    r"(?<=<!-- begin generated -->\n).*(?=<!-- end generated -->)", re.DOTALL
)
SHOULD_PANIC = re.compile(r"^ *#\[should_panic.*?\bfn (\w+)", re.MULTILINE | re.DOTALL)
# The worst comes first.
SEVERITIES = ["Loss", "Wrong answer", "Leak", "Failure", "Minor"]
DESCRIPTION = re.compile(
    rf"\bTrigger: (.+?)\.? Effect: (.+?)\.? Severity: ({'|'.join(SEVERITIES)})\.$"
)


@dataclass(frozen=True)
class ExpectedFailure:
    path: Path
    name: str
    trigger: str
    effect: str
    severity: str

    def format_line(self) -> str:
        return f"- **{self.severity}.** {self.trigger}. {self.effect} ([test]({self.path})).\n"


def list_expected_failures() -> Iterator[ExpectedFailure]:
    for path in sorted((ROOT / "crates").rglob("*.rs")):
        source = path.read_text(encoding="utf-8")
        for test in SHOULD_PANIC.finditer(source):
            item_start = max(source.rfind("\n\n", 0, test.start()), 0)
            lines = re.findall(r"^ */// (.*)", source[item_start : test.end()], re.MULTILINE)
            description = DESCRIPTION.search(" ".join(lines))
            if not description:
                sys.exit(
                    f"{path}: test={test[1]} has should_panic, so its doc comment must end with the"
                    f" lines `Trigger: ...`, `Effect: ...` and `Severity: ...`, one of {SEVERITIES}"
                )
            yield ExpectedFailure(path.relative_to(ROOT), test[1], *description.groups())


def update_page() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if the list is outdated")
    is_check = parser.parse_args().check
    failures = sorted(list_expected_failures(), key=lambda row: SEVERITIES.index(row.severity))
    lines = "".join(failure.format_line() for failure in failures)
    page = PAGE_PATH.read_text(encoding="utf-8")
    expected_page, list_count = GENERATED_LIST.subn(lambda _: f"\n{lines}\n", page)
    if list_count != 1:
        sys.exit(f"{PAGE_PATH} lacks the comments around its generated list")
    if not is_check:
        PAGE_PATH.write_text(expected_page, encoding="utf-8")
    elif page != expected_page:
        sys.exit(f"{PAGE_PATH} is outdated; run scripts/known_issues.py")


if __name__ == "__main__":
    update_page()
