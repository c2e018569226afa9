"""Operator 4 changes its answers to the other operators. Argument: SECONDS. It prints each result."""
import json, random, subprocess, sys, time
from gateway_proxy import GatewayProxies
from support import *
UNARY = ["NOT_FOUND","RESOURCE_EXHAUSTED","UNIMPLEMENTED","INVALID_ARGUMENT","silent","empty","replay","flip","flip_start","flip_start","flip_start","flip_end","slow"]
STREAM = ["stop1","end2","repeat0","repeat2","skip"]
def run(c):
    end = time.time() + int(sys.argv[1]); p = GatewayProxies(c); original = c.network_file.read_text(); names = [f"gateway-{i}" for i in range(5)]
    try:
        c.stop_processes(names); c.network_file.write_text(original.replace("http://127.0.0.1:24088", p.urls[4])); c.start_processes(names); time.sleep(5)
        c.create_funded_wallet("payer", "1000"); wallets = []
        while len(wallets) < 2:
            n = f"w{random.random()}"; w = c.create_wallet(n, 1, "--light"); p.set_fault(None, 4); c.require_wallet(n, "sync"); methods = {m for _, m in p.calls}
            if "AnswerPeer" in methods and "GetManifest" not in methods: wallets.append((n, w["address"]))
        expected = 0
        def balance():
            nonlocal expected
            c.require_wallet("payer", "send", "--to", wallets[0][1], "--amount", "1", "--id", str(random.random())); expected += 1
            t = time.time(); r = c.run_wallet(wallets[0][0], "balance", timeout_seconds=120)
            return r.reply.get("private") == f"{expected:.2f}" and not r.reply["stale"], r, t
        def wait():
            t = time.time(); q = subprocess.Popen([c.executable, "wallet", "--dir", c.root_directory / wallets[1][0], "request", "--amount", "1", "--wait", "12"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            c.children.append(q); text = ""
            for line in q.stdout:
                text += line
                if m := re.search(r"shardnote:\w+", line): c.require_wallet("payer", "send", "--to", m[0])
            return q.wait() == 0, text[-300:], t
        cases = [(balance, "AnswerPeer", m) for m in UNARY] * 2 + [(wait, "StreamCohortAnswers", m) for m in ["NOT_FOUND","RESOURCE_EXHAUSTED","UNIMPLEMENTED","silent","empty","replay","flip_start","slow"] + STREAM]
        random.shuffle(cases)
        for f, m, mode in cases:
            if time.time() > end: break
            p.set_fault((m, mode), 4); ok, r, t = f()
            log_step(f"{'ok ' if ok else 'BAD'} {f.__name__} {m} {mode} faults={p.fault_count} {time.time()-t:.1f}s {'' if ok else str(r)[:900]}")
            p.set_fault(None, 4); time.sleep(1)
    finally:
        c.stop_processes(names); c.network_file.write_text(original); c.start_processes(names)
    return True
run_scenario(run)
