"""`backup --from` discards the intact increments after a damaged one that holds the root's tip, instead of repairing it.

The root is down while a payment within the shard settles and reaches the backup. One bit flips in the root's last blocks.
Every disk is lost except that of one root node, which has those blocks. Control: a flip in earlier blocks of the root.
"""

import shutil
import time
from pathlib import Path

import restore_steps as steps  # isort: skip
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario

RECORD_HEADER_SIZE = 40


def damage_first_span(path: Path) -> None:
    """Flips a bit in the record after the manifest, which holds the root's blocks if the increment has any."""
    contents = bytearray(path.read_bytes())
    contents[int.from_bytes(contents[:8], "little") + 2 * RECORD_HEADER_SIZE + 10] ^= 1
    path.write_bytes(contents)


def run_repairs(devnet: Devnet) -> bool:
    steps.start_devnet(devnet, shard_count=1)
    root = devnet.root_directory

    def run_backup() -> int:
        return devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")["increment"]

    payer, payee = devnet.create_wallet("payer", 0), devnet.create_wallet("payee", 0)
    devnet.fund_address(payer["address"], "100")
    run_backup()
    time.sleep(2 * steps.EPOCH_MS / 1000)
    devnet.stop_processes(list_nodes("root", range(6, 10)))
    time.sleep(2 * steps.EPOCH_MS / 1000)
    first_increment = len(list((root / "backup" / "increments").glob("*/*")))
    run_backup()
    require_condition(devnet.require_wallet("payer", "send", "--to", payee["address"], "--amount", "7")["status"] == "settled", "the payment has failed")
    run_backup()
    expected = steps.get_heights(steps.verify_backup(devnet).reply)
    steps.delete_disks(devnet, ["root-0"])
    shutil.move(devnet.get_data_directory("root-0"), root / "survivor")
    results = {}
    for directory, sequence in [("control", 0), ("damaged", first_increment)]:
        shutil.copytree(root / "backup", root / directory)
        damage_first_span(sorted((root / directory / "increments").glob("*/*"))[sequence])
        result = devnet.run_command("backup", "--network", devnet.network_file, "--to", directory, "--from", "survivor")
        report = steps.verify_backup(devnet, directory).reply
        heights = steps.get_heights(report)
        log_step(f"{directory}: backup has exit_status={result.exit_status}; heights={heights}, expected {expected}; problems={report['problems']}")
        results[directory] = heights["shard-0"] >= expected["shard-0"]
    require_condition(results["control"], "the control has failed")
    steps.restore_network(devnet, "damaged")
    devnet.require_wallet("new-payee", "restore", "--network", devnet.network_file, stdin=payee["mnemonic"])
    balance = devnet.require_wallet("new-payee", "balance")["private"]
    log_step(f"after the restore the payee has {balance}, expected 7.00")
    return balance == "7.00"


run_scenario(run_repairs)
