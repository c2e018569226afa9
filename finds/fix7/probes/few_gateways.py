"""Commands with 3 of 5 gateways. Argument: kill or pause. It prints each result."""
import json, random, sys, time, os, contextlib
from support import *
def run(c):
    c.create_funded_wallet("issuer", "500"); shop = c.create_funded_wallet("shop", "50", shard=1)
    for n in ("light", "server", "mover"): c.create_funded_wallet(n, "500", "--light")
    c.require_wallet("issuer", "claims", "fund", c.write_file("c.csv", "reference,amount", [(f"M{i}", "2.00") for i in range(4)]), "--total", 8)
    links = [c.require_wallet("issuer", "claims", "show", f"M{i}")["link"] for i in range(4)]
    c.require_wallet("shop", "send", "--to", c.require_wallet("light", "request", "--id", "o1", "--amount", 3)["uri"])
    for n in ("light", "server", "mover"): c.require_wallet(n, "sync")
    names = ["gateway-3", "gateway-4"]
    @contextlib.contextmanager
    def kill():
        c.stop_processes(names, signal.SIGKILL)
        try: yield
        finally: c.start_processes(names)
    def t(name, *a, **o):
        start = time.time()
        try: c.log_wallet(name, *a, timeout_seconds=150, limit=330, **o)
        except subprocess.TimeoutExpired: log_step(f"{name} {a[:2]} TIMEOUT")
        log_step(f"     {name} {a[0]} took {time.time()-start:.1f}")
    def light():
        t("light", "send", "--to", shop["address"], "--amount", 1, "--id", "a"); t("light", "payment", "--id", "a"); t("light", "refund", "--order", "o1", keys=["status"]); t("light", "cancel", "--id", "zz", keys=["status"]); t("light", "disclose", "--id", "a", keys=["status"])
        t("light", "request", "--amount", 1, keys=["status"]); t("light", "claims", "redeem", stdin=links[2])
    def scan():
        t("shop", "claims", "redeem", stdin=links[0]); t("issuer", "claims", "reclaim", "M1"); t("issuer", "claims", "report"); t("mover", "move", "--to-shard", 1, keys=["has_moved"])
    def server():
        for i, options in enumerate([(), ("--approval-above", "100")]):
            port = find_free_port(); s = WalletServer.__new__(WalletServer); s.port = port
            s.process = subprocess.Popen([c.executable, "wallet", "--dir", c.root_directory / "server", "serve", "--listen", f"127.0.0.1:{port}", *options], stderr=subprocess.DEVNULL, env=os.environ | {"SHARDNOTE_API_TOKEN": TOKEN}); c.children.append(s.process)
            time.sleep(4); log_step(f"server {options}"); s.log_request("POST", "/v1/payments", f"k{i}", {"to": shop["address"], "amount": "1.00"}, timeout_seconds=120); s.log_request("GET", f"/v1/payments/k{i}", timeout_seconds=120); s.stop_process()
    with kill() if sys.argv[1] == "kill" else c.pause_processes(names):
        time.sleep(3); run_parallel(light, scan, server)
    return True
run_scenario(run)
