"""W1, W101: a completed `move` omits the id that a second copy pays during its last round, so the new wallet pays it again.

1. `move` proves its payment of the first note. Meanwhile a second note arrives, and another copy starts to pay all of it as `rent`.
2. `move` saves that payment, and proves a second one for the new note. `rent` is saved first.
SIGSTOP during each proof makes that order repeatable. In the control, `rent` leaves change.
"""

import json
import signal
import subprocess

from support import *


def check_concurrent_payment(devnet: Devnet) -> bool:
    start_devnet(devnet, "--shards", 1, "--gateways", 1)
    payee = devnet.create_wallet("payee", 0)["address"]

    def spawn_wallet(name: str, *arguments: str, stdin: str = "") -> subprocess.Popen:
        command = [devnet.executable, "--json", "wallet", "--dir", name, *arguments]
        process = subprocess.Popen(command, cwd=devnet.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        devnet.children.append(process)
        process.stdin.write(stdin)
        process.stdin.close()
        return process

    def pause_at_next_proof(process: subprocess.Popen) -> None:
        process.send_signal(signal.SIGCONT)
        require_condition(any(line.startswith("Proving") for line in process.stderr), "the command has ended without a further proof")
        process.send_signal(signal.SIGSTOP)

    def finish_command(process: subprocess.Popen) -> Json:
        process.send_signal(signal.SIGCONT)
        reply = json.loads(process.stdout.read())
        log_step(f"exit status {process.wait()}: {reply}")
        return reply

    def count_arrivals(name: str, amount: str) -> int:
        old, mnemonic = devnet.create_wallet(f"{name}-old", 0), devnet.create_wallet(f"{name}-new", 0)["mnemonic"]
        devnet.fund_address(old["address"], "100")
        restore_wallet(devnet, f"{name}-copy", old["mnemonic"])
        send = ["send", "--to", payee, "--amount", amount, "--memo", name, "--id", "rent"]
        pause_at_next_proof(move := spawn_wallet(f"{name}-old", "move", "--to-dir", f"{name}-new", stdin=mnemonic))
        devnet.fund_address(old["address"], "10.01")
        pause_at_next_proof(payment := spawn_wallet(f"{name}-copy", *send))
        pause_at_next_proof(move)
        finish_command(payment)
        require_condition(finish_command(move).get("has_moved"), "the move has not completed")
        result = devnet.run_wallet(f"{name}-new", *send)
        arrival_count = sum(entry["memo"] == name for entry in devnet.require_wallet("payee", "history")["payments"])
        log_step(f"{name}: the new wallet gives {result.reply.get('error_code') or result.reply['status']}; arrival_count={arrival_count}")
        return arrival_count

    require_condition(count_arrivals("control", "9.00") == 1, "the control has not arrived once")
    return count_arrivals("trigger", "10.00") == 1


run_scenario(check_concurrent_payment)
