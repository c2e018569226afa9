"""A wallet that has read no abandoned block of its shard keeps the abandoned root's status, and refuses payments.

Shard 1 and the backup are lost first, and the other chains 60 epochs later. Meanwhile members of shard 1 look at their
balances. After the restore they "need no step", and pay shard 0. Control: a member who has not looked.
"""

import signal
import time

from restore_steps import EPOCH_MS, restore_network, start_backup, start_devnet, stop_command  # isort: skip
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until


def run_payments(devnet: Devnet) -> bool:
    start_devnet(devnet, shard_count=2, gateway_count=4)
    backup = start_backup(devnet)
    payee = devnet.create_wallet("payee", 0)
    for name, options in [("control", []), ("scan", []), ("light", ["--light"])]:
        devnet.fund_address(devnet.create_wallet(name, 1, *options)["address"], "100")
        devnet.require_wallet(name, "sync")
    devnet.stop_processes(list_nodes("shard-1"), signal.SIGKILL)
    time.sleep(8)
    stop_command(backup)
    time.sleep(60 * EPOCH_MS / 1000)
    for name in ["scan", "light"]:
        log_step(f"{name} during the outage: {devnet.run_wallet(name, 'balance').reply}")
    restore_network(devnet)
    time.sleep(5 * EPOCH_MS / 1000)
    log_step(f"status={devnet.inspect_network('status').reply['summary']}")

    def send_payment(name: str) -> bool:
        reply = devnet.run_wallet(name, "send", "--to", payee["address"], "--amount", 1, "--id", "rent").reply
        log_step(f"{name}: {reply}")
        return reply.get("status") == "settled"

    require_condition(send_payment("control"), "the control has failed")
    is_paid = all([send_payment("scan"), send_payment("light")])
    if not is_paid:
        wait_until(lambda: time.sleep(15) or send_payment("scan"), 90 * EPOCH_MS / 1000)
    return is_paid


run_scenario(run_payments)
