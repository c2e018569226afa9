"""A successor repeats a payroll, and pays a refunded wage that the old wallet has since paid with `send`.

The control is the old wallet, which refuses with `wage_paid_separately`.
"""
from support import *

def test_separate_wage(client):
    local, remote = client.generate_addresses("local", 1), client.generate_addresses("remote", 1, shard=1)
    rows = build_rows([*local, *remote])
    client.write_file("all.csv", rows)
    client.write_file("rest.csv", rows[1:])
    client.create_funded_wallet("employer", "2000")
    mnemonic = client.create_wallet("successor", 0)["mnemonic"]
    def run_payroll(name, file_name, *options):
        return client.log_wallet(name, "payroll", file_name, "--id", "2027-01", *options, limit=230)
    with client.pause_chain("shard-1"):
        time.sleep(28)
        run_payroll("employer", "all.csv", "--yes", "--allow-delay")
    time.sleep(16)
    client.require_wallet("employer", "send", "--to", remote[0], "--amount", "110.00", "--id", "bo-january")
    require_condition(run_payroll("employer", "all.csv", "--yes").reply.get("error_code") == "wage_paid_separately", "the control did not refuse")
    log_step(f"unpaid_wages={client.require_wallet('employer', 'move', '--to-dir', 'successor', stdin=mnemonic)['unpaid_wages']}")
    run_payroll("successor", "all.csv", "--dry-run")
    plan = run_payroll("successor", "rest.csv", "--dry-run")
    if plan.exit_status == 0:
        run_payroll("successor", "rest.csv", "--approve", plan.reply["plan_digest"])
    balance = client.require_wallet("remote", "balance")["private"]
    log_step(f"remote balance={balance}; the wage is 110.00")
    return balance == "110.00"

run_scenario(test_separate_wage)
