"""After a restart of all nodes, moved nodes stay without a connection to each other, although they have 4 common neighbors.

Six seats of each committee move one at a time, each with only its own entry changed, as docs/node.md allows. Then all nodes
restart. A node that stays unready for STUCK_SECONDS while all nodes run is the bug; the script then shows that a stop of
at most 3 other nodes halts its chain. The trigger is a race, so the restart is repeated up to RESTART_COUNT times.
Control (CONTROL=1): every node reads the current network file.
"""

import os
import re
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, fetch_url, list_nodes, log_step, require_condition, run_scenario, wait_until
from restore_steps import list_names, start_devnet
from support import restart_servers, set_network_file, start_servers

MOVED_COUNT, RESTART_COUNT = int(os.environ.get("MOVED_COUNT", "6")), int(os.environ.get("RESTART_COUNT", "6"))
STUCK_SECONDS, PORT_OFFSET = 45, 200


def read_ports(devnet: Devnet, name: str) -> list[int]:
    text = (devnet.get_process_directory(name) / "config.toml").read_text()
    return [int(re.search(key + r' = "127.0.0.1:(\d+)"', text)[1]) for key in ("api_listen_address", "peer_listen_address")]


def list_unready_nodes(devnet: Devnet, names: list[str]) -> dict[str, str]:
    pages = {name: fetch_url(f"http://127.0.0.1:{read_ports(devnet, name)[0]}/ready") for name in names}
    return {name: body for name, (status, body) in pages.items() if status != 200}


def move_nodes(devnet: Devnet, names: list[str]) -> None:
    devnet.stop_processes(names)
    for name in names:
        directory, ports = devnet.get_process_directory(name), read_ports(devnet, name)
        for path in (directory / "config.toml", directory / "network.toml", devnet.network_file):
            text = path.read_text()
            for port in ports:
                text = text.replace(f':{port}"', f':{port + PORT_OFFSET}"')
            path.write_text(text)
    start_servers(devnet, names)
    require_condition(wait_until(lambda: not list_unready_nodes(devnet, names), 90), f"names={names} are not ready after their move")


def run_test(devnet: Devnet) -> bool:
    os.environ.setdefault("BASE_PORT", "29000")
    start_devnet(devnet, 1)
    nodes, gateways = list_names(devnet)
    for name in nodes:
        path = devnet.get_process_directory(name) / "network.toml"
        path.write_text(devnet.network_file.read_text())
        if not os.environ.get("CONTROL"):
            set_network_file(devnet, name, path)
    for index in range(MOVED_COUNT):
        move_nodes(devnet, [name for name in nodes if name.endswith(f"-{index}")])
    restart_servers(devnet, gateways)
    for restart_index in range(RESTART_COUNT):
        devnet.stop_processes(nodes, signal.SIGKILL)
        start_servers(devnet, nodes)
        wait_until(lambda: not list_unready_nodes(devnet, nodes), STUCK_SECONDS)
        stuck = list_unready_nodes(devnet, nodes)
        log_step(f"restart_index={restart_index}: unready={stuck}")
        if stuck:
            require_condition(all("no_quorum" in body or "catching_up" in body for body in stuck.values()), "a node has another problem")
            chain = next(iter(stuck)).rsplit("-", 1)[0]
            others = [name for name in list_nodes(chain) if name not in stuck]
            stopped = others[: max(len(others) - 6, 0)]
            devnet.stop_processes(stopped)
            time.sleep(30)
            log_step(f"after the stop of {stopped}: {devnet.inspect_network('status').reply.get('summary')}")
            return False
    return True


run_scenario(run_test)
