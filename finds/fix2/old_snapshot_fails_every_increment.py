"""A damaged older snapshot, which no restore of a later increment reads, makes `verify --increment` reject all of them.

docs/backup.md says to restore "the newest that `backup verify` accepts", so the guide undoes every payment since that
snapshot, which is 1 to 2 days old. Control: the same commands before the damage.
"""

import time

import restore_steps as steps  # isort: skip
from harness import Devnet, log_step, require_condition, run_scenario


def run_verification(devnet: Devnet) -> bool:
    steps.start_devnet(devnet, shard_count=1)
    command = ["backup", "--network", devnet.network_file, "--to", "backup"]
    address = devnet.create_wallet("member", 0)["address"]
    for options in [[], ["--snapshot-interval-seconds", 1], ["--snapshot-interval-seconds", 1], []]:
        devnet.fund_address(address, "1")
        time.sleep(2 * steps.EPOCH_MS / 1000)
        newest_increment = devnet.require_command(*command, *options)["increment"]
    snapshots = sorted((devnet.root_directory / "backup" / "snapshots" / "shard-0").iterdir())
    require_condition(len(snapshots) == 2, f"expected 2 snapshots, found {snapshots}")
    require_condition(steps.verify_backup(devnet, "backup", "--increment", newest_increment).reply["ok"], "the control has failed")
    contents = bytearray(snapshots[0].read_bytes())
    contents[len(contents) // 2] ^= 1
    snapshots[0].write_bytes(contents)
    result = devnet.run_command(*command)
    newest_increment = result.reply.get("increment", newest_increment)
    log_step(f"backup has exit_status={result.exit_status}, and verify then has problems={steps.verify_backup(devnet).reply['problems']}")
    accepted = [number for number in range(newest_increment + 1) if steps.verify_backup(devnet, "backup", "--increment", number).reply.get("ok")]
    steps.delete_disks(devnet)
    restore = devnet.run_command("restore", "--from", "backup", "--config", devnet.get_process_directory("shard-0-0") / "config.toml")
    log_step(f"newest_increment={newest_increment}, verify accepts {accepted}; restore has {restore}")
    return newest_increment in accepted


run_scenario(run_verification)
