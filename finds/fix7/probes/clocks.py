"""Wallets with a wrong clock. It prints each result."""
import json, random, sys, time, os
from support import *
def run(c):
    c.create_funded_wallet("customer", "500", shard=1); staff = [c.create_wallet(n, 1)["address"] for n in "ab"]
    for kind in ("scan", "light"):
        c.create_funded_wallet(kind, "900", *["--light"] * (kind == "light"))
    for name, options in (("scantill", ["--scan"]), ("tagtill", [])):
        c.require_wallet(name, "import-till-key", "--network", c.network_file, stdin=c.require_wallet("scan", "till", "add", name, *options)["till_key"])
    f = c.write_file("p.csv", "Name,Address,Amount", [("A", staff[0], "10.00"), ("B", staff[1], "11.00")])
    for kind in ("scan", "light"): c.require_wallet(kind, "payroll", f, "--id", "week-1", "--yes")
    for offset in ("3600", "-3600", "864000", "-864000"):
        e = dict(environment=dict(LD_PRELOAD="/work/test/clients4/clock_offset.so", CLOCK_OFFSET_SECONDS=offset), timeout_seconds=200)
        log_step(offset)
        for name in ("scan", "light", "scantill", "tagtill"):
            r = c.log_wallet(name, "request", "--id", f"o{offset}", "--amount", 1, "--expires-in", 120, keys=["stale"], **e).reply
            if "uri" in r:
                log_step(f"   lifetime={r['expires_at_ms']/1000-time.time():.0f} final_after={r['final_after_ms']/1000-time.time():.0f}")
                c.log_wallet("customer", "send", "--to", r["uri"], keys=["status"]); c.log_wallet(name, "requests", "--id", f"o{offset}", **e, limit=0)
                c.log_wallet(name, "sale", "--order", f"o{offset}", "--confirm", keys=["amount"], **e)
        for kind in ("scan", "light"):
            c.log_wallet(kind, "payroll", f, "--id", f"x{offset}", "--yes", keys=["due_count"], limit=150, **e)
            c.log_wallet(kind, "send", "--to", staff[0], "--amount", 1, keys=["status"], **e)
    return True
run_scenario(run)
