"""Ordinary use of the changed commands on a healthy network."""
import json, subprocess, sys, time
from support import *

def probe(client):
    options = ["--light"] * ("--scan" not in sys.argv)
    log = client.log_wallet
    shop = client.create_funded_wallet("shop", "100", *options)
    client.create_funded_wallet("customer", "100", *options, shard=1)
    payee = client.create_wallet("payee", 1)["address"]
    log("shop", "send", "--to", payee, "--amount", 1, "--dry-run")
    log("shop", "send", "--to", payee, "--all", "--dry-run")
    log("shop", "sales", "--till", "none"); log("shop", "till", "retire", "none"); log("shop", "statement", "--till", "none")
    for name, extra in (("tags", []), ("scans", ["--scan"])):
        key = client.require_wallet("shop", "till", "add", name, *extra)["till_key"]
        client.require_wallet(name, "import-till-key", "--network", client.network_file, stdin=key)
        receipts = []
        for index in range(3):
            invoice = client.require_wallet(name, "request", "--id", f"{name}{index}", "--amount", 2)
            receipts.append(client.require_wallet("customer", "send", "--to", invoice["uri"])["receipt"])
        log_step(f"lifetime={invoice['expires_at_ms']/1000-time.time():.0f}")
        log("shop", "refund", "--receipt", receipts[1], "--amount", 1)
        for receipt in receipts + receipts[:2]:
            log(name, "sale", "--receipt", receipt, "--confirm", keys=["amount", "confirmed_at_ms"], limit=120)
        log(name, "balance"); log(name, "sales", keys=["total"]); log("shop", "till", "add", name, *extra, keys=["name"])
    log("shop", "sweep"); log("shop", "balance"); log("customer", "balance")
    return True
run_scenario(probe)
