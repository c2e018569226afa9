"""While a recovered zone works through its backlog, shards accept new transfers that are late or
refunded.

Shard 0 takes the peak of 312 transfers per second. The zone is down for `--outage-seconds`. The
history checker excuses the outage and 8 more epochs, and judges all later transfers.

Control: `--outage-seconds 5`.
"""

import argparse
import signal

from harness import create_network, list_nodes, print_event, run_main, sleep_until

OUTAGE_START_SECONDS = 10
EXCUSED_SECONDS = 8
RECOVERY_SECONDS = 25


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outage-seconds", type=int, default=120)
    outage_end = OUTAGE_START_SECONDS + parser.parse_args().outage_seconds
    zone_nodes = list_nodes("zone-0")
    with create_network(2, 1, 1000) as network:
        network.start()
        outage = f"zone-0:{OUTAGE_START_SECONDS}:{outage_end + EXCUSED_SECONDS}"
        start_time = network.start_load(
            20, outage_end + RECOVERY_SECONDS, 18, "--hot-shard-rate", "312", "--outage", outage
        )
        sleep_until(start_time + OUTAGE_START_SECONDS)
        network.signal_nodes(zone_nodes, signal.SIGKILL)
        print_event("killed the zone")
        sleep_until(start_time + outage_end)
        network.start_nodes(zone_nodes)
        print_event("restarted the zone")
        sleep_until(start_time + outage_end + EXCUSED_SECONDS - 3)
        voting_count = sum(
            network.read_metrics(name).get("node_services_is_voting", 0) for name in zone_nodes
        )
        if voting_count < 7:
            raise RuntimeError(f"the zone has not recovered: voting_count={voting_count}")
        report = network.wait_for_load()
    violations = [
        violation for violation in report["violations"] if violation.startswith("settlement_time")
    ]
    print("expected: with healthy chains, each transfer settles within 3 epochs or is refused")
    print(f"observed: refusals={report['refusals']} violations={violations}")
    return int(bool(violations))


if __name__ == "__main__":
    run_main(main)
