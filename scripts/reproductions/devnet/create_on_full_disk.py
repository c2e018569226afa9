"""`--json create` prints a result and then an error if its commit fails."""

import json
import subprocess
from pathlib import Path

from harness import ENVIRONMENT, Check, get_executable, run_test


def check_creation(devnet):
    library, checks = devnet.root_directory / "disk_fault.so", []
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            library,
            Path(__file__).with_name("disk_fault.c"),
            "-ldl",
        ],
        check=True,
    )
    for call_index in (1_000_000, 45):
        directory = devnet.root_directory / f"wallet-{call_index}"
        environment = {
            **ENVIRONMENT,
            "LD_PRELOAD": str(library),
            "DISK_FAULT_MODE": "all",
            "DISK_FAULT_INDEX": str(call_index),
            "DISK_FAULT_DIRECTORY": str(directory),
        }
        command = [
            get_executable(),
            "--json",
            "wallet",
            "--dir",
            directory,
            "create",
            "--network",
            devnet.network_file,
            "--shard",
            "0",
        ]
        lines = subprocess.run(
            command, capture_output=True, text=True, env=environment, check=False
        ).stdout.splitlines()
        checks.append(
            Check(
                f"the number of objects, with keys={[list(json.loads(line)) for line in lines]}",
                1,
                len(lines),
                call_index > 45,
            )
        )
    return checks


run_test(check_creation, "--shards", 1, "--gateways", 1)
