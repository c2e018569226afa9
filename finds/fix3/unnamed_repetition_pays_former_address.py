#!/usr/bin/env python3
"""`--yes` repays a refunded wage at the employee's former address if the repeated file has only addresses and amounts.

January's wage is refunded in an outage of the zone. February's payroll, with an approval, pays the same employee at a new address.
January is then repeated from an export without names. With `--control` it is repeated from the first file, which is refused.
"""

import sys
import time

from support import EPOCH_SECONDS, log_step, require_condition, run_scenario

HEADER = "Employee no,Name,Address,Amount"


def check_former_address(client):
    client.create_funded_wallet("employer", "5000")
    former, current = (client.create_wallet(name, 1)["address"] for name in ("former", "current"))
    january = ("payroll", client.write_file("january.csv", HEADER, [(1041, "Ana Li", former, "500.00")]), "--id", "2027-01", "--yes")
    with client.pause_chain("zone-0"):
        client.require_wallet("employer", *january, "--wait", "saved", "--allow-delay")
        time.sleep(13 * EPOCH_SECONDS)
    for name in ("employer", "current"):
        client.wait_for_health(name)
    require_condition(client.require_wallet("employer", "balance")["unpaid_wages"], "the wage is not refunded")

    february = ("payroll", client.write_file("february.csv", HEADER, [(1041, "Ana Li", current, "520.00")]), "--id", "2027-02")
    client.require_wallet("employer", *february, "--approve", client.require_wallet("employer", *february, "--dry-run")["plan_digest"])

    if "--control" not in sys.argv:
        client.write_file("january.csv", "Address,Amount", [(former, "500.00")])
    reply = client.run_wallet("employer", *january).reply
    unchecked = reply.get("review", {}).get("unchecked")
    balance = client.require_wallet("former", "balance")["private"]
    log_step(f"error_code={reply.get('error_code')} unchecked={unchecked} former_balance={balance}")
    return balance == "0.00"


run_scenario(check_former_address)
