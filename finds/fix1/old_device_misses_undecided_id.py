"""A successor's device syncs with 0.4.0, is converted, and pays an id that the old wallet had in transit at the move.

The control is a device that the new program has restored.
"""
from support import *

def test_undecided_id(client):
    old = client.get_old_client()
    client.create_funded_wallet("payer", "100")
    mnemonic = client.create_wallet("successor", 0)["mnemonic"]
    address = client.generate_addresses("payee", 1, shard=1)[0]
    arguments = ("send", "--to", address, "--amount", 7, "--id", "rent")
    with client.pause_chain("root"):
        time.sleep(3)
        client.require_wallet("payer", *arguments, "--wait", "saved", "--allow-delay")
        report = client.require_wallet("payer", "move", "--to-dir", "successor", stdin=mnemonic)
        require_condition(report["ids_in_transit"] == ["rent"], "the payment is not in transit")
    time.sleep(12)
    for name, program in (("control", client), ("device", old)):
        program.require_wallet(name, "restore", "--network", client.network_file, stdin=mnemonic)
        program.require_wallet(name, "sync")
    require_condition(client.log_wallet("control", *arguments).reply.get("error_code") == "inherited_id", "the control paid")
    client.log_wallet("device", *arguments)
    balance = client.require_wallet("payee", "balance")["private"]
    log_step(f"payee balance={balance}")
    return balance == "7.00"

run_scenario(test_undecided_id)
