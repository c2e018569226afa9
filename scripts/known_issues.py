#!/usr/bin/env python3
"""Writes the table of docs/known-issues.md from the tests that require a failure.

Such a test has `#[should_panic]`, and its doc comment ends with `Trigger: ...` and `Effect: ...`.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGE_PATH = ROOT / "docs/known-issues.md"
GENERATED_TABLE = re.compile(
    r"(?<=<!-- begin generated -->\n).*(?=<!-- end generated -->)", re.DOTALL
)
SHOULD_PANIC = re.compile(r"^ *#\[should_panic.*?\bfn (\w+)", re.MULTILINE | re.DOTALL)
DESCRIPTION = re.compile(r"\bTrigger: (.+?)\.? Effect: (.+?)\.?$")


@dataclass(frozen=True)
class ExpectedFailure:
    path: Path
    name: str
    comment: str

    def format_row(self) -> str:
        description = DESCRIPTION.search(self.comment)
        if not description:
            sys.exit(
                f"{self.path}: test={self.name} has should_panic, so its doc comment must end"
                " with the lines `Trigger: ...` and `Effect: ...`"
            )
        trigger, effect = (cell.replace("|", r"\|") for cell in description.groups())
        return f"| {trigger} | {effect} | [`{self.name}`](../{self.path}) |\n"


def list_expected_failures() -> Iterator[ExpectedFailure]:
    for path in sorted((ROOT / "crates").rglob("*.rs")):
        source = path.read_text(encoding="utf-8")
        for test in SHOULD_PANIC.finditer(source):
            item_start = max(source.rfind("\n\n", 0, test.start()), 0)
            lines = re.findall(r"^ */// (.*)", source[item_start : test.end()], re.MULTILINE)
            yield ExpectedFailure(path.relative_to(ROOT), test[1], " ".join(lines))


def update_page() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if the page is outdated")
    is_check = parser.parse_args().check
    rows = "".join(failure.format_row() for failure in list_expected_failures())
    table = f"\n| Trigger | Effect | Test |\n|---|---|---|\n{rows}\n"
    page = PAGE_PATH.read_text(encoding="utf-8")
    expected_page, table_count = GENERATED_TABLE.subn(lambda _: table, page)
    if table_count != 1:
        sys.exit(f"{PAGE_PATH} lacks the comments around its generated table")
    if not is_check:
        PAGE_PATH.write_text(expected_page, encoding="utf-8")
    elif page != expected_page:
        sys.exit(f"{PAGE_PATH} is outdated; run scripts/known_issues.py")


if __name__ == "__main__":
    update_page()
