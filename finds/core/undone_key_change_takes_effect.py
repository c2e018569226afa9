"""A key change that was undone as docs/node.md says takes effect when one other node starts with it.

Control, on the zone: one node starts with an approved change. Nothing happens to the old key.
Trigger, on the shard: 3 nodes start with a change, and are restarted with the previous network file. Later one other
node starts with the change. It is the only node that has it, so the old key must keep its seat.
"""

import shutil
import time
from pathlib import Path

from support import approve_key_change, enter_namespaces, generate_benchmark_network, restart_servers, set_network_file

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until


def restart_with_file(devnet: Devnet, names: list[str], network_file: Path) -> None:
    for name in names:
        set_network_file(devnet, name, network_file)
        restart_servers(devnet, [name])
        devnet.wait_until_ready([name])


def keeps_seat(devnet: Devnet, chain: str, undone_count: int) -> bool:
    old_node, changed_file = f"{chain}-9", devnet.directory / f"{chain}.toml"
    shutil.copy(devnet.network_file, changed_file)
    approve_key_change(devnet, changed_file, old_node, list_nodes(chain, range(7)))
    undone_nodes = list_nodes(chain, range(undone_count))
    restart_with_file(devnet, undone_nodes, changed_file)
    time.sleep(5)
    restart_with_file(devnet, undone_nodes, devnet.network_file)
    time.sleep(15)
    require_condition(devnet.fetch_page(old_node, "/ready")[0] == 200, f"{old_node} is not ready after the change was undone")
    restart_with_file(devnet, [f"{chain}-3"], changed_file)
    time.sleep(5)
    restart_with_file(devnet, [f"{chain}-3"], devnet.network_file)
    time.sleep(12)
    is_ready = wait_until(lambda: devnet.fetch_page(old_node, "/ready")[0] == 200, 20)
    log_step(f"undone_count={undone_count}: {old_node} /ready={devnet.fetch_page(old_node, '/ready')}")
    log_step(f"{chain}-5 has adopted the new key: {'a neighbor has a new key peer=' + old_node in devnet.read_log(f'{chain}-5')}")
    return is_ready


def check_undone_change(devnet: Devnet) -> bool:
    generate_benchmark_network(devnet, "--shards", 1, "--epoch-ms", 2000)
    devnet.start_all()
    require_condition(keeps_seat(devnet, "zone-0", 0), "the control's old key has lost its seat")
    return keeps_seat(devnet, "shard-0", 3)


enter_namespaces()
run_scenario(check_undone_change)
