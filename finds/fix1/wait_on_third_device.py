"""`request --wait` on the third copy of a light wallet fails although its invoice is paid.

One customer pays one invoice of each of 3 copies on one day. Expected (W118, W58): each wait shows its payment.
The copies are backups (restores start at random indexes).
Controls: the first two copies, and a fourth copy that syncs before `request`.
"""
from support import *

def check_waits(devnet):
    start_benchmark_network(devnet, 1)
    create_funded_wallet(devnet, "customer")
    devnet.create_wallet("original", 0, BENCHMARK_OPTION, "--light")
    for name in ("first", "second", "third", "synced"):
        devnet.require_wallet("original", "backup", "--to", devnet.root_directory / name)
    is_shown = {}
    for name in ("first", "second", "third", "synced"):
        if name == "synced":
            devnet.require_wallet(name, "sync")
        wait = WalletProcess(devnet, name, "request", "--amount", 1, "--wait", 20)
        uri = wait.wait_for_line(r"(shardnote:\w+)")[1]
        status = devnet.require_wallet("customer", "send", "--to", uri)["status"]
        require_condition(status == "settled" and wait.process.poll() is None, f"status={status}, or the wait has ended first")
        wait_until(lambda: wait.find_line(": paid") or wait.process.poll() is not None, 30)
        is_shown[name] = bool(wait.find_line(": paid"))
        log_step(f"copy={name} is_shown={is_shown[name]} exit_status={wait.process.poll()} {[line for _, line in wait.lines[-2:] if 'shardnote:' not in line]}")
        wait.process.kill()
    log_step(f"after a sync: {[row['status'] for row in devnet.require_wallet('third', 'requests')['requests']]}")
    require_condition(is_shown["first"] and is_shown["second"] and is_shown["synced"], "a control has failed")
    return is_shown["third"]

run_scenario(check_waits)
