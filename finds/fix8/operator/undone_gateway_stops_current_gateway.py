"""After two restores by 0.4.0 (SHARDNOTE_OLD_BIN), a gateway with the undone branch stops a current gateway of this release.

The nodes of the shard stop for 8 epochs. gateway-0 then reads from its fallback, gateway-1, and stays in `archive_conflict`.
Controls: CONTROL=1 does not start gateway-1. RESTORES_WITH_NEW=1 makes both restores with this release.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, get_executable, list_nodes, log_step, require_condition, run_scenario, wait_until
from restore_steps import EPOCH_MS, delete_disks, list_names, recover_network, restore_network, restore_nodes, start_devnet
from support import read_height, restart_servers, start_servers

EPOCH_SECONDS, SURVIVOR = EPOCH_MS / 1000, "gateway-1"


def run_test(devnet: Devnet) -> bool:
    new = devnet.executable
    if "RESTORES_WITH_NEW" not in os.environ:
        devnet.executable = get_executable("SHARDNOTE_OLD_BIN")
    start_devnet(devnet, 1, 2)
    nodes, shard = list_names(devnet)[0], list_nodes("shard-0")
    devnet.create_wallet("member", 0)
    time.sleep(3 * EPOCH_SECONDS)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    restore_network(devnet, proposals="proposals-1")
    time.sleep(35 * EPOCH_SECONDS)
    undone_height = read_height(devnet, shard[0])
    delete_disks(devnet, [SURVIVOR])
    restore_nodes(devnet)
    require_condition(recover_network(devnet, "proposals-2").reply.get("is_complete"), "recovery network has failed")
    devnet.executable = new
    restart_servers(devnet, nodes + ["gateway-0"])
    devnet.wait_until_ready(nodes + ["gateway-0"])
    if "CONTROL" not in os.environ:
        start_servers(devnet, [SURVIVOR])
    time.sleep(5 * EPOCH_SECONDS)
    log_step(f"undone_height={undone_height} height={read_height(devnet, shard[0])} gateway-0={devnet.fetch_page('gateway-0', '/ready')}")
    devnet.stop_processes(shard)
    time.sleep(8 * EPOCH_SECONDS)
    start_servers(devnet, shard)
    devnet.wait_until_ready(shard)
    devnet.stop_processes([SURVIVOR])
    is_ready = wait_until(lambda: devnet.fetch_page("gateway-0", "/ready")[0] == 200, 20 * EPOCH_SECONDS)
    log_step(f"gateway-0={devnet.fetch_page('gateway-0', '/ready')} stale={devnet.run_wallet('member', 'balance').reply.get('stale')}")
    if not is_ready:
        restart_servers(devnet, ["gateway-0"])
        wait_until(lambda: devnet.fetch_page("gateway-0", "/ready")[0] == 200, 20 * EPOCH_SECONDS)
        log_step(f"after its restart: gateway-0={devnet.fetch_page('gateway-0', '/ready')}")
    return is_ready


run_scenario(run_test)
