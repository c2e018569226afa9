"""One damaged old increment, which docs/backup.md says costs only the audit, leaves wallets without their money.

One bit flips in an increment that has no transaction and is over 256 blocks older than the snapshot, so that gateways
can start from a checkpoint. Members are paid after it. After the restore, each is restored from its mnemonic, as
docs/recovery.md prescribes, and pays. Control: the same from an intact copy of the backup.
Passes if the wallets work, or if `restore` refuses the damaged backup.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

os.environ.setdefault("EPOCH_MS", "600")
import restore_steps as steps  # isort: skip
from harness import Devnet, SetupError, log_step, require_condition, run_scenario, wait_until


def run_restores(devnet: Devnet) -> bool:
    steps.start_devnet(devnet, shard_count=1, gateway_count=4)
    root, network = devnet.root_directory, ["--network", devnet.network_file]
    backup = steps.start_backup(devnet)
    require_condition(wait_until(lambda: steps.verify_backup(devnet).reply.get("increment", 0) >= 4, 90), "no increment")
    time.sleep(4)
    members = {name: devnet.create_wallet(name, 0, *options) for name, options in [("scan", []), ("light", ["--light"])]}

    def get_min_height() -> int:
        return min(row["height"] or 0 for row in devnet.list_processes().values() if row["chain"])

    require_condition(wait_until(lambda: time.sleep(3) or get_min_height() > 310, 900), "the chains do not advance")
    for name, member in members.items():
        devnet.fund_address(member["address"], "100")
        require_condition(devnet.require_wallet(name, "balance")["private"] == "100.00", f"{name} is not funded")
    steps.stop_command(backup)
    devnet.require_command("backup", *network, "--to", "backup", "--snapshot-interval-seconds", 1)
    shutil.copytree(root / "backup", root / "damaged")
    path = next((root / "damaged" / "increments").glob(f"*/{2:010}"))
    contents = bytearray(path.read_bytes())
    contents[100] ^= 1
    path.write_bytes(contents)

    def check_wallet(directory: str, name: str | None) -> bool:
        try:
            if name:
                result = devnet.run_wallet(directory, "restore", *network, stdin=members[name]["mnemonic"], timeout_seconds=90)
            else:
                result = devnet.run_wallet(directory, "balance", timeout_seconds=90)
            log_step(f"{directory}: exit_status={result.exit_status} { {key: result.reply.get(key) for key in ['private', 'stale', 'as_of', 'error']} }")
            payment = devnet.run_wallet(directory, "send", "--to", members["scan"]["address"], "--amount", 1, "--id", directory, timeout_seconds=90)
            log_step(f"{directory}: send gives {payment.reply}")
            return payment.reply.get("status") == "settled"
        except subprocess.TimeoutExpired as error:
            log_step(f"{directory}: no result within timeout={error.timeout} s")
            return False

    results = {}
    for directory in os.environ.get("BACKUPS", "backup,damaged").split(","):
        steps.delete_disks(devnet)
        try:
            steps.restore_nodes(devnet, directory)
        except SetupError:
            if directory == "damaged" and not devnet.find_pid("root-0"):
                return True
            raise
        require_condition(steps.recover_network(devnet, f"proposals-{directory}").reply.get("is_complete"), "recovery network failed")
        gateways = steps.list_names(devnet)[1]
        devnet.start_processes(gateways)
        wait_until(lambda: all(devnet.fetch_page(name, "/ready")[0] == 200 for name in gateways), 45)
        log_step(f"{directory}: gateway={devnet.fetch_page(gateways[0], '/serving')}")
        log_step(f"{directory}: status={devnet.inspect_network('status').reply.get('summary')}")
        for name in members:
            devnet.require_wallet(name, "backup", "--to", f"{directory}-kept-{name}")
        with ThreadPoolExecutor(2) as executor:
            is_restored = all(list(executor.map(lambda name: check_wallet(f"{directory}-restored-{name}", name), members)))
            is_kept = all(list(executor.map(lambda name: check_wallet(f"{directory}-kept-{name}", None), members)))
        results[directory] = is_restored and is_kept
        require_condition(results.get("backup", True), "the control has failed")
    return all(results.values())


run_scenario(run_restores)
