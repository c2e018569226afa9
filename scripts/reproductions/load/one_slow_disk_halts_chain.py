"""With 3 nodes down, one slow disk among the other 7 leaves a chain without a block for more than
10 epochs.

Controls: `--slow-count 7` (all disks are equally slow), and `--failed-count 2` (the slow node is
not needed).
"""

import argparse
import signal
import time

from harness import create_network, list_nodes, print_event, run_main, sleep_until

CHAINS = ["shard-0", "shard-1", "zone-0", "root"]
LIMIT_EPOCH_COUNT = 10


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--epoch-ms", type=int, default=1000)
    parser.add_argument("--sync-delay-ms", type=int, nargs="+", default=[1000])
    parser.add_argument("--slow-count", type=int, default=1)
    parser.add_argument("--failed-count", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=60)
    arguments = parser.parse_args()
    failed_indexes = [0, 3, 6][: arguments.failed_count]
    slow_indexes = [1, 2, 4, 5, 7, 8, 9][: arguments.slow_count]
    slow_nodes = [name for chain in CHAINS for name in list_nodes(chain, slow_indexes)]
    longest_gap = 0.0
    with create_network(2, 1, arguments.epoch_ms) as network:

        def measure_gaps(seconds: float) -> dict[str, list[float]]:
            """Returns, by chain, the intervals between heights in epochs. The last one is still
            open.
            """
            end_time = time.time() + seconds
            heights = {chain: network.read_height(f"{chain}-9") for chain in CHAINS}
            times = {chain: [time.time()] for chain in CHAINS}
            while time.time() < end_time:
                for chain in CHAINS:
                    if (height := network.read_height(f"{chain}-9")) > heights[chain]:
                        heights[chain] = height
                        times[chain].append(time.time())
                time.sleep(0.25)
            return {
                chain: [
                    round((end - start) / network.epoch_seconds, 1)
                    for start, end in zip(row, [*row[1:], time.time()], strict=False)
                ]
                for chain, row in times.items()
            }

        network.start()
        sleep_until(network.start_load(5, 3600, 8) + 2)
        network.signal_nodes(
            [name for chain in CHAINS for name in list_nodes(chain, failed_indexes)], signal.SIGKILL
        )
        print_event(f"fast disks: longest gaps={[max(row) for row in measure_gaps(5).values()]}")
        for delay_ms in arguments.sync_delay_ms:
            network.set_control(slow_nodes, "sync_delay_ms", delay_ms)
            for chain, row in measure_gaps(arguments.seconds).items():
                print_event(
                    f"sync_delay_ms={delay_ms} chain={chain} longest_gap={max(row)} gaps={row[:16]}"
                )
                longest_gap = max(longest_gap, *row)
            network.set_control(slow_nodes, "sync_delay_ms", 0)
            gaps = [max(row) for row in measure_gaps(15).values()]
            print_event(f"fast disks again: longest gaps={gaps}")
    print(
        f"expected: each chain with 7 connected correct nodes finalizes a block within {LIMIT_EPOCH_COUNT} epochs"
    )
    print(f"observed: longest_gap={longest_gap} epochs")
    return int(longest_gap > LIMIT_EPOCH_COUNT)


if __name__ == "__main__":
    run_main(main)
