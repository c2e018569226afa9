"""`--yes` pays the former address of an old template if the employee's name has been corrected. The control keeps the name."""
from support import *

def is_former_address_refused(client, name, addresses, corrected_name):
    other_rows = build_rows(addresses)[1:]
    template = [(1001, "张三", addresses[0], "100.00"), *other_rows]
    client.create_funded_wallet(name, "3000")
    pay_approved(client, name, template, "2027-01")
    pay_approved(client, name, [(1001, corrected_name, addresses[4], "100.00"), *other_rows], "2027-02")
    return pay_unattended(client, name, template, "2027-03").reply.get("error_code") == "review_required"

def test_former_address(client):
    addresses = client.generate_addresses("staff", 5)
    control, result = run_parallel(lambda: is_former_address_refused(client, "control", addresses, "张三"), lambda: is_former_address_refused(client, "employer", addresses, "张叁"))
    require_condition(control, "the control paid the former address")
    return result

run_scenario(test_former_address)
