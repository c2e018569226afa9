"""`collect-fees` fails for a shard for good once its treasury has spent fees that an interrupted collection had shielded.

The payee's shard is down, so a collection shields the fees of shard 1 and cannot send them. The treasurer later pays that
private balance on with `send --all`. Every later collection fails, also from a new directory, and leaves the new fees uncollected.
Control (CONTROL=1): the same steps without `send --all`.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario
from restore_steps import EPOCH_MS, start_devnet


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 2)
    mnemonic_file = devnet.directory / "treasury" / "mnemonic"
    payee = devnet.create_wallet("float", 0)["address"]
    member = devnet.create_wallet("member", 1)["address"]
    devnet.fund_address(member, "100")

    def earn_fees(payment_count: int) -> None:
        for _ in range(payment_count):
            devnet.require_wallet("member", "send", "--to", payee, "--amount", 1, "--id", f"p{time.time_ns()}", "--wait", "saved")

    def collect_fees(directory: str) -> dict:
        result = devnet.run_command("reserve", "--dir", directory, "collect-fees", "--network", devnet.network_file, "--mnemonics", mnemonic_file, "--to", payee)
        log_step(f"directory={directory}: {result.reply['shards'][1]}")
        return result.reply["shards"][1]

    earn_fees(6)
    stopped = list_nodes("shard-0", range(4))
    devnet.stop_processes(stopped)
    time.sleep(7 * EPOCH_MS / 1000)
    require_condition("error" in collect_fees("fees"), "the payment to the stopped shard was not refused")
    devnet.start_processes(stopped)
    devnet.wait_until_ready(stopped)
    time.sleep(5 * EPOCH_MS / 1000)
    if not os.environ.get("CONTROL"):
        devnet.require_wallet("treasury", "restore", "--network", devnet.network_file, "--shard", 1, stdin=mnemonic_file.read_text())
        devnet.require_wallet("treasury", "send", "--to", payee, "--all")
    earn_fees(10)
    return all(["error" not in collect_fees(directory) for directory in ("fees", "fees", "new-fees")])


run_scenario(run_test)
