"""After a second restore, one unchanged gateway that has kept the undone branch stops every node that restarts (START-1).

Control: the same restart of all nodes of the shard, before that gateway runs.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until
from restore_steps import EPOCH_MS, delete_disks, recover_network, restore_network, restore_nodes, start_devnet
from support import read_height, restart_servers, start_servers

EPOCH_SECONDS = EPOCH_MS / 1000
SURVIVOR = "gateway-1"


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1, 2)
    time.sleep(4 * EPOCH_SECONDS)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    restore_network(devnet, proposals="proposals-1")
    time.sleep(int(os.environ.get("BRANCH_EPOCH_COUNT", "60")) * EPOCH_SECONDS)
    log_step(f"undone_height={read_height(devnet, 'shard-0-0')}")
    delete_disks(devnet, [SURVIVOR])
    restore_nodes(devnet)
    require_condition(recover_network(devnet, "proposals-2").reply.get("is_complete"), "recovery network has failed")
    devnet.start_processes(["gateway-0"])
    nodes = list_nodes("shard-0")
    devnet.wait_until_ready([*nodes, "gateway-0"])

    def continues_after_restart(label: str, timeout_epoch_count: int) -> bool:
        height, start_time = read_height(devnet, nodes[0]), time.time()
        restart_servers(devnet, nodes)
        has_continued = wait_until(lambda: read_height(devnet, nodes[0]) > height + 3, timeout_epoch_count * EPOCH_SECONDS)
        log_step(f"{label}: height={height} has_continued={has_continued} after {time.time() - start_time:.1f} s")
        return has_continued

    require_condition(continues_after_restart("control", 40), "the control has failed")
    start_servers(devnet, [SURVIVOR])
    require_condition(wait_until(lambda: devnet.fetch_page(SURVIVOR, "/health")[0] == 200, 60), "the survivor does not answer")
    if continues_after_restart("with the survivor", 45):
        return True
    print("\n".join(line[:330] for line in devnet.read_log(nodes[0]).splitlines()[-8:]))
    log_step(f"/ready={devnet.fetch_page(nodes[0], '/ready')}")
    devnet.stop_processes([SURVIVOR])
    continues_after_restart("after the survivor has stopped", 45)
    print("\n".join(line[:330] for line in devnet.read_log(nodes[0]).splitlines()[-5:]))
    return False


run_scenario(run_test)
