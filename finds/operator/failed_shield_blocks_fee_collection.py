"""After one `reserve collect-fees` whose shield has expired in an outage, every later collection of that shard fails.

Control: the same collections without an outage.
"""

import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
import os

from harness import Devnet, list_nodes, log_step, require_condition, run_scenario

EPOCH_MS = int(os.environ.get("EPOCH_MS", "700"))


def run_test(devnet: Devnet) -> bool:
    ports = ["--base-port", os.environ["BASE_PORT"]] if "BASE_PORT" in os.environ else []
    devnet.start_all("--shards", 1, "--gateways", 1, "--epoch-ms", EPOCH_MS, *ports)
    address = devnet.create_wallet("float", 0)["address"]
    arguments = ["reserve", "--dir", "fees", "collect-fees", "--network", devnet.network_file]
    arguments += ["--mnemonics", devnet.directory / "treasury" / "mnemonic", "--to", address]

    def earn_fees(payment_count: int) -> None:
        for _ in range(payment_count):
            devnet.require_wallet("float", "send", "--to", member_address, "--amount", "1", "--id", f"p{time.time_ns()}", "--wait", "saved")

    def spawn_collection() -> subprocess.Popen[str]:
        command = [str(devnet.executable), *map(str, arguments)]
        return subprocess.Popen(command, cwd=devnet.root_directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def read_shield_statuses() -> dict[str, str]:
        reply = devnet.run_wallet("fees/shard-0", "history").reply
        entries = reply.get("payments", [])
        return {entry["id"]: entry["status"] for entry in entries if entry["id"].startswith("fees-shield")}

    member_address = devnet.create_wallet("member", 0)["address"]
    devnet.fund_address(address, "100")
    earn_fees(3)
    devnet.require_command(*arguments)
    earn_fees(3)
    start_time, process = time.time(), spawn_collection()
    require_condition("fees-shield-2" in process.stdout.readline(), "the control has submitted no shield")
    submission_delay = time.time() - start_time
    require_condition(process.wait() == 0, "the control has failed")
    log_step(f"control: two collections have succeeded, submission_delay={submission_delay:.2f}")

    # The shard must stop between the command's sync and its submission.
    pids = [devnet.find_pid(name) for name in list_nodes("shard-0", range(4))]
    for fraction in (0.8, 0.65, 0.9, 0.5, 0.75, 0.95, 0.4):
        earn_fees(3)
        process = spawn_collection()
        time.sleep(submission_delay * fraction)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(submission_delay + 3)
            statuses = read_shield_statuses()
            log_step(f"fraction={fraction}: {statuses}")
            if "pending" in statuses.values():
                time.sleep(125 * EPOCH_MS / 1000)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        log_step(f"interrupted collection: {process.communicate()[0]}")
        time.sleep(5 * EPOCH_MS / 1000)
        if "failed" in read_shield_statuses().values():
            break
    else:
        require_condition(False, "no shield has expired")

    exit_statuses = []
    for _ in range(2):
        earn_fees(2)
        result = devnet.run_command(*arguments)
        log_step(f"later collection: exit_status={result.exit_status} {result.reply}")
        exit_statuses.append(result.exit_status)
    result = devnet.run_command(*["fees-2" if argument == "fees" else argument for argument in arguments])
    log_step(f"in a new directory: exit_status={result.exit_status} {result.reply}")
    return not any(exit_statuses)


run_scenario(run_test)
