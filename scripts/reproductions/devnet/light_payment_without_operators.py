"""A light wallet's payroll needs 4 operators, and its --timeout is ignored while the gateways are
silent.
"""

import signal
import time

from harness import (
    Check,
    map_in_parallel,
    read_stderr_until,
    require_success,
    run_command,
    run_test,
    wait_until,
)


def check_light_payments(devnet):
    phone, worker = (
        devnet.create_wallet("phone", 0, "100", is_light=True),
        devnet.create_wallet("worker", 0),
    )
    phone.require("sync")
    file, checks = devnet.write_payroll("wages.csv", [("Ana", worker.address, "5.00")]), []

    def get_result(reply):
        return reply.body.get("error_code", "success")

    checks.append(
        Check(
            "payroll with 5 gateways",
            "success",
            get_result(phone.run("payroll", file, "--id", "a", "--yes", "--wait", "saved")),
            True,
        )
    )
    names = devnet.list_names("gateway")
    devnet.kill_processes(names[:2])
    checks.append(
        Check(
            "send with 3 gateways",
            "success",
            get_result(phone.run("send", "--to", worker.address, "--amount", 1, "--wait", "saved")),
            True,
        )
    )
    checks.append(
        Check(
            "payroll with 3 gateways",
            "success",
            get_result(phone.run("payroll", file, "--id", "b", "--yes", "--wait", "saved")),
        )
    )
    checks.append(
        Check(
            "send --dry-run with 3 gateways",
            "success",
            get_result(phone.run("send", "--to", worker.address, "--amount", 1, "--dry-run")),
        )
    )
    for name in names[:2]:
        require_success(run_command("devnet", "start-node", "--dir", devnet.directory, name))
    wait_until(lambda: phone.run("sync").status == 0, 60, "the gateways are not back")

    scan_wallet = devnet.create_wallet("scan", 0, "100")
    wait_command = phone.start_command("request", "--amount", 1, "--wait", 10)
    read_stderr_until(wait_command, "shardnote:")
    devnet.signal_processes("shard-0-", signal.SIGSTOP)
    arguments = ("send", "--to", worker.address, "--amount", 1, "--timeout", 20)
    processes = [wallet.start_command(*arguments) for wallet in (scan_wallet, phone)]
    for process in processes:
        read_stderr_until(process, "Submitted")
    devnet.signal_processes("gateway", signal.SIGSTOP)
    start = time.monotonic()

    def measure_duration(process):
        process.communicate(timeout=400)
        return round(time.monotonic() - start)

    durations = map_in_parallel(measure_duration, [*processes, wait_command])
    for name, duration in zip(
        ("scan `send --timeout 20`", "light `send --timeout 20`", "light `request --wait 10`"),
        durations,
        strict=False,
    ):
        checks.append(
            Check(
                f"{name} took {duration} s; at most 70 s",
                True,
                duration <= 70,
                name.startswith("scan"),
            )
        )
    return checks


run_test(check_light_payments, "--shards", 1)
