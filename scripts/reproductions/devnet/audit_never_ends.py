"""`audit` never ends while one committee's clocks are more than 10 minutes ahead.

With `--control` the committee boots with correct clocks.
"""

import subprocess
import sys

from harness import Check, Devnet, run_command, run_test, sleep_epochs

OFFSET_SECONDS = 0 if "--control" in sys.argv else 3600
TIMEOUT_SECONDS = 90


def check_audit(devnet: Devnet) -> list[Check]:
    def has_audit_ended() -> bool:
        options = ("--network", devnet.network_file, "--work-dir", devnet.root_directory)
        try:
            run_command("audit", *options, timeout_seconds=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return False
        return True

    devnet.enable_clock_offsets()
    devnet.start_processes("--shards", 1, "--gateways", 1)
    control = Check("the audit ends before the fault", True, has_audit_ended(), True)
    devnet.reboot_nodes(devnet.list_names("shard-0-"), OFFSET_SECONDS)
    sleep_epochs(8)
    return [control, Check("the audit ends while the shard is ahead", True, has_audit_ended())]


run_test(check_audit)
