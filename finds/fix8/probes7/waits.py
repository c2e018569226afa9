"""Concurrent waits of copies of one light wallet, and sales and chosen ids while the root is paused."""
import json, subprocess, sys, time
from support import *

def probe(client):
    client.create_funded_wallet("shop", "100", "--light"); client.create_funded_wallet("customer", "100", shard=1)
    client.create_funded_wallet("neighbor", "100"); payee = client.create_wallet("payee", 0)["address"]
    client.require_wallet("shop", "sync")
    for name in "abcd": client.require_wallet("shop", "backup", "--to", client.root_directory / name)
    def run_waits(names, paid_indexes, seconds, payer="customer"):
        processes = [subprocess.Popen([client.executable, "wallet", "--dir", client.root_directory / name, "request", "--amount", "1", "--wait", str(seconds)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) for name in names]
        uris = [process.stdout.readline().strip() for process in processes]
        for index in paid_indexes: client.require_wallet(payer, "send", "--to", uris[index])
        for name, process in zip(names, processes):
            output, error = process.communicate()
            log_step(f"{name} paid={names.index(name) in paid_indexes} exit={process.returncode} {output.strip()[-60:]} | {error.strip().splitlines()[-1][:110]}")
    run_waits("abcd", [0, 1, 2], 14); run_waits("ab", [0], 7); run_waits("c", [], 3)
    client.create_wallet("fresh", 0, "--light"); client.require_wallet("fresh", "sync")
    server = WalletServer(client, "shop")
    with client.pause_chain("root"):
        time.sleep(4)
        run_waits(["fresh"], [0], 6, "neighbor")
        client.log_wallet("fresh", "send", "--to", payee, "--amount", "0.5", "--id", "x")
        for index in range(2):
            client.log_wallet("a", "send", "--to", payee, "--amount", 1, "--id", f"y{index}", limit=80)
            server.log_request("POST", "/v1/requests", f"s{index}", {"amount": "1.00", "new_sale": True}, limit=60)
    with client.pause_chain("shard-0"):
        time.sleep(12)
        server.log_request("POST", "/v1/requests", "stalled", {"amount": "1.00", "new_sale": True}, limit=60)
        client.log_wallet("b", "request", "--amount", 1, keys=["id", "stale"])
        client.log_wallet("neighbor", "send", "--to", payee, "--amount", 1, "--dry-run", "--allow-delay")
        client.log_wallet("neighbor", "sales", "--till", "none")
        log_step(f'lifetime={client.require_wallet("neighbor", "request", "--amount", 1, "--expires-in", 60)["expires_at_ms"]/1000-time.time():.0f}')
    return True
run_scenario(probe)
