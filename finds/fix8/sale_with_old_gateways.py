"""Prints what an upgraded light wallet does on a devnet (SHARDNOTE_DEVNET) whose gateways run 0.4.0."""
import time
from support import *

def measure_call(label, function):
    start = time.time(); result = function(); log_step(f"  {label}: {time.time() - start:.2f} s"); return result

def run_probe(client):
    new, old = client.executable, get_executable("SHARDNOTE_OLD_BIN")
    client.executable = old
    run_parallel(lambda: client.create_funded_wallet("shop", "50", "--light"), lambda: client.create_wallet("other", 0))
    client.require_wallet("shop", "sync")
    client.require_wallet("shop", "backup", "--to", client.root_directory / "copy")
    client.executable = new
    keys = ["id", "status", "outcome", "stale", "private"]
    for arguments in (["request", "--amount", 1], ["request", "--amount", 1, "--id", "a", "--new-sale"], ["request", "--amount", 1, "--id", "b"], ["sync"]):
        measure_call("command", lambda: client.log_wallet("shop", *arguments, keys=keys))
    server = WalletServer(client, "shop")
    def create_sale(key):
        return measure_call("sale", lambda: server.log_request("POST", "/v1/requests", key, {"amount": "1.00", "new_sale": True}, limit=60))
    for index in range(3):
        create_sale(f"sale-{index}"); time.sleep(2)
    payee = client.require_wallet("other", "address")["address"]
    measure_call("payment", lambda: server.log_request("POST", "/v1/payments", "bill", {"to": payee, "amount": "1.00"}, limit=200))
    server.log_request("GET", "/health")
    successor = client.create_wallet("new", 0)
    client.log_wallet("copy", "move", "--to-dir", "new", stdin=successor["mnemonic"], keys=["has_moved"])
    for index in range(2):
        create_sale(f"moved-{index}")
    print((client.root_directory / "shop.log").read_text()[-1500:])
    return True
run_scenario(run_probe)
