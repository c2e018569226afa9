"""Moves after a thief's move, to scan successors with few fees in various notes."""
import functools
from support import *
def run_probe(client):
    payee = client.create_wallet("payee", 1)["address"]
    def run_case(label, amounts):
        old, new = f"old-{label}", f"new-{label}"
        client.create_funded_wallet(old, "3")
        client.require_wallet(old, "send", "--to", payee, "--amount", 1, "--id", "rent")
        successor = client.create_wallet(new, 1)
        for amount in amounts: client.fund_address(successor["address"], amount)
        client.require_wallet(new, "sync")
        client.require_wallet(new, "backup", "--to", client.root_directory / f"copy-{label}")
        client.require_wallet(old, "backup", "--to", client.root_directory / f"thief-{label}")
        client.require_wallet(f"thief-{label}", "move", "--to-dir", f"loot-{label}", stdin=client.create_wallet(f"loot-{label}", 0)["mnemonic"])
        client.log_wallet(old, "move", "--to-dir", new, stdin=successor["mnemonic"], keys=["has_moved", "unsaved_id_count"], limit=260)
        client.log_wallet(new, "balance", keys=["private"])
        client.fund_address(successor["address"], "5")
        for payment_id in ("rent", "other"):
            client.log_wallet(f"copy-{label}", "send", "--to", payee, "--amount", 1, "--id", payment_id, limit=70)
    run_parallel(*[functools.partial(run_case, *case) for case in [("1", ["0.01"]), ("2", ["0.02"]), ("1+1", ["0.01"] * 2), ("1+1+1", ["0.01"] * 3), ("1+2", ["0.01", "0.02"])]])
    return True
run_scenario(run_probe)
