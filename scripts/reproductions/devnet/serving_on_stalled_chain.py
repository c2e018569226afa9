"""`shardnote status` with a clock that is behind succeeds on a stalled chain.

Four root nodes boot 30 epochs behind, so the root has no quorum although all 10 nodes are
connected.
"""

import time
import urllib.error
import urllib.request

from harness import (
    EPOCH_SECONDS,
    Check,
    Devnet,
    log_step,
    require_condition,
    run_command,
    run_test,
    sleep_epochs,
)

OFFSET_SECONDS = round(-30 * EPOCH_SECONDS)


def is_serving(url: str) -> bool:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"{url}/serving", timeout=5
        ):
            return True
    except urllib.error.URLError:
        return False


def check_serving(devnet: Devnet) -> list[Check]:
    devnet.enable_clock_offsets()
    devnet.start_processes("--shards", 1, "--gateways", 1)
    devnet.reboot_nodes(devnet.list_names("root-")[:4], OFFSET_SECONDS)
    sleep_epochs(2)
    processes, start_time = devnet.list_processes(), time.monotonic()

    def is_status_healthy(offset_seconds: int) -> bool:
        devnet.set_clock_offset("default", offset_seconds)
        return run_command("status", "--network", devnet.network_file).status == 0

    probes = {
        "/serving of a node with a correct clock": lambda: is_serving(processes["root-9"]["url"]),
        "`status` with a correct clock": lambda: is_status_healthy(0),
        "/serving of a node whose clock is behind": lambda: is_serving(processes["root-0"]["url"]),
        "`status` with a clock that is behind": lambda: is_status_healthy(OFFSET_SECONDS),
    }
    successes: dict[str, list[int]] = {name: [] for name in probes}
    sleep_epochs(10)
    while (epoch_count := round((time.monotonic() - start_time) / EPOCH_SECONDS)) < 38:
        for name, probe in probes.items():
            if probe():
                successes[name].append(epoch_count)
        sleep_epochs(1)
    heights = [entry["root-9"]["height"] for entry in (processes, devnet.list_processes())]
    require_condition(heights[0] == heights[1], f"the root has advanced: heights={heights}")
    log_step(f"root heights={heights}")
    return [
        Check(
            f"{name}: epochs of the stall, from 10, with a success", [], epochs, "correct" in name
        )
        for name, epochs in successes.items()
    ]


run_test(check_serving)
