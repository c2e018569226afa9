"""Repeats a refunded January with `--yes` after various later payrolls, with both releases."""
import functools, sys, time
from pathlib import Path
from support import *
from harness import get_executable

def probe(client):
    client.create_wallet("near", 0); client.create_wallet("far", 1)
    def list_addresses(name, count):
        server = WalletServer(client, name)
        result = [server.require_call("POST", "/v1/requests", f"e{index}", {"standing": True})["uri"] for index in range(count)]
        server.stop_process(); return result
    N, F = list_addresses("near", 8), list_addresses("far", 1)[0]
    full, names, numbers, bare = "Employee no,Name,Address,Amount", "Name,Address,Amount", "Employee no,Address,Amount", "Address,Amount"
    january = {full: [(1, "Ana Li", N[0], "50.00"), (2, "Bo Wu", F, "30.00")], names: [("Ana Li", N[0], "50.00"), ("Bo Wu", F, "30.00")], bare: [(N[0], "50.00"), (F, "30.00")]}
    cases = {
        "departments": (full, full, [(3, "Cy", N[1], "41.00"), (4, "Di", N[2], "42.00")]),
        "unnamed": (bare, bare, [(N[1], "41.00"), (N[2], "42.00")]),
        "namesake": (full, full, [(3, "Cy", N[1], "41.00"), (4, "Bo Wu", N[2], "42.00")]),
        "bonus": (names, names, [("Ana Li", N[0], "21.00")]),
        "unnamed_bonus": (bare, bare, [(N[0], "21.00")]),
        "suppliers": (full, bare, [(N[1], "41.00")]),
        "changed": (full, full, [(1, "Ana Li", N[0], "51.00"), (2, "Bo Wu", N[3], "31.00")]),
        "changed_unnamed": (names, bare, [(N[0], "51.00"), (N[3], "31.00")]),
        "renumbered": (full, full, [(1, "Ana Li", N[0], "51.00"), (9, "Bo Wu", N[3], "31.00")]),
    }
    def build_payroll(label, period, header, rows):
        return ("payroll", client.write_file(f"{label}{period}.csv", header, rows), "--id", period)
    def run_all(function):
        run_parallel(*[functools.partial(function, label, *case) for label, case in cases.items()])
    for label in cases: client.create_funded_wallet(label, "500")
    with client.pause_chain("shard-1"):
        time.sleep(12)
        run_all(lambda label, header, *_: client.run_wallet(label, *build_payroll(label, "2027-01", header, january[header]), "--yes", "--allow-delay"))
    client.wait_for_health("far"); client.wait_for_health("near")
    def run_later(label, header, later_header, rows):
        payroll = build_payroll(label, "other", later_header, rows)
        if client.log_wallet(label, *payroll, "--yes", "--allow-delay", keys=["due_total"], limit=130).exit_status:
            client.require_wallet(label, *payroll, "--allow-delay", "--approve", client.require_wallet(label, *payroll, "--dry-run")["plan_digest"])
        client.log_wallet(label, *build_payroll(label, "2027-01", header, january[header]), "--yes", "--allow-delay", keys=["due_total"], limit=330)
    run_all(run_later)
    return True
run_scenario(probe)
