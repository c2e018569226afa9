"""`backup --from` takes no block of a shard from a backup whose newest increment is truncated.

Operator A has an old backup, and operator B a current one whose last file lacks its last 9 bytes, as after an interrupted copy.
A runs the first command of docs/backup.md#restoring-a-network. Control (CONTROL=1): that file is empty instead.
"""

import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, log_step, require_condition, run_scenario
from restore_steps import EPOCH_MS, get_heights, start_backup, start_devnet, stop_command, verify_backup


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1)
    root = devnet.root_directory
    payee = devnet.create_wallet("payee", 0)["address"]
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "old")
    backup = start_backup(devnet, "current")
    for _ in range(3):
        devnet.fund_address(payee, "10")
        time.sleep(4 * EPOCH_MS / 1000)
    stop_command(backup)
    devnet.stop_all()
    shutil.copytree(root / "current", root / "intact")
    shutil.copytree(root / "old", root / "old-copy")
    path = max((root / "current/increments").glob("*/*"))
    path.write_bytes(b"" if "CONTROL" in os.environ else path.read_bytes()[:-9])
    earlier = verify_backup(devnet, "current", "--increment", int(path.name) - 1)
    require_condition(earlier.exit_status == 0, f"the earlier increment does not verify: {earlier}")
    expected = get_heights(earlier.reply)
    log_step(f"old={get_heights(verify_backup(devnet, 'old').reply)} increment {int(path.name) - 1} of current={expected}")
    for _ in range(2):
        result = devnet.run_command("backup", "--network", "old/network.toml", "--to", "old", "--from", "current")
        heights = get_heights(verify_backup(devnet, "old").reply)
        log_step(f"backup --from: exit_status={result.exit_status} heights={heights} error={result.reply.get('error')}")
    return all(heights[chain] >= height for chain, height in expected.items())


run_scenario(run_test)
