#!/usr/bin/env python3
"""W26: on a full disk, `--json wallet create` prints an address and a mnemonic without `error`, and stores no wallet. It needs `cc`.

`--control` leaves the disk writable.
"""

import subprocess
import sys
from pathlib import Path

from support import log_step, run_scenario


def check_creation(client):
    library = client.root_directory / "disk_fault.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("disk_fault.c")], check=True)
    first_index = 10**9 if "--control" in sys.argv else 30
    environment = {"LD_PRELOAD": str(library), "FAULT_DIRECTORY": str(client.root_directory), "FAULT_MODE": "full", "FAULT_INDEX": str(first_index)}
    result = client.run_wallet("member", "create", "--network", client.network_file, environment=environment)
    log_step(f"exit_status={result.exit_status} keys={sorted(result.reply)}")
    return client.log_wallet("member", "balance", keys=["private"]).exit_status == 0 or "error" in result.reply


run_scenario(check_creation)
