"""Runs commands with one faulty gateway of 5. Arguments: KIND SECONDS SEED. It prints each result."""
import json, random, subprocess, sys, time
from decimal import Decimal
from gateway_proxy import GatewayProxies
from support import *
UNARY = ["NOT_FOUND","RESOURCE_EXHAUSTED","FAILED_PRECONDITION","UNIMPLEMENTED","INVALID_ARGUMENT","OUT_OF_RANGE","silent","empty","replay","flip","flip_start","flip_end","slow"]
STREAM = ["stop1","stop2","stop3","end1","end2","end3","repeat0","repeat1","repeat2","repeat3","skip"]
def run(c):
    kind, end = sys.argv[1], time.time() + int(sys.argv[2])
    names = sys.argv[3].split(",")
    p = GatewayProxies(c)
    c.create_funded_wallet("payer", "1000"); payee = c.create_wallet("payee", 0)["address"]
    w = c.require_wallet("w", "create", "--network", p.network_file, "--shard", 1, *["--light"] * (kind == "light"))
    c.fund_address(w["address"], "500"); expected = Decimal(500); n = 0
    options = [x for u in p.urls for x in ("--gateway", u)] if kind == "scan" else []
    index = 0 if kind == "scan" else None
    def balance(fault):
        nonlocal expected
        c.require_wallet("payer", "send", "--to", w["address"], "--amount", "1", "--id", f"p{n}"); expected += 1
        p.set_fault(fault, index); t = time.time(); r = c.run_wallet("w", *options, "balance", timeout_seconds=100)
        return r.reply.get("private") == f"{expected:.2f}" and not r.reply["stale"], r, t
    def send(fault):
        nonlocal expected
        p.set_fault(fault, index); t = time.time(); expected -= Decimal("1.01")
        r = c.run_wallet("w", *options, "send", "--to", payee, "--amount", "1", "--id", f"s{n}", timeout_seconds=200)
        ok = r.reply.get("status") == "settled"
        if not ok:
            calls = p.calls, p.fault_count; p.set_fault(None); c.log_wallet("w", "send", "--to", payee, "--amount", "1", "--id", f"s{n}"); p.calls, p.fault_count = calls
        return ok, r, t
    def restore(fault):
        p.set_fault(fault, index); t = time.time()
        r = c.run_wallet(f"r{n}", *options, "restore", "--network", p.network_file, stdin=w["mnemonic"], timeout_seconds=100)
        return r.reply.get("private") == f"{expected:.2f}" and not r.reply["stale"], r, t
    def wait(fault):
        nonlocal expected
        p.set_fault(fault, index); t = time.time()
        q = subprocess.Popen([c.executable, "wallet", "--dir", c.root_directory / "w", *options, "request", "--amount", "1", "--wait", "14"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        c.children.append(q); text = ""
        while line := q.stdout.readline():
            text += line
            if m := re.search(r"shardnote:\w+", line):
                c.require_wallet("payer", "send", "--to", m[0]); expected += 1
                break
        text = q.communicate(timeout=100)[0] or text
        return q.returncode == 0, text[-400:], t
    cases = []
    for name in names:
        f = locals()[name]; n += 1; f(None); n += 1
        log_step(f"clean {name} {f(None)[0]} {p.calls[:1]} {sorted({m for _, m in p.calls})}")
        for m in {m for _, m in p.calls}:
            cases += [(f, m, mode) for mode in UNARY + STREAM * (m in ("SubmitAndFollow", "StreamRecords"))]
    random.shuffle(cases); log_step(f"{len(cases)} cases")
    for f, m, mode in cases:
        if time.time() > end: break
        n += 1
        try: ok, r, t = f((m, mode))
        except subprocess.TimeoutExpired: ok, r, t = False, "TIMEOUT", 0
        log_step(f"{'ok ' if ok else 'BAD'} {f.__name__} {m} {mode} faults={p.fault_count} {time.time()-t:.1f}s {'' if ok else str(r)[:900] + str(p.calls[:40])}")
    return True
run_scenario(run)
