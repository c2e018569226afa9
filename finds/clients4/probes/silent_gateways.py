"""Each operator also lists a gateway that accepts connections and never answers. It prints each result."""
import json, random, sys, time, os, contextlib, socket
from support import *
def run(c):
    original = c.network_file.read_text(); names = [f"gateway-{i}" for i in range(5)]; text = original; sockets = []
    c.create_funded_wallet("payer", "500"); w = c.create_funded_wallet("light", "50", "--light", shard=1); s = c.create_funded_wallet("scan", "50", shard=1)
    for url in re.findall(r'^urls = \["(.*)"\]', original, re.M):
        port = find_free_port(); sockets.append(socket.create_server(("127.0.0.1", port), backlog=4000))
        text = text.replace(f'"{url}"', f'"http://127.0.0.1:{port}", "{url}"')
    def t(name, *a, **o):
        start = time.time()
        try: r = c.run_wallet(name, *a, timeout_seconds=150, **o); log_step(f"{name} {a[0]} {r.exit_status} {time.time()-start:.1f}s stale={r.reply.get('stale')} {r.reply.get('error','')[:500]}")
        except subprocess.TimeoutExpired: log_step(f"{name} {a[:2]} TIMEOUT")
    def wait(name, seconds):
        start = time.time(); q = subprocess.Popen([c.executable, "wallet", "--dir", c.root_directory / name, "request", "--amount", "1", "--wait", str(seconds)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while line := q.stdout.readline():
            if m := re.search(r"shardnote:\w+", line):
                issued = time.time(); t("payer", "send", "--to", m[0]); paid = time.time()
            elif re.search("paid|rror|open", line): log_step(f"wait {name}: issued after {issued-start:.1f}, {time.time()-paid:.1f} after payment: {line.strip()[:200]}")
        log_step(f"wait {name} exit {q.wait()}")
    try:
        c.stop_processes(names); c.network_file.write_text(text); c.start_processes(names)
        def light():
            for i in range(3):
                t("light", "balance"); t("light", "send", "--to", s["address"], "--amount", 1)
        def scan():
            for i in range(5): t("scan", "balance"); t("scan", "send", "--to", w["address"], "--amount", 1)
        def fresh():
            for i in range(3):
                t(f"n{i}", "create", "--light", "--network", c.network_file, "--shard", 1); wait(f"n{i}", 15)
            t("r", "restore", "--network", c.network_file, stdin=w["mnemonic"])
        run_parallel(light, scan, fresh)
    finally:
        c.stop_processes(names); c.network_file.write_text(original); c.start_processes(names)
    return True
run_scenario(run)
