"""Commands that docs/privacy.md does not list print amounts, addresses, ids and memos on stderr."""

import signal

from harness import (
    Check,
    read_stderr_until,
    require_condition,
    run_test,
    sleep_epochs,
    wait_for_reply,
)


def check_stderr(devnet):
    employer, worker = (
        devnet.create_wallet("employer", 0, "5000"),
        devnet.create_wallet("worker", 1),
    )
    values = {"amount": "1837.41", "address": worker.address[:16], "id": "wages-january"}

    def list_values(text, values):
        return [name for name, value in values.items() if value in text]

    checks = [
        Check("sync before the refund", [], list_values(employer.run("sync").stderr, values), True)
    ]
    file = devnet.write_payroll("wages.csv", [("Ana", worker.address, values["amount"])])
    devnet.pause_shard(1)
    reply = employer.run("payroll", file, "--id", values["id"], "--yes", "--allow-delay")
    require_condition(reply.body.get("error_code") == "wages_unpaid", f"reply={reply}")
    devnet.resume_shard(1, worker)
    for command in (("sync",), ("balance",), ("requests",), ("till", "list")):
        checks.append(
            Check(f"stderr of {command}", [], list_values(employer.run(*command).stderr, values))
        )

    watch = worker.start_command("watch")
    read_stderr_until(watch, "Watching")
    invoice = worker.require(
        "request", "--id", "order-17", "--amount", "12.53", "--memo", "Insulin"
    )
    employer.require("send", "--to", invoice["uri"])
    sleep_epochs(2)
    watch.send_signal(signal.SIGINT)
    reply = wait_for_reply(watch)
    checks.append(
        Check(
            "stderr of `--json watch`",
            [],
            list_values(reply.stderr, {"amount": "12.53", "memo": "Insulin", "id": "order-17"}),
        )
    )
    return checks


run_test(check_stderr, "--shards", 2, "--gateways", 1)
