"""Runs a devnet across a midnight that ends an interval of invoice keys, with ledger time 20 s behind the date. It prints each result."""
import json, random, sys, time, os, threading
from decimal import Decimal as D
from support import *
midnight = (int(time.time()) // 86400 // 8 + 1) * 8 * 86400
offset = midnight - int(time.time()) - 120
os.environ |= dict(LD_PRELOAD="/work/test/clients4/clock_offset.so", CLOCK_OFFSET_SECONDS=str(offset)); os.environ.pop("SHARDNOTE_DEVNET")
now = lambda: time.time() + offset - midnight
def run(c):
    def t(name, *a, **o):
        r = c.run_wallet(name, *a, **o)
        if r.exit_status: log_step(f"t={now():.0f} FAIL {name} {[str(x)[:20] for x in a]} {json.dumps(r.reply)[:400]}")
        return r.reply
    seeds = {n: c.create_funded_wallet(n, "900", *o, shard=s)["mnemonic"] for n, o, s in [("shop", [], 0), ("vendor", ["--light"], 1), ("buyer", ["--light"], 0), ("payer", [], 1)]}
    key = c.require_wallet("shop", "till", "add", "front")["till_key"]; c.require_wallet("till", "import-till-key", "--network", c.network_file, stdin=key)
    c.require_wallet("vendor", "backup", "--to", "vendor-old"); c.require_wallet("till", "backup", "--to", "till-old"); c.require_wallet("buyer", "backup", "--to", "buyer-old")
    with c.pause_chain("root"): time.sleep(22)
    c.wait_for_health("shop"); time.sleep(5)
    invoices, paid = [], []
    def issue(n):
        payee = random.choice(["vendor", "till"]); life = random.choice([100, 120, 590, 660, 86400, 7 * 86400])
        r = t(payee, "request", "--id", f"o{n}", "--amount", 2, "--expires-in", life, *random.choice([[], ["--new-sale"]]))
        if "uri" in r: invoices.append((payee, f"o{n}", r["uri"], life, now()))
    def pay(payer):
        if not invoices: return time.sleep(1)
        i = invoices.pop(random.choice([0, -1, -1])); r = t(payer, "send", "--to", i[2])
        if r.get("status") == "settled": paid.append((*i[:2], payer, i[3], round(i[4]), round(now())))
    END = 75
    def issuer():
        n = 0
        while now() < END: n += 1; issue(n); time.sleep(1.2)
    def payer(name):
        while now() < END: pay(name); time.sleep(1)
    refunded = []
    def refunds():
        while now() < END:
            time.sleep(4); rest = [p for p in paid if p not in refunded]
            if rest and now() > -20 and t({"till": "shop"}.get((p := random.choice(rest))[0], "vendor"), "refund", "--order", p[1], "--amount", 1).get("status") == "settled": refunded.append(p)
    members = []
    def claims():
        n = 0
        while now() < END - 25:
            if now() < -10: time.sleep(1); continue
            n += 1; t("shop", "claims", "--id", f"s{n}", "fund", c.write_file(f"c{n}.csv", "reference,amount", [(f"M{n}", "3.00")]), "--total", 3)
            w = t(f"m{n}", "create", "--light", "--network", c.network_file, "--shard", 1)
            t(f"m{n}", "claims", "redeem", stdin=t("shop", "claims", "--id", f"s{n}", "show", f"M{n}").get("link", ""))
            t(f"m{n}", "move", "--to-shard", 0); members.append((n, w["mnemonic"], round(now())))
    def waits():
        while now() < END - 10:
            if now() < -15: time.sleep(1); continue
            name = random.choice(["vendor", "till"])
            q = subprocess.Popen([c.executable, "wallet", "--dir", c.root_directory / name, "request", "--amount", "1", "--wait", "12"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            for line in q.stdout:
                if m := re.search(r"shardnote:\w+", line): time.sleep(random.random() * 5); t("payer", "send", "--to", m[0])
            log_step(f"t={now():.0f} wait {name} exit={q.wait()} {line.strip()[-40:]}")
    log_step(f"t={now():.0f} start")
    run_parallel(issuer, lambda: payer("buyer"), lambda: payer("payer"), refunds, claims, waits)
    log_step(f"paid={len(paid)} refunded={len(refunded)} unpaid={len(invoices)}"); time.sleep(5)
    for name in ("vendor", "till"):
        outcomes = {r["id"]: r["outcome"] for r in t(name, "requests")["requests"]}
        log_step(f"{name} missing={[p for p in paid if p[0] == name and outcomes[p[1]] != 'paid']}")
    t("till-new", "import-till-key", "--network", c.network_file, stdin=key)
    for n in ("vendor", "buyer"): t(f"{n}-new", "restore", "--network", c.network_file, stdin=seeds[n]); t(f"{n}-scan", "restore", "--scan", "--network", c.network_file, stdin=seeds[n])
    for names in (["till", "till-old", "till-new"], ["vendor", "vendor-old", "vendor-new", "vendor-scan"], ["buyer", "buyer-old", "buyer-new", "buyer-scan"], ["shop"]):
        for n in names:
            r = t(n, "statement"); log_step(f"{n} {r['closing_balance']} {t(n, 'balance').get('private') if 'till' not in n else ''} {[(x['date'][-2:], x['till'], x['sales'], x['returned'], x['other_income'], x['payments'], x['fees']) for x in r['rows']]}")
    log_step(f"expected refunds to buyer={sum(p[2] == 'buyer' for p in refunded)}")
    for p in refunded:
        if p[0] == "till":
            for n in ("till", "till-new"):
                if (r := c.run_wallet(n, "sale", "--order", p[1], "--confirm")).reply.get("error_code") != "sale_returned": log_step(f"BAD confirm {n} {p} {r.reply}")
    for n, mnemonic, at in members:
        t(f"r{n}", "restore", "--network", c.network_file, stdin=mnemonic); t(f"r{n}", "move", "--to-shard", 0)
        log_step(f"member {n} t={at} {t(f'r{n}-shard-0', 'balance').get('private')} {t('shop', 'claims', '--id', f's{n}', 'report').get('redeemed')}")
    return True
run_scenario(run)
