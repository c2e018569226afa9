"""Restored shard nodes that wait 80 epochs for their recovery record take a seal of the undone branch from one gateway (RELAY-2).

gateway-1 is a mock that replays two public answers to `GetNetworkStatus`. All other processes are unchanged.
No chain has an outage afterwards, and that gateway is off before `recovery network` runs.
RESTORE_COUNT=2, the default: the shard mints the undone seal. RESTORE_COUNT=1: it mints nothing until the root passes that height.
Control: CONTROL=1 replays only the newer response, so no seal is confirmed.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, log_step, require_condition, run_scenario, wait_until
from replaying_gateway import fetch_response, start_replay
from restore_steps import EPOCH_MS, delete_disks, recover_network, restore_network, restore_nodes, start_devnet
from support import read_height

EPOCH_SECONDS = EPOCH_MS / 1000


def run_test(devnet: Devnet) -> bool:
    restore_count = int(os.environ.get("RESTORE_COUNT", "2"))
    start_devnet(devnet, 1, 2)
    network_id = devnet.inspect_network("status").reply["network_id"]
    tips = fetch_response(devnet, "gateway-0", network_id, "ListChainTips")
    wallets = {name: devnet.create_wallet(name, shard) for name, shard in [("shop", 0), ("customer", 0)]}
    devnet.fund_address(wallets["customer"]["address"], "100")
    time.sleep(4 * EPOCH_SECONDS)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    if restore_count == 2:
        restore_network(devnet, proposals="proposals-1")
    first_height = read_height(devnet, "root-0")
    devnet.require_wallet("customer", "send", "--to", wallets["shop"]["address"], "--amount", "70", "--allow-delay")
    require_condition(wait_until(lambda: read_height(devnet, "root-0") > first_height + 50, 400 * EPOCH_SECONDS), "the root is slow")
    responses = [fetch_response(devnet, "gateway-0", network_id)]
    undone_height = read_height(devnet, "root-0")
    time.sleep(3 * EPOCH_SECONDS)
    responses.append(fetch_response(devnet, "gateway-0", network_id))
    delete_disks(devnet)
    server, request_counts = start_replay(devnet.read_manifest()["gateway-1"]["port"], responses["CONTROL" in os.environ :], tips)
    restore_nodes(devnet)
    wait_until(lambda: request_counts.total() >= 20, 95 * EPOCH_SECONDS)
    print("".join(line[:300] + "\n" for line in devnet.read_log("shard-0-0").splitlines() if "RELAY-2" in line), end="")
    log_step(f"request_counts={list(request_counts.values())}")
    server.stop(1).wait()
    result = recover_network(devnet, "proposals-2")
    require_condition(result.reply.get("is_complete"), f"recovery network failed: {result}")
    devnet.start_processes(["gateway-0"])
    log_step(f"restored: root_height={read_height(devnet, 'root-0')} undone_height={undone_height}")
    time.sleep(12 * EPOCH_SECONDS)
    status = devnet.inspect_network("status").reply
    log_step(f"status: {status['summary']} {[(row['chain'], row['height'], row['mint_lag_ms']) for row in status['chains']]}")
    for name, shard in [("shop", 0), ("customer", 0)]:
        result = devnet.run_wallet(f"{name}-2", "restore", "--network", devnet.network_file, "--shard", shard, stdin=wallets[name]["mnemonic"])
        log_step(f"{name}: restore={result.exit_status} balance={ {k: v for k, v in devnet.run_wallet(f'{name}-2', 'balance').reply.items() if k in ('private', 'stale', 'error')} }")
    send = devnet.run_wallet("customer-2", "send", "--to", wallets["shop"]["address"], "--amount", "1", "--timeout", 20)
    log_step(f"send: exit_status={send.exit_status} {send.reply.get('error') or send.reply.get('status')}")
    audit = devnet.inspect_network("audit")
    log_step(f"audit: exit_status={audit.exit_status} violations={audit.reply.get('violations')} error={audit.reply.get('error')}")
    if "PAUSE_SECONDS" in os.environ:
        time.sleep(int(os.environ["PAUSE_SECONDS"]))
    return audit.exit_status == 0 and send.exit_status == 0 and status["chains"][-1]["mint_lag_ms"] < 10 * EPOCH_MS


run_scenario(run_test)
