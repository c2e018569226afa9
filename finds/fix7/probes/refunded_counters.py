"""A light payee and a tag till are paid after several refunded payments under the same tag key. It prints each result."""
import time
from support import *
def run(c):
    c.create_funded_wallet("payer", "500"); c.create_funded_wallet("lpayer", "500", "--light"); w = c.create_wallet("payee", 1, "--light"); c.create_funded_wallet("shop", "5", shard=1)
    key = c.require_wallet("shop", "till", "add", "t")["till_key"]; c.require_wallet("till", "import-till-key", "--network", c.network_file, stdin=key)
    c.require_wallet("lpayer", "sync"); c.require_wallet("payee", "backup", "--to", "idle"); server = WalletServer(c, "payee")
    for chain in ("zone-0", "root", "shard-1"):
        standing = c.require_wallet("payee", "request", "--standing", "--id", chain)["uri"]; invoice = c.require_wallet("till", "request", "--id", chain, "--amount", 2, "--expires-in", 500)["uri"]
        with c.pause_chain(chain):
            time.sleep(13 if chain == "shard-1" else 1)
            for i in range(3): c.require_wallet("payer", "send", "--to", standing, "--amount", 1, "--id", f"{chain}{i}", "--allow-delay", "--wait", "saved")
            c.require_wallet("lpayer", "send", "--to", invoice, "--allow-delay", "--wait", "saved"); time.sleep(16 if chain != "shard-1" else 2)
        c.wait_for_health("payer"); time.sleep(3)
        log_step(f"{chain} {[p['status'] for p in c.require_wallet('payer', 'history')['payments'][-3:]]}")
        for i in range(3): c.log_wallet("payer", "send", "--to", standing, "--amount", 1, "--id", f"{chain}{i}", keys=["status"])
        c.log_wallet("lpayer", "send", "--to", invoice, keys=["status"])
        c.log_wallet("payee", "balance", keys=["private"]); log_step(str([(r["id"], r["status"]) for r in c.require_wallet("till", "requests")["requests"]]))
    c.log_wallet("idle", "balance", keys=["private"]); c.log_wallet("new", "restore", "--network", c.network_file, stdin=w["mnemonic"], keys=["private"])
    c.require_wallet("till2", "import-till-key", "--network", c.network_file, stdin=key); c.log_wallet("till2", "sales", keys=["sale_count"])
    for n in ("payer", "lpayer"): c.log_wallet(n, "statement", keys=["totals", "closing_balance"]); c.log_wallet(n, "balance", keys=["private"])
    return True
run_scenario(run)
