"""A node discards its intact store after two brief disk errors that are more than 60 s apart.

In each incident 3 consecutive syncs of the store's journal fail with EIO, and all later calls
succeed. The node is ready and votes between the incidents. The control node has only the second
incident.
"""

import time

from harness import Devnet, DiskFaults, require, run_devnet, run_script, wait_until

HEALTHY_INTERVAL_S = 65
DISCARD_MESSAGE = "moving the damaged store aside"


def inject_incident(devnet: Devnet, faults: dict[str, DiskFaults]) -> None:
    for control in faults.values():
        control.set_fields(journal_sync_failure_count=3)
    for name, control in faults.items():
        is_injected = wait_until(
            lambda control=control: control.get_field("journal_sync_failure_count") <= 0, 90
        )
        require(is_injected, f"node={name} did not sync its journal")
    for name in faults:
        require(devnet.wait_until_ready(name), f"node={name} is not ready after the incident")


def check_store() -> tuple[str, str, bool]:
    with run_devnet(epoch_ms=500) as devnet:
        target, control = names = ["shard-0-0", "shard-0-1"]
        devnet.kill_processes(*names)
        faults = {name: DiskFaults(devnet.directory, name) for name in names}
        for name in names:
            devnet.start_process(name, faults[name])
        require(all(devnet.wait_until_ready(name) for name in names), "the nodes are not ready")
        inject_incident(devnet, {target: faults[target]})
        require(
            DISCARD_MESSAGE not in devnet.read_log(target), "the first incident discarded the store"
        )
        time.sleep(HEALTHY_INTERVAL_S)
        require(devnet.is_ready(target), "the target is not ready between the incidents")
        inject_incident(devnet, faults)
        require(DISCARD_MESSAGE not in devnet.read_log(control), "the control discarded its store")
        log = devnet.read_log(target)
        print(
            "\n".join(line for line in log.splitlines() if "::process" in line or "Voting" in line)
        )
        is_discarded = DISCARD_MESSAGE in log
        observed = (
            f"is_discarded={is_discarded} is_deleted={'deleting the damaged store' in log} "
            f"failed_sync_count={faults[target].get_field('injected_count')}; the control kept its store"
        )
        return (
            "is_discarded=False: the store is intact, and no EIO lasted 60 s",
            observed,
            is_discarded,
        )


run_script(check_store)
