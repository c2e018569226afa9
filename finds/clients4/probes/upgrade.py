"""Scan wallets of 0.4.0 leave unfinished work, and the new release continues it. It prints each result."""
import json, random, sys, time, os, subprocess
from support import *
def run(c):
    new, old = c.executable, Path(os.environ["SHARDNOTE_OLD_BIN"]) / "shardnote"
    def kill_after(name, pattern, *args, stdin=""):
        p = subprocess.Popen([c.executable, "wallet", "--dir", name, *map(str, args)], cwd=c.root_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        p.stdin.write(stdin); p.stdin.close()
        for line in p.stdout:
            if re.search(pattern, line): break
        p.kill(); p.wait(); log_step(f"killed {args[:2]} at {line.strip()}")
    customer = c.create_funded_wallet("customer", "500", shard=1); shop = c.create_wallet("seed", 0); c.fund_address(shop["address"], "5000")
    c.create_wallet("staff", 1); addresses = [c.require_wallet("staff", "address")["address"] for _ in range(1)]
    addresses = [c.require_wallet("staff", "request", "--standing", "--id", f"e{i}")["uri"] for i in range(35)]
    c.executable = old
    c.log_wallet("shop", "restore", "--network", c.network_file, stdin=shop["mnemonic"])
    key = c.require_wallet("shop", "till", "add", "front", "--scan")["till_key"]; tagkey = c.require_wallet("shop", "till", "add", "tags")["till_key"]
    c.require_wallet("till", "import-till-key", "--network", c.network_file, stdin=key)
    uri = c.require_wallet("till", "request", "--id", "o1", "--amount", "5")["uri"]
    c.executable = new; c.require_wallet("customer", "send", "--to", uri)
    c.require_wallet("tagtill", "import-till-key", "--network", c.network_file, stdin=tagkey)
    for o in ("o2", "o3"): c.require_wallet("customer", "send", "--to", c.require_wallet("tagtill", "request", "--id", o, "--amount", "6")["uri"])
    c.executable = old; c.log_wallet("shop", "refund", "--order", "o1"); c.log_wallet("shop", "refund", "--order", "o2", "--amount", "1")
    payroll = ("payroll", c.write_file("p.csv", "Name,Address,Amount", [(f"E{i}", a, f"{10+i}.00") for i, a in enumerate(addresses)]), "--yes")
    kill_after("shop", "Submitted 3 of", *payroll)
    claims = ("claims", "fund", c.write_file("c.csv", "reference,amount", [(f"M{i}", "2.00") for i in range(20)]), "--total", "40")
    kill_after("shop", "Submitted 2 of", *claims)
    c.executable = new
    c.log_wallet("till", "sale", "--order", "o1", "--confirm"); c.log_wallet("tagtill", "sale", "--order", "o2", "--confirm")
    c.log_wallet("shop", "refund", "--order", "o1", keys=["status", "repeated"]); c.log_wallet("shop", "refund", "--order", "o2", "--amount", "1", keys=["status", "repeated"])
    c.log_wallet("shop", "refund", "--order", "o3", "--to", customer["address"]); c.log_wallet("tagtill", "sale", "--order", "o3", "--confirm")
    c.log_wallet("tagtill2", "import-till-key", "--network", c.network_file, stdin=tagkey); c.log_wallet("tagtill2", "sale", "--order", "o3", "--confirm")
    c.log_wallet("shop", *payroll, keys=["id", "due_count"]); c.log_wallet("seed", *payroll, keys=["id", "due_count"])
    c.log_wallet("shop", *claims); c.log_wallet("seed", *claims); c.log_wallet("shop", "claims", "report")
    c.log_wallet("staff", "balance"); log_step(f"expected {sum(10+i for i in range(35))}")
    for n in ("shop", "seed"): c.log_wallet(n, "statement", keys=["totals", "closing_balance", "rows"], limit=900); c.log_wallet(n, "balance")
    # A move that 0.4.0 has not ended.
    for step, pattern in enumerate(["Prov|Submitted", "Saved|saved", "Settled|settled"]):
        w = c.create_funded_wallet(f"m{step}x", "50"); c.executable = old
        c.require_wallet(f"m{step}", "restore", "--network", c.network_file, stdin=w["mnemonic"])
        c.require_wallet(f"m{step}", "send", "--to", customer["address"], "--amount", 1, "--id", "bill")
        kill_after(f"m{step}", pattern, "move", "--to-shard", 1); c.executable = new
        c.log_wallet(f"m{step}", "move", "--to-shard", 1, keys=["has_moved", "moved", "unsaved_id_count", "has_incomplete_move", "paid_elsewhere", "moved_elsewhere"])
        c.log_wallet(f"m{step}-shard-1", "send", "--to", customer["address"], "--amount", 1, "--id", "bill", limit=100)
        c.log_wallet(f"m{step}-shard-1", "send", "--to", customer["address"], "--amount", 1, "--id", "bill2"); c.log_wallet(f"m{step}-shard-1", "statement", keys=["totals"])
    return True
run_scenario(run)
