#!/usr/bin/env python3
"""W55: another device marks a refunded wage as paid while a payroll's prompt is open. The confirmed run must not repay it."""
import functools, subprocess, time
from support import *

CASES = [(kind, steps) for kind in ("light", "scan") for steps in ("mark", "send-mark", "other")]

def check_marks(client):
    def prepare_case(kind, steps):
        name = f"{kind}-{steps}"
        client.create_funded_wallet(name, "2000", *["--light"] * (kind == "light"))
        rows = [(person, client.create_wallet(f"{name}-{person}", shard)["address"], amount) for person, shard, amount in [("Ana", 0, "500.00"), ("Bo", 1, "300.00")]]
        client.require_wallet(name, "sync")
        return name, steps, rows, ("payroll", client.write_file(f"{name}.csv", "Name,Address,Amount", rows), "--id", "2027-01")
    cases = run_parallel(*[functools.partial(prepare_case, *case) for case in CASES])
    with client.pause_chain("shard-1"):
        time.sleep(13 * EPOCH_SECONDS)
        run_parallel(*[functools.partial(client.log_wallet, name, *payroll, "--yes", "--allow-delay", keys=["status"], limit=90) for name, _, _, payroll in cases])
    def run_case(name, steps, rows, payroll):
        for wallet in (name, f"{name}-Bo"):
            client.wait_for_health(wallet)
        require_condition(client.require_wallet(name, "balance")["unpaid_wages"], "no wage is refunded")
        client.require_wallet(name, "backup", "--to", client.root_directory / f"{name}-copy")
        prompt = subprocess.Popen([client.executable, "wallet", "--dir", name, *payroll], cwd=client.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        client.children.append(prompt)
        prompt.stdout.readline()
        time.sleep(3)
        if "send" in steps:
            client.require_wallet(f"{name}-copy", "send", "--to", rows[1][1], "--amount", "300.00", "--id", "by-hand")
        if "mark" in steps:
            client.require_wallet(f"{name}-copy", "mark-paid", "--id", "2027-01", "--to", rows[1][1])
        if steps == "other":
            client.require_wallet(f"{name}-copy", "send", "--to", rows[0][1], "--amount", "7.00", "--id", "bonus")
        time.sleep(2 * EPOCH_SECONDS)
        output = prompt.communicate("y\n", timeout=120)[0][-200:]
        time.sleep(3 * EPOCH_SECONDS)
        balance, expected = client.require_wallet(f"{name}-Bo", "balance")["private"], "0.00" if steps == "mark" else "300.00"
        log_step(f"{name}: balance={balance} expected={expected} exit_status={prompt.returncode} {output!r}")
        return balance == expected
    return all(run_parallel(*[functools.partial(run_case, *case) for case in cases]))
run_scenario(check_marks)
