"""Wallets of a healthy shard cannot sync while gateways lack the newest blocks of a stopped chain.

All 5 gateways stop 2 epochs before the root, and return without it.

With `--control` the root stops first, and the same gateways restart afterwards.
"""

import subprocess
import sys

from harness import (
    Check,
    Devnet,
    Wallet,
    log_step,
    map_in_parallel,
    require_success,
    run_command,
    run_test,
    sleep_epochs,
)

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = 60


def get_result(wallet: Wallet) -> str:
    try:
        reply = run_command(
            "wallet", "--dir", wallet.directory, "balance", timeout_seconds=TIMEOUT_SECONDS
        )
    except subprocess.TimeoutExpired:
        return "timeout"
    log_step(f"wallet={wallet.directory.name} body={reply.body}")
    return str(reply.body.get("error_code", "success"))


def check_wallets(devnet: Devnet) -> list[Check]:
    gateways, nodes = devnet.list_names("gateway"), devnet.list_names("root-")
    wallets = [devnet.create_wallet(name, 0, "100", name == "light") for name in ("scan", "light")]
    for wallet in wallets:
        wallet.require("sync")
    if not IS_CONTROL:
        devnet.kill_processes(gateways)
    sleep_epochs(2)
    devnet.kill_processes(nodes + gateways * IS_CONTROL)
    map_in_parallel(
        lambda name: require_success(
            run_command("devnet", "start-node", "--dir", devnet.directory, name)
        ),
        gateways,
    )
    sleep_epochs(6)
    scan_result, light_result = map_in_parallel(get_result, wallets)
    return [
        Check("`balance` of a scan wallet", "success", scan_result),
        Check("`balance` of a light wallet", "success", light_result),
    ]


run_test(check_wallets, "--shards", 2, "--zones", 1, "--gateways", 5)
