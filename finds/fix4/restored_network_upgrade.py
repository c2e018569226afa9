"""On a network that 0.4.0 (SHARDNOTE_OLD_BIN) has restored, the documented rolling upgrade makes wallets stale.

CHANGELOG.md says that "payments and scan wallets continue" between releases. `send` does, but every answer that needs a fence fails.
Control: CONTROL=1 omits the restore.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, get_executable, list_nodes, log_step, require_condition, run_scenario
from restore_steps import EPOCH_MS, restore_network, start_devnet
from support import restart_servers


def run_test(devnet: Devnet) -> bool:
    releases = {"new": devnet.executable, "old": get_executable("SHARDNOTE_OLD_BIN")}
    devnet.executable = releases["old"]
    start_devnet(devnet, 1)
    payee = devnet.create_wallet("payee", 0)["address"]
    for name in releases:
        devnet.fund_address(devnet.create_wallet(name, 0)["address"], "100")
    if "CONTROL" not in os.environ:
        time.sleep(6 * EPOCH_MS / 1000)
        devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
        restore_network(devnet)

    def count_failures(stage: str, names: list[str]) -> int:
        failure_count = 0
        for name in names:
            devnet.executable = releases[name]
            balance = devnet.run_wallet(name, "balance").reply
            send = devnet.run_wallet(name, "send", "--to", payee, "--amount", "1", "--id", f"p{time.time_ns()}", "--wait", "saved")
            sale = devnet.run_wallet(name, "payment", "--id", "never-used")
            status = devnet.inspect_network("status")
            log_step(f"{stage}: wallet={name} stale={balance.get('stale')} send={send.exit_status} {send.reply.get('error') or send.reply.get('status')}")
            log_step(f"    lookup={str(sale.reply)[:150]} status={status.exit_status} {status.reply.get('summary')!r}")
            failure_count += send.exit_status != 0 or balance.get("stale") is not False
        return failure_count

    def upgrade_servers(names: list[str]) -> None:
        devnet.executable = releases["new"]
        for index in range(0, len(names), 3):
            restart_servers(devnet, names[index : index + 3])
            devnet.wait_until_ready(names[index : index + 3])

    require_condition(count_failures("before", ["old"]) == 0, "0.4.0 alone has failed")
    failure_count = count_failures("only the wallet", ["new"])
    upgrade_servers(list_nodes("shard-0", range(5)))
    failure_count += count_failures("5 nodes", ["old", "new"])
    upgrade_servers(list_nodes("shard-0", range(5, 10)) + ["gateway-0"])
    failure_count += count_failures("10 nodes and the gateway", ["old", "new"])
    return failure_count == 0


run_scenario(run_test)
