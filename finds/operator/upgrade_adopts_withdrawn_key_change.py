"""A key change that no node has ever started with stays in the backup's network.toml after it is withdrawn.

One `backup` of 0.4.0 (SHARDNOTE_OLD_BIN) runs with a network file on which `committee apply` has run. The operators then restore the previous
file, as docs/node.md says, and the new release continues the backup with it. Control: a backup that never had the changed file.
"""

import shutil
import time

import restore_steps as steps  # isort: skip
import support
from harness import Devnet, get_executable, list_nodes, log_step, require_condition, run_scenario


def run_backups(devnet: Devnet) -> bool:
    new_executable, devnet.executable = devnet.executable, get_executable("SHARDNOTE_OLD_BIN")
    steps.start_devnet(devnet, shard_count=1)
    root, name = devnet.root_directory, "shard-0-9"
    shutil.copy(devnet.network_file, root / "changed.toml")
    support.approve_key_change(devnet, root / "changed.toml", name, list_nodes("shard-0", range(7)))
    devnet.require_command("backup", "--network", "changed.toml", "--to", "backup")
    time.sleep(2 * steps.EPOCH_MS / 1000)
    devnet.executable, results = new_executable, {}
    for directory in ["control", "backup"]:
        devnet.require_command("backup", "--network", devnet.network_file, "--to", directory)
    steps.delete_disks(devnet)
    for directory in ["control", "backup"]:
        change_count = (root / directory / "network.toml").read_text().count("[[key_changes]]")
        own = steps.verify_backup(devnet, directory).reply
        current = steps.verify_backup(devnet, directory, "--network", devnet.network_file).reply
        support.set_network_file(devnet, name, root / directory / "network.toml")
        shutil.rmtree(devnet.get_data_directory(name), ignore_errors=True)
        restore = devnet.run_command("restore", "--from", directory, "--config", devnet.get_process_directory(name) / "config.toml")
        log_step(f"{directory}: change_count={change_count} verify has ok={own['ok']}, and with the nodes' file problems={current['problems']}")
        log_step(f"{directory}: restore of {name} has exit_status={restore.exit_status} error={restore.reply.get('error')}")
        results[directory] = current["ok"] and restore.exit_status == 0
    require_condition(results["control"], "the control has failed")
    return results["backup"]


run_scenario(run_backups)
