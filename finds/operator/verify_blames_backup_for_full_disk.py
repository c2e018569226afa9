"""`backup verify` calls an intact backup damaged if its own work directory is full. It mounts a small tmpfs.

Control: the same backup with enough space.
"""

import subprocess

from restore_steps import start_devnet, verify_backup  # isort: skip
from harness import Devnet, log_step, require_condition, run_scenario


def run_verification(devnet: Devnet) -> bool:
    start_devnet(devnet, shard_count=1)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    require_condition(verify_backup(devnet).exit_status == 0, "the control has failed")
    directory = devnet.root_directory / "work"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16k", "tmpfs", directory], check=True)
    try:
        command = [devnet.executable, "backup", "verify", "--from", devnet.root_directory / "backup", "--work-dir", directory]
        process = subprocess.run(command, capture_output=True, text=True)
    finally:
        subprocess.run(["umount", directory], check=True)
    log_step(f"exit_status={process.returncode} {process.stdout} {process.stderr}")
    return "DAMAGED" not in process.stdout


run_scenario(run_verification)
