"""A successor accepts the outdated file of an amended payroll, and pays a wage that was paid at its new address.

The control is the old wallet, which refuses that file. Without a second unpaid wage the whole id would be refused.
"""
import re
from support import *

def test_amended_wage(client):
    local, remote = client.generate_addresses("local", 2), client.generate_addresses("remote", 2, shard=1)
    rows = build_rows([local[0], *remote])
    client.write_file("original.csv", rows)
    client.write_file("amended.csv", build_rows([*local, remote[1]]))
    client.create_funded_wallet("employer", "2000")
    mnemonic = client.create_wallet("successor", 0)["mnemonic"]
    def run_payroll(name, file_name, *options):
        return client.log_wallet(name, "payroll", file_name, "--id", "2027-01", *options, limit=230)
    with client.pause_chain("shard-1"):
        time.sleep(28)
        run_payroll("employer", "original.csv", "--yes", "--allow-delay")
        options = ("--amend", 1, "--allow-delay")
        run_payroll("employer", "amended.csv", *options, "--approve", run_payroll("employer", "amended.csv", *options, "--dry-run").reply["plan_digest"])
    time.sleep(16)
    require_condition(client.require_wallet("local", "balance")["private"] == "210.00", "the amended wage is unpaid")
    require_condition(run_payroll("employer", "original.csv", "--dry-run").reply.get("error_code") == "paid_wage_missing", "the control accepts the file")
    client.require_wallet("employer", "move", "--to-dir", "successor", stdin=mnemonic)
    if not re.search(r"in transit: 2;", run_payroll("successor", "original.csv", "--dry-run").reply["error"]):
        return True
    client.write_file("rest.csv", rows[1:])
    plan = run_payroll("successor", "rest.csv", "--dry-run")
    if plan.exit_status == 0:
        run_payroll("successor", "rest.csv", "--approve", plan.reply["plan_digest"])
    balance = client.require_wallet("remote", "balance")["private"]
    log_step(f"remote balance={balance}; 120.00 is owed")
    return balance != "230.00"

run_scenario(test_amended_wage)
