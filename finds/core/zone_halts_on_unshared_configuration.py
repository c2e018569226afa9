"""A zone whose 10 nodes run stays halted while the root is down, if only half of them know the newest configuration.

Control: 5 zone nodes and then the root stop, and the 5 return. The zone continues.
Trigger: the same, but the root records a configuration while the 5 are down. The zone must continue.
"""

import time

from support import enter_namespaces, get_key_file, read_height, start_servers

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until

LATE_NODES, ROOT_NODES = list_nodes("zone-0", range(5, 10)), list_nodes("root")


def record_configuration(devnet: Devnet) -> None:
    files = ["--network", devnet.root_directory / "operator.toml", devnet.root_directory / "weights.toml"]
    files[1].write_text(devnet.network_file.read_text())
    devnet.require_command("config", "propose", *files, "--weight", "0=50")
    for name in ROOT_NODES[:7]:
        devnet.require_command("config", "approve", *files, "--key-file", get_key_file(devnet, name))
    devnet.require_command("config", "submit", *files)


def continues_without_root(devnet: Devnet, has_configuration: bool) -> bool:
    devnet.stop_processes(LATE_NODES)
    if has_configuration:
        record_configuration(devnet)
    time.sleep(4)
    devnet.stop_processes(ROOT_NODES)
    height = read_height(devnet, "zone-0-0")
    start_servers(devnet, LATE_NODES)
    has_continued = wait_until(lambda: read_height(devnet, "zone-0-0") >= height + 10, 60)
    log_step(f"has_configuration={has_configuration}: block_count={read_height(devnet, 'zone-0-0') - height} {devnet.fetch_page('zone-0-0', '/ready')}")
    return has_continued


def check_zone(devnet: Devnet) -> bool:
    devnet.start_all("--shards", 1, "--gateways", 1, "--epoch-ms", 2000)
    require_condition(continues_without_root(devnet, False), "the control's zone has not continued")
    start_servers(devnet, ROOT_NODES)
    devnet.wait_until_ready(ROOT_NODES + LATE_NODES)
    return continues_without_root(devnet, True)


enter_namespaces()
run_scenario(check_zone)
