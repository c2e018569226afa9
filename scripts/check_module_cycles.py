#!/usr/bin/env python3
"""Fails if the imports among sibling modules of a crate form a cycle.

A module includes its submodules, so a parent and its child may import each other. An import of a
re-exported name counts for the module that defines it. Tests and test support do not count.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

ModulePath = tuple[str, ...]

TEST_MODULE_NAME = re.compile(r"(\w+_)?tests|testing")
INLINE_TESTS = re.compile(r"^#\[cfg\(test\)\]\nmod \w+ \{.*", re.MULTILINE | re.DOTALL)
IMPORT = re.compile(r"^(?:pub(?:\([\w :]+\))? )?use ([^;]+);", re.MULTILINE)
INNERMOST_GROUP = re.compile(r"([\w:]*)\{([^{}]*)\}")


def read_modules(source_directory: Path) -> dict[ModulePath, str]:
    modules = {}
    for path in source_directory.rglob("*.rs"):
        parts = path.relative_to(source_directory).with_suffix("").parts
        module = parts[:-1] if parts[-1] in ("lib", "mod") else parts
        if not any(map(TEST_MODULE_NAME.fullmatch, module)):
            modules[module] = INLINE_TESTS.sub("", path.read_text(encoding="utf-8"))
    return modules


def list_imports(module: ModulePath, source: str) -> Iterator[ModulePath]:
    """Yields each imported path from the crate's root. That of another crate names no module."""

    def expand_group(group: re.Match[str]) -> str:
        return ",".join(group[1] + item for item in group[2].split(",") if item)

    for tree in IMPORT.findall(source):
        tree, group_count = re.sub(r" as \w+|\s", "", tree), 1
        while group_count:
            tree, group_count = INNERMOST_GROUP.subn(expand_group, tree)
        for import_path in tree.split(","):
            path = module
            for name in import_path.split("::"):
                path = {"crate": (), "super": path[:-1], "self": path}.get(name, (*path, name))
            yield path


def find_cycle(source_directory: Path) -> list[str]:
    modules = read_modules(source_directory)
    imports = {module: list(list_imports(module, source)) for module, source in modules.items()}

    def find_defining_module(path: ModulePath) -> ModulePath:
        depth = max(depth for depth in range(len(path) + 1) if path[:depth] in modules)
        module, name = path[:depth], path[depth : depth + 1]
        for source in imports[module]:
            is_local = source[: depth + 1] in modules or source[:depth] != module
            if is_local and source[-1:] == name:
                return find_defining_module(source)
        return module

    graph = defaultdict(set)
    for module, paths in imports.items():
        for target in map(find_defining_module, paths):
            for depth, (left, right) in enumerate(zip(module, target, strict=False), 1):
                if left != right:
                    graph["::".join(module[:depth])].add("::".join(target[:depth]))
                    break
    try:
        TopologicalSorter({module: sorted(graph[module]) for module in sorted(graph)}).prepare()
    except CycleError as error:
        return list(reversed(error.args[1]))
    return []


def check_crates() -> int:
    exit_status = 0
    for crate_directory in map(Path, sys.argv[1:]):
        if cycle := find_cycle(crate_directory / "src"):
            print(f"{crate_directory}: the imports form a cycle: {' -> '.join(cycle)}")
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(check_crates())
