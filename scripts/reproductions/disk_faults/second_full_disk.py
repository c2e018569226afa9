"""The second time that its disk fills, a node closes its ports instead of reporting disk_full.

In each incident the disk fills between two polls of the free space, so a write fails with ENOSPC,
as it does under load. The node is ready between the incidents. The first incident is the control.
"""

import time

from harness import Devnet, DiskFaults, require, run_devnet, run_script, wait_until

NAME = "shard-0-0"
TIMEOUT_S = 20


def fill_disk(devnet: Devnet, faults: DiskFaults) -> tuple[bool, tuple[int, str]]:
    """Returns whether the node reports disk_full after its restart, and the answer of /health."""
    require(devnet.wait_until_ready(NAME), f"node={NAME} is not ready")
    time.sleep(3)
    failure_count = devnet.read_log(NAME).count("the node failed")
    faults.set_fields(full_disk_stage=1)
    has_failed = wait_until(
        lambda: devnet.read_log(NAME).count("the node failed") > failure_count, 30
    )
    require(has_failed, "no write has failed")
    is_reported = wait_until(
        lambda: "disk_full" in devnet.read_probe(NAME, "/serving")[1], TIMEOUT_S
    )
    health = devnet.read_probe(NAME, "/health")
    print(f"is_reported={is_reported} health={health}")
    faults.set_fields(full_disk_stage=0)
    return is_reported, health


def check_report() -> tuple[str, str, bool]:
    with run_devnet() as devnet:
        devnet.kill_processes(NAME)
        faults = DiskFaults(devnet.directory, NAME, f"/data/{NAME}/")
        devnet.start_process(NAME, faults)
        require(fill_disk(devnet, faults)[0], "the first incident is not reported either")
        is_reported, health = fill_disk(devnet, faults)
        expected = "in the second incident too, /serving lists disk_full and /health is 200"
        return (
            expected,
            f"after {TIMEOUT_S} s is_reported={is_reported} health={health}",
            not is_reported,
        )


run_script(check_report)
