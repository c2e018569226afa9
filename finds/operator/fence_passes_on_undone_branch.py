"""After a second restore, a read fence passes on the branch that the restore has undone.

Both restores use the same first view, and a fence vote names only a view. gateway-1 is cut off (paused) during each
restore, as a third party's gateway can be. gateway-0 is restored as docs/backup.md says. With STOPS_SURVIVOR=1 it is
stopped and started instead, which halves the run time.

Control: after the first restore, the same gateway and the same wallet commands show no undone payment.
"""

import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, log_step, require_condition, run_scenario
from restore_steps import EPOCH_MS, list_names, recover_network, restore_nodes, start_devnet
from support import start_servers

SURVIVOR = "gateway-1"


def restore_beside_paused_gateway(devnet: Devnet, proposals: str) -> None:
    names, pid = list_names(devnet)[0] + ["gateway-0"], devnet.find_pid(SURVIVOR)
    stops_survivor = "STOPS_SURVIVOR" in os.environ
    devnet.stop_processes([SURVIVOR]) if stops_survivor else os.kill(pid, signal.SIGSTOP)
    try:
        devnet.stop_processes(names, signal.SIGKILL)
        for name in names:
            shutil.rmtree(devnet.get_data_directory(name))
            for path in devnet.get_process_directory(name).glob("node.key.*"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        restore_nodes(devnet)
        result = recover_network(devnet, proposals)
        require_condition(result.reply.get("is_complete"), f"recovery network failed: {result}")
        devnet.start_processes(["gateway-0"])
        devnet.wait_until_ready(["gateway-0"])
    finally:
        start_servers(devnet, [SURVIVOR]) if stops_survivor else os.kill(pid, signal.SIGCONT)
    time.sleep(8 * EPOCH_MS / 1000)


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1, 2)
    shop = devnet.create_wallet("shop", 0)
    customer = devnet.create_wallet("customer", 0)
    devnet.fund_address(customer["address"], "1000")
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    urls = [f"http://127.0.0.1:{devnet.read_manifest()[name]['port']}" for name in ("gateway-0", SURVIVOR)]

    def restore_wallet(name: str, wallet: dict, *options: object) -> dict:
        return devnet.run_wallet(name, "restore", "--network", devnet.network_file, "--shard", 0, *options, stdin=wallet["mnemonic"]).reply

    def count_wrong_answers(label: str) -> int:
        """The ledger has no payment to the shop. Each wallet is restored from its mnemonic, as docs/recovery.md says."""
        log_step(f"{label}: {SURVIVOR} /ready={devnet.fetch_page(SURVIVOR, '/ready')}")
        wrong_count = 0
        for index, options in enumerate([["--gateway", urls[0]], ["--gateway", urls[1]], [], [], [], []]):
            name = f"shop-{label}-{index}"
            restore_wallet(name, shop, *options)
            reply = devnet.run_wallet(name, "balance", *options).reply
            log_step(f"{label}: options={options}: { {key: reply.get(key) for key in ('private', 'stale', 'as_of', 'error')} }")
            if reply.get("private") not in (None, "0.00") and reply.get("stale") is False:
                wrong_count += 1
                receipt = devnet.run_wallet(name, "history", *options).reply["payments"][0]["receipt"]
                result = devnet.run_wallet(name, "sale", "--receipt", receipt, "--confirm", *options)
                log_step(f"{label}: sale --confirm: exit_status={result.exit_status} {str(result.reply)[:300]}")
        return wrong_count

    devnet.require_wallet("customer", "send", "--to", shop["address"], "--amount", "40")
    restore_beside_paused_gateway(devnet, "proposals-1")
    require_condition(count_wrong_answers("first") == 0, "the control has a wrong answer")
    restore_wallet("customer-2", customer)
    devnet.require_wallet("customer-2", "send", "--to", shop["address"], "--amount", "70")
    time.sleep(int(os.environ.get("BRANCH_EPOCH_COUNT", "40")) * EPOCH_MS / 1000)
    restore_beside_paused_gateway(devnet, "proposals-2")
    wrong_count = count_wrong_answers("second")
    return wrong_count == 0


run_scenario(run_test)
