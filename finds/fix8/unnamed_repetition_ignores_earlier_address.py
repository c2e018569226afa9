#!/usr/bin/env python3
"""W45: `--yes` repays a refunded wage at the employee's former address, if the employee has returned to an earlier address and the file has no names.

December pays address A, January's wage to B is refunded, and February pays A with an approval. January is then repeated without names.
With `--control` it is repeated from the file with names, which is refused.
"""

import sys
import time

from support import EPOCH_SECONDS, log_step, require_condition, run_scenario


def check_former_address(client):
    client.create_funded_wallet("employer", "5000")
    former, current = (client.create_wallet(name, shard)["address"] for name, shard in [("former", 1), ("current", 0)])

    def pay_wage(period, address, amount, *options):
        payroll = ("payroll", client.write_file(f"{period}.csv", "Employee no,Name,Address,Amount", [(1041, "Ana Li", address, amount)]), "--id", period, *options)
        return client.log_wallet("employer", *payroll, "--approve", client.require_wallet("employer", *payroll, "--dry-run")["plan_digest"])

    require_condition(pay_wage("2026-12", current, "490.00").exit_status == 0, "December is not paid")
    with client.pause_chain("shard-1"):
        time.sleep(13 * EPOCH_SECONDS)
        pay_wage("2027-01", former, "500.00", "--allow-delay")
    for name in ("employer", "former"):
        client.wait_for_health(name)
    require_condition(client.require_wallet("employer", "balance")["unpaid_wages"], "the wage is not refunded")
    require_condition(pay_wage("2027-02", current, "520.00").exit_status == 0, "February is not paid")
    if "--control" not in sys.argv:
        client.write_file("2027-01.csv", "Address,Amount", [(former, "500.00")])
    reply = client.run_wallet("employer", "payroll", "2027-01.csv", "--id", "2027-01", "--yes").reply
    balance = client.require_wallet("former", "balance")["private"]
    log_step(f"error_code={reply.get('error_code')} unchecked={reply.get('review', {}).get('unchecked')} former_balance={balance}")
    return balance == "0.00"


run_scenario(check_former_address)
