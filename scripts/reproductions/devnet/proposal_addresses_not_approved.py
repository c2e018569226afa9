"""`committee apply` stores addresses that were changed after the 7 approvals, and does not show
them.
"""

import re

from harness import Check, Devnet, Reply, require_success, run_command, run_test
from key_change import approve_key_change, propose_key_change

CHANGED_HOST = "127.0.0.9"


def check_addresses(devnet: Devnet) -> list[Check]:
    devnet.kill_processes(["shard-0-9"])
    proposal_file = propose_key_change(
        devnet, 9, "--peer-address", "127.0.0.1:1", "--api-url", "http://127.0.0.1:2"
    )
    for index in range(7):
        require_success(approve_key_change(devnet, index, devnet.network_file, proposal_file))
    network_text, proposal_text = devnet.network_file.read_text(), proposal_file.read_text()

    def apply_proposal(text: str) -> Reply:
        devnet.network_file.write_text(network_text)
        proposal_file.write_text(text)
        return run_command("committee", "apply", "--network", devnet.network_file, proposal_file)

    unchanged = apply_proposal(proposal_text)
    changed_view = apply_proposal(
        re.sub(r"first_view = (\d+)", r"first_view = \g<1>0", proposal_text)
    )
    changed_host = apply_proposal(proposal_text.replace("127.0.0.1", CHANGED_HOST))
    is_stored = CHANGED_HOST in devnet.network_file.read_text()
    return [
        Check("exit status for the approved proposal", 0, unchanged.status, True),
        Check("exit status for a changed first_view", 1, changed_view.status, True),
        Check(
            "changed addresses are refused or shown",
            True,
            not is_stored or CHANGED_HOST in str(changed_host),
        ),
    ]


run_test(check_addresses, "--shards", 1, "--gateways", 1)
