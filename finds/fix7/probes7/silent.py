"""With 2 of 5 operators paused: claims of scan wallets, the start of a light server, and new sales after another device's payment."""
import os, subprocess, sys, time
from support import *

def probe(client):
    log = client.log_wallet
    client.create_funded_wallet("issuer", "50"); client.create_wallet("member", 1)
    client.require_wallet("issuer", "claims", "fund", client.write_file("claims.csv", "reference,amount", [("M1", "2.00"), ("M2", "2.00")]), "--total", 4)
    link = client.require_wallet("issuer", "claims", "show", "M1")["link"]
    payee = client.create_wallet("payee", 1)["address"]
    for name in ("shop", "store"):
        client.create_funded_wallet(name, "100", "--light"); client.require_wallet(name, "sync")
    client.require_wallet("shop", "backup", "--to", client.root_directory / "copy")
    new_executable = client.executable
    server = WalletServer(client, "shop")
    def sell(key):
        start = time.time(); status, reply = server.send_request("POST", "/v1/requests", key, {"amount": "1.00", "new_sale": True}, timeout_seconds=60)
        log_step(f"{key}: {status} {time.time()-start:.2f}s {reply.get('error_code')} {reply.get('error','')[:150]}")
    def run_sales():
        sell("a"); sell("b")
        for index in range(2):
            log("copy", "send", "--to", payee, "--amount", 1, "--id", f"x{index}", limit=100); sell(f"c{index}"); sell(f"d{index}")
    def start_server():
        other = WalletServer.__new__(WalletServer); other.port = find_free_port()
        client.children.append(subprocess.Popen([client.executable, "wallet", "--dir", client.root_directory / "store", "serve", "--listen", f"127.0.0.1:{other.port}"], stderr=subprocess.DEVNULL, env=os.environ | {"SHARDNOTE_API_TOKEN": TOKEN}))
        log_step(f"started server pays: {wait_until(lambda: other.send_request('POST', '/v1/payments', 'api', {'to': payee, 'amount': '1.00'})[0] == 200, 80)}")
    with client.pause_processes(["gateway-3", "gateway-4"]):
        log_step("paused")
        run_parallel(run_sales, start_server, lambda: log("member", "claims", "redeem", stdin=link, timeout_seconds=100))
    return True
run_scenario(probe)
