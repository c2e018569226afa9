"""After one increment is damaged, `backup` reports a loss of seconds for good, although a restore loses everything since.

One bit flips in an increment after the newest snapshot while the network still has its blocks. Control: the intact backup.
Passes if the backup repairs itself, or if its age or its exit status shows the loss.
"""

import socket
import time

from restore_steps import start_backup, start_devnet, stop_command, verify_backup  # isort: skip
from harness import Devnet, fetch_url, log_step, require_condition, run_scenario, wait_until


def run_backup(devnet: Devnet) -> bool:
    start_devnet(devnet, shard_count=1)
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
    backup = start_backup(devnet, "backup", "--listen", address)
    require_condition(wait_until(lambda: verify_backup(devnet).reply.get("increment", 0) >= 5, 90), "no increment")
    require_condition(verify_backup(devnet).exit_status == 0, "the control has failed")
    path = next((devnet.root_directory / "backup" / "increments").glob(f"*/{verify_backup(devnet).reply['increment'] - 1:010}"))
    contents = bytearray(path.read_bytes())
    contents[100] ^= 1
    path.write_bytes(contents)
    time.sleep(75)
    metrics = dict(line.split() for line in fetch_url(f"http://{address}/metrics")[1].splitlines() if not line.startswith("#"))
    log_step(f"metrics={metrics} log={(devnet.root_directory / 'backup.log').read_text()!r}")
    stop_command(backup)
    single = devnet.run_command("backup", "--network", devnet.network_file, "--to", "backup")
    log_step(f"a single run has exit_status={single.exit_status} age_ms={single.reply.get('age_ms')}")
    report = verify_backup(devnet)
    log_step(f"verify has exit_status={report.exit_status} problems={report.reply.get('problems')}")
    usable = verify_backup(devnet, "backup", "--increment", int(path.name) - 1).reply
    log_step(f"the newest usable increment has age_ms={usable['age_ms']}")
    snapshot = devnet.run_command("backup", "--network", devnet.network_file, "--to", "backup", "--snapshot-interval-seconds", 1)
    log_step(f"a due snapshot has exit_status={snapshot.exit_status} error={snapshot.reply.get('error')}")
    return report.exit_status == 0 or (float(metrics.get("shardnote_backup_age_seconds", "inf")) > 60 and single.exit_status != 0)


run_scenario(run_backup)
