"""Shared setup: a proposal that replaces the key of a node of shard 0."""

import tomllib
from pathlib import Path

from harness import Devnet, Reply, require_success, run_command


def propose_key_change(devnet: Devnet, node_index: int, *options: object) -> Path:
    """Returns the proposal's file."""
    shard = tomllib.loads(devnet.network_file.read_text())["genesis"]["shards"][0]
    node_options = ("--operator", "new", "--chain", "shard-0", "--host", "127.0.0.1")
    node = require_success(
        run_command(
            "genesis",
            "init-node",
            "--dir",
            devnet.root_directory / f"new-{node_index}",
            *node_options,
        )
    )
    keys = ("--old-key", shard["committee"]["members"][node_index], "--new-key", node["public_key"])
    proposal_file = devnet.root_directory / f"change-{node_index}.toml"
    require_success(
        run_command(
            "committee", "propose", "--network", devnet.network_file, *keys, *options, proposal_file
        )
    )
    return proposal_file


def approve_key_change(
    devnet: Devnet, node_index: int, network_file: Path, proposal_file: Path
) -> Reply:
    key_file = devnet.directory / "processes" / f"shard-0-{node_index}" / "node.key"
    return run_command(
        "committee", "approve", "--network", network_file, "--key-file", key_file, proposal_file
    )
