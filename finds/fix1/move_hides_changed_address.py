"""`--yes` pays a changed address of an employee whom the successor's first payroll lacked. The control has not moved."""
from support import *

def is_change_refused(client, name, addresses, is_moved):
    rows = build_rows(addresses)
    client.create_funded_wallet(name, "3000")
    pay_approved(client, name, rows, "2027-01")
    if is_moved:
        mnemonic = client.create_wallet("successor", 0)["mnemonic"]
        client.require_wallet(name, "move", "--to-dir", "successor", stdin=mnemonic)
        name = "successor"
    pay_approved(client, name, rows[1:], "2027-02")
    changed_rows = [(1001, "Ana Li", addresses[4], "100.00"), *rows[1:]]
    return pay_unattended(client, name, changed_rows, "2027-03").reply.get("error_code") == "review_required"

def test_changed_address(client):
    addresses = client.generate_addresses("staff", 5)
    control, result = run_parallel(lambda: is_change_refused(client, "control", addresses, False), lambda: is_change_refused(client, "employer", addresses, True))
    require_condition(control, "the control paid the changed address")
    return result

run_scenario(test_changed_address)
