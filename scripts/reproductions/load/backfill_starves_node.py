"""A restarted node installs a snapshot and votes. Its backfill then fills its downlink with abandoned frames.

In the shard and in the zone, node 0 is stopped for over 256 blocks. Controls in the same run: node 1 has the
same cap and is stopped for under 256 blocks, so it replays them, and node 2 has the long stop without a cap.
"""

import argparse
import signal
import time

from harness import print_event, run_main, sleep_until
from shaped_network import create_shaped_network

TARGETS, REPLAY_CONTROLS, UNCAPPED_CONTROLS = (
    [f"shard-0-{index}", f"zone-0-{index}"] for index in range(3)
)
CAPPED_NAMES = TARGETS + REPLAY_CONTROLS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epoch-ms", type=int, default=2000)
    parser.add_argument("--rate", type=int, default=50)
    parser.add_argument(
        "--cap-factor",
        type=float,
        default=2.5,
        help="the cap as a multiple of the measured traffic",
    )
    arguments = parser.parse_args()

    def is_proxied(first: str, second: str) -> bool:
        return first in CAPPED_NAMES and second.startswith((first[:4], "gateway"))

    with create_shaped_network(1, 1, arguments.epoch_ms, is_proxied) as network:
        network.start()
        for name in CAPPED_NAMES:
            network.set_links(network.ports, [name], name)
        start_time = network.start_load(
            arguments.rate, int(30 + 110 * network.epoch_seconds), 10, "--cross-shard-percent", "0"
        )
        sleep_until(start_time + 2)
        previous_counts = network.send_proxy_command()
        sleep_until(start_time + 12)
        counts = network.send_proxy_command()
        caps = {
            name: int((counts[name] - previous_counts[name]) / 10 * arguments.cap_factor)
            for name in CAPPED_NAMES
        }
        network.send_proxy_command(rates=caps)
        print_event(f"{caps=}")
        for names in [TARGETS + UNCAPPED_CONTROLS, REPLAY_CONTROLS]:
            network.signal_nodes(names, signal.SIGKILL)
            time.sleep(11 * network.epoch_seconds)
        network.start_nodes(CAPPED_NAMES + UNCAPPED_CONTROLS)
        restart_counts, deadline = (
            network.send_proxy_command(),
            time.time() + 62 * network.epoch_seconds,
        )
        while time.time() < deadline:
            time.sleep(8)
            probes = {
                name: network.read_probe(name, "/ready")
                for name in CAPPED_NAMES + UNCAPPED_CONTROLS
            }
            lags = [
                network.read_height(name[:-1] + "9") - network.read_height(name) for name in TARGETS
            ]
            byte_counts = [
                network.send_proxy_command()[name] - restart_counts[name] for name in TARGETS
            ]
            print_event(
                f"{lags=} {byte_counts=} ready={[status for status, _ in probes.values()]} serving={[network.read_probe(name)[0] for name in TARGETS]}"
            )
            if all(status == 200 for status, _ in probes.values()):
                break
    print(
        f"expected: {TARGETS} are ready within 60 epochs\nobserved: {[probes[name] for name in TARGETS]}"
    )
    if any(probes[name][0] != 200 for name in REPLAY_CONTROLS + UNCAPPED_CONTROLS):
        raise RuntimeError(f"a control failed: {probes=}")
    return int(any(probes[name][0] != 200 for name in TARGETS))


run_main(main)
