#!/usr/bin/env python3
"""W101: a `payroll` prompt of a successor that is open during `move` pays a wage of the old wallet's unfinished payroll again.

The old wallet pays 2 wages, of which a paused shard refunds one. The same file and id then wait at the prompt of the new wallet.
`--control` opens the prompt after the move. `--light` makes the successor a light wallet. `--copy` opens the prompt in another copy of it.
"""

import subprocess
import sys
import time

from support import EPOCH_SECONDS, log_step, require_condition, run_scenario


def check_inherited_wage(client):
    client.create_funded_wallet("old", "2000")
    new = client.create_funded_wallet("new", "2000", *["--light"] * ("--light" in sys.argv))
    rows = [(name, client.create_wallet(name, shard)["address"], amount) for name, shard, amount in [("Ana", 0, "500.00"), ("Bo", 1, "300.00")]]
    payroll = ("payroll", client.write_file("january.csv", "Name,Address,Amount", rows), "--id", "2027-01")
    with client.pause_chain("shard-1"):
        time.sleep(13 * EPOCH_SECONDS)
        client.log_wallet("old", *payroll, "--yes", "--allow-delay")
    for name in ("old", "new", "Bo"):
        client.wait_for_health(name)
    require_condition(client.require_wallet("old", "balance")["unpaid_wages"], "no wage is refunded")
    require_condition(client.require_wallet("Ana", "balance")["private"] == "500.00", "the other wage is not paid")

    client.require_wallet("new", "backup", "--to", client.root_directory / "copy")

    def open_prompt():
        command = [client.executable, "wallet", "--dir", "copy" if "--copy" in sys.argv else "new", *payroll]
        prompt = subprocess.Popen(command, cwd=client.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        client.children.append(prompt)
        log_step(prompt.stdout.readline())
        time.sleep(3)
        return prompt

    prompt = None if "--control" in sys.argv else open_prompt()
    result = client.log_wallet("old", "move", "--to-dir", "new", stdin=new["mnemonic"], keys=("has_moved", "unsaved_id_count", "unfinished_payrolls"))
    if result.reply.get("error_code") == "payroll_in_progress":
        log_step("the move has not ended")
        return True
    require_condition(result.exit_status == 0 and result.reply["unsaved_id_count"] == 0, f"the move has not ended: {result}")
    log_step((prompt or open_prompt()).communicate("y\n", timeout=120)[0][-500:])
    time.sleep(3 * EPOCH_SECONDS)
    balance = client.require_wallet("Ana", "balance")["private"]
    log_step(f"the employee with a wage of 500.00 has balance={balance}")
    return balance == "500.00"


run_scenario(check_inherited_wage)
