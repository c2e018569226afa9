"""A backup whose gateway is short of CPU time moves its restore points past unsealed batches, although every chain is healthy.

The restore then refunds cross-shard payments that had settled. The script runs in its own network namespace.
The trigger depends on timing (3 of 5 runs), so one exit status of 0 does not show a fix.
Control: a second backup of the same run, which reads an unthrottled gateway, has no such increment.
"""

import json
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, log_step, require_condition, run_scenario
from restore_steps import restore_network, start_backup, stop_command, verify_backup
from support import enter_namespaces, generate_benchmark_network, start_load

PAUSE_SECONDS, RUN_SECONDS = float(os.environ.get("PAUSE_SECONDS", "1.25")), float(os.environ.get("RUN_SECONDS", "0.2"))
CYCLE_COUNT = int(60 / (PAUSE_SECONDS + RUN_SECONDS))


def list_refund_metrics(devnet: Devnet) -> list[str]:
    lines = devnet.fetch_page("gateway-0", "/metrics")[1].splitlines()
    return [line for line in lines if "refund" in line and not line.startswith("#")]


def log_ages(devnet: Devnet, directory: str) -> None:
    """Logs, for each increment, the age of its oldest tip and of its oldest restore point at the time of writing.

    A manifest has two timestamps for each chain: that of the tip, and then that of the restore point.
    """
    ages = []
    for path in sorted((devnet.root_directory / directory / "increments" / "000000").iterdir()):
        contents, write_ms = path.read_bytes(), path.stat().st_mtime * 1000
        manifest = contents[40 : 40 + int.from_bytes(contents[:8], "little")]
        values = (int.from_bytes(manifest[offset : offset + 8], "little") for offset in range(len(manifest)))
        timestamps = [value for value in values if abs(value - write_ms) < 3_600_000]
        ages.append(f"{int(path.name)}: {(write_ms - min(timestamps[::2])) / 1000:.0f}/{(write_ms - min(timestamps[1::2])) / 1000:.0f}")
    log_step(f"directory={directory}: seconds since the oldest tip/restore point: {', '.join(ages)}")


def run_test(devnet: Devnet) -> bool:
    generate_benchmark_network(devnet, "--shards", 4, "--gateways", 2, "--epoch-ms", 1000)
    devnet.start_all()
    urls = [f"http://127.0.0.1:{devnet.read_manifest()[name]['port']}" for name in ("gateway-0", "gateway-1")]
    backups = [start_backup(devnet, name, "--gateway", url) for name, url in zip(("control", "backup"), urls)]
    load = start_load(devnet, int(os.environ.get("RATE", "24")), 70)
    pid = devnet.find_pid("gateway-1")
    try:
        for _ in range(CYCLE_COUNT):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            os.kill(pid, signal.SIGCONT)
            time.sleep(RUN_SECONDS)
    finally:
        os.kill(pid, signal.SIGCONT)
    load.wait(120)
    devnet.stop_processes([name for name in devnet.read_manifest() if name != 'gateway-0'])
    report = json.loads((devnet.root_directory / "load.json").read_text())
    log_step(f"load: { {key: report.get(key) for key in ('outcomes', 'p99_ms', 'max_ms')} }")
    log_step(f"before the restore: {list_refund_metrics(devnet)}")
    for process in backups:
        stop_command(process)
    log_ages(devnet, "control")
    log_ages(devnet, "backup")

    def list_unsealed_increments(directory: str) -> list[int]:
        sequences = sorted(int(path.name) for path in (devnet.root_directory / directory / "increments" / "000000").iterdir())
        unsealed = [sequence for sequence in sequences if verify_backup(devnet, directory, "--increment", sequence).reply.get("unsealed_blocks")]
        log_step(f"directory={directory}: increment_count={len(sequences)}, with unsealed_blocks={unsealed}")
        return unsealed

    require_condition(not list_unsealed_increments("control"), "the control has unsealed blocks, so the chains were late")
    sequences = list_unsealed_increments("backup")
    if not sequences:
        return True
    log_step(str(verify_backup(devnet, "backup", "--increment", sequences[-1]).reply))
    restore_network(devnet, "backup", "--increment", sequences[-1])
    time.sleep(8)
    log_step(f"after the restore: {list_refund_metrics(devnet)}")
    return False


enter_namespaces()
run_scenario(run_test)
