"""Times new sales of a light server beside another device, own payments, an outage of 2 operators, and a move."""
import os, signal, sys, threading, time
from support import *

def probe(client):
    log = client.log_wallet
    client.create_funded_wallet("shop", "100", "--light")
    client.create_funded_wallet("customer", "100", shard=1)
    payee = client.create_wallet("payee", 1)["address"]
    successor = client.create_wallet("successor", 0)
    client.require_wallet("shop", "sync"); client.require_wallet("shop", "backup", "--to", client.root_directory / "copy")
    server, counter = WalletServer(client, "shop"), [0]
    def sell(label):
        counter[0] += 1; start = time.time()
        status, reply = server.send_request("POST", "/v1/requests", f"s{counter[0]}", {"amount": "1.00", "new_sale": True})
        log_step(f"{label}: {status} {time.time()-start:.2f}s {reply.get('error_code')} stale={reply.get('stale')} {reply.get('error','')[:150]}")
        return reply
    def run_phase(label):
        sell(label); invoice = sell(label)
        log("copy", "send", "--to", payee, "--amount", 1, "--id", label)
        sell(label + " after other device"); sell(label)
        thread = threading.Thread(target=lambda: server.log_request("POST", "/v1/payments", "own" + label, {"to": payee, "amount": "1.10"}, limit=90)); thread.start()
        while thread.is_alive():
            sell(label + " own payment"); time.sleep(0.5)
        client.require_wallet("customer", "send", "--to", invoice["uri"]); time.sleep(3)
        start = time.time(); status, reply = server.send_request("GET", "/v1/requests/" + invoice["id"])
        log_step(f"GET {status} {time.time()-start:.1f}s { {k: reply.get(k) for k in ('status','outcome','stale','error_code')} } health={server.send_request('GET', '/health')}")
    run_phase("healthy")
    names = ["gateway-3", "gateway-4"]
    def finish():
        run_phase("outage")
        log("shop", "request", "--amount", 1, keys=["id"])
    if "--kill" in sys.argv:
        client.stop_processes(names, signal.SIGKILL)
        try:
            finish()
            log("copy", "move", "--to-dir", client.root_directory / "successor", stdin=successor["mnemonic"], keys=["has_moved", "moved"])
            sell("after move")
        finally: client.start_processes(names)
    elif "--pause" in sys.argv:
        with client.pause_processes(names): finish()
    log("copy", "move", "--to-dir", client.root_directory / "successor", stdin=successor["mnemonic"], keys=["has_moved", "moved"])
    sell("after move")
    return True
run_scenario(probe)
