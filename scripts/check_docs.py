#!/usr/bin/env python3
"""Checks the links between pages, and the pages and rule ids that sources cite.

Prints each broken reference, and exits with 1 if there is one.
"""

import os
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
PAGE_PATH = re.compile(r"(?<![\w/-])(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")
RULE_DEFINITION = re.compile(r"^- \*\*([A-Z]+-\d+)\.\*\*", re.MULTILINE)
RULE_ID = re.compile(r"\b[A-Z]+-[1-9]\d*\b")


def read_tracked_files() -> Iterator[tuple[Path, str]]:
    """Yields the path and the contents of each tracked text file."""
    command = ["git", "grep", "-I", "--files-with-matches", "--null", ""]
    for name in subprocess.check_output(command, cwd=ROOT, text=True).split("\0")[:-1]:
        yield ROOT / name, (ROOT / name).read_text(encoding="utf-8", errors="replace")


@cache
def list_anchors(page: Path) -> set[str]:
    """Returns GitHub's anchors for the headings of `page`. A repeated one gets a number."""
    headings = HEADING.findall(CODE_BLOCK.sub("", page.read_text(encoding="utf-8")))
    slugs = (re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {
        f"{slug}-{index}" if index else slug
        for slug, count in Counter(slugs).items()
        for index in range(count)
    }


def is_valid_link(link: str, directory: Path, source: Path) -> bool:
    """Tells whether `link`, relative to `directory`, exists. A bare anchor is in `source`."""
    name, _, anchor = link.partition("#")
    target = Path(os.path.normpath(directory / name)) if name else source
    return target.exists() and (not anchor or anchor in list_anchors(target))


def find_broken_references() -> Iterator[str]:
    """Yields a message for each broken link and each undefined rule id."""
    protocol = (ROOT / "docs/protocol.md").read_text(encoding="utf-8")
    rule_ids = set(RULE_DEFINITION.findall(protocol))
    rule_prefixes = {rule_id.split("-")[0] for rule_id in rule_ids}
    for path, text in read_tracked_files():
        name = path.relative_to(ROOT)
        if path.suffix == ".md":
            prose = CODE_SPAN.sub("", CODE_BLOCK.sub("", text))
            links, directory = RELATIVE_LINK.findall(prose), path.parent
        else:
            links, directory = PAGE_PATH.findall(text), ROOT
        for link in links:
            if not is_valid_link(link, directory, path):
                yield f"{name}: link={link} names a missing file or heading"
        # The journal also cites rules that were removed.
        if name.parts[0] != "journal":
            for rule_id in sorted(set(RULE_ID.findall(text)) - rule_ids):
                if rule_id.split("-")[0] in rule_prefixes:
                    yield f"{name}: rule_id={rule_id} is not defined in docs/protocol.md"


def main() -> int:
    messages = list(find_broken_references())
    for message in messages:
        print(message, file=sys.stderr)
    return 1 if messages else 0


if __name__ == "__main__":
    sys.exit(main())
