"""Follows the advice of moves without money, with each kind of successor and small balances."""
import sys
from support import *

def probe(client):
    payee = client.create_wallet("payee", 1)["address"]
    def run_case(label, kind, old_amounts, new_amounts, has_thief=False):
        old, new = f"old-{label}", f"new-{label}"
        old_wallet = client.create_funded_wallet(old, "1.01")
        client.require_wallet(old, "send", "--to", payee, "--amount", 1, "--id", "rent")
        new_wallet = client.create_wallet(new, 1, *kind)
        for amount in old_amounts: client.fund_address(old_wallet["address"], amount)
        for amount in new_amounts: client.fund_address(new_wallet["address"], amount)
        if has_thief:
            client.require_wallet(old, "backup", "--to", client.root_directory / f"thief-{label}")
            loot = client.create_wallet(f"loot-{label}", 0)
            client.require_wallet(f"thief-{label}", "move", "--to-dir", client.root_directory / f"loot-{label}", stdin=loot["mnemonic"])
        for _ in range(2):
            client.log_wallet(old, "move", "--to-dir", client.root_directory / new, stdin=new_wallet["mnemonic"], keys=["has_moved", "moved", "unsaved_id_count"], limit=200)
        client.log_wallet(new, "balance", keys=["private"])
        client.fund_address(new_wallet["address"], "5")
        client.require_wallet(f"copy-{label}", "restore", "--network", client.network_file, stdin=new_wallet["mnemonic"])
        for payment_id in ("rent", "other"):
            client.log_wallet(f"copy-{label}", "send", "--to", payee, "--amount", 1, "--id", payment_id, limit=90)
    cases = [("five", [], [], ["0.05"]), ("plain", [], ["3"], ["1", "2"]), ("thief1", [], ["3"], ["0.01"], True), ("thief2", [], ["3"], ["0.01", "0.01"], True), ("thief3", [], ["3"], ["1", "1"], True), ("light", ["--light"], [], ["0.05"]), ("two", [], ["0.02"], [])]
    import functools
    for index in range(0, len(cases), 4):
        run_parallel(*[functools.partial(run_case, *case) for case in cases[index:index + 4]])
    return True
run_scenario(probe)
