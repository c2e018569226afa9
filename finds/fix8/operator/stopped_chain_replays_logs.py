"""Probe: a shard is killed under payments, loses 4 logs and gets old data directories. A recovery must keep every saved payment."""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import *
from members import Members
from restore_steps import *
from support import *


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1)
    nodes = list_nodes("shard-0")
    members = Members(devnet, [("a", 0, False), ("b", 0, False)])
    for round_index in range(2):
        devnet.stop_processes(nodes)
        for name in nodes:
            shutil.copytree(devnet.get_data_directory(name), devnet.root_directory / f"image-{round_index}" / name)
        start_servers(devnet, nodes)
        devnet.wait_until_ready(nodes)
        members.start_payers(["a", "b"], 0.2)
        time.sleep(14)
        heights = [read_height(devnet, name) for name in nodes]
        devnet.stop_processes(nodes + ["gateway-0"], signal.SIGKILL)
        members.stop_event.set()
        delete_vote_logs(devnet, nodes[:4])
        for name in nodes:
            shutil.rmtree(devnet.get_data_directory(name))
            shutil.copytree(devnet.root_directory / f"image-{round_index}" / name, devnet.get_data_directory(name))
        start_servers(devnet, nodes)
        time.sleep(20)
        log_step(f"before={heights} after={[read_height(devnet, name) for name in nodes]}")
        proposal = f"proposal-{round_index}.bin"
        files = ["--network", devnet.network_file, proposal]
        log_step(str(devnet.require_command("recovery", "propose", "--chain", "shard-0", *files))[:500])
        for name in nodes[:7]:
            devnet.require_command("recovery", "sign", "--accept-unknown", "lost-log,silent", "--key-file", get_key_file(devnet, name), *files)
            if name in (nodes[1], nodes[4]):
                restart_servers(devnet, [name, nodes[6]])
                time.sleep(5)
        devnet.require_command("recovery", "apply", *files)
        start_servers(devnet, ["gateway-0"])
        devnet.wait_until_ready(nodes + ["gateway-0"])
        members.stop_payers()
    # Each wallet submits its pending payment again, which must not fall between the reads of a balance and a history.
    members.send_payment("a", "b")
    members.send_payment("b", "a")
    time.sleep(6)
    return members.check_histories() and devnet.inspect_network("audit").exit_status == 0


run_scenario(run_test)
