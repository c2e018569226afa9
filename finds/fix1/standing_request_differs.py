"""A device that has issued a standing request before its first payment keeps another address for it.

Expected (CHANGELOG): every device of a light wallet prints the same address for a paid standing request.
Control: a device that issues the id only after the payment.
"""
from support import *

def check_addresses(devnet):
    start_benchmark_network(devnet, 1)
    create_funded_wallet(devnet, "employer")
    member = devnet.create_wallet("phone", 0, BENCHMARK_OPTION, "--light")
    for name in ("early", "late"):
        restore_wallet(devnet, name, member)
    issue_request = lambda name: devnet.require_wallet(name, "request", "--standing", "--id", "job")
    uri = issue_request("phone")["uri"]
    issue_request("early")
    devnet.require_wallet("employer", "send", "--to", uri, "--amount", 50)
    early, late = issue_request("early"), issue_request("late")
    log_step(f"early: is_equal={early['uri'] == uri} received={early['received']}; late: is_equal={late['uri'] == uri}")
    require_condition(late["uri"] == uri, "control: the late device has another address")
    return early["uri"] == uri

run_scenario(check_addresses)
