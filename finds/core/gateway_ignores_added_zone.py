"""A gateway that has run since before a zone was added never asks that zone for the root's blocks.

The gateway is paused for 20 s. Meanwhile zone 0 is down, and the root restarts and then stops, so only the added zone 1 has the minted root blocks.
Trigger: the gateway continues. A wallet of shard 1 must sync and pay within its shard.
Control: after a restart of the gateway, with the same chains down, it does.
"""

import os
import signal
import time

from support import enter_namespaces, restart_servers

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario


def can_pay(devnet: Devnet, address: str, payment_id: str) -> bool:
    time.sleep(25)
    result = devnet.run_wallet("member", "send", "--to", address, "--amount", 1, "--id", payment_id, "--timeout", 20)
    log_step(f"{payment_id}: {result.reply}; /ready={devnet.fetch_page('gateway-0', '/ready')}")
    return result.exit_status == 0


def check_gateway(devnet: Devnet) -> bool:
    devnet.start_all("--shards", 1, "--gateways", 1, "--epoch-ms", 2000)
    devnet.require_command("devnet", "grow", "--dir", devnet.directory, "--shards", 2, "--zones", 2)
    devnet.fund_address(devnet.create_wallet("member", 1)["address"], "10")
    address = devnet.create_wallet("payee", 1)["address"]
    pid = devnet.find_pid("gateway-0")
    require_condition(pid, "the gateway is not running")
    devnet.stop_processes(list_nodes("zone-0"))
    os.kill(pid, signal.SIGSTOP)
    try:
        # The restart closes the gateway's streams, whose socket buffers would otherwise hold the blocks.
        restart_servers(devnet, list_nodes("root"))
        time.sleep(20)
        devnet.stop_processes(list_nodes("root"), signal.SIGKILL)
    finally:
        os.kill(pid, signal.SIGCONT)
    has_paid = can_pay(devnet, address, "trigger")
    restart_servers(devnet, ["gateway-0"])
    require_condition(can_pay(devnet, address, "control"), "the control's payment has failed")
    return has_paid


enter_namespaces()
run_scenario(check_gateway)
