"""One unreadable 4 KiB sector in `archive` makes a gateway exit at every start.

Reads of the sector fail with EIO until it is overwritten. The script restarts the gateway after
each exit, as systemd does. Controls: the same sector readable but zeroed on a second gateway, and
the same unreadable sector in a node's store.
"""

import time

from harness import DiskFaults, require, run_devnet, run_script

SECTOR_SIZE = 4096
TIMEOUT_S = 90  # A node replaces its store after 60 s of EIO.


def check_recovery() -> tuple[str, str, bool]:
    with run_devnet(gateway_count=2) as devnet:
        time.sleep(5)
        target, gateway_control, node_control = "gateway-0", "gateway-1", "shard-0-0"
        devnet.kill_processes(target, gateway_control, node_control)
        with (devnet.get_data_directory(gateway_control) / "archive/0.jnl").open("r+b") as file:
            file.write(bytes(SECTOR_SIZE))
        devnet.start_process(gateway_control)
        for name, path in [(node_control, "store/0.jnl"), (target, "archive/0.jnl")]:
            faults = DiskFaults(devnet.directory, name)
            faults.make_unreadable(devnet.get_data_directory(name) / path, 0, SECTOR_SIZE)
            process = devnet.start_process(name, faults)
        exit_count, deadline = 0, time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline and not devnet.is_ready(target):
            time.sleep(1)
            if process.poll() is not None:
                exit_count += 1
                process = devnet.start_process(target, faults)
        is_ready = devnet.is_ready(target)
        require(faults.get_field("injected_count") > 0, "no read of the target failed")
        for name in [gateway_control, node_control]:
            require(devnet.wait_until_ready(name, TIMEOUT_S), f"control={name} did not recover")
        print("both controls are ready")
        print("\n".join(devnet.read_log(target).splitlines()[-3:]))
        expected = "the gateway moves `archive` aside and is ready, with exit_count=0"
        return (
            expected,
            f"is_ready={is_ready} exit_count={exit_count}",
            not is_ready or exit_count > 0,
        )


run_script(check_recovery)
