"""A node that has signed a proposal while its host's clock was 1 hour ahead refuses every later proposal.

One operator runs `propose` and `sign` on the host of shard-0-6, whose clock is ahead (shim.c). The other nodes refuse that
proposal. The operator follows docs/recovery.md: it corrects the clock, and proposes again. Three nodes are down.
Control (CONTROL=1): the same steps with a correct clock.
"""

import os
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario, wait_until
from restore_steps import start_devnet
from support import delete_vote_logs, get_key_file, read_height, start_servers

NODES = list_nodes("shard-0")
OFFSET_MS = 0 if "CONTROL" in os.environ else 3_600_000


def build_clock_environment(devnet: Devnet) -> dict[str, str]:
    """shim.c is a copy of crates/faults/src/shim.c."""
    library, control_file = devnet.root_directory / "shim.so", devnet.root_directory / "control"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("shim.c")], check=True)
    control_file.write_bytes(struct.pack("q", OFFSET_MS).ljust(4096, b"\0"))
    return {"LD_PRELOAD": str(library), "FAULT_CONTROL_FILE": str(control_file), "FAULT_DATA_DIRECTORY": "/nonexistent/"}


def run_test(devnet: Devnet) -> bool:
    def run_step(step: str, proposal: str, *options: object, environment: dict[str, str] | None = None) -> bool:
        result = devnet.run_command("recovery", step, "--network", devnet.network_file, *options, proposal, environment=environment)
        log_step(f"{step} {proposal} {str(options[-1:])[-28:]}: exit_status={result.exit_status} {result.reply.get('error') or result.reply.get('first_view')}")
        return result.exit_status == 0

    def sign_proposal(proposal: str, name: str) -> bool:
        return run_step("sign", proposal, "--accept-unknown", "lost-log,silent", "--key-file", get_key_file(devnet, name))

    def wait_for_nodes(names: list[str]) -> None:
        require_condition(wait_until(lambda: all(devnet.fetch_page(name, "/health")[0] == 200 for name in names), 90), "a node does not answer")
        time.sleep(8)

    fast_clock = build_clock_environment(devnet)
    start_devnet(devnet, 1)
    devnet.stop_processes(NODES)
    delete_vote_logs(devnet, NODES[:4])
    start_servers(devnet, NODES[:6])
    # As on a restored machine, the node has no earlier reading with which it would ignore the step for 10 minutes.
    (devnet.get_data_directory(NODES[6]) / "clock").unlink()
    start_servers(devnet, NODES[6:7], fast_clock)
    wait_for_nodes(NODES[:7])
    require_condition(run_step("propose", "first.bin", "--chain", "shard-0", environment=fast_clock), "propose has failed")
    require_condition(sign_proposal("first.bin", NODES[6]), "the proposer's node has not signed")
    sign_proposal("first.bin", NODES[0])

    devnet.stop_processes(NODES[6:7])
    (devnet.get_data_directory(NODES[6]) / "clock").unlink(missing_ok=True)
    start_servers(devnet, NODES[6:7])
    wait_for_nodes(NODES[6:7])
    log_step("every clock is correct")
    for proposal in ("second.bin", "third.bin"):
        require_condition(run_step("propose", proposal, "--chain", "shard-0"), "propose has failed")
        if all([sign_proposal(proposal, name) for name in NODES[:7]]):
            return run_step("apply", proposal)
    run_step("apply", proposal)

    log_step("an eighth node returns")
    start_servers(devnet, NODES[7:8])
    wait_for_nodes(NODES[7:8])
    run_step("propose", "fourth.bin", "--chain", "shard-0")
    for name in NODES[:8]:
        sign_proposal("fourth.bin", name)
    run_step("apply", "fourth.bin")
    wait_until(lambda: devnet.fetch_page(NODES[6], "/ready")[0] == 200, 60)
    log_step(f"{NODES[6]}: /ready={devnet.fetch_page(NODES[6], '/ready')} heights={[read_height(devnet, name) for name in NODES[:8]]}")
    return False


run_scenario(run_test)
