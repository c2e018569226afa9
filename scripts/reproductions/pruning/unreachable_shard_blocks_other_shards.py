"""After pruning, a new gateway serves no old epoch to the wallets of shard 0 while shard 1 is
unreachable.

It takes 8 to 30 minutes, requires cc, and needs TMPDIR on a memory file system with 2 GB free.
"""

import shutil
import time

from harness import Network, print_progress, require, run_script, wait_until

NEW_GATEWAY, OLD_GATEWAY = "gateway-1", "gateway-0"
RESTORE_TIMEOUT_S = 30


def restore_balance(network: Network, mnemonic: str, gateway: str) -> str:
    """Returns the private balance of a wallet that is restored through gateway, or the last error."""
    deadline = time.monotonic() + RESTORE_TIMEOUT_S
    while True:
        shutil.rmtree(network.directory / "wallets" / "restored", ignore_errors=True)
        options = "--network", network.network_file, "--gateway", network.get_url(gateway)
        output = network.run_wallet("restored", "restore", *options, stdin=mnemonic)
        if output["exit_status"] == 0 or time.monotonic() > deadline:
            return str(output.get("private") or output["error"])
        time.sleep(2)


def restore_through_new_gateway(network: Network, mnemonic: str) -> str:
    """Stops shard 1, wipes NEW_GATEWAY, waits for its backfill and restores the wallet through it."""
    network.kill_processes(NEW_GATEWAY, *network.list_names("shard-1-"))
    network.wipe_data(NEW_GATEWAY)
    network.start_processes(NEW_GATEWAY)
    time.sleep(5)
    is_complete = wait_until(
        lambda: "history_incomplete" not in network.read_probe(NEW_GATEWAY)[1], 300
    )
    require(is_complete, f"the backfill of gateway={NEW_GATEWAY} has not ended")
    return restore_balance(network, mnemonic, NEW_GATEWAY)


def make_payment(network: Network) -> str:
    """Pays 25.00 from shard 1 to shard 0, and returns the payee's mnemonic."""
    payee, payer = (
        network.run_wallet(name, "create", "--network", network.network_file, "--shard", shard)
        for shard, name in enumerate(["payee", "payer"])
    )
    network.run_devnet("fund", "--to", payer["address"], "--amount", 100)
    payment = network.run_wallet("payer", "send", "--to", payee["address"], "--amount", 25)
    require(payment.get("status") == "settled", f"payment={payment} is not settled")
    return str(payee["mnemonic"])


def complete_ranges(network: Network, new_range_count: int) -> None:
    """Runs the network at 10 times the speed until the root and the zone have new_range_count
    further ranges.
    """

    def count_ranges(name: str) -> int:
        return network.count_files(name, "whole") + network.count_files(name, "pruned")

    min_counts = {name: count_ranges(name) + new_range_count for name in ("root-0", "zone-0-0")}
    network.clock.set_rates(10)
    has_advanced = wait_until(
        lambda: all(count_ranges(name) >= count for name, count in min_counts.items()), 600
    )
    network.clock.set_rates(1)
    require(has_advanced, f"the chains have not reached min_counts={min_counts}")


def compare_gateways(network: Network, mnemonic: str, control: str) -> tuple[str, str, bool]:
    observed = restore_through_new_gateway(network, mnemonic)
    old_balance = restore_balance(network, mnemonic, OLD_GATEWAY)
    require(old_balance == control, f"old_balance={old_balance} differs from control={control}")
    return (
        f"balance={control}, as before the pruning and through {OLD_GATEWAY}",
        observed,
        observed != control,
    )


def check_restore(network: Network) -> tuple[str, str, bool]:
    network.create(64, "--shards", 2, "--gateways", 2)
    mnemonic = make_payment(network)
    control = restore_through_new_gateway(network, mnemonic)
    require(control == "25.00", f"control={control} before the pruning")
    network.start_processes(*network.list_names("shard-1-"))
    complete_ranges(network, 2)
    zone_range_count, root_range_count = (
        network.count_files(name, "whole") for name in ("zone-0-0", "root-0")
    )
    print_progress(
        f"control={control} zone_range_count={zone_range_count} root_range_count={root_range_count}"
    )
    network.advance_root(lambda: network.count_files("root-0", "pruned") > root_range_count + 2)
    network.start_processes(*(name for name in network.list_names() if not network.get_pid(name)))
    require(
        wait_until(lambda: network.is_ready(OLD_GATEWAY), 300),
        f"gateway={OLD_GATEWAY} is not ready",
    )
    complete_ranges(network, 6)
    is_pruned = wait_until(
        lambda: network.count_files("zone-0-0", "pruned") >= zone_range_count, 120
    )
    require(is_pruned, "the zone has not pruned")
    return compare_gateways(network, mnemonic, control)


if __name__ == "__main__":
    run_script(check_restore)
