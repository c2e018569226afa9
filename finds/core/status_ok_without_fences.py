"""`status` says "Payments work" and every gateway is ready while no gateway can give a read fence.

Nodes of the shard move to other API ports, and the gateways keep the earlier network file. All 10 nodes vote.
Control: the gateways reach 7 nodes. Wallets are current, and a shop issues an invoice.
Trigger: they reach 6. If the wallets are stale, `status` must list a problem.
"""

import re
import shutil
import time

from support import enter_namespaces, restart_servers, set_network_file

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario

FIRST_NEW_PORT = 9900


def move_node(devnet: Devnet, index: int) -> None:
    name, new_port = f"shard-0-{index}", FIRST_NEW_PORT + index
    old_port = devnet.read_manifest()[name]["port"]
    devnet.network_file.write_text(devnet.network_file.read_text().replace(f':{old_port}"', f':{new_port}"'))
    path = devnet.get_process_directory(name) / "config.toml"
    path.write_text(re.sub(r'(api_listen_address = "127.0.0.1:)\d+', rf"\g<1>{new_port}", path.read_text()))
    restart_servers(devnet, [name])


def observe_network(devnet: Devnet, order_id: str) -> tuple[bool, bool]:
    """Returns whether both wallets issue an invoice, and whether `status` lists no problem."""
    time.sleep(25)
    results = [devnet.run_wallet(name, "request", "--amount", 2, "--id", order_id) for name in ("scan", "light")]
    log_step(f"request --id: {[result.reply.get('error_code', 'ok') for result in results]}")
    log_step(f"balance is stale: {[devnet.require_wallet(name, 'balance')['stale'] for name in ('scan', 'light')]}")
    status = devnet.inspect_network("status", "--nodes").reply
    log_step(f"status --nodes: {status['summary']} problems={status['problems']}; gateway-0 /ready={devnet.fetch_page('gateway-0', '/ready')}")
    unready_nodes = [node for node in status["nodes"] if not node["is_ready"]]
    require_condition(not unready_nodes, f"some nodes are not ready: {unready_nodes}")
    has_problem = status["problems"] or any(gateway["problems"] for gateway in status["gateways"])
    return all(result.exit_status == 0 for result in results), not has_problem


def check_status(devnet: Devnet) -> bool:
    devnet.start_all("--shards", 1, "--gateways", 4, "--epoch-ms", 2000, "--base-port", 9000)
    devnet.create_wallet("scan", 0)
    devnet.create_wallet("light", 0, "--light")
    old_file = shutil.copy(devnet.network_file, devnet.directory / "old.toml")
    for name in list_nodes("gateway", range(4)):
        set_network_file(devnet, name, old_file)
    for index in range(3):
        move_node(devnet, index)
    require_condition(observe_network(devnet, "control")[0], "the control's wallets issue no invoice")
    move_node(devnet, 3)
    issues_invoices, is_healthy = observe_network(devnet, "trigger")
    return issues_invoices or not is_healthy


enter_namespaces()
run_scenario(check_status)
