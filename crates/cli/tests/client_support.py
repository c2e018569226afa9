"""What the clients of `wallet serve` share. They run beside a devnet in `net`, with `shardnote` in PATH."""

import json
import subprocess
import time

TIMEOUT_SECONDS = 300


def run_command(arguments):
    return json.loads(subprocess.check_output(["shardnote", "--json", *arguments.split()]))


def run_wallet(name, arguments):
    return run_command(f"wallet --dir {name} {arguments}")


def create_wallet(name, options, amount=None):
    """Returns the address."""
    address = run_wallet(name, f"create --network net/network.toml {options}")["address"]
    if amount:
        run_command(f"devnet fund --dir net --to {address} --amount {amount}")
    return address


def wait_until(is_met):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_met():
        assert time.monotonic() < deadline
        time.sleep(0.1)
