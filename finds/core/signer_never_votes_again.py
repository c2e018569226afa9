"""Nodes that have signed a recovery record never vote again if their chain resumes without the record.

3 nodes of the zone have lost their logs and a fourth is down, so the zone is halted and an operator proposes a record.
Control: the fourth node returns before anyone has signed. All 10 nodes become ready.
Trigger: it returns after the 3 nodes have signed. They must become ready, or `recovery propose` must accept the chain.
"""

import time

from support import delete_vote_logs, enter_namespaces, generate_benchmark_network, get_key_file, read_height, start_servers

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until

CHAIN, SILENT_NODE, OBSERVED_NODE = "zone-0", "zone-0-3", "zone-0-5"
SIGNERS = list_nodes(CHAIN, range(3))


def are_signers_ready_after_resumption(devnet: Devnet, has_signatures: bool) -> bool:
    devnet.stop_processes([*SIGNERS, SILENT_NODE])
    delete_vote_logs(devnet, SIGNERS)
    start_servers(devnet, SIGNERS)
    time.sleep(14)
    proposal = devnet.root_directory / f"proposal-{has_signatures}.bin"
    network = ["--network", devnet.network_file]
    devnet.require_command("recovery", "propose", *network, "--chain", CHAIN, proposal)
    for name in SIGNERS if has_signatures else []:
        options = ["--key-file", get_key_file(devnet, name), "--accept-unknown", "lost-log,silent"]
        devnet.require_command("recovery", "sign", *network, *options, proposal)
    height = read_height(devnet, OBSERVED_NODE)
    start_servers(devnet, [SILENT_NODE])
    require_condition(wait_until(lambda: read_height(devnet, OBSERVED_NODE) > height + 5, 90), "the zone has not resumed")
    is_ready = wait_until(lambda: all(devnet.fetch_page(name, "/ready")[0] == 200 for name in SIGNERS), 40)
    log_step(f"has_signatures={has_signatures}: {SIGNERS[0]} /ready={devnet.fetch_page(SIGNERS[0], '/ready')}")
    return is_ready


def check_signers(devnet: Devnet) -> bool:
    generate_benchmark_network(devnet, "--shards", 1, "--epoch-ms", 2000)
    devnet.start_all()
    require_condition(are_signers_ready_after_resumption(devnet, False), "the control's nodes are not ready")
    if are_signers_ready_after_resumption(devnet, True):
        return True
    result = devnet.run_command("recovery", "propose", "--network", devnet.network_file, "--chain", CHAIN, "again.bin")
    log_step(f"a new proposal: {result.reply}")
    if result.exit_status == 0:
        return True
    options = ["--key-file", get_key_file(devnet, OBSERVED_NODE), "--accept-unknown", "lost-log,silent", "proposal-True.bin"]
    log_step(f"a further signature: {devnet.run_command('recovery', 'sign', '--network', devnet.network_file, *options).reply}")
    return False


enter_namespaces()
run_scenario(check_signers)
