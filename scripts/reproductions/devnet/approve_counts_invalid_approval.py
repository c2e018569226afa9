"""`committee approve` counts an approval that makes `apply` refuse a proposal with 7 valid ones.

The network file of one of 8 approvers lacks the committee's previous change.
"""

import shutil

from harness import Check, Devnet, require_success, run_command, run_test
from key_change import approve_key_change, propose_key_change


def check_approvals(devnet: Devnet) -> list[Check]:
    require_success(run_command("devnet", "down", "--dir", devnet.directory))
    stale_file = devnet.root_directory / "stale.toml"
    shutil.copy(devnet.network_file, stale_file)

    def apply_key_change(node_index: int) -> int:
        proposal_file = propose_key_change(
            devnet, node_index, "--first-view", 2000 + node_index, "--current-view", 1990
        )
        approve_key_change(devnet, 2, stale_file, proposal_file)
        for index in range(3, 10):
            require_success(approve_key_change(devnet, index, devnet.network_file, proposal_file))
        reply = run_command("committee", "apply", "--network", devnet.network_file, proposal_file)
        print(f"apply: exit_status={reply.status} error={reply.body.get('error')}")
        return reply.status

    return [
        Check("exit status of `apply` with current approvals", 0, apply_key_change(0), True),
        Check("exit status of `apply` with one stale approval", 0, apply_key_change(1)),
    ]


run_test(check_approvals, "--shards", 1, "--gateways", 1)
