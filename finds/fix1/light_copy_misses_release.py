"""A second device of a light successor refuses a released invoice on every attempt, because `send` never syncs.

The control is the same `send` after `sync`. SHARDNOTE_WALLET_KIND=scan selects scan wallets.
"""
from support import *

def test_release(client):
    options = () if os.environ.get("SHARDNOTE_WALLET_KIND") == "scan" else ("--light",)
    client.create_funded_wallet("payer", "100", *options)
    mnemonic = client.create_wallet("successor", 0, *options)["mnemonic"]
    client.create_wallet("shop", 1)
    invoice = client.require_wallet("shop", "request", "--id", "order", "--amount", 7, "--expires-in", 3000)["uri"]
    def move_payer():
        return client.require_wallet("payer", "move", "--to-dir", "successor", stdin=mnemonic)
    with client.pause_chain("shard-1"):
        time.sleep(26)
        with client.pause_chain("root"):
            time.sleep(4)
            client.require_wallet("payer", "send", "--to", invoice, "--id", "x", "--wait", "saved", "--allow-delay")
            require_condition(move_payer()["ids_in_transit"] == ["x"], "the payment is not in transit")
        time.sleep(10)
    time.sleep(14)
    client.require_wallet("device", "restore", "--network", client.network_file, stdin=mnemonic)
    require_condition(move_payer()["ids_in_transit"] == [], "the payment is still in transit")
    time.sleep(6)
    if any(client.log_wallet("device", "send", "--to", invoice).exit_status == 0 for _ in range(3)):
        return True
    client.require_wallet("device", "sync")
    require_condition(client.log_wallet("device", "send", "--to", invoice).exit_status == 0, "the control failed")
    return False

run_scenario(test_release)
