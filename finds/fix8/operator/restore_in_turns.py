"""Probe: two restores of 2 shards with light wallets. Operators sign in turns over minutes, and restart their nodes after signing."""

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
    start_devnet(devnet, 2, 4)
    nodes, gateways = list_names(devnet)
    members = Members(devnet, [("a", 0, False), ("b", 1, False), ("c", 0, True), ("d", 1, True)])
    members.send_payment("a", "d")
    time.sleep(4)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    start_time = time.time()
    members.send_payment("c", "b")
    for round_index in range(2):
        delete_disks(devnet, gateways[2:])
        restore_nodes(devnet)
        is_complete = False
        for turn_index, indexes in enumerate(["012", "345", "6", "012", "345"]):
            names = [name for name in nodes if name[-1] in indexes]
            result = devnet.run_command("recovery", "network", "--network", devnet.network_file, "--proposals", f"proposals-{round_index}", "--accept-unknown", "lost-log,silent",
                                        "--key-file", *[get_key_file(devnet, name) for name in names])
            is_complete = result.reply.get("is_complete")
            log_step(f"turn={turn_index}: {result.exit_status} {is_complete} {result.reply.get('unsigned_chains')} {result.reply.get('error')}")
            if is_complete:
                break
            signers = [name for name in names if name.startswith("root") or turn_index >= 2]
            devnet.stop_processes(signers, signal.SIGKILL)
            start_servers(devnet, signers)
            time.sleep(25 if round_index == 0 else 5)
        if not is_complete:
            return False
        start_servers(devnet, gateways)
        devnet.wait_until_ready(gateways + nodes)
        periods = [(start_time - 1, time.time())]
        if not members.check_histories(periods):
            return False
        members.start_payers(list("abcd"), 0.5)
        time.sleep(8)
        victims = [name for name in nodes if name[-1] in "258"]
        devnet.stop_processes(victims, signal.SIGKILL)
        time.sleep(8)
        start_servers(devnet, victims)
        time.sleep(6)
        members.stop_payers()
        if not members.check_histories(periods):
            return False
    print([line for line in devnet.fetch_page("shard-0-0", "/metrics")[1].splitlines() if "view" in line and "bucket" not in line and line[0] != "#"][:14])
    audit = devnet.inspect_network("audit")
    log_step(f"audit={audit.exit_status} {audit.reply.get('violations')} status={devnet.inspect_network('status').reply.get('summary')}")
    return audit.exit_status == 0


run_scenario(run_test)
